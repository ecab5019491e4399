//! Builds the node executable that the scan needs.

use std::path::{Path, PathBuf};
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process_group};
use tokio::process::{Child, Command};

/// A child that leads its own process group. Dropping it kills the group.
struct GroupLeader(Child);

impl Drop for GroupLeader {
    fn drop(&mut self) {
        // A child that has been reaped has no ID, so this cannot reach another process.
        if let Some(pid) = self.0.id().and_then(|id| Pid::from_raw(id.cast_signed())) {
            let _ = kill_process_group(pid, Signal::KILL);
        }
    }
}

/// Builds `keymend` with the feature `plaintext-tap`, in the profile and the target directory of this
/// program. It shares the compiled dependencies, but does not replace the ordinary executable.
pub async fn build_tap_binary() -> Result<PathBuf> {
    let own_path = std::env::current_exe()?;
    let build_directory = own_path.ancestors().nth(2).context("this program has no directory")?;
    let target_directory = build_directory.join("plaintext-tap");
    let (profile, profile_directory) =
        if cfg!(debug_assertions) { ("dev", "debug") } else { ("release", "release") };
    // The checkout may have moved since this program was built.
    let source_directory = (own_path.ancestors())
        .find(|directory| directory.join("crates/keymend/Cargo.toml").is_file())
        .unwrap_or(Path::new(env!("CARGO_MANIFEST_DIR")));
    eprintln!("building keymend with the feature plaintext-tap in {}", target_directory.display());
    let child = Command::new(std::env::var_os("CARGO").unwrap_or("cargo".into()))
        .args(["build", "--quiet", "--profile", profile, "--workspace", "--bin", "keymend"])
        // An example selects the features of `cargo test`, whose dependencies are then reused.
        .args(cfg!(debug_assertions).then_some("--examples"))
        .args(["--features", "keymend/plaintext-tap", "--target-dir"])
        .arg(&target_directory)
        .env("CARGO_BUILD_BUILD_DIR", build_directory)
        .current_dir(source_directory)
        .stdin(Stdio::null())
        .process_group(0)
        .spawn()
        .context("run cargo; without the source, pass a plaintext-tap build as --binary")?;
    let status = GroupLeader(child).0.wait().await?;
    ensure!(status.success(), "cargo build ended with {status}");
    Ok(target_directory.join(profile_directory).join("keymend"))
}
