//! One seed of the random simulation: faults, then a degraded cluster, then a healed one.

mod abandonment;
mod byzantine;
mod catalog;
mod commit;
mod disk_loss;
mod fault;
mod idle;
mod import;
mod interceptor;
mod layout;
mod limits;
mod listing;
mod mistake;
mod phase;
mod profile;
mod retirement;
mod rushing;
mod sdk;
mod slow_peer;
mod trace;
mod workload;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::time::Duration;

use keymend_protocol::NodeId;
use keymend_protocol::api::Request;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub use import::FIRST_IMPORT_SEED;
pub use profile::FIRST_ECDSA_SEED;
pub use sdk::FIRST_SDK_SEED;
pub use trace::TraceLevel;

use crate::check::{CheckResult, Checker, require};
use crate::cluster::Observation;
use crate::node_set::NodeSet;
use crate::{Cluster, Coverage, Disk, MachineId, Violation};

/// P6: a seed that handles more events is in a livelock.
const MAX_EVENT_COUNT: u64 = 3_000_000;

/// Writes a line to the trace of `$simulation`.
macro_rules! note {
    ($simulation:expr, $($line:tt)+) => {
        $simulation.trace.write_line($simulation.cluster.get_time(), format_args!($($line)+))
    };
}
use note;

/// The result of one seed.
#[derive(Debug, Default)]
pub struct SeedReport {
    /// The seed.
    pub seed: u64,
    /// The first failed check.
    pub violation: Option<Violation>,
    /// The rare states that it reached.
    pub coverage: Coverage,
    /// The events that it handled.
    pub event_count: u64,
    /// The virtual time that it covered.
    pub virtual_time: Duration,
    /// Equal for two runs of one seed on the same code and arithmetic.
    pub trace_hash: u64,
    /// One line per event, as far as the [`TraceLevel`] requests.
    pub trace: String,
}

/// Runs one seed. A panic in a node is a violation too.
pub fn run_seed(seed: u64, level: TraceLevel) -> SeedReport {
    let mut simulation = None;
    let run = || simulation.insert(Simulation::new(seed, level)).run_phases();
    let violation = catch_unwind(AssertUnwindSafe(run)).map_or_else(
        |payload| {
            let text = payload.downcast_ref::<&str>().map(ToString::to_string);
            let description =
                payload.downcast_ref::<String>().cloned().or(text).unwrap_or_default();
            Some(Violation { rule: "panic", description })
        },
        Result::err,
    );
    let Some(Simulation { cluster, checker, trace, event_count, .. }) = simulation else {
        return SeedReport { seed, violation, ..SeedReport::default() };
    };
    SeedReport {
        seed,
        violation,
        coverage: checker.coverage,
        event_count,
        virtual_time: cluster.get_time(),
        trace_hash: trace.compute_hash(cluster.get_transcript()),
        trace: trace.text,
    }
}

type Task = Box<dyn FnOnce(&mut Simulation)>;

struct Simulation {
    rng: ChaCha8Rng,
    profile: profile::Profile,
    cluster: Cluster,
    checker: Checker,
    interceptor: Rc<RefCell<interceptor::Interceptor>>,
    trace: trace::Trace,
    /// What the generator does later, by time and by ID.
    scheduled_tasks: BTreeMap<(Duration, u64), Task>,
    id_count: u64,
    observations: Vec<(MachineId, Observation)>,
    event_count: u64,
    /// Whether the generator still starts faults.
    is_faulty: bool,
    has_imports: bool,
    loss_count: usize,
    backups: BTreeMap<NodeId, Disk>,
    /// The nodes that have ever lost a disk or a record.
    damaged_nodes: NodeSet,
    /// The nodes that never return.
    dead_nodes: NodeSet,
    /// The creations and refreshes so far.
    dealing_requests: Vec<Request>,
    listing: Option<listing::Listing>,
    proposals: mistake::Proposals,
    commits: commit::Commits,
    statuses: retirement::Statuses,
    sdk: Option<sdk::Sdk>,
}

impl Simulation {
    fn new(seed: u64, level: TraceLevel) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut profile = profile::Profile::generate(&mut rng);
        profile.options.has_log = !(profile.options.seed >> 16).is_multiple_of(4);
        if seed >= FIRST_ECDSA_SEED {
            profile.focus_on_ecdsa();
        }
        let mut simulation = Self::from_profile(profile, rng, level);
        simulation.has_imports = seed >= FIRST_IMPORT_SEED;
        if seed >= FIRST_SDK_SEED {
            simulation.start_sdk();
        }
        simulation
    }

    fn from_profile(profile: profile::Profile, mut rng: ChaCha8Rng, level: TraceLevel) -> Self {
        let mut cluster = Cluster::start(profile.options.clone());
        let byzantine_nodes =
            byzantine::ByzantineNodes::new(NodeSet::default(), ChaCha8Rng::from_rng(&mut rng));
        let interceptor = Rc::new(RefCell::new(interceptor::Interceptor {
            filters: BTreeMap::new(),
            trigger: None,
            triggered_by: None,
            rushing_dealer: None,
            byzantine_nodes,
        }));
        let hook = interceptor.clone();
        cluster.set_frame_hook(move |sender, recipient, frame| {
            hook.borrow_mut().intercept_frame(sender, recipient, frame)
        });
        cluster.start_recording();
        Self {
            rng,
            profile,
            cluster,
            checker: Checker::default(),
            interceptor,
            trace: trace::Trace::new(level),
            scheduled_tasks: BTreeMap::new(),
            id_count: 0,
            observations: Vec::new(),
            event_count: 0,
            is_faulty: false,
            has_imports: false,
            loss_count: 0,
            backups: BTreeMap::new(),
            damaged_nodes: NodeSet::default(),
            dead_nodes: NodeSet::default(),
            dealing_requests: Vec::new(),
            listing: None,
            proposals: mistake::Proposals::default(),
            commits: commit::Commits::default(),
            statuses: retirement::Statuses::new(),
            sdk: None,
        }
    }

    /// Runs the cluster and the scheduled tasks for `duration`, with the checks after every event.
    fn run_for(&mut self, duration: Duration) -> CheckResult {
        let end = self.cluster.get_time() + duration;
        self.advance_listing()?;
        loop {
            self.check_event()?;
            let due = self
                .scheduled_tasks
                .first_key_value()
                .map(|((time, _), _)| *time)
                .filter(|time| *time <= end);
            let deadline = due.unwrap_or(end);
            let exchange_at = self.sdk.as_ref().map(|sdk| sdk.next_exchange_at);
            let exchange_at = exchange_at.filter(|time| *time <= deadline);
            if self.cluster.step(exchange_at.unwrap_or(deadline)) {
                self.event_count += 1;
            } else if exchange_at.is_some() {
                self.exchange_sdk_data()?;
            } else if let Some((_, task)) = due.and_then(|_| self.scheduled_tasks.pop_first()) {
                task(self);
            } else {
                return Ok(());
            }
        }
    }

    fn check_event(&mut self) -> CheckResult {
        require!(
            self.event_count < MAX_EVENT_COUNT,
            "P6",
            "the nodes exchange messages without end"
        );
        let mut changes = Vec::new();
        self.cluster.swap_observations(&mut self.observations);
        for (machine_id, observation) in self.observations.drain(..) {
            self.trace.record_observation(&self.cluster, machine_id, &observation);
            self.checker.check_observation(
                &self.cluster,
                machine_id,
                &observation,
                &mut changes,
            )?;
        }
        for change in changes {
            note!(self, "  node {} reports {} {:?}", change.node_id, change.key_id, change.state);
            if change.ends_recovery && self.is_faulty {
                self.schedule(Duration::ZERO, move |simulation| {
                    simulation.react_to_recovery(change.node_id)
                });
            }
        }
        if let Some(target_nodes) = self.checker.find_fatal_loss(&self.cluster) {
            note!(self, "destroy nodes {target_nodes:?}, which the nodes' reports allow");
            target_nodes.iter().for_each(|node_id| self.cluster.destroy_node(node_id));
            self.checker.check_keys_survive(&self.cluster)?;
        }
        self.checker.check_removed_disks(&self.cluster)?;
        self.advance_rushing_dealer();
        let sender = self.interceptor.borrow_mut().triggered_by.take();
        sender.into_iter().for_each(|sender| self.fire_trigger(sender));
        Ok(())
    }

    fn schedule(&mut self, delay: Duration, task: impl FnOnce(&mut Self) + 'static) {
        let id = self.allocate_id();
        self.scheduled_tasks.insert((self.cluster.get_time() + delay, id), Box::new(task));
    }

    fn allocate_id(&mut self) -> u64 {
        self.id_count += 1;
        self.id_count
    }

    /// Returns a duration up to `max`. Each order of magnitude down to 1% of it is as likely.
    fn draw_duration(&mut self, max: Duration) -> Duration {
        let bound = max / 10u32.pow(self.rng.random_range(0..3));
        self.rng.random_range(Duration::ZERO..=bound)
    }

    fn draw_node(&mut self, candidates: NodeSet) -> Option<NodeId> {
        candidates.iter().choose(&mut self.rng)
    }

    /// Includes each node with `probability`.
    fn draw_nodes(&mut self, probability: f64) -> NodeSet {
        self.cluster
            .list_nodes()
            .into_iter()
            .filter(|_| self.rng.random_bool(probability))
            .collect()
    }

    /// Returns the nodes that are neither removed nor dead for good.
    fn list_members(&self) -> NodeSet {
        let nodes = self.cluster.get_cluster_state().get_nodes().values();
        nodes.filter(|node| !node.removed).map(|node| node.node_id).collect::<NodeSet>()
            - self.dead_nodes
    }

    fn list_running_nodes(&self) -> NodeSet {
        self.cluster.list_running_nodes().into_iter().collect()
    }
}
