//! Masny-Rindal endemic oblivious transfer on edwards25519, in a batch of 128.
//!
//! The base OT sender ends with 128 pairs of seeds. The receiver ends with one seed of each pair,
//! selected by the bits of its secret `Δ`. Each transfer has its own secret scalars on both sides.
//! Both sides clear the cofactor of a received point before they multiply it by a secret.

use std::iter::zip;

use curve25519_dalek::Scalar;
use rand_core::CryptoRng;
use subtle::ConditionallySelectable;
use zeroize::{Zeroize, ZeroizeOnDrop, Zeroizing};

use super::{
    extension::{ReceiverSeeds, Seed, SenderSeeds, get_bit},
    hash::{Digest, hash_parts, hash_to_seed, sample_bytes},
    parameters::BASE_OT_COUNT,
};
use crate::{
    Curve, PointBytes,
    group::{Group, HashToGroup, Scalar as _, dispatch_hashed},
};

type EncodedPoint = [u8; 32];

/// The points `P_0, P_1` of one transfer.
type Request = [EncodedPoint; 2];

/// The receiver after it has sent its request.
#[derive(ZeroizeOnDrop)]
pub(super) struct BaseOtReceiver {
    delta: Box<Seed>,
    secrets: Zeroizing<Vec<Scalar>>,
    #[zeroize(skip)]
    requests: Vec<Request>,
}

impl BaseOtReceiver {
    /// Samples `Δ` and creates the request. `context` must be unique to this batch.
    pub(super) fn start(context: &Digest, rng: &mut impl CryptoRng) -> Self {
        let (delta, secrets) = (Box::new(sample_bytes(rng)), sample_secrets(rng));
        let requests = dispatch_hashed!(G => create_requests::<G>(context, &delta, &secrets, rng));
        Self { delta, secrets, requests }
    }

    /// Returns the points `P_0, P_1` of every transfer.
    pub(super) fn get_request(&self) -> &[u8] {
        self.requests.as_flattened().as_flattened()
    }

    /// Derives the chosen seeds. Returns `None` if `response` is malformed.
    pub(super) fn finish(self, exchange_id: &Digest, response: &[u8]) -> Option<SenderSeeds> {
        let responses = split_points(response, BASE_OT_COUNT)?;
        let shared_points = dispatch_hashed!(G => {
            compute_shared_points::<G>(&self.secrets, decode_points::<G>(responses)?)?
        });
        Some(SenderSeeds::from_fn(&self.delta, |index| {
            let choice = get_bit(&self.delta, index).unwrap_u8();
            let transfer = (&self.requests[index], &responses[index]);
            derive_seed(exchange_id, index, choice, transfer, &shared_points[index])
        }))
    }
}

/// Answers `request` as the sender. Returns the seed pairs and the point `Y` of every transfer,
/// or `None` if `request` is malformed.
pub(super) fn answer_request(
    context: &Digest,
    exchange_id: &Digest,
    request: &[u8],
    rng: &mut impl CryptoRng,
) -> Option<(ReceiverSeeds, Vec<u8>)> {
    let (requests, _) = split_points(request, 2 * BASE_OT_COUNT)?.as_chunks::<2>();
    let secrets = sample_secrets(rng);
    let (shared_points, responses) = dispatch_hashed!(G => {
        let [first, second] = [0, 1].map(|choice| {
            compute_shared_points::<G>(&secrets, recover_public_keys::<G>(context, requests, choice)?)
        });
        ([first?, second?], encode_points::<G>(&G::multiply_generator_batch(&secrets)))
    });
    let seeds = ReceiverSeeds::from_fn(|index, choice| {
        let shared_point = &shared_points[usize::from(choice)][index];
        derive_seed(exchange_id, index, choice, (&requests[index], &responses[index]), shared_point)
    });
    Some((seeds, responses.into_flattened()))
}

/// For the choice `b` and the secret `x`, `P_(1−b)` is random and `P_b = x·G − Hc(b, P_(1−b))`.
fn create_requests<G: HashToGroup<Scalar = Scalar>>(
    context: &Digest,
    delta: &Seed,
    secrets: &[Scalar],
    rng: &mut impl CryptoRng,
) -> Vec<Request> {
    let random_points = encode_points::<G>(&G::multiply_generator_batch(&sample_secrets(rng)));
    let inputs = random_points.iter().enumerate().map(|(index, point)| {
        derive_offset_input(context, index, get_bit(delta, index).unwrap_u8(), point)
    });
    let offsets = G::hash_to_points(&Zeroizing::new(inputs.collect::<Vec<_>>()));
    let public_keys = G::multiply_generator_batch(secrets);
    let chosen_points: Vec<_> =
        zip(public_keys, offsets).map(|(key, offset)| key + -offset).collect();
    let order_points = |(index, (mut first, mut second))| {
        EncodedPoint::conditional_swap(&mut first, &mut second, get_bit(delta, index));
        [first, second]
    };
    zip(encode_points::<G>(&chosen_points), random_points).enumerate().map(order_points).collect()
}

/// Returns `P_c + Hc(c, P_(1−c))` of every transfer, where `c` is `choice`.
fn recover_public_keys<G: HashToGroup>(
    context: &Digest,
    requests: &[Request],
    choice: u8,
) -> Option<Vec<G::Point>> {
    let position = usize::from(choice);
    let (encodings, inputs): (Vec<_>, Vec<_>) = (requests.iter().enumerate())
        .map(|(index, points)| {
            (points[position], derive_offset_input(context, index, choice, &points[1 - position]))
        })
        .unzip();
    let points = decode_points::<G>(&encodings)?;
    Some(zip(points, G::hash_to_points(&inputs)).map(|(point, offset)| point + offset).collect())
}

/// Returns the Diffie-Hellman value `secret·8·point` of every transfer, or `None` if a point has
/// small order.
fn compute_shared_points<G: Group<Scalar = Scalar>>(
    secrets: &[Scalar],
    points: Vec<G::Point>,
) -> Option<Zeroizing<Vec<EncodedPoint>>> {
    let points: Vec<_> = points.into_iter().map(G::clear_cofactor).collect();
    if points.iter().any(G::is_identity) {
        return None;
    }
    let mut terms: Vec<_> = zip(secrets.iter().copied(), points).collect();
    let mut products = G::multiply_points(&terms);
    let mut encodings = G::encode_points(&products);
    let shared_points = Zeroizing::new(encodings.iter().map(get_coordinate).collect());
    terms.iter_mut().for_each(|(secret, _)| secret.zeroize());
    encodings.iter_mut().for_each(|encoding| encoding.0.zeroize());
    products.clear();
    products.spare_capacity_mut().zeroize();
    Some(shared_points)
}

fn sample_secrets(rng: &mut impl CryptoRng) -> Zeroizing<Vec<Scalar>> {
    Zeroizing::new((0..BASE_OT_COUNT).map(|_| Scalar::generate_random(rng)).collect())
}

fn split_points(bytes: &[u8], point_count: usize) -> Option<&[EncodedPoint]> {
    (bytes.len() == point_count * size_of::<EncodedPoint>()).then_some(bytes.as_chunks().0)
}

fn decode_points<G: Group>(encodings: &[EncodedPoint]) -> Option<Vec<G::Point>> {
    G::decode_points(&encodings.iter().map(PointBytes::from_ed25519).collect::<Vec<_>>()).ok()
}

fn encode_points<G: Group>(points: &[G::Point]) -> Vec<EncodedPoint> {
    G::encode_points(points).iter().map(get_coordinate).collect()
}

fn get_coordinate(encoding: &PointBytes) -> EncodedPoint {
    encoding.get_coordinate(Curve::Ed25519)
}

fn derive_offset_input(context: &Digest, index: usize, choice: u8, other: &EncodedPoint) -> Digest {
    hash_parts("base OT point", &[context, &[index as u8, choice], other])
}

fn derive_seed(
    exchange_id: &Digest,
    index: usize,
    choice: u8,
    (request, response): (&Request, &EncodedPoint),
    shared_point: &EncodedPoint,
) -> Seed {
    let position = [index as u8, choice];
    let parts = [exchange_id, &position[..], request.as_flattened(), response, shared_point];
    hash_to_seed("base OT seed", &parts)
}
