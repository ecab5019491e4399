//! A restore: an import whose dealers are 3 custodians (X3).

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context as _, Result, anyhow, bail, ensure};
use keymend_crypto::Quorum;
use keymend_crypto::transfer::{combine_backup, encode_identifier};
use keymend_types::cluster::{Annotation, Change, ClusterState, KeyStatus, Record, SignedChange};
use keymend_types::key::{CertifiedRecord, KeyRecord};
use keymend_types::transfer::{ImportEntry, RecoveryKey, RestoreDisabling};
use keymend_types::{ClusterId, KeyId, Namespace};
use rayon::prelude::*;

use super::archive::{Archive, ArchivedKey, OMISSION_FILE_NAME};
use super::carryover::RestrictionIndex;
use super::coverage::{Coverage, CoveredKey};
use super::hidden::RestrictedKeys;
use super::part::ArchivePart;
use super::receipt::find_custodian;
use super::selection::Selection;
use super::target::{EntryChecker, list_target_seeds};
use crate::Session;
use crate::cluster_status::ClusterStatus;
use crate::import::deal::{DealReport, DealingOptions};
use crate::import::inventory::{Condition, Inventory, InventoryScope};
use crate::import::plan::Plan;
use crate::import::propose::{ImportProposal, ImportTerms};
use crate::import::session::{OpenReport, open_import};
use crate::text::format_list;
use crate::{Error as AdminError, Observer, Outcome, Refusal};
use keymend_client::Client;
use std::path::Path;

/// Which archived keys a restore considers.
#[derive(Default)]
pub struct RestoreScope {
    /// The ID of the archive's cluster, if that is another one. It must not come from the archive.
    pub from_cluster: Option<ClusterId>,
    /// An empty list selects all.
    pub namespaces: Vec<Namespace>,
    /// The part of their keys.
    pub part: ArchivePart,
    /// Whether a silent node counts as lost for the keys that the newest layout has taken from it.
    pub ignores_former_holders: bool,
}

/// Returns the import of the archived keys that the cluster lacks, with their restrictions.
///
/// The proposal is to be applied even if the outcome's `result` shows that it is incomplete.
pub async fn propose_restore(
    session: &Session,
    client: &Client,
    archive: &Archive,
    scope: &RestoreScope,
    terms: ImportTerms,
    observer: &dyn Observer,
) -> Result<Outcome<ImportProposal>> {
    let state = session.get_state();
    check_archived_omissions(archive, &session.get_restricted_state())?;
    let selection = scope.select_keys(observer, client, archive, &state).await?;
    let Selection {
        entries,
        details,
        records,
        remarks,
        intact_count,
        destroyed_count,
        conflicts,
        ..
    } = selection;
    remarks.report_warnings(observer);
    conflicts.iter().for_each(|conflict| observer.report_warning(conflict));
    let result = remarks.require_completeness().and_then(|()| {
        let message = "the restrictions of the archive and the cluster conflict; see the warnings";
        ensure!(conflicts.is_empty(), AdminError::Incomplete(message.into()));
        Ok(())
    });
    if entries.is_empty() && !records.is_empty() {
        observer.report_note("No key needs a plan, so the change only restricts keys.");
        return Ok(Outcome { report: ImportProposal { plan: None, records }, result });
    }
    let counts = format!("{intact_count} are intact, and {destroyed_count} destroyed");
    if entries.is_empty() {
        result?;
        bail!(Refusal::Job(format!(
            "the cluster lists every archived key{}: {counts}",
            scope.part.format_suffix()
        )));
    }
    let note = format!(
        "The plan has {} archived keys. Of the others{}, {counts}.",
        entries.len(),
        scope.part.format_suffix()
    );
    observer.report_note(&note);
    let custodians = archive.header.recovery_set.custodians.iter();
    let dealers = custodians.map(|custodian| custodian.signing_key).collect();
    let mut plan = terms.build_plan(&state, (entries, details), dealers)?;
    (plan.import.is_restore, plan.remarks) = (true, remarks);
    Ok(Outcome { report: ImportProposal::from_plan(session, plan, records)?, result })
}

impl RestoreScope {
    async fn select_keys(
        &self,
        observer: &dyn Observer,
        client: &Client,
        archive: &Archive,
        state: &ClusterState,
    ) -> Result<Selection> {
        let (cluster_id, archived_id) = (state.get_cluster_id(), archive.header.cluster_id);
        let message = format!(
            "the archive belongs to cluster_id {archived_id}; confirm that with --from-cluster"
        );
        ensure!(self.from_cluster.unwrap_or(cluster_id) == archived_id, Refusal::Job(message));
        let old_state = load_old_state(archive, state)?;
        let restricted_keys = RestrictedKeys::new(state, archived_id);
        let is_selected = |record: &KeyRecord| {
            restricted_keys.identify_key(record);
            (self.namespaces.is_empty() || self.namespaces.contains(&record.descriptor.namespace))
                && self.part.contains_key(&record.key_id)
        };
        let mut coverage =
            Coverage::read_with_records(archive, &old_state, &is_selected, observer)?;
        for namespace in &self.namespaces {
            let message = format!("the archive has no key in --namespace {namespace}");
            ensure!(
                coverage.list_keys().any(|(_, other)| other == *namespace),
                Refusal::Job(message)
            );
        }
        let keys: Vec<_> = coverage.keys.values().map(|covered| &covered.key).collect();
        let archived_ids = coverage.group_by_public_key();
        let seeds =
            keys.iter().flat_map(|key| list_target_seeds(&key.record, archived_id == cluster_id));
        let seeds = seeds.chain(coverage.unusable_keys.keys().map(|key_id| key_id.get_seed()));
        let scope = InventoryScope {
            queried_seeds: seeds.collect(),
            compared_seeds: archived_ids.keys().copied().collect(),
        };
        let mut inventory = Inventory::collect_keys(observer, client, scope, true).await?;
        inventory.awaits_former_holders = !self.ignores_former_holders;
        let hidden = restricted_keys.find_hidden_restrictions(&inventory);
        let mut selection =
            Selection::select_keys(&keys, &archived_ids, (&old_state, state), &inventory, &hidden)?;
        (coverage.unusable_keys)
            .retain(|key_id, _| inventory.get_condition(state, key_id) != Condition::Intact);
        selection.remarks.omissions.extend(coverage.list_gaps());
        Ok(selection)
    }
}

/// Returns the newest known state of the archive's cluster. `state` is that of the restoring cluster.
pub(super) fn load_old_state(archive: &Archive, state: &ClusterState) -> Result<ClusterState> {
    let archived_state = archive.load_state()?;
    if archive.header.cluster_id != state.get_cluster_id() {
        return Ok(archived_state);
    }
    // P10: a cluster that was rebuilt from an older cluster file lacks destructions and revocations.
    let missing = state.clone().merge_changes(&archived_state.list_stored_changes()).accepted;
    let missing: Vec<_> = missing.iter().filter(|signed| !is_dispensable(signed, state)).collect();
    let message = format!(
        "the cluster lacks changes that the archive's cluster.json has: {}. Run `keymend cluster \
         sync` with a copy of that file or, if they were discarded, replace it with the cluster's",
        format_list(missing.iter().map(|signed| signed.compute_digest()))
    );
    ensure!(missing.is_empty(), Refusal::Job(message));
    Ok(state.clone())
}

/// T6: the archive can have outlived all nodes that enforced an omitted change. `enforced` has theirs.
fn check_archived_omissions(archive: &Archive, enforced: &ClusterState) -> Result<()> {
    let archived = enforced.replace_omissions(&archive.load_state()?.list_stored_changes());
    let digests = archived.list_omitted_changes().map(|(digest, _)| digest);
    let missing: Vec<_> = digests.filter(|digest| !enforced.is_omission_known(digest)).collect();
    let message = format!(
        "the archive has omitted changes that no reachable node enforces: {}. Run `keymend operator \
         adopt DIGEST --from-file {:?}`, or `operator lift`, for each",
        format_list(&missing),
        archive.directory.join(OMISSION_FILE_NAME)
    );
    ensure!(missing.is_empty(), Refusal::Job(message));
    Ok(())
}

/// Returns whether a restore is as safe and as complete without `signed`, which `state` lacks.
fn is_dispensable(signed: &SignedChange, state: &ClusterState) -> bool {
    let Ok(Change::Records { records, .. }) = signed.parse_body() else { return signed.is_entry() };
    records.iter().all(|record| match record {
        // Otherwise it cancels a destruction.
        Record::KeyStatus(key) => {
            key.status == KeyStatus::Enabled
                && state.get_key_status(&key.key_id) <= KeyStatus::Disabled
        }
        Record::OperatorName(_) | Record::Lift(_) => true,
        _ => false,
    })
}

/// Returns the source of `entry` among archived `keys` with its public key. If none passes the
/// custodians' check, returns one anyway, so that they report the reason.
fn select_source<T>(
    checker: &EntryChecker,
    entry: &ImportEntry,
    keys: impl IntoIterator<Item = T>,
    get_key: impl Fn(&T) -> &CertifiedRecord,
) -> Option<T> {
    keys.into_iter().max_by_key(|archived| {
        let key = get_key(archived);
        (checker.check_entry(key, entry).is_ok(), key.record.key_id)
    })
}

/// Like [`open_import`], and selects the dealings that the custodians' receipts support.
pub async fn open_restore(
    client: &Client,
    archive: &Archive,
    mut plan: Plan,
    plan_path: &Path,
    observer: &dyn Observer,
) -> Result<Outcome<OpenReport>> {
    ClusterStatus::fetch_status(client).await;
    let state = client.get_cluster_state();
    let old_state = load_old_state(archive, &state)?;
    let mut sources = BTreeMap::<_, Vec<CoveredKey>>::new();
    let public_keys: BTreeSet<_> =
        plan.entries.iter().map(|entry| entry.descriptor.public_key).collect();
    let is_planned = |record: &KeyRecord| public_keys.contains(&record.descriptor.public_key);
    for covered in
        Coverage::read_with_records(archive, &old_state, &is_planned, observer)?.keys.into_values()
    {
        sources.entry(covered.key.record.descriptor.public_key).or_default().push(covered);
    }
    let checker = EntryChecker::new(&old_state, &state);
    for (entry, details) in plan.entries.iter().zip(&mut plan.details) {
        let keys = sources.get(&entry.descriptor.public_key).into_iter().flatten();
        let source = select_source(&checker, entry, keys, |covered| &covered.key);
        details.archived = source.map(|covered| covered.dealings.clone());
    }
    open_import(client, plan, plan_path, observer).await
}

/// P10: returns the records that end only the holds of `plan`, and only for the keys that have arrived.
///
/// `is_deferred` means that the change is approved and submitted later.
pub fn propose_enabling(
    session: &Session,
    plan: &Plan,
    is_deferred: bool,
    observer: &dyn Observer,
) -> Result<Outcome<Vec<Record>>> {
    let (state, import_id) = (session.get_state(), plan.import.compute_id());
    let disablings = state.list_restore_disablings();
    let (mut records, mut unfinished, mut disabled) = (Vec::new(), Vec::new(), Vec::new());
    let keys = plan.entries.iter().zip(&plan.details);
    let (index, mut restricted) = (RestrictionIndex::new(&state), Vec::new());
    let (mut enabled_ids, mut duplicate_ids) = (BTreeSet::new(), BTreeSet::new());
    for (entry, details) in keys.filter(|(_, details)| details.awaits_enabling) {
        let key_id = &entry.key_id;
        if !disablings
            .get(key_id)
            .is_some_and(|disabling| disabling.import_ids.contains(&import_id))
        {
            if state.get_key_status(key_id) != KeyStatus::Enabled {
                disabled.push(key_id);
            }
        } else if let Some(other) = index.find_restricted_duplicate(&state, plan, entry) {
            restricted.push(format!("{key_id} (key_id {other})"));
        } else if details.is_finished {
            records.push(state.propose_key_status(*key_id, KeyStatus::Enabled));
            enabled_ids.insert(*key_id);
            let duplicates = plan.remarks.duplicates.get(key_id).into_iter().flatten();
            duplicate_ids.extend(duplicates.map(|(other, _)| *other));
        } else {
            unfinished.push(key_id);
        }
    }
    // These records repeat a status, so that a later disabling of a duplicate outdates the proposal.
    for &key_id in duplicate_ids.difference(&enabled_ids).filter(|_| is_deferred) {
        if state.get_key_status(&key_id) == KeyStatus::Enabled {
            records.push(state.propose_key_status(key_id, KeyStatus::Enabled));
        } else if disablings.get(&key_id).is_some_and(|disabling| disabling.is_hold) {
            records.extend(state.find_status_record(&key_id).map(Record::KeyStatus));
        }
    }
    if !duplicate_ids.is_empty() {
        let hash = session.get_restricted_state().hash_restrictions();
        records.push(Record::Annotation(Annotation::ExpectedRestrictions(hash)));
    }
    warn_of_earlier_restores(plan, &disablings, observer);
    if !disabled.is_empty() {
        let key_ids = format_list(&disabled);
        observer.report_warning(&format!(
            "these keys stay as a later change or plan has set them: {key_ids}"
        ));
    }
    let mut message = format!(
        "{} keys had not arrived at the last `restore run` with this plan file, and stay disabled: {}",
        unfinished.len(),
        format_list(&unfinished)
    );
    if unfinished.is_empty() {
        message =
            "no key is disabled only by this restore; `keymend unfreeze` lifts a freeze".into();
    }
    if !restricted.is_empty() {
        let arrivals = (!unfinished.is_empty()).then(|| format!(". {message}"));
        message = format!(
            "these keys stay disabled and need a new plan, because another key with their public key \
             has been restricted since the proposal: {}{}",
            format_list(&restricted),
            arrivals.unwrap_or_default()
        );
    }
    ensure!(!records.is_empty(), Refusal::Job(message));
    let is_complete = unfinished.is_empty() && restricted.is_empty();
    let result = is_complete.then_some(()).ok_or(AdminError::Incomplete(message).into());
    Ok(Outcome { report: records, result })
}

/// Names the other restores whose disablings `plan` has not taken over, because they can be restrictions.
fn warn_of_earlier_restores(
    plan: &Plan,
    disablings: &BTreeMap<KeyId, RestoreDisabling>,
    observer: &dyn Observer,
) {
    let import_id = plan.import.compute_id();
    let (mut key_ids, mut import_ids) = (Vec::new(), BTreeSet::new());
    for (entry, details) in plan.entries.iter().zip(&plan.details) {
        if let Some(disabling) = disablings.get(&entry.key_id)
            && !details.awaits_enabling
            && !disabling.is_hold
            && !disabling.import_ids.contains(&import_id)
        {
            key_ids.push(entry.key_id);
            import_ids.extend(disabling.import_ids.iter().copied());
        }
    }
    if !key_ids.is_empty() {
        observer.report_warning(&format!(
            "the earlier restores with import_id {} keep these keys disabled: {}. \
             `restore run` and `restore enable` with their plan files enable those that the \
             operators have not restricted",
            format_list(import_ids),
            format_list(key_ids)
        ));
    }
}

/// Deals the share of the custodian with `key` in each key of a plan. It needs no network.
///
/// That share is one point of a polynomial that exists for this archive only.
pub fn deal_archived_keys(
    archive: &Archive,
    key: &RecoveryKey,
    dealing: &DealingOptions,
    observer: &dyn Observer,
) -> Result<Outcome<DealReport>> {
    let index = find_custodian(archive, key)?;
    let verified = dealing.verify_plan(key.get_signing_key())?;
    ensure!(verified.plan.import.is_restore, Refusal::Job("the plan is not a restore".into()));
    let old_state = load_old_state(archive, &verified.state)?;
    let checker = EntryChecker::new(&old_state, &verified.state);
    let mut selections = BTreeMap::<_, Vec<_>>::new();
    for (entry, details) in verified.plan.list_unfinished_entries() {
        if let Some(selected) = &details.archived {
            selections.entry(&selected.segment_id).or_default().push((entry, selected.holders));
        }
    }
    let compute_share = |archived: &ArchivedKey, entry: &ImportEntry, holders: Quorum| {
        checker.check_entry(&archived.key, entry)?;
        let KeyRecord { key_id, descriptor, .. } = &*archived.key.record;
        if descriptor.get_name() != entry.descriptor.get_name() {
            observer
                .report_warning(&format!("the plan changes the name of archived key_id {key_id}"));
        }
        let [first, second, third] = holders.get_indexes().map(|holder| {
            let (record, set_id) = (&archived.key.record, archive.header.recovery_set_id);
            archived.dealings[holder.to_offset()].decrypt_sub_share(
                record,
                set_id,
                holder,
                (index, key),
            )
        });
        anyhow::Ok(combine_backup(holders, &[first?, second?, third?])?)
    };
    let decrypt_segment = |segment_id, keys: Vec<ArchivedKey>| -> Vec<_> {
        let mut sources = BTreeMap::<_, Vec<_>>::new();
        for archived in &keys {
            sources.entry(archived.key.record.descriptor.public_key).or_default().push(archived);
        }
        let decrypt_key = |(entry, holders): &(&ImportEntry, Quorum)| {
            let keys = sources.get(&entry.descriptor.public_key)?;
            let archived = select_source(&checker, entry, keys, |archived| &archived.key)?;
            Some((entry.key_id, compute_share(archived, entry, *holders)))
        };
        selections.get(&segment_id).into_par_iter().flatten().filter_map(decrypt_key).collect()
    };
    let segments = archive.map_segments(observer, "decrypting", decrypt_segment)?;
    let shares: BTreeMap<_, _> = segments.results.into_iter().flatten().collect();
    dealing.write_dealings(observer, &verified, key.get_signing_key(), |entry| {
        let share = shares.get(&entry.key_id).context("this copy of the archive lacks it")?;
        let identifier = encode_identifier(entry.descriptor.scheme.get_curve(), index.get().into());
        Ok((Some(identifier), share.as_ref().map_err(|error| anyhow!("{error}"))?.clone()))
    })
}
