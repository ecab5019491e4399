//! S6: the limit on the changes in one frame, which anyone can send.

use std::fmt;

use serde::Deserializer;
use serde::de::{Error, SeqAccess, Visitor};

use crate::cluster::SignedChange;

/// Exceeds the count of the smallest valid changes in [`crate::Limits::state_page_bytes`].
const MAX_CHANGE_COUNT: usize = 4096;

/// Decodes the changes of a frame, and stops at the limit, before they occupy more memory.
pub(super) fn deserialize_changes<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<SignedChange>, D::Error> {
    deserializer.deserialize_seq(ChangesVisitor)
}

struct ChangesVisitor;

impl<'de> Visitor<'de> for ChangesVisitor {
    type Value = Vec<SignedChange>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "at most {MAX_CHANGE_COUNT} changes")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Self::Value, A::Error> {
        let mut changes = Vec::new();
        while let Some(change) = elements.next_element()? {
            if changes.len() == MAX_CHANGE_COUNT {
                return Err(A::Error::invalid_length(MAX_CHANGE_COUNT + 1, &self));
            }
            changes.push(change);
        }
        Ok(changes)
    }
}
