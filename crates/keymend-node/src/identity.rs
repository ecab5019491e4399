//! Loads what identifies a node: its cluster, its sealing key and its incarnation key.

use std::error::Error;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::time::Duration;
use std::{env, fs, thread};

use keymend_api::{describe_program, quote_value};
use keymend_crypto::identity::{PublicKey, SigningKey};
use keymend_protocol::NodeId;
use keymend_store::{DataDirectory, SealingKey, StoreError};
use rand::rand_core::UnwrapErr;
use rand::rngs::SysRng;
use rustix::process::{Pid, Signal, kill_process};
use zeroize::Zeroizing;

use crate::storage::StartFile;
use crate::{Arithmetic, Config, NodeError, SealingKeySource};

/// Exceeds the 90 s for which `systemd-ask-password` waits.
const KEY_COMMAND_TIMEOUT: Duration = Duration::from_secs(120);

/// Seals a new incarnation key in a blank data directory, and returns its public key (T1).
///
/// If the directory is already initialized for this node, returns the existing key instead.
pub fn initialize_node(config: &Config) -> Result<PublicKey, NodeError> {
    let (cluster, sealing_key) = load_inputs(config)?;
    let (path, node_id) = (&config.data_directory, config.node_id.0);
    let cluster_id = cluster.verify_changes()?.get_cluster_id().0;
    let directory = match DataDirectory::open(path, cluster_id, node_id, &sealing_key) {
        Err(StoreError::NotInitialized { .. }) => {
            let key = SigningKey::generate(&mut UnwrapErr(SysRng));
            DataDirectory::initialize(path, cluster_id, node_id, &sealing_key, key.expose_seed())
        }
        result => result,
    }?;
    Ok(SigningKey::from_seed(directory.get_incarnation_seed()).get_public_key())
}

/// P10: like [`initialize_node`], but the new key determines the node ID, and `config.node_id` is unused.
///
/// The data directory must be blank, or have a derived ID, which is then returned with its key.
pub fn initialize_node_with_derived_id(config: &Config) -> Result<(NodeId, PublicKey), NodeError> {
    let (cluster, sealing_key) = load_inputs(config)?;
    let (path, cluster_id) = (&config.data_directory, cluster.verify_changes()?.get_cluster_id().0);
    let read_key = |node_id| {
        let seed = DataDirectory::read_incarnation_seed(path, cluster_id, node_id, &sealing_key)?;
        Ok((NodeId(node_id), SigningKey::from_seed(&seed).get_public_key()))
    };
    let existing = match read_key(config.node_id.0) {
        Err(StoreError::WrongNode { actual, .. }) => read_key(actual),
        result => result,
    };
    match existing {
        Ok((node_id, key)) if node_id == NodeId::derive_from_key(&key) => {
            return Ok((node_id, key));
        }
        Ok(_) | Err(StoreError::NotInitialized { .. }) => {}
        Err(error) => return Err(error.into()),
    }
    let key = SigningKey::generate(&mut UnwrapErr(SysRng));
    let node_id = NodeId::derive_from_key(&key.get_public_key());
    DataDirectory::initialize(path, cluster_id, node_id.0, &sealing_key, key.expose_seed())?;
    Ok((node_id, key.get_public_key()))
}

/// Opens the initialized data directory, and returns it with the cluster file.
pub(crate) fn open_directory(config: &Config) -> Result<(DataDirectory, StartFile), NodeError> {
    let (cluster, sealing_key) = load_inputs(config)?;
    let (cluster_id, node_id) = (cluster.get_cluster_id().0, config.node_id.0);
    let mut directory =
        DataDirectory::open(&config.data_directory, cluster_id, node_id, &sealing_key)?;
    if let Err(error) = directory.check_reseal_erasure() {
        tracing::warn!(%error, "cannot erase a file of a reseal, which another sealing key opens");
    }
    Ok((directory, cluster))
}

/// Also selects the arithmetic, because every use of a data directory starts here.
fn load_inputs(config: &Config) -> Result<(StartFile, SealingKey), NodeError> {
    if keymend_crypto::USES_STAND_IN_ARITHMETIC {
        return Err(NodeError::StandInArithmetic);
    }
    match config.arithmetic {
        Arithmetic::Auto => {}
        Arithmetic::Adx => keymend_crypto::exclude_vector_arithmetic(),
        Arithmetic::Library => keymend_crypto::select_library_arithmetic(),
    }
    Ok((StartFile::load(&config.cluster_file)?, config.load_sealing_key()?))
}

impl Config {
    /// Loads the sealing key, unless every copy of the data directory would contain it.
    pub fn load_sealing_key(&self) -> Result<SealingKey, NodeError> {
        if let SealingKeySource::File(path) = &self.sealing_key
            && let [Ok(file), Ok(directory)] = [path, &self.data_directory].map(fs::canonicalize)
            && file.starts_with(&directory)
        {
            return Err(NodeError::from_file(
                "sealing_key.file",
                path,
                "it is inside the data directory",
            ));
        }
        self.sealing_key.load_key()
    }
}

impl SealingKeySource {
    /// Reads the file or the credential, or runs the command.
    pub fn load_key(&self) -> Result<SealingKey, NodeError> {
        match self {
            Self::File(path) => read_key_file("sealing_key.file", path),
            Self::Credential(name) => {
                let directory = env::var_os("CREDENTIALS_DIRECTORY").ok_or_else(|| {
                    NodeError::SealingKey(format!(
                        "credential {} needs the variable CREDENTIALS_DIRECTORY, which \
                         systemd sets for a unit with LoadCredential= or LoadCredentialEncrypted=",
                        quote_value(name)
                    ))
                })?;
                read_key_file("sealing_key.credential", &Path::new(&directory).join(name))
            }
            Self::Command(command) => {
                run_key_command(command, KEY_COMMAND_TIMEOUT).map_err(|cause| {
                    NodeError::SealingKey(format!(
                        "command {:?}: {cause}",
                        describe_program(command)
                    ))
                })
            }
        }
    }
}

fn read_key_file(parameter: &'static str, path: &Path) -> Result<SealingKey, NodeError> {
    let text =
        fs::read_to_string(path).map_err(|cause| NodeError::from_file(parameter, path, cause))?;
    SealingKey::parse_hex(&Zeroizing::new(text))
        .map_err(|cause| NodeError::from_file(parameter, path, cause))
}

fn run_key_command(command: &[String], timeout: Duration) -> Result<SealingKey, Box<dyn Error>> {
    let (program, arguments) = command.split_first().ok_or("expected a program name")?;
    tracing::info!(
        program = describe_program(command),
        ?timeout,
        "waiting for sealing_key.command"
    );
    let child = Command::new(program)
        .args(arguments)
        .stdin(Stdio::null())
        .stdout(Stdio::piped())
        .spawn()?;
    let (process_id, (sender, receiver)) = (Pid::from_child(&child), mpsc::channel());
    thread::Builder::new().spawn(move || sender.send(child.wait_with_output()))?;
    let Ok(output) = receiver.recv_timeout(timeout) else {
        // In a process group of its own, the command could not prompt on the terminal.
        let _ = kill_process(process_id, Signal::KILL);
        return Err(format!("it exceeded its timeout of {timeout:?}").into());
    };
    let output = output?;
    let stdout = Zeroizing::new(output.stdout);
    if !output.status.success() {
        return Err(output.status.to_string().into());
    }
    Ok(SealingKey::parse_hex(str::from_utf8(&stdout)?)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn key_command_that_does_not_exit_fails_with_its_timeout() {
        let command = ["sleep", "100"].map(String::from);
        let error = run_key_command(&command, Duration::from_millis(50)).unwrap_err();
        assert_eq!(error.to_string(), "it exceeded its timeout of 50ms");
    }
}
