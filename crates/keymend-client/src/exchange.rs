//! Conversion between signed requests and HTTP messages.

use http::header::AUTHORIZATION;
use http::uri::PathAndQuery;
use http::{HeaderName, HeaderValue};
use keymend_api::{
    BatchBody, BatchResults, COSIGNATURE_HEADER, CreateKeyBody, ErrorResponse, HINT_HEADER,
    InspectionPageBody, ItemBody, KeyBody, KeyPageBody, Outcome, RefreshKeyBody, ResponseBody,
    SignBody, SignatureBody, TransferBody, TransferOutputBody, UNDETERMINED_HEADER,
    format_authorization, format_cosignatures, format_hint, format_target,
};
use keymend_types::api::{AttemptHint, Operation, Request, Response};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::connection::{HttpRequest, HttpResponse};
use crate::{Error, Result};

/// Encodes `requests`, which share one operation and one signature. Reads are never batched.
pub(crate) fn encode_requests(requests: &[Request], hint: &AttemptHint) -> HttpRequest {
    let first = &requests[0];
    let mut request = match first.item.operation {
        Operation::Sign(_) => encode_batch::<SignBody>("/v1/sign", requests),
        Operation::CreateKey { .. } | Operation::CreateNamedKey { .. } => {
            encode_batch::<CreateKeyBody>("/v1/create", requests)
        }
        Operation::RefreshKey(_) => encode_batch::<RefreshKeyBody>("/v1/refresh", requests),
        Operation::ImportKey(_) => encode_batch::<TransferBody>("/v1/import", requests),
        Operation::Transfer { .. } => encode_batch::<TransferBody>("/v1/transfer", requests),
        _ => {
            let target = format_target(&first.item).expect("every other operation is a GET");
            let target = PathAndQuery::try_from(target).expect("the query is percent-encoded");
            let header = (HeaderName::from_static(UNDETERMINED_HEADER), HeaderValue::from(1));
            let is_listing = matches!(first.item.operation, Operation::ListKeys { .. });
            HttpRequest {
                target,
                headers: Vec::from_iter(is_listing.then_some(header)),
                body: None,
            }
        }
    };
    let hint = (*hint != AttemptHint::default() && !first.item.operation.is_key_read())
        .then(|| (HeaderName::from_static(HINT_HEADER), format_hint(hint)));
    let cosignatures = (!first.cosignatures.is_empty()).then(|| {
        (HeaderName::from_static(COSIGNATURE_HEADER), format_cosignatures(&first.cosignatures))
    });
    let authorization = (AUTHORIZATION, format_authorization(&first.authorization));
    for (name, text) in [authorization].into_iter().chain(hint).chain(cosignatures) {
        let mut value = HeaderValue::try_from(text).expect("the header is ASCII");
        // A value that never repeats would only evict others from the HPACK table.
        value.set_sensitive(true);
        request.headers.push((name, value));
    }
    request
}

fn encode_batch<T: ItemBody + Serialize>(path: &'static str, requests: &[Request]) -> HttpRequest {
    let batch = BatchBody { items: requests.iter().filter_map(T::from_request).collect() };
    encode_post(path, &batch)
}

/// Returns a `POST` of `body` to `path` without authorization.
pub(crate) fn encode_post(path: &'static str, body: &impl Serialize) -> HttpRequest {
    let mut bytes = Vec::with_capacity(1024);
    serde_json::to_writer(&mut bytes, body).expect("a request body has only string keys");
    HttpRequest { body: Some(bytes.into()), ..HttpRequest::from_path(path) }
}

/// Decodes one unverified result for each of `requests`.
pub(crate) fn decode_results(
    requests: &[Request],
    response: &HttpResponse,
) -> Result<Vec<Result<Response>>> {
    let results = match requests[0].item.operation {
        Operation::Sign(_) => decode_batch::<SignatureBody>(response)?,
        Operation::Transfer { .. } => decode_batch::<TransferOutputBody>(response)?,
        Operation::CreateKey { .. }
        | Operation::CreateNamedKey { .. }
        | Operation::RefreshKey(_)
        | Operation::ImportKey(_) => decode_batch::<KeyBody>(response)?,
        Operation::GetKey(_) | Operation::GetNamedKey { .. } => {
            vec![convert_body(decode_response::<KeyBody>(response)?)]
        }
        Operation::ListKeys { .. } => vec![convert_body(decode_response::<KeyPageBody>(response)?)],
        Operation::InspectKeys { .. } => {
            vec![convert_body(decode_response::<InspectionPageBody>(response)?)]
        }
    };
    if results.len() != requests.len() {
        let (result_count, item_count) = (results.len(), requests.len());
        return Err(Error::InvalidResponse(format!(
            "{result_count} results for {item_count} items"
        )));
    }
    Ok(results)
}

fn decode_batch<T: ResponseBody + DeserializeOwned>(
    response: &HttpResponse,
) -> Result<Vec<Result<Response>>> {
    let convert_outcome = |outcome| match outcome {
        Outcome::Result(body) => convert_body::<T>(body),
        Outcome::Error(error) => Err(Error::Refused(error.into())),
    };
    Ok(decode_response::<BatchResults<T>>(response)?
        .results
        .into_iter()
        .map(convert_outcome)
        .collect())
}

fn convert_body<T: ResponseBody>(body: T) -> Result<Response> {
    body.into_response().map_err(Error::from_invalid_response)
}

/// Decodes the body of a successful response, or returns the node's refusal.
pub(crate) fn decode_response<T: DeserializeOwned>(response: &HttpResponse) -> Result<T> {
    check_status(response)?;
    serde_json::from_slice(response.body()).map_err(Error::from_invalid_response)
}

/// Returns the node's refusal unless `response` is successful.
pub(crate) fn check_status(response: &HttpResponse) -> Result<()> {
    if response.status().is_success() {
        return Ok(());
    }
    match serde_json::from_slice::<ErrorResponse>(response.body()) {
        Ok(body) => Err(Error::Refused(body.error.into())),
        Err(_) => Err(Error::InvalidResponse(format!("HTTP status {}", response.status()))),
    }
}
