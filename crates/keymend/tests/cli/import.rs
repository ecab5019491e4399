//! Every source format, bad input, and the resumption of an import.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::process::{Command, Stdio};

use bitcoin::bip32::{DerivationPath, Xpriv, Xpub};
use bitcoin::secp256k1::Secp256k1;
use frost_ed25519::keys::{KeyPackage, SigningShare};
use k256::Scalar;
use keymend_api::ClusterFile;
use keymend_crypto::identity::SigningKey;
use keymend_protocol::NodeId;
use keymend_protocol::cluster::{Annotation, Record, SignedChange};
use serde_json::Value;

use crate::support::{APPROVAL, BINARY, TIMEOUT, Workspace, check_output};

pub const ECDSA: &str = "ecdsa-secp256k1";

pub fn format_scalar(value: u64) -> String {
    const_hex::encode(Scalar::from(value).to_bytes())
}

pub fn compute_point(secret: u64) -> bitcoin::secp256k1::PublicKey {
    format_scalar(secret)
        .parse::<bitcoin::secp256k1::SecretKey>()
        .unwrap()
        .public_key(&Secp256k1::new())
}

impl Workspace {
    /// Returns the arguments that propose `manifest` with the dealers 1 and 2.
    pub fn prepare_proposal(&self, manifest: &str) -> String {
        self.write_file("manifest.csv", manifest);
        let dealers = [1, 2].map(|number| {
            let _ = fs::remove_file(self.get_path(&format!("dealer-{number}.key")));
            self.run_command(&format!("import keygen dealer-{number}.key"))
        });
        let _ = fs::remove_file(self.get_path("plan"));
        format!("import propose manifest.csv --plan plan --dealer {}", dealers.join(" --dealer "))
    }

    /// Keeps a copy of `manifest`, which later imports pass as `--earlier-manifest`.
    pub fn open_import(&self, manifest: &str) {
        let (mut proposal, mut index) = (self.prepare_proposal(manifest), 0);
        while self.get_path(&format!("earlier-{index}.csv")).exists() {
            proposal += &format!(" --earlier-manifest earlier-{index}.csv");
            index += 1;
        }
        self.run_command(&format!("{proposal} {APPROVAL}"));
        self.write_file(&format!("earlier-{index}.csv"), manifest);
        self.run_command("import open --plan plan");
    }

    /// Returns the arguments with which `dealer` deals `shares` into the file `output`.
    pub fn prepare_dealing(&self, dealer: u64, format: &str, shares: &str, output: &str) -> String {
        self.write_file("shares", shares);
        let link = self.run_command("import operator-link");
        format!(
            "import deal shares --format {format} --dealer-key dealer-{dealer}.key --plan plan \
             --output {output} --operator-link {link}"
        )
    }

    pub fn run_import(&self, expected_code: i32, files: &str) -> Value {
        let (report, _) =
            self.run_with_code(expected_code, &format!("import run --json --plan plan {files}"));
        serde_json::from_str(&report).unwrap()
    }
}

/// Returns the key packages of the 2-of-2 sharing `9 + 5x` with the identifiers 300 and 7.
fn create_key_packages() -> [KeyPackage; 2] {
    let encode_scalar = |value: u16| [&value.to_le_bytes()[..], &[0; 30]].concat();
    let key = frost_ed25519::SigningKey::deserialize(&encode_scalar(9)).unwrap();
    [300, 7].map(|index: u16| {
        let share = SigningShare::deserialize(&encode_scalar(9 + 5 * index)).unwrap();
        KeyPackage::new(index.try_into().unwrap(), share, share.into(), (&key).into(), 2)
    })
}

#[tokio::test(flavor = "multi_thread")]
async fn imports_every_source_format_and_keeps_the_xpub() {
    let (workspace, context) = (Workspace::new(), Secp256k1::new());
    let _cluster = workspace.start_cluster(5).await;
    let master = Xpriv::new_master(bitcoin::Network::Bitcoin, &[7; 32]).unwrap();
    let [account, child] = ["m/84'/0'/3'", "m/84'/0'/3'/0/5"].map(|path| {
        Xpub::from_priv(
            &context,
            &master.derive_priv(&context, &path.parse::<DerivationPath>().unwrap()).unwrap(),
        )
    });
    let seed_key =
        const_hex::encode(ed25519_dalek::SigningKey::from_bytes(&[0xab; 32]).verifying_key());
    let packages = create_key_packages();
    let frost_key = const_hex::encode(packages[0].verifying_key().serialize().unwrap());
    // The point of 6 has an odd y coordinate.
    let (x_only_key, additive_key) = (compute_point(6).x_only_public_key().0, compute_point(30));
    let uncompressed_key =
        const_hex::encode_upper_prefixed(compute_point(11).serialize_uncompressed());
    workspace.open_import(&format!(
        "\u{feff}Scheme;Public Key;xpub;Name;child_path;child_public_key\r\n\r\n\
         ECDSA-secp256k1;;{account};Account/3;m/0/5;{}\r\nbip340;{x_only_key}\r\n\
         {ECDSA};{uncompressed_key}\r\n{ECDSA};{additive_key}\r\ned25519;{seed_key}\r\ned25519;{frost_key}",
        child.public_key
    ));
    let wif =
        bitcoin::PrivateKey::new(format_scalar(11).parse().unwrap(), bitcoin::Network::Bitcoin);
    let sources = [
        (1, "xprv", format!("xprv,path\n{master},m/84h/0h/3h")),
        (1, "private-key", format!("Private Key,note\r\n0x{},old\r\n{wif}\r\n", format_scalar(6))),
        (1, "ed25519-seed", format!("seed\n{}", "AB".repeat(32))),
        (1, "additive", format!("public_key,share\n{additive_key},{}", format_scalar(12))),
        (2, "additive", format!("share\tpublic_key\n{}\t{additive_key}", format_scalar(18))),
        (1, "frost", serde_json::to_string_pretty(&packages[0]).unwrap()),
        (2, "FROST", serde_json::to_string(&packages[1..]).unwrap()),
    ];
    for (number, (dealer, format, shares)) in sources.iter().enumerate() {
        workspace.expect_error(
            4,
            &workspace.prepare_dealing(*dealer, format, shares, &number.to_string()),
            "lacks",
        );
    }
    assert_eq!(workspace.run_import(0, "0 1 2 3 4 5 6")["signed_count"], 6);
    for (path, expected) in [("m", account), ("m/0/5", child)] {
        let shown =
            workspace.run_json(&format!("key show default/Account/3 --derivation-path {path}"));
        assert_eq!(shown["xpub"], expected.to_string());
    }
    assert!(workspace.run_command("key show default/Account/3").contains("imported"));
    workspace.expect_error(1, "key show default/account/3", "no key with the name account/3");
    // I3, I4
    for row in
        [format!("bip340,{additive_key},other"), format!("{ECDSA},{},Account/3", compute_point(2))]
    {
        let arguments = workspace.prepare_proposal(&format!("scheme,public_key,name\n{row}"));
        workspace.expect_error(
            1,
            &format!("{arguments} {APPROVAL}"),
            "already has the public key or the name",
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn wrong_share_or_restarted_holder_fails_only_its_own_keys() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(8).await;
    let rows = (1..=60).map(|secret| format!("{ECDSA},{},key-{secret}\n", compute_point(secret)));
    workspace.open_import(&format!("scheme,public_key,name\n{}", String::from_iter(rows)));
    let deal_shares = |index: u64, wrong_secret: u64, output: &str| {
        let rows = (1..=60).map(|secret| {
            let share = format_scalar(secret + 1000 * index + u64::from(secret == wrong_secret));
            format!("{},{index},{share}\n", compute_point(secret))
        });
        let shares = format!("public_key,index,share\n{}", String::from_iter(rows));
        workspace.run_json(&workspace.prepare_dealing(index, "shamir", &shares, output))["dealt_count"].clone()
    };
    assert_eq!([deal_shares(1, 0, "1a"), deal_shares(2, 7, "2a")], [60, 60]);
    let (state, namespace) = (cluster.get_cluster_state(), "default".parse().unwrap());
    let get_holders = |secret: u64| {
        let name: keymend_client::KeyName = format!("key-{secret}").parse().unwrap();
        state.get_newest_layout().unwrap().select_holders(name.derive_seed(namespace))
    };
    let restarted = (1..).map(NodeId).find(|node_id| !get_holders(7).contains(node_id)).unwrap();
    let failed_count =
        1 + (1..=60).filter(|secret| get_holders(*secret).contains(&restarted)).count();
    cluster.kill_node(restarted).await.unwrap();
    cluster.restart_node(restarted).await.unwrap();
    cluster.wait_until_ready(&cluster.get_node_ids(), TIMEOUT).await.unwrap();
    let report = workspace.run_import(4, "1a 2a");
    assert_eq!(report["signed_count"], 60 - failed_count, "{report:#}");
    let failures = report["failures"].as_array().unwrap().iter().map(Value::to_string);
    let mismatches: Vec<_> =
        failures.filter(|text| text.contains("a share is wrong or missing")).collect();
    assert!(mismatches.len() == 1 && mismatches[0].contains("key-7 "), "{mismatches:?}");
    workspace.expect_error(1, "key show default/key-7", "no key with the name");
    workspace.run_command("import open --plan plan");
    assert_eq!([deal_shares(1, 0, "1b"), deal_shares(2, 7, "2b")], [failed_count, failed_count]);
    let report = workspace.run_import(4, "1a 2a 1b 2b");
    assert_eq!(report["signed_count"], 59, "{report:#}");
    workspace.run_command("import open --plan plan");
    assert_eq!(deal_shares(2, 0, "2c"), 1);
    let report = workspace.run_import(0, "1a 2a 2c");
    assert_eq!([&report["imported_count"], &report["signed_count"]], [1, 60]);
}

#[tokio::test(flavor = "multi_thread")]
async fn run_stops_sending_the_keys_of_a_holder_that_restarts_meanwhile() {
    let report = kill_holder_during_run(true).await;
    assert!(report.contains("no file has a dealing for the present import keys"), "{report}");
}

#[tokio::test(flavor = "multi_thread")]
async fn run_stops_sending_the_keys_of_a_holder_that_stays_down() {
    let report = kill_holder_during_run(false).await;
    assert!(report.contains("import key") && !report.contains("timeout"), "{report}");
    // The holder can still have that key, so new dealings need not help.
    assert!(report.contains("cannot get the import key of its holder node_id 1 ("), "{report}");
}

/// Returns the report. `import run` reads the dealings from a FIFO, after it has collected the import keys.
async fn kill_holder_during_run(is_restarted: bool) -> String {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    workspace.open_import(&format!("scheme,public_key\n{ECDSA},{}", compute_point(7)));
    let shares = format!("private_key\n{}", format_scalar(7));
    workspace.run_command(&workspace.prepare_dealing(1, "private-key", &shares, "dealings"));
    let [path, fifo_path] = ["dealings", "fifo"].map(|name| workspace.get_path(name));
    assert!(Command::new("mkfifo").arg(&fifo_path).status().unwrap().success());
    let mut command = workspace.build_command("import run --plan plan fifo --timeout 1m");
    let process = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let mut fifo = File::create(&fifo_path).unwrap();
    // A second read fails, instead of waiting for a writer.
    fs::remove_file(&fifo_path).unwrap();
    cluster.kill_node(NodeId(1)).await.unwrap();
    if is_restarted {
        cluster.restart_node(NodeId(1)).await.unwrap();
        cluster.wait_until_ready(&cluster.get_node_ids(), TIMEOUT).await.unwrap();
    }
    fifo.write_all(&fs::read(path).unwrap()).unwrap();
    drop(fifo);
    let (report, message) = check_output(process.wait_with_output().unwrap(), 4, "import run");
    assert!(message.contains("node_id 1 has lost its import key"), "{message}");
    report
}

/// I2
#[tokio::test(flavor = "multi_thread")]
async fn close_of_a_cancelled_import_needs_the_answer_of_every_node() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    workspace.open_import(&format!("scheme,public_key\n{ECDSA},{}", compute_point(7)));
    let state = ClusterFile::load_state(workspace.get_path("cluster.json")).unwrap();
    let import_id = state.get_imports().keys().next().unwrap();
    cluster.kill_node(NodeId(5)).await.unwrap();
    workspace.run_with_code(4, &format!("import cancel {import_id} {APPROVAL}"));
    workspace.expect_error(4, "import close --plan plan", "succeeds: node_id 5 (");
}

/// I2
#[tokio::test(flavor = "multi_thread")]
async fn close_of_an_expired_import_succeeds() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    let manifest = format!("scheme,public_key\n{ECDSA},{}", compute_point(7));
    let proposal = workspace.prepare_proposal(&manifest);
    workspace.run_command(&format!("{proposal} --valid-for 10s {APPROVAL}"));
    let state = ClusterFile::load_state(workspace.get_path("cluster.json")).unwrap();
    let expires_at_ms = state.get_imports().values().next().unwrap().expires_at_ms;
    let expiry = std::time::UNIX_EPOCH + std::time::Duration::from_millis(expires_at_ms);
    crate::support::wait_until("the import has expired", || expiry.elapsed().is_ok());
    workspace.run_command("import close --plan plan");
}

/// I2
#[tokio::test(flavor = "multi_thread")]
async fn completed_import_succeeds_again_after_its_cancellation() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    workspace.import_secrets(0, &[1], |_| "key".into());
    let state = ClusterFile::load_state(workspace.get_path("cluster.json")).unwrap();
    let import_id = state.get_imports().keys().next().unwrap();
    workspace.run_command(&format!("import cancel {import_id} {APPROVAL}"));
    assert_eq!(workspace.run_import(0, "dealings")["signed_count"], 1);
    workspace.run_command("import close --plan plan");
}

#[tokio::test(flavor = "multi_thread")]
async fn ed25519_key_keeps_its_children_in_another_cluster() {
    let seed = [7; 32];
    let public_key = const_hex::encode(SigningKey::from_seed(&seed).get_public_key().0);
    let import_key = |workspace: &Workspace, manifest: &str| {
        workspace.open_import(manifest);
        let shares = format!("seed\n{}", const_hex::encode(seed));
        workspace.run_command(&workspace.prepare_dealing(1, "ed25519-seed", &shares, "dealings"));
        assert_eq!(workspace.run_import(0, "dealings")["signed_count"], 1);
    };
    let show_key = |workspace: &Workspace, path| {
        workspace.run_json(&format!("key show default/key --derivation-path {path}"))
    };
    let [old, new] = [Workspace::new(), Workspace::new()];
    let _clusters = [old.start_cluster(5).await, new.start_cluster(5).await];
    let (columns, row) = ("scheme,name,public_key", format!("ed25519,key,{public_key}"));
    import_key(&old, &format!("{columns}\n{row}"));
    let child = show_key(&old, "m/0/1");
    let [chain_code, child_key] = [&child["descriptor"]["chain_code"], &child["public_key"]]
        .map(|text| text.as_str().unwrap());
    let build_manifest = |child: &str| {
        format!("{columns},chain_code,child_path,child_public_key\n{row},{chain_code},{child}")
    };
    for (child, expected_message) in [
        (",".into(), "needs child_path and child_public_key"),
        (format!("m,{public_key}"), "must name a child"),
        (format!("m/0/2,{child_key}"), "the chain code may be wrong"),
    ] {
        let proposal = new.prepare_proposal(&build_manifest(&child)) + " --dry-run";
        new.expect_error(2, &proposal, expected_message);
    }
    import_key(&new, &build_manifest(&format!("m/0/1,{child_key}")));
    assert_eq!(show_key(&new, "m/5")["public_key"], show_key(&old, "m/5")["public_key"]);
}

/// I3: no node remembers anything of this, so a restart and a bypass of `import run` change nothing.
#[tokio::test(flavor = "multi_thread")]
async fn public_key_is_imported_under_one_name() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    let build_manifest =
        |secret, name| format!("scheme,public_key,name\nbip340,{},{name}", compute_point(secret));
    let second = workspace.prepare_proposal(&build_manifest(5, "second"));
    workspace.run_command(&format!("{second} --propose second {APPROVAL}"));
    workspace.write_file("second.csv", build_manifest(5, "second"));
    workspace.write_file("first.csv", build_manifest(5, "first"));
    workspace.open_import(&build_manifest(5, "first"));
    let check = "import check second.csv --proposal second";
    workspace.expect_error(1, check, "disagree on the earlier imports");
    workspace.expect_error(
        1,
        "proposal submit second --operator-key operator-1.key",
        "history of the imports",
    );

    // A proposer that skips the comparison gets no approval, before or after the first key arrives.
    let state = ClusterFile::load_state(workspace.get_path("cluster.json")).unwrap();
    let signed: SignedChange = serde_json::from_str(&workspace.read_file("second")).unwrap();
    let comparison = Annotation::ComparedImports { has_names: true, earlier_count: 1 };
    let records =
        vec![signed.parse_body().unwrap().get_records()[0].clone(), Record::Annotation(comparison)];
    let signed = state.create_proposal(&state.propose_records(records), u64::MAX);
    workspace.write_file("second", serde_json::to_string(&signed).unwrap());
    workspace.expect_error(1, check, "can still deliver keys");
    workspace.expect_error(
        1,
        &format!("{check} --earlier-manifest first.csv"),
        "already has the public key",
    );
    let proposal = format!(
        "import propose other.csv --plan other --dry-run --dealer {}",
        workspace.run_command("operator public-key dealer-1.key")
    );
    workspace.write_file("other.csv", build_manifest(6, "other"));
    workspace.expect_error(1, &proposal, "can still deliver keys");
    workspace.expect_error(
        2,
        &format!("{proposal} --earlier-manifest second.csv"),
        "no approved import",
    );
    workspace.run_command(&format!("{proposal} --earlier-manifest first.csv"));
    let shares = format!("private_key\n{}", format_scalar(5));
    workspace.run_command(&workspace.prepare_dealing(1, "private-key", &shares, "dealings"));
    workspace.run_import(0, "dealings");
    workspace.expect_error(1, check, "already has the public key");
    workspace.run_command(&proposal);
}

/// I3
#[tokio::test(flavor = "multi_thread")]
async fn cancelled_import_delivers_no_key_and_frees_its_public_keys() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    let build_manifest =
        |name| format!("scheme,public_key,name\nbip340,{},{name}", compute_point(5));
    workspace.open_import(&build_manifest("misspelled"));
    let shares = format!("private_key\n{}", format_scalar(5));
    workspace.run_command(&workspace.prepare_dealing(1, "private-key", &shares, "dealings"));
    let import_id = workspace.run_json("import open --plan plan")["import_id"].clone();
    workspace.expect_error(
        1,
        &format!("import cancel {} {APPROVAL}", "00".repeat(import_id.as_str().unwrap().len() / 2)),
        "is not approved",
    );
    workspace.run_command(&format!("import cancel {} {APPROVAL}", import_id.as_str().unwrap()));
    assert_eq!(workspace.run_import(4, "dealings")["imported_count"], 0);
    let (_, message) = workspace.run_with_code(4, "import open --plan plan");
    assert!(message.contains("is cancelled"), "{message}");
    workspace.run_command(&format!(
        "{} {APPROVAL}",
        workspace.prepare_proposal(&build_manifest("correct"))
    ));
}

#[tokio::test(flavor = "multi_thread")]
async fn refuses_ambiguous_input_without_quoting_a_secret() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    let (key, secret) = (compute_point(5), "5ec2e7".repeat(11));
    let (x_only_key, share) = (key.x_only_public_key().0, &secret[..64]);
    let xprv = Xpriv::new_master(bitcoin::Network::Bitcoin, &[7; 32]).unwrap();
    for (manifest, expected) in [
        (
            format!("scheme,public_key\n{ECDSA},{key}\nbip340,{x_only_key}"),
            "rows 1 and 2 have the same",
        ),
        (format!("scheme,public_key\n{ECDSA},{x_only_key}"), "expected 33, 64 or 65 bytes"),
        (
            format!("scheme,public_key,chain_code\nbip340,{x_only_key},{share}"),
            "needs its 33 bytes",
        ),
        (format!("scheme,xpub\n{ECDSA},{xprv}"), "extended PRIVATE key"),
        (format!("scheme,public_key,chaincode\n{ECDSA},{key},{share}"), "unknown column"),
        (
            format!(
                "scheme,public_key,chain_code,child_path,child_public_key\n{ECDSA},{key},{share},m/1,{key}"
            ),
            "the chain code may be wrong",
        ),
    ] {
        workspace.expect_error(
            2,
            &format!("{} --dry-run", workspace.prepare_proposal(&manifest)),
            expected,
        );
    }
    let manifest = format!("scheme,public_key\n{ECDSA},{key}");
    workspace.run_command(&format!("{} --propose proposal", workspace.prepare_proposal(&manifest)));
    workspace.run_command("import check manifest.csv --proposal proposal");
    workspace.write_file("other.csv", manifest.replace(ECDSA, "bip340"));
    workspace.expect_error(1, "import check other.csv --proposal proposal", "imports other keys");
    workspace.expect_error(1, "import open --plan plan", "is not approved");
    workspace.open_import(&manifest);
    let format_shamir =
        |index: &str, share: &str| format!("public_key,index,share\n{key},{index},{share}");
    for (format, shares, expected) in [
        ("shamir", format_shamir("0", share), "evaluation point"),
        ("shamir", format_shamir("0010", share), "evaluation point"),
        ("shamir", format_shamir(share, "1"), "evaluation point"),
        ("shamir", format_shamir("1", &secret), "expected 64 hex digits"),
        ("shamir", format_shamir("1", &format!("{share}\n{key},2,{share}")), "a second share"),
        ("shamir", format_shamir("1", &format!("{share}\n#N/A,2,{share}")), "spreadsheet error"),
        ("frost", format!("{{\"header\": \"{share}\"}}"), "not a JSON key package"),
        ("slip39", share.into(), "SLIP-39"),
        ("vault", share.into(), "Vault"),
    ] {
        let (_, message) =
            workspace.run_with_code(2, &workspace.prepare_dealing(1, format, &shares, "output"));
        assert!(message.contains(expected) && !message.contains("5ec2e7"), "{message}");
    }
    // I2
    let arguments =
        workspace.prepare_dealing(1, "shamir", &format_shamir("1", &format_scalar(5)), "output");
    let other_link = format!("{} {}", arguments.rsplit_once(' ').unwrap().0, "00".repeat(16));
    workspace.expect_error(1, &other_link, "does not end with --operator-link");
    workspace.expect_error(1, &arguments.replace("dealer-1", "client"), "does not name the dealer");
    workspace.run_command(&arguments);
    workspace.write_file("truncated", &fs::read(workspace.get_path("output")).unwrap()[..300]);
    workspace.expect_error(2, "import run --plan plan truncated", "damaged or incomplete");
    workspace.run_command("import close --plan plan");
    assert_eq!(workspace.run_import(4, "output")["imported_count"], 0);
}

/// P7
#[tokio::test(flavor = "multi_thread")]
async fn salvaged_version_does_not_erase_a_second_import() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let import_key = |output: &str| {
        workspace.open_import(&format!("scheme,public_key\n{ECDSA},{}", compute_point(5)));
        let keys = format!("private_key\n{}", format_scalar(5));
        workspace.run_command(&workspace.prepare_dealing(1, "private-key", &keys, output));
        workspace.run_import(0, output);
        workspace.run_json("key list")["key_id"].as_str().unwrap().to_owned()
    };
    let key_id = import_key("first");
    let refresh_key = || drop(workspace.run_command(&format!("key refresh {key_id}")));
    (0..4).for_each(|_| refresh_key());
    cluster.kill_node(NodeId(1)).await.unwrap();
    for (source, copy) in [("node-1/data/shares", "old-shares"), ("node-1/sealing.key", "old.key")]
    {
        fs::copy(workspace.get_path(source), workspace.get_path(copy)).unwrap();
    }
    for node_id in cluster.get_node_ids() {
        cluster.destroy_node(node_id).await.unwrap();
    }
    for node_id in cluster.get_node_ids() {
        cluster.replace_node(node_id).await.unwrap();
    }
    cluster.wait_until_ready(&cluster.get_node_ids(), TIMEOUT).await.unwrap();
    assert_eq!(import_key("second"), key_id);
    cluster.kill_node(NodeId(1)).await.unwrap();
    let salvage = "node salvage old-shares --source-sealing-key old.key --config node-1/node.toml";
    let (report, message) = workspace.run_with_code(4, salvage);
    assert!(report.contains("shares of 0 keys") && message.contains(&key_id), "{report} {message}");
    // A refresh of the second import outranks the lost version.
    cluster.restart_node(NodeId(1)).await.unwrap();
    cluster.wait_until_ready(&cluster.get_node_ids(), TIMEOUT).await.unwrap();
    (0..2).for_each(|_| refresh_key());
    cluster.kill_node(NodeId(1)).await.unwrap();
    let (report, message) = workspace.run_with_code(0, salvage);
    assert!(report.contains("shares of 0 keys") && message.contains(&key_id), "{report} {message}");
    assert_eq!(
        workspace.run_json(&format!("{salvage} --replace {key_id}"))["salvaged_key_count"],
        1
    );
}

/// P10, I3
#[tokio::test(flavor = "multi_thread")]
async fn second_import_keeps_the_ids_and_restrictions_of_lost_keys() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(5).await;
    let get_name = |secret| format!("key-{secret}");
    workspace.import_secrets(0, &[1, 2, 3, 4], get_name);
    let get_key_id = |secret| {
        let key = workspace.run_json(&format!("key show default/key-{secret} --ignore-status"));
        key["key_id"].as_str().unwrap().to_owned()
    };
    let key_ids = [1, 2, 3].map(get_key_id);
    let cosigner = workspace.run_command("cosigner keygen cosigner.key");
    workspace
        .run_command(&format!("policy set --key {} --cosigner {cosigner} {APPROVAL}", key_ids[0]));
    workspace.run_command(&format!("freeze key {} --operator-key operator-1.key", key_ids[1]));
    workspace.add_node(&cluster).await;
    for lost_count in [6, 4] {
        workspace.lose_disks(&cluster, 1..=lost_count).await;
        let report = workspace.import_secrets(4, &[1, 2, 3], get_name);
        assert_eq!([1, 2, 3].map(get_key_id), key_ids, "lost_count {lost_count}");
        let counts = ["imported_count", "policy_count", "disabled_count", "signed_count"];
        assert_eq!(counts.map(|name| &report[name]), [3, 1, 1, 1], "lost_count {lost_count}");
    }
    workspace.run_command(&format!("unfreeze --all {APPROVAL}"));
    assert_eq!(workspace.run_import(0, "")["policy_count"], 1);
}

/// L2
#[tokio::test(flavor = "multi_thread")]
async fn import_names_the_silent_former_holder_and_the_remedy() {
    let workspace = Workspace::new();
    let cluster = workspace.start_cluster(7).await;
    let rows = (1..=30).map(|secret| format!("{ECDSA},{}\n", compute_point(secret)));
    workspace.open_import(&format!("scheme,public_key\n{}", String::from_iter(rows)));
    cluster.destroy_node(NodeId(7)).await.unwrap();
    workspace.run_command(&format!("layout drain 7 {APPROVAL}"));
    let (report, _) = workspace.run_with_code(4, "import open --plan plan");
    assert!(report.contains("nodes 7 are silent") && report.contains("layout retire"), "{report}");
}

/// A plan has the keys' chain codes.
#[tokio::test(flavor = "multi_thread")]
async fn plan_follows_the_umask_and_keeps_its_permissions() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    let proposal =
        workspace.prepare_proposal(&format!("scheme,public_key\n{ECDSA},{}", compute_point(5)));
    let mut shell = Command::new("sh");
    shell.args(["-c", &format!("umask 077 && exec \"$0\" {proposal} {APPROVAL}"), BINARY]);
    check_output(
        shell.current_dir(workspace.get_directory()).env_clear().output().unwrap(),
        0,
        &proposal,
    );
    let get_mode = || fs::metadata(workspace.get_path("plan")).unwrap().mode() & 0o777;
    assert_eq!(get_mode(), 0o600);
    workspace.run_command("import open --plan plan");
    assert_eq!(get_mode(), 0o600);
}
