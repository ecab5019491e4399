//! Finds the nonce of a new payment, and closes the gaps that would keep the chain from mining it.

use std::time::Duration;

use alloy_primitives::B256;
use tokio::time::{Instant, sleep};

use super::chain::{Chain, NodeEntry, describe_file_error};
use crate::ethereum_rpc::error::{Result, RpcError};
use crate::ethereum_rpc::history::{Entry, Status};
use crate::ethereum_rpc::node::Outcome;
use crate::ethereum_rpc::response::PendingResponse;

/// The age at which a transaction that the node's pending count lacks is sent again.
const RESEND_DELAY: Duration = Duration::from_secs(2);
/// The unreported live transactions at which a nonce gets no new payment. Each costs a lookup.
const MAX_CONTENDER_COUNT: usize = 32;
/// How long another process may take to write `is_reported` after its response.
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
const REPORT_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Whether the node has a transaction with a nonce.
enum NonceState {
    Filled { was_missing: bool },
    Vacant,
}

impl Chain {
    /// Returns the lowest nonce that the node lacks, after sending the payments that it may lack.
    ///
    /// It fails if that nonce is an acknowledged payment's, since a gap holds up all later ones.
    /// It sends no payment with `effect_hash` that is unknown to its caller, who can be the new one.
    pub(super) async fn find_next_nonce(&self, effect_hash: B256) -> Result<u64> {
        let mut nonce = self.node.fetch_pending_count(self.account_id.address).await?;
        let count = self.history.lock().record_count(nonce);
        // The node can lack an accepted payment only if it has lacked all before it.
        let mut may_be_dropped = true;
        loop {
            nonce = self.history.lock().skip_foreign_nonces(nonce, count);
            if self.history.lock().get_entries(nonce).is_empty() {
                self.load_entries(nonce).await?;
            }
            let Some(owner) = self.history.lock().get_owner(nonce) else { return Ok(nonce) };
            may_be_dropped &= owner.sent_at.elapsed() > RESEND_DELAY;
            // A lagging replica can lack a payment of another process that a recent count has had.
            let is_counted = nonce < count
                && !owner.may_resend()
                && self.history.lock().get_entries(nonce).iter().any(Entry::may_be_reported);
            if !is_counted
                && (may_be_dropped || owner.is_missing || owner.status == Status::Unknown)
            {
                match self.fill_nonce(nonce, &owner, effect_hash).await? {
                    NonceState::Filled { was_missing } => may_be_dropped &= was_missing,
                    NonceState::Vacant => break,
                }
            }
            nonce += 1;
        }
        // These wait behind the vacant nonce. The next search reports their failures.
        let later_owners = self.history.lock().list_later_owners(nonce);
        for (_, owner) in later_owners {
            if owner.is_acknowledged()
                && owner.may_resend()
                && !matches!(
                    self.node.send_payment(&owner.payment).await,
                    Outcome::Accepted { is_new: true }
                )
            {
                break;
            }
        }
        Ok(nonce)
    }

    /// Resends `owner` if a caller expects that, and otherwise asks the node.
    ///
    /// The history counts no resend: with no call open, `owner` has a transmission that counts for good.
    async fn fill_nonce(&self, nonce: u64, owner: &Entry, effect_hash: B256) -> Result<NonceState> {
        let is_duplicate = owner.payment.effect_hash == effect_hash && !owner.is_acknowledged();
        let (mut problem, mut is_rate_limited) = ("the node has dropped it".to_owned(), false);
        if owner.may_resend() && !is_duplicate {
            match self.node.send_payment(&owner.payment).await {
                Outcome::Accepted { is_new } => {
                    self.history.lock().raise_status(nonce, owner.hash, Status::Accepted);
                    return Ok(NonceState::Filled { was_missing: is_new });
                }
                Outcome::NonceUsed(_) => {
                    self.history.lock().raise_status(nonce, owner.hash, Status::Unknown);
                    return Ok(NonceState::Filled { was_missing: false });
                }
                Outcome::Refused(error) => {
                    (problem, is_rate_limited) =
                        (error.get_message().into(), error.has_code("unavailable"));
                }
                Outcome::Unknown(message) => problem = message,
            }
        }
        let blocked = RpcError::missing_transaction(nonce, owner.hash, &problem);
        if !is_rate_limited && self.find_node_entry(nonce).await?.is_some() {
            return Ok(NonceState::Filled { was_missing: false });
        }
        let mut history = self.history.lock();
        history.update_entry(nonce, owner.hash, |entry| entry.is_missing = true);
        let entries = history.get_entries(nonce);
        // A contender is reported only once it is mined, so those add up only over resets of a chain.
        let contender_count = entries.iter().filter(|entry| !entry.is_reported).count();
        let is_reserved =
            contender_count >= MAX_CONTENDER_COUNT || entries.iter().any(Entry::is_acknowledged);
        if is_rate_limited || is_reserved { Err(blocked) } else { Ok(NonceState::Vacant) }
    }

    /// Fails if a new payment with `next_nonce` can be mined besides an equal one whose caller has
    /// not learned its outcome. That caller can have looked for it in vain, and made this call.
    pub(super) async fn check_duplicates(
        &self,
        next_nonce: u64,
        effect_hash: B256,
        response: &PendingResponse,
    ) -> Result<()> {
        let nonces = self.file.list_unreported_nonces(self.account_id, effect_hash).await;
        let nonces = nonces.map_err(|error| describe_file_error("read", &error))?;
        let is_equal = |entry: &Entry| entry.payment.effect_hash == effect_hash;
        for nonce in nonces.into_iter().filter(|nonce| *nonce != next_nonce) {
            if self.history.lock().get_entries(nonce).is_empty() {
                self.load_entries(nonce).await?;
            }
            let mut entries = self.history.lock().get_entries(nonce).to_vec();
            entries.retain(is_equal);
            let Some(last) = entries.last() else { continue };
            if entries.iter().any(Entry::is_known_to_caller) {
                continue;
            }
            let hash = match self.find_node_entry(nonce).await? {
                Some(NodeEntry { entry, is_mined: true }) if !is_equal(&entry) => continue,
                Some(NodeEntry { entry, is_mined: false })
                    if !is_equal(&entry) || self.history.lock().is_contested(nonce, entry.hash) =>
                {
                    let message = format!(
                        "the equal transaction {} with nonce {nonce} can still be mined, and may \
                         be this call's; repeat the call once that nonce is mined",
                        last.hash
                    );
                    return Err(RpcError::nonce_blocked(nonce, entry.hash, message));
                }
                Some(NodeEntry { entry, .. }) => entry.hash,
                None => last.hash,
            };
            // A response that this caller has received precedes its request.
            let deadline = response.requested_at + REPORT_TIMEOUT;
            if entries.iter().any(|entry| entry.hash == hash && entry.is_from_file)
                && self.wait_for_report(nonce, hash, deadline).await?
            {
                continue;
            }
            // One earlier transaction answers one call, also within a batch.
            response.add_report(self.build_reference(nonce, hash));
            return Err(RpcError::equal_transaction(nonce, hash));
        }
        Ok(())
    }

    /// Returns whether the file marks `hash` as reported by `deadline`. It reads at least once.
    async fn wait_for_report(&self, nonce: u64, hash: B256, deadline: Instant) -> Result<bool> {
        loop {
            let entries = self.file.read_entries(self.account_id, nonce).await;
            let entries = entries.map_err(|error| describe_file_error("read", &error))?;
            let is_reported = entries.iter().any(|entry| entry.hash == hash && entry.is_reported);
            if is_reported || Instant::now() >= deadline {
                return Ok(is_reported);
            }
            sleep(REPORT_POLL_INTERVAL).await;
        }
    }
}
