"""Whole transactions. The native module decodes them."""

import base64
import json
from collections.abc import Iterable, Mapping
from dataclasses import dataclass

from keymend.errors import InvalidInputError

# Larger integers lose digits in many JSON decoders.
_MAX_JSON_INTEGER = 2**53
_DOMAIN_TYPES = {"EIP712Domain": [{"name": name, "type": "string"} for name in ("name", "version")]}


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


def encode_typed_data(value: Mapping[str, object] | str) -> bytes:
    """Like `encode_json`, but refuse an integer or bytes that it would turn into a `string`."""
    match value:
        case {
            "types": Mapping() as types,
            "primaryType": str() as name,
            "message": message,
            **rest,
        }:
            _check_strings(types, name, message, "message")
            _check_strings(_DOMAIN_TYPES, "EIP712Domain", rest.get("domain"), "domain")
    return encode_json(value)


def _check_strings(types: Mapping[str, object], type_name: str, value: object, path: str) -> None:
    """Leave all other errors to the native module."""
    match value, types.get(type_name):
        case int() | bytes() | bytearray(), _ if type_name == "string":
            message = f"typed_data: {path} has type {type(value).__name__}; expected a string"
            raise InvalidInputError(message)
        case list() | tuple() as items, _:
            for index, item in enumerate(items):
                _check_strings(types, type_name.rpartition("[")[0], item, f"{path}[{index}]")
        case Mapping() as values, list() | tuple() as fields:
            for field in fields:
                match field:
                    case {"name": str() as name, "type": str() as field_type}:
                        _check_strings(types, field_type, values.get(name), f"{path}.{name}")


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
