//! The prepared directory: a scenario, the cluster file, the test keys and the list of machines.

use std::fs;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use keymend_client::Client;
use keymend_protocol::NodeId;
use keymend_protocol::cluster::NodeRecord;
use keymend_store::SealingKey;
use keymend_testbed::Operators;
use serde::{Deserialize, Serialize};

use crate::load::get_client_options;
use crate::output::write_json;
use crate::scenario::Scenario;

pub const SEALING_KEY_FILE_NAME: &str = "sealing.key";
const SCENARIO_FILE_NAME: &str = "scenario.toml";
const MACHINES_FILE_NAME: &str = "machines.json";
const DEFAULT_PORT: u16 = 7000;

/// A prepared directory.
pub struct TestDirectory {
    pub scenario: Scenario,
    pub operators: Operators,
    pub machines: Vec<Machine>,
}

/// A machine and its nodes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Machine {
    pub host: String,
    first_port: u16,
    zone: Option<String>,
    nodes: Vec<NodeId>,
}

/// The options of `remote prepare`.
#[derive(clap::Args)]
pub struct PrepareOptions {
    /// The directory to create. It holds private test keys.
    directory: PathBuf,
    /// The cluster size, keys, load and expectations. Its faults are not executed.
    #[arg(long)]
    scenario: PathBuf,
    /// The machines that run nodes, from index 0. The nodes are divided evenly, and each takes three
    /// ports from PORT [default: 7000]. Without ZONE, machine i is in zone i % zone_count + 1.
    #[arg(required = true, value_name = "HOST[:PORT][,ZONE]")]
    machines: Vec<Machine>,
}

/// Generates the operators, and signs the nodes' addresses and the layout.
pub fn prepare_directory(options: &PrepareOptions) -> Result<()> {
    let (directory, mut machines) = (&options.directory, options.machines.clone());
    let cluster = Scenario::read_file(&options.scenario)?.cluster;
    let machine_count = machines.len();
    ensure!(
        machine_count <= cluster.node_count as usize,
        "{machine_count} machines exceed node_count {}",
        cluster.node_count
    );
    for node in cluster.list_nodes() {
        machines[(node.0 as usize - 1) % machine_count].nodes.push(node);
    }
    let mut records = Vec::new();
    for (index, machine) in machines.iter().enumerate() {
        ensure!(
            usize::from(machine.first_port) + 3 * machine.nodes.len() <= 65_535,
            "the ports of machine {index} exceed 65535"
        );
        records.extend(machine.list_nodes().map(|(node_id, [peer_port, api_port, _])| {
            NodeRecord {
                node_id,
                sequence: 1,
                removed: false,
                zone: machine
                    .zone
                    .clone()
                    .unwrap_or_else(|| format!("zone-{}", index % cluster.zone_count as usize + 1)),
                peer_address: format!("{}:{peer_port}", machine.host),
                api_address: format!("{}:{api_port}", machine.host),
            }
        }));
    }
    records.sort_by_key(|record| record.node_id);
    let mut operators = Operators::generate();
    operators.register_nodes(records)?;
    fs::create_dir_all(directory).with_context(|| format!("create {}", directory.display()))?;
    ensure!(fs::read_dir(directory)?.next().is_none(), "{} is not empty", directory.display());
    operators.save(directory)?;
    fs::copy(&options.scenario, directory.join(SCENARIO_FILE_NAME))?;
    fs::write(directory.join(SEALING_KEY_FILE_NAME), SealingKey::generate().encode_hex())?;
    write_json(&directory.join(MACHINES_FILE_NAME), &machines)?;
    println!(
        "prepared {} nodes on {machine_count} machines; node n runs on machine (n - 1) % {machine_count}",
        cluster.node_count
    );
    Ok(())
}

impl TestDirectory {
    /// Reads the directory at `path`.
    pub fn read_directory(path: &Path) -> Result<Self> {
        Ok(Self {
            scenario: Scenario::read_file(&path.join(SCENARIO_FILE_NAME))?,
            operators: Operators::load(path)?,
            machines: serde_json::from_slice(&fs::read(path.join(MACHINES_FILE_NAME))?)?,
        })
    }

    /// Returns a client that knows only the prepared cluster state.
    pub fn create_client(&self) -> Client {
        Client::new(
            self.operators.get_state().clone(),
            Some(self.operators.get_client_key().clone()),
            get_client_options(),
        )
    }

    /// Returns a client that has fetched the approvals and is connected to every reachable node.
    pub async fn connect_client(&self) -> Result<Client> {
        let client = self.create_client();
        client.sync_cluster_state().await.context("fetch the cluster state")?;
        let unreachable =
            client.with_timeout(std::time::Duration::from_secs(5)).connect_all().await;
        if !unreachable.is_empty() {
            eprintln!(
                "unreachable nodes: {:?}",
                unreachable.iter().map(|node| node.0).collect::<Vec<_>>()
            );
        }
        Ok(client)
    }
}

impl Machine {
    /// Returns each node with its peer, API and metrics ports.
    pub fn list_nodes(&self) -> impl Iterator<Item = (NodeId, [u16; 3])> {
        self.nodes
            .iter()
            .copied()
            .zip((self.first_port..u16::MAX - 1).step_by(3).map(|port| [port, port + 1, port + 2]))
    }
}

impl FromStr for Machine {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (address, zone) = text
            .split_once(',')
            .map_or((text, None), |(address, zone)| (address, Some(zone.trim().to_owned())));
        let (host, first_port) = match address.trim().split_once(':') {
            Some((host, port)) => {
                (host, port.parse().map_err(|error| format!("port {port:?}: {error}"))?)
            }
            None => (address.trim(), DEFAULT_PORT),
        };
        Ok(Self { host: host.to_owned(), first_port, zone, nodes: Vec::new() })
    }
}
