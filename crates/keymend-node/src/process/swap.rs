//! Keeps the memory of the process, which holds shares in plain form, out of swap (P3).

use std::path::Path;
use std::{fmt, fs};

/// Why the memory of this process does or does not stay out of swap.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SwapProtection {
    /// All present and future pages are locked.
    Locked,
    /// The host has no swap, or the control group of the process may use none.
    NoSwap,
    /// Neither of the two.
    Exposed,
}

impl fmt::Display for SwapProtection {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Locked => "the memory is locked",
            Self::NoSwap => "the memory cannot be locked, but the process has no swap",
            Self::Exposed => {
                "shares can be written to swap; disable swap, or permit mlockall with \
                 LimitMEMLOCK=infinity or, for a container, --ulimit memlock=-1"
            }
        })
    }
}

/// Locks the memory of this process, if it may lock any amount.
pub fn protect_from_swap() -> SwapProtection {
    if lock_memory() {
        SwapProtection::Locked
    } else if is_swap_disabled(Path::new("/")) {
        SwapProtection::NoSwap
    } else {
        SwapProtection::Exposed
    }
}

#[cfg(target_os = "linux")]
fn lock_memory() -> bool {
    use rustix::mm::{MlockAllFlags, mlockall};
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

    // Under a finite limit, locking could succeed now and fail an allocation later. With a limit
    // of 0 it succeeds only with CAP_IPC_LOCK, which is exempt from the limit.
    let maximum = getrlimit(Resource::Memlock).maximum;
    let flags = MlockAllFlags::CURRENT | MlockAllFlags::FUTURE | MlockAllFlags::ONFAULT;
    setrlimit(Resource::Memlock, Rlimit { current: maximum.map(|_| 0), maximum }).is_ok()
        && mlockall(flags).is_ok()
}

#[cfg(not(target_os = "linux"))]
fn lock_memory() -> bool {
    false
}

/// Reads `proc` and `sys` below `root`.
fn is_swap_disabled(root: &Path) -> bool {
    let has_no_device =
        fs::read_to_string(root.join("proc/swaps")).is_ok_and(|text| text.lines().count() <= 1);
    let groups = fs::read_to_string(root.join("proc/self/cgroup")).unwrap_or_default();
    let group = groups.lines().find_map(|line| line.strip_prefix("0::/")).map(Path::new);
    has_no_device
        || group.into_iter().flat_map(Path::ancestors).any(|group| {
            let path = root.join("sys/fs/cgroup").join(group).join("memory.swap.max");
            fs::read_to_string(path).is_ok_and(|limit| limit.trim() == "0")
        })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn swap_is_disabled_without_a_device_or_by_an_enclosing_control_group() {
        let root = tempfile::tempdir().unwrap();
        let check_after_write = |name: &str, content: &str| {
            let path = root.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, content).unwrap();
            is_swap_disabled(root.path())
        };
        assert!(!check_after_write("proc/self/cgroup", "0::/system.slice/keymend.service\n"));
        assert!(check_after_write("proc/swaps", "Filename Type Size\n"));
        assert!(!check_after_write("proc/swaps", "Filename Type Size\n/swapfile file 1024\n"));
        assert!(!check_after_write("sys/fs/cgroup/system.slice/memory.swap.max", "max\n"));
        assert!(check_after_write("sys/fs/cgroup/system.slice/memory.swap.max", "0\n"));
    }
}
