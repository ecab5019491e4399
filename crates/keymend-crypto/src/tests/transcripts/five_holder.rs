//! The transcript of the five-holder protocol, which `docs/internals/ecdsa-five-holders.md` specifies.

use super::{Stream, Transcript, load_sharing_transcript};
use crate::{
    Curve, Quorum, Scheme, ShareIndex,
    derivation::{Tweak, derive_target},
    ecdsa::{Fragment, five_holder::*},
    tests::support::*,
};

const NODE_IDS: [u32; 5] = [0x0200, 0x0101, 0x0102_0304, 7, 0x00ff];

impl Transcript {
    fn compare_five_holders(&mut self, prefix: &str, key: &SharedKey, path: &[u32], index: u8) {
        let mut stream = Stream::new(prefix);
        let [record_digest, chain_code, digest] = [(); 3].map(|()| stream.draw_bytes());
        let sequence = u64::from_le_bytes(stream.draw_bytes());
        let holders = NODE_IDS.map(|node_id| Process { node_id, boot_id: stream.draw_bytes() });
        let seeds = Quorum::ALL.map(|triple| (triple, TripleSeed::generate(&mut stream)));
        let seed_ids = seeds.each_ref().map(|(triple, seed)| {
            seed.compute_id(triple.get_indexes().map(|index| holders[index.to_offset()]))
        });
        self.compare_value(prefix, "seed_ids", &seed_ids.map(|seed_id| seed_id.0));
        let (scheme, public_key) = (Scheme::EcdsaSecp256k1, key.commitments.get_public_key());
        let target = derive_target(scheme, &public_key, &chain_code, path, &Tweak::None).unwrap();
        let coordinator = build_index(index);
        let request = SigningRequest {
            coordinator,
            sequence,
            holders,
            record_digest,
            target,
            digest,
            seed_ids,
        };

        let signers = ShareIndex::ALL.map(|own| {
            let seeds = list_own_triples(own).map(|(offset, _)| &seeds[offset].1);
            (own, start_signing(&request, key.get_share(own), seeds).unwrap())
        });
        let messages = signers.each_ref().map(|(_, signer)| signer.get_message());
        let fragments = signers.map(|(own, signer)| {
            let mut incoming = messages.to_vec();
            let (name, message) =
                (format!("{prefix}/round1/{own}"), incoming.remove(own.to_offset()));
            let NonceMessage { context, point, y_coordinate: _ } = message;
            self.compare_value(&name, "context", &context);
            self.compare_value(&name, "point", &point);
            let fragment = signer.compute_fragment(&incoming.try_into().unwrap()).unwrap();
            let name = format!("{prefix}/round2/{own}");
            compare_fields!(
                self,
                &name,
                &fragment,
                Fragment { nonce_point, numerator, denominator }
            );
            fragment
        });
        let signature = aggregate(&target, &digest, &fragments).unwrap();
        self.compare_value(prefix, "signature", &signature.bytes);
        self.compare_value(prefix, "recovery_id", &signature.recovery_id);
    }
}

#[test]
fn reproduce_five_holder_transcript() {
    run_on_real_backends(|_| {
        let key = load_sharing_transcript(Curve::Secp256k1).compare_creation(Curve::Secp256k1);
        let mut transcript = Transcript::load_file("ecdsa-five-holders.txt");
        transcript.compare_five_holders("five/root", &key, &[], 1);
        transcript.compare_five_holders("five/child", &key, &[7, (1 << 31) - 1], 4);
        transcript.assert_complete();
    });
}
