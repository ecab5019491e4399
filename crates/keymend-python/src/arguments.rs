//! Validates arguments. Every failure is an `InvalidInputError` that names the argument.

use std::fmt::Display;
use std::str::FromStr;

use bytes::Bytes;
use keymend_api::{parse_derivation_path, validate_sign_arguments};
use keymend_client::{Payload, RequestId, SignArguments, Tweak};
use pyo3::intern;
use pyo3::prelude::*;
use pyo3::pybacked::{PyBackedBytes, PyBackedStr};

use crate::error::reject_input;

/// A `keymend.SignRequest`.
pub(crate) struct SignRequest {
    request_id: Option<RequestId>,
    arguments: SignArguments,
}

impl SignRequest {
    pub(crate) fn from_object(request: &Bound<PyAny>) -> PyResult<Self> {
        let py = request.py();
        let get_field = |name| {
            request
                .getattr(name)
                .map_err(|error| reject_input(format_args!("expected a SignRequest: {error}")))
        };
        let get_option =
            |name| get_field(name).map(|value| Some(value).filter(|value| !value.is_none()));
        let payload =
            match (get_option(intern!(py, "message"))?, get_option(intern!(py, "digest"))?) {
                (Some(message), None) => {
                    Payload::Message(Bytes::copy_from_slice(&extract_bytes("message", &message)?))
                }
                (None, Some(digest)) => Payload::Digest(extract_array("digest", &digest)?),
                _ => return Err(reject_input("exactly one of message and digest must be set")),
            };
        let arguments = SignArguments {
            key_id: parse_text("key_id", &get_field(intern!(py, "key_id"))?)?,
            payload,
            derivation_path: extract_path(&get_field(intern!(py, "derivation_path"))?)?,
            tweak: extract_tweak(&get_field(intern!(py, "tweak"))?)?,
        };
        validate_sign_arguments(&arguments).map_err(|error| reject_input(error.message))?;
        let request_id = get_option(intern!(py, "request_id"))?;
        Ok(Self {
            request_id: request_id.map(|text| parse_text("request_id", &text)).transpose()?,
            arguments,
        })
    }

    /// Draws the request ID, unless the caller has set one. Only a client's own threads may call this,
    /// because a `fork` copies the generator of a Python thread.
    pub(crate) fn assign_id(self) -> (RequestId, SignArguments) {
        (self.request_id.unwrap_or_else(|| RequestId(rand::random())), self.arguments)
    }
}

pub(crate) fn extract_path(value: &Bound<PyAny>) -> PyResult<Vec<u32>> {
    parse_derivation_path(&extract_text("derivation_path", value)?)
        .map_err(|error| reject_input(error.message))
}

pub(crate) fn extract_tweak(value: &Bound<PyAny>) -> PyResult<Tweak> {
    if value.is_none() {
        return Ok(Tweak::None);
    }
    match value.getattr(intern!(value.py(), "merkle_root")) {
        Ok(root) if root.is_none() => Ok(Tweak::TaprootKeyPath),
        Ok(root) => extract_array("merkle_root", &root).map(Tweak::TaprootMerkleRoot),
        Err(_) => Err(reject_type("tweak", value, "Taproot or None")),
    }
}

pub(crate) fn parse_text<T: FromStr<Err: Display>>(
    name: &str,
    value: &Bound<PyAny>,
) -> PyResult<T> {
    extract_text(name, value)?
        .parse()
        .map_err(|error| reject_input(format_args!("{name}: {error}")))
}

pub(crate) fn extract_array<const N: usize>(name: &str, value: &Bound<PyAny>) -> PyResult<[u8; N]> {
    let bytes = extract_bytes(name, value)?;
    (*bytes)
        .try_into()
        .map_err(|_| reject_input(format_args!("{name} has {} bytes; expected {N}", bytes.len())))
}

pub(crate) fn extract_text(name: &str, value: &Bound<PyAny>) -> PyResult<PyBackedStr> {
    value.extract().map_err(|_| reject_type(name, value, "str"))
}

pub(crate) fn extract_bytes(name: &str, value: &Bound<PyAny>) -> PyResult<PyBackedBytes> {
    value.extract().map_err(|_| reject_type(name, value, "bytes"))
}

fn reject_type(name: &str, value: &Bound<PyAny>, expected: &str) -> PyErr {
    match value.get_type().name() {
        Ok(actual) => reject_input(format_args!("{name} has type {actual}; expected {expected}")),
        Err(error) => error,
    }
}
