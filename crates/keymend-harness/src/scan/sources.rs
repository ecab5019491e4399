//! The byte sequences that the scan searches.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use keymend_protocol::NodeId;
use keymend_store::SealingKey;
use keymend_store::inspect::DirectoryReader;
use procfs::process::{MMPermissions, Process};
use zeroize::Zeroizing;

use super::patterns::MAX_FORM_BYTES;

const CHUNK_BYTES: u64 = 4 << 20;

/// A class of sources. Each gets its own canaries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum SourceKind {
    /// A file as stored.
    File,
    /// The content of a compressed file, such as a closed audit file.
    DecompressedFile,
    /// The unsealed records of a data directory.
    UnsealedStore,
    Log,
    ApiResponses,
    PeerMessages,
    /// The memory of a node.
    Memory,
    /// The memory of this process, which runs the SDK.
    ClientMemory,
}

/// Where a canary was planted.
#[derive(Clone, Copy, Debug)]
pub struct CanaryTarget {
    pub kind: SourceKind,
    /// Empty if the canary may be in any source of `kind`.
    pub file_name_prefix: &'static str,
}

impl From<SourceKind> for CanaryTarget {
    fn from(kind: SourceKind) -> Self {
        Self { kind, file_name_prefix: "" }
    }
}

impl CanaryTarget {
    pub fn includes_source(self, source: &Source) -> bool {
        let file_name = source.path.file_name().unwrap_or_default().to_string_lossy();
        self.kind == source.kind && file_name.starts_with(self.file_name_prefix)
    }
}

/// The two ends of a link, in ascending order.
pub type Link = [NodeId; 2];

/// Whose secrets a source may contain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Owner {
    Node(NodeId),
    Link(Link),
}

impl SourceKind {
    /// Returns whether canaries reach such a source as text.
    pub fn is_text(self) -> bool {
        matches!(self, Self::ApiResponses | Self::Memory)
    }
}

/// A file with the content of a source.
pub struct Source {
    pub kind: SourceKind,
    pub path: PathBuf,
    /// Only peer messages, a node's memory and unsealed stores have one.
    pub owner: Option<Owner>,
}

impl Source {
    /// Returns the offsets of the chunks.
    pub fn list_chunks(&self) -> Result<impl Iterator<Item = u64> + use<>> {
        Ok((0..self.path.metadata()?.len()).step_by(CHUNK_BYTES as usize))
    }

    /// Returns the chunk at `offset`, followed by its overlap with the next one.
    pub fn read_chunk(&self, offset: u64) -> Result<(Vec<u8>, u64)> {
        let file =
            File::open(&self.path).with_context(|| format!("open {}", self.path.display()))?;
        let remaining = file.metadata()?.len() - offset;
        let mut bytes = vec![0; remaining.min(CHUNK_BYTES + MAX_FORM_BYTES as u64) as usize];
        file.read_exact_at(&mut bytes, offset)?;
        Ok((bytes, remaining.min(CHUNK_BYTES)))
    }
}

/// Writes every value that `sealing_key` decrypts in `directory` to the file `target`.
pub fn unseal_directory(directory: &Path, sealing_key: &SealingKey, target: &Path) -> Result<()> {
    let reader = DirectoryReader::open(directory, sealing_key)?;
    let mut file = BufWriter::new(File::create(target)?);
    file.write_all(reader.get_incarnation_seed())?;
    for record in reader.unseal_all_values()? {
        file.write_all(&record.value)?;
    }
    Ok(file.flush()?)
}

/// Writes the content of the Zstandard file `source` to the file `target`.
pub fn decompress_file(source: &Path, target: &Path) -> Result<()> {
    zstd::stream::copy_decode(File::open(source)?, File::create(target)?)
        .with_context(|| format!("decompress {}", source.display()))
}

/// Writes the writable memory of the running process `pid` to the file `target`.
///
/// Pages that contain only zeros are shortened, because thread stacks and allocators reserve much more
/// than they use. The memory of this process is scanned too, so it must keep no copy.
pub fn dump_memory(pid: u32, target: &Path) -> Result<()> {
    const PAGE_BYTES: usize = 4096;
    let process = Process::new(pid.cast_signed())?;
    let memory = process.mem()?;
    let mut file = File::create(target)?;
    let mut buffer = Zeroizing::new(vec![0; CHUNK_BYTES as usize]);
    for map in process
        .maps()?
        .into_iter()
        .filter(|map| map.perms.contains(MMPermissions::READ | MMPermissions::WRITE))
    {
        for start in (map.address.0..map.address.1).step_by(CHUNK_BYTES as usize) {
            // The process may have unmapped the range since it was listed.
            let length = memory
                .read_at(&mut buffer[..(map.address.1 - start).min(CHUNK_BYTES) as usize], start)
                .unwrap_or(0);
            let mut unwritten_offset = 0;
            for (index, page) in buffer[..length].chunks_exact(PAGE_BYTES).enumerate() {
                if page == [0; PAGE_BYTES] {
                    // The first zeros of a run remain, because a secret may end or start with some.
                    if unwritten_offset < index * PAGE_BYTES || index == 0 {
                        file.write_all(&buffer[unwritten_offset..index * PAGE_BYTES + 8])?;
                    }
                    unwritten_offset = (index + 1) * PAGE_BYTES;
                }
            }
            file.write_all(&buffer[unwritten_offset..length])?;
        }
    }
    Ok(())
}
