//! The resource limits of a node's process.

use std::io;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// The limits that can stop a node: (resource, systemd setting, minimum; `None` for unlimited).
const REQUIRED_LIMITS: [(Resource, &str, Option<u64>); 6] = [
    // 4,096 clients and their handshakes, 384 unauthenticated peers, links and files.
    (Resource::Nofile, "LimitNOFILE", Some(8192)),
    // The worker pools and the name lookups.
    (Resource::Nproc, "LimitNPROC", Some(256)),
    // The share file and the consumed CPU time only grow.
    (Resource::Fsize, "LimitFSIZE", None),
    (Resource::Cpu, "LimitCPU", None),
    // The allocator reserves 128 MiB of addresses per thread, and a failed allocation aborts.
    (Resource::As, "LimitAS", Some(8 << 30)),
    (Resource::Data, "LimitDATA", Some(1 << 30)),
];

/// A resource limit that is too low for a node.
#[derive(Debug, thiserror::Error)]
#[error(
    "the limit {setting} is {actual}; expected {}",
    minimum.map_or("no limit".into(), |minimum| format!("at least {minimum}"))
)]
pub struct LimitError {
    setting: &'static str,
    actual: u64,
    minimum: Option<u64>,
}

/// Checks the limits that a node would have if it ran in this process.
pub fn check_process_limits() -> Result<(), LimitError> {
    for (resource, setting, minimum) in REQUIRED_LIMITS {
        let Rlimit { current, maximum } = getrlimit(resource);
        // A node raises this soft limit itself.
        let limit = if resource == Resource::Nofile { maximum } else { current };
        if let Some(actual) = limit.filter(|limit| minimum.is_none_or(|minimum| *limit < minimum)) {
            return Err(LimitError { setting, actual, minimum });
        }
    }
    Ok(())
}

pub(super) fn set_process_limits() -> io::Result<()> {
    // P3: a core dump would contain every share.
    setrlimit(Resource::Core, Rlimit { current: Some(0), maximum: Some(0) })?;
    // A piped core handler ignores that limit. This also denies `ptrace` to the same user, which
    // the leak scan needs.
    #[cfg(all(target_os = "linux", not(feature = "plaintext-tap")))]
    rustix::process::set_dumpable_behavior(rustix::process::DumpableBehavior::NotDumpable)?;
    // The usual soft limit of 1,024 files is below the node's own limits on connections.
    if let maximum @ Some(_) = getrlimit(Resource::Nofile).maximum {
        setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    }
    Ok(())
}
