//! Layouts, and the placement of keys in them (L1).

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZero;
use std::sync::OnceLock;

use keymend_crypto::{HOLDER_COUNT, THRESHOLD};
use multiversion::multiversion;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{ChangeError, Voters};
use crate::encoding::hash_parts;
use crate::{LayoutDigest, NodeId, Seed};

/// Bounds a node's connections, nonce pools, ECDSA setups and inventory exchange.
pub const MAX_CELL_SIZE: usize = 64;
/// The loss of one zone leaves 3 holders.
pub const MAX_HOLDERS_PER_ZONE: usize = 2;
/// The weight of a cell that states none.
pub const DEFAULT_CELL_WEIGHT: u32 = 1000;

/// The holders of a key in ascending order. The holder at offset `i` has share index `i + 1`.
pub type Holders = [NodeId; HOLDER_COUNT];

/// Returns whether `is_counted` is true for at least 3 of `holders`, so for an honest one.
pub fn has_quorum(holders: &Holders, is_counted: impl Fn(&NodeId) -> bool) -> bool {
    holders.iter().filter(|holder| is_counted(holder)).count() >= THRESHOLD
}

/// An immutable assignment of nodes to cells and zones.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// Starts at 1 and increases with each change.
    pub number: u32,
    /// Each cell receives keys in proportion to its weight.
    pub cells: Vec<Cell>,
}

/// A group of nodes that contains all holders of its keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cell {
    /// Stable across layouts, so that keys stay in their cell.
    pub cell_id: u32,
    /// The nodes.
    pub members: Vec<Member>,
    /// Absent if it is [`DEFAULT_CELL_WEIGHT`], so that earlier releases can read such a layout.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub weight: Option<NonZero<u32>>,
}

impl Cell {
    /// Returns a cell with [`DEFAULT_CELL_WEIGHT`].
    pub fn new(cell_id: u32, members: Vec<Member>) -> Self {
        Self { cell_id, members, weight: None }
    }

    /// Returns the cell's part of the keys, relative to the other cells of its layout.
    pub fn get_weight(&self) -> u32 {
        self.weight.map_or(DEFAULT_CELL_WEIGHT, NonZero::get)
    }
}

impl Layout {
    /// Returns whether a cell states a weight.
    pub fn has_weights(&self) -> bool {
        self.cells.iter().any(|cell| cell.weight.is_some())
    }
}

/// A node in a cell.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// The node.
    pub node_id: NodeId,
    /// Its failure domain.
    pub zone: String,
}

/// Identifies and orders layouts. Two operator quorums can sign the same number.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
pub struct LayoutId {
    /// The layout's number.
    pub number: u32,
    /// The layout's digest.
    pub digest: LayoutDigest,
}

/// A validated layout.
#[derive(Clone, Debug)]
pub struct Placement {
    id: LayoutId,
    layout: Layout,
    /// For each cell, each member's node ID and the offset of the first member in its zone.
    zoned_members: Vec<Vec<(NodeId, usize)>>,
    cell_offsets: BTreeMap<NodeId, usize>,
    pub(super) voters: OnceLock<Voters>,
}

impl Placement {
    /// Checks that every cell can place a key, and that no node or cell ID repeats.
    pub fn new(layout: Layout) -> Result<Self, ChangeError> {
        let reject = |problem: String| {
            Err(ChangeError::Malformed(format!("layout {}: {problem}", layout.number)))
        };
        if layout.cells.is_empty() {
            return reject("cells is empty".into());
        }
        let mut cell_ids = BTreeSet::new();
        let mut cell_offsets = BTreeMap::new();
        for (offset, Cell { cell_id, members, .. }) in layout.cells.iter().enumerate() {
            if !cell_ids.insert(cell_id) {
                return reject(format!("cell_id {cell_id} is repeated"));
            }
            if members.len() > MAX_CELL_SIZE {
                return reject(format!(
                    "cell_id {cell_id} has {} nodes, above the limit of {MAX_CELL_SIZE}",
                    members.len()
                ));
            }
            let capacity = count_placeable(members.iter().map(|member| member.zone.as_str()));
            if capacity < HOLDER_COUNT {
                return reject(format!(
                    "cell_id {cell_id} can place {capacity} of {HOLDER_COUNT} holders with at most {MAX_HOLDERS_PER_ZONE} per zone"
                ));
            }
            if let Some(member) =
                members.iter().find(|member| cell_offsets.insert(member.node_id, offset).is_some())
            {
                return reject(format!("node_id {} is repeated", member.node_id));
            }
        }
        let index_zones = |cell: &Cell| {
            let find_zone =
                |zone: &str| cell.members.iter().take_while(|member| member.zone != zone).count();
            cell.members.iter().map(|member| (member.node_id, find_zone(&member.zone))).collect()
        };
        let zoned_members = layout.cells.iter().map(index_zones).collect();
        let (id, voters) = (compute_layout_id(&layout), OnceLock::new());
        Ok(Self { id, layout, zoned_members, cell_offsets, voters })
    }

    /// Returns the layout's number and digest.
    pub fn get_id(&self) -> LayoutId {
        self.id
    }

    /// Returns the layout.
    pub fn get_layout(&self) -> &Layout {
        &self.layout
    }

    /// Returns the cell of `node_id`, if the layout contains that node.
    pub fn find_cell(&self, node_id: NodeId) -> Option<&Cell> {
        self.cell_offsets.get(&node_id).map(|offset| &self.layout.cells[*offset])
    }

    /// Selects the cell of `seed` by weighted rendezvous hashing.
    pub fn select_cell(&self, seed: Seed) -> &Cell {
        &self.layout.cells[self.select_cell_offset(seed)]
    }

    /// Selects the 5 nodes with the highest scores in the cell of `seed`, at most 2 per zone.
    pub fn select_holders(&self, seed: Seed) -> Holders {
        select_members(seed, &self.zoned_members[self.select_cell_offset(seed)])
    }

    /// Returns whether [`Self::select_holders`] includes `node_id`. It is faster if it does not.
    pub fn is_holder(&self, seed: Seed, node_id: NodeId) -> bool {
        let members = &self.zoned_members[self.select_cell_offset(seed)];
        let Some((_, zone)) = members.iter().find(|member| member.0 == node_id) else {
            return false;
        };
        let score = compute_score(seed, node_id.0.into());
        let mut higher_members = (members.iter())
            .filter(|member| member.1 == *zone && compute_score(seed, member.0.0.into()) > score);
        higher_members.nth(MAX_HOLDERS_PER_ZONE - 1).is_none()
            && select_members(seed, members).contains(&node_id)
    }

    /// Returns whether some key could have `node_id` and 4 of the `candidates` as its holders.
    pub fn can_place_together(&self, node_id: NodeId, candidates: &BTreeSet<NodeId>) -> bool {
        self.count_joint_holders(node_id, candidates) == HOLDER_COUNT
    }

    /// Returns the most holders that a key of `node_id` can have among `node_id` and the `candidates`.
    pub fn count_joint_holders(&self, node_id: NodeId, candidates: &BTreeSet<NodeId>) -> usize {
        self.find_cell(node_id).map_or(0, |cell| {
            let members = cell
                .members
                .iter()
                .filter(|member| member.node_id == node_id || candidates.contains(&member.node_id));
            count_placeable(members.map(|member| member.zone.as_str())).min(HOLDER_COUNT)
        })
    }

    fn select_cell_offset(&self, seed: Seed) -> usize {
        let cells = &self.layout.cells;
        let scores = (cells.iter().enumerate())
            .map(|(offset, cell)| (compute_score(seed, 1 << 32 | u64::from(cell.cell_id)), offset));
        // The distance never rises with the score, so equal weights select the highest score.
        let selected = if self.layout.has_weights() {
            let distances = scores.map(|(score, offset)| (compute_distance(score), score, offset));
            let scale_distance = |distance: u64, other_offset: usize| {
                u128::from(distance) * u128::from(cells[other_offset].get_weight())
            };
            let nearest = distances.min_by(|left, right| {
                let order = scale_distance(left.0, right.2).cmp(&scale_distance(right.0, left.2));
                order.then(right.1.cmp(&left.1))
            });
            nearest.map(|(.., offset)| offset)
        } else {
            scores.max().map(|(_, offset)| offset)
        };
        selected.expect("a validated layout has a cell")
    }
}

fn select_members(seed: Seed, members: &[(NodeId, usize)]) -> Holders {
    match members.len() {
        ..=8 => select_in_lanes::<8>(seed, members),
        9..=16 => select_in_lanes::<16>(seed, members),
        _ => select_in_lanes::<MAX_CELL_SIZE>(seed, members),
    }
}

/// Implements [`Placement::select_holders`] in branch-free loops, which the compiler vectorizes.
#[multiversion(targets("x86_64+avx512f+avx512vl+avx512dq", "x86_64+avx2"))]
fn select_in_lanes<const LANE_COUNT: usize>(seed: Seed, members: &[(NodeId, usize)]) -> Holders {
    let mut scores = [0; LANE_COUNT];
    for (score, (node_id, _)) in scores.iter_mut().zip(members) {
        *score = compute_score(seed, node_id.0.into());
    }
    // A visited member counts as 0. That is the maximum only if the last member's score is 0.
    let mut remaining_scores = scores;
    let mut zone_counts = [0_u8; LANE_COUNT];
    let (mut holders, mut holder_count) = ([NodeId(0); HOLDER_COUNT], 0);
    // A validated cell can place every holder.
    while holder_count < HOLDER_COUNT {
        let max_score = remaining_scores.iter().copied().fold(0, u64::max);
        let mut max_mask = 0_u64;
        for (offset, (remaining, score)) in remaining_scores.iter_mut().zip(&scores).enumerate() {
            max_mask |= u64::from(*score == max_score) << offset;
            *remaining = if *score < max_score { *score } else { 0 };
        }
        let (node_id, zone) = members[max_mask.trailing_zeros() as usize];
        zone_counts[zone] += 1;
        holders[holder_count] = node_id;
        holder_count += usize::from(usize::from(zone_counts[zone]) <= MAX_HOLDERS_PER_ZONE);
    }
    holders.sort_unstable();
    holders
}

/// Counts the holders that nodes in `zones` can provide to one key.
pub fn count_placeable<'a>(zones: impl Iterator<Item = &'a str>) -> usize {
    let mut counts = BTreeMap::<_, usize>::new();
    for zone in zones {
        *counts.entry(zone).or_default() += 1;
    }
    counts.into_values().map(|count| count.min(MAX_HOLDERS_PER_ZONE)).sum()
}

/// A permutation of `subject` for each seed, so scores never tie. The seed is already a hash.
fn compute_score(seed: Seed, subject: u64) -> u64 {
    let seed = u128::from_be_bytes(seed.0);
    mix_bits((seed >> 64) as u64 ^ mix_bits((seed as u64).wrapping_add(subject)))
}

/// Returns `-log2(score / 2^64)` with 24 fractional bits, in integers so that all hosts agree.
///
/// That is exponentially distributed, so the lowest `distance / weight` follows the weights.
fn compute_distance(score: u64) -> u64 {
    const FRACTION_BITS: u32 = 24;
    let zero_count = (score | 1).leading_zeros();
    let mut mantissa = ((score | 1) << zero_count) >> 32;
    let mut distance = u64::from(zero_count + 1) << FRACTION_BITS;
    for bit_index in (0..FRACTION_BITS).rev() {
        let square = mantissa * mantissa;
        let bit = square >> 63;
        distance -= bit << bit_index;
        mantissa = square >> (31 + bit);
    }
    distance
}

/// The output function of SplitMix64.
fn mix_bits(mut value: u64) -> u64 {
    value = (value ^ (value >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ (value >> 31)
}

fn compute_layout_id(layout: &Layout) -> LayoutId {
    let mut bytes = layout.number.to_be_bytes().to_vec();
    for cell in &layout.cells {
        for member in &cell.members {
            bytes.extend(cell.cell_id.to_be_bytes());
            bytes.extend(member.node_id.0.to_be_bytes());
            bytes.extend((member.zone.len() as u32).to_be_bytes());
            bytes.extend(member.zone.as_bytes());
        }
    }
    let digest = hash_parts("keymend/1/layout", &[&bytes]);
    let weights =
        Vec::from_iter(layout.cells.iter().flat_map(|cell| cell.get_weight().to_be_bytes()));
    let digest = match layout.has_weights() {
        true => hash_parts("keymend/7/weighted-layout", &[&digest, &weights]),
        false => digest,
    };
    LayoutId { number: layout.number, digest: LayoutDigest(digest) }
}

#[cfg(test)]
mod tests {
    use std::cmp::Reverse;

    use super::*;

    #[test]
    fn distance_is_the_logarithm_and_never_rises_with_the_score() {
        let mut scores = Vec::from_iter((0..100_000).map(|index| mix_bits(index) >> (index % 64)));
        scores.extend((0..64).flat_map(|shift| [u64::MAX >> shift, 1 << shift]));
        scores.sort_unstable();
        assert!(scores.iter().map(|score| Reverse(compute_distance(*score))).is_sorted());
        for score in scores {
            let expected = (64.0 - ((score | 1) as f64).log2()) * f64::from(1 << 24);
            assert!((compute_distance(score) as f64 - expected).abs() < 2.0, "score {score}");
        }
    }

    #[test]
    fn selection_equals_a_sort_by_score() {
        for member_count in 5..=MAX_CELL_SIZE as u32 {
            let members: Vec<_> =
                (0..member_count).map(|offset| (NodeId(offset + 1), offset as usize % 3)).collect();
            // Each of these gives one member the score 0.
            let zero_seeds = (1..=u64::from(member_count))
                .map(|node_id| u128::from(node_id.wrapping_neg()).to_be_bytes());
            let hashed_seeds = (0..=u8::MAX).map(|byte| hash_parts("test", &[&[byte]]));
            for seed in zero_seeds.chain(hashed_seeds).map(Seed) {
                let (mut ranked, mut zone_counts) = (members.clone(), [0; 3]);
                ranked.sort_by_key(|(node_id, _)| Reverse(compute_score(seed, node_id.0.into())));
                ranked.retain(|(_, zone)| {
                    zone_counts[*zone] += 1;
                    zone_counts[*zone] <= MAX_HOLDERS_PER_ZONE
                });
                let mut expected: Holders = std::array::from_fn(|offset| ranked[offset].0);
                expected.sort();
                assert_eq!(select_members(seed, &members), expected, "seed {seed}");
            }
        }
    }
}
