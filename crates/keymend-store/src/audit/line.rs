//! The line format: `{"sequence":N,"KIND":BODY,"hash":"HEX"}`.

use std::io::Write;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

pub(super) const EVENT_KIND: &str = "event";
pub(super) const START_KIND: &str = "start";
pub(super) const RESTART_KIND: &str = "restart";
pub(super) const CHECKPOINT_KIND: &str = "checkpoint";

const HASH_PREFIX: &str = ",\"hash\":\"";
const HASH_SUFFIX: &str = "\"}";

/// The position in the chain: the next line's sequence number and the last line's hash.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ChainHead {
    /// The next line's sequence number.
    pub sequence: u64,
    pub(super) previous_hash: [u8; 32],
}

/// The first line of each file. It lets verification start after older files are removed.
#[derive(Serialize, Deserialize)]
pub(super) struct StartBody {
    pub(super) format_version: u32,
    #[serde(with = "const_hex::serde::no_prefix")]
    pub(super) previous_hash: [u8; 32],
}

/// Marks a reopened log. The lines that were unsigned could have changed while it was closed.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct RestartBody {
    pub(super) unsigned_line_count: u64,
    pub(super) discarded_byte_count: u64,
    /// Whether the directory had neither a final checkpoint nor the ring of the previous process, or
    /// lacked lines which that ring shows to be synced.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) is_ring_missing: bool,
}

/// A signature over all earlier lines.
#[derive(Serialize, Deserialize)]
pub(super) struct CheckpointBody {
    pub(super) time_ms: u64,
    #[serde(with = "const_hex::serde::no_prefix")]
    pub(super) public_key: [u8; 32],
    #[serde(with = "const_hex::serde::no_prefix")]
    pub(super) signature: [u8; 64],
    /// Whether the writer stopped after this line. If it did not, its directory has a ring.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) is_final: Option<bool>,
}

/// A checkpoint with its position, which verifies without the log.
#[derive(Clone, Copy)]
pub struct Checkpoint {
    /// The sequence number of the checkpoint's line.
    pub sequence: u64,
    /// The hash of the line before it.
    pub previous_hash: [u8; 32],
    /// The signer's Unix time in milliseconds.
    pub time_ms: u64,
    /// The signer's key.
    pub public_key: [u8; 32],
    /// The signature of [`Self::encode_message`].
    pub signature: [u8; 64],
}

impl Checkpoint {
    /// Returns the signed message.
    pub fn encode_message(&self) -> Vec<u8> {
        let Self { sequence, previous_hash, time_ms, .. } = *self;
        ChainHead { sequence, previous_hash }.encode_checkpoint_message(time_ms)
    }

    pub(super) fn encode_body(&self, is_final: Option<bool>) -> Vec<u8> {
        let Self { time_ms, public_key, signature, .. } = *self;
        encode_body(&CheckpointBody { time_ms, public_key, signature, is_final })
    }
}

/// The fields of one line. Its hash is not yet verified.
pub(super) struct Line<'a> {
    pub(super) sequence: u64,
    pub(super) kind: &'a str,
    pub(super) body: &'a str,
    pub(super) hash: [u8; 32],
    /// The text before the `hash` member.
    pub(super) hashed_text: &'a str,
}

impl ChainHead {
    /// Appends one line to `output` and advances the chain.
    pub(super) fn append_line(&mut self, kind: &str, body: &[u8], output: &mut Vec<u8>) {
        let start = output.len();
        write!(output, "{{\"sequence\":{},\"{kind}\":", self.sequence)
            .expect("a Vec accepts writes");
        output.extend(body);
        self.advance_chain(&output[start..]);
        output.extend(HASH_PREFIX.as_bytes());
        output.extend(const_hex::Buffer::<32>::new().format(&self.previous_hash).as_bytes());
        output.extend(HASH_SUFFIX.as_bytes());
        output.push(b'\n');
    }

    pub(super) fn advance_chain(&mut self, hashed_text: &[u8]) {
        let hasher = Sha256::new().chain_update(self.previous_hash).chain_update(hashed_text);
        *self = Self { sequence: self.sequence + 1, previous_hash: hasher.finalize().into() };
    }

    /// Returns the message that a checkpoint at this position signs.
    pub(super) fn encode_checkpoint_message(&self, time_ms: u64) -> Vec<u8> {
        let label = b"keymend audit checkpoint v1\0";
        [&label[..], &self.sequence.to_le_bytes(), &self.previous_hash, &time_ms.to_le_bytes()]
            .concat()
    }
}

impl<'a> Line<'a> {
    /// Returns the position after this line.
    pub(super) fn get_next_head(&self) -> ChainHead {
        ChainHead { sequence: self.sequence + 1, previous_hash: self.hash }
    }

    /// Splits a line without its terminator into fields, or returns `None` if it is malformed.
    pub(super) fn parse(bytes: &'a [u8]) -> Option<Self> {
        let text = str::from_utf8(bytes).ok()?.strip_suffix(HASH_SUFFIX)?;
        let (text, hash) = text.split_at_checked(text.len().checked_sub(64)?)?;
        let hashed_text = text.strip_suffix(HASH_PREFIX)?;
        let (sequence, members) = hashed_text.strip_prefix("{\"sequence\":")?.split_once(",\"")?;
        let (kind, body) = members.split_once("\":")?;
        // The range of `i64` leaves room to increment any parsed sequence number.
        let sequence = sequence.parse::<i64>().ok()?.try_into().ok()?;
        Some(Self {
            sequence,
            kind,
            body,
            hash: const_hex::decode_to_array(hash).ok()?,
            hashed_text,
        })
    }
}

/// Removes the terminator, and the whitespace and byte order mark that an editor can add.
pub(super) fn trim_line(bytes: &[u8]) -> &[u8] {
    bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(bytes).trim_ascii()
}

/// Returns the time of `event`, and the text after it.
pub(super) fn split_event_time(event: &str) -> Option<(u64, &str)> {
    let (time_ms, members) = event.strip_prefix("{\"time_ms\":")?.split_once(',')?;
    Some((time_ms.parse().ok()?, members))
}

pub(super) fn encode_body(body: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(body).expect("line bodies contain only numbers and strings")
}
