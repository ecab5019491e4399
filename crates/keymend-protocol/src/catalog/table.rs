//! The rows and their summaries, which the driver keeps on disk.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::CatalogResult;
use super::row::{CHILD_COUNT, Page, Prefix, Row, Summary};
use crate::schedule::JobResult;
use crate::{Completion, Context, KeyId};

/// Summaries are stored down to this depth, where 10 million rows give 153 per prefix.
pub(super) const STORED_DEPTH: u8 = 4;

/// The highest row of each key. A crash may undo unsynced writes, and a driver may drop damaged
/// rows, because the cell has the same ones. Each method returns `None` if the store fails.
pub trait CatalogStore {
    /// Returns the first `limit` rows in `range`.
    fn read_rows(&mut self, range: RangeInclusive<KeyId>, limit: usize) -> Option<Vec<Row>>;

    /// Stores each of `rows` that is above the stored row of its key, and returns their number.
    /// Their key IDs are strictly ascending.
    fn raise_rows(&mut self, rows: Vec<Row>) -> Option<usize>;

    /// Makes all stored rows durable.
    fn sync_rows(&mut self) -> Option<()>;

    /// Returns [`SummaryTree::get_children`] for all rows.
    fn get_summaries(&mut self, parent: Prefix) -> Option<[Summary; CHILD_COUNT]>;
}

/// The summaries of a set of rows, for the prefixes of the first 4 depths.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SummaryTree(BTreeMap<Prefix, Box<[Summary; CHILD_COUNT]>>);

impl SummaryTree {
    /// Adds `row`, and removes the `replaced` row of its key.
    pub fn replace_row(&mut self, replaced: Option<&Row>, row: &Row) {
        let difference = Summary {
            row_count: replaced.is_none().into(),
            hash_sum: row.compute_hash().wrapping_sub(replaced.map_or(0, Row::compute_hash)),
        };
        for parent in (0..STORED_DEPTH).map(|depth| Prefix::from_key(&row.key_id, depth)) {
            let index = parent.find_child_index(&row.key_id).expect("parent has the key");
            self.0.entry(parent).or_default()[index].add_summary(difference);
        }
    }

    /// Returns the summary of each child of `parent`, whose depth is below 4.
    pub fn get_children(&self, parent: Prefix) -> [Summary; CHILD_COUNT] {
        self.0.get(&parent).map(|children| **children).unwrap_or_default()
    }
}

/// A [`CatalogStore`] for simulations and tests.
#[derive(Clone, Debug, Default)]
pub struct MemoryCatalog {
    rows: BTreeMap<KeyId, Row>,
    summaries: SummaryTree,
}

impl MemoryCatalog {
    /// Removes all rows.
    pub fn clear(&mut self) {
        *self = Self::default();
    }

    /// Returns the row of `key_id`.
    pub fn find_row(&self, key_id: &KeyId) -> Option<&Row> {
        self.rows.get(key_id)
    }

    /// Returns all rows in ascending order.
    pub fn list_rows(&self) -> Vec<Row> {
        self.rows.values().copied().collect()
    }
}

impl CatalogStore for MemoryCatalog {
    fn read_rows(&mut self, range: RangeInclusive<KeyId>, limit: usize) -> Option<Vec<Row>> {
        Some(self.rows.range(range).take(limit).map(|(_, row)| *row).collect())
    }

    fn raise_rows(&mut self, mut rows: Vec<Row>) -> Option<usize> {
        rows.retain(|row| row.is_replacement_for(self.find_row(&row.key_id)));
        for row in &rows {
            self.summaries.replace_row(self.rows.insert(row.key_id, *row).as_ref(), row);
        }
        Some(rows.len())
    }

    fn sync_rows(&mut self) -> Option<()> {
        Some(())
    }

    fn get_summaries(&mut self, parent: Prefix) -> Option<[Summary; CHILD_COUNT]> {
        Some(self.summaries.get_children(parent))
    }
}

/// Work on the [`CatalogStore`]. The driver runs these jobs in order, and never on the event loop.
pub struct CatalogJob(Box<dyn FnOnce(CatalogTable<'_>) -> CatalogResult + Send>);

impl CatalogJob {
    /// Performs the work. The result is for [`crate::Node::handle_completion`].
    pub fn run(self, store: &mut dyn CatalogStore) -> Completion {
        let mut store = ObservedStore { store, has_failed: false };
        let result = Box::new((self.0)(CatalogTable(&mut store)));
        let result = JobResult::Catalog(match store.has_failed {
            true => Box::new(CatalogResult::StoreFailed(result)),
            false => result,
        });
        Completion { result: Box::new(result), peer: None }
    }
}

/// Notes the failures of a job's operations, so that no job can drop one.
struct ObservedStore<'a> {
    store: &'a mut dyn CatalogStore,
    has_failed: bool,
}

impl ObservedStore<'_> {
    fn run_operation<T>(
        &mut self,
        operation: impl FnOnce(&mut dyn CatalogStore) -> Option<T>,
    ) -> Option<T> {
        let result = operation(self.store);
        self.has_failed |= result.is_none();
        result
    }
}

impl CatalogStore for ObservedStore<'_> {
    fn read_rows(&mut self, range: RangeInclusive<KeyId>, limit: usize) -> Option<Vec<Row>> {
        self.run_operation(|store| store.read_rows(range, limit))
    }

    fn raise_rows(&mut self, rows: Vec<Row>) -> Option<usize> {
        self.run_operation(|store| store.raise_rows(rows))
    }

    fn sync_rows(&mut self) -> Option<()> {
        self.run_operation(|store| store.sync_rows())
    }

    fn get_summaries(&mut self, parent: Prefix) -> Option<[Summary; CHILD_COUNT]> {
        self.run_operation(|store| store.get_summaries(parent))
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

/// The operations on any [`CatalogStore`]. Each method returns `None` if the store fails.
pub struct CatalogTable<'a>(pub &'a mut dyn CatalogStore);

impl CatalogTable<'_> {
    /// Returns the first `limit` rows in `range`.
    pub fn read_rows(&mut self, range: RangeInclusive<KeyId>, limit: usize) -> Option<Vec<Row>> {
        self.0.read_rows(range, limit)
    }

    /// Returns the rows of `page`, unless there are more than `limit`.
    pub(super) fn read_page(&mut self, page: Page, limit: usize) -> Option<Vec<Row>> {
        let mut rows = Vec::new();
        for child in page.list_children() {
            match self.read_rows(child.get_key_range(), limit + 1 - rows.len())? {
                child_rows if rows.is_empty() => rows = child_rows,
                child_rows => rows.extend(child_rows),
            }
        }
        (rows.len() <= limit).then_some(rows)
    }

    /// Returns the summary of each child of `parent`.
    pub(super) fn read_summaries(&mut self, parent: Prefix) -> Option<[Summary; CHILD_COUNT]> {
        if parent.depth < STORED_DEPTH {
            return self.0.get_summaries(parent);
        }
        let mut summaries = [Summary::default(); CHILD_COUNT];
        for row in self.read_rows(parent.get_key_range(), usize::MAX)? {
            summaries[parent.find_child_index(&row.key_id)?].add_summary(Summary::from_row(&row));
        }
        Some(summaries)
    }

    /// Stores each of `rows` that is above the stored row of its key. Returns their number.
    pub fn raise_rows(&mut self, rows: impl IntoIterator<Item = Row>) -> Option<usize> {
        let mut rows: Vec<_> = rows.into_iter().collect();
        rows.sort_unstable_by(|left, right| right.cmp(left));
        rows.dedup_by_key(|row| row.key_id);
        rows.reverse();
        self.0.raise_rows(rows)
    }

    /// Like [`Self::raise_rows`], and syncs. An equal row from an earlier write can be unsynced too.
    pub(super) fn store_rows_durably(&mut self, rows: impl IntoIterator<Item = Row>) -> Option<()> {
        self.raise_rows(rows)?;
        self.0.sync_rows()
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;
    use crate::LayoutDigest;
    use crate::cluster::LayoutId;
    use crate::encoding::hash_parts;

    pub(in crate::catalog) fn create_row(index: u16, number: u64) -> Row {
        let mut key_id = KeyId([0; 40]);
        key_id.0[..32].copy_from_slice(&hash_parts::<32>("test", &[&index.to_be_bytes()]));
        let layout = LayoutId { number: 1, digest: LayoutDigest([1; 16]) };
        Row { key_id, rank: (layout, number), namespace: "default".parse().unwrap() }
    }

    #[test]
    fn keeps_the_highest_row_of_each_key_and_their_summaries() {
        let mut store = MemoryCatalog::default();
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
}
