"""T6: adds the changes that a client learns to its cluster file."""

import contextlib
import errno
import fcntl
import json
import logging
import os
import tempfile
from pathlib import Path
from typing import BinaryIO

from keymend._encoding import Json
from keymend.cluster import ClusterState
from keymend.errors import InvalidInputError, KeymendError

_logger = logging.getLogger("keymend")
_IRREPLACEABLE_ERRORS = errno.EBUSY, errno.EROFS, errno.EACCES, errno.EPERM


def load_state(path: str | os.PathLike[str]) -> ClusterState:
    """Read and verify a cluster file, which a writer that cannot replace it may be overwriting."""
    with contextlib.suppress(InvalidInputError):
        return ClusterState.from_file(path)
    with contextlib.ExitStack() as stack:
        with contextlib.suppress(OSError):
            fcntl.flock(stack.enter_context(open(path, "rb")), fcntl.LOCK_SH)
        return ClusterState.from_file(path)


def merge_into_file(path: Path, changes: list[Json]) -> None:
    """Add the valid `changes`. A failure is only logged, since it must not stop signing."""
    try:
        while not _try_merge(path.resolve(), changes):
            pass
    except (OSError, KeymendError) as error:
        message = (
            "the cluster file %s is outdated, and may still trust retired keys; replace it: %s"
        )
        _logger.warning(message, path, error)


def _try_merge(path: Path, changes: list[Json]) -> bool:
    """Return `False` if the previous holder of the lock has replaced the file."""
    with _open_lockable(path) as locked_file:
        fcntl.flock(locked_file, fcntl.LOCK_EX)
        if not os.path.samestat(os.fstat(locked_file.fileno()), path.stat()):
            return False
        state = ClusterState.from_file(path)
        stored_digest = state.compute_digest()
        state.merge_changes(changes)
        if state.compute_digest() != stored_digest:
            text = json.dumps(state.encode_file(), indent=2) + "\n"
            try:
                _replace_file(path, text)
            except OSError as error:
                # The file is a mount point, or only its directory is read-only.
                if error.errno not in _IRREPLACEABLE_ERRORS or not locked_file.writable():
                    raise
                _overwrite_file(locked_file, text.encode())
        return True


def _open_lockable(path: Path) -> BinaryIO:
    """NFS grants an exclusive lock only to a writer. Elsewhere, a reader can replace the file."""
    try:
        return path.open("r+b")
    except OSError:
        return path.open("rb")


def _overwrite_file(file: BinaryIO, content: bytes) -> None:
    """JSON ignores trailing spaces, so the old content stays valid if the volume is full."""
    old_length = file.seek(0, os.SEEK_END)
    for offset, part in (old_length, b""), (0, content):
        file.seek(offset)
        file.write(part.ljust(max(old_length, len(content)) - offset))
        file.flush()
        os.fsync(file)


def _replace_file(path: Path, text: str) -> None:
    with tempfile.TemporaryDirectory(dir=path.parent) as directory:
        temporary_path = Path(directory, path.name)
        with temporary_path.open("w") as file:
            file.write(text)
            file.flush()
            os.fchmod(file.fileno(), 0o644)
            os.fsync(file)
        temporary_path.replace(path)
    descriptor = os.open(path.parent, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
