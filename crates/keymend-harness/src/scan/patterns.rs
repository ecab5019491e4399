//! Searches bytes for many 32-byte secrets at once, in raw, hex, base64 and decimal form.

use std::collections::HashMap;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;

use crate::algebra::ScalarBytes;

/// More than the longest text form of a secret. Consecutive chunks of a source overlap by this much.
pub const MAX_FORM_BYTES: usize = 1024;
const FILTER_BITS_PER_PATTERN: usize = 64;

/// A set of patterns, each with a value.
pub struct PatternSet<T> {
    patterns: HashMap<ScalarBytes, T>,
    /// One bit for the first 8 bytes of each pattern, which rejects nearly all offsets.
    filter: Vec<u64>,
}

impl<T: Copy> PatternSet<T> {
    /// Includes each pattern in both byte orders.
    pub fn new(values: impl IntoIterator<Item = (ScalarBytes, T)>) -> Self {
        let add_reversed =
            |(bytes, value): (ScalarBytes, T)| [(bytes, value), (reverse_bytes(bytes), value)];
        let patterns: HashMap<_, _> = values.into_iter().flat_map(add_reversed).collect();
        let mut filter =
            vec![0; (patterns.len() * FILTER_BITS_PER_PATTERN / 64).next_power_of_two()];
        for pattern in patterns.keys() {
            let (word, mask) = locate_bit(pattern, filter.len());
            filter[word] |= mask;
        }
        Self { patterns, filter }
    }

    /// Passes the value and the name of the form of each occurrence in `bytes` to `handle_match`.
    pub fn search_bytes(&self, bytes: &[u8], mut handle_match: impl FnMut(T, &'static str)) {
        self.search_raw(bytes, "raw", &mut handle_match);
        let is_base64 = |byte: &u8| byte.is_ascii_alphanumeric() || b"+/-_".contains(byte);
        for word in bytes.split(|byte| !is_base64(byte)).filter(|word| word.len() >= 43) {
            for digits in
                word.split(|byte| !byte.is_ascii_hexdigit()).filter(|digits| digits.len() >= 64)
            {
                for aligned in [digits, &digits[1..]] {
                    let decoded = const_hex::decode(&aligned[..aligned.len() & !1])
                        .expect("an even number of digits");
                    self.search_raw(&decoded, "hex", &mut handle_match);
                }
            }
            for offset in 0..4 {
                self.search_raw(&decode_base64(&word[offset..]), "base64", &mut handle_match);
            }
        }
        // The forms in which `Debug`, JSON and hex dumps print a byte array.
        const SEPARATORS: [char; 4] = [',', ' ', '\n', ':'];
        let is_list = |byte: &u8| {
            byte.is_ascii_hexdigit() || *byte == b'x' || SEPARATORS.contains(&char::from(*byte))
        };
        for list in bytes.split(|byte| !is_list(byte)).filter(|list| list.len() >= 63) {
            let numbers = str::from_utf8(list).expect("the list is ASCII").split(SEPARATORS);
            for (radix, form) in [(10, "decimal"), (16, "hex list")] {
                let parse_byte =
                    |number: &str| u8::from_str_radix(number.trim_start_matches("0x"), radix).ok();
                let decoded: Vec<u8> = numbers.clone().filter_map(parse_byte).collect();
                self.search_raw(&decoded, form, &mut handle_match);
            }
        }
    }

    fn search_raw(
        &self,
        bytes: &[u8],
        form: &'static str,
        handle_match: &mut impl FnMut(T, &'static str),
    ) {
        for window in bytes.array_windows::<32>() {
            let (word, mask) = locate_bit(window, self.filter.len());
            if self.filter[word] & mask != 0
                && let Some(value) = self.patterns.get(window)
            {
                handle_match(*value, form);
            }
        }
    }
}

/// Returns `bytes` in the opposite order.
pub fn reverse_bytes(mut bytes: ScalarBytes) -> ScalarBytes {
    bytes.reverse();
    bytes
}

fn locate_bit(window: &ScalarBytes, word_count: usize) -> (usize, u64) {
    let prefix = u64::from_le_bytes(*window.first_chunk().expect("a window has 32 bytes"));
    let hash = prefix.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    ((hash >> 24) as usize & (word_count - 1), 1 << (hash >> 58))
}

/// Decodes the standard or the URL-safe alphabet, with zero bits after an incomplete group.
fn decode_base64(word: &[u8]) -> Vec<u8> {
    let normalize = |byte: &u8| match byte {
        b'-' => b'+',
        b'_' => b'/',
        other => *other,
    };
    let mut text: Vec<u8> = word.iter().map(normalize).collect();
    text.resize(text.len().next_multiple_of(4), b'A');
    STANDARD.decode(text).expect("whole groups of the standard alphabet")
}

#[cfg(test)]
mod tests {
    use base64::engine::general_purpose::URL_SAFE_NO_PAD;

    use super::*;

    fn find_forms(secret: ScalarBytes, bytes: &[u8]) -> Vec<&'static str> {
        let mut forms = Vec::new();
        PatternSet::new([(secret, ())]).search_bytes(bytes, |(), form| forms.push(form));
        forms
    }

    #[test]
    fn finds_every_form_at_every_alignment() {
        let secret: ScalarBytes = std::array::from_fn(|index| (index * 37 + 251) as u8);
        for (value, offset) in [secret, reverse_bytes(secret)]
            .into_iter()
            .flat_map(|value| (0..4).map(move |offset| (value, offset)))
        {
            let embedded = [&[0xfb; 3][..offset], &value].concat();
            let prefix = "a".repeat(offset);
            for (text, form) in [
                (embedded.clone(), "raw"),
                (format!("0x{prefix}{}", const_hex::encode(value)).into(), "hex"),
                (format!("{prefix}{}g", const_hex::encode_upper(value)).into(), "hex"),
                (format!("{prefix}{}", STANDARD.encode(&embedded)).into(), "base64"),
                (URL_SAFE_NO_PAD.encode(&embedded).into(), "base64"),
                (format!("{embedded:?}").into(), "decimal"),
                (format!("{embedded:#?}").into(), "decimal"),
                (format!("{embedded:x?}").into(), "hex list"),
                (format!("{embedded:02X?}").into(), "hex list"),
                (format!("{embedded:#x?}").into(), "hex list"),
                (
                    embedded.iter().flat_map(|byte| format!("{byte:02x}:").into_bytes()).collect(),
                    "hex list",
                ),
            ] {
                assert_eq!(find_forms(secret, &text), [form], "{}", String::from_utf8_lossy(&text));
            }
        }
        let mut similar = secret;
        similar[31] ^= 1;
        assert!(find_forms(secret, &similar).is_empty());
    }
}
