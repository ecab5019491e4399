//! The stored cluster state: a base that is seldom rewritten, and the writes that were appended since.

use std::error::Error;
use std::path::{Path, PathBuf};

use keymend_api::ClusterFile;
use keymend_protocol::cluster::{ChangeError, ClusterState, SignedChange};
use keymend_protocol::encoding::decode_json_strictly;
use keymend_protocol::{ClusterId, Version};
use keymend_store::{
    BASE_DIRECTORY_FORMAT, ClusterStatePart, DIRECTORY_FORMAT_VERSION, DataDirectory, SealingKey,
    StoreError, StoredClusterState,
};

use crate::{Config, NodeError};

/// C4: each directory format above [`BASE_DIRECTORY_FORMAT`], as the cluster version that allows it.
const DIRECTORY_FORMAT_RELEASES: [&str;
    (DIRECTORY_FORMAT_VERSION - BASE_DIRECTORY_FORMAT) as usize] = ["0.2.0-alpha.5"];
/// The base is rewritten once the appends exceed both this and its own length.
const MIN_COMPACTION_BYTES: usize = 256 * 1024;

/// The cluster file with which a node starts. The node verifies only what its stored state lacks.
pub(crate) struct StartFile {
    path: PathBuf,
    cluster_id: ClusterId,
    changes: Vec<SignedChange>,
    /// Where the field `log` starts in `changes`.
    log_offset: usize,
}

impl StartFile {
    pub(crate) fn load(path: &Path) -> Result<Self, NodeError> {
        let file = ClusterFile::load(path).map_err(|error| {
            NodeError::from_file("cluster_file", path, error.source().unwrap_or(&error))
        })?;
        Ok(Self::new(path.into(), file))
    }

    fn new(path: PathBuf, ClusterFile { cluster_id, mut changes, log }: ClusterFile) -> Self {
        let log_offset = changes.len();
        changes.extend(log);
        Self { path, cluster_id, changes, log_offset }
    }

    pub(crate) fn get_cluster_id(&self) -> ClusterId {
        self.cluster_id
    }

    pub(crate) fn verify_changes(&self) -> Result<ClusterState, NodeError> {
        let (changes, log) = self.changes.split_at(self.log_offset);
        let file =
            ClusterFile { cluster_id: self.cluster_id, changes: changes.into(), log: log.into() };
        file.to_state().map_err(|error| NodeError::from_file("cluster_file", &self.path, &error))
    }

    /// Merges this file into `state`, and returns the new changes.
    fn merge_into(&self, state: &mut ClusterState) -> Result<Vec<SignedChange>, NodeError> {
        let is_new = |signed: &&SignedChange| {
            state.get_portable_change(&signed.compute_digest()) != Some(signed)
        };
        let new_changes = Vec::from_iter(self.changes.iter().filter(is_new).cloned());
        SignedChange::precompute_verification(&new_changes);
        let mut merged = state.clone();
        let outcome = merged.merge_submission(&new_changes);
        if outcome.refused.is_empty() {
            *state = merged;
            return Ok(outcome.accepted);
        }
        // An invalid file prevents the start. One that conflicts with the stored state does not.
        let outcome = state.merge_submission(&self.verify_changes()?.list_portable_changes());
        for (change, error) in outcome.refused {
            tracing::warn!(%change, %error, "ignored a change of the cluster file");
        }
        Ok(outcome.accepted)
    }
}

impl From<ClusterState> for StartFile {
    fn from(state: ClusterState) -> Self {
        Self::new(PathBuf::new(), ClusterFile::from_state(&state))
    }
}

/// Knows what the files of the cluster state contain.
pub(crate) struct ClusterStore {
    /// The result of all queued writes.
    changes: Vec<SignedChange>,
    /// How many of them the files contain, if this process can append to those.
    stored_count: Option<usize>,
    /// Until the first write: how many of them the loaded base contains, if it lacks nothing.
    base_count: Option<usize>,
    /// The bytes that can be appended before the base is rewritten without old votes and certificates.
    remaining_bytes: usize,
    /// Whether the files lack a change of the loaded state or a MAC, or have appends, which the
    /// previous process may not have synced.
    needs_rewrite: bool,
    /// C4: the format that the cluster version allows.
    pub directory_format: u32,
    /// The changes that only the cluster file had at the start. The audit log needs them.
    pub file_changes: Vec<SignedChange>,
    /// False if the start has failed to store its state, so that a power loss can undo a part of it.
    pub is_loaded_state_durable: bool,
}

impl ClusterStore {
    /// Merges the state of the cluster file into the stored state, and stores the result.
    #[cfg(test)]
    pub fn load_state(
        directory: &DataDirectory,
        file: impl Into<StartFile>,
    ) -> Result<(Self, ClusterState), NodeError> {
        let (mut store, state) = Self::read_state(directory, file)?;
        store.store_loaded_state(directory);
        Ok((store, state))
    }

    /// Stores the result of [`Self::read_state`].
    pub fn store_loaded_state(&mut self, directory: &DataDirectory) {
        let result = if self.needs_rewrite {
            self.rewrite_state(directory).inspect_err(|_| self.is_loaded_state_durable = false)
        } else {
            directory.raise_format(self.directory_format)
        };
        // A node with a full disk still helps with repairs, so it starts.
        if let Err(error) = result {
            tracing::error!(%error, "cannot store the cluster state");
        }
    }

    /// Merges the state of the cluster file into the stored state, and stores nothing.
    ///
    /// C1: a damaged file is like an old disk (T3), but an intact one is never skipped or overwritten.
    pub fn read_state(
        directory: &DataDirectory,
        file: impl Into<StartFile>,
    ) -> Result<(Self, ClusterState), NodeError> {
        Self::merge_parts(|part| directory.read_cluster_state(part), &file.into())
    }

    fn merge_parts(
        read_part: impl Fn(ClusterStatePart) -> Option<StoredClusterState>,
        file: &StartFile,
    ) -> Result<(Self, ClusterState), NodeError> {
        // This node has verified whatever it has authenticated.
        let read_changes = |part| -> Result<(Vec<SignedChange>, bool, usize), ChangeError> {
            let StoredClusterState { bytes, is_unauthenticated } =
                read_part(part).unwrap_or_default();
            let mut changes = Vec::new();
            for line in bytes.split(|byte| *byte == b'\n').filter(|line| !line.is_empty()) {
                changes.append(&mut decode_json_strictly(line)?);
            }
            Ok((changes, !is_unauthenticated, bytes.len()))
        };
        // A running node that rewrites the base then empties the other file, so that is read first.
        let (mut recent, is_recent_verified, _) = read_changes(ClusterStatePart::Recent)?;
        let has_appends = !recent.is_empty();
        let (base, is_base_verified, base_length) = read_changes(ClusterStatePart::Base)?;
        // T6: the stored state goes first, because it pins the newest link of the operator chain.
        let mut state = match base.as_slice() {
            [] => file.verify_changes()?,
            base => ClusterState::from_stored_changes(file.cluster_id, base, is_base_verified)?,
        };
        state.restore_local_records(&recent)?;
        recent.retain(|change| !change.is_local_record());
        // A rotation can have omitted a recent change, so only a parse error matters.
        let refused = state.merge_stored_changes(&recent, is_recent_verified).refused;
        let mut errors = refused.into_iter().map(|(_, error)| error);
        if let Some(error) = errors.find(|error| matches!(error, ChangeError::Malformed(_))) {
            return Err(error.into());
        }
        state.add_omissions(&recent);
        let accepted = file.merge_into(&mut state)?;
        let mut file_changes =
            if base.is_empty() { state.list_portable_changes() } else { accepted };
        let needs_rewrite = has_appends || !is_base_verified || !file_changes.is_empty();
        file_changes.retain(|change| !change.is_entry());
        let changes = state.list_stored_changes();
        let store = Self {
            base_count: (!needs_rewrite).then_some(changes.len()),
            changes,
            stored_count: None,
            remaining_bytes: base_length.max(MIN_COMPACTION_BYTES),
            needs_rewrite,
            directory_format: select_directory_format(&state.get_cluster_version()),
            file_changes,
            is_loaded_state_durable: true,
        };
        Ok((store, state))
    }

    /// Adds `changes` to what the next [`Self::write_state`] stores.
    pub fn queue_changes(&mut self, changes: &[SignedChange]) {
        for change in changes {
            let format = select_directory_format(&change.get_min_versions().node);
            self.directory_format = self.directory_format.max(format);
        }
        self.changes.extend_from_slice(changes);
    }

    /// Durably stores the queued changes. After a start or a failure, the last append can be torn.
    /// So the first write empties the file of the appends, and one after a failure writes both files again.
    pub fn write_state(&mut self, directory: &DataDirectory) -> Result<(), StoreError> {
        if let Some(count) = self.base_count.take() {
            directory.write_cluster_state(ClusterStatePart::Recent, b"")?;
            self.stored_count = Some(count);
        }
        let line = self.stored_count.take().map(|count| encode_line(&self.changes[count..]));
        let Some(line) = line.filter(|line| line.len() <= self.remaining_bytes) else {
            return self.rewrite_state(directory);
        };
        directory.raise_format(self.directory_format)?;
        directory.append_cluster_state(&line)?;
        self.remaining_bytes -= line.len();
        self.stored_count = Some(self.changes.len());
        Ok(())
    }

    /// D2: writes both files again, whatever they contain.
    pub fn rewrite_state(&mut self, directory: &DataDirectory) -> Result<(), StoreError> {
        (self.stored_count, self.base_count) = (None, None);
        directory.raise_format(self.directory_format)?;
        SignedChange::compact_stored_changes(&mut self.changes);
        let base = encode_line(&self.changes);
        directory.write_cluster_state(ClusterStatePart::Base, &base)?;
        self.remaining_bytes = base.len().max(MIN_COMPACTION_BYTES);
        // A crash before this is harmless, because merging a change twice has no effect.
        directory.write_cluster_state(ClusterStatePart::Recent, b"")?;
        self.stored_count = Some(self.changes.len());
        Ok(())
    }
}

pub(super) fn select_directory_format(cluster_version: &Version) -> u32 {
    let is_allowed = |release: &&str| *cluster_version >= release.parse().expect("it is a version");
    BASE_DIRECTORY_FORMAT + DIRECTORY_FORMAT_RELEASES.into_iter().filter(is_allowed).count() as u32
}

fn encode_line(changes: &[SignedChange]) -> Vec<u8> {
    let mut line = serde_json::to_vec(changes).expect("changes are valid JSON");
    line.push(b'\n');
    line
}

/// Returns the cluster state with which the node of `config` would start. It may be running.
pub fn read_starting_state(
    config: &Config,
    sealing_key: &SealingKey,
    file_state: ClusterState,
) -> Result<ClusterState, NodeError> {
    let (path, cluster_id, node_id) =
        (&config.data_directory, file_state.get_cluster_id().0, config.node_id.0);
    let read_part = |part| {
        DataDirectory::read_unlocked_cluster_state(path, cluster_id, node_id, sealing_key, part)
    };
    Ok(ClusterStore::merge_parts(read_part, &file_state.into())?.1)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use keymend_crypto::identity::SigningKey;
    use keymend_protocol::cluster::{Change, MoveRate, OperatorSet, Record};

    use super::*;

    fn create_directory(operator: &SigningKey) -> (tempfile::TempDir, DataDirectory, ClusterState) {
        let operators = OperatorSet::new(1, [operator.get_public_key()]).unwrap();
        let genesis =
            SignedChange::encode_change(None, &Change::Genesis { nonce: [0; 16], operators });
        let cluster_id = ClusterId(genesis.compute_digest().0);
        let file_state = ClusterState::from_changes(cluster_id, &[genesis]).unwrap();
        let path = tempfile::tempdir().unwrap();
        let sealing_key = SealingKey::generate();
        let directory =
            DataDirectory::initialize(path.path(), cluster_id.0, 1, &sealing_key, &[2; 32])
                .unwrap();
        (path, directory, file_state)
    }

    fn approve_change(change: &Change, operators: &[&SigningKey]) -> [SignedChange; 1] {
        let mut signed = SignedChange::encode_change(None, change);
        operators.iter().for_each(|operator| signed.add_approval(operator));
        [signed]
    }

    /// C1
    #[test]
    fn stored_change_with_unknown_content_is_neither_skipped_nor_overwritten() {
        let operator = SigningKey::from_seed(&[1; 32]);
        for part in [ClusterStatePart::Base, ClusterStatePart::Recent] {
            for is_in_body in [true, false] {
                let (_path, directory, file_state) = create_directory(&operator);
                ClusterStore::load_state(&directory, file_state.clone()).unwrap();
                let change = file_state.propose_records(vec![file_state.propose_move_rate(1)]);
                let [mut signed] = approve_change(&change, &[]);
                if is_in_body {
                    signed.body =
                        signed.body.replace(r#"{"sequence"#, r#"{"a":1,"sequence"#).into();
                }
                signed.add_approval(&operator);
                let mut changes = serde_json::json!([file_state.list_stored_changes()[0], signed]);
                if !is_in_body {
                    changes[1]["a"] = 1.into();
                }
                let bytes = serde_json::to_vec(&changes).unwrap();
                directory.write_cluster_state(part, &bytes).unwrap();
                let result = ClusterStore::load_state(&directory, file_state);
                assert!(matches!(result, Err(NodeError::InvalidStoredState(_))), "{part:?}");
                assert_eq!(directory.read_cluster_state(part).unwrap().bytes, bytes);
            }
        }
    }

    /// T7, C4
    #[test]
    fn receipt_of_a_schedule_survives_appends_and_rewrites() {
        let (operator, key_id) = (SigningKey::from_seed(&[1; 32]), keymend_protocol::KeyId::MIN);
        let (_path, directory, file_state) = create_directory(&operator);
        let (mut store, mut state) =
            ClusterStore::load_state(&directory, file_state.clone()).unwrap();
        let mut apply_record = |state: &mut ClusterState, record| {
            let mut signed = state.create_proposal(&state.propose_records(vec![record]), 1000);
            signed.add_approval(&operator);
            signed.add_submission(&operator, 0);
            store.queue_changes(&state.merge_changes(&[signed]).accepted);
        };
        let status =
            keymend_protocol::cluster::KeyStatus::PendingDestruction { not_before_ms: 1100 };
        let schedule = state.propose_key_status(key_id, status);
        apply_record(&mut state, schedule);
        assert!(!state.can_store_schedule_receipts());
        apply_record(&mut state, Record::ClusterVersion(keymend_protocol::VERSION.clone()));
        assert!(state.can_store_schedule_receipts());
        store.queue_changes(&[state
            .record_schedule_receipt(&key_id, 5000)
            .unwrap()
            .encode_record()]);
        store.write_state(&directory).unwrap();
        // The first start moves the appended receipt into the base.
        for _ in 0..2 {
            let (_, state) = ClusterStore::load_state(&directory, file_state.clone()).unwrap();
            let has_counted = |unix_ms| state.has_counted_waiting_period(&key_id, unix_ms);
            assert_eq!([5099, 5100].map(has_counted), [false, true]);
        }
    }

    /// P10: a newer cluster file can have the cancellation, which then has a whole period to arrive.
    /// The receipt of the schedule is among the appends, which a crash during the first start retains.
    #[test]
    fn destruction_of_the_cluster_file_restarts_the_waiting_period() {
        use keymend_protocol::cluster::KeyStatus;
        let (operator, key_id) = (SigningKey::from_seed(&[1; 32]), keymend_protocol::KeyId::MIN);
        let apply_status = |state: &mut ClusterState, status| {
            let change = state.propose_records(vec![state.propose_key_status(key_id, status)]);
            let mut signed = state.create_proposal(&change, 1000);
            signed.add_approval(&operator);
            signed.add_submission(&operator, 0);
            state.merge_changes(&[signed]).accepted
        };
        for is_stored in [false, true] {
            let (_path, directory, mut file_state) = create_directory(&operator);
            apply_status(&mut file_state, KeyStatus::PendingDestruction { not_before_ms: 1100 });
            let (mut store, mut state) =
                ClusterStore::load_state(&directory, file_state.clone()).unwrap();
            let receipt = state.record_schedule_receipt(&key_id, 5000).unwrap();
            store.queue_changes(&[receipt.encode_record()]);
            let destruction = apply_status(&mut file_state, KeyStatus::Destroyed);
            if is_stored {
                store.queue_changes(&state.merge_changes(&destruction).accepted);
                let receipt = state.record_destruction_receipt(&key_id, 0, 6000).unwrap();
                store.queue_changes(&[receipt.encode_record()]);
            }
            store.write_state(&directory).unwrap();
            let appends = directory.read_cluster_state(ClusterStatePart::Recent).unwrap().bytes;
            for _ in 0..2 {
                directory.write_cluster_state(ClusterStatePart::Recent, &appends).unwrap();
                let (_, mut state) =
                    ClusterStore::load_state(&directory, file_state.clone()).unwrap();
                assert!(state.is_key_destroyed(&key_id, 20_000));
                assert_eq!(state.has_counted_waiting_period(&key_id, 20_000), is_stored);
                state.record_destruction_receipt(&key_id, 20_000, 20_000);
                let has_counted = |unix_ms| state.has_counted_waiting_period(&key_id, unix_ms);
                assert_eq!([29_999, 30_000].map(has_counted), [is_stored, true]);
            }
        }
    }

    /// T6
    #[test]
    fn omitted_change_is_loaded_again_as_omitted_until_it_is_approved_again() {
        let [old_operator, new_operator] = [1, 2].map(|byte| SigningKey::from_seed(&[byte; 32]));
        for is_in_base in [false, true] {
            let (_path, directory, file_state) = create_directory(&old_operator);
            let records = vec![Record::MoveRate(MoveRate { sequence: 1, keys_per_second: 1 })];
            let change = Change::Records { cluster_id: file_state.get_cluster_id(), records };
            let rotation = file_state
                .propose_rotation(OperatorSet::new(1, [new_operator.get_public_key()]).unwrap());
            let mut base_state = file_state.clone();
            if is_in_base {
                base_state.merge_changes(&approve_change(&change, &[&old_operator]));
            }
            let (mut store, mut state) = ClusterStore::load_state(&directory, base_state).unwrap();
            for (changes, expected_sequence, omitted_count) in [
                (approve_change(&change, &[&old_operator]), 1, 0),
                (approve_change(&rotation, &[&old_operator, &new_operator]), 0, 1),
                (approve_change(&change, &[&new_operator]), 1, 0),
            ] {
                assert_eq!(state.merge_changes(&changes).refused, []);
                store.queue_changes(&changes);
                if is_in_base {
                    store.rewrite_state(&directory).unwrap();
                }
                store.write_state(&directory).unwrap();
                let (_, loaded) = ClusterStore::load_state(&directory, file_state.clone()).unwrap();
                let expected = MoveRate { sequence: expected_sequence, keys_per_second: 1 };
                assert_eq!(loaded.get_move_rate(), expected);
                assert_eq!(loaded.list_omitted_changes().count(), omitted_count);
            }
        }
    }

    /// T1: a writer without the sealing key can recompute a checksum, but no MAC.
    #[test]
    fn only_authenticated_changes_are_loaded_without_their_signatures() {
        let operator = SigningKey::from_seed(&[1; 32]);
        for (part, name) in [
            (ClusterStatePart::Base, "cluster-state"),
            (ClusterStatePart::Recent, "cluster-state-recent"),
        ] {
            let (path, directory, file_state) = create_directory(&operator);
            ClusterStore::load_state(&directory, file_state.clone()).unwrap();
            let change = file_state.propose_records(vec![file_state.propose_move_rate(1)]);
            let unsigned = file_state.create_proposal(&change, u64::MAX);
            let line = encode_line(&[file_state.list_stored_changes().remove(0), unsigned]);
            directory.write_cluster_state(part, &line).unwrap();
            let load_sequence = || {
                let result = ClusterStore::read_state(&directory, file_state.clone());
                result.map(|(_, state)| state.get_move_rate().sequence)
            };
            assert_eq!(load_sequence().unwrap(), 1);
            let mut content = fs::read(path.path().join(name)).unwrap();
            content[64..96].copy_from_slice(blake3::hash(&line).as_bytes());
            fs::write(path.path().join(name), content).unwrap();
            assert!(directory.read_cluster_state(part).unwrap().is_unauthenticated);
            match (part, load_sequence()) {
                (ClusterStatePart::Recent, Ok(0)) => {}
                (
                    ClusterStatePart::Base,
                    Err(NodeError::InvalidStoredState(ChangeError::TooFewApprovals { .. })),
                ) => {}
                outcome => panic!("{outcome:?}"),
            }
        }
    }

    /// A start can read an append that was never synced, which a power loss then removes.
    #[test]
    fn loaded_append_survives_the_loss_of_the_recent_part() {
        let operator = SigningKey::from_seed(&[1; 32]);
        let (path, directory, file_state) = create_directory(&operator);
        let (mut store, state) = ClusterStore::load_state(&directory, file_state.clone()).unwrap();
        let change = state.propose_records(vec![state.propose_move_rate(1)]);
        store.queue_changes(&approve_change(&change, &[&operator]));
        store.write_state(&directory).unwrap();
        let (_, loaded) = ClusterStore::load_state(&directory, file_state.clone()).unwrap();
        assert_eq!(loaded.get_move_rate().sequence, 1);
        fs::remove_file(path.path().join("cluster-state-recent")).unwrap();
        let (_, durable) = ClusterStore::read_state(&directory, file_state).unwrap();
        assert_eq!(durable.get_digest(), loaded.get_digest());
    }

    #[test]
    fn first_write_after_a_start_replaces_a_torn_append_and_keeps_the_base() {
        let operator = SigningKey::from_seed(&[1; 32]);
        let (path, directory, file_state) = create_directory(&operator);
        let append_change = |keys_per_second| {
            let (mut store, state) =
                ClusterStore::load_state(&directory, file_state.clone()).unwrap();
            let change = state.propose_records(vec![state.propose_move_rate(keys_per_second)]);
            store.queue_changes(&approve_change(&change, &[&operator]));
            store.write_state(&directory).unwrap();
        };
        append_change(1);
        let [base_path, recent_path] =
            ["cluster-state", "cluster-state-recent"].map(|name| path.path().join(name));
        let (base, recent) = (fs::read(&base_path).unwrap(), fs::read(&recent_path).unwrap());
        fs::write(&recent_path, &recent[..recent.len() - 1]).unwrap();
        append_change(2);
        assert!(fs::read(&base_path).unwrap() == base, "the base was written again");
        let (_, state) = ClusterStore::read_state(&directory, file_state.clone()).unwrap();
        assert_eq!(state.get_move_rate(), MoveRate { sequence: 1, keys_per_second: 2 });
    }

    /// Writes 12 changes of about 36 KB, and passes each state to `check_state`.
    fn write_changes(mut check_state: impl FnMut(&Path, &dyn Fn() -> u64, u64)) {
        let operator = SigningKey::from_seed(&[1; 32]);
        let (path, directory, file_state) = create_directory(&operator);
        let (mut store, mut state) =
            ClusterStore::load_state(&directory, file_state.clone()).unwrap();
        let load_sequence = || {
            let (_, loaded) = ClusterStore::read_state(&directory, file_state.clone()).unwrap();
            loaded.get_move_rate().sequence
        };
        for sequence in 1..=12 {
            let change = state.propose_records(vec![state.propose_move_rate(1); 700]);
            let changes = state.merge_changes(&approve_change(&change, &[&operator])).accepted;
            store.queue_changes(&changes);
            if store.write_state(&directory).is_err() {
                store.write_state(&directory).unwrap();
            }
            check_state(path.path(), &load_sequence, sequence);
        }
    }

    #[test]
    fn base_is_rewritten_only_after_the_limit_of_appended_bytes() {
        let mut bases = Vec::new();
        write_changes(|path, load_sequence, sequence| {
            assert_eq!(load_sequence(), sequence);
            bases.push(fs::read(path.join("cluster-state")).unwrap());
        });
        bases.dedup();
        assert_eq!(bases.len(), 2);
    }

    /// D2: the write after a change of the file fails, and its repetition restores everything.
    #[test]
    fn torn_or_damaged_write_ends_the_appended_writes() {
        write_changes(|path, load_sequence, sequence| {
            assert_eq!(load_sequence(), sequence);
            let path = path.join("cluster-state-recent");
            let mut content = fs::read(&path).unwrap();
            match sequence {
                3 => content.truncate(content.len() - 1),
                6 => *content.last_mut().unwrap() ^= 1,
                _ => return,
            }
            fs::remove_file(&path).unwrap();
            fs::write(&path, content).unwrap();
            assert_eq!(load_sequence(), sequence - 1);
        });
    }
}
