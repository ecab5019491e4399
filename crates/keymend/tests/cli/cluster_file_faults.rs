//! Interrupted writes of the cluster file.

use keymend_api::ClusterFile;

use crate::approval::{build_enrollment, create_cluster};
use crate::support::{APPROVAL, Workspace, check_output};

/// A library for `LD_PRELOAD` that creates no file, and exits in the middle of write `CRASH_INDEX`.
const CRASH_LIBRARY_SOURCE: &str = r#"
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int open64(const char *path, int flags, ...) {
    if (flags & O_CREAT) return errno = EROFS, -1;
    return syscall(SYS_openat, AT_FDCWD, path, flags);
}
ssize_t pwrite64(int file, const void *bytes, size_t length, off_t offset) {
    static int index;
    if (index++ != atoi(getenv("CRASH_INDEX"))) return syscall(SYS_pwrite64, file, bytes, length, offset);
    syscall(SYS_pwrite64, file, bytes, length - 100, offset);
    _exit(99);
}
"#;

#[test]
fn file_that_cannot_be_replaced_survives_successive_crashes() {
    let workspace = Workspace::new();
    create_cluster(&workspace);
    let library = workspace.compile_library(CRASH_LIBRARY_SOURCE);
    let count_clients =
        || ClusterFile::load_state(workspace.get_path("cluster.json")).unwrap().get_clients().len();
    for (index, crash_index) in [0, 1, 0, 1, 1, 2].into_iter().enumerate() {
        let expected_count = count_clients() + usize::from(crash_index > 0);
        let enrollment = build_enrollment(&workspace, &format!("wallet-{index}"));
        let mut command = workspace.build_command(&format!("{enrollment} {APPROVAL}"));
        command.env("LD_PRELOAD", library).env("CRASH_INDEX", crash_index.to_string());
        check_output(command.output().unwrap(), if crash_index < 2 { 99 } else { 0 }, &enrollment);
        assert_eq!(count_clients(), expected_count);
    }
    serde_json::from_str::<ClusterFile>(&workspace.read_file("cluster.json")).unwrap();
}
