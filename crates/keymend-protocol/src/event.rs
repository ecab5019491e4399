//! How one subsystem affects the others.

use std::sync::Arc;

use crate::KeyId;
use crate::key::{KeyEntry, KeyRecord};

/// Something that a subsystem has done or found. `Node::dispatch_events` lists the receivers.
pub(crate) enum Event {
    /// The node holds its first key of a scheme.
    SchemeAdded,
    /// The settle certificate of a version that the node held has become durable.
    VersionSettled(Arc<KeyRecord>),
    /// `entry` has replaced the durable entry of a key.
    EntryChanged { key_id: KeyId, previous: Option<Arc<KeyEntry>>, entry: Arc<KeyEntry> },
}
