//! A holder's answers in the prepare, commit and confirm rounds.

use std::sync::Arc;

use keymend_crypto::HOLDER_COUNT;

use super::{Acknowledgement, SettleMessage, Step};
use crate::api::{ErrorCode, RequestError};
use crate::encoding::hash_parts;
use crate::event::Event;
use crate::key::{
    Certificate, CertifiedRecord, Claim, Endorsement, HeldVersion, KeyEntry, Stage, VersionId,
};
use crate::{KeyId, Node, NodeId, RecordDigest};

#[derive(Clone, Copy)]
pub(super) struct ReplyTo {
    pub(super) driver: NodeId,
    pub(super) key_id: KeyId,
    pub(super) version: VersionId,
}

impl Node {
    /// Returns a function, for a job, that signs a claim as this node's incarnation.
    pub(crate) fn create_endorser(
        &self,
    ) -> Option<impl FnOnce(Claim, &RecordDigest) -> Endorsement + Send + use<>> {
        let (incarnation, identity) = (self.incarnation?, self.identity.clone());
        Some(move |claim: Claim, digest: &RecordDigest| Endorsement {
            incarnation,
            signature: identity.sign_message(&claim.get_signed_message(digest)),
        })
    }

    /// Signs the settle claim on `acknowledgements` or, without them, the prepare claim.
    pub(super) fn endorse_version(
        &mut self,
        reply_to: ReplyTo,
        acknowledgements: Option<[Acknowledgement; HOLDER_COUNT]>,
    ) {
        let Some(held) = self.find_durable_version(reply_to) else {
            return self.refuse_missing_version(reply_to);
        };
        if acknowledgements.is_some() && held.get_stage() == Stage::Committed {
            // L4: this node may have repaired the version after it reported that no key remains.
            // V7: an older dealing for an omitted layout would rank above it after the adoption.
            if self.needs_move(&held.record) || self.cluster.has_omitted_layout() {
                let problem = "knows a newer or an omitted layout beside that of";
                return self.refuse_step(reply_to, ErrorCode::VersionConflict, problem);
            }
            let rivals = self.list_rivals(reply_to);
            if rivals.iter().any(|rival| rival.certificate.is_some()) {
                let problem = "has committed a concurrent version above";
                return self.refuse_step(reply_to, ErrorCode::VersionConflict, problem);
            }
            // V7: the certificate of a prepared rival could appear later, and undo the refresh.
            if !rivals.is_empty() {
                let rival_ids: Vec<_> = rivals.iter().map(|rival| rival.id).collect();
                return self.update_key(
                    reply_to.key_id,
                    |entry| entry.versions.retain(|other| !rival_ids.contains(&other.id)),
                    move |node, is_durable| match is_durable {
                        true => node.endorse_version(reply_to, acknowledgements),
                        false => {
                            node.reply_to_driver(reply_to, Step::Refused(node.create_write_error()))
                        }
                    },
                );
            }
        }
        let digest = reply_to.version.digest;
        let claim = match acknowledgements {
            None => Claim::Prepare,
            // V1: the holder has had the version committed without interruption since its acknowledgement.
            Some(all)
                if held.certificate.is_some()
                    && all[held.share.get_index().to_offset()]
                        == self.compute_acknowledgement(&digest) =>
            {
                get_settle_claim(&all)
            }
            Some(_) => {
                return self.refuse_step(
                    reply_to,
                    ErrorCode::Unavailable,
                    "has restarted since it committed",
                );
            }
        };
        let Some(endorser) = self.create_endorser() else { return };
        self.compute_for_peer(
            reply_to.driver,
            move || endorser(claim, &digest),
            move |node, endorsement| {
                node.reply_to_driver(reply_to, Step::Endorsed(claim, endorsement))
            },
        );
    }

    /// V7: returns the rivals of the version that are durable or being written, possibly twice.
    fn list_rivals(&self, reply_to: ReplyTo) -> Vec<&HeldVersion> {
        let Some(held) = self.find_durable_version(reply_to) else { return Vec::new() };
        let entries =
            [self.keys.get_entry(&reply_to.key_id), self.keys.get_latest(&reply_to.key_id)];
        entries
            .into_iter()
            .flatten()
            .flat_map(|entry| self.dealings.list_rivals(entry, held))
            .collect()
    }

    pub(super) fn store_certificate(&mut self, reply_to: ReplyTo, certificate: Arc<Certificate>) {
        let stage = certificate.get_stage();
        let floor = self.keys.get_latest(&reply_to.key_id).and_then(KeyEntry::get_floor);
        if stage == Stage::Settled && reply_to.version.number > 1 && floor > Some(reply_to.version)
        {
            return self.acknowledge_superseded(reply_to);
        }
        let Some(held) = self.find_durable_version(reply_to) else {
            return self.refuse_missing_version(reply_to);
        };
        if held
            .certificate
            .as_ref()
            .is_some_and(|stored| stage == Stage::Committed || *stored == certificate)
        {
            return self.acknowledge_certificate(reply_to, stage);
        }
        let certified = CertifiedRecord { record: held.record.clone(), certificate };
        let check = self.prepare_certificate_check(&certified);
        self.compute_for_peer(
            reply_to.driver,
            move || check?.verify_signatures(),
            move |node, result| match (result, node.find_durable_version(reply_to).cloned()) {
                (Err(error), _) => node.refuse_step(
                    reply_to,
                    ErrorCode::Unavailable,
                    &format!("found that {error} in the certificate of"),
                ),
                // The version was erased meanwhile, so this call starts no further job.
                (Ok(()), None) => node.store_certificate(reply_to, certified.certificate),
                (Ok(()), Some(held)) => node.update_key(
                    reply_to.key_id,
                    |entry| {
                        entry.insert_version(HeldVersion {
                            certificate: Some(certified.certificate),
                            ..held
                        })
                    },
                    move |node, is_durable| match is_durable {
                        true => node.acknowledge_certificate(reply_to, stage),
                        false => {
                            node.reply_to_driver(reply_to, Step::Refused(node.create_write_error()))
                        }
                    },
                ),
            },
        );
    }

    /// V2: a durable settle certificate of a higher version has every effect that this one would.
    fn acknowledge_superseded(&mut self, reply_to: ReplyTo) {
        let reply = move |node: &mut Self, is_durable| {
            let step = match is_durable {
                // The holder lacks the version, so it releases no commit acknowledgement.
                true => Step::Stored(Stage::Settled, Acknowledgement::default()),
                false => Step::Refused(node.create_write_error()),
            };
            node.reply_to_driver(reply_to, step);
        };
        self.wait_until_durable(reply_to.key_id, reply);
    }

    /// Returns the version if it is durable and no write in flight erases it.
    fn find_durable_version(
        &self,
        ReplyTo { key_id, version, .. }: ReplyTo,
    ) -> Option<&HeldVersion> {
        self.keys.get_latest(&key_id)?.find_version(&version.digest)?;
        self.keys.get_entry(&key_id)?.find_version(&version.digest)
    }

    fn acknowledge_certificate(&mut self, reply_to: ReplyTo, stage: Stage) {
        let acknowledgement = self.compute_acknowledgement(&reply_to.version.digest);
        let rivals: Vec<_> =
            self.list_rivals(reply_to).iter().map(|rival| rival.id.digest).collect();
        let step = match stage == Stage::Committed && !rivals.is_empty() {
            true => Step::Contested(acknowledgement, rivals),
            false => Step::Stored(stage, acknowledgement),
        };
        self.reply_to_driver(reply_to, step);
    }

    fn compute_acknowledgement(&self, digest: &RecordDigest) -> Acknowledgement {
        *blake3::keyed_hash(&self.settlements.acknowledgement_key, &digest.0)
            .as_bytes()
            .first_chunk()
            .expect("a hash has 32 bytes")
    }

    fn refuse_missing_version(&mut self, reply_to: ReplyTo) {
        let ReplyTo { driver, key_id, version } = reply_to;
        let is_being_written = self
            .keys
            .get_latest(&key_id)
            .is_some_and(|entry| entry.find_version(&version.digest).is_some());
        if version.number == 1
            && (is_being_written || self.may_prepare_creation(key_id.get_seed(), driver))
        {
            return self.refuse_step(reply_to, ErrorCode::Unavailable, "is still preparing");
        }
        if self.keys.get_latest(&reply_to.key_id).and_then(|entry| entry.get_floor())
            < Some(reply_to.version)
        {
            self.emit_event(Event::KeySuspected { sender: driver, key_id });
        }
        self.refuse_step(reply_to, ErrorCode::VersionConflict, "does not hold");
    }

    fn refuse_step(&mut self, reply_to: ReplyTo, code: ErrorCode, problem: &str) {
        // V2: the message can reach a client, so it does not name a key that may be unsettled.
        let message = format!("node_id {} {problem} version {}", self.id, reply_to.version.number);
        self.reply_to_driver(reply_to, Step::Refused(RequestError::new(code, message)));
    }

    fn reply_to_driver(&mut self, ReplyTo { driver, key_id, version }: ReplyTo, step: Step) {
        self.send(driver, SettleMessage { key_id, version, step });
    }
}

pub(super) fn get_settle_claim(acknowledgements: &[Acknowledgement; HOLDER_COUNT]) -> Claim {
    Claim::Settle(hash_parts("keymend/1/acknowledgements", &[acknowledgements.as_flattened()]))
}
