//! The requests of an import and a backup. `keymend import` and `keymend backup` combine them.

use keymend_types::api::{Operation, Response};
use keymend_types::transfer::{ImportArguments, TransferOutput, TransferStep};
use keymend_types::{Namespace, NodeId};

use crate::batch::map_chunks;
use crate::client::extract_key;
use crate::exchange::{decode_results, encode_requests};
use crate::{Client, Key, Result};

impl Client {
    /// Imports each key of `batch`. The timeout applies to each chunk of 256 keys.
    pub async fn import_keys(&self, batch: Vec<ImportArguments>) -> Vec<Result<Key>> {
        let items: Vec<_> = batch
            .into_iter()
            .map(|arguments| self.build_item(Operation::ImportKey(arguments.into())))
            .collect();
        let results = map_chunks(items, |items| async move {
            self.pin_layout().execute_items(items, self.compute_deadline()).await
        })
        .await;
        results.into_iter().map(extract_key).collect()
    }

    /// Sends `steps` to `node_id` once, and returns an unverified result for each. The client needs
    /// the step's permission in the namespace beside it.
    pub async fn execute_transfer_steps(
        &self,
        node_id: NodeId,
        steps: Vec<(Namespace, TransferStep)>,
    ) -> Result<Vec<Result<TransferOutput>>> {
        if steps.is_empty() {
            return Ok(Vec::new());
        }
        let items = steps.into_iter().map(|(namespace, step)| {
            self.build_item(Operation::Transfer { namespace, step: step.into() })
        });
        let requests = self.sign_items(items.collect())?;
        let response =
            self.call_node(node_id, encode_requests(&requests, &Default::default())).await?;
        let extract_output = |result: Result<Response>| match result? {
            Response::Transfer(output) => Ok(*output),
            _ => unreachable!("a decoded response matches its operation"),
        };
        Ok(decode_results(&requests, &response)?.into_iter().map(extract_output).collect())
    }
}
