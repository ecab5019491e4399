//! T4: the 2 holders of an attempt that release their fragments without a sync of their audit logs.
//!
//! A signature needs all 5 fragments. Of the other 3 holders, one is honest and one survives 2 lost disks.

use std::time::Duration;

use keymend_crypto::{HOLDER_COUNT, THRESHOLD};

use super::{AllHolders, FiveHolderState};
use crate::api::Request;
use crate::key::KeyRecord;
use crate::sign::signer::build_signed_event;
use crate::{AuditEvent, Context, NodeId};

const EXEMPT_COUNT: usize = HOLDER_COUNT - THRESHOLD;
/// The bits of a sequence number from this one on mark the exempt holders, in the order of their
/// indexes. Each holder compares the others' contexts, which cover the whole number. So no coordinator
/// can tell each of 3 honest holders that it is exempt.
const FIRST_EXEMPTION_BIT: usize = 56;

/// Returns the part of `sequence` that counts its coordinator's attempts.
pub(super) fn get_attempt_counter(sequence: u64) -> u64 {
    sequence % (1 << FIRST_EXEMPTION_BIT)
}

/// Returns the `signed` event of `node_id`, which lacks the request if `sequence` exempts that holder.
pub(super) fn build_holder_event(
    request: &Request,
    record: &KeyRecord,
    node_id: NodeId,
    sequence: u64,
) -> AuditEvent {
    let mask = sequence >> FIRST_EXEMPTION_BIT;
    let is_exempt = mask.count_ones() as usize <= EXEMPT_COUNT
        && record.find_index(node_id).is_some_and(|index| mask >> index.to_offset() & 1 == 1);
    let mut event = build_signed_event(request, record, AllHolders);
    if let AuditEvent::Signed { request, .. } = &mut event {
        request.take_if(|_| is_exempt);
    }
    event
}

impl FiveHolderState {
    /// Returns the next sequence number. It exempts the holders whose syncs would end last.
    pub(super) fn allocate_sequence(&mut self, context: &mut Context, record: &KeyRecord) -> u64 {
        let mut offsets: [_; HOLDER_COUNT] = std::array::from_fn(|offset| {
            let holder = record.holders[offset];
            let delay = match holder == context.id {
                true => context.audit_delay.get_delay(context.get_now()),
                false => {
                    let sync_delay = self.audit_delays.get(&holder).unwrap_or(&Duration::ZERO);
                    *sync_delay + context.get_health(holder).get_round_trip()
                }
            };
            (delay, offset)
        });
        offsets.sort_unstable();
        self.sequence += 1;
        let bits =
            offsets[THRESHOLD..].iter().map(|(_, offset)| 1 << (FIRST_EXEMPTION_BIT + offset));
        self.sequence | bits.sum::<u64>()
    }
}
