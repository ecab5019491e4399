//! The readable trace of a run, and the hash by which two runs are compared.

use std::fmt::{self, Write};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use keymend_protocol::AuditEvent;
use keymend_protocol::api::Response;
use keymend_protocol::key::{KeyEntry, VersionId};
use keymend_protocol::link::LinkMessage;
use keymend_protocol::message::Message;
use keymend_protocol::reconcile::ReconcileMessage;
use keymend_protocol::settle::Step;

use crate::cluster::Observation;
use crate::{Cluster, MachineId};

const MAX_LINE_LENGTH: usize = 400;

/// How much of a run is written to [`super::SeedReport::trace`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TraceLevel {
    /// Nothing.
    Off,
    /// Faults, requests, results, writes, audit events and reports.
    Events,
    /// Also every frame except heartbeats and inventory summaries.
    Frames,
}

pub(super) struct Trace {
    level: TraceLevel,
    pub(super) text: String,
    hasher: DefaultHasher,
}

impl Trace {
    pub(super) fn new(level: TraceLevel) -> Self {
        Self { level, text: String::new(), hasher: DefaultHasher::new() }
    }

    /// Hashes the time and machine of every observation, and every byte of `transcript`.
    pub(super) fn compute_hash(&self, transcript: &[u8]) -> u64 {
        let mut hasher = self.hasher.clone();
        blake3::hash(transcript).hash(&mut hasher);
        hasher.finish()
    }

    pub(super) fn write_line(&mut self, time: Duration, line: fmt::Arguments<'_>) {
        if self.level > TraceLevel::Off {
            let line = shorten_digests(&line.to_string());
            writeln!(self.text, "{:10.6} {line}", time.as_secs_f64())
                .expect("a string accepts any text");
        }
    }

    pub(super) fn record_observation(
        &mut self,
        cluster: &Cluster,
        machine_id: MachineId,
        observation: &Observation,
    ) {
        let node_id = cluster.get_machine_node_id(machine_id);
        self.hasher.write_u64((cluster.get_time().as_micros() as u64) << 8 | u64::from(node_id.0));
        if self.level == TraceLevel::Off {
            return;
        }
        let line = match observation {
            Observation::FrameSent { recipient, frame, .. } if self.level == TraceLevel::Frames => {
                let Some(description) = describe_message(&frame.message) else { return };
                format!("-> {recipient}: {description:.MAX_LINE_LENGTH$}")
            }
            Observation::EntryStored { key_id, new, .. } => {
                format!(
                    "stores {key_id}:{}",
                    new.as_deref().map(describe_entry).unwrap_or_default()
                )
            }
            Observation::Audited(AuditEvent::ChangeAccepted { change, .. }) => {
                format!("accepts change {change}")
            }
            Observation::Audited(AuditEvent::Signed { key_id, version, signers, .. }) => {
                format!("signs with version {version} of {key_id} among {signers:?}")
            }
            Observation::Audited(event) => format!("logs {event:?}"),
            Observation::Responded(handle) => {
                match cluster.find_reply(*handle).map(|reply| &reply.result) {
                    Some(Ok(Response::Key(key))) => {
                        format!(
                            "answers {handle:?}: {} {}",
                            key.record.key_id,
                            describe_version(key.record.compute_version_id())
                        )
                    }
                    Some(Err(error)) => format!("answers {handle:?}: {:?}: {error}", error.code),
                    _ => format!("answers {handle:?}: success"),
                }
            }
            Observation::FrameSent { .. }
            | Observation::CommitmentReceived { .. }
            | Observation::InputHandled => return,
        };
        let role = if cluster.get_machine_id(node_id) == machine_id { "node" } else { "zombie" };
        self.write_line(cluster.get_time(), format_args!("  {role} {node_id} {line}"));
    }
}

fn describe_version(id: VersionId) -> String {
    format!("L{}.v{}.{}", id.layout.number, id.number, id.digest)
}

fn describe_entry(entry: &KeyEntry) -> String {
    let versions = entry
        .versions
        .iter()
        .map(|version| format!(" {} {:?}", describe_version(version.id), version.get_stage()));
    let successor = entry
        .successor
        .iter()
        .map(|moved| format!(" moved to {}", describe_version(moved.record.compute_version_id())));
    versions.chain(successor).collect()
}

fn describe_message(message: &Message) -> Option<String> {
    let describe_list = |versions: &[(VersionId, _)]| {
        let describe =
            |(id, stage): &(VersionId, _)| format!("{} {stage:?}", describe_version(*id));
        versions.iter().map(describe).collect::<Vec<_>>().join(", ")
    };
    let text = match message {
        Message::Link(LinkMessage::Heartbeat(_))
        | Message::Reconcile(ReconcileMessage::Summary { .. }) => return None,
        Message::Link(LinkMessage::Changes { changes, .. }) => {
            format!("Changes: {}", changes.len())
        }
        Message::Reconcile(ReconcileMessage::Pull(request)) => format!("Pull {}", request.pull_id),
        Message::Reconcile(ReconcileMessage::Page(page)) => {
            let keys = page
                .keys
                .iter()
                .map(|(key_id, versions)| format!(" {key_id} [{}]", describe_list(versions)));
            format!("Page {}:{}", page.pull_id, keys.collect::<String>())
        }
        Message::Reconcile(ReconcileMessage::Query { key_id, round, known }) => {
            format!("Query {round}: {key_id} [{}]", describe_list(known))
        }
        Message::Reconcile(ReconcileMessage::View(view)) => format!(
            "View {}: {} [{}], successor {:?}, denied {:?}",
            view.round,
            view.key_id,
            describe_list(&view.versions),
            view.successor.map(describe_version),
            view.denied.iter().copied().map(describe_version).collect::<Vec<_>>(),
        ),
        Message::Settle(message) => {
            let step = match &message.step {
                Step::Store(certificate) => format!("Store({:?})", certificate.get_stage()),
                Step::Stored(stage, _) => format!("Stored({stage:?})"),
                Step::Confirm(_) => "Confirm".into(),
                Step::Endorsed(..) => "Endorsed".into(),
                step => format!("{step:?}"),
            };
            format!("{step} {} {}", message.key_id, describe_version(message.version))
        }
        message => format!("{message:?}"),
    };
    Some(shorten_digests(&text))
}

/// Cuts every run of at least 32 hexadecimal digits to its first 4 and last 2.
fn shorten_digests(text: &str) -> String {
    let is_delimiter = |character: char| !character.is_ascii_hexdigit();
    let shorten = |part: &str| match part.trim_end_matches(is_delimiter).len() {
        length @ 32.. => [&part[..4], &part[length - 2..]].concat(),
        _ => part.to_owned(),
    };
    text.split_inclusive(is_delimiter).map(shorten).collect()
}
