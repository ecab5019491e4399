//! `key create` avoids holders that cannot deal (D3, L2).

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex};

use keymend_client::{Client, Error};
use keymend_protocol::{KeyId, NodeId};
use keymend_testbed::{ClusterOptions, Listener, LocalCluster};
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::watch;

use crate::support::{BINARY, TIMEOUT, Workspace, wait_until};

const FAULTY_NODES: [NodeId; 2] = [NodeId(1), NodeId(2)];

/// Creates 100 keys, and returns how many of `FAULTY_NODES` hold each.
fn create_keys(workspace: &Workspace, cluster: &LocalCluster) -> Vec<usize> {
    let output = tokio::task::block_in_place(|| {
        workspace.run_command("key create --scheme ed25519 --count 100")
    });
    let (state, mut counts) = (cluster.get_cluster_state(), Vec::new());
    for line in output.lines() {
        let seed = line.parse::<KeyId>().unwrap().get_seed();
        let holders = state.get_newest_layout().unwrap().select_holders(seed);
        counts.push(holders.iter().filter(|holder| FAULTY_NODES.contains(holder)).count());
    }
    counts
}

/// The nodes learn of the fault only when the first of these keys fails to be written.
#[tokio::test(flavor = "multi_thread")]
async fn creates_keys_while_two_data_volumes_are_full() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(9).await;
    for node_id in FAULTY_NODES {
        let pid = Pid::from_raw(cluster.get_pid(node_id).unwrap() as i32).unwrap();
        prlimit(Some(pid), Resource::Fsize, Rlimit { current: Some(0), maximum: None }).unwrap();
    }
    assert_eq!(create_keys(&workspace, &cluster), [0; 100]);
    // A bulk refresh defers a key at this error, also while its client has no current report.
    let get_path = |name| workspace.get_path(name);
    let client = Client::from_files(get_path("cluster.json"), get_path("client.key")).unwrap();
    client.connect_all().await;
    let result = client.check_dealing_holders(&FAULTY_NODES).await;
    assert!(matches!(result, Err(Error::CannotDeal(_))), "{result:?}");
}

/// The source addresses whose connections each proxy discards.
type BlockedSources = watch::Receiver<Vec<IpAddr>>;

async fn run_proxy(listener: TcpListener, target: SocketAddr, blocked_sources: BlockedSources) {
    while let Ok((mut inbound, source)) = listener.accept().await {
        let mut blocked_sources = blocked_sources.clone();
        let forward = async move {
            copy_bidirectional(&mut inbound, &mut TcpStream::connect(target).await?).await
        };
        tokio::spawn(async move {
            tokio::select! {
                biased;
                _ = blocked_sources.wait_for(|blocked| blocked.contains(&source.ip())) => {}
                _ = forward => {}
            }
        });
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn creates_keys_while_one_link_is_cut() {
    let workspace = Workspace::new();
    let (sender, blocked_sources) = watch::channel(Vec::new());
    let (runtime, proxies) = (Handle::current(), Mutex::new(BTreeMap::new()));
    let mut options = ClusterOptions::new(BINARY, workspace.get_directory(), 9);
    options.advertise = Some(Arc::new(move |node_id, listener, address: SocketAddr| {
        if listener != Listener::Peer || !FAULTY_NODES.contains(&node_id) {
            return Ok(address);
        }
        let start_proxy = || {
            let _guard = runtime.enter();
            let proxy = std::net::TcpListener::bind((address.ip(), 0)).unwrap();
            proxy.set_nonblocking(true).unwrap();
            let proxy = TcpListener::from_std(proxy).unwrap();
            let proxy_address = proxy.local_addr().unwrap();
            runtime.spawn(run_proxy(proxy, address, blocked_sources.clone()));
            proxy_address
        };
        Ok(*proxies.lock().unwrap().entry(node_id).or_insert_with(start_proxy))
    }));
    let cluster = LocalCluster::start(options).await.unwrap();
    cluster.wait_until_ready(&cluster.get_node_ids(), TIMEOUT).await.unwrap();
    let get_ip = |node_id| cluster.get_listen_address(node_id, Listener::Peer).unwrap().ip();
    sender.send_replace(FAULTY_NODES.map(get_ip).into());

    let counts = create_keys(&workspace, &cluster);
    assert_eq!((counts.len(), counts.iter().max()), (100, Some(&1)));
}

#[tokio::test(flavor = "multi_thread")]
async fn resumed_creation_counts_the_keys_that_the_killed_run_had_in_flight() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    let arguments = "key create --scheme ed25519 --count 1200 --timeout 2m";
    let mut creation = workspace.build_command(arguments).spawn().unwrap();
    let mut lines = BufReader::new(creation.stdout.take().unwrap()).lines();
    lines.next().unwrap().unwrap();
    let is_idle =
        |node_id| workspace.run_json(&format!("node status {node_id}"))["open_session_count"] == 0;
    wait_until("the next batches have arrived", || {
        !is_idle(1) || creation.try_wait().unwrap().is_some()
    });
    creation.kill().unwrap();
    creation.wait().unwrap();
    workspace.run_command(&format!("{arguments} --count-existing"));
    wait_until("no creation is in flight", || (1..=5).all(is_idle));
    assert_eq!(workspace.run_command("key list").lines().count(), 1200);
}
