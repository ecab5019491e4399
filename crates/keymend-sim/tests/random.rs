//! A fixed set of seeds of the random simulation, on the arithmetic of the build.

use keymend_sim::{
    Coverage, FIRST_IMPORT_SEED, FIRST_SDK_SEED, RareState, TraceLevel, run_campaign, run_seed,
};

const SEED_COUNT: u64 = 300;
const MAX_SEED_COUNT: u64 = 4 * SEED_COUNT;

/// Each of these occurs in at most about 2% of the seeds, so only `keymend-sim run` requires them.
const RAREST_STATES: [RareState; 11] = [
    RareState::LogForked,
    RareState::CreationConflicted,
    RareState::CancellationMissed,
    RareState::CreationDealtAgain,
    RareState::DealingRushed,
    RareState::RefreshOvertookHigherVersion,
    RareState::KeyAbandoned,
    RareState::KeyChangedCell,
    RareState::RepairWriteFailed,
    RareState::VersionSuperseded,
    RareState::CommitmentCheckFailed,
];

#[test]
fn fixed_seeds_keep_every_promise() {
    let thread_count = std::thread::available_parallelism().map_or(1, |count| count.get().min(16));
    let mut unreached = Coverage::default().list_unreached();
    unreached.retain(|state| !RAREST_STATES.contains(state));
    // Any change to the code changes what a seed does, so further seeds run until each state occurs.
    for start in (0..MAX_SEED_COUNT).step_by(SEED_COUNT as usize) {
        let report = run_campaign(start..start + SEED_COUNT, thread_count, 1, |_, _| {});
        assert_eq!(report.failures, [].into(), "`keymend-sim replay SEED` prints the trace");
        assert_eq!(report.seed_count, SEED_COUNT);
        unreached.retain(|state| report.coverage.get_count(*state) == 0);
        if unreached.is_empty() {
            break;
        }
    }
    assert_eq!(unreached, []);
}

/// I3, I4
#[test]
fn fixed_seeds_with_imports_and_names_keep_every_promise() {
    let thread_count = std::thread::available_parallelism().map_or(1, |count| count.get().min(16));
    let report =
        run_campaign(FIRST_IMPORT_SEED..FIRST_IMPORT_SEED + 100, thread_count, 1, |_, _| {});
    assert_eq!(report.failures, [].into(), "`keymend-sim replay SEED` prints the trace");
    for state in [RareState::KeyImported, RareState::NamedKeyCreated] {
        assert!(report.coverage.get_count(state) > 0, "{state:?}");
    }
}

/// S6, S7. The first seed also runs twice.
#[test]
fn fixed_seeds_with_the_sdk_and_ecdsa_keep_every_promise() {
    let thread_count = std::thread::available_parallelism().map_or(1, |count| count.get().min(16));
    let report = run_campaign(FIRST_SDK_SEED..FIRST_SDK_SEED + 60, thread_count, 1, |_, _| {});
    assert_eq!(report.failures, [].into(), "`keymend-sim replay SEED` prints the trace");
    for state in [RareState::SdkSignatureReturned, RareState::EcdsaSignatureReturned] {
        assert!(report.coverage.get_count(state) > 0, "{state:?}");
    }
}

#[test]
fn seed_replays_exactly_at_every_trace_level() {
    let [silent, first, second] =
        [TraceLevel::Off, TraceLevel::Frames, TraceLevel::Frames].map(|level| run_seed(7, level));
    assert_eq!(silent.trace_hash, first.trace_hash);
    assert!(first.trace.contains("stores") && first.trace == second.trace);
    assert_ne!(silent.trace_hash, run_seed(8, TraceLevel::Off).trace_hash);
}
