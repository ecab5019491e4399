//! The rows and their summaries in an ordered map, which the driver keeps on disk.
//!
//! A key of the map is `r` and a key ID for a row, or `s`, a depth and 8 bytes for a summary.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::RangeInclusive;

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::CatalogResult;
use super::row::{CHILD_COUNT, Page, Prefix, Row, Summary};
use crate::encoding::{decode_value, encode_value, hash_parts};
use crate::schedule::JobResult;
use crate::{Completion, Context, KeyId};

/// Summaries are stored down to this depth, where 10 million rows give 153 per prefix.
const STORED_DEPTH: u8 = 4;
const CHECKSUM_LENGTH: usize = 4;

/// Pairs of a key and a value of a [`CatalogStore`], in ascending order.
pub type CatalogItems = Vec<(Vec<u8>, Vec<u8>)>;

/// An ordered map of byte strings. A crash may undo its latest batches, and a driver may empty a
/// damaged one, because the cell has the same rows.
pub trait CatalogStore {
    /// Returns the first `limit` items in `range`, or `None` if the store is unavailable.
    fn read_items(&mut self, range: RangeInclusive<&[u8]>, limit: usize) -> Option<CatalogItems>;

    /// Inserts or replaces all of `items`, or none. Returns whether it did.
    fn write_items(&mut self, items: CatalogItems) -> bool;

    /// Removes every item, because one has failed its checksum.
    fn clear_items(&mut self);
}

impl CatalogStore for BTreeMap<Vec<u8>, Vec<u8>> {
    fn read_items(&mut self, range: RangeInclusive<&[u8]>, limit: usize) -> Option<CatalogItems> {
        let items = self.range(range.start().to_vec()..=range.end().to_vec()).take(limit);
        Some(items.map(|(key, value)| (key.clone(), value.clone())).collect())
    }

    fn write_items(&mut self, items: CatalogItems) -> bool {
        self.extend(items);
        true
    }

    fn clear_items(&mut self) {
        self.clear();
    }
}

/// Work on the [`CatalogStore`]. The driver runs these jobs in order, and never on the event loop.
pub struct CatalogJob(Box<dyn FnOnce(CatalogTable<'_>) -> CatalogResult + Send>);

impl CatalogJob {
    /// Performs the work. The result is for [`crate::Node::handle_completion`].
    pub fn run(self, store: &mut dyn CatalogStore) -> Completion {
        let result = JobResult::Catalog(Box::new((self.0)(CatalogTable(store))));
        Completion { result: Box::new(result), peer: None }
    }
}

impl fmt::Debug for CatalogJob {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("CatalogJob").finish_non_exhaustive()
    }
}

pub(super) fn start_table_job(
    context: &mut Context,
    work: impl FnOnce(CatalogTable<'_>) -> CatalogResult + Send + 'static,
) {
    context.actions.push_back(crate::Action::AccessCatalog(CatalogJob(Box::new(work))));
}

/// The typed view of a [`CatalogStore`]. Each method returns `None` if the store fails.
pub struct CatalogTable<'a>(pub &'a mut dyn CatalogStore);

impl CatalogTable<'_> {
    /// Returns the first `limit` rows in `range`.
    pub fn read_rows(&mut self, range: RangeInclusive<KeyId>, limit: usize) -> Option<Vec<Row>> {
        let [first, last] = [range.start(), range.end()].map(encode_row_key);
        let values = self.read_values(&first, &last, limit)?.into_iter();
        let create_row = |(key, (rank, namespace)): (Vec<u8>, _)| {
            Some(Row { key_id: KeyId(*key.last_chunk()?), rank, namespace })
        };
        values.map(create_row).collect()
    }

    /// Returns the rows of `page`, unless there are more than `limit`.
    pub(super) fn read_page(&mut self, page: Page, limit: usize) -> Option<Vec<Row>> {
        let mut rows = Vec::new();
        for child in page.list_children() {
            rows.extend(self.read_rows(child.get_key_range(), limit + 1 - rows.len())?);
        }
        (rows.len() <= limit).then_some(rows)
    }

    /// Returns the summary of each child of `parent`.
    pub(super) fn read_summaries(&mut self, parent: Prefix) -> Option<[Summary; CHILD_COUNT]> {
        let mut summaries = [Summary::default(); CHILD_COUNT];
        if parent.depth >= STORED_DEPTH {
            for row in self.read_rows(parent.get_key_range(), usize::MAX)? {
                summaries[parent.find_child_index(&row.key_id)?]
                    .add_summary(Summary::from_row(&row));
            }
            return Some(summaries);
        }
        let keys: [_; CHILD_COUNT] =
            std::array::from_fn(|index| encode_summary_key(parent.get_child(index)));
        for (key, summary) in self.read_values(&keys[0], &keys[CHILD_COUNT - 1], CHILD_COUNT)? {
            summaries[keys.binary_search(&key).ok()?] = summary;
        }
        Some(summaries)
    }

    /// Stores each of `rows` that is above the stored row of its key. Returns their number.
    pub fn raise_rows(&mut self, rows: impl IntoIterator<Item = Row>) -> Option<usize> {
        let mut rows: Vec<_> = rows.into_iter().collect();
        rows.sort_unstable_by(|left, right| right.cmp(left));
        rows.dedup_by_key(|row| row.key_id);
        let (mut items, mut differences) = (Vec::new(), BTreeMap::<_, Summary>::new());
        for row in rows.into_iter().rev() {
            let mut difference = Summary::from_row(&row);
            match self.read_rows(row.key_id..=row.key_id, 1)?.pop() {
                Some(stored) if stored.rank >= row.rank => continue,
                Some(stored) => {
                    let hash_sum = difference.hash_sum.wrapping_sub(stored.compute_hash());
                    difference = Summary { row_count: 0, hash_sum };
                }
                None => {}
            }
            items.push(encode_item(encode_row_key(&row.key_id), &(row.rank, row.namespace)));
            for depth in 1..=STORED_DEPTH {
                let prefix = Prefix::from_key(&row.key_id, depth);
                differences.entry(prefix).or_default().add_summary(difference);
            }
        }
        let row_count = items.len();
        for (prefix, mut summary) in differences {
            let key = encode_summary_key(prefix);
            for (_, stored) in self.read_values(&key, &key, 1)? {
                summary.add_summary(stored);
            }
            items.push(encode_item(key, &summary));
        }
        (row_count == 0 || self.0.write_items(items)).then_some(row_count)
    }

    /// A misread row would report a key as lost, so it empties the store instead.
    fn read_values<T: DeserializeOwned>(
        &mut self,
        first: &[u8],
        last: &[u8],
        limit: usize,
    ) -> Option<Vec<(Vec<u8>, T)>> {
        let decode_item = |(key, bytes): (Vec<u8>, Vec<u8>)| {
            let (value, checksum) = bytes.split_last_chunk()?;
            let value = decode_value(value).filter(|_| *checksum == compute_checksum(&key, value));
            Some((key, value?))
        };
        let items = self.0.read_items(first..=last, limit)?;
        let values: Option<Vec<_>> = items.into_iter().map(decode_item).collect();
        if values.is_none() {
            self.0.clear_items();
        }
        values
    }
}

fn encode_row_key(key_id: &KeyId) -> Vec<u8> {
    [&b"r"[..], &key_id.0].concat()
}

fn encode_summary_key(prefix: Prefix) -> Vec<u8> {
    [&[b's', prefix.depth][..], &prefix.bits.to_be_bytes()].concat()
}

fn encode_item(key: Vec<u8>, value: &impl Serialize) -> (Vec<u8>, Vec<u8>) {
    let mut bytes = encode_value(value);
    bytes.extend(compute_checksum(&key, &bytes));
    (key, bytes)
}

fn compute_checksum(key: &[u8], value: &[u8]) -> [u8; CHECKSUM_LENGTH] {
    hash_parts("keymend/7/catalog-item", &[key, value])
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;
    use crate::LayoutDigest;
    use crate::cluster::LayoutId;

    pub(in crate::catalog) fn create_row(index: u16, number: u64) -> Row {
        let mut key_id = KeyId([0; 40]);
        key_id.0[..32].copy_from_slice(&hash_parts::<32>("test", &[&index.to_be_bytes()]));
        let layout = LayoutId { number: 1, digest: LayoutDigest([1; 16]) };
        Row { key_id, rank: (layout, number), namespace: "default".parse().unwrap() }
    }

    #[test]
    fn keeps_the_highest_row_of_each_key_and_their_summaries() {
        let mut store = BTreeMap::new();
        let mut table = CatalogTable(&mut store);
        assert_eq!(table.raise_rows((0..300).map(|index| create_row(index, 2))), Some(300));
        let updates = [(0, 1), (1, 2), (2, 3), (2, 5), (2, 4), (300, 1)];
        assert_eq!(table.raise_rows(updates.map(|(index, n)| create_row(index, n))), Some(2));
        let rows = table.read_rows(Prefix::default().get_key_range(), 1000).unwrap();
        assert!(rows.len() == 301 && rows.contains(&create_row(0, 2)));
        assert!(rows.contains(&create_row(2, 5)));
        for depth in 0..=STORED_DEPTH + 1 {
            let parent = Prefix::from_key(&create_row(2, 5).key_id, depth);
            let mut expected = [Summary::default(); CHILD_COUNT];
            for row in &rows {
                if let Some(index) = parent.find_child_index(&row.key_id) {
                    expected[index].add_summary(Summary::from_row(row));
                }
            }
            assert_eq!(table.read_summaries(parent), Some(expected), "depth {depth}");
        }
        let page = Page { parent: Prefix::default(), child_mask: u16::MAX };
        assert_eq!(table.read_page(page, 301), Some(rows));
        assert_eq!(table.read_page(page, 300), None);
    }

    #[test]
    fn misread_row_empties_the_store() {
        let (mut store, row) = (BTreeMap::new(), create_row(0, 2));
        CatalogTable(&mut store).raise_rows([row]);
        store.get_mut(&encode_row_key(&row.key_id)).unwrap()[17] += 1;
        assert_eq!(CatalogTable(&mut store).read_rows(row.key_id..=row.key_id, 1), None);
        assert!(store.is_empty());
    }
}
