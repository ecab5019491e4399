//! The steps of an import or a backup that one node takes alone. It stores nothing for them.

mod export;
mod shares;

use std::collections::BTreeMap;
use std::sync::Arc;

use keymend_crypto::encryption::DecryptionKey;
pub use keymend_types::transfer::*;

use self::export::WaitingPeriod;
use crate::api::{ErrorCode, Operation, Request, RequestError, Response};
use crate::entropy::Purpose;
use crate::key::Endorsement;
use crate::lifecycle::LifecycleResult;
use crate::reconcile::Reconciler;
use crate::release_guard::ReleaseGuard;
use crate::route::Requester;
use crate::schedule::JobResult;
use crate::{Context, ImportId, IncarnationDigest, Priority, RecoverySetId};

pub(crate) struct Transfers {
    /// I2: these exist nowhere else.
    import_keys: BTreeMap<ImportId, Arc<DecryptionKey>>,
    waiting_period: Option<WaitingPeriod>,
    was_approved_at_start: bool,
    job_count: usize,
}

pub(crate) enum TransferResult {
    /// The waiting time that a client's timestamps prove.
    Timestamps(Requester, RecoverySetId, Option<u64>),
    Dealing(Requester, Result<Box<BackupDealing>, TransferError>, Box<ReleaseGuard>),
    ShareProof(Requester, Result<Box<ShareProof>, RequestError>),
}

impl From<TransferResult> for JobResult {
    fn from(result: TransferResult) -> Self {
        LifecycleResult::Transfer(result).into()
    }
}

impl Transfers {
    pub(crate) fn new(context: &Context) -> Self {
        let incarnation = context.cluster.get_current_incarnation(context.id);
        Self {
            was_approved_at_start: incarnation.is_some_and(|(approved, _)| {
                approved.public_key == context.identity.get_public_key()
            }),
            import_keys: BTreeMap::new(),
            waiting_period: WaitingPeriod::start_period(context),
            job_count: 0,
        }
    }

    /// Answers an authorized [`Operation::Transfer`].
    pub(crate) fn serve_request(
        &mut self,
        context: &mut Context,
        reconciler: &Reconciler,
        requester: Requester,
        request: Request,
    ) {
        let Operation::Transfer { namespace, step } = &request.item.operation else { return };
        let result = match &**step {
            TransferStep::OpenImport(import_id) => {
                self.open_import(context, &request, *import_id).map(Some)
            }
            TransferStep::CloseImport(import_id) => {
                // I2: the client can also close an import that has expired or is cancelled.
                let is_own_import = (context.cluster.get_imports().get(import_id))
                    .is_some_and(|import| import.client == request.authorization.client);
                let approval = match is_own_import {
                    true => Ok(()),
                    false => find_import(context, &request, *import_id).map(drop),
                };
                approval.map(|()| {
                    self.import_keys.remove(import_id);
                    Some(TransferOutput::Closed)
                })
            }
            TransferStep::OpenBackup(set_id, timestamps) => {
                self.verify_timestamps(context, requester, *set_id, timestamps).map(|()| None)
            }
            TransferStep::ExportKey(set_id, key_id, digest) => self
                .export_key(context, requester, &request, *set_id, (*namespace, *key_id, *digest))
                .map(|()| None),
            TransferStep::ProveShares(challenge, versions) => {
                self.prove_shares(context, requester, &request, *challenge, versions).map(|()| None)
            }
            TransferStep::ListShares(seeds) => {
                shares::list_shares(context, reconciler, &request, seeds).map(Some)
            }
        };
        match result {
            Ok(None) => {}
            Ok(Some(output)) => {
                context.send_response(requester, Ok(Response::Transfer(output.into())))
            }
            Err(error) => context.refuse_request(requester, &request, error),
        }
    }

    fn open_import(
        &mut self,
        context: &Context,
        request: &Request,
        import_id: ImportId,
    ) -> Result<TransferOutput, RequestError> {
        find_import(context, request, import_id)?;
        let generate_key = || {
            DecryptionKey::generate(&mut context.entropy.create_generator(Purpose::ImportKey))
                .into()
        };
        let public_key =
            self.import_keys.entry(import_id).or_insert_with(generate_key).get_public_key();
        let message =
            SignedImportKey::build_message(context.cluster.get_cluster_id(), import_id, public_key);
        let endorsement = sign_statement(context, &message)?;
        Ok(TransferOutput::ImportKey(SignedImportKey {
            node_id: context.id,
            public_key,
            endorsement,
        }))
    }

    pub(crate) fn get_import_key(
        &self,
        context: &Context,
        import_id: ImportId,
    ) -> Result<Arc<DecryptionKey>, RequestError> {
        self.import_keys.get(&import_id).cloned().ok_or_else(|| {
            let message = format!(
                "node_id {} has no key for import_id {import_id}; open the import and deal again",
                context.id
            );
            RequestError::new(ErrorCode::Unavailable, message)
        })
    }

    /// I2: erases the import keys of the imports that have expired, or are cancelled or omitted.
    pub(crate) fn expire_import_keys(&mut self, context: &Context) {
        self.import_keys.retain(|import_id, _| context.is_import_open(import_id));
    }

    pub(crate) fn erase_import_keys(&mut self) {
        self.import_keys.clear();
    }

    pub(crate) fn count_import_keys(&self) -> usize {
        self.import_keys.len()
    }

    pub(crate) fn count_jobs(&self) -> usize {
        self.job_count
    }

    /// S6: refuses `work` if too much is queued.
    fn start_job(
        &mut self,
        context: &mut Context,
        work: impl FnOnce() -> TransferResult + Send + 'static,
    ) -> Result<(), RequestError> {
        if self.job_count >= context.limits.queued_dealings {
            let message = format!("node_id {} has {} exports queued", context.id, self.job_count);
            return Err(RequestError::new(ErrorCode::Overloaded, message));
        }
        self.job_count += 1;
        context.start_job(Priority::Background, work);
        Ok(())
    }

    pub(crate) fn handle_result(&mut self, context: &mut Context, result: TransferResult) {
        self.job_count -= 1;
        let (requester, output) = match result {
            TransferResult::Timestamps(requester, set_id, proven_proven_ms) => {
                (requester, self.adopt_start(context, set_id, proven_proven_ms))
            }
            TransferResult::ShareProof(requester, proof) => {
                (requester, proof.map(|proof| TransferOutput::ShareProof(*proof)))
            }
            TransferResult::Dealing(requester, dealing, guard) => {
                context.releases.guard_output(requester.origin.into(), 0, *guard);
                let output = dealing.map(|dealing| TransferOutput::Dealing(*dealing));
                (requester, output.map_err(create_invalid_request_error))
            }
        };
        context.send_response(requester, output.map(|output| Response::Transfer(output.into())));
    }
}

/// I1: returns the approval `import_id`, if it is unexpired and names the client of `request`.
pub(crate) fn find_import<'a>(
    context: &'a Context,
    request: &Request,
    import_id: ImportId,
) -> Result<&'a Import, RequestError> {
    let (code, problem) = match context.cluster.get_imports().get(&import_id) {
        None => (ErrorCode::Unavailable, "is not approved"),
        Some(import) if import.client != request.authorization.client => {
            (ErrorCode::PermissionDenied, "is approved for another client")
        }
        Some(_) if context.cluster.is_import_cancelled(&import_id) => {
            (ErrorCode::PermissionDenied, "is cancelled")
        }
        Some(import) if import.expires_at_ms <= context.time.unix_ms => {
            // S7: this node's clock may be the wrong one.
            (ErrorCode::Unavailable, "has expired")
        }
        Some(import) => return Ok(import),
    };
    Err(RequestError::new(code, format!("import_id {import_id} {problem}")))
}

impl Context {
    /// Returns whether `import_id` is approved, and has neither expired nor been cancelled.
    pub(crate) fn is_import_open(&self, import_id: &ImportId) -> bool {
        let import = self.cluster.get_imports().get(import_id);
        import.is_some_and(|import| self.time.unix_ms < import.expires_at_ms)
            && !self.cluster.is_import_cancelled(import_id)
    }
}

pub(crate) fn create_invalid_request_error(error: impl ToString) -> RequestError {
    RequestError::new(ErrorCode::InvalidRequest, error.to_string())
}

fn get_incarnation(context: &Context) -> Result<IncarnationDigest, RequestError> {
    context.incarnation.ok_or_else(|| {
        RequestError::new(ErrorCode::Unavailable, format!("node_id {} is not approved", context.id))
    })
}

fn sign_statement(context: &Context, message: &[u8]) -> Result<Endorsement, RequestError> {
    let incarnation = get_incarnation(context)?;
    Ok(Endorsement { incarnation, signature: context.identity.sign_message(message) })
}
