"""Keeps the sealed records of running nodes, so that the checks also know erased shares."""

from pathlib import Path

from store_reader import BLOCK_SIZE, list_sealed_records

ARCHIVE_SUFFIX = ".archive"


class ShareArchive:
    """Appends each new record of a `shares` file to a file in the same format, beside `data`."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._known_hashes: set[int] = set()

    def copy_new_records(self) -> None:
        for path in self._directory.glob("node-*-*/data/shares"):
            try:
                data = path.read_bytes()
            except FileNotFoundError:
                continue  # A fault is replacing the data directory.
            records = [r for r in list_sealed_records(data) if hash(r) not in self._known_hashes]
            if records:
                self._known_hashes.update(map(hash, records))
                # The header determines the key, and a node can start a new file.
                archive_path = path.parents[1] / f"{data[12:32].hex()}{ARCHIVE_SUFFIX}"
                with archive_path.open("ab") as archive:
                    for record in records if archive.tell() else [data[:BLOCK_SIZE], *records]:
                        archive.write(record + bytes(-len(record) % BLOCK_SIZE))
