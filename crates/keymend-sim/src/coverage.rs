//! Counts of the rare states that a run has reached.

macro_rules! define_rare_states {
    ($($(#[$documentation:meta])* $name:ident,)*) => {
        /// A state that the random simulation must reach, or its checks prove little.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum RareState {
            $($(#[$documentation])* $name,)*
        }

        impl RareState {
            /// Every state.
            pub const ALL: &[Self] = &[$(Self::$name),*];
        }
    };
}

define_rare_states!(
    /// A client received a valid signature.
    SignatureReturned,
    /// It did so while a holder of the key was unrecovered.
    SignatureDuringRecovery,
    /// It did so before the sync of a signer whose audit volume had stalled (D3).
    SignedAheadOfAuditLog,
    /// An honest holder released a fragment of the five-holder protocol (S8).
    FiveHolderFragmentSent,
    /// An honest holder aborted an attempt of that protocol.
    FiveHolderAttemptAborted,
    /// A listing of several pages had every key.
    KeysListedInPages,
    /// A submitter finished the locked entry of another.
    LockFinished,
    /// The nodes' votes committed a rotation.
    RotationCommitted,
    /// Faulty voters certified two entries for one index.
    LogForked,
    /// A client received an imported key.
    KeyImported,
    /// A client received a key that was created under a name.
    NamedKeyCreated,
    /// A repeated creation request returned the same key.
    CreationConfirmedAgain,
    /// A retry created a key after a holder had prepared another for the same request (L2).
    CreationDealtAgain,
    /// A creation ended with `creation_conflict`.
    CreationConflicted,
    /// A key was returned while 3 of its holders were Byzantine or unrecovered.
    ConfirmedWithThreeFaultyHolders,
    /// The rushing adversary selected a dealing after it had read the honest ones (V6).
    DealingRushed,
    /// A refresh was confirmed although a higher version had been stored before it began (V7).
    RefreshOvertookHigherVersion,
    /// A node reported a key `abandoned`.
    KeyAbandoned,
    /// A node reported a key `blocked`.
    KeyBlocked,
    /// A key was blocked because a write failed.
    RepairWriteFailed,
    /// A node stored a share that it had repaired by itself, outside a range.
    ShareRepaired,
    /// A node stored the shares of a range (R11).
    RangeRepaired,
    /// One write stored two repaired versions (R6).
    TwoVersionsRepaired,
    /// A node reported `recovered` while it lacked a version that another holder had committed.
    RecoveredWithoutVersion,
    /// An honest holder denied a version (R6).
    VersionDenied,
    /// A holder started a dealing to supersede a version (V3).
    VersionSuperseded,
    /// Two committed versions of one key had the same number.
    VersionNumberShared,
    /// A prepared share was dropped without a higher settled version.
    PreparedShareDropped,
    /// A holder erased an abandoned creation to free its seed (V3).
    AbandonedCreationErased,
    /// A holder erased its share of a key that moved away (V1).
    KeyMovedAway,
    /// A move had no holder in common with the previous version.
    KeyChangedCell,
    /// Two layouts had the same number.
    LayoutsCompeted,
    /// The operators retired a layout (L4).
    LayoutRetired,
    /// A key whose record names a retired layout awaited a move, without any fault (R9).
    RetiredRecordAwaitedMove,
    /// A proposal that another change had passed reached a node (T7).
    OutdatedProposalSubmitted,
    /// A holder erased a key, because its destruction reached every holder before the cancellation (T7).
    CancellationMissed,
    /// The operators replaced a dead holder that a retirement blocker named (V3).
    UndecidedCreationResolved,
    /// The operators drained a holder whose limit of unsettled versions was used up (V7).
    VersionLimitDrained,
    /// A rotation omitted a change that a node had applied (T6).
    ChangeOmitted,
    /// The last phase restored or replaced all 5 holders of a key (K4).
    AllHoldersRestored,
    /// No share of a key was left after that, and its holders reported it as lost.
    KeyKnownOnlyByRow,
    /// The operators removed a node that was dead for good.
    DeadNodeRemoved,
    /// A disk was lost while one of its keys had an unsettled version.
    DiskLostBeforeSettlement,
    /// A disk was lost while one of its keys was moving.
    DiskLostDuringMove,
    /// Two holders of one key were unrecovered at once.
    TwoHoldersUnrecovered,
    /// One key's holders lost 4 disks, one after another.
    FourDisksLost,
    /// A replaced incarnation that was still running sent a frame to another node.
    ZombieSentFrame,
    /// A repair failed the commitment check (R5).
    CommitmentCheckFailed,
    /// A recipient rejected a sub-share.
    InvalidDealingRejected,
    /// A node rejected a forged certificate or result.
    ForgeryRejected,
    /// A client got an ECDSA signature.
    EcdsaSignatureReturned,
    /// The SDK returned a signature.
    SdkSignatureReturned,
);

/// These count how often a check makes an exception. Fewer than 1 seed in 10,000 reaches each, so a
/// run does not require them.
/// Only the seeds from [`crate::FIRST_IMPORT_SEED`] on have imported and named keys.
/// Only those from [`crate::FIRST_SDK_SEED`] on use the SDK, and on the stand-in
/// arithmetic only those from [`crate::FIRST_ECDSA_SEED`] on use ECDSA.
const OPTIONAL_STATES: [RareState; 7] = [
    RareState::EcdsaSignatureReturned,
    RareState::SdkSignatureReturned,
    RareState::KeyImported,
    RareState::NamedKeyCreated,
    RareState::ConfirmedWithThreeFaultyHolders,
    RareState::UndecidedCreationResolved,
    RareState::VersionLimitDrained,
];

/// How often each [`RareState`] was reached.
#[derive(Clone, Debug)]
pub struct Coverage([u64; RareState::ALL.len()]);

impl Default for Coverage {
    fn default() -> Self {
        Self([0; RareState::ALL.len()])
    }
}

impl Coverage {
    /// Returns the number of seeds that reached `state`.
    pub fn get_count(&self, state: RareState) -> u64 {
        self.0[state as usize]
    }

    /// Returns the required states that no seed reached.
    pub fn list_unreached(&self) -> Vec<RareState> {
        let required = RareState::ALL.iter().filter(|state| !OPTIONAL_STATES.contains(state));
        required.copied().filter(|state| self.get_count(*state) == 0).collect()
    }

    /// Notes that the one seed which this value covers has reached `state`, if `is_reached`.
    pub(crate) fn mark_if(&mut self, state: RareState, is_reached: bool) {
        self.0[state as usize] |= u64::from(is_reached);
    }

    pub(crate) fn mark(&mut self, state: RareState) {
        self.mark_if(state, true);
    }

    pub(crate) fn add_counts(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(count, added)| *count += added);
    }
}
