//! What clients send to a node and get back, independent of HTTP.

mod error;
mod evidence;
mod hint;
mod request;
mod response;
mod status;
mod wait;

pub use error::{ErrorCode, RequestError};
pub use evidence::{LoggedPayload, MAX_LOGGED_MESSAGE_BYTES, RequestEvidence};
pub use hint::AttemptHint;
pub use request::{
    Authorization, Cosignature, InspectFilter, Item, MAX_BATCH_SIZE, MAX_COSIGNATURE_COUNT,
    MAX_EXPIRY_MS, MAX_MESSAGE_BYTES, MAX_PAGE_SIZE, Operation, Payload, Request, SignArguments,
    build_cosigned_message, derive_cosigned_message, sign_batch,
};
pub use response::{InspectionPage, KeyPage, Response, SignatureOutput};
pub use status::{
    BlockReason, CellMerge, KeyCounts, KeyPresence, KeyReport, KeyState, MAX_CLOCK_SKEW, NodeFault,
    NodeState, NodeStatus, PeerStatus, RecoveryStatus, Requirement, StartupStatus, VersionReport,
};
pub use wait::{Wait, WaitReason};
