//! Decoding of bodies and queries, with errors that name the field.

use std::collections::HashSet;
use std::fmt;

use keymend_types::api::RequestError;
use serde::de::{self, Deserialize, DeserializeOwned, Deserializer, MapAccess, SeqAccess, Visitor};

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

/// Decodes a JSON body whose type contains maps or `Value`s, and refuses a repeated field.
///
/// Unlike a struct, those would keep only the last value.
pub fn decode_free_form_json<T: DeserializeOwned>(body: &[u8]) -> Result<T, RequestError> {
    decode_json::<UniqueFields>(body)?;
    decode_json(body)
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

/// Any JSON value in which no object repeats a field.
struct UniqueFields;

impl<'de> Deserialize<'de> for UniqueFields {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(Self)
    }
}

impl<'de> Visitor<'de> for UniqueFields {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut fields: A) -> Result<Self, A::Error> {
        let mut names = HashSet::<String>::new();
        while let Some((name, Self)) = fields.next_entry()? {
            if let Some(name) = names.replace(name) {
                return Err(de::Error::custom(format_args!("duplicate field {name:?}")));
            }
        }
        Ok(self)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Self, A::Error> {
        while let Some(Self) = elements.next_element()? {}
        Ok(self)
    }

    fn visit_str<E>(self, _: &str) -> Result<Self, E> {
        Ok(self)
    }

    fn visit_u64<E>(self, _: u64) -> Result<Self, E> {
        Ok(self)
    }

    fn visit_i64<E>(self, _: i64) -> Result<Self, E> {
        Ok(self)
    }

    fn visit_f64<E>(self, _: f64) -> Result<Self, E> {
        Ok(self)
    }

    fn visit_bool<E>(self, _: bool) -> Result<Self, E> {
        Ok(self)
    }

    fn visit_unit<E>(self) -> Result<Self, E> {
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use serde_json::Value;

    use super::*;

    #[test]
    fn free_form_body_is_refused_only_if_one_object_repeats_a_field() {
        let body =
            r#"{"a": [{"a": 1}, {"a": -1.5}], "b": {"a": null, "b": true, "c": -1, "d": ""}}"#;
        let expected: Value = serde_json::from_str(body).unwrap();
        assert_eq!(decode_free_form_json::<Value>(body.as_bytes()).unwrap(), expected);
        let body = br#"{"list": [0, {"amount": 1, "\u0061mount": 5}]}"#;
        let message = decode_free_form_json::<Value>(body).unwrap_err().message;
        assert!(message.contains(r#"list[1]: duplicate field "amount""#), "{message}");
    }
}
