//! The JSON form of a signing call, which the gateway's `POST /v1/sign` and the TypeScript SDK share.

use keymend_api::{ItemBody, SignBody, SignatureBody};
use keymend_client::{ErrorCode, Namespace, RequestId, SignArguments};
use keymend_types::api::{MAX_BATCH_SIZE, Operation, RequestError};
use serde::Deserialize;
use serde_json::{Map, Value, json};

use crate::error::{Error, Result, reject_field};
use crate::transaction::decode_value;
use crate::{Account, Transaction, Wallet};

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
                let accounts: Vec<_> = items.iter().map(|(_, item)| item.key_id.into()).collect();
                self.check_namespace(&accounts, namespace).await?;
                Ok(json!({ "results": self.sign_items(items).await }))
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
        let Some(key) = keys.iter().find(|key| key.descriptor.namespace != namespace) else {
            return Ok(());
        };
        let message = format!("key_id {} is not in namespace {namespace}", key.account.key_id);
        Err(Error::Cluster(RequestError::new(ErrorCode::KeyNotFound, message).into()))
    }

    async fn sign_items(&self, items: Vec<(RequestId, SignArguments)>) -> Vec<Value> {
        let outputs = match &items[..] {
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
