//! `keymend gateway`.

use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context as _, Result, ensure};
use clap::Args;
use keymend_gateway::{AccessKey, Gateway};
use keymend_protocol::Namespace;
use rustix::process::{DumpableBehavior, set_dumpable_behavior};
use serde_json::json;
use tokio::net::TcpSocket;
use zeroize::Zeroizing;

use super::key::DEFAULT_NAMESPACE;
use crate::context::Context;

/// Callers open one connection per concurrent request, so a stall causes a burst of connections.
const BACKLOG: u32 = 4096;

#[derive(Debug, Args)]
pub struct Arguments {
    /// The AWS_ACCESS_KEY_ID of callers
    #[arg(long, value_name = "ID")]
    access_key_id: String,
    /// Holds the AWS_SECRET_ACCESS_KEY of callers: at least 32 random characters
    #[arg(long, value_name = "FILE")]
    secret_file: PathBuf,
    /// The namespace of the keys that the gateway creates, lists and uses
    #[arg(long, default_value = DEFAULT_NAMESPACE)]
    namespace: Namespace,
    /// Serves plain HTTP; port 0 selects a free port
    #[arg(long, default_value = "127.0.0.1:4599", value_name = "IP:PORT")]
    listen: SocketAddr,
    /// Allow a --listen address that is not loopback, on a network that authenticates traffic
    #[arg(long)]
    allow_remote: bool,
}

impl Arguments {
    /// Serves until SIGINT or SIGTERM. Callers retry the requests that these signals interrupt.
    pub fn run(self, context: &Context) -> Result<()> {
        context.run_server(self.serve_requests(context))
    }

    async fn serve_requests(self, context: &Context) -> Result<()> {
        let Self { access_key_id, secret_file, namespace, listen, allow_remote } = self;
        ensure!(
            listen.ip().is_loopback() || allow_remote,
            "--listen {listen} is not a loopback address. Responses are not authenticated, so the \
             network could replace a public key; pass --allow-remote only if it is trusted"
        );
        // A core dump would contain the client key.
        set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
        let secret = fs::read_to_string(&secret_file).map(Zeroizing::new);
        let secret = secret.context("cannot read the file that --secret-file names")?;
        let access_key = AccessKey::new(&access_key_id, &secret)
            .with_context(|| format!("--access-key-id or --secret-file {secret_file:?}"))?;
        let client = context.create_client()?;

        let socket = if listen.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        let listener = socket.bind(listen).and_then(|()| socket.listen(BACKLOG));
        let listener = listener.with_context(|| format!("--listen {listen}"))?;
        let warming_client = client.clone();
        tokio::spawn(async move { warming_client.connect_all().await });

        let url = format!("http://{}", listener.local_addr()?);
        context.output.print_result(
            &json!({ "endpoint_url": url, "namespace": namespace }),
            format_args!("Serving namespace {namespace} at {url}"),
        )?;
        let gateway = Gateway::new(client, namespace, access_key);
        match gateway.serve_connections(listener).await {}
    }
}
