//! Imports and named creations, which compete for a few names.

use std::time::Duration;

use keymend_protocol::api::Operation;
use keymend_protocol::key::KeyName;
use rand::RngExt;

use super::Simulation;
use super::profile::choose;
use crate::KeySource;

/// In the seeds from this one on, most creations during the faults are imports or have a name.
pub const FIRST_IMPORT_SEED: u64 = 1_000_000_000_000;

const NAME_COUNT: u32 = 3;
const ATTEMPT_COUNT: usize = 3;

impl Simulation {
    /// Imports a key, or creates or reads a name, or does several of these for one name at once.
    pub(super) fn send_attributed_creation(&mut self) {
        let name = format!("name-{}", self.rng.random_range(0..NAME_COUNT));
        let name: KeyName = name.parse().expect("the name is valid");
        let namespace = "default".parse().expect("the namespace is valid");
        let scheme = choose(&mut self.rng, &self.profile.schemes);
        if self.rng.random_bool(0.7) {
            let source_name = self.rng.random_bool(0.5).then(|| name.clone());
            let source = self.cluster.create_key_source(scheme, source_name);
            self.checker.record_source_shares(&source);
            self.cluster.approve_import(&source);
            self.start_import_attempts(source, ATTEMPT_COUNT);
        }
        for _ in 0..choose(&mut self.rng, &[0, 1, 2]) {
            let operation = Operation::CreateNamedKey { namespace, scheme, name: name.clone() };
            let request = self.cluster.create_request(operation);
            let delay = self.draw_duration(Duration::from_millis(100));
            self.schedule(delay, move |simulation| simulation.send_dealing(request));
        }
        let request = self.cluster.create_request(Operation::GetNamedKey { namespace, name });
        self.send_dealing(request);
    }

    /// Opens the import, deals and sends it, `count` times and whatever the results are.
    fn start_import_attempts(&mut self, source: KeySource, count: usize) {
        let handles = self.cluster.request_import_keys(&source);
        self.schedule(Duration::from_millis(20), move |simulation| {
            let keys = simulation.cluster.list_import_keys(&handles);
            if let Ok(arguments) = simulation.cluster.deal_key_source(&source, &keys) {
                let request =
                    simulation.cluster.create_request(Operation::ImportKey(arguments.into()));
                simulation.send_dealing(request);
            }
            if count > 1 {
                let delay = simulation.draw_duration(simulation.profile.max_gap);
                simulation.schedule(delay, move |simulation| {
                    simulation.start_import_attempts(source, count - 1)
                });
            }
        });
    }
}
