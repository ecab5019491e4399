//! Compiles `sync_hook/` to a shared library, which the harness embeds.

use std::env;
use std::path::Path;
use std::process::Command;

fn main() {
    println!("cargo::rerun-if-changed=sync_hook");
    let read_variable = |name| env::var_os(name).expect("cargo sets the variable");
    let status = Command::new(read_variable("RUSTC"))
        .args(["sync_hook/lib.rs", "--edition=2024", "--crate-type=cdylib"])
        .args(["-Copt-level=2", "-Cpanic=abort", "-Cstrip=symbols", "--target"])
        .arg(read_variable("TARGET"))
        .arg("-o")
        .arg(Path::new(&read_variable("OUT_DIR")).join("sync_hook.so"))
        .status()
        .expect("cargo names an executable compiler");
    assert!(status.success(), "rustc ended with {status}");
}
