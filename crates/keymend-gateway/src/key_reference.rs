//! The `KeyId` parameter.

use std::fmt;
use std::str::FromStr;

use keymend_api::{format_derivation_path, parse_derivation_path, quote_value};
use keymend_client::KeyId;

use crate::error::{Exception, KmsError, Result};

/// The account of every ARN. A key ID is unique without one.
pub(crate) const ACCOUNT_ID: &str = "000000000000";
const MAX_LENGTH: usize = 2048;

/// A key ID, optionally followed by a derivation path such as `/m/0/1`.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct KeyReference {
    pub(crate) key_id: KeyId,
    pub(crate) derivation_path: Vec<u32>,
}

impl KeyReference {
    pub(crate) fn format_arn(&self, region: &str) -> String {
        format!("arn:aws:kms:{region}:{ACCOUNT_ID}:key/{self}")
    }
}

/// Returns the key name in `text`, if that is an alias or the ARN of one.
pub(crate) fn find_alias(text: &str) -> Option<&str> {
    match text.trim().splitn(6, ':').collect::<Vec<_>>()[..] {
        ["arn", _, "kms", _, _, resource] => resource.strip_prefix("alias/"),
        _ => text.trim().strip_prefix("alias/"),
    }
}

impl From<KeyId> for KeyReference {
    fn from(key_id: KeyId) -> Self {
        Self { key_id, derivation_path: Vec::new() }
    }
}

impl fmt::Display for KeyReference {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.derivation_path.as_slice() {
            [] => write!(formatter, "{}", self.key_id),
            path => write!(formatter, "{}/{}", self.key_id, format_derivation_path(path)),
        }
    }
}

impl FromStr for KeyReference {
    type Err = KmsError;

    /// Also accepts an ARN with any partition, region and account.
    fn from_str(text: &str) -> Result<Self> {
        let reject = |exception: Exception, problem: &str| {
            exception.with_message(format!("KeyId {}: {problem}", quote_value(text)))
        };
        if !(1..=MAX_LENGTH).contains(&text.len()) {
            let problem = format!("expected 1 to {MAX_LENGTH} characters");
            return Err(reject(Exception::Validation, &problem));
        }
        let resource = match text.trim().splitn(6, ':').collect::<Vec<_>>()[..] {
            ["arn", _, "kms", _, _, resource] if resource.starts_with("alias/") => resource,
            ["arn", _, "kms", _, _, resource] if resource.starts_with("key/") => &resource[4..],
            [resource] => resource,
            _ => {
                let problem = "expected arn:aws:kms:REGION:ACCOUNT:key/KEY_ID";
                return Err(reject(Exception::InvalidArn, problem));
            }
        };
        let (key_id, path) = resource.split_once('/').unwrap_or((resource, "m"));
        let key_id = key_id
            .parse()
            .map_err(|_| reject(Exception::NotFound, "expected 80 hex digits, or alias/NAME"))?;
        // An unset variable in `KEY_ID/$PATH` must not select the root key.
        if path.is_empty() || path.ends_with('/') {
            return Err(reject(Exception::Validation, "the derivation path is incomplete"));
        }
        let derivation_path = parse_derivation_path(path)
            .map_err(|error| reject(Exception::Validation, &error.message))?;
        Ok(Self { key_id, derivation_path })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_reference(template: &str) -> Result<KeyReference, Exception> {
        template.replace("ID", &"aB".repeat(40)).parse().map_err(|error: KmsError| error.exception)
    }

    #[test]
    fn parses_key_ids_and_arns() {
        for (template, path) in [
            ("ID", vec![]),
            ("0xID\r\n", vec![]),
            ("ID/m", vec![]),
            ("ID/m/0/7", vec![0, 7]),
            ("arn:aws-cn:kms:cn-north-1:123456789012:key/ID/m/5", vec![5]),
        ] {
            let expected = KeyReference { key_id: KeyId([0xab; 40]), derivation_path: path };
            assert_eq!(parse_reference(&expected.format_arn("region")).as_ref(), Ok(&expected));
            assert_eq!(parse_reference(template), Ok(expected));
        }
    }

    #[test]
    fn refuses_other_references() {
        for (template, expected) in [
            ("", Exception::Validation),
            ("ID/", Exception::Validation),
            ("ID/m/", Exception::Validation),
            ("ID/m/44'/0", Exception::Validation),
            ("ID/m/2147483648", Exception::Validation),
            ("ID00", Exception::NotFound),
            ("alias/ID", Exception::NotFound),
            ("arn:aws:kms:r:1:alias/ID", Exception::NotFound),
            ("arn:aws:kms:r:1:ID", Exception::InvalidArn),
            ("arn:aws:s3:r:1:key/ID", Exception::InvalidArn),
        ] {
            assert_eq!(parse_reference(template), Err(expected), "{template}");
        }
    }
}
