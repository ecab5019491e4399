//! The results of client requests.

use bytes::Bytes;
use keymend_crypto::derivation::{derive_target, verify_with_recovery_id};
use serde::{Deserialize, Serialize};

use super::{ErrorCode, KeyReport, RequestError, SignArguments};
use crate::key::{KeyDescriptor, KeyDetails};
use crate::recovery_report::SignedPart;
use crate::transfer::TransferOutput;
use crate::{ClusterId, KeyId};

/// The result of an [`super::Operation`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Response {
    /// A key's record, settle certificate and status.
    Key(KeyDetails),
    /// A signature.
    Signature(Box<SignatureOutput>),
    /// Keys of the cluster.
    KeyPage(KeyPage),
    /// One node's state per key.
    Inspection(InspectionPage),
    /// One node's part of an import or a backup.
    Transfer(Box<TransferOutput>),
}

/// A signature, with what a client needs to verify it given only the key ID.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignatureOutput {
    /// `R || s` for Schnorr signatures; `r || s` with low `s` for ECDSA.
    #[serde(with = "serde_bytes")]
    pub signature: [u8; 64],
    /// For ECDSA, the parity of the nonce point's y-coordinate.
    pub recovery_id: Option<u8>,
    /// The key's public values.
    pub descriptor: KeyDescriptor,
}

impl SignatureOutput {
    /// Returns whether this is a signature of `arguments` under the key that their key ID proves (P1).
    pub fn is_valid_for(&self, cluster_id: ClusterId, arguments: &SignArguments) -> bool {
        let KeyDescriptor { scheme, public_key, chain_code, .. } = &self.descriptor;
        self.descriptor.verify_key_id(cluster_id, &arguments.key_id).is_ok()
            && derive_target(
                *scheme,
                public_key,
                chain_code,
                &arguments.derivation_path,
                &arguments.tweak,
            )
            .and_then(|target| {
                verify_with_recovery_id(&target, arguments.payload.as_bytes(), &self.signature)
            })
            // With a wrong recovery ID, Ethereum would attribute the signature to another account.
            .is_ok_and(|recovery_id| recovery_id == self.recovery_id)
    }
}

/// One page of the cluster's keys.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyPage {
    /// A settled version of each key. A page can be short or empty before the end.
    pub keys: Vec<KeyDetails>,
    /// The keys in the page's range that may exist, and have no verifiable certificate.
    pub unresolved_key_ids: Vec<KeyId>,
    /// Requests the next page; `None` after the last one.
    pub next_cursor: Option<Bytes>,
}

impl KeyPage {
    /// V2: fails if a key is undetermined or unresolved. The error names no key, which may be unconfirmed.
    pub fn check_determined(&self) -> Result<(), RequestError> {
        let undetermined = self.keys.iter().filter(|key| key.is_undetermined());
        match undetermined.count() + self.unresolved_key_ids.len() {
            0 => Ok(()),
            key_count => Err(RequestError::new(
                ErrorCode::Unavailable,
                format!("3 holders confirm neither the shares nor the loss of {key_count} keys"),
            )),
        }
    }
}

/// One page of a node's state per key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InspectionPage {
    /// The keys. A page can be short or empty before the end.
    pub keys: Vec<KeyReport>,
    /// Requests the next page.
    pub next_cursor: Bytes,
    /// Whether no further key matches at present.
    pub is_last: bool,
    /// Replaces `keys` for [`super::InspectFilter::Report`].
    pub report_part: Option<Box<SignedPart>>,
}
