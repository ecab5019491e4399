//! Discards the writes that a node has not synced. `sync_hook/` records the others.

#[path = "../../sync_hook/durable_state.rs"]
mod durable_state;

use std::collections::BTreeMap;
use std::fs::{self, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use keymend_protocol::NodeId;
use rustix::fs::FileType;
use walkdir::WalkDir;

use self::durable_state::{
    STATE_VARIABLE, WHOLE_FILE, get_inode_name, record_directory, record_file,
};

pub use self::durable_state::{
    BLOCKED_EXTENSION, DELAY_FILE_VARIABLE, DELAY_VARIABLE, LIMIT_EXTENSION,
};

const HOOK_LIBRARY: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/sync_hook.so"));

/// The synced content of the data directories of the nodes that can lose power.
#[derive(Clone, Default)]
pub struct DurableStates {
    library_path: PathBuf,
    directories: BTreeMap<NodeId, PathBuf>,
}

impl DurableStates {
    /// Creates the hook and an empty state for each of `nodes` in the absolute path `directory`.
    pub fn new(directory: &Path, nodes: impl Iterator<Item = NodeId>) -> Result<Self> {
        let directories: BTreeMap<_, _> =
            nodes.map(|node| (node, directory.join(format!("node-{node}")))).collect();
        if directories.is_empty() {
            return Ok(Self::default());
        }
        let library_path = install_hook(directory)?;
        directories.values().try_for_each(fs::create_dir)?;
        Ok(Self { library_path, directories })
    }

    /// Returns the environment variables that load the hook into the processes of `node`.
    pub fn build_environment(&self, node: NodeId) -> Vec<(String, String)> {
        let list_variables =
            |state| [("LD_PRELOAD", &self.library_path), (STATE_VARIABLE, state)].into_iter();
        let variables = self.directories.get(&node).into_iter().flat_map(list_variables);
        variables.map(|(name, path)| (name.into(), path.display().to_string())).collect()
    }

    /// Returns the directory of the state of `node`.
    pub fn get_state_path(&self, node: NodeId) -> Result<&Path> {
        Ok(self.directories.get(&node).context("the node runs without the sync hook")?)
    }

    /// Counts all of `data_directory` as synced, after the harness has changed or erased it.
    pub fn reset_state(&self, node: NodeId, data_directory: &Path) -> Result<()> {
        let Some(state) = self.directories.get(&node) else { return Ok(()) };
        fs::remove_dir_all(state)?;
        fs::create_dir(state)?;
        for entry in
            data_directory.exists().then(|| WalkDir::new(data_directory)).into_iter().flatten()
        {
            let entry = entry?;
            if entry.file_type().is_dir() {
                record_directory(state, entry.path())?;
            } else {
                record_file(state, entry.path(), &[WHOLE_FILE])?;
            }
        }
        Ok(())
    }

    /// Replaces the content of `data_directory` with what the stopped `node` has synced.
    pub fn discard_unsynced_writes(&self, node: NodeId, data_directory: &Path) -> Result<()> {
        let state = self.get_state_path(node)?;
        let metadata = fs::metadata(data_directory)?;
        fs::remove_dir_all(data_directory)?;
        let mode = metadata.permissions().mode();
        restore_inode(state, &get_inode_name(&metadata), mode, data_directory)?;
        self.reset_state(node, data_directory)
    }
}

/// Writes the hook into the absolute path `directory`, and returns the value for `LD_PRELOAD`.
pub fn install_hook(directory: &Path) -> Result<PathBuf> {
    let library_path = directory.join("sync_hook.so");
    ensure!(
        !library_path.to_string_lossy().contains([' ', ':']),
        "power_loss and slow_disk preload {}, but LD_PRELOAD allows no space or colon in a path",
        library_path.display()
    );
    fs::create_dir_all(directory)?;
    fs::write(&library_path, HOOK_LIBRARY)?;
    Ok(library_path)
}

/// Creates `path` from the inode `name` in `state`. An inode that was never synced is empty.
fn restore_inode(state: &Path, name: &str, mode: u32, path: &Path) -> Result<()> {
    let content = match fs::read(state.join(name)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        result => result?,
    };
    if FileType::from_raw_mode(mode) == FileType::Directory {
        fs::create_dir(path)?;
        for line in str::from_utf8(&content)?.lines() {
            let fields: Vec<_> = line.splitn(3, ' ').collect();
            let [name, mode, entry] = *fields.as_array().context("an entry needs 3 fields")?;
            restore_inode(state, name, mode.parse()?, &path.join(entry))?;
        }
    } else {
        fs::write(path, content)?;
    }
    Ok(fs::set_permissions(path, Permissions::from_mode(mode))?)
}

#[cfg(test)]
mod tests {
    use std::fs::File;
    use std::os::unix::fs::FileExt;
    use std::process::Command;

    use super::*;

    const NODE: NodeId = NodeId(1);
    /// Tells a child process of the test which step to run.
    const STEP_VARIABLE: &str = "KEYMEND_TEST_STEP";

    fn sync_path(path: &str) {
        File::open(path).unwrap().sync_all().unwrap();
    }

    /// Changes the files of the current directory.
    fn run_step(step: &str) {
        if step == "sync inherited" {
            return sync_path("inherited");
        }
        let file = File::create("positional").unwrap();
        for (bytes, offset) in [(&b"aaaaaa"[..], 0), (b"b", 1)] {
            file.write_all_at(bytes, offset).unwrap();
            file.sync_data().unwrap();
        }
        file.set_len(2).unwrap();
        file.write_all_at(b"c", 3).unwrap();
        file.sync_data().unwrap();
        file.write_all_at(b"unsynced", 0).unwrap();
        for name in ["empty", "inherited", "removed", "replaced"] {
            fs::write(name, "old").unwrap();
        }
        ["removed", "replaced", "."].into_iter().for_each(sync_path);
        for name in ["unlisted", "replaced.tmp"] {
            fs::write(name, "new").unwrap();
            sync_path(name);
        }
        fs::rename("replaced.tmp", "replaced").unwrap();
        fs::remove_file("removed").unwrap();
    }

    #[test]
    fn keeps_exactly_the_synced_data_and_directory_entries() {
        if let Ok(step) = std::env::var(STEP_VARIABLE) {
            return run_step(&step);
        }
        let root = tempfile::tempdir().unwrap();
        let states = DurableStates::new(&root.path().join("durable"), [NODE].into_iter()).unwrap();
        let data_directory = root.path().join("data");
        fs::create_dir(&data_directory).unwrap();
        for step in ["write", "sync inherited"] {
            let output = Command::new(std::env::current_exe().unwrap())
                .arg("keeps_exactly_the_synced_data_and_directory_entries")
                .envs(states.build_environment(NODE))
                .env(STEP_VARIABLE, step)
                .current_dir(&data_directory)
                .output()
                .unwrap();
            assert!(output.status.success(), "{output:?}");
        }
        // The second power loss finds everything durable.
        for _ in 0..2 {
            states.discard_unsynced_writes(NODE, &data_directory).unwrap();
            let files: Vec<_> = (WalkDir::new(&data_directory).min_depth(1).sort_by_file_name())
                .into_iter()
                .map(|entry| {
                    let entry = entry.unwrap();
                    let content = fs::read_to_string(entry.path()).unwrap();
                    format!("{}={content}", entry.file_name().display())
                })
                .collect();
            let expected =
                ["empty=", "inherited=old", "positional=ab\0c", "removed=old", "replaced=old"];
            assert_eq!(files, expected);
        }
    }
}
