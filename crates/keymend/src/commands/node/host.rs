//! The commands that act on a node's own host.

use std::fs::{self, Permissions};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, ensure};
use indicatif::DecimalBytes;
use keymend_admin::cluster_status::{ClusterStatus, get_live_node};
use keymend_api::{ClusterFile, WriteMode, write_file};
use keymend_client::Client;
use keymend_crypto::identity::SigningKey;
use keymend_node::{
    AUDIT_WARNING_DAYS, AuditCapacity, Config, NodeError, SealingKeySource, SwapProtection,
    check_process_limits, initialize_node, initialize_node_with_derived_id, protect_from_swap,
    read_starting_state,
};
use keymend_protocol::cluster::ClusterState;
use keymend_store::{DataDirectory, SealingKey};
use rustix::process::{Pid, Signal, geteuid, getppid, set_parent_process_death_signal};
use serde_json::json;

use crate::commands::checklist::Checklist;
use crate::context::Context;

/// The key of systemd's encrypted credentials. On a host without a TPM, it is the only one.
const CREDENTIAL_SECRET_PATH: &str = "/var/lib/systemd/credential.secret";
const FSYNC_SAMPLE_COUNT: usize = 21;
/// A creation or refresh waits for 3 consecutive fsyncs on its slowest holder.
const MAX_FSYNC_LATENCY: Duration = Duration::from_millis(50);

/// Creates the incarnation key and, on a blank host, a missing sealing key file.
pub fn initialize_host(context: &Context, config: &Config, derives_id: bool) -> Result<()> {
    // A directory with data needs its original key, whose volume may merely be unmounted.
    if let SealingKeySource::File(path) = &config.sealing_key
        && !path.exists()
        && !DataDirectory::has_data(&config.data_directory)
    {
        let key = SealingKey::generate().encode_hex();
        write_file(path, &[key.as_bytes()], WriteMode::CreatePrivate)
            .context("sealing_key.file")?;
        context.output.print_note(format_args!("Generated the sealing key {path:?}."));
    }
    announce_key_command(context, config);
    let (node_id, public_key) = match derives_id {
        true => initialize_node_with_derived_id(config)?,
        false => (config.node_id, initialize_node(config)?),
    };
    restrict_data_directory(context, &config.data_directory)?;
    if derives_id {
        context.output.print_note(format_args!(
            "Set node_id = {node_id} in this node's configuration, and use that ID in the list of nodes."
        ));
    }
    let public_key = const_hex::encode(public_key.0);
    context
        .output
        .print_result(&json!({ "node_id": node_id, "public_key": public_key }), &public_key)
}

/// Closes an initialized data directory that existed before to other users, as `node preflight` requires.
fn restrict_data_directory(context: &Context, path: &Path) -> Result<()> {
    let Err(error) = check_private(path) else { return Ok(()) };
    fs::set_permissions(path, Permissions::from_mode(0o700))
        .with_context(|| format!("data_directory: {error}, and it cannot be changed"))?;
    context.output.print_note(format_args!("Changed the mode of {path:?} to 700."));
    Ok(())
}

fn get_device(path: &Path) -> Option<u64> {
    fs::metadata(path).ok().map(|metadata| metadata.dev())
}

/// Returns whether `directory` is empty and on another device than its parent. Without its volume, a
/// mount point is empty too, but on its parent's device.
pub fn is_blank_volume(directory: &Path) -> bool {
    let devices = get_device(directory).zip(directory.parent().and_then(get_device));
    devices.is_some_and(|(device, parent_device)| device != parent_device)
        && !DataDirectory::has_data(directory)
}

/// Makes the kernel kill this process when its parent `parent_pid` exits.
pub fn exit_with_parent(parent_pid: i32) -> Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    ensure!(
        getppid().map(Pid::as_raw_pid) == Some(parent_pid),
        "--parent-pid {parent_pid} is not the parent process"
    );
    Ok(())
}

/// Checks the files that `config` names. The node may be running.
pub fn check_host(context: &Context, config: &Config) -> Result<()> {
    let mut checklist = Checklist::default();
    let (mut state, mut sealing_key) = (None, None);
    let result = ClusterFile::load_state(&config.cluster_file).map_err(Into::into);
    let result = result.and_then(|loaded| check_cluster_file(config, state.insert(loaded)));
    checklist.add_check("cluster file", result);
    announce_key_command(context, config);
    let result = config.load_sealing_key().map(|key| sealing_key = Some(key)).map_err(Into::into);
    checklist.add_check("sealing key", result.and_then(|()| check_sealing_key(config)));
    if let Some((state, sealing_key)) = state.zip(sealing_key) {
        checklist.add_check("identity", check_identity(context, config, state, &sealing_key));
    }
    if let Some(path) = find_key_file_on_data_volume(config) {
        let detail = format!(
            "{path:?} is on the volume of data_directory, so one disk or snapshot can reveal the shares"
        );
        checklist.add_warning("sealing key volume", detail);
    }
    checklist.add_check("data directory", check_private(&config.data_directory));
    if let Some(path) = &config.tls_key {
        checklist.add_check("TLS key", check_private(path));
    }
    if config.tls_key.is_some() || config.tls_certificate.is_some() {
        let result = keymend_node::check_certificate(config).map(|()| "matches tls_key".into());
        checklist.add_check("TLS certificate", result.map_err(Into::into));
    }
    checklist.add_check("fsync latency", check_fsync_latency(&config.data_directory));
    checklist.add_check("audit volume", check_audit_volume(config));
    if config.audit.directory.is_some() {
        checklist
            .add_check("audit fsync latency", check_fsync_latency(&config.find_audit_volume()));
    }
    checklist.add_check("resource limits", check_limits());
    checklist.add_check("swap", Ok(describe_swap_protection()));
    checklist.finish(context.output)
}

/// Checks that the node can write the log, and that it cannot fill its volume unnoticed.
fn check_audit_volume(config: &Config) -> Result<String> {
    let directory = config.find_audit_volume();
    tempfile::tempfile_in(&directory).with_context(|| format!("cannot write in {directory:?}"))?;
    let AuditCapacity { usable_bytes, log_bytes, bytes_per_day, remaining_days } =
        AuditCapacity::measure(config)?;
    let forecast = format!(
        "{} beyond audit.min_free_bytes last {remaining_days} days at {} a day",
        DecimalBytes(usable_bytes),
        DecimalBytes(bytes_per_day)
    );
    let options = config.audit.get_options();
    if let Some(file_count) = options.max_file_count {
        let retained_bytes = options.max_file_size.saturating_mul(file_count.get() as u64);
        if retained_bytes <= usable_bytes + log_bytes {
            return Ok(format!("{forecast}; rotation deletes all but {file_count} files"));
        }
    }
    if config.audit.archive_command.is_some() {
        ensure!(usable_bytes >= options.max_file_size, "{forecast}; expected space for one file");
        return Ok(format!("{forecast}, if audit.archive_command fails"));
    }
    ensure!(
        remaining_days >= AUDIT_WARNING_DAYS,
        "{forecast}; expected {AUDIT_WARNING_DAYS} days. Enlarge the volume of {directory:?}, set \
         audit.archive_command, or correct audit.expected_events_per_second"
    );
    Ok(forecast)
}

fn check_limits() -> Result<String> {
    check_process_limits()?;
    Ok("descriptors, threads, file size, CPU time and memory".into())
}

/// Only warns, because the node's supervisor can deny it swap that this process has.
fn describe_swap_protection() -> String {
    match protect_from_swap() {
        exposure @ SwapProtection::Exposed => format!("WARNING: {exposure}"),
        protection => protection.to_string(),
    }
}

/// Checks that `node run` could open the data directory, and would not exit as fenced (T2).
fn check_identity(
    context: &Context,
    config: &Config,
    file_state: ClusterState,
    sealing_key: &SealingKey,
) -> Result<String> {
    let (path, cluster_id, node_id) =
        (&config.data_directory, file_state.get_cluster_id(), config.node_id);
    let seed = DataDirectory::read_incarnation_seed(path, cluster_id.0, node_id.0, sealing_key)?;
    let public_key = SigningKey::from_seed(&seed).get_public_key();
    let check_approval = |state: &ClusterState| {
        let current = state.get_current_incarnation(node_id);
        let is_current = current.is_some_and(|(current, _)| current.public_key == public_key);
        let was_approved = (state.get_incarnations().values())
            .any(|other| other.node_id == node_id && other.public_key == public_key);
        ensure!(is_current || !was_approved, NodeError::Fenced(node_id));
        Ok(if is_current { "approves" } else { "does not approve yet" })
    };
    let approval = check_approval(&file_state)?;
    // A node that was down during its replacement learns of it only from its peers.
    let state = read_starting_state(config, sealing_key, file_state)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(async {
        let client = Client::new(state, None, context.get_client_options());
        let ClusterStatus { statuses, downloads, .. } = ClusterStatus::fetch_status(&client).await;
        check_approval(&client.get_cluster_state())?;
        downloads.check_usable(statuses.len())?;
        anyhow::Ok(statuses.len())
    });
    runtime.shutdown_background();
    let (public_key, answer_count) = (const_hex::encode(public_key.0), result?);
    Ok(format!(
        "the sealing key opens {public_key}, which the cluster file {approval}; neither the stored \
         state nor any of {answer_count} reachable nodes fences it"
    ))
}

fn check_cluster_file(config: &Config, state: &ClusterState) -> Result<String> {
    let node = get_live_node(state, config.node_id)?;
    Ok(format!(
        "cluster {} dials node {} at {:?}",
        state.get_cluster_id(),
        node.node_id,
        node.peer_address
    ))
}

fn announce_key_command(context: &Context, config: &Config) {
    if matches!(config.sealing_key, SealingKeySource::Command(_)) {
        context.output.print_note(format_args!("Waiting for sealing_key.command."));
    }
}

fn check_sealing_key(config: &Config) -> Result<String> {
    config.load_sealing_key()?;
    let SealingKeySource::File(path) = &config.sealing_key else { return Ok("loads".into()) };
    check_private(path)
}

/// Returns the file that protects the sealing key, if the data directory is on its file system.
fn find_key_file_on_data_volume(config: &Config) -> Option<&Path> {
    let path = match &config.sealing_key {
        SealingKeySource::File(path) => path,
        SealingKeySource::Credential(_) => Path::new(CREDENTIAL_SECRET_PATH),
        SealingKeySource::Command(_) => return None,
    };
    (get_device(path)? == get_device(&config.data_directory)?).then_some(path)
}

fn check_private(path: &Path) -> Result<String> {
    let metadata = fs::metadata(path).with_context(|| keymend_api::quote_path(path))?;
    check_mode(path, metadata.mode() & 0o777, metadata.uid() == 0 && !geteuid().is_root())
}

/// Kubernetes leaves volumes and secrets to root, so a node there `needs_group` access.
fn check_mode(path: &Path, mode: u32, needs_group: bool) -> Result<String> {
    let detail = format!("{path:?} has mode {mode:03o}");
    if needs_group {
        ensure!(mode & 0o007 == 0, "{detail}; expected no access for others");
        return Ok(format!("{detail} and belongs to root; only the node may be in its group"));
    }
    ensure!(mode & 0o077 == 0, "{detail}; expected no access for its group or others");
    Ok(detail)
}

fn check_fsync_latency(directory: &Path) -> Result<String> {
    let file = tempfile::tempfile_in(directory)
        .with_context(|| format!("cannot write in {directory:?}"))?;
    let measure_write = |index: usize| {
        let start = Instant::now();
        file.write_all_at(&[index as u8; 4096], 0)?;
        file.sync_data().map(|()| start.elapsed())
    };
    let mut latencies =
        (0..FSYNC_SAMPLE_COUNT).map(measure_write).collect::<Result<Vec<_>, _>>()?;
    latencies.sort_unstable();
    let (median, maximum) = (latencies[FSYNC_SAMPLE_COUNT / 2], latencies[FSYNC_SAMPLE_COUNT - 1]);
    ensure!(median <= MAX_FSYNC_LATENCY, "the median {median:.1?} exceeds {MAX_FSYNC_LATENCY:?}");
    Ok(format!("median {median:.1?}, maximum {maximum:.1?}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accepts_group_access_only_if_the_node_needs_it() {
        for (mode, expected) in [(0o600, [true, true]), (0o440, [false, true]), (0o774, [false; 2])]
        {
            let check = |needs_group| check_mode(Path::new("key"), mode, needs_group).is_ok();
            assert_eq!([false, true].map(check), expected, "{mode:o}");
        }
    }
}
