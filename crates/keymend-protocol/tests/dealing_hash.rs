//! Compares the hashes of a creation's commitment round (V6) with `tests/transcripts`.

use std::{collections::BTreeMap, fs, path::Path};

use keymend_crypto::ShareIndex;
use keymend_protocol::{DealingId, deal::compute_dealing_hash};

#[test]
fn reproduce_dealing_hashes() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/transcripts");
    for curve in ["ed25519", "secp256k1"] {
        let text = fs::read_to_string(directory.join(format!("sharing-{curve}.txt"))).unwrap();
        let lines: BTreeMap<_, _> = text.lines().filter_map(|line| line.split_once(' ')).collect();
        let read_value =
            |name: &str| const_hex::decode(lines[&*format!("{curve}/creation/{name}")]).unwrap();
        let dealing_id = DealingId(read_value("dealing_id").try_into().unwrap());
        for dealer in ShareIndex::ALL {
            let public = postcard::from_bytes(&read_value(&format!("{dealer}/public"))).unwrap();
            let hash = compute_dealing_hash(dealing_id, dealer, &public);
            assert_eq!(hash[..], read_value(&format!("{dealer}/dealing_hash")), "{curve} {dealer}");
        }
    }
}
