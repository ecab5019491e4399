//! T9: the co-signers that a namespace or a key requires.
//!
//! A policy ends only when a valid record names its change. So no outdated file, tie or omission
//! weakens a policy that its approvers have not seen (P10).

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{ClusterState, OperatorSet, Record};
use crate::{ChangeDigest, KeyId, Namespace};

/// M of N co-signer keys.
pub type CosignerSet = OperatorSet;

/// Replaces policies of `scope`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PolicyRecord {
    /// The keys to which the policy applies.
    pub scope: PolicyScope,
    /// The changes whose policies for `scope` end.
    pub replaces: BTreeSet<ChangeDigest>,
    /// `None` only removes policies.
    pub cosigners: Option<CosignerSet>,
}

/// A key needs the co-signers of its own policies and those of its namespace's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PolicyScope {
    /// The present and future keys of a namespace.
    Namespace(Namespace),
    /// One key, at every derivation path.
    Key(KeyId),
}

/// A policy in force.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Policy {
    /// The keys to which it applies.
    pub scope: PolicyScope,
    /// The change that set it, also after an adoption.
    pub change: ChangeDigest,
    /// The co-signers that each signing request needs.
    pub cosigners: CosignerSet,
}

#[derive(Clone, Debug, Default)]
pub(super) struct PolicyTable {
    /// The policies of each scope, ordered by change.
    active: BTreeMap<PolicyScope, Vec<Policy>>,
    replaced: BTreeSet<(PolicyScope, ChangeDigest)>,
}

impl PolicyTable {
    /// T6: an omitted `record` requires its co-signers, and replaces nothing.
    pub(super) fn insert_record(
        &mut self,
        change: ChangeDigest,
        record: PolicyRecord,
        is_omitted: bool,
    ) {
        let PolicyRecord { scope, replaces, cosigners } = record;
        if !is_omitted {
            self.replaced.extend(replaces.into_iter().map(|replaced| (scope, replaced)));
        }
        let policies = self.active.entry(scope).or_default();
        let policy = cosigners.map(|cosigners| Policy { scope, change, cosigners });
        policies.extend(policy.filter(|policy| !policies.contains(policy)));
        policies.retain(|policy| !self.replaced.contains(&(scope, policy.change)));
        policies.sort_by_key(|policy| policy.change);
    }
}

impl ClusterState {
    /// Returns every policy in force.
    pub fn list_policies(&self) -> impl Iterator<Item = &Policy> {
        self.records.policies.active.values().flatten()
    }

    /// Returns the policies of exactly `scope`. Concurrent changes leave several, which all apply.
    pub fn get_policies(&self, scope: PolicyScope) -> &[Policy] {
        self.records.policies.active.get(&scope).map_or(&[], Vec::as_slice)
    }

    /// Returns the policies that apply to `key_id`, which is in `namespace`.
    pub fn list_key_policies(
        &self,
        key_id: KeyId,
        namespace: Namespace,
    ) -> impl Iterator<Item = &Policy> {
        let scopes = [PolicyScope::Namespace(namespace), PolicyScope::Key(key_id)];
        scopes.into_iter().flat_map(|scope| self.get_policies(scope))
    }

    /// Returns the record that replaces the policies of `scope` with `cosigners`.
    pub fn propose_policy(&self, scope: PolicyScope, cosigners: Option<CosignerSet>) -> Record {
        let replaces = self.get_policies(scope).iter().map(|policy| policy.change).collect();
        Record::Policy(PolicyRecord { scope, replaces, cosigners })
    }
}
