//! The peer messages of signing.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use keymend_crypto::ecdsa::{
    Fragment, Round1Message, Round2Message, SetupConfirmation, SetupId, SetupOffer, SetupReply,
    VoleResponse,
};
use keymend_crypto::frost::{NonceCommitment, SignatureShare};
use keymend_crypto::{Curve, Quorum, THRESHOLD};
use serde::{Deserialize, Serialize};

use super::five_holder::FiveHolderMessage;
use crate::api::{Request, RequestError};
use crate::{NodeId, Priority, RecordDigest};

/// A message between the holders of a key. Any of them may be lost, duplicated or reordered.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants describe their fields")]
pub enum SignMessage {
    /// Asks a signer for `count` more nonce commitments (S2).
    NonceRequest { curve: Curve, count: u16 },
    /// Nonce commitments with consecutive IDs, reserved for the recipient.
    Nonces { curve: Curve, first_id: u64, commitments: Vec<NonceCommitment> },
    /// Asks for a FROST signature share.
    FrostStart(Box<FrostStart>),
    /// Answers [`Self::FrostStart`].
    FrostShare { attempt_id: AttemptId, share: SignatureShare },
    /// Opens an ECDSA session, and carries the coordinator's round 1 unless that waits for a refill.
    EcdsaStart { proposal: Proposal, round1: Option<Box<Round1Message>> },
    /// Any other round 1. It can overtake [`Self::EcdsaStart`].
    EcdsaRound1 { session_id: SessionId, message: Box<Round1Message> },
    /// Round 2 of any signer.
    EcdsaRound2 { session_id: SessionId, message: Box<Round2Message> },
    /// Round 3, sent to the coordinator.
    EcdsaFragment { attempt_id: AttemptId, fragment: Box<Fragment> },
    /// The coordinator no longer needs an ECDSA session.
    EcdsaCancel { attempt_id: AttemptId },
    /// ECDSA by all five holders, and its seeds.
    FiveHolder(FiveHolderMessage),
    /// The sender will not contribute to an attempt.
    Refusal { attempt_id: AttemptId, reason: Refusal },
    /// Asks for [`Self::ProbeAck`], to measure the recipient's response time (S5).
    Probe { sent_us: u64 },
    /// Answers the probe of `sent_us`, with the age of the sender's oldest unfinished signing job.
    /// Until its recovery and its setups are complete, a node would refuse many three-holder attempts.
    ProbeAck { sent_us: u64, job_delay_us: u32, is_recovered: bool },
    /// A step of the pairwise ECDSA setup. The initiator numbers its exchanges in `generation`.
    Setup { generation: u64, is_urgent: bool, step: Box<SetupStep> },
    /// A message about the pool of VOLEs between the two nodes.
    Vole(VoleMessage),
    /// T4: asks a holder to log `request`, because the sender's event `number` is overdue. From format 8.
    AuditCopy { number: u64, request: Arc<Request> },
    /// Answers [`Self::AuditCopy`] once the request is durable, or if it will not be.
    AuditCopyAck { number: u64, item_hash: [u8; 32], is_stored: bool },
    /// S9: the sender has erased the recipient's nonces below `next_id`. From format 8.
    NoncesErased { curve: Curve, next_id: u64 },
}

impl SignMessage {
    /// Returns the attempt, if this carries the sender's part of a signature.
    pub(crate) fn find_released_attempt(&self) -> Option<AttemptId> {
        match self {
            Self::FrostShare { attempt_id, .. }
            | Self::EcdsaFragment { attempt_id, .. }
            | Self::FiveHolder(FiveHolderMessage::Fragment { attempt_id, .. }) => Some(*attempt_id),
            _ => None,
        }
    }

    /// Returns the attempt that this message proposes.
    pub(crate) fn find_proposed_attempt(&self) -> Option<AttemptId> {
        match self {
            Self::FrostStart(start) => Some(start.proposal.attempt_id),
            Self::EcdsaStart { proposal, .. } => Some(proposal.attempt_id),
            Self::FiveHolder(FiveHolderMessage::Start(start)) => Some(start.proposal.attempt_id),
            _ => None,
        }
    }

    /// Returns the attempt of `coordinator` to whose proposal this can be the first response.
    pub(crate) fn find_answered_attempt(&self, coordinator: NodeId) -> Option<AttemptId> {
        match self {
            Self::FrostShare { attempt_id, .. }
            | Self::Refusal { attempt_id, .. }
            | Self::FiveHolder(
                FiveHolderMessage::Abort { attempt_id }
                | FiveHolderMessage::Fragment { attempt_id, nonce: Some(_), .. },
            ) => Some(*attempt_id),
            Self::EcdsaRound1 { session_id, .. }
            | Self::FiveHolder(FiveHolderMessage::Point { session_id, .. }) => {
                (session_id.coordinator == coordinator).then_some(session_id.attempt_id)
            }
            _ => None,
        }
    }

    /// Returns the scheduling class of the message's frame.
    pub(crate) fn get_priority(&self) -> Priority {
        match self {
            Self::Setup { is_urgent: false, step, .. }
                if matches!(**step, SetupStep::Offer(_) | SetupStep::Reply(_)) =>
            {
                Priority::Background
            }
            Self::FiveHolder(message) => message.get_priority(),
            Self::Vole(
                VoleMessage::Request(RefillRequest { urgency, .. })
                | VoleMessage::Response { urgency, .. },
            ) if *urgency != Urgency::Awaited => Priority::Background,
            _ => Priority::Signing,
        }
    }
}

/// Identifies an attempt at its coordinator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct AttemptId {
    /// Identifies the request. The sequence starts at a random value in each process.
    pub signing_id: u64,
    /// Counts the request's attempts.
    pub number: u32,
}

/// Identifies an attempt at any signer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SessionId {
    /// The coordinator, which is one of the signers.
    pub coordinator: NodeId,
    /// The attempt.
    pub attempt_id: AttemptId,
}

/// What a coordinator asks signers to sign. They trust none of it (T4).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proposal<Signers = Quorum> {
    /// The attempt.
    pub attempt_id: AttemptId,
    /// The client's request.
    pub request: Arc<Request>,
    /// The key version whose shares sign.
    pub version: RecordDigest,
    /// The signers.
    pub quorum: Signers,
    /// A hint: the time after which the coordinator no longer needs the result (S6).
    pub remaining_ms: u32,
}

/// The only request of a FROST attempt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FrostStart {
    /// What to sign.
    pub proposal: Proposal,
    /// The pool of the recipient's nonce.
    pub curve: Curve,
    /// The recipient's nonce.
    pub nonce_id: u64,
    /// The commitments of all signers, in the order of the quorum.
    pub commitments: [NonceCommitment; THRESHOLD],
}

/// Why a signer does not contribute to an attempt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// A queue of the signer is full (S6).
    Busy,
    /// The signer has not committed the version. These are the versions that it can sign with.
    VersionMissing(Vec<RecordDigest>),
    /// The signer never issued the nonce, or has evicted it.
    UnknownNonce,
    /// The signer has no link with another signer, so this quorum is not tried again.
    NotLinked,
    /// The signer has lost another signer, or lacks a usable ECDSA setup with it.
    PeerUnavailable,
    /// The messages of the other signers failed a check. The signer cannot prove whose did.
    CheckFailed,
    /// The signer does not accept the request.
    Rejected(RequestError),
}

impl Refusal {
    /// Returns the value of the label `reason` in the metrics.
    pub(super) fn get_label(&self) -> &'static str {
        match self {
            Self::Busy => "busy",
            Self::VersionMissing(_) => "version_missing",
            Self::UnknownNonce => "unknown_nonce",
            Self::NotLinked => "not_linked",
            Self::PeerUnavailable => "peer_unavailable",
            Self::CheckFailed => "check_failed",
            Self::Rejected(_) => "rejected",
        }
    }
}

/// The content of [`SignMessage::Setup`]. The node with the lower ID is the initiator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SetupStep {
    /// The responder has no usable setup up to this generation, and needs an offer.
    Request,
    /// The initiator's first message.
    Offer(SetupOffer),
    /// The responder's message.
    Reply(SetupReply),
    /// The initiator's second message.
    Confirmation(SetupConfirmation),
}

/// The content of [`SignMessage::Vole`] (S10).
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the variants describe their fields")]
pub enum VoleMessage {
    /// Starts a refill in which the recipient is the VOLEs' sender.
    Request(RefillRequest),
    /// Answers the request at `index` of a refill. Each has its own frame, so that a small message
    /// waits for no whole refill.
    Response { refill_id: u64, index: u8, urgency: Urgency, response: VoleResponse },
    /// The sender of this message has erased all its halves as the VOLEs' sender.
    Erased,
    /// It lacks these halves, the first of which a round 1 has named.
    Missing { setup_id: SetupId, numbers: RangeInclusive<u64> },
}

/// The receiver's requests for a batch of VOLEs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RefillRequest {
    /// Identifies the refill at its receiver.
    pub refill_id: u64,
    /// The setup of the requests.
    pub setup_id: SetupId,
    /// Why the receiver needs the refill.
    pub urgency: Urgency,
    /// The ECDSA attempts for keys of both nodes. The recipient sees only those that it signs in.
    pub demand_per_second: u32,
    /// One OT extension request per VOLE.
    pub requests: Vec<Bytes>,
    /// The number and the gadget seed of each VOLE of the setup that has passed check 2 since the
    /// previous request.
    pub gadget_seeds: Vec<(u64, [u8; 32])>,
}

/// Determines the priority of a refill's jobs and frames on both nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Urgency {
    /// It fills the pool beyond its reserve. Its jobs and frames have the background priority.
    Surplus,
    /// It enlarges the reserve. Its jobs are paced, and its frames have the background priority.
    Reserve,
    /// It replaces VOLEs that signatures have used. Its jobs have the signing priority.
    Replacement,
    /// A session waits for it. Its frames have the signing priority too.
    Awaited,
}
