//! Wrong settings, files and bytes get a clear error and lose nothing.

mod support;

use std::fs;

use keymend_node::{Config, NodeError, SealingKeySource, initialize_node};
use keymend_store::SealingKey;
use support::{TestCluster, TestNode, exchange_bytes};
use tokio::net::TcpStream;

const CONFIG_TEXT: &str = r#"node_id = 7
cluster_file = "cluster.json"
data_directory = "/var/lib/keymend"
peer_listen = "0.0.0.0:7400"
api_listen = "[::]:7401"
sealing_key = { file = "keys/sealing.key" }
"#;

fn load_text(text: &str) -> Result<Config, NodeError> {
    let file = tempfile::NamedTempFile::new().expect("the temporary directory is writable");
    fs::write(&file, text).expect("the file is writable");
    Config::load_file(&file)
}

#[test]
fn config_accepts_ordinary_variants_and_its_own_encoding() {
    let config = load_text(CONFIG_TEXT).unwrap();
    let base_directory = std::env::temp_dir();
    assert_eq!(config.cluster_file, base_directory.join("cluster.json"));
    assert_eq!(config.sealing_key, SealingKeySource::File(base_directory.join("keys/sealing.key")));
    assert_eq!(config.get_audit_directory().to_str(), Some("/var/lib/keymend/audit"));
    for text in [
        format!("\u{feff}{}", CONFIG_TEXT.replace('\n', "\r\n")),
        CONFIG_TEXT.replace('\n', " \n\n").trim_end().to_owned(),
        format!("{CONFIG_TEXT}log_level = \"INFO\""),
        config.encode_toml().unwrap(),
    ] {
        assert_eq!(load_text(&text).unwrap(), config, "{text:?}");
    }
}

#[test]
fn config_errors_name_the_setting() {
    for (text, expected) in [
        (CONFIG_TEXT.replace("node_id = 7", ""), "missing field `node_id`"),
        (
            CONFIG_TEXT.replace(":7400", ""),
            "line 4: invalid socket address syntax in `peer_listen`",
        ),
        (CONFIG_TEXT.replace("/var/lib/keymend", ""), "data_directory is an empty path"),
        (format!("{CONFIG_TEXT}worker_thread = 2"), "unknown field `worker_thread`"),
        (
            format!("{CONFIG_TEXT}worker_threads = 0"),
            "expected a nonzero usize in `worker_threads`",
        ),
    ] {
        let message = load_text(&text).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[tokio::test]
async fn refused_start_names_the_cause_and_changes_nothing() {
    let cluster = TestCluster::new();
    let config = &cluster.configs[&1];
    let public_key = initialize_node(config).unwrap();
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let (used_address, missing_path) =
        (listener.local_addr().unwrap(), cluster.directory.path().join("missing"));
    let use_command = |words: &[&str]| Config {
        sealing_key: SealingKeySource::Command(words.iter().map(ToString::to_string).collect()),
        ..config.clone()
    };
    let cases = [
        (use_command(&["echo", &SealingKey::generate().encode_hex()]), "wrong sealing key"),
        (use_command(&["echo", "abcd"]), "4 hexadecimal digits, expected 64"),
        (use_command(&["false"]), "exit status: 1"),
        (use_command(&[]), "expected a program name"),
        (Config { api_listen: used_address, ..config.clone() }, "cannot listen on api_listen"),
        (Config { cluster_file: missing_path.clone(), ..config.clone() }, "missing: No such file"),
        (Config { data_directory: missing_path.clone(), ..config.clone() }, "is not initialized"),
        (Config { tls_key: Some(missing_path.clone()), ..config.clone() }, "must be set together"),
        (Config { node_id: cluster.configs[&2].node_id, ..config.clone() }, "belongs to node 1"),
    ];
    for (config, expected) in cases {
        let message = TestNode::start(&config).err().unwrap().to_string();
        assert!(message.contains(expected), "{message}");
    }
    assert!(!missing_path.exists());
    assert_eq!(initialize_node(config).unwrap(), public_key);

    let node = TestNode::start(config).unwrap();
    let message = TestNode::start(config).err().unwrap().to_string();
    assert!(message.contains("locked by another process"), "{message}");

    // Of a node on another NFS client, only the lock on this file is visible.
    drop(node);
    let share_file = fs::File::open(config.data_directory.join("shares")).unwrap();
    share_file.lock().unwrap();
    let message = TestNode::start(config).err().unwrap().to_string();
    assert!(message.contains("shares") && message.contains("locked by another"), "{message}");
}

#[tokio::test]
async fn node_keeps_serving_after_malformed_and_oversized_requests() {
    let mut cluster = TestCluster::new();
    cluster.configure_certificate(1);
    let config = &cluster.configs[&1];
    let (peer_address, api_address) = (config.peer_listen, config.api_listen);
    cluster.start_all().await;

    let send_request = async |head: &str, body_length: usize| {
        let stream = cluster.connect_tls(1, &[]).await;
        let head = format!("{head}\r\nconnection: close\r\ncontent-length: {body_length}\r\n\r\n");
        exchange_bytes(stream, (head + &" ".repeat(body_length)).as_bytes()).await
    };
    for address in [peer_address, api_address] {
        let socket = TcpStream::connect(address).await.unwrap();
        assert!(!exchange_bytes(socket, b"GET / HTTP/1.1\r\n\r\n").await.contains("HTTP"));
    }
    for (head, body_length, expected_status) in [
        ("not a request line", 0, "400"),
        (&format!("GET /livez HTTP/1.1{}", "\r\nx: y".repeat(200)), 0, "431"),
        ("POST /v1/cluster HTTP/1.1", 10, "400"),
        ("POST /v1/cluster HTTP/1.1", 20 << 20, "413"),
        ("GET /livez HTTP/1.1", 0, "200"),
    ] {
        let response = send_request(head, body_length).await;
        assert!(response.starts_with(&format!("HTTP/1.1 {expected_status}")), "{response:?}");
    }
    cluster.sign_with_keys(1, &cluster.create_keys(1).await).await.unwrap();
}
