//! The repair of a range of keys: its messages, and the helper's job (R11).
//!
//! No listing precedes the request. Each key's helper set follows from its ID and from the nodes that
//! the request names, so its holders agree on the set without a message.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::RangeInclusive;
use std::sync::Arc;

use keymend_crypto::Quorum;
use keymend_crypto::repair::MaskSeed;
use serde::{Deserialize, Serialize};

use super::helper::Recipient;
use super::{Contribution, RepairMessage, RepairTarget, list_helper_sets, select_record_sender};
use crate::cluster::Holders;
use crate::entry_map::Slot;
use crate::key::{HeldVersion, find_index};
use crate::reconcile::{Reconciler, RecoveryResult};
use crate::{Action, Context, Instant, KeyId, NodeId};

/// R9: scanning this many keys costs as much of a helper's budget as a request for one key.
const SCANNED_KEYS_PER_REQUEST: usize = 256;
/// A contribution within a range costs as much as scanning this many keys.
const SCANNED_KEYS_PER_CONTRIBUTION: usize = 32;
/// A helper's job reads this many entries ahead.
const PREFETCH_COUNT: usize = 16;

/// The keys whose IDs begin with a number from `first` to `last`, and whose holders match.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyRange {
    /// The lowest value of the first 4 bytes, in big-endian order.
    pub first: u32,
    /// The highest value.
    pub last: u32,
    /// Unless this is empty, one of these nodes holds the key.
    pub any_of: Vec<NodeId>,
    /// None of these nodes holds the key.
    pub none_of: Vec<NodeId>,
    /// At least two nodes of each of these sets hold the key.
    pub two_of_each: Vec<Vec<NodeId>>,
}

/// Asks for a contribution to each key in `keys` that the sender holds, if its only committed
/// version is settled. A helper can omit any key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RangeRequest {
    /// Identifies the request.
    pub range_id: u64,
    /// The keys.
    pub keys: KeyRange,
    /// The nodes that receive this request. Each key's helpers are 3 of them.
    pub helpers: Vec<NodeId>,
}

/// Answers a [`RangeRequest`].
#[derive(Debug, Serialize, Deserialize)]
pub struct RangeResponse {
    /// Echoes the request.
    pub range_id: u64,
    /// How long the helper needed. That time says nothing about the link.
    pub service_us: u64,
    /// The contributions.
    pub body: RangeBody,
}

/// Encoded contributions, which only jobs encode and decode (R9). Like the buffer of any frame, it
/// is zeroed by the allocator.
#[derive(Serialize, Deserialize)]
pub struct RangeBody(#[serde(with = "serde_bytes")] Vec<u8>);

impl RangeBody {
    /// Encodes `items`.
    pub fn from_items(items: &[(RepairTarget, Contribution)]) -> Self {
        let mut bytes = vec![0; postcard::serialized_size(items).expect("the items have a size")];
        postcard::to_slice(items, &mut bytes).expect("the buffer has the encoded size");
        Self(bytes)
    }

    /// Returns no item if the body is malformed.
    pub fn decode_items(&self) -> Vec<(RepairTarget, Contribution)> {
        postcard::from_bytes_exact(&self.0).unwrap_or_default()
    }
}

impl fmt::Debug for RangeBody {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "RangeBody(<{} bytes>)", self.0.len())
    }
}

impl KeyRange {
    pub(crate) fn get_key_ids(&self) -> RangeInclusive<KeyId> {
        let extend_prefix = |prefix: u32, byte| {
            let mut key_id = KeyId([byte; _]);
            key_id.0[..4].copy_from_slice(&prefix.to_be_bytes());
            key_id
        };
        extend_prefix(self.first, 0)..=extend_prefix(self.last, u8::MAX)
    }

    /// Returns how many of `total_count` evenly spread key IDs lie between the ends.
    fn estimate_key_count(&self, total_count: usize) -> usize {
        let width = (u64::from(self.last) + 1).saturating_sub(self.first.into());
        ((total_count as u128 * u128::from(width)) >> u32::BITS) as usize
    }

    fn matches_holders(&self, holders: &Holders) -> bool {
        let count_holders =
            |node_ids: &[NodeId]| holders.iter().filter(|holder| node_ids.contains(holder)).count();
        (self.any_of.is_empty() || count_holders(&self.any_of) > 0)
            && count_holders(&self.none_of) == 0
            && self.two_of_each.iter().all(|node_ids| count_holders(node_ids) >= 2)
    }
}

/// What a helper's job needs besides the entries.
struct RangeHelper {
    own_id: NodeId,
    recipient: Recipient,
    request: Arc<RangeRequest>,
    seeds: BTreeMap<NodeId, MaskSeed>,
}

impl RangeHelper {
    /// Returns the helper set of the key in `slot`, if the request selects it and this node is a member.
    fn select_helpers(&self, slot: &Slot) -> Option<Quorum> {
        let holders = slot.get_sole_holders()?;
        let index = find_index(&holders, self.recipient.node_id)
            .filter(|_| self.request.keys.matches_holders(&holders))?;
        let is_asked = holders.map(|holder| self.request.helpers.contains(&holder));
        let helpers = list_helper_sets(&slot.key_id, index)
            .find(|set| set.get_indexes().iter().all(|index| is_asked[index.to_offset()]))?;
        helpers.contains(find_index(&holders, self.own_id)?).then_some(helpers)
    }

    fn create_items(&self, selected: &[(&Slot, Quorum)]) -> Vec<(RepairTarget, Contribution)> {
        let create_item = |(slot, helpers): &(&Slot, Quorum)| {
            self.create_item(slot.entry.unpack_entry().get_settled()?, *helpers)
        };
        let chunks = selected.chunks(PREFETCH_COUNT);
        let chunks =
            chunks.inspect(|chunk| chunk.iter().for_each(|(slot, _)| slot.entry.prefetch_entry()));
        chunks.flatten().filter_map(create_item).collect()
    }

    fn create_item(
        &self,
        version: &HeldVersion,
        helpers: Quorum,
    ) -> Option<(RepairTarget, Contribution)> {
        let key_id = version.record.key_id;
        let needs_record =
            helpers.get_indexes()[select_record_sender(&key_id)] == version.share.get_index();
        let find_seed = |helper| self.seeds.get(&helper);
        let contribution =
            self.recipient.create_contribution(version, helpers, needs_record, find_seed)?;
        Some((RepairTarget { key_id, digest: version.id.digest, helpers }, contribution))
    }
}

/// The result of a helper's job.
pub(crate) struct AnsweredRange {
    recipient: Recipient,
    range_id: u64,
    received_at: Instant,
    key_ids: Vec<KeyId>,
    body: RangeBody,
    /// What the job has cost beyond the estimate.
    unpaid_cost: usize,
}

/// Returns the cost of a helper's job, in requests for one key.
fn compute_cost(scanned_count: usize, item_count: usize) -> usize {
    (scanned_count + item_count * SCANNED_KEYS_PER_CONTRIBUTION) / SCANNED_KEYS_PER_REQUEST
}

impl AnsweredRange {
    fn send_response(self, context: &mut Context) {
        let Self { recipient, range_id, received_at, key_ids, body, .. } = self;
        // R3: the requester can have been replaced while the job ran.
        if Recipient::find_current(context, recipient.node_id) != Some(recipient) {
            return;
        }
        let requester = (recipient.node_id, recipient.incarnation);
        let event = context.audit_budget.admit_range_help(requester, key_ids, context.time);
        context.actions.extend(event.map(Action::Audit));
        let service_us = (context.get_now() - received_at).as_micros() as u64;
        let response = RangeResponse { range_id, service_us, body };
        context.send_message(recipient.node_id, RepairMessage::RangeResponse(response));
    }
}

impl Reconciler {
    /// Starts the job that answers `request`, and returns its expected cost in requests for one key.
    pub(super) fn start_range_answer(
        &self,
        context: &mut Context,
        requester: NodeId,
        request: Arc<RangeRequest>,
        received_at: Instant,
    ) -> usize {
        let Some(recipient) = Recipient::find_current(context, requester) else { return 0 };
        let entries = context.keys.get_entries().take_snapshot(request.keys.get_key_ids());
        // S6: the requester only estimates the size of a range, and can lie about it.
        let max_item_count = 2 * context.limits.range_keys;
        let max_scanned_count = 4 * context.limits.inventory_scanned_keys;
        // R9: a count would visit every leaf on the event loop. The job reports any further keys.
        let scanned_count =
            request.keys.estimate_key_count(context.keys.count_held()).min(max_scanned_count);
        let common_count = self.count_common_keys(requester).unwrap_or(u32::MAX) as usize;
        let expected_count = scanned_count * common_count / context.keys.count_held().max(1);
        let cost =
            compute_cost(scanned_count, expected_count.min(scanned_count).min(max_item_count));
        let find_seed =
            |helper: &NodeId| Some((*helper, context.links.get_mask_seed(*helper)?.clone()));
        let peers = context.links.get_cell_peers().iter();
        let seeds =
            peers.filter(|peer| request.helpers.contains(peer)).filter_map(find_seed).collect();
        let helper = RangeHelper { own_id: context.id, recipient, request, seeds };
        context.start_peer_job(requester, move || {
            let mut actual_count = 0_usize;
            let slots = entries.list_slots(helper.request.keys.get_key_ids());
            let slots = slots.take(max_scanned_count).inspect(|_| actual_count += 1);
            let selected = slots.filter_map(|slot| Some((slot, helper.select_helpers(slot)?)));
            let items = helper.create_items(&selected.take(max_item_count).collect::<Vec<_>>());
            RecoveryResult::AnsweredRange(AnsweredRange {
                recipient,
                range_id: helper.request.range_id,
                received_at,
                key_ids: items.iter().map(|(target, _)| target.key_id).collect(),
                body: RangeBody::from_items(&items),
                unpaid_cost: compute_cost(actual_count, items.len()).saturating_sub(cost),
            })
        });
        cost
    }

    pub(crate) fn finish_range_answer(&mut self, context: &mut Context, answer: AnsweredRange) {
        let rate = context.limits.contributions_per_second;
        self.repairs.helper_budget.consume_units(answer.unpaid_cost, rate);
        answer.send_response(context);
    }
}
