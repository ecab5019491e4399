//! The files of proposals and adoptions.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use keymend_admin::{Adoptions, OperatorKey, check_own_version, get_new_operators};
use keymend_api::{WriteMode, write_file};
use keymend_types::cluster::{ClusterState, SignedChange};
use serde::Serialize;

use crate::private_key::PrivateKey;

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
