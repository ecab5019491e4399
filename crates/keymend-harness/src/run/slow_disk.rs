//! Delays the syncs of a node. `sync_hook/` reads the delay from a file.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use keymend_protocol::NodeId;

use super::power_loss::{DELAY_FILE_VARIABLE, install_hook};

/// The delay files of the nodes that `slow_disk` names.
#[derive(Clone, Default)]
pub struct SlowDisks {
    library_path: PathBuf,
    delay_paths: BTreeMap<NodeId, PathBuf>,
}

impl SlowDisks {
    /// Creates the hook in the absolute path `directory`, unless `nodes` is empty.
    pub fn new(directory: &Path, nodes: impl Iterator<Item = NodeId>) -> Result<Self> {
        let delay_paths: BTreeMap<_, _> =
            nodes.map(|node| (node, directory.join(format!("node-{node}.delay")))).collect();
        if delay_paths.is_empty() {
            return Ok(Self::default());
        }
        Ok(Self { library_path: install_hook(directory)?, delay_paths })
    }

    /// Returns the environment variables that load the hook into the processes of `node`.
    pub fn build_environment(&self, node: NodeId) -> Vec<(String, String)> {
        let list_variables =
            |path| [("LD_PRELOAD", &self.library_path), (DELAY_FILE_VARIABLE, path)].into_iter();
        let variables = self.delay_paths.get(&node).into_iter().flat_map(list_variables);
        variables.map(|(name, path)| (name.into(), path.display().to_string())).collect()
    }

    /// Adds `delay` to each sync of `node`, also to one that is waiting, if the node has the hook.
    pub fn set_delay(&self, node: NodeId, delay: Duration) -> Result<()> {
        let Some(path) = self.delay_paths.get(&node) else { return Ok(()) };
        let temporary_path = path.with_extension("tmp");
        fs::write(&temporary_path, delay.as_micros().to_string())?;
        Ok(fs::rename(temporary_path, path)?)
    }
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::process::Command;
    use std::time::Instant;

    use super::*;

    const NODE: NodeId = NodeId(1);

    #[test]
    fn delays_each_sync_and_releases_a_waiting_one() {
        if std::env::var_os(DELAY_FILE_VARIABLE).is_some() {
            let file = File::create("synced").unwrap();
            return file.sync_data().and_then(|()| file.sync_all()).unwrap();
        }
        let directory = tempfile::tempdir().unwrap();
        let disks = SlowDisks::new(directory.path(), [NODE].into_iter()).unwrap();
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.arg("delays_each_sync_and_releases_a_waiting_one").current_dir(directory.path());
        command.envs(disks.build_environment(NODE)).stdout(std::process::Stdio::null());

        let (delay, started) = (Duration::from_millis(300), Instant::now());
        disks.set_delay(NODE, delay).unwrap();
        assert!(command.status().unwrap().success());
        assert!(started.elapsed() >= 2 * delay, "{:?}", started.elapsed());

        let (stall, started) = (Duration::from_secs(120), Instant::now());
        disks.set_delay(NODE, stall).unwrap();
        let mut child = command.spawn().unwrap();
        std::thread::sleep(3 * delay);
        assert_eq!(child.try_wait().unwrap(), None);
        disks.set_delay(NODE, Duration::ZERO).unwrap();
        assert!(child.wait().unwrap().success() && started.elapsed() < stall);
    }
}
