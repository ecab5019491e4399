//! The co-signer's HTTP routes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Instant, UNIX_EPOCH};

use anyhow::Context;
use http::header::AUTHORIZATION;
use http::{Method, StatusCode};
use keymend_api::{decode_json, format_cosignatures};
use keymend_crypto::identity::{PreparedPublicKey, PublicKey, SigningKey};
use keymend_http::{
    BodyBudget, BodyError, Monitor, Request, Response, StopToken, build_json_response,
    serve_connections,
};
use keymend_types::api::{Cosignature, MAX_EXPIRY_MS};
use keymend_wallet::cosigning::{COSIGN_ROUTE, CosignRequest, CosignResponse, Credential};
use keymend_wallet::{Error, MAX_BODY_BYTES, Result};
use serde_json::json;
use tokio::net::TcpListener;
use tokio::sync::oneshot;

use crate::approval::{APPROVALS_ROUTE, Approval, ApprovalRequest};
use crate::assessment::Assessment;
use crate::ledger::LedgerHandle;
use crate::{Ledger, Rules};

/// A longer request is decoded on another thread, so that it delays no other request.
const MAX_INLINE_BYTES: usize = 8 << 10;
/// Bounds the memory of the bodies that are being read or decoded.
const MAX_BUFFERED_BYTES: usize = 4 * MAX_BODY_BYTES;

/// A co-signer with its key, rules and ledger.
pub struct Cosigner {
    service: Arc<Service>,
    ledger_result: oneshot::Receiver<anyhow::Result<()>>,
}

struct Service {
    key: SigningKey,
    rules: Arc<Rules>,
    client_keys: BTreeMap<PublicKey, PreparedPublicKey>,
    approver_keys: BTreeMap<PublicKey, PreparedPublicKey>,
    ledger: LedgerHandle,
    body_budget: BodyBudget,
    monitor: Monitor,
}

impl Cosigner {
    /// Starts the thread that writes `ledger`.
    pub fn new(key: SigningKey, ledger: Ledger) -> anyhow::Result<Self> {
        let rules = ledger.get_rules().clone();
        anyhow::ensure!(
            !rules.names_key(&key.get_public_key()),
            "the co-signer's key is also in clients or approvers"
        );
        let client_keys = prepare_keys(&rules.clients).context("clients")?;
        let approver_keys = prepare_keys(rules.approvers.keys()).context("approvers")?;
        let (ledger, ledger_result) = LedgerHandle::start_thread(ledger)?;
        let service = Service {
            key,
            rules,
            client_keys,
            approver_keys,
            ledger,
            body_budget: BodyBudget::new(MAX_BUFFERED_BYTES),
            monitor: Monitor::new("keymend_cosigner"),
        };
        Ok(Self { service: Arc::new(service), ledger_result })
    }

    /// Serves plain HTTP/1.1 on `listener` until `stop` or a failure of the ledger, and closes that.
    ///
    /// Callers repeat the requests that it leaves unanswered.
    pub async fn serve_connections(
        self,
        listener: TcpListener,
        stop: StopToken,
    ) -> anyhow::Result<()> {
        let serve_requests = async {
            let server = serve_connections(listener, self.service.clone(), Service::answer_request);
            stop.run_until_cancelled(server).await;
            self.service.ledger.request_close().await;
            std::future::pending::<std::convert::Infallible>().await
        };
        tokio::select! {
            never = serve_requests => match never {},
            result = self.ledger_result => result.unwrap_or_else(|error| Err(error.into())).context("cannot write the ledger"),
        }
    }
}

impl Service {
    async fn answer_request(self: Arc<Self>, request: Request) -> Response {
        if let Some(response) = self.monitor.answer_request(&request) {
            return response;
        }
        let start = Instant::now();
        let result = self.clone().execute_request(request).await;
        let outcome = result.as_ref().err().map(Error::get_code);
        self.monitor.record_request(outcome.as_deref().unwrap_or("ok"), start.elapsed());
        result.unwrap_or_else(|error| {
            build_json_response(error.get_http_status(), &json!({ "error": error }))
        })
    }

    async fn execute_request(self: Arc<Self>, request: Request) -> Result<Response> {
        let (head, body) = request.into_parts();
        let is_approver = match (&head.method, head.uri.path()) {
            (&Method::POST, COSIGN_ROUTE) => false,
            (&Method::POST, APPROVALS_ROUTE) => true,
            _ => {
                return Err(Error::InvalidInput(format!(
                    "expected POST {COSIGN_ROUTE} or {APPROVALS_ROUTE}"
                )));
            }
        };
        let header = head.headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok());
        let credential = self.authenticate_caller(header, is_approver)?;
        let max_bytes = if is_approver { MAX_INLINE_BYTES } else { MAX_BODY_BYTES };
        let (body, _charge) =
            self.body_budget.read_body(body, max_bytes).await.map_err(|error| match error {
                // Clients repeat a request only after this code.
                BodyError::Overloaded(message) => Error::CosignerUnavailable(message),
                error => error.into(),
            })?;
        if !credential.covers_body(&body) {
            return Err(Error::Denied("the body differs from the hash in Authorization".into()));
        }
        if is_approver {
            let approvals =
                self.answer_approver(credential.public_key, decode_json(&body)?).await?;
            return Ok(build_json_response(StatusCode::OK, &approvals));
        }
        let (rules, is_short) = (self.rules.clone(), body.len() <= MAX_INLINE_BYTES);
        let assess = move || assess_request(&rules, credential.public_key, &body);
        let (message, assessment) = match is_short {
            true => assess(),
            false => tokio::task::spawn_blocking(assess).await.expect("it does not panic"),
        }?;
        self.ledger
            .commit_decision(move |ledger, now_ms| {
                ledger.authorize_transaction(&assessment, now_ms)
            })
            .await?;
        let (cosigner, signature) = (self.key.get_public_key(), self.key.sign_message(&message));
        let cosignature = format_cosignatures(&[Cosignature { cosigner, signature }]);
        Ok(build_json_response(StatusCode::OK, &CosignResponse { cosignature }))
    }

    fn authenticate_caller(&self, header: Option<&str>, is_approver: bool) -> Result<Credential> {
        let credential = header.and_then(Credential::parse_header).ok_or_else(|| {
            Error::Denied(
                "expected Authorization: Keymend-Cosigner PUBLIC_KEY.BODY_SHA256.SIGNATURE".into(),
            )
        })?;
        let (keys, field) = match is_approver {
            true => (&self.approver_keys, "approvers"),
            false => (&self.client_keys, "clients"),
        };
        match keys.get(&credential.public_key) {
            Some(key) if credential.is_signed_by(key) => Ok(credential),
            Some(_) => Err(Error::Denied("the signature in Authorization is invalid".into())),
            None => {
                let key = const_hex::encode(credential.public_key.0);
                Err(Error::Denied(format!("the key {key} is not in {field}")))
            }
        }
    }

    async fn answer_approver(
        &self,
        approver: PublicKey,
        request: ApprovalRequest,
    ) -> Result<Vec<Approval>> {
        check_expiry(request.expires_at_ms)?;
        let operation = request.operation;
        self.ledger
            .commit_decision(move |ledger, now_ms| {
                ledger.execute_approval_operation(approver, operation, now_ms)
            })
            .await
    }
}

fn prepare_keys<'a>(
    keys: impl IntoIterator<Item = &'a PublicKey>,
) -> anyhow::Result<BTreeMap<PublicKey, PreparedPublicKey>> {
    let prepare_key = |key: &PublicKey| {
        let prepared = PreparedPublicKey::new(key);
        Ok((
            *key,
            prepared
                .with_context(|| format!("{} is not a public key", const_hex::encode(key.0)))?,
        ))
    };
    keys.into_iter().map(prepare_key).collect()
}

/// Returns the message that the co-signature would cover, and what it would allow.
pub(crate) fn assess_request(
    rules: &Rules,
    client: PublicKey,
    body: &[u8],
) -> Result<(Vec<u8>, Assessment)> {
    let request: CosignRequest = decode_json(body)?;
    if request.batch.client != client {
        return Err(Error::Denied("batch.client differs from the key in Authorization".into()));
    }
    check_expiry(request.batch.expires_at_ms)?;
    let (keys, plan) = request.verify_plan()?;
    let assessment = rules.assess_plan(client, &keys, &plan).map_err(Error::Denied)?;
    Ok((request.batch.get_cosigned_message(), assessment))
}

fn check_expiry(expires_at_ms: u64) -> Result<()> {
    let now_ms = get_unix_time_ms();
    if (now_ms..=now_ms + MAX_EXPIRY_MS).contains(&expires_at_ms) {
        return Ok(());
    }
    Err(Error::InvalidInput(format!(
        "expires_at_ms {expires_at_ms} is not within {MAX_EXPIRY_MS} ms after the co-signer's time {now_ms}"
    )))
}

pub(crate) fn get_unix_time_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}
