//! Proposes layouts: cells of even size, each with an even part of every zone.
//!
//! A key moves when its cell or its holders change, so a plan starts from the previous layout and
//! reassigns a node only to fill a new cell or to dissolve one that can no longer place a key.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use keymend_crypto::HOLDER_COUNT;

use super::layout::count_placeable;
use super::{Cell, ChangeError, Layout, MAX_CELL_SIZE, Member, Placement};
use crate::{NodeId, Seed};

/// The size of cells when there are several. It leaves room to add nodes without adding a cell.
const PREFERRED_CELL_SIZE: usize = 50;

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
    let previous_cell_count = cells.len();
    if members.len() > cells.len() * MAX_CELL_SIZE {
        let cell_count = match members.len() {
            ..=MAX_CELL_SIZE => 1,
            node_count => node_count.div_ceil(PREFERRED_CELL_SIZE),
        };
        let first_id = cells.iter().map(|cell| cell.cell_id).max().unwrap_or(0) + 1;
        let new_cells = (first_id..).map(|cell_id| Cell { cell_id, members: Vec::new() });
        cells.extend(new_cells.take(cell_count - previous_cell_count));
    }
    let has_new_cells = cells.len() > previous_cell_count;
    assign_members(&mut cells, unassigned.into_values().collect());
    if has_new_cells {
        balance_cells(&mut cells);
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

/// Adds each member to the smallest cell, preferring one with few nodes of its zone.
fn assign_members(cells: &mut [Cell], mut members: Vec<Member>) {
    members.sort_by(|a, b| (&a.zone, a.node_id).cmp(&(&b.zone, b.node_id)));
    for member in members {
        let smallest = cells
            .iter_mut()
            .min_by_key(|cell| (cell.members.len(), count_in_zone(cell, &member.zone)));
        smallest.expect("members imply at least one cell").members.push(member);
    }
}

/// Moves the member at `index` of cell `source` to cell `target`.
fn move_member(cells: &mut [Cell], source: usize, index: usize, target: usize) {
    let member = cells[source].members.remove(index);
    cells[target].members.push(member);
}

/// Moves nodes from the largest cell to the smallest until sizes differ by at most 1.
fn balance_cells(cells: &mut [Cell]) {
    loop {
        let mut offsets: Vec<usize> = (0..cells.len()).collect();
        offsets.sort_by_key(|offset| cells[*offset].members.len());
        let (target, source) = (offsets[0], offsets[cells.len() - 1]);
        if cells[source].members.len() <= cells[target].members.len() + 1 {
            return;
        }
        let rank_member = |index: &usize| -> (isize, NodeId) {
            let Member { node_id, zone } = &cells[source].members[*index];
            let [surplus, deficit] =
                [source, target].map(|offset| count_in_zone(&cells[offset], zone));
            (surplus as isize - deficit as isize, *node_id)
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
        let node_count: usize = cells.iter().map(|cell| cell.members.len()).sum();
        if cells.len() > 1 && node_count <= (cells.len() - 1) * MAX_CELL_SIZE {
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

    #[test]
    fn adds_a_cell_when_all_are_full_and_keeps_cell_ids() {
        let first = plan_layout(None, &build_members(1..=64, 4)).unwrap();
        let next = plan_layout(Some(&first), &build_members(1..=66, 4)).unwrap();
        assert_eq!(get_sizes(&next), [33, 33]);
        assert_eq!(next.cells[0].cell_id, first.cells[0].cell_id);
        assert!((7..=9).contains(&count_in_zone(&next.cells[1], "zone-3")));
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
