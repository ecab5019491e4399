"""Records what a process syncs, with the library of keymend-harness, and drops its other writes."""

import shutil
import subprocess
from pathlib import Path

SYNC_HOOK_SOURCE = Path(__file__).parents[2] / "crates/keymend-harness/sync_hook/lib.rs"


def install_sync_hook(directory: Path) -> dict[str, str]:
    """Return the environment of a process whose files in `directory` can lose power."""
    library, state = (directory.with_suffix(suffix) for suffix in (".so", ".synced"))
    state.mkdir()
    command = ["rustc", str(SYNC_HOOK_SOURCE), "--edition=2024", "--crate-type=cdylib"]
    subprocess.run([*command, "-o", str(library)], check=True)
    return {
        "LD_PRELOAD": str(library),
        "KEYMEND_DURABLE_STATE": str(state),
        # While this file exists, it has the duration of a sync in microseconds.
        "KEYMEND_SYNC_DELAY_FILE": str(directory.with_suffix(".delay")),
    }


def set_sync_delay(directory: Path, delay_s: float) -> None:
    """Set the duration of each sync, also of one that has begun."""
    directory.with_suffix(".delay").write_text(str(int(delay_s * 10**6)))


def drop_unsynced_writes(directory: Path, pattern: str) -> None:
    """Leave only the synced files that match `pattern`, with their synced content."""
    state = directory.with_suffix(".synced")
    (listing,) = state.glob(f"{directory.stat().st_ino}-*[0-9]")
    entries = (line.split() for line in listing.read_text().splitlines())
    inodes = {name: state / inode for inode, _, name in entries}
    for path in directory.glob(pattern):
        if path.name in inodes and inodes[path.name].exists():
            shutil.copyfile(inodes[path.name], path)
        else:
            path.unlink()
