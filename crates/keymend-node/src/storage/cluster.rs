//! The stored cluster state: a base that is seldom rewritten, and the changes since.

use std::collections::BTreeMap;
use std::sync::Arc;

use keymend_protocol::cluster::{Approval, Change, ChangeError, ClusterState, SignedChange};
use keymend_protocol::encoding::decode_json_strictly;
use keymend_store::{ClusterStatePart, DataDirectory, SealingKey, StoreError};

use crate::{Config, NodeError};

/// The size of the recent changes beyond which they become part of the base.
const MAX_RECENT_BYTES: usize = 32 * 1024;

/// Knows which changes the base file contains.
pub(crate) struct ClusterStore {
    /// By body. An omitted change of the base can return with the approvals of the new quorum (T6).
    base_approvals: BTreeMap<Arc<str>, Vec<Approval>>,
    /// The changes that only the cluster file had at the start. The audit log needs them.
    pub file_changes: Vec<SignedChange>,
}

impl ClusterStore {
    /// Merges the state of the cluster file into the stored state, and stores the result.
    pub fn load_state(
        directory: &DataDirectory,
        file_state: ClusterState,
    ) -> Result<(Self, ClusterState), NodeError> {
        let (mut store, state) = Self::read_state(directory, file_state)?;
        // The cluster file still holds the new changes, so a full disk need not prevent the start.
        let result = if store.base_approvals.is_empty() || !store.file_changes.is_empty() {
            store.write_state(directory, &state.list_stored_changes())
        } else {
            directory.raise_format()
        };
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
            let bytes = read_part(part);
            Ok(bytes.map_or(Ok(Vec::new()), |bytes| decode_json_strictly(&bytes))?)
        };
        let (base, mut recent) =
            (read_changes(ClusterStatePart::Base)?, read_changes(ClusterStatePart::Recent)?);
        let file_changes = file_state.list_portable_changes();
        // T6: the stored state goes first, because it pins the newest link of the operator chain.
        let mut state = match base.as_slice() {
            [] => file_state,
            base => ClusterState::from_stored_changes(file_state.get_cluster_id(), base)?,
        };
        state.restore_vote_record(&recent)?;
        recent.retain(|change| !change.is_vote_record());
        // The file of recent changes can predate a rotation, so only a parse error matters.
        let mut errors = state.merge_changes(&recent).refused.into_iter().map(|(_, error)| error);
        if let Some(error) = errors.find(|error| matches!(error, ChangeError::Malformed(_))) {
            return Err(error.into());
        }
        // T6: it also has the omitted changes that this node has since taken from its peers.
        state.add_omissions(&recent);
        let outcome = state.merge_submission(&file_changes);
        for (change, error) in outcome.refused {
            tracing::warn!(%change, %error, "ignored a change of the cluster file");
        }
        let mut file_changes =
            if base.is_empty() { list_changes(&state) } else { outcome.accepted };
        file_changes.retain(|change| !change.is_entry());
        Ok((Self { base_approvals: index_approvals(&base), file_changes }, state))
    }

    /// D2: writes both files again, whatever they contain.
    pub fn rewrite_state(
        &mut self,
        directory: &DataDirectory,
        changes: &[SignedChange],
    ) -> Result<(), StoreError> {
        self.base_approvals.clear();
        self.write_state(directory, changes)?;
        directory.write_cluster_state(ClusterStatePart::Recent, b"[]")
    }

    /// Durably stores `changes`, which are the whole state.
    pub fn write_state(
        &mut self,
        directory: &DataDirectory,
        changes: &[SignedChange],
    ) -> Result<(), StoreError> {
        let write_part = |part, changes: &[&SignedChange]| {
            directory.write_cluster_state(
                part,
                &serde_json::to_vec(changes).expect("changes are valid JSON"),
            )
        };
        let recent: Vec<_> = changes
            .iter()
            .filter(|change| self.base_approvals.get(&change.body) != Some(&change.approvals))
            .collect();
        let recent_bytes: usize = recent.iter().map(|change| change.body.len()).sum();
        // T6: only the base can hold a rotation together with the changes that it omits.
        let is_rotation =
            |change: &&SignedChange| matches!(change.parse_body(), Ok(Change::Rotation { .. }));
        if !self.base_approvals.is_empty()
            && recent_bytes <= MAX_RECENT_BYTES
            && !recent.iter().any(is_rotation)
        {
            return write_part(ClusterStatePart::Recent, &recent);
        }
        // The file of recent changes can stay, because merging a change twice has no effect.
        write_part(ClusterStatePart::Base, &changes.iter().collect::<Vec<_>>())?;
        self.base_approvals = index_approvals(changes);
        Ok(())
    }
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

fn index_approvals(changes: &[SignedChange]) -> BTreeMap<Arc<str>, Vec<Approval>> {
    changes.iter().map(|change| (change.body.clone(), change.approvals.clone())).collect()
}

/// Returns every valid change of `state`.
pub(crate) fn list_changes(state: &ClusterState) -> Vec<SignedChange> {
    state.get_changes().values().cloned().collect()
}

#[cfg(test)]
mod tests {
    use keymend_crypto::identity::SigningKey;
    use keymend_protocol::ClusterId;
    use keymend_protocol::cluster::{MoveRate, OperatorSet, Record};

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
                let mut changes = serde_json::json!([list_changes(&file_state)[0], signed]);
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
                store.write_state(&directory, &state.list_stored_changes()).unwrap();
                let (_, loaded) = ClusterStore::load_state(&directory, file_state.clone()).unwrap();
                let expected = MoveRate { sequence: expected_sequence, keys_per_second: 1 };
                assert_eq!(loaded.get_move_rate(), expected);
                assert_eq!(loaded.list_omitted_changes().count(), omitted_count);
            }
        }
    }

    #[test]
    fn every_written_state_is_loaded_again_across_rewrites_of_the_base() {
        let operator = SigningKey::from_seed(&[1; 32]);
        let (_path, directory, file_state) = create_directory(&operator);
        let cluster_id = file_state.get_cluster_id();
        let (mut store, mut state) =
            ClusterStore::load_state(&directory, file_state.clone()).unwrap();
        for sequence in 1..=12 {
            // About 10 KB per change.
            let records = vec![Record::MoveRate(MoveRate { sequence, keys_per_second: 1 }); 200];
            let mut change =
                SignedChange::encode_change(None, &Change::Records { cluster_id, records });
            change.add_approval(&operator);
            state.merge_changes(&[change]);
            store.write_state(&directory, &state.list_stored_changes()).unwrap();
            let (_, loaded) = ClusterStore::load_state(&directory, file_state.clone()).unwrap();
            assert_eq!(
                (loaded.get_digest(), loaded.get_move_rate().sequence),
                (state.get_digest(), sequence)
            );
        }
        assert!(store.base_approvals.len() > 8);
    }
}
