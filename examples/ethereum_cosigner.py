"""Co-sign a prepared batch if it only sends ether to allowed recipients, within a daily limit.

Standard input is a JSON object: `batch` is the prepared batch, and `transactions` has each item's
unsigned EIP-1559 transaction in hex. The output is the co-signature. The client is not trusted, so
this computes every hash itself, as docs/api.md specifies. It needs neither the SDK nor the cluster.
"""

import argparse
import contextlib
import hashlib
import json
import sqlite3
import sys
import time
import tomllib
from pathlib import Path
from typing import Any

import rlp
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from web3 import Web3

Json = dict[str, Any]

DAY_S = 24 * 3600
MAX_EXPIRY_S = 300


def require(condition: bool, problem: str) -> None:
    """Refuse the batch unless `condition` holds."""
    if not condition:
        raise ValueError(problem)


def parse_hex(fields: Json, name: str, length: int) -> bytes:
    """Decode the field `name`, which must have `length` bytes."""
    value = bytes.fromhex(fields[name])
    require(len(value) == length, f"{name} has {len(value)} bytes; expected {length}")
    return value


def hash_parts(label: str, *parts: bytes) -> bytes:
    """Return `H("keymend/1/" + label, parts)`."""
    return hashlib.sha256(f"keymend/1/{label}\0".encode() + b"".join(parts)).digest()


def encode_arguments(item: Json) -> bytes:
    """Encode an item with a digest and no tweak. The co-signature is invalid for any other."""
    indexes = item.get("derivation_path", "m").split("/")[1:]
    path = b"".join(int(index).to_bytes(4) for index in indexes)
    key_id, digest = parse_hex(item, "key_id", 40), parse_hex(item, "digest", 32)
    return key_id + len(path).to_bytes(4) + path + b"\0\1" + digest


def compute_root(items: list[Json]) -> bytes:
    """Return the Merkle root of `items`."""
    level = [
        hash_parts("sign", parse_hex(item, "request_id", 16), encode_arguments(item))
        for item in items
    ]
    while len(level) > 1:
        pairs = (sorted(level[start : start + 2]) for start in range(0, len(level), 2))
        level = [hash_parts("batch", *pair) if len(pair) == 2 else pair[0] for pair in pairs]
    return level[0]


def check_transfer(rules: Json, item: Json, transaction: bytes) -> int:
    """Return the most wei, fees included, that `transaction` can spend."""
    is_preimage = Web3.keccak(transaction) == parse_hex(item, "digest", 32)
    require(is_preimage, "digest is not the hash of its transaction")
    require(transaction[:1] == b"\2", "the transaction does not have type 2 (EIP-1559)")
    chain_id, _, _, max_fee, gas, recipient, value, data, _ = rlp.decode(transaction[1:])
    chain_id = int.from_bytes(chain_id)
    require(chain_id == rules["chain_id"], f"chain_id {chain_id} is not {rules['chain_id']}")
    require(data == b"", "the transaction has call data, which could move tokens")
    address = "0x" + recipient.hex()
    require(address in map(str.lower, rules["recipients"]), f"recipient {address} is not allowed")
    return int.from_bytes(value) + int.from_bytes(gas) * int.from_bytes(max_fee)


def record_costs(ledger_path: Path, limit_wei: int, costs: dict[bytes, int]) -> None:
    """Add `costs` to the ledger, unless the last 24 hours would exceed `limit_wei`.

    A transaction executes once per sender, so a repeated one counts once, from its last approval.
    """
    now = time.time()
    with contextlib.closing(sqlite3.connect(ledger_path)) as ledger, ledger:
        ledger.execute("CREATE TABLE IF NOT EXISTS costs (arguments PRIMARY KEY, time, wei TEXT)")
        # The insertion takes the write lock, so concurrent processes cannot exceed the limit.
        rows = [(arguments, now, str(wei)) for arguments, wei in costs.items()]
        ledger.executemany("INSERT OR REPLACE INTO costs VALUES (?, ?, ?)", rows)
        recent = ledger.execute("SELECT wei FROM costs WHERE time > ?", [now - DAY_S])
        total_wei = sum(int(wei) for (wei,) in recent)
        require(total_wei <= limit_wei, f"{total_wei} wei exceed the daily limit of {limit_wei}")


def cosign_batch(directory: Path, batch: Json, transactions: list[str]) -> str:
    """Check `batch` against the rules in `directory`, and return `COSIGNER.SIGNATURE`."""
    rules = tomllib.loads((directory / "rules.toml").read_text(encoding="utf-8-sig"))
    seed = (directory / "cosigner.key").read_text().split()[-1]
    key = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(seed))
    message = b"".join(
        [
            b"keymend/1/cosignature\0",
            parse_hex(batch, "cluster_id", 16),
            parse_hex(batch, "client", 32),
            batch["expires_at_ms"].to_bytes(8),
            compute_root(batch["items"]),
        ]
    )
    # A client could otherwise collect the approvals of several days, and use them together.
    remaining_s = batch["expires_at_ms"] / 1000 - time.time()
    require(remaining_s <= MAX_EXPIRY_S, f"expires_at_ms is more than {MAX_EXPIRY_S} s ahead")
    require(len(transactions) == len(batch["items"]), "expected one transaction for each item")
    costs = {
        encode_arguments(item): check_transfer(rules, item, bytes.fromhex(text.removeprefix("0x")))
        for item, text in zip(batch["items"], transactions, strict=True)
    }
    limit_wei = Web3.to_wei(rules["daily_limit_ether"], "ether")
    record_costs(directory / "ledger.sqlite", limit_wei, costs)
    return f"{key.public_key().public_bytes_raw().hex()}.{key.sign(message).hex()}"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="contains rules.toml and cosigner.key")
    directory = parser.parse_args().directory
    try:
        request = json.load(sys.stdin)
        print(cosign_batch(directory, request["batch"], request["transactions"]))
    except (ValueError, LookupError, rlp.DecodingError) as error:
        sys.exit(f"refused: {error}")
