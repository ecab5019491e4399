//! Divides a large archive among several plans, each of which fits into memory.

use std::str::FromStr;

use anyhow::{Context as _, Error, Result};
use keymend_types::KeyId;

/// One of `count` disjoint sets of about equally many keys, written as `NUMBER/COUNT`.
///
/// Keys with one name are in one part, so the order of the parts does not decide which of them keeps it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ArchivePart {
    number: u32,
    count: u32,
}

impl ArchivePart {
    pub(crate) fn contains_key(self, key_id: &KeyId) -> bool {
        let prefix =
            u32::from_le_bytes(*key_id.get_seed().0.first_chunk().expect("a seed has 16 bytes"));
        prefix % self.count + 1 == self.number
    }

    /// Returns the words that limit a statement about keys to this part.
    pub(crate) fn format_suffix(self) -> String {
        let Self { number, count } = self;
        if count == 1 { String::new() } else { format!(" of --part {number}/{count}") }
    }
}

impl Default for ArchivePart {
    fn default() -> Self {
        Self { number: 1, count: 1 }
    }
}

impl FromStr for ArchivePart {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse_numbers = || {
            let (number, count) = text.split_once('/')?;
            Some(Self { number: number.trim().parse().ok()?, count: count.trim().parse().ok()? })
        };
        (parse_numbers().filter(|part| (1..=part.count).contains(&part.number))).with_context(
            || format!("expected NUMBER/COUNT with NUMBER from 1 to COUNT, got {text:?}"),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_key_is_in_exactly_one_part() {
        let parts = ["1/3", "2/3", " 3 / 3"].map(|text| text.parse::<ArchivePart>().unwrap());
        for key_id in (0..=255).map(|byte| {
            KeyId::new(
                keymend_types::Seed(std::array::from_fn(|index| byte >> (index % 8))),
                [0; 24],
            )
        }) {
            assert_eq!(parts.iter().filter(|part| part.contains_key(&key_id)).count(), 1);
        }
        for text in ["0/3", "4/3", "0/0", "3", "-1/3", ""] {
            assert!(text.parse::<ArchivePart>().is_err(), "{text:?}");
        }
    }
}
