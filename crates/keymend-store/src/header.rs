//! The header that starts the identity file, the cluster state file and the share file.

use std::path::Path;

use crate::{SealingKey, StoreError};

/// The version of the file formats that this release reads and writes.
pub const FORMAT_VERSION: u32 = 1;
/// C1: the format version of the identity file, which stands for the whole directory. It rises
/// whenever the directory can hold something that the previous release would ignore.
pub const DIRECTORY_FORMAT_VERSION: u32 = 6;
/// C4: the directory format that this release writes until the operators finalize its upgrade.
pub const BASE_DIRECTORY_FORMAT: u32 = 5;

pub(crate) const HEADER_LENGTH: usize = 64;
const MAGIC: &[u8; 8] = b"keymend\0";
const CHECKSUM_OFFSET: usize = 48;

/// Names a file's format, owner and sealing key. Its layout is the same in every format version,
/// and its checksum distinguishes a damaged file from an intact file of another owner.
#[derive(Clone, Copy, Debug)]
pub(crate) struct FileHeader {
    pub(crate) format_version: u32,
    pub(crate) cluster_id: [u8; 16],
    pub(crate) node_id: u32,
    pub(crate) key_check: [u8; 16],
}

impl FileHeader {
    pub(crate) fn new(cluster_id: [u8; 16], node_id: u32, sealing_key: &SealingKey) -> Self {
        let subkey = sealing_key.derive_subkey("key check", cluster_id, node_id);
        let key_check = *subkey.first_chunk().expect("a subkey has 32 bytes");
        Self { format_version: FORMAT_VERSION, cluster_id, node_id, key_check }
    }

    pub(crate) fn with_format(self, format_version: u32) -> Self {
        Self { format_version, ..self }
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        let mut bytes = [
            &MAGIC[..],
            &self.format_version.to_le_bytes(),
            &self.cluster_id,
            &self.node_id.to_le_bytes(),
            &self.key_check,
        ]
        .concat();
        let checksum = blake3::hash(&bytes);
        bytes.extend(&checksum.as_bytes()[..HEADER_LENGTH - CHECKSUM_OFFSET]);
        bytes
    }

    /// Decodes the start of a file, or returns `None` if the header is damaged.
    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        let (format_version, fields) = bytes.strip_prefix(MAGIC)?.split_first_chunk()?;
        let (cluster_id, fields) = fields.split_first_chunk()?;
        let (node_id, fields) = fields.split_first_chunk()?;
        let header = Self {
            format_version: u32::from_le_bytes(*format_version),
            cluster_id: *cluster_id,
            node_id: u32::from_le_bytes(*node_id),
            key_check: *fields.first_chunk()?,
        };
        bytes.starts_with(&header.encode()).then_some(header)
    }

    /// Refuses the file at `path` unless this header equals `expected`.
    pub(crate) fn check_matches(&self, expected: &Self, path: &Path) -> Result<(), StoreError> {
        let path = path.to_owned();
        if self.format_version != expected.format_version {
            Err(StoreError::UnsupportedFormat { path, version: self.format_version })
        } else if self.cluster_id != expected.cluster_id {
            Err(StoreError::WrongCluster {
                path,
                expected: expected.cluster_id,
                actual: self.cluster_id,
            })
        } else if self.node_id != expected.node_id {
            Err(StoreError::WrongNode { path, expected: expected.node_id, actual: self.node_id })
        } else if self.key_check != expected.key_check {
            Err(StoreError::WrongSealingKey { path })
        } else {
            Ok(())
        }
    }
}
