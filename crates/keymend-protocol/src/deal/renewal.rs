//! V7: the versions of a layout that is lifted and then adopted outrank the refreshes that the former
//! holders have made in between. Each such version is therefore dealt again.

use crate::Context;
use crate::cluster::LayoutId;
use crate::key::KeyRecord;

/// Exceeds the number of dealings that a key can have in one layout.
const RENEWAL_STEP: u64 = 1_000_000_000;

/// Returns the lowest version number that shows a dealing after the adoption of `layout`.
pub(super) fn get_renewed_number(layout: LayoutId) -> u64 {
    u64::from(layout.number) * RENEWAL_STEP
}

impl Context {
    /// Returns whether `record` can have replaced a refresh that began after its dealing.
    pub(crate) fn needs_renewal(&self, record: &KeyRecord) -> bool {
        self.cluster.is_layout_lifted(record.layout)
            && self.cluster.get_layout(record.layout).is_some()
            && record.descriptor.creation_layout < record.layout
            && record.number < get_renewed_number(record.layout)
    }
}
