"""Checks of the files that a local cluster left, with all sealing keys."""

import gzip
import sys
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path

import zstandard
from coincurve import PublicKey
from encoding import compute_record_digest
from history import Finding, History, Json
from nacl.bindings import crypto_scalarmult_ed25519_base_noclamp
from node_checks import list_final_keys
from store_reader import EntryDecoder, read_records

SECP256K1_ORDER = 0xFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFEBAAEDCE6AF48A03BBFD25E8CD0364141
ED25519_ORDER = 2**252 + 27742317777372353535851937790883648493
ED25519_SCHEME = 0
WORD_SIZE = 8


def list_stores(history: History, name: str = "data") -> Iterator[tuple[int, Path, list[bytes]]]:
    """Yield the node ID, the path and the unsealed values per incarnation, oldest first."""
    for path in sorted(history.directory.glob(f"node-*-*/{name}/shares")):
        directory = path.parents[1]
        values = [value for _, value in read_records(path, directory / "sealing.key") if value]
        yield int(directory.name.split("-")[1]), path, values


def decode_versions(values: list[bytes]) -> list[Json]:
    return [version for value in values for version in EntryDecoder(value).read_versions()]


def group_shares(stores: Iterable[tuple[int, Path, list[bytes]]]) -> list[list[Json]]:
    """Return the shares in `stores`, each with its `node_id`, grouped by version."""
    groups = defaultdict(list)
    for node_id, _, values in stores:
        for version in decode_versions(values):
            if version["share"]:
                groups[compute_record_digest(version)].append({**version, "node_id": node_id})
    return list(groups.values())


def interpolate_shares(shares: list[Json]) -> tuple[list[bytes], bool]:
    """Return the coefficients through 3 indexes, if there are 3, and whether all shares agree."""
    is_ed25519 = shares[0]["scheme"] == ED25519_SCHEME
    order, direction = (ED25519_ORDER, -1) if is_ed25519 else (SECP256K1_ORDER, 1)
    points = [(share["index"], int.from_bytes(share["share"][::direction])) for share in shares]
    if len(dict(points)) < 3:
        return [], True
    (x0, y0), (x1, y1), (x2, y2), *_ = dict(points).items()
    slope = (y1 - y0) * pow(x1 - x0, -1, order)
    quadratic = ((y2 - y1) * pow(x2 - x1, -1, order) - slope) * pow(x2 - x0, -1, order) % order
    linear = (slope - quadratic * (x0 + x1)) % order
    constant = (y0 - linear * x0 - quadratic * x0**2) % order
    is_consistent = all((constant + linear * x + quadratic * x**2) % order == y for x, y in points)
    return [c.to_bytes(32)[::direction] for c in (constant, linear, quadratic)], is_consistent


def check_stored_shares(history: History) -> Iterator[Finding]:
    """P2, P5: each stored share is on its index's holder, and on the committed polynomial."""
    for shares in group_shares(list_stores(history)):
        coefficients, is_valid = interpolate_shares(shares)
        if shares[0]["scheme"] == ED25519_SCHEME:
            points = [crypto_scalarmult_ed25519_base_noclamp(c) + b"\0" for c in coefficients]
        else:
            points = [PublicKey.from_secret(c).format() for c in coefficients]
        is_valid &= [point.hex() for point in points] == shares[0]["commitments"]
        for share in shares if coefficients else []:
            is_holder = share["holders"][share["index"] - 1] == share["node_id"]
            yield Finding(is_valid and is_holder, (share["node_id"], share["key_id"]))


def check_erasure(history: History) -> Iterator[Finding]:
    """V5: no current store has a share of a destroyed key, or one below a settled version."""
    [idle] = history.get_events("idle")
    destroyed = {event["key_id"] for event in history.get_events("destruction")}
    # V1: a former holder keeps its share unless all 5 new holders have theirs.
    lost = {key_id: holders for key_id, _, holders in list_final_keys(history, is_lost=True)}
    stores = {node_id: values for node_id, _, values in list_stores(history)}
    versions = [
        (node_id, version, (version["layout"]["number"], version["version"]))
        for node_id in idle["node_ids"]
        for version in decode_versions(stores.get(node_id, []))
    ]
    settled = dict(
        sorted((v["key_id"], rank) for _, v, rank in versions if v["stage"] == "settled")
    )
    for node_id, version, rank in versions:
        if version["share"] and node_id in lost.get(version["key_id"], [node_id]):
            key_id = version["key_id"]
            is_current = rank >= settled.get(key_id, rank) and key_id not in destroyed
            yield Finding(is_current, (node_id, key_id, rank))


def read_content(path: Path) -> bytes:
    """Return the bytes of a file, decompressed if it is a history or a closed audit file."""
    data = path.read_bytes()
    if path.suffix == ".zst":
        return zstandard.ZstdDecompressor().decompressobj().decompress(data)
    return gzip.decompress(data) if path.suffix == ".gz" else data


def check_secrecy(history: History) -> Iterator[Finding]:
    """P3: no file has a private key or a share, even an erased one, except its holder's store."""
    stores = [*list_stores(history), *list_stores(history, "archive")]
    owners: dict[bytes, int | None] = {}
    for shares in group_shares(stores):
        secrets = [(share["share"], share["holders"][share["index"] - 1]) for share in shares]
        secrets += [(private_key, None) for private_key in interpolate_shares(shares)[0][:1]]
        for secret, owner in secrets:
            for raw in (secret, secret[::-1]):
                owners[raw] = owners[raw.hex().encode()] = owner
    # Wherever a secret starts, one of its first 8 windows is an aligned word of the data.
    secrets_by_word: dict[int, list[tuple[bytes, int]]] = {}
    for secret in owners:
        for offset in range(WORD_SIZE):
            word = int.from_bytes(secret[offset : offset + WORD_SIZE], sys.byteorder)
            secrets_by_word.setdefault(word, []).append((secret, offset))

    def find_secrets(data: bytes) -> set[bytes]:
        words = memoryview(data + bytes(-len(data) % WORD_SIZE)).cast("Q")
        return {
            secret
            for index, word in enumerate(words)
            if word in secrets_by_word
            for secret, offset in secrets_by_word[word]
            if data.startswith(secret, max(index * WORD_SIZE - offset, 0))
        }

    for path in history.directory.rglob("*"):
        if path.is_file():
            yield Finding(not find_secrets(read_content(path)), path)
    for node_id, path, values in stores:
        found = find_secrets(b"".join(values))
        yield Finding(all(owners[secret] == node_id for secret in found), f"unsealed {path}")
