"""Derives public keys and verifies signatures with libsecp256k1 and OpenSSL."""

import hashlib
import hmac

from coincurve import PublicKey, PublicKeyXOnly
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from cryptography.hazmat.primitives.asymmetric.utils import decode_dss_signature
from encoding import decode_field, parse_derivation_path
from history import Json
from nacl.bindings import crypto_core_ed25519_add, crypto_scalarmult_ed25519_base_noclamp


def derive_ed25519_child(point: bytes, chain_code: bytes, index: int) -> tuple[bytes, bytes]:
    """Return the BIP32-Ed25519 child and its chain code, as docs/internals/cryptography.md says."""
    data = point + index.to_bytes(4, "little")
    scalar = 8 * int.from_bytes(hmac.digest(chain_code, b"\2" + data, "sha512")[:28], "little")
    offset = crypto_scalarmult_ed25519_base_noclamp(scalar.to_bytes(32, "little"))
    child_chain_code = hmac.digest(chain_code, b"\3" + data, "sha512")[32:]
    return crypto_core_ed25519_add(point, offset), child_chain_code


def derive_public_key(descriptor: Json, item: Json) -> bytes:
    """Apply the request's BIP-32 path and BIP-341 tweak to the group public key."""
    point = decode_field(descriptor, "group_public_key")
    chain_code = decode_field(descriptor, "chain_code")
    for index in parse_derivation_path(item):
        if descriptor["scheme"] == "ed25519":
            point, chain_code = derive_ed25519_child(point, chain_code, index)
            continue
        digest = hmac.digest(chain_code, point + index.to_bytes(4), "sha512")
        point, chain_code = PublicKey(point).add(digest[:32]).format(), digest[32:]
    if "tweak" in item:
        tag = hashlib.sha256(b"TapTweak").digest()
        tweak = hashlib.sha256(2 * tag + point[1:] + decode_field(item, "merkle_root")).digest()
        point = PublicKey(b"\2" + point[1:]).add(tweak).format()
    return point[1:] if descriptor["scheme"] == "bip340" else point


def verify_ed25519(public_key: bytes, signature: bytes, message: bytes) -> bool:
    try:
        Ed25519PublicKey.from_public_bytes(public_key).verify(signature, message)
    except (InvalidSignature, ValueError):
        return False
    return True


def verify_signature(item: Json, result: Json) -> bool:
    """Verify every field of a signing `result` against the request's `item`."""
    scheme, signature = result["descriptor"]["scheme"], decode_field(result, "signature")
    payload = decode_field(item, "digest") + decode_field(item, "message")
    public_key = derive_public_key(result["descriptor"], item)
    if result["public_key"] != public_key.hex():
        return False
    try:
        if scheme == "ed25519":
            return verify_ed25519(public_key, signature, payload)
        if scheme == "bip340":
            return PublicKeyXOnly(public_key).verify(signature, payload)
        recoverable = signature + bytes([result["recovery_id"]])
        recovered_key = PublicKey.from_signature_and_message(recoverable, payload, hasher=None)
        # libsecp256k1 refuses a high `s`.
        return (
            recovered_key.format() == public_key
            and recovered_key.verify(decode_field(result, "der"), payload, hasher=None)
            and decode_dss_signature(decode_field(result, "der"))
            == (int.from_bytes(signature[:32]), int.from_bytes(signature[32:]))
            and result["r"] + result["s"] == result["signature"]
        )
    except ValueError:
        return False
