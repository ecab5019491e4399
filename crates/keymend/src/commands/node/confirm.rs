//! `keymend node confirm`.

use anyhow::{Result, ensure};
use clap::Args;
use keymend_admin::cluster_status::get_live_node;
use keymend_protocol::NodeId;
use keymend_protocol::cluster::{Record, StateConfirmation};

use crate::approval::ApprovalArguments;
use crate::context::Context;
use crate::failure::Failure;
use crate::parsers::parse_node_id;

#[derive(Debug, Args)]
pub struct Arguments {
    /// The nodes [default: every reachable node that is merging]
    #[arg(value_parser = parse_node_id)]
    node_ids: Vec<NodeId>,
    #[command(flatten)]
    approval: ApprovalArguments,
}

impl Arguments {
    /// T3: confirms the merged state of the cluster file and the reachable nodes.
    pub async fn run(self, context: &Context) -> Result<()> {
        let session = self.approval.open_session(context).await?;
        let refuse = |message: String| anyhow::Error::new(Failure::Refused(message));
        let cluster_status = session.get_cluster_status().ok_or_else(|| {
            refuse("a confirmation names running processes, so it cannot be --offline".into())
        })?;
        let state = session.get_state();
        let find_startup =
            |node_id: &NodeId| cluster_status.statuses.get(node_id)?.startup.as_ref();
        let mut node_ids = self.node_ids;
        if node_ids.is_empty() {
            node_ids.extend(cluster_status.statuses.keys().filter(|id| find_startup(id).is_some()));
        }
        ensure!(!node_ids.is_empty(), Failure::Refused("no reachable node is merging".into()));
        let mut records = Vec::new();
        for &node_id in &node_ids {
            get_live_node(&state, node_id)?;
            let startup = find_startup(&node_id).ok_or_else(|| {
                refuse(format!("node_id {node_id} is unreachable or not merging"))
            })?;
            let (boot_id, state_digest) = (startup.boot_id, state.get_digest());
            records.push(Record::ConfirmState(StateConfirmation {
                node_id,
                boot_id,
                state_digest,
            }));
        }
        // A process recognizes the confirmed state only if it has had exactly that state.
        if !self.approval.dry_run {
            session.deliver_to_nodes(&node_ids).await?;
        }
        self.approval.apply_change(context, &session, session.build_change(records)).await
    }
}
