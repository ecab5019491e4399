"""Keys, signing requests and signatures."""

import hashlib
import hmac
import re
from dataclasses import KW_ONLY, dataclass
from typing import Literal

import base58
import coincurve
from cryptography.hazmat.primitives.asymmetric.utils import encode_dss_signature

from keymend.errors import InvalidInputError

Scheme = Literal["ed25519", "bip340", "ecdsa-secp256k1"]
KeyStatus = Literal[
    "enabled", "disabled", "pending_destruction", "destroyed", "unrecoverable", "unknown"
]

_MAX_PATH_LENGTH = 255
_XPUB_VERSION = bytes.fromhex("0488b21e")
_TPUB_VERSION = bytes.fromhex("043587cf")


@dataclass(frozen=True)
class Taproot:
    """The BIP-341 output key, which commits to `merkle_root` if the output has a script tree."""

    merkle_root: bytes | None = None

    def __post_init__(self) -> None:
        if self.merkle_root is not None and len(self.merkle_root) != 32:
            raise InvalidInputError(f"merkle_root has {len(self.merkle_root)} bytes; expected 32")


@dataclass(frozen=True)
class SignRequest:
    """What to sign. Set either `message` or `digest`.

    Attributes:
        key_id: The key, as 80 hex digits.
        message: The whole message, for `ed25519` and `bip340`.
        digest: A 32-byte hash that is not hashed again, for `ecdsa-secp256k1` and `bip340`.
        derivation_path: Non-hardened BIP-32 indexes, such as `m/0/1`.
        tweak: Applied after the derivation; only for `bip340`.
    """

    key_id: str
    _: KW_ONLY
    message: bytes | None = None
    digest: bytes | None = None
    derivation_path: str = "m"
    tweak: Taproot | None = None


@dataclass(frozen=True)
class Signature:
    """A verified signature.

    Attributes:
        signature: 64 bytes: `R || s` for Schnorr signatures, and `r || s` with low `s` for ECDSA.
        public_key: The key after derivation and tweak: 33 bytes for ECDSA, otherwise 32.
        recovery_id: For ECDSA, 0 or 1: Ethereum's `y_parity`.
    """

    signature: bytes
    public_key: bytes
    recovery_id: int | None

    def encode_der(self) -> bytes:
        """Return the strict DER encoding of an ECDSA signature, without a sighash byte."""
        if self.recovery_id is None:
            raise InvalidInputError("only an ECDSA signature has a DER encoding")
        r, s = int.from_bytes(self.signature[:32]), int.from_bytes(self.signature[32:])
        return encode_dss_signature(r, s)


@dataclass(frozen=True)
class KeyDescriptor:
    """The values of a key that never change. The SDK has checked that `key_id` proves them."""

    key_id: str
    namespace: str
    scheme: Scheme
    group_public_key: bytes
    chain_code: bytes

    def derive_public_key(self, derivation_path: str = "m", tweak: Taproot | None = None) -> bytes:
        """Return the key as verifiers take it: 33 bytes for ECDSA, otherwise 32."""
        path = parse_derivation_path(derivation_path)
        if path and self.scheme == "ed25519":
            raise InvalidInputError("scheme ed25519 does not support a derivation path")
        if tweak and self.scheme != "bip340":
            raise InvalidInputError(f"scheme {self.scheme} does not support a Taproot tweak")
        point, chain_code = self.group_public_key, self.chain_code
        for index in path:
            output = hmac.digest(chain_code, point + index.to_bytes(4), "sha512")
            point, chain_code = coincurve.PublicKey(point).add(output[:32]).format(), output[32:]
        if tweak:
            tag = hashlib.sha256(b"TapTweak").digest()
            scalar = hashlib.sha256(tag + tag + point[1:] + (tweak.merkle_root or b"")).digest()
            point = coincurve.PublicKey(b"\2" + point[1:]).add(scalar).format()
        return point[1:] if self.scheme == "bip340" else point

    def export_xpub(self, *, is_testnet: bool = False) -> str:
        """Return the BIP-32 extended public key, as a `tpub` if `is_testnet`.

        An ECDSA key cannot spend its Taproot addresses, and a `bip340` key can spend no others.
        """
        if self.scheme == "ed25519":
            raise InvalidInputError("scheme ed25519 has no xpub")
        # The depth, the parent's fingerprint and the child number of a root key are zero.
        version = _TPUB_VERSION if is_testnet else _XPUB_VERSION
        payload = version + bytes(9) + self.chain_code + self.group_public_key
        return base58.b58encode_check(payload).decode()


@dataclass(frozen=True)
class Key(KeyDescriptor):
    """A key's settled version, whose certificate the SDK has verified.

    Attributes:
        version: Starts at 1 and increases with each refresh or move.
        holders: The 5 node IDs by share index.
        status: Whether the key can sign, as the answering node reports it; `unknown` if it reports
            no known value. Issue deposit addresses only while it is `enabled`.
    """

    version: int
    holders: tuple[int, ...]
    status: KeyStatus = "unknown"


def parse_derivation_path(text: str) -> list[int]:
    """Parse non-hardened BIP-32 indexes, such as `m/0/1`. The `m/` is optional."""
    indexes = text.strip().lower()
    if indexes in ("", "m", "m/"):
        return []
    parts = indexes.removeprefix("m/").split("/")
    subject = f"derivation_path {text[:100]!r}"
    if len(parts) > _MAX_PATH_LENGTH:
        raise InvalidInputError(f"{subject} has more than {_MAX_PATH_LENGTH} indexes")
    for part in parts:
        match = re.fullmatch(r"([0-9]{1,10})(['\u2019h]?)", part)
        if not match:
            raise InvalidInputError(f"{subject}: index {part[:20]!r} is not an integer")
        if match[2] or int(match[1]) >= 2**31:
            raise InvalidInputError(
                f"{subject}: index {part!r} is hardened, which needs the full private key"
            )
    return [int(part) for part in parts]
