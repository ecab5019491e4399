"""P3, P9: funded keys are imported, backed up, lost twice and restored, and spend after each step.

KEYMEND_TRANSFER_KEYS and KEYMEND_TRANSFER_NODES set the size. With `-s`, each step prints its time.
"""

import contextlib
import hashlib
import itertools
import json
import os
import re
import secrets
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import coincurve
import numpy
import zstandard
from archive_reader import get_order, reconstruct_keys
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from eth_keys.datatypes import PublicKey
from local_cluster import BINARY, TIMEOUT_S
from processes import NAMESPACE, Cluster, fund_account
from web3 import Web3

KEY_COUNT = int(os.environ.get("KEYMEND_TRANSFER_KEYS", "200"))
NODE_COUNT = int(os.environ.get("KEYMEND_TRANSFER_NODES", "7"))
SCHEMES = ["ecdsa-secp256k1"] * 6 + ["ed25519"] * 3 + ["bip340"]
# The source has 5 shares of each key, and these 3 are dealt.
SOURCE_INDEXES = (2, 4, 5)
MAX_RECONSTRUCTED_COUNT = 2000


def encode_scalar(scheme: str, scalar: int) -> bytes:
    return scalar.to_bytes(32, "little" if scheme == "ed25519" else "big")


@dataclass
class SourceKey:
    scheme: str
    public_key: str
    coefficients: list[int]

    @classmethod
    def generate_key(cls, scheme: str) -> "SourceKey":
        seed, order = secrets.token_bytes(32), get_order(scheme)
        if scheme == "ed25519":
            digest = int.from_bytes(hashlib.sha512(seed).digest()[:32], "little")
            scalar = digest & (2**254 - 8) | 2**254
            point = Ed25519PrivateKey.from_private_bytes(seed).public_key().public_bytes_raw()
        else:
            scalar = int.from_bytes(seed, "big")
            point = coincurve.PublicKey.from_secret(seed).format()[scheme == "bip340" :]
        return cls(scheme, point.hex(), [scalar % order, *map(secrets.randbelow, [order] * 2)])

    def compute_share(self, index: int) -> bytes:
        share = sum(term * index**degree for degree, term in enumerate(self.coefficients))
        return encode_scalar(self.scheme, share % get_order(self.scheme))


@dataclass
class Operator:
    """Runs commands against `cluster`, in the directory that has the transferred files."""

    cluster: Cluster

    def run_lines(self, arguments: str) -> list[dict[str, Any]]:
        directory, started = self.cluster.directory, time.monotonic()
        approval = " ".join(f"--operator-key {directory}/operator-{n}.key" for n in (1, 2))
        words = arguments.replace("APPROVAL", approval).split()
        output = subprocess.check_output(
            [BINARY, "--json", "--timeout=60s", *words],
            env=self.cluster.get_environment(),
            cwd=directory.parent,
        )
        print(f"{time.monotonic() - started:6.1f} s  {' '.join(words[:3])}")
        return [json.loads(line) for line in output.splitlines()]

    def run_command(self, arguments: str) -> dict[str, Any]:
        return self.run_lines(arguments)[-1]

    def generate_keys(self, command: str, role: str, numbers: tuple[int, ...]) -> str:
        results = [self.run_command(f"{command} keygen {role}-{n}.key") for n in numbers]
        return " ".join(f"--{role} {result['public_key']}" for result in results)

    def import_keys(self, keys: list[SourceKey], source: Path) -> None:
        rows = [f"{key.scheme},{key.public_key},{NAMESPACE},key-{n}" for n, key in enumerate(keys)]
        (source / "manifest.csv").write_text("\n".join(["scheme,public_key,namespace,name", *rows]))
        dealers = self.generate_keys("import", "dealer", SOURCE_INDEXES)
        self.run_command(f"import propose {source}/manifest.csv --plan plan {dealers} APPROVAL")
        self.run_command("import open --plan plan")
        link = self.run_command("import operator-link")["operator_link"]
        for index in SOURCE_INDEXES:
            rows = [f"{key.public_key},{index},{key.compute_share(index).hex()}" for key in keys]
            (source / f"{index}.csv").write_text("\n".join(["public_key,index,share", *rows]))
            self.run_command(
                f"import deal {source}/{index}.csv --format shamir --dealer-key dealer-{index}.key "
                f"--plan plan --operator-link {link} --output import-{index}"
            )
        report = self.run_command("import run --plan plan import-2 import-4 import-5")
        assert (report["imported_count"], report["signed_count"]) == (len(keys), len(keys))

    def back_up_keys(self) -> None:
        custodians = self.generate_keys("backup", "custodian", (1, 2, 3, 4, 5))
        self.run_command(f"backup enable {custodians} --waiting-period 1ms APPROVAL")
        assert self.run_command("backup export --archive archive")["exported_count"] == KEY_COUNT
        for n in range(1, 6):
            self.run_command(f"backup verify --archive archive --recovery-key custodian-{n}.key")
        assert self.run_command("backup status --archive archive")["unverified_count"] == 0

    def replace_disks(self, node_ids: list[int]) -> None:
        for node_id in node_ids:
            self.cluster.run_command("destroy-node", node_id)
        # Each replacement ends only once all have started, and reports unrecoverable keys with 4.
        command = [BINARY, "local", "--directory", self.cluster.directory, "replace-node"]
        processes = [subprocess.Popen([*command, str(node_id)]) for node_id in node_ids]
        assert [process.wait(TIMEOUT_S) for process in processes] == [4] * len(node_ids)

    def restore_keys(self, plan: str, custodians: tuple[int, ...], freezes: bool) -> dict[str, Any]:
        if freezes:
            self.run_command(
                f"freeze cluster --operator-key {self.cluster.directory}/operator-1.key"
            )
        enabling = "unfreeze --all" if freezes else f"backup restore enable --plan {plan}"
        files = f"--archive archive --plan {plan}"
        old_cluster = json.loads((self.cluster.directory.parent / "first/cluster.json").read_text())
        origin = f"--from-cluster {old_cluster['cluster_id']}"
        self.run_command(f"backup restore propose {files} {origin} APPROVAL")
        self.run_command(f"backup restore open {files}")
        link = self.run_command("import operator-link")["operator_link"]
        for number in custodians:
            self.run_command(
                f"backup restore deal {files} --recovery-key custodian-{number}.key "
                f"--operator-link {link} --output {plan}-{number}"
            )
        dealings = " ".join(f"{plan}-{number}" for number in custodians)
        report = self.run_command(f"backup restore run --plan {plan} {dealings}")
        assert (report["disabled_count"], report["signed_count"]) == (report["key_count"], 0)
        self.run_command(f"{enabling} APPROVAL")
        return self.run_command(f"backup restore run --plan {plan}")

    def assert_key_spends(self, chain: Web3, key: SourceKey) -> dict[str, Any]:
        """Spend from the address of `key`, the first one, and return the cluster's description."""
        public_key = PublicKey.from_compressed_bytes(bytes.fromhex(key.public_key))
        sender, shown = public_key.to_checksum_address(), self.run_command("key show wallets/key-0")
        recipient = fund_account(chain, sender)
        options = "--value=1234", "--json", "--rpc-url", chain.provider.endpoint_uri
        with self.cluster.start_gateway() as gateway:
            receipt = json.loads(gateway.run_cast("alias/key-0", "send", recipient, *options))
        assert receipt["from"] == sender.lower()
        assert chain.eth.get_balance(recipient) == 1234
        return shown


@contextlib.contextmanager
def start_cluster(directory: Path) -> Iterator[Operator]:
    cluster = Cluster(directory)
    try:
        cluster.run_command("up", "--nodes", NODE_COUNT)
        yield Operator(cluster)
    finally:
        cluster.run_command("down")


def count_secrets(directory: Path, scalars: set[bytes]) -> int:
    """Count the `scalars` in the files below `directory`: raw or hex, in either byte order."""
    patterns = scalars | {scalar[::-1] for scalar in scalars}
    is_prefix = numpy.zeros(2**28, dtype=bool)
    is_prefix[[int.from_bytes(pattern[:4], "little") >> 4 for pattern in patterns]] = True
    found = set()
    for path in filter(Path.is_file, directory.rglob("*")):
        content = path.read_bytes()
        if path.suffix == ".zst":
            content = zstandard.ZstdDecompressor().stream_reader(content).read()
        digits = b"".join(re.findall(rb"[0-9a-fA-F]{64,}", content)).decode()
        padded = [text + "0" * (len(text) % 2) for text in (digits, digits[1:])]
        for data in [content, *map(bytes.fromhex, padded)]:
            words = numpy.ndarray(max(len(data) - 31, 0), "<u4", data, strides=(1,))
            offsets = numpy.flatnonzero(is_prefix[words >> 4]).tolist()
            found |= {data[offset : offset + 32] for offset in offsets} & patterns
    return len(found)


def test_keys_survive_an_import_and_two_restores(tmp_path_factory: Any, chain: Web3) -> None:
    source, directory = tmp_path_factory.mktemp("source"), tmp_path_factory.mktemp("transfer")
    keys = [SourceKey.generate_key(SCHEMES[number % 10]) for number in range(KEY_COUNT)]
    with start_cluster(directory / "first") as operator:
        operator.import_keys(keys, source)
        imported = operator.assert_key_spends(chain, keys[0])
        operator.back_up_keys()
        operator.replace_disks(imported["holders"][:3])
        report = operator.restore_keys("lost-keys", (1, 3, 5), freezes=KEY_COUNT > 1000)
        print(f"{report['key_count']} keys were lost")
        assert 0 < report["signed_count"] == report["key_count"] < KEY_COUNT
        assert operator.assert_key_spends(chain, keys[0])["key_id"] == imported["key_id"]
        assert operator.run_command("import run --plan plan")["signed_count"] == KEY_COUNT
    with start_cluster(directory / "second") as operator:
        report = operator.restore_keys("all-keys", (2, 3, 4), freezes=True)
        assert report["signed_count"] == KEY_COUNT
        operator.assert_key_spends(chain, keys[0])
        listed = operator.run_lines("key list")
        names = {key["public_key"]: key["descriptor"]["attributes"]["name"] for key in listed}
        assert names == {key.public_key: f"key-{number}" for number, key in enumerate(keys)}

    scalars = {key.compute_share(index) for key in keys for index in range(6)}
    by_public_key = {key.public_key: key for key in keys}
    key_paths = [directory / f"custodian-{number}.key" for number in (5, 1, 2)]
    reconstructed = reconstruct_keys(directory / "archive", key_paths)
    for public_key, scalar, shares in itertools.islice(reconstructed, MAX_RECONSTRUCTED_COUNT):
        key = by_public_key.pop(public_key)
        assert key.coefficients[0] in (scalar, get_order(key.scheme) - scalar)
        scalars |= {encode_scalar(key.scheme, value) for value in [scalar, *shares]}
    assert len(by_public_key) == max(KEY_COUNT - MAX_RECONSTRUCTED_COUNT, 0)
    assert count_secrets(source, scalars) == len(SOURCE_INDEXES) * KEY_COUNT
    assert count_secrets(directory, scalars) == 0
