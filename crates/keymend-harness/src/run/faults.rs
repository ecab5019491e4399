//! Starts each fault at its time, or at its point of a recovery.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use super::RunContext;
use super::layout::change_layout;
use super::node_driver::NodeDriver;
use crate::check::Rule;
use crate::events::EventKind;
use crate::scenario::{Action, Fault, Scenario};
use keymend_protocol::NodeId;

/// How long a `when_recovered` fault may still fire after the load and the timed faults have ended.
const TRIGGER_TIMEOUT: Duration = Duration::from_secs(30);

/// The tasks that execute a scenario's faults.
///
/// Each node has a queue, so its faults run in order and never delay those of other nodes. Layout
/// changes share one more queue.
pub struct Injector {
    timed: Mutex<JoinSet<()>>,
    triggered: Mutex<JoinSet<()>>,
    workers: Mutex<JoinSet<()>>,
}

/// A fault in a queue. The worker drops the sender when the fault is done.
type QueuedFault = (Fault, mpsc::Sender<()>);

struct Dispatcher {
    context: Arc<RunContext>,
    node_queues: HashMap<NodeId, mpsc::UnboundedSender<QueuedFault>>,
    layout_queue: mpsc::UnboundedSender<QueuedFault>,
}

impl Injector {
    /// Schedules the faults of `scenario`.
    pub fn start(context: &Arc<RunContext>, scenario: &Scenario) -> Self {
        let mut workers = JoinSet::new();
        let mut node_queues = HashMap::new();
        for node in scenario
            .faults
            .iter()
            .flat_map(|fault| fault.nodes.iter().copied())
            .collect::<BTreeSet<_>>()
        {
            let has_trigger = scenario
                .faults
                .iter()
                .any(|fault| fault.when_recovered.is_some_and(|trigger| trigger.node == node));
            let kill = scenario.list_unthrottled_kills().find(|trigger| trigger.node == node);
            let kill_fraction = kill.map(|trigger| trigger.fraction);
            let mut driver = NodeDriver::new(context.clone(), node, has_trigger, kill_fraction);
            let execute = async move |fault: Fault| driver.execute_fault(&fault).await;
            let (sender, receiver) = mpsc::unbounded_channel();
            workers.spawn(serve_queue(context.clone(), receiver, execute));
            node_queues.insert(node, sender);
        }
        let (layout_queue, receiver) = mpsc::unbounded_channel();
        let layout_context = context.clone();
        workers.spawn(serve_queue(context.clone(), receiver, async move |fault: Fault| {
            change_layout(&layout_context, &fault).await
        }));
        let dispatcher =
            Arc::new(Dispatcher { context: context.clone(), node_queues, layout_queue });

        // The sort is stable, so faults with the same time or trigger keep the order of the file.
        let mut faults = scenario.faults.clone();
        let get_order = |fault: &Fault| {
            fault
                .when_recovered
                .map_or((None, fault.at_s), |trigger| (Some(trigger.node), Some(trigger.fraction)))
        };
        faults.sort_by(|left, right| {
            get_order(left).partial_cmp(&get_order(right)).expect("validation rejects NaN")
        });
        let (mut timed, mut triggered) = (JoinSet::new(), JoinSet::new());
        for sequence in faults.chunk_by(|left, right| get_order(left).0 == get_order(right).0) {
            let tasks = if sequence[0].at_s.is_some() { &mut timed } else { &mut triggered };
            tasks.spawn(dispatcher.clone().run_sequence(sequence.to_vec()));
        }
        Self { timed: timed.into(), triggered: triggered.into(), workers: workers.into() }
    }

    /// Waits until every fault is done, except triggers that do not fire.
    pub async fn wait_until_finished(&self) {
        let [timed, triggered] =
            [&self.timed, &self.triggered].map(|tasks| std::mem::take(&mut *tasks.lock()));
        timed.join_all().await;
        // The checker reports a trigger that never fired.
        let _ = tokio::time::timeout(TRIGGER_TIMEOUT, triggered.join_all()).await;
    }

    /// Ends the queues and the monitors.
    pub async fn stop_tasks(self) {
        let mut workers = std::mem::take(&mut *self.workers.lock());
        workers.shutdown().await;
    }
}

/// Executes the faults from `receiver`, and then keeps `execute` and its monitor alive.
async fn serve_queue(
    context: Arc<RunContext>,
    mut receiver: mpsc::UnboundedReceiver<QueuedFault>,
    mut execute: impl AsyncFnMut(Fault) -> anyhow::Result<()>,
) {
    while let Some((fault, _done)) = receiver.recv().await {
        let subject = format!(
            "{} of nodes {:?}",
            fault.action,
            fault.nodes.iter().map(|node| node.0).collect::<Vec<_>>()
        );
        if let Err(error) = execute(fault).await {
            context.record_violation(Rule::RunFailed, format_args!("{subject}: {error:#}"));
        }
    }
    std::future::pending().await
}

impl Dispatcher {
    async fn run_sequence(self: Arc<Self>, faults: Vec<Fault>) {
        let (done, mut all_done) = mpsc::channel(1);
        for fault in faults {
            if let Some(at_s) = fault.at_s {
                self.context.clock.sleep_until(at_s).await;
            } else if let Some(trigger) = fault.when_recovered {
                let is_reached = |progress: &HashMap<NodeId, f64>| {
                    progress
                        .get(&trigger.node)
                        .is_some_and(|fraction| *fraction >= trigger.fraction)
                };
                self.context
                    .progress
                    .subscribe()
                    .wait_for(is_reached)
                    .await
                    .expect("the context owns the sender");
            }
            self.dispatch_fault(fault, &done);
        }
        drop(done);
        all_done.recv().await;
    }

    fn dispatch_fault(&self, fault: Fault, done: &mpsc::Sender<()>) {
        let queues = match fault.action {
            Action::Partition | Action::Heal => return self.change_network(&fault),
            Action::AddNodes | Action::Drain | Action::CompeteLayouts => vec![&self.layout_queue],
            _ => fault.nodes.iter().map(|node| &self.node_queues[node]).collect(),
        };
        for queue in queues {
            queue.send((fault.clone(), done.clone())).expect("the workers outlive the sequences");
        }
    }

    fn change_network(&self, fault: &Fault) {
        let context = &self.context;
        let is_partition = fault.action == Action::Partition;
        let mut nodes = if fault.nodes.is_empty() {
            context.cluster.get_node_ids()
        } else {
            fault.nodes.clone()
        };
        nodes.retain(|node| is_partition || context.get_condition(*node).is_partitioned);
        for node in &nodes {
            context.record_fault(*node, fault);
            context.record_event(
                *node,
                if is_partition { EventKind::Partitioned } else { EventKind::Healed },
            );
            context.update_condition(*node, |condition| condition.is_partitioned = is_partition);
        }
        if is_partition {
            context.proxy.partition_nodes(&nodes)
        } else {
            context.proxy.heal_nodes(&nodes)
        }
    }
}
