//! The reconciler's timers, job results and writes.

use super::Reconciler;
use super::page::{InventoryPage, PageComparison, send_page};
use super::round::RoundKind;
use super::view::CheckedView;
use crate::key::HeldVersion;
use crate::keyring::WriteOwner;
use crate::repair::{AnsweredRange, CheckedRange, RepairTarget};
use crate::schedule::{JobResult, Timer};
use crate::{BootId, Context, KeyId, NodeId};

pub(crate) enum RecoveryTimer {
    RepeatPull(NodeId),
    TaskSlice,
    RetryTask(KeyId),
    QueryTimeout(KeyId),
    RepairTimeout(KeyId),
    /// The helper's budget admits the next request.
    AnswerRequests,
}

pub(crate) enum RecoveryResult {
    /// The answer to the pull of a peer's process.
    FilledPage(NodeId, Option<BootId>, InventoryPage),
    /// A peer's page, and the keys that it lacks.
    ComparedPage(NodeId, InventoryPage, PageComparison),
    View(CheckedView),
    Share(RepairTarget, Option<HeldVersion>),
    AnsweredRange(AnsweredRange),
    CheckedRange(u64, CheckedRange),
}

pub(crate) enum RecoveryWrite {
    Round(KeyId, RoundKind),
    /// The last write of a range, with the keys of all its writes.
    Range(u64, Vec<KeyId>),
}

impl From<RecoveryTimer> for Timer {
    fn from(timer: RecoveryTimer) -> Self {
        Self::Recovery(timer)
    }
}

impl From<RecoveryResult> for JobResult {
    fn from(result: RecoveryResult) -> Self {
        Self::Recovery(Box::new(result))
    }
}

impl From<RecoveryWrite> for WriteOwner {
    fn from(write: RecoveryWrite) -> Self {
        Self::Recovery(write)
    }
}

impl Reconciler {
    pub(crate) fn handle_timer(&mut self, context: &mut Context, timer: RecoveryTimer) {
        match timer {
            RecoveryTimer::RepeatPull(peer) => self.start_pull(context, peer),
            RecoveryTimer::TaskSlice => self.start_task_slice(context),
            RecoveryTimer::RetryTask(key_id) => self.end_task_backoff(context, key_id),
            RecoveryTimer::QueryTimeout(key_id) => self.handle_query_timeout(context, key_id),
            RecoveryTimer::RepairTimeout(key_id) => self.handle_repair_timeout(context, key_id),
            RecoveryTimer::AnswerRequests => self.answer_repair_requests(context),
        }
    }

    pub(crate) fn handle_result(&mut self, context: &mut Context, result: RecoveryResult) {
        match result {
            RecoveryResult::FilledPage(peer, boot_id, page) => {
                send_page(context, peer, boot_id, page)
            }
            RecoveryResult::ComparedPage(peer, page, comparison) => {
                self.accept_page(context, peer, page, comparison)
            }
            RecoveryResult::AnsweredRange(answer) => self.finish_range_answer(context, answer),
            RecoveryResult::CheckedRange(range_id, checked) => {
                self.store_range(context, range_id, checked)
            }
            RecoveryResult::View(checked) => self.handle_checked_view(context, checked),
            RecoveryResult::Share(target, version) => {
                self.handle_checked_share(context, target, version)
            }
        }
    }

    pub(crate) fn handle_write(
        &mut self,
        context: &mut Context,
        write: RecoveryWrite,
        is_durable: bool,
    ) {
        match write {
            RecoveryWrite::Range(range_id, key_ids) => {
                self.handle_stored_range(context, range_id, key_ids)
            }
            RecoveryWrite::Round(key_id, kind) => {
                self.handle_stored_round(context, key_id, kind, is_durable)
            }
        }
    }

    pub(crate) fn handle_peer_connected(
        &mut self,
        context: &mut Context,
        peer: NodeId,
        boot_id: BootId,
    ) {
        self.record_peer_boot(context, peer, boot_id);
        // The previous link can have lost a response.
        self.dismiss_range_helper(context, peer);
        self.start_pull(context, peer);
        self.resume_blocked_tasks(context, peer);
    }
}
