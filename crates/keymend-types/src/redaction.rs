//! Removes what could be a secret from a rejected value, before an error message repeats it.

use crate::KeyId;

/// The shortest encoding of a 192-bit secret.
const MIN_SECRET_LENGTH: usize = 32;
const PEM_START: &str = "-----BEGIN";

/// Replaces each long run of hex, Base58 or Base64 characters in `text` by its length, and omits PEM.
///
/// A private key looks like a public key or a digest, so this hides those too. A key ID remains.
pub fn redact_secrets(text: &str) -> String {
    let (text, suffix) = match text.split_once(PEM_START) {
        Some((start, _)) => (start, "<PEM text>"),
        None => (text, ""),
    };
    let is_separator =
        |character: char| !character.is_ascii_alphanumeric() && !"+/=".contains(character);
    let mut result = String::new();
    for part in text.split_inclusive(is_separator) {
        let run = part.trim_end_matches(is_separator);
        if may_be_secret(run) {
            result += &format!("<{} characters>{}", run.len(), &part[run.len()..]);
        } else {
            result += part;
        }
    }
    result + suffix
}

fn may_be_secret(run: &str) -> bool {
    let has_class = |is_member: fn(&u8) -> bool| run.as_bytes().iter().any(is_member);
    let is_base64 = has_class(u8::is_ascii_uppercase) && has_class(u8::is_ascii_lowercase);
    let is_long = |part: &str| part.len() >= MIN_SECRET_LENGTH && !is_key_id(part);
    (is_base64 && is_long(run)) || run.split('/').any(is_long)
}

fn is_key_id(text: &str) -> bool {
    const_hex::decode_to_array(text).map(KeyId).is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hides_encoded_secrets_and_keeps_paths_and_key_ids() {
        let (hex, base64) = ("ab".repeat(32), "aB3/".repeat(10));
        for (text, expected) in [
            (format!("é{hex}é"), "é<64 characters>é"),
            (format!("keys/0x{hex}.key"), "<71 characters>.key"),
            (format!("a \"{base64}\""), "a \"<40 characters>\""),
            ("/etc/-----BEGIN PRIVATE KEY-----\nMC4=".into(), "/etc/<PEM text>"),
        ] {
            assert_eq!(redact_secrets(&text), expected);
        }
        for text in ["/var/lib/keymend/production/keys/client.key", &"ab".repeat(40), "m/0/1", ""] {
            assert_eq!(redact_secrets(text), text);
        }
    }
}
