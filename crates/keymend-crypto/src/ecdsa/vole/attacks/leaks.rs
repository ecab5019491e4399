//! The leak scans of a whole cluster cannot know the secrets of a VOLE, so this test searches for them.

use super::*;
use crate::ecdsa::{answer_vole_request, request_vole};

#[test]
fn refill_contains_no_secret_of_either_half() {
    for kind in VoleKind::ALL {
        let rng = &mut ChaCha8Rng::seed_from_u64(1);
        let deltas = [sample_bytes(rng), sample_bytes(rng)];
        let DealtPair([receiver, sender]) = DealtPair::from_deltas(kind, deltas);
        let (pending, request) = request_vole(&receiver, rng).unwrap();
        let (sender_half, response) = answer_vole_request(&sender, &request, rng).unwrap();
        let receiver_half = pending.finish(&response, rng).unwrap().secrets;

        let inputs = sender_half.secrets.inputs;
        let outputs = sender_half.derandomize(&inputs, &receiver_half.gadget_seed).outputs;
        let scalars = [inputs, *outputs, receiver_half.outputs]
            .concat()
            .into_iter()
            .chain([receiver_half.factor]);
        let mut secrets: Vec<Vec<u8>> = scalars.map(|scalar| scalar.to_bytes().to_vec()).collect();
        secrets.extend([receiver_half.gadget_seed.to_vec(), deltas[1].to_vec()]);

        // A message stores a scalar as separate words, so the search is for each word, in both orders.
        let messages = [request, response.message].concat();
        let contains_word = |word: [u8; 4]| messages.array_windows().any(|window| *window == word);
        for (index, secret) in secrets.iter().enumerate() {
            for &word in secret.as_chunks().0 {
                assert!(
                    !contains_word(word) && !contains_word(u32::from_le_bytes(word).to_be_bytes()),
                    "{kind:?}: secret {index}"
                );
            }
        }
    }
}
