"""A cluster whose namespace needs a co-signer, and that co-signer."""

import contextlib
import json
import secrets
import shutil
import subprocess
from dataclasses import dataclass
from pathlib import Path

import pytest
from local_cluster import BINARY, TIMEOUT_S
from power_loss import drop_unsynced_writes, install_sync_hook
from processes import NAMESPACE, Cluster, start_program

from keymend import Client, ClientKey, Key, RefusedError

APPROVERS = ["alice", "bob", "carol"]


def format_rule(name, **fields):
    """Return a rule for the namespace, with high limits unless `fields` has others."""
    defaults = {} if "keys" in fields else {"namespace": NAMESPACE}
    if "chain" in fields and "contract" not in fields:
        defaults |= {"asset": "native", "max_amount_per_day": "1000"}
        defaults |= {"max_fee": "0.01", "max_fee_per_day": "10"}
    approval = fields.pop("approval", {})
    fields = {"name": name} | defaults | fields
    fields |= {f"approval.{name}": value for name, value in approval.items()}
    return "[[rule]]\n" + "".join(f"{name} = {json.dumps(fields[name])}\n" for name in fields)


@contextlib.contextmanager
def expect_denial(expected_text):
    with pytest.raises(RefusedError, match=expected_text) as raised:
        yield
    assert (raised.value.code, raised.value.retryable) == ("denied", False)


@dataclass
class Custodian:
    cluster: Cluster
    directory: Path
    ecdsa_key: Key
    taproot_key: Key
    ed25519_key: Key

    @classmethod
    def create_keys(cls, cluster, directory):
        """Also generate the keys of the co-signer and the approvers, and set the policy."""
        with cluster.create_client() as client:
            schemes = "ecdsa-secp256k1", "bip340", "ed25519"
            keys = [client.create_key(NAMESPACE, scheme) for scheme in schemes]
        for name in ["cosigner", *APPROVERS]:
            cluster.run_keymend("cosigner", "keygen", directory / f"{name}.key")
        custodian = cls(cluster, directory, *keys)
        cosigner = custodian.read_public_key("cosigner")
        shutil.copy(cluster.directory / "cluster.json", directory / "outdated-cluster.json")
        cluster.approve_change("policy", "set", "--namespace", NAMESPACE, "--cosigner", cosigner)
        return custodian

    def read_public_key(self, name):
        directory = self.cluster.directory if name == "client" else self.directory
        return ClientKey.from_file(directory / f"{name}.key").public_key.hex()

    @contextlib.contextmanager
    def start_cosigner(self, *rules, can_lose_power=False):
        """Yield a co-signer with a new ledger."""
        directory = self.directory / secrets.token_hex(8)
        directory.mkdir()
        lines = [f'clients = ["{self.read_public_key("client")}"]', 'bitcoin_network = "regtest"']
        lines += [f'approvers.{name} = "{self.read_public_key(name)}"' for name in APPROVERS]
        (directory / "rules.toml").write_text("\n".join([*lines, *rules]))
        with contextlib.ExitStack() as stack:
            cosigner = Cosigner(self, directory, stack, {})
            if can_lose_power:
                cosigner.environment = install_sync_hook(directory)
            cosigner.start_process("--create-ledger")
            paths = self.cluster.directory / "cluster.json", self.cluster.directory / "client.key"
            client = Client.from_files(*paths, TIMEOUT_S, cosigner_urls=cosigner.url)
            cosigner.client = stack.enter_context(client)
            yield cosigner

    def run_command(self, *arguments, standard_input=None):
        command = [BINARY, *map(str, arguments)]
        options = {"env": self.cluster.get_environment(), "timeout": TIMEOUT_S, "check": False}
        return subprocess.run(
            command, input=standard_input, capture_output=True, text=True, **options
        )

    @contextlib.contextmanager
    def start_gateway(self, *options, timeout_s=TIMEOUT_S, **variables):
        """Yield the gateway's URL and its token."""
        token, path = secrets.token_hex(20), self.directory / "gateway.token"
        path.write_text(f"{token}\n")
        command = [BINARY, "gateway", "--json", "--listen=127.0.0.1:0", f"--timeout={timeout_s}"]
        command += ["--token-file", path, *options]
        environment = self.cluster.get_environment() | variables
        with start_program(*command, environment=environment) as process:
            yield json.loads(process.stdout.readline())["endpoint_url"], token


@dataclass
class Cosigner:
    custodian: Custodian
    directory: Path
    stack: contextlib.ExitStack
    environment: dict
    url: str = "http://127.0.0.1:0"
    process: subprocess.Popen | None = None
    client: Client | None = None

    def list_arguments(self):
        arguments = ["cosigner", "serve", "--json", "--rules", self.directory / "rules.toml"]
        return [*arguments, "--cosigner-key", self.custodian.directory / "cosigner.key"]

    def start_process(self, *options):
        """Listen on the same port as before."""
        command = BINARY, *self.list_arguments(), "--listen", self.url.removeprefix("http://")
        program = start_program(*command, *options, environment=self.environment)
        self.process = self.stack.enter_context(program)
        self.url = json.loads(self.process.stdout.readline())["cosigner_url"]

    def kill_process(self):
        self.process.kill()
        self.process.wait()

    def cut_power(self):
        """Kill the process, and leave only the ledger's synced files with their synced content."""
        self.kill_process()
        drop_unsynced_writes(self.directory, "ledger*")

    def run_approver(self, name, *arguments):
        key_path = self.custodian.directory / f"{name}.key"
        options = "--cosigner-url", self.url, "--approver-key", key_path
        return self.custodian.run_command("approval", *arguments, *options)
