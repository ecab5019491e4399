//! P3 and P8: where secrets travel.

use std::collections::BTreeSet;
use std::ops::{Add, Sub};

use k256::elliptic_curve::PrimeField;
use keymend_crypto::{Curve, SecretScalar};
use keymend_protocol::NodeId;
use keymend_protocol::deal::{DealMessage, Purpose, Reason};
use keymend_protocol::message::{Frame, Message};
use keymend_protocol::reconcile::ReconcileMessage;

use super::storage::VersionHistory;
use super::{CheckResult, Checker, require};
use crate::{Cluster, MachineId, RareState, list_contribution_targets};

impl Checker {
    /// R3, R4: an honest helper's contribution goes only to the holder whose share it restores.
    pub(super) fn check_frame(
        &mut self,
        cluster: &Cluster,
        sender_machine: MachineId,
        (recipient, recipient_machine): (NodeId, MachineId),
        frame: &Frame,
    ) -> CheckResult {
        for target in list_contribution_targets(&frame.message) {
            let sender = cluster.get_machine_node_id(sender_machine);
            let history =
                self.keys.get(&target.key_id).and_then(|key| key.versions.get(&target.digest));
            let is_entitled = history.is_some_and(|history| {
                let helpers = history.record.get_members(target.helpers);
                history.holders.contains(recipient)
                    && helpers.contains(&sender)
                    && !helpers.contains(&recipient)
            });
            require!(
                is_entitled,
                "P8",
                "node_id {sender} sent node_id {recipient} a contribution for {target:?}"
            );
            let public_key = cluster.get_machine_public_key(recipient_machine);
            let is_fenced = cluster.find_machine_node(sender_machine).is_some_and(|node| {
                let current = node.get_cluster_state().get_current_incarnation(recipient);
                current.is_none_or(|(incarnation, _)| incarnation.public_key != public_key)
            });
            require!(
                !is_fenced,
                "T2",
                "node_id {sender} sent a contribution to an incarnation of node_id {recipient} that is not current"
            );
        }
        match &frame.message {
            Message::Reconcile(ReconcileMessage::View(view)) => {
                self.coverage.mark_if(RareState::VersionDenied, !view.denied.is_empty());
            }
            Message::Deal(DealMessage::Start(plan)) => {
                if let Purpose::Reshare(resharing) = &plan.purpose {
                    let is_superseding = matches!(resharing.reason, Reason::Supersede);
                    self.coverage.mark_if(RareState::VersionSuperseded, is_superseding);
                }
            }
            _ => {}
        }
        Ok(())
    }

    pub(crate) fn record_source_shares(&mut self, source: &crate::KeySource) {
        self.source_shares.extend(source.dealers.iter().map(|(.., share)| *share.expose_bytes()));
    }

    /// P3: no frame of the whole run contains a share or a full key, in either byte order.
    /// S8: none contains a triple seed, outside the fields that deliver it.
    /// S10: none contains one of the `vole_secrets`.
    ///
    /// This runs last, because a frame can precede the write that shows the secret to the checks.
    pub(crate) fn check_transcript(
        &self,
        transcript: &[u8],
        vole_secrets: &[SecretScalar],
    ) -> CheckResult {
        let mut secrets: BTreeSet<_> = self.five_holder.seeds.keys().copied().collect();
        let versions = self.keys.values().flat_map(|key| key.versions.values());
        let shares = versions.clone().flat_map(|history| history.shares.iter().flatten());
        let scalars = shares.chain(vole_secrets).map(|scalar| *scalar.expose_bytes());
        let scalars = scalars.chain(self.source_shares.iter().copied());
        for mut secret in scalars.chain(versions.filter_map(reconstruct_key)) {
            secrets.insert(secret);
            secret.reverse();
            secrets.insert(secret);
        }
        let offset = find_secret(transcript, &secrets);
        require!(
            offset.is_none(),
            "P3",
            "the frames contain a share, a key, a triple seed or a VOLE secret at offset {offset:?}"
        );
        Ok(())
    }
}

fn find_secret(bytes: &[u8], secrets: &BTreeSet<[u8; 32]>) -> Option<usize> {
    // A Bloom filter with one hash. It grows, because the VOLEs of one seed have many secrets.
    let bit_count = (64 * secrets.len()).max(1 << 16).next_power_of_two();
    let locate_bit = |secret: &[u8; 32]| {
        let index = u32::from_le_bytes(secret.as_chunks().0[2]) as usize & (bit_count - 1);
        (index / 64, 1u64 << (index % 64))
    };
    let mut filter = vec![0; bit_count / 64];
    secrets.iter().map(locate_bit).for_each(|(offset, mask)| filter[offset] |= mask);
    bytes.array_windows().position(|window| {
        let (offset, mask) = locate_bit(window);
        filter[offset] & mask != 0 && secrets.contains(window)
    })
}

/// Interpolates the shares of the indexes 1, 2 and 3 at 0, if they are known.
fn reconstruct_key(history: &VersionHistory) -> Option<[u8; 32]> {
    fn interpolate<S: Copy + Add<Output = S> + Sub<Output = S>>(
        shares: [&SecretScalar; 3],
        decode: impl Fn([u8; 32]) -> Option<S>,
    ) -> Option<S> {
        let [first, second, third] = shares.map(|share| decode(*share.expose_bytes()));
        let difference = first? - second?;
        Some(difference + difference + difference + third?)
    }
    let [Some(first), Some(second), Some(third), ..] = &history.shares else { return None };
    let shares = [first, second, third];
    match history.record.descriptor.scheme.get_curve() {
        Curve::Ed25519 => interpolate(shares, |bytes| {
            curve25519_dalek::Scalar::from_canonical_bytes(bytes).into_option()
        })
        .map(|key| key.to_bytes()),
        Curve::Secp256k1 => {
            interpolate(shares, |bytes| k256::Scalar::from_repr(bytes.into()).into_option())
                .map(|key| key.to_repr().into())
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    use keymend_crypto::Scheme;
    use keymend_protocol::repair::RepairMessage;
    use keymend_protocol::{EcdsaMode, KeyId, RequestHandle};

    use super::*;
    use crate::cluster::Observation;
    use crate::{ClusterOptions, Verdict};

    fn start_with_checked_key(scheme: Scheme) -> (Cluster, Checker, KeyId) {
        let (mut cluster, mut checker) = (Cluster::with_node_count(5), Checker::default());
        let request = cluster.create_key_request(scheme);
        checker.record_request(RequestHandle(0), request.clone(), NodeId(1));
        let record = cluster.execute_key_request(NodeId(1), request).unwrap().record;
        for holder in record.holders {
            let entry = cluster.get_stored_entry(holder, record.key_id).map(AsRef::as_ref);
            checker.check_write(&cluster, holder, record.key_id, None, entry).unwrap();
        }
        (cluster, checker, record.key_id)
    }

    /// P3, R4
    #[test]
    fn frames_of_a_range_repair_pass_both_checks() {
        let (mut cluster, mut checker, key_id) = start_with_checked_key(Scheme::Ed25519);
        let (recorder, frames) = mpsc::channel();
        cluster.set_frame_hook(move |sender, recipient, frame| {
            if let Message::Repair(RepairMessage::RangeResponse(_)) = frame.message {
                let mut bytes = Vec::new();
                frame.encode_into(&mut bytes);
                recorder.send((sender, recipient, bytes)).unwrap();
            }
            Verdict::Deliver
        });
        cluster.replace_node(NodeId(1));
        cluster.wait_until("the share is stored", |cluster| {
            cluster.get_stored_entry(NodeId(1), key_id).is_some()
        });
        let mut contribution_count = 0;
        for (sender, recipient, bytes) in frames.try_iter() {
            let frame = Frame::decode(&bytes).unwrap();
            let recipient = (recipient, cluster.get_machine_id(recipient));
            assert_eq!(
                checker.check_frame(&cluster, cluster.get_machine_id(sender), recipient, &frame),
                Ok(())
            );
            assert_eq!(checker.check_transcript(&bytes, &[]), Ok(()));
            contribution_count += list_contribution_targets(&frame.message).len();
        }
        assert_eq!(contribution_count, 3);
    }

    /// S8, S10
    #[test]
    fn frames_of_ecdsa_contain_no_seed_and_no_vole_secret() {
        for (ecdsa_mode, seed_count) in [(EcdsaMode::Compact, 10), (EcdsaMode::Baseline, 0)] {
            let options = ClusterOptions { node_count: 5, ecdsa_mode, ..Default::default() };
            let (mut cluster, mut checker) = (Cluster::start(options), Checker::default());
            cluster.start_recording();
            let key = cluster.create_key(Scheme::EcdsaSecp256k1);
            cluster.run_for(Duration::from_secs(5));
            cluster.sign_with_key(NodeId(1), &key).unwrap();
            cluster.crash_node(NodeId(5));
            cluster.sign_with_key(NodeId(1), &key).unwrap();

            let mut observations = Vec::new();
            cluster.swap_observations(&mut observations);
            for (machine_id, observation) in observations {
                if let Observation::FrameSent { recipient, recipient_machine, frame } = observation
                {
                    let sender = cluster.get_machine_node_id(machine_id);
                    checker
                        .check_five_holder_frame(sender, (recipient, recipient_machine), &frame)
                        .unwrap();
                }
            }
            assert_eq!(checker.five_holder.seeds.len(), seed_count);
            let (transcript, secrets) = (cluster.get_transcript(), cluster.get_vole_secrets());
            assert_eq!(checker.check_transcript(transcript, secrets), Ok(()));
            // Each of the 20 directions has a VOLE, whose halves have at least 5 secrets.
            assert!(secrets.len() >= 100, "{}", secrets.len());
            for secret in &secrets[..20] {
                assert!(checker.check_transcript(secret.expose_bytes(), secrets).is_err());
            }
        }
    }

    #[test]
    fn finds_planted_share_and_key() {
        for scheme in [Scheme::Ed25519, Scheme::Bip340] {
            let (_, mut checker, key_id) = start_with_checked_key(scheme);
            let history = checker.keys[&key_id].versions.values().next().unwrap();
            let key = reconstruct_key(history).unwrap();
            let share = *history.shares[4].as_ref().unwrap().expose_bytes();
            assert_eq!(checker.check_transcript(&[7; 100], &[]), Ok(()));
            checker.five_holder.seeds.entry([8; 32]).or_default();
            for secret in [key, share, [8; 32]] {
                let transcript = [&[7; 9][..], &secret].concat();
                assert_eq!(checker.check_transcript(&transcript, &[]).unwrap_err().rule, "P3");
            }
        }
    }
}
