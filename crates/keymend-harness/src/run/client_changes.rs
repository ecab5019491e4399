//! Executes the operator changes that enroll or revoke a client.

use anyhow::{Context, Result, ensure};
use keymend_crypto::identity::{PublicKey, SigningKey};
use keymend_protocol::cluster::{Grant, Permission};

use super::RunContext;
use crate::events::ClientChange;
use crate::scenario::Action;

/// The clients that `enroll_client` has added and `revoke_client` has not yet revoked. They send nothing.
#[derive(Default)]
pub struct EnrolledClients(Vec<PublicKey>);

impl EnrolledClients {
    /// Enrolls a new client, or revokes the newest one, and waits for the nodes' answers.
    pub async fn change_client(&mut self, context: &RunContext, action: Action) -> Result<()> {
        let (public_key, grants) = if action == Action::EnrollClient {
            let public_key = SigningKey::generate(&mut rand::rng()).get_public_key();
            self.0.push(public_key);
            let grants = Permission::ALL.map(|permission| Grant { namespace: None, permission });
            (public_key, grants.into())
        } else {
            (self.0.pop().context("no client of enroll_client remains")?, Vec::new())
        };
        let at_ms = context.clock.read_ms();
        let name = format!("enrolled-at-{at_ms:.0}-ms");
        let record = context.cluster.get_cluster_state().propose_client(public_key, name, grants);
        let change = context.cluster.sign_records(vec![record]).await?;
        context.update_client();
        let failed = context.cluster.submit_change(change).await?.failed;
        let node_count = context.cluster.get_node_ids().len();
        ensure!(failed.len() < node_count, "no node stored the change: {failed:?}");
        let duration_ms = context.clock.read_ms() - at_ms;
        context.record_client_change(ClientChange { at_ms, action, duration_ms });
        Ok(())
    }
}
