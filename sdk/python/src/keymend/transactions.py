"""Whole transactions. The native module decodes them."""

import base64
import json
from collections.abc import Iterable, Mapping
from dataclasses import dataclass

from keymend.errors import InvalidInputError

# Larger integers lose digits in many JSON decoders.
_MAX_JSON_INTEGER = 2**53


@dataclass(frozen=True)
class SignedTransaction:
    """The result of signing a transaction or an Ethereum message."""

    data: bytes
    """The transaction or PSBT with the new signatures. For a message, `r`, `s` and `v`."""
    text: str
    """`data` in base64, or for Ethereum in hex with `0x`."""
    transaction_id: str | None
    """The ID by which the chain knows the transaction, once no missing signature can change it."""
    raw_transaction: bytes | None
    """For a PSBT that needs no further signer or finalizer, the transaction to broadcast."""


def list_texts(texts: str | Iterable[str]) -> Iterable[str]:
    """Return `texts`, in a list if it is one string."""
    return [texts] if isinstance(texts, str) else texts


def encode_base64(value: bytes | str) -> bytes:
    """Return the base64 text of bytes, or else the text itself."""
    return value.encode() if isinstance(value, str) else base64.b64encode(value)


def encode_json(value: Mapping[str, object] | bytes | str) -> bytes:
    """Return the JSON text of a mapping, the hex text of bytes, or else the text itself."""
    converted = _convert_value(value)
    return (converted if isinstance(converted, str) else json.dumps(converted)).encode()


def _convert_value(value: object) -> object:
    match value:
        case bytes() | bytearray():
            return "0x" + bytes(value).hex()
        case int() if abs(value) > _MAX_JSON_INTEGER:
            return str(value)
        case Mapping():
            return {name: _convert_value(item) for name, item in value.items()}
        case list() | tuple():
            return [_convert_value(item) for item in value]
        case None | int() | float() | str():
            return value
    raise InvalidInputError(f"a value has type {type(value).__name__}, which JSON lacks")
