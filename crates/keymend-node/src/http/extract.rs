//! Extractors whose rejections are JSON errors that name the field.

use axum::body::Bytes;
use axum::extract::{FromRequest, FromRequestParts, Path, Request};
use axum::http::StatusCode;
use axum::http::request::Parts;
use http_body_util::{BodyExt, LengthLimitError, Limited};
use keymend_api::{MAX_BODY_BYTES, decode_query};
use keymend_protocol::KeyId;
use serde::de::DeserializeOwned;
use utoipa::IntoParams;

use super::error::HttpError;

/// The `{key_id}` segment of the path.
#[derive(IntoParams)]
#[into_params(names("key_id"), parameter_in = Path)]
pub(super) struct PathKeyId(pub(super) KeyId);

impl<S: Send + Sync> FromRequestParts<S> for PathKeyId {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, HttpError> {
        let reject = |problem: &dyn std::fmt::Display| {
            HttpError::new(StatusCode::BAD_REQUEST, format!("key_id in the path: {problem}"))
        };
        let segment = Path::<String>::from_request_parts(parts, state).await;
        segment.map_err(|error| reject(&error))?.parse().map(Self).map_err(|error| reject(&error))
    }
}

/// The query string.
pub(super) struct Query<T>(pub(super) T);

impl<S: Sync, T: DeserializeOwned> FromRequestParts<S> for Query<T> {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, HttpError> {
        Ok(Self(decode_query(parts.uri.query().unwrap_or_default())?))
    }
}

/// The bytes of the JSON body, whatever its `Content-Type`.
pub(super) struct RawBody(pub(super) Bytes);

impl<S: Sync> FromRequest<S> for RawBody {
    type Rejection = HttpError;

    async fn from_request(request: Request, _: &S) -> Result<Self, HttpError> {
        // A derivation path in the query would otherwise be ignored, and another key would sign.
        if let Some(query) = request.uri().query().filter(|query| !query.is_empty()) {
            let query = keymend_api::quote_value(query);
            let message = format!("query {query} is not allowed; a POST takes its fields as JSON");
            return Err(HttpError::new(StatusCode::BAD_REQUEST, message));
        }
        match Limited::new(request.into_body(), MAX_BODY_BYTES).collect().await {
            Ok(body) => Ok(Self(body.to_bytes())),
            Err(error) if error.is::<LengthLimitError>() => Err(HttpError::new(
                StatusCode::PAYLOAD_TOO_LARGE,
                format!("the body exceeds the limit of {MAX_BODY_BYTES} bytes"),
            )),
            Err(error) => Err(HttpError::new(
                StatusCode::BAD_REQUEST,
                format!("cannot read the body: {error}"),
            )),
        }
    }
}
