//! `keymend cluster preflight`.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime};

use anyhow::{Result, bail, ensure};
use futures_util::{StreamExt, stream};
use keymend_admin::cluster_status::ClusterStatus;
use keymend_client::Client;
use keymend_crypto::HOLDER_COUNT;
use keymend_protocol::api::NodeStatus;
use keymend_protocol::cluster::{ClusterState, Layout, count_placeable};

use super::peer_addresses::check_peer_addresses;
use crate::commands::checklist::Checklist;
use crate::context::Context;
use crate::output::format_list;

/// ECDSA takes 2 round trips between nodes and one to the client, which must fit in 300 ms.
const MAX_ROUND_TRIP: Duration = Duration::from_millis(100);
/// Nodes compare the expiry of each request with their own clock.
const MAX_CLOCK_SKEW: Duration = Duration::from_secs(2);
/// The clocks that are read at once. More would widen the uncertainty of each reading.
const CONCURRENCY: usize = 16;

/// Checks a running cluster from this machine.
pub async fn check_cluster(context: &Context) -> Result<()> {
    let client = context.create_anonymous_client()?;
    let cluster_status = ClusterStatus::fetch_status(&client).await;
    let state = client.get_cluster_state();
    let mut checklist = Checklist::default();
    checklist.add_check("API addresses", check_reachability(&cluster_status));
    if !cluster_status.statuses.is_empty() {
        checklist.add_check("readiness", check_readiness(&cluster_status));
        checklist.add_check("cluster state", check_state(&cluster_status, &state));
        let node_ids = cluster_status.statuses.keys().copied();
        check_peer_addresses(&mut checklist, &state, node_ids).await;
        checklist.add_check("peer links", check_links(&cluster_status));
        checklist.add_check("round trips", check_round_trips(&cluster_status));
        checklist.add_check("clocks", check_clocks(&cluster_status, &client).await);
    }
    if let Some(layout) = state.get_newest_layout() {
        check_zones(&mut checklist, layout.get_layout());
    }
    checklist.finish(context.output)
}

/// A new key needs 5 reachable holders in any one cell.
fn check_zones(checklist: &mut Checklist, layout: &Layout) {
    let is_needed = |lost: &&str| {
        layout.cells.iter().all(|cell| {
            let zones = cell.members.iter().map(|member| member.zone.as_str());
            count_placeable(zones.filter(|zone| zone != lost)) < HOLDER_COUNT
        })
    };
    let members = layout.cells.iter().flat_map(|cell| &cell.members);
    let zones: BTreeSet<_> = members.map(|member| member.zone.as_str()).collect();
    let needed: Vec<_> =
        zones.into_iter().filter(is_needed).map(|zone| format!("{zone:?}")).collect();
    if needed.is_empty() {
        return checklist.add_check("zones", Ok("keys can be created without any one zone".into()));
    }
    let detail = format!(
        "the loss of any of the zones {} stops key creation; use at least 4 zones and 7 nodes",
        format_list(needed)
    );
    checklist.add_warning("zones", detail);
}

fn check_reachability(cluster_status: &ClusterStatus) -> Result<String> {
    if let Some((node_id, error)) = cluster_status.errors.first_key_value() {
        bail!(
            "nodes {} do not answer; node {node_id}: {error}",
            format_list(cluster_status.errors.keys())
        );
    }
    ensure!(!cluster_status.statuses.is_empty(), "the cluster has no nodes");
    Ok(format!("all {} nodes answer with their approved keys", cluster_status.statuses.len()))
}

fn check_readiness(cluster_status: &ClusterStatus) -> Result<String> {
    let unready =
        cluster_status.statuses.values().filter(|status| !status.is_ready_with_all_peers());
    let describe_node = |status: &NodeStatus| {
        let reason = status.describe_unreadiness().or_else(|| status.describe_problems());
        format!(
            "node {} ({})",
            status.node_id,
            reason.as_deref().unwrap_or("not set up with a peer")
        )
    };
    let unready: Vec<_> = unready.map(describe_node).collect();
    ensure!(unready.is_empty(), "not ready: {}", format_list(unready));
    Ok(format!("{} nodes can sign in every scheme", cluster_status.statuses.len()))
}

fn check_state(cluster_status: &ClusterStatus, state: &ClusterState) -> Result<String> {
    let outdated = cluster_status
        .statuses
        .values()
        .filter(|status| status.stored_state_digest != state.get_digest());
    let outdated: Vec<_> = outdated.map(|status| status.node_id).collect();
    ensure!(
        outdated.is_empty(),
        "nodes {} lack changes; run `keymend cluster sync`",
        format_list(outdated)
    );
    Ok(format!(
        "{} nodes have stored the state {}",
        cluster_status.statuses.len(),
        state.get_digest()
    ))
}

fn check_links(cluster_status: &ClusterStatus) -> Result<String> {
    let links = || {
        cluster_status
            .statuses
            .values()
            .flat_map(|status| status.peers.iter().map(move |peer| (status.node_id, peer)))
    };
    let silent = links().filter(|(_, peer)| !peer.is_responsive);
    let silent: Vec<_> =
        silent.map(|(node_id, peer)| format!("{node_id} from {}", peer.node_id)).collect();
    ensure!(silent.is_empty(), "nodes receive nothing from a peer: {}", format_list(silent));
    Ok(format!("all {} pairs of cell peers exchange messages", links().count() / 2))
}

fn check_round_trips(cluster_status: &ClusterStatus) -> Result<String> {
    let samples = cluster_status.statuses.values().flat_map(|status| {
        status.peers.iter().filter_map(|peer| {
            Some((Duration::from_micros(peer.round_trip_us?), status.node_id, peer.node_id))
        })
    });
    let Some((longest, node_id, peer)) = samples.max() else {
        bail!("no node has measured a round trip yet")
    };
    let detail = format!("the longest is {longest:.1?}, between nodes {node_id} and {peer}");
    ensure!(longest <= MAX_ROUND_TRIP, "{detail}, above {MAX_ROUND_TRIP:?}");
    Ok(detail)
}

async fn check_clocks(cluster_status: &ClusterStatus, client: &Client) -> Result<String> {
    // The node read its clock between the two local readings and rounded it down to a second, so
    // this is a lower bound of the skew.
    let measure_skew = async |node_id| {
        let earliest = SystemTime::now() - Duration::from_secs(1);
        let node_time = client.get_node_time(node_id).await?;
        let behind = earliest.duration_since(node_time).unwrap_or_default();
        let ahead = node_time.duration_since(SystemTime::now()).unwrap_or_default();
        anyhow::Ok((behind.max(ahead), node_id))
    };
    let results: Vec<_> = stream::iter(cluster_status.statuses.keys().copied())
        .map(measure_skew)
        .buffer_unordered(CONCURRENCY)
        .collect()
        .await;
    let skews = results.into_iter().collect::<Result<Vec<_>>>()?;
    let skewed = skews.iter().filter(|(skew, _)| *skew > MAX_CLOCK_SKEW);
    let skewed: Vec<_> =
        skewed.map(|(skew, node_id)| format!("node {node_id} by {skew:.0?}")).collect();
    ensure!(skewed.is_empty(), "clocks differ from this machine's: {}", format_list(skewed));
    Ok(format!("{} clocks agree with this machine's to about {MAX_CLOCK_SKEW:?}", skews.len()))
}
