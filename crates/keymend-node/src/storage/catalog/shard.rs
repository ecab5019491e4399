//! The rows of one range of key IDs: an immutable sorted file, and the newer rows in memory.
//!
//! The file has the frames of its blocks, a frame with its [`Footer`], and that frame's offset.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::ops::RangeInclusive;
use std::path::PathBuf;

use keymend_protocol::catalog::{Row, SummaryTree, VersionRank};
use keymend_protocol::{KeyId, Namespace};
use keymend_store::AppendableFile;
use serde::{Deserialize, Serialize};

use super::block::{Block, MAX_BLOCK_ROWS, create_damage_error, decode_frame, encode_frame};

const OFFSET_LENGTH: usize = size_of::<u64>();

pub(super) struct Shard {
    pub path: PathBuf,
    file: Option<AppendableFile>,
    index: Vec<BlockLocation>,
    /// The block that was last read, and its position in `index`.
    cached_block: Option<(usize, Block)>,
    /// The rows that are above those of the file.
    recent_rows: BTreeMap<KeyId, (VersionRank, Namespace)>,
    pub summaries: SummaryTree,
}

#[derive(Serialize, Deserialize)]
struct BlockLocation {
    last_key_id: KeyId,
    offset: u64,
    length: usize,
}

/// What a start reads, so that its duration does not depend on the blocks.
#[derive(Serialize, Deserialize)]
struct Footer<I, S> {
    file_name: String,
    index: I,
    summaries: S,
}

impl Shard {
    /// Returns a shard without rows.
    pub fn new(path: PathBuf) -> Self {
        Self {
            path,
            file: None,
            index: Vec::new(),
            cached_block: None,
            recent_rows: BTreeMap::new(),
            summaries: SummaryTree::default(),
        }
    }

    /// Loads the file of a new shard, if there is one.
    pub fn load_file(&mut self) -> io::Result<()> {
        let Some(file) = AppendableFile::open(&self.path)? else { return Ok(()) };
        let end = file.get_length().saturating_sub(OFFSET_LENGTH as u64);
        let offset = file.read_bytes(end, OFFSET_LENGTH)?.try_into().expect("the length is equal");
        let offset = u64::from_le_bytes(offset).min(end);
        let bytes = file.read_bytes(offset, (end - offset) as usize)?;
        let footer: Footer<_, _> = decode_frame(&mut &bytes[..])?;
        if footer.file_name != self.get_file_name() {
            return Err(create_damage_error("the file belongs to another shard"));
        }
        (self.file, self.index, self.summaries) = (Some(file), footer.index, footer.summaries);
        Ok(())
    }

    /// Returns a shard without a file, whose recent rows are all that this one can still read.
    pub fn salvage_rows(&mut self) -> Self {
        let mut rows = BTreeMap::new();
        for position in 0..self.index.len() {
            if let Ok(Some(block)) = self.read_block(position) {
                rows.extend(block.list_rows(&KeyId::MIN).map(|row| (row.key_id, row)));
            }
        }
        rows.extend(self.list_recent_rows(KeyId::MIN..=KeyId::MAX).map(|row| (row.key_id, row)));
        let mut shard = Self::new(self.path.clone());
        rows.into_values().for_each(|row| shard.insert_row(row, None));
        shard
    }

    pub fn has_changed_file(&self) -> bool {
        self.file.as_ref().is_some_and(AppendableFile::has_changed)
    }

    pub fn count_recent_rows(&self) -> usize {
        self.recent_rows.len()
    }

    /// Returns the rows in `range` that the file lacks.
    pub fn list_recent_rows(&self, range: RangeInclusive<KeyId>) -> impl Iterator<Item = Row> {
        (self.recent_rows.range(range)).map(|(&key_id, &(rank, namespace))| Row {
            key_id,
            rank,
            namespace,
        })
    }

    pub fn find_row(&mut self, key_id: KeyId) -> io::Result<Option<Row>> {
        if let Some(&(rank, namespace)) = self.recent_rows.get(&key_id) {
            return Ok(Some(Row { key_id, rank, namespace }));
        }
        let block = self.read_block(self.find_block(&key_id))?;
        let row = block.and_then(|block| block.list_rows(&key_id).next());
        Ok(row.filter(|row| row.key_id == key_id))
    }

    /// Stores `row` in memory. `replaced` is the result of [`Self::find_row`].
    pub fn insert_row(&mut self, row: Row, replaced: Option<Row>) {
        self.summaries.replace_row(replaced.as_ref(), &row);
        self.recent_rows.insert(row.key_id, (row.rank, row.namespace));
    }

    /// Returns the first `limit` rows in `range`.
    pub fn read_rows(
        &mut self,
        range: RangeInclusive<KeyId>,
        limit: usize,
    ) -> io::Result<Vec<Row>> {
        let (mut rows, mut position) = (Vec::new(), self.find_block(range.start()));
        let last_position = self.find_block(range.end());
        while rows.len() < limit
            && position <= last_position
            && let Some(block) = self.read_block(position)?
        {
            let block_rows = block.list_rows(range.start());
            rows.extend(block_rows.take_while(|row| row.key_id <= *range.end()));
            position += 1;
        }
        let last_key_id = rows.get(limit).map_or(*range.end(), |row| row.key_id);
        let mut stored = rows.into_iter().peekable();
        let mut merged = Vec::with_capacity(stored.len());
        for row in self.list_recent_rows(*range.start()..=last_key_id).take(limit) {
            while let Some(lower) = stored.next_if(|other| other.key_id < row.key_id) {
                merged.push(lower);
            }
            stored.next_if(|other| other.key_id == row.key_id);
            merged.push(row);
        }
        merged.extend(stored);
        merged.truncate(limit);
        Ok(merged)
    }

    /// Durably replaces the file with one that has all rows.
    pub fn rewrite_file(&mut self) -> io::Result<()> {
        let (mut index, mut result) = (Vec::new(), Ok(()));
        let file = AppendableFile::create(&self.path.clone(), |writer| {
            result = self.write_content(writer, &mut index);
            result.as_ref().map_err(|error| error.kind().into()).copied()
        });
        // Only the first error shows whether the old file is damaged.
        result?;
        (self.file, self.index, self.cached_block) = (Some(file?), index, None);
        self.recent_rows.clear();
        Ok(())
    }

    fn write_content(
        &mut self,
        writer: &mut dyn Write,
        index: &mut Vec<BlockLocation>,
    ) -> io::Result<()> {
        const SLICE_ROWS: usize = 32 * MAX_BLOCK_ROWS;
        // An `EIO` of the new file is no damage of the old one.
        let mut write_bytes = |bytes: &[u8]| writer.write_all(bytes).map_err(io::Error::other);
        let (mut start, mut offset) = (Some(KeyId::MIN), 0);
        while let Some(first) = start {
            let mut rows = self.read_rows(first..=KeyId::MAX, SLICE_ROWS + 1)?;
            start = rows.get(SLICE_ROWS).map(|row| row.key_id);
            rows.truncate(SLICE_ROWS);
            for rows in rows.chunks(MAX_BLOCK_ROWS) {
                let frame = encode_frame(&Block::from_rows(rows));
                write_bytes(&frame)?;
                let last_key_id = rows[rows.len() - 1].key_id;
                index.push(BlockLocation { last_key_id, offset, length: frame.len() });
                offset += frame.len() as u64;
            }
        }
        let footer = Footer { file_name: self.get_file_name(), index, summaries: &self.summaries };
        write_bytes(&encode_frame(&footer))?;
        write_bytes(&offset.to_le_bytes())
    }

    fn get_file_name(&self) -> String {
        self.path.file_name().unwrap_or_default().to_string_lossy().into_owned()
    }

    /// Returns the position of the first block that can have `key_id` or a higher one.
    fn find_block(&self, key_id: &KeyId) -> usize {
        self.index.partition_point(|location| location.last_key_id < *key_id)
    }

    fn read_block(&mut self, position: usize) -> io::Result<Option<&Block>> {
        let Some((file, location)) = self.file.as_ref().zip(self.index.get(position)) else {
            return Ok(None);
        };
        if self.cached_block.as_ref().is_none_or(|(cached, _)| *cached != position) {
            let bytes = file.read_bytes(location.offset, location.length)?;
            let block: Block = decode_frame(&mut &bytes[..])?;
            let last_key_id = location.last_key_id;
            if !block.list_rows(&last_key_id).map(|row| row.key_id).eq([last_key_id]) {
                return Err(create_damage_error("a block differs from its index entry"));
            }
            self.cached_block = Some((position, block));
        }
        Ok(self.cached_block.as_ref().map(|(_, block)| block))
    }
}
