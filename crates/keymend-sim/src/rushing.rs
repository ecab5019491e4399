//! A rushing adversary: it reads the honest messages of a creation before it sends its own (V6).

use std::collections::BTreeMap;

use keymend_crypto::dealing::{Dealing, PublicDealing, deal_random_secret};
use keymend_crypto::{Curve, HOLDER_COUNT, ShareIndex};
use keymend_protocol::api::Operation;
use keymend_protocol::cluster::{Holders, LayoutId};
use keymend_protocol::deal::{DealMessage, Purpose, compute_dealing_hash};
use keymend_protocol::message::Message;
use keymend_protocol::{DealingId, NodeId, Seed};

use crate::{Cluster, Verdict};

/// Replaces the dealings of one corrupt holder in every creation that another node coordinates.
///
/// It sends nothing while that could make an honest dealer reveal first. Then it commits to a decoy.
/// Once it has the 4 honest dealings, it sends a dealing that depends on them, with that one's hash.
pub struct RushingDealer {
    node_id: NodeId,
    creations: BTreeMap<DealingId, Creation>,
}

struct Creation {
    layout: LayoutId,
    seed: Seed,
    curve: Curve,
    honest_dealings: BTreeMap<NodeId, PublicDealing>,
    has_sent_decoy: bool,
    has_sent_dealing: bool,
}

/// What the corrupt holder knows when it selects its dealing.
pub struct RushedCreation {
    /// The context of its proof of possession.
    pub dealing_id: DealingId,
    /// The key's curve.
    pub curve: Curve,
    /// Its share index.
    pub index: ShareIndex,
    /// The dealings of the other 4 holders.
    pub honest_dealings: Vec<PublicDealing>,
}

impl RushingDealer {
    /// Corrupts `node_id`.
    pub fn new(node_id: NodeId) -> Self {
        Self { node_id, creations: BTreeMap::new() }
    }

    /// Reads what the corrupt holder receives, and drops the dealing that its process sends.
    pub fn intercept_message(
        &mut self,
        sender: NodeId,
        recipient: NodeId,
        message: &Message,
    ) -> Verdict {
        let Message::Deal(message) = message else { return Verdict::Deliver };
        match message {
            DealMessage::Start(plan) if recipient == self.node_id => {
                if let Purpose::Create(request) = &plan.purpose
                    && let Operation::CreateKey { scheme, .. } = request.item.operation
                {
                    self.creations.entry(plan.compute_id(sender)).or_insert(Creation {
                        layout: plan.layout,
                        seed: request.derive_seed(),
                        curve: scheme.get_curve(),
                        honest_dealings: BTreeMap::new(),
                        has_sent_decoy: false,
                        has_sent_dealing: false,
                    });
                }
            }
            DealMessage::SubShare { dealing_id, public, .. } if recipient == self.node_id => {
                if let Some(creation) = self.creations.get_mut(dealing_id) {
                    creation.honest_dealings.insert(sender, PublicDealing::clone(public));
                }
            }
            DealMessage::Commitment(dealing_id, _) | DealMessage::SubShare { dealing_id, .. }
                if sender == self.node_id && self.creations.contains_key(dealing_id) =>
            {
                return Verdict::Drop;
            }
            _ => {}
        }
        Verdict::Deliver
    }

    /// Returns whether [`Self::send_messages`] would send anything.
    pub fn has_messages(&self) -> bool {
        self.creations.values().any(|creation| {
            !creation.has_sent_dealing && (!creation.has_sent_decoy || creation.can_rush())
        })
    }

    /// Takes the next step of each creation. Call it once the honest holders have had time to send.
    pub fn send_messages(
        &mut self,
        cluster: &mut Cluster,
        mut select_dealing: impl FnMut(RushedCreation) -> Dealing,
    ) {
        for (&dealing_id, creation) in &mut self.creations {
            let layout = cluster.get_cluster_state().get_layout(creation.layout);
            let holders = layout.map(|placement| placement.select_holders(creation.seed));
            let offset = holders.iter().flatten().position(|holder| *holder == self.node_id);
            let Some((holders, offset)) = holders.zip(offset) else {
                creation.has_sent_dealing = true;
                continue;
            };
            let (curve, index) = (creation.curve, ShareIndex::ALL[offset]);
            if creation.can_rush() && !std::mem::replace(&mut creation.has_sent_dealing, true) {
                let honest_dealings = creation.honest_dealings.values().cloned().collect();
                let Dealing { public, sub_shares } =
                    select_dealing(RushedCreation { dealing_id, curve, index, honest_dealings });
                send_commitment(cluster, holders, dealing_id, index, &public);
                for (holder, sub_share) in holders.into_iter().zip(sub_shares) {
                    let public = Box::new(public.clone());
                    let message = DealMessage::SubShare { dealing_id, public, sub_share };
                    cluster.inject_message(self.node_id, holder, message);
                }
            } else if !creation.can_rush() && !std::mem::replace(&mut creation.has_sent_decoy, true)
            {
                let decoy = deal_random_secret(curve, &dealing_id.0, index, cluster.get_rng());
                send_commitment(cluster, holders, dealing_id, index, &decoy.public);
            }
        }
    }
}

impl Creation {
    fn can_rush(&self) -> bool {
        self.honest_dealings.len() >= HOLDER_COUNT - 1
    }
}

fn send_commitment(
    cluster: &mut Cluster,
    holders: Holders,
    dealing_id: DealingId,
    dealer: ShareIndex,
    public: &PublicDealing,
) {
    let hash = compute_dealing_hash(dealing_id, dealer, public);
    for holder in holders {
        let message = DealMessage::Commitment(dealing_id, hash);
        cluster.inject_message(holders[dealer.to_offset()], holder, message);
    }
}
