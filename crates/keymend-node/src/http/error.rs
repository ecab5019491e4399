//! JSON responses, and the HTTP status of each error.

use axum::http::header::{CONTENT_TYPE, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, Method, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use keymend_api::{ErrorResponse, quote_value};
use keymend_protocol::api::{ErrorCode, RequestError};
use serde::Serialize;

/// Holds the response to one signing request without a reallocation.
const INITIAL_BODY_CAPACITY: usize = 1024;

/// The result of a handler.
pub(super) type JsonResult<T> = Result<Json<T>, HttpError>;

/// A JSON response body.
pub(super) struct Json<T>(pub(super) T);

impl<T: Serialize> IntoResponse for Json<T> {
    fn into_response(self) -> Response {
        let mut body = Vec::with_capacity(INITIAL_BODY_CAPACITY);
        serde_json::to_writer(&mut body, &self.0).expect("a response body has only string keys");
        ([(CONTENT_TYPE, HeaderValue::from_static("application/json"))], body).into_response()
    }
}

/// An error with its HTTP status.
pub(crate) struct HttpError {
    status: StatusCode,
    error: RequestError,
}

impl HttpError {
    /// Returns an `invalid_request` error with `status`.
    pub(super) fn new(status: StatusCode, message: String) -> Self {
        Self { status, error: RequestError::new(ErrorCode::InvalidRequest, message) }
    }
}

impl From<RequestError> for HttpError {
    fn from(error: RequestError) -> Self {
        let status = match error.code {
            ErrorCode::InvalidRequest => StatusCode::BAD_REQUEST,
            ErrorCode::Unauthenticated | ErrorCode::InvalidExpiry => StatusCode::UNAUTHORIZED,
            ErrorCode::PermissionDenied
            | ErrorCode::KeyDisabled
            | ErrorCode::Frozen
            | ErrorCode::CosignatureRequired => StatusCode::FORBIDDEN,
            ErrorCode::KeyNotFound => StatusCode::NOT_FOUND,
            ErrorCode::CreationConflict
            | ErrorCode::VersionConflict
            | ErrorCode::KeyUnrecoverable => StatusCode::CONFLICT,
            ErrorCode::Overloaded => StatusCode::TOO_MANY_REQUESTS,
            ErrorCode::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
            ErrorCode::Unknown => StatusCode::BAD_GATEWAY,
        };
        Self { status, error }
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        let challenge =
            (self.status == StatusCode::UNAUTHORIZED).then_some([(WWW_AUTHENTICATE, "Keymend")]);
        (self.status, challenge, Json(ErrorResponse { error: self.error.into() })).into_response()
    }
}

pub(super) async fn reject_route(uri: Uri) -> HttpError {
    let message = format!("path {} is not a route of this API", quote_value(uri.path()));
    HttpError::new(StatusCode::NOT_FOUND, message)
}

pub(super) async fn reject_method(method: Method, uri: Uri) -> HttpError {
    let (method, path) = (quote_value(method.as_str()), quote_value(uri.path()));
    let message = format!("method {method} is not allowed for path {path}");
    HttpError::new(StatusCode::METHOD_NOT_ALLOWED, message)
}
