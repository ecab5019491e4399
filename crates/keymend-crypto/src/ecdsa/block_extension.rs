//! OT extension for the base-16 VOLE: SoftSpokenOT with `k = 4` and 448 OTs.
//!
//! The matrix `U` has one column per block of `Δ`, not per bit. Check 1 and the outputs are those of
//! `extension.rs`.

use bytes::Bytes;
use rand_core::CryptoRng;

use super::{
    error::Rejection,
    extension::{
        ReceiverOutput, Request, Seed, SenderOutput, add_delta_multiples, derive_column_key,
        finish_request, sample_request,
    },
    hash::Digest,
    kernel::{self, BitColumn, LeafSeeds, SecretArray, SecretBuffer, UNUSED_BYTES, xor_into},
    parameters::{BLOCK_COUNT, DIGIT_BITS},
};

/// A [`BitColumn`] without its unused bytes: 448 choice bits and 128 mask bits.
type PackedColumn = [u8; size_of::<BitColumn>() - (UNUSED_BYTES.end - UNUSED_BYTES.start)];

/// The long-term state of the extension receiver: all 16 seeds of every block.
pub(super) struct ReceiverLeaves {
    pub seeds: SecretBuffer<LeafSeeds>,
}

impl ReceiverLeaves {
    /// Samples the choice bits and returns the receiver's output and its request.
    pub(super) fn create_request(
        &self,
        setup_id: &Digest,
        rng: &mut impl CryptoRng,
    ) -> (ReceiverOutput, Bytes) {
        let mut choices = SecretArray::<BitColumn>::ZERO;
        let nonce = sample_request(&mut choices, rng);
        choices[UNUSED_BYTES].fill(0);
        let (mut totals, mut columns) = (SecretArray::ZERO, SecretArray::ZERO);
        let column_key = derive_column_key(setup_id, &nonce);
        kernel::expand_blocks(&column_key, &self.seeds, &mut totals, &mut columns);
        let matrix = totals.each_mut().map(|total| {
            xor_into(total, &choices);
            pack_column(total)
        });
        finish_request(setup_id, &nonce, matrix.as_flattened(), &choices, &columns)
    }
}

/// The long-term state of the extension sender: `Δ`, and the seeds with zeros at `Δ_b` of block `b`.
pub(super) struct SenderLeaves {
    pub delta: SecretBuffer<Seed>,
    pub seeds: SecretBuffer<LeafSeeds>,
}

impl SenderLeaves {
    /// Runs check 1 on `request` and returns the sender's output.
    ///
    /// The outcome for a dishonest request depends on `Δ`. After [`Rejection::Inconsistent`],
    /// these seeds must never be used again.
    pub(super) fn accept_request(
        &self,
        setup_id: &Digest,
        request: &[u8],
    ) -> Result<SenderOutput, Rejection> {
        let request = Request::parse(request, BLOCK_COUNT * size_of::<PackedColumn>())
            .ok_or(Rejection::Malformed)?;
        let (mut totals, mut columns) = (SecretArray::ZERO, SecretArray::ZERO);
        let column_key = derive_column_key(setup_id, request.nonce);
        kernel::expand_blocks(&column_key, &self.seeds, &mut totals, &mut columns);
        for (total, packed) in totals.iter_mut().zip(request.matrix.as_chunks().0) {
            xor_into(total, &unpack_column(packed));
        }
        // The expansion of the zero seed is in both terms or in neither, so it cancels.
        add_delta_multiples(&self.delta, &mut columns, |index| &totals[index / DIGIT_BITS]);
        request.check_columns(setup_id, &self.delta, &columns)
    }
}

fn pack_column(column: &BitColumn) -> PackedColumn {
    let mut packed = [0; size_of::<PackedColumn>()];
    packed[..UNUSED_BYTES.start].copy_from_slice(&column[..UNUSED_BYTES.start]);
    packed[UNUSED_BYTES.start..].copy_from_slice(&column[UNUSED_BYTES.end..]);
    packed
}

fn unpack_column(packed: &PackedColumn) -> BitColumn {
    let mut column = [0; size_of::<BitColumn>()];
    column[..UNUSED_BYTES.start].copy_from_slice(&packed[..UNUSED_BYTES.start]);
    column[UNUSED_BYTES.end..].copy_from_slice(&packed[UNUSED_BYTES.start..]);
    column
}
