//! C2: the version of this release.

use std::sync::LazyLock;

pub use semver::Version;

/// The version of this release. It rises whenever a released format changes.
pub static VERSION: LazyLock<Version> =
    LazyLock::new(|| env!("CARGO_PKG_VERSION").parse().expect("Cargo has parsed the version"));
