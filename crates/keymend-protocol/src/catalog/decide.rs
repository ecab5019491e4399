//! K2, K3: what the answers to one request show. These functions only read their arguments.

use std::collections::{BTreeMap, BTreeSet};

use keymend_crypto::THRESHOLD;

use super::row::{Row, Summary};
use crate::cluster::{ClusterState, LayoutId, Member, count_placeable};
use crate::{KeyId, NodeId};

/// A nearly equal child is split down to this many rows, since each peer that differs sends them all.
const SPARSE_PAGE_ROWS: u64 = 16;

/// A child that lacks this many rows may have a large page, since many of its own children differ.
const MIN_LARGE_PAGE_DEFICIT: u64 = 8;

/// The members of a node's cell in some layouts, without the removed ones.
pub(super) struct Voters(Vec<Vec<Member>>);

impl Voters {
    pub(super) fn new(cluster: &ClusterState, node_id: NodeId, layouts: &[LayoutId]) -> Self {
        let cells = layouts.iter().filter_map(|id| cluster.get_layout(*id)?.find_cell(node_id));
        let is_present = |member: &&Member| !cluster.is_removed(member.node_id);
        Self(cells.map(|cell| cell.members.iter().filter(is_present).cloned().collect()).collect())
    }

    /// Returns whether `is_counted` holds for a majority of every cell.
    pub(super) fn has_majority(&self, is_counted: impl Fn(&NodeId) -> bool) -> bool {
        self.0.iter().all(|members| {
            2 * members.iter().filter(|member| is_counted(&member.node_id)).count() > members.len()
        })
    }

    /// Returns whether `is_counted` holds for 3 possible holders of one key, so for an honest node.
    pub(super) fn has_witnesses(&self, is_counted: impl Fn(&NodeId) -> bool) -> bool {
        self.0.iter().any(|members| has_witnesses(members, &is_counted))
    }
}

/// Returns whether `is_counted` holds for 3 of the `members` that could hold one key.
pub(super) fn has_witnesses(members: &[Member], is_counted: impl Fn(&NodeId) -> bool) -> bool {
    let counted = members.iter().filter(|member| is_counted(&member.node_id));
    count_placeable(counted.map(|member| member.zone.as_str())) >= THRESHOLD
}

/// How a pass continues with one child of a prefix.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum ChildStep {
    /// This node lacks no row there that the answers could prove or leave undetermined.
    Finish,
    Split,
    /// The child has about `row_count` rows. It can share a page of `max_row_count` with others.
    Compare {
        row_count: u64,
        max_row_count: u64,
        sources: Vec<NodeId>,
    },
}

/// The most rows of a page.
#[derive(Clone, Copy)]
pub(super) struct PageLimits {
    pub(super) row_count: u64,
    /// Replaces `row_count` from [`MIN_LARGE_PAGE_DEFICIT`].
    pub(super) large_row_count: u64,
    /// Whether pages of [`SPARSE_PAGE_ROWS`] would only add steps.
    pub(super) is_dense: bool,
}

/// Decides from each node's summary of one child. `summaries` has a majority, and `own_id`.
pub(super) fn decide_child_step(
    voters: &Voters,
    own_id: NodeId,
    summaries: &BTreeMap<NodeId, Summary>,
    limits: PageLimits,
) -> ChildStep {
    let own = summaries[&own_id];
    let matches = |node_id: &NodeId, is_selected: &dyn Fn(&Summary) -> bool| {
        summaries.get(node_id).is_some_and(is_selected)
    };
    let has_no_other_row = |summary: &Summary| *summary == own || summary.row_count == 0;
    // A peer with fewer rows catches up first, and then shows any row that only it had.
    let is_ahead = |summary: &Summary| *summary != own && summary.row_count >= own.row_count;
    if voters.has_majority(|node_id| matches(node_id, &has_no_other_row))
        && !voters.has_witnesses(|node_id| matches(node_id, &is_ahead))
    {
        return ChildStep::Finish;
    }
    // The page must fit a majority and any witnesses, so the counts of corrupt nodes cause no split.
    let counts: BTreeSet<_> = summaries.values().map(|summary| summary.row_count).collect();
    let is_sufficient = |limit: &u64| {
        *limit >= own.row_count
            && voters.has_majority(|id| matches(id, &|summary| summary.row_count <= *limit))
            && !voters.has_witnesses(|id| matches(id, &|summary| summary.row_count > *limit))
    };
    let row_count = counts.into_iter().find(is_sufficient).unwrap_or(own.row_count);
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (node_id, summary) in summaries.iter().filter(|(_, summary)| summary.row_count > 0) {
        groups.entry(*summary).or_default().push(*node_id);
    }
    let is_nearly_equal = !limits.is_dense
        && own.row_count > row_count / 2
        && groups.values().any(|group| group.len() >= THRESHOLD);
    let max_row_count = if is_nearly_equal {
        limits.row_count.min(SPARSE_PAGE_ROWS)
    } else if row_count - own.row_count >= MIN_LARGE_PAGE_DEFICIT {
        limits.large_row_count
    } else {
        limits.row_count
    };
    if row_count > max_row_count {
        return ChildStep::Split;
    }
    groups.remove(&own);
    let sources = groups.into_values().max_by_key(Vec::len).unwrap_or_default();
    ChildStep::Compare { row_count, max_row_count, sources }
}

/// The nodes that have shown the same rows of a page, which are in ascending order of key ID.
pub(super) struct PageReport {
    pub(super) node_ids: Vec<NodeId>,
    pub(super) rows: Vec<Row>,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub(crate) struct PageDecision {
    /// The rows that an honest node has, and that are above the node's own.
    pub(super) accepted: Vec<Row>,
    /// The keys with a still higher row, which no majority lacks, each with a node that reports it.
    pub(super) undetermined: BTreeMap<KeyId, NodeId>,
}

/// Decides each key of a page. `reports` has a majority and `own_id`, and names no node twice.
pub(super) fn decide_page(voters: &Voters, own_id: NodeId, reports: &[PageReport]) -> PageDecision {
    let answered: BTreeSet<_> = reports.iter().flat_map(|report| &report.node_ids).collect();
    let own_index = reports.iter().position(|report| report.node_ids.contains(&own_id));
    // Each row has the index of its report. The stable sort merges the sorted reports.
    let mut all_rows = Vec::new();
    for (index, report) in reports.iter().enumerate() {
        if !report.node_ids.is_empty() {
            all_rows.extend(report.rows.iter().map(|row| (row, index)));
        }
    }
    all_rows.sort_by_key(|(row, _)| *row);
    let is_reporter = |rows: &[(&Row, usize)], node_id: &NodeId| {
        rows.iter().any(|(_, index)| reports[*index].node_ids.contains(node_id))
    };
    // Most rows of a page are in the same reports.
    let (mut verdicts, mut indexes) = (BTreeMap::new(), Vec::new());
    let mut has_witnesses = |rows: &[(&Row, usize)]| {
        indexes.clear();
        indexes.extend(rows.iter().map(|(_, index)| *index));
        verdicts.get(&indexes).copied().unwrap_or_else(|| {
            let verdict = voters.has_witnesses(|node_id| is_reporter(rows, node_id));
            *verdicts.entry(indexes.clone()).or_insert(verdict)
        })
    };
    let mut decision = PageDecision::default();
    for rows in all_rows.chunk_by(|left, right| left.0.key_id == right.0.key_id) {
        let own = rows.iter().find(|(_, index)| Some(*index) == own_index);
        let own_rank = own.map(|(row, _)| row.rank);
        let accepted = (rows.chunk_by(|left, right| left.0 == right.0))
            .rfind(|equal_rows| Some(equal_rows[0].0.rank) > own_rank && has_witnesses(equal_rows))
            .map(|equal_rows| *equal_rows[0].0);
        let known_rank = accepted.map(|row| row.rank).or(own_rank);
        let higher = &rows[rows.partition_point(|(row, _)| Some(row.rank) <= known_rank)..];
        let lacks_higher_row =
            |node_id: &NodeId| answered.contains(node_id) && !is_reporter(higher, node_id);
        decision.accepted.extend(accepted);
        if let Some((row, index)) = higher.first()
            && !voters.has_majority(lacks_higher_row)
        {
            decision.undetermined.insert(row.key_id, reports[*index].node_ids[0]);
        }
    }
    decision
}

#[cfg(test)]
mod tests {
    use super::super::table::tests::create_row;
    use super::*;

    const LIMITS: PageLimits = PageLimits { row_count: 512, large_row_count: 512, is_dense: false };

    /// Node `index` is in zone `index % 3`.
    fn create_voters(node_count: u32) -> Voters {
        let create_member = |id| Member { node_id: NodeId(id), zone: (id % 3).to_string() };
        Voters(vec![(0..node_count).map(create_member).collect()])
    }

    /// Each character is one node's answer: a version number, `0` for no row, or `-` for silence.
    fn parse_answers(answers: &str) -> impl Iterator<Item = (NodeId, Option<Row>)> {
        (0..).zip(answers.chars()).filter_map(|(id, answer)| {
            let number = answer.to_digit(10)?.into();
            Some((NodeId(id), (number > 0).then(|| create_row(0, number))))
        })
    }

    #[test]
    fn decides_a_row_from_witnesses_or_a_majority() {
        for (answers, accepted_number, is_undetermined) in [
            ("0111-", Some(1), false),
            ("000000000111", Some(1), false),
            ("122233----33", Some(3), false),
            ("3222-", None, false),
            // One or two reporters, or one zone, never create a row.
            ("00001", None, false),
            ("000-1", None, false),
            ("00011", None, false),
            ("010010010010", None, false),
            // Nor do reporters that disagree.
            ("00123", None, true),
            ("00--1", None, true),
            ("0000001-----", None, true),
            ("00000001----", None, false),
            // The same holds for a higher version.
            ("1112-", None, false),
            ("11-23", None, true),
            ("011122------", Some(1), true),
        ] {
            let reports: Vec<_> = parse_answers(answers)
                .map(|(id, row)| PageReport { node_ids: vec![id], rows: Vec::from_iter(row) })
                .collect();
            let expected = (
                Vec::from_iter(accepted_number.map(|number| create_row(0, number))),
                Vec::from_iter(is_undetermined.then(|| create_row(0, 1).key_id)),
            );
            let voters = create_voters(answers.len() as u32);
            let PageDecision { accepted, undetermined } = decide_page(&voters, NodeId(0), &reports);
            let decision = (accepted, Vec::from_iter(undetermined.into_keys()));
            assert_eq!(decision, expected, "answers {answers}");
        }
    }

    #[test]
    fn child_is_finished_only_if_a_majority_and_no_witnesses_could_show_another_row() {
        for (answers, is_finished) in [
            ("111--", true),
            ("11122", true),
            ("100--", true),
            ("111111111000", true),
            ("11--2", false),
            ("111111111222", false),
            ("000000000111", false),
        ] {
            let summaries = parse_answers(answers)
                .map(|(id, row)| (id, row.as_ref().map(Summary::from_row).unwrap_or_default()));
            let voters = create_voters(answers.len() as u32);
            let step = decide_child_step(&voters, NodeId(0), &summaries.collect(), LIMITS);
            assert_eq!(step == ChildStep::Finish, is_finished, "answers {answers}");
        }
    }

    #[test]
    fn page_size_follows_the_honest_counts() {
        let decide = |counts: [u64; 7]| {
            let summaries = (0..).map(NodeId).zip(counts);
            let summaries =
                summaries.map(|(id, row_count)| (id, Summary { row_count, hash_sum: 1 }));
            decide_child_step(&create_voters(7), NodeId(0), &summaries.collect(), LIMITS)
        };
        let sources = (1..5).map(NodeId).collect();
        let expected = ChildStep::Compare { row_count: 400, max_row_count: 512, sources };
        assert_eq!(decide([0, 400, 400, 400, 400, u64::MAX, u64::MAX]), expected);
        assert_eq!(decide([0, 600, 600, 600, 600, 1, 1]), ChildStep::Split);
        assert_eq!(decide([399, 400, 400, 400, 400, 400, 400]), ChildStep::Split);
    }
}
