//! Messages between nodes.

use std::convert::Infallible;
use std::ops::RangeInclusive;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Priority;
use crate::catalog::CatalogMessage;
use crate::deal::DealMessage;
use crate::erasure::ErasureMessage;
use crate::link::LinkMessage;
use crate::list::ListMessage;
use crate::reconcile::ReconcileMessage;
use crate::repair::RepairMessage;
use crate::route::RouteMessage;
use crate::settle::SettleMessage;
use crate::sign::SignMessage;

/// The versions of the encoding of [`Frame`] that this release reads and writes.
///
/// Each link uses the highest that both ends support. A release that changes a message raises it.
pub const PEER_FORMATS: RangeInclusive<u8> = 7..=8;

/// What one node sends to another.
#[derive(Debug, Serialize, Deserialize)]
pub struct Frame {
    /// A prefix of the sender's cluster state digest (T3).
    #[serde(with = "postcard::fixint::le")]
    pub state_tag: u64,
    /// A hint for the choice of signers (S5).
    pub load: Load,
    /// The content.
    pub message: Message,
}

/// The delay that new signing work would meet at a frame's sender, in units of 100 µs.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Load(u16);

impl From<Duration> for Load {
    fn from(delay: Duration) -> Self {
        Self(u16::try_from(delay.as_micros() / 100).unwrap_or(u16::MAX))
    }
}

impl From<Load> for Duration {
    fn from(load: Load) -> Self {
        Self::from_micros(100 * u64::from(load.0))
    }
}

/// A message, by the state machine that handles it.
#[derive(Debug, Serialize, Deserialize)]
pub enum Message {
    /// Heartbeats and cluster state. Only these are accepted from an unapproved incarnation.
    Link(LinkMessage),
    /// Signing.
    Sign(SignMessage),
    /// Forwarded client requests.
    Route(RouteMessage),
    /// Listing of keys.
    List(ListMessage),
    /// Dealing of a new version.
    Deal(DealMessage),
    /// The rounds that settle a version.
    Settle(SettleMessage),
    /// Comparison of inventories.
    Reconcile(ReconcileMessage),
    /// Repair of a share.
    Repair(RepairMessage),
    /// Erasure certificates.
    Erasure(ErasureMessage),
    /// A durable checkpoint of the sender's audit log.
    AuditCheckpoint(Box<crate::AuditCheckpoint>),
    /// The rows of the catalog.
    Catalog(CatalogMessage),
}

impl Message {
    /// S6: queues count their messages, so the length of each kind needs a limit too.
    fn get_max_length(&self) -> usize {
        match self {
            Self::Repair(RepairMessage::RangeResponse(_)) => 2 << 20,
            Self::Repair(RepairMessage::RangeRequest(_)) => 4 * 1024,
            Self::Erasure(_) => 256 * 1024,
            Self::Deal(_) | Self::Settle(_) | Self::Repair(_) => 16 * 1024,
            Self::Sign(_) | Self::Route(_) => crate::api::MAX_MESSAGE_BYTES + 32 * 1024,
            Self::AuditCheckpoint(_) => 1024,
            Self::Catalog(message) => message.get_max_length(),
            Self::Link(_) | Self::List(_) | Self::Reconcile(_) => usize::MAX,
        }
    }
}

impl Frame {
    /// Appends the encoded frame to `buffer`. It can contain secrets that only its link may carry.
    pub fn encode_into(&self, buffer: &mut Vec<u8>) {
        postcard::serialize_with_flavor(self, Appender(buffer))
            .expect("appending to a vector cannot fail");
    }

    /// Decodes a frame that occupies all of `bytes`.
    pub fn decode(bytes: &[u8]) -> Result<Self, FrameError> {
        let reject = |problem| FrameError { length: bytes.len(), problem };
        let frame: Self =
            postcard::from_bytes_exact(bytes).map_err(|error| reject(error.to_string()))?;
        match frame.message.get_max_length() {
            limit if bytes.len() > limit => {
                Err(reject(format!("the limit of its kind is {limit}")))
            }
            _ => Ok(frame),
        }
    }

    /// Returns the queue in which the frame travels.
    pub fn get_priority(&self) -> Priority {
        match &self.message {
            Message::Link(message) => message.get_priority(),
            Message::Sign(message) => message.get_priority(),
            Message::Route(message) => message.get_priority(),
            Message::Reconcile(message) => message.get_priority(),
            Message::List(message) => message.get_priority(),
            Message::AuditCheckpoint(_) => Priority::Background,
            Message::Erasure(_) => Priority::Background,
            Message::Catalog(_) => Priority::Background,
            Message::Deal(_) | Message::Settle(_) | Message::Repair(_) => Priority::Background,
        }
    }
}

/// Appends whole slices, where `postcard::to_extend` copies byte by byte.
struct Appender<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Appender<'_> {
    type Output = ();
    type PushError = Infallible;
    type FinalizeError = Infallible;

    fn try_extend(&mut self, bytes: &[u8]) -> Result<(), Infallible> {
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn try_push(&mut self, byte: u8) -> Result<(), Infallible> {
        self.0.push(byte);
        Ok(())
    }

    fn finalize(self) -> Result<(), Infallible> {
        Ok(())
    }
}

/// The bytes are not a frame.
#[derive(Debug, thiserror::Error)]
#[error("malformed peer frame of {length} bytes: {problem}")]
pub struct FrameError {
    length: usize,
    problem: String,
}

macro_rules! wrap_messages {
    ($($variant:ident($message:ty)),*) => {$(
        impl From<$message> for Message {
            fn from(message: $message) -> Self {
                Self::$variant(message)
            }
        }
    )*};
}

wrap_messages!(
    Catalog(CatalogMessage),
    Sign(SignMessage),
    Route(RouteMessage),
    List(ListMessage),
    Deal(DealMessage),
    Settle(SettleMessage),
    Erasure(ErasureMessage),
    Reconcile(ReconcileMessage),
    Repair(RepairMessage)
);
