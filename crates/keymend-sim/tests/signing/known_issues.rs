//! Open bugs. Each test fails once its bug is fixed.

use std::time::Duration;

use keymend_crypto::Scheme;
use keymend_protocol::sign::{SignMessage, VoleMessage};

use crate::fixture::{Fixture, get_proposal};
use crate::overload::count_refusals_with_slow_jobs;

#[test]
#[should_panic(expected = "known issue: a delay that is no overload shrinks the window")]
fn slow_sessions_on_idle_nodes_cause_no_refusal() {
    let count = count_refusals_with_slow_jobs(Duration::from_micros(250));
    assert_eq!(count, 0, "known issue: a delay that is no overload shrinks the window");
}

#[test]
#[should_panic(expected = "known issue: forged proposals consume VOLEs")]
fn forged_proposals_consume_a_bounded_number_of_voles() {
    let mut fixture = Fixture::new(Scheme::EcdsaSecp256k1);
    fixture.sign_payload();
    let (coordinator, signer, mut start) = fixture.take_first_start();
    let proposal = get_proposal(&mut start).unwrap();
    std::sync::Arc::make_mut(&mut proposal.request).authorization.signature.0[0] ^= 1;
    for number in 1..=200 {
        proposal.attempt_id.number = number;
        let message = SignMessage::EcdsaStart { proposal: proposal.clone(), round1: None };
        assert!(fixture.cluster.inject_message(coordinator, signer, message));
        fixture.cluster.run_for(Duration::from_millis(2));
    }
    let is_response = |(_, recipient, message): &(_, _, _)| {
        *recipient == signer && matches!(message, SignMessage::Vole(VoleMessage::Response { .. }))
    };
    let count = fixture.take_messages().into_iter().filter(is_response).count();
    assert!(count < 100, "known issue: forged proposals consume VOLEs: {count}");
}

#[test]
#[should_panic(expected = "known issue: requests for a lost key consume VOLEs")]
fn requests_for_a_lost_key_start_few_attempts() {
    let mut fixture = Fixture::new(Scheme::EcdsaSecp256k1);
    // Three holders answer as if they had lost their shares, and their repair has not failed yet.
    let intact_holders = [fixture.coordinator, fixture.peers[0]];
    fixture.set_interceptor(move |sender, _, message| {
        if let SignMessage::EcdsaRound1 { session_id, .. } = message
            && !intact_holders.contains(&sender)
        {
            let reason = keymend_protocol::sign::Refusal::VersionMissing(Vec::new());
            *message = SignMessage::Refusal { attempt_id: session_id.attempt_id, reason };
        }
        true
    });
    for _ in 0..20 {
        fixture.expect_failure();
    }
    let count = fixture.count_attempts();
    assert!(count < 20, "known issue: requests for a lost key consume VOLEs: {count} attempts");
}
