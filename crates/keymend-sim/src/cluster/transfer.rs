//! What the dealers and the client of an import do.

use std::collections::BTreeSet;
use std::sync::Arc;

use keymend_crypto::identity::SigningKey;
use keymend_crypto::transfer::{Identifier, encode_identifier};
use keymend_crypto::{Scheme, SecretScalar, ShareIndex, dealing};
use keymend_protocol::api::{Operation, RequestError, Response};
use keymend_protocol::cluster::Record;
use keymend_protocol::key::{KeyAttributes, KeyDescriptor, KeyName};
use keymend_protocol::transfer::{
    Import, ImportArguments, ImportEntry, ImportKeys, SignedImportKey, TransferError,
    TransferOutput, TransferStep,
};
use keymend_protocol::{NodeId, RequestHandle};
use rand::RngExt;

use super::Cluster;

const IMPORT_LIFETIME_MS: u64 = 1_000_000;

/// An import of one key, with the secrets of its dealers.
#[derive(Clone)]
pub struct KeySource {
    /// The record that the operators approve.
    pub import: Import,
    /// The key.
    pub entry: ImportEntry,
    /// Each dealer's key, evaluation point and share.
    pub dealers: Vec<(SigningKey, Identifier, SecretScalar)>,
}

impl Cluster {
    /// Generates 3 Shamir shares of a key of the namespace `default`. The import is not approved.
    pub fn create_key_source(&mut self, scheme: Scheme, name: Option<KeyName>) -> KeySource {
        let (curve, rng) = (scheme.get_curve(), &mut self.rng);
        let dealings =
            ShareIndex::ALL.map(|index| dealing::deal_random_secret(curve, &[0; 32], index, rng));
        let combine_share = |index: &ShareIndex| {
            let received = (dealings.each_ref())
                .map(|dealt| (dealt.public.clone(), dealt.sub_shares[index.to_offset()].clone()));
            let (commitments, share) =
                dealing::combine_creation(curve, &[0; 32], *index, &received)
                    .expect("the dealings are honest");
            let identifier = encode_identifier(curve, index.get().into());
            (commitments, (SigningKey::generate(rng), identifier, share.expose_secret().clone()))
        };
        let (commitments, dealers): (Vec<_>, _) =
            ShareIndex::ALL[2..].iter().map(combine_share).unzip();
        let state = &self.operators.state;
        let descriptor = KeyDescriptor {
            namespace: "default".parse().expect("the namespace is valid"),
            scheme,
            creation_layout: state
                .get_newest_layout()
                .expect("the bootstrap has a layout")
                .get_id(),
            public_key: commitments[0].get_public_key(),
            chain_code: self.rng.random(),
            attributes: name.map(|name| Arc::new(KeyAttributes::from_name(name))),
        };
        self.describe_key_source(
            ImportEntry::from_descriptor(state.get_cluster_id(), descriptor),
            dealers,
        )
    }

    /// Returns the import of `entry` by the default client. It is not approved.
    pub fn describe_key_source(
        &self,
        entry: ImportEntry,
        dealers: Vec<(SigningKey, Identifier, SecretScalar)>,
    ) -> KeySource {
        let keys: BTreeSet<_> = dealers.iter().map(|(key, ..)| key.get_public_key()).collect();
        let (client, expires_at_ms) =
            (self.get_client_key().get_public_key(), self.get_unix_ms() + IMPORT_LIFETIME_MS);
        let entries = std::slice::from_ref(&entry);
        let import = Import::new(&self.operators.state, entries, &keys, client, expires_at_ms);
        KeySource { import: import.expect("the bootstrap has a layout"), entry, dealers }
    }

    /// Publishes the approval of the import of `source`.
    pub fn approve_import(&mut self, source: &KeySource) {
        self.publish_records(vec![Record::Import(source.import.clone().into())]);
    }

    /// Sends `step` for the namespace `default`, and does not wait.
    pub fn send_transfer_step(&mut self, node_id: NodeId, step: TransferStep) -> RequestHandle {
        let namespace = "default".parse().expect("the namespace is valid");
        let request = self.create_request(Operation::Transfer { namespace, step: step.into() });
        self.send_request(node_id, request)
    }

    /// Sends `step`, and waits for its result.
    #[track_caller]
    pub fn execute_transfer_step(
        &mut self,
        node_id: NodeId,
        step: TransferStep,
    ) -> Result<TransferOutput, RequestError> {
        let handle = self.send_transfer_step(node_id, step);
        match self.wait_for_reply(handle).result? {
            Response::Transfer(output) => Ok(*output),
            response => panic!("node_id {node_id} returned {response:?}"),
        }
    }

    /// Asks the holders of the key of `source` for their import keys, and does not wait.
    pub fn request_import_keys(&mut self, source: &KeySource) -> [RequestHandle; 5] {
        let step = TransferStep::OpenImport(source.import.compute_id());
        self.get_holders(source.entry.key_id)
            .map(|holder| self.send_transfer_step(holder, step.clone()))
    }

    /// Returns the import keys among the answers to `handles`.
    pub fn list_import_keys(&self, handles: &[RequestHandle]) -> Vec<SignedImportKey> {
        let find_key = |handle: &RequestHandle| match &self.find_reply(*handle)?.result {
            Ok(Response::Transfer(output)) if let TransferOutput::ImportKey(key) = **output => {
                Some(key)
            }
            _ => None,
        };
        handles.iter().filter_map(find_key).collect()
    }

    /// Has every dealer of `source` deal to `keys`.
    pub fn deal_key_source(
        &mut self,
        KeySource { import, entry, dealers }: &KeySource,
        keys: &[SignedImportKey],
    ) -> Result<ImportArguments, TransferError> {
        let recipients = ImportKeys::verify_keys(&self.operators.state, import, keys)?;
        let dealings = dealers.iter().map(|(dealer, identifier, share)| {
            recipients.deal_share(entry, dealer, (Some(*identifier), share), &mut self.rng)
        });
        let (import_id, dealings) = (import.compute_id(), dealings.collect::<Result<_, _>>()?);
        Ok(ImportArguments { import_id, entry: entry.clone(), proof: Vec::new(), dealings })
    }
}
