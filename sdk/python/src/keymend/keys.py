"""Keys, signing requests and signatures."""

from dataclasses import KW_ONLY, dataclass, field
from typing import Literal

from keymend import _native
from keymend.errors import InvalidInputError

Scheme = Literal["ed25519", "bip340", "ecdsa-secp256k1"]
KeyStatus = Literal[
    "enabled",
    "disabled",
    "frozen",
    "pending_destruction",
    "destroyed",
    "unrecoverable",
    "undetermined",
    "unknown",
]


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
        derivation_path: Non-hardened indexes, such as `m/0/1`.
        tweak: Applied after the derivation; only for `bip340`.
        request_id: 32 hex digits, which the signers' audit logs record. The default is random.
    """

    key_id: str
    _: KW_ONLY
    message: bytes | None = None
    digest: bytes | None = None
    derivation_path: str = "m"
    tweak: Taproot | None = None
    request_id: str | None = None


@dataclass(frozen=True)
class Signature:
    """A verified signature.

    Attributes:
        signature: 64 bytes: `R || s` for Schnorr signatures, and `r || s` with low `s` for ECDSA.
        public_key: The key after derivation and tweak: 33 bytes for ECDSA, otherwise 32.
        recovery_id: For ECDSA, 0 or 1: Ethereum's `y_parity`.
        request_id: The 32 hex digits under which the signers' audit logs record the request.
    """

    signature: bytes
    public_key: bytes
    recovery_id: int | None
    request_id: str = field(default="", compare=False)

    def encode_der(self) -> bytes:
        """Return the strict DER encoding of an ECDSA signature, without a sighash byte."""
        if self.recovery_id is None:
            raise InvalidInputError("only an ECDSA signature has a DER encoding")
        return _native.encode_der(self.signature)


@dataclass(frozen=True)
class KeyDescriptor:
    """The values of a key that never change. The SDK has checked that `key_id` proves them.

    Attributes:
        name: The key's name within `namespace`, if it has one.
        is_imported: Whether the key came from outside the cluster.
        xpub_position: The depth, parent fingerprint and child number of an imported BIP-32 key.
    """

    key_id: str
    namespace: str
    scheme: Scheme
    group_public_key: bytes
    chain_code: bytes
    _: KW_ONLY
    name: str | None = None
    is_imported: bool = False
    xpub_position: bytes = bytes(9)

    def derive_public_key(self, derivation_path: str = "m", tweak: Taproot | None = None) -> bytes:
        """Return the key as verifiers take it: 33 bytes for ECDSA, otherwise 32."""
        return _native.derive_public_key(self, derivation_path, tweak)

    def export_xpub(self, *, is_testnet: bool = False) -> str:
        """Return the BIP-32 extended public key, as a `tpub` if `is_testnet`.

        An ECDSA key cannot spend its Taproot addresses, and a `bip340` key can spend no others.
        """
        return _native.export_xpub(self, is_testnet)


@dataclass(frozen=True)
class Key(KeyDescriptor):
    """A key's settled version, whose certificate the SDK has verified.

    Attributes:
        version: Starts at 1. A refresh or move raises it to at least its Unix time in milliseconds.
        holders: The 5 node IDs by share index.
        status: Whether the key can sign, as the answering node reports it; `unknown` if it reports
            no known value. Issue deposit addresses only while it is `enabled`.
    """

    version: int
    holders: tuple[int, ...]
    status: KeyStatus = "unknown"
