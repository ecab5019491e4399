//! C2: the version of this release.

use std::sync::LazyLock;

pub use semver::Version;

/// The version of this release. It rises whenever a released format changes.
pub static VERSION: LazyLock<Version> =
    LazyLock::new(|| env!("CARGO_PKG_VERSION").parse().expect("Cargo has parsed the version"));

/// C4: the cluster version whose formats and records this release writes until the operators raise
/// it. A node can return to that release, and any later one, until then.
pub static BASE_VERSION: LazyLock<Version> =
    LazyLock::new(|| "0.2.0-alpha.4".parse().expect("it is a version"));
