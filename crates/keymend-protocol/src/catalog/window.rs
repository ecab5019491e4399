//! R11: how many rows the open steps of a pass may request, and so the size of its pages.

use std::time::Duration;

use crate::Instant;

/// The initial size. A smaller page or a summary counts as this many rows too.
const MIN_ROW_COUNT: usize = 32;
/// A step that exceeds the round trip of its links by this much shows a queue on a link or at a disk.
const SLOW_STEP_DURATION: Duration = Duration::from_millis(250);

/// About 1 MB. A larger window could delay signing frames on a fast link too, so it changes cautiously.
const CAUTIOUS_ROW_COUNT: usize = 16_384;
/// Above [`CAUTIOUS_ROW_COUNT`], this replaces [`SLOW_STEP_DURATION`].
const CAUTIOUS_STEP_DURATION: Duration = Duration::from_millis(100);
/// There, the window grows by its size divided by this in each round trip.
const CAUTIOUS_GROWTH_DIVISOR: usize = 8;

/// Doubles in each round trip while it is used, and halves in each that has a slow step.
pub(super) struct RowWindow {
    row_count: usize,
    reduced_at: Option<Instant>,
}

/// The part of a [`RowWindow`] that a step occupies.
#[derive(Clone, Copy)]
pub(super) struct Reservation {
    pub(super) row_count: usize,
    pub(super) started_at: Instant,
    /// Whether half of the window was occupied. Otherwise a fast step says nothing about its size.
    is_window_used: bool,
}

impl RowWindow {
    pub(super) fn new() -> Self {
        Self { row_count: MIN_ROW_COUNT, reduced_at: None }
    }

    pub(super) fn get_size(&self) -> usize {
        self.row_count
    }

    /// Admits a step of `row_count` rows if it fits beside the `reserved_count`, or is the only one.
    pub(super) fn reserve_rows(
        &self,
        now: Instant,
        row_count: usize,
        reserved_count: usize,
    ) -> Option<Reservation> {
        let row_count = row_count.max(MIN_ROW_COUNT);
        let total_count = reserved_count + row_count;
        let is_window_used = 2 * total_count >= self.row_count;
        (reserved_count == 0 || total_count <= self.row_count).then_some(Reservation {
            row_count,
            started_at: now,
            is_window_used,
        })
    }

    /// Records that the step of `reservation` had its answers, or timed out, at `answered_at`.
    /// Without a queue, it would have taken about `round_trip`.
    pub(super) fn record_step(
        &mut self,
        reservation: Reservation,
        answered_at: Instant,
        round_trip: Duration,
    ) {
        if self.reduced_at.is_some_and(|time| reservation.started_at < time) {
            return;
        }
        let (max_delay, growth_divisor) = match self.row_count > CAUTIOUS_ROW_COUNT {
            true => (CAUTIOUS_STEP_DURATION, CAUTIOUS_GROWTH_DIVISOR),
            false => (SLOW_STEP_DURATION, 1),
        };
        if answered_at - reservation.started_at >= round_trip + max_delay {
            self.row_count = MIN_ROW_COUNT.max(self.row_count / 2);
            self.reduced_at = Some(answered_at);
        } else if reservation.is_window_used {
            self.row_count += reservation.row_count / growth_divisor;
        }
    }
}
