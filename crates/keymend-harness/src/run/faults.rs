//! Starts each fault at its time, or at its point of a recovery.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use super::RunContext;
use super::client_changes::EnrolledClients;
use super::degradation::Degradations;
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
/// Each node has a queue, so its faults run in order and never delay those of other nodes. Operator
/// changes share one more queue.
pub struct Injector {
    dispatcher: Arc<Dispatcher>,
    timed: Mutex<JoinSet<()>>,
    triggered: Mutex<JoinSet<()>>,
    workers: Mutex<JoinSet<()>>,
}

/// A fault in a queue. The worker drops the sender when the fault is done.
type QueuedFault = (Fault, mpsc::Sender<()>);

struct Dispatcher {
    context: Arc<RunContext>,
    degradations: Degradations,
    node_queues: HashMap<NodeId, mpsc::UnboundedSender<QueuedFault>>,
    operator_queue: mpsc::UnboundedSender<QueuedFault>,
}

impl Injector {
    /// Schedules the faults of `scenario`.
    pub fn start(
        context: &Arc<RunContext>,
        scenario: &Scenario,
        degradations: Degradations,
    ) -> Self {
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
        let (operator_queue, receiver) = mpsc::unbounded_channel();
        let (operator_context, mut clients) = (context.clone(), EnrolledClients::default());
        workers.spawn(serve_queue(context.clone(), receiver, async move |fault: Fault| {
            if fault.action.is_client_change() {
                clients.change_client(&operator_context, fault.action).await
            } else {
                change_layout(&operator_context, &fault).await
            }
        }));
        let dispatcher = Arc::new(Dispatcher {
            context: context.clone(),
            degradations,
            node_queues,
            operator_queue,
        });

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
        Self {
            dispatcher,
            timed: timed.into(),
            triggered: triggered.into(),
            workers: workers.into(),
        }
    }

    /// Waits until every fault is done, except triggers that do not fire. Then it heals the degraded
    /// nodes, which must converge like the others.
    pub async fn wait_until_finished(&self) {
        let [timed, triggered] =
            [&self.timed, &self.triggered].map(|tasks| std::mem::take(&mut *tasks.lock()));
        timed.join_all().await;
        // The checker reports a trigger that never fired.
        let _ = tokio::time::timeout(TRIGGER_TIMEOUT, triggered.join_all()).await;
        let mut nodes = self.dispatcher.context.cluster.get_node_ids();
        nodes.retain(|node| self.dispatcher.degradations.is_degraded(*node));
        if !nodes.is_empty() {
            self.dispatcher.change_conditions(&Fault::new(Action::Heal, nodes));
        }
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
        report_failure(&context, &fault, execute(fault.clone()).await);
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
            action if action.is_degradation() => return self.change_conditions(&fault),
            Action::Partition | Action::Heal => return self.change_conditions(&fault),
            action if action.is_client_change() => vec![&self.operator_queue],
            Action::AddNodes | Action::Drain | Action::CompeteLayouts => vec![&self.operator_queue],
            _ => fault.nodes.iter().map(|node| &self.node_queues[node]).collect(),
        };
        for queue in queues {
            queue.send((fault.clone(), done.clone())).expect("the workers outlive the sequences");
        }
    }

    /// Executes a partition, a degradation or a `heal` at once.
    fn change_conditions(&self, fault: &Fault) {
        let result = match fault.action {
            Action::Partition => {
                self.partition_nodes(fault);
                Ok(())
            }
            Action::Heal => self.heal_nodes(fault),
            _ => {
                fault.nodes.iter().try_for_each(|node| self.degradations.degrade_node(*node, fault))
            }
        };
        report_failure(&self.context, fault, result);
    }

    fn partition_nodes(&self, fault: &Fault) {
        for node in fault.nodes.iter().copied() {
            self.context.record_fault(node, fault);
            self.context.record_event(node, EventKind::Partitioned);
            self.context.update_condition(node, |condition| condition.is_partitioned = true);
        }
        self.context.proxy.partition_nodes(&fault.nodes);
    }

    fn heal_nodes(&self, fault: &Fault) -> anyhow::Result<()> {
        let context = &self.context;
        let mut nodes = context.cluster.get_node_ids();
        nodes.retain(|node| {
            (fault.nodes.is_empty() || fault.nodes.contains(node))
                && (context.get_condition(*node).is_partitioned
                    || self.degradations.is_degraded(*node))
        });
        context.proxy.heal_nodes(&nodes);
        nodes.into_iter().try_for_each(|node| {
            context.record_fault(node, fault);
            context.record_event(node, EventKind::Healed);
            context.update_condition(node, |condition| condition.is_partitioned = false);
            self.degradations.heal_node(node)
        })
    }
}

fn report_failure(context: &RunContext, fault: &Fault, result: anyhow::Result<()>) {
    if let Err(error) = result {
        let nodes: Vec<_> = fault.nodes.iter().map(|node| node.0).collect();
        let message = format_args!("{} of nodes {nodes:?}: {error:#}", fault.action);
        context.record_violation(Rule::RunFailed, message);
    }
}
