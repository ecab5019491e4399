//! The subsystem that makes new versions of keys: a [`crate::deal`] yields a prepared version, and
//! the rounds of [`crate::settle`] make it usable. Both count toward one window of sessions.

use std::sync::Arc;

use keymend_crypto::dealing::Dealing;

use crate::api::RequestError;
use crate::deal::{Assignment, CombinedShare, DealMessage, Dealings};
use crate::key::{Certificate, CertifiedRecord, Claim, Endorsement, RecordError, VersionId};
use crate::keyring::WriteOwner;
use crate::reconcile::Reconciler;
use crate::schedule::JobResult;
use crate::settle::{HolderWrite, ReplyTo, Settlements, Step, reply_to_driver};
use crate::transfer::{TransferResult, Transfers};
use crate::{Context, DealingId, KeyId, NodeId};

pub(crate) struct Lifecycle {
    pub(crate) dealings: Dealings,
    pub(crate) settlements: Settlements,
    pub(crate) transfers: Transfers,
}

#[allow(clippy::large_enum_variant, reason = "a job's result is boxed as a whole")]
pub(crate) enum LifecycleResult {
    /// With this node's dealing, if it is a dealer.
    VerifiedPlan(DealingId, Assignment, Option<Dealing>),
    InvalidPlan {
        coordinator: NodeId,
        dealing_id: DealingId,
        error: RequestError,
    },
    CombinedShare(CombinedShare),
    /// A holder has signed a claim.
    Endorsement(ReplyTo, Claim, Endorsement),
    /// A holder has checked the certificate that it is asked to store.
    Certificate(ReplyTo, Result<Arc<Certificate>, RecordError>),
    /// A driver has checked the settle certificate that 3 holders have acknowledged.
    Settlement((KeyId, VersionId), Result<CertifiedRecord, RequestError>),
    Transfer(TransferResult),
}

pub(crate) enum LifecycleWrite {
    /// A prepared share. `vote` leaves the node only after the fsync.
    Share { coordinator: NodeId, dealing_id: DealingId, vote: Box<DealMessage> },
    /// A holder's step in a settlement.
    Step(ReplyTo, HolderWrite),
}

impl From<LifecycleResult> for JobResult {
    fn from(result: LifecycleResult) -> Self {
        Self::Lifecycle(Box::new(result))
    }
}

impl From<LifecycleWrite> for WriteOwner {
    fn from(write: LifecycleWrite) -> Self {
        Self::Lifecycle(Box::new(write))
    }
}

impl Lifecycle {
    pub(crate) fn new(context: &Context) -> Self {
        Self {
            dealings: Dealings::default(),
            settlements: Settlements::new(&context.entropy),
            transfers: Transfers::new(context),
        }
    }

    pub(crate) fn handle_result(
        &mut self,
        context: &mut Context,
        reconciler: &Reconciler,
        result: LifecycleResult,
    ) {
        match result {
            LifecycleResult::VerifiedPlan(dealing_id, assignment, dealing) => {
                self.accept_plan(context, dealing_id, assignment, dealing)
            }
            LifecycleResult::InvalidPlan { coordinator, dealing_id, error } => {
                self.refuse_dealing(context, coordinator, dealing_id, error)
            }
            LifecycleResult::CombinedShare(combined) => {
                self.prepare_version(context, reconciler, combined)
            }
            LifecycleResult::Endorsement(reply_to, claim, endorsement) => {
                reply_to_driver(context, reply_to, Step::Endorsed(claim, endorsement))
            }
            LifecycleResult::Certificate(reply_to, result) => {
                self.handle_checked_certificate(context, reply_to, result)
            }
            LifecycleResult::Transfer(result) => self.transfers.handle_result(context, result),
            LifecycleResult::Settlement(id, result) => {
                self.finish_settlement(context, reconciler, id, result)
            }
        }
    }

    pub(crate) fn handle_write(
        &mut self,
        context: &mut Context,
        write: LifecycleWrite,
        is_durable: bool,
    ) {
        match write {
            LifecycleWrite::Share { coordinator, vote, .. } if is_durable => {
                context.send_message(coordinator, *vote)
            }
            LifecycleWrite::Share { coordinator, dealing_id, .. } => {
                let error = context.create_write_error();
                self.refuse_dealing(context, coordinator, dealing_id, error);
            }
            LifecycleWrite::Step(reply_to, write) => {
                self.finish_step(context, reply_to, write, is_durable)
            }
        }
    }

    /// P6: ends the sessions that cannot finish.
    pub(crate) fn expire_sessions(&mut self, context: &mut Context, reconciler: &Reconciler) {
        self.expire_dealings(context);
        self.expire_settlements(context, reconciler);
    }

    pub(crate) fn count_sessions(&self) -> usize {
        self.dealings.count_sessions()
            + self.settlements.count_sessions()
            + self.transfers.count_jobs()
    }
}
