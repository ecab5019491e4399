//! The files of one node of a test cluster.

use std::net::SocketAddr;
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::{fs, io};

use keymend_api::{WriteMode, write_file};
use keymend_node::{Config, SealingKeySource};
use keymend_protocol::NodeId;
use keymend_store::SealingKey;
use zeroize::Zeroizing;

use crate::error::IoContext;
use crate::{CLUSTER_FILE_NAME, TestbedError};

const DATA_DIRECTORY_NAME: &str = "data";
const SEALING_KEY_FILE_NAME: &str = "sealing.key";

/// A directory with a node's configuration, cluster file, sealing key and data directory.
#[derive(Clone, Debug)]
pub struct NodeFiles {
    directory: PathBuf,
}

/// The settings that differ between nodes or between test clusters.
#[derive(Clone, Debug)]
pub struct NodeSettings {
    /// The node.
    pub node_id: NodeId,
    /// Accepts links from other nodes.
    pub peer_listen: SocketAddr,
    /// Serves the API.
    pub api_listen: SocketAddr,
    /// Serves the metrics.
    pub metrics_listen: Option<SocketAddr>,
    /// Limits repair, in shares per second.
    pub max_repair_rate: Option<u32>,
    /// Limits the size of the node's thread pools.
    pub worker_threads: Option<usize>,
    /// Replaces top-level settings of the configuration file.
    pub overrides: toml::Table,
}

impl NodeFiles {
    /// Refers to the files in `directory`, which need not exist yet.
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        Self { directory: directory.into() }
    }

    /// Creates the directory, a new sealing key and the configuration file.
    pub fn write_config(&self, settings: &NodeSettings) -> Result<(), TestbedError> {
        fs::create_dir_all(&self.directory).add_context("create", &self.directory)?;
        let key_path = self.directory.join(SEALING_KEY_FILE_NAME);
        write_file(
            &key_path,
            &[SealingKey::generate().encode_hex().as_bytes()],
            WriteMode::CreatePrivate,
        )?;
        let config = Config {
            min_backup_waiting_period_h: Some(0),
            metrics_listen: settings.metrics_listen,
            max_repair_rate: settings.max_repair_rate.and_then(NonZeroU32::new),
            worker_threads: settings.worker_threads.and_then(NonZeroUsize::new),
            ..Config::new(
                settings.node_id,
                CLUSTER_FILE_NAME.into(),
                DATA_DIRECTORY_NAME.into(),
                settings.peer_listen,
                settings.api_listen,
                SealingKeySource::File(SEALING_KEY_FILE_NAME.into()),
            )
        };
        let path = self.get_config_path();
        fs::write(&path, encode_config(&config, &settings.overrides)?).add_context("write", &path)
    }

    /// Gives the node the present content of the cluster file at `source`.
    ///
    /// Cluster files are replaced by renaming, so a hard link is a snapshot that takes no space.
    pub fn link_cluster_file(&self, source: &Path) -> Result<(), TestbedError> {
        let path = self.get_cluster_file_path();
        ignore_not_found(fs::remove_file(&path)).add_context("remove", &path)?;
        fs::hard_link(source, &path).add_context("create", &path)
    }

    /// Deletes the data directory, if it exists.
    pub fn erase_data_directory(&self) -> Result<(), TestbedError> {
        let path = self.get_data_directory();
        ignore_not_found(fs::remove_dir_all(&path)).add_context("remove", &path)
    }

    /// Returns the path of the TOML file.
    pub fn get_config_path(&self) -> PathBuf {
        self.directory.join("node.toml")
    }

    /// Returns the path of the node's own cluster file.
    pub fn get_cluster_file_path(&self) -> PathBuf {
        self.directory.join(CLUSTER_FILE_NAME)
    }

    /// Returns the path of the data directory.
    pub fn get_data_directory(&self) -> PathBuf {
        self.directory.join(DATA_DIRECTORY_NAME)
    }

    /// Returns the path of the file that identifies the node's process.
    pub(crate) fn get_process_file_path(&self) -> PathBuf {
        self.directory.join("process.json")
    }

    /// Reads the key that seals the data directory.
    pub fn read_sealing_key(&self) -> Result<SealingKey, TestbedError> {
        let path = self.directory.join(SEALING_KEY_FILE_NAME);
        let text = Zeroizing::new(fs::read_to_string(&path).add_context("read", &path)?);
        SealingKey::parse_hex(&text).map_err(io::Error::other).add_context("parse", &path)
    }
}

/// Encodes `config` as TOML, with the top-level settings in `overrides` replaced.
pub fn encode_config(config: &Config, overrides: &toml::Table) -> Result<String, TestbedError> {
    let mut table: toml::Table = config.encode_toml()?.parse().expect("the encoding is TOML");
    table.extend(overrides.clone());
    Ok(table.to_string())
}

fn ignore_not_found(result: io::Result<()>) -> io::Result<()> {
    result
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
