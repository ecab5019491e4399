//! The two decisions of a settlement on which P7 rests: when a holder signs the settle claim, whose
//! certificate erases the older versions, and when the driver tells the client.

use keymend_crypto::{HOLDER_COUNT, THRESHOLD};

use super::Acknowledgement;
use crate::RecordDigest;
use crate::api::ErrorCode;
use crate::key::Stage;

/// What a holder knows about a durable version that it is asked to confirm.
#[derive(Clone, Copy, Debug)]
pub(super) struct VersionState {
    pub(super) stage: Stage,
    /// Whether the newest layout has other holders, the version is stranded, or a rotation has omitted a layout.
    pub(super) is_layout_outdated: bool,
    /// V7: the highest stage among the versions that could undo this one.
    pub(super) rival_stage: Option<Stage>,
    /// Whether the request contains the acknowledgement that this process gives for the version.
    pub(super) has_own_acknowledgement: bool,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Confirmation {
    Sign,
    /// The holder decides again once that write is durable.
    DropRivals,
    Refuse(Refusal),
}

/// In an error message, each text stands between the holder and the version.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub(super) enum Refusal {
    #[error("knows a newer or an omitted layout beside that of")]
    OutdatedLayout,
    #[error("has committed a concurrent version above")]
    CommittedRival,
    #[error("has restarted since it committed")]
    Unacknowledged,
}

impl Refusal {
    pub(super) fn get_code(&self) -> ErrorCode {
        match self {
            Self::OutdatedLayout | Self::CommittedRival => ErrorCode::VersionConflict,
            Self::Unacknowledged => ErrorCode::Unavailable,
        }
    }
}

pub(super) fn decide_confirmation(state: VersionState) -> Confirmation {
    match (state.stage, state.rival_stage) {
        // L4: this node may have repaired the version after it reported that no key remains.
        // V7: an older dealing for an omitted layout would rank above it after the adoption.
        (Stage::Committed, _) if state.is_layout_outdated => {
            Confirmation::Refuse(Refusal::OutdatedLayout)
        }
        // V7: the certificate of a prepared rival could appear later, and undo the refresh.
        (Stage::Committed, Some(Stage::Prepared)) => Confirmation::DropRivals,
        (Stage::Committed, Some(_)) => Confirmation::Refuse(Refusal::CommittedRival),
        // V1: the holder has had the version committed without interruption since its acknowledgement.
        (Stage::Committed | Stage::Settled, _) if state.has_own_acknowledgement => {
            Confirmation::Sign
        }
        _ => Confirmation::Refuse(Refusal::Unacknowledged),
    }
}

/// What a driver does after a holder has stored a certificate.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum StoreOutcome {
    Wait,
    /// It asks for the settle claim on these acknowledgements.
    Confirm([Acknowledgement; HOLDER_COUNT]),
    /// V2: it tells the client that the version has settled.
    Report,
    Abort,
}

/// `is_contested` is set if the version was dealt just now, and [`has_common_rival`]. A later attempt
/// is not aborted, because the rival's coordinator may have stopped.
pub(super) fn decide_store_outcome(
    answers: &[Option<Acknowledgement>; HOLDER_COUNT],
    is_last_round: bool,
    is_contested: bool,
) -> StoreOutcome {
    let acknowledgements: Vec<_> = answers.iter().flatten().copied().collect();
    if is_last_round && acknowledgements.len() >= THRESHOLD {
        StoreOutcome::Report
    } else if is_contested {
        StoreOutcome::Abort
    } else {
        acknowledgements.try_into().map_or(StoreOutcome::Wait, StoreOutcome::Confirm)
    }
}

/// A rival that all 5 holders have can settle. If some dropped it while others committed it, neither
/// version could.
pub(super) fn has_common_rival(rivals: &[Vec<RecordDigest>; HOLDER_COUNT]) -> bool {
    let [first, others @ ..] = rivals;
    first.iter().any(|rival| others.iter().all(|rivals| rivals.contains(rival)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::key::Stage::{Committed, Prepared, Settled};

    #[test]
    fn holder_signs_only_an_acknowledged_version_without_a_rival() {
        use Confirmation::{DropRivals, Refuse, Sign};
        use Refusal::{CommittedRival, OutdatedLayout, Unacknowledged};
        for (stage, is_layout_outdated, rival_stage, has_own_acknowledgement, expected) in [
            (Committed, false, None, true, Sign),
            (Committed, false, None, false, Refuse(Unacknowledged)),
            (Prepared, false, None, true, Refuse(Unacknowledged)),
            (Committed, true, None, true, Refuse(OutdatedLayout)),
            (Committed, true, Some(Prepared), true, Refuse(OutdatedLayout)),
            (Committed, false, Some(Prepared), true, DropRivals),
            (Committed, false, Some(Committed), true, Refuse(CommittedRival)),
            (Settled, true, None, true, Sign),
            (Settled, false, None, false, Refuse(Unacknowledged)),
        ] {
            let state =
                VersionState { stage, is_layout_outdated, rival_stage, has_own_acknowledgement };
            assert_eq!(decide_confirmation(state), expected, "{state:?}");
        }
    }

    #[test]
    fn driver_confirms_after_five_answers_and_reports_after_three() {
        use StoreOutcome::{Abort, Confirm, Report, Wait};
        let all = [0, 1, 2, 3, 4].map(|offset| [offset; 16]);
        for (answer_count, is_last_round, is_contested, expected) in [
            (3, false, false, Wait),
            (4, false, false, Wait),
            (5, false, false, Confirm(all)),
            (5, false, true, Abort),
            (2, true, false, Wait),
            (3, true, false, Report),
            (3, true, true, Report),
        ] {
            let answers =
                std::array::from_fn(|offset| (offset < answer_count).then_some(all[offset]));
            let outcome = decide_store_outcome(&answers, is_last_round, is_contested);
            assert_eq!(outcome, expected, "{answer_count} {is_last_round} {is_contested}");
        }
    }

    #[test]
    fn rival_counts_only_if_every_holder_has_it() {
        let cases: [([&[u8]; HOLDER_COUNT], bool); 4] = [
            ([&[], &[], &[], &[], &[]], false),
            ([&[1], &[1], &[1], &[1], &[]], false),
            ([&[1], &[2], &[2], &[2], &[2]], false),
            ([&[1, 2], &[2], &[2], &[3, 2], &[2]], true),
        ];
        for (bytes, expected) in cases {
            let to_digest = |byte: &u8| RecordDigest([*byte; _]);
            let rivals = bytes.map(|bytes| bytes.iter().map(to_digest).collect());
            assert_eq!(has_common_rival(&rivals), expected, "{bytes:?}");
        }
    }
}
