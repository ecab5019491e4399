//! The checks on what clients get back: P1, P8, L2, S7, T4 and V2.

use std::collections::{BTreeMap, BTreeSet};

use keymend_crypto::{Scheme, THRESHOLD};
use keymend_protocol::api::{
    ErrorCode, Operation, Request, Response, SignArguments, SignatureOutput,
};
use keymend_protocol::key::{CertifiedRecord, KeyDetails, KeyRecord, Stage};
use keymend_protocol::{KeyId, NodeId, RequestHandle, RequestId, Seed};

use super::{CheckResult, Checker, Protection, require};
use crate::node_set::NodeSet;
use crate::{Cluster, RareState};

/// Every request that the client has signed.
#[derive(Default)]
pub(super) struct Requests {
    /// By handle, with whether the key was confirmed when the request was sent.
    sent: BTreeMap<RequestHandle, (Request, bool)>,
    operations: BTreeMap<Seed, Operation>,
    item_hashes: BTreeSet<[u8; 32]>,
    /// By the seed of the request, and by that of the key.
    created_keys: BTreeMap<Seed, KeyId>,
    /// The imports and the named creations.
    attributed_creations: Vec<Request>,
}

impl Checker {
    pub(crate) fn record_request(
        &mut self,
        handle: RequestHandle,
        request: Request,
        entry_node: NodeId,
    ) {
        let key_id = match &request.item.operation {
            Operation::GetNamedKey { namespace, name } => {
                self.requests.created_keys.get(&name.derive_seed(*namespace))
            }
            Operation::CreateNamedKey { .. } | Operation::ImportKey(_) => {
                self.requests.attributed_creations.push(request.clone());
                None
            }
            operation => operation.get_key_id(),
        };
        let key = key_id.and_then(|key_id| self.keys.get(key_id));
        let is_confirmed = key.is_some_and(|key| key.is_protected())
            || self.requests.created_keys.contains_key(&request.derive_seed());
        self.requests.operations.insert(request.derive_seed(), request.item.operation.clone());
        self.record_refresh_request(&request);
        self.requests.item_hashes.insert(request.item.compute_hash());
        // A Byzantine entry node can answer anything.
        if !self.byzantine.contains(entry_node) {
            self.requests.sent.insert(handle, (request, is_confirmed));
        }
    }

    /// P6: every request has an answer.
    pub(crate) fn check_requests_answered(&self, cluster: &Cluster) -> CheckResult {
        let handle =
            self.requests.sent.keys().find(|handle| cluster.find_reply(**handle).is_none());
        require!(handle.is_none(), "P6", "{handle:?} has no answer");
        Ok(())
    }

    /// P8: an honest signer contributes only to what the client signed.
    pub(super) fn check_signed_item(&self, node_id: NodeId, item_hash: &[u8; 32]) -> CheckResult {
        let is_requested = self.requests.item_hashes.contains(item_hash);
        require!(is_requested, "P8", "node_id {node_id} signed an item that no client requested");
        Ok(())
    }

    /// T4: a version stems from the client's creation or refresh of this key, or names the key's seed.
    pub(super) fn check_origin(&self, record: &KeyRecord) -> CheckResult {
        let descriptor = &record.descriptor;
        let expected = if record.origin == record.key_id.get_seed() {
            Operation::CreateKey { namespace: descriptor.namespace, scheme: descriptor.scheme }
        } else {
            Operation::RefreshKey(record.key_id)
        };
        let is_requested = |request: &Request| {
            request.is_answered_by(record)
                && matches!(request.item.operation, Operation::ImportKey(_))
                    == descriptor.is_imported()
        };
        require!(
            self.requests.operations.get(&record.origin) == Some(&expected)
                || (!record.is_refresh()
                    && self.requests.attributed_creations.iter().any(is_requested)),
            "T4",
            "no client requested version {} of key_id {}",
            record.number,
            record.key_id
        );
        Ok(())
    }

    pub(super) fn check_reply(&mut self, cluster: &Cluster, handle: RequestHandle) -> CheckResult {
        let Some(((request, is_confirmed), reply)) =
            self.requests.sent.get(&handle).zip(cluster.find_reply(handle))
        else {
            return Ok(());
        };
        let (operation, seed) = (request.item.operation.clone(), request.derive_seed());
        let request_id = request.item.request_id;
        let key_seed = request.get_placement_seed().unwrap_or(seed);
        let is_destroyed = self
            .keys
            .iter()
            .any(|(key_id, key)| key_id.get_seed() == key_seed && key.is_destroyed());
        let is_confirmed = *is_confirmed && !is_destroyed;
        if let Ok(Response::Key(key)) = &reply.result
            && operation.is_key_read()
        {
            self.check_status(key)?;
        }
        match (&operation, &reply.result) {
            (Operation::Sign(arguments), Ok(Response::Signature(output))) => {
                self.check_signature(cluster, request_id, arguments, output)?;
            }
            (Operation::CreateKey { namespace, scheme }, Ok(Response::Key(key))) => {
                let KeyRecord { key_id, descriptor, .. } = &*key.record;
                require!(
                    (key_id.get_seed(), descriptor.namespace, descriptor.scheme)
                        == (seed, *namespace, *scheme),
                    "P8",
                    "key_id {key_id} is not the key that the client requested"
                );
                let is_other = |other: &KeyId| other.get_seed() == seed && other != key_id;
                self.coverage
                    .mark_if(RareState::CreationDealtAgain, self.keys.keys().any(is_other));
                let earlier = self.requests.created_keys.insert(seed, *key_id);
                require!(
                    earlier.is_none_or(|earlier| earlier == *key_id),
                    "L2",
                    "one request created {earlier:?} and key_id {key_id}"
                );
                self.coverage.mark_if(RareState::CreationConfirmedAgain, earlier.is_some());
                self.check_returned_key(cluster, key, true)?;
            }
            (Operation::RefreshKey(key_id) | Operation::GetKey(key_id), Ok(Response::Key(key))) => {
                require!(
                    key.record.key_id == *key_id,
                    "P8",
                    "a request for key_id {key_id} returned another key"
                );
                self.record_confirmed_refresh(seed, &key.record);
                self.check_refreshes_last()?;
                self.check_returned_key(
                    cluster,
                    key,
                    matches!(operation, Operation::RefreshKey(_)),
                )?;
            }
            (
                Operation::CreateNamedKey { .. }
                | Operation::GetNamedKey { .. }
                | Operation::ImportKey(_),
                Ok(Response::Key(key)),
            ) => {
                let key_id = key.record.key_id;
                require!(
                    request.is_answered_by(&key.record),
                    "P8",
                    "no request means key_id {key_id}"
                );
                self.check_attributed_key(cluster, key, operation.is_creation().then_some(seed))?;
            }
            // I4: the name can belong to a key of another scheme, or to another import.
            (Operation::CreateNamedKey { .. } | Operation::ImportKey(_), Err(error))
                if error.code == ErrorCode::CreationConflict =>
            {
                let versions = (self.keys.iter())
                    .filter(|(key_id, _)| key_id.get_seed() == key_seed)
                    .flat_map(|(_, key)| key.versions.values());
                let is_import = matches!(operation, Operation::ImportKey(_));
                let has_rival = versions.into_iter().any(|history| {
                    !history.committed_by.is_empty()
                        && (!is_import || !request.is_answered_by(&history.record))
                });
                require!(
                    has_rival && !is_confirmed,
                    "I4",
                    "a final conflict rests on no other committed key: {error}"
                );
            }
            (_, Ok(response)) => require!(false, "P8", "{operation:?} returned {response:?}"),
            (Operation::CreateKey { .. }, Err(error))
                if error.code == ErrorCode::CreationConflict =>
            {
                self.coverage.mark(RareState::CreationConflicted);
                require!(
                    !is_confirmed,
                    "L2",
                    "the retry of a confirmed creation ended with a conflict: {error}"
                );
                let is_committed = (self.keys.iter())
                    .filter(|(key_id, _)| key_id.get_seed() == seed)
                    .flat_map(|(_, key)| key.versions.values())
                    .any(|history| !history.committed_by.is_empty());
                require!(
                    is_committed,
                    "L2",
                    "a final conflict rests on prepared shares, which expire: {error}"
                );
            }
            // A skewed clock may refuse any request.
            (_, Err(error)) => require!(
                error.code.is_retryable()
                    || error.code == ErrorCode::InvalidExpiry
                    || (error.code == ErrorCode::KeyDisabled
                        && (self.mistakes.list_disabled_keys(cluster, reply.latency))
                            .any(|key_id| key_id.get_seed() == key_seed))
                    || (error.code == ErrorCode::KeyUnrecoverable
                        && is_destroyed
                        && self.has_lost_quorum(cluster, &operation))
                    || (error.code == ErrorCode::KeyNotFound && !is_confirmed),
                "S7",
                "a valid request got the final error {:?}: {error}",
                error.code
            ),
        }
        Ok(())
    }

    /// P1, T4: a returned signature verifies under the confirmed key, and is in the audit logs.
    pub(super) fn check_signature(
        &mut self,
        cluster: &Cluster,
        request_id: RequestId,
        arguments: &SignArguments,
        output: &SignatureOutput,
    ) -> CheckResult {
        let key = self.keys.get(&arguments.key_id);
        let confirmed = key.and_then(|key| key.confirmed.as_ref());
        require!(
            confirmed.is_some_and(|confirmed| confirmed.record.descriptor == output.descriptor)
                && output.is_valid_for(cluster.get_cluster_state().get_cluster_id(), arguments),
            "P1",
            "the signature of key_id {} does not verify",
            arguments.key_id
        );
        let holders: NodeSet = cluster.get_holders(arguments.key_id).into_iter().collect();
        let is_recovering = key.is_some_and(|key| !(key.unrecovered & holders).is_empty());
        self.coverage.mark(RareState::SignatureReturned);
        self.coverage.mark_if(RareState::SignatureDuringRecovery, is_recovering);
        self.coverage.mark_if(
            RareState::EcdsaSignatureReturned,
            output.descriptor.scheme == Scheme::EcdsaSecp256k1,
        );
        self.check_signature_logged(cluster, request_id)
    }

    /// Returns whether the honest disks have no 3 shares of any version of the key of `operation`.
    fn has_lost_quorum(&self, cluster: &Cluster, operation: &Operation) -> bool {
        operation.get_key_id().filter(|key_id| self.keys.contains_key(key_id)).is_some_and(
            |key_id| {
                self.list_copies(cluster, *key_id)
                    .iter()
                    .all(|copies| copies.shares.len() < THRESHOLD)
            },
        )
    }

    /// V2, S7: a read or a listing shows only a key that 3 nodes have settled, and none as lost while P7 protects it.
    pub(crate) fn check_status(&self, key: &KeyDetails) -> CheckResult {
        let key_id = key.record.key_id;
        let history = self.keys.get(&key_id);
        let versions = history.into_iter().flat_map(|history| history.versions.values());
        let settled_by = versions.fold(self.byzantine, |all, version| all | version.settled_by);
        require!(
            settled_by.len() >= THRESHOLD || key.is_unrecoverable(),
            "V2",
            "key_id {key_id} was shown when only nodes {settled_by:?} had settled it"
        );
        require!(
            !(key.is_unrecoverable() && history.is_some_and(|history| history.is_protected())),
            "S7",
            "key_id {key_id} was shown as unrecoverable"
        );
        Ok(())
    }

    /// I3, I4: a name or an imported public key has one settled key. `creation` is a request's seed.
    fn check_attributed_key(
        &mut self,
        cluster: &Cluster,
        key: &CertifiedRecord,
        creation: Option<Seed>,
    ) -> CheckResult {
        let (key_id, seed) = (key.record.key_id, key.record.key_id.get_seed());
        let mut others =
            self.keys.iter().filter(|(other, _)| other.get_seed() == seed && **other != key_id);
        require!(
            others.all(|(_, key)| key.confirmed.is_none()
                && key.versions.values().all(|history| history.settled_by.is_empty())),
            "I4",
            "the seed of key_id {key_id} has a second settled key"
        );
        if let Some(creation) = creation {
            self.requests.created_keys.extend([(seed, key_id), (creation, key_id)]);
        }
        self.coverage.mark(match key.record.descriptor.is_imported() {
            true => RareState::KeyImported,
            false => RareState::NamedKeyCreated,
        });
        self.check_returned_key(cluster, key, creation.is_some())
    }

    /// Returns whether a Byzantine node can coordinate a dealing of the key with `seed`.
    fn has_byzantine_holder(&self, cluster: &Cluster, seed: Seed) -> bool {
        let state = cluster.get_cluster_state();
        let layouts = state.get_active_layouts().chain(state.get_retired_layouts());
        let mut holders = layouts.flat_map(|placement| placement.select_holders(seed));
        holders.any(|holder| self.byzantine.contains(holder))
    }

    /// V2: a returned key is settled and, after a dealing, 3 holders have stored that durably.
    pub(super) fn check_returned_key(
        &mut self,
        cluster: &Cluster,
        certified: &CertifiedRecord,
        is_dealing: bool,
    ) -> CheckResult {
        let (key_id, id) = (certified.record.key_id, certified.record.compute_version_id());
        require!(
            certified.certificate.get_stage() == Stage::Settled
                && certified.verify(cluster.get_cluster_state()).is_ok(),
            "V2",
            "key_id {key_id} was returned without a valid settle certificate"
        );
        let has_byzantine_holder = self.has_byzantine_holder(cluster, key_id.get_seed());
        let key = self.keys.entry(key_id).or_default();
        let versions = key.versions.values().filter(|history| history.id >= id);
        let settled_by = versions.fold(self.byzantine, |all, history| all | history.settled_by);
        let holders: NodeSet = certified.record.holders.into_iter().collect();
        let settled_by = settled_by & holders;
        // A Byzantine coordinator can show the certificate to the client alone.
        require!(
            !is_dealing || has_byzantine_holder || settled_by.len() >= THRESHOLD,
            "V2",
            "version {} of key_id {key_id} was confirmed when only nodes {settled_by:?} had settled it",
            id.number
        );
        key.confirmed.get_or_insert_with(|| certified.clone());
        if key.protection == Protection::Pending {
            match (holders - self.byzantine - key.unrecovered).len() >= THRESHOLD {
                true => key.protection = Protection::Active,
                false => self.coverage.mark(RareState::ConfirmedWithThreeFaultyHolders),
            }
        }
        self.is_durability_outdated = true;
        Ok(())
    }
}
