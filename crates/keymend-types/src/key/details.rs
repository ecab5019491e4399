//! A key as a client reads it: a settled version, and whether the key can sign.

use std::ops::Deref;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::CertifiedRecord;
use crate::cluster::{ClusterState, KeyStatus};

/// Whether a key can sign. Only an `enabled` key may receive funds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum EffectiveStatus {
    /// The key signs whenever 3 of its holders are reachable.
    #[default]
    Enabled,
    /// The operators have disabled the key.
    Disabled,
    /// The key is disabled, and the operators have scheduled its destruction.
    PendingDestruction,
    /// The operators have destroyed the key.
    Destroyed,
    /// A holder reports that fewer than 3 shares remain.
    Unrecoverable,
    /// An operator has frozen the key, its namespace or the cluster.
    Frozen,
    /// The key has a settle certificate, but 3 holders confirm neither its shares nor their loss.
    /// Only listings have this status.
    Undetermined,
    /// A value that only a later release knows (C3).
    #[serde(other)]
    Unknown,
}

impl From<KeyStatus> for EffectiveStatus {
    fn from(status: KeyStatus) -> Self {
        match status {
            KeyStatus::Enabled => Self::Enabled,
            KeyStatus::Disabled => Self::Disabled,
            KeyStatus::PendingDestruction { .. } => Self::PendingDestruction,
            KeyStatus::Destroyed => Self::Destroyed,
        }
    }
}

/// A key's settled version with its status. It may be unverified.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyDetails {
    /// The record and its settle certificate.
    pub certified: CertifiedRecord,
    /// The certificate does not cover it.
    pub status: EffectiveStatus,
}

impl KeyDetails {
    /// Combines the operators' status in `cluster` with a holder's report, `is_unrecoverable`.
    pub fn new(certified: CertifiedRecord, cluster: &ClusterState, is_unrecoverable: bool) -> Self {
        let (key_id, namespace) = (&certified.record.key_id, certified.record.descriptor.namespace);
        let status = match cluster.get_key_status(key_id).into() {
            EffectiveStatus::Destroyed => EffectiveStatus::Destroyed,
            _ if is_unrecoverable => EffectiveStatus::Unrecoverable,
            EffectiveStatus::Enabled if cluster.find_key_freeze(key_id, namespace).is_some() => {
                EffectiveStatus::Frozen
            }
            status => status,
        };
        Self { certified, status }
    }

    /// Returns whether `cluster` explains the status. Otherwise the sender may have a newer change.
    pub fn has_status_of(&self, cluster: &ClusterState) -> bool {
        self.is_undetermined()
            || Self::new(self.certified.clone(), cluster, self.is_unrecoverable()).status
                == self.status
    }

    /// Takes the operators' status from `cluster`, which they signed, instead of from the sender.
    ///
    /// T6: the sender's `disabled` or `frozen` stands: an omitted change never reaches `cluster`.
    /// C3: so does a status that this release does not know. A destruction that `cluster` lacks
    /// counts as `disabled`.
    pub fn resolve_status(&self, cluster: &ClusterState) -> Self {
        let mut key = Self::new(self.certified.clone(), cluster, self.is_unrecoverable());
        if self.is_undetermined() && key.status != EffectiveStatus::Destroyed {
            key.status = EffectiveStatus::Undetermined;
        } else if key.status == EffectiveStatus::Enabled {
            key.status = match self.status {
                EffectiveStatus::PendingDestruction | EffectiveStatus::Destroyed => {
                    EffectiveStatus::Disabled
                }
                status => status,
            };
        }
        key
    }

    /// Returns whether the holders confirm neither the shares nor their loss.
    pub fn is_undetermined(&self) -> bool {
        self.status == EffectiveStatus::Undetermined
    }

    /// Returns whether a holder reports that fewer than 3 shares remain.
    pub fn is_unrecoverable(&self) -> bool {
        self.status == EffectiveStatus::Unrecoverable
    }
}

impl Deref for KeyDetails {
    type Target = CertifiedRecord;

    fn deref(&self) -> &CertifiedRecord {
        &self.certified
    }
}
