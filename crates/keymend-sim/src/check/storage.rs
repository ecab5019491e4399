//! The checks on every durable write: P2, P3, P5, T4 and V1.

use std::sync::Arc;

use keymend_crypto::{HOLDER_COUNT, SecretScalar, verify_share};
use keymend_protocol::catalog::Row;
use keymend_protocol::key::{
    Certificate, CertifiedRecord, HeldVersion, KeyEntry, KeyRecord, Stage, VersionId,
};
use keymend_protocol::{KeyId, NodeId};

use super::{CheckResult, Checker, require};
use crate::node_set::NodeSet;
use crate::{Cluster, RareState};

/// What any disk has ever held of one version.
pub(super) struct VersionHistory {
    pub(super) id: VersionId,
    pub(super) record: Arc<KeyRecord>,
    pub(super) holders: NodeSet,
    pub(super) shares: [Option<SecretScalar>; HOLDER_COUNT],
    pub(super) committed_by: NodeSet,
    pub(super) settled_by: NodeSet,
    verified_certificates: Vec<Arc<Certificate>>,
}

impl Checker {
    /// K2: returns whether a disk has held the settle certificate of the version of `row`.
    pub(crate) fn is_row_genuine(&self, row: &Row) -> bool {
        let mut versions =
            self.keys.get(&row.key_id).into_iter().flat_map(|key| key.versions.values());
        versions
            .any(|known| Row::from_record(&known.record) == *row && !known.settled_by.is_empty())
    }

    pub(super) fn check_write(
        &mut self,
        cluster: &Cluster,
        node_id: NodeId,
        key_id: KeyId,
        old: Option<&KeyEntry>,
        new: Option<&KeyEntry>,
    ) -> CheckResult {
        self.is_durability_outdated = true;
        let empty = KeyEntry::default();
        let (old, new) = (old.unwrap_or(&empty), new.unwrap_or(&empty));
        for version in &new.versions {
            self.check_stored_version(cluster, node_id, key_id, version)?;
        }
        if let Some(successor) = &new.successor {
            self.check_certificate(cluster, node_id, successor)?;
            require!(
                successor.certificate.get_stage() == Stage::Settled,
                "V1",
                "node_id {node_id} stored a forwarding record of key_id {key_id} that has not settled"
            );
            let id = successor.record.compute_version_id();
            self.get_version_history(id, &successor.record).settled_by.insert(node_id);
        }
        if !old.is_empty() && self.accept_erasure(node_id, key_id, new) {
            return Ok(());
        }
        let highest = new.get_committed().next().map(|version| version.id).max(new.get_floor());
        // A failed write can precede the one that drops the forwarding record.
        let is_forwarding_record_dropped =
            new.is_empty() && !cluster.get_holders(key_id).contains(&node_id);
        for version in
            old.versions.iter().filter(|version| new.find_version(&version.id.digest).is_none())
        {
            let is_obsolete = highest > Some(version.id) || is_forwarding_record_dropped;
            // V3: a released share stays on the disk, and no disk has ever had its settle certificate.
            let is_abandoned = version.id.number == 1
                && new.released.iter().any(|released| released.id == version.id)
                && self.keys[&key_id].confirmed.is_none()
                && self.get_version_history(version.id, &version.record).settled_by.is_empty();
            let is_prepared = version.get_stage() == Stage::Prepared;
            require!(
                is_obsolete || is_prepared || is_abandoned,
                "V1",
                "node_id {node_id} erased version {} of key_id {key_id} and has no higher one",
                version.id.number
            );
            self.coverage.mark_if(RareState::PreparedShareDropped, !is_obsolete && is_prepared);
            self.coverage.mark_if(RareState::AbandonedCreationErased, !is_obsolete && !is_prepared);
        }
        require!(
            new.get_floor().is_some()
                || (old.released.iter())
                    .all(|held| new.released.iter().any(|kept| kept.id == held.id)),
            "V1",
            "node_id {node_id} erased the released creation of key_id {key_id}"
        );
        let is_repaired = |version: &&HeldVersion| old.find_version(&version.id.digest).is_none();
        self.coverage.mark_if(
            RareState::TwoVersionsRepaired,
            new.get_committed().filter(is_repaired).count() > 1,
        );
        let numbers: Vec<_> = new.get_committed().map(|version| version.id.number).collect();
        self.coverage.mark_if(
            RareState::VersionNumberShared,
            numbers.windows(2).any(|pair| pair[0] == pair[1]),
        );
        Ok(())
    }

    fn check_stored_version(
        &mut self,
        cluster: &Cluster,
        node_id: NodeId,
        key_id: KeyId,
        version: &HeldVersion,
    ) -> CheckResult {
        let HeldVersion { id, record, share, .. } = version;
        let subject = || format!("version {} of key_id {key_id} on node_id {node_id}", id.number);
        if self.keys.get(&key_id).is_none_or(|key| !key.versions.contains_key(&id.digest)) {
            self.check_new_record(cluster, key_id, version)?;
        }
        let history = self.get_version_history(*id, record);
        require!(
            history.record == *record,
            "P5",
            "{} has another record than its digest",
            subject()
        );
        let index = share.get_index();
        require!(
            record.get_holder(index) == node_id,
            "P3",
            "{} is the share of index {index}",
            subject()
        );
        match &mut history.shares[index.to_offset()] {
            Some(original) => {
                require!(
                    original == share.expose_secret(),
                    "P5",
                    "{} differs from the original share",
                    subject()
                );
            }
            unknown => {
                let secret = unknown.insert(share.expose_secret().clone()).clone();
                let curve = record.descriptor.scheme.get_curve();
                let is_valid = verify_share(curve, &record.commitments, index, secret).is_ok();
                require!(is_valid, "P2", "{} fails the commitment check", subject());
            }
        }
        let Some(certified) = version.to_certified() else { return Ok(()) };
        history.committed_by.insert(node_id);
        if version.get_stage() == Stage::Settled {
            history.settled_by.insert(node_id);
        }
        self.check_certificate(cluster, node_id, &certified)
    }

    /// P5: every version has the public key that the key ID proves. T4: something authorized it.
    fn check_new_record(
        &mut self,
        cluster: &Cluster,
        key_id: KeyId,
        version: &HeldVersion,
    ) -> CheckResult {
        let HeldVersion { id, record, .. } = version;
        let validity = record.validate(cluster.get_cluster_state());
        require!(
            validity.is_ok() && record.key_id == key_id && record.compute_version_id() == *id,
            "P5",
            "a node stored an invalid record for key_id {key_id}: {validity:?}"
        );
        self.check_origin(record)?;
        let holders: NodeSet = record.holders.into_iter().collect();
        let mut earlier = self.keys.get(&key_id).into_iter().flat_map(|key| key.versions.values());
        let is_disjoint = earlier.any(|history| (history.holders & holders).is_empty());
        self.coverage.mark_if(RareState::KeyChangedCell, is_disjoint);
        Ok(())
    }

    fn check_certificate(
        &mut self,
        cluster: &Cluster,
        node_id: NodeId,
        certified: &CertifiedRecord,
    ) -> CheckResult {
        let CertifiedRecord { record, certificate } = certified;
        let history = self.get_version_history(record.compute_version_id(), record);
        if !history.verified_certificates.contains(certificate) {
            let validity = certified.verify(cluster.get_cluster_state());
            require!(
                validity.is_ok(),
                "P8",
                "node_id {node_id} stored an invalid certificate for key_id {}: {validity:?}",
                record.key_id
            );
            history.verified_certificates.push(certificate.clone());
        }
        Ok(())
    }

    fn get_version_history(
        &mut self,
        id: VersionId,
        record: &Arc<KeyRecord>,
    ) -> &mut VersionHistory {
        let versions = &mut self.keys.entry(record.key_id).or_default().versions;
        versions.entry(id.digest).or_insert_with(|| VersionHistory {
            id,
            record: record.clone(),
            holders: record.holders.into_iter().collect(),
            shares: Default::default(),
            committed_by: NodeSet::default(),
            settled_by: NodeSet::default(),
            verified_certificates: Vec::new(),
        })
    }
}
