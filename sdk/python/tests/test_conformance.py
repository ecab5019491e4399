"""The merge of cluster state gives the same results as the Rust implementation (T6, T7)."""

import json
from pathlib import Path
from typing import Any

import pytest

from keymend.cluster import ClusterState

TESTS_DIRECTORY = Path(__file__).parents[3] / "tests"
CORPUS = TESTS_DIRECTORY / "conformance" / "cluster-state.jsonl"
CASES = [json.loads(line) for line in CORPUS.read_text().splitlines()]


def describe_state(state: ClusterState) -> dict[str, Any]:
    current = {n: item.compute_digest().hex() for n, item in state.current_incarnations.items()}
    return {
        "digest": state.compute_digest().hex(),
        "nodes": {str(n): [node.api_address, current.get(n)] for n, node in state.nodes.items()},
        "incarnations": sorted(digest.hex() for digest in state.incarnations),
        "active_layouts": [layout.layout_id.digest.hex() for layout in state.active_layouts],
    }


@pytest.mark.parametrize("case", CASES, ids=[case["name"] for case in CASES])
def test_matches_the_corpus(case: dict[str, Any]) -> None:
    state = ClusterState({"cluster_id": case["cluster_id"], "changes": case["changes"][:1]})
    for step in case["steps"]:
        state.merge_changes(case["changes"][index] for index in step["batch"])
        assert describe_state(state) == step["expected"], step["batch"]


def test_accepts_the_history_of_release_0_1_0() -> None:
    directory = TESTS_DIRECTORY / "fixtures" / "format-1-governance"
    expected = ClusterState.from_file(directory / "cluster.json")
    state = ClusterState.from_file(directory / "before-rotation.json")
    assert state.compute_digest() != expected.compute_digest()
    state.merge_changes(expected.encode_file()["changes"])
    assert describe_state(state) == describe_state(expected)
    assert len(state.current_incarnations) == 5
