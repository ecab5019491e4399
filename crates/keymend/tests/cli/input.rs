//! Files and arguments as users write them.

mod import_sources;
mod secrets;

use std::fs;
use std::os::unix::fs::PermissionsExt;

use keymend_crypto::identity::SigningKey;
use serde_json::Value;

use keymend_protocol::cluster::{Change, Record, SignedChange};

use crate::approval::create_cluster;

use crate::support::{APPROVAL, Workspace, check_output};

const ADD_NODES: &str = "layout add-nodes nodes.csv --dry-run";

fn build_node_list() -> String {
    let build_row = |id: u8| {
        let public_key = const_hex::encode(SigningKey::from_seed(&[id; 32]).get_public_key().0);
        format!("{id},zone-{},127.0.0.{id}:1,127.0.0.{id}:2,{public_key}\n", id % 3)
    };
    "node_id,zone,peer_address,api_address,public_key\n".to_owned()
        + &(1..=6).map(build_row).collect::<String>()
}

/// Returns the records that `nodes.csv` yields, without the time of the proposal.
fn read_proposed_records(workspace: &Workspace) -> Vec<Record> {
    workspace.run_command("layout add-nodes nodes.csv --propose nodes.proposal");
    let proposal: SignedChange =
        serde_json::from_str(&workspace.read_file("nodes.proposal")).unwrap();
    fs::remove_file(workspace.get_path("nodes.proposal")).unwrap();
    let Ok(Change::Records { mut records, .. }) = proposal.parse_body() else {
        panic!("{proposal:?}")
    };
    for record in &mut records {
        if let Record::Incarnation(incarnation) = record {
            incarnation.proposed_at_ms = 0;
        }
    }
    records
}

#[test]
fn variants_of_a_node_list_give_the_same_change() {
    let (workspace, clean) = (Workspace::new(), build_node_list());
    create_cluster(&workspace);
    let (header, rows) = clean.split_once('\n').unwrap();
    let changes = [
        clean.clone(),
        format!("\u{feff}{}", clean.replace('\n', "\r\n\r\n")),
        format!("# exported\n# {clean}"),
        format!("\u{feff}#{}", clean.to_uppercase()),
        format!("#,{header}\n7,{}", rows.trim_end().replace('\n', "\n7,")),
        format!("# {header}\n{clean}"),
        clean.to_uppercase().replace(":2,", ":2,0x").replace(',', " ; "),
        format!(
            "Nodes\n{header},notes\n{}",
            rows.lines().rev().collect::<Vec<_>>().join(",\"a, b\"\n")
        ),
    ]
    .map(|variant| {
        workspace.write_file("nodes.csv", variant);
        read_proposed_records(&workspace)
    });
    assert!(changes[0].len() > 5);
    assert!(changes.iter().all(|records| *records == changes[0]), "{changes:?}");
}

#[test]
fn rejects_a_node_list_with_the_cause() {
    let (workspace, clean) = (Workspace::new(), build_node_list());
    create_cluster(&workspace);
    let public_keys: Vec<_> = clean.lines().map(|line| line.rsplit(',').next().unwrap()).collect();
    for (old, new, expected) in [
        ("5,zone-2", "5,zone 2", "the zones \"zone-2\" and \"zone 2\" differ only in"),
        ("6,zone", "5,zone", "repeats node_id 5"),
        (public_keys[2], public_keys[1], "node_id 2 repeats the public_key"),
        (
            public_keys[2],
            &public_keys[2][2..],
            "row 2 below the header: public_key: expected 64 hex digits",
        ),
        ("127.0.0.2:1", "127.0.0.1:1", "repeats the address \"127.0.0.1:1\""),
        ("127.0.0.2:1", "0.0.0.0:1", "peer_address: expected a host:port"),
        ("zone-2", "ZONE-1", "can place 4 of 5 holders"),
        (",zone,", ",region,", "lacks the column zone"),
    ] {
        workspace.write_file("nodes.csv", clean.replace(old, new));
        workspace.expect_error(2, ADD_NODES, expected);
    }
}

#[test]
fn changes_need_a_reachable_node_unless_offline() {
    let workspace = Workspace::new();
    create_cluster(&workspace);
    // The API addresses belong to listeners that never answer.
    let listeners = [(); 6].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let mut node_list = build_node_list();
    for (id, listener) in (1..).zip(&listeners) {
        let address = listener.local_addr().unwrap();
        node_list = node_list.replace(&format!("127.0.0.{id}:2,"), &format!("{address},"));
    }
    workspace.write_file("nodes.csv", node_list);
    workspace.run_command(&format!("layout add-nodes nodes.csv {APPROVAL}"));
    workspace.expect_error(3, &format!("layout set-rate 5 {APPROVAL}"), "no node is reachable");
    workspace.run_command(&format!("layout drain 6 --offline {APPROVAL}"));
    // L4
    workspace.expect_error(
        1,
        &format!("layout retire --offline {APPROVAL}"),
        "may still contain keys",
    );
    workspace.expect_error(2, &format!("layout drain 5 --offline {APPROVAL}"), "can place 4 of 5");
}

#[test]
fn verifies_offline_and_reports_errors_as_json() {
    let (workspace, key) = (Workspace::new(), SigningKey::from_seed(&[7; 32]));
    let (public_key, signature) = (
        const_hex::encode(key.get_public_key().0),
        const_hex::encode_upper(key.sign_message(b"a\r\n").0),
    );
    let verify =
        format!("verify --scheme Ed25519 --public-key 0x{public_key} --signature {signature}");
    workspace.write_file("message", "a\r\n");
    assert_eq!(workspace.run_command(&format!("{verify} --message-file message")), "valid");
    assert_eq!(workspace.run_with_code(1, &format!("{verify} --message 610a")).0, "invalid");
    workspace.expect_error(2, &format!("{verify} --message 610"), "--message");
    workspace.expect_error(2, &format!("{verify} --digest {public_key}"), "needs --message");
    workspace.expect_error(2, &format!("{verify} --message-file /dev/zero"), "exceeds the limit");
    let error: Value =
        serde_json::from_str(&workspace.run_with_code(2, "key list --json").1).unwrap();
    assert_eq!(error["error"]["class"], "invalid_input");
    assert!(error["error"]["message"].as_str().unwrap().contains("cluster.json"));
    assert!(workspace.run_command("completions bash").contains("schedule-destruction"));
}

#[test]
fn init_never_replaces_the_sealing_key_of_a_directory_with_data() {
    let workspace = Workspace::new();
    create_cluster(&workspace);
    let settings = "node_id = 1\ncluster_file = 'cluster.json'\ndata_directory = 'data'\n\
        peer_listen = '127.0.0.1:0'\napi_listen = '127.0.0.1:0'\nsealing_key = { file = 'sealing.key' }";
    workspace.write_file("node.toml", settings);
    let directory = workspace.get_path("data");
    fs::create_dir(&directory).unwrap();
    fs::set_permissions(&directory, fs::Permissions::from_mode(0o755)).unwrap();
    let public_key = workspace.run_command("node init --config node.toml");
    assert_eq!(fs::metadata(directory).unwrap().permissions().mode() & 0o777, 0o700);
    assert_eq!(workspace.run_command("node init --config node.toml"), public_key);

    fs::set_permissions(workspace.get_path("sealing.key"), fs::Permissions::from_mode(0o644))
        .unwrap();
    let (report, _) = workspace.run_with_code(1, "node preflight --config node.toml");
    assert!(
        report.contains("has mode 644") && report.contains("the cluster file lists no nodes"),
        "{report}"
    );

    fs::remove_file(workspace.get_path("sealing.key")).unwrap();
    workspace.expect_error(2, "node init --config node.toml", "sealing.key");
    assert!(!workspace.get_path("sealing.key").exists());
}

#[test]
fn refuses_the_empty_value_of_an_unset_shell_variable() {
    for arguments in ["--message=", "--message=00 --derivation-path="] {
        let command = format!("sign {} {arguments}", "ab".repeat(40));
        Workspace::new().expect_error(2, &command, "a value is required");
    }
}

#[test]
fn error_omits_a_private_key_file_that_is_passed_as_an_argument() {
    let workspace = Workspace::new();
    workspace.run_command("operator keygen operator.key");
    let content = workspace.read_file("operator.key");
    for command in ["cluster init --operator", "client enroll --public-key", "key list --cluster"] {
        let output = workspace.build_command(command).arg(&content).output().unwrap();
        let (_, message) = check_output(output, 2, command);
        assert!(message.contains("contains a private key file"), "{message}");
        assert!(!message.contains(content.lines().last().unwrap()), "{message}");
    }
}

#[test]
fn error_without_a_cluster_names_the_option_that_selects_one() {
    let workspace = Workspace::new();
    workspace.expect_error(2, "key list", "--cluster or KEYMEND_CLUSTER: cannot read");
    workspace.expect_error(2, "local destroy-node 3", "does not exist; run `keymend local up`");
}

#[test]
fn cluster_file_without_nodes_is_named_as_the_cause() {
    let workspace = Workspace::new();
    create_cluster(&workspace);
    let public_key = workspace.run_command("client keygen host.key");
    let approve = format!("node approve 3 --public-key {public_key} --dry-run");
    for (code, command) in [(2, &*approve), (2, "node status 3"), (3, "cluster status")] {
        workspace.expect_error(code, command, "the cluster file lists no nodes");
    }
}
