//! Compares each operation with `blake3`, `k256` or its definition.

use k256::Scalar;
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use super::{scalars::read_integer, *};
use crate::ecdsa::hash::reduce_bytes;

/// Big-endian integers around 0, `2^256 − q`, `q` and `2^256`, where carries and reductions change.
fn list_edge_values() -> Vec<[u8; 32]> {
    let complement = reduce_bytes(&[0xff; 32]) + Scalar::ONE;
    let mut values: Vec<[u8; 32]> = [Scalar::ZERO, Scalar::ONE, -Scalar::ONE, -complement]
        .into_iter()
        .chain([complement - Scalar::ONE, complement, complement + Scalar::ONE])
        .map(|scalar| scalar.to_bytes().into())
        .collect();
    let mut order = values[2];
    order[31] += 1;
    values.extend([order, [0xff; 32]]);
    values
}

/// Returns an edge value in three of four cases.
fn sample_integer(rng: &mut ChaCha20Rng, edge_values: &[[u8; 32]]) -> [u8; 32] {
    edge_values.get(rng.random_range(0..12)).copied().unwrap_or_else(|| rng.random())
}

fn create_column<const N: usize>(
    mut get_integer: impl FnMut(usize) -> [u8; 32],
) -> ScalarColumn<N> {
    let mut column = ScalarColumn::ZERO;
    for row in 0..N {
        for (offset, byte) in get_integer(row).into_iter().rev().enumerate() {
            column[offset / 4][row][offset % 4] = byte;
        }
    }
    column
}

fn read_scalar<const N: usize>(column: &ScalarColumn<N>, row: usize) -> Scalar {
    reduce_bytes(&read_integer(column, row))
}

fn assert_rows(column: &ScalarColumn, get_expected: impl Fn(usize) -> Scalar) {
    for row in 0..OT_COUNT {
        assert_eq!(read_integer(column, row)[..], get_expected(row).to_bytes()[..], "row {row}");
    }
}

fn get_bit(column: &BitColumn, row: usize) -> u8 {
    let position = 32 * (row % 16) + row / 16;
    (column[position / 8] >> (position % 8)) & 1
}

fn expand_with_library<const N: usize>(key: &[u8; 32], value: [u8; 16], index: usize) -> [u8; N] {
    let mut output = [0; N];
    let mut hasher = blake3::Hasher::new_keyed(key);
    hasher.update(&value).update(&(index as u32).to_le_bytes()).finalize_xof().fill(&mut output);
    output
}

#[test]
fn expansion_equals_keyed_blake3() {
    let mut rng = ChaCha20Rng::seed_from_u64(1);
    let (key, seeds, rows): ([u8; 32], Seeds, Rows) = rng.random();
    let mut columns = BitColumns::ZERO;
    expand_columns(&key, &seeds, &mut columns);
    for (index, column) in columns.iter().enumerate() {
        assert_eq!(*column, expand_with_library(&key, read_value(&seeds, index), index));
    }
    let (mut gadget, mut expected) = (ScalarColumn::ZERO, [0; 32 * DIGIT_COUNT]);
    expand_key(&key, &mut gadget);
    blake3::Hasher::new_keyed(&key).finalize_xof().fill(&mut expected);
    assert_eq!(gadget.as_flattened().as_flattened(), expected);
    let mut pads = [ScalarColumn::ZERO; 3];
    let shift: u128 = rng.random();
    expand_pads(&key, &rows, &shift.to_le_bytes(), 7, &mut pads);
    for row in 0..OT_COUNT {
        let pad: Vec<u8> = pads.as_flattened().iter().flat_map(|words| words[row]).collect();
        let value = u128::from_le_bytes(read_value(&rows, row)) ^ shift;
        assert_eq!(pad, expand_with_library::<96>(&key, value.to_le_bytes(), 7 + row));
    }
}

#[test]
fn transposition_and_choice_masks_number_rows_alike() {
    let mut columns = BitColumns::ZERO;
    ChaCha20Rng::seed_from_u64(2).fill_bytes(columns.as_flattened_mut());
    let mut rows = Rows::ZERO;
    transpose_columns(&columns, &mut rows);
    let masks = expand_choices(&columns[0]);
    for row in 0..OT_COUNT {
        let expected = columns
            .iter()
            .rev()
            .fold(0, |value, column| value << 1 | u128::from(get_bit(column, row)));
        assert_eq!(read_value(&rows, row), expected.to_le_bytes(), "row {row}");
        assert_eq!(masks[row], [get_bit(&columns[0], row) * 0xff; 4], "row {row}");
    }
}

#[test]
fn scalar_operations_equal_k256() {
    let edge_values = list_edge_values();
    for seed in 0..60 {
        let rng = &mut ChaCha20Rng::seed_from_u64(seed);
        let choices: BitColumn = rng.random();
        let masks = expand_choices(&choices);
        let get_choice = |row| Scalar::from(u64::from(get_bit(&choices, row)));
        let columns: [ScalarColumn; 3] =
            [(); 3].map(|()| create_column(|_| sample_integer(rng, &edge_values)));
        let [offset, challenges @ ..] =
            [(); 3].map(|()| reduce_bytes(&sample_integer(rng, &edge_values)));
        let read = |index: usize, row| read_scalar(&columns[index], row);

        let mut output = columns[0];
        subtract_and_offset(&mut output, &columns[1], &offset);
        assert_rows(&output, |row| read(1, row) - read(0, row) + offset);

        output = columns[0];
        add_selected(&mut output, &columns[1], &masks);
        assert_rows(&output, |row| read(0, row) + get_choice(row) * read(1, row));

        let digits = [(); OT_COUNT].map(|()| [rng.random_range(0..16), 0, 0, 0]);
        let get_digit = |row: usize| Scalar::from(u64::from(digits[row][0]));
        combine_columns(&challenges, &columns, &offset, &digits, &mut output);
        assert_rows(&output, |row| {
            challenges[0] * read(0, row)
                + challenges[1] * read(1, row)
                + read(2, row)
                + get_digit(row) * offset
        });

        let gadget = Gadget::from_fn(|row| read(0, row));
        let expected: Scalar = (0..OT_COUNT).map(|row| read(0, row) * read(1, row)).sum();
        assert_eq!(gadget.multiply_column(&columns[1]), expected);
        let expected: Scalar = (0..OT_COUNT).map(|row| read(0, row) * get_digit(row)).sum();
        assert_eq!(gadget.multiply_digits(&digits), expected);
    }
}

/// The first trees have one edge value in all leaves, which gives the largest and smallest sums.
#[test]
fn sums_of_leaves_equal_k256() {
    let edge_values = list_edge_values();
    for seed in 0..200 {
        let rng = &mut ChaCha20Rng::seed_from_u64(seed);
        let digits = [(); 16].map(|()| [rng.random_range(0..16), 0, 0, 0]);
        let mut sample = || sample_integer(rng, &edge_values);
        let pads =
            create_column(|row| edge_values.get(row % 16).copied().unwrap_or_else(&mut sample));
        let (received, input) = (create_column(|_| sample()), reduce_bytes(&sample()));
        let ([mut correction, mut sender_output, mut receiver_output], group) =
            ([ScalarColumn::ZERO; 3], seed as usize % 7);
        let sum_words = |get_weight: fn(u64) -> u64| {
            pads.map(|words: [Word; 256]| {
                std::array::from_fn(|lane| {
                    let get_word =
                        |leaf: u64| u64::from(u32::from_le_bytes(words[16 * leaf as usize + lane]));
                    (0..16).map(|leaf| get_weight(leaf) * get_word(leaf)).sum()
                })
            })
        };
        let sums = &[sum_words(|_| 1), sum_words(|leaf| leaf)];
        tree::write_sender_rows(
            sums,
            &scalars::split_into_words(&input),
            group,
            &mut correction,
            &mut sender_output,
        );
        tree::write_receiver_rows(sums, &digits, group, &received, &mut receiver_output);
        for lane in 0..16 {
            let (row, digit) = (16 * group + lane, Scalar::from(u64::from(digits[lane][0])));
            let get_pad = |leaf: u64| read_scalar(&pads, 16 * leaf as usize + lane);
            let total: Scalar = (0..16).map(get_pad).sum();
            let weighted: Scalar = (0..16).map(|leaf| Scalar::from(leaf) * get_pad(leaf)).sum();
            let expected =
                [total + input, weighted, weighted + digit * (read_scalar(&received, row) - total)];
            let actual = [&correction, &sender_output, &receiver_output]
                .map(|column| read_integer(column, row));
            assert_eq!(
                actual,
                expected.map(|scalar| <[u8; 32]>::from(scalar.to_bytes())),
                "row {row}"
            );
        }
    }
}

#[test]
fn inner_product_of_the_largest_values_does_not_overflow() {
    let gadget = Gadget::from_fn(|_| -Scalar::ONE);
    let negated_count = -Scalar::from(OT_COUNT as u64);
    let product = gadget.multiply_column(&create_column(|_| [0xff; 32]));
    assert_eq!(product, negated_count * reduce_bytes(&[0xff; 32]));
    assert_eq!(
        gadget.multiply_digits(&[[15, 0, 0, 0]; OT_COUNT]),
        negated_count * Scalar::from(15u64)
    );
}

#[test]
fn only_integers_below_the_group_order_are_canonical() {
    for value in list_edge_values() {
        let column: ScalarColumn =
            create_column(|row| if row == OT_COUNT - 1 { value } else { [1; 32] });
        assert_eq!(are_canonical(&column), reduce_bytes(&value).to_bytes()[..] == value[..]);
    }
}

/// The last back end is the `aes` crate. The transcripts compare the first with Python's AES.
#[test]
fn aes_back_ends_agree() {
    let rng = &mut ChaCha20Rng::seed_from_u64(3);
    let (key, delta, seeds, rows): ([u8; 32], [u8; 16], LeafSeeds, DigitRows) = rng.random();
    let digits = [(); DIGIT_COUNT].map(|()| [rng.random_range(0..16), 0, 0, 0]);
    let results = [0, 1, 2, 3].map(|skipped_count| {
        blocks::SKIPPED_COUNT.set(skipped_count);
        let (mut totals, mut columns, mut trees) = (Zeroed::ZERO, Zeroed::ZERO, Zeroed::ZERO);
        let [mut corrections, mut sent, mut received] = [DigitScalars::ZERO; 3];
        expand_blocks(&key, &seeds, &mut totals, &mut columns);
        build_trees(
            &key,
            &rows,
            &delta,
            &[Scalar::ONE; 3],
            &mut trees,
            &mut corrections,
            &mut sent,
        );
        evaluate_trees(&key, &rows, &digits, &trees, &corrections, &mut received);
        (totals, columns, trees, corrections, sent, received)
    });
    for (skipped_count, result) in results.iter().enumerate() {
        assert!(*result == results[3], "skipped_count {skipped_count}");
    }
}
