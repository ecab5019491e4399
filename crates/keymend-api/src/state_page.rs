//! Pages of cluster state, so that its size never exceeds the limit of a body (T3).

use keymend_types::ClusterId;
use keymend_types::cluster::SignedChange;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// The most bytes of changes in one page, unless it consists of one larger change.
pub const STATE_PAGE_BYTES: usize = 1 << 20;

/// The query of `GET /v1/cluster`.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ClusterQuery {
    /// Asks for one page: `0` for the first, then the previous page's `next_cursor`.
    pub cursor: Option<String>,
    /// Asks for the log too, and omits what precedes these entries: up to 32 digests with commas
    /// between them, or none. `changes` then has entries, and is not a cluster file.
    pub after: Option<String>,
}

/// The response of `GET /v1/cluster`. Without a `cursor`, it is a complete cluster file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ClusterPage {
    /// The digest of the genesis change.
    pub cluster_id: ClusterId,
    /// The changes. The genesis and the rotations precede all others.
    pub changes: Vec<SignedChange>,
    /// Absent on the last page.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next_cursor: Option<String>,
}

/// The body of `POST /v1/cluster/pages`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct UploadPage {
    /// The digest of the genesis change.
    pub cluster_id: ClusterId,
    /// The changes. Rotations must precede all others, oldest first.
    pub changes: Vec<SignedChange>,
    /// From the previous page's response; absent on the first page.
    #[serde(default)]
    pub upload_id: Option<u64>,
    /// Whether the node now applies and stores all pages.
    pub is_last: bool,
}

/// The response to an [`UploadPage`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct UploadReceipt {
    /// Goes into the next page.
    pub upload_id: u64,
}
