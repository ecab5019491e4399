//! A custodian's drill, which reconstructs nothing, and its receipt.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::{Context as _, Result};
use keymend_api::WriteMode;
use keymend_crypto::ShareIndex;
use keymend_crypto::identity::Signature;
use keymend_types::cluster::ClusterState;
use keymend_types::encoding::hex_array;
use keymend_types::key::Stage;
use keymend_types::transfer::RecoveryKey;
use keymend_types::{ClusterId, KeyId};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::archive::{Archive, ArchivedKey, SegmentId, read_json, write_json};
use super::coverage::Coverage;
use super::node_state::list_signing_states;
use crate::text::format_list;
use crate::{Observer, Outcome, Refusal};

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

/// The result of [`verify_archive`].
#[derive(Serialize)]
pub struct VerifyReport {
    /// The archive's cluster.
    pub cluster_id: ClusterId,
    /// The custodian's index.
    pub custodian: ShareIndex,
    /// The checked keys.
    pub key_count: usize,
    /// The key and the holder index of each dealing that has failed the check.
    pub invalid_dealings: Vec<(KeyId, ShareIndex)>,
    /// The unreadable segments.
    pub damaged_segment_count: usize,
    /// What this copy of the archive has lost.
    pub gaps: Vec<String>,
    /// The receipt file.
    pub receipt: PathBuf,
}

/// Returns the index of the custodian with `key`.
pub fn find_custodian(archive: &Archive, key: &RecoveryKey) -> Result<ShareIndex> {
    let message = "--recovery-key is not a recovery key of this archive";
    let index = archive.header.recovery_set.find_index(&key.get_public_key());
    Ok(index.ok_or(Refusal::Job(message.into()))?)
}

/// Checks the part of every key that `key` decrypts, and writes the custodian's receipt. It needs no network.
pub fn verify_archive(
    archive: &Archive,
    key: &RecoveryKey,
    observer: &dyn Observer,
) -> Result<Outcome<VerifyReport>> {
    let custodian = find_custodian(archive, key)?;
    let state = archive.load_state()?;
    // An invalid receipt must not prevent the drill that replaces it.
    let receipts: Vec<_> = Receipt::load_all(archive).flatten().collect();
    let coverage = Coverage::read_with_receipts(archive, &state, &receipts, observer)?;
    let states = list_signing_states(&state);
    let verify_segment = |segment_id, keys: Vec<ArchivedKey>| {
        let list_invalid =
            |archived| list_invalid_dealings(archive, &states, archived, (custodian, key));
        let invalid: InvalidDealings = keys.par_iter().flat_map_iter(list_invalid).collect();
        (keys.len(), (segment_id, invalid))
    };
    let verified = archive.map_segments(observer, "verifying", verify_segment)?;
    let (key_counts, mut segments): (Vec<_>, BTreeMap<_, _>) = verified.results.into_iter().unzip();
    let invalid = Vec::from_iter(segments.values().flatten().copied());
    // The earlier receipt can be the only evidence of a segment that this copy lacks.
    if let Ok(Some(earlier)) = Receipt::load(archive, custodian) {
        for (segment_id, findings) in earlier.segments {
            segments.entry(segment_id).or_insert(findings);
        }
    }
    let signature = key.get_signing_key().sign_message(&build_message(archive, &segments));
    let (receipt, path) = (Receipt { segments, signature }, get_receipt_path(archive, custodian));
    write_json(&path, &receipt, WriteMode::ReplacePublic)?;
    let (key_count, damaged_count) = (key_counts.iter().sum::<usize>(), verified.damaged.len());
    let (gaps, cluster_id) = (coverage.list_gaps(), archive.header.cluster_id);
    let names = invalid.iter().map(|(key_id, holder)| format!("index {holder} of key_id {key_id}"));
    let message = format!(
        "{damaged_count} segments are damaged; invalid dealings: {}; gaps in this copy: {}",
        format_list(names),
        format_list(&gaps)
    );
    let is_valid = damaged_count == 0 && invalid.is_empty() && gaps.is_empty();
    let report = VerifyReport {
        cluster_id,
        custodian,
        key_count,
        invalid_dealings: invalid,
        damaged_segment_count: damaged_count,
        gaps,
        receipt: path,
    };
    Ok(Outcome { report, result: is_valid.then_some(()).ok_or(Refusal::Job(message).into()) })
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
