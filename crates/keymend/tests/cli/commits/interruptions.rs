//! P10: the real commands, killed at their messages, and then followed by other commands.
//!
//! The model: a destruction or a grant that has reached no node never takes effect once a command has
//! opposed it, a destruction not even through an unrelated command, and the cluster commits again.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::path::PathBuf;
use std::process::Output;
use std::sync::{Arc, Mutex};
use std::thread;

use keymend_protocol::KeyId;
use keymend_protocol::cluster::KeyStatus;
use keymend_testbed::LocalCluster;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::{SYNC, fetch_node_state};
use crate::approval::build_enrollment;
use crate::support::{APPROVAL, Workspace, check_output, wait_until};

const SEED: u64 = 1;
/// The cluster file of the interrupted command.
const INTERRUPTED: &str = "--cluster interrupted.json";
/// Each kind of request goes to all 5 nodes, so every kind is cut at least once.
const MAX_STEP: usize = 4;

/// Where the connections to the nodes fail.
#[derive(Clone, Copy, Debug)]
enum Cut {
    /// After this many messages to any node.
    AfterMessages(usize),
    /// Once the command has saved its certified entry.
    BeforeDelivery,
}

/// What the proxies of all nodes share while a command runs.
struct Interception {
    cut: Cut,
    path: PathBuf,
    initial_length: u64,
    message_count: usize,
    is_cut: bool,
    /// Whether a message has passed after the command saved its entry, which precedes the delivery.
    may_be_delivered: bool,
}

impl Interception {
    fn admit_message(&mut self) -> bool {
        let has_saved = std::fs::metadata(&self.path).unwrap().len() > self.initial_length;
        self.is_cut |= match self.cut {
            Cut::AfterMessages(count) => self.message_count >= count,
            Cut::BeforeDelivery => has_saved,
        };
        self.message_count += 1;
        self.may_be_delivered |= has_saved && !self.is_cut;
        !self.is_cut
    }
}

type SharedInterception = Arc<Mutex<Option<Interception>>>;

/// Returns the address of a proxy to `target`, which counts each read from a client as a message.
fn start_proxy(target: String, interception: SharedInterception) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let forward_requests = move |mut client: TcpStream, mut node: TcpStream| {
        let mut buffer = vec![0; 1 << 16];
        while let Ok(length @ 1..) = client.read(&mut buffer)
            && interception.lock().unwrap().as_mut().is_none_or(Interception::admit_message)
            && node.write_all(&buffer[..length]).is_ok()
        {}
        drop([client.shutdown(Shutdown::Both), node.shutdown(Shutdown::Write)]);
    };
    thread::spawn(move || {
        for client in listener.incoming().map(Result::unwrap) {
            let Ok(node) = TcpStream::connect(&target) else { return };
            [&client, &node].iter().for_each(|stream| stream.set_nodelay(true).unwrap());
            let (mut source, mut sink) = (node.try_clone().unwrap(), client.try_clone().unwrap());
            thread::spawn(move || {
                drop((io::copy(&mut source, &mut sink), sink.shutdown(Shutdown::Both)))
            });
            let forward_requests = forward_requests.clone();
            thread::spawn(move || forward_requests(client, node));
        }
    });
    address
}

struct Fixture {
    cluster: LocalCluster,
    workspace: Workspace,
    interception: SharedInterception,
    rng: StdRng,
    /// The most messages between two cuts.
    max_step: usize,
}

impl Fixture {
    async fn start_cluster(max_step: usize) -> Self {
        let workspace = Workspace::new();
        let (cluster, interception) = (workspace.start_cluster(5).await, Arc::default());
        let state = cluster.get_cluster_state();
        let proxied = state.get_nodes().values().map(|node| {
            let mut node = node.clone();
            node.api_address = start_proxy(node.api_address, Arc::clone(&interception));
            state.propose_node(node)
        });
        cluster.submit_records(proxied.collect()).await.unwrap();
        workspace.run_command(SYNC);
        Self { cluster, workspace, interception, rng: StdRng::seed_from_u64(SEED), max_step }
    }

    /// Gives the next command a copy of the cluster file, and lets its connections fail at `cut`.
    fn start_interception(&self, cut: Cut) {
        let file = self.workspace.read_file("cluster.json");
        self.workspace.write_file("interrupted.json", &file);
        *self.interception.lock().unwrap() = Some(Interception {
            cut,
            path: self.workspace.get_path("interrupted.json"),
            initial_length: file.len() as u64,
            message_count: 0,
            is_cut: false,
            may_be_delivered: false,
        });
    }

    /// Runs `command` with a copy of the cluster file, and kills it at `cut`.
    fn interrupt_command(&self, command: &str, cut: Cut) -> Interception {
        self.start_interception(cut);
        let command = format!("{command} {INTERRUPTED} {APPROVAL}");
        let mut child = self.workspace.build_command(&command).spawn().unwrap();
        wait_until("the command is cut or ends", || {
            self.interception.lock().unwrap().as_ref().unwrap().is_cut
                || child.try_wait().unwrap().is_some()
        });
        child.kill().unwrap();
        let output = child.wait_with_output().unwrap();
        let interception = self.interception.lock().unwrap().take().unwrap();
        if !interception.is_cut {
            check_output(output, 0, &command);
        }
        interception
    }

    /// Returns the cut after `previous`, until a command has begun its delivery.
    fn select_next_cut(&mut self, previous: &Interception) -> Option<Cut> {
        let Cut::AfterMessages(count) = previous.cut else { return None };
        Some(match previous.may_be_delivered {
            true => Cut::BeforeDelivery,
            false => Cut::AfterMessages(count + self.rng.random_range(1..=self.max_step)),
        })
    }

    fn run_unchecked(&self, command: &str) -> Output {
        self.workspace.build_command(command).output().unwrap()
    }

    /// Follows the commands' advice with both cluster files, after which a change must be committed.
    fn check_recovery(&self) {
        let output = self.run_unchecked(&format!("layout set-rate 50 {APPROVAL}"));
        let message = String::from_utf8_lossy(&output.stderr).into_owned();
        match message.split_once("override-lock ") {
            Some((_, entry)) => self
                .workspace
                .run_command(&format!("cluster override-lock {} {APPROVAL}", &entry[..32])),
            None => check_output(output, 0, "the next change").0,
        };
        self.workspace.run_command(&format!("{SYNC} --discard-withheld {INTERRUPTED}"));
        self.workspace.run_command("cluster sync");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn interrupted_destruction_erases_nothing_unasked() {
    check_interrupted_destructions(MAX_STEP).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn destruction_that_is_cut_after_each_message_erases_nothing_unasked() {
    check_interrupted_destructions(1).await;
}

async fn check_interrupted_destructions(max_step: usize) {
    let mut fixture = Fixture::start_cluster(max_step).await;
    let (mut next_cut, mut checked_count) = (Some(Cut::AfterMessages(0)), 0);
    while let Some(cut) = next_cut {
        let workspace = &fixture.workspace;
        let key_id: KeyId = workspace.run_command("key create --scheme ed25519").parse().unwrap();
        workspace.run_command(&format!(
            "key schedule-destruction {key_id} --waiting-period 1ms {APPROVAL}"
        ));
        let interception = fixture.interrupt_command(&format!("key destroy {key_id}"), cut);
        let (action, expected) = [
            (format!("key enable {key_id}"), Some(KeyStatus::Enabled)),
            (format!("key disable {key_id}"), Some(KeyStatus::Disabled)),
            ("layout set-rate 40".into(), None),
        ][fixture.rng.random_range(0..3)]
        .clone();
        let file = ["", INTERRUPTED][fixture.rng.random_range(0..2)];
        let output = fixture.run_unchecked(&format!("{action} {file} {APPROVAL}"));
        fixture.check_recovery();
        if !interception.may_be_delivered {
            let status = fetch_node_state(&fixture.cluster, 1).await.get_key_status(&key_id);
            let is_expected = expected.map_or(status != KeyStatus::Destroyed, |own| own == status);
            assert!(is_expected, "{cut:?}, then {action} {file}: {status:?}\n{output:?}");
            checked_count += 1;
        }
        next_cut = fixture.select_next_cut(&interception);
    }
    assert!(checked_count > 5, "{checked_count}");
}

#[tokio::test(flavor = "multi_thread")]
async fn interrupted_rotation_of_a_client_survives_no_revocation() {
    check_interrupted_rotations(MAX_STEP).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn rotation_of_a_client_that_is_cut_after_each_message_survives_no_revocation() {
    check_interrupted_rotations(1).await;
}

async fn check_interrupted_rotations(max_step: usize) {
    let mut fixture = Fixture::start_cluster(max_step).await;
    let (mut next_cut, mut index) = (Some(Cut::AfterMessages(0)), 0);
    while let Some(cut) = next_cut {
        let (workspace, name) = (&fixture.workspace, format!("vendor-{index}"));
        workspace.run_command(&format!("{} {APPROVAL}", build_enrollment(workspace, &name)));
        let public_key = workspace.run_command(&format!("client keygen successor-{index}.key"));
        let rotation = format!("client rotate {name} --public-key {public_key}");
        let interception = fixture.interrupt_command(&rotation, cut);
        let options = ["", "--offline"][fixture.rng.random_range(0..2)];
        let output = fixture.run_unchecked(&format!("client revoke {name} {options} {APPROVAL}"));
        fixture.run_unchecked(SYNC);
        fixture.run_unchecked(&format!("{SYNC} {INTERRUPTED}"));
        fixture.check_recovery();
        if !interception.may_be_delivered {
            let state = fetch_node_state(&fixture.cluster, 1).await;
            let mut clients = state.get_clients().values().filter(|client| client.name == name);
            assert!(
                clients.all(|client| client.grants.is_empty()),
                "{cut:?} {options}: {output:?}"
            );
        }
        (next_cut, index) = (fixture.select_next_cut(&interception), index + 1);
    }
    assert!(index > 6, "{index}");
}

/// P10: a concurrent change can override the delivered one, so its effect is unknown.
#[tokio::test(flavor = "multi_thread")]
async fn change_is_incomplete_if_the_nodes_are_silent_after_its_delivery() {
    let fixture = Fixture::start_cluster(MAX_STEP).await;
    let command = "layout set-rate 1 --timeout 3s --status-timeout 2s";
    let uncut = fixture.interrupt_command(command, Cut::AfterMessages(usize::MAX));
    // The cuts move back from the last message, and begin again if they have missed the window.
    let counts = (uncut.message_count.saturating_sub(24)..uncut.message_count).rev().step_by(2);
    let is_incomplete = |count| {
        fixture.run_unchecked(SYNC);
        fixture.start_interception(Cut::AfterMessages(count));
        let output = fixture.run_unchecked(&format!("{command} {INTERRUPTED} {APPROVAL}"));
        fixture.interception.lock().unwrap().take();
        let message = String::from_utf8_lossy(&output.stderr);
        message.contains("nodes answered after the delivery") && output.status.code() == Some(4)
    };
    assert!(counts.cycle().take(48).any(is_incomplete));
}
