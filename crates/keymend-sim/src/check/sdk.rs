//! The checks on what the SDK returns to its caller, whichever nodes it has asked: P1, P8, S6, S7 and V2.

use std::time::Duration;

use keymend_client::{Error, Key};
use keymend_crypto::Scheme;
use keymend_protocol::api::{ErrorCode, SignArguments, SignatureOutput};
use keymend_protocol::{KeyId, RequestId};

use super::{CheckResult, Checker, require};
use crate::{Cluster, RareState};

/// Covers the rounding of Tokio's timers.
const TIMEOUT_MARGIN: Duration = Duration::from_millis(10);

#[derive(Debug)]
pub(crate) enum SdkCall {
    Sign(RequestId, SignArguments),
    Read(KeyId),
    Refresh(KeyId),
    Create(Scheme),
    List,
}

pub(crate) enum SdkOutput {
    Signature(Box<SignatureOutput>),
    Key(Box<Key>),
    Listing(Vec<Key>),
}

/// A call that has ended.
pub(crate) struct SdkOutcome {
    pub(crate) call: SdkCall,
    /// The keys that P7 protected when the call started.
    pub(crate) protected_keys: Vec<KeyId>,
    pub(crate) started_at: Duration,
    pub(crate) duration: Duration,
    pub(crate) result: Result<SdkOutput, Error>,
}

impl Checker {
    pub(crate) fn check_sdk_outcome(
        &mut self,
        cluster: &Cluster,
        outcome: &SdkOutcome,
        timeout: Duration,
    ) -> CheckResult {
        let SdkOutcome { call, duration, .. } = outcome;
        // The timeout applies to each page of a listing.
        require!(
            matches!(call, SdkCall::List) || *duration <= timeout + TIMEOUT_MARGIN,
            "S6",
            "{call:?} took {duration:?} with a timeout of {timeout:?}"
        );
        match (call, &outcome.result) {
            (_, Err(error)) => self.check_sdk_error(cluster, outcome, error),
            (SdkCall::Sign(request_id, arguments), Ok(SdkOutput::Signature(output))) => {
                self.coverage.mark(RareState::SdkSignatureReturned);
                self.check_signature(cluster, *request_id, arguments, output)
            }
            (SdkCall::Read(key_id), Ok(SdkOutput::Key(key))) if key.record.key_id == *key_id => {
                self.check_status(key)?;
                self.check_returned_key(cluster, key, false)
            }
            (SdkCall::Refresh(key_id), Ok(SdkOutput::Key(key)))
                if key.record.key_id == *key_id && key.record.is_refresh() =>
            {
                self.check_returned_key(cluster, key, true)
            }
            (SdkCall::Create(scheme), Ok(SdkOutput::Key(key)))
                if key.record.descriptor.scheme == *scheme
                    && !outcome.protected_keys.contains(&key.record.key_id) =>
            {
                self.check_returned_key(cluster, key, true)
            }
            (SdkCall::List, Ok(SdkOutput::Listing(keys))) => {
                self.check_sdk_listing(cluster, outcome, keys)
            }
            (_, Ok(_)) => {
                require!(false, "P8", "the SDK's result does not answer {call:?}");
                Ok(())
            }
        }
    }

    /// S7: a listing has each key once, unless a node has had its destruction without the cancellation.
    fn check_sdk_listing(
        &self,
        cluster: &Cluster,
        outcome: &SdkOutcome,
        keys: &[Key],
    ) -> CheckResult {
        keys.iter()
            .filter(|key| !key.is_undetermined())
            .try_for_each(|key| self.check_status(key))?;
        for key_id in &outcome.protected_keys {
            let count = keys.iter().filter(|key| key.record.key_id == *key_id).count();
            let was_uninformed =
                |node_id| self.mistakes.was_uninformed(node_id, key_id, outcome.started_at);
            require!(
                count == 1 || (count == 0 && cluster.list_nodes().into_iter().any(was_uninformed)),
                "S7",
                "the SDK's listing has the confirmed key_id {key_id} {count} times"
            );
        }
        Ok(())
    }

    /// S7: no 2 Byzantine nodes cause a final error.
    fn check_sdk_error(
        &self,
        cluster: &Cluster,
        outcome: &SdkOutcome,
        error: &Error,
    ) -> CheckResult {
        let key_id = match &outcome.call {
            SdkCall::Sign(_, SignArguments { key_id, .. })
            | SdkCall::Read(key_id)
            | SdkCall::Refresh(key_id) => Some(*key_id),
            SdkCall::Create(_) | SdkCall::List => None,
        };
        let is_lost =
            |key_id| !outcome.protected_keys.contains(&key_id) || self.keys[&key_id].is_destroyed();
        let is_justified = match error.get_code() {
            // Skewed clocks may refuse any request.
            Some(ErrorCode::InvalidExpiry) => true,
            Some(ErrorCode::KeyDisabled) => (self.mistakes)
                .list_disabled_keys(cluster, cluster.get_time() - outcome.started_at)
                .any(|disabled| Some(disabled) == key_id),
            Some(ErrorCode::KeyNotFound | ErrorCode::KeyUnrecoverable) => {
                key_id.is_some_and(is_lost)
            }
            _ => error.is_retryable(),
        };
        require!(is_justified, "S7", "{:?} got the final error {error:?}", outcome.call);
        Ok(())
    }
}
