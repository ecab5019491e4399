//! The nodes' runtime directories. On a real machine they are in memory, and survive only a kill.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use keymend_protocol::NodeId;

/// One directory per node, for the audit events that its volume has not taken.
#[derive(Clone)]
pub struct RuntimeDirectories(PathBuf);

impl RuntimeDirectories {
    /// Creates a directory for each of `nodes` in the absolute path `parent`.
    pub fn new(parent: &Path, mut nodes: impl Iterator<Item = NodeId>) -> io::Result<Self> {
        let directories = Self(parent.to_owned());
        nodes.try_for_each(|node| fs::create_dir_all(directories.get_path(node)))?;
        Ok(directories)
    }

    /// Returns the environment variable that names the directory of `node`.
    pub fn build_environment(&self, node: NodeId) -> Vec<(String, String)> {
        vec![("RUNTIME_DIRECTORY".into(), self.get_path(node).display().to_string())]
    }

    /// Empties the directory of the stopped `node`, whose machine has lost power or is replaced.
    pub fn clear_directory(&self, node: NodeId) -> io::Result<()> {
        fs::remove_dir_all(self.get_path(node))?;
        fs::create_dir(self.get_path(node))
    }

    fn get_path(&self, node: NodeId) -> PathBuf {
        self.0.join(format!("node-{node}"))
    }
}
