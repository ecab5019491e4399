//! Holder 3 cheats against holder 1 while they compute a VOLE of either construction.

use std::{collections::BTreeSet, sync::Barrier, thread};

use bytes::Bytes;
use keymend_crypto::{
    ShareIndex,
    ecdsa::{Check, VoleError, VoleKind, VoleResponse, answer_vole_request, request_vole},
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::{
    attempt::{Fixture, flip_bits},
    cheating::{CHEATER, HONEST_SIGNER, assert_destroys_setup},
};

fn create_request(fixture: &mut Fixture, receiver: ShareIndex, sender: ShareIndex) -> Bytes {
    request_vole(&fixture.setups.get_setup(receiver, sender), &mut fixture.rng).unwrap().1
}

fn edit_request(
    fixture: &mut Fixture,
    edit: impl FnOnce(&mut Bytes),
) -> Result<VoleResponse, VoleError> {
    let mut request = create_request(fixture, CHEATER, HONEST_SIGNER);
    edit(&mut request);
    let setup = fixture.setups.get_setup(HONEST_SIGNER, CHEATER);
    answer_vole_request(&setup, &request, &mut fixture.rng).map(|(_, response)| response)
}

fn edit_response(fixture: &mut Fixture, edit: impl FnOnce(&mut VoleResponse)) -> Option<VoleError> {
    let Fixture { setups, rng, .. } = fixture;
    let (pending, request) = request_vole(&setups.get_setup(HONEST_SIGNER, CHEATER), rng).unwrap();
    let (_, mut response) =
        answer_vole_request(&setups.get_setup(CHEATER, HONEST_SIGNER), &request, rng).unwrap();
    edit(&mut response);
    pending.finish(&response, rng).err()
}

/// Returns the offsets of bytes 0 and 32, of a byte in each of the last `field_count` fields of 16
/// bytes, and of 8 random bytes of a message.
fn list_offsets(length: usize, field_count: usize) -> impl Iterator<Item = usize> {
    let mut rng = ChaCha20Rng::seed_from_u64(1);
    let random_offsets = (0..8).map(move |part| (part * length + rng.random_range(0..length)) / 8);
    [0, 32]
        .into_iter()
        .chain((0..field_count).map(move |field| length - 1 - 16 * field))
        .chain(random_offsets)
}

#[test]
fn check_1_detects_an_inconsistent_extension() {
    for (kind, length) in [(VoleKind::Binary, 10_320), (VoleKind::Base16, 2_384)] {
        for offset in list_offsets(length, 4) {
            assert_destroys_setup(kind, |fixture| {
                let result = edit_request(fixture, |request| {
                    assert_eq!(request.len(), length);
                    flip_bits(request, offset, 1);
                });
                assert_eq!(result.err(), Some(VoleError::CheckFailed(Check::Extension)));
            });
        }
    }
}

#[test]
fn check_2_detects_inconsistent_corrections() {
    let expected = Some(VoleError::CheckFailed(Check::Vole));
    for kind in VoleKind::ALL {
        for offset in list_offsets(kind.get_response_size(), 7) {
            assert_destroys_setup(kind, |fixture| {
                let error = edit_response(fixture, |response| {
                    assert_eq!(response.message.len(), kind.get_response_size());
                    flip_bits(&mut response.message, offset, 1);
                });
                assert_eq!(error, expected);
            });
        }
        assert_destroys_setup(kind, |fixture| {
            assert_eq!(edit_response(fixture, |response| response.number ^= 1), expected);
        });
    }
}

/// S3: of many concurrent dishonest requests, check 1 examines exactly one.
#[test]
fn concurrent_requests_fail_check_1_only_once() {
    const THREAD_COUNT: usize = 8;
    for (seed, kind) in (0..).zip(VoleKind::ALL.repeat(5)) {
        let mut fixture = Fixture::with_kind(seed, kind);
        let (barrier, setup) =
            (&Barrier::new(THREAD_COUNT), &fixture.setups.get_setup(HONEST_SIGNER, CHEATER));
        let errors = thread::scope(|scope| {
            let threads = [(); THREAD_COUNT].map(|()| {
                let mut request = create_request(&mut fixture, CHEATER, HONEST_SIGNER);
                flip_bits(&mut request, 32, 1);
                let mut rng = ChaCha20Rng::from_rng(&mut fixture.rng);
                scope.spawn(move || {
                    barrier.wait();
                    answer_vole_request(setup, &request, &mut rng).err().unwrap()
                })
            });
            threads.map(|thread| thread.join().unwrap())
        });
        let refusals = errors.iter().filter(|error| **error == VoleError::SetupDestroyed);
        assert_eq!(refusals.count(), THREAD_COUNT - 1);
    }
}

/// With equal pads, the corrections of two responses would differ by the difference of the inputs in
/// every row. The lowest words of the last column would then have at most 2 distinct differences.
#[test]
fn replayed_extension_request_gets_independent_pads() {
    for (kind, row_count) in [(VoleKind::Binary, 512), (VoleKind::Base16, 112)] {
        let mut fixture = Fixture::with_kind(11, kind);
        let recorded = create_request(&mut fixture, CHEATER, HONEST_SIGNER);
        let [first, second] = [(); 2].map(|()| {
            let message =
                edit_request(&mut fixture, |request| *request = recorded.clone()).unwrap().message;
            let (words, _) = message[message.len() - 96 - 32 * row_count..].as_chunks();
            words[..row_count].iter().map(|word| u32::from_le_bytes(*word)).collect::<Vec<_>>()
        });
        let differences = first.iter().zip(second).map(|(left, right)| left.wrapping_sub(right));
        assert_eq!(differences.collect::<BTreeSet<_>>().len(), row_count);
    }
}

/// If two requests expanded the seeds alike, every column would differ by the same choice bits.
#[test]
fn extension_requests_do_not_expose_the_choice_bits() {
    for (kind, column_size, column_count) in
        [(VoleKind::Binary, 80, 128), (VoleKind::Base16, 72, 32)]
    {
        let mut fixture = Fixture::with_kind(10, kind);
        let [first, second] =
            [(); 2].map(|()| create_request(&mut fixture, HONEST_SIGNER, CHEATER));
        let difference: Vec<u8> =
            first.iter().zip(&second).map(|(left, right)| left ^ right).collect();
        let columns = difference[32..].chunks(column_size).take(column_count);
        assert_eq!(columns.collect::<BTreeSet<_>>().len(), column_count);
    }
}

#[test]
fn malformed_messages_keep_the_setup() {
    let resize = |bytes: &mut Bytes, change: isize| {
        let mut edited = bytes.to_vec();
        edited.resize(bytes.len().saturating_add_signed(change), 0);
        *bytes = edited.into();
    };
    for (kind, column_size) in [(VoleKind::Binary, 16_384), (VoleKind::Base16, 3_584)] {
        let (fixture, mut errors) = (&mut Fixture::with_kind(12, kind), Vec::new());
        for change in [isize::MIN, -16_000, -80, -72, -1, 1, 4, 512, 100_000] {
            errors.push(edit_request(fixture, |request| resize(request, change)).err());
            errors.push(edit_response(fixture, |response| resize(&mut response.message, change)));
        }
        // The first and the last column of the corrections, and the combined input.
        let end = kind.get_response_size() - 96;
        for range in [
            end - 3 * column_size..end - 2 * column_size,
            end - column_size..end,
            end + 32..end + 64,
        ] {
            errors.push(edit_response(fixture, |response| {
                let mut edited = response.message.to_vec();
                edited[range].fill(0xff);
                response.message = edited.into();
            }));
        }
        assert!(
            errors.iter().all(|error| *error == Some(VoleError::InvalidEncoding)),
            "{errors:?}"
        );
        assert_eq!(fixture.list_destroyed_setups(), []);
    }
}
