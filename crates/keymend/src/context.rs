//! The options that all commands share, and the connections that result from them.

use std::path::PathBuf;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use clap::Args;
use keymend_admin::cluster_status::ClusterStatus;
use keymend_admin::text::format_list;
use keymend_admin::{Session, SessionOptions, describe_locked_entries};
use keymend_api::{ClusterFile, read_key_file};
use keymend_client::{Client, ClientOptions};
use keymend_crypto::identity::SigningKey;
use keymend_http::StopToken;
use keymend_node::LogQueue;
use keymend_protocol::cluster::ClusterState;
use keymend_testbed::{CLIENT_KEY_FILE_NAME, CLUSTER_FILE_NAME};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

use crate::failure::{Failure, exit_as_interrupted};
use crate::interruption::watch_signals;
use crate::output::Output;
use crate::parsers::parse_duration;

/// The global options.
#[derive(Debug, Args)]
pub struct Context {
    /// The cluster file
    #[arg(long, global = true, env = "KEYMEND_CLUSTER", default_value = CLUSTER_FILE_NAME, value_name = "FILE")]
    pub cluster: PathBuf,
    /// The client's private key [default: client.key beside the cluster file]
    #[arg(
        long,
        global = true,
        env = "KEYMEND_CLIENT_KEY",
        hide_env_values = true,
        value_name = "FILE"
    )]
    client_key: Option<PathBuf>,
    /// The timeout of each request, retries included
    #[arg(long, global = true, default_value = "10s", value_parser = parse_duration, value_name = "DURATION")]
    timeout: Duration,
    /// A node that takes longer to report its status counts as unreachable
    #[arg(long, global = true, default_value = "3s", value_parser = parse_duration, value_name = "DURATION")]
    status_timeout: Duration,
    #[command(flatten)]
    pub output: Output,
    /// The command's first client, which updates the cluster file when the command ends.
    #[arg(skip)]
    client: OnceLock<Client>,
}

impl Context {
    /// Reads and verifies the cluster file.
    pub fn load_state(&self) -> Result<ClusterState> {
        ClusterFile::load_state(&self.cluster).context("--cluster or KEYMEND_CLUSTER")
    }

    /// Reads the client's private key.
    pub fn load_client_key(&self) -> Result<SigningKey> {
        read_key_file(self.get_client_key_path()).context("--client-key")
    }

    fn get_client_key_path(&self) -> PathBuf {
        let default = || self.cluster.with_file_name(CLIENT_KEY_FILE_NAME);
        self.client_key.clone().unwrap_or_else(default)
    }

    /// Merges the state of the reachable nodes, unless `is_offline`.
    pub async fn open_session(&self, is_offline: bool) -> Result<Session> {
        self.open_session_with(self.create_anonymous_client()?, is_offline).await
    }

    /// Opens a session whose client never writes the cluster file, and so restores no discarded change.
    pub async fn open_discarding_session(&self) -> Result<Session> {
        let client = Client::new(self.load_state()?, None, self.get_client_options());
        self.open_session_with(client, false).await
    }

    async fn open_session_with(&self, client: Client, is_offline: bool) -> Result<Session> {
        let (output, key_path) = (self.output, self.get_client_key_path());
        let options = SessionOptions {
            is_offline,
            cluster_file: Some(self.cluster.clone()),
            client_options: self.get_client_options(),
            load_inspection_key: Arc::new(move || {
                let key = read_key_file(&key_path).context("--client-key");
                key.map_err(|error| format!("{error:#}"))
            }),
            handle_note: Arc::new(move |note| output.print_note(note)),
            ..SessionOptions::default()
        };
        let mut session = Session::open(client, options).await?;
        // Only the commands that have this option look for waiting hosts.
        session.overrides.skip_host_check = true;
        Ok(session)
    }

    /// Returns the SDK's options.
    pub fn get_client_options(&self) -> ClientOptions {
        ClientOptions {
            timeout: self.timeout,
            status_timeout: self.status_timeout,
            ..ClientOptions::default()
        }
    }

    /// Returns a client that signs its requests.
    pub fn create_client(&self) -> Result<Client> {
        Ok(self.create_client_with(
            self.load_state()?,
            Some(self.load_client_key()?),
            self.get_client_options(),
        ))
    }

    /// Returns a client without a key, which can read status and exchange cluster state.
    pub fn create_anonymous_client(&self) -> Result<Client> {
        Ok(self.create_client_with(self.load_state()?, None, self.get_client_options()))
    }

    /// Calls `print_list` with the merged state of the reachable nodes, which includes what they
    /// still enforce of omitted changes (T6). Fails afterwards if that state may lack changes, or
    /// lacks some of the cluster file.
    pub async fn list_from_state(
        &self,
        print_list: impl FnOnce(&ClusterState) -> Result<()>,
    ) -> Result<()> {
        let client = self.create_anonymous_client()?;
        let cluster_status = ClusterStatus::fetch_status(&client).await;
        let ClusterStatus { statuses, downloads, .. } = &cluster_status;
        downloads.check_usable(statuses.len())?;
        if statuses.is_empty() {
            self.output
                .print_note("No node is reachable; this list comes from the cluster file alone.");
        }
        let state = client.get_cluster_state();
        let undelivered = cluster_status.list_undelivered_changes(&state);
        print_list(
            &downloads.add_omissions(&cluster_status.build_node_state(&state, &undelivered)),
        )?;
        let locked_entries = cluster_status.list_locked_entries(&state);
        if !locked_entries.is_empty() {
            self.output.print_note(describe_locked_entries(&locked_entries));
        }
        cluster_status.check_state_complete(&state)?;
        let digests = undelivered.iter().filter(|digest| state.get_changes().contains_key(digest));
        let digests: Vec<_> = digests.collect();
        ensure!(
            digests.is_empty(),
            Failure::Incomplete(format!(
                "this list lacks the changes {} of the cluster file, which are NOT IN FORCE on the \
                 nodes; run `keymend cluster sync --operator-key FILE`",
                format_list(digests)
            ))
        );
        Ok(())
    }

    /// Returns a client that keeps the cluster file current (T6).
    pub fn create_client_with(
        &self,
        state: ClusterState,
        key: Option<SigningKey>,
        options: ClientOptions,
    ) -> Client {
        let options = ClientOptions { cluster_file: Some(self.cluster.clone()), ..options };
        let client = Client::new(state, key, options);
        self.client.get_or_init(|| client.clone());
        client
    }

    /// Runs `future` on a new runtime. SIGINT and SIGTERM drop it, so that its destructors run.
    pub fn run_until_interrupted<T>(&self, future: impl Future<Output = Result<T>>) -> Result<T> {
        self.run_until_signal(exit_as_interrupted, async |stop| {
            tokio::select! {
                biased;
                () = stop.cancelled() => Err(Failure::Interrupted.into()),
                result = future => result,
            }
        })
    }

    /// Like [`Self::run_until_interrupted`], for a server, whose regular end is a signal.
    pub fn run_server(&self, future: impl Future<Output = Result<()>>) -> Result<()> {
        self.run_graceful_server(async |stop| {
            stop.run_until_cancelled(future).await.unwrap_or(Ok(()))
        })
    }

    /// Like [`Self::run_server`], but a signal only cancels the token, and `serve` has 5 s to return.
    pub fn run_graceful_server(
        &self,
        serve: impl AsyncFnOnce(StopToken) -> Result<()>,
    ) -> Result<()> {
        self.run_until_signal(|| std::process::exit(0), serve)
    }

    fn run_until_signal<T>(
        &self,
        exit_process: fn() -> !,
        run: impl AsyncFnOnce(StopToken) -> Result<T>,
    ) -> Result<T> {
        // A connection to each of 1,000 nodes exceeds the usual soft limit of 1,024 descriptors.
        let limit = getrlimit(Resource::Nofile);
        let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
        let log_queue = LogQueue::start_thread(std::io::stderr())?;
        let writer = log_queue.clone();
        let log =
            tracing_subscriber::fmt::layer().with_ansi(false).with_writer(move || writer.clone());
        let filter = Targets::new().with_target("keymend_client", LevelFilter::WARN);
        let _ = tracing_subscriber::registry().with(log).with(filter).try_init();
        let interruption = watch_signals(exit_process)?;
        let result = tokio::runtime::Runtime::new()?.block_on(async {
            let stop = StopToken::new();
            let guard = stop.clone().drop_guard();
            tokio::spawn(async move { drop((interruption.await, guard)) });
            let result = run(stop).await;
            if let Some(client) = self.client.get() {
                client.flush_cluster_file().await;
            }
            result
        });
        log_queue.wait_until_written();
        result
    }
}
