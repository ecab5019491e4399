//! Import, backup and restore.

use rand_chacha::ChaCha8Rng;

use super::support::{SharedKey, build_quorum, corrupt_secret, run_on_all_groups};
use crate::encryption::{DecryptionKey, EncryptionKey};
use crate::group::{Group, Scalar, dispatch};
use crate::transfer::{
    DEALING_LENGTH, EncryptedDealing, Identifier, combine_backup, combine_import,
    compute_public_key, encode_identifier, verify_sources,
};
use crate::{
    Commitments, Curve, Error, PointBytes, Quorum, Result, SecretScalar, ShareIndex, verify_share,
};

const CONTEXT: [u8; 32] = [3; 32];
const SALT: [u8; 32] = [4; 32];

type SourceShare = (Option<Identifier>, SecretScalar);

struct Recipients(Curve, [DecryptionKey; 5]);

impl Recipients {
    fn generate(curve: Curve, rng: &mut ChaCha8Rng) -> Self {
        Self(curve, std::array::from_fn(|_| DecryptionKey::generate(rng)))
    }

    fn deal_secret(&self, secret: &SecretScalar, rng: &mut ChaCha8Rng) -> EncryptedDealing {
        let public_keys = self.1.each_ref().map(DecryptionKey::get_public_key);
        EncryptedDealing::deal_secret(self.0, secret, &public_keys, &CONTEXT, rng).unwrap()
    }

    fn decrypt_sub_share(&self, dealing: &EncryptedDealing, index: ShareIndex) -> SecretScalar {
        dealing.decrypt_sub_share(index, &self.1[index.to_offset()], &CONTEXT).unwrap()
    }

    /// Checks that all recipients get a share of one polynomial with the constant `public_key`.
    fn import_shares(
        &self,
        public_key: &PointBytes,
        shares: &[SourceShare],
        rng: &mut ChaCha8Rng,
    ) -> Result<()> {
        let dealings: Vec<_> =
            shares.iter().map(|(_, share)| self.deal_secret(share, rng)).collect();
        let sources: Vec<_> = shares.iter().map(|share| share.0).zip(&dealings).collect();
        let results = ShareIndex::ALL.map(|index| {
            let sub_shares: Vec<_> =
                dealings.iter().map(|dealing| self.decrypt_sub_share(dealing, index)).collect();
            combine_import(self.0, public_key, &sources, &SALT, index, &sub_shares)
        });
        let first: Result<Commitments> =
            results[0].as_ref().map(|pair| pair.0).map_err(Clone::clone);
        assert_eq!(verify_sources(self.0, public_key, &sources), first.clone().map(drop));
        let commitments = first?;
        assert_eq!(commitments.get_public_key(), *public_key);
        for (index, result) in ShareIndex::ALL.into_iter().zip(results) {
            verify_share(self.0, &commitments, index, result?.1.expose_secret().clone())?;
        }
        Ok(())
    }
}

/// Returns a public key, and `share_count` of its shares with random identifiers.
fn split_random_key(
    curve: Curve,
    threshold: usize,
    share_count: usize,
    rng: &mut ChaCha8Rng,
) -> (PointBytes, Vec<SourceShare>) {
    dispatch!(curve, G => {
        let mut generate_scalar = || <G as Group>::Scalar::generate_random(rng);
        let coefficients: Vec<_> = (0..threshold).map(|_| generate_scalar()).collect();
        let create_share = |_| {
            let point = generate_scalar();
            let value = coefficients.iter().copied().rev().reduce(|sum, term| sum * point + term);
            (Some(point.encode_bytes()), SecretScalar::from_scalar(&value.unwrap()))
        };
        let key = SecretScalar::from_scalar(&coefficients[0]);
        (compute_public_key(curve, &key).unwrap(), (0..share_count).map(create_share).collect())
    })
}

#[test]
fn imports_shamir_shares_of_any_threshold_and_identifiers() {
    run_on_all_groups(|curve, rng| {
        let recipients = Recipients::generate(curve, rng);
        for (threshold, share_count) in [(1, 1), (2, 2), (3, 3), (3, 5), (7, 7)] {
            let (public_key, shares) = split_random_key(curve, threshold, share_count, rng);
            recipients.import_shares(&public_key, &shares, rng).unwrap();
            let result = recipients.import_shares(&public_key, &shares[..threshold - 1], rng);
            assert_eq!(result, Err(Error::PublicKeyMismatch));
        }
    });
}

#[test]
fn imports_additive_shares_of_the_key_or_its_negation() {
    run_on_all_groups(|curve, rng| {
        let recipients = Recipients::generate(curve, rng);
        dispatch!(curve, G => {
            let terms = [(); 2].map(|()| <G as Group>::Scalar::generate_random(rng));
            let shares = terms.map(|term| (None, SecretScalar::from_scalar(&term)));
            for key in [terms[0] + terms[1], -(terms[0] + terms[1])] {
                let public_key = G::encode_point(&G::multiply_generator(&key));
                recipients.import_shares(&public_key, &shares, rng).unwrap();
            }
        });
    });
}

/// I1
#[test]
fn refuses_a_wrong_share_or_identifier() {
    run_on_all_groups(|curve, rng| {
        let recipients = Recipients::generate(curve, rng);
        let (public_key, shares) = split_random_key(curve, 3, 3, rng);
        let (identifier, share) = shares[0].clone();
        for (replacement, expected) in [
            ((identifier, corrupt_secret(&share)), Error::PublicKeyMismatch),
            ((Some(encode_identifier(curve, 1)), share.clone()), Error::PublicKeyMismatch),
            ((Some(encode_identifier(curve, 0)), share.clone()), Error::InvalidIdentifiers),
            ((Some([0xff; 32]), share.clone()), Error::InvalidIdentifiers),
            ((shares[1].0, share.clone()), Error::InvalidIdentifiers),
            ((None, share.clone()), Error::InvalidIdentifiers),
        ] {
            let shares = [&[replacement], &shares[1..]].concat();
            assert_eq!(recipients.import_shares(&public_key, &shares, rng), Err(expected));
        }
    });
}

#[test]
fn salt_changes_the_polynomial_and_a_wrong_sub_share_is_refused() {
    run_on_all_groups(|curve, rng| {
        let (recipients, index) = (Recipients::generate(curve, rng), ShareIndex::ALL[1]);
        let (public_key, shares) = split_random_key(curve, 1, 1, rng);
        let dealing = recipients.deal_secret(&shares[0].1, rng);
        let sub_share = recipients.decrypt_sub_share(&dealing, index);
        let combine = |salt, sub_share| {
            combine_import(curve, &public_key, &[(None, &dealing)], &salt, index, &[sub_share])
                .map(|(commitments, _)| commitments.0)
        };
        let [first, second] = [SALT, [5; 32]].map(|salt| combine(salt, sub_share.clone()).unwrap());
        assert!(first[0] == second[0] && first[1] != second[1] && first[2] != second[2]);
        assert_eq!(combine(SALT, corrupt_secret(&sub_share)), Err(Error::ShareMismatch(index)));
    });
}

/// I2
#[test]
fn sub_share_decrypts_only_with_its_key_index_context_and_commitments() {
    run_on_all_groups(|curve, rng| {
        let (key, [first, second, ..]) = (DecryptionKey::generate(rng), ShareIndex::ALL);
        let secret = split_random_key(curve, 1, 1, rng).1.remove(0).1;
        let mut deal_to = |public_key| {
            EncryptedDealing::deal_secret(curve, &secret, &[public_key; 5], &CONTEXT, rng)
        };
        assert_eq!(deal_to(EncryptionKey([0; 32])), Err(Error::InvalidPoint));
        let dealing = deal_to(key.get_public_key()).unwrap();
        dealing.decrypt_sub_share(second, &key, &CONTEXT).unwrap();
        let (mut shifted, mut recommitted) = (dealing.clone(), dealing.clone());
        shifted.0[DEALING_LENGTH - 400..].rotate_left(80);
        recommitted.0[98] ^= 1;
        for (dealing, key, context) in [
            (&dealing, &DecryptionKey::generate(rng), CONTEXT),
            (&dealing, &key, SALT),
            (&shifted, &key, CONTEXT),
            (&recommitted, &key, CONTEXT),
        ] {
            let result = dealing.decrypt_sub_share(first, key, &context);
            assert_eq!(result, Err(Error::InvalidCiphertext(first)));
        }
    });
}

/// X2, P9
#[test]
fn any_three_custodians_restore_from_any_three_dealings() {
    run_on_all_groups(|curve, rng| {
        let (key, custodians) =
            (SharedKey::create_random(curve, rng), Recipients::generate(curve, rng));
        let dealings = ShareIndex::ALL
            .map(|holder| custodians.deal_secret(key.get_share(holder).expose_secret(), rng));
        for (offset, holder) in ShareIndex::ALL.into_iter().enumerate() {
            dealings[offset].verify_constant_term(curve, &key.commitments, holder).unwrap();
            let result =
                dealings[(offset + 1) % 5].verify_constant_term(curve, &key.commitments, holder);
            assert_eq!(result, Err(Error::ShareMismatch(holder)));
        }
        let compute_share = |dealers: Quorum, custodian: ShareIndex| {
            let sub_shares = dealers.get_indexes().map(|holder| {
                let dealing = &dealings[holder.to_offset()];
                let sub_share = custodians.decrypt_sub_share(dealing, custodian);
                assert_ne!(sub_share, *key.get_share(holder).expose_secret());
                assert!(
                    dealing.verify_sub_share(curve, custodian, corrupt_secret(&sub_share)).is_err()
                );
                dealing.verify_sub_share(curve, custodian, sub_share).unwrap()
            });
            let share = combine_backup(dealers, &sub_shares).unwrap();
            assert_ne!(share, *key.get_share(custodian).expose_secret());
            (Some(encode_identifier(curve, custodian.get().into())), share)
        };
        let (public_key, holders) =
            (key.commitments.get_public_key(), Recipients::generate(curve, rng));
        for (dealers, members) in Quorum::ALL.into_iter().zip(Quorum::ALL.into_iter().rev()) {
            let shares = members.get_indexes().map(|custodian| compute_share(dealers, custodian));
            holders.import_shares(&public_key, &shares, rng).unwrap();
        }
        let mixed = [([1, 2, 3], 0), ([1, 2, 3], 1), ([1, 2, 4], 2)]
            .map(|(dealers, offset)| compute_share(build_quorum(dealers), ShareIndex::ALL[offset]));
        assert_eq!(holders.import_shares(&public_key, &mixed, rng), Err(Error::PublicKeyMismatch));
    });
}
