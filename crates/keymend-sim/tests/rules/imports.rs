//! I1 to I3: keys from outside dealers.

use std::sync::Arc;

use keymend_crypto::identity::SigningKey;
use keymend_crypto::transfer::DEALING_LENGTH;
use keymend_crypto::{Scheme, SecretScalar};
use keymend_protocol::api::{ErrorCode, KeyState, Operation, Request, RequestError};
use keymend_protocol::cluster::{Grant, KeyStatus, Permission};
use keymend_protocol::deal::{DealMessage, Plan};
use keymend_protocol::key::{CertifiedRecord, KeyAttributes, KeyDescriptor, Stage};
use keymend_protocol::settle::Step;
use keymend_protocol::transfer::{
    ImportArguments, ImportEntry, ImportKeys, SignedImportKey, TransferError, TransferStep,
};
use keymend_protocol::{KeyId, NodeId, Seed};
use keymend_sim::{Cluster, ClusterOptions, KeySource};

use crate::seed_reuse::create_plan;
use crate::support::*;

/// Starts 6 nodes, of which one holds no share, and approves the import of one key.
fn start_with_source(scheme: Scheme) -> (Cluster, KeySource) {
    let mut cluster = Cluster::with_node_count(6);
    let source = cluster.create_key_source(scheme, None);
    cluster.approve_import(&source);
    (cluster, source)
}

fn open_import(cluster: &mut Cluster, source: &KeySource) -> Vec<SignedImportKey> {
    let handles = cluster.request_import_keys(source);
    handles.iter().for_each(|handle| drop(cluster.wait_for_reply(*handle)));
    cluster.list_import_keys(&handles)
}

pub fn open_and_deal(cluster: &mut Cluster, source: &KeySource) -> ImportArguments {
    let keys = open_import(cluster, source);
    cluster.deal_key_source(source, &keys).unwrap()
}

pub fn import_key(
    cluster: &mut Cluster,
    arguments: &ImportArguments,
) -> Result<CertifiedRecord, RequestError> {
    let request = cluster.create_request(Operation::ImportKey(arguments.clone().into()));
    let key =
        cluster.execute_key_request(cluster.get_holders(arguments.entry.key_id)[0], request)?;
    cluster.wait_until_settled(&key);
    Ok(key)
}

/// Returns the record digests on the disks of the holders of `key_id`.
fn list_digests(cluster: &Cluster, key_id: KeyId) -> Vec<[u8; 32]> {
    let holders = cluster.get_holders(key_id).into_iter();
    let entries = holders.filter_map(|holder| cluster.get_stored_entry(holder, key_id));
    entries.flat_map(|entry| &entry.versions).map(|held| held.id.digest.0).collect()
}

/// A corrupt coordinator sends `request` to the holders. Returns whether any prepares a version.
fn is_request_prepared(cluster: &mut Cluster, key_id: KeyId, request: &Request) -> bool {
    let plan = create_plan(cluster, request, 0);
    is_plan_prepared(cluster, key_id, &plan)
}

fn is_plan_prepared(cluster: &mut Cluster, key_id: KeyId, plan: &Arc<Plan>) -> bool {
    let (holders, earlier) = (cluster.get_holders(key_id), list_digests(cluster, key_id));
    let placement = cluster.get_cluster_state().get_newest_layout().unwrap();
    let mut cell =
        placement.select_cell(key_id.get_seed()).members.iter().map(|member| member.node_id);
    let coordinator = cell.find(|node_id| !holders.contains(node_id)).unwrap();
    for holder in holders {
        assert!(cluster.inject_message(coordinator, holder, DealMessage::Start(plan.clone())));
    }
    cluster.run_for(SECOND / 2);
    list_digests(cluster, key_id).iter().any(|digest| !earlier.contains(digest))
}

pub fn is_prepared(cluster: &mut Cluster, arguments: &ImportArguments) -> bool {
    let request = cluster.create_request(Operation::ImportKey(arguments.clone().into()));
    is_request_prepared(cluster, arguments.entry.key_id, &request)
}

pub fn enroll_client(
    cluster: &mut Cluster,
    namespace: &str,
    permissions: &[Permission],
) -> SigningKey {
    let (client, namespace) = (SigningKey::generate(cluster.get_rng()), namespace.parse().ok());
    let grants = permissions.iter().map(|&permission| Grant { namespace, permission }).collect();
    let record =
        cluster.get_cluster_state().propose_client(client.get_public_key(), "other".into(), grants);
    cluster.publish_records(vec![record]);
    client
}

#[test]
fn imported_key_signs_and_keeps_its_attributes_through_repair_refresh_and_move() {
    for scheme in Scheme::ALL {
        let mut cluster = Cluster::with_node_count(7);
        let source = cluster.create_key_source(scheme, Some("n".repeat(128).parse().unwrap()));
        cluster.approve_import(&source);
        let arguments = open_and_deal(&mut cluster, &source);
        let key = import_key(&mut cluster, &arguments).unwrap();
        assert_eq!(import_key(&mut cluster, &arguments).unwrap().record, key.record);
        let (key_id, [replaced, drained, ..]) = (key.record.key_id, key.record.holders);
        cluster.replace_node(replaced);
        cluster.wait_until_settled(&key);
        cluster.wait_until_ready();
        refresh_and_settle(&mut cluster, key_id);
        cluster.change_layout(&[], &[drained]);
        cluster.wait_until("the key has moved", |cluster| {
            list_shares(cluster, drained, key_id).is_empty()
        });
        assert_eq!(
            cluster.sign_with_key(replaced, &key).unwrap().descriptor,
            source.entry.descriptor
        );
    }
}

/// I1
#[test]
fn holders_prepare_only_an_approved_key_from_approved_dealers() {
    let (mut cluster, source) = start_with_source(Scheme::Ed25519);
    let valid = open_and_deal(&mut cluster, &source);
    let mut deal_variant = |edit: &dyn Fn(&mut KeySource)| {
        let mut variant = source.clone();
        edit(&mut variant);
        open_and_deal(&mut cluster, &variant)
    };
    let wrong_share =
        deal_variant(&|source| source.dealers[0].2 = SecretScalar::from_bytes([1; 32]));
    let missing_share = deal_variant(&|source| drop(source.dealers.pop()));
    let unknown_dealer =
        deal_variant(&|source| source.dealers[0].0 = SigningKey::from_seed(&[1; 32]));
    let mut other_key = source.clone();
    let descriptor = KeyDescriptor { chain_code: [0; 32], ..source.entry.descriptor.clone() };
    other_key.entry =
        ImportEntry::from_descriptor(cluster.get_cluster_state().get_cluster_id(), descriptor);
    let other_key = open_and_deal(&mut cluster, &other_key);
    let (mut unsigned, mut other_descriptor) = (valid.clone(), valid.clone());
    unsigned.dealings[1].signature = valid.dealings[0].signature;
    other_descriptor.entry.descriptor.chain_code = [0; 32];
    let variants =
        [wrong_share, missing_share, unknown_dealer, other_key, unsigned, other_descriptor];
    for (index, arguments) in variants.iter().enumerate() {
        assert!(!is_prepared(&mut cluster, arguments), "variant {index}");
    }
    let other_client = enroll_client(&mut cluster, "default", &Permission::ALL);
    let request =
        cluster.create_batch(&other_client, vec![Operation::ImportKey(valid.clone().into())]);
    assert!(!is_request_prepared(&mut cluster, valid.entry.key_id, &request[0]));
    assert!(is_prepared(&mut cluster, &valid));
}

/// I1, I3: an importer must not pass off a key that it knows as a created one.
#[test]
fn holders_refuse_an_approved_entry_that_is_not_marked_or_is_in_another_namespace() {
    let (mut cluster, valid) = start_with_source(Scheme::Ed25519);
    let cluster_id = cluster.get_cluster_state().get_cluster_id();
    let descriptor = KeyDescriptor { attributes: None, ..valid.entry.descriptor.clone() };
    let key_id = descriptor.compute_key_id(cluster_id, Seed([7; 16]));
    let unmarked = cluster.describe_key_source(
        ImportEntry { key_id, descriptor, original: None },
        valid.dealers.clone(),
    );
    let mut undeclared = valid.clone();
    undeclared.import.namespaces = ["other".parse().unwrap()].into();
    for source in [unmarked, undeclared] {
        cluster.approve_import(&source);
        let arguments = open_and_deal(&mut cluster, &source);
        assert!(!is_prepared(&mut cluster, &arguments));
    }
}

/// I3, I4
#[test]
fn key_id_proves_the_attributes_and_their_seed() {
    let mut cluster = Cluster::with_node_count(5);
    let cluster_id = cluster.get_cluster_state().get_cluster_id();
    for name in [None, Some("customer".parse().unwrap())] {
        let ImportEntry { key_id, descriptor, .. } =
            cluster.create_key_source(Scheme::Bip340, name).entry;
        assert_eq!(descriptor.verify_key_id(cluster_id, &key_id), Ok(()));
        let of_request = descriptor.compute_key_id(cluster_id, Seed([7; 16]));
        assert!(descriptor.verify_key_id(cluster_id, &of_request).is_err());
        let attributes = KeyAttributes::clone(descriptor.attributes.as_ref().unwrap());
        for attributes in [
            None,
            Some(KeyAttributes { imported: false, ..attributes.clone() }),
            Some(KeyAttributes { xpub_position: [1; 9], ..attributes.clone() }),
            Some(KeyAttributes { name: Some("Customer".parse().unwrap()), ..attributes.clone() }),
        ] {
            let edited =
                KeyDescriptor { attributes: attributes.map(Arc::new), ..descriptor.clone() };
            assert!(edited.verify_key_id(cluster_id, &key_id).is_err(), "{edited:?}");
        }
    }
}

/// I3
#[test]
fn public_key_is_not_imported_again_under_another_scheme_or_sign() {
    let (mut cluster, source) = start_with_source(Scheme::Bip340);
    let arguments = open_and_deal(&mut cluster, &source);
    import_key(&mut cluster, &arguments).unwrap();
    let (descriptor, mut negated) =
        (source.entry.descriptor.clone(), source.entry.descriptor.clone());
    negated.public_key.0[0] ^= 1;
    for descriptor in [KeyDescriptor { scheme: Scheme::EcdsaSecp256k1, ..descriptor }, negated] {
        let entry =
            ImportEntry::from_descriptor(cluster.get_cluster_state().get_cluster_id(), descriptor);
        let second = cluster.describe_key_source(entry, source.dealers.clone());
        cluster.approve_import(&second);
        let arguments = open_and_deal(&mut cluster, &second);
        assert!(!is_prepared(&mut cluster, &arguments));
        assert_eq!(
            get_error_code(import_key(&mut cluster, &arguments)),
            Some(ErrorCode::CreationConflict)
        );
    }
}

#[test]
fn corrupt_dealer_is_named_and_a_second_dealing_succeeds() {
    let (mut cluster, source) = start_with_source(Scheme::Ed25519);
    let (keys, holders) =
        (open_import(&mut cluster, &source), cluster.get_holders(source.entry.key_id));
    let valid = cluster.deal_key_source(&source, &keys).unwrap();
    let recipients =
        ImportKeys::verify_keys(cluster.get_cluster_state(), &source.import, &keys).unwrap();
    let ((dealer, identifier, _), mut corrupt) = (&source.dealers[1], valid.clone());
    let mut dealing = corrupt.dealings[1].dealing.clone();
    dealing.0[DEALING_LENGTH - 1] ^= 1;
    corrupt.dealings[1] =
        recipients.sign_dealing(&source.entry, dealer, Some(*identifier), dealing);
    let error = import_key(&mut cluster, &corrupt).unwrap_err();
    let dealer_text =
        format!("{:?}", dealer.get_public_key()).replace("PublicKey(", "").replace(')', "");
    assert!(error.message.contains(&dealer_text), "{error}");
    cluster.run_for(SECOND);
    assert_eq!(list_versions(&cluster, holders[0], source.entry.key_id), [(1, Stage::Prepared)]);
    import_key(&mut cluster, &valid).unwrap();
}

/// I2
#[test]
fn dealings_are_useless_after_a_restart_a_close_or_a_suspension() {
    let endings: [fn(&mut Cluster, NodeId, &KeySource); 3] = [
        |cluster, holder, _| cluster.restart_node(holder),
        |cluster, holder, source| {
            let step = TransferStep::CloseImport(source.import.compute_id());
            cluster.execute_transfer_step(holder, step).unwrap();
        },
        |cluster, holder, _| {
            cluster.set_clock_skew(holder, 600_000);
            cluster.run_for(SECOND);
            cluster.set_clock_skew(holder, 0);
        },
    ];
    for end_import_key in endings {
        let (mut cluster, source) = start_with_source(Scheme::Ed25519);
        let (old, key_id) = (open_and_deal(&mut cluster, &source), source.entry.key_id);
        let holder = cluster.get_holders(key_id)[2];
        assert_eq!(cluster.get_node(holder).count_import_keys(), 1);
        end_import_key(&mut cluster, holder, &source);
        assert_eq!(cluster.get_node(holder).count_import_keys(), 0);
        cluster.run_for(SECOND);
        cluster.wait_until_ready();
        let new = open_and_deal(&mut cluster, &source);
        assert!(import_key(&mut cluster, &old).is_err());
        assert!(cluster.get_stored_entry(holder, key_id).is_none());
        assert!(cluster.list_alarms(holder).is_empty());
        cluster.run_for(SECOND);
        import_key(&mut cluster, &new).unwrap();
    }
}

/// I1, I2
#[test]
fn expiry_erases_the_import_keys_and_ends_the_import() {
    let mut cluster = Cluster::with_node_count(6);
    let mut source = cluster.create_key_source(Scheme::Ed25519, None);
    source.import.expires_at_ms = cluster.get_unix_ms() + 2000;
    assert_eq!(open_import(&mut cluster, &source), []);
    cluster.approve_import(&source);
    let arguments = open_and_deal(&mut cluster, &source);
    cluster.run_for(4 * SECOND);
    assert!(
        cluster
            .list_nodes()
            .iter()
            .all(|node_id| cluster.get_node(*node_id).count_import_keys() == 0)
    );
    assert_eq!(open_import(&mut cluster, &source), []);
    // S7: one node's clock justifies no final error.
    assert_eq!(get_error_code(import_key(&mut cluster, &arguments)), Some(ErrorCode::Unavailable));
    assert!(!is_prepared(&mut cluster, &arguments));
}

/// I1, T6
#[test]
fn rotation_that_omits_an_import_ends_it() {
    let mut cluster = Cluster::with_node_count(6);
    let (source, rotation) =
        (cluster.create_key_source(Scheme::Ed25519, None), cluster.propose_rotation());
    cluster.approve_import(&source);
    let arguments = open_and_deal(&mut cluster, &source);
    cluster.publish_rotation(rotation);
    assert!(
        cluster
            .list_nodes()
            .iter()
            .all(|node_id| cluster.get_node(*node_id).count_import_keys() == 0)
    );
    assert!(!is_prepared(&mut cluster, &arguments));
}

/// I2: the relay is not trusted with the choice of the recipients.
#[test]
fn dealer_encrypts_only_to_keys_that_the_current_holders_signed_for_this_import() {
    let (mut cluster, source) = start_with_source(Scheme::Ed25519);
    let (keys, old_state) =
        (open_import(&mut cluster, &source), cluster.get_cluster_state().clone());
    let (holder, mut other_import) = (keys[0].node_id, source.clone());
    other_import.import.key_count += 1;
    let expected = Err(TransferError::MissingImportKey(holder));
    assert_eq!(cluster.deal_key_source(&other_import, &keys), expected);
    for forged in [
        SignedImportKey { public_key: keys[1].public_key, ..keys[0] },
        SignedImportKey { node_id: holder, ..keys[1] },
    ] {
        assert_eq!(cluster.deal_key_source(&source, &[&[forged], &keys[1..]].concat()), expected);
    }
    cluster.replace_node(holder);
    assert_eq!(cluster.deal_key_source(&source, &keys), expected);
    let later = cluster.describe_key_source(source.entry, source.dealers).import;
    assert_eq!(
        ImportKeys::verify_keys(&old_state, &later, &[]).err(),
        Some(TransferError::OutdatedState)
    );
}

/// I4: otherwise a holder could prepare a version again after it has dropped it for another key.
#[test]
fn replayed_plan_never_gives_the_same_version_again() {
    let (mut cluster, source) = start_with_source(Scheme::Ed25519);
    let arguments = open_and_deal(&mut cluster, &source);
    let request = cluster.create_request(Operation::ImportKey(arguments.into()));
    let plan = create_plan(&cluster, &request, 0);
    for _ in 0..2 {
        assert!(is_plan_prepared(&mut cluster, source.entry.key_id, &plan));
    }
}

/// V7
#[test]
fn old_dealings_do_not_replace_a_refreshed_version_in_a_later_layout() {
    let (mut cluster, source) = start_with_source(Scheme::Ed25519);
    let arguments = open_and_deal(&mut cluster, &source);
    import_key(&mut cluster, &arguments).unwrap();
    refresh_and_settle(&mut cluster, source.entry.key_id);
    cluster.change_layout(&[], &[]);
    assert!(!is_prepared(&mut cluster, &arguments));
}

#[test]
fn abandoned_attempt_does_not_block_its_key() {
    // The abandoned version ranks above the new one for some seeds, and below it for others.
    for seed in 0..6 {
        let mut cluster =
            Cluster::start(ClusterOptions { seed, node_count: 6, ..ClusterOptions::default() });
        let source = cluster.create_key_source(Scheme::Ed25519, None);
        cluster.approve_import(&source);
        let (arguments, key_id) = (open_and_deal(&mut cluster, &source), source.entry.key_id);
        let holders = cluster.get_holders(key_id);
        drop_messages(&mut cluster, |_, _, message| {
            matches!(get_step(message), Some(Step::Confirm(_)))
        });
        assert!(import_key(&mut cluster, &arguments).is_err());
        holders[2..].iter().for_each(|holder| cluster.replace_node(*holder));
        cluster.clear_frame_hook();
        cluster.wait_until("the attempt is abandoned", |cluster| {
            get_key_state(cluster, holders[0], key_id) == KeyState::Abandoned
        });
        cluster.wait_until_ready();
        let arguments = open_and_deal(&mut cluster, &source);
        let request = cluster.create_request(Operation::ImportKey(arguments.into()));
        let key = cluster.execute_key_request(holders[0], request).unwrap();
        wait_until_recovered(&mut cluster, key_id);
        cluster.sign_with_key(holders[4], &key).unwrap();
    }
}

/// Waits until every holder has recovered `key_id`, and has only one version.
pub fn wait_until_recovered(cluster: &mut Cluster, key_id: KeyId) {
    cluster.wait_until("every holder has one settled version", |cluster| {
        cluster.get_holders(key_id).iter().all(|holder| {
            get_key_state(cluster, *holder, key_id) == KeyState::Recovered
                && matches!(list_versions(cluster, *holder, key_id)[..], [(_, Stage::Settled)])
        })
    });
}

/// I3
#[test]
fn disabled_key_is_not_imported_again_under_a_name() {
    let (mut cluster, source) = start_with_source(Scheme::Ed25519);
    cluster.set_key_status(source.entry.key_id, KeyStatus::Disabled);
    let attributes = Some(Arc::new(KeyAttributes::from_name("name".parse().unwrap())));
    let descriptor = KeyDescriptor { attributes, ..source.entry.descriptor };
    let entry =
        ImportEntry::from_descriptor(cluster.get_cluster_state().get_cluster_id(), descriptor);
    let named = cluster.describe_key_source(entry, source.dealers);
    cluster.approve_import(&named);
    let arguments = open_and_deal(&mut cluster, &named);
    assert!(!is_prepared(&mut cluster, &arguments));
}

/// X3, V7
#[test]
fn imported_key_is_imported_again_over_its_two_survivors() {
    let (mut cluster, source) = start_with_source(Scheme::Ed25519);
    let arguments = open_and_deal(&mut cluster, &source);
    let key_id = import_key(&mut cluster, &arguments).unwrap().record.key_id;
    let lost = refresh_and_settle(&mut cluster, key_id);
    lost.record.holders[..3].iter().for_each(|holder| cluster.replace_node(*holder));
    cluster.wait_until_ready();
    cluster.change_layout(&[], &[]);
    let source = cluster.describe_key_source(ImportEntry::from_original(lost), source.dealers);
    cluster.approve_import(&source);
    let arguments = open_and_deal(&mut cluster, &source);
    let key = import_key(&mut cluster, &arguments).unwrap();
    cluster.sign_with_key(key.record.holders[0], &key).unwrap();
    refresh_and_settle(&mut cluster, key_id);
    assert!(!is_prepared(&mut cluster, &arguments));
}

/// L2, V7, X3
#[test]
fn former_holder_votes_for_a_disabled_key_unless_it_has_that_key() {
    let (mut cluster, source) = start_with_source(Scheme::Ed25519);
    let key_id = source.entry.key_id;
    cluster.set_key_status(key_id, KeyStatus::Disabled);
    let drained = cluster.get_holders(key_id)[0];
    cluster.change_layout(&[], &[drained]);
    let arguments = open_and_deal(&mut cluster, &source);
    let holders = import_key(&mut cluster, &arguments).unwrap().record.holders;

    // Only the former holder keeps a record of the key.
    cluster.change_layout(&[drained], &[holders[0]]);
    cluster.wait_until("the key has moved", |cluster| {
        list_shares(cluster, holders[0], key_id).is_empty()
    });
    cluster.get_holders(key_id).iter().for_each(|holder| cluster.replace_node(*holder));
    cluster.wait_until_ready();
    let arguments = open_and_deal(&mut cluster, &source);
    assert!(import_key(&mut cluster, &arguments).is_err());
    assert!(list_digests(&cluster, key_id).is_empty());
}
