//! Decoding of bodies and queries, with errors that name the field.

use keymend_types::api::RequestError;
use serde::de::DeserializeOwned;

use crate::text::reject;

/// Bounds a message that repeats a field name or a value of the request.
const MAX_MESSAGE_CHARACTERS: usize = 500;

/// Decodes a JSON body.
pub fn decode_json<T: DeserializeOwned>(body: &[u8]) -> Result<T, RequestError> {
    let body = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    // Tracking the path allocates for each field, so only a failed body is decoded with it.
    serde_json::from_slice(body).map_err(|error| {
        let mut deserializer = serde_json::Deserializer::from_slice(body);
        match serde_path_to_error::deserialize::<_, T>(&mut deserializer) {
            Err(located) => describe_error("body", &located),
            Ok(_) => describe_error("body", &error),
        }
    })
}

/// Decodes a query string.
pub fn decode_query<T: DeserializeOwned>(query: &str) -> Result<T, RequestError> {
    let pairs = form_urlencoded::parse(query.as_bytes());
    serde_path_to_error::deserialize(serde_urlencoded::Deserializer::new(pairs))
        .map_err(|error| describe_error("query", &error))
}

fn describe_error(part: &str, error: &dyn std::error::Error) -> RequestError {
    let message = format!("invalid {part}: {error}");
    reject(message.chars().take(MAX_MESSAGE_CHARACTERS).collect::<String>())
}
