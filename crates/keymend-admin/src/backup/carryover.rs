//! P10: a key gets each restriction of its other IDs exactly once.
//!
//! A restriction is identified by the change that made it. The change that applies it also records
//! that, so a later plan neither misses a new restriction nor repeats one that the operators have ended.

use std::collections::{BTreeMap, BTreeSet};

use crate::description::describe_target;
use keymend_types::cluster::{
    ClusterState, CosignerSet, FreezeTarget, KeyStatus, PolicyRecord, PolicyScope, Record,
};
use keymend_types::key::CertifiedRecord;
use keymend_types::transfer::{CarriedRestriction, ImportEntry};
use keymend_types::{ChangeDigest, KeyId, Namespace};

use crate::import::plan::Plan;
use crate::text::format_list;

#[derive(Clone, PartialEq)]
enum Effect {
    Disabling,
    Destruction,
    Freeze(FreezeTarget),
    Policy(CosignerSet),
}

/// One effect of `change` on a key.
#[derive(Clone)]
pub struct Restriction {
    change: ChangeDigest,
    effect: Effect,
}

impl Restriction {
    /// Returns whether this is a freeze of a namespace or of the cluster.
    pub fn is_wide_freeze(&self) -> bool {
        matches!(self.effect, Effect::Freeze(FreezeTarget::Cluster | FreezeTarget::Namespace(_)))
    }

    pub fn is_destruction(&self) -> bool {
        self.effect == Effect::Destruction
    }

    /// Returns whether this restriction of `state` is provably younger than `key`, because a signer of
    /// that key's certificate had been replaced by then.
    pub fn follows_key(&self, state: &ClusterState, key: &CertifiedRecord) -> bool {
        let submission =
            state.get_changes().get(&self.change).and_then(|signed| signed.submission.as_ref());
        let submitted_at_ms = submission.map_or(u64::MAX, |submission| submission.submitted_at_ms);
        let incarnations = state.get_incarnations();
        let mut signers = (key.certificate.endorsements.iter())
            .filter_map(|endorsement| incarnations.get(&endorsement.incarnation));
        signers.any(|signer| {
            incarnations.values().any(|other| {
                other.node_id == signer.node_id
                    && other.number > signer.number
                    && other.proposed_at_ms < submitted_at_ms
            })
        })
    }

    /// Returns whether a change of `state` has applied this restriction to `key_id`.
    pub fn is_carried(&self, state: &ClusterState, key_id: KeyId, namespace: Namespace) -> bool {
        state.is_restriction_carried(self.change, PolicyScope::Key(key_id))
            || (self.is_wide_freeze()
                && state.is_restriction_carried(self.change, PolicyScope::Namespace(namespace)))
    }
}

/// The restrictions in force in one cluster, except for the holds of restores.
pub struct RestrictionIndex(BTreeMap<FreezeTarget, Vec<Restriction>>);

impl RestrictionIndex {
    pub fn new(state: &ClusterState) -> Self {
        let (mut index, holds) = (BTreeMap::<_, Vec<_>>::new(), state.list_restore_holds());
        let mut add_restriction = |target, change, effect| {
            index.entry(target).or_default().push(Restriction { change, effect })
        };
        let freezes: BTreeSet<_> = state.list_freezes().map(|(digest, _)| *digest).collect();
        let valid = state.get_changes().iter().map(|(digest, signed)| (*digest, signed));
        for (digest, signed) in valid.chain(state.list_omitted_changes()) {
            let Ok(body) = signed.parse_body() else { continue };
            let (mut change, is_omitted) = (digest, !state.get_changes().contains_key(&digest));
            for record in body.get_records() {
                match record {
                    Record::Adopt(original) => change = *original,
                    Record::Freeze(freeze) if freezes.contains(&digest) => {
                        add_restriction(freeze.target, change, Effect::Freeze(freeze.target))
                    }
                    Record::KeyStatus(key) if key.status != KeyStatus::Enabled => {
                        let is_newest = state.find_status_record(&key.key_id) == Some(*key);
                        let effect = match key.status {
                            KeyStatus::Destroyed if is_newest => Effect::Destruction,
                            _ => Effect::Disabling,
                        };
                        if is_omitted || (is_newest && !holds.contains(&key.key_id)) {
                            add_restriction(FreezeTarget::Key(key.key_id), change, effect);
                        }
                    }
                    _ => {}
                }
            }
        }
        for (key_id, change) in state.list_carried_destructions() {
            add_restriction(FreezeTarget::Key(key_id), change, Effect::Disabling);
        }
        for policy in state.list_policies() {
            let target = match policy.scope {
                PolicyScope::Key(key_id) => FreezeTarget::Key(key_id),
                PolicyScope::Namespace(namespace) => FreezeTarget::Namespace(namespace),
            };
            add_restriction(target, policy.change, Effect::Policy(policy.cosigners.clone()));
        }
        Self(index)
    }

    /// Returns what has a restriction.
    pub fn list_targets(&self) -> impl Iterator<Item = FreezeTarget> {
        self.0.keys().copied()
    }

    /// Returns the restrictions that name one of `key_ids`.
    pub fn list_for_keys(&self, key_ids: impl IntoIterator<Item = KeyId>) -> Vec<Restriction> {
        self.list_for_targets(key_ids.into_iter().map(FreezeTarget::Key))
    }

    /// Returns the freezes of `namespace` and of the cluster.
    pub fn list_wide_freezes(&self, namespace: Namespace) -> Vec<Restriction> {
        let targets = [FreezeTarget::Cluster, FreezeTarget::Namespace(namespace)];
        self.list_for_targets(targets).into_iter().filter(Restriction::is_wide_freeze).collect()
    }

    /// Returns the freezes and policies of those `namespaces` of a key's duplicates that are not its `own`.
    pub fn list_for_other_namespaces(
        &self,
        namespaces: impl IntoIterator<Item = Namespace>,
        own: Namespace,
    ) -> Vec<Restriction> {
        let others = namespaces.into_iter().filter(|namespace| *namespace != own);
        let mut restrictions = self.list_for_targets(others.map(FreezeTarget::Namespace));
        for restriction in restrictions.iter_mut().filter(|source| source.is_wide_freeze()) {
            restriction.effect = Effect::Disabling;
        }
        restrictions
    }

    /// Returns a duplicate that the proposal of `plan` saw, and that has been restricted since. This
    /// index is that of `state`.
    pub fn find_restricted_duplicate(
        &self,
        state: &ClusterState,
        plan: &Plan,
        entry: &ImportEntry,
    ) -> Option<KeyId> {
        let (key_id, own) = (entry.key_id, entry.descriptor.namespace);
        plan.remarks.duplicates.get(&key_id)?.iter().find_map(|(other, namespace)| {
            let sources =
                [self.list_for_keys([*other]), self.list_for_other_namespaces([*namespace], own)];
            (sources.iter().flatten().any(|source| !source.is_carried(state, key_id, own)))
                .then_some(*other)
        })
    }

    fn list_for_targets(
        &self,
        targets: impl IntoIterator<Item = FreezeTarget>,
    ) -> Vec<Restriction> {
        targets.into_iter().filter_map(|target| self.0.get(&target)).flatten().cloned().collect()
    }
}

/// Builds the records with which one change carries restrictions over.
pub struct Carryover<'a> {
    state: &'a ClusterState,
    holds: &'a BTreeSet<KeyId>,
    records: Vec<Record>,
    /// By change and `is_destruction`.
    scopes: BTreeMap<(ChangeDigest, bool), BTreeSet<PolicyScope>>,
    /// The archived freezes that a freeze of this cluster replaces.
    replaced_freezes: BTreeSet<FreezeTarget>,
    /// The keys with a carried restriction that is no longer in force.
    ended_ids: BTreeSet<KeyId>,
    /// The keys that get a policy beside one that none of their other IDs has.
    pub conflicting_policy_ids: Vec<KeyId>,
}

/// What [`Carryover::restrict_key`] has added for one key.
#[derive(Default)]
pub struct AddedRestrictions {
    pub is_stopped: bool,
    /// Whether a restriction other than a wide freeze stops the key.
    pub has_own_stop: bool,
    pub has_policy: bool,
}

impl<'a> Carryover<'a> {
    /// `state` and `holds` are those of the restoring cluster.
    pub fn new(state: &'a ClusterState, holds: &'a BTreeSet<KeyId>) -> Self {
        let (records, scopes, replaced_freezes, ended_ids, conflicting_policy_ids) =
            Default::default();
        Self { state, holds, records, scopes, replaced_freezes, ended_ids, conflicting_policy_ids }
    }

    /// Returns the target of `restriction` if that is a wide freeze for which `key_id` needs a disabling.
    pub fn find_missing_freeze(
        &self,
        (key_id, namespace): (KeyId, Namespace),
        restriction: &Restriction,
    ) -> Option<FreezeTarget> {
        let Effect::Freeze(target) = restriction.effect else { return None };
        let is_missing = restriction.is_wide_freeze()
            && self.state.find_freeze(target).is_none()
            && !restriction.is_carried(self.state, key_id, namespace);
        is_missing.then_some(target)
    }

    /// Applies those of `restrictions` that `key_id` has never received. It ends no restriction.
    pub fn restrict_key(
        &mut self,
        (key_id, namespace): (KeyId, Namespace),
        restrictions: &[Restriction],
    ) -> AddedRestrictions {
        let (state, scope) = (self.state, PolicyScope::Key(key_id));
        let mut policies: Vec<_> =
            state.get_policies(scope).iter().map(|policy| &policy.cosigners).collect();
        let mut added = AddedRestrictions::default();
        for restriction in restrictions {
            if restriction.is_carried(state, key_id, namespace) {
                let has_ended = match &restriction.effect {
                    Effect::Policy(cosigners) => !policies.contains(&cosigners),
                    _ => state.can_key_sign(&key_id, namespace) || self.holds.contains(&key_id),
                };
                self.ended_ids.extend(has_ended.then_some(key_id));
                continue;
            }
            match &restriction.effect {
                Effect::Policy(cosigners) if policies.contains(&cosigners) => {}
                // T9: nothing proves which of two policies is newer, so both apply.
                Effect::Policy(cosigners) => {
                    policies.push(cosigners);
                    let (replaces, cosigners) = (BTreeSet::new(), Some(cosigners.clone()));
                    self.records.push(Record::Policy(PolicyRecord { scope, replaces, cosigners }));
                    added.has_policy = true;
                }
                Effect::Freeze(target)
                    if restriction.is_wide_freeze() && state.find_freeze(*target).is_some() =>
                {
                    self.replaced_freezes.insert(*target);
                    self.record_scope(restriction, PolicyScope::Namespace(namespace));
                    continue;
                }
                _ => {
                    added.is_stopped = true;
                    added.has_own_stop |= !restriction.is_wide_freeze();
                }
            }
            self.record_scope(restriction, scope);
        }
        // A disabling would cancel a destruction.
        if added.is_stopped && state.get_key_status(&key_id) <= KeyStatus::Disabled {
            self.records.push(state.propose_key_status(key_id, KeyStatus::Disabled));
        }
        // So that the submission can tell whether the key has got another policy meanwhile.
        for present in state.get_policies(scope).iter().filter(|_| added.has_policy) {
            let effect = Effect::Policy(present.cosigners.clone());
            self.record_scope(&Restriction { change: present.change, effect }, scope);
        }
        let is_inherited = |present: &CosignerSet| {
            restrictions.iter().any(|restriction| {
                matches!(&restriction.effect, Effect::Policy(cosigners) if cosigners == present)
            })
        };
        if added.has_policy && !policies.into_iter().all(is_inherited) {
            self.conflicting_policy_ids.push(key_id);
        }
        added
    }

    /// Records that `scope` has received `restriction`. For a destruction, that alone disables a key
    /// without a status.
    pub fn record_scope(&mut self, restriction: &Restriction, scope: PolicyScope) {
        if !self.state.is_restriction_carried(restriction.change, scope) {
            let source = (restriction.change, restriction.is_destruction());
            self.scopes.entry(source).or_default().insert(scope);
        }
    }

    pub fn list_warnings(&self) -> Vec<String> {
        let replacements = self.replaced_freezes.iter().map(|target| {
            format!(
                "the archive has a freeze of {}. This cluster's freeze replaces it, so `keymend \
                 unfreeze` ends both",
                describe_target(*target, self.state)
            )
        });
        let ended = (!self.ended_ids.is_empty()).then(|| {
            format!(
                "an earlier plan has applied a restriction of these keys, which is not repeated \
                 because this cluster's operators have ended one like it: {}",
                format_list(&self.ended_ids)
            )
        });
        replacements.chain(ended).collect()
    }

    pub fn into_records(self) -> impl Iterator<Item = Record> + use<> {
        let carried = self.scopes.into_iter().map(|((change, is_destruction), scopes)| {
            Record::CarriedRestriction(CarriedRestriction { change, is_destruction, scopes })
        });
        self.records.into_iter().chain(carried)
    }
}
