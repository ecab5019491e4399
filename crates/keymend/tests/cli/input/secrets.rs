//! No output repeats a secret that was given in the wrong place or form.

use std::process::Command;

use crate::support::Workspace;

const HEX_SECRET: &str = "C9a1f0e27b5d4c38a6e91f02d7b3c845e6a09f1b2c7d8e3f4a5b6c7d8e9f0a1b";
const TOKEN: &str = "s.pin-4711";

/// Fails if `command` succeeds, or prints any 10 consecutive characters of `secret`.
fn find_leak(mut command: Command, secret: &str) -> Option<String> {
    let output = command.output().unwrap();
    let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).to_lowercase();
    let is_help = command.get_args().any(|argument| argument == "--help");
    assert_eq!(output.status.success(), is_help, "{command:?}: {text}");
    let list_bytes = |part: &[u8]| format!("{part:?}").replace(['[', ']'], "");
    let is_printed = |part: &[u8]| {
        text.contains(&String::from_utf8_lossy(part).to_lowercase())
            || text.contains(&list_bytes(part))
    };
    secret.as_bytes().windows(10).any(is_printed).then(|| format!("{command:?}: {text}"))
}

fn create_workspace() -> Workspace {
    let workspace = Workspace::new();
    let keys = [1, 2].map(|number| workspace.run_command(&format!("operator keygen {number}.key")));
    workspace.run_command(&format!("cluster init --operator {}", keys.join(" --operator ")));
    workspace
}

#[test]
fn errors_about_tables_quote_no_key() {
    let workspace = create_workspace();
    let network = bitcoin::Network::Bitcoin;
    let wif = bitcoin::PrivateKey::new(HEX_SECRET.parse().unwrap(), network).to_string();
    let xprv = bitcoin::bip32::Xpriv::new_master(network, &[7; 32]).unwrap().to_string();
    let link = "00".repeat(32);
    let deal = |format: &str| {
        format!(
            "import deal table --format {format} --dealer-key 1.key --plan plan --output out \
             --operator-link {link}"
        )
    };
    let batch = || "sign --batch table --client-key 1.key".to_owned();
    let mut leaks = Vec::new();
    for (arguments, template, secret) in [
        (deal("private-key"), "private_key\n$\n#$\n", wif.as_str()),
        (deal("private-key"), "private_key\n#$\n", HEX_SECRET),
        (deal("private-key"), "private_key,$,$\n", &wif),
        (deal("xprv"), "xprv,$\npath,m\n", &xprv),
        (deal("ed25519-seed"), "seed\n$0\n", HEX_SECRET),
        (deal("shamir"), "public_key,index,share\n$,$,$\n", &wif),
        (deal("frost"), "{\"signing_share\": \"$\"}", HEX_SECRET),
        (batch(), "key_id,digest\n$,00\n", HEX_SECRET),
        (batch(), "key_id,$\n1,2\n", &xprv),
        ("key refresh --client-key 1.key --keys-from table".into(), "key_id\n$\n", &wif),
    ] {
        workspace.write_file("table", template.replace('$', secret));
        leaks.extend(find_leak(workspace.build_command(&arguments), secret));
    }
    assert!(leaks.is_empty(), "{}", leaks.join("\n"));
}

#[test]
fn errors_quote_no_secret_given_instead_of_a_path_or_in_a_signing_command() {
    let workspace = create_workspace();
    let public_key = workspace.run_command("operator public-key 1.key");
    for (name, command) in
        [("failing", format!(r#"["false", "{TOKEN}"]"#)), ("text", format!(r#""sign {TOKEN}""#))]
    {
        workspace
            .write_file(name, format!(r#"{{"public_key": "{public_key}", "command": {command}}}"#));
    }
    workspace.write_file(
        "encrypted",
        "-----BEGIN ENCRYPTED PRIVATE KEY-----\nMAA=\n-----END ENCRYPTED PRIVATE KEY-----\n",
    );
    let mut leaks = Vec::new();
    for (arguments, variable, secret) in [
        ("key list --client-key $", None, HEX_SECRET),
        ("key list", Some("KEYMEND_CLIENT_KEY"), HEX_SECRET),
        ("key list --help", Some("KEYMEND_CLIENT_KEY"), HEX_SECRET),
        ("operator public-key $", None, HEX_SECRET),
        ("operator public-key encrypted", Some("KEYMEND_PASSPHRASE_FILE"), TOKEN),
        ("key show $", None, HEX_SECRET),
        ("gateway --access-key-id a --secret-file $", None, HEX_SECRET),
        ("freeze cluster --offline --operator-key failing", None, TOKEN),
        ("freeze cluster --offline --operator-key text", None, TOKEN),
    ] {
        let mut command = workspace.build_command(&arguments.replace('$', secret));
        command.envs(variable.map(|name| (name, secret)));
        leaks.extend(find_leak(command, secret));
    }
    assert!(leaks.is_empty(), "{}", leaks.join("\n"));
}

#[test]
fn errors_about_the_configuration_quote_no_secret() {
    let workspace = create_workspace();
    let mut openssl = Command::new("openssl");
    let arguments = "req -x509 -newkey ed25519 -nodes -keyout tls.key -out tls.crt -subj /CN=node";
    openssl.args(arguments.split(' ')).current_dir(workspace.get_directory());
    assert!(openssl.output().unwrap().status.success());
    let pem = workspace.read_file("tls.key");
    let pem_secret = pem.lines().nth(1).unwrap();
    workspace.write_file("one-line.key", pem.replace('\n', " "));
    workspace.write_file("sealing.key", HEX_SECRET);
    let with_tls = |settings: &str| format!("sealing_key.file = 'sealing.key'\n{settings}");
    let mut leaks = Vec::new();
    for (settings, secret) in [
        ("sealing_key = '$'".into(), HEX_SECRET),
        ("sealing_key = $".into(), HEX_SECRET),
        ("sealing_key.file = '$'".into(), HEX_SECRET),
        ("sealing_key.credential = '$'".into(), HEX_SECRET),
        ("sealing_key.command = ['false', '$']".into(), TOKEN),
        ("sealing_key.command = ['vault read $']".into(), TOKEN),
        ("sealing_key.command = 'vault read $'".into(), TOKEN),
        ("sealing_key.command = ['vault', '$'".into(), TOKEN),
        (with_tls("tls_certificate = 'tls.crt'\ntls_key = 'one-line.key'"), pem_secret),
        (with_tls("tls_certificate = 'one-line.key'\ntls_key = 'tls.key'"), pem_secret),
        (with_tls(&format!("tls_certificate = 'tls.crt'\ntls_key = '''{pem}'''")), pem_secret),
    ] {
        let settings: String = settings;
        let config = "node_id = 1\ncluster_file = 'cluster.json'\ndata_directory = 'data'\n\
                      peer_listen = '127.0.0.1:0'\napi_listen = '127.0.0.1:0'\n";
        workspace.write_file("node.toml", config.to_owned() + &settings.replace('$', secret));
        let command = workspace.build_command("node preflight --config node.toml");
        leaks.extend(find_leak(command, secret));
    }
    assert!(leaks.is_empty(), "{}", leaks.join("\n"));
}
