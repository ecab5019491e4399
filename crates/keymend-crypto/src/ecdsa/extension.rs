//! OT extension: SoftSpokenOT with `k = 1` and a non-interactive consistency check.
//!
//! The sender ends with a row `W_j` per OT and the receiver with `V_j = W_j ⊕ β_j·Δ`, where `β_j`
//! is the receiver's choice bit. A request consists of a nonce, the matrix `U`, `L(β)` and `τ`.
//! The extension with `k = 4`, in `block_extension.rs`, shares the check.

use bytes::Bytes;
use rand_core::CryptoRng;
use subtle::{Choice, ConditionallySelectable, ConstantTimeEq};
use zeroize::Zeroizing;

use super::{
    error::Rejection,
    hash::{Digest, hash_buffer, hash_parts, sample_bytes},
    kernel::{
        self, BitColumn, BitColumns, ChoiceMasks, Rows, SecretArray, SecretBuffer, Seeds, xor_into,
    },
    parameters::BASE_OT_COUNT,
};

/// The output of one base OT.
pub(super) type Seed = [u8; 16];

/// An element of `GF(2^128)`.
type FieldElement = [u8; 16];

/// The long-term state of the extension receiver: both seeds of every base OT.
pub(super) struct ReceiverSeeds(pub [SecretBuffer<Seeds>; 2]);

impl ReceiverSeeds {
    /// Collects the seeds `get_seed(index, choice)`.
    pub(super) fn from_fn(get_seed: impl Fn(usize, u8) -> Seed) -> Self {
        Self([0, 1].map(|choice| collect_seeds(|index| get_seed(index, choice))))
    }

    pub(super) fn get_seed(&self, index: usize, choice: usize) -> Zeroizing<Seed> {
        Zeroizing::new(kernel::read_value(&self.0[choice], index))
    }

    /// Samples the choice bits and returns the receiver's output and its request.
    pub(super) fn create_request(
        &self,
        setup_id: &Digest,
        rng: &mut impl CryptoRng,
    ) -> (ReceiverOutput, Bytes) {
        let mut choices = SecretArray::<BitColumn>::ZERO;
        let nonce = sample_request(&mut choices, rng);
        let column_key = derive_column_key(setup_id, &nonce);
        let (mut columns, mut matrix) = (SecretArray::ZERO, SecretArray::ZERO);
        kernel::expand_columns(&column_key, &self.0[0], &mut columns);
        kernel::expand_columns(&column_key, &self.0[1], &mut matrix);
        for (masked, column) in matrix.iter_mut().zip(columns.iter()) {
            xor_into(masked, column);
            xor_into(masked, &choices);
        }
        finish_request(setup_id, &nonce, matrix.as_flattened(), &choices, &columns)
    }
}

/// Fills `choices`, in place so that no copy escapes erasure, and returns the request's nonce.
///
/// The nonce keeps the expanded seeds from repeating, which would expose the choice bits.
pub(super) fn sample_request(choices: &mut BitColumn, rng: &mut impl CryptoRng) -> [u8; 32] {
    let nonce = sample_bytes(rng);
    rng.fill_bytes(choices);
    nonce
}

/// Appends `L(β)` and `τ` to `nonce` and `matrix`. Returns the receiver's output and the request.
pub(super) fn finish_request(
    setup_id: &Digest,
    nonce: &[u8; 32],
    matrix: &[u8],
    choices: &BitColumn,
    columns: &BitColumns,
) -> (ReceiverOutput, Bytes) {
    let challenge = Challenge::derive(setup_id, nonce, matrix);
    let mut choice_hash = [[0; 16]];
    kernel::hash_columns(&challenge.elements, std::slice::from_ref(choices), &mut choice_hash);
    let [choice_hash] = choice_hash;
    let response = challenge.compute_response(&challenge.hash_columns(columns));
    let request = [nonce, matrix, &choice_hash, &response].concat();
    let transcript = challenge.hash_transcript(&choice_hash, &response);
    let choices = kernel::expand_choices(choices);
    (ReceiverOutput { choices, rows: transpose_columns(columns), transcript }, request.into())
}

/// The long-term state of the extension sender: `Δ` and the seeds that its bits select.
pub(super) struct SenderSeeds {
    delta: SecretBuffer<Seed>,
    seeds: SecretBuffer<Seeds>,
}

impl SenderSeeds {
    /// Collects the seeds `get_seed(index)`.
    pub(super) fn from_fn(delta: &Seed, get_seed: impl Fn(usize) -> Seed) -> Self {
        Self { delta: SecretArray::allocate_copy(delta), seeds: collect_seeds(get_seed) }
    }

    pub(super) fn get_delta(&self) -> &Seed {
        &self.delta
    }

    pub(super) fn get_seed(&self, index: usize) -> Zeroizing<Seed> {
        Zeroizing::new(kernel::read_value(&self.seeds, index))
    }

    /// Runs check 1 on `request` and returns the sender's output.
    ///
    /// The outcome for a dishonest request depends on `Δ`. After [`Rejection::Inconsistent`],
    /// these seeds must never be used again.
    pub(super) fn accept_request(
        &self,
        setup_id: &Digest,
        request: &[u8],
    ) -> Result<SenderOutput, Rejection> {
        let request =
            Request::parse(request, size_of::<BitColumns>()).ok_or(Rejection::Malformed)?;
        let mut columns = SecretArray::ZERO;
        kernel::expand_columns(
            &derive_column_key(setup_id, request.nonce),
            &self.seeds,
            &mut columns,
        );
        add_delta_multiples(&self.delta, &mut columns, |index| {
            &request.matrix.as_chunks().0[index]
        });
        request.check_columns(setup_id, &self.delta, &columns)
    }
}

/// Adds `Δ_i · get_addend(i)` to each `values[i]`.
pub(super) fn add_delta_multiples<'a, const N: usize>(
    delta: &Seed,
    values: &mut [[u8; N]; BASE_OT_COUNT],
    get_addend: impl Fn(usize) -> &'a [u8; N],
) {
    for (index, value) in values.iter_mut().enumerate() {
        xor_if(value, get_addend(index), get_bit(delta, index));
    }
}

/// Adds `source` to `target` if `condition` is set, in constant time.
pub(super) fn xor_if<const N: usize>(target: &mut [u8; N], source: &[u8; N], condition: Choice) {
    let mask = u8::conditional_select(&0, &u8::MAX, condition);
    xor_into(target, &source.map(|byte| byte & mask));
}

pub(super) fn get_bit(bits: &Seed, index: usize) -> Choice {
    Choice::from((bits[index / 8] >> (index % 8)) & 1)
}

/// The receiver's result of one extension.
pub(super) struct ReceiverOutput {
    /// The choice bits `β`.
    pub choices: SecretBuffer<ChoiceMasks>,
    /// The rows `V_j`.
    pub rows: SecretBuffer<Rows>,
    /// The hash of the request.
    pub transcript: Digest,
}

/// The sender's result of one extension.
pub(super) struct SenderOutput {
    /// `Δ`.
    pub delta: SecretBuffer<Seed>,
    /// The rows `W_j`. The receiver knows `W_j` if its choice bit is 0, and otherwise `W_j ⊕ Δ`.
    pub rows: SecretBuffer<Rows>,
    /// The hash of the request.
    pub transcript: Digest,
}

/// Derives the key under which rows are hashed.
///
/// The sender samples `salt`, so that a replayed request yields independent outputs.
pub(super) fn derive_pad_key(transcript: &Digest, salt: &[u8; 32]) -> Digest {
    hash_parts("pad key", &[transcript, salt])
}

/// The fields of a request.
pub(super) struct Request<'a> {
    pub nonce: &'a [u8; 32],
    pub matrix: &'a [u8],
    choice_hash: &'a FieldElement,
    response: &'a Digest,
}

impl<'a> Request<'a> {
    pub(super) fn parse(bytes: &'a [u8], matrix_size: usize) -> Option<Self> {
        let (nonce, bytes) = bytes.split_first_chunk()?;
        let (bytes, response) = bytes.split_last_chunk()?;
        let (matrix, choice_hash) = bytes.split_last_chunk()?;
        (matrix.len() == matrix_size).then_some(Self { nonce, matrix, choice_hash, response })
    }

    /// Runs check 1 on the sender's `columns`, `Q`, and returns the sender's output.
    pub(super) fn check_columns(
        &self,
        setup_id: &Digest,
        delta: &Seed,
        columns: &BitColumns,
    ) -> Result<SenderOutput, Rejection> {
        let challenge = Challenge::derive(setup_id, self.nonce, self.matrix);
        let mut hashes = challenge.hash_columns(columns);
        add_delta_multiples(delta, &mut hashes, |_| self.choice_hash);
        // Check 1.
        if !bool::from(challenge.compute_response(&hashes).ct_eq(self.response)) {
            return Err(Rejection::Inconsistent);
        }
        Ok(SenderOutput {
            delta: SecretArray::allocate_copy(delta),
            rows: transpose_columns(columns),
            transcript: challenge.hash_transcript(self.choice_hash, self.response),
        })
    }
}

/// The Fiat-Shamir challenge of check 1.
struct Challenge {
    matrix_digest: Digest,
    elements: [u128; 4],
}

impl Challenge {
    fn derive(setup_id: &Digest, nonce: &[u8; 32], matrix: &[u8]) -> Self {
        let matrix_digest = hash_buffer("matrix", &[setup_id, nonce], matrix);
        let bytes = [0, 1].map(|half| hash_parts("matrix challenge", &[&matrix_digest, &[half]]));
        let (elements, _) = bytes.as_flattened().as_chunks();
        let elements = std::array::from_fn(|index| u128::from_le_bytes(elements[index]));
        Self { matrix_digest, elements }
    }

    /// Hashes each column separately. The original KOS check, which hashes rows, lacks a proof.
    fn hash_columns(&self, columns: &BitColumns) -> SecretBuffer<[FieldElement; BASE_OT_COUNT]> {
        let mut hashes = SecretArray::<[FieldElement; BASE_OT_COUNT]>::allocate_zeros();
        kernel::hash_columns(&self.elements, columns, &mut **hashes);
        hashes
    }

    fn compute_response(&self, hashes: &[FieldElement; BASE_OT_COUNT]) -> Digest {
        hash_buffer("matrix response", &[&self.matrix_digest], hashes.as_flattened())
    }

    fn hash_transcript(&self, choice_hash: &FieldElement, response: &Digest) -> Digest {
        hash_parts("extension", &[&self.matrix_digest, choice_hash, response])
    }
}

fn collect_seeds(get_seed: impl Fn(usize) -> Seed) -> SecretBuffer<Seeds> {
    let mut seeds = SecretArray::<Seeds>::allocate_zeros();
    for index in 0..BASE_OT_COUNT {
        kernel::write_value(&mut seeds, index, &Zeroizing::new(get_seed(index)));
    }
    seeds
}

pub(super) fn derive_column_key(setup_id: &Digest, nonce: &[u8; 32]) -> Digest {
    hash_parts("column key", &[setup_id, nonce])
}

fn transpose_columns(columns: &BitColumns) -> SecretBuffer<Rows> {
    let mut rows = SecretArray::allocate_zeros();
    kernel::transpose_columns(columns, &mut rows);
    rows
}
