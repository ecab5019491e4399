"""The random streams, the basic encodings and the line format of docs/internals/transcripts.md."""

import hashlib

from blake3 import blake3

MAX_PLAIN_SIZE = 256


class Stream:
    def __init__(self, name: str) -> None:
        self.hasher = blake3(name.encode())
        self.position = 0

    def draw_bytes(self, size: int) -> bytes:
        self.position += size
        return self.hasher.digest(size, seek=self.position - size)


class Transcript:
    def __init__(self) -> None:
        self.text = ""

    def record_values(self, prefix: str, **values: bytes) -> None:
        for name, value in values.items():
            is_plain = len(value) <= MAX_PLAIN_SIZE
            text = value.hex() if is_plain else f"sha256:{hashlib.sha256(value).hexdigest()}"
            self.text += f"{prefix}/{name} {text}\n"


def encode_fields(*fields: bytes) -> bytes:
    return b"".join(bytes([len(field)]) + field for field in fields)


def encode_u32(value: int) -> bytes:
    return value.to_bytes(4, "little")
