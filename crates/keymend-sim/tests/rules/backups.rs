//! X1 to X3: exports to the recovery set, and restores.

use keymend_crypto::identity::SigningKey;
use keymend_crypto::transfer::{combine_backup, encode_identifier};
use keymend_crypto::{Curve, Quorum, Scheme, ShareIndex};
use keymend_protocol::api::{ErrorCode, KeyState, Operation, RequestError};
use keymend_protocol::cluster::{
    Cell, Freeze, FreezeTarget, Grant, KeyStatus, Layout, Permission, Placement, Record,
};
use keymend_protocol::key::{Certificate, CertifiedRecord, Claim};
use keymend_protocol::settle::Step;
use keymend_protocol::transfer::{
    BackupDealing, ImportEntry, RecoveryKey, RecoverySet, RecoveryTimestamp, TransferOutput,
    TransferStep,
};
use keymend_protocol::{Alarm, AuditEvent, KeyId, Limits, NodeId, RecoverySetId};
use keymend_sim::{AuditTiming, Cluster, ClusterOptions, KeySource};

use crate::imports::{enroll_client, import_key, is_prepared, open_and_deal, wait_until_recovered};
use crate::moves::set_move_rate;
use crate::names::{build_creation, build_read, create_named_key, execute_operation};
use crate::retirement::{can_retire, lose_new_holders};
use crate::support::*;

const WAITING_PERIOD_MS: u64 = 30_000;

fn create_custodian(index: ShareIndex) -> RecoveryKey {
    RecoveryKey::new(SigningKey::from_seed(&[index.get(); 32]))
}

fn create_set(sequence: u64, waiting_period_ms: u64) -> RecoverySet {
    let custodians = ShareIndex::ALL.map(|index| create_custodian(index).get_public_key()).into();
    RecoverySet { sequence, custodians, namespaces: None, waiting_period_ms }
}

fn approve_set(cluster: &mut Cluster, set: RecoverySet) -> RecoverySetId {
    let set_id = set.compute_id();
    cluster.publish_records(vec![Record::RecoverySet(set)]);
    set_id
}

fn create_export_step(key: &CertifiedRecord, set_id: RecoverySetId) -> TransferStep {
    TransferStep::ExportKey(set_id, key.record.key_id, key.record.compute_version_id().digest)
}

fn export_share(
    cluster: &mut Cluster,
    holder: NodeId,
    key: &CertifiedRecord,
    set_id: RecoverySetId,
) -> Result<BackupDealing, RequestError> {
    match cluster.execute_transfer_step(holder, create_export_step(key, set_id))? {
        TransferOutput::Dealing(dealing) => Ok(dealing),
        output => panic!("{output:?}"),
    }
}

fn exchange_timestamps(
    cluster: &mut Cluster,
    node_id: NodeId,
    set_id: RecoverySetId,
    timestamps: &[RecoveryTimestamp],
) -> RecoveryTimestamp {
    match cluster
        .execute_transfer_step(node_id, TransferStep::OpenBackup(set_id, timestamps.into()))
    {
        Ok(TransferOutput::Timestamp(timestamp)) => timestamp,
        result => panic!("{result:?}"),
    }
}

/// Exports `key`, adds a layout, and returns its restore by 3 custodians, which is not approved.
fn prepare_restore(cluster: &mut Cluster, key: &CertifiedRecord) -> KeySource {
    let (set_id, holders) = (approve_set(cluster, create_set(1, 0)), Quorum::ALL[4]);
    let dealings = (holders.get_indexes()).map(|index| {
        (index, export_share(cluster, key.record.get_holder(index), key, set_id).unwrap())
    });
    let dealers = Quorum::ALL[7].get_indexes().map(|index| {
        let custodian = create_custodian(index);
        let sub_shares = dealings.each_ref().map(|(holder, dealing)| {
            dealing.decrypt_sub_share(&key.record, set_id, *holder, (index, &custodian)).unwrap()
        });
        let identifier = encode_identifier(Curve::Ed25519, index.get().into());
        (
            custodian.get_signing_key().clone(),
            identifier,
            combine_backup(holders, &sub_shares).unwrap(),
        )
    });
    // The backup outlasts these.
    (0..2).for_each(|_| drop(refresh_and_settle(cluster, key.record.key_id)));
    cluster.change_layout(&[], &[]);
    let mut source =
        cluster.describe_key_source(ImportEntry::from_original(key.clone()), dealers.into());
    source.import.is_restore = true;
    source
}

/// X1
#[test]
fn holder_exports_only_to_the_current_set_after_its_waiting_period() {
    let (mut cluster, key, key_id, [holder, ..]) = start_with_key(5);
    let get_code =
        |cluster: &mut Cluster, set_id| get_error_code(export_share(cluster, holder, &key, set_id));
    let set = create_set(1, WAITING_PERIOD_MS);
    assert_eq!(get_code(&mut cluster, set.compute_id()), Some(ErrorCode::PermissionDenied));
    cluster.run_for(31 * SECOND);
    let set_id = approve_set(&mut cluster, set);
    assert_eq!(cluster.list_alarms(holder), [&Alarm::RecoverySetApproved { recovery_set: set_id }]);
    cluster.run_for(29 * SECOND);
    assert_eq!(get_code(&mut cluster, set_id), Some(ErrorCode::Unavailable));
    cluster.run_for(SECOND);
    assert_eq!(
        get_code(&mut cluster, create_set(1, 0).compute_id()),
        Some(ErrorCode::PermissionDenied)
    );
    assert_eq!(get_code(&mut cluster, set_id), None);
    let client = cluster.get_client_key().get_public_key();
    let expected = AuditEvent::Exported { client, key_id, version: 1, recovery_set: set_id };
    assert!(cluster.get_audit_events(holder).contains(&expected));
    let next_id = approve_set(&mut cluster, create_set(2, WAITING_PERIOD_MS));
    assert_eq!(get_code(&mut cluster, set_id), Some(ErrorCode::PermissionDenied));
    assert_eq!(get_code(&mut cluster, next_id), Some(ErrorCode::Unavailable));
}

/// X1
#[test]
fn export_needs_the_permission_and_the_set_in_the_namespace_of_the_key() {
    let (mut cluster, key, _, [holder, ..]) = start_with_key(5);
    let others = [Permission::Create, Permission::Read, Permission::Sign, Permission::Refresh];
    let cases: [(&[_], _, _, _); 4] = [
        (&[Permission::Export], "default", "default", true),
        (&others, "default", "default", false),
        (&[Permission::Export], "default", "other", false),
        (&[Permission::Export], "other", "other", false),
    ];
    for (sequence, (permissions, granted, covered, expected)) in (1..).zip(cases) {
        let namespaces = Some([covered.parse().unwrap()].into());
        let set_id =
            approve_set(&mut cluster, RecoverySet { namespaces, ..create_set(sequence, 0) });
        let (client, step) =
            (enroll_client(&mut cluster, granted, permissions), create_export_step(&key, set_id));
        let operation =
            Operation::Transfer { namespace: granted.parse().unwrap(), step: step.into() };
        let request = cluster.create_batch(&client, vec![operation]).remove(0);
        assert_eq!(cluster.execute_request(holder, request).is_ok(), expected, "case {sequence}");
    }
}

/// X1, T6, T7
#[test]
fn tie_or_omission_of_a_recovery_set_ends_exports() {
    let (mut cluster, key, _, [holder, ..]) = start_with_key(5);
    let tied =
        [0, 1].map(|waiting_period_ms| approve_set(&mut cluster, create_set(1, waiting_period_ms)));
    cluster.run_for(SECOND);
    assert!(tied.iter().all(|set_id| export_share(&mut cluster, holder, &key, *set_id).is_err()));
    let carried = approve_set(&mut cluster, create_set(2, 0));
    let rotation = cluster.propose_rotation();
    let omitted = approve_set(&mut cluster, create_set(3, 0));
    cluster.publish_rotation(rotation);
    assert!(
        [carried, omitted]
            .iter()
            .all(|set_id| export_share(&mut cluster, holder, &key, *set_id).is_err())
    );
    cluster.lift_omitted_changes();
    export_share(&mut cluster, holder, &key, carried).unwrap();
}

/// X1
#[test]
fn only_the_own_timestamp_or_those_of_a_majority_shorten_the_wait() {
    let (mut cluster, key, _, holders @ [restarted, replaced, ..]) = start_with_key(5);
    let set_id = approve_set(&mut cluster, create_set(1, WAITING_PERIOD_MS));
    cluster.run_for(31 * SECOND);
    let timestamps = holders.map(|holder| exchange_timestamps(&mut cluster, holder, set_id, &[]));
    cluster.restart_node(restarted);
    cluster.replace_node(replaced);
    cluster.wait_until_settled(&key);
    cluster.wait_until_ready();
    let backdated = timestamps.map(|timestamp| RecoveryTimestamp { started_at_ms: 0, ..timestamp });
    let repeated = [timestamps[2]; 3];
    for (holder, shown, expected) in [
        (restarted, &backdated[..], false),
        (restarted, &timestamps[..1], true),
        (replaced, &repeated[..], false),
        (replaced, &timestamps[1..4], false),
        (replaced, &timestamps[2..], true),
    ] {
        exchange_timestamps(&mut cluster, holder, set_id, shown);
        assert_eq!(export_share(&mut cluster, holder, &key, set_id).is_ok(), expected, "{shown:?}");
    }
}

/// X1
#[test]
fn wrong_clocks_do_not_shorten_the_wait() {
    for skews_ms in [[0, 30_000], [-15_000, 15_000]] {
        let (mut cluster, key, _, holders) = start_with_key(5);
        let set_id = approve_set(&mut cluster, create_set(1, WAITING_PERIOD_MS));
        let mut timestamps = Vec::new();
        for skew_ms in skews_ms {
            holders.iter().for_each(|holder| cluster.set_clock_skew(*holder, skew_ms));
            let exchange = |holder| exchange_timestamps(&mut cluster, holder, set_id, &timestamps);
            timestamps = holders.map(exchange).into();
        }
        let result = export_share(&mut cluster, holders[0], &key, set_id);
        assert_eq!(get_error_code(result), Some(ErrorCode::Unavailable));
    }
}

/// X1
#[test]
fn wall_clock_timestamp_of_the_previous_release_still_ends_the_wait() {
    let (mut cluster, key, _, [holder, ..]) = start_with_key(5);
    let set_id = approve_set(&mut cluster, create_set(1, WAITING_PERIOD_MS));
    let mut timestamp = exchange_timestamps(&mut cluster, holder, set_id, &[]);
    let cluster_id = cluster.get_cluster_state().get_cluster_id();
    for (age_ms, expected) in [(WAITING_PERIOD_MS / 2, false), (WAITING_PERIOD_MS, true)] {
        timestamp.started_at_ms = cluster.get_unix_ms() - age_ms;
        let message = RecoveryTimestamp::build_message(cluster_id, set_id, timestamp.started_at_ms);
        timestamp.endorsement.signature =
            cluster.get_incarnation_key(holder).sign_message(&message);
        exchange_timestamps(&mut cluster, holder, set_id, &[timestamp]);
        assert_eq!(export_share(&mut cluster, holder, &key, set_id).is_ok(), expected);
    }
}

/// X2
#[test]
fn each_export_is_a_fresh_signed_dealing_that_contains_no_share() {
    let (mut cluster, key, key_id, [holder, ..]) = start_with_key(5);
    let (set_id, [dealer, other_dealer, ..]) =
        (approve_set(&mut cluster, create_set(1, 0)), ShareIndex::ALL);
    let mut secrets = std::collections::BTreeSet::from_iter(list_shares(&cluster, holder, key_id));
    for _ in 0..2 {
        let dealing = export_share(&mut cluster, holder, &key, set_id).unwrap();
        let verify_dealing = |dealing: &BackupDealing, set_id, dealer| {
            dealing.verify_dealing(cluster.get_cluster_state(), &key.record, set_id, dealer).is_ok()
        };
        let mut altered = dealing.clone();
        altered.dealing.0[200] ^= 1;
        assert!(
            verify_dealing(&dealing, set_id, dealer) && !verify_dealing(&altered, set_id, dealer)
        );
        assert!(!verify_dealing(&dealing, set_id, other_dealer));
        assert!(!verify_dealing(&dealing, RecoverySetId([0; 16]), dealer));
        for index in ShareIndex::ALL {
            let sub_share = dealing.decrypt_sub_share(
                &key.record,
                set_id,
                dealer,
                (index, &create_custodian(index)),
            );
            assert!(secrets.insert(*sub_share.unwrap().expose_secret().expose_bytes()));
        }
        assert!(!dealing.dealing.0.array_windows().any(|window| secrets.contains(window)));
    }
}

/// T6, V7: no holder knows the time of the restored version.
#[test]
fn holder_in_a_lifted_layout_does_not_object_to_a_restore() {
    let (mut cluster, key, key_id, holders) = start_with_key(6);
    let mut source = prepare_restore(&mut cluster, &key);
    let (rotation, outsider) = (cluster.propose_rotation(), find_outsider(&cluster, &holders));
    cluster.change_layout(&[], &holders[..1]);
    cluster.run_for(20 * SECOND);
    cluster.publish_rotation(rotation);
    cluster.run_for(2 * SECOND);
    cluster.lift_omitted_changes();
    (0..2).for_each(|_| cluster.change_layout(&[], &[]));
    cluster.run_for(10 * SECOND);
    cluster.crash_node(outsider);
    assert_eq!(list_shares(&cluster, outsider, key_id).len(), 1);
    source.import.layout = cluster.get_cluster_state().get_newest_layout().unwrap().get_id();
    cluster.set_key_status(key_id, KeyStatus::Disabled);
    cluster.approve_import(&source);
    let arguments = open_and_deal(&mut cluster, &source);
    import_key(&mut cluster, &arguments).unwrap();
    for holder in holders {
        cluster.run_for(10 * SECOND);
        cluster.replace_node(holder);
    }
    cluster.restart_node(outsider);
    cluster.wait_until("the lifted share is erased", |cluster| {
        list_shares(cluster, outsider, key_id).is_empty()
    });
}

/// L4, X3: the restored version supersedes the shares that the former holders have kept.
#[test]
fn restore_of_a_key_that_is_lost_during_its_move_permits_the_retirement() {
    let (mut cluster, key, key_id, _) = start_with_key(5);
    let mut source = prepare_restore(&mut cluster, &key);
    lose_new_holders(&mut cluster, key_id, 2);
    assert!(!can_retire(&cluster));
    cluster.change_layout(&[], &[]);
    source.import.layout = cluster.get_cluster_state().get_newest_layout().unwrap().get_id();
    cluster.set_key_status(key_id, KeyStatus::Disabled);
    cluster.approve_import(&source);
    let arguments = open_and_deal(&mut cluster, &source);
    import_key(&mut cluster, &arguments).unwrap();
    cluster.wait_until("nothing blocks the retirement", can_retire);
}

/// Loses a key's 5 disks in a cell of 12, and restores it into the layout of `change_layout`. Counts
/// the former holders that report it as unrecoverable 3 s later.
fn count_reports_after_restore(
    is_frozen: bool,
    change_layout: impl FnOnce(&mut Cluster, KeyId),
) -> usize {
    let (mut cluster, key, key_id, holders) = start_with_key(5);
    let mut source = prepare_restore(&mut cluster, &key);
    set_move_rate(&mut cluster, 1, 0);
    let added = [(); 7].map(|()| cluster.add_node());
    cluster.change_layout(&added, &[]);
    cluster.run_for(20 * SECOND);
    holders.iter().for_each(|holder| cluster.destroy_node(*holder));
    holders.iter().for_each(|holder| cluster.replace_node(*holder));
    cluster.run_for(60 * SECOND);
    let count_reports = |cluster: &Cluster| {
        let is_lost =
            |id: &&NodeId| get_key_state(cluster, **id, key_id) == KeyState::Unrecoverable;
        holders.iter().filter(is_lost).count()
    };
    assert_eq!(count_reports(&cluster), 5);
    change_layout(&mut cluster, key_id);
    let state = cluster.get_cluster_state();
    let newest = state.get_newest_layout().unwrap();
    assert!(holders.iter().any(|holder| !newest.is_holder(key_id.get_seed(), *holder)));
    source.import.layout = newest.get_id();
    if is_frozen {
        let (target, operator) =
            (FreezeTarget::Cluster, cluster.get_operator_keys()[0].get_public_key());
        let freeze = Freeze { target, operator, frozen_at_ms: 0, reason: String::new() };
        let change = cluster.approve_records(vec![Record::Freeze(freeze)]);
        assert!(cluster.publish_proposal(&change));
    } else {
        cluster.set_key_status(key_id, KeyStatus::Disabled);
    }
    cluster.approve_import(&source);
    let arguments = open_and_deal(&mut cluster, &source);
    import_key(&mut cluster, &arguments).unwrap();
    cluster.run_for(3 * SECOND);
    count_reports(&cluster)
}

/// R6, X3: a former holder takes no part in the restore.
#[test]
fn former_holders_stop_reporting_a_restored_key_at_once() {
    assert_eq!(count_reports_after_restore(false, |cluster, _| cluster.change_layout(&[], &[])), 0);
}

#[test]
fn former_holders_in_another_cell_stop_reporting_a_restored_key_at_once() {
    let move_to_new_cell = |cluster: &mut Cluster, key_id: KeyId| {
        let former = Vec::from_iter((1..=12).map(NodeId));
        let added = [(); 5].map(|()| cluster.add_node());
        let number = cluster.get_cluster_state().get_newest_layout().unwrap().get_layout().number;
        let build_layout = |groups: [&[NodeId]; 2]| {
            let members =
                groups.map(|ids| ids.iter().map(|id| cluster.create_member(*id)).collect());
            let cells = (0..).zip(members).map(|(cell_id, members)| Cell::new(cell_id, members));
            Layout { number: number + 1, cells: cells.collect() }
        };
        let moves_key = |layout: &Layout| {
            added.contains(
                &Placement::new(layout.clone()).unwrap().select_holders(key_id.get_seed())[0],
            )
        };
        let layouts = [[&former[..], &added], [&added, &former]].map(build_layout);
        cluster.publish_records(vec![Record::Layout(layouts.into_iter().find(moves_key).unwrap())]);
        // The restore falls between two rounds of the former holders, which are 20 s apart.
        cluster.run_for(45 * SECOND);
    };
    let report_counts =
        [false, true].map(|is_frozen| count_reports_after_restore(is_frozen, move_to_new_cell));
    assert_eq!(report_counts, [0, 0]);
}

/// X3, P9, V7
#[test]
fn restore_brings_a_key_back_under_its_id_after_three_to_five_lost_disks() {
    for lost_count in 3..=5 {
        let (mut cluster, key, key_id, holders) = start_with_key(6);
        let source = prepare_restore(&mut cluster, &key);
        holders[..lost_count].iter().for_each(|holder| cluster.replace_node(*holder));
        cluster.wait_until_ready();
        cluster.run_for(10 * SECOND);
        assert_eq!(
            get_key_state(&cluster, holders[0], key_id) == KeyState::Unrecoverable,
            lost_count < 5
        );
        cluster.set_key_status(key_id, KeyStatus::Disabled);
        cluster.approve_import(&source);
        let arguments = open_and_deal(&mut cluster, &source);
        let restored = import_key(&mut cluster, &arguments).unwrap();
        assert_eq!(
            (restored.record.key_id, &restored.record.descriptor),
            (key_id, &key.record.descriptor)
        );
        cluster.run_for(SECOND / 50);
        assert_eq!(get_key_state(&cluster, holders[0], key_id), KeyState::Recovered);
        wait_until_recovered(&mut cluster, key_id);
        refresh_and_settle(&mut cluster, key_id);
        cluster.change_layout(&[], &[]);
        assert!(!is_prepared(&mut cluster, &arguments));
        assert_eq!(
            get_error_code(cluster.sign_with_key(holders[0], &key)),
            Some(ErrorCode::KeyDisabled)
        );
        cluster.set_key_status(key_id, KeyStatus::Enabled);
        holders.iter().for_each(|holder| drop(cluster.sign_with_key(*holder, &key).unwrap()));
    }
}

/// X3
#[test]
fn restore_needs_a_settle_certificate_and_a_key_that_is_disabled_but_not_destroyed() {
    let (mut cluster, key, key_id, holders) = start_with_key(6);
    let source = prepare_restore(&mut cluster, &key);
    let mut plain_import = source.clone();
    plain_import.import.is_restore = false;
    let [valid, plain_import] = [source, plain_import].map(|source| {
        cluster.approve_import(&source);
        open_and_deal(&mut cluster, &source)
    });
    assert!(!is_prepared(&mut cluster, &valid) && !is_prepared(&mut cluster, &plain_import));
    cluster.set_key_status(key_id, KeyStatus::Disabled);
    let forged = Certificate { claim: Claim::Settle([0; 16]), ..*key.certificate };
    let mut unsettled = Certificate { claim: Claim::Prepare, ..forged };
    let message = Claim::Prepare.get_signed_message(&key.record.compute_version_id().digest);
    for (endorsement, holder) in unsettled.endorsements.iter_mut().zip(holders) {
        endorsement.signature = cluster.get_incarnation_key(holder).sign_message(&message);
    }
    for certificate in [None, Some(forged), Some(unsettled)] {
        let mut arguments = valid.clone();
        arguments.entry.original = certificate
            .map(|certificate| CertifiedRecord { certificate: certificate.into(), ..key.clone() });
        assert!(!is_prepared(&mut cluster, &arguments));
    }
    assert!(is_prepared(&mut cluster, &valid));
    cluster.schedule_destruction(key_id);
    assert!(cluster.publish_proposal(&cluster.propose_destruction(key_id)));
    cluster.run_for(5 * SECOND);
    assert_eq!(get_error_code(import_key(&mut cluster, &valid)), Some(ErrorCode::KeyDisabled));
    assert!(!is_prepared(&mut cluster, &valid));
}

/// V7: a corrupt coordinator can withhold the settle certificate of the refresh, and deliver it later.
#[test]
fn restore_does_not_replace_a_committed_refresh() {
    let (mut cluster, key, key_id, holders) = start_with_key(6);
    let mut source = prepare_restore(&mut cluster, &key);
    source.entry.original = cluster.get_key(holders[0], key_id).ok();
    cluster.set_key_status(key_id, KeyStatus::Disabled);
    cluster.approve_import(&source);
    let arguments = open_and_deal(&mut cluster, &source);
    drop_messages(&mut cluster, |_, _, message| {
        matches!(get_step(message), Some(Step::Confirm(_)))
    });
    assert!(cluster.refresh_key(holders[0], key_id).is_err());
    // Both versions have one number, so each attempt ranks higher with probability 1/2.
    assert!((0..16).all(|_| !is_prepared(&mut cluster, &arguments)));
}

/// I4, P9
#[test]
fn name_that_was_created_again_before_its_restore_is_a_conflict() {
    let mut cluster = Cluster::with_node_count(6);
    let key = create_named_key(&mut cluster);
    let source = prepare_restore(&mut cluster, &key);
    key.record.holders.iter().for_each(|holder| cluster.replace_node(*holder));
    cluster.wait_until_ready();
    let second = create_named_key(&mut cluster);
    cluster.set_key_status(key.record.key_id, KeyStatus::Disabled);
    cluster.approve_import(&source);
    let arguments = open_and_deal(&mut cluster, &source);
    import_key(&mut cluster, &arguments).unwrap();
    for node_id in cluster.list_nodes() {
        let error = execute_operation(&mut cluster, node_id, build_read()).unwrap_err();
        assert_eq!(error.code, ErrorCode::CreationConflict);
        assert!(
            [&key, &second]
                .iter()
                .all(|key| error.message.contains(&key.record.key_id.to_string()))
        );
        let result = execute_operation(&mut cluster, node_id, build_creation(Scheme::Ed25519));
        assert_eq!(get_error_code(result), Some(ErrorCode::CreationConflict));
    }
}

/// C1, C3: an earlier release parses a change strictly, unless it needs a newer node.
#[test]
fn import_recovery_set_and_export_permission_need_a_newer_node() {
    let mut cluster = Cluster::with_node_count(5);
    let import = cluster.create_key_source(Scheme::Ed25519, None).import;
    let state = cluster.get_cluster_state();
    let [reader, exporter] = [Permission::Read, Permission::Export].map(|permission| {
        state.propose_client(
            import.client,
            "client".into(),
            vec![Grant { namespace: None, permission }],
        )
    });
    for (record, expected) in [
        (reader, "0.2.0-alpha.1"),
        (exporter, "0.2.0-alpha.2"),
        (Record::Import(import.into()), "0.2.0-alpha.2"),
        (Record::RecoverySet(create_set(1, 0)), "0.2.0-alpha.2"),
    ] {
        let versions = cluster.approve_records(vec![record]).get_min_versions();
        assert_eq!(
            [versions.node.to_string(), versions.client.to_string()],
            [expected, "0.2.0-alpha.1"]
        );
    }
}

/// X1: whoever has stolen the operator keys also chooses the record's waiting period.
#[test]
fn record_cannot_shorten_the_waiting_period_of_a_node() {
    let limits = Limits { min_backup_waiting_period: 10 * SECOND, ..Limits::default() };
    let mut cluster =
        Cluster::start(ClusterOptions { node_count: 5, limits, ..ClusterOptions::default() });
    let (key, set_id) =
        (cluster.create_key(Scheme::Ed25519), approve_set(&mut cluster, create_set(1, 0)));
    for expected in [false, true] {
        cluster.run_for(6 * SECOND);
        assert_eq!(export_share(&mut cluster, NodeId(1), &key, set_id).is_ok(), expected);
    }
}

/// T9
#[test]
fn freeze_of_the_key_the_client_or_backup_stops_its_export() {
    let (mut cluster, key, key_id, [holder, ..]) = start_with_key(5);
    let (set_id, operator) = (
        approve_set(&mut cluster, create_set(1, 0)),
        cluster.get_operator_keys()[0].get_public_key(),
    );
    for target in [
        FreezeTarget::Backup,
        FreezeTarget::Cluster,
        FreezeTarget::Namespace(key.record.descriptor.namespace),
        FreezeTarget::Key(key_id),
        FreezeTarget::Client(cluster.get_client_key().get_public_key()),
    ] {
        let freeze = Freeze { target, operator, frozen_at_ms: 0, reason: String::new() };
        let change = cluster.approve_records(vec![Record::Freeze(freeze)]);
        assert!(cluster.publish_proposal(&change));
        let result = export_share(&mut cluster, holder, &key, set_id);
        assert_eq!(get_error_code(result), Some(ErrorCode::Frozen), "{target:?}");
        cluster.publish_records(vec![change.propose_lift()]);
        export_share(&mut cluster, holder, &key, set_id).unwrap();
    }
}

/// T9
#[test]
fn freeze_stops_a_dealing_that_waits_for_its_audit_sync() {
    let (mut cluster, key, key_id, [holder, ..]) = start_with_key(5);
    let set_id = approve_set(&mut cluster, create_set(1, 0));
    let operator = cluster.get_operator_keys()[0].get_public_key();
    cluster.set_audit_timing(holder, AuditTiming { write_time: SECOND, sync_time: SECOND / 2 });
    let other_id = KeyId::new(key_id.get_seed(), [0; 24]);
    for (target, expected) in
        [(FreezeTarget::Key(other_id), None), (FreezeTarget::Backup, Some(ErrorCode::Frozen))]
    {
        let handle = cluster.send_transfer_step(holder, create_export_step(&key, set_id));
        cluster.run_for(SECOND / 2);
        let freeze = Freeze { target, operator, frozen_at_ms: 0, reason: String::new() };
        let change = cluster.approve_records(vec![Record::Freeze(freeze)]);
        assert!(cluster.publish_proposal(&change));
        assert_eq!(get_error_code(cluster.wait_for_reply(handle).result), expected);
    }
}

/// X3, T5
#[test]
fn former_holder_shows_a_forwarding_record_but_no_share() {
    let (mut cluster, _, key_id, [drained, kept, ..]) = start_with_key(7);
    cluster.change_layout(&[], &[drained]);
    cluster.wait_until("the key has moved", |cluster| {
        list_shares(cluster, drained, key_id).is_empty()
    });
    cluster.run_for(SECOND);
    let moved = cluster.get_key(kept, key_id).unwrap();
    let (version, holder) = (moved.record.compute_version_id(), moved.record.holders[0]);
    let build_step = |digest| TransferStep::ListShares(vec![(key_id.get_seed(), digest)]);
    for (node_id, omitted_digest, versions, record) in [
        (drained, None, vec![], Some(&moved.record)),
        (holder, None, vec![version], Some(&moved.record)),
        (holder, Some(version.digest), vec![version], None),
    ] {
        let output = cluster.execute_transfer_step(node_id, build_step(omitted_digest)).unwrap();
        let TransferOutput::Shares(keys) = output else { panic!("{output:?}") };
        let [shown] = &keys[..] else { panic!("{keys:?}") };
        assert_eq!(shown.versions, versions);
        assert_eq!(shown.certified.as_ref().map(|certified| &certified.record), record);
    }
    let client = enroll_client(&mut cluster, "other", &[Permission::Read]);
    let (namespace, step) = ("other".parse().unwrap(), build_step(None).into());
    let request =
        cluster.create_batch(&client, vec![Operation::Transfer { namespace, step }]).remove(0);
    let result = cluster.execute_request(holder, request);
    assert_eq!(get_error_code(result), Some(ErrorCode::PermissionDenied));
}
