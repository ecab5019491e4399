//! The peer messages of the five-holder protocol.

use keymend_crypto::ecdsa::Fragment;
use keymend_crypto::ecdsa::five_holder::{NonceMessage, SeedId, TRIPLE_COUNT};
use serde::{Deserialize, Serialize};

use super::{MemberPair, SeedCursor, SeedUpdate};
use crate::key::KeyRecord;
use crate::message::Message;
use crate::sign::interface::SignerSet;
use crate::sign::{AttemptId, Proposal, SessionId, SignMessage};
use crate::{NodeId, Priority};

/// The content of [`SignMessage::FiveHolder`].
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants describe their fields")]
pub enum FiveHolderMessage {
    /// Opens a session.
    Start(Box<FiveHolderStart>),
    /// Round 1 of a holder other than the coordinator. It can overtake [`Self::Start`].
    Point { session_id: SessionId, nonce: Box<NonceMessage> },
    /// Round 2, sent to the coordinator, with round 1 unless a [`Self::Point`] has carried that.
    /// `audit_delay_us` is the sender's recent wait for its audit log.
    Fragment {
        attempt_id: AttemptId,
        fragment: Box<Fragment>,
        nonce: Option<Box<NonceMessage>>,
        audit_delay_us: u32,
    },
    /// The sender lacks a seed or a link, or one of its checks failed. Three holders can still sign.
    Abort { attempt_id: AttemptId },
    /// The sender's position in the recipient's updates. The reply is the recipient's own cursor.
    SeedCursor { cursor: SeedCursor, needs_reply: bool },
    /// Seeds and seed IDs of the triples that the sender owns.
    SeedUpdate(Box<SeedUpdate>),
    /// Asks the owner to replace these seeds, which precede a refresh. Repeated until it has.
    SeedRetirement(Vec<(MemberPair, SeedId)>),
}

impl FiveHolderMessage {
    /// R9: the distribution of seeds never queues ahead of signing.
    pub(crate) fn get_priority(&self) -> Priority {
        match self {
            Self::SeedCursor { .. } | Self::SeedUpdate(_) | Self::SeedRetirement(_) => {
                Priority::Background
            }
            _ => Priority::Signing,
        }
    }
}

impl From<FiveHolderMessage> for Message {
    fn from(message: FiveHolderMessage) -> Self {
        SignMessage::FiveHolder(message).into()
    }
}

/// The coordinator's first message.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FiveHolderStart {
    /// What to sign.
    pub proposal: Proposal<AllHolders>,
    /// Counts the five-holder attempts of the coordinator's process. Its highest byte marks the 2
    /// holders that need no sync of their audit logs.
    pub sequence: u64,
    /// The seed of each triple of holders.
    pub seed_ids: [SeedId; TRIPLE_COUNT],
    /// The coordinator's round 1.
    pub nonce: NonceMessage,
}

/// The signers of a five-holder proposal.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AllHolders;

impl SignerSet for AllHolders {
    fn list_members(self, record: &KeyRecord) -> Vec<NodeId> {
        record.holders.into()
    }
}
