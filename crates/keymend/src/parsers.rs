//! Parsers of argument and column values.

use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use keymend_crypto::identity::PublicKey;
use keymend_protocol::encoding::parse_hex_array;
use keymend_protocol::{NodeId, RequestId};
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;

const MAX_DURATION: Duration = Duration::from_secs(3650 * 24 * 3600);
const MAX_LABEL_LENGTH: usize = 64;

/// Parses a positive node ID.
pub fn parse_node_id(text: &str) -> Result<NodeId> {
    let node_id = text.trim().parse().ok().filter(|node_id| *node_id > 0);
    node_id
        .map(NodeId)
        .ok_or_else(|| anyhow!("expected a node ID from 1 to {}, got {text:?}", u32::MAX))
}

/// Parses the public key of an operator, a node or a client, and checks that it is a curve point.
pub fn parse_public_key(text: &str) -> Result<PublicKey> {
    let public_key = PublicKey(parse_hex_array(text)?);
    keymend_crypto::identity::PreparedPublicKey::new(&public_key)
        .map_err(|_| anyhow!("{text:?} is not a valid Ed25519 public key"))?;
    Ok(public_key)
}

/// Parses a duration such as `500ms` or `7d`. A number without a unit is in seconds.
pub fn parse_duration(text: &str) -> Result<Duration> {
    let duration = match text.parse() {
        Ok(seconds) => Duration::try_from_secs_f64(seconds)?,
        Err(_) => humantime::parse_duration(text)?,
    };
    ensure!(
        !duration.is_zero() && duration <= MAX_DURATION,
        "expected more than 0 s and at most 3650 days"
    );
    Ok(duration)
}

/// Parses a duration with a unit. A bare number could be meant as days, and would be read as seconds.
pub fn parse_period(text: &str) -> Result<Duration> {
    ensure!(text.trim().parse::<f64>().is_err(), "expected a unit, as in 30d");
    parse_duration(text)
}

/// Parses a date or an RFC 3339 time, by default in UTC, and returns its Unix time in milliseconds.
pub fn parse_time(text: &str) -> Result<u64> {
    let parse_with = |suffix| OffsetDateTime::parse(&format!("{text}{suffix}"), &Rfc3339).ok();
    // The library takes any character after the date for the separator.
    let has_valid_separator = matches!(text.as_bytes().get(10), None | Some(b'T' | b't' | b' '));
    let time =
        ["", "Z", "T00:00:00Z"].into_iter().find_map(parse_with).filter(|_| has_valid_separator);
    time.and_then(|time| u64::try_from(time.unix_timestamp_nanos() / 1_000_000).ok()).ok_or_else(
        || anyhow!("expected UTC, as in 2027-01-31 or 2027-01-31T12:00:00Z, or an offset such as +02:00"),
    )
}

/// Parses 32 hex digits, which may have the hyphens of a UUID.
pub fn parse_request_id(text: &str) -> Result<RequestId> {
    Ok(RequestId(parse_hex_array(&text.replace('-', ""))?))
}

/// Parses a number of operations per second.
pub fn parse_rate(text: &str) -> Result<f64> {
    let rate = text.parse()?;
    ensure!((0.01..=1e7).contains(&rate), "expected a rate from 0.01 to 10000000 per second");
    Ok(rate)
}

/// Parses the `host:port` that others dial.
pub fn parse_address(text: &str) -> Result<String> {
    let address = text.trim().to_ascii_lowercase();
    let is_host_name = |host: &str| {
        // The resolver would read 127.0.1.010 as 127.0.1.8, and 127.3.7 as 127.3.0.7.
        let is_number = |label: &str| match label.strip_prefix("0x") {
            Some(digits) => digits.bytes().all(|byte| byte.is_ascii_hexdigit()),
            None => label.bytes().all(|byte| byte.is_ascii_digit()),
        };
        !host.split('.').all(is_number)
            && host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte))
    };
    let is_valid = match address.parse::<std::net::SocketAddr>() {
        Ok(address) => !address.ip().is_unspecified() && address.port() > 0,
        Err(_) => address.rsplit_once(':').is_some_and(|(host, port)| {
            is_host_name(host) && port.parse::<std::num::NonZeroU16>().is_ok()
        }),
    };
    ensure!(is_valid, "expected a host:port that other machines can dial, got {text:?}");
    Ok(address)
}

/// Parses the name of a zone or a client, in lowercase: `EU-1` and `eu-1` must be one zone.
pub fn parse_label(text: &str) -> Result<String> {
    let label = text.split_whitespace().collect::<Vec<_>>().join(" ").to_lowercase();
    ensure!(
        (1..=MAX_LABEL_LENGTH).contains(&label.chars().count())
            && label
                .chars()
                .all(|character| character.is_alphanumeric() || " -_./:@".contains(character)),
        "expected 1 to {MAX_LABEL_LENGTH} letters, digits, spaces or characters of \"-_./:@\", got {text:?}"
    );
    Ok(label)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_only_addresses_that_can_be_dialed() {
        assert_eq!(parse_address(" Node-1.Example.com:7400 ").unwrap(), "node-1.example.com:7400");
        assert_eq!(parse_address("[::1]:1").unwrap(), "[::1]:1");
        for text in [
            "0.0.0.0:7400",
            "[::]:1",
            "host",
            "host:0",
            "host:70000",
            "https://host:1",
            ":1",
            "::1:1",
            "127.000.001.010:1",
            "10.0.2.777:1",
            "127.3.7:1",
            "0x7f.1:1",
        ] {
            assert!(parse_address(text).is_err(), "{text}");
        }
    }

    #[test]
    fn bounds_durations_and_rates() {
        assert_eq!(parse_duration("1.5").unwrap(), parse_duration("1500ms").unwrap());
        for text in ["0", "-1", "NaN", "1e30", "4000d", "soon"] {
            assert!(parse_duration(text).is_err() && parse_rate(text).is_err(), "{text}");
        }
    }

    #[test]
    fn time_applies_its_offset_and_refuses_any_other_suffix() {
        for (text, expected_ms) in [
            ("1970-01-02", Some(86_400_000)),
            ("1970-01-02 00:00:01", Some(86_401_000)),
            ("1970-01-02T00:00:00.551Z", Some(86_400_551)),
            ("1970-01-02T02:00:00.551234+02:00", Some(86_400_551)),
            ("1970-01-01T19:00:00-05:00", Some(86_400_000)),
            ("1970-01-02T02:00:00.551+0200", None),
            ("1970-01-02T02:00:00.5+", None),
            ("1970-01-02+02:00:00", None),
            ("1969-12-31", None),
        ] {
            assert_eq!(parse_time(text).ok(), expected_ms, "{text}");
        }
    }
}
