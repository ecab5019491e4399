//! A restore accounts for every archived key, keeps its identity, and undoes no restriction.

use std::fs;
use std::path::Path;

use keymend_api::ClusterFile;
use keymend_protocol::NodeId;
use keymend_protocol::cluster::Record;
use keymend_testbed::LocalCluster;
use serde_json::Value;

use crate::effects::build_rotation;
use crate::import::{ECDSA, compute_point, format_scalar};
use crate::support::{APPROVAL, TIMEOUT, Workspace, wait_until};

impl Workspace {
    pub async fn start_with_backup(node_count: u32) -> (Self, LocalCluster) {
        let workspace = Self::new();
        let cluster = workspace.start_cluster(node_count).await;
        workspace.run_command(&(workspace.prepare_recovery_set() + " --waiting-period 1ms"));
        (workspace, cluster)
    }

    pub fn export_keys(&self) {
        self.run_command("backup export --archive archive");
    }

    pub fn create_keys(&self, options: &str) -> Vec<String> {
        let key_ids = self.run_command(&format!("key create --scheme ed25519 {options}"));
        key_ids.lines().map(String::from).collect()
    }

    pub fn destroy_keys(&self, key_ids: &str) {
        self.run_command(&format!(
            "key schedule-destruction {key_ids} --waiting-period 1s {APPROVAL}"
        ));
        wait_until("the keys are destroyed", || {
            let mut command = self.build_command(&format!("key destroy {key_ids} {APPROVAL}"));
            command.output().unwrap().status.success()
        });
    }

    /// Replaces the disks of `node_ids` at once.
    pub async fn lose_disks(
        &self,
        cluster: &LocalCluster,
        node_ids: impl IntoIterator<Item = u32>,
    ) {
        self.run_command("cluster sync");
        let node_ids: Vec<_> = node_ids.into_iter().map(NodeId).collect();
        for node_id in &node_ids {
            cluster.destroy_node(*node_id).await.unwrap();
        }
        for node_id in &node_ids {
            cluster.replace_node_with(*node_id, true).await.unwrap();
        }
        cluster.wait_until_ready(&cluster.get_node_ids(), TIMEOUT).await.unwrap();
        wait_until("the keys can be listed", || {
            self.build_command("key list").output().unwrap().status.code() != Some(3)
        });
    }

    /// Returns the arguments that propose the archive in `directory`.
    pub fn prepare_restore(&self, directory: &Path) -> String {
        let _ = fs::remove_file(self.get_path("plan"));
        let archive = directory.join("archive");
        let cluster_id = ClusterFile::load(archive.join("cluster.json")).unwrap().cluster_id;
        format!(
            "backup restore propose --archive {} --plan plan --from-cluster {cluster_id} {APPROVAL}",
            archive.display()
        )
    }

    /// Restores the archive of `old`. Returns the proposal's warnings, and the last report.
    pub fn restore_archive(&self, old: &Workspace) -> (String, Value) {
        let (_, warnings) = self.run_with_code(0, &self.prepare_restore(old.get_directory()));
        self.deal_plan(old.get_directory());
        self.run_command("backup restore run --plan plan 1 2 5");
        self.run_command(&format!("backup restore enable --plan plan {APPROVAL}"));
        (warnings, self.run_json("backup restore run --plan plan"))
    }

    pub fn list_field(&self, field: &str) -> Vec<String> {
        let listing = self.run_command("key list --json");
        let get_field = |line| serde_json::from_str::<Value>(line).unwrap()[field].to_string();
        let mut values: Vec<_> =
            listing.lines().map(|line| get_field(line).replace('"', "")).collect();
        values.sort_unstable();
        values
    }

    fn assert_keys_sign(&self, key_ids: &[String]) {
        let rows = key_ids.iter().map(|key_id| format!("{key_id},0xab\n"));
        self.write_file("batch.csv", format!("key_id,message\n{}", String::from_iter(rows)));
        self.run_command("sign --batch batch.csv");
    }

    /// Imports the private keys `secrets` under the names that `get_name` returns.
    pub fn import_secrets(
        &self,
        exit_code: i32,
        secrets: &[u64],
        get_name: fn(u64) -> String,
    ) -> Value {
        let format_row =
            |secret: &u64| format!("{ECDSA},{},{}\n", compute_point(*secret), get_name(*secret));
        let rows = String::from_iter(secrets.iter().map(format_row));
        self.open_import(&format!("scheme,public_key,name\n{rows}"));
        let rows = String::from_iter(secrets.iter().map(|secret| format_scalar(*secret) + "\n"));
        let _ = fs::remove_file(self.get_path("dealings"));
        let keys = format!("private_key\n{rows}");
        self.run_command(&self.prepare_dealing(1, "private-key", &keys, "dealings"));
        self.run_import(exit_code, "dealings")
    }

    pub async fn add_node(&self, cluster: &LocalCluster) {
        cluster.add_nodes(1).await.unwrap();
        cluster.wait_until_ready(&cluster.get_node_ids(), TIMEOUT).await.unwrap();
        self.run_command("layout status --watch");
    }
}

/// P9: the former holder lists the keys that have moved away, and nobody reports them as lost.
#[tokio::test(flavor = "multi_thread")]
async fn one_restore_brings_back_the_keys_that_only_a_former_holder_knows() {
    let (workspace, cluster) = Workspace::start_with_backup(5).await;
    let key_ids = workspace.create_keys("--count 100");
    workspace.export_keys();
    workspace.add_node(&cluster).await;
    workspace.lose_disks(&cluster, 2..=6).await;
    assert_eq!(workspace.restore_archive(&workspace).1["signed_count"], 100);
    workspace.assert_keys_sign(&key_ids);
}

/// P9
#[tokio::test(flavor = "multi_thread")]
async fn every_command_fails_for_an_incomplete_archive() {
    let new = Workspace::new();
    let ((old, cluster), _new_cluster) =
        tokio::join!(Workspace::start_with_backup(5), new.start_cluster(5));
    let first_key = old.create_keys("").remove(0);
    old.export_keys();
    let first_segment =
        fs::read_dir(old.get_path("archive/keys")).unwrap().next().unwrap().unwrap();
    let first_state = old.read_file("archive/cluster.json");
    old.lose_disks(&cluster, [2]).await;
    let second_key = old.create_keys("").remove(0);
    old.export_keys();
    let (status, drill) =
        ("backup status --archive archive", "backup verify --archive archive --recovery-key 1.key");
    old.run_command(drill);
    let assert_restore_fails = |expected: &str| {
        old.run_with_code(1, status);
        new.expect_error(
            4,
            &format!("{} --dry-run", new.prepare_restore(old.get_directory())),
            expected,
        );
    };

    let state = old.read_file("archive/cluster.json");
    old.write_file("archive/cluster.json", first_state);
    assert_restore_fails(&second_key);
    old.write_file("archive/cluster.json", &state[..100]);
    old.expect_error(2, status, "newest cluster file");
    old.write_file("archive/cluster.json", state);
    old.run_command(status);

    fs::remove_file(first_segment.path()).unwrap();
    old.expect_error(1, drill, &first_key);
    assert_restore_fails(&first_key);
    // An archive of 0.2.0-alpha.2 has no index. Only a receipt names the segment.
    let segment_id = first_segment.file_name().to_str().unwrap()[..64].to_owned();
    old.write_file("archive/index.json", "{}");
    old.expect_error(1, drill, &segment_id);
    assert_restore_fails(&segment_id);

    new.run_with_code(4, &new.prepare_restore(old.get_directory()));
    new.deal_plan(old.get_directory());
    new.expect_error(4, "backup restore run --plan plan 1 2 5", &segment_id);
    assert_eq!(new.list_field("key_id").len(), 1);
    old.export_keys();
    old.run_command(status);
    old.run_command(drill);
}

/// P9, I3
#[tokio::test(flavor = "multi_thread")]
async fn key_keeps_its_new_id_through_a_second_plan_a_layout_and_a_second_loss() {
    let new = Workspace::new();
    let ((old, _old_cluster), cluster) =
        tokio::join!(Workspace::start_with_backup(5), new.start_cluster(5));
    old.create_keys("--count 3");
    old.create_keys("--name customer");
    old.export_keys();
    new.run_command(&new.prepare_restore(old.get_directory()));
    new.add_node(&cluster).await;
    assert_eq!(new.restore_archive(&old).1["signed_count"], 4);
    let key_ids = new.list_field("key_id");
    new.lose_disks(&cluster, 1..=4).await;
    assert_eq!(new.restore_archive(&old).1["signed_count"], 4);
    assert_eq!(new.list_field("key_id"), key_ids);
    new.run_command("sign default/customer --message 00");
}

/// P9, I4
#[tokio::test(flavor = "multi_thread")]
async fn taken_name_or_public_key_keeps_no_archived_key_out() {
    let new = Workspace::new();
    let ((old, cluster), _new_cluster) =
        tokio::join!(Workspace::start_with_backup(5), new.start_cluster(5));
    old.create_keys("--name twice");
    old.export_keys();
    let mut expected = old.list_field("xpub");
    old.lose_disks(&cluster, 1..=5).await;
    old.create_keys("--name twice");
    old.create_keys("--name taken");
    let get_name = |secret| if secret == 1 { "wallet".into() } else { String::new() };
    old.import_secrets(0, &[1, 2], get_name);
    old.export_keys();
    expected.extend(old.list_field("xpub"));
    let mut public_keys = old.list_field("public_key");
    new.create_keys("--name taken");
    // These get other chain codes than in the old cluster.
    new.import_secrets(0, &[1, 2], |_| String::new());
    expected.extend(new.list_field("xpub"));
    public_keys.extend(new.list_field("public_key"));

    let (warnings, report) = new.restore_archive(&old);
    assert_eq!(report["signed_count"], 5);
    for warning in ["with no name", "with the name restored-", "with the same public key"] {
        assert!(warnings.contains(warning), "{warnings}");
    }
    expected.sort_unstable();
    assert_eq!(new.list_field("xpub"), expected);
    assert!(public_keys.iter().all(|key| new.list_field("public_key").contains(key)));
    new.expect_error(1, &new.prepare_restore(old.get_directory()), "5 are intact");
}

/// P9
#[tokio::test(flavor = "multi_thread")]
async fn destroyed_key_with_the_same_public_key_does_not_hide_its_successor() {
    let (workspace, cluster) = Workspace::start_with_backup(5).await;
    let secrets = Vec::from_iter(1..=16);
    workspace.import_secrets(0, &secrets, |secret| format!("wrong-{secret}"));
    workspace.export_keys();
    workspace.destroy_keys(&workspace.list_field("key_id").join(" "));
    wait_until("every node has erased the keys", || {
        (1..=5).all(|node_id| {
            workspace.run_json(&format!("node status {node_id}"))["keys"]["held"] == 0
        })
    });
    let manifest = format!("scheme,public_key,name\n{ECDSA},{},wrong-1", compute_point(1));
    let proposal = format!("{} {APPROVAL}", workspace.prepare_proposal(&manifest));
    workspace.expect_error(1, &proposal, "is destroyed");
    workspace.import_secrets(0, &secrets, |secret| format!("right-{secret}"));
    workspace.export_keys();
    workspace.lose_disks(&cluster, 1..=3).await;
    assert_eq!(workspace.restore_archive(&workspace).1["signed_count"], 16);
}

/// P10
#[tokio::test(flavor = "multi_thread")]
async fn restore_enables_only_its_own_holds_and_outranks_no_disabling() {
    let (workspace, cluster) = Workspace::start_with_backup(5).await;
    let [reviewed, late, later, enabled] = workspace.create_keys("--count 4").try_into().unwrap();
    workspace.export_keys();
    workspace.write_file("other.json", workspace.read_file("cluster.json"));
    workspace.run_command(&format!(
        "key disable {late} --offline --allow-unconfirmed --cluster other.json {APPROVAL}"
    ));
    workspace.lose_disks(&cluster, 1..=3).await;
    workspace.run_command(&workspace.prepare_restore(workspace.get_directory()));
    workspace.deal_plan(workspace.get_directory());
    let enabling = format!("backup restore enable --plan plan {APPROVAL}");
    workspace.expect_error(1, &enabling, "4 keys had not arrived");
    workspace.run_command("backup restore run --plan plan 1 2 5");
    workspace.run_command(&format!("key disable {reviewed} {APPROVAL}"));
    workspace.expect_error(0, &enabling, &reviewed);
    workspace.run_command(&format!("key disable {later} {APPROVAL}"));
    workspace.expect_error(1, &enabling, "no key is disabled only by this restore");
    workspace.run_command("cluster sync --cluster other.json");
    for key_id in [reviewed, late, later] {
        workspace.expect_error(1, &format!("sign {key_id} --message 00"), "isabled");
    }
    workspace.assert_keys_sign(&[enabled]);
}

/// P10, T9, T10
#[tokio::test(flavor = "multi_thread")]
async fn new_cluster_keeps_the_freezes_disablings_and_key_policies_of_the_old_nodes() {
    let new = Workspace::new();
    let ((old, old_cluster), _new_cluster) =
        tokio::join!(Workspace::start_with_backup(5), new.start_cluster(5));
    let [_, frozen, disabled, cosigned] = ["enabled", "frozen", "disabled", "cosigned"]
        .map(|name| old.create_keys(&format!("--name {name}")).remove(0));
    old.create_keys("--namespace frozen --name key");
    old.export_keys();
    let cosigner = old.run_command("cosigner keygen cosigner.key");
    old.run_command(&format!("policy set --key {cosigned} --cosigner {cosigner} {APPROVAL}"));
    old.run_command(&format!("freeze key {frozen} --operator-key operator-1.key"));
    old.run_command("freeze namespace frozen --operator-key operator-1.key");
    old.run_command(&format!("key disable {disabled} {APPROVAL}"));
    old.expect_error(1, "backup status --archive archive", "is outdated for the status");
    // No node ever gets this change.
    let state = ClusterFile::load_state(old.get_path("cluster.json")).unwrap();
    let status = keymend_protocol::cluster::KeyStatus::Enabled;
    let enabling = state.propose_key_status(disabled.parse().unwrap(), status);
    old_cluster.sign_records(vec![enabling]).await.unwrap();
    ClusterFile::merge_into(old.get_path("cluster.json"), &state).unwrap();
    old.export_keys();
    old.run_command("backup status --archive archive");

    let (_, report) = new.restore_archive(&old);
    for name in ["default/frozen", "frozen/key", "default/disabled"] {
        new.expect_error(1, &format!("sign {name} --message 00"), "isabled");
    }
    new.expect_error(1, "sign default/cosigned --message 00", "co-signer");
    assert_eq!([&report["signed_count"], &report["policy_count"]], [1, 1]);
}

#[tokio::test(flavor = "multi_thread")]
async fn export_follows_the_keys_that_are_refreshed_meanwhile() {
    let (workspace, _cluster) = Workspace::start_with_backup(5).await;
    let key_ids = workspace.create_keys("--count 600");
    let mut refresh = workspace.build_command(&format!("key refresh {}", key_ids.join(" ")));
    let mut refresh = refresh.stdout(std::process::Stdio::null()).spawn().unwrap();
    assert_eq!(workspace.run_json("backup export --archive archive")["exported_count"], 600);
    assert!(refresh.wait().unwrap().success());
}

/// P9, T6
#[tokio::test(flavor = "multi_thread")]
async fn archive_keeps_the_approvals_and_restrictions_that_a_rotation_omits() {
    let new = Workspace::new();
    let ((old, cluster), _new_cluster) =
        tokio::join!(Workspace::start_with_backup(5), new.start_cluster(5));
    let operators =
        [1, 2].map(|number| old.run_command(&format!("operator public-key operator-{number}.key")));
    let operators = operators.join(" --operator ");
    old.run_command(&format!(
        "operator rotate --operator {operators} --propose rotation {APPROVAL}"
    ));
    old.lose_disks(&cluster, [1]).await;
    let [_, disabled] =
        ["enabled", "disabled"].map(|name| old.create_keys(&format!("--name {name}")).remove(0));
    old.export_keys();
    old.run_command(&format!("key disable {disabled} {APPROVAL}"));
    old.force_rotation(&cluster, "rotation", 4);
    // Whether this succeeds depends on the node whose approval is omitted.
    old.build_command("backup export --archive archive --timeout 1s").output().unwrap();
    let archived_state = ClusterFile::load_state(old.get_path("archive/cluster.json")).unwrap();
    assert_eq!(archived_state.get_operator_chain().len(), 2);
    old.run_command("backup verify --archive archive --recovery-key 1.key");
    let (_, report) = new.restore_archive(&old);
    assert_eq!([&report["signed_count"], &report["disabled_count"]], [1, 1]);
}

/// Archives 8 keys, and moves them through 2 layouts that a rotation then omits. Returns the key IDs
/// and the records that lift layouts 2 and 3.
fn omit_two_layouts(workspace: &Workspace, cluster: &LocalCluster) -> (Vec<String>, [Record; 2]) {
    let key_ids = workspace.create_keys("--count 8");
    workspace.export_keys();
    workspace.run_command(&format!("{} --propose rotation", build_rotation(workspace)));
    let drains = [7, 6].map(|node_id| {
        let report = workspace.run_json(&format!("layout drain {node_id} {APPROVAL}"));
        workspace.run_command("layout status --watch");
        report["digest"].as_str().unwrap().to_owned()
    });
    workspace.force_rotation(cluster, "rotation", 0);
    workspace.expect_error(
        1,
        &format!("operator lift --accept-key-loss {} {APPROVAL}", drains[0]),
        "has a layout",
    );
    cluster.merge_cluster_file().unwrap();
    let state = cluster.get_cluster_state();
    (
        key_ids,
        drains.map(|digest| {
            state.get_omitted_change(&digest.parse().unwrap()).unwrap().propose_lift()
        }),
    )
}

/// Only an earlier release lifts a layout, so the nodes take `lift` from their files.
async fn force_lift(workspace: &Workspace, cluster: &LocalCluster, lift: &Record) {
    cluster.sign_records(vec![lift.clone()]).await.unwrap();
    workspace.force_cluster_file(cluster, 0);
}

/// X3
#[tokio::test(flavor = "multi_thread")]
async fn restore_is_refused_between_the_lifts_of_two_layouts() {
    let (workspace, cluster) = Workspace::start_with_backup(7).await;
    let (key_ids, lifts) = omit_two_layouts(&workspace, &cluster);
    force_lift(&workspace, &cluster, &lifts[1]).await;
    let proposal = workspace.prepare_restore(workspace.get_directory());
    workspace.expect_error(1, &proposal, "has omitted a layout");
    force_lift(&workspace, &cluster, &lifts[0]).await;
    workspace.restore_archive(&workspace);
    workspace.assert_keys_sign(&key_ids);
}

/// X3
#[tokio::test(flavor = "multi_thread")]
async fn one_restore_brings_back_the_keys_of_lifted_layouts() {
    let (workspace, cluster) = Workspace::start_with_backup(7).await;
    let (key_ids, lifts) = omit_two_layouts(&workspace, &cluster);
    for lift in lifts {
        force_lift(&workspace, &cluster, &lift).await;
    }
    workspace.restore_archive(&workspace);
    workspace.assert_keys_sign(&key_ids);
    for command in ["key list", &format!("layout retire {APPROVAL}")] {
        wait_until("no share of a lifted layout fails the command", || {
            workspace.build_command(command).output().unwrap().status.success()
        });
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn another_cluster_signs_for_the_children_of_a_restored_ed25519_key() {
    let new = Workspace::new();
    let ((old, _old_cluster), _new_cluster) =
        tokio::join!(Workspace::start_with_backup(5), new.start_cluster(5));
    old.create_keys("--name deposits");
    let child = "default/deposits --derivation-path m/0/7";
    let [root_key, child_key] = ["default/deposits", child]
        .map(|key| old.run_json(&format!("key show {key}"))["public_key"].clone());
    assert_ne!(root_key, child_key);
    old.export_keys();
    new.restore_archive(&old);
    let signature = new.run_command(&format!("sign {child} --message 00"));
    new.run_command(&format!(
        "verify --scheme ed25519 --public-key {} --signature {signature} --message 00",
        child_key.as_str().unwrap()
    ));
}

/// P10
#[tokio::test(flavor = "multi_thread")]
async fn second_plan_restricts_the_keys_that_an_outdated_copy_has_restored() {
    let new = Workspace::new();
    let ((old, _old_cluster), _new_cluster) =
        tokio::join!(Workspace::start_with_backup(5), new.start_cluster(5));
    let [_, destroyed, disabled, cosigned] = ["enabled", "destroyed", "disabled", "cosigned"]
        .map(|name| old.create_keys(&format!("--name {name}")).remove(0));
    old.export_keys();
    new.restore_archive(&old);
    let cosigner = old.run_command("cosigner keygen cosigner.key");
    old.run_command(&format!("policy set --key {cosigned} --cosigner {cosigner} {APPROVAL}"));
    old.run_command(&format!("key disable {disabled} {APPROVAL}"));
    old.destroy_keys(&destroyed);
    old.export_keys();
    let proposal = new.prepare_restore(old.get_directory());
    new.run_command(&proposal);
    for name in ["destroyed", "disabled"] {
        new.expect_error(1, &format!("sign default/{name} --message 00"), "isabled");
    }
    new.expect_error(1, "sign default/cosigned --message 00", "co-signer");
    new.run_command("sign default/enabled --message 00");

    // A later plan does not repeat what the new operators have ended.
    let [disabled, cosigned] = ["disabled", "cosigned"].map(|name| {
        new.run_json(&format!("key show default/{name}"))["key_id"].as_str().unwrap().to_owned()
    });
    new.run_command(&format!("key enable {disabled} {APPROVAL}"));
    new.run_command(&format!("policy remove --key {cosigned} {APPROVAL}"));
    new.expect_error(1, &proposal, "lists every archived key");
}

/// T6
#[tokio::test(flavor = "multi_thread")]
async fn own_cluster_must_decide_on_an_omitted_change_that_only_the_archive_has() {
    let (workspace, cluster) = Workspace::start_with_backup(5).await;
    let key_id = workspace.create_keys("").remove(0);
    let status = keymend_protocol::cluster::KeyStatus::Disabled;
    let record = cluster.get_cluster_state().propose_key_status(key_id.parse().unwrap(), status);
    let cluster_file = workspace.read_file("cluster.json");
    let disabling = cluster.sign_records(vec![record]).await.unwrap();
    workspace.write_file("cluster.json", cluster_file);
    workspace.run_command(&build_rotation(&workspace));
    workspace.export_keys();
    // As after the replacement of all nodes that had it.
    let (path, digest) = ("archive/omitted-changes.json", disabling.compute_digest());
    workspace.write_file(path, serde_json::to_vec(&[disabling]).unwrap());
    let proposal = workspace.prepare_restore(workspace.get_directory());
    workspace.expect_error(1, &proposal, &digest.to_string());
    workspace.run_command(&format!("operator adopt {digest} --from-file {path} {APPROVAL}"));
    workspace.expect_error(1, &format!("sign {key_id} --message 00"), "isabled");
    workspace.expect_error(1, &proposal, "lists every archived key");
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_needs_only_the_holders_while_every_listing_fails() {
    let (workspace, cluster) = Workspace::start_with_backup(8).await;
    let key_id = workspace.create_keys("").remove(0);
    workspace.export_keys();
    let seed = key_id.parse::<keymend_protocol::KeyId>().unwrap().get_seed();
    let holders = cluster.get_cluster_state().get_newest_layout().unwrap().select_holders(seed);
    workspace.lose_disks(&cluster, holders.map(|holder| holder.0)).await;
    for node_id in cluster.get_node_ids().into_iter().filter(|node_id| !holders.contains(node_id)) {
        cluster.kill_node(node_id).await.unwrap();
    }
    let proposal = workspace.prepare_restore(workspace.get_directory()) + " --dry-run --timeout 5s";
    let (_, notes) = workspace.run_with_code(0, &proposal);
    assert!(notes.contains("cannot be listed") && notes.contains("The plan has 1 "), "{notes}");
    for holder in &holders[..3] {
        cluster.kill_node(*holder).await.unwrap();
    }
    workspace.expect_error(4, &proposal, "depends on the silent nodes");
}

#[tokio::test(flavor = "multi_thread")]
async fn status_fails_for_an_archive_without_the_policy_of_a_namespace() {
    let (workspace, _cluster) = Workspace::start_with_backup(5).await;
    workspace.create_keys("");
    workspace.export_keys();
    let cosigner = workspace.run_command("cosigner keygen cosigner.key");
    workspace
        .run_command(&format!("policy set --namespace default --cosigner {cosigner} {APPROVAL}"));
    workspace.expect_error(1, "backup status --archive archive", "is outdated");
    workspace.export_keys();
    workspace.run_command("backup status --archive archive");
}

/// X3: the silent nodes also fail the delivery of the change, and the run.
#[tokio::test(flavor = "multi_thread")]
async fn other_errors_do_not_hide_the_keys_that_a_plan_omits() {
    let new = Workspace::new();
    let ((old, _old_cluster), cluster) =
        tokio::join!(Workspace::start_with_backup(5), new.start_cluster(5));
    let omitted_id = old.create_keys("").remove(0);
    old.export_keys();
    let segment = fs::read_dir(old.get_path("archive/keys")).unwrap().next().unwrap().unwrap();
    old.create_keys("");
    old.export_keys();
    fs::remove_file(segment.path()).unwrap();
    cluster.kill_node(NodeId(5)).await.unwrap();
    new.expect_error(4, &new.prepare_restore(old.get_directory()), &omitted_id);
    new.expect_error(4, "backup restore run --plan plan", &omitted_id);
}

/// L2
#[tokio::test(flavor = "multi_thread")]
async fn layout_of_a_restore_repeats_the_retirement_targets() {
    let (workspace, cluster) = Workspace::start_with_backup(5).await;
    workspace.create_keys("");
    workspace.export_keys();
    workspace.add_node(&cluster).await;
    workspace.run_command(&format!("layout retire {APPROVAL}"));
    workspace.lose_disks(&cluster, 1..=4).await;
    workspace.restore_archive(&workspace);
    let history = workspace.run_command("cluster history");
    assert_eq!(history.matches("have reached layout 2").count(), 2, "{history}");
}

#[tokio::test(flavor = "multi_thread")]
async fn parts_of_an_archive_restore_each_key_once() {
    let (old, _old_cluster) = Workspace::start_with_backup(5).await;
    old.create_keys("--count 60");
    old.export_keys();
    let new = Workspace::new();
    let _new_cluster = new.start_cluster(5).await;
    let mut key_counts = Vec::new();
    for part in ["2/3", "3/3", "1/3"] {
        new.run_command(&format!("{} --part {part}", new.prepare_restore(old.get_directory())));
        new.deal_plan(old.get_directory());
        let report = new.run_json("backup restore run --plan plan 1 2 5");
        key_counts.push(report["imported_count"].as_u64().unwrap());
        new.run_command(&format!("backup restore enable --plan plan {APPROVAL}"));
    }
    assert_eq!(key_counts.iter().sum::<u64>(), 60, "{key_counts:?}");
    assert_eq!(new.list_field("public_key"), old.list_field("public_key"));
    new.assert_keys_sign(&new.list_field("key_id"));
    let (_, error) = new.run_with_code(1, &new.prepare_restore(old.get_directory()));
    assert!(error.contains("60 are intact"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn key_of_silent_drained_holders_is_planned_only_on_request() {
    let (workspace, cluster) = Workspace::start_with_backup(9).await;
    let key_id: keymend_protocol::KeyId = workspace.create_keys("")[0].parse().unwrap();
    workspace.export_keys();
    workspace.run_command(&format!("layout set-rate 0 {APPROVAL}"));
    let layout = cluster.get_cluster_state().get_newest_layout().unwrap().clone();
    let holders = layout.select_holders(key_id.get_seed());
    let node_ids = Vec::from_iter(holders[..3].iter().map(NodeId::to_string)).join(" ");
    workspace.run_command(&format!("layout drain {node_ids} {APPROVAL}"));
    for node_id in &holders[..3] {
        cluster.kill_node(*node_id).await.unwrap();
    }
    let proposal = workspace.prepare_restore(workspace.get_directory()) + " --dry-run --timeout 5s";
    workspace.expect_error(4, &proposal, "pass --ignore-former-holders");
    workspace.expect_error(0, &format!("{proposal} --ignore-former-holders"), "The plan has 1 ");
}

/// I3
#[tokio::test(flavor = "multi_thread")]
async fn named_import_follows_a_restore_into_the_same_cluster() {
    let (workspace, cluster) = Workspace::start_with_backup(5).await;
    workspace.import_secrets(0, &[1], |_| "first".into());
    workspace.create_keys("");
    workspace.export_keys();
    workspace.lose_disks(&cluster, 1..=3).await;
    workspace.restore_archive(&workspace);
    let prepare_proposal = |secret, name| {
        let manifest = format!("scheme,public_key,name\n{ECDSA},{},{name}", compute_point(secret));
        format!("{} {APPROVAL}", workspace.prepare_proposal(&manifest))
    };
    workspace.run_command(&prepare_proposal(2, "second"));
    workspace.expect_error(1, &prepare_proposal(2, "third"), "can still deliver keys");
}
