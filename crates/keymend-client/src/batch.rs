//! Batches: one client signature, and one HTTP request for each group of items with a common holder.
//!
//! Every item carries its Merkle proof, so it can be hedged or retried alone, and a signer checks the
//! client's signature once per batch however the batch is split.

use std::pin::pin;
use std::sync::Arc;

use futures_util::future::join_all;
use futures_util::{FutureExt, StreamExt, stream};
use keymend_types::api::{Item, Operation, Request, Response};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::cluster::View;
use crate::dispatch::{SentAttempt, build_first_hint};
use crate::endpoint::{Endpoint, Reservation};
use crate::exchange::{decode_results, encode_requests};
use crate::routing::Query;
use crate::task::unwrap_output;
use crate::{Client, Error, Result};

/// The items under one signature and one deadline.
pub(crate) const CHUNK_SIZE: usize = 256;
/// Bounds the items that one call keeps in flight, so that a large batch is no overload.
const CONCURRENT_CHUNK_COUNT: usize = 4;
/// A larger group would concentrate a hot key on one coordinator.
const MAX_GROUP_SIZE: usize = 32;
/// Keeps a request far below the body size limit.
const MAX_GROUP_PAYLOAD_BYTES: usize = 1 << 20;

/// Items that go to one node in one HTTP request.
struct Group {
    endpoint: Arc<Endpoint>,
    /// Each item's index in the batch, and its share of the node's load.
    members: Vec<(usize, Reservation)>,
    payload_bytes: usize,
}

/// Applies `run_chunk` to each chunk of `inputs`, a few at a time, and concatenates the results.
pub(crate) async fn map_chunks<I, T, F: Future<Output = Vec<T>>>(
    inputs: impl IntoIterator<Item = I>,
    run_chunk: impl FnMut(Vec<I>) -> F,
) -> Vec<T> {
    let chunks = stream::iter(inputs).chunks(CHUNK_SIZE);
    chunks.map(run_chunk).buffered(CONCURRENT_CHUNK_COUNT).concat().await
}

impl Client {
    /// Returns the verified result of each of `items`, which have the same kind of operation.
    pub(crate) async fn execute_items(
        &self,
        items: Vec<Item>,
        deadline: Instant,
    ) -> Vec<Result<Response>> {
        let item_count = items.len();
        match self.sign_items(items) {
            Ok(requests) => self.execute_requests(requests.into(), deadline).await,
            Err(error) => vec![Err(error); item_count],
        }
    }

    /// Returns the verified result of each of `requests`, which belong to one signed batch.
    pub(crate) async fn execute_requests(
        &self,
        requests: Arc<[Request]>,
        deadline: Instant,
    ) -> Vec<Result<Response>> {
        if let [request] = &*requests {
            return vec![self.dispatch_request(request, None, deadline).await];
        }
        // Each group is a task, so that its signatures are verified in parallel with the others.
        let (groups, unrouted) = build_groups(self, &self.shared.cluster.get_view(), &requests);
        let mut tasks = JoinSet::new();
        for group in groups {
            tasks.spawn(self.clone().execute_group(requests.clone(), group, deadline));
        }
        let dispatch_alone = async |index: usize| {
            (index, self.dispatch_request(&requests[index], None, deadline).await)
        };
        let mut results = join_all(unrouted.into_iter().map(dispatch_alone)).await;
        while let Some(joined) = tasks.join_next().await {
            results.extend(unwrap_output(joined).await);
        }
        results.sort_unstable_by_key(|(index, _)| *index);
        results.into_iter().map(|(_, result)| result).collect()
    }

    async fn execute_group(
        self,
        requests: Arc<[Request]>,
        Group { endpoint, members, .. }: Group,
        deadline: Instant,
    ) -> Vec<(usize, Result<Response>)> {
        let grouped: Vec<_> = members.iter().map(|(index, _)| requests[*index].clone()).collect();
        let (senders, receivers): (Vec<_>, Vec<_>) =
            members.iter().map(|_| oneshot::channel()).unzip();
        let (started, upload) = (Instant::now(), self.register_upload(&grouped));
        let send_body = async {
            if let Some(upload) = &upload {
                self.check_upload_target(upload, &endpoint, &grouped[0], &[]).await?;
            }
            let message = encode_requests(&grouped, &build_first_hint(started, deadline));
            endpoint.send_upload(message, upload.as_deref()).await
        };
        let send_group = async {
            let results = send_body
                .await
                .and_then(|response| decode_results(&grouped, &response))
                .unwrap_or_else(|error| vec![Err(error); grouped.len()]);
            // An item that a hedge has finished no longer listens.
            senders.into_iter().zip(results).for_each(|(sender, result)| drop(sender.send(result)));
        };
        let mut send_group = pin!(send_group.fuse());
        tokio::select! {
            biased;
            () = &mut send_group => {}
            () = self.watch_attempt(&endpoint, &grouped[0], deadline) => {}
        }
        let (client, requests, node_id) = (&self, &requests, endpoint.node_id);
        let dispatches = members.into_iter().zip(receivers).map(|((index, node), receiver)| {
            let result = receiver.map(move |sent| sent.unwrap_or(Err(Error::Unreachable(node_id))));
            let (result, upload) = (result.boxed(), upload.clone());
            let attempt = Some(SentAttempt { node, started, result, is_combined: false, upload });
            client
                .dispatch_request(&requests[index], attempt, deadline)
                .map(move |result| (index, result))
        });
        let dispatches = join_all(dispatches.collect::<Vec<_>>());
        tokio::select! {
            biased;
            never = send_group.then(|()| std::future::pending()) => never,
            results = dispatches => results,
        }
    }
}

/// Adds each item to a group at one of its holders, or else starts one at its best holder.
/// Also returns the items for which no node is known.
fn build_groups(client: &Client, view: &View, requests: &[Request]) -> (Vec<Group>, Vec<usize>) {
    let now = Instant::now();
    let (mut groups, mut unrouted) = (Vec::<Group>::new(), Vec::new());
    for (index, request) in requests.iter().enumerate() {
        let seed = request.get_placement_seed();
        let placement = view.state.get_newest_layout().zip(seed);
        let holders = placement.map(|(placement, seed)| placement.select_holders(seed));
        let can_join = |group: &Group| {
            group.members.len() < MAX_GROUP_SIZE
                && group.payload_bytes < MAX_GROUP_PAYLOAD_BYTES
                && holders.is_some_and(|holders| holders.contains(&group.endpoint.node_id))
        };
        let group_index = groups.iter().position(can_join).or_else(|| {
            let endpoint =
                client.select_route(view, Query { seed, ..Query::default() }, now)?.endpoint;
            groups.push(Group { endpoint, members: Vec::new(), payload_bytes: 0 });
            Some(groups.len() - 1)
        });
        let Some(group) = group_index.map(|group_index| &mut groups[group_index]) else {
            unrouted.push(index);
            continue;
        };
        group.members.push((index, Reservation::new(group.endpoint.clone())));
        if let Operation::Sign(arguments) = &request.item.operation {
            group.payload_bytes += arguments.payload.as_bytes().len();
        }
    }
    (groups, unrouted)
}
