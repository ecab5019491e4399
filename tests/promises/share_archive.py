"""Keeps the sealed records of running nodes, so that the checks also know erased shares."""

from pathlib import Path

from store_reader import BLOCK_SIZE, list_sealed_records


class ShareArchive:
    """Appends each new record of a node's `data/shares` to its `archive/shares`."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._known_hashes: set[int] = set()

    def copy_new_records(self) -> None:
        for path in self._directory.glob("node-*-*/data/shares"):
            try:
                data, identity = path.read_bytes(), path.with_name("identity").read_bytes()
            except FileNotFoundError:
                continue  # A fault is replacing the data directory.
            archive_directory = path.parent.with_name("archive")
            if not archive_directory.exists():
                archive_directory.mkdir()
                (archive_directory / "identity").write_bytes(identity)
                (archive_directory / "shares").write_bytes(bytes(BLOCK_SIZE))
            records = [r for r in list_sealed_records(data) if hash(r) not in self._known_hashes]
            self._known_hashes.update(map(hash, records))
            with (archive_directory / "shares").open("ab") as archive:
                archive.writelines(record + bytes(-len(record) % BLOCK_SIZE) for record in records)
