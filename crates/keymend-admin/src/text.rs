//! The formatting of values in messages.

use std::error::Error;
use std::fmt::Display;
use std::iter::successors;
use std::time::{Duration, UNIX_EPOCH};

use serde::Serialize;

/// The most elements that a list in a message names.
const MAX_LISTED_COUNT: usize = 20;

/// The last millisecond of the year 9999.
const MAX_TIMESTAMP_MS: u64 = 253_402_300_799_999;

/// Joins the first `items` with commas, and counts the rest.
pub fn format_list(items: impl IntoIterator<Item = impl Display>) -> String {
    let mut items = items.into_iter().fuse();
    let listed: Vec<_> =
        items.by_ref().take(MAX_LISTED_COUNT).map(|item| item.to_string()).collect();
    match items.count() {
        _ if listed.is_empty() => "none".into(),
        0 => listed.join(", "),
        remaining_count => format!("{} and {remaining_count} more", listed.join(", ")),
    }
}

/// Returns the name that JSON gives to a variant without fields.
pub fn format_variant(value: impl Serialize) -> String {
    serde_json::to_string(&value).unwrap_or_default().replace('"', "")
}

/// Joins `error` and its sources with colons.
pub(crate) fn format_error(error: &(dyn Error + 'static)) -> String {
    let causes = successors(Some(error), |error| (*error).source());
    causes.map(ToString::to_string).collect::<Vec<_>>().join(": ")
}

/// Formats milliseconds since the Unix epoch as RFC 3339.
pub fn format_timestamp(unix_time_ms: u64) -> String {
    humantime::format_rfc3339_seconds(
        UNIX_EPOCH + Duration::from_millis(unix_time_ms.min(MAX_TIMESTAMP_MS)),
    )
    .to_string()
}
