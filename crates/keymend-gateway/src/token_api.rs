//! The routes that a token authenticates: `POST /v1/sign` and `POST /ethereum`.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use http::header::AUTHORIZATION;
use http::{HeaderMap, Method, StatusCode};
use keymend_api::decode_free_form_json;
use keymend_client::{ErrorCode, Namespace};
use keymend_http::{BodyBudget, Request, Response, StopToken, build_json_response};
use keymend_types::api::RequestError;
use keymend_wallet::{Error, MAX_BODY_BYTES, Result, Wallet};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use sha2::{Digest, Sha256};

use crate::access_key::parse_secret;
use crate::{AccessKeyError, EthereumRpc};

const SIGN_ROUTE: &str = "/v1/sign";
const ETHEREUM_ROUTE: &str = "/ethereum";
/// A longer body is decoded on another thread, so that it delays no other request.
const MAX_INLINE_BYTES: usize = 64 << 10;
/// Bounds the memory of the requests in progress.
const MAX_BUFFERED_BYTES: usize = 4 * MAX_BODY_BYTES;

/// Signs transactions and digests for callers that know the token.
#[derive(Debug)]
pub struct TokenApi {
    /// The time to compare two hashes reveals nothing of the token.
    token_hash: [u8; 32],
    wallet: Wallet,
    pub(crate) ethereum_rpc: EthereumRpc,
    body_budget: BodyBudget,
}

impl TokenApi {
    /// Checks the length of `token`. A byte order mark and whitespace around it are ignored.
    pub fn new(
        token: &str,
        wallet: Wallet,
        ethereum_rpc: EthereumRpc,
    ) -> Result<Self, AccessKeyError> {
        Ok(Self {
            token_hash: Sha256::digest(parse_secret(token)?).into(),
            wallet,
            ethereum_rpc,
            body_budget: BodyBudget::new(MAX_BUFFERED_BYTES),
        })
    }

    pub(crate) fn has_route(path: &str) -> bool {
        [SIGN_ROUTE, ETHEREUM_ROUTE].contains(&path)
    }

    /// Also returns the outcome for the metrics.
    pub(crate) async fn answer_request(
        &self,
        namespace: Namespace,
        stop: &StopToken,
        request: Request,
    ) -> (Response, String) {
        let (result, status) = if self.is_authenticated(request.headers()) {
            (self.execute_request(namespace, stop, request).await, None)
        } else {
            let message = "expected the gateway's token as a Bearer token, or as a Basic password";
            let error = RequestError::new(ErrorCode::Unauthenticated, message);
            (Err(Error::Cluster(error.into())), Some(StatusCode::UNAUTHORIZED))
        };
        match result {
            Ok(body) => (build_json_response(StatusCode::OK, &body), find_outcome(&body).into()),
            Err(error) => {
                let status = status.unwrap_or_else(|| error.get_http_status());
                (build_json_response(status, &json!({ "error": error })), error.get_code())
            }
        }
    }

    /// Ethereum libraries send the password of a URL with the `Basic` scheme.
    fn is_authenticated(&self, headers: &HeaderMap) -> bool {
        let extract_token = || {
            let (scheme, value) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
            if !scheme.eq_ignore_ascii_case("Basic") {
                return scheme.eq_ignore_ascii_case("Bearer").then(|| value.trim().to_owned());
            }
            let credentials = String::from_utf8(BASE64_STANDARD.decode(value.trim()).ok()?).ok()?;
            Some(credentials.split_once(':')?.1.to_owned())
        };
        extract_token().is_some_and(|token| Sha256::digest(token) == self.token_hash)
    }

    async fn execute_request(
        &self,
        namespace: Namespace,
        stop: &StopToken,
        request: Request,
    ) -> Result<Value> {
        let (head, body) = request.into_parts();
        if head.method != Method::POST {
            return Err(Error::InvalidInput("expected the method POST".into()));
        }
        let (body, _charge) = self.body_budget.read_body(body, MAX_BODY_BYTES).await?;
        match head.uri.path() {
            SIGN_ROUTE => {
                self.wallet.execute_request(decode_body(body).await?, Some(namespace)).await
            }
            _ => {
                Ok(self.ethereum_rpc.answer_body(&self.wallet, stop, decode_body(body).await).await)
            }
        }
    }
}

async fn decode_body<T: DeserializeOwned + Send + 'static>(body: Bytes) -> Result<T, RequestError> {
    if body.len() <= MAX_INLINE_BYTES {
        return decode_free_form_json(&body);
    }
    let decoding = tokio::task::spawn_blocking(move || decode_free_form_json(&body));
    decoding.await.expect("it does not panic")
}

/// Returns `ok` only if no call of a batch and no item has failed.
fn find_outcome(body: &Value) -> &str {
    let answers = body.as_array().map_or(std::slice::from_ref(body), Vec::as_slice);
    if answers.iter().any(|answer| !answer["error"].is_null()) {
        return "json_rpc_error";
    }
    let mut items = body["results"].as_array().into_iter().flatten();
    items.find_map(|item| item["error"]["code"].as_str()).unwrap_or("ok")
}
