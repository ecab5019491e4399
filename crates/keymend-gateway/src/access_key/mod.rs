//! Authentication with AWS Signature Version 4.

use std::time::{Duration, SystemTime};

use aws_credential_types::Credentials;
use aws_sigv4::http_request::{SignableBody, SignableRequest, SigningSettings, sign};
use aws_sigv4::sign::v4::SigningParams;
use http::HeaderMap;
use http::header::AUTHORIZATION;
use keymend_api::quote_value;
use subtle::ConstantTimeEq;
use time::OffsetDateTime;
use time::format_description::well_known::Iso8601;

use crate::error::{Exception, KmsError, Result};

/// The header that selects the operation.
pub(crate) const TARGET_HEADER: &str = "x-amz-target";
const DATE_HEADER: &str = "x-amz-date";
/// Without `x-amz-target`, the signature of one operation would authorize another.
const REQUIRED_HEADERS: [&str; 3] = ["host", DATE_HEADER, TARGET_HEADER];
const MAX_CLOCK_SKEW: Duration = Duration::from_secs(300);
/// One captured request permits an offline search for the secret.
const MIN_SECRET_LENGTH: usize = 32;

/// The credentials that callers share with the gateway. The secret is zeroized and redacted.
#[derive(Clone, Debug)]
pub struct AccessKey(Credentials);

/// Why credentials are unusable.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum AccessKeyError {
    #[error("access key ID {0:?} must consist of ASCII letters, digits, `-` and `_`")]
    MalformedId(String),
    #[error("the secret must be one line of at least {MIN_SECRET_LENGTH} visible ASCII characters")]
    MalformedSecret,
}

/// Returns `text` without a byte order mark and surrounding whitespace, if it is long enough.
pub(crate) fn parse_secret(text: &str) -> Result<&str, AccessKeyError> {
    let secret = text.trim_start_matches('\u{feff}').trim();
    if secret.len() < MIN_SECRET_LENGTH || !secret.bytes().all(|byte| byte.is_ascii_graphic()) {
        return Err(AccessKeyError::MalformedSecret);
    }
    Ok(secret)
}

/// The fields of an `Authorization` header.
struct Authorization<'a> {
    access_key_id: &'a str,
    region: &'a str,
    signed_headers: &'a str,
    signature: &'a str,
}

impl AccessKey {
    /// Checks the credentials. A byte order mark and whitespace around `secret` are ignored.
    pub fn new(access_key_id: &str, secret: &str) -> Result<Self, AccessKeyError> {
        if !is_identifier(access_key_id) {
            return Err(AccessKeyError::MalformedId(access_key_id.into()));
        }
        Ok(Self(Credentials::new(access_key_id, parse_secret(secret)?, None, None, "keymend")))
    }

    /// Returns the signature of `POST /` to KMS in `region`, with exactly these headers and body.
    pub fn compute_signature<'a>(
        &self,
        region: &str,
        signed_at: SystemTime,
        headers: impl Iterator<Item = (&'a str, &'a str)>,
        body: &'a [u8],
    ) -> Option<String> {
        let mut settings = SigningSettings::default();
        settings.excluded_headers = None;
        let identity = self.0.clone().into();
        let parameters = SigningParams::builder().identity(&identity).region(region).name("kms");
        let parameters = parameters.time(signed_at).settings(settings).build().ok()?;
        let request = SignableRequest::new("POST", "/", headers, SignableBody::Bytes(body)).ok()?;
        Some(sign(request, &parameters.into()).ok()?.into_parts().1)
    }

    /// Verifies the signature of a `POST /`, and returns the region that it names.
    pub(crate) fn verify_request<'a>(
        &self,
        headers: &'a HeaderMap,
        body: &[u8],
        now: SystemTime,
    ) -> Result<&'a str> {
        let Authorization { access_key_id, region, signed_headers, signature } =
            Authorization::from_headers(headers)?;
        if access_key_id != self.0.access_key_id() {
            let message = format!("access key ID {} is unknown", quote_value(access_key_id));
            return Err(Exception::UnrecognizedClient.with_message(message));
        }
        let headers_to_sign = select_headers(headers, signed_headers)?;
        let signed_at = check_date(headers, now)?;
        let expected = self.compute_signature(region, signed_at, headers_to_sign.into_iter(), body);
        if !expected.is_some_and(|expected| expected.as_bytes().ct_eq(signature.as_bytes()).into())
        {
            let message = "the signature does not match; check the secret access key";
            return Err(Exception::InvalidSignature.with_message(message));
        }
        Ok(region)
    }
}

impl<'a> Authorization<'a> {
    fn from_headers(headers: &'a HeaderMap) -> Result<Self> {
        let header = headers.get(AUTHORIZATION).ok_or_else(|| {
            Exception::MissingAuthenticationToken.with_message("header Authorization is missing")
        })?;
        header.to_str().ok().and_then(Self::parse_header).ok_or_else(|| {
            Exception::IncompleteSignature.with_message(
                "header Authorization must be `AWS4-HMAC-SHA256 \
                 Credential=ID/DATE/REGION/kms/aws4_request, SignedHeaders=..., Signature=...`",
            )
        })
    }

    fn parse_header(header: &'a str) -> Option<Self> {
        let fields = header.strip_prefix("AWS4-HMAC-SHA256 ")?;
        let find_field = |name| fields.split(',').find_map(|field| field.trim().strip_prefix(name));
        // The scope's date is recomputed from `x-amz-date`, so another date fails the comparison.
        let scope: Vec<_> = find_field("Credential=")?.split('/').collect();
        let [access_key_id, _, region, "kms", "aws4_request"] = scope[..] else { return None };
        is_identifier(region).then_some(Self {
            access_key_id,
            region,
            signed_headers: find_field("SignedHeaders=")?,
            signature: find_field("Signature=")?,
        })
    }
}

/// Returns every value of the headers that `signed_headers` names. Each AWS SDK signs another set.
fn select_headers<'a>(
    headers: &'a HeaderMap,
    signed_headers: &str,
) -> Result<Vec<(&'a str, &'a str)>> {
    let is_signed = |name: &str| signed_headers.split(';').any(|signed| signed == name);
    let reject = |name: &str, problem| {
        Exception::IncompleteSignature.with_message(format!("header {name} {problem}"))
    };
    for name in REQUIRED_HEADERS {
        if !is_signed(name) || headers.get_all(name).iter().count() != 1 {
            return Err(reject(name, "must occur once and be in SignedHeaders"));
        }
    }
    let selected = headers.iter().filter(|(name, _)| is_signed(name.as_str()));
    selected
        .map(|(name, value)| {
            let value = value.to_str().map_err(|_| reject(name.as_str(), "is not ASCII"))?;
            Ok::<_, KmsError>((name.as_str(), value))
        })
        .collect()
}

/// Returns the time in `x-amz-date`, if it is near `now`.
fn check_date(headers: &HeaderMap, now: SystemTime) -> Result<SystemTime> {
    let text = headers.get(DATE_HEADER).and_then(|value| value.to_str().ok()).unwrap_or_default();
    let date = OffsetDateTime::parse(text, &Iso8601::DEFAULT).map_err(|_| {
        let message = format!("{DATE_HEADER} {} is not YYYYMMDDTHHMMSSZ", quote_value(text));
        Exception::IncompleteSignature.with_message(message)
    })?;
    let skew = (date - now).unsigned_abs();
    if skew > MAX_CLOCK_SKEW {
        return Err(Exception::InvalidSignature.with_message(format!(
            "Signature expired: {DATE_HEADER} {text} differs from the gateway's clock by {} s; \
             the limit is {} s",
            skew.as_secs(),
            MAX_CLOCK_SKEW.as_secs()
        )));
    }
    Ok(date.into())
}

fn is_identifier(text: &str) -> bool {
    (1..=128).contains(&text.len())
        && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
}

#[cfg(test)]
mod tests;
