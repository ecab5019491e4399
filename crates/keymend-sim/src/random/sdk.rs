//! The real SDK as the client of a seed. Its Tokio runtime follows the cluster's virtual time.

use std::time::Duration;

use keymend_client::{Client, Error, Key};
use keymend_crypto::USES_STAND_IN_ARITHMETIC;
use keymend_protocol::KeyId;
use keymend_protocol::api::Operation;
use keymend_sim_network::Link;
use rand::RngExt;
use tokio::runtime::{Builder, Runtime};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::profile::{Activity, choose};
use super::workload::MAX_KEY_COUNT;
use super::{Simulation, note};
use crate::check::{CheckResult, SdkCall, SdkOutcome, SdkOutput, require};
use crate::{ApiServers, create_sign_arguments};

/// The seeds from this one on send most requests through the SDK. They need real curves.
pub const FIRST_SDK_SEED: u64 = 3_000_000_000_000;

/// The intervals at which the SDK and the nodes exchange data, with and without an open call.
const BUSY_INTERVAL: Duration = Duration::from_millis(2);
const IDLE_INTERVAL: Duration = Duration::from_millis(50);
const SDK_PROBABILITY: f64 = 0.8;

pub(super) struct Sdk {
    /// It learns each change of the cluster state from the nodes.
    client: Client,
    servers: ApiServers,
    calls: JoinSet<SdkOutcome>,
    /// The runtime's instant at the cluster's time `started_at`.
    start_instant: Instant,
    started_at: Duration,
    pub(super) next_exchange_at: Duration,
    /// The keys for which a call has returned a signature.
    signed_keys: Vec<KeyId>,
    runtime: Runtime,
}

impl Simulation {
    pub(super) fn start_sdk(&mut self) {
        // TLS proves a real Ed25519 key, which differs from the stand-in's incarnation key.
        if USES_STAND_IN_ARITHMETIC {
            panic!("seeds from {FIRST_SDK_SEED} on need a build without stand-in-arithmetic");
        }
        use Activity::*;
        self.profile.weights.extend([(Read, 1), (List, 1), (Create, 1)]);
        self.profile.weights.push((ImpairClientLinks, choose(&mut self.rng, &[0, 1, 3])));
        let runtime = Builder::new_current_thread().enable_time().start_paused(true).build();
        let runtime = runtime.expect("a runtime without I/O starts");
        let guard = runtime.enter();
        let servers = ApiServers::new(&self.cluster, self.rng.random());
        let (client, start_instant) = (servers.create_client(&self.cluster), Instant::now());
        drop(guard);
        let started_at = self.cluster.get_time();
        self.sdk = Some(Sdk {
            client,
            servers,
            calls: JoinSet::new(),
            start_instant,
            started_at,
            next_exchange_at: started_at,
            signed_keys: Vec::new(),
            runtime,
        });
    }

    /// Starts `activity` as a call of the SDK, in most cases in which it can. Returns whether it did.
    pub(super) fn start_sdk_activity(&mut self, activity: Activity) -> bool {
        if self.sdk.is_none() || !self.rng.random_bool(SDK_PROBABILITY) {
            return false;
        }
        let (key_id, scheme) = (self.draw_key(), choose(&mut self.rng, &self.profile.schemes));
        let call = match activity {
            Activity::Sign => self.create_sign_call(key_id),
            Activity::Read => SdkCall::Read(key_id),
            Activity::Refresh => SdkCall::Refresh(key_id),
            Activity::List => SdkCall::List,
            Activity::Create if self.checker.keys.len() < MAX_KEY_COUNT => SdkCall::Create(scheme),
            _ => return false,
        };
        self.start_sdk_call(call);
        true
    }

    fn create_sign_call(&mut self, key_id: KeyId) -> SdkCall {
        let key = self.checker.keys[&key_id].confirmed.as_ref().expect("the key is confirmed");
        let arguments = create_sign_arguments(key, self.rng.random());
        SdkCall::Sign(keymend_protocol::RequestId(self.rng.random()), arguments)
    }

    fn start_sdk_call(&mut self, call: SdkCall) {
        note!(self, "the SDK starts {:.140}", format!("{call:?}"));
        let (protected_keys, now) = (self.list_protected_keys(), self.cluster.get_time());
        let Some(sdk) = &mut self.sdk else { return };
        let (client, start_instant) = (sdk.client.clone(), sdk.convert_time(now));
        let task = async move {
            sleep_until(start_instant).await;
            let result = execute_call(&client, &call).await;
            let duration = start_instant.elapsed();
            SdkOutcome { call, protected_keys, started_at: now, duration, result }
        };
        sdk.calls.spawn_on(task, sdk.runtime.handle());
        sdk.next_exchange_at = sdk.next_exchange_at.min(now + BUSY_INTERVAL);
    }

    /// Runs the SDK up to the cluster's time, passes on its requests, and checks the ended calls.
    pub(super) fn exchange_sdk_data(&mut self) -> CheckResult {
        let Some(sdk) = &mut self.sdk else { return Ok(()) };
        let now = self.cluster.get_time();
        let deadline = sdk.convert_time(now);
        sdk.runtime.block_on(async { sleep_until(deadline).await });
        let _guard = sdk.runtime.enter();
        let lying_nodes = self.interceptor.borrow().byzantine_nodes.nodes;
        for sent in sdk.servers.serve_calls_with_lies(&mut self.cluster, lying_nodes) {
            let (handle, node_id, operation) =
                (sent.handle, sent.node_id, &sent.request.item.operation);
            note!(
                self,
                "the SDK sends {handle:?} to node {node_id}: {:.100}",
                format!("{operation:?}")
            );
            // The result of the whole scan is checked instead of its pages.
            if !matches!(operation, Operation::ListKeys { .. }) {
                self.checker.record_request(handle, sent.request, node_id);
            }
        }
        while let Some(joined) = sdk.calls.try_join_next() {
            let outcome =
                joined.unwrap_or_else(|error| panic!("a call of the SDK failed: {error}"));
            let error = outcome.result.as_ref().err();
            note!(self, "the SDK's call of {:?} ends with the error {error:?}", outcome.started_at);
            self.checker.check_sdk_outcome(&self.cluster, &outcome, sdk.client.get_timeout())?;
            if let (SdkCall::Sign(_, arguments), None) = (&outcome.call, error) {
                sdk.signed_keys.push(arguments.key_id);
            }
        }
        sdk.next_exchange_at =
            now + if sdk.calls.is_empty() { IDLE_INTERVAL } else { BUSY_INTERVAL };
        Ok(())
    }

    /// Delays, drops or cuts the traffic between the SDK and some nodes for `duration`.
    pub(super) fn impair_client_links(&mut self, duration: Duration) {
        let slow = Link { delay: Duration::from_millis(150), ..Link::LOCAL };
        let lossy = Link { loss_probability: 0.05, ..Link::LOCAL };
        let (node_ids, link) =
            (self.draw_nodes(0.4), choose(&mut self.rng, &[slow, lossy, Link::CUT]));
        note!(self, "give the SDK {link:?} to nodes {node_ids:?} for {duration:?}");
        if let Some(sdk) = &self.sdk {
            node_ids.iter().for_each(|node_id| sdk.servers.set_client_link(node_id, link));
        }
        self.schedule(duration, Self::restore_client_links);
    }

    pub(super) fn restore_client_links(&mut self) {
        if let Some(sdk) = &self.sdk {
            for node_id in self.cluster.list_nodes() {
                sdk.servers.set_client_link(node_id, Link::LOCAL);
            }
        }
    }

    /// P4: the SDK finds the 3 live, honest holders of a key within `timeout`.
    pub(super) fn check_sdk_signing(&mut self, key_id: KeyId, timeout: Duration) -> CheckResult {
        let Some(sdk) = &mut self.sdk else { return Ok(()) };
        sdk.signed_keys.clear();
        self.wait_until(timeout, |simulation| {
            let signers = simulation.checker.find_signing_quorum(&simulation.cluster, key_id);
            let (Some(signers), Some(sdk)) = (signers, &simulation.sdk) else { return Ok(()) };
            let has_signed = sdk.signed_keys.contains(&key_id);
            if !has_signed && sdk.calls.is_empty() {
                let call = simulation.create_sign_call(key_id);
                simulation.start_sdk_call(call);
            }
            require!(
                has_signed,
                "P4",
                "the SDK does not sign with key_id {key_id} although nodes {signers:?} hold it"
            );
            Ok(())
        })
    }

    /// S6: waits until every call has ended.
    pub(super) fn finish_sdk_calls(&mut self, timeout: Duration) -> CheckResult {
        if self.sdk.is_none() {
            return Ok(());
        }
        self.wait_until(timeout, |simulation| {
            let call_count = simulation.sdk.as_ref().map_or(0, |sdk| sdk.calls.len());
            require!(call_count == 0, "S6", "{call_count} calls of the SDK do not end");
            Ok(())
        })
    }
}

impl Sdk {
    fn convert_time(&self, time: Duration) -> Instant {
        self.start_instant + (time - self.started_at)
    }
}

async fn execute_call(client: &Client, call: &SdkCall) -> Result<SdkOutput, Error> {
    let namespace = "default".parse().expect("the namespace is valid");
    Ok(match call {
        SdkCall::Sign(request_id, arguments) => {
            SdkOutput::Signature(client.sign_with_id(*request_id, arguments.clone()).await?.into())
        }
        SdkCall::Read(key_id) => SdkOutput::Key(client.get_key(*key_id).await?.into()),
        SdkCall::Refresh(key_id) => SdkOutput::Key(client.refresh_key(*key_id).await?.into()),
        SdkCall::Create(scheme) => {
            SdkOutput::Key(client.create_key(namespace, *scheme).await?.into())
        }
        SdkCall::List => SdkOutput::Listing(list_keys(client).await?),
    })
}

async fn list_keys(client: &Client) -> Result<Vec<Key>, Error> {
    let (mut scan, mut keys) = (client.scan_keys(None)?, Vec::new());
    while let Some(page) = scan.fetch_page().await? {
        keys.extend(page);
    }
    Ok(keys)
}
