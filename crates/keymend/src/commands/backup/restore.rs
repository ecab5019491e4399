//! `keymend backup restore`: an import whose dealers are 3 custodians (X3).

use std::collections::BTreeMap;

use anyhow::{Context as _, Result, anyhow, ensure};
use clap::{Args, Subcommand};
use keymend_crypto::Quorum;
use keymend_crypto::transfer::{combine_backup, encode_identifier};
use keymend_types::cluster::{ClusterState, KeyStatus, Layout, LayoutId, Placement, Record};
use keymend_types::key::{CertifiedRecord, KeyDescriptor, KeyRecord};
use keymend_types::transfer::ImportEntry;
use keymend_types::{ClusterId, Namespace};
use rayon::prelude::*;

use super::archive::{Archive, ArchiveArguments, ArchivedKey};
use super::coverage::{Coverage, CoveredKey};
use super::receipt;
use crate::approval::ApprovalArguments;
use crate::commands::import::deal::DealingArguments;
use crate::commands::import::inventory::Inventory;
use crate::commands::import::plan::{EntryDetails, PlanArguments};
use crate::commands::import::propose::ProposalArguments;
use crate::commands::import::{run, session};
use crate::context::Context;
use crate::failure::Failure;

/// Each status record stays in every copy of the cluster state.
const MAX_DISABLED_KEY_COUNT: usize = 1000;

#[derive(Debug, Subcommand)]
pub enum Command {
    /// Write the plan for the archived keys that the cluster lacks, and have the operators approve it
    Propose(ProposeArguments),
    /// Add the holders' import keys to the plan, and select the dealings that the receipts support
    Open {
        #[command(flatten)]
        archive: ArchiveArguments,
        #[command(flatten)]
        file: PlanArguments,
    },
    /// On the machines of 3 custodians, offline: deal the own share of each key to its holders
    Deal {
        #[command(flatten)]
        custodian: receipt::Arguments,
        #[command(flatten)]
        dealing: DealingArguments,
    },
    /// Send the dealings to the holders, and sign a challenge with every enabled key
    Run(run::Arguments),
    /// Enable the keys that the restore has disabled, after a review of the clients and policies
    Enable {
        #[command(flatten)]
        file: PlanArguments,
        #[command(flatten)]
        approval: ApprovalArguments,
    },
}

#[derive(Debug, Args)]
pub struct ProposeArguments {
    #[command(flatten)]
    archive: ArchiveArguments,
    /// The ID of the archive's cluster, if that is another one. Take it from your own records: whoever
    /// can write to the archive could replace it with one of their own keys
    #[arg(long, value_name = "CLUSTER_ID")]
    from_cluster: Option<ClusterId>,
    /// Restore only the keys of these namespaces
    #[arg(long, value_delimiter = ',')]
    namespace: Vec<Namespace>,
    #[command(flatten)]
    proposal: ProposalArguments,
}

impl Command {
    pub fn run(self, context: &Context) -> Result<()> {
        match self {
            Self::Propose(arguments) => context.run_until_interrupted(arguments.run(context)),
            Self::Open { archive, file } => {
                let mut plan = file.load_plan()?;
                let archive = archive.open_archive()?;
                let coverage = Coverage::read_certified_keys(
                    &archive,
                    context.output,
                    &archive.load_state()?,
                )?;
                let covered = coverage.keys.into_values();
                let dealings: BTreeMap<_, _> = covered
                    .map(|covered| (covered.key.record.descriptor.public_key, covered.dealings))
                    .collect();
                for (entry, details) in plan.entries.iter().zip(&mut plan.details) {
                    details.archived = dealings.get(&entry.descriptor.public_key).cloned();
                }
                context.run_until_interrupted(session::open_import(context, &file, plan))
            }
            Self::Deal { custodian, dealing } => deal_archived_keys(context, &custodian, &dealing),
            Self::Run(arguments) => context.run_until_interrupted(arguments.run(context)),
            Self::Enable { file, approval } => {
                let plan = file.load_plan()?;
                context.run_until_interrupted(approval.apply_records(context, |state| {
                    let keys = plan.entries.iter().zip(&plan.details);
                    let records: Vec<_> = (keys.filter(|(_, details)| details.awaits_enabling))
                        .filter(|(entry, _)| {
                            state.get_key_status(&entry.key_id) == KeyStatus::Disabled
                        })
                        .map(|(entry, _)| {
                            state.propose_key_status(entry.key_id, KeyStatus::Enabled)
                        })
                        .collect();
                    let message =
                        "no key is disabled by this restore; a freeze must be lifted instead";
                    ensure!(!records.is_empty(), Failure::Refused(message.into()));
                    Ok(records)
                }))
            }
        }
    }
}

impl ProposeArguments {
    async fn run(self, context: &Context) -> Result<()> {
        let archive = self.archive.open_archive()?;
        let session = self.proposal.approval.open_session(context).await?;
        let state = session.get_state();
        let (mut keys, mut records) = ((Vec::new(), Vec::new()), Vec::new());
        for (entry, old_status) in self.list_lost_keys(context, &archive, &state).await? {
            let was_enabled = old_status == KeyStatus::Enabled;
            let can_sign = state.can_key_sign(&entry.key_id, entry.descriptor.namespace);
            // The end of a freeze must not enable a key that the old cluster had disabled.
            if can_sign
                || (!was_enabled && state.get_key_status(&entry.key_id) == KeyStatus::Enabled)
            {
                records.push(state.propose_key_status(entry.key_id, KeyStatus::Disabled));
            }
            let details =
                EntryDetails { awaits_enabling: can_sign && was_enabled, ..Default::default() };
            keys.extend([(entry, details)]);
        }
        let disabled_count = keys.1.iter().filter(|details| details.awaits_enabling).count();
        let message = format!(
            "restored keys must arrive unable to sign, and {disabled_count} are too many to disable one \
             by one; first run `keymend freeze` for their namespaces or the cluster"
        );
        ensure!(disabled_count <= MAX_DISABLED_KEY_COUNT, Failure::Refused(message));
        let custodians = archive.header.recovery_set.custodians.iter();
        let dealers = custodians.map(|custodian| custodian.signing_key).collect();
        let mut plan = self.proposal.build_plan(context, &state, keys, dealers)?;
        plan.import.is_restore = true;
        if archive.header.cluster_id == state.get_cluster_id() {
            // A copy of the layout moves no key, and ranks the restored versions above all survivors.
            let newest =
                state.get_newest_layout().context("the cluster has no layout")?.get_layout();
            let layout = Layout { number: newest.number + 1, ..newest.clone() };
            plan.import.layout = Placement::new(layout.clone())?.get_id();
            records.insert(0, Record::Layout(layout));
        }
        self.proposal.propose_plan(&session, &plan, records).await
    }

    /// Returns the archived keys that the cluster lacks and that were not destroyed, each with its
    /// status in the archive's cluster.
    async fn list_lost_keys(
        &self,
        context: &Context,
        archive: &Archive,
        state: &ClusterState,
    ) -> Result<Vec<(ImportEntry, KeyStatus)>> {
        let (cluster_id, archived_id) = (state.get_cluster_id(), archive.header.cluster_id);
        let message = format!(
            "the archive belongs to cluster_id {archived_id}; confirm that with --from-cluster"
        );
        ensure!(self.from_cluster.unwrap_or(cluster_id) == archived_id, Failure::Refused(message));
        let old_state = load_old_state(archive, state)?;
        let layout = state.get_newest_layout().context("the cluster has no layout")?.get_id();
        let covered = Coverage::read_certified_keys(archive, context.output, &old_state)?.keys;
        let describe_key = |(key_id, CoveredKey { key, .. })| {
            (build_entry(archive, key, cluster_id, layout), old_state.get_key_status(&key_id))
        };
        let mut keys: Vec<_> = covered.into_iter().map(describe_key).collect();
        keys.retain(|(entry, status)| {
            *status != KeyStatus::Destroyed
                && (self.namespace.is_empty()
                    || self.namespace.contains(&entry.descriptor.namespace))
        });
        let inventory =
            Inventory::collect_keys_after_loss(context, &context.create_client()?).await?;
        keys.retain(|(entry, _)| !inventory.has_public_key(&entry.descriptor));
        let message = "the cluster lists every archived key, and none as unrecoverable";
        ensure!(!keys.is_empty(), Failure::Refused(message.into()));
        inventory.check_conflicts(keys.iter().map(|(entry, _)| entry))?;
        for (entry, _) in &keys {
            if let Some(other) = inventory.find_conflict(entry) {
                let key_id = entry.key_id;
                eprintln!(
                    "warning: key_id {other} has taken the name of key_id {key_id}; use both by their IDs"
                );
            }
        }
        Ok(keys)
    }
}

/// Returns the newest known state of the archive's cluster. `state` is that of the restoring cluster.
fn load_old_state(archive: &Archive, state: &ClusterState) -> Result<ClusterState> {
    let archived_state = archive.load_state()?;
    if archive.header.cluster_id != state.get_cluster_id() {
        return Ok(archived_state);
    }
    // P10: a cluster that was rebuilt from an older cluster file lacks destructions and revocations.
    let mut merged = state.clone();
    merged.merge_changes(&archived_state.list_stored_changes());
    let message = "the cluster lacks changes that the archive's cluster.json has; run `keymend cluster sync` \
                   with a copy of that file";
    ensure!(merged.get_digest() == state.get_digest(), Failure::Refused(message.into()));
    Ok(merged)
}

/// Returns the entry that restores the archived `key` into `cluster_id`.
fn build_entry(
    archive: &Archive,
    key: CertifiedRecord,
    cluster_id: ClusterId,
    creation_layout: LayoutId,
) -> ImportEntry {
    if archive.header.cluster_id == cluster_id {
        return ImportEntry::from_original(key);
    }
    ImportEntry::from_descriptor(
        cluster_id,
        KeyDescriptor { creation_layout, ..key.record.descriptor.clone() },
    )
}

/// The custodian's share of a key is one point of a polynomial that exists for this archive only.
fn deal_archived_keys(
    context: &Context,
    custodian: &receipt::Arguments,
    dealing: &DealingArguments,
) -> Result<()> {
    let (archive, index, key) = custodian.open_archive()?;
    let verified = dealing.verify_plan(key.get_signing_key())?;
    ensure!(verified.plan.import.is_restore, Failure::Refused("the plan is not a restore".into()));
    let old_state = load_old_state(&archive, &verified.state)?;
    let selections: BTreeMap<_, _> = (verified.plan.list_unfinished_entries())
        .filter_map(|(entry, details)| {
            Some((entry.descriptor.public_key, (entry, details.archived.as_ref()?)))
        })
        .collect();
    let compute_share = |archived: &ArchivedKey, entry: &ImportEntry, holders: Quorum| {
        check_entry(&archive, &old_state, &archived.key, verified.state.get_cluster_id(), entry)?;
        let [first, second, third] = holders.get_indexes().map(|holder| {
            let (record, set_id) = (&archived.key.record, archive.header.recovery_set_id);
            archived.dealings[holder.to_offset()].decrypt_sub_share(
                record,
                set_id,
                holder,
                (index, &key),
            )
        });
        anyhow::Ok(combine_backup(holders, &[first?, second?, third?])?)
    };
    let decrypt_segment = |segment_id, keys: Vec<ArchivedKey>| -> Vec<_> {
        let decrypt_key = |archived: &ArchivedKey| {
            let (entry, selected) = selections.get(&archived.key.record.descriptor.public_key)?;
            (selected.segment_id == segment_id)
                .then(|| (entry.key_id, compute_share(archived, entry, selected.holders)))
        };
        keys.par_iter().filter_map(decrypt_key).collect()
    };
    let segments = archive.map_segments(context.output, "decrypting", decrypt_segment)?;
    let shares: BTreeMap<_, _> = segments.results.into_iter().flatten().collect();
    dealing.write_dealings(context, &verified, key.get_signing_key(), |entry| {
        let share = shares.get(&entry.key_id).context("this copy of the archive lacks it")?;
        let identifier = encode_identifier(entry.descriptor.scheme.get_curve(), index.get().into());
        Ok((Some(identifier), share.as_ref().map_err(|error| anyhow!("{error}"))?.clone()))
    })
}

/// X3: the approvers see only a Merkle root. So each custodian checks that the plan gives the archived
/// `key` no other namespace, scheme or name, and in its own cluster no other key ID.
fn check_entry(
    archive: &Archive,
    old_state: &ClusterState,
    key: &CertifiedRecord,
    cluster_id: ClusterId,
    entry: &ImportEntry,
) -> Result<()> {
    let KeyRecord { key_id, descriptor, .. } = &*key.record;
    descriptor.verify_key_id(archive.header.cluster_id, key_id)?;
    ensure!(
        old_state.get_key_status(key_id) != KeyStatus::Destroyed,
        "key_id {key_id} is destroyed"
    );
    let expected = build_entry(archive, key.clone(), cluster_id, entry.descriptor.creation_layout);
    ensure!(
        expected.key_id == entry.key_id,
        "the plan describes key_id {key_id} unlike the archive"
    );
    Ok(())
}
