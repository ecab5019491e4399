"""Fixtures. All servers use only loopback addresses."""

import contextlib
import os
import shutil

import pytest
from chains import ETHER, ETHEREUM_CHAIN, deploy_token, derive_ethereum_address
from custodian import Custodian, format_rule
from faulty_node import TOKEN, FaultyNode, RestartableGateway
from gateway_service import Service
from local_cluster import TIMEOUT_S
from processes import NAMESPACE, Cluster, start_anvil


def pytest_itemcollected(item):
    """A test with `service` has its own chain. A file's other tests run in order, in one worker."""
    if "service" not in item.fixturenames:
        item.add_marker(pytest.mark.xdist_group(item.path.stem))


@pytest.fixture(scope="session", autouse=True)
def remove_proxies():
    with pytest.MonkeyPatch.context() as patch:
        for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
            patch.delenv(name)
        yield


@pytest.fixture(scope="session")
def custodian(tmp_path_factory):
    directory = tmp_path_factory.mktemp("custodian")
    with Cluster.start_nodes(directory) as cluster:
        yield Custodian.create_keys(cluster, directory)


@pytest.fixture(scope="session")
def sender(custodian):
    return derive_ethereum_address(custodian.ecdsa_key)


@pytest.fixture(scope="session")
def chain(sender):
    with start_anvil() as chain:
        chain.provider.make_request("anvil_setBalance", [sender, hex(10_000 * ETHER)])
        yield chain


@pytest.fixture(scope="session")
def token(chain, sender):
    return deploy_token(chain, sender)


@pytest.fixture
def service(request, custodian, sender, tmp_path):
    """The parameter is the gateway's timeout in seconds."""
    approval = {"threshold": 1, "above": "5"}
    # The model test raises its fees exponentially.
    limits = {"max_fee": str(10**18), "max_fee_per_day": str(10**20), "approval": approval}
    rule = format_rule("ether", chain=ETHEREUM_CHAIN, any_recipient=True, **limits)
    (tmp_path / "token").write_text(TOKEN)
    with contextlib.ExitStack() as stack:
        chain = stack.enter_context(start_anvil())
        chain.provider.make_request("anvil_setBalance", [sender, hex(10_000 * ETHER)])
        node = FaultyNode(chain.provider.endpoint_uri)
        cosigner = stack.enter_context(custodian.start_cosigner(rule, can_lose_power=True))
        options = ["--namespace", NAMESPACE, "--ethereum-account", custodian.ecdsa_key.key_id]
        options += ["--ethereum-rpc", stack.enter_context(node.serve_calls())]
        options += ["--cosigner-url", cosigner.url, "--token-file", tmp_path / "token"]
        options += ["--timeout", getattr(request, "param", TIMEOUT_S)]
        # The default history file is beside the cluster file.
        environment = custodian.cluster.get_environment()
        options += ["--cluster", shutil.copy(environment["KEYMEND_CLUSTER"], tmp_path)]
        options += ["--client-key", custodian.cluster.directory / "client.key"]
        gateway = RestartableGateway(options, environment, stack)
        gateway.start_process()
        yield Service(chain, node, cosigner, gateway, sender, tmp_path)
