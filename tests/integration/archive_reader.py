"""Reconstructs the keys of a backup archive, from backup-format.md and no code of keymend."""

import hashlib
import hmac
import io
import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import zstandard
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305

ED25519_ORDER = 2**252 + 27742317777372353535851937790883648493
SECP256K1_ORDER = 2**256 - 432420386565659656852420866394968145599
KEM_SUITE = b"KEM\x00\x20"
HPKE_SUITE = b"HPKE\x00\x20\x00\x01\x00\x03"
COMMITMENTS_LENGTH = 99
CIPHERTEXT_LENGTH = 80


def get_order(scheme: str) -> int:
    return ED25519_ORDER if scheme == "ed25519" else SECP256K1_ORDER


def hash_parts(label: str, *parts: bytes) -> bytes:
    return hashlib.sha256(label.encode() + b"\0" + b"".join(parts)).digest()


def extract_key(suite: bytes, salt: bytes, label: bytes, material: bytes) -> bytes:
    return hmac.digest(salt, b"HPKE-v1" + suite + label + material, "sha256")


def expand_key(suite: bytes, key: bytes, label: bytes, info: bytes, length: int) -> bytes:
    message = length.to_bytes(2, "big") + b"HPKE-v1" + suite + label + info + b"\x01"
    return hmac.digest(key, message, "sha256")[:length]


def read_recovery_key(path: Path) -> X25519PrivateKey:
    seed = bytes.fromhex(path.read_text().splitlines()[-1])
    key = extract_key(KEM_SUITE, b"", b"dkp_prk", hash_parts("keymend/4/recovery-seed", seed))
    return X25519PrivateKey.from_private_bytes(expand_key(KEM_SUITE, key, b"sk", b"", 32))


def open_ciphertext(key: X25519PrivateKey, ciphertext: bytes, associated_data: bytes) -> bytes:
    """Implement OpenBase of RFC 9180."""
    encapsulation, body = ciphertext[:32], ciphertext[32:]
    shared_point = key.exchange(X25519PublicKey.from_public_bytes(encapsulation))
    kem_key = extract_key(KEM_SUITE, b"", b"eae_prk", shared_point)
    kem_context = encapsulation + key.public_key().public_bytes_raw()
    shared_secret = expand_key(KEM_SUITE, kem_key, b"shared_secret", kem_context, 32)
    context = b"\0" + extract_key(HPKE_SUITE, b"", b"psk_id_hash", b"")
    context += extract_key(HPKE_SUITE, b"", b"info_hash", b"keymend/4/sub-share")
    secret = extract_key(HPKE_SUITE, shared_secret, b"secret", b"")
    cipher = ChaCha20Poly1305(expand_key(HPKE_SUITE, secret, b"key", context, 32))
    nonce = expand_key(HPKE_SUITE, secret, b"base_nonce", context, 12)
    return cipher.decrypt(nonce, body, associated_data)


def list_archived_keys(archive: Path) -> Iterator[dict[str, Any]]:
    for path in (archive / "keys").glob("*.jsonl.zst"):
        content = path.read_bytes()
        assert path.name.startswith(hashlib.sha256(content).hexdigest())
        reader = zstandard.ZstdDecompressor().stream_reader(content)
        yield from map(json.loads, io.TextIOWrapper(reader))


def interpolate_at_zero(points: dict[int, int], order: int) -> int:
    total = 0
    for index, value in points.items():
        term = value
        for other in points.keys() - {index}:
            term = term * other * pow(other - index, -1, order)
        total += term
    return total % order


def compute_custodian_share(
    line: dict[str, Any], set_id: bytes, custodian: int, key: X25519PrivateKey
) -> int:
    """Return the share of `custodian`, from the dealings of the holders 1, 2 and 4."""
    scheme, sub_shares = line["key"]["descriptor"]["scheme"], {}
    record_digest = bytes.fromhex(line["key"]["record_digest"])
    for holder in (1, 2, 4):
        dealing = bytes.fromhex(line["dealings"][holder - 1]["dealing"])
        context = hash_parts("keymend/4/backup-context", record_digest, set_id, bytes([holder]))
        start = COMMITMENTS_LENGTH + (custodian - 1) * CIPHERTEXT_LENGTH
        associated_data = context + bytes([custodian]) + dealing[:COMMITMENTS_LENGTH]
        scalar = open_ciphertext(key, dealing[start : start + CIPHERTEXT_LENGTH], associated_data)
        sub_shares[holder] = int.from_bytes(scalar, "little" if scheme == "ed25519" else "big")
    return interpolate_at_zero(sub_shares, get_order(scheme))


def reconstruct_keys(archive: Path, key_paths: list[Path]) -> Iterator[tuple[str, int, list[int]]]:
    """Yield each public key with its private scalar and the shares of the 3 custodians."""
    header = json.loads((archive / "archive.json").read_text())
    members = [custodian["encryption_key"] for custodian in header["recovery_set"]["custodians"]]
    set_id = bytes.fromhex(header["recovery_set_id"])
    keys = {
        members.index(key.public_key().public_bytes_raw().hex()) + 1: key
        for key in map(read_recovery_key, key_paths)
    }
    for line in list_archived_keys(archive):
        shares = {
            index: compute_custodian_share(line, set_id, index, keys[index]) for index in keys
        }
        order = get_order(line["key"]["descriptor"]["scheme"])
        yield line["key"]["public_key"], interpolate_at_zero(shares, order), [*shares.values()]
