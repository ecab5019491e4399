"""Fixtures. All servers use only loopback addresses."""

import os

import pytest
from chains import ETHER, deploy_token, derive_ethereum_address
from custodian import Custodian
from processes import Cluster, start_anvil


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
