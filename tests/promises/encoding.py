"""The byte encodings of docs/reference/api.md."""

import hashlib

from history import Json

SCHEME_TAGS = {"ed25519": b"\1", "bip340": b"\2", "ecdsa-secp256k1": b"\3"}
SHARE_SALT = "5a" * 16


def hash_with_label(label: str, data: bytes) -> bytes:
    return hashlib.sha256(f"keymend/1/{label}\0".encode() + data).digest()


def encode_sized(data: bytes) -> bytes:
    return len(data).to_bytes(4) + data


def encode_namespace(namespace: str) -> bytes:
    return namespace.encode().ljust(32, b"\0")


def decode_field(item: Json, name: str) -> bytes:
    """Decode the hex field `name`; an absent field is empty."""
    return bytes.fromhex(item.get(name, ""))


def parse_derivation_path(item: Json) -> list[int]:
    return [int(index) for index in item.get("derivation_path", "m").split("/")[1:]]


def hash_item(operation: str, item: Json) -> bytes:
    request_id, key_id = decode_field(item, "request_id"), decode_field(item, "key_id")
    page = int(item.get("limit", 0)).to_bytes(4) + decode_field(item, "cursor")
    namespace = encode_namespace(item.get("namespace", ""))
    if operation == "create":
        return hash_with_label("create-key", request_id + namespace + SCHEME_TAGS[item["scheme"]])
    if operation == "list":
        return hash_with_label("list-keys", request_id + namespace + page)
    if operation == "inspect":
        arguments = b"\0" + encode_sized(b"") + encode_sized(decode_field(item, "salt"))
        return hash_with_label("inspect-keys", request_id + arguments + page)
    if operation != "sign":
        return hash_with_label(f"{operation}-key", request_id + key_id)
    path = encode_sized(b"".join(index.to_bytes(4) for index in parse_derivation_path(item)))
    tweak = bytes([("tweak" in item) + ("merkle_root" in item)]) + decode_field(item, "merkle_root")
    payload = decode_field(item, "digest") + decode_field(item, "message")
    return hash_with_label(
        "sign", request_id + key_id + path + tweak + bytes(["digest" in item]) + payload
    )


def compute_root(hashes: list[bytes]) -> bytes:
    while len(hashes) > 1:
        pairs = [sorted(hashes[index : index + 2]) for index in range(0, len(hashes), 2)]
        hashes = [
            hash_with_label("batch", b"".join(pair)) if len(pair) == 2 else pair[0]
            for pair in pairs
        ]
    return hashes[0]


def compute_key_id(cluster_id: str, seed: bytes, descriptor: Json) -> str:
    layout = descriptor["creation_layout"]
    fields = [
        bytes.fromhex(cluster_id),
        encode_namespace(descriptor["namespace"]),
        SCHEME_TAGS[descriptor["scheme"]],
        seed,
        layout["number"].to_bytes(4) + decode_field(layout, "digest"),
        decode_field(descriptor, "group_public_key").ljust(33, b"\0"),
        decode_field(descriptor, "chain_code"),
    ]
    return (seed + hash_with_label("key-id", b"".join(fields))[:24]).hex()


def compute_record_digest(key: Json) -> str:
    fields = [
        decode_field(key, "key_id"),
        key["layout"]["number"].to_bytes(4) + decode_field(key["layout"], "digest"),
        key["version"].to_bytes(8),
        decode_field(key, "origin"),
        *(holder.to_bytes(4) for holder in key["holders"]),
        *(bytes.fromhex(point).ljust(33, b"\0") for point in key["commitments"]),
    ]
    return hash_with_label("record", b"".join(fields)).hex()


def summarize_version(
    layout: Json, number: int, digest: str, stage: str, share_hash: str = ""
) -> Json:
    """Truncate the hashes to 64 bits. The `id` lists compare in the order of the versions."""
    version_id = [layout["number"], layout["digest"][:16], number, digest[:16]]
    return {"id": version_id, "stage": stage, "share_hash": share_hash[:16]}
