//! Reads a node's state per key, page by page.

use bytes::Bytes;
use keymend_client::{Client, Error};
use keymend_protocol::NodeId;
use keymend_protocol::api::{InspectFilter, KeyReport, KeyState};

/// Small enough that a page does not delay the node's signing.
const PAGE_SIZE: u32 = 500;

/// A position in one node's list of keys.
pub struct Inspection {
    node: NodeId,
    filter: InspectFilter,
    salt: Option<[u8; 16]>,
    cursor: Bytes,
}

impl Inspection {
    /// Starts before the first key that matches `filter`. With `salt`, reports include share hashes.
    pub fn new(node: NodeId, filter: InspectFilter, salt: Option<[u8; 16]>) -> Self {
        Self { node, filter, salt, cursor: Bytes::new() }
    }

    /// Returns the next page, and whether it is the last at present.
    pub async fn read_page(&mut self, client: &Client) -> Result<(Vec<KeyReport>, bool), Error> {
        let page = client
            .inspect_keys(self.node, self.filter.clone(), self.cursor.clone(), PAGE_SIZE, self.salt)
            .await?;
        self.cursor = page.next_cursor;
        Ok((page.keys, page.is_last))
    }

    /// Returns all keys, from the first one, except those that have moved away.
    pub async fn read_all_keys(self, client: &Client) -> Result<Vec<KeyReport>, Error> {
        let is_held = |report: &KeyReport| report.state != KeyState::Moved;
        client.inspect_all_keys(self.node, &self.filter, PAGE_SIZE, self.salt, is_held).await
    }
}
