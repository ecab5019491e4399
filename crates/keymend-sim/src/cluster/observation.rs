//! What the cluster shows to the checks.

use std::sync::Arc;

use keymend_crypto::SecretScalar;
use keymend_crypto::identity::PublicKey;
use keymend_protocol::key::KeyEntry;
use keymend_protocol::message::Frame;
use keymend_protocol::{AuditEvent, DealingId, KeyId, NodeId, RequestHandle};

use super::{Cluster, Disk, MachineId};

/// Something that a machine did.
pub(crate) enum Observation {
    /// A frame left a node, as the hook left it.
    FrameSent {
        recipient: NodeId,
        recipient_machine: MachineId,
        frame: Frame,
    },
    /// The hash of a creation's dealing reached a node (V6).
    CommitmentReceived {
        dealer: NodeId,
        dealing_id: DealingId,
    },
    /// A write became durable.
    EntryStored {
        key_id: KeyId,
        old: Option<Arc<KeyEntry>>,
        new: Option<Arc<KeyEntry>>,
    },
    Audited(AuditEvent),
    Responded(RequestHandle),
    /// The node has handled an input, so its reports may have changed.
    InputHandled,
}

/// The observations that the checks have not yet taken, and the bytes of every frame.
#[derive(Default)]
pub(super) struct Recording {
    observations: Vec<(MachineId, Observation)>,
    transcript: Vec<u8>,
    /// The secrets of every VOLE half that a job has computed.
    pub(super) vole_secrets: Vec<SecretScalar>,
}

impl Recording {
    /// Appends the encoding `bytes` of `frame`, without the first copy of each seed that it delivers.
    pub(super) fn append_frame(&mut self, frame: &Frame, mut bytes: &[u8]) {
        for delivered in crate::check::list_triple_seeds(frame) {
            let seed = delivered.seed.expose_bytes();
            let offset = bytes.array_windows().position(|window| window == seed);
            let (head, tail) = bytes.split_at(offset.expect("a frame contains its seeds in order"));
            self.transcript.extend_from_slice(head);
            bytes = &tail[seed.len()..];
        }
        self.transcript.extend_from_slice(bytes);
    }
}

impl Cluster {
    /// Starts to record observations and frames.
    pub(crate) fn start_recording(&mut self) {
        self.recording = Some(Recording::default());
    }

    /// Exchanges the recorded observations for the empty `buffer`.
    pub(crate) fn swap_observations(&mut self, buffer: &mut Vec<(MachineId, Observation)>) {
        if let Some(recording) = &mut self.recording {
            std::mem::swap(&mut recording.observations, buffer);
        }
    }

    /// Returns the concatenated bytes of every recorded frame.
    pub(crate) fn get_transcript(&self) -> &[u8] {
        self.recording.as_ref().map_or(&[], |recording| &recording.transcript)
    }

    pub(crate) fn get_vole_secrets(&self) -> &[SecretScalar] {
        self.recording.as_ref().map_or(&[], |recording| &recording.vole_secrets)
    }

    pub(crate) fn get_machine_node_id(&self, machine_id: MachineId) -> NodeId {
        self.machines[machine_id.0].node_id
    }

    pub(crate) fn get_machine_disk(&self, machine_id: MachineId) -> &Disk {
        &self.machines[machine_id.0].disk
    }

    pub(crate) fn get_machine_public_key(&self, machine_id: MachineId) -> PublicKey {
        self.machines[machine_id.0].disk.identity.get_public_key()
    }

    pub(crate) fn is_destroyed(&self, node_id: NodeId) -> bool {
        self.get_machine(node_id).is_destroyed
    }

    pub(super) fn record_observation(&mut self, machine_id: MachineId, observation: Observation) {
        if let Some(recording) = &mut self.recording {
            recording.observations.push((machine_id, observation));
        }
    }
}
