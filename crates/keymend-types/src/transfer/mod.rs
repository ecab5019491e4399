//! Import, backup and restore: what nodes, dealers and custodians sign and check.
//!
//! `docs/internals/transfer-protocol.md` describes the protocols.

mod backup;
mod carried;
mod hold;
mod import;
mod possession;

use keymend_crypto::encryption::EncryptionKey;
use keymend_crypto::transfer::{DEALING_LENGTH, EncryptedDealing};
use serde::{Deserialize, Serialize};

pub use self::backup::{
    BackupDealing, RecoveryKey, RecoveryPublicKey, RecoverySet, RecoveryTimestamp,
};
pub use self::carried::CarriedRestriction;
pub(crate) use self::carried::CarriedTable;
pub use self::hold::RestoreDisabling;
pub use self::import::{
    Dealer, Import, ImportArguments, ImportEntry, ImportKeys, MAX_DEALER_COUNT, SignedImportKey,
    SourceDealing, build_key_tree,
};
pub use self::possession::{ShareProof, ShareStatement};
use crate::cluster::{ClusterState, Permission};
use crate::encoding::ByteArray;
use crate::key::{CertifiedRecord, Endorsement, RecordError, VersionId};
use crate::{ImportId, KeyId, NodeId, RecordDigest, RecoverySetId, Seed};

/// The most seeds of one [`TransferStep::ListShares`].
pub const MAX_LISTED_SEED_COUNT: usize = 128;

/// A request that one node answers from its own state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TransferStep {
    /// Yields [`TransferOutput::ImportKey`]. The node generates the key unless it has one.
    OpenImport(ImportId),
    /// Erases the node's import key. Yields [`TransferOutput::Closed`].
    CloseImport(ImportId),
    /// Shows the node earlier timestamps of the set. Yields [`TransferOutput::Timestamp`].
    OpenBackup(RecoverySetId, Vec<RecoveryTimestamp>),
    /// Deals the node's share of one version. Yields [`TransferOutput::Dealing`].
    ExportKey(RecoverySetId, KeyId, RecordDigest),
    /// Yields [`TransferOutput::Shares`] for the keys with these seeds, without the record of the
    /// version beside a seed. It needs the permission in all namespaces.
    ListShares(Vec<(Seed, Option<RecordDigest>)>),
    /// Yields [`TransferOutput::ShareProof`] for these committed versions and this challenge. It needs
    /// the permission in all namespaces.
    ProveShares([u8; 16], Vec<(KeyId, RecordDigest)>),
}

impl TransferStep {
    /// Returns the permission that the client needs.
    pub fn get_permission(&self) -> Permission {
        match self {
            Self::OpenImport(_) | Self::CloseImport(_) => Permission::Create,
            Self::OpenBackup(..) | Self::ExportKey(..) => Permission::Export,
            Self::ListShares(_) | Self::ProveShares(..) => Permission::Read,
        }
    }
}

/// The result of a [`TransferStep`]. It is unverified.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "a response boxes it, and most are dealings")]
pub enum TransferOutput {
    /// The key to which dealers encrypt this node's sub-shares.
    ImportKey(SignedImportKey),
    /// The node has no import key.
    Closed,
    /// When the node's waiting period began.
    Timestamp(RecoveryTimestamp),
    /// The node's dealing to the custodians.
    Dealing(BackupDealing),
    /// What the node stores of each key.
    Shares(Vec<StoredShares>),
    /// The proof that the node knows its shares.
    ShareProof(ShareProof),
}

/// What one node stores durably of one key. It is unverified, and contains no secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredShares {
    /// The key.
    pub key_id: KeyId,
    /// The versions of which the node has a committed share.
    pub versions: Vec<VersionId>,
    /// Whether the other holders have failed to give the node a share that it lacks.
    pub has_repair_failed: bool,
    /// The highest settled version that the node knows, or else its highest committed one.
    pub certified: Option<CertifiedRecord>,
}

/// Why a part of an import or a backup is invalid. No variant contains a secret.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum TransferError {
    #[error("key_id {0} is not among the approved keys")]
    UnapprovedKey(KeyId),
    #[error("key_id {0} is not that of an imported key, and no restore has its settle certificate")]
    UnprovenKeyId(KeyId),
    #[error("dealer {0} is not approved, or has dealt twice")]
    UnapprovedDealer(String),
    #[error("the signature of dealer {0} is invalid")]
    InvalidDealerSignature(String),
    #[error("dealer {dealer}: {source}")]
    InvalidSubShare { dealer: String, source: keymend_crypto::Error },
    #[error("holder node_id {0} has no import key that its current incarnation has signed")]
    MissingImportKey(NodeId),
    #[error("the cluster state lacks a layout or an incarnation that the import names")]
    OutdatedState,
    #[error("the signature of node_id {0} is invalid")]
    InvalidNodeSignature(NodeId),
    #[error("a recovery set needs 5 distinct recovery keys")]
    InvalidRecoverySet,
    #[error(transparent)]
    InvalidRecord(#[from] RecordError),
    #[error(transparent)]
    InvalidDealing(#[from] keymend_crypto::Error),
}

/// Checks that an incarnation of `node_id`, which may be fenced, has signed `message`.
fn verify_endorsement(
    cluster: &ClusterState,
    node_id: NodeId,
    endorsement: &Endorsement,
    message: &[u8],
) -> Result<(), TransferError> {
    (cluster.get_incarnations().get(&endorsement.incarnation))
        .filter(|signer| signer.node_id == node_id)
        .and_then(|signer| signer.public_key.verify_signature(message, &endorsement.signature).ok())
        .ok_or(TransferError::InvalidNodeSignature(node_id))
}

/// Returns whether the current incarnation of `node_id` has signed `message`.
fn is_signed_by_current_incarnation(
    cluster: &ClusterState,
    node_id: NodeId,
    endorsement: &Endorsement,
    message: &[u8],
) -> bool {
    let current = cluster.get_current_incarnation(node_id);
    current.is_some_and(|(_, digest)| digest == endorsement.incarnation)
        && verify_endorsement(cluster, node_id, endorsement, message).is_ok()
}

impl ByteArray<32> for EncryptionKey {
    fn from_array(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }

    fn as_array(&self) -> &[u8; 32] {
        &self.0
    }
}

impl ByteArray<DEALING_LENGTH> for EncryptedDealing {
    fn from_array(bytes: [u8; DEALING_LENGTH]) -> Self {
        Self(bytes)
    }

    fn as_array(&self) -> &[u8; DEALING_LENGTH] {
        &self.0
    }
}
