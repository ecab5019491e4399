//! An import keeps the addresses and the children of its source, or stores nothing.

use alloy_primitives::U256;
use bitcoin::bip32::{ChainCode, Xpriv, Xpub};
use bitcoin::key::TapTweak;
use bitcoin::secp256k1::{Keypair, Secp256k1, SecretKey};
use bitcoin::{Address, Network};
use serde_json::json;

use crate::import::{ECDSA, compute_point, format_scalar};
use crate::support::{APPROVAL, Workspace};

/// Returns secrets whose public keys have an odd y coordinate.
fn list_odd_secrets() -> impl Iterator<Item = u64> {
    (1..).filter(|secret| compute_point(*secret).serialize()[0] == 3)
}

fn build_xprv(secret: u64) -> Xpriv {
    let private_key = format_scalar(secret).parse().unwrap();
    let master = Xpriv::new_master(Network::Bitcoin, &[7; 32]).unwrap();
    Xpriv { private_key, chain_code: ChainCode::from([9; 32]), ..master }
}

#[tokio::test(flavor = "multi_thread")]
async fn wrong_parity_in_the_manifest_imports_no_negated_key() {
    let (workspace, context) = (Workspace::new(), Secp256k1::new());
    let _cluster = workspace.start_cluster(5).await;
    let secrets: Vec<_> = list_odd_secrets().take(7).collect();
    let format_even =
        |index: usize| format!("02{}", compute_point(secrets[index]).x_only_public_key().0);
    let chain_code = "09".repeat(32);
    let even_xpub = Xpub {
        public_key: format_even(6).parse().unwrap(),
        ..Xpub::from_priv(&context, &build_xprv(secrets[6]))
    };
    let child = even_xpub.ckd_pub(&context, 0.into()).unwrap().public_key;
    let rows = [
        format!("{ECDSA},{},{chain_code}", format_even(0)),
        format!("bip340,{},{chain_code}", format_even(1)),
        format!("{ECDSA},{}", format_even(2)),
        format!("{ECDSA},{}", format_even(3)),
        format!("bip340,{},{chain_code}", format_even(4)),
        // Neither the addresses nor any known child of these two depend on the shares' sign.
        format!("bip340,{},,,,plain", format_even(5)),
        format!("bip340,{},{chain_code},m/0,{child},checked", format_even(6)),
    ];
    let header = "scheme,public_key,chain_code,child_path,child_public_key,name";
    workspace.open_import(&format!("{header}\n{}", rows.join("\n")));
    let shares =
        (3..7).map(|index| format!("{},{}\n", format_even(index), format_scalar(secrets[index])));
    let sources = [
        ("xprv", format!("xprv\n{}\n{}", build_xprv(secrets[0]), build_xprv(secrets[1]))),
        ("private-key", format!("private_key\n{}", format_scalar(secrets[2]))),
        ("additive", format!("public_key,share\n{}", String::from_iter(shares))),
    ];
    for (number, (format, shares)) in sources.iter().enumerate() {
        workspace
            .run_with_code(4, &workspace.prepare_dealing(1, format, shares, &number.to_string()));
    }
    let (report, _) = workspace.run_with_code(4, "import run --plan plan 0 1 2");
    assert_eq!(report.matches("the other first byte").count(), 5, "{report}");
    let listing = workspace.run_command("key list");
    let mut names: Vec<_> = listing.lines().map(|line| line.rsplit(' ').next().unwrap()).collect();
    names.sort_unstable();
    assert_eq!(names, ["checked", "plain"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn extended_key_of_another_address_type_is_not_imported_for_taproot() {
    let (workspace, context) = (Workspace::new(), Secp256k1::new());
    let _cluster = workspace.start_cluster(5).await;
    let (xprv, xpub) = (build_xprv(5), Xpub::from_priv(&context, &build_xprv(5)));
    let set_version = |version: u32, bytes: [u8; 78]| {
        bitcoin::base58::encode_check(&[&version.to_be_bytes(), &bytes[4..]].concat())
    };
    let (zpub, zprv) =
        (set_version(0x04b2_4746, xpub.encode()), set_version(0x04b2_430c, xprv.encode()));
    let arguments = workspace.prepare_proposal(&format!("scheme,xpub\nbip340,{zpub}"));
    workspace.expect_error(2, &format!("{arguments} {APPROVAL}"), "not Taproot");

    workspace.open_import(&format!("scheme,xpub\nbip340,{xpub}"));
    let dealing = workspace.prepare_dealing(1, "xprv", &format!("xprv\n{zprv}"), "refused");
    assert!(workspace.run_with_code(4, &dealing).0.contains("not Taproot"));

    workspace.open_import(&format!("scheme,xpub\n{ECDSA},{zpub}"));
    workspace.run_command(&workspace.prepare_dealing(1, "xprv", &format!("xprv\n{zprv}"), "dealt"));
    assert_eq!(workspace.run_import(0, "dealt")["signed_count"], 1);
}

/// The DKG of frost-secp256k1-tr returns shares of the output key of BIP 86.
#[tokio::test(flavor = "multi_thread")]
async fn key_packages_of_a_taproot_dkg_keep_their_address() {
    for prefix in ["", "02", "03"] {
        check_taproot_packages(prefix).await;
    }
}

async fn check_taproot_packages(prefix: &str) {
    let (workspace, context) = (Workspace::new(), Secp256k1::new());
    let _cluster = workspace.start_cluster(5).await;
    let (mut manifest, mut packages, mut expected) =
        ("scheme,public_key,name".to_owned(), [vec![], vec![]], vec![]);
    for secret in 1..=8 {
        let internal = Keypair::from_seckey_str(&context, &format_scalar(secret)).unwrap();
        let (internal_key, output) =
            (internal.x_only_public_key().0, internal.tap_tweak(&context, None).to_keypair());
        let (listed_key, field) = match secret {
            8 => (output.x_only_public_key().0, "bitcoin_taproot_untweaked"),
            _ => (internal_key, "bitcoin_taproot"),
        };
        manifest += &format!("\nbip340,{prefix}{listed_key},{secret}");
        expected.push((
            secret,
            field,
            Address::p2tr(&context, internal_key, None, Network::Bitcoin),
        ));
        for (index, packages) in (1..).zip(&mut packages) {
            let offset: SecretKey = format_scalar(77 * index).parse().unwrap();
            let mut share = output.secret_key().add_tweak(&offset.into()).unwrap();
            let mut verifying_key = output.public_key();
            // The crate's `into_even_y` negates a package.
            if secret % 2 == 0 {
                (share, verifying_key) = (share.negate(), verifying_key.negate(&context));
            }
            packages.push(json!({
                "header": { "ciphersuite": "FROST-secp256k1-SHA256-TR-v1" },
                "identifier": format_scalar(index),
                "signing_share": share.display_secret().to_string(),
                "verifying_key": verifying_key.to_string(),
            }));
        }
    }
    workspace.open_import(&manifest);
    for (dealer, packages) in (1..).zip(packages) {
        let arguments = workspace.prepare_dealing(
            dealer,
            "frost",
            &json!(packages).to_string(),
            &dealer.to_string(),
        );
        workspace.run_command(&arguments);
    }
    assert_eq!(workspace.run_import(0, "1 2")["signed_count"], 8);
    for (name, field, address) in expected {
        let key = workspace.run_json(&format!("key show default/{name}"));
        assert_eq!(key["addresses"][field], address.to_string(), "{name}");
    }
}

/// The tweak of BIP 86 discards the sign of the internal key, on which its children depend.
#[tokio::test(flavor = "multi_thread")]
async fn tweaked_package_with_a_chain_code_needs_a_checked_child() {
    let (workspace, context) = (Workspace::new(), Secp256k1::new());
    let _cluster = workspace.start_cluster(5).await;
    let mut manifest = "scheme,public_key,chain_code,child_path,child_public_key".to_owned();
    let mut packages = Vec::new();
    for (secret, (prefix, has_child)) in
        list_odd_secrets().zip([("02", false), ("03", false), ("03", true)])
    {
        let internal = build_xprv(secret).to_keypair(&context);
        manifest +=
            &format!("\nbip340,{prefix}{},{}", internal.x_only_public_key().0, "09".repeat(32));
        if has_child {
            let child = Xpub::from_priv(&context, &build_xprv(secret)).ckd_pub(&context, 0.into());
            manifest += &format!(",m/0,{}", child.unwrap().public_key);
        }
        let output = internal.tap_tweak(&context, None).to_keypair();
        packages.push(json!({
            "header": { "ciphersuite": "FROST-secp256k1-SHA256-TR-v1" },
            "identifier": format_scalar(1),
            "signing_share": output.display_secret().to_string(),
            "verifying_key": output.public_key().to_string(),
        }));
    }
    workspace.open_import(&manifest);
    let dealing = workspace.prepare_dealing(1, "frost", &json!(packages).to_string(), "1");
    let (report, _) = workspace.run_with_code(4, &dealing);
    assert_eq!(report.matches("add child_path").count(), 2, "{report}");
    assert_eq!(workspace.run_import(4, "1")["signed_count"], 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn ed25519_indexes_and_scalars_may_exceed_the_group_order() {
    let workspace = Workspace::new();
    let _cluster = workspace.start_cluster(5).await;
    let order = (U256::ONE << 252) + U256::from(0x14de_f9de_a2f7_9cd6_5812_631a_5cf5_d3ed_u128);
    let format_value = |value: U256| const_hex::encode(value.to_le_bytes::<32>());
    let [shamir_key, additive_key] = [9, 10].map(|secret: u64| {
        let key = frost_ed25519::SigningKey::deserialize(&U256::from(secret).to_le_bytes::<32>());
        const_hex::encode(frost_ed25519::VerifyingKey::from(key.unwrap()).serialize().unwrap())
    });
    workspace
        .open_import(&format!("scheme,public_key\ned25519,{shamir_key}\ned25519,{additive_key}"));
    for index in [1, 2] {
        let (large_index, share) =
            (order * U256::from(15) + U256::from(index), U256::from(9 + 5 * index));
        let shares =
            format!("public_key,index,share\n{shamir_key},{large_index},{}", format_value(share));
        workspace.run_with_code(
            4,
            &workspace.prepare_dealing(index, "shamir", &shares, &index.to_string()),
        );
    }
    let scalar = format_value(order * U256::from(4) + U256::from(10));
    let shares = format!("public_key,share\n{additive_key},{scalar}");
    workspace.run_with_code(4, &workspace.prepare_dealing(1, "additive", &shares, "3"));
    assert_eq!(workspace.run_import(0, "1 2 3")["signed_count"], 2);
}
