//! What a dealing is to produce, and who takes part in it.

use keymend_crypto::dealing::{PublicDealing, combine_creation, combine_resharing};
use keymend_crypto::encryption::DecryptionKey;
use keymend_crypto::{Quorum, Scheme, SecretScalar, ShareIndex, VerifiedShare};
use serde::{Deserialize, Serialize};

use crate::api::{Operation, Request};
use crate::cluster::{Holders, LayoutId};
use crate::encoding::{hash_parts, hash_value};
use crate::key::{CertifiedRecord, KeyAttributes, KeyDescriptor, KeyRecord};
use crate::transfer::{ImportArguments, ImportEntry, TransferError};
use crate::{ClusterId, DealingId, KeyId, Namespace, NodeId, RecordDigest, Seed};

/// Everything that the participants of a dealing must agree on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Plan {
    /// Random, so that each attempt has its own ID.
    pub attempt: [u8; 16],
    /// The newest layout, which selects the recipients.
    pub layout: LayoutId,
    /// V7: the coordinator's Unix time. It is the lowest number of a resharing or a restore.
    pub time_ms: u64,
    /// What is dealt.
    pub purpose: Purpose,
}

/// What is dealt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Purpose {
    /// The 5 recipients each deal a random secret, or the request has outside dealings (I1).
    Create(Box<Request>),
    /// Three holders of a version each deal their share.
    Reshare(Resharing),
}

/// A new sharing of an existing key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Resharing {
    /// The version whose shares are dealt.
    pub parent: CertifiedRecord,
    /// The dealers' indexes in `parent`.
    pub dealers: Quorum,
    /// The highest certified version known, if it is above `parent`, or a later dealing that `parent`
    /// has rolled back (V7). The new number exceeds its number.
    pub highest: Option<CertifiedRecord>,
    /// K6: the number of the key's row if the new number would not otherwise exceed it, or else 0.
    pub row_number: u64,
    /// V7: each holder's highest committed refresh and settled version, as far as the coordinator
    /// knows them. Their digests prove that this plan is the later one.
    pub known_refreshes: Vec<RecordDigest>,
    /// What authorizes the dealing (T4).
    pub reason: Reason,
}

/// What authorizes a resharing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reason {
    /// A client's request.
    Refresh(Box<Request>),
    /// A certified version that cannot settle (V3), or that may have undone a refresh (V7).
    Supersede,
    /// A newer layout with other holders.
    Move,
}

impl Resharing {
    pub(super) fn get_highest(&self) -> &KeyRecord {
        &self.highest.as_ref().unwrap_or(&self.parent).record
    }
}

impl Plan {
    /// Returns the ID of this plan when `coordinator` runs it. Proofs of possession bind it.
    pub fn compute_id(&self, coordinator: NodeId) -> DealingId {
        DealingId(hash_value("keymend/1/dealing", &(coordinator, self)))
    }

    /// Returns the placement seed.
    pub(super) fn get_seed(&self) -> Seed {
        match &self.purpose {
            Purpose::Create(request) => get_creation_seed(request),
            Purpose::Reshare(resharing) => resharing.parent.record.key_id.get_seed(),
        }
    }

    /// Returns the placement seed, if the dealing is a creation.
    pub(super) fn get_creation_seed(&self) -> Option<Seed> {
        matches!(self.purpose, Purpose::Create(_)).then(|| self.get_seed())
    }

    /// L2, X3: returns whether the dealing is a creation whose key has yet to win its seed.
    pub(super) fn needs_seed_votes(&self) -> bool {
        self.get_creation_seed().is_some()
            && self.get_import().is_none_or(|arguments| arguments.entry.original.is_none())
    }

    /// Returns whether the new version has a predecessor, and so takes its number from `time_ms`.
    pub(super) fn has_ordered_number(&self) -> bool {
        !self.needs_seed_votes()
    }

    /// V7: returns the number of a version that follows one with `highest_number`.
    fn compute_next_number(&self, highest_number: u64) -> u64 {
        self.time_ms.max(highest_number.saturating_add(1))
    }

    /// Returns the arguments of the request, if the dealing is an import.
    pub(super) fn get_import(&self) -> Option<&ImportArguments> {
        match &self.purpose {
            Purpose::Create(request)
                if let Operation::ImportKey(arguments) = &request.item.operation =>
            {
                Some(arguments)
            }
            _ => None,
        }
    }

    /// Decrypts and verifies the outside dealings of `arguments`, and computes the new version and the
    /// share of `recipient`.
    pub(super) fn combine_import(
        &self,
        arguments: &ImportArguments,
        holders: Holders,
        (recipient, import_key): (ShareIndex, &DecryptionKey),
        salt: &[u8; 32],
    ) -> Result<(KeyRecord, VerifiedShare), TransferError> {
        let (commitments, share) = arguments.combine_dealings(recipient, import_key, salt)?;
        let ImportEntry { key_id, descriptor, original } = arguments.entry.clone();
        let number =
            original.map_or(1, |original| self.compute_next_number(original.record.number));
        let (layout, origin) = (self.layout, self.get_origin());
        Ok((KeyRecord { key_id, descriptor, layout, number, origin, holders, commitments }, share))
    }

    /// Returns the key, unless the dealing creates it.
    pub(super) fn get_key_id(&self) -> Option<KeyId> {
        match &self.purpose {
            Purpose::Create(_) => None,
            Purpose::Reshare(resharing) => Some(resharing.parent.record.key_id),
        }
    }

    /// Returns the origin of the new record. Without a client, that is the key's own seed.
    pub(super) fn get_origin(&self) -> Seed {
        match &self.purpose {
            Purpose::Reshare(Resharing { reason: Reason::Refresh(request), .. }) => {
                request.derive_seed()
            }
            _ => self.get_seed(),
        }
    }

    /// Returns the dealing nodes in the order of their indexes.
    pub(super) fn get_dealers(&self, recipients: &Holders) -> Vec<NodeId> {
        match &self.purpose {
            Purpose::Create(_) if self.get_import().is_some() => Vec::new(),
            Purpose::Create(_) => recipients.to_vec(),
            Purpose::Reshare(resharing) => {
                resharing.parent.record.get_members(resharing.dealers).to_vec()
            }
        }
    }

    /// Verifies `dealings`, and computes the new version and the share of `recipient`.
    pub(super) fn combine_dealings(
        &self,
        cluster_id: ClusterId,
        dealing_id: DealingId,
        holders: Holders,
        recipient: ShareIndex,
        dealings: &[(PublicDealing, SecretScalar)],
    ) -> keymend_crypto::Result<(KeyRecord, VerifiedShare)> {
        let (layout, origin) = (self.layout, self.get_origin());
        match &self.purpose {
            Purpose::Create(request) => {
                let (namespace, scheme) =
                    get_creation_arguments(request).expect("a participant has validated the plan");
                let (commitments, share) =
                    combine_creation(scheme.get_curve(), &dealing_id.0, recipient, dealings)?;
                // The public key alone does not disclose the chain code.
                let chain_code = hash_parts(
                    "keymend/1/chain-code",
                    &[commitments.0.map(|point| point.0).as_flattened()],
                );
                let descriptor = KeyDescriptor {
                    namespace,
                    scheme,
                    creation_layout: layout,
                    public_key: commitments.get_public_key(),
                    chain_code,
                    attributes: match &request.item.operation {
                        Operation::CreateNamedKey { name, .. } => {
                            Some(KeyAttributes::from_name(name.clone()).into())
                        }
                        _ => None,
                    },
                };
                let key_id = descriptor.compute_key_id(cluster_id, origin);
                Ok((
                    KeyRecord {
                        key_id,
                        descriptor,
                        layout,
                        number: 1,
                        origin,
                        holders,
                        commitments,
                    },
                    share,
                ))
            }
            Purpose::Reshare(resharing) => {
                let parent = &resharing.parent.record;
                let curve = parent.descriptor.scheme.get_curve();
                let (commitments, share) = combine_resharing(
                    curve,
                    &parent.commitments,
                    resharing.dealers,
                    recipient,
                    dealings,
                )?;
                let highest_number = resharing.get_highest().number.max(parent.number);
                let number = self.compute_next_number(highest_number.max(resharing.row_number));
                Ok((
                    KeyRecord {
                        key_id: parent.key_id,
                        descriptor: parent.descriptor.clone(),
                        layout,
                        number,
                        origin,
                        holders,
                        commitments,
                    },
                    share,
                ))
            }
        }
    }
}

/// Returns the arguments of `request`, if it is a creation.
pub(super) fn get_creation_arguments(request: &Request) -> Option<(Namespace, Scheme)> {
    match request.item.operation {
        Operation::CreateKey { namespace, scheme }
        | Operation::CreateNamedKey { namespace, scheme, .. } => Some((namespace, scheme)),
        _ => None,
    }
}

/// Returns the seed of the key that `request` creates. A participant refuses any other request.
pub(super) fn get_creation_seed(request: &Request) -> Seed {
    request.get_placement_seed().unwrap_or_else(|| request.derive_seed())
}
