//! `keymend backup verify`: a custodian's drill, which reconstructs nothing, and its receipt.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::{Context as _, Result, ensure};
use clap::Args;
use keymend_api::{WriteMode, read_key_file};
use keymend_crypto::ShareIndex;
use keymend_crypto::identity::Signature;
use keymend_types::KeyId;
use keymend_types::cluster::ClusterState;
use keymend_types::encoding::hex_array;
use keymend_types::key::Stage;
use keymend_types::transfer::RecoveryKey;
use rayon::prelude::*;
use rustix::process::{DumpableBehavior, set_dumpable_behavior};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::archive::{Archive, ArchiveArguments, ArchivedKey, SegmentId, read_json, write_json};
use super::coverage::Coverage;
use super::node_state::list_signing_states;
use crate::context::Context;
use crate::failure::Failure;
use crate::output::format_list;

/// The dealings of a segment that have failed a custodian's check, by key and holder index.
pub type InvalidDealings = BTreeSet<(KeyId, ShareIndex)>;

/// A custodian's statement about each segment that it has checked.
#[derive(Serialize, Deserialize)]
pub struct Receipt {
    pub segments: BTreeMap<SegmentId, InvalidDealings>,
    #[serde(with = "hex_array")]
    signature: Signature,
}

fn build_message(archive: &Archive, segments: &BTreeMap<SegmentId, InvalidDealings>) -> Vec<u8> {
    let text = serde_json::to_vec(segments).expect("a segment ID is a string");
    [b"keymend/4/backup-receipt\0".as_slice(), &archive.header.recovery_set_id.0, &text].concat()
}

fn get_receipt_path(archive: &Archive, custodian: ShareIndex) -> PathBuf {
    archive.directory.join(format!("receipt-{custodian}.json"))
}

impl Receipt {
    /// Reads and verifies each receipt that `archive` has.
    pub fn load_all(archive: &Archive) -> impl Iterator<Item = Result<Self>> {
        ShareIndex::ALL
            .into_iter()
            .filter_map(|custodian| Self::load(archive, custodian).transpose())
    }

    fn load(archive: &Archive, custodian: ShareIndex) -> Result<Option<Self>> {
        let path = get_receipt_path(archive, custodian);
        let signer = archive.header.recovery_set.custodians.get(custodian.to_offset());
        let Some(signer) = signer.filter(|_| path.exists()) else { return Ok(None) };
        let receipt: Self = read_json(&path)?;
        let message = build_message(archive, &receipt.segments);
        (signer.signing_key.verify_signature(&message, &receipt.signature)).with_context(|| {
            format!("{path:?} is not a receipt of custodian {custodian}; remove it")
        })?;
        Ok(Some(receipt))
    }
}

/// An archive, and the key of one of its custodians.
#[derive(Debug, Args)]
#[group(id = "custodian")]
pub struct Arguments {
    #[command(flatten)]
    archive: ArchiveArguments,
    /// The private key from `backup keygen`
    #[arg(long, value_name = "FILE")]
    recovery_key: PathBuf,
}

impl Arguments {
    /// Returns the archive, and the custodian's index and key.
    pub fn open_archive(&self) -> Result<(Archive, ShareIndex, RecoveryKey)> {
        set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
        let archive = self.archive.open_archive()?;
        let key = RecoveryKey::new(read_key_file(&self.recovery_key)?);
        let message = format!("{:?} is not a recovery key of this archive", self.recovery_key);
        let index = archive.header.recovery_set.find_index(&key.get_public_key());
        Ok((archive, index.ok_or(Failure::Refused(message))?, key))
    }

    pub fn run(self, context: &Context) -> Result<()> {
        let (archive, custodian, key) = self.open_archive()?;
        let state = archive.load_state()?;
        // An invalid receipt must not prevent the drill that replaces it.
        let receipts: Vec<_> = Receipt::load_all(&archive).flatten().collect();
        let coverage = Coverage::read_with_receipts(&archive, &state, &receipts, context.output)?;
        let states = list_signing_states(&state);
        let verify_segment = |segment_id, keys: Vec<ArchivedKey>| {
            let list_invalid =
                |archived| list_invalid_dealings(&archive, &states, archived, (custodian, &key));
            let invalid: InvalidDealings = keys.par_iter().flat_map_iter(list_invalid).collect();
            (keys.len(), (segment_id, invalid))
        };
        let verified = archive.map_segments(context.output, "verifying", verify_segment)?;
        let (key_counts, mut segments): (Vec<_>, BTreeMap<_, _>) =
            verified.results.into_iter().unzip();
        let invalid = Vec::from_iter(segments.values().flatten().copied());
        // The earlier receipt can be the only evidence of a segment that this copy lacks.
        if let Ok(Some(earlier)) = Receipt::load(&archive, custodian) {
            for (segment_id, findings) in earlier.segments {
                segments.entry(segment_id).or_insert(findings);
            }
        }
        let signature = key.get_signing_key().sign_message(&build_message(&archive, &segments));
        let (receipt, path) =
            (Receipt { segments, signature }, get_receipt_path(&archive, custodian));
        write_json(&path, &receipt, WriteMode::ReplacePublic)?;
        let (key_count, damaged_count) = (key_counts.iter().sum::<usize>(), verified.damaged.len());
        let (gaps, cluster_id) = (coverage.list_gaps(), archive.header.cluster_id);
        context.output.print_result(
            &json!({
                "cluster_id": cluster_id,
                "custodian": custodian,
                "key_count": key_count,
                "invalid_dealings": invalid,
                "damaged_segment_count": damaged_count,
                "gaps": gaps,
                "receipt": path,
            }),
            format_args!(
                "Custodian {custodian} has checked {key_count} keys of cluster {cluster_id}, and found {} \
                 invalid dealings. Copy {path:?} into the other copies of the archive.",
                invalid.len()
            ),
        )?;
        let names =
            invalid.iter().map(|(key_id, holder)| format!("index {holder} of key_id {key_id}"));
        let message = format!(
            "{damaged_count} segments are damaged; invalid dealings: {}; gaps in this copy: {}",
            format_list(names),
            format_list(&gaps)
        );
        ensure!(
            damaged_count == 0 && invalid.is_empty() && gaps.is_empty(),
            Failure::Refused(message)
        );
        Ok(())
    }
}

/// Decrypts only the sub-shares of `custodian`, and keeps none of them.
fn list_invalid_dealings(
    archive: &Archive,
    states: &[ClusterState],
    ArchivedKey { key, dealings }: &ArchivedKey,
    custodian: (ShareIndex, &RecoveryKey),
) -> Vec<(KeyId, ShareIndex)> {
    let set_id = archive.header.recovery_set_id;
    let is_settled = key.certificate.get_stage() == Stage::Settled
        && states.iter().any(|state| key.verify(state).is_ok());
    let is_valid = |holder: ShareIndex| {
        let dealing = &dealings[holder.to_offset()];
        is_settled
            && states
                .iter()
                .any(|state| dealing.verify_dealing(state, &key.record, set_id, holder).is_ok())
            && dealing.decrypt_sub_share(&key.record, set_id, holder, custodian).is_ok()
    };
    let invalid = ShareIndex::ALL.into_iter().filter(|holder| !is_valid(*holder));
    invalid.map(|holder| (key.record.key_id, holder)).collect()
}
