//! An import is a creation whose dealers are outside the cluster (I1 to I3, X3).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use keymend_crypto::encryption::{DecryptionKey, EncryptionKey};
use keymend_crypto::identity::{PublicKey, Signature, SigningKey};
use keymend_crypto::transfer::{
    EncryptedDealing, Identifier, Source, combine_import, verify_sources,
};
use keymend_crypto::{Commitments, HOLDER_COUNT, SecretScalar, ShareIndex, VerifiedShare};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use super::{TransferError, is_signed_by_current_incarnation};
use crate::cluster::{ClusterState, LayoutId, Placement};
use crate::encoding::{encode_value, hash_parts, hash_value, hex_array};
use crate::key::{CertifiedRecord, Endorsement, KeyDescriptor, Stage};
use crate::merkle::{MerkleProof, MerkleTree, apply_proof};
use crate::{ClusterId, ImportId, IncarnationDigest, KeyId, Namespace, NodeId};

/// The dealings of one key must fit into one peer message.
pub const MAX_DEALER_COUNT: usize = 20;

/// The operators' approval of a set of keys. Its size does not depend on their number.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Import {
    /// The root of [`build_key_tree`].
    #[serde(with = "hex_array")]
    pub key_root: [u8; 32],
    /// The number of keys, for the approvers.
    pub key_count: usize,
    /// The namespaces that the keys may have.
    pub namespaces: BTreeSet<Namespace>,
    /// X3: whether the keys come from a backup, and must arrive unable to sign.
    pub is_restore: bool,
    /// The newest layout at the approval. No key is dealt to an older one.
    pub layout: LayoutId,
    /// The current incarnations at the approval. No key is dealt to one that they have fenced.
    pub incarnations: BTreeSet<IncarnationDigest>,
    /// The signing keys of the dealers. Any subset whose shares combine to a key can deal it.
    pub dealers: Vec<Dealer>,
    /// The only client that may relay the import.
    #[serde(with = "hex_array")]
    pub client: PublicKey,
    /// The holders erase their import keys at this Unix time.
    pub expires_at_ms: u64,
}

/// The signing key of a dealer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dealer(#[serde(with = "hex_array")] pub PublicKey);

impl Import {
    /// Returns the approval of `entries` under the present `cluster`, unless that has no layout.
    pub fn new(
        cluster: &ClusterState,
        entries: &[ImportEntry],
        dealers: &BTreeSet<PublicKey>,
        client: PublicKey,
        expires_at_ms: u64,
    ) -> Option<Self> {
        let get_incarnation = |node_id: &NodeId| Some(cluster.get_current_incarnation(*node_id)?.1);
        Some(Self {
            key_root: build_key_tree(entries).get_root(),
            key_count: entries.len(),
            namespaces: entries.iter().map(|entry| entry.descriptor.namespace).collect(),
            is_restore: false,
            layout: cluster.get_newest_layout()?.get_id(),
            incarnations: cluster.get_nodes().keys().filter_map(get_incarnation).collect(),
            dealers: dealers.iter().copied().map(Dealer).collect(),
            client,
            expires_at_ms,
        })
    }

    /// Hashes all fields.
    pub fn compute_id(&self) -> ImportId {
        ImportId(hash_value("keymend/4/import", self))
    }
}

/// Returns the Merkle tree of the key IDs of `entries`, each of which proves its descriptor.
pub fn build_key_tree(entries: &[ImportEntry]) -> MerkleTree {
    MerkleTree::new(entries.iter().map(ImportEntry::compute_leaf))
}

/// One key of an import.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportEntry {
    /// The ID that the key gets.
    pub key_id: KeyId,
    /// The values that `key_id` proves.
    pub descriptor: KeyDescriptor,
    /// X3: a settled version of the key, if this cluster has had it.
    pub original: Option<CertifiedRecord>,
}

impl ImportEntry {
    /// Returns the entry of a key that is new to the cluster, and marks it as imported (I3).
    pub fn from_descriptor(cluster_id: ClusterId, mut descriptor: KeyDescriptor) -> Self {
        Arc::make_mut(descriptor.attributes.get_or_insert_default()).imported = true;
        let seed = descriptor.derive_seed().expect("an imported key has a prescribed seed");
        Self { key_id: descriptor.compute_key_id(cluster_id, seed), descriptor, original: None }
    }

    /// Returns the entry that restores the key of `original` into its own cluster.
    pub fn from_original(original: CertifiedRecord) -> Self {
        let (key_id, descriptor) = (original.record.key_id, original.record.descriptor.clone());
        Self { key_id, descriptor, original: Some(original) }
    }

    fn compute_leaf(&self) -> [u8; 32] {
        hash_parts("keymend/4/import-entry", &[&self.key_id.0])
    }

    /// Returns the associated data of the sub-shares that `dealer` encrypts for this key.
    fn compute_context(&self, import_id: ImportId, dealer: &PublicKey) -> [u8; 32] {
        hash_parts("keymend/4/import-context", &[&import_id.0, &self.key_id.0, &dealer.0])
    }
}

/// I2: the public half of a key that exists only in one node's memory, for one import.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedImportKey {
    /// The node.
    pub node_id: NodeId,
    /// The key.
    #[serde(with = "hex_array")]
    pub public_key: EncryptionKey,
    /// Covers [`Self::build_message`].
    pub endorsement: Endorsement,
}

impl SignedImportKey {
    /// Returns the bytes that the node signs.
    pub fn build_message(
        cluster_id: ClusterId,
        import_id: ImportId,
        key: EncryptionKey,
    ) -> Vec<u8> {
        [b"keymend/4/import-key\0".as_slice(), &cluster_id.0, &import_id.0, &key.0].concat()
    }
}

/// The recipients of an import, as a dealer has verified them.
pub struct ImportKeys {
    cluster_id: ClusterId,
    import_id: ImportId,
    placement: Arc<Placement>,
    public_keys: BTreeMap<NodeId, EncryptionKey>,
}

impl ImportKeys {
    /// Keeps those of `keys` that current incarnations have signed for `import`.
    ///
    /// The relay supplies `cluster`, so that must be at least as new as the approval.
    pub fn verify_keys(
        cluster: &ClusterState,
        import: &Import,
        keys: &[SignedImportKey],
    ) -> Result<Self, TransferError> {
        let is_known = |digest| cluster.get_incarnations().contains_key(digest);
        let is_complete =
            cluster.get_layout(import.layout).is_some() && import.incarnations.iter().all(is_known);
        let placement = cluster.get_newest_layout().filter(|_| is_complete).cloned();
        let (cluster_id, import_id) = (cluster.get_cluster_id(), import.compute_id());
        let valid_keys = keys.iter().filter(|key| {
            let message = SignedImportKey::build_message(cluster_id, import_id, key.public_key);
            is_signed_by_current_incarnation(cluster, key.node_id, &key.endorsement, &message)
        });
        Ok(Self {
            cluster_id,
            import_id,
            placement: placement.ok_or(TransferError::OutdatedState)?,
            public_keys: valid_keys.map(|key| (key.node_id, key.public_key)).collect(),
        })
    }

    /// Returns the import keys of the holders of `key_id`, by share index.
    pub fn select_recipients(
        &self,
        key_id: &KeyId,
    ) -> Result<[EncryptionKey; HOLDER_COUNT], TransferError> {
        let holders = self.placement.select_holders(key_id.get_seed());
        match holders.iter().find(|holder| !self.public_keys.contains_key(holder)) {
            Some(holder) => Err(TransferError::MissingImportKey(*holder)),
            None => Ok(holders.map(|holder| self.public_keys[&holder])),
        }
    }

    /// Deals `share`, which `dealer` has of the key of `entry`, to that key's holders.
    pub fn deal_share(
        &self,
        entry: &ImportEntry,
        dealer: &SigningKey,
        (identifier, share): (Option<Identifier>, &SecretScalar),
        rng: &mut impl CryptoRng,
    ) -> Result<SourceDealing, TransferError> {
        // Otherwise a relay could have this share dealt to the holders of another key.
        entry.descriptor.verify_key_id(self.cluster_id, &entry.key_id)?;
        let recipients = self.select_recipients(&entry.key_id)?;
        let context = entry.compute_context(self.import_id, &dealer.get_public_key());
        let curve = entry.descriptor.scheme.get_curve();
        let dealing = EncryptedDealing::deal_secret(curve, share, &recipients, &context, rng)?;
        Ok(self.sign_dealing(entry, dealer, identifier, dealing))
    }

    /// Signs `dealing` as `dealer`.
    pub fn sign_dealing(
        &self,
        entry: &ImportEntry,
        dealer: &SigningKey,
        identifier: Option<Identifier>,
        dealing: EncryptedDealing,
    ) -> SourceDealing {
        let context = entry.compute_context(self.import_id, &dealer.get_public_key());
        let signature =
            dealer.sign_message(&build_dealer_message(&context, (identifier, &dealing)));
        SourceDealing { dealer: dealer.get_public_key(), identifier, dealing, signature }
    }
}

/// One dealer's dealing of its share of one key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SourceDealing {
    /// The dealer.
    pub dealer: PublicKey,
    /// The evaluation point of a Shamir share.
    pub identifier: Option<Identifier>,
    /// The dealing.
    #[serde(with = "hex_array")]
    pub dealing: EncryptedDealing,
    /// Covers the import ID, the key ID and the other fields.
    pub signature: Signature,
}

impl SourceDealing {
    fn as_source(&self) -> Source<'_> {
        (self.identifier, &self.dealing)
    }

    fn format_dealer(&self) -> String {
        const_hex::encode(self.dealer.0)
    }
}

fn build_dealer_message(context: &[u8; 32], (identifier, dealing): Source) -> Vec<u8> {
    let label = b"keymend/4/source-dealing\0".as_slice();
    [label, context, &dealing.0, &encode_value(&identifier)].concat()
}

/// Everything that the holders need to import one key.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportArguments {
    /// The approval.
    pub import_id: ImportId,
    /// The key.
    pub entry: ImportEntry,
    /// Leads from `entry` to the approved root.
    pub proof: MerkleProof,
    /// One dealing of each dealer that takes part.
    pub dealings: Vec<SourceDealing>,
}

impl ImportArguments {
    /// I1, I3, X3: checks that `import`, the approval `import_id`, covers the key and the dealers.
    pub fn check_approval(
        &self,
        cluster_id: ClusterId,
        import: &Import,
    ) -> Result<(), TransferError> {
        let ImportEntry { key_id, descriptor, original } = &self.entry;
        descriptor.verify_key_id(cluster_id, key_id)?;
        if apply_proof(self.entry.compute_leaf(), &self.proof) != import.key_root
            || !import.namespaces.contains(&descriptor.namespace)
            || descriptor.creation_layout > import.layout
        {
            return Err(TransferError::UnapprovedKey(*key_id));
        }
        let is_proven = match original {
            None => descriptor.is_imported(),
            Some(CertifiedRecord { record, certificate }) => {
                (import.is_restore || descriptor.is_imported())
                    && certificate.get_stage() == Stage::Settled
                    && record.key_id == *key_id
                    && record.layout < import.layout
            }
        };
        if !is_proven {
            return Err(TransferError::UnprovenKeyId(*key_id));
        }
        let mut dealers: BTreeSet<_> = import.dealers.iter().map(|dealer| dealer.0).collect();
        match self.dealings.iter().find(|dealing| !dealers.remove(&dealing.dealer)) {
            Some(dealing) => Err(TransferError::UnapprovedDealer(dealing.format_dealer())),
            None => Ok(()),
        }
    }

    /// I1: verifies the dealers' signatures. The caller verifies the certificate of an original.
    pub fn verify_signatures(&self) -> Result<(), TransferError> {
        self.dealings.iter().try_for_each(|signed| {
            let context = self.entry.compute_context(self.import_id, &signed.dealer);
            let message = build_dealer_message(&context, signed.as_source());
            (signed.dealer.verify_signature(&message, &signed.signature))
                .map_err(|_| TransferError::InvalidDealerSignature(signed.format_dealer()))
        })
    }

    /// Checks, from public values alone, that the dealt shares combine to the entry's public key.
    pub fn verify_public_key(&self) -> Result<(), TransferError> {
        let KeyDescriptor { scheme, public_key, .. } = &self.entry.descriptor;
        Ok(verify_sources(scheme.get_curve(), public_key, &self.list_sources())?)
    }

    /// I1: decrypts the sub-shares of `recipient`, and combines them with [`combine_import`].
    pub fn combine_dealings(
        &self,
        recipient: ShareIndex,
        key: &DecryptionKey,
        salt: &[u8; 32],
    ) -> Result<(Commitments, VerifiedShare), TransferError> {
        let KeyDescriptor { scheme, public_key, .. } = &self.entry.descriptor;
        let name_dealer = |signed: &SourceDealing, source| TransferError::InvalidSubShare {
            dealer: signed.format_dealer(),
            source,
        };
        let decrypt_sub_share = |signed: &SourceDealing| {
            let context = self.entry.compute_context(self.import_id, &signed.dealer);
            (signed.dealing.decrypt_sub_share(recipient, key, &context))
                .map_err(|error| name_dealer(signed, error))
        };
        let sub_shares: Vec<_> =
            self.dealings.iter().map(decrypt_sub_share).collect::<Result<_, _>>()?;
        let (curve, sources) = (scheme.get_curve(), self.list_sources());
        combine_import(curve, public_key, &sources, salt, recipient, &sub_shares).map_err(|error| {
            // Sub-shares are checked one by one only to name a dealer.
            let culprit = self.dealings.iter().zip(sub_shares).find_map(|(signed, sub_share)| {
                let error = signed.dealing.verify_sub_share(curve, recipient, sub_share).err()?;
                Some(name_dealer(signed, error))
            });
            culprit.unwrap_or(error.into())
        })
    }

    fn list_sources(&self) -> Vec<Source<'_>> {
        self.dealings.iter().map(SourceDealing::as_source).collect()
    }
}
