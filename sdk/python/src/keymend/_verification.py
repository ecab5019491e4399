"""The checks that make a response trustworthy whichever node sent it (P1, P8, V2)."""

from typing import get_args

import coincurve

from keymend._encoding import (
    KEY_ID_BYTES,
    SEED_BYTES,
    Json,
    encode_namespace,
    encode_u32s,
    hash_parts,
    is_valid_ed25519,
    label_parts,
    parse_hex,
    require,
)
from keymend.cluster import ClusterState
from keymend.errors import InvalidInputError
from keymend.keys import Key, KeyDescriptor, KeyStatus, Scheme, Signature, SignRequest
from keymend.placement import LayoutId

_SCHEME_CODES = {"ed25519": b"\1", "bip340": b"\2", "ecdsa-secp256k1": b"\3"}


def encode_scheme(scheme: str) -> bytes:
    """Return the byte that represents `scheme` in hashes."""
    if scheme not in _SCHEME_CODES:
        raise InvalidInputError(f"scheme: expected one of {list(_SCHEME_CODES)}, got {scheme!r}")
    return _SCHEME_CODES[scheme]


def verify_descriptor(cluster_id: bytes, key_id: bytes, body: Json) -> KeyDescriptor:
    """P8: return the descriptor `body` if `key_id` proves it."""
    scheme = body["scheme"]
    point = _parse_point(scheme, body["group_public_key"])
    chain_code = parse_hex("chain_code", body["chain_code"], 32)
    fingerprint = hash_parts(
        "key-id",
        cluster_id,
        encode_namespace(body["namespace"]),
        encode_scheme(scheme),
        key_id[:SEED_BYTES],
        LayoutId.from_json(body["creation_layout"]).encode(),
        point.ljust(33, b"\0"),
        chain_code,
    )
    require(key_id[SEED_BYTES:] == fingerprint[:24], "the descriptor does not hash to key_id")
    return KeyDescriptor(key_id.hex(), body["namespace"].lower(), scheme, point, chain_code)


def verify_signature(
    descriptor: KeyDescriptor, request: SignRequest, payload: bytes, body: Json
) -> Signature:
    """P1: return the signature in `body` if it verifies under the requested key."""
    public_key = descriptor.derive_public_key(request.derivation_path, request.tweak)
    signature = parse_hex("signature", body["signature"], 64)
    if descriptor.scheme == "ecdsa-secp256k1":
        recovery_id = (0, 1).index(body["recovery_id"])
        recovered = coincurve.PublicKey.from_signature_and_message(
            signature + bytes([recovery_id]), payload, hasher=None
        )
        require(recovered.format() == public_key, "the signature recovers to another key")
        half_order = coincurve.utils.GROUP_ORDER_INT // 2
        require(int.from_bytes(signature[32:]) <= half_order, "the signature has a high s")
        return Signature(signature, public_key, recovery_id)
    if descriptor.scheme == "bip340":
        is_valid = coincurve.PublicKeyXOnly(public_key).verify(signature, payload)
    else:
        is_valid = is_valid_ed25519(public_key, payload, signature)
    require(is_valid, "the signature does not verify under the key that key_id proves")
    return Signature(signature, public_key, None)


def verify_key(state: ClusterState, body: Json, *, is_new: bool) -> Key:
    """Return the key in `body` if its 5 holders have signed its settle certificate."""
    key_id = parse_hex("key_id", body["key_id"], KEY_ID_BYTES)
    descriptor = verify_descriptor(state.cluster_id, key_id, body["descriptor"])
    layout_id = LayoutId.from_json(body["layout"])
    require(layout_id in state.layouts, f"layout {layout_id.number} is not in the cluster state")
    # L3
    holders = state.layouts[layout_id].select_holders(key_id[:SEED_BYTES])
    creation_layout = LayoutId.from_json(body["descriptor"]["creation_layout"])
    require(layout_id >= creation_layout, "the layout is older than the creation layout")
    commitments = [_parse_point(descriptor.scheme, point) for point in body["commitments"]]
    require(commitments[0] == descriptor.group_public_key, "the commitments are of another key")
    record_digest = hash_parts(
        "record",
        key_id,
        layout_id.encode(),
        body["version"].to_bytes(8),
        parse_hex("origin", body["origin"], SEED_BYTES),
        encode_u32s(holders),
        *(point.ljust(33, b"\0") for point in commitments),
    )
    certificate = body["certificate"]
    claim = parse_hex("claim", certificate["claim"]["settle"], 16)
    message = label_parts("settle", record_digest, claim)
    # V2: the stolen keys of fenced incarnations or retired nodes must not certify a new key.
    # A key whose holders do not change keeps its layout. See journal/creation-tokens.md.
    if is_new:
        newest_holders = state.active_layouts[0].select_holders(key_id[:SEED_BYTES])
        require(
            holders == newest_holders, "the key has not moved to its holders in the newest layout"
        )
    for node_id, endorsement in zip(holders, certificate["endorsements"], strict=True):
        signer = state.incarnations.get(parse_hex("incarnation", endorsement["incarnation"], 16))
        signature = parse_hex("signature", endorsement["signature"], 64)
        require(
            signer is not None
            and signer.node_id == node_id
            and (not is_new or signer == state.current_incarnations.get(node_id))
            and is_valid_ed25519(signer.public_key, message, signature),
            f"the certificate lacks a valid signature of node_id {node_id}",
        )
    status = parse_status(body)
    if status == "enabled":
        status = state.key_statuses.get(descriptor.key_id, status)
    return Key(**vars(descriptor), version=body["version"], holders=holders, status=status)


def has_conflicting_status(state: ClusterState, body: object) -> bool:
    """Return whether the key in `body` is `enabled`, unlike in `state`. Either may be outdated."""
    match body:
        case {"status": "enabled", "key_id": str(key_id)}:
            return state.key_statuses.get(key_id, "enabled") != "enabled"
    return False


def parse_status(body: Json) -> KeyStatus:
    """Return the status that the sender of `body` reports. No certificate covers it."""
    status: KeyStatus = body.get("status", "unknown")
    return status if status in get_args(KeyStatus) else "unknown"


def _parse_point(scheme: Scheme, text: str) -> bytes:
    return parse_hex("point", text, 32 if scheme == "ed25519" else 33)
