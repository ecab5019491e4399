//! T8: a change that fences a node must leave each of its keys 3 shares, unless it says otherwise.
//!
//! A removal needs no check here: it is refused until L4 shows that the node holds no key.

use anyhow::Result;
use keymend_protocol::NodeId;
use keymend_protocol::api::Requirement;
use keymend_protocol::cluster::{Change, ClusterState, Record};

use super::Session;
use crate::failure::Failure;
use crate::output::format_list;
use crate::risk::{Risk, assess_risk};

/// Asks the live nodes which keys `change` would leave with fewer than 3 shares. If there are any,
/// or the answer is unknown, `change` must accept that for each node that it fences.
pub(super) async fn check_fencing(session: &Session<'_>, change: &Change) -> Result<()> {
    let Change::Records { records, .. } = change else { return Ok(()) };
    let node_ids = list_fenced_nodes(records, &session.get_state());
    if node_ids.is_empty() {
        return Ok(());
    }
    let node_list = format_list(&node_ids);
    let consequence = match assess_fencing(session, &node_ids).await? {
        Risk::Keys(key_ids) if key_ids.is_empty() => return Ok(()),
        Risk::Keys(key_ids) => format!(
            "fencing node {node_list} leaves {} keys with fewer than 3 shares on live nodes: {}",
            key_ids.len(),
            format_list(&key_ids)
        ),
        Risk::Unknown(reason) => {
            format!("fencing node {node_list} may leave keys with fewer than 3 shares; {reason}")
        }
    };
    if node_ids.iter().all(|node_id| records.contains(&Record::AcceptKeyLoss(*node_id))) {
        session.context.output.print_note(format_args!("warning: {consequence}"));
        return Ok(());
    }
    let message = format!(
        "{consequence}. First start every node whose disk or backup is readable, and let recoveries \
         complete. If that is impossible, use `keymend node approve --accept-key-loss`, and keep \
         the old disks for `keymend node salvage`"
    );
    Err(Failure::Refused(message).into())
}

/// Returns the nodes that can hold keys and whose current incarnation `records` replace.
fn list_fenced_nodes(records: &[Record], state: &ClusterState) -> Vec<NodeId> {
    let find_fenced_node = |record: &Record| {
        let Record::Incarnation(incarnation) = record else { return None };
        let (current, _) = state.get_current_incarnation(incarnation.node_id)?;
        let mut layouts = state.get_active_layouts();
        let can_hold_keys = layouts.any(|layout| layout.find_cell(current.node_id).is_some());
        (can_hold_keys && current.public_key != incarnation.public_key).then_some(current.node_id)
    };
    records.iter().filter_map(find_fenced_node).collect()
}

async fn assess_fencing(session: &Session<'_>, node_ids: &[NodeId]) -> Result<Risk> {
    let Some(survey) = &session.survey else {
        return Ok(Risk::Unknown("--offline cannot ask the nodes".into()));
    };
    // The replacement of up to 2 lost nodes needs no inspection, and so no client key.
    let (context, state) = (session.context, (*session.get_state()).clone());
    let (key, key_error) = match context.load_client_key() {
        Ok(key) => (Some(key), None),
        Err(error) => (None, Some(error)),
    };
    let client = context.create_client_with(state, key, context.get_client_options());
    Ok(match (assess_risk(&client, survey, node_ids, Requirement::Share).await?, key_error) {
        (Risk::Unknown(_), Some(error)) => Risk::Unknown(format!(
            "listing them needs a client key with the permission inspect ({error:#})"
        )),
        (risk, _) => risk,
    })
}
