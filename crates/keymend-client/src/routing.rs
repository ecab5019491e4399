//! Which node gets an attempt (S5).

use std::sync::Arc;
use std::time::Duration;

use keymend_crypto::{HOLDER_COUNT, THRESHOLD};
use keymend_types::cluster::has_quorum;
use keymend_types::decision::{CallTime, Plan, select_plan};
use keymend_types::delegation::ROUND_TRIP_COUNT;
use keymend_types::{NodeId, Seed};
use rand::RngExt;
use tokio::time::Instant;

use crate::Client;
use crate::cluster::View;
use crate::endpoint::{Endpoint, Prediction, Reachability};

/// Routing treats one item in flight like this much response time.
const ITEM_LOAD: Duration = Duration::from_millis(1);
/// What a further packet adds. It is less than [`RESPONSE_TIME_STEP`].
const PACKET_LOAD: Duration = Duration::from_millis(8);
/// Routing ignores differences in response time below this.
pub(crate) const RESPONSE_TIME_STEP: Duration = Duration::from_millis(10);

/// The time between two dials that no request waits for.
const BACKGROUND_DIAL_INTERVAL: Duration = Duration::from_millis(500);

/// What limits the choice of a node.
#[derive(Clone, Copy, Default)]
pub(crate) struct Query<'a> {
    /// Without it, any node serves the request.
    pub(crate) seed: Option<Seed>,
    /// The time since the call began.
    pub(crate) age: Duration,
    /// These are never selected.
    pub(crate) tried: &'a [NodeId],
    /// A packet is being built for each of these, so they are preferred at a similar load.
    pub(crate) used_nodes: &'a [NodeId],
    /// Whether only a responsive holder that has warmed up is of use.
    pub(crate) needs_holder: bool,
    /// Whether no holder that is warming up is of use beside 3 others, even if those are `tried`.
    pub(crate) needs_warm_holder: bool,
    /// Whether the `tried` nodes have failed or are late, possibly with their whole zones.
    pub(crate) avoids_tried_zones: bool,
}

/// A selected node.
pub(crate) struct Route {
    pub(crate) endpoint: Arc<Endpoint>,
    /// The duration of an attempt there, if the node is as near to the signers as any other holder.
    pub(crate) duration: Duration,
    /// The time by which the node answers later than usual.
    pub(crate) delay: Duration,
}

impl View {
    pub(crate) fn get_zone(&self, node_id: NodeId) -> Option<&str> {
        Some(self.state.get_nodes().get(&node_id)?.zone.as_ref())
    }
}

impl Client {
    /// Returns the best responsive holder, from the newest layout if possible; otherwise any
    /// responsive node, which forwards; otherwise a holder that may have returned.
    pub(crate) fn select_route(&self, view: &View, query: Query, now: Instant) -> Option<Route> {
        let unconnected = self.postpone_new_holders(view, query, now);
        let usual_duration = self.shared.pacing.lock().get_attempt_duration();
        let time = CallTime { age: query.age, latency_target: self.latency_target };
        let (mut unresponsive_holder, mut needs_holder) = (None, query.needs_holder);
        for (placement, seed) in view.state.get_active_layouts().zip(query.seed.iter().cycle()) {
            let holders = placement.select_holders(*seed).map(|node_id| {
                let endpoint = view.endpoints.get(&node_id)?;
                Some((endpoint, endpoint.predict_response(now), self.get_rng().random::<f32>()))
            });
            let holders = holders.iter().flatten();
            // A holder that is warming up answers probes promptly, but forwards to the others.
            let fastest = (holders.clone())
                .map(|(_, prediction, _)| (!prediction.is_serving(), prediction.response_time));
            let (_, fastest) = fastest.min().unwrap_or_default();
            let get_excess =
                |prediction: &Prediction| prediction.response_time.saturating_sub(fastest);
            let warm_holders = holders.clone().filter(|(_, prediction, _)| {
                prediction.reachability != Reachability::Unreachable && !prediction.is_warming_up
            });
            let has_warm_quorum = query.needs_warm_holder && warm_holders.count() >= THRESHOLD;
            needs_holder |= has_warm_quorum;
            let is_in_tried_zone = |endpoint: &Endpoint| {
                let zone = view.get_zone(endpoint.node_id);
                query.tried.iter().any(|node_id| view.get_zone(*node_id) == zone)
            };
            let has_other_zone = query.avoids_tried_zones
                && holders.clone().any(|(endpoint, prediction, _)| {
                    prediction.is_serving()
                        && usual_duration + get_excess(prediction) < time.get_remaining()
                        && !unconnected.contains(&endpoint.node_id)
                        && !is_in_tried_zone(endpoint)
                });
            let plans = holders.filter(|(endpoint, prediction, _)| {
                let is_useless = (needs_holder && prediction.is_warming_up)
                    || (has_other_zone && is_in_tried_zone(endpoint));
                !is_useless
                    && !query.tried.contains(&endpoint.node_id)
                    && !unconnected.contains(&endpoint.node_id)
            });
            let plans = plans.map(|(endpoint, prediction, random)| {
                let excess = get_excess(prediction);
                let mut plan = build_plan(prediction, usual_duration, excess);
                // The random term spreads a hot key over its holders.
                plan.load += ITEM_LOAD.mul_f32(*random)
                    + PACKET_LOAD * (!query.used_nodes.contains(&endpoint.node_id)).into();
                ((*endpoint, prediction, excess), plan)
            });
            for ((endpoint, prediction, excess), _) in plans.clone() {
                // A node that gets no requests yields no samples.
                if excess >= RESPONSE_TIME_STEP && prediction.is_outdated {
                    endpoint.request_probe();
                }
            }
            let Some(((endpoint, prediction, excess), _)) = select_plan(time, plans) else {
                continue;
            };
            // The limit lets a request reach a silent node at last.
            let duration = usual_duration + excess.min(self.latency_target);
            let route =
                Route { endpoint: endpoint.clone(), duration, delay: prediction.get_delay() };
            let is_briefly_silent = prediction.reachability == Reachability::Silent
                && prediction.response_time * ROUND_TRIP_COUNT < self.latency_target;
            if prediction.reachability == Reachability::Responsive || is_briefly_silent {
                return Some(route);
            }
            unresponsive_holder = unresponsive_holder.or(Some(route));
        }
        if needs_holder {
            return unresponsive_holder.filter(|_| !query.needs_holder);
        }
        // The holders, and 2 other nodes in case only this client cannot reach the holders.
        let may_forward = query.tried.len() < HOLDER_COUNT + 2;
        (may_forward.then(|| self.select_any_route(view, query.tried)).flatten())
            .or(unresponsive_holder)
    }

    /// Returns the holders to which this client has never connected, if keys are moving and another
    /// holder can serve or forward the request. It then dials one at a time, so that the clients of a
    /// growing cluster do not all wait for handshakes with all new nodes at once.
    fn postpone_new_holders(&self, view: &View, query: Query, now: Instant) -> Vec<NodeId> {
        let layouts = || view.state.get_active_layouts();
        let Some(seed) = query.seed.filter(|_| layouts().nth(1).is_some()) else {
            return Vec::new();
        };
        let (mut unconnected, mut has_alternative) = (Vec::new(), false);
        for node_id in layouts().flat_map(|placement| placement.select_holders(seed)) {
            let Some(endpoint) = view.endpoints.get(&node_id) else { continue };
            let prediction = endpoint.predict_response(now);
            unconnected.extend((!prediction.has_answered).then_some(node_id));
            has_alternative |= prediction.has_answered
                && prediction.reachability != Reachability::Unreachable
                && !query.tried.contains(&node_id);
        }
        unconnected.retain(|_| has_alternative);
        let mut next_dial_at = self.shared.cluster.next_dial_at.lock();
        if let Some(node_id) = unconnected.first().filter(|_| *next_dial_at <= Some(now)) {
            *next_dial_at = Some(now + BACKGROUND_DIAL_INTERVAL);
            view.endpoints[node_id].request_probe();
        }
        unconnected
    }

    /// Probes each holder of the key of `seed` that has not answered within `max_age`.
    pub(crate) fn probe_holders(&self, seed: Seed, max_age: Duration) {
        let view = self.shared.cluster.get_view();
        let query = Query { seed: Some(seed), ..Query::default() };
        let unconnected = self.postpone_new_holders(&view, query, Instant::now());
        let layouts = view.state.get_active_layouts();
        let holders = layouts.flat_map(|placement| placement.select_holders(seed));
        for node_id in holders.filter(|node_id| !unconnected.contains(node_id)) {
            view.endpoints.get(&node_id).map(|endpoint| endpoint.check_response(max_age));
        }
    }

    /// Returns whether the key of `seed` has 3 holders outside `excluded` that show no fault.
    /// Otherwise every coordinator needs one of `excluded` as a signer.
    pub(crate) fn has_other_quorum(&self, seed: Seed, excluded: &[NodeId], now: Instant) -> bool {
        let view = self.shared.cluster.get_view();
        view.state.get_active_layouts().any(|placement| {
            let holders = placement.select_holders(seed);
            let predict =
                |node_id: &NodeId| Some(view.endpoints.get(node_id)?.predict_response(now));
            let fastest = holders.iter().filter_map(predict).map(|node| node.response_time).min();
            let max_time = fastest.unwrap_or_default() + self.latency_target / ROUND_TRIP_COUNT;
            has_quorum(&holders, |node_id| {
                predict(node_id).filter(|_| !excluded.contains(node_id)).is_some_and(|node| {
                    let is_avoided = node.is_warming_up || node.is_penalized;
                    node.reachability == Reachability::Responsive
                        && node.response_time < max_time
                        && !is_avoided
                })
            })
        })
    }

    /// Returns whether the key of `seed` has 3 holders that are not known to be unreachable.
    pub(crate) fn has_reachable_quorum(&self, seed: Seed) -> bool {
        let view = self.shared.cluster.get_view();
        let is_reachable = |node_id: &NodeId| {
            let endpoint = view.endpoints.get(node_id);
            endpoint.is_some_and(|node| node.get_reachability() != Reachability::Unreachable)
        };
        let mut layouts = view.state.get_active_layouts();
        layouts.any(|placement| has_quorum(&placement.select_holders(seed), is_reachable))
    }

    /// Returns a random responsive node outside `tried`.
    pub(crate) fn select_any_route(&self, view: &View, tried: &[NodeId]) -> Option<Route> {
        let endpoint = view.shuffle_endpoints().into_iter().find(|endpoint| {
            !tried.contains(&endpoint.node_id)
                && endpoint.get_reachability() == Reachability::Responsive
        })?;
        let delay = endpoint.predict_response(Instant::now()).get_delay();
        Some(Route { endpoint, duration: self.shared.pacing.lock().get_attempt_duration(), delay })
    }
}

/// `excess` is the time by which the node answers later than the key's fastest holder.
fn build_plan(prediction: &Prediction, usual_duration: Duration, excess: Duration) -> Plan {
    let step_count = excess.div_duration_f32(RESPONSE_TIME_STEP) as u32;
    Plan {
        duration: match prediction.reachability {
            Reachability::Unreachable => Duration::MAX,
            _ => usual_duration + excess * ROUND_TRIP_COUNT,
        },
        cost: 2 * u32::from(prediction.is_warming_up) + u32::from(prediction.is_penalized),
        load: RESPONSE_TIME_STEP * step_count + ITEM_LOAD * prediction.in_flight_count,
    }
}
