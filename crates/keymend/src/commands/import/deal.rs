//! `keymend import deal`, which needs no network.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context as _, Result, ensure};
use clap::Args;
use keymend_api::read_key_file;
use keymend_crypto::SecretScalar;
use keymend_crypto::identity::SigningKey;
use keymend_crypto::transfer::Identifier;
use keymend_types::ChangeDigest;
use keymend_types::cluster::ClusterState;
use keymend_types::transfer::{Dealer, ImportEntry, ImportKeys};
use rand::rand_core::UnwrapErr;
use rand::rngs::SysRng;
use rayon::prelude::*;
use rustix::process::{DumpableBehavior, set_dumpable_behavior};
use serde_json::json;

use super::plan::{DealingFile, KeyDealing, Plan, PlanArguments, hash_recipients};
use super::run::{KeyFailure, format_failures};
use super::source::{Format, SourceShares, has_unchecked_children};
use crate::context::Context;
use crate::failure::Failure;

#[derive(Debug, Args)]
pub struct Arguments {
    /// This machine's shares or keys
    shares: PathBuf,
    /// The format of that file
    #[arg(long, ignore_case = true)]
    format: Format,
    /// The private key from `import keygen`
    #[arg(long, value_name = "FILE")]
    dealer_key: PathBuf,
    #[command(flatten)]
    dealing: DealingArguments,
}

/// The options that a dealer and a custodian share.
#[derive(Debug, Args)]
pub struct DealingArguments {
    #[command(flatten)]
    file: PlanArguments,
    /// The digest of the cluster's current operators. Obtain it from an operator, not with the plan:
    /// those operators decide who receives the keys
    #[arg(long, value_name = "DIGEST")]
    operator_link: ChangeDigest,
    /// The dealing file, which must not exist
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

/// A plan that the pinned operators have approved.
pub struct VerifiedPlan {
    pub plan: Plan,
    pub state: ClusterState,
    recipients: ImportKeys,
}

impl Arguments {
    pub fn run(self, context: &Context) -> Result<()> {
        set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
        let (dealer, shares) =
            (read_key_file(&self.dealer_key)?, SourceShares::read_file(&self.shares, self.format)?);
        let verified = self.dealing.verify_plan(&dealer)?;
        let (plan, cluster_id) = (&verified.plan, verified.state.get_cluster_id());
        let details: BTreeMap<_, _> =
            plan.entries.iter().map(|entry| entry.key_id).zip(&plan.details).collect();
        self.dealing.write_dealings(context, &verified, &dealer, |entry| {
            let (descriptor, details) = (&entry.descriptor, details[&entry.key_id]);
            shares.find_share(descriptor, has_unchecked_children(cluster_id, descriptor, details))
        })
    }
}

impl DealingArguments {
    /// I1, I2: returns the plan with its recipients, if the pinned operators have approved both.
    pub fn verify_plan(&self, dealer: &SigningKey) -> Result<VerifiedPlan> {
        ensure!(!self.output.exists(), "--output {:?} already exists", self.output);
        let plan = self.file.load_plan()?;
        let cluster =
            plan.cluster.as_ref().context("the plan has no import keys; run `open` first")?;
        let state = cluster.to_state().context("the plan's cluster state")?;
        let message = format!(
            "the plan's cluster state does not end with --operator-link {}; it is outdated or of \
             another cluster",
            self.operator_link
        );
        ensure!(state.get_operator_link() == self.operator_link, Failure::Refused(message));
        plan.check_approval(&state)?;
        let dealer = dealer.get_public_key();
        let message =
            format!("the import does not name the dealer {}", const_hex::encode(dealer.0));
        ensure!(plan.import.dealers.contains(&Dealer(dealer)), Failure::Refused(message));
        let recipients = ImportKeys::verify_keys(&state, &plan.import, &plan.import_keys)?;
        Ok(VerifiedPlan { plan, state, recipients })
    }

    /// Deals what `find_share` returns for each unfinished key of the plan.
    pub fn write_dealings(
        &self,
        context: &Context,
        VerifiedPlan { plan, recipients, .. }: &VerifiedPlan,
        dealer: &SigningKey,
        find_share: impl Fn(&ImportEntry) -> Result<(Option<Identifier>, SecretScalar)> + Sync,
    ) -> Result<()> {
        let entries: Vec<_> = plan.list_unfinished_entries().map(|(entry, _)| entry).collect();
        let progress = context.output.start_progress("dealing", entries.len());
        let deal_entry = |entry: &&ImportEntry| -> Result<KeyDealing> {
            progress.inc(1);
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
        file.save(&self.output)?;
        let (dealt_count, key_count) = (file.dealings.len(), entries.len());
        context.output.print_result(
            &json!({ "import_id": import_id, "dealt_count": dealt_count, "failures": failures }),
            format_args!(
                "{}Dealt {dealt_count} of {key_count} keys of import {import_id}.",
                format_failures(&failures)
            ),
        )?;
        let message = format!("{:?} lacks {} keys", self.output, failures.len());
        ensure!(failures.is_empty(), Failure::Incomplete(message));
        Ok(())
    }
}
