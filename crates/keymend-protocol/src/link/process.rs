//! Which process of an incarnation is at the other end of a link.
//!
//! A copy of a data directory has the incarnation key, but not the key that the original process
//! generated when it started. The boot ID is the hash of that key, so a copy cannot claim it.

use std::collections::VecDeque;

use keymend_crypto::identity::{PublicKey, Signature, SigningKey};
use serde::{Deserialize, Serialize};

use super::UNRESPONSIVE_AFTER;
use crate::encoding::hash_parts;
use crate::{BootId, Instant};

/// The processes of one peer that a node remembers.
const MAX_KNOWN_PROCESS_COUNT: usize = 64;

/// One run of a node. Of two processes, the one that started first is the lesser.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Process {
    started_at_ms: u64,
    pub(super) boot_id: BootId,
}

impl Process {
    fn new(public_key: &PublicKey, started_at_ms: u64) -> Self {
        let parts: [&[u8]; 2] = [&public_key.0, &started_at_ms.to_be_bytes()];
        Self { started_at_ms, boot_id: BootId(hash_parts("keymend/1/boot-id", &parts)) }
    }
}

/// The key that exists only in this process's memory.
pub(crate) struct ProcessKey {
    key: SigningKey,
    started_at_ms: u64,
}

/// Proves the sender's boot ID on one link, in one direction.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ProcessProof {
    /// The key of the process.
    pub public_key: PublicKey,
    /// The wall clock at its start.
    pub started_at_ms: u64,
    /// Covers the link's secret, the sender's incarnation key and the boot ID.
    pub signature: Signature,
}

/// What a process signs: the hash of a link's secret and of the signer's incarnation key.
#[derive(Clone, Copy)]
pub(super) struct Challenge([u8; 32]);

impl Challenge {
    pub(super) fn new(link_secret: &[u8; 32], incarnation_key: &PublicKey) -> Self {
        Self(hash_parts("keymend/1/link-challenge", &[link_secret, &incarnation_key.0]))
    }

    fn encode_message(&self, boot_id: BootId) -> Vec<u8> {
        [self.0.as_slice(), &boot_id.0].concat()
    }
}

impl ProcessKey {
    pub(crate) fn new(key: SigningKey, started_at_ms: u64) -> Self {
        Self { key, started_at_ms }
    }

    pub(crate) fn compute_boot_id(&self) -> BootId {
        Process::new(&self.key.get_public_key(), self.started_at_ms).boot_id
    }

    pub(super) fn create_proof(&self, challenge: Challenge) -> ProcessProof {
        ProcessProof {
            public_key: self.key.get_public_key(),
            started_at_ms: self.started_at_ms,
            signature: self.key.sign_message(&challenge.encode_message(self.compute_boot_id())),
        }
    }
}

impl ProcessProof {
    /// Returns the process that answered `challenge`, if the signature is valid.
    pub(super) fn verify_process(&self, challenge: Challenge) -> Option<Process> {
        let process = Process::new(&self.public_key, self.started_at_ms);
        let message = challenge.encode_message(process.boot_id);
        self.public_key.verify_signature(&message, &self.signature).is_ok().then_some(process)
    }
}

/// The processes of one peer that have had the current link, and since when, the latest last.
#[derive(Default)]
pub(super) struct ProcessHistory(VecDeque<(BootId, Instant)>);

impl ProcessHistory {
    /// Returns whether a link of `boot_id` at `now` shows that two processes are running.
    ///
    /// Either another process has had the link since `boot_id` had it, or new processes come so
    /// fast that the oldest would be forgotten before it can dial again.
    pub(super) fn is_duplicate(&self, boot_id: BootId, now: Instant) -> bool {
        match self.0.iter().position(|(known, _)| *known == boot_id) {
            Some(index) => index + 1 < self.0.len(),
            None => {
                self.0.len() == MAX_KNOWN_PROCESS_COUNT && now - self.0[1].1 < UNRESPONSIVE_AFTER
            }
        }
    }

    pub(super) fn record_process(&mut self, boot_id: BootId, now: Instant) {
        self.0.retain(|(known, _)| *known != boot_id);
        if self.0.len() == MAX_KNOWN_PROCESS_COUNT {
            self.0.pop_front();
        }
        self.0.push_back((boot_id, now));
    }
}
