"""Records the calls of the Python SDK, which is a binding of the Rust SDK."""

import random
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from history import HistoryWriter, Json
from recorder import read_client_key
from workload import Step, create_sign_item

from keymend import Client, Key, KeymendError, RefusedError, Signature, SignRequest, Taproot

# The `node_id` of a request for which the SDK chose the nodes. It is never faulty.
SDK_NODE_ID = 0
NAMED_NAMESPACE = "named"


def describe_key(key: Key) -> Json:
    descriptor = {
        "scheme": key.scheme,
        "group_public_key": key.group_public_key.hex(),
        "chain_code": key.chain_code.hex(),
    }
    return {"key_id": key.key_id, "descriptor": descriptor}


def encode_error(error: KeymendError) -> Json:
    """Return an error of the HTTP API. A timeout or an unreachable node is `unavailable`."""
    is_transient = type(error).__name__ in ("RequestTimeoutError", "UnreachableError")
    code = "unavailable" if is_transient else type(error).__name__
    code = error.code if isinstance(error, RefusedError) else code
    return {"error": {"code": code, "retryable": error.retryable, "message": str(error)}}


def encode_outcome(key: Json, outcome: Signature | KeymendError) -> Json:
    """Return `outcome` in the form of the HTTP API, with the descriptor from the key's creation."""
    if isinstance(outcome, KeymendError):
        return encode_error(outcome)
    signature = outcome.signature.hex()
    result = {name: key[name] for name in ("key_id", "descriptor")}
    result |= {"signature": signature, "public_key": outcome.public_key.hex()}
    if outcome.recovery_id is not None:
        result |= {"recovery_id": outcome.recovery_id, "der": outcome.encode_der().hex()}
        result |= {"r": signature[:64], "s": signature[64:]}
    return {"result": result}


def decode_item(item: Json) -> SignRequest:
    fields = {n: bytes.fromhex(item[n]) for n in ("message", "digest", "merkle_root") if n in item}
    return SignRequest(
        item["key_id"],
        message=fields.get("message"),
        digest=fields.get("digest"),
        derivation_path=item.get("derivation_path", "m"),
        tweak=Taproot(fields.get("merkle_root")) if "tweak" in item else None,
        request_id=item["request_id"],
    )


class SdkWorkload:
    """One SDK instance with the key `client.key` of `directory`, for use by any thread."""

    def __init__(self, directory: Path, history: HistoryWriter, seed: int) -> None:
        # The SDK updates its cluster file, which must not be that of the operators.
        cluster_path = directory / "sdk-cluster.json"
        cluster_path.write_bytes((directory / "cluster.json").read_bytes())
        self.client = Client.from_files(cluster_path, directory / "client.key")
        private_key = Ed25519PrivateKey.from_private_bytes(read_client_key(directory))
        self._public_key = private_key.public_key().public_bytes_raw().hex()
        self._history, self._generator = history, random.Random(f"{seed}/sdk")

    def build_signing_steps(self, keys: list[Json]) -> list[Step]:
        """Return 4 clients with single requests and one with batches, on uneven keys."""

        def sign_with_random_keys(generator: random.Random, item_count: int) -> None:
            indexes = [int(len(keys) ** generator.random()) - 1 for _ in range(item_count)]
            self.sign_with_keys([keys[index] for index in indexes], generator)

        return [
            (
                partial(sign_with_random_keys, random.Random(self._generator.random()), count),
                delay_s,
            )
            for count, delay_s in [(1, 0.04)] * 4 + [(12, 0.5)]
        ]

    def build_naming_steps(self) -> list[Step]:
        """Return 2 clients that race for each name, and one that lists the named keys."""
        return [(self._request_name, 0.3), (self._request_name, 0.3), (self._list_names, 2.0)]

    def sign_with_keys(self, keys: list[Json], generator: random.Random) -> int:
        """Record one call, and return the number of its signatures."""
        items = [create_sign_item(generator, key) for key in keys]
        for key, item in zip(keys, items, strict=True):
            item["request_id"] = generator.randbytes(16).hex()
            if key["descriptor"]["scheme"] == "ed25519" and generator.random() < 0.5:
                item["derivation_path"] = f"m/{generator.choice([0, 2**31 - 1])}/7"
        requests, start = list(map(decode_item, items)), time.time()
        outcomes: list[Signature | KeymendError]
        if len(requests) > 1:
            outcomes = self.client.sign_batch(requests)
        else:
            try:
                outcomes = [self.client.sign(**vars(requests[0]))]
            except KeymendError as error:
                outcomes = [error]
        self._history.write_event(
            "sign",
            start=start,
            node_id=SDK_NODE_ID,
            client=self._public_key,
            items=items,
            outcomes=list(map(encode_outcome, keys, outcomes)),
        )
        return sum(isinstance(outcome, Signature) for outcome in outcomes)

    def _record_keys(self, kind: str, fetch_keys: Callable[[], list[Key]], **fields: str) -> None:
        start = time.time()
        outcome: Json
        try:
            outcome = {"keys": [[key.name, key.key_id, key.status] for key in fetch_keys()]}
        except KeymendError as error:
            outcome = encode_error(error)
        self._history.write_event(kind, start=start, **fields, **outcome)

    def _request_name(self) -> None:
        name = f"customer-{int(time.time()) % 10**6}"
        fetch_key = partial(self.client.get_or_create_key, NAMED_NAMESPACE, name, "ed25519")
        self._record_keys("name", lambda: [fetch_key()], name=name)

    def _list_names(self) -> None:
        self._record_keys("name_list", lambda: list(self.client.list_keys(NAMED_NAMESPACE)))
