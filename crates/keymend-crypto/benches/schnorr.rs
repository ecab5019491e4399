//! The time of each step of Schnorr signing, dealing and repair, on one thread.
//!
//! Run `cargo bench -p keymend-crypto --bench schnorr`, and add `--features library-arithmetic` for
//! the portable back end, or `-- adx` for that of a processor without IFMA. `benchmarks/peers` times whole protocol runs.

use std::{hint::black_box, time::Instant};

use keymend_crypto::{
    Quorum, Result, Scheme, ShareIndex,
    dealing::{combine_creation, combine_resharing, deal_random_secret, deal_share},
    derivation::{Tweak, derive_target, verify_signature},
    frost::{SigningPackage, aggregate_shares, generate_nonces, sign_share},
    identity::{PreparedPublicKey, SigningKey},
    verify_share,
};

const SAMPLE_COUNT: usize = 2_000;
const MESSAGE: &[u8] = &[7; 128];
const DIGEST: [u8; 32] = [1; 32];

/// The times of each step, in order of first use.
#[derive(Default)]
struct Samples(Vec<(String, Vec<f64>)>);

impl Samples {
    fn measure_step<T>(&mut self, group: &str, step: &str, operation: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        let result = black_box(operation());
        let time_us = start.elapsed().as_secs_f64() * 1e6;
        let name = format!("{group}: {step}");
        match self.0.iter_mut().find(|(other, _)| *other == name) {
            Some((_, times_us)) => times_us.push(time_us),
            None => self.0.push((name, vec![time_us])),
        }
        result
    }
}

fn main() -> Result<()> {
    if std::env::args().any(|argument| argument == "adx") {
        keymend_crypto::exclude_vector_arithmetic();
    }
    let mut samples = Samples::default();
    for _ in 0..SAMPLE_COUNT {
        measure_identity(&mut samples)?;
        measure_scheme(&mut samples, Scheme::Ed25519)?;
        measure_scheme(&mut samples, Scheme::Bip340)?;
    }
    for (name, mut times_us) in samples.0 {
        times_us.sort_by(f64::total_cmp);
        let (minimum, median) = (times_us[0], times_us[times_us.len() / 2]);
        println!("{name:<36} minimum {minimum:>6.1} us   median {median:>6.1} us");
    }
    Ok(())
}

fn measure_identity(samples: &mut Samples) -> Result<()> {
    let key = SigningKey::generate(&mut rand::rng());
    let public_key = key.get_public_key();
    let signature = samples.measure_step("identity", "sign", || key.sign_message(MESSAGE));
    samples
        .measure_step("identity", "verify", || public_key.verify_signature(MESSAGE, &signature))?;
    let prepared =
        samples.measure_step("identity", "prepare key", || PreparedPublicKey::new(&public_key))?;
    samples.measure_step("identity", "verify, prepared", || {
        prepared.verify_signature(MESSAGE, &signature)
    })
}

fn measure_scheme(samples: &mut Samples, scheme: Scheme) -> Result<()> {
    let (rng, curve, name) = (&mut rand::rng(), scheme.get_curve(), scheme.get_name());
    let signers = Quorum::ALL[4];
    let dealings = ShareIndex::ALL.map(|dealer| {
        samples
            .measure_step(name, "deal secret", || deal_random_secret(curve, &DIGEST, dealer, rng))
    });
    let [first, second, third] = signers.get_indexes().map(|index| {
        let received = dealings
            .clone()
            .map(|dealing| (dealing.public, dealing.sub_shares[index.to_offset()].clone()));
        samples.measure_step(name, "combine creation", || {
            combine_creation(curve, &DIGEST, index, &received)
        })
    });
    let (commitments, first) = first?;
    let shares = [first, second?.1, third?.1];
    let (index, secret) = (shares[2].get_index(), shares[2].expose_secret().clone());
    samples
        .measure_step(name, "verify share", || verify_share(curve, &commitments, index, secret))?;
    let received = shares.each_ref().map(|share| {
        let dealing = samples.measure_step(name, "deal share", || deal_share(share, rng));
        (dealing.public, dealing.sub_shares[index.to_offset()].clone())
    });
    samples.measure_step(name, "combine resharing", || {
        combine_resharing(curve, &commitments, signers, index, &received)
    })?;

    let derive =
        |path, tweak| derive_target(scheme, &commitments.get_public_key(), &DIGEST, path, &tweak);
    if scheme == Scheme::Bip340 {
        samples.measure_step(name, "derive 2 levels and tweak", || {
            derive(&[0, 5], Tweak::TaprootKeyPath)
        })?;
    }
    let target = derive(&[], Tweak::None)?;
    let nonces = samples.measure_step(name, "generate 4 nonces", || generate_nonces(curve, 4, rng));
    let nonce_commitments = std::array::from_fn(|position| nonces[position].1);
    let package = samples.measure_step(name, "build package", || {
        SigningPackage::new(&target, &DIGEST, signers, &nonce_commitments, &DIGEST)
    })?;
    let partial: Vec<_> = (shares.iter().zip(nonces))
        .map(|(share, (nonce, _))| {
            samples.measure_step(name, "sign share", || sign_share(&package, share, nonce))
        })
        .collect::<Result<_>>()?;
    let partial = [partial[0], partial[1], partial[2]];
    let signature = samples
        .measure_step(name, "aggregate and verify", || aggregate_shares(&package, &partial))?;
    samples
        .measure_step(name, "verify from bytes", || verify_signature(&target, &DIGEST, &signature))
}
