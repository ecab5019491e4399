//! The files of proposals and adoptions, and published proposals.

use std::path::{Path, PathBuf};
use std::{fmt, fs};

use anyhow::{Context, Result, ensure};
use keymend_admin::{Adoptions, OperatorKey, Session, check_own_version, get_new_operators};
use keymend_api::{WriteMode, write_file};
use keymend_types::cluster::{ClusterState, SignedChange};
use keymend_types::encoding::parse_hex_array;
use keymend_types::{ChangeDigest, redact_secrets};
use serde::Serialize;

use crate::failure::Failure;
use crate::private_key::PrivateKey;

/// Where a proposal collects its approvals.
#[derive(Clone, Debug)]
pub enum ProposalLocation {
    File(PathBuf),
    /// T16: on the nodes.
    Published(ChangeDigest),
    /// Likewise, named by its full digest.
    FullDigest([u8; 32]),
}

impl From<std::ffi::OsString> for ProposalLocation {
    /// A digest names a published proposal, unless a file has that name.
    fn from(text: std::ffi::OsString) -> Self {
        let digits = text.to_str().filter(|_| !Path::new(&text).exists()).unwrap_or_default();
        match (digits.parse(), parse_hex_array(digits)) {
            (Ok(digest), _) => Self::Published(digest),
            (_, Ok(full_digest)) => Self::FullDigest(full_digest),
            _ => Self::File(text.into()),
        }
    }
}

impl fmt::Display for ProposalLocation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::File(path) => write!(formatter, "{path:?}"),
            Self::Published(digest) => write!(formatter, "proposal {digest}"),
            // A misplaced private key has the same form.
            Self::FullDigest(digest) => {
                write!(formatter, "proposal {}", redact_secrets(&const_hex::encode(digest)))
            }
        }
    }
}

impl ProposalLocation {
    /// Returns whether the proposal is available without a network.
    pub fn is_file(&self) -> bool {
        matches!(self, Self::File(_))
    }

    pub async fn load_proposal(&self, session: &Session) -> Result<SignedChange> {
        let digest = match self {
            Self::File(path) => return read_proposal(path),
            Self::Published(digest) => digest,
            Self::FullDigest(digest) => &ChangeDigest(std::array::from_fn(|index| digest[index])),
        };
        let signed = match session.get_state().get_changes().get(digest) {
            Some(applied) => Some(SignedChange { submission: None, ..applied.clone() }),
            None => session.fetch_proposals().await?.get_proposal(digest).cloned(),
        };
        let has_full_digest = |signed: &SignedChange| match self {
            Self::FullDigest(expected) => signed.compute_full_digest() == *expected,
            _ => true,
        };
        let signed = signed.filter(has_full_digest).ok_or_else(|| {
            Failure::Refused(format!(
                "no reachable node has {self}; it has expired, or all have restarted since its publication"
            ))
        })?;
        check_own_version(&signed)?;
        Ok(signed)
    }

    /// Stores the approvals of `signed`.
    pub async fn save_proposal(&self, session: &Session, signed: &SignedChange) -> Result<()> {
        match self {
            Self::File(path) => write_proposal(path, signed, WriteMode::ReplacePublic),
            Self::Published(_) | Self::FullDigest(_) => {
                Ok(session.publish_proposal(signed).await.map(drop)?)
            }
        }
    }
}

/// Approves `signed` with the key at `key_path`, which must belong to a current operator or to
/// a new operator of a rotation. Returns that key.
pub fn add_approval(
    signed: &mut SignedChange,
    state: &ClusterState,
    key_path: &Path,
) -> Result<PrivateKey> {
    let key = PrivateKey::load_operator_key(key_path)?;
    let change = signed.parse_body()?;
    let mut operator_sets = get_new_operators(&change).into_iter().chain([state.get_operators()]);
    ensure!(
        operator_sets.any(|operators| operators.get_keys().contains(&key.get_public_key())),
        "--operator-key {key_path:?} has the public key {}, which is not a current operator{}",
        const_hex::encode(key.get_public_key().0),
        if get_new_operators(&change).is_some() { " or one of --operator" } else { "" }
    );
    key.approve_change(signed)?;
    Ok(key)
}

/// Reads a proposal file.
pub fn read_proposal(path: &Path) -> Result<SignedChange> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {path:?}"))?;
    let signed: SignedChange = serde_json::from_str(text.trim_start_matches('\u{feff}'))
        .with_context(|| format!("{path:?} is not a proposal file"))?;
    check_own_version(&signed)?;
    // T10: a proposal file never keeps a submission signature.
    Ok(SignedChange { submission: None, ..signed })
}

/// Writes a proposal file, or a file of adoptions.
pub fn write_proposal(path: &Path, signed: &impl Serialize, mode: WriteMode) -> Result<()> {
    Ok(write_file(path, &[serde_json::to_string_pretty(signed)?.as_bytes(), b"\n"], mode)?)
}

/// Builds the adoptions for `rotation`, with their approvals in the file at `path`, if it exists.
pub fn read_adoptions(
    path: &Path,
    rotation: &SignedChange,
    state: &ClusterState,
) -> Result<Adoptions> {
    let mut saved = Vec::new();
    if path.exists() {
        let text = fs::read_to_string(path).with_context(|| format!("cannot read {path:?}"))?;
        saved = serde_json::from_str(text.trim_start_matches('\u{feff}'))
            .with_context(|| format!("--adoptions {path:?} is not a file of adoptions"))?;
    }
    Ok(Adoptions::new(rotation, state, &saved)?)
}
