//! K2 to K6: the last phase of a seed restores, replaces or corrupts any minority of a cell.
//!
//! That exceeds P7, so only the checks of this file apply. A key may be lost, but never forgotten.

use std::collections::BTreeMap;
use std::time::Duration;

use keymend_crypto::{Scheme, THRESHOLD};
use keymend_protocol::api::{ErrorCode, KeyState, Operation, Response};
use keymend_protocol::catalog::{CatalogAnswer, CatalogMessage, Row, Summary};
use keymend_protocol::key::{KeyName, KeyRecord};
use keymend_protocol::message::Message;
use keymend_protocol::{KeyId, NodeId};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::profile::choose;
use super::{Simulation, note};
use crate::check::{CheckResult, require};
use crate::node_set::NodeSet;
use crate::{Cluster, Disk, FrameFaults, RareState, Verdict};

/// The smallest cell in which the 5 holders of a key are a minority.
const LARGE_CELL_SIZE: usize = 11;
/// Covers a missed announcement and a background pass.
const SPREAD_TIMEOUT: Duration = Duration::from_secs(60);
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(150);

/// Makes `message` deny, invent or raise rows.
pub(super) fn falsify_catalog_message(rng: &mut impl Rng, message: &mut CatalogMessage) {
    match message {
        CatalogMessage::Announcement(rows)
        | CatalogMessage::AttestationRequest(rows)
        | CatalogMessage::Acknowledgement(rows)
        | CatalogMessage::Response(_, CatalogAnswer::Rows(rows)) => match rng.random_range(0..3) {
            0 => rows.clear(),
            1 => rows.iter_mut().for_each(|row| row.rank.1 = u64::MAX),
            _ => rows.iter_mut().for_each(|row| row.key_id.0[39] ^= 1),
        },
        CatalogMessage::Response(_, CatalogAnswer::Summaries(summaries)) => {
            let row_count = choose(rng, &[0, 0, 1, u64::MAX]);
            summaries.fill(Summary { row_count, hash_sum: row_count.into() })
        }
        CatalogMessage::Response(_, answer) => *answer = CatalogAnswer::Rows(Vec::new()),
        CatalogMessage::Attestation(rows) => match rng.random_range(0..3) {
            0 => rows.clear(),
            1 => rows.iter_mut().for_each(|(row, _)| row.rank.1 = u64::MAX),
            _ => rows.iter_mut().for_each(|(row, _)| row.key_id.0[39] ^= 1),
        },
        CatalogMessage::Request(..) | CatalogMessage::SkippedAnnouncements => {}
    }
}

/// A confirmed version, whose row every node of its cell has had.
struct SpreadKey {
    row: Row,
    name: Option<KeyName>,
}

impl Simulation {
    /// K2: every row on any disk is that of a version that has settled.
    pub(super) fn check_rows_genuine(&self) -> CheckResult {
        for node_id in self.cluster.list_nodes() {
            for row in self.cluster.get_disk(node_id).list_rows() {
                require!(self.checker.is_row_genuine(&row), "K2", "node_id {node_id} has {row:?}");
            }
        }
        Ok(())
    }

    pub(super) fn check_restored_minority(&mut self) -> CheckResult {
        if self.rng.random_bool(0.75) {
            return Ok(());
        }
        self.grow_cell()?;
        let mut backups = vec![self.take_cell_backups()];
        let name: KeyName = "restored".parse().expect("the name is valid");
        let target = self.confirm_version(build_creation(name.clone()))?;
        let mut keys = vec![SpreadKey { row: Row::from_record(&target), name: Some(name) }];
        backups.push(self.take_cell_backups());
        for key_id in self.list_protected_keys().into_iter().filter(|id| *id != target.key_id) {
            let row = Row::from_record(&self.confirm_version(Operation::GetKey(key_id))?);
            keys.push(SpreadKey { row, name: None });
        }
        for key in keys.iter_mut().take(2) {
            if self.rng.random() {
                let refreshed = self.confirm_version(Operation::RefreshKey(key.row.key_id))?;
                key.row = Row::from_record(&refreshed);
                backups.push(self.take_cell_backups());
            }
        }
        self.wait_until(SPREAD_TIMEOUT, |simulation| check_spread(&simulation.cluster, &keys))?;
        self.run_for(Duration::from_secs(1))?;
        self.check_rows_genuine()?;
        backups.push(std::mem::take(&mut self.backups));

        self.disturb_minority(&target, &backups);
        for _ in 0..12 {
            let delay = self.draw_duration(Duration::from_secs(2));
            self.cluster.run_for(delay);
            self.check_keys_remembered(&keys)?;
        }
        note!(self, "every node returns after the restores");
        self.cluster.clear_frame_hook();
        self.cluster.set_frame_faults(FrameFaults::default());
        for node_id in (self.list_members() - self.list_running_nodes()).iter() {
            self.cluster.restart_node(node_id);
        }
        let deadline = self.cluster.get_time() + CONVERGENCE_TIMEOUT;
        while let Err(violation) = keys.iter().try_for_each(|key| self.check_outcome(key.row)) {
            if self.cluster.get_time() > deadline {
                return Err(violation);
            }
            if self.commits.is_active {
                self.force_replacements();
            }
            self.cluster.run_for(Duration::from_millis(500));
        }
        self.check_keys_remembered(&keys)
    }

    /// Usually adds nodes to a single cell, until the holders of a key are a minority of it.
    fn grow_cell(&mut self) -> CheckResult {
        let state = self.cluster.get_cluster_state();
        let cells = &state.get_newest_layout().expect("keys exist").get_layout().cells;
        if let [cell] = &cells[..]
            && cell.members.len() < LARGE_CELL_SIZE
            && self.rng.random_bool(0.8)
        {
            let added_count = LARGE_CELL_SIZE + self.rng.random_range(0..2) - cell.members.len();
            let added: Vec<_> = (0..added_count).map(|_| self.cluster.add_node()).collect();
            note!(self, "add nodes {added:?}");
            self.cluster.change_layout(&added, &[]);
            self.wait_for_convergence()??;
        }
        Ok(())
    }

    fn take_cell_backups(&self) -> BTreeMap<NodeId, Disk> {
        self.list_members().iter().map(|id| (id, self.cluster.snapshot_disk(id))).collect()
    }

    /// Repeats `operation` until it returns a key.
    fn confirm_version(&mut self, operation: Operation) -> CheckResult<KeyRecord> {
        let (request, mut handle, mut record) =
            (self.cluster.create_request(operation), None, None);
        self.wait_until(SPREAD_TIMEOUT, |simulation| {
            let reply = handle.map(|handle| simulation.cluster.find_reply(handle));
            match reply.map(|reply| reply.map(|reply| reply.result.clone())) {
                Some(Some(Ok(Response::Key(key)))) => record = Some(KeyRecord::clone(&key.record)),
                Some(None) => {}
                _ => handle = simulation.send_request(NodeSet::ALL, request.clone()),
            }
            require!(record.is_some(), "P6", "{:?} fails without a fault", request.item.operation);
            Ok(())
        })?;
        Ok(record.expect("the check has passed"))
    }

    /// Takes the rows from a minority of the cell of `target`, its holders first. Stops other nodes.
    fn disturb_minority(&mut self, target: &KeyRecord, backups: &[BTreeMap<NodeId, Disk>]) {
        let layout = self.cluster.get_cluster_state().get_newest_layout().expect("keys exist");
        let cell = layout.select_cell(target.key_id.get_seed());
        let mut node_ids: Vec<_> = cell.members.iter().map(|member| member.node_id).collect();
        node_ids.shuffle(&mut self.rng);
        if self.rng.random_bool(0.8) {
            node_ids.sort_by_key(|node_id| !target.holders.contains(node_id));
        }
        let max_count = (node_ids.len() - 1) / 2;
        let (minority, others) =
            node_ids.split_at(max_count - choose(&mut self.rng, &[0, 0, 0, 1]));
        let liar_count = choose(&mut self.rng, &[0, 0, 0, 1, 2]).min(minority.len());
        let (restored, liars) = minority.split_at(minority.len() - liar_count);
        let stopped_count = choose(&mut self.rng, &[0, 0, 1, 2, 4]).min(others.len());
        let stopped = &others[..stopped_count];
        note!(self, "restore nodes {restored:?}, corrupt {liars:?} and stop {stopped:?}");
        let is_total = target.holders.iter().all(|holder| restored.contains(holder));
        self.checker.coverage.mark_if(RareState::AllHoldersRestored, is_total);

        let (liars, mut rng) = (liars.to_vec(), ChaCha8Rng::from_rng(&mut self.rng));
        self.cluster.set_frame_hook(move |sender, _, frame| {
            if let (Message::Catalog(message), true) = (&mut frame.message, liars.contains(&sender))
            {
                falsify_catalog_message(&mut rng, message);
            }
            Verdict::Deliver
        });
        self.cluster.set_frame_faults(self.profile.frame_faults);
        restored.iter().chain(stopped).for_each(|node_id| self.cluster.crash_node(*node_id));
        let common = self.rng.random::<bool>().then(|| self.rng.random_range(0..backups.len()));
        for &node_id in restored {
            let identity = self.cluster.get_incarnation_key(node_id).get_public_key();
            let backup = (common.map(|index| &backups[index]).or(backups.choose(&mut self.rng)))
                .and_then(|disks| disks.get(&node_id))
                .filter(|disk| disk.identity.get_public_key() == identity);
            match backup.filter(|_| self.rng.random_bool(0.85)) {
                Some(disk) => self.cluster.restore_disk(node_id, disk),
                None => {
                    self.cluster.start_blank_node(node_id);
                    self.cluster.approve_node(node_id);
                }
            }
        }
    }

    /// No read denies a key, no listing omits it, no name repeats, and no holder overlooks it.
    fn check_keys_remembered(&mut self, keys: &[SpreadKey]) -> CheckResult {
        let running = self.list_running_nodes();
        let Some(node_id) = self.draw_node(running) else { return Ok(()) };
        for SpreadKey { row, name } in keys {
            let key_id = row.key_id;
            for holder in self.cluster.get_holders(key_id).into_iter() {
                let Some(node) = self.cluster.find_node(holder) else { continue };
                let (recovery, report) =
                    (node.get_status().recovery, node.report_key(key_id, None));
                require!(
                    !recovery.is_complete
                        || recovery.is_catalog_unchecked
                        || report.state == KeyState::Unrecoverable
                        || report.versions.iter().any(|held| !row.is_above(held.id))
                        || !has_newest_layout(&self.cluster, holder),
                    "K4",
                    "node_id {holder} reports a complete recovery with {report:?}, below {row:?}"
                );
            }
            let creation = name.clone().map(build_creation);
            for operation in [Operation::GetKey(key_id)].into_iter().chain(creation) {
                let request = self.cluster.create_request(operation);
                match self.cluster.execute_key_request(node_id, request) {
                    Ok(key) => require!(key.record.key_id == key_id, "K5", "a name has 2 keys"),
                    Err(error) => require!(error.code != ErrorCode::KeyNotFound, "K4", "{error}"),
                }
            }
        }
        let Some(listed) = list_all_keys(&mut self.cluster, node_id) else { return Ok(()) };
        for key_id in keys.iter().map(|key| key.row.key_id) {
            require!(listed.contains(&key_id), "K4", "node_id {node_id} omits key_id {key_id}");
        }
        Ok(())
    }

    /// K6: the key has settled at or above `row`, or else has no 3 shares and is reported as lost.
    fn check_outcome(&mut self, row: Row) -> CheckResult {
        let (cluster, key_id) = (&self.cluster, row.key_id);
        let holders = cluster.get_holders(key_id);
        let reports = holders.map(|holder| cluster.get_node(holder).report_key(key_id, None));
        let is_current = |holder: &NodeId| {
            let entry = cluster.get_stored_entry(*holder, key_id);
            entry.and_then(|entry| entry.get_settled()).is_some_and(|held| !row.is_above(held.id))
        };
        let mut share_counts = BTreeMap::<_, usize>::new();
        let entries =
            self.list_members().iter().filter_map(|id| cluster.get_stored_entry(id, key_id));
        for held in entries.flat_map(|entry| entry.get_committed()) {
            *share_counts.entry(held.id).or_default() += 1;
        }
        let is_lost = share_counts.values().all(|count| *count < THRESHOLD)
            && reports.iter().any(|report| report.state == KeyState::Unrecoverable);
        require!(
            is_lost || holders.iter().all(is_current),
            "K6",
            "{row:?} is neither current nor reported as lost: {reports:?}"
        );
        self.checker.coverage.mark_if(RareState::KeyKnownOnlyByRow, share_counts.is_empty());
        Ok(())
    }
}

fn build_creation(name: KeyName) -> Operation {
    let namespace = "default".parse().expect("the namespace is valid");
    Operation::CreateNamedKey { namespace, scheme: Scheme::Ed25519, name }
}

fn has_newest_layout(cluster: &Cluster, node_id: NodeId) -> bool {
    let [own, newest] =
        [cluster.get_node(node_id).get_cluster_state(), cluster.get_cluster_state()]
            .map(|state| state.get_newest_layout().map(|layout| layout.get_id()));
    own == newest
}

/// K1: every node of a key's cell has its row.
fn check_spread(cluster: &Cluster, keys: &[SpreadKey]) -> CheckResult {
    let layout = cluster.get_cluster_state().get_newest_layout().expect("keys exist");
    for SpreadKey { row, .. } in keys {
        for node_id in layout.select_cell(row.key_id.get_seed()).members.iter().map(|m| m.node_id) {
            let stored = cluster.find_row(node_id, row.key_id);
            require!(stored >= Some(*row), "K1", "node_id {node_id} has {stored:?}, not {row:?}");
        }
    }
    Ok(())
}

/// Returns the keys of a listing at `node_id`, unless one of its pages fails.
fn list_all_keys(cluster: &mut Cluster, node_id: NodeId) -> Option<Vec<KeyId>> {
    let (mut key_ids, mut next_cursor) = (Vec::new(), Some(Default::default()));
    while let Some(cursor) = next_cursor {
        let request =
            cluster.create_request(Operation::ListKeys { namespace: None, cursor, limit: 100 });
        let Ok(Response::KeyPage(page)) = cluster.execute_request(node_id, request) else {
            return None;
        };
        key_ids.extend(page.keys.iter().map(|key| key.record.key_id));
        key_ids.extend(page.unresolved_key_ids);
        next_cursor = page.next_cursor;
    }
    Some(key_ids)
}
