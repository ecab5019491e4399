//! Encrypted keys and signing commands.

use std::process::Command;

use serde_json::json;

use crate::support::{Workspace, check_output};

const OPENSSL_SIGN: &str = "openssl pkeyutl -sign -rawin -in /dev/stdin -inkey token.pem";

#[track_caller]
fn run_with_passphrase(
    workspace: &Workspace,
    passphrase: &str,
    expected_code: i32,
    arguments: &str,
) -> (String, String) {
    workspace.write_file("passphrase", passphrase);
    let mut command = workspace.build_command(arguments);
    command.env("KEYMEND_PASSPHRASE_FILE", "passphrase");
    check_output(command.output().unwrap(), expected_code, arguments)
}

fn run_openssl(workspace: &Workspace, arguments: &str) -> Vec<u8> {
    let mut command = Command::new("openssl");
    let output =
        command.args(arguments.split(' ')).current_dir(workspace.get_directory()).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    output.stdout
}

fn read_public_key(workspace: &Workspace, arguments: &str) -> String {
    let key_info = run_openssl(workspace, &format!("pkey -pubout -outform DER {arguments}"));
    const_hex::encode(key_info.last_chunk::<32>().unwrap())
}

/// Creates `token/token.pem`, and returns its public key.
fn create_token(workspace: &Workspace) -> String {
    std::fs::create_dir(workspace.get_path("token")).unwrap();
    run_openssl(workspace, "genpkey -algorithm ed25519 -out token/token.pem");
    read_public_key(workspace, "-in token/token.pem")
}

fn write_command(workspace: &Workspace, public_key: &str, script: &str) {
    let content = json!({ "public_key": public_key, "command": ["/bin/sh", "-c", script] });
    workspace.write_file("token/command.json", format!("\u{feff}{content}\r\n"));
}

#[test]
fn passphrase_with_a_tab_opens_an_existing_key_but_encrypts_no_new_one() {
    let workspace = Workspace::new();
    let run_command =
        |passphrase, code, arguments| run_with_passphrase(&workspace, passphrase, code, arguments);
    assert!(run_command("a\tb", 2, "operator keygen --encrypt new.key").1.contains("has a tab"));
    assert!(!workspace.get_path("new.key").exists());
    run_openssl(&workspace, "genpkey -algorithm ed25519 -aes256 -pass pass:ab\tcd -out old.key");
    run_command("ab\tcd", 0, "operator public-key old.key");
    assert!(run_command("a\tb", 2, "operator public-key old.key").1.contains("has a tab"));
}

#[test]
fn encrypted_keys_are_interchangeable_with_those_of_openssl() {
    let workspace = Workspace::new();
    let run_command =
        |passphrase, code, arguments| run_with_passphrase(&workspace, passphrase, code, arguments);
    let public_key = workspace.run_command("operator keygen plain.key");
    assert!(
        run_command("\n", 2, "operator encrypt plain.key --output a.key").1.contains("is empty")
    );
    assert_eq!(
        run_command("first\r\n", 0, "operator encrypt plain.key --output a.key").0,
        public_key
    );
    let plain_text = workspace.read_file("plain.key");
    assert!(!workspace.read_file("a.key").contains(plain_text.lines().last().unwrap()));
    assert_eq!(read_public_key(&workspace, "-in a.key -passin pass:first"), public_key);
    assert!(
        run_command("second", 2, "operator public-key a.key").1.contains("passphrase is wrong")
    );
    assert!(
        run_command("second", 2, "operator keygen --encrypt a.key").1.contains("already exists")
    );
    workspace.write_file("a.key", workspace.read_file("a.key").replace('\n', "\r\n"));
    assert_eq!(run_command("first", 0, "operator public-key a.key").0, public_key);

    run_openssl(&workspace, "genpkey -algorithm ed25519 -aes256 -pass pass:third -out b.pem");
    let expected = read_public_key(&workspace, "-in b.pem -passin pass:third");
    assert_eq!(run_command("third", 0, "operator public-key b.pem").0, expected);
}

#[test]
fn encrypted_key_and_signing_command_approve_and_submit_a_change() {
    let workspace = Workspace::new();
    let first = run_with_passphrase(&workspace, "secret", 0, "operator keygen --encrypt a.key").0;
    let second = create_token(&workspace);
    write_command(&workspace, &second, OPENSSL_SIGN);
    workspace.run_command(&format!("cluster init --operator {first} --operator {second}"));
    let client = workspace.run_command("client keygen client.key");
    let arguments = format!(
        "client enroll --name wallet --public-key {client} --allow sign \
         --operator-key token/command.json --operator-key a.key"
    );
    run_with_passphrase(&workspace, "wrong", 2, &arguments);
    assert!(!workspace.run_command("client list").contains(&client));
    run_with_passphrase(&workspace, "secret", 0, &arguments);
    assert!(workspace.run_command("client list").contains(&client));
}

#[test]
fn signing_command_must_print_a_valid_signature() {
    let workspace = Workspace::new();
    let (public_key, check) = (create_token(&workspace), "operator public-key token/command.json");
    write_command(
        &workspace,
        &public_key,
        &format!("{OPENSSL_SIGN} | od -An -v -w64 -tx1 | tr -d ' '"),
    );
    assert_eq!(workspace.run_command(check), public_key);
    let other_key = workspace.run_command("operator keygen other.key");
    for (public_key, script, expected) in [
        (&other_key, OPENSSL_SIGN, "is not an Ed25519 signature"),
        (&public_key, "echo done", "it printed 5 bytes"),
        (&public_key, &format!("{OPENSSL_SIGN}; exit 7"), "exit status: 7"),
    ] {
        write_command(&workspace, public_key, script);
        workspace.expect_error(2, check, expected);
    }
}

#[test]
fn pem_files_may_have_other_text_and_padded_lines() {
    let workspace = Workspace::new();
    for options in ["", " -aes256 -pass pass:word"] {
        run_openssl(&workspace, &format!("genpkey -algorithm ed25519 -out key.pem{options}"));
        let public_key = read_public_key(&workspace, "-in key.pem -passin pass:word");
        let public_pem = run_openssl(&workspace, "pkey -in key.pem -passin pass:word -pubout");
        let (pem, public_pem) =
            (workspace.read_file("key.pem"), String::from_utf8(public_pem).unwrap());
        for text in [
            format!("{pem}{public_pem}"),
            format!("{public_pem}{pem}a note\n"),
            format!("\u{feff}{}", pem.replace('\n', " \r\n")),
        ] {
            workspace.write_file("variant.pem", &text);
            let (output, _) =
                run_with_passphrase(&workspace, "word", 0, "operator public-key variant.pem");
            assert_eq!(output, public_key, "{text}");
            if options.is_empty() {
                let client_key = keymend_api::read_key_file(workspace.get_path("variant.pem"));
                assert_eq!(const_hex::encode(client_key.unwrap().get_public_key().0), public_key);
            }
        }
    }
    run_openssl(&workspace, "genpkey -algorithm ed25519 -out des.pem -des3 -pass pass:word");
    let (_, message) = run_with_passphrase(&workspace, "word", 2, "operator public-key des.pem");
    assert!(message.contains("unsupported encryption"), "{message}");
}
