//! The client's requests.

use keymend_protocol::api::{Operation, Request};
use keymend_protocol::{KeyId, RequestHandle};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::profile::{Activity, choose};
use super::{Simulation, note};
use crate::create_sign_arguments;
use crate::node_set::NodeSet;

/// Keeps a seed cheap.
pub(super) const MAX_KEY_COUNT: usize = 8;

impl Simulation {
    pub(super) fn list_confirmed_keys(&self) -> Vec<KeyId> {
        let keys = self.checker.keys.iter().filter(|(_, key)| key.confirmed.is_some());
        keys.map(|(key_id, _)| *key_id).collect()
    }

    /// Returns the confirmed keys that must survive (P7).
    pub(super) fn list_protected_keys(&self) -> Vec<KeyId> {
        let keys = self.checker.keys.iter().filter(|(_, key)| key.is_protected());
        keys.map(|(key_id, _)| *key_id).collect()
    }

    pub(super) fn draw_key(&mut self) -> KeyId {
        let key_ids = self.list_confirmed_keys();
        choose(&mut self.rng, &key_ids)
    }

    pub(super) fn send_creation(&mut self) {
        if self.checker.keys.len() < MAX_KEY_COUNT {
            if self.has_imports && self.is_faulty && self.rng.random_bool(0.8) {
                return self.send_attributed_creation();
            }
            let request =
                self.cluster.create_key_request(choose(&mut self.rng, &self.profile.schemes));
            self.send_dealing(request);
        }
    }

    /// Sometimes sends two refreshes of one key at once.
    pub(super) fn send_refresh(&mut self) {
        let key_id = self.draw_key();
        for _ in 0..choose(&mut self.rng, &[1, 1, 2]) {
            let request = self.cluster.create_request(Operation::RefreshKey(key_id));
            self.send_dealing(request);
        }
    }

    /// Sends many requests at once, so that queues fill.
    pub(super) fn send_burst(&mut self) {
        for _ in 0..self.rng.random_range(3..12) {
            use Activity::*;
            let activity =
                choose(&mut self.rng, &[Sign, Sign, Sign, Read, Create, Refresh, RepeatRequest]);
            self.start_activity(activity);
        }
    }

    /// Repeats a creation or refresh with its request ID, whether or not it has been answered.
    pub(super) fn repeat_request(&mut self) {
        if let Some(request) = self.dealing_requests.choose(&mut self.rng).cloned() {
            self.send_request(NodeSet::ALL, request);
        }
    }

    pub(super) fn send_read(&mut self) {
        let key_id = self.draw_key();
        let request = self.cluster.create_request(Operation::GetKey(key_id));
        self.send_request(NodeSet::ALL, request);
    }

    /// Sends a signing request to one of `entry_nodes`.
    pub(super) fn send_signing(
        &mut self,
        entry_nodes: NodeSet,
        key_id: KeyId,
    ) -> Option<RequestHandle> {
        let key = self.checker.keys[&key_id].confirmed.as_ref()?;
        let arguments = create_sign_arguments(key, self.rng.random());
        let request = self.cluster.create_request(Operation::Sign(arguments));
        self.send_request(entry_nodes, request)
    }

    pub(super) fn send_dealing(&mut self, request: Request) {
        self.dealing_requests.push(request.clone());
        self.send_request(NodeSet::ALL, request);
    }

    pub(super) fn send_request(
        &mut self,
        entry_nodes: NodeSet,
        request: Request,
    ) -> Option<RequestHandle> {
        let node_id = self.draw_node(entry_nodes & self.list_running_nodes())?;
        let handle = self.cluster.send_request(node_id, request.clone());
        note!(
            self,
            "send {handle:?} with seed {} to node {node_id}: {:.100}",
            request.derive_seed(),
            format!("{:?}", request.item.operation)
        );
        self.checker.record_request(handle, request, node_id);
        Some(handle)
    }
}
