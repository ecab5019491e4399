//! The selection of holders (L1).

use std::collections::{BTreeMap, BTreeSet};

use keymend_crypto::identity::PublicKey;
use keymend_types::cluster::{Cell, Layout, Member, Placement};
use keymend_types::{NodeId, RequestId, Seed};

fn create_placement(cell_count: u32, cell_size: u32, zone_count: u32) -> Placement {
    let create_member =
        |id: u32| Member { node_id: NodeId(id), zone: (id % zone_count).to_string() };
    let create_cell = |cell_id| Cell {
        cell_id,
        members: (0..cell_size).map(|offset| create_member(cell_id * 100 + offset)).collect(),
        weight: None,
    };
    Placement::new(Layout { number: 1, cells: (0..cell_count).map(create_cell).collect() })
        .expect("the layout is valid")
}

fn list_seeds(count: u128) -> impl Iterator<Item = Seed> {
    (0..count).map(|index| Seed::derive(&PublicKey([1; 32]), RequestId(index.to_be_bytes())))
}

/// L1
#[test]
fn selects_five_nodes_of_one_cell_with_at_most_two_per_zone() {
    let placement = create_placement(4, 12, 3);
    for seed in list_seeds(2000) {
        let holders = placement.select_holders(seed);
        assert!(holders.is_sorted_by(|a, b| a < b), "{holders:?}");
        assert!(holders.iter().all(|holder| holder.0 / 100 == placement.select_cell(seed).cell_id));
        assert!(
            (0..3).all(|zone| holders.iter().filter(|holder| holder.0 % 3 == zone).count() <= 2),
            "{holders:?}"
        );
    }
}

#[test]
fn spreads_keys_evenly_over_nodes_and_holder_sets() {
    let placement = create_placement(1, 48, 6);
    let sets: Vec<_> = list_seeds(60_000).map(|seed| placement.select_holders(seed)).collect();
    let mut counts = BTreeMap::<_, u32>::new();
    sets.iter().flatten().for_each(|holder| *counts.entry(holder).or_default() += 1);
    // The mean is 6,250 and the standard deviation 75.
    assert!(
        counts.len() == 48 && counts.values().all(|count| count.abs_diff(6250) < 375),
        "{counts:?}"
    );
    assert!(sets.iter().collect::<BTreeSet<_>>().len() > 58_000);
}

#[test]
fn moves_only_the_keys_of_an_added_node_or_cell() {
    let (before, with_node, with_cell) =
        (create_placement(1, 20, 5), create_placement(1, 21, 5), create_placement(2, 20, 5));
    for seed in list_seeds(2000) {
        let (old, new) = (before.select_holders(seed), with_node.select_holders(seed));
        let added: Vec<_> = new.into_iter().filter(|holder| !old.contains(holder)).collect();
        assert!(added.is_empty() || added == [NodeId(20)], "{old:?} became {new:?}");
        assert!(with_cell.select_cell(seed).cell_id == 1 || with_cell.select_holders(seed) == old);
    }
}

/// R8
#[test]
fn knows_which_nodes_can_hold_a_key_together() {
    let placement = create_placement(2, 12, 3);
    let can_place = |ids: &[u32]| {
        placement.can_place_together(NodeId(0), &ids.iter().copied().map(NodeId).collect())
    };
    assert!(can_place(&[3, 1, 4, 2]));
    assert!(!can_place(&[3, 1, 4]));
    assert!(!can_place(&[3, 6, 9, 1, 4, 7]));
    assert!(!can_place(&[3, 1, 4, 101]));
}

fn set_weights(placement: &Placement, weights: &[u32]) -> Placement {
    let mut layout = placement.get_layout().clone();
    for (cell, weight) in layout.cells.iter_mut().zip(weights) {
        cell.weight = (*weight).try_into().ok();
    }
    Placement::new(layout).expect("the layout is valid")
}

#[test]
fn cells_get_keys_by_their_weights() {
    let placement = set_weights(&create_placement(3, 5, 5), &[0, 250, 2750]);
    let mut counts = [0_u32; 3];
    list_seeds(40_000).for_each(|seed| counts[placement.select_cell(seed).cell_id as usize] += 1);
    let mut pairs = counts.iter().zip([10_000, 2500, 27_500]);
    assert!(pairs.all(|(count, expected)| count.abs_diff(expected) < 300), "{counts:?}");
}

#[test]
fn weight_of_an_added_cell_moves_no_key_between_the_others() {
    let before = create_placement(4, 5, 5);
    let after = set_weights(&create_placement(5, 5, 5), &[0, 0, 0, 0, 300]);
    assert_ne!(after.get_id(), create_placement(5, 5, 5).get_id());
    for seed in list_seeds(20_000) {
        assert!([4, before.select_cell(seed).cell_id].contains(&after.select_cell(seed).cell_id));
    }
}
