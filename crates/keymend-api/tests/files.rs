//! The cluster file and private key files, as users save them.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use keymend_api::{ClusterFile, FileError, read_key_file, write_key_file};
use keymend_crypto::identity::SigningKey;
use keymend_types::ClusterId;
use keymend_types::cluster::{Change, OperatorSet, SignedChange};

#[test]
fn key_file_is_private_and_never_overwritten() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("client.key");
    write_key_file(&path, &SigningKey::from_seed(&[1; 32])).unwrap();
    let second = write_key_file(&path, &SigningKey::from_seed(&[2; 32]));
    assert!(matches!(second, Err(FileError::Write { .. })));
    assert_eq!(read_key_file(&path).unwrap().expose_seed(), &[1; 32]);
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);
}

#[test]
fn key_file_accepts_ordinary_variants_and_never_shows_its_content() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("client.key");
    let read_text = |text: String| {
        fs::write(&path, text).unwrap();
        read_key_file(&path)
    };
    let seed = "ab".repeat(32);
    for text in [
        seed.clone(),
        format!("# key\r{seed}\r"),
        format!("\u{feff}# key\r\n\r\n 0x{} \r\n\r\n", seed.to_uppercase()),
    ] {
        assert_eq!(read_text(text).unwrap().expose_seed(), &[0xab; 32]);
    }
    for text in [String::new(), seed[1..].into(), format!("{seed}\n{seed}"), format!("{seed}zz")] {
        let error = read_text(text).unwrap_err();
        assert!(matches!(error, FileError::MalformedKey { .. }));
        assert!(!format!("{error} {error:?}").contains("abababab"));
    }
}

#[test]
fn cluster_file_is_verified_against_its_cluster_id() {
    let operators =
        OperatorSet::new(1, [SigningKey::from_seed(&[1; 32]).get_public_key()]).unwrap();
    let genesis = SignedChange::encode_change(None, &Change::Genesis { nonce: [0; 16], operators });
    let file = ClusterFile {
        cluster_id: ClusterId(genesis.compute_digest().0),
        changes: vec![genesis],
        log: vec![],
    };
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("cluster.json");
    file.save(&path).unwrap();
    let edited = format!("\u{feff}{}", fs::read_to_string(&path).unwrap().replace('\n', "\r\n"));
    fs::write(&path, edited).unwrap();
    assert_eq!(ClusterFile::from_state(&ClusterFile::load_state(&path).unwrap()), file);

    ClusterFile { cluster_id: ClusterId([0; 16]), ..file }.save(&path).unwrap();
    assert!(matches!(ClusterFile::load_state(&path), Err(FileError::InvalidCluster { .. })));
}

/// C3
#[test]
fn merge_keeps_a_change_that_only_a_later_release_accepts() {
    let operator = SigningKey::from_seed(&[1; 32]);
    let operators = OperatorSet::new(1, [operator.get_public_key()]).unwrap();
    let mut state = keymend_types::cluster::ClusterState::create_cluster([0; 16], operators);
    let change = state.sign_change(&state.propose_records(Vec::new()), [&operator], 0);
    let later =
        SignedChange::from_body(change.body.replace(r#""node":"0."#, r#""node":"99."#).into());
    let mut file = serde_json::json!(ClusterFile::from_state(&state));
    file["changes"].as_array_mut().unwrap().push(serde_json::json!(later));
    file["comment"] = "a field of a later release".into();
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("cluster.json");
    fs::write(&path, file.to_string()).unwrap();

    state.merge_changes(std::slice::from_ref(&change));
    ClusterFile::merge_into(&path, &state).unwrap();
    let saved = ClusterFile::load(&path).unwrap().changes;
    assert!(saved.contains(&later) && saved.contains(&change));
}

/// T6: the second writer's state lacks the first one's change.
#[test]
fn merge_keeps_the_change_of_a_concurrent_writer_and_rewrites_no_current_file() {
    let operator = SigningKey::from_seed(&[1; 32]);
    let operators = OperatorSet::new(1, [operator.get_public_key()]).unwrap();
    let initial = keymend_types::cluster::ClusterState::create_cluster([0; 16], operators);
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("cluster.json");
    ClusterFile::from_state(&initial).save(&path).unwrap();
    for (rate, expected_count) in [(1, 2), (2, 3)] {
        let mut state = initial.clone();
        let change = state.propose_records(vec![state.propose_move_rate(rate)]);
        state.merge_changes(&[state.sign_change(&change, [&operator], 0)]);
        ClusterFile::merge_into(&path, &state).unwrap();
        assert_eq!(ClusterFile::load(&path).unwrap().changes.len(), expected_count);
    }
    let edited = fs::read_to_string(&path).unwrap().replace('\n', "\r\n");
    fs::write(&path, &edited).unwrap();
    ClusterFile::merge_into(&path, &ClusterFile::load_state(&path).unwrap()).unwrap();
    assert_eq!(fs::read_to_string(&path).unwrap(), edited);
}
