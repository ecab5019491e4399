"""Fixtures. A test that uses `wallet` runs on the same keys in each stage of a node's recovery."""

import os
from dataclasses import dataclass

import pytest
from processes import NAMESPACE, Cluster, Gateway, start_anvil, wait_until

from keymend import Client, Key, KeymendError

# ECDSA uses five holders in the first two, then the base-16 VOLE, then the binary VOLE.
STAGES = ["before_recovery", "after_recovery", "recovered_quorum", "baseline_mode"]
RECOVERED_NODE_ID = 1
STOPPED_NODE_IDS = (2, 3)
# The chance that they lack one of 4 equally likely pairs of parities is below 10^-11.
TAPROOT_KEY_COUNT = 96


@dataclass
class Wallet:
    cluster: Cluster
    client: Client
    gateway: Gateway
    ecdsa_key: Key
    ed25519_key: Key
    taproot_keys: list[Key]
    is_recovered: bool = False
    running_node_ids: frozenset[int] = frozenset(range(1, 6))

    def count_five_holder_attempts(self, signature_count: int) -> float:
        """Return how many of `signature_count` new ECDSA signatures start with five holders."""
        series = 'keymend_sign_attempts_total{method="ecdsa_five"'
        earlier_count = self.cluster.sum_metric(self.running_node_ids, series)
        for _ in range(signature_count):
            self.client.sign(self.ecdsa_key.key_id, digest=os.urandom(32))
        return self.cluster.sum_metric(self.running_node_ids, series) - earlier_count


@pytest.fixture(scope="session", autouse=True)
def isolate_environment(tmp_path_factory):
    """Keep the user's AWS configuration and proxies, and the metadata service, out of the tests."""
    with pytest.MonkeyPatch.context() as patch:
        for name in list(os.environ):
            if name.startswith("AWS_") or name.lower().endswith("_proxy"):
                patch.delenv(name)
        patch.setenv("HOME", str(tmp_path_factory.mktemp("home")))
        patch.setenv("AWS_EC2_METADATA_DISABLED", "true")
        yield


@pytest.fixture(scope="session")
def chain():
    with start_anvil() as chain:
        yield chain


@pytest.fixture(scope="session")
def new_wallet(tmp_path_factory):
    with (
        Cluster.start_nodes(tmp_path_factory.mktemp("wallet")) as cluster,
        cluster.create_client() as client,
        cluster.start_gateway() as gateway,
    ):
        yield Wallet(
            cluster,
            client,
            gateway,
            client.create_key(NAMESPACE, "ecdsa-secp256k1"),
            client.create_key(NAMESPACE, "ed25519"),
            client.create_keys(NAMESPACE, "bip340", TAPROOT_KEY_COUNT),
        )


@pytest.fixture(scope="session", params=STAGES)
def wallet(request, new_wallet):
    cluster = new_wallet.cluster
    if request.param == "before_recovery":
        assert not new_wallet.is_recovered, "the stages ran out of order"
    elif not new_wallet.is_recovered:
        cluster.run_command("destroy-node", RECOVERED_NODE_ID)
        cluster.run_command("replace-node", RECOVERED_NODE_ID)
        status = cluster.run_keymend("node", "status", RECOVERED_NODE_ID)
        assert status["recovery"]["repaired"] == TAPROOT_KEY_COUNT + 2
        new_wallet.is_recovered = True
    if request.param == "recovered_quorum":
        for node_id in STOPPED_NODE_IDS:
            cluster.kill_node(node_id)
        new_wallet.running_node_ids -= set(STOPPED_NODE_IDS)
        assert new_wallet.count_five_holder_attempts(20) == 0
        # Only 3 holders remain: without the recovered one, nothing signs.
        with (
            cluster.pause_nodes([RECOVERED_NODE_ID]),
            cluster.create_client(timeout_s=1) as client,
            pytest.raises(KeymendError),
        ):
            client.sign(new_wallet.ed25519_key.key_id, message=b"control")
    elif request.param == "baseline_mode":
        cluster.restart_with_setting('ecdsa_mode = "baseline"')
        new_wallet.running_node_ids |= set(STOPPED_NODE_IDS)
        assert new_wallet.count_five_holder_attempts(200) == 0
        # The binary VOLE takes 357 KB per signature, and the base-16 VOLE a third of that.
        series = "keymend_peer_received_bytes"
        assert cluster.sum_metric(new_wallet.running_node_ids, series) > 200 * 357_000
    else:
        # These stages test the five-holder protocol, whose seeds arrive within a few seconds.
        wait_until(lambda: new_wallet.count_five_holder_attempts(20) >= 19)
    return new_wallet
