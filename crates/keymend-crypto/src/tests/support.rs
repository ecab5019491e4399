//! Fixtures: back-end selection, dealt keys and signing attempts.

use curve25519_dalek::{constants::EIGHT_TORSION, edwards::CompressedEdwardsY};
use rand_chacha::ChaCha8Rng;
use rand_core::{Rng, SeedableRng};

use crate::{
    Commitments, Curve, PointBytes, Quorum, Result, Scheme, SecretScalar, ShareIndex,
    VerifiedShare,
    dealing::{Dealing, PublicDealing, combine_creation, deal_random_secret},
    derivation::{SigningTarget, Tweak, derive_target},
    frost::{self, Nonce, NonceCommitment, SignatureShare, SigningPackage},
    group::{BACKEND_OVERRIDE, Backend},
};

pub const CONTEXT: [u8; 32] = [1; 32];
pub const CHAIN_CODE: [u8; 32] = [2; 32];
pub const RECORD_DIGEST: [u8; 32] = [3; 32];
pub const MESSAGE: &[u8] = b"transfer 5 to account 7";

/// Runs `test` on `backend`, with a generator that has a fixed seed.
pub fn run_on_backend<T>(backend: Backend, test: impl FnOnce(&mut ChaCha8Rng) -> T) -> T {
    println!("back end {backend:?}");
    let previous = BACKEND_OVERRIDE.replace(Some(backend));
    let result = test(&mut ChaCha8Rng::seed_from_u64(1));
    BACKEND_OVERRIDE.set(previous);
    result
}

fn list_real_backends() -> Vec<Backend> {
    let mut backends = vec![Backend::Library, Backend::select_fastest()];
    #[cfg(target_arch = "x86_64")]
    if crate::group::adx::is_supported() {
        backends.insert(1, Backend::Adx);
    }
    backends.dedup();
    backends
}

/// Runs `test` on each back end that implements the real curves on this processor.
pub fn run_on_real_backends(mut test: impl FnMut(&mut ChaCha8Rng)) {
    list_real_backends().into_iter().for_each(|backend| run_on_backend(backend, &mut test));
}

/// Runs `test` for both curves on every back end, the stand-in group included.
pub fn run_on_all_groups(mut test: impl FnMut(Curve, &mut ChaCha8Rng)) {
    for backend in list_real_backends().into_iter().chain([Backend::StandIn]) {
        Curve::ALL.into_iter().for_each(|curve| run_on_backend(backend, |rng| test(curve, rng)));
    }
}

pub fn generate_bytes<const N: usize>(rng: &mut ChaCha8Rng) -> [u8; N] {
    let mut bytes = [0; N];
    rng.fill_bytes(&mut bytes);
    bytes
}

pub fn build_index(value: u8) -> ShareIndex {
    ShareIndex::new(value).unwrap()
}

pub fn build_quorum(values: [u8; 3]) -> Quorum {
    Quorum::new(values.map(build_index)).unwrap()
}

/// Changes a scalar in a byte that is in the middle in both byte orders, so it stays in range.
pub fn corrupt_secret(secret: &SecretScalar) -> SecretScalar {
    let mut bytes = *secret.expose_bytes();
    bytes[16] ^= 1;
    SecretScalar::from_bytes(bytes)
}

/// Adds the point of `EIGHT_TORSION` at `torsion_index` to an Ed25519 point.
pub fn add_torsion(point: &PointBytes, torsion_index: usize) -> PointBytes {
    let point = CompressedEdwardsY(point.get_coordinate(Curve::Ed25519)).decompress().unwrap();
    PointBytes::from_ed25519(&(point + EIGHT_TORSION[torsion_index]).compress().0)
}

/// Returns encodings that no protocol may accept as a commitment on a real curve.
pub fn list_invalid_points(curve: Curve) -> Vec<PointBytes> {
    let parse_hex = |text: String| PointBytes(const_hex::decode_to_array(text).unwrap());
    let (zeros, ones) = ("00".repeat(30), "ff".repeat(30));
    match curve {
        Curve::Ed25519 => [
            format!("02{zeros}0000"), // y = 2 is not on the curve.
            format!("f0{ones}7f00"),  // y = p + 3 is not canonical.
            format!("01{zeros}8000"), // x = 0 with the sign bit is not canonical.
            format!("03{zeros}0001"), // The padding is not zero.
        ]
        .map(parse_hex)
        .into_iter()
        .chain(EIGHT_TORSION.map(|point| PointBytes::from_ed25519(&point.compress().0)))
        .collect(),
        Curve::Secp256k1 => [
            format!("0000{zeros}00"),                   // The identity.
            format!("0200{zeros}05"),                   // x = 5 is not on the curve.
            format!("02{}fefffffc30", "ff".repeat(27)), // x = p + 1 is not canonical.
            format!("0400{zeros}01"),                   // The tag is not 2 or 3.
            format!("0500{zeros}01"),
        ]
        .map(parse_hex)
        .into(),
    }
}

pub fn deal_creation(curve: Curve, rng: &mut ChaCha8Rng) -> [Dealing; 5] {
    ShareIndex::ALL.map(|dealer| deal_random_secret(curve, &CONTEXT, dealer, rng))
}

/// Returns what `recipient` receives from the dealers.
pub fn deliver_dealings(
    dealings: &[Dealing],
    recipient: ShareIndex,
) -> Vec<(PublicDealing, SecretScalar)> {
    let deliver = |dealing: &Dealing| {
        (dealing.public.clone(), dealing.sub_shares[recipient.to_offset()].clone())
    };
    dealings.iter().map(deliver).collect()
}

/// One version of a key, with all 5 shares.
pub struct SharedKey {
    pub curve: Curve,
    pub commitments: Commitments,
    pub shares: [VerifiedShare; 5],
}

impl SharedKey {
    pub fn create_random(curve: Curve, rng: &mut ChaCha8Rng) -> Self {
        let dealings = deal_creation(curve, rng);
        Self::collect_shares(curve, |recipient| {
            combine_creation(curve, &CONTEXT, recipient, &deliver_dealings(&dealings, recipient))
        })
    }

    /// Runs `combine` for each recipient, and asserts that all get the same commitments.
    pub fn collect_shares(
        curve: Curve,
        combine: impl Fn(ShareIndex) -> Result<(Commitments, VerifiedShare)>,
    ) -> Self {
        let results = ShareIndex::ALL.map(|recipient| combine(recipient).unwrap());
        let commitments = results[0].0;
        assert!(results.iter().all(|(other, _)| *other == commitments));
        Self { curve, commitments, shares: results.map(|(_, share)| share) }
    }

    pub fn get_share(&self, index: ShareIndex) -> &VerifiedShare {
        &self.shares[index.to_offset()]
    }

    /// Returns the target in the Schnorr scheme of the key's curve.
    pub fn derive_target(&self, path: &[u32], tweak: Tweak) -> SigningTarget {
        let scheme = match self.curve {
            Curve::Ed25519 => Scheme::Ed25519,
            Curve::Secp256k1 => Scheme::Bip340,
        };
        derive_target(scheme, &self.commitments.get_public_key(), &CHAIN_CODE, path, &tweak)
            .unwrap()
    }

    pub fn get_root_target(&self) -> SigningTarget {
        self.derive_target(&[], Tweak::None)
    }

    /// Runs FROST on `MESSAGE` up to aggregation.
    pub fn sign_shares(
        &self,
        target: &SigningTarget,
        signers: Quorum,
        rng: &mut ChaCha8Rng,
    ) -> (SigningPackage, [SignatureShare; 3]) {
        let (nonces, commitments) = generate_three_nonces(self.curve, rng);
        let package =
            SigningPackage::new(target, &RECORD_DIGEST, signers, &commitments, MESSAGE).unwrap();
        let mut nonces = nonces.into_iter();
        let shares = signers.get_indexes().map(|signer| {
            frost::sign_share(&package, self.get_share(signer), nonces.next().unwrap()).unwrap()
        });
        (package, shares)
    }

    pub fn sign_message(
        &self,
        target: &SigningTarget,
        signers: Quorum,
        rng: &mut ChaCha8Rng,
    ) -> [u8; 64] {
        let (package, shares) = self.sign_shares(target, signers, rng);
        frost::aggregate_shares(&package, &shares).unwrap()
    }
}

pub fn generate_three_nonces(
    curve: Curve,
    rng: &mut ChaCha8Rng,
) -> (Vec<Nonce>, [NonceCommitment; 3]) {
    let (nonces, commitments): (_, Vec<_>) =
        frost::generate_nonces(curve, 3, rng).into_iter().unzip();
    (nonces, commitments.try_into().unwrap())
}
