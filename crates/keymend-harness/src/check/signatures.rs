//! P1, and the uniqueness of nonces.

use rayon::prelude::*;

use super::{ItemVerdict, Rule, Violations};
use crate::algebra::is_valid_signature;
use crate::history::{History, Message, Outcome};
use crate::scenario::Operation;

/// Verifies every signature under the public key from its key's creation, or one derived from it.
pub fn check_signatures(
    history: &History,
    verdicts: &mut [Vec<ItemVerdict>],
    violations: &mut Violations,
) {
    history.requests.par_iter().zip(&mut *verdicts).for_each(|(request, verdicts)| {
        for (item, verdict) in request.items.iter().zip(verdicts) {
            if let (Outcome::Signature(signature), Some(index)) = (&item.outcome, item.key) {
                let (key, message) = (&history.keys[index], item.message.generate_bytes());
                verdict.is_invalid = !item.derive_public_key(key).is_some_and(|public_key| {
                    is_valid_signature(key.scheme, &public_key, &message, signature)
                });
            }
        }
    });
    for (request, verdicts) in history.requests.iter().zip(verdicts) {
        for (item, _) in
            request.items.iter().zip(verdicts).filter(|(_, verdict)| verdict.is_invalid)
        {
            violations.add_violation(
                Rule::InvalidSignature,
                format_args!(
                    "the {} signature scheduled at {:.3} ms does not verify",
                    item.scheme, request.interval.start_ms
                ),
            );
        }
    }
    let signatures =
        history.list_items(Operation::Sign).filter_map(|(_, item)| match &item.outcome {
            Outcome::Signature(signature) => Some((signature, item.message)),
            _ => None,
        });
    find_reused_nonces(signatures, violations);
}

/// Reports each nonce that signs two different messages. A signature starts with its nonce.
fn find_reused_nonces<'a>(
    signatures: impl Iterator<Item = (&'a [u8; 64], Message)>,
    violations: &mut Violations,
) {
    let mut nonces: Vec<_> =
        signatures.map(|(signature, message)| (&signature[..32], message)).collect();
    nonces.par_sort_unstable_by_key(|(nonce, _)| *nonce);
    for pair in nonces.windows(2) {
        if pair[0].0 == pair[1].0 && pair[0].1.generate_bytes() != pair[1].1.generate_bytes() {
            violations.add_violation(
                Rule::NonceReused,
                format_args!("two messages share the nonce {}", const_hex::encode(pair[0].0)),
            );
        }
    }
}
