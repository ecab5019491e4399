//! The text that operators sign: a header whose encoding is frozen, and the change (T10, C1 to C3).

use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::{Annotation, Change, ChangeError, Grant, KeyStatus, Permission, Record, SignedChange};
use crate::encoding::decode_json_strictly;
use crate::{ChangeDigest, VERSION, Version};

/// The first release that reads a header.
const FIRST_HEADER_VERSION: &str = "0.2.0-alpha.1";
/// The first release that knows policies, freezes, the expiry of clients and the names of operators.
const POLICY_VERSION: &str = "0.2.0-alpha.2";
/// The first release that knows imports, recovery sets and the permission to export.
const TRANSFER_VERSION: &str = "0.2.0-alpha.2";
/// The first release that knows the targets of retirements.
const RETIREMENT_TARGET_VERSION: &str = "0.2.0-alpha.3";
/// The first release that records which restrictions a restore has carried over.
const CARRIED_RESTRICTION_VERSION: &str = "0.2.0-alpha.3";
/// The first release that has the log.
const LOG_VERSION: &str = "0.2.0-alpha.4";
/// The first release that knows annotations and the cancellation of imports.
const ANNOTATION_VERSION: &str = "0.2.0-alpha.4";
/// The first release that knows [`Annotation::ReturningKeys`].
pub(super) const RETURNING_KEYS_VERSION: &str = "0.2.0-alpha.5";
/// The first release that places keys by the weights of cells.
const CELL_WEIGHT_VERSION: &str = "0.2.0-alpha.4";

/// What every release from 0.2.0-alpha.1 on can read of every change. Earlier changes have none.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeHeader {
    /// The releases that can act on the change.
    pub min_versions: MinVersions,
    /// The genesis or rotation whose operators approve and submit the change. A genesis has none.
    pub operator_link: Option<ChangeDigest>,
    /// The change must be submitted before this Unix time. A genesis has 0.
    pub expires_at_ms: u64,
}

/// The oldest releases that may act on a change or a cluster state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MinVersions {
    /// C1: the first release that knows every field and record. An older node does not serve.
    pub node: Version,
    /// C3: an older client would be misled if it skipped what it does not know.
    pub client: Version,
}

impl Default for MinVersions {
    fn default() -> Self {
        Self { node: Version::new(0, 0, 0), client: Version::new(0, 0, 0) }
    }
}

impl MinVersions {
    /// Returns `node` if it is newer than this release.
    pub fn find_node_upgrade(&self) -> Option<&Version> {
        Some(&self.node).filter(|version| **version > *VERSION)
    }

    /// Returns `client` if it is newer than this release.
    pub fn find_client_upgrade(&self) -> Option<&Version> {
        Some(&self.client).filter(|version| **version > *VERSION)
    }

    pub(super) fn raise_to(&mut self, other: Self) {
        self.node = other.node.max(self.node.clone());
        self.client = other.client.max(self.client.clone());
    }
}

impl Change {
    /// Returns the versions for the header. A later release raises them for each field or record
    /// that it adds, but never for a fencing, revocation, disabling, freeze or rotation (C2).
    pub fn get_min_versions(&self) -> MinVersions {
        let parse_version = |text| Version::parse(text).expect("the constant is a version");
        let records = self.get_records();
        let node = records.iter().filter_map(Record::get_min_node_version).map(parse_version);
        let node = node.chain(self.find_cluster_version().cloned()).max();
        let has_weights =
            |record: &Record| matches!(record, Record::Layout(layout) if layout.has_weights());
        let client = parse_version(match records.iter().any(has_weights) {
            true => CELL_WEIGHT_VERSION,
            false => FIRST_HEADER_VERSION,
        });
        MinVersions { node: node.unwrap_or_else(|| client.clone()), client }
    }

    /// C4: returns the release whose upgrade this change finalizes.
    pub fn find_cluster_version(&self) -> Option<&Version> {
        self.get_records().iter().find_map(|record| match record {
            Record::ClusterVersion(version) => Some(version),
            _ => None,
        })
    }
}

impl Record {
    /// Returns the first release that knows all of this record, unless every one with headers does.
    fn get_min_node_version(&self) -> Option<&'static str> {
        match self {
            Self::Policy(_) | Self::Freeze(_) | Self::OperatorName(_) => Some(POLICY_VERSION),
            Self::Client(client) if client.expires_at_ms.is_some() => Some(POLICY_VERSION),
            Self::RetirementTarget(_) => Some(RETIREMENT_TARGET_VERSION),
            Self::CarriedRestriction(_) => Some(CARRIED_RESTRICTION_VERSION),
            Self::Layout(layout) if layout.has_weights() => Some(CELL_WEIGHT_VERSION),
            Self::OverrideLock(_) | Self::ClusterVersion(_) => Some(LOG_VERSION),
            Self::Annotation(Annotation::ReturningKeys { .. }) => Some(RETURNING_KEYS_VERSION),
            Self::Annotation(_) | Self::CancelImport(_) => Some(ANNOTATION_VERSION),
            Self::Import(_) | Self::RecoverySet(_) => Some(TRANSFER_VERSION),
            Self::Client(client) => {
                let mut grants = client.grants.iter();
                grants
                    .any(|grant| grant.permission == Permission::Export)
                    .then_some(TRANSFER_VERSION)
            }
            _ => None,
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Body<H, C> {
    header: H,
    change: C,
}

impl SignedChange {
    /// Encodes `change`, without approvals. Only earlier releases wrote changes without a `header`.
    pub fn encode_change(header: Option<&ChangeHeader>, change: &Change) -> Self {
        let body = match header {
            Some(header) => serde_json::to_string(&Body { header, change }),
            None => serde_json::to_string(change),
        };
        Self::from_body(body.expect("a change has only string keys").into())
    }

    /// Decodes the header, if the body has one.
    pub fn parse_header(&self) -> Result<Option<ChangeHeader>, ChangeError> {
        Ok(self.body.parse_header()?.cloned())
    }

    /// Returns the versions in the header, or the lowest ones if there is no valid header.
    pub fn get_min_versions(&self) -> MinVersions {
        self.parse_header().ok().flatten().map(|header| header.min_versions).unwrap_or_default()
    }

    /// Decodes the body. This checks no signature.
    ///
    /// If the header needs a newer node, the result lacks what this release does not know (C3).
    /// In any other change, that is an error (C1).
    pub fn parse_body(&self) -> Result<Change, ChangeError> {
        self.check_approval_count()?;
        let bytes = self.body.as_bytes();
        Ok(match self.body.parse_header()? {
            None => decode_json_strictly(bytes)?,
            Some(header) if header.min_versions.find_node_upgrade().is_none() => {
                decode_json_strictly::<Body<ChangeHeader, Change>>(bytes)?.change
            }
            Some(_) => {
                let mut change = serde_json::from_slice::<Body<ChangeHeader, Value>>(bytes)?.change;
                if let Some(Value::Array(records)) = change.pointer_mut("/records/records") {
                    records.retain_mut(keep_known_content);
                }
                Change::deserialize(change)?
            }
        })
    }
}

/// C3: an unknown permission grants nothing, and an unknown status disables its key. Returns
/// whether this release knows the type of `record`.
fn keep_known_content(record: &mut Value) -> bool {
    if let Some(Value::Array(grants)) = record.pointer_mut("/client/grants") {
        grants.retain(|grant| Grant::deserialize(grant).is_ok());
    }
    if let Some(status) = record.pointer_mut("/key_status/status")
        && KeyStatus::deserialize(&*status).is_err()
    {
        *status = "disabled".into();
    }
    Record::deserialize(&*record).is_ok()
}

impl From<serde_json::Error> for ChangeError {
    fn from(error: serde_json::Error) -> Self {
        Self::Malformed(error.to_string())
    }
}
