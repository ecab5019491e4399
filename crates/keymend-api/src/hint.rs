//! The header in which a signing request carries its [`AttemptHint`].

use keymend_types::NodeId;
use keymend_types::api::{AttemptHint, ErrorCode, RequestError};
use serde::{Deserialize, Serialize};

use crate::decode_query;

/// The name of the header. Its value has the form of a query string.
pub const HINT_HEADER: &str = "keymend-hint";

#[derive(Serialize, Deserialize)]
struct HintFields {
    age_ms: Option<u32>,
    remaining_ms: Option<u32>,
    failed_node: Option<u32>,
    second_failed_node: Option<u32>,
    speculative: Option<bool>,
    combined: Option<bool>,
}

/// Returns the value of [`HINT_HEADER`].
pub fn format_hint(hint: &AttemptHint) -> String {
    let [failed_node, second_failed_node] = hint.failed_nodes.map(|node_id| Some(node_id?.0));
    let fields = HintFields {
        age_ms: (hint.age_ms > 0).then_some(hint.age_ms),
        remaining_ms: hint.remaining_ms,
        failed_node,
        second_failed_node,
        speculative: hint.is_speculative.then_some(true),
        combined: hint.is_combined.then_some(true),
    };
    serde_urlencoded::to_string(fields).expect("the fields are numbers and booleans")
}

/// Parses the value of [`HINT_HEADER`]. Unknown fields are ignored, so later clients can add some.
pub fn parse_hint(value: &str) -> Result<AttemptHint, RequestError> {
    let fields: HintFields = decode_query(value).map_err(|error| {
        RequestError::new(
            ErrorCode::InvalidRequest,
            format!("header {HINT_HEADER}: {}", error.message),
        )
    })?;
    Ok(AttemptHint {
        age_ms: fields.age_ms.unwrap_or_default(),
        remaining_ms: fields.remaining_ms,
        failed_nodes: [fields.failed_node, fields.second_failed_node].map(|id| id.map(NodeId)),
        is_speculative: fields.speculative.unwrap_or_default(),
        is_combined: fields.combined.unwrap_or_default(),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn round_trips_and_names_an_invalid_field() {
        let text = "age_ms=40&remaining_ms=260&failed_node=3&second_failed_node=9&speculative=true&combined=true";
        assert_eq!(format_hint(&parse_hint(text).unwrap()), text);
        assert_eq!(parse_hint("later_field=1"), Ok(AttemptHint::default()));
        assert!(parse_hint("remaining_ms=soon").unwrap_err().message.contains("remaining_ms"));
    }
}
