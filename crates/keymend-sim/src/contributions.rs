//! Access to the repair contributions in a message, whether it answers for one key or for a range.

use keymend_protocol::message::Message;
use keymend_protocol::repair::{Contribution, RangeBody, RepairMessage, RepairTarget};

/// Applies `edit` to each answer for a key in `message`. `None` is a refusal, or an omitted key.
pub fn edit_contributions(
    message: &mut Message,
    mut edit: impl FnMut(&RepairTarget, &mut Option<Contribution>),
) {
    match message {
        Message::Repair(RepairMessage::Response { target, contribution }) => {
            edit(target, contribution)
        }
        Message::Repair(RepairMessage::RangeResponse(response)) => {
            let items =
                response.body.decode_items().into_iter().filter_map(|(target, original)| {
                    let mut contribution = Some(original);
                    edit(&target, &mut contribution);
                    Some((target, contribution?))
                });
            response.body = RangeBody::from_items(&items.collect::<Vec<_>>());
        }
        _ => {}
    }
}

/// Returns the targets for which `message` has a contribution.
pub fn list_contribution_targets(message: &Message) -> Vec<RepairTarget> {
    let Message::Repair(message) = message else { return Vec::new() };
    match message {
        RepairMessage::Response { target, contribution } => {
            contribution.iter().map(|_| *target).collect()
        }
        RepairMessage::RangeResponse(response) => {
            response.body.decode_items().iter().map(|(target, _)| *target).collect()
        }
        RepairMessage::Request { .. }
        | RepairMessage::CountRequest
        | RepairMessage::Count(_)
        | RepairMessage::RangeRequest(_) => Vec::new(),
    }
}
