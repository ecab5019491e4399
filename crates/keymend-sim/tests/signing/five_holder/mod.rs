//! S8: ECDSA by five holders, its seeds, and the change between it and the three-holder protocol.

mod fallback;
mod holder;
mod returning_zone;
mod seeds;

use std::time::Duration;

use keymend_crypto::Scheme;
use keymend_protocol::key::CertifiedRecord;
use keymend_protocol::sign::SignMessage;
use keymend_protocol::sign::five_holder::FiveHolderMessage;
use keymend_protocol::{AuditEvent, EcdsaMode, NodeId};
use keymend_sim::{Cluster, ClusterOptions};

use crate::fixture::Fixture;

/// Exceeds the time from a node's start until every cell peer has the IDs of its seeds.
const DISTRIBUTION_TIME: Duration = Duration::from_secs(4);

fn build_options() -> ClusterOptions {
    ClusterOptions { ecdsa_mode: EcdsaMode::Compact, ..Default::default() }
}

fn create_fixture() -> Fixture {
    create_fixture_with(build_options())
}

fn create_fixture_with(options: ClusterOptions) -> Fixture {
    let mut fixture = Fixture::with_options(Scheme::EcdsaSecp256k1, options);
    fixture.cluster.run_for(DISTRIBUTION_TIME);
    fixture
}

/// Returns how many of 10 requests through `coordinator` five holders sign. One in 1,000 uses three.
fn count_five_holder_signatures(
    cluster: &mut Cluster,
    coordinator: NodeId,
    key: &CertifiedRecord,
) -> usize {
    let earlier_count = cluster.get_audit_events(coordinator).len();
    for _ in 0..10 {
        cluster.sign_with_key(coordinator, key).unwrap();
    }
    let events = cluster.get_audit_events(coordinator)[earlier_count..].iter();
    events
        .filter(|event| matches!(event, AuditEvent::Signed { signers, .. } if signers.len() == 5))
        .count()
}

impl Fixture {
    #[track_caller]
    fn assert_signer_count(&mut self, expected: usize) {
        let count = count_five_holder_signatures(&mut self.cluster, self.coordinator, &self.key);
        assert!(if expected == 5 { count >= 9 } else { count == 0 }, "{count} of 10 had 5 signers");
    }

    /// Like [`Self::take_messages`], for the five-holder protocol only.
    fn take_five_holder_messages(&mut self) -> Vec<(NodeId, NodeId, FiveHolderMessage)> {
        let unwrap_message = |(sender, recipient, message)| match message {
            SignMessage::FiveHolder(message) => Some((sender, recipient, message)),
            _ => None,
        };
        self.take_messages().into_iter().filter_map(unwrap_message).collect()
    }

    /// Like [`Self::set_interceptor`], for the five-holder protocol only.
    fn intercept_five_holder_messages(
        &mut self,
        mut interceptor: impl FnMut(NodeId, NodeId, &mut FiveHolderMessage) -> bool + 'static,
    ) {
        self.set_interceptor(move |sender, recipient, message| match message {
            SignMessage::FiveHolder(message) => interceptor(sender, recipient, message),
            _ => true,
        });
    }

    /// Starts `count` requests at intervals of 5 ms, and returns the highest latency.
    #[track_caller]
    fn sign_at_intervals(&mut self, count: usize) -> Duration {
        let mut handles = Vec::new();
        for _ in 0..count {
            handles.extend(self.start_requests(1));
            self.cluster.run_for(Duration::from_millis(5));
        }
        handles.into_iter().map(|handle| self.wait_for_signature(handle)).max().unwrap()
    }
}
