//! The erasure certificates of a node, and the entries that they suspend.
//!
//! While a certificate counts, the other subsystems see no entry of its key. So they neither repair,
//! move, list nor count it. Its shares stay on the disk, and return if a cancellation arrives.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::event::Event;
use crate::key::{ErasureCertificate, KeyEntry, PackedEntry};
use crate::{Context, KeyId, NodeId};

struct HeldCertificate {
    certificate: Arc<ErasureCertificate>,
    is_durable: bool,
    /// Whether this process has written it in place of the entry.
    has_erased: bool,
    /// Whether this process has seen that the waiting period was counted for its version.
    is_counted: bool,
    /// Whether its destruction wins in the node's cluster state.
    is_in_force: bool,
    /// The durable entry of the key while `is_in_force`, unless that is empty.
    suspended: Option<Arc<KeyEntry>>,
}

#[derive(Default)]
pub(crate) struct ErasedKeys(BTreeMap<KeyId, HeldCertificate>);

impl ErasedKeys {
    /// Returns the certificate of `key_id`, if it is in force.
    pub(crate) fn find_in_force(&self, key_id: &KeyId) -> Option<&Arc<ErasureCertificate>> {
        self.0.get(key_id).filter(|held| held.is_in_force).map(|held| &held.certificate)
    }

    /// Like [`Self::find_in_force`], unless [`Self::mark_counted`] has followed the certificate.
    pub(super) fn find_uncounted(&self, key_id: &KeyId) -> Option<&Arc<ErasureCertificate>> {
        let held = self.0.get(key_id).filter(|held| held.is_in_force && !held.is_counted);
        held.map(|held| &held.certificate)
    }

    pub(super) fn mark_counted(&mut self, key_id: &KeyId) {
        self.0.get_mut(key_id).into_iter().for_each(|held| held.is_counted = true);
    }

    /// Returns the certificate that each write of `key_id` stores.
    pub(crate) fn find_latest(&self, key_id: &KeyId) -> Option<&Arc<ErasureCertificate>> {
        self.0.get(key_id).map(|held| &held.certificate)
    }

    pub(crate) fn find_suspended(&self, key_id: &KeyId) -> Option<&Arc<KeyEntry>> {
        self.0.get(key_id)?.suspended.as_ref()
    }

    pub(super) fn is_durable(&self, key_id: &KeyId) -> bool {
        self.0.get(key_id).is_some_and(|held| held.is_durable)
    }

    pub(crate) fn mark_durable(&mut self, certificate: &ErasureCertificate, is_erasure: bool) {
        if let Some(held) = self.0.get_mut(&certificate.destruction.key_id) {
            held.is_durable = *held.certificate == *certificate;
            held.has_erased |= is_erasure && held.is_durable;
        }
    }

    /// Returns the part of the durable `entry` of `key_id` that the other subsystems see.
    pub(crate) fn suspend_entry(&mut self, key_id: &KeyId, entry: PackedEntry) -> PackedEntry {
        let Some(held) = self.0.get_mut(key_id).filter(|held| held.is_in_force) else {
            return entry;
        };
        held.suspended = Some(entry.unpack_entry()).filter(|entry| !entry.is_empty());
        KeyEntry::default().into()
    }
}

impl Context {
    /// T7: returns whether the node has a certificate for the destruction of `key_id` that wins in its
    /// cluster state. Other holders can then have erased their shares, so the key needs no protection.
    pub(crate) fn is_key_erased(&self, key_id: &KeyId) -> bool {
        self.keys.erased.find_in_force(key_id).is_some()
    }

    /// L4: returns whether this node has a suspended share that it erases at the end of its own count of
    /// the waiting period, or now, and a holder of that version is drained. Otherwise successive
    /// retirements could each remove one disk with such a share.
    pub(crate) fn has_suspended_share_with_drained_holder(&self) -> bool {
        let Some(newest) = self.cluster.get_newest_layout() else { return false };
        let is_drained = |holder: &NodeId| {
            newest.find_cell(*holder).is_none() && !self.cluster.is_removed(*holder)
        };
        self.keys.erased.0.iter().any(|(key_id, held)| {
            let mut versions = held.suspended.iter().flat_map(|entry| &entry.versions);
            versions.any(|version| version.record.holders.iter().any(is_drained))
                && (self.awaits_own_count(key_id) || self.can_erase_key(key_id))
        })
    }

    /// K4: returns the certificate of `key_id`, if the node has nothing else of that key. It still shows
    /// an erasure after a cancellation that came too late.
    pub(crate) fn find_sole_certificate(&self, key_id: &KeyId) -> Option<&Arc<ErasureCertificate>> {
        self.keys.erased.find_latest(key_id).filter(|_| !super::has_entry(self, key_id))
    }

    /// Takes over a verified `certificate`, unless the key has one that is in force.
    pub(crate) fn insert_erasure_certificate(&mut self, certificate: Arc<ErasureCertificate>) {
        let key_id = certificate.destruction.key_id;
        if !self.is_key_erased(&key_id) {
            let is_winner = certificate.destruction.is_winner(&self.cluster);
            let held = HeldCertificate {
                certificate,
                is_durable: false,
                has_erased: false,
                is_counted: false,
                is_in_force: false,
                suspended: None,
            };
            self.keys.erased.0.insert(key_id, held);
            if is_winner {
                self.set_certificate_force(key_id, true);
            }
        }
    }

    /// Follows a change of the cluster state, which can cancel a destruction or end a cancellation.
    pub(super) fn update_erasure_certificates(&mut self) {
        let changed = self.keys.erased.0.iter().filter_map(|(key_id, held)| {
            let is_winner = held.certificate.destruction.is_winner(&self.cluster);
            (is_winner != held.is_in_force).then_some((*key_id, is_winner))
        });
        for (key_id, is_in_force) in changed.collect::<Vec<_>>() {
            self.set_certificate_force(key_id, is_in_force);
        }
    }

    fn set_certificate_force(&mut self, key_id: KeyId, is_in_force: bool) {
        let entry = self.keys.find_durable(&key_id).cloned();
        let Some(held) = self.keys.erased.0.get_mut(&key_id) else { return };
        (held.is_in_force, held.suspended) = (is_in_force, None);
        let has_erased = held.has_erased;
        if let Some(entry) = entry {
            self.set_durable_entry(key_id, entry);
        }
        if is_in_force {
            self.emit_event(Event::KeyErased(key_id));
        } else if !has_erased {
            // The node may have omitted a repair.
            self.emit_event(Event::KeySuspected { sender: self.id, key_id });
        }
    }
}
