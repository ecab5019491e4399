//! Lists all keys with concurrent page requests.
//!
//! Key IDs are uniformly distributed, so the width of one page predicts where the next ones start.
//! A wrong prediction costs time, never a key: what a page does not cover is requested again.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use keymend_types::api::{KeyPage, MAX_PAGE_SIZE};
use keymend_types::list::{Cursor, Filter, Frontier};
use keymend_types::{KeyId, Namespace};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::task::unwrap_output;
use crate::{Client, Error, Key, Result};

const MAX_WINDOW: usize = 24;
/// S6: a slower page halves the window, so that a slow link or cluster causes no timeout.
const MAX_PAGE_DURATION: Duration = Duration::from_millis(400);

/// A listing in progress. It yields the keys in the order of [`Client::list_keys`].
pub struct KeyScan {
    client: Client,
    namespace: Option<Namespace>,
    /// The ranges that have not been returned, in order.
    ranges: VecDeque<KeyRange>,
    /// The unresolved keys so far, each with a cursor in its cell.
    unresolved: Vec<(KeyId, Cursor)>,
    /// The distance between the positions at which consecutive requests start.
    step: u64,
    /// The most ranges that have a request.
    window: usize,
}

/// The keys of one cell after `cursor`, up to `end`.
struct KeyRange {
    cursor: Cursor,
    end: Frontier,
    /// Holds at most one task, and cancels it when it is dropped.
    request: JoinSet<Result<RangePage>>,
}

struct RangePage {
    page: KeyPage,
    /// How far the nodes' pages reached. It can exceed the end of the range.
    frontier: Frontier,
    duration: Duration,
}

impl Client {
    /// Starts to list all keys of `namespace`, or of all namespaces, several pages at a time.
    pub fn scan_keys(&self, namespace: Option<Namespace>) -> Result<KeyScan> {
        self.resume_scan(namespace, &[])
    }

    /// Like [`Self::scan_keys`], from a result of [`KeyScan::get_cursor`] or a page's `next_cursor`.
    ///
    /// This client's cluster state must have the layout of that cursor.
    pub fn resume_scan(&self, namespace: Option<Namespace>, cursor: &[u8]) -> Result<KeyScan> {
        let state = self.get_cluster_state();
        let (mut ranges, mut next_cursor) =
            (VecDeque::new(), Some(Cursor::decode(&state, cursor)?));
        while let Some(cursor) = next_cursor {
            ranges.push_back(KeyRange { cursor, end: Frontier::End, request: JoinSet::new() });
            next_cursor = Filter::new(&state, namespace, cursor)?.find_next_cursor(Frontier::End);
        }
        Ok(KeyScan {
            client: self.clone(),
            namespace,
            ranges,
            unresolved: Vec::new(),
            step: u64::MAX,
            window: 1,
        })
    }
}

impl KeyScan {
    /// Returns the next verified keys, which can be none, or `None` at the end.
    ///
    /// After an error or a cancellation, the next call continues at the same position.
    /// [`Error::UnresolvedKeys`] follows all other keys, and the next call asks for those again.
    pub async fn fetch_page(&mut self) -> Result<Option<Vec<Key>>> {
        let (range, result) = loop {
            self.start_requests();
            let Some(range) = self.ranges.front_mut() else {
                return self.finish_scan().map(|()| None);
            };
            match range.request.join_next().await.expect("the first range has a request") {
                // An earlier call started the request, and its runtime has ended.
                Err(error) if error.is_cancelled() => tokio::task::yield_now().await,
                joined => break (range, unwrap_output(joined).await),
            }
        };
        let is_fast = result.as_ref().is_ok_and(|page| page.duration < MAX_PAGE_DURATION);
        self.window = if is_fast { self.window + 2 } else { self.window / 2 }.min(MAX_WINDOW);
        let RangePage { page, frontier, .. } = result?;
        self.unresolved
            .extend(page.unresolved_key_ids.iter().map(|key_id| (*key_id, range.cursor)));
        let start = get_position(range.cursor.after);
        self.step = match frontier {
            // The widths of pages vary by a few percent, and a gap costs a round trip.
            Frontier::Key(key_id) => ((get_position(Some(key_id)) - start) / 7 * 6).max(1),
            // The rest of the cell fits one page. A corrupt node may have made the step tiny.
            Frontier::End => self.step.max(u64::MAX - start),
        };
        match frontier {
            Frontier::Key(key_id) if frontier < range.end => range.cursor.after = Some(key_id),
            _ => drop(self.ranges.pop_front()),
        }
        self.start_requests();
        Ok(Some(page.keys))
    }

    /// Gives up the rest of the present cell, for a caller that reports the listing as incomplete.
    #[doc(hidden)]
    pub fn skip_cell(&mut self) {
        while self.ranges.pop_front().is_some_and(|range| range.end != Frontier::End) {}
    }

    /// Returns a position before every key that has yet to be returned, or `None` at the end.
    ///
    /// It stays before the first unresolved key, so a resumed scan can repeat keys.
    pub fn get_cursor(&self) -> Option<Bytes> {
        let unresolved = self.unresolved.first().map(|(_, cursor)| *cursor);
        unresolved.or(self.ranges.front().map(|range| range.cursor)).map(|cursor| cursor.encode())
    }

    /// Returns the unresolved keys so far, for a caller that stops before the end.
    pub fn list_unresolved_keys(&self) -> Vec<KeyId> {
        self.unresolved.iter().map(|(key_id, _)| *key_id).collect()
    }

    /// Fails if keys are unresolved, and queues a range for each of them.
    fn finish_scan(&mut self) -> Result<()> {
        let mut key_ids = Vec::new();
        for (key_id, mut cursor) in self.unresolved.drain(..) {
            cursor.after = find_previous_key_id(key_id);
            let end = Frontier::Key(key_id);
            self.ranges.push_back(KeyRange { cursor, end, request: JoinSet::new() });
            key_ids.push(key_id);
        }
        if key_ids.is_empty() { Ok(()) } else { Err(Error::UnresolvedKeys(key_ids)) }
    }

    /// Requests the first range, and further ones within the window. It splits each at `step`.
    fn start_requests(&mut self) {
        let mut request_count =
            self.ranges.iter().filter(|range| !range.request.is_empty()).count();
        let mut index = 0;
        while let Some(range) = self.ranges.get_mut(index)
            && (index == 0 || request_count < self.window)
        {
            index += 1;
            if !range.request.is_empty() {
                continue;
            }
            let (mut cursor, end) = (range.cursor, range.end);
            let position = get_position(cursor.after).saturating_add(self.step);
            let boundary = Some(build_last_key_id(position))
                .filter(|key_id| position < u64::MAX && Frontier::Key(*key_id) < end);
            range.end = boundary.map_or(end, Frontier::Key);
            range.start_request(self.client.clone(), self.namespace);
            request_count += 1;
            if boundary.is_some() {
                cursor.after = boundary;
                self.ranges.insert(index, KeyRange { cursor, end, request: JoinSet::new() });
            }
        }
    }
}

impl KeyRange {
    fn start_request(&mut self, client: Client, namespace: Option<Namespace>) {
        let (cursor, end, started) = (self.cursor, self.end, Instant::now());
        self.request.spawn(async move {
            let (page, frontier) = client.list_range(namespace, cursor, end, MAX_PAGE_SIZE).await?;
            Ok(RangePage { page, frontier, duration: started.elapsed() })
        });
    }
}

/// Returns the first 8 bytes of `key_id`, or 0 for the start of a cell.
fn get_position(key_id: Option<KeyId>) -> u64 {
    key_id.map_or(0, |key_id| u64::from_be_bytes(key_id.0.as_chunks().0[0]))
}

fn find_previous_key_id(mut key_id: KeyId) -> Option<KeyId> {
    let index = key_id.0.iter().rposition(|byte| *byte > 0)?;
    key_id.0[index] -= 1;
    key_id.0[index + 1..].fill(u8::MAX);
    Some(key_id)
}

/// Returns the highest key ID at `position`.
fn build_last_key_id(position: u64) -> KeyId {
    let mut key_id = KeyId([u8::MAX; _]);
    key_id.0[..8].copy_from_slice(&position.to_be_bytes());
    key_id
}
