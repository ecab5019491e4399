//! Interrupted writes of the cluster file.

mod known_issues {
    use keymend_api::ClusterFile;

    use crate::approval::{build_enrollment, create_cluster};
    use crate::support::{APPROVAL, Workspace, check_output};

    /// A library for `LD_PRELOAD` that creates no file, and exits before the end of a write in place.
    const CRASH_LIBRARY_SOURCE: &str = "
#include <errno.h>
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>
int open64(const char *path, int flags, ...) {
    if (flags & O_CREAT) return errno = EROFS, -1;
    return syscall(SYS_openat, AT_FDCWD, path, flags);
}
ssize_t pwrite64(int file, const void *bytes, size_t length, off_t offset) {
    ssize_t result = syscall(SYS_pwrite64, file, bytes, offset ? length : length - 100, offset);
    if (offset == 0) _exit(99);
    return result;
}
";

    #[test]
    #[should_panic(expected = "known issue: a write in place is not atomic")]
    fn file_that_cannot_be_replaced_survives_a_crash() {
        let workspace = Workspace::new();
        create_cluster(&workspace);
        let arguments = format!("{} {APPROVAL}", build_enrollment(&workspace, "wallet"));
        let mut command = workspace.build_command(&arguments);
        command.env("LD_PRELOAD", workspace.compile_library(CRASH_LIBRARY_SOURCE));
        check_output(command.output().unwrap(), 99, &arguments);
        let result = ClusterFile::load_state(workspace.get_path("cluster.json"));
        assert!(result.is_ok(), "known issue: a write in place is not atomic");
    }
}
