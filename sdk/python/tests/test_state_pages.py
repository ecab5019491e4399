"""The cluster state arrives in pages."""

import hashlib
import json
import shutil

import pytest
from local_cluster import TIMEOUT_S

from keymend import Client, ClusterState


def sign_large_change(cluster, sequence):
    """Submit a change of about 600 KB, so that two of them exceed a page."""
    # A record without grants is a revocation, which adds 1,000,000 to the sequence number.
    client = {"public_key": hashlib.sha256(bytes([sequence])).hexdigest(), "sequence": 1_000_000}
    records = [{"client": {**client, "name": str(sequence) * 600_000, "grants": []}}]
    path = cluster.directory / f"large-{sequence}.json"
    cluster.run_keymend("layout", "set-rate", "1", "--propose", path)
    body = json.loads(json.loads(path.read_text())["body"])
    body["change"]["records"]["records"] = records
    path.write_text(json.dumps({"body": json.dumps(body), "approvals": []}))
    digest = cluster.run_keymend("proposal", "show", path)["digest"]
    for number in (1, 2):
        key = cluster.directory / f"operator-{number}.key"
        cluster.run_keymend("proposal", "approve", path, "--digest", digest, "--operator-key", key)
    cluster.run_keymend("proposal", "submit", path, "--operator-key", key)


def test_merges_a_state_of_several_pages(cluster, tmp_path):
    """T3."""
    current_path = cluster.directory / "cluster.json"
    path = shutil.copy(current_path, tmp_path)
    for sequence in range(1, 5):
        sign_large_change(cluster, sequence)
    expected = ClusterState.from_file(current_path).compute_digest()
    for _ in range(10):
        with Client.from_files(path, cluster.directory / "client.key", TIMEOUT_S) as client:
            client.create_key("default", "ed25519")
        if ClusterState.from_file(path).compute_digest() == expected:
            return
    pytest.fail("the client did not store the cluster state")
