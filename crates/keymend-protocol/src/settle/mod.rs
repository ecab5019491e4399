//! The three rounds that take a dealt version from prepared to settled.
//!
//! Holders answer from their durable state and keep no session, so any node can drive a
//! half-finished version forward (V3).

mod decide;
mod driver;
mod holder;
mod stall;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use keymend_crypto::HOLDER_COUNT;
use rand::RngExt;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

pub(crate) use driver::Waiters;
pub(crate) use holder::{HolderWrite, ReplyTo, reply_to_driver};

use self::holder::{awaits_intermediate_holders, refuse_step};
use crate::api::{ErrorCode, RequestError, WaitList};
use crate::entropy::{EntropySource, Purpose};
use crate::event::Event;
use crate::key::{Certificate, Claim, Endorsement, Stage, VersionId};
use crate::lifecycle::Lifecycle;
use crate::reconcile::Reconciler;
use crate::{Context, KeyId, NodeId, RecordDigest};

/// A holder's proof that it has committed a version in its current boot.
///
/// It is a keyed hash of the record digest under a secret that is random per process start. Nobody
/// can name it before the holder has released it, so it needs no signature: each holder checks its
/// own, and all 5 sign the same set.
pub type Acknowledgement = [u8; 16];

/// A message about one version.
#[derive(Debug, Serialize, Deserialize)]
pub struct SettleMessage {
    /// The key.
    pub key_id: KeyId,
    /// The version.
    pub version: VersionId,
    /// The content.
    pub step: Step,
}

/// A driver's request or a holder's answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Step {
    /// Asks again for the prepare signature.
    Prepare,
    /// Asks the holder to store a prepare certificate (commit) or a settle certificate.
    Store(Arc<Certificate>),
    /// Asks for the settle signature on the acknowledgements of all 5 holders.
    Confirm([Acknowledgement; HOLDER_COUNT]),
    /// Answers `Prepare` and `Confirm`.
    Endorsed(Claim, Endorsement),
    /// Answers `Store` after the fsync, with the stage of the certificate.
    Stored(Stage, Acknowledgement),
    /// Answers `Store` of a refresh's prepare certificate, if the holder has versions that
    /// confirming it would drop (V7).
    Contested(Acknowledgement, Vec<RecordDigest>),
    /// The holder cannot take the step.
    Refused(RequestError),
}

pub(crate) struct Settlements {
    driven: BTreeMap<(KeyId, VersionId), driver::Settlement>,
    acknowledgement_key: Zeroizing<[u8; 32]>,
    /// The versions whose settle claim this process has signed, until it has their certificate.
    confirmed_versions: BTreeMap<KeyId, BTreeSet<VersionId>>,
}

fn create_acknowledgement_key(entropy: &EntropySource) -> Zeroizing<[u8; 32]> {
    Zeroizing::new(entropy.create_generator(Purpose::Acknowledgements).random())
}

impl Settlements {
    pub(crate) fn new(entropy: &EntropySource) -> Self {
        Self {
            driven: BTreeMap::new(),
            acknowledgement_key: create_acknowledgement_key(entropy),
            confirmed_versions: BTreeMap::new(),
        }
    }

    pub(crate) fn count_sessions(&self) -> usize {
        self.driven.len()
    }

    /// Returns the highest version of `key_id` that this node drives.
    pub(crate) fn find_highest(&self, key_id: &KeyId) -> Option<VersionId> {
        self.driven.keys().rfind(|(other, _)| other == key_id).map(|(_, version)| *version)
    }

    /// Collects the waits of all settlements, or of those of `selected_key`.
    pub(crate) fn collect_waits(&self, selected_key: Option<KeyId>, waits: &mut WaitList) {
        for ((key_id, _), settlement) in &self.driven {
            if selected_key.is_none_or(|selected| selected == *key_id) {
                settlement.collect_wait(waits);
            }
        }
    }
}

impl Lifecycle {
    pub(crate) fn handle_settle_message(
        &mut self,
        context: &mut Context,
        reconciler: &Reconciler,
        sender: NodeId,
        SettleMessage { key_id, version, step }: SettleMessage,
    ) {
        let reply_to = ReplyTo { driver: sender, key_id, version };
        match step {
            Step::Prepare => self.endorse_version(context, reply_to, None),
            Step::Confirm(_) if awaits_intermediate_holders(context, reconciler, reply_to) => {
                context.emit_event(Event::KeySuspected { sender, key_id });
                let problem = "asks the holders in later layouts before it confirms";
                refuse_step(context, reply_to, ErrorCode::Unavailable, problem)
            }
            Step::Confirm(acknowledgements) => {
                self.endorse_version(context, reply_to, Some(acknowledgements))
            }
            Step::Store(certificate) => self.store_certificate(context, reply_to, certificate),
            Step::Endorsed(..) | Step::Stored(..) | Step::Contested(..) | Step::Refused(_) => {
                self.count_settlement_vote(context, reconciler, sender, key_id, version, step)
            }
        }
    }

    /// Voids the acknowledgements given so far, because the node has lost a share while running.
    pub(crate) fn revoke_acknowledgements(&mut self, context: &mut Context) {
        self.settlements.acknowledgement_key = create_acknowledgement_key(&context.entropy);
    }
}
