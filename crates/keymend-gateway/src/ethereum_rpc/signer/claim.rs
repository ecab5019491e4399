//! Decides whether a call that has a nonce may send a transaction with it.

use alloy_primitives::B256;

use super::chain::{Chain, NodeEntry};
use crate::ethereum_rpc::call::Call;
use crate::ethereum_rpc::error::{Result, RpcError};
use crate::ethereum_rpc::history::{Entry, Payment};

/// What a call may do with its nonce.
pub(super) enum Claim {
    /// The history has counted a transmission of the payment.
    Send(Payment),
    /// The node has `hash`, which pays the call.
    Accepted { hash: B256, is_acknowledged: bool },
}

impl Chain {
    /// Asks the node about the previous attempts of `call`. Returns the claim of one that pays `call`.
    pub(super) async fn check_repetition(&self, nonce: u64, call: &Call) -> Result<Option<Claim>> {
        let Self { node, history, .. } = self;
        let entries = history.lock().get_entries(nonce).to_vec();
        let previous_hash = call.get_last_payment().map(Payment::compute_hash);
        let own_entries = entries.iter().filter(|entry| call.is_paid_by(&entry.payment));
        let own_hashes = Vec::from_iter(own_entries.map(|entry| entry.hash));
        if entries.iter().any(|entry| Some(entry.hash) != previous_hash) {
            // The chain can have mined any transaction with the nonce, not only its owner.
            let other_hashes = own_hashes.iter().filter(|hash| Some(**hash) != previous_hash);
            for hash in Vec::from_iter(previous_hash.into_iter().chain(other_hashes.copied())) {
                if node.fetch_mining_status(hash).await? == Some(true) {
                    let owner = format!("this call's transaction {hash}");
                    let claim = Claim::Accepted { hash, is_acknowledged: true };
                    return (call.is_repetition.then_some(Some(claim)))
                        .ok_or_else(|| RpcError::nonce_used(nonce, owner));
                }
            }
        }
        // `claim_nonce` decides between this call and an owner.
        if !entries.is_empty() || !self.is_counted(nonce).await? {
            return Ok(None);
        }
        match call.get_last_payment() {
            // A changed object may replace its own transaction.
            Some(payment) if node.has_transaction(payment.compute_hash()).await? => {
                let (hash, mut history) = (payment.compute_hash(), history.lock());
                history.import_entry(nonce, Entry::new(hash, payment.clone(), false));
                Ok(call.is_repetition.then(|| {
                    let is_acknowledged = history.acknowledge_entry(nonce, hash);
                    Claim::Accepted { hash, is_acknowledged }
                }))
            }
            _ if history.lock().get_owner(nonce).is_some() => Ok(None),
            _ => Err(RpcError::nonce_used(nonce, "a transaction that the gateway does not know")),
        }
    }

    /// Adds the last attempt of `call` to the history, unless it has only been refused.
    pub(super) fn import_attempt(&self, nonce: u64, call: &Call) {
        let Some((attempt, payment)) = call.attempt.as_ref().zip(call.get_last_payment()) else {
            return;
        };
        // A refusal in another file omits any later repetition that a kill left unanswered.
        // Behind an owner, the refused payment would inherit a nonce that its caller has given up.
        let mut history = self.history.lock();
        let may_claim = call.is_repetition && history.get_entries(nonce).is_empty();
        if attempt.refused_in.is_none_or(|id| may_claim && id != self.file.id) {
            history.import_entry(nonce, Entry::new(payment.compute_hash(), payment.clone(), false));
        }
    }

    /// Like [`Self::find_node_entry`], but asks only if the answer can change the claim of `call`.
    pub(super) async fn check_owner(&self, nonce: u64, call: &Call) -> Result<Option<NodeEntry>> {
        let Some(owner) = self.history.lock().get_owner(nonce) else { return Ok(None) };
        let previous_hash = call.get_last_payment().map(Payment::compute_hash);
        let is_only_attempt = Some(owner.hash) == previous_hash
            && call.is_repetition
            && !self.history.lock().is_contested(nonce, owner.hash);
        if owner.is_acknowledged() || is_only_attempt {
            return Ok(None);
        }
        let node_entry = self.find_node_entry(nonce).await?;
        // The lookup can have reached a lagging replica.
        let is_other_payment = |entry: &Entry| {
            entry.may_be_reported() && entry.payment.effect_hash != call.compute_effect_hash()
        };
        if node_entry.is_none()
            && call.request.to != Some(self.account_id.address)
            && self.history.lock().get_entries(nonce).iter().any(is_other_payment)
            && self.is_counted(nonce).await?
        {
            return Err(RpcError::nonce_used(nonce, "a transaction that the node does not report"));
        }
        Ok(node_entry)
    }

    async fn is_counted(&self, nonce: u64) -> Result<bool> {
        let count = self.node.fetch_pending_count(self.account_id.address).await?;
        Ok(nonce < self.history.lock().record_count(count))
    }

    /// Compares `call` with the owner of `nonce`. Returns `None` if `call` needs a `new_payment`.
    pub(super) fn claim_nonce(
        &self,
        nonce: u64,
        call: &mut Call,
        node_entry: Option<&NodeEntry>,
        mut new_payment: Option<Payment>,
    ) -> Result<Option<Claim>> {
        let mut history = self.history.lock();
        // `find_next_nonce` has chosen a free or vacant nonce, under the exclusive lock.
        if let Some(owner) = history.get_owner(nonce).filter(|_| !call.needs_nonce()) {
            let (hash, payment) = (owner.hash, &owner.payment);
            let cancellation_id = payment.call_id.get_cancellation_id();
            let is_other_call =
                call.attempt.is_some() && ![payment.call_id, cancellation_id].contains(&call.id);
            let has_same_effect =
                !is_other_call && payment.effect_hash == call.compute_effect_hash();
            // A fee increase has the ID of the payment that it replaces, which does not answer it.
            let is_same_call = has_same_effect
                && (payment.digest == call.compute_digest()?
                    || (call.is_repetition && !call.has_higher_fee(payment)));
            let is_cancellation = !is_other_call
                && call.request.to == Some(self.account_id.address)
                && (!call.is_repetition || call.id == cancellation_id);
            let is_accepted =
                owner.is_acknowledged() || node_entry.is_some_and(|found| found.entry.hash == hash);
            let with_id = |new: Option<Payment>, call_id| new.map(|new| Payment { call_id, ..new });
            if is_same_call && is_accepted {
                // This can be a second withdrawal with equal fields.
                if !call.is_repetition && (owner.is_acknowledged() || owner.may_be_reported()) {
                    let error = RpcError::equal_transaction(nonce, hash);
                    return Err(error.with_data("transaction_id", hash.to_string().into()));
                }
                call.id = payment.call_id;
                let is_acknowledged = history.acknowledge_entry(nonce, hash);
                return Ok(Some(Claim::Accepted { hash, is_acknowledged }));
            } else if is_same_call && !payment.signed.is_empty() {
                new_payment = Some(payment.clone());
            } else if has_same_effect {
                // The caller raises the fee, so a repetition of the first call is paid by this one.
                new_payment = with_id(new_payment, payment.call_id);
            } else if is_cancellation {
                new_payment = with_id(new_payment, cancellation_id);
            } else if !may_contest(history.get_entries(nonce), &owner, call, node_entry) {
                return Err(describe_conflict(nonce, call, &owner));
            }
        }
        let Some(payment) = new_payment else { return Ok(None) };
        history.start_transmission(nonce, &payment);
        Ok(Some(Claim::Send(payment)))
    }
}

/// Returns whether `call` may send a transaction beside `entries`, whose `owner` does not pay it.
fn may_contest(
    entries: &[Entry],
    owner: &Entry,
    call: &Call,
    node_entry: Option<&NodeEntry>,
) -> bool {
    let is_decided = entries.iter().any(Entry::is_acknowledged)
        || node_entry.is_some_and(|found| found.is_mined || found.entry.may_be_reported());
    let is_vacant = node_entry.is_none() && (owner.is_missing || !owner.may_resend());
    let is_contender = owner.payment.call_id != call.id.get_cancellation_id()
        && entries.iter().any(|entry| call.is_paid_by(&entry.payment));
    !is_decided && (is_vacant || is_contender)
}

/// Returns the error of `call`, whose nonce has gone to `owner`.
pub(super) fn describe_conflict(nonce: u64, call: &Call, owner: &Entry) -> RpcError {
    // Two calls are distinct payments if the gateway has chosen both nonces.
    let may_be_paid = owner.payment.effect_hash == call.compute_effect_hash()
        && (owner.payment.call_id.has_own_nonce || call.id.has_own_nonce);
    match may_be_paid {
        true => RpcError::equal_transaction(nonce, owner.hash),
        false => RpcError::nonce_taken(nonce, owner.hash),
    }
}
