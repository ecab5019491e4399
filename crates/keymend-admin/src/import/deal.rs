//! The step of a dealer, which needs no network.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result, ensure};
use keymend_crypto::SecretScalar;
use keymend_crypto::identity::SigningKey;
use keymend_crypto::transfer::Identifier;
use keymend_types::cluster::ClusterState;
use keymend_types::transfer::{Dealer, ImportEntry, ImportKeys};
use keymend_types::{ChangeDigest, ImportId};
use rand::rand_core::UnwrapErr;
use rand::rngs::SysRng;
use rayon::prelude::*;
use serde::Serialize;

use super::plan::{DealingFile, KeyDealing, Plan, hash_recipients};
use super::run::KeyFailure;
use super::source::{Format, SourceShares, has_unchecked_children};
use crate::{Error as AdminError, Observer, Outcome, Refusal};

/// What a dealer and a custodian both need.
pub struct DealingOptions {
    /// The plan file.
    pub plan_path: PathBuf,
    /// The digest of the cluster's current operators, which must not come with the plan.
    pub operator_link: ChangeDigest,
    /// The dealing file, which must not exist.
    pub output_path: PathBuf,
}

/// What a dealing file has.
#[derive(Serialize)]
pub struct DealReport {
    /// The import.
    pub import_id: ImportId,
    /// The keys in the file.
    pub dealt_count: usize,
    /// The other unfinished keys of the plan.
    pub failures: Vec<KeyFailure>,
}

/// A plan that the pinned operators have approved.
pub struct VerifiedPlan {
    pub plan: Plan,
    pub state: ClusterState,
    recipients: ImportKeys,
}

/// Deals the shares or keys in the file at `shares_path` to the holders.
pub fn deal_shares(
    shares_path: &Path,
    format: Format,
    dealer: &SigningKey,
    options: &DealingOptions,
    observer: &dyn Observer,
) -> Result<Outcome<DealReport>> {
    let shares = SourceShares::read_file(shares_path, format)?;
    let verified = options.verify_plan(dealer)?;
    let (plan, cluster_id) = (&verified.plan, verified.state.get_cluster_id());
    let details: BTreeMap<_, _> =
        plan.entries.iter().map(|entry| entry.key_id).zip(&plan.details).collect();
    options.write_dealings(observer, &verified, dealer, |entry| {
        let (descriptor, details) = (&entry.descriptor, details[&entry.key_id]);
        shares.find_share(descriptor, has_unchecked_children(cluster_id, descriptor, details))
    })
}

impl DealingOptions {
    /// I1, I2: returns the plan with its recipients, if the pinned operators have approved both.
    pub(crate) fn verify_plan(&self, dealer: &SigningKey) -> Result<VerifiedPlan> {
        ensure!(!self.output_path.exists(), "--output {:?} already exists", self.output_path);
        let plan = Plan::load(&self.plan_path)?;
        let cluster =
            plan.cluster.as_ref().context("the plan has no import keys; run `open` first")?;
        let state = cluster.to_state().context("the plan's cluster state")?;
        let message = format!(
            "the plan's cluster state does not end with --operator-link {}; it is outdated or of \
             another cluster",
            self.operator_link
        );
        ensure!(state.get_operator_link() == self.operator_link, Refusal::Job(message));
        plan.check_approval(&state)?;
        let dealer = dealer.get_public_key();
        let message =
            format!("the import does not name the dealer {}", const_hex::encode(dealer.0));
        ensure!(plan.import.dealers.contains(&Dealer(dealer)), Refusal::Job(message));
        let recipients = ImportKeys::verify_keys(&state, &plan.import, &plan.import_keys)?;
        Ok(VerifiedPlan { plan, state, recipients })
    }

    /// Deals what `find_share` returns for each unfinished key of the plan.
    pub(crate) fn write_dealings(
        &self,
        observer: &dyn Observer,
        VerifiedPlan { plan, recipients, .. }: &VerifiedPlan,
        dealer: &SigningKey,
        find_share: impl Fn(&ImportEntry) -> Result<(Option<Identifier>, SecretScalar)> + Sync,
    ) -> Result<Outcome<DealReport>> {
        let entries: Vec<_> = plan.list_unfinished_entries().map(|(entry, _)| entry).collect();
        let progress = observer.start_stage("dealing", Some(entries.len()));
        let deal_entry = |entry: &&ImportEntry| -> Result<KeyDealing> {
            progress(1);
            let (identifier, share) = find_share(entry)?;
            let mut rng = UnwrapErr(SysRng);
            Ok(KeyDealing {
                key_id: entry.key_id,
                recipients: hash_recipients(recipients.select_recipients(&entry.key_id)?),
                dealing: recipients.deal_share(entry, dealer, (identifier, &share), &mut rng)?,
            })
        };
        let results: Vec<_> = entries.par_iter().map(deal_entry).collect();
        drop(progress);
        let import_id = plan.import.compute_id();
        let (mut file, mut failures) =
            (DealingFile { import_id, dealings: Vec::new() }, Vec::new());
        for (entry, result) in entries.iter().zip(results) {
            match result {
                Ok(dealing) => file.dealings.push(dealing),
                Err(error) => failures.push(KeyFailure::new(entry, format!("{error:#}"))),
            }
        }
        file.save(&self.output_path)?;
        let message = format!("{:?} lacks {} keys", self.output_path, failures.len());
        let result =
            failures.is_empty().then_some(()).ok_or(AdminError::Incomplete(message).into());
        Ok(Outcome {
            report: DealReport { import_id, dealt_count: file.dealings.len(), failures },
            result,
        })
    }
}
