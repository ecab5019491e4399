//! The choices that hold for a whole seed. Each seed enables its own subset of the faults.

use std::time::Duration;

use keymend_crypto::{Scheme, USES_STAND_IN_ARITHMETIC};
use keymend_protocol::{EcdsaMode, StallPolicy};
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};

use super::limits::draw_limits;
use crate::{AuditTiming, ClusterOptions, FrameFaults};

/// In the seeds from this one on, half of the keys use ECDSA, on either arithmetic.
pub const FIRST_ECDSA_SEED: u64 = 2_000_000_000_000;

/// Something that the generator can start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Activity {
    Sign,
    Read,
    List,
    Create,
    Refresh,
    RepeatRequest,
    Burst,
    Crash,
    RestartCluster,
    Pause,
    Partition,
    FilterFrames,
    Disconnect,
    FillDisk,
    SlowDisk,
    SlowPeers,
    SkewClock,
    TakeBackup,
    LoseDisk,
    ChangeLayout,
    RetireLayouts,
    CancelDestruction,
    SubmitOutdatedProposal,
    RotateLate,
    /// Stalls a step of the next dealing, and loses disks meanwhile.
    ArmTrigger,
    AbandonCreation,
    InjectLie,
    ImpairClientLinks,
}

#[derive(Debug)]
pub(super) struct Profile {
    pub(super) options: ClusterOptions,
    pub(super) schemes: Vec<Scheme>,
    pub(super) initial_key_count: usize,
    pub(super) byzantine_count: usize,
    pub(super) frame_faults: FrameFaults,
    /// The activities with their relative frequencies.
    pub(super) weights: Vec<(Activity, u32)>,
    pub(super) activity_count: usize,
    /// The upper bounds of the time between activities, and of the duration of a fault.
    pub(super) max_gap: Duration,
    pub(super) max_fault_duration: Duration,
    /// The probability of a further disk loss at the moment of a `recovered` report.
    pub(super) next_loss_probability: f64,
    /// The probability that frames to a node are filtered when it loses its disk or recovers.
    pub(super) impairment_probability: f64,
    /// Whether lost disks get no contributions for a while, so that their recoveries overlap.
    pub(super) starves_repairs: bool,
    pub(super) max_loss_count: usize,
    /// Whether convergence includes the long timeout of prepared shares.
    pub(super) needs_cleanup: bool,
    /// Whether the operators retire a layout as soon as the statuses allow it.
    pub(super) retires_eagerly: bool,
    /// Whether outdated proposals reach the nodes.
    pub(super) makes_mistakes: bool,
    /// Whether [`Activity::ArmTrigger`] stalls a creation instead of a refresh.
    pub(super) stalls_creations: bool,
}

impl Profile {
    pub(super) fn generate(rng: &mut impl Rng) -> Self {
        let mut profile = Self::generate_mixed(rng);
        if rng.random_bool(0.4) {
            profile.focus_on_races(rng);
        } else if rng.random_bool(0.02) {
            // Faults that outlast the timeouts of links, prepared shares and requests.
            (profile.max_gap, profile.max_fault_duration) =
                (Duration::from_secs(40), Duration::from_secs(200));
            profile.activity_count = profile.activity_count.min(15);
        } else if rng.random_bool(0.1) {
            profile.focus_on_creations(rng);
        }
        if rng.random_bool(0.5) {
            profile.reduce_limits(rng);
        }
        if profile.makes_mistakes {
            use Activity::*;
            profile.weights.push((SubmitOutdatedProposal, 3));
            profile.weights.extend(
                [CancelDestruction, RotateLate].map(|activity| (activity, choose(rng, &[0, 1, 2]))),
            );
        }
        profile
    }

    /// Adds ECDSA keys, and signatures between the faults.
    pub(super) fn focus_on_ecdsa(&mut self) {
        use Scheme::*;
        self.schemes = vec![Ed25519, Bip340, EcdsaSecp256k1, EcdsaSecp256k1];
        self.weights.push((Activity::Sign, 8));
        self.activity_count *= 2;
    }

    /// Makes some limits tiny, and adds the keys and the requests that exceed them.
    fn reduce_limits(&mut self, rng: &mut impl Rng) {
        let probability = choose(rng, &[0.1, 0.3, 1.0]);
        self.options.limits = draw_limits(rng, probability);
        self.initial_key_count = choose(rng, &[1, 2, 3, 6]);
        self.weights.push((Activity::Burst, choose(rng, &[0, 1, 3])));
    }

    fn generate_mixed(rng: &mut impl Rng) -> Self {
        use Activity::*;
        let (node_count, cell_count) =
            choose(rng, &[(5, 1), (5, 1), (5, 1), (6, 1), (6, 1), (7, 1), (10, 2)]);
        let seed: u64 = rng.random();
        let options = ClusterOptions {
            seed,
            ecdsa_mode: if seed.is_multiple_of(4) {
                EcdsaMode::Baseline
            } else {
                EcdsaMode::Compact
            },
            node_count,
            cell_count,
            link_delay: Duration::from_micros(choose(rng, &[100, 500, 5_000, 30_000])),
            disk_step_time: Duration::from_micros(choose(rng, &[50, 1_000, 10_000])),
            job_time: Duration::from_micros(choose(rng, &[0, 200, 3_000])),
            audit_timing: AuditTiming {
                write_time: Duration::from_micros(50),
                sync_time: Duration::from_micros(choose(rng, &[50, 3_000, 50_000])),
            },
            stall_policy: if rng.random_bool(0.2) {
                StallPolicy::Refuse
            } else {
                StallPolicy::Sign
            },
            max_repair_rate: rng.random_bool(0.1).then_some(20),
            ..ClusterOptions::default()
        };
        // The lower seeds on the stand-in arithmetic are those of long runs, and stay cheap.
        let is_usable =
            |scheme: &Scheme| *scheme != Scheme::EcdsaSecp256k1 || !USES_STAND_IN_ARITHMETIC;
        let mut schemes = vec![Scheme::Ed25519, Scheme::Bip340];
        schemes.extend(rng.random_bool(0.15).then_some(Scheme::EcdsaSecp256k1).filter(is_usable));
        let mut weights = vec![(Sign, 2), (Refresh, 2), (LoseDisk, 1), (InjectLie, 3)];
        let optional = [
            Sign,
            Read,
            List,
            Create,
            Refresh,
            RepeatRequest,
            Crash,
            RestartCluster,
            Pause,
            Partition,
            FilterFrames,
            Disconnect,
            FillDisk,
            SlowDisk,
            SlowPeers,
            SkewClock,
            TakeBackup,
            LoseDisk,
            ArmTrigger,
        ];
        weights.extend(optional.map(|activity| (activity, choose(rng, &[0, 0, 1, 3]))));
        if rng.random_bool(0.4) {
            weights.extend([(ChangeLayout, 2), (RetireLayouts, 2)]);
        }
        let frame_faults = FrameFaults {
            loss_probability: choose(rng, &[0.0, 0.0, 0.01, 0.1]),
            duplication_probability: choose(rng, &[0.0, 0.0, 0.05]),
            delay_probability: choose(rng, &[0.0, 0.02, 0.5]),
            max_delay: Duration::from_millis(choose(rng, &[5, 100, 1_500])),
        };
        Self {
            options,
            schemes,
            initial_key_count: rng.random_range(1..=2),
            byzantine_count: choose(rng, &[0, 0, 0, 1, 1, 2]),
            frame_faults,
            weights,
            activity_count: rng.random_range(5..40),
            max_gap: Duration::from_millis(choose(rng, &[20, 300, 2_000])),
            max_fault_duration: Duration::from_millis(choose(rng, &[100, 2_000, 8_000])),
            next_loss_probability: choose(rng, &[0.0, 0.5, 0.9]),
            impairment_probability: choose(rng, &[0.0, 0.5]),
            starves_repairs: rng.random_bool(0.1),
            max_loss_count: 8,
            needs_cleanup: rng.random_bool(0.05),
            retires_eagerly: rng.random(),
            makes_mistakes: rng.random_bool(0.25),
            stalls_creations: false,
        }
    }

    /// Interrupts creations, and repeats them while the layout changes (L2, V3).
    fn focus_on_creations(&mut self, rng: &mut impl Rng) {
        use Activity::*;
        self.focus_on_races(rng);
        self.weights =
            vec![(ArmTrigger, 4), (RepeatRequest, 3), (ChangeLayout, choose(rng, &[0, 3]))];
        self.weights.push((AbandonCreation, choose(rng, &[0, 2, 8])));
        self.byzantine_count = choose(rng, &[0, 0, 1, 2]);
        self.activity_count = rng.random_range(4..14);
        self.stalls_creations = true;
    }

    /// Keeps one key, few other faults and quick recoveries, so that several fit in one stalled round.
    fn focus_on_races(&mut self, rng: &mut impl Rng) {
        use Activity::*;
        self.options = ClusterOptions {
            seed: self.options.seed,
            node_count: choose(rng, &[5, 5, 6]),
            ..ClusterOptions::default()
        };
        self.weights = vec![
            (ArmTrigger, 8),
            (Refresh, 1),
            (TakeBackup, 1),
            (ChangeLayout, choose(rng, &[0, 0, 0, 3])),
        ];
        self.frame_faults = FrameFaults::default();
        self.initial_key_count = 1;
        self.byzantine_count = choose(rng, &[0, 0, 0, 0, 0, 1]);
        self.activity_count = rng.random_range(1..4);
        self.max_gap = Duration::from_secs(8);
        self.max_fault_duration = Duration::from_secs(3);
        self.starves_repairs = rng.random();
        self.next_loss_probability = 0.8;
        self.impairment_probability = if self.starves_repairs { 0.1 } else { 0.6 };
        self.max_loss_count = 10;
    }
}

/// Returns one of `values`, which is not empty.
pub(super) fn choose<T: Copy>(rng: &mut impl Rng, values: &[T]) -> T {
    *values.choose(rng).expect("values is not empty")
}
