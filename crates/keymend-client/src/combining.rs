//! Combines the concurrent single signing calls of a busy client.
//!
//! Combined calls share one client signature, and those for one node share a packet. Each keeps its
//! own HTTP stream, deadline and hints, so no call waits for the result of another.
//! `journal/combined-requests.md` has the measurements.

use std::time::Duration;

use futures_util::FutureExt;
use keymend_types::NodeId;
use keymend_types::api::{AttemptHint, Item, Operation, Request, Response};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};

use crate::dispatch::{SentAttempt, build_first_hint};
use crate::endpoint::Reservation;
use crate::exchange::{decode_results, encode_requests};
use crate::routing::{Query, Route};
use crate::{Client, Result};

/// The longest wait for further calls, before the runtime rounds it up to its next millisecond.
const MAX_DELAY: Duration = Duration::from_millis(2);
/// A timer cannot wait for less.
const MIN_DELAY: Duration = Duration::from_millis(1);
/// The wait is at most the recent latency divided by this.
const LATENCY_DIVISOR: u32 = 5;
/// Keeps a proof within 7 hashes.
const MAX_CALL_COUNT: usize = 128;
/// Hashing and encoding a longer payload would delay the other calls.
const MAX_PAYLOAD_BYTES: usize = 4096;

/// A call that waits to be signed and sent.
pub(crate) struct WaitingCall {
    item: Item,
    started: Instant,
    timeout: Duration,
    reply: oneshot::Sender<(Request, SentAttempt)>,
}

impl Client {
    /// Returns the verified result of one call, which may be combined with others.
    pub(crate) async fn execute_item(&self, item: Item) -> Result<Response> {
        let started = Instant::now();
        let deadline = started + self.timeout;
        if let Some(delay) = self.find_combining_delay(&item, started)
            && let Ok((request, attempt)) = self.queue_call(item.clone(), started, delay).await
        {
            return self.dispatch_request(&request, Some(attempt), deadline).await;
        }
        self.dispatch_request(&self.sign_items(vec![item])?[0], None, deadline).await
    }

    /// Returns `None` unless even the best node for `item` has a request of this client in flight.
    fn find_combining_delay(&self, item: &Item, now: Instant) -> Option<Duration> {
        let Operation::Sign(arguments) = &item.operation else { return None };
        let delay = self.shared.pacing.lock().get_attempt_duration() / LATENCY_DIVISOR;
        let delay = delay.min(MAX_DELAY).min(self.timeout / LATENCY_DIVISOR);
        if delay < MIN_DELAY || arguments.payload.as_bytes().len() > MAX_PAYLOAD_BYTES {
            return None;
        }
        let (view, seed) = (self.shared.cluster.get_view(), arguments.key_id.get_seed());
        let route =
            self.select_route(&view, Query { seed: Some(seed), ..Query::default() }, now)?;
        (route.endpoint.count_in_flight() > 0).then_some(delay)
    }

    /// The result is an error if the call was not sent. The caller then sends it alone.
    fn queue_call(
        &self,
        item: Item,
        started: Instant,
        delay: Duration,
    ) -> oneshot::Receiver<(Request, SentAttempt)> {
        let (reply, result) = oneshot::channel();
        let mut queue = self.shared.call_queue.lock();
        // The task owns the receiver, so the queue also closes if its runtime shuts down.
        queue.take_if(|sender| sender.is_closed());
        let sender = queue.get_or_insert_with(|| {
            let (client, (sender, mut receiver)) =
                (self.clone(), tokio::sync::mpsc::unbounded_channel());
            tokio::spawn(async move {
                sleep(delay).await;
                *client.shared.call_queue.lock() = None;
                let mut calls = Vec::new();
                while receiver.recv_many(&mut calls, MAX_CALL_COUNT).await > 0 {
                    // T4: one signature has one expiry, which must not outlast any call's own.
                    while let Some(&WaitingCall { timeout, .. }) = calls.first() {
                        let group = calls.extract_if(.., |call| call.timeout == timeout);
                        let open_calls = group.filter(|call| !call.reply.is_closed()).collect();
                        client.with_timeout(timeout).send_calls(open_calls);
                    }
                }
            });
            sender
        });
        drop(sender.send(WaitingCall { item, started, timeout: self.timeout, reply }));
        result
    }

    /// Signs `calls` together, starts their first attempts, and passes each attempt to its caller.
    fn send_calls(&self, calls: Vec<WaitingCall>) {
        let items = calls.iter().map(|call| call.item.clone()).collect();
        let Ok(requests) = self.sign_items(items) else { return };
        let (view, now) = (self.shared.cluster.get_view(), Instant::now());
        let mut used_nodes = Vec::<NodeId>::new();
        let mut attempts = Vec::with_capacity(calls.len());
        for (call, request) in calls.into_iter().zip(requests) {
            let seed = request.get_placement_seed();
            let query = Query { seed, used_nodes: &used_nodes, ..Query::default() };
            let Some(Route { endpoint, .. }) = self.select_route(&view, query, now) else {
                continue;
            };
            if !used_nodes.contains(&endpoint.node_id) {
                used_nodes.push(endpoint.node_id);
            }
            let hint = AttemptHint {
                age_ms: (now - call.started).as_millis() as u32,
                is_combined: true,
                ..build_first_hint(now, self.compute_attempt_deadline(call.started, now))
            };
            let message = encode_requests(std::slice::from_ref(&request), &hint);
            attempts.push((Reservation::new(endpoint), message, request, call));
        }
        attempts.sort_by_key(|(node, ..)| node.0.node_id);
        for (node, message, request, WaitingCall { started, reply, .. }) in attempts {
            let (endpoint, requests) = (node.0.clone(), [request.clone()]);
            let mut result = async move {
                decode_results(&requests, &endpoint.send_request(message).await?)?.swap_remove(0)
            }
            .boxed();
            // The first poll queues the stream, so the connection writes a node's streams together.
            if let Some(failure) = (&mut result).now_or_never() {
                result = std::future::ready(failure).boxed();
            }
            let attempt = SentAttempt { node, started, result, is_combined: true, upload: None };
            drop(reply.send((request, attempt)));
        }
    }
}
