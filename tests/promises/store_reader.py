"""Reads a stopped node's `shares` file. As a program, records its versions in a history."""

import argparse
import io
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

from blake3 import blake3
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from encoding import SHARE_SALT, compute_record_digest, hash_with_label, summarize_version
from history import HistoryWriter, Json

BLOCK_SIZE = 512
PAGE_BLOCK_COUNT = 8
FREE_BLOCK = b"F" * BLOCK_SIZE
TOMBSTONE_LENGTH = 0xFFFFFFFF
KIND_WITH_ATTRIBUTES = 3


class EntryDecoder(io.BytesIO):
    """Decodes the postcard encoding of one stored value."""

    def read_integer(self) -> int:
        [byte] = self.read(1)
        return byte if byte < 0x80 else byte - 0x80 + (self.read_integer() << 7)

    def read_hex(self) -> str:
        return self.read(self.read_integer()).hex()

    def read_layout(self) -> Json:
        return {"number": self.read_integer(), "digest": self.read_hex()}

    def read_scheme(self) -> int:
        """Skip the attributes that follow the scheme of a named or imported key."""
        if (scheme := self.read_integer()) == KIND_WITH_ATTRIBUTES:
            scheme = self.read_integer()
            _name = self.read_hex() if self.read_integer() else None
            _is_imported, _xpub_position = self.read_integer(), self.read_hex()
        return scheme

    def read_record(self) -> Json:
        return {
            "key_id": self.read_hex(),
            "namespace": self.read_hex(),
            "scheme": self.read_scheme(),
            "creation_layout": self.read_layout(),
            "group_public_key": self.read_hex(),
            "chain_code": self.read_hex(),
            "layout": self.read_layout(),
            "version": self.read_integer(),
            "origin": self.read_hex(),
            "holders": [self.read_integer() for _ in range(5)],
            "commitments": [self.read_hex() for _ in range(3)],
        }

    def read_certificate_stage(self) -> str:
        is_settled = self.read_integer()
        for _ in range(is_settled + 10):
            self.read_hex()
        return "settled" if is_settled else "committed"

    def read_held_version(self) -> Json:
        record = self.read_record()
        stage = self.read_certificate_stage() if self.read_integer() else "prepared"
        index, share = self.read_integer(), bytes.fromhex(self.read_hex())
        return {**record, "stage": stage, "index": index, "share": share}

    def read_versions(self) -> list[Json]:
        """Return each record with its `stage` and `share`; a forwarding record has no share."""
        if (format_version := self.read_integer()) not in (1, 2, 3):
            raise ValueError(f"the entry has format version {format_version}; expected 1 to 3")
        versions = [self.read_held_version() for _ in range(self.read_integer())]
        if self.read_integer():
            versions.append({**self.read_record(), "stage": "settled", "share": b""})
            self.read_certificate_stage()
        if format_version > 1:
            _has_confirmed_creation, _has_repaired_rival, released_count = self.read(3)
            versions.extend(self.read_held_version() for _ in range(released_count))
        return versions


def list_sealed_records(data: bytes) -> Iterator[bytes]:
    """Yield the header and the sealed value of each record in the content of a `shares` file."""
    for offset in range(BLOCK_SIZE, len(data), BLOCK_SIZE):
        if data[offset : offset + 4] == b"kmsr":
            length = int.from_bytes(data[offset + 4 : offset + 8], "little") % TOMBSTONE_LENGTH
            # A damaged length can exceed the file.
            if offset + 96 + length <= len(data):
                yield data[offset : offset + 96 + length]


def unseal_records(
    shares_path: Path, sealing_key_path: Path
) -> list[tuple[int, str, bytes, bytes]]:
    """Return the sequence number, key ID, value and stored bytes of every intact record."""
    data = shares_path.read_bytes()
    sealing_key = bytes.fromhex(sealing_key_path.read_text())
    # The cluster ID and the node ID. A node keeps using a share file whose own header is damaged.
    owner = shares_path.with_name("identity").read_bytes()[12:32]
    subkey = blake3(owner + b"shares", key=sealing_key).digest()
    records = []
    for record in list_sealed_records(data):
        header, sealed = record[:56], record[56:]
        cipher = AESGCM(blake3(sealed[:24], key=subkey).digest())
        try:
            value = cipher.decrypt(bytes(12), sealed[24:], header)
        except InvalidTag:
            continue
        records.append((int.from_bytes(header[8:16], "little"), header[16:].hex(), value, record))
    return sorted(records)


def read_records(shares_path: Path, sealing_key_path: Path) -> list[tuple[str, bytes]]:
    """Return the key ID and the unsealed value of every intact record, oldest first."""
    return [record[1:3] for record in unseal_records(shares_path, sealing_key_path)]


def list_unerased_keys(shares_path: Path, sealing_key_path: Path) -> list[str]:
    """V5, D1: return the key IDs of the replaced records that share no page with damage."""
    data, records = shares_path.read_bytes(), unseal_records(shares_path, sealing_key_path)
    blocks = {
        index: data[index * BLOCK_SIZE : (index + 1) * BLOCK_SIZE]
        for index in range(1, len(data) // BLOCK_SIZE)
    }
    indexes = {block[:80]: index for index, block in blocks.items()}
    sequences = {key_id: sequence for sequence, key_id, _, _ in records}
    replaced = []
    for sequence, key_id, value, record in records:
        first_index = indexes[record[:80]]
        extent = [
            first_index + offset // BLOCK_SIZE for offset in range(0, len(record), BLOCK_SIZE)
        ]
        blocks.update(dict.fromkeys(extent, FREE_BLOCK))
        if value and sequence < sequences[key_id]:
            replaced.append((key_id, {index // PAGE_BLOCK_COUNT for index in extent}))
    damaged_pages = {
        index // PAGE_BLOCK_COUNT
        for index, block in blocks.items()
        if block not in (FREE_BLOCK, bytes(BLOCK_SIZE))
    }
    return [key_id for key_id, pages in replaced if not pages & damaged_pages]


def read_store(shares_path: Path, sealing_key_path: Path) -> dict[str, list[Json]]:
    """Return the current versions per key ID."""
    values = dict(read_records(shares_path, sealing_key_path))
    return {
        key_id: EntryDecoder(value).read_versions() for key_id, value in values.items() if value
    }


def record_store(
    history: HistoryWriter, node_id: int, shares_path: Path, sealing_key_path: Path
) -> None:
    """Record the stored versions, with a salted hash in place of each share."""

    def summarize_stored_version(version: Json) -> Json:
        share_hash = hash_with_label("share-hash", bytes.fromhex(SHARE_SALT) + version["share"])
        digest = compute_record_digest(version)
        return summarize_version(
            version["layout"], version["version"], digest, version["stage"], share_hash.hex()
        )

    store = read_store(shares_path, sealing_key_path)
    keys = {key_id: list(map(summarize_stored_version, store[key_id])) for key_id in store}
    history.write_event("store", node_id=node_id, keys=keys)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("node_id", type=int)
    for name in ("shares_path", "sealing_key_path", "output_directory"):
        parser.add_argument(name, type=Path)
    arguments = parser.parse_args()
    with closing(HistoryWriter(arguments.output_directory)) as history:
        record_store(history, arguments.node_id, arguments.shares_path, arguments.sealing_key_path)


if __name__ == "__main__":
    main()
