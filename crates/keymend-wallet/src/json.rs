//! The JSON form of a signing call, which the gateway's `POST /v1/sign` and the TypeScript SDK share.

use std::collections::{BTreeSet, HashMap};

use futures_util::{StreamExt, stream};
use keymend_api::{ItemBody, SignBody, SignatureBody};
use keymend_client::{ErrorCode, KeyId, Namespace, RequestId, SignArguments};
use keymend_types::api::{MAX_BATCH_SIZE, Operation, RequestError};
use serde::Deserialize;
use serde_json::{Map, Value, json};

use crate::error::{Error, Result, reject_field};
use crate::transaction::decode_value;
use crate::{Account, AccountKey, Transaction, Wallet};

/// A batch whose keys all lack a quorum ends after 8 timeouts.
const CONCURRENT_ITEM_READ_COUNT: usize = MAX_BATCH_SIZE / 8;

/// Either `accounts` and `transaction`, or `items`.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignRequestBody {
    accounts: Option<Vec<Account>>,
    transaction: Option<Transaction>,
    /// The items of the nodes' `POST /v1/batch/sign`, with an optional `request_id`.
    items: Option<Vec<Map<String, Value>>>,
}

impl Wallet {
    /// Returns a signed transaction, or `{"results": [...]}` with one element for each item.
    ///
    /// With `namespace`, it signs nothing if any key is in another one.
    pub async fn execute_request(
        &self,
        body: SignRequestBody,
        namespace: Option<Namespace>,
    ) -> Result<Value> {
        match body {
            SignRequestBody {
                accounts: Some(accounts),
                transaction: Some(transaction),
                items: None,
            } => {
                self.check_namespace(&accounts, namespace).await?;
                Ok(json!(self.sign_transaction(&accounts, &transaction).await?))
            }
            SignRequestBody { accounts: None, transaction: None, items: Some(items) } => {
                if !(1..=MAX_BATCH_SIZE).contains(&items.len()) {
                    let problem =
                        format!("there are {}; expected 1 to {MAX_BATCH_SIZE}", items.len());
                    return Err(reject_field("items", problem));
                }
                let items =
                    items.into_iter().enumerate().map(parse_item).collect::<Result<Vec<_>>>()?;
                let read_errors = self.list_read_errors(&items, namespace).await?;
                let is_read =
                    |(_, item): &&(_, SignArguments)| !read_errors.contains_key(&item.key_id);
                let mut results = self
                    .sign_items(items.iter().filter(is_read).cloned().collect())
                    .await
                    .into_iter();
                let results =
                    items.iter().map(|(request_id, item)| match read_errors.get(&item.key_id) {
                        Some(error) => json!({ "request_id": request_id, "error": error }),
                        None => results.next().expect("each item has a result"),
                    });
                Ok(json!({ "results": results.collect::<Vec<_>>() }))
            }
            _ => Err(reject_field("body", "expected either accounts and transaction, or items")),
        }
    }

    /// Fails with `key_not_found` unless all `accounts` are in `namespace`.
    pub async fn check_namespace(
        &self,
        accounts: &[Account],
        namespace: Option<Namespace>,
    ) -> Result<()> {
        let Some(namespace) = namespace else { return Ok(()) };
        let keys = self.fetch_account_keys(accounts).await?;
        keys.iter().try_for_each(|key| check_key_namespace(key, namespace))
    }

    /// Like [`Self::check_namespace`], but a key that cannot be read fails only its own items.
    async fn list_read_errors(
        &self,
        items: &[(RequestId, SignArguments)],
        namespace: Option<Namespace>,
    ) -> Result<HashMap<KeyId, Error>> {
        let mut errors = HashMap::new();
        let Some(namespace) = namespace else { return Ok(errors) };
        let key_ids: BTreeSet<_> = items.iter().map(|(_, item)| item.key_id).collect();
        let read_key =
            |key_id: KeyId| async move { (key_id, self.fetch_account_key(key_id.into()).await) };
        let mut reads =
            stream::iter(key_ids).map(read_key).buffer_unordered(CONCURRENT_ITEM_READ_COUNT);
        while let Some((key_id, result)) = reads.next().await {
            match result {
                Ok(key) => check_key_namespace(&key, namespace)?,
                Err(error) => drop(errors.insert(key_id, error)),
            }
        }
        Ok(errors)
    }

    async fn sign_items(&self, items: Vec<(RequestId, SignArguments)>) -> Vec<Value> {
        let outputs = match &items[..] {
            [] => Vec::new(),
            // The client combines concurrent single calls.
            [(request_id, arguments)] => {
                vec![self.get_client().sign_with_id(*request_id, arguments.clone()).await]
            }
            _ => self.get_client().sign_batch_with_ids(items.clone()).await,
        };
        let encode_result =
            |((request_id, arguments), output): (_, keymend_client::Result<_>)| match output
                .and_then(|output| Ok(SignatureBody::new(&arguments, &output)?))
            {
                Ok(body) => json!({ "request_id": request_id, "result": body }),
                Err(error) => json!({ "request_id": request_id, "error": Error::from(error) }),
            };
        items.into_iter().zip(outputs).map(encode_result).collect()
    }
}

fn check_key_namespace(key: &AccountKey, namespace: Namespace) -> Result<()> {
    if key.descriptor.namespace == namespace {
        return Ok(());
    }
    let message = format!("key_id {} is not in namespace {namespace}", key.account.key_id);
    Err(Error::Cluster(RequestError::new(ErrorCode::KeyNotFound, message).into()))
}

fn parse_item(
    (index, mut fields): (usize, Map<String, Value>),
) -> Result<(RequestId, SignArguments)> {
    let subject = format_args!("items[{index}]");
    fields.entry("request_id").or_insert_with(|| json!(RequestId(rand::random())));
    let body: SignBody = decode_value(subject, Value::Object(fields))?;
    let (item, proof) = body.into_item(None).map_err(|error| reject_field(subject, error))?;
    match (item.operation, proof) {
        (Operation::Sign(arguments), None) => Ok((item.request_id, arguments)),
        _ => Err(reject_field(subject, "unknown field `proof`")),
    }
}
