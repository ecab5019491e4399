"""The store reader against the files that a release has written."""

import json
from pathlib import Path

from store_reader import read_store

CLUSTER_DIRECTORY = Path(__file__).parents[1] / "fixtures/format-3/cluster"


def test_reads_named_and_imported_keys() -> None:
    directory = CLUSTER_DIRECTORY / "node-1"
    store = read_store(directory / "data/shares", directory / "sealing.key")
    lines = (CLUSTER_DIRECTORY / "expected-keys.jsonl").read_text().splitlines()
    expected = {key["key_id"]: key["descriptor"]["chain_code"] for key in map(json.loads, lines)}
    assert {key_id: version["chain_code"] for key_id, [version] in store.items()} == expected
