use super::*;
use crate::cluster::LayoutId;
use crate::{LayoutDigest, RecordDigest};

fn build_version(number: u64) -> VersionId {
    let layout = LayoutId { number: 1, digest: LayoutDigest([0; _]) };
    VersionId { layout, number, digest: RecordDigest([0; 32]) }
}

/// Each character of `answers` is one node, and each 5 are one placement: `1` and `2` are settled
/// versions, `c` has only committed version 1, `L` and `A` deny, `-` has nothing, and `?` is silent.
fn build_evidence(answers: &str) -> KeyEvidence {
    let node_ids: Vec<_> = (1..=answers.len() as u32).map(NodeId).collect();
    let mut evidence = KeyEvidence::new(node_ids.as_chunks().0.iter().copied());
    for (node_id, answer) in node_ids.into_iter().zip(answers.chars()) {
        let version = build_version(if answer == '2' { 2 } else { 1 });
        let holder = match answer {
            '?' => continue,
            '-' => HolderEvidence::default(),
            'L' => Denial::Lost.into(),
            'A' => Denial::Absent.into(),
            _ => HolderEvidence {
                versions: vec![version],
                floor: (answer != 'c').then_some(version),
                denial: None,
            },
        };
        evidence.holders.insert(node_id, holder);
    }
    evidence
}

#[test]
fn each_verdict_needs_three_holders() {
    let present =
        |number, is_confirmed| Verdict::Present { version: build_version(number), is_confirmed };
    let undetermined =
        |ids: &[u32]| Verdict::Undetermined(ids.iter().copied().map(NodeId).collect());
    for (answers, expected) in [
        ("111??", present(1, true)),
        ("111LL", present(1, true)),
        ("11222", present(2, true)),
        ("11c??", present(1, false)),
        ("11c2?", present(1, true)),
        ("11-??", undetermined(&[4, 5])),
        ("1122-", undetermined(&[])),
        ("11LLL", Verdict::Lost),
        ("1?LL-", undetermined(&[2])),
        ("AAA11", Verdict::Absent),
        ("AA-??", undetermined(&[4, 5])),
        ("AALL?", undetermined(&[5])),
        ("LLL??222??", present(2, true)),
        ("AAA??LLL??", Verdict::Lost),
        ("LL---L----", undetermined(&[])),
        ("AAAAAAA--?", undetermined(&[10])),
        ("AAA??AAA??", Verdict::Absent),
        ("", undetermined(&[])),
    ] {
        assert_eq!(decide_verdict(&build_evidence(answers)), expected, "{answers}");
    }
}

#[test]
fn shares_below_the_minimum_version_do_not_count() {
    let evidence = KeyEvidence { min_version: Some(build_version(2)), ..build_evidence("1112?") };
    assert_eq!(decide_verdict(&evidence), Verdict::Undetermined([NodeId(5)].into()));
}

#[test]
fn two_holders_cannot_supersede_a_version() {
    assert!(!build_evidence("11122").is_superseded(build_version(1)));
    assert!(build_evidence("1222?").is_superseded(build_version(1)));
}

/// Two holders answer anything, and the other 3 either agree on `answer` or are partly silent.
#[test]
fn two_corrupt_holders_cause_no_false_verdict() {
    let corrupt_answers =
        "12cLA-?".chars().flat_map(|first| "12cLA-?".chars().map(move |second| [first, second]));
    for [first, second] in corrupt_answers {
        for (answer, silent_count) in
            "1LA".chars().flat_map(|answer| (0..=3).map(move |count| (answer, count)))
        {
            let correct = answer.to_string().repeat(3 - silent_count) + &"?".repeat(silent_count);
            let expected = decide_verdict(&build_evidence(&answer.to_string().repeat(5)));
            let verdict = decide_verdict(&build_evidence(&format!("{first}{second}{correct}")));
            let is_undecided = matches!(
                verdict,
                Verdict::Undetermined(_) | Verdict::Present { is_confirmed: false, .. }
            );
            assert!(
                verdict == expected || (is_undecided && silent_count > 0),
                "{first}{second}{correct}"
            );
        }
    }
}
