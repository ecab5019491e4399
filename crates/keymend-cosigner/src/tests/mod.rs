//! Tests without a cluster. `tests/withdrawals` checks each chain's effects with that chain's libraries.

mod identity;
mod ledger;
mod requests;
mod rules;

use std::path::Path;

use keymend_api::PreparedBatch;
use keymend_crypto::identity::{PublicKey, SigningKey};
use keymend_crypto::{PointBytes, Scheme};
use keymend_types::api::{Item, Operation, SignArguments};
use keymend_types::cluster::LayoutId;
use keymend_types::key::KeyDescriptor;
use keymend_types::{ClusterId, LayoutDigest, RequestId, Seed};
use keymend_wallet::{AccountKey, SigningPlan, Transaction, TransactionFormat};
use serde_json::json;

use crate::Rules;
use crate::server::get_unix_time_ms;

const CLUSTER_ID: ClusterId = ClusterId([1; 16]);
const RECIPIENT: &str = "0x000000000000000000000000000000000000dEaD";
const CLIENT: u8 = 1;
const ALICE: u8 = 2;
const BOB: u8 = 3;

fn create_key(seed: u8) -> SigningKey {
    SigningKey::from_seed(&[seed; 32])
}

fn get_public_key(seed: u8) -> PublicKey {
    create_key(seed).get_public_key()
}

/// Returns rules that allow 10 ether per day. Further lines extend their one rule.
fn format_rules() -> String {
    let [client, alice, bob] =
        [CLIENT, ALICE, BOB].map(|seed| const_hex::encode(get_public_key(seed).0));
    format!(
        r#"clients = ["{client}"]
approvers.alice = "{alice}"
approvers.bob = "{bob}"
[[rule]]
name = "ether"
namespace = "wallets"
chain = "eip155:1"
asset = "native"
recipients = ["{RECIPIENT}"]
max_amount_per_day = 10
max_fee = "0.01"
max_fee_per_day = "1"
"#
    )
}

fn parse_rules(text: &str) -> Rules {
    Rules::parse_text(text, Path::new("")).unwrap()
}

/// The public key is the generator of secp256k1.
fn describe_key(namespace: &str) -> AccountKey {
    let public_key = "0279be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798";
    let descriptor = KeyDescriptor {
        namespace: namespace.parse().unwrap(),
        scheme: Scheme::EcdsaSecp256k1,
        creation_layout: LayoutId { number: 1, digest: LayoutDigest([0; 16]) },
        public_key: PointBytes(const_hex::decode_to_array(public_key).unwrap()),
        chain_code: [0; 32],
        attributes: None,
    };
    AccountKey { account: descriptor.compute_key_id(CLUSTER_ID, Seed([0; 16])).into(), descriptor }
}

fn build_transfer(nonce: u64, ether: u64) -> Transaction {
    let value = format!("{ether}{}", "0".repeat(18));
    let fields = json!({ "chainId": 1, "nonce": nonce, "to": RECIPIENT, "value": value, "gas": 21_000, "gasPrice": 1 });
    Transaction::from_json(TransactionFormat::EthereumTransaction, fields).unwrap()
}

fn plan_transfer(nonce: u64, ether: u64) -> SigningPlan {
    SigningPlan::new(&[describe_key("wallets")], &build_transfer(nonce, ether)).unwrap()
}

fn prepare_batch(arguments: Vec<SignArguments>) -> PreparedBatch {
    let build_item =
        |arguments| Item { request_id: RequestId([0; 16]), operation: Operation::Sign(arguments) };
    let items = arguments.into_iter().map(build_item).collect();
    PreparedBatch::new(CLUSTER_ID, get_public_key(CLIENT), get_unix_time_ms() + 240_000, items)
        .unwrap()
}

/// Returns a rule that allows 10 SOL per day, with the further `lines`.
fn format_solana_rule(name: &str, lines: &str) -> String {
    format!(
        r#"
[[rule]]
name = "{name}"
namespace = "wallets"
chain = "solana"
asset = "native"
recipients = ["{}"]
max_amount_per_day = 10
max_fee = "0.01"
max_fee_per_day = "1"
{lines}
"#,
        solana_address::Address::from([7; 32])
    )
}

/// Returns two children of the key whose public key is the generator of Ed25519.
fn describe_solana_keys() -> [AccountKey; 2] {
    let public_key = curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED.to_bytes();
    let descriptor = KeyDescriptor {
        scheme: Scheme::Ed25519,
        public_key: PointBytes::from_ed25519(&public_key),
        ..describe_key("wallets").descriptor
    };
    let key_id = descriptor.compute_key_id(CLUSTER_ID, Seed([0; 16]));
    [0, 1].map(|index| AccountKey {
        account: keymend_wallet::Account { key_id, derivation_path: vec![index] },
        descriptor: descriptor.clone(),
    })
}

fn build_solana_transfer(blockhash: u8, sol: u64) -> Transaction {
    build_solana_transfers(blockhash, &[(7, sol)])
}

/// The first of [`describe_solana_keys`] pays the fee. The second pays each recipient, 7 or 8.
fn build_solana_transfers(blockhash: u8, transfers: &[(u8, u64)]) -> Transaction {
    let mut bytes = [&[2][..], &[0; 128], &[2, 0, 1, 5]].concat();
    for key in describe_solana_keys() {
        bytes.extend(key.derive_public_key().unwrap());
    }
    bytes.extend([[7; 32], [8; 32], [0; 32], [blockhash; 32]].as_flattened());
    bytes.push(transfers.len() as u8);
    for (recipient, sol) in transfers {
        bytes.extend([4, 2, 1, recipient - 5, 12, 2, 0, 0, 0]);
        bytes.extend((sol * 1_000_000_000).to_le_bytes());
    }
    Transaction::Solana(bytes.into())
}
