//! Proposes layouts: cells with an even load per node, each with an even part of every zone.
//!
//! A key moves when its cell or its holders change, so a plan starts from the previous layout and
//! reassigns a node only to fill a new cell or to dissolve one that can no longer place a key.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::num::NonZero;

use keymend_crypto::HOLDER_COUNT;

use super::layout::{DEFAULT_CELL_WEIGHT, MAX_HOLDERS_PER_ZONE, count_placeable};
use super::{Cell, ChangeError, Layout, MAX_CELL_SIZE, Member, Placement};
use crate::Seed;

/// The size of cells when there are several. It leaves room to add nodes without adding a cell.
const PREFERRED_CELL_SIZE: usize = 50;
/// K3: the 5 holders of a key are no majority of such a cell, even with one further node.
const MIN_NEW_CELL_SIZE: usize = 12;
/// Added nodes form a new cell if the busiest nodes would otherwise exceed this part of the mean load.
const EVEN_LOAD_PERCENT: u64 = 110;
/// If they are too few for that, the weights change above this load, which moves further keys.
const MAX_LOAD_PERCENT: u64 = 125;

/// Returns the successor of `previous`, or the first layout, whose nodes are exactly `members`.
pub fn plan_layout(previous: Option<&Layout>, members: &[Member]) -> Result<Layout, ChangeError> {
    let mut unassigned = BTreeMap::new();
    for member in members {
        if unassigned.insert(member.node_id, member.clone()).is_some() {
            return Err(ChangeError::Malformed(format!("node_id {} is repeated", member.node_id)));
        }
    }
    let mut cells = previous.map_or_else(Vec::new, |layout| layout.cells.clone());
    for cell in &mut cells {
        let retain_member = |member: &Member| unassigned.remove(&member.node_id);
        cell.members = cell.members.iter().filter_map(retain_member).collect();
    }
    let added = Vec::from_iter(unassigned.into_values());
    if cells.is_empty() {
        cells = build_cells(1, added);
    } else if !added.is_empty() {
        cells = add_members(cells, added);
    }
    repair_cells(&mut cells);
    for cell in &mut cells {
        cell.members.sort_by_key(|member| member.node_id);
    }
    let layout = Layout { number: previous.map_or(0, |layout| layout.number) + 1, cells };
    Placement::new(layout.clone()).map(|_| layout)
}

/// Estimates the fraction of keys whose holders differ between two layouts, from 20,000 seeds.
pub fn estimate_moved_fraction(previous: &Placement, next: &Placement) -> f64 {
    const SAMPLE_COUNT: u32 = 20_000;
    let seeds = (0..SAMPLE_COUNT).map(|index| {
        Seed(crate::encoding::hash_parts("keymend/1/sample", &[&index.to_be_bytes()]))
    });
    let moved = seeds.filter(|seed| previous.select_holders(*seed) != next.select_holders(*seed));
    moved.count() as f64 / f64::from(SAMPLE_COUNT)
}

fn count_in_zone(cell: &Cell, zone: &str) -> usize {
    cell.members.iter().filter(|member| member.zone == zone).count()
}

fn get_capacity(members: &[Member]) -> usize {
    count_placeable(members.iter().map(|member| member.zone.as_str()))
}

/// Divides `members` into even cells, with IDs from `first_id`.
fn build_cells(first_id: u32, members: Vec<Member>) -> Vec<Cell> {
    let cell_count = match members.len() {
        0 => 0,
        1..=MAX_CELL_SIZE => 1,
        node_count => node_count.div_ceil(PREFERRED_CELL_SIZE),
    };
    let cells = (first_id..).map(|cell_id| Cell::new(cell_id, Vec::new()));
    let mut cells = Vec::from_iter(cells.take(cell_count));
    assign_members(&mut cells, members);
    cells
}

/// Puts `added` into the present cells, or into new ones. Either moves only the shares that they get,
/// unless a new cell needs further nodes or the weights change.
fn add_members(mut cells: Vec<Cell>, added: Vec<Member>) -> Vec<Cell> {
    let old_count = cells.len();
    let mut new_cells =
        build_cells(cells.iter().map(|cell| cell.cell_id).max().unwrap_or(0) + 1, added.clone());
    if count_members(&cells) + added.len() <= old_count * MAX_CELL_SIZE {
        let mut extended = cells.clone();
        assign_members(&mut extended, added);
        let has_weights = extended.iter().any(|cell| cell.weight.is_some());
        if !has_weights || is_load_even(&extended, EVEN_LOAD_PERCENT) {
            return extended;
        }
        if !new_cells.iter().all(is_cell_sufficient) {
            if !is_load_even(&extended, MAX_LOAD_PERCENT) {
                set_weights(&mut extended, (DEFAULT_CELL_WEIGHT.into(), PREFERRED_CELL_SIZE));
            }
            return extended;
        }
    }
    cells.append(&mut new_cells);
    (old_count..cells.len()).for_each(|target| fill_cell(&mut cells, target));
    let (old_cells, new_cells) = cells.split_at_mut(old_count);
    set_weights(new_cells, (sum_weights(old_cells), count_members(old_cells)));
    cells
}

fn count_members(cells: &[Cell]) -> usize {
    cells.iter().map(|cell| cell.members.len()).sum()
}

fn sum_weights(cells: &[Cell]) -> u64 {
    cells.iter().map(|cell| u64::from(cell.get_weight())).sum()
}

/// Gives each of `cells` as much weight per node as `weight` on `node_count` nodes.
fn set_weights(cells: &mut [Cell], (weight, node_count): (u64, usize)) {
    for cell in cells {
        let weight = weight * cell.members.len() as u64 / node_count.max(1) as u64;
        let weight = weight.clamp(1, u32::MAX.into()) as u32;
        // Weights need recent clients, so a small difference is not worth one.
        let is_needed = weight.abs_diff(DEFAULT_CELL_WEIGHT) > DEFAULT_CELL_WEIGHT / 20;
        cell.weight = NonZero::new(weight).filter(|_| is_needed);
    }
}

/// Returns whether no cell has more than `max_percent` of the mean weight per node.
fn is_load_even(cells: &[Cell], max_percent: u64) -> bool {
    let (total_weight, node_count) = (sum_weights(cells), count_members(cells) as u64);
    cells.iter().all(|cell| {
        100 * u64::from(cell.get_weight()) * node_count
            <= max_percent * total_weight * cell.members.len() as u64
    })
}

/// Returns whether `cell` is large enough, and no zone has nodes that its 2 holders leave underused.
fn is_cell_sufficient(cell: &Cell) -> bool {
    let size = cell.members.len();
    let is_small = |member: &Member| {
        HOLDER_COUNT * count_in_zone(cell, &member.zone) <= MAX_HOLDERS_PER_ZONE * (size + 1)
    };
    size >= MIN_NEW_CELL_SIZE && cell.members.iter().all(is_small)
}

/// Adds each member to the cell with the most weight per node, preferring one with few nodes of its zone.
fn assign_members(cells: &mut [Cell], mut members: Vec<Member>) {
    members.sort_by(|a, b| (&a.zone, a.node_id).cmp(&(&b.zone, b.node_id)));
    for member in members {
        let selected = cells.iter_mut().min_by_key(|cell| {
            let size = cell.members.len();
            let nodes_per_weight = ((size as u64) << 32) / u64::from(cell.get_weight());
            (size >= MAX_CELL_SIZE, nodes_per_weight, count_in_zone(cell, &member.zone))
        });
        selected.expect("members imply at least one cell").members.push(member);
    }
}

/// Moves the member at `index` of cell `source` to cell `target`.
fn move_member(cells: &mut [Cell], source: usize, index: usize, target: usize) {
    let member = cells[source].members.remove(index);
    cells[target].members.push(member);
}

/// Moves nodes from the largest cells to cell `target` until that is sufficient, or as large.
fn fill_cell(cells: &mut [Cell], target: usize) {
    while !is_cell_sufficient(&cells[target]) {
        let largest = (0..cells.len()).max_by_key(|offset| cells[*offset].members.len());
        let source = largest.expect("the target is a cell");
        if cells[source].members.len() <= cells[target].members.len() + 1 {
            return;
        }
        let rank_member = |index: &usize| {
            let Member { node_id, zone } = &cells[source].members[*index];
            let [source_count, target_count] =
                [source, target].map(|offset| count_in_zone(&cells[offset], zone));
            // The last nodes of a zone are needed where they are.
            (source_count > MAX_HOLDERS_PER_ZONE, Reverse(target_count), source_count, *node_id)
        };
        let index = (0..cells[source].members.len()).max_by_key(rank_member);
        move_member(cells, source, index.expect("the largest cell has members"), target);
    }
}

/// Dissolves each cell that cannot place a key or, if the others lack room, gives it their nodes.
fn repair_cells(cells: &mut Vec<Cell>) {
    while let Some(target) =
        cells.iter().position(|cell| get_capacity(&cell.members) < HOLDER_COUNT)
    {
        if cells.len() > 1 && count_members(cells) <= (cells.len() - 1) * MAX_CELL_SIZE {
            let dissolved = cells.remove(target);
            assign_members(cells, dissolved.members);
        } else if let Some((source, index)) = find_spare_member(cells, target) {
            move_member(cells, source, index, target);
        } else {
            return;
        }
    }
}

/// Finds a member that raises the capacity of cell `target` and that its own cell can spare.
fn find_spare_member(cells: &[Cell], target: usize) -> Option<(usize, usize)> {
    let candidates = cells.iter().enumerate().filter(|(source, _)| *source != target);
    candidates
        .flat_map(|(source, cell)| (0..cell.members.len()).map(move |index| (source, index)))
        .filter(|(source, index)| {
            let (mut remaining, mut extended) =
                (cells[*source].members.clone(), cells[target].members.clone());
            extended.push(remaining.remove(*index));
            get_capacity(&remaining) >= HOLDER_COUNT
                && get_capacity(&extended) > get_capacity(&cells[target].members)
        })
        .min_by_key(|(source, _)| Reverse(cells[*source].members.len()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NodeId;

    fn build_members(node_ids: impl IntoIterator<Item = u32>, zone_count: u32) -> Vec<Member> {
        let build_member = |id| Member {
            node_id: NodeId(id),
            zone: format!("zone-{}", (id - 1) % zone_count + 1),
        };
        node_ids.into_iter().map(build_member).collect()
    }

    fn get_sizes(layout: &Layout) -> Vec<usize> {
        layout.cells.iter().map(|cell| cell.members.len()).collect()
    }

    fn compute_moved_fraction(previous: &Layout, next: &Layout) -> f64 {
        let [previous, next] =
            [previous, next].map(|layout| Placement::new(layout.clone()).unwrap());
        estimate_moved_fraction(&previous, &next)
    }

    #[test]
    fn plans_even_cells_and_zones() {
        for (node_count, zone_count, cell_count) in
            [(5, 3, 1), (48, 6, 1), (64, 3, 1), (65, 3, 2), (101, 7, 3), (1000, 5, 20)]
        {
            let layout = plan_layout(None, &build_members(1..=node_count, zone_count)).unwrap();
            let sizes = get_sizes(&layout);
            assert_eq!((sizes.len(), sizes.iter().sum()), (cell_count, node_count as usize));
            let get_spread =
                |counts: &[usize]| counts.iter().max().unwrap() - counts.iter().min().unwrap();
            assert!(get_spread(&sizes) <= 1, "{sizes:?}");
            for zone in (1..=zone_count).map(|zone| format!("zone-{zone}")) {
                let counts: Vec<_> =
                    layout.cells.iter().map(|cell| count_in_zone(cell, &zone)).collect();
                assert!(get_spread(&counts) <= 1, "{zone}: {counts:?}");
            }
        }
    }

    #[test]
    fn moves_only_the_keys_of_an_added_or_removed_node() {
        let first = plan_layout(None, &build_members(1..=200, 5)).unwrap();
        for node_count in [199, 201] {
            let next = plan_layout(Some(&first), &build_members(1..=node_count, 5)).unwrap();
            assert_eq!(next.number, 2);
            let fraction = compute_moved_fraction(&first, &next);
            assert!((0.02..0.03).contains(&fraction), "one node holds 2.5%, but {fraction} moved");
        }
    }

    /// Returns the fraction of all shares that get another node, and the busiest node's multiple of the mean.
    fn measure_change(previous: &Layout, next: &Layout) -> (f64, f64) {
        let [previous, next] =
            [previous, next].map(|layout| Placement::new(layout.clone()).unwrap());
        let (mut moved_count, mut share_counts) = (0, BTreeMap::<_, u32>::new());
        for index in 0..100_000_u32 {
            let seed = Seed(crate::encoding::hash_parts("test", &[&index.to_be_bytes()]));
            let old_holders = previous.select_holders(seed);
            for holder in next.select_holders(seed) {
                moved_count += u32::from(!old_holders.contains(&holder));
                *share_counts.entry(holder).or_default() += 1;
            }
        }
        let mean = 500_000.0 / share_counts.len() as f64;
        let max_count = share_counts.into_values().max().unwrap();
        (f64::from(moved_count) / 500_000.0, f64::from(max_count) / mean)
    }

    #[test]
    fn growth_moves_only_the_shares_that_the_added_nodes_need() {
        for (node_counts, expected_sizes) in [
            (&[48, 65][..], &[48, 17][..]),
            (&[48, 96], &[48, 48]),
            (&[48, 64], &[64]),
            (&[48, 65, 96], &[48, 17, 31]),
            (&[48, 65, 72], &[53, 19]),
            (&[48, 200], &[48, 38, 38, 38, 38]),
            (&[100, 128, 140], &[64, 64, 12]),
        ] {
            let mut layout = plan_layout(None, &build_members(1..=node_counts[0], 3)).unwrap();
            for (old_count, new_count) in node_counts.iter().zip(&node_counts[1..]) {
                let next = plan_layout(Some(&layout), &build_members(1..=*new_count, 3)).unwrap();
                let (moved_fraction, max_load) = measure_change(&layout, &next);
                let min_fraction = f64::from(new_count - old_count) / f64::from(*new_count);
                let ratio = moved_fraction / min_fraction;
                println!("{old_count} to {new_count}: {ratio:.3} times, load {max_load:.3}");
                assert!(ratio < 1.05 && max_load < 1.15, "{node_counts:?}: {ratio}, {max_load}");
                layout = next;
            }
            assert_eq!(get_sizes(&layout), expected_sizes);
        }
    }

    #[test]
    fn cells_of_equal_size_need_no_weights() {
        let first = plan_layout(None, &build_members(1..=48, 3)).unwrap();
        assert!(!plan_layout(Some(&first), &build_members(1..=96, 3)).unwrap().has_weights());
    }

    #[test]
    fn new_cell_takes_the_nodes_that_it_lacks_and_keeps_cell_ids() {
        let first = plan_layout(None, &build_members(1..=64, 4)).unwrap();
        let next = plan_layout(Some(&first), &build_members(1..=66, 4)).unwrap();
        assert_eq!(get_sizes(&next), [54, 12]);
        assert_eq!(next.cells[0].cell_id, first.cells[0].cell_id);
        assert_eq!(count_in_zone(&next.cells[1], "zone-3"), 3);

        let one_zone = [build_members(1..=64, 4), build_members(65..=80, 1)].concat();
        let next = plan_layout(Some(&first), &one_zone).unwrap();
        assert!(next.cells.iter().all(is_cell_sufficient), "{:?}", get_sizes(&next));
    }

    #[test]
    fn growth_by_single_nodes_keeps_the_load_even() {
        let mut layout = plan_layout(None, &build_members(1..=64, 3)).unwrap();
        for node_count in 65..=200 {
            layout = plan_layout(Some(&layout), &build_members(1..=node_count, 3)).unwrap();
            assert!(is_load_even(&layout.cells, 130), "{node_count}: {:?}", get_sizes(&layout));
        }
    }

    #[test]
    fn dissolves_a_cell_that_cannot_place_a_key() {
        let first = plan_layout(None, &build_members(1..=70, 5)).unwrap();
        let members = [&first.cells[0].members[..3], &first.cells[1].members[..]].concat();
        let next = plan_layout(Some(&first), &members).unwrap();
        assert_eq!((get_sizes(&next), next.cells[0].cell_id), (vec![38], first.cells[1].cell_id));
    }

    #[test]
    fn refills_a_small_cell_when_the_others_are_full() {
        let first = plan_layout(None, &build_members(1..=100, 5)).unwrap();
        let full = plan_layout(Some(&first), &build_members(1..=128, 5)).unwrap();
        let members = [&full.cells[0].members[..2], &full.cells[1].members[..]].concat();
        assert_eq!(get_sizes(&plan_layout(Some(&full), &members).unwrap()), [5, 61]);
    }

    #[test]
    fn rejects_members_that_cannot_place_a_key() {
        for (members, expected) in [
            (build_members(1..=4, 4), "can place 4 of 5"),
            (build_members(1..=100, 2), "can place 4 of 5"),
            (build_members([1, 2, 3, 4, 5, 5], 5), "node_id 5 is repeated"),
            (Vec::new(), "cells is empty"),
        ] {
            let message = plan_layout(None, &members).unwrap_err().to_string();
            assert!(message.contains(expected), "{message}");
        }
    }
}
