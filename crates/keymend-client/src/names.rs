//! Keys by name (I4).

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use keymend_crypto::Scheme;
use keymend_types::api::{ErrorCode, Operation, Request, RequestError};
use keymend_types::key::{KeyName, NameVotes};
use keymend_types::{Namespace, NodeId};
use tokio::time::{sleep, timeout_at};

use crate::client::extract_key;
use crate::exchange::{decode_results, encode_requests};
use crate::{Client, Error, Key, Result};

const RETRY_DELAY: Duration = Duration::from_millis(200);

impl Client {
    /// Returns the key with `name` in `namespace`, and first creates it if there is none.
    ///
    /// Every client gets the same key, which can be one that the operators have imported. Reading it
    /// needs 3 of its holders, and creating it all 5.
    pub async fn get_or_create_key(
        &self,
        namespace: Namespace,
        name: &KeyName,
        scheme: Scheme,
    ) -> Result<Key> {
        let deadline = self.compute_deadline();
        match self.get_key_by_name(namespace, name).await {
            Ok(key) if key.record.descriptor.scheme != scheme => {
                let actual = key.record.descriptor.scheme;
                let message = format!("the key {name} has the scheme {actual}, not {scheme}");
                Err(RequestError::new(ErrorCode::CreationConflict, message).into())
            }
            Err(Error::Refused(error)) if error.code == ErrorCode::KeyNotFound => {
                let operation = Operation::CreateNamedKey { namespace, scheme, name: name.clone() };
                let items = vec![self.build_item(operation)];
                self.execute_dealings(items, deadline).await.swap_remove(0)
            }
            result => result,
        }
    }

    /// Returns the key with `name` in `namespace`, once 3 of its current holders vouch for it.
    pub async fn get_key_by_name(&self, namespace: Namespace, name: &KeyName) -> Result<Key> {
        let operation = Operation::GetNamedKey { namespace, name: name.clone() };
        let request = self.sign_items(vec![self.build_item(operation)])?.swap_remove(0);
        let deadline = self.compute_deadline();
        let key = extract_key(self.dispatch_request(&request, None, deadline).await)?;
        let (state, mut votes) = (self.get_cluster_state(), NameVotes::default());
        if votes.admit_key(&state, &key, None) {
            return Ok(key);
        }
        // Replacements have fenced 3 signers of the certificate, or it is forged.
        let layouts = state.get_active_layouts();
        let holders: BTreeSet<_> = layouts
            .flat_map(|placement| placement.select_holders(name.derive_seed(namespace)))
            .collect();
        let ask_after = async |delay, holder| {
            sleep(delay).await;
            (holder, self.ask_holder(holder, &request).await)
        };
        let mut answers: FuturesUnordered<_> =
            holders.into_iter().map(|holder| ask_after(Duration::ZERO, holder)).collect();
        while let Ok(Some((holder, answer))) = timeout_at(deadline, answers.next()).await {
            match answer {
                Ok(other) if votes.admit_key(&self.get_cluster_state(), &other, Some(holder)) => {
                    let key_id = other.record.key_id;
                    if (key_id, other.is_unrecoverable())
                        == (key.record.key_id, key.is_unrecoverable())
                    {
                        return Ok(key);
                    }
                    // S7: the status of `other` is that of one holder.
                    let items = vec![self.build_item(Operation::GetKey(key_id))];
                    let request = self.sign_items(items)?.swap_remove(0);
                    return extract_key(self.dispatch_request(&request, None, deadline).await);
                }
                Ok(_) => {}
                _ => answers.push(ask_after(RETRY_DELAY, holder)),
            }
        }
        let message = format!("fewer than 3 current holders confirm a key with the name {name}");
        Err(self.describe_timeout(Some(RequestError::new(ErrorCode::Unavailable, message).into())))
    }

    async fn ask_holder(&self, holder: NodeId, request: &Request) -> Result<Key> {
        let requests = std::slice::from_ref(request);
        let response =
            self.call_node(holder, encode_requests(requests, &Default::default())).await?;
        let response = decode_results(requests, &response)?.swap_remove(0)?;
        let endpoint = self.shared.cluster.get_endpoint(holder)?;
        extract_key(self.verify_response(&endpoint, request, response).await)
    }
}
