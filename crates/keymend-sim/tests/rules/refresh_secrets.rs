//! S9: a run of refreshes renews the TLS sessions, at a rate that no client can raise.

use std::collections::BTreeMap;
use std::time::Duration;

use keymend_crypto::Scheme;
use keymend_protocol::NodeId;
use keymend_protocol::api::{ErrorCode, Operation};
use keymend_protocol::deal::DealMessage;
use keymend_protocol::link::LinkMessage;
use keymend_protocol::message::Message;
use keymend_sim::{Cluster, ClusterOptions};

use crate::support::*;

const MINUTE: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    NewSession,
    SubShare,
}

/// Returns a function that takes the steps since its last call, by sender and recipient.
fn record_steps(cluster: &mut Cluster) -> impl Fn() -> BTreeMap<[NodeId; 2], Vec<Step>> + use<> {
    let records = record_messages(cluster, |sender, recipient, message| match message {
        Message::Link(LinkMessage::Heartbeat(heartbeat)) if heartbeat.echo_us.is_none() => {
            heartbeat.introduction.as_ref().map(|_| ([sender, recipient], Step::NewSession))
        }
        Message::Deal(DealMessage::SubShare { .. }) => Some(([sender, recipient], Step::SubShare)),
        _ => None,
    });
    move || {
        let mut steps = BTreeMap::<_, Vec<_>>::new();
        records
            .take()
            .into_iter()
            .for_each(|(pair, step)| steps.entry(pair).or_default().push(step));
        steps
    }
}

#[test]
fn sub_shares_of_a_refresh_use_a_new_tls_session_that_ends_within_a_minute() {
    let (mut cluster, _, key_id, holders) = start_with_key(7);
    cluster.run_for(2 * MINUTE);
    let take_steps = record_steps(&mut cluster);
    let started_at = cluster.get_time();
    cluster.refresh_key(holders[0], key_id).unwrap();
    assert!(cluster.get_time() - started_at < SECOND / 5);
    cluster.run_for(15 * SECOND);
    let mut steps = take_steps();
    assert_eq!(steps.len(), 7 * 6 - 2, "each link of a holder is renewed");
    steps.retain(|_, steps| steps.contains(&Step::SubShare));
    assert_eq!(steps.len(), 3 * 4);
    assert!(steps.values().all(|steps| *steps == [Step::NewSession, Step::SubShare]), "{steps:?}");
    cluster.run_for(45 * SECOND);
    let later_steps = take_steps();
    assert!(steps.keys().all(|pair| later_steps.contains_key(pair)), "{later_steps:?}");
    cluster.run_for(5 * MINUTE);
    assert_eq!(take_steps(), BTreeMap::new());
}

#[test]
fn refresh_fails_while_no_tls_session_can_be_renewed() {
    let (mut cluster, key, key_id, holders) = start_with_key(5);
    cluster.run_for(2 * MINUTE);
    cluster.set_dials_blocked(true);
    let take_steps = record_steps(&mut cluster);
    let error = cluster.refresh_key(holders[0], key_id).unwrap_err();
    assert!(error.code == ErrorCode::Unavailable && error.message.contains("TLS"), "{error}");
    assert_eq!(take_steps(), BTreeMap::new());
    cluster.sign_with_key(holders[0], &key).unwrap();
    cluster.set_dials_blocked(false);
    cluster.refresh_key(holders[0], key_id).unwrap();
}

#[test]
fn sessions_of_a_refresh_end_within_a_minute_while_new_connections_fail() {
    for age in [SECOND, 45 * SECOND, 2 * MINUTE] {
        let (mut cluster, key, key_id, holders) = start_with_key(5);
        cluster.run_for(age);
        // Older sessions are replaced before the refresh.
        cluster.set_dials_blocked(age < MINUTE);
        cluster.refresh_key(holders[0], key_id).unwrap();
        cluster.run_for(SECOND);
        cluster.set_dials_blocked(true);
        let take_steps = record_steps(&mut cluster);
        let mut signatures = Vec::new();
        for _ in 0..580 {
            signatures.push(cluster.send_sign_request(holders[0], &key));
            cluster.run_for(SECOND / 10);
        }
        let steps = take_steps();
        assert_eq!(steps.len(), 5 * 4, "age {age:?}");
        assert!(steps.values().all(|steps| *steps == [Step::NewSession]), "{steps:?}");
        for handle in signatures {
            let reply = cluster.wait_for_reply(handle);
            assert!(reply.result.is_ok() && reply.latency < SECOND * 3 / 10, "{reply:?}");
        }
        cluster.run_for(5 * MINUTE);
        assert_eq!(take_steps(), BTreeMap::new());
    }
}

/// The sub-shares of the move or the repair that has delivered the old share determine it too.
#[test]
fn young_sessions_with_other_nodes_end_within_a_minute_of_a_refresh() {
    let (mut cluster, _, key_id, holders) = start_with_key(7);
    cluster.run_for(SECOND);
    let take_steps = record_steps(&mut cluster);
    cluster.refresh_key(holders[0], key_id).unwrap();
    cluster.run_for(59 * SECOND);
    let mut steps = take_steps();
    steps.retain(|_, steps| steps.last() == Some(&Step::NewSession));
    assert_eq!(steps.len(), 7 * 6 - 2, "each link of a holder is renewed");
}

/// Only the dialer can restart a session, and a node that is no holder knows nothing of the refresh.
#[test]
#[should_panic(expected = "known issue: a session that another node has dialed outlives a refresh")]
fn sessions_with_other_nodes_end_within_a_minute_of_a_refresh_while_new_connections_fail() {
    let (mut cluster, key, key_id, holders) = start_with_key(9);
    cluster.run_for(SECOND);
    cluster.set_dials_blocked(true);
    let take_steps = record_steps(&mut cluster);
    cluster.refresh_key(holders[0], key_id).unwrap();
    cluster.run_for(59 * SECOND);
    for node_id in cluster.list_nodes() {
        cluster.sign_with_key(node_id, &key).unwrap();
    }
    cluster.create_key(Scheme::Ed25519);
    let mut steps = take_steps();
    steps.retain(|_, steps| steps.contains(&Step::NewSession));
    assert!(steps.len() >= 42, "only {} of 60 link ends have a new session", steps.len());
    assert_eq!(
        steps.len(),
        9 * 8 - 4 * 3,
        "known issue: a session that another node has dialed outlives a refresh"
    );
}

#[test]
fn continuous_refreshes_renew_a_link_twice_a_minute_and_delay_no_signature() {
    for scheme in [Scheme::Ed25519, Scheme::EcdsaSecp256k1] {
        let link_delay = Duration::from_millis(12);
        let mut cluster = Cluster::start(ClusterOptions { link_delay, ..Default::default() });
        let keys = [(); 2].map(|()| cluster.create_key(scheme));
        cluster.run_for(3 * MINUTE);
        let take_steps = record_steps(&mut cluster);
        let (mut refreshes, mut signatures) = (Vec::new(), Vec::new());
        for index in 0..900 {
            let node_id = NodeId(1 + index % 5);
            if index % 10 == 0 {
                let request = cluster.create_request(Operation::RefreshKey(keys[0].record.key_id));
                refreshes.push(cluster.send_request(node_id, request));
            }
            signatures.push(cluster.send_sign_request(node_id, &keys[index as usize % 2]));
            cluster.run_for(SECOND / 10);
        }
        for (handles, max_latency) in [(refreshes, SECOND), (signatures, SECOND * 3 / 10)] {
            for handle in handles {
                let reply = cluster.wait_for_reply(handle);
                assert!(reply.result.is_ok() && reply.latency < max_latency, "{scheme}: {reply:?}");
            }
        }
        for (pair, steps) in take_steps() {
            let session_count = steps.iter().filter(|step| **step == Step::NewSession).count();
            assert!((2..=3).contains(&session_count), "{pair:?}: {session_count} in 90 s");
        }
    }
}

/// R11: the handshakes share the link with the sub-shares, and the old sessions have a queue.
#[test]
fn refreshes_succeed_while_a_saturated_link_is_renewed() {
    for age_s in [25, 120] {
        let mut cluster = Cluster::with_node_count(5);
        let keys = Vec::from_iter((0..500).map(|_| cluster.create_key(Scheme::Ed25519)));
        cluster.run_for(age_s * SECOND - cluster.get_time());
        cluster.set_bandwidth(NodeId(1), Some(2));
        for _ in 0..3 {
            let send_refresh = |(index, key): (u32, &keymend_protocol::key::CertifiedRecord)| {
                let request = cluster.create_request(Operation::RefreshKey(key.record.key_id));
                cluster.send_request(NodeId(1 + index % 5), request)
            };
            for handle in Vec::from_iter((0..).zip(&keys).map(send_refresh)) {
                let reply = cluster.wait_for_reply(handle);
                assert!(reply.result.is_ok() && reply.latency < 10 * SECOND, "{age_s}: {reply:?}");
            }
        }
    }
}
