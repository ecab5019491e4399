//! R9: the ECDSA setups and refills that returning holders cause delay no signature.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use keymend_crypto::Scheme;
use keymend_protocol::message::Message;
use keymend_protocol::sign::{SetupStep, SignMessage, Urgency};
use keymend_protocol::{Counter, NodeId};
use keymend_sim::{ClusterOptions, Verdict};

use crate::fixture::{DEADLINE, Fixture};

/// Replaces the last 2 of `peers`, whose repair then stalls. Returns the count of urgent setup steps.
fn start_stalled_rebuilds(fixture: &mut Fixture) -> Rc<Cell<usize>> {
    let urgent_count = Rc::new(Cell::new(0));
    let counter = Rc::clone(&urgent_count);
    fixture.cluster.set_frame_hook(move |_, _, frame| match frame.message {
        Message::Repair(_) => Verdict::Drop,
        Message::Sign(SignMessage::Setup { is_urgent: false, .. }) => Verdict::Drop,
        Message::Sign(SignMessage::Setup { .. }) => {
            counter.update(|count| count + 1);
            Verdict::Deliver
        }
        _ => Verdict::Deliver,
    });
    fixture.peers[2..].iter().for_each(|node_id| fixture.cluster.replace_node(*node_id));
    fixture.cluster.run_for(Duration::from_millis(500));
    urgent_count
}

/// One of the 3 holders with shares pauses, but not for so long that it counts as silent.
#[test]
fn hedge_expedites_no_setup_with_a_recovering_holder() {
    let mut fixture = Fixture::new(Scheme::EcdsaSecp256k1);
    let urgent_count = start_stalled_rebuilds(&mut fixture);
    fixture.cluster.pause_node(fixture.peers[0]);
    let handle = fixture.start_requests(1)[0];
    fixture.cluster.run_for(Duration::from_millis(140));
    fixture.cluster.resume_node(fixture.peers[0]);
    assert!(fixture.wait_for_signature(handle) < DEADLINE);
    assert_eq!(urgent_count.get(), 0);
}

/// P4: the recovering holders may have the share, so they are asked if no other quorum signs.
#[test]
fn request_without_another_quorum_expedites_a_setup_with_a_recovering_holder() {
    for is_paused in [true, false] {
        let mut fixture = Fixture::new(Scheme::EcdsaSecp256k1);
        let urgent_count = start_stalled_rebuilds(&mut fixture);
        match is_paused {
            true => fixture.cluster.pause_node(fixture.peers[0]),
            false => fixture.cluster.block_direction(fixture.peers[0], fixture.peers[1]),
        }
        fixture.start_requests(1);
        fixture.cluster.run_for(if is_paused { DEADLINE * 2 / 3 } else { 4 * DEADLINE });
        assert!(urgent_count.get() > 0, "is_paused {is_paused}");
    }
}

/// The node with the highest ID gets 4 urgent offers at once, and then a request.
#[test]
fn signing_job_overtakes_expedited_setups() {
    let (node_id, job_time) = (NodeId(5), Duration::from_millis(20));
    let mut fixture = Fixture::new(Scheme::EcdsaSecp256k1);
    fixture.set_interceptor(|_, _, message| !matches!(message, SignMessage::Setup { step, .. } if matches!(**step, SetupStep::Offer(_))));
    fixture.take_messages();
    fixture.restart_node(node_id);
    fixture.cluster.run_for(Duration::from_secs(2));
    fixture.cluster.set_job_time(node_id, job_time);
    let mut offers = BTreeMap::new();
    for (sender, _, message) in fixture.take_messages() {
        if let SignMessage::Setup { generation, step, .. } = message
            && matches!(*step, SetupStep::Offer(_))
        {
            offers.insert(sender, SignMessage::Setup { generation, is_urgent: true, step });
        }
    }
    assert_eq!(offers.len(), 4);
    fixture.cluster.clear_frame_hook();
    for (sender, offer) in offers {
        assert!(fixture.cluster.inject_message(sender, node_id, offer));
    }
    fixture.cluster.run_for(job_time / 2);
    // Its first job refuses this request.
    let mut request = fixture.create_request();
    request.authorization.signature.0[0] ^= 1;
    let handle = fixture.cluster.send_request(node_id, request);
    let reply = fixture.cluster.wait_for_reply(handle);
    assert!(
        reply.result.is_err() && (job_time..2 * job_time).contains(&reply.latency),
        "{reply:?}"
    );
}

fn sign_for_one_second(fixture: &mut Fixture) {
    for _ in 0..100 {
        fixture.start_requests(1);
        fixture.cluster.run_for(Duration::from_millis(10));
    }
}

fn count_surplus_voles(fixture: &Fixture, node_ids: &[NodeId]) -> u64 {
    let counters = node_ids.iter().flat_map(|id| fixture.cluster.get_node(*id).list_counters());
    let surplus_counters = counters
        .filter(|(counter, _)| matches!(counter, Counter::RequestedVoles(Urgency::Surplus)));
    surplus_counters.map(|(_, count)| count).sum()
}

/// The 3 other holders consume their surplus during the rebuilds, which would pay for 6 times 64 VOLEs.
#[test]
fn end_of_a_rebuild_causes_no_burst_of_refills() {
    let mut fixture = Fixture::with_options(Scheme::EcdsaSecp256k1, ClusterOptions::default());
    start_stalled_rebuilds(&mut fixture);
    sign_for_one_second(&mut fixture);
    fixture.cluster.clear_frame_hook();
    (0..8).for_each(|_| sign_for_one_second(&mut fixture));
    let vole_count = count_surplus_voles(&fixture, &fixture.key.record.holders);
    assert!(vole_count <= 300, "{vole_count}");
}

/// The refills of a surplus are background jobs, but their frames use the event loops and the links.
#[test]
fn congested_signers_refill_no_surplus() {
    let mut fixture = Fixture::with_options(Scheme::EcdsaSecp256k1, ClusterOptions::default());
    fixture.keep_three_holders();
    (0..3).for_each(|_| sign_for_one_second(&mut fixture));
    let initial_count = count_surplus_voles(&fixture, &[fixture.coordinator]);
    assert!(initial_count > 300, "{initial_count}");
    for peer in &fixture.peers[..2] {
        fixture.cluster.set_link_delay(*peer, fixture.coordinator, Duration::from_millis(50));
    }
    sign_for_one_second(&mut fixture);
    let count = count_surplus_voles(&fixture, &[fixture.coordinator]) - initial_count;
    assert!(count <= 16, "{count}");
}
