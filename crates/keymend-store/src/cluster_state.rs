//! The encoding of the two files of the cluster state.

use std::fs;
use std::path::Path;

use zeroize::Zeroizing;

use crate::SealingKey;
use crate::header::FileHeader;

/// One of the two files of the cluster state, so that a small change does not rewrite a large state.
#[derive(Clone, Copy, Debug)]
pub enum ClusterStatePart {
    /// The state at some earlier time.
    Base,
    /// What was appended since then, up to the first torn or damaged append.
    Recent,
}

/// The content of a [`ClusterStatePart`].
#[derive(Debug, Default, PartialEq, Eq)]
pub struct StoredClusterState {
    /// The written and the appended bytes.
    pub bytes: Vec<u8>,
    /// Whether some of them have only a checksum, as up to directory format 4. Otherwise the owner
    /// of the sealing key has written all of them.
    pub is_unauthenticated: bool,
}

/// Encodes and decodes the cluster state of one node.
pub(crate) struct ClusterStateCodec {
    header: Vec<u8>,
    mac_key: Zeroizing<[u8; 32]>,
}

impl ClusterStatePart {
    pub(crate) const ALL: [Self; 2] = [Self::Base, Self::Recent];

    pub(crate) fn get_file_name(self) -> &'static str {
        match self {
            Self::Base => "cluster-state",
            Self::Recent => "cluster-state-recent",
        }
    }
}

impl ClusterStateCodec {
    pub(crate) fn new(header: &FileHeader, sealing_key: &SealingKey) -> Self {
        let mac_key = sealing_key.derive_subkey("cluster state", header.cluster_id, header.node_id);
        Self { header: header.encode(), mac_key }
    }

    /// The checksum of an empty `state` marks a file that takes appends.
    pub(crate) fn encode_file(&self, state: &[u8]) -> Vec<u8> {
        let tag = if state.is_empty() { blake3::hash(b"") } else { self.compute_mac(state) };
        [&self.header, &tag.as_bytes()[..], state].concat()
    }

    pub(crate) fn encode_append(&self, bytes: &[u8]) -> Vec<u8> {
        let length = (bytes.len() as u64).to_le_bytes();
        [&length, &self.compute_mac(bytes).as_bytes()[..], bytes].concat()
    }

    pub(crate) fn read_part(
        &self,
        directory: &Path,
        part: ClusterStatePart,
    ) -> Option<StoredClusterState> {
        let mut content = fs::read(directory.join(part.get_file_name())).ok()?;
        let (tag, mut remainder) = content.strip_prefix(&*self.header)?.split_first_chunk()?;
        if blake3::hash(b"") != *tag {
            let is_unauthenticated = !self.check_tag(tag, remainder)?;
            content.drain(..self.header.len() + blake3::OUT_LEN);
            return Some(StoredClusterState { bytes: content, is_unauthenticated });
        }
        let mut state = StoredClusterState::default();
        while let Some((tag, bytes)) = split_append(&mut remainder)
            && let Some(is_authenticated) = self.check_tag(tag, bytes)
        {
            state.bytes.extend_from_slice(bytes);
            state.is_unauthenticated |= !is_authenticated;
        }
        Some(state)
    }

    /// Returns true if `tag` is the MAC of `bytes`, and false if it is their checksum.
    fn check_tag(&self, tag: &[u8; 32], bytes: &[u8]) -> Option<bool> {
        let is_authenticated = self.compute_mac(bytes) == *tag;
        (is_authenticated || blake3::hash(bytes) == *tag).then_some(is_authenticated)
    }

    fn compute_mac(&self, bytes: &[u8]) -> blake3::Hash {
        blake3::keyed_hash(&self.mac_key, bytes)
    }
}

/// Removes the first append from `appends`, and returns its tag and its bytes, unless it is torn.
fn split_append<'a>(appends: &mut &'a [u8]) -> Option<(&'a [u8; 32], &'a [u8])> {
    let (length, remainder) = appends.split_first_chunk()?;
    let (tag, remainder) = remainder.split_first_chunk()?;
    let bytes;
    (bytes, *appends) = remainder.split_at_checked(u64::from_le_bytes(*length).try_into().ok()?)?;
    Some((tag, bytes))
}
