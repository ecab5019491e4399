//! The time of the ECDSA cryptography on one thread, without a network.
//!
//! Run `cargo bench -p keymend-crypto --bench ecdsa`. Attempts rotate over all quorums and use new
//! keys, and libsecp256k1 verifies every signature outside the timed steps.

#[path = "../tests/ecdsa/support.rs"]
mod support;

use std::time::{Duration, Instant};

use keymend_crypto::{
    Quorum, ShareIndex,
    ecdsa::{VoleKind, aggregate, five_holder, start_signing},
};
use support::{Setups, TestKey, assert_valid, select_incoming};

const SETUP_COUNT: usize = 30;
const SIGNATURE_COUNT: usize = 1_000;
const STEP_NAMES: [&str; 5] = ["6 VOLEs", "round 1", "round 2", "round 3", "aggregation"];

fn main() {
    let times = (0..SIGNATURE_COUNT).map(|_| measure_five_holder_signature());
    print_times("five holders", times.collect());
    for kind in VoleKind::ALL {
        println!("{kind:?} VOLE");
        measure_kind(kind);
    }
}

fn measure_kind(kind: VoleKind) {
    let rng = &mut rand::rng();
    let connect = |_| measure_time(|| Setups::connect_all(kind, &ShareIndex::ALL[..2], rng)).1;
    print_times("setup of one pair", (0..SETUP_COUNT).map(connect).collect());

    let setups = Setups::connect_all(kind, &ShareIndex::ALL, rng);
    let quorums = Quorum::ALL.into_iter().cycle().take(SIGNATURE_COUNT);
    let samples: Vec<_> = quorums.map(|quorum| measure_signature(&setups, quorum)).collect();
    for (step, name) in STEP_NAMES.into_iter().enumerate() {
        print_times(name, samples.iter().map(|times| times[step]).collect());
    }
    print_times("signature", samples.iter().map(|times| times.iter().sum()).collect());
}

/// Returns the time of each step, summed over the three signers.
fn measure_signature(setups: &Setups, quorum: Quorum) -> [Duration; 5] {
    let rng = &mut rand::rng();
    let key = TestKey::generate_random(rng);
    let request = key.create_request(quorum, rng);
    let shares = quorum.get_indexes().map(|index| key.compute_share(index));
    let (([first, second, third], sender_voles), vole_time) =
        measure_time(|| setups.create_voles(quorum, rng));
    let ([first, second, third], round1_time) = measure_time(|| {
        [(0, first), (1, second), (2, third)].map(|(position, voles)| {
            start_signing(&request, &shares[position], voles, rng).expect("the setups are live")
        })
    });
    let sent = [first.1, second.1, third.1];
    let [first_voles, second_voles, third_voles] = sender_voles;
    let states =
        [(0, first.0, first_voles), (1, second.0, second_voles), (2, third.0, third_voles)];
    let ([first, second, third], round2_time) = measure_time(move || {
        states.map(|(position, state, voles)| {
            state.run_round2(select_incoming(&sent, position), voles).expect("the peers are honest")
        })
    });
    let (states, sent) =
        ([(0, first.0), (1, second.0), (2, third.0)], [first.1, second.1, third.1]);
    let (fragments, round3_time) = measure_time(move || {
        states.map(|(position, state)| {
            state.run_round3(select_incoming(&sent, position)).expect("the peers are honest")
        })
    });
    let (signature, aggregation_time) = measure_time(|| aggregate(&request, &fragments));
    assert_valid(&request, &signature.expect("the fragments are honest"));
    [vole_time, round1_time, round2_time, round3_time, aggregation_time]
}

/// Returns the time of a five-holder signature, summed over the holders.
fn measure_five_holder_signature() -> Duration {
    let rng = &mut rand::rng();
    let key = TestKey::generate_random(rng);
    let expected = key.create_request(Quorum::ALL[0], rng);
    let shares = ShareIndex::ALL.map(|index| key.compute_share(index));
    let holders = [1, 2, 3, 4, 5].map(|node_id| five_holder::Process { node_id, boot_id: [0; 16] });
    let seeds = Quorum::ALL.map(|triple| (triple, five_holder::TripleSeed::generate(rng)));
    let request = five_holder::SigningRequest {
        coordinator: ShareIndex::ALL[0],
        sequence: 1,
        holders,
        record_digest: expected.attempt,
        target: expected.target,
        digest: expected.digest,
        seed_ids: seeds.each_ref().map(|(triple, seed)| {
            seed.compute_id(triple.get_indexes().map(|index| holders[index.to_offset()]))
        }),
    };
    let (signature, time) = measure_time(|| {
        let signers = shares.each_ref().map(|share| {
            let triples = five_holder::list_own_triples(share.get_index());
            let signer = five_holder::start_signing(
                &request,
                share,
                triples.map(|(offset, _)| &seeds[offset].1),
            );
            (share.get_index().to_offset(), signer.expect("the seeds match"))
        });
        let messages = signers.each_ref().map(|(_, signer)| signer.get_message());
        let fragments = signers.map(|(own, signer)| {
            let incoming =
                std::array::from_fn(|offset| messages[offset + usize::from(offset >= own)]);
            signer.compute_fragment(&incoming).expect("the peers are honest")
        });
        five_holder::aggregate(&request.target, &request.digest, &fragments)
    });
    assert_valid(&expected, &signature.expect("the fragments are honest"));
    time
}

fn measure_time<T>(operation: impl FnOnce() -> T) -> (T, Duration) {
    let start = Instant::now();
    (operation(), start.elapsed())
}

fn print_times(name: &str, mut times: Vec<Duration>) {
    times.sort_unstable();
    let [minimum, median, p90] =
        [0, 50, 90].map(|percent| times[times.len() * percent / 100].as_micros());
    println!("{name:<18} minimum {minimum:>6} us   p90 {p90:>6} us   median {median:>6} us");
}
