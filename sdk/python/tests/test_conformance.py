"""The merge of cluster state gives the results of the conformance corpus (T6, T7)."""

import json
from pathlib import Path
from typing import Any

import pytest

from keymend import Client, ClusterState, UpgradeRequiredError

TESTS_DIRECTORY = Path(__file__).parents[3] / "tests"
CORPUS = TESTS_DIRECTORY / "conformance" / "cluster-state.jsonl"
CASES = [json.loads(line) for line in CORPUS.read_text().splitlines()]


def describe_state(state: ClusterState) -> dict[str, Any]:
    current = {n: item.digest.hex() for n, item in state.current_incarnations.items()}
    return {
        "digest": state.compute_digest().hex(),
        "nodes": {str(n): [node.api_address, current.get(n)] for n, node in state.nodes.items()},
        "incarnations": sorted(digest.hex() for digest in state.incarnations),
        "active_layouts": [layout.digest.hex() for layout in state.active_layouts],
        "required_version": state.required_version,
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


def build_cluster_file(case_name: str) -> dict[str, Any]:
    [case] = [case for case in CASES if case["name"] == case_name]
    return {"cluster_id": case["cluster_id"], "changes": case["changes"]}


def test_accepts_the_history_of_commit_04cd142() -> None:
    path = TESTS_DIRECTORY / "fixtures" / "format-1-04cd142" / "cluster" / "cluster.json"
    state = ClusterState.from_file(path)
    assert state.encode_file() == json.loads(path.read_text())
    assert len(state.current_incarnations) == 5


def test_keeps_the_changes_of_a_later_release_and_skips_their_unknown_content() -> None:
    """C3."""
    cluster_file = build_cluster_file("unknown content")
    state = ClusterState(cluster_file)
    assert (state.key_statuses, state.required_version) == ({"00" * 40: "disabled"}, None)
    saved = state.encode_file()["changes"]
    assert all(change in saved for change in cluster_file["changes"])


def test_sends_nothing_if_a_change_needs_a_newer_client(tmp_path: Path) -> None:
    """C3."""
    (tmp_path / "cluster.json").write_text(json.dumps(build_cluster_file("newer client")))
    (tmp_path / "client.key").write_text("11" * 32)
    with (
        Client.from_files(tmp_path / "cluster.json", tmp_path / "client.key") as client,
        pytest.raises(UpgradeRequiredError, match=r"version 99\.0\.0"),
    ):
        client.get_key("00" * 40)
