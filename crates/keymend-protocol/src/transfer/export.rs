//! X1, X2: when a holder deals its share to the custodians.

use super::{
    BackupDealing, RecoverySet, RecoveryTimestamp, TransferOutput, TransferResult, Transfers,
    get_incarnation, sign_statement,
};
use crate::api::{ErrorCode, NodeState, Operation, Request, RequestError};
use crate::audit_budget::Cause;
use crate::cluster::{Record, SignedChange};
use crate::entropy::Purpose;
use crate::policy::check_export_freezes;
use crate::release_guard::ReleasePurpose;
use crate::route::Requester;
use crate::{
    Alarm, AuditEvent, Context, Instant, KeyId, Namespace, NodeId, RecordDigest, RecoverySetId,
};

/// The time for which an alarm fails `cluster status --check` and raises an alert.
const RECENT_SET_MS: u64 = 600_000;

/// How long this node has had the current recovery set.
pub(super) struct WaitingPeriod {
    set_id: RecoverySetId,
    /// When this process first had it.
    observed_at: Instant,
    /// How much earlier the period began, as timestamps have proved.
    earlier_ms: u64,
}

impl WaitingPeriod {
    pub(super) fn start_period(context: &Context) -> Option<Self> {
        let set_id = context.cluster.get_recovery_set()?.compute_id();
        Some(Self { set_id, observed_at: context.get_now(), earlier_ms: 0 })
    }

    fn get_elapsed_ms(&self, context: &Context) -> u64 {
        self.earlier_ms + (context.get_now() - self.observed_at).as_millis() as u64
    }
}

impl Transfers {
    /// Starts the waiting period of a new recovery set.
    pub(crate) fn observe_recovery_set(&mut self, context: &mut Context) {
        let get_id = |period: &Option<WaitingPeriod>| period.as_ref().map(|period| period.set_id);
        let period = WaitingPeriod::start_period(context);
        if get_id(&period) != get_id(&self.waiting_period) {
            // Otherwise every replacement of a disk would repeat the alarm.
            let is_news = self.was_approved_at_start || context.state == NodeState::Serving;
            if let Some(recovery_set) = get_id(&period).filter(|_| is_news) {
                context.raise_alarm(Alarm::RecoverySetApproved { recovery_set });
            }
            self.waiting_period = period;
        }
    }

    /// At the start: raises the alarm for a set that only `file_changes` have, or that is so recent that
    /// the restart can have hidden the alarm of the earlier process from the monitoring.
    pub(crate) fn report_loaded_recovery_set(context: &mut Context, file_changes: &[SignedChange]) {
        let cluster = &context.cluster;
        let Some(set) = cluster.get_recovery_set() else { return };
        let is_genesis =
            |signed: &SignedChange| signed.compute_digest().0 == cluster.get_cluster_id().0;
        let is_recent = |signed: &&SignedChange| {
            signed.submission.as_ref().is_some_and(|submission| {
                submission.submitted_at_ms.abs_diff(context.time.unix_ms) < RECENT_SET_MS
            })
        };
        let record = Record::RecoverySet(set.clone());
        let has_set = |signed: &SignedChange| {
            signed.parse_body().is_ok_and(|change| change.get_records().contains(&record))
        };
        // A node without a stored state takes every change from its file.
        if !file_changes.iter().any(is_genesis)
            && file_changes
                .iter()
                .chain(cluster.get_changes().values().filter(is_recent))
                .any(has_set)
        {
            context.raise_alarm(Alarm::RecoverySetApproved { recovery_set: set.compute_id() });
        }
    }

    pub(super) fn verify_timestamps(
        &mut self,
        context: &mut Context,
        requester: Requester,
        set_id: RecoverySetId,
        timestamps: &[RecoveryTimestamp],
    ) -> Result<(), RequestError> {
        let (cluster, own_id) = (&context.cluster, context.id);
        let cell = cluster.get_active_layouts().find_map(|placement| placement.find_cell(own_id));
        let find_key = |node_id: NodeId| {
            (
                node_id,
                cluster.get_current_incarnation(node_id).map(|(approval, _)| approval.public_key),
            )
        };
        let members = cell.into_iter().flat_map(|cell| &cell.members);
        let cell = members.map(|member| find_key(member.node_id)).collect();
        let (subject, timestamps) = ((cluster.get_cluster_id(), set_id), timestamps.to_vec());
        let unix_ms = context.time.unix_ms;
        self.start_job(context, move || {
            let proven_ms = RecoveryTimestamp::find_proven_wait_ms(
                &timestamps,
                subject,
                own_id,
                &cell,
                unix_ms,
            );
            TransferResult::Timestamps(requester, set_id, proven_ms)
        })
    }

    /// Moves the start of the waiting period back to `proven_ms` ago, and signs the result.
    pub(super) fn adopt_start(
        &mut self,
        context: &Context,
        set_id: RecoverySetId,
        proven_ms: Option<u64>,
    ) -> Result<TransferOutput, RequestError> {
        let period = self.find_recovery_set(context, set_id)?.1;
        period.earlier_ms += proven_ms.unwrap_or(0).saturating_sub(period.get_elapsed_ms(context));
        let started_at_ms =
            RecoveryTimestamp::REFERENCE_MS.saturating_sub(period.get_elapsed_ms(context));
        let message = RecoveryTimestamp::build_message(
            context.cluster.get_cluster_id(),
            set_id,
            started_at_ms,
        );
        let (node_id, endorsement) = (context.id, sign_statement(context, &message)?);
        Ok(TransferOutput::Timestamp(RecoveryTimestamp { node_id, started_at_ms, endorsement }))
    }

    /// X1: the recipients come from this node's cluster state, never from a request.
    fn find_recovery_set<'a>(
        &mut self,
        context: &'a Context,
        set_id: RecoverySetId,
    ) -> Result<(&'a RecoverySet, &mut WaitingPeriod), RequestError> {
        let set = context.cluster.get_recovery_set().filter(|set| set.compute_id() == set_id);
        let period = self.waiting_period.as_mut().filter(|period| period.set_id == set_id);
        set.zip(period).ok_or_else(|| {
            let message =
                format!("recovery set {set_id} is not the active one of node_id {}", context.id);
            RequestError::new(ErrorCode::PermissionDenied, message)
        })
    }

    /// Deals this node's share of a version, for a client that may export `namespace`.
    pub(super) fn export_key(
        &mut self,
        context: &mut Context,
        requester: Requester,
        request: &Request,
        set_id: RecoverySetId,
        (namespace, key_id, digest): (Namespace, KeyId, RecordDigest),
    ) -> Result<(), RequestError> {
        let (set, period) = self.find_recovery_set(context, set_id)?;
        if !set.covers_namespace(namespace) {
            let message = format!("recovery set {set_id} does not cover namespace {namespace}");
            return Err(RequestError::new(ErrorCode::PermissionDenied, message));
        }
        let min_period_ms = context.limits.min_backup_waiting_period.as_millis() as u64;
        let remaining_ms =
            set.waiting_period_ms.max(min_period_ms).saturating_sub(period.get_elapsed_ms(context));
        if remaining_ms > 0 {
            let message = format!(
                "the waiting period of node_id {} ends within {} minutes",
                context.id,
                remaining_ms.div_ceil(60_000)
            );
            return Err(RequestError::new(ErrorCode::Unavailable, message));
        }
        check_export_freezes(&context.cluster, key_id, namespace)?;
        context.check_key_status(&Operation::GetKey(key_id))?;
        let held = (context.keys.get_entry(&key_id))
            .and_then(|entry| entry.find_committed(&digest))
            .filter(|held| held.record.descriptor.namespace == namespace)
            .cloned()
            .ok_or_else(|| {
                let message = format!(
                    "node_id {} holds no record {digest} of key_id {key_id} in namespace {namespace}",
                    context.id
                );
                RequestError::new(ErrorCode::VersionConflict, message)
            })?;
        let (client, version) = (request.authorization.client, held.id.number);
        let (set, incarnation) = (set.clone(), get_incarnation(context)?);
        let (identity, entropy) = (context.identity.clone(), context.entropy.clone());
        let guard = context.create_release_guard(ReleasePurpose::Export {
            client,
            key_id,
            namespace,
            set_id,
        });
        self.start_job(context, move || {
            let mut rng = entropy.create_generator(Purpose::Export);
            let signer = (incarnation, &*identity);
            let dealing =
                BackupDealing::deal_share(&held.record, &held.share, &set, signer, &mut rng);
            TransferResult::Dealing(requester, dealing.map(Box::new), Box::new(guard))
        })?;
        let event = AuditEvent::Exported { client, key_id, version, recovery_set: set_id };
        let cause = Cause::from_request(request, &request.item.compute_hash(), false);
        context.record_caused_event(event, Some(cause));
        Ok(())
    }
}
