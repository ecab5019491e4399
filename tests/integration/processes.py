"""The cluster, the gateway and Foundry's programs. All of them use only loopback addresses."""

import contextlib
import json
import os
import secrets
import select
import signal
import subprocess
import sys
import threading
import time
import tomllib
import urllib.request
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path

import boto3
from botocore.config import Config
from local_cluster import BINARY, TIMEOUT_S, LocalCluster
from web3 import Web3

EXAMPLES_DIRECTORY = Path(__file__).parents[2] / "examples"
NAMESPACE = "wallets"
ACCESS_KEY_ID = "wallet-service"
REGION = "eu-west-1"


def run_program(*command, environment):
    """Return the standard output of `command`, which must succeed."""
    return subprocess.check_output(
        list(map(str, command)), env=environment, text=True, timeout=TIMEOUT_S
    ).strip()


@contextlib.contextmanager
def start_program(*command, environment):
    """Run `command` in the background until the context ends."""
    arguments = list(map(str, command))
    with subprocess.Popen(arguments, env=environment, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def wait_until(is_satisfied):
    deadline = time.monotonic() + TIMEOUT_S
    while not is_satisfied():
        assert time.monotonic() < deadline, f"the condition is still false after {TIMEOUT_S} s"
        time.sleep(0.05)


class Cluster(LocalCluster):
    """Five nodes, so that each of them holds every key."""

    @classmethod
    @contextlib.contextmanager
    def start_nodes(cls, parent_directory):
        cluster = cls(parent_directory / "local")
        try:
            cluster.run_command("up", "--nodes", 5)
            yield cluster
        finally:
            cluster.run_command("down", "--delete")

    def run_example(self, name, *arguments):
        command = sys.executable, EXAMPLES_DIRECTORY / name, *arguments
        return run_program(*command, environment=self.get_environment())

    def sum_metric(self, node_ids: Iterable[int], prefix: str) -> float:
        """Return the sum of the series of `node_ids` whose line starts with `prefix`."""
        lines = []
        for node_id in node_ids:
            config = tomllib.loads((self.directory / f"node-{node_id}" / "node.toml").read_text())
            url = f"http://{config['metrics_listen']}/metrics"
            with urllib.request.urlopen(url, timeout=TIMEOUT_S) as response:
                lines += response.read().decode().splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith(prefix))

    def restart_with_setting(self, line: str) -> None:
        """Restart all nodes, the stopped ones too, with `line` in their `node.toml`."""
        self.run_command("down")
        for path in self.directory.glob("node-*/node.toml"):
            name = line.split()[0]
            others = [old for old in path.read_text().splitlines() if not old.startswith(name)]
            path.write_text("\n".join([line, *others]))
        self.run_command("up")

    def kill_node(self, node_id):
        process_id = self.read_process_id(node_id)
        descriptor = os.pidfd_open(process_id)
        os.kill(process_id, signal.SIGKILL)
        select.select([descriptor], [], [], TIMEOUT_S)
        os.close(descriptor)

    @contextlib.contextmanager
    def start_gateway(self, *options):
        secret = secrets.token_hex(20)
        secret_path = self.directory / "gateway.secret"
        secret_path.write_text(f"{secret}\n")
        command = [BINARY, "gateway", "--json", "--listen=127.0.0.1:0", f"--timeout={TIMEOUT_S}"]
        command += ["--namespace", NAMESPACE, "--access-key-id", ACCESS_KEY_ID]
        command += ["--secret-file", secret_path, *options]
        with start_program(*command, environment=self.get_environment()) as process:
            yield Gateway(json.loads(process.stdout.readline())["endpoint_url"], secret, process)


@dataclass
class Gateway:
    url: str
    secret: str
    process: subprocess.Popen

    def create_client(self, **overrides):
        """Return a boto3 client that neither retries nor validates, so errors are the gateway's."""
        config = Config(retries={"total_max_attempts": 1}, parameter_validation=False, proxies={})
        options = {"aws_access_key_id": ACCESS_KEY_ID, "aws_secret_access_key": self.secret}
        options |= {"endpoint_url": self.url, "region_name": REGION, "config": config}
        return boto3.client("kms", **options | overrides)

    def run_cast(self, key_id, *arguments):
        environment = {
            "PATH": os.environ["PATH"],
            "HOME": os.environ["HOME"],
            "AWS_ACCESS_KEY_ID": ACCESS_KEY_ID,
            "AWS_SECRET_ACCESS_KEY": self.secret,
            "AWS_REGION": REGION,
            "AWS_ENDPOINT_URL": self.url,
            "AWS_EC2_METADATA_DISABLED": "true",
            "AWS_KMS_KEY_ID": key_id,
        }
        return run_program("cast", *arguments, "--aws", environment=environment)


@contextlib.contextmanager
def start_anvil():
    """Yield a connection to a new Ethereum development chain."""
    environment = {name: os.environ[name] for name in ("HOME", "PATH")}
    with start_program("anvil", "--host=127.0.0.1", "--port=0", environment=environment) as process:
        address = next(line for line in process.stdout if line.startswith("Listening")).split()[-1]
        # anvil logs each request, and would block on a full pipe.
        threading.Thread(target=process.stdout.read, daemon=True).start()
        yield Web3(Web3.HTTPProvider(f"http://{address}"))


def fund_account(chain, address):
    """Give `address` one ether, and return a new address with no balance."""
    chain.provider.make_request("anvil_setBalance", [address, hex(10**18)])
    return Web3.to_checksum_address(secrets.token_bytes(20))
