//! I3: the key IDs that a manifest gets once no node and no record knows its keys.

use keymend_api::{ClusterFile, read_key_file};
use keymend_protocol::cluster::{Annotation, Layout, Placement, Record, SignedChange};
use keymend_types::transfer::Import;

use crate::import::{ECDSA, compute_point};
use crate::support::{APPROVAL, Workspace};

/// Returns the import that `import propose` builds for the keys `names`.
fn propose_import(workspace: &Workspace, names: &[&str]) -> Box<Import> {
    let get_key = |name: &&str| workspace.run_command(&format!("operator public-key {name}.key"));
    let rows = String::from_iter(names.iter().map(|name| format!("ed25519,{}\n", get_key(name))));
    workspace.write_file("manifest", format!("scheme,public_key\n{rows}"));
    let (dealer, label) = (get_key(&"operator-1"), rand::random::<u64>());
    workspace.run_command(&format!(
        "import propose manifest --plan {label}.plan --dealer {dealer} --offline --propose {label} {APPROVAL}"
    ));
    let signed: SignedChange =
        serde_json::from_str(&workspace.read_file(&label.to_string())).unwrap();
    let change = signed.parse_body().unwrap();
    let [Record::Import(import), _] = change.get_records() else { panic!("{change:?}") };
    import.clone()
}

fn build_layout_copy(workspace: &Workspace) -> Layout {
    let state = ClusterFile::load_state(workspace.get_path("cluster.json")).unwrap();
    let newest = state.get_newest_layout().unwrap().get_layout();
    Layout { number: newest.number + 1, ..newest.clone() }
}

/// Marks an import as one without names, so that a later proposal needs no manifest of it.
fn save_records(workspace: &Workspace, mut records: Vec<Record>) {
    let comparison = Annotation::ComparedImports { has_names: false, earlier_count: 0 };
    records.push(Record::Annotation(comparison));
    let path = workspace.get_path("cluster.json");
    let mut state = ClusterFile::load_state(&path).unwrap();
    let operators = ["operator-1.key", "operator-2.key"]
        .map(|name| read_key_file(workspace.get_path(name)).unwrap());
    state.merge_changes(&[state.sign_change(&state.propose_records(records), &operators, 0)]);
    ClusterFile::merge_into(path, &state).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn keys_keep_their_ids_if_their_first_import_added_a_layout() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    let expected = propose_import(&workspace, &["operator-1"]).key_root;
    // A plan that also has a lost key looks like this.
    let mut import = propose_import(&workspace, &["operator-1", "operator-2"]);
    let layout = build_layout_copy(&workspace);
    import.layout = Placement::new(layout.clone()).unwrap().get_id();
    save_records(&workspace, vec![Record::Import(import), Record::Layout(layout)]);
    assert_eq!(propose_import(&workspace, &["operator-1"]).key_root, expected);
}

/// P10: the key's ID shows its name instead of its public key.
#[tokio::test(flavor = "multi_thread")]
async fn import_under_another_name_mentions_the_destruction_of_its_public_key() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    workspace.import_secrets(0, &[1], |_| "first".into());
    let key_id = workspace.list_field("key_id").remove(0);
    workspace.destroy_keys(&key_id);
    let build_proposal = |secret| {
        let manifest = format!("scheme,public_key,name\n{ECDSA},{},second", compute_point(secret));
        format!("{} --dry-run", workspace.prepare_proposal(&manifest))
    };
    for (secret, expected) in [(1, true), (2, false)] {
        let (_, message) = workspace.run_with_code(0, &build_proposal(secret));
        assert_eq!(
            message.contains("destroyed") && message.contains(&key_id),
            expected,
            "{message}"
        );
    }
}

/// A limit of the data of 0.2.0-alpha.2. The complete manifest keeps the key IDs.
#[tokio::test(flavor = "multi_thread")]
async fn shorter_manifest_changes_the_key_id_of_an_import_of_an_earlier_release() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    let first = propose_import(&workspace, &["client"]);
    save_records(&workspace, vec![Record::Layout(build_layout_copy(&workspace))]);
    // 0.2.0-alpha.2 ignored the first import, and took the newest layout.
    let expected = propose_import(&workspace, &["operator-1"]).key_root;
    let second = propose_import(&workspace, &["operator-1", "operator-2"]);
    let complete_root = second.key_root;
    for import in [first, second] {
        save_records(&workspace, vec![Record::Import(import)]);
    }
    assert_eq!(propose_import(&workspace, &["operator-1", "operator-2"]).key_root, complete_root);
    let actual = propose_import(&workspace, &["operator-1"]).key_root;
    assert_ne!(actual, expected);
}
