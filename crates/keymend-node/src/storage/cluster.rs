//! The stored cluster state: a base that is seldom rewritten, and the writes that were appended since.

use keymend_protocol::cluster::{ChangeError, ClusterState, SignedChange};
use keymend_protocol::encoding::decode_json_strictly;
use keymend_store::{ClusterStatePart, DataDirectory, SealingKey, StoreError};

use crate::{Config, NodeError};

/// The base is rewritten once the appends exceed both this and its own length.
const MIN_COMPACTION_BYTES: usize = 256 * 1024;

/// Knows what the files of the cluster state contain.
pub(crate) struct ClusterStore {
    /// The result of all queued writes.
    changes: Vec<SignedChange>,
    /// How many of them the files contain, if this process can append to those.
    stored_count: Option<usize>,
    /// The bytes that can be appended before the base is rewritten without old votes and certificates.
    remaining_bytes: usize,
    has_base: bool,
    /// Whether the start has read appends, which the previous process may not have synced.
    has_appends: bool,
    /// The changes that only the cluster file had at the start. The audit log needs them.
    pub file_changes: Vec<SignedChange>,
    has_file_entries: bool,
    /// False if the start has failed to store its state, so that a power loss can undo a part of it.
    pub is_loaded_state_durable: bool,
}

impl ClusterStore {
    /// Merges the state of the cluster file into the stored state, and stores the result.
    pub fn load_state(
        directory: &DataDirectory,
        file_state: ClusterState,
    ) -> Result<(Self, ClusterState), NodeError> {
        let (mut store, state) = Self::read_state(directory, file_state)?;
        let has_file_additions = !store.file_changes.is_empty() || store.has_file_entries;
        let result = if !store.has_base || store.has_appends || has_file_additions {
            store.rewrite_state(directory).inspect_err(|_| store.is_loaded_state_durable = false)
        } else {
            directory.raise_format()
        };
        // A node with a full disk still helps with repairs, so it starts.
        if let Err(error) = result {
            tracing::error!(%error, "cannot store the cluster state");
        }
        Ok((store, state))
    }

    /// Like [`Self::load_state`], but stores nothing.
    ///
    /// C1: a damaged file is like an old disk (T3), but an intact one is never skipped or overwritten.
    pub fn read_state(
        directory: &DataDirectory,
        file_state: ClusterState,
    ) -> Result<(Self, ClusterState), NodeError> {
        Self::merge_parts(|part| directory.read_cluster_state(part), file_state)
    }

    fn merge_parts(
        read_part: impl Fn(ClusterStatePart) -> Option<Vec<u8>>,
        file_state: ClusterState,
    ) -> Result<(Self, ClusterState), NodeError> {
        let read_changes = |part| -> Result<Vec<SignedChange>, ChangeError> {
            let bytes = read_part(part).unwrap_or_default();
            let lines = bytes.split(|byte| *byte == b'\n').filter(|line| !line.is_empty());
            let writes: Result<Vec<Vec<_>>, _> = lines.map(decode_json_strictly).collect();
            Ok(writes?.concat())
        };
        // A running node that rewrites the base then empties the other file, so that is read first.
        let mut recent = read_changes(ClusterStatePart::Recent)?;
        let has_appends = !recent.is_empty();
        let base = read_changes(ClusterStatePart::Base)?;
        let file_changes = file_state.list_portable_changes();
        // T6: the stored state goes first, because it pins the newest link of the operator chain.
        let mut state = match base.as_slice() {
            [] => file_state,
            base => ClusterState::from_stored_changes(file_state.get_cluster_id(), base)?,
        };
        state.restore_vote_record(&recent)?;
        recent.retain(|change| !change.is_vote_record());
        // A rotation can have omitted a recent change, so only a parse error matters.
        let mut errors = state.merge_changes(&recent).refused.into_iter().map(|(_, error)| error);
        if let Some(error) = errors.find(|error| matches!(error, ChangeError::Malformed(_))) {
            return Err(error.into());
        }
        state.add_omissions(&recent);
        let outcome = state.merge_submission(&file_changes);
        for (change, error) in outcome.refused {
            tracing::warn!(%change, %error, "ignored a change of the cluster file");
        }
        let accepted =
            if base.is_empty() { state.list_portable_changes() } else { outcome.accepted };
        let (entries, file_changes): (Vec<_>, _) =
            accepted.into_iter().partition(SignedChange::is_entry);
        let store = Self {
            changes: state.list_stored_changes(),
            stored_count: None,
            remaining_bytes: 0,
            has_base: !base.is_empty(),
            has_appends,
            file_changes,
            has_file_entries: !entries.is_empty(),
            is_loaded_state_durable: true,
        };
        Ok((store, state))
    }

    /// Adds `changes` to what the next [`Self::write_state`] stores.
    pub fn queue_changes(&mut self, changes: &[SignedChange]) {
        self.changes.extend_from_slice(changes);
    }

    /// Durably stores the queued changes. After a start or a failure, the last append can be torn,
    /// so both files are written again.
    pub fn write_state(&mut self, directory: &DataDirectory) -> Result<(), StoreError> {
        let line = self.stored_count.take().map(|count| encode_line(&self.changes[count..]));
        let Some(line) = line.filter(|line| line.len() <= self.remaining_bytes) else {
            return self.rewrite_state(directory);
        };
        directory.append_cluster_state(&line)?;
        self.remaining_bytes -= line.len();
        self.stored_count = Some(self.changes.len());
        Ok(())
    }

    /// D2: writes both files again, whatever they contain.
    pub fn rewrite_state(&mut self, directory: &DataDirectory) -> Result<(), StoreError> {
        self.stored_count = None;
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
    Ok(ClusterStore::merge_parts(read_part, file_state)?.1)
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::path::Path;

    use keymend_crypto::identity::SigningKey;
    use keymend_protocol::ClusterId;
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
                assert_eq!(directory.read_cluster_state(part), Some(bytes));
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
