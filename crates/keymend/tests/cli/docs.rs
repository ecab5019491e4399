//! Executes the shell blocks of the README, the manual and the reference pages that continue it.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use crate::support::{BINARY, TIMEOUT, Workspace, select_loopback_prefix};

/// Kills the shell's process group once its standard input closes, even if this test is killed.
const WATCHDOG: &str = "(read || kill -KILL 0) <&0 &\nexec < /dev/null\n";

/// Each list is one shell session, in the order in which a reader follows the pages.
const DEPLOYMENT_PAGES: [&str; 8] = [
    "manual/deployment.md",
    "manual/withdrawal.md",
    "manual/access-control.md",
    "reference/signing-control.md",
    "manual/node-replacement.md",
    "manual/layouts-and-upgrades.md",
    "manual/troubleshooting.md",
    "reference/procedures.md",
];
const BACKUP_PAGES: [&str; 3] = ["manual/import.md", "manual/backup.md", "reference/backup.md"];
const INTRODUCTION_PAGES: [&str; 2] = ["../README.md", "manual/first-signature.md"];

fn get_document_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs").join(name)
}

fn read_document(name: &str) -> String {
    fs::read_to_string(get_document_path(name)).unwrap()
}

fn extract_blocks(document: &str) -> Vec<&str> {
    document.split("```sh\n").skip(1).map(|text| text.split_once("```").unwrap().0).collect()
}

/// Runs `script`, ends the nodes that it leaves behind, and returns its success and its output.
fn run_script(script: &str) -> (bool, String) {
    let workspace = Workspace::new();
    let log = fs::File::create(workspace.get_path("transcript")).unwrap();
    let path =
        format!("{}:{}", Path::new(BINARY).parent().unwrap().display(), env::var("PATH").unwrap());
    let mut command = Command::new("bash");
    command
        .args(["-euxo", "pipefail", "-c", &format!("{WATCHDOG}{script}")])
        .current_dir(workspace.get_directory());
    command.env_clear().env("PATH", path).process_group(0);
    let mut shell =
        command.stdin(Stdio::piped()).stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap();
    let deadline = Instant::now() + TIMEOUT;
    while shell.try_wait().unwrap().is_none() && Instant::now() < deadline {
        thread::sleep(Duration::from_millis(50));
    }
    drop(shell.stdin.take());
    (shell.wait().unwrap().success(), workspace.read_file("transcript"))
}

#[test]
fn documented_commands_deploy_and_recover_a_cluster() {
    let documents = DEPLOYMENT_PAGES.map(read_document).concat();
    let prefix = select_loopback_prefix();
    let script = extract_blocks(&documents).concat().replace("127.0.1.", &prefix);
    // A reader who pastes a block must get the default waiting period.
    let default_option = "--waiting-period 30d";
    assert!(script.contains(default_option));
    assert_eq!(script.matches("--waiting-period").count(), script.matches(default_option).count());
    let script = (script.replace(default_option, "--waiting-period 1s"))
        .replace("keymend key destroy", "sleep 1\nkeymend key destroy");
    let (is_success, transcript) = run_script(&script);
    assert!(is_success, "{transcript}");
    let mut lines = transcript.lines().filter(|line| !line.starts_with('+'));
    for expected in [
        "Approvals: 2 of the required 2",
        "Stored by all 7 nodes.",
        "ethereum",
        "valid",
        "8806f05b59d3b20000", // The value of 0.5 ether in the signed transaction
        "the request has 0",
        "exit code 1",
        "the amount 6 exceeds max_amount 5",
        "exit code 1",
        "has 0 of 1 approvals",
        "exit code 3",
        "transfer 2 native",
        "approved, 1 of 1",
        "881bc16d674ec80000", // The value of 2 ether in the signed transaction
        "Freeze client",
        "UNFREEZE",
        "DESTROY key",
        "refused without a co-signature",
        "Incarnation 1 is fenced.",
        "Approvals: 1 of the required 2",
        "Stored by all 7 nodes.",
        "complete;",
        "match their certified commitments",
        "match their certified commitments",
        "Give all shares of node 1 ",
        "Give all shares of node 5 ",
        "Stored by all 7 nodes.",
        "complete;",
        "complete;",
        "exit code 5",
        "skipped 0, failed 0",
        "failed 0; the shares are at most",
        "Every key keeps 3 live, verified holders",
        "would move about",
        "Retire layout 1.",
        "Remove node 2 from the cluster.",
        "is not initialized",
        "exit code 2",
        " path=m/0/1 digest=",
        "submitted by",
        "verified checkpoints",
        "Every key keeps 3 live, verified holders",
        "keys with the key from the file",
        "ACCEPT THE LOSS",
        "are unrecoverable",
        "exit code 4",
        " unrecoverable",
        "Salvaged the shares of",
        "DESTROY key",
        "(healthy)",
    ] {
        assert!(
            lines.any(|line| line.contains(expected)),
            "{expected:?} is missing or out of order:\n{transcript}"
        );
    }
}

/// P9
#[test]
fn documented_commands_import_back_up_and_restore_a_key() {
    let script = extract_blocks(&BACKUP_PAGES.map(read_document).concat()).concat();
    let default_option = "--waiting-period 72h";
    assert!(script.contains(default_option));
    let script = script.replace(default_option, "--waiting-period 1ms");
    let (is_success, transcript) = run_script(&format!("trap 'keymend local down' EXIT\n{script}"));
    assert!(is_success, "{transcript}");
    assert_eq!(transcript.matches("1 of 1 keys signed a challenge").count(), 3, "{transcript}");
}

#[test]
fn introductions_sign_while_a_node_is_destroyed() {
    let documents = INTRODUCTION_PAGES.map(read_document).concat();
    let blocks = extract_blocks(&documents).into_iter().filter(|block| !block.starts_with("cargo"));
    let script: String = blocks.collect();
    let (is_success, transcript) =
        run_script(&format!("trap 'keymend local down || true' EXIT\n{script}"));
    assert!(is_success, "{transcript}");
    assert!(transcript.contains("\n0x02f8") && transcript.contains("\nvalid\n"), "{transcript}");
    assert_eq!(transcript.matches("complete;").count(), 2, "{transcript}");
}

#[test]
fn every_manual_page_with_a_shell_block_is_executed() {
    let executed_pages = [&DEPLOYMENT_PAGES[..], &BACKUP_PAGES, &INTRODUCTION_PAGES].concat();
    for entry in fs::read_dir(get_document_path("manual")).unwrap() {
        let page = format!("manual/{}", entry.unwrap().file_name().display());
        let has_blocks = !extract_blocks(&read_document(&page)).is_empty();
        assert_eq!(executed_pages.contains(&page.as_str()), has_blocks, "{page}");
    }
}

#[test]
fn destroyed_disk_takes_three_commands() {
    let page = read_document("manual/node-replacement.md");
    let section =
        page.split("\n## ").find(|section| section.starts_with("A disk is destroyed")).unwrap();
    let blocks =
        extract_blocks(section).into_iter().filter(|block| !block.starts_with("# Rehearsal"));
    assert_eq!(blocks.flat_map(str::lines).filter(|line| !line.ends_with('\\')).count(), 3);
}

#[test]
fn alerts_link_to_documented_sections() {
    let alerts = read_document("../deploy/alerts.yml");
    let links: Vec<_> = alerts.lines().filter_map(|line| line.split_once("runbook: ")).collect();
    assert!(!links.is_empty());
    for (_, link) in links {
        let (page, anchor) = link.strip_prefix("docs/").unwrap().split_once('#').unwrap();
        let page = read_document(page);
        let mut headings = page.lines().filter_map(|line| line.strip_prefix("## "));
        assert!(headings.any(|text| text.to_lowercase().replace(' ', "-") == anchor), "{link}");
    }
}

#[test]
fn reference_lists_every_command() {
    let (workspace, reference) = (Workspace::new(), read_document("reference/cli.md"));
    let mut pending = vec![String::new()];
    while let Some(command) = pending.pop() {
        let help = workspace.run_command(&format!("{command} --help"));
        let Some((_, list)) = help.split_once("Commands:\n") else {
            assert!(reference.contains(&format!("`{}", command.trim())), "{command}");
            continue;
        };
        let names = list.lines().map_while(|line| line.split_whitespace().next());
        pending
            .extend(names.filter(|name| *name != "help").map(|name| format!("{command} {name}")));
    }
}
