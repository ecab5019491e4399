"""The client keeps its cluster file current."""

import errno
import fcntl
import json
import os
import shutil
import subprocess
from pathlib import Path

import pytest
from local_cluster import BINARY, TIMEOUT_S

from keymend import Client, ClusterState
from keymend._state_file import merge_into_file

APPROVAL = "--operator-key operator-1.key --operator-key operator-2.key"


def emulate_nfs(monkeypatch):
    flock = fcntl.flock

    def lock_if_writable(file, operation):
        if (
            operation == fcntl.LOCK_EX
            and fcntl.fcntl(file, fcntl.F_GETFL) & os.O_ACCMODE == os.O_RDONLY
        ):
            raise OSError(errno.EBADF, "Bad file descriptor")
        flock(file, operation)

    monkeypatch.setattr(fcntl, "flock", lock_if_writable)


def emulate_bind_mount(monkeypatch):
    def refuse_rename(*_):
        raise OSError(errno.EBUSY, "Device or resource busy")

    monkeypatch.setattr(Path, "replace", refuse_rename)


@pytest.mark.parametrize("emulate_mount", [emulate_nfs, emulate_bind_mount])
def test_stores_changes_on_any_mount(cluster, tmp_path, monkeypatch, emulate_mount):
    """T6."""
    current_path = cluster.directory / "cluster.json"
    path = Path(shutil.copy(current_path, tmp_path))
    cluster.approve_change("layout", "set-rate", 7)
    emulate_mount(monkeypatch)
    merge_into_file(path, json.loads(current_path.read_text())["changes"])
    digests = {ClusterState.from_file(file).compute_digest() for file in (path, current_path)}
    assert len(digests) == 1


def test_stores_an_operator_rotation(cluster, tmp_path):
    """T6."""

    def run_command(arguments):
        command = [BINARY, *arguments.split()]
        return subprocess.run(command, cwd=cluster.directory, capture_output=True, text=True)

    path = shutil.copy(cluster.directory / "cluster.json", tmp_path)
    first, second = (run_command(f"operator keygen new-{index}.key").stdout for index in (1, 2))
    rotation = f"operator rotate --operator {first} --operator {second} {APPROVAL}"
    run_command(f"{rotation} --operator-key new-1.key --operator-key new-2.key").check_returncode()
    with Client.from_files(path, cluster.directory / "client.key", TIMEOUT_S) as client:
        client.get_node_status(1)
    result = run_command(f"layout set-rate 1 --offline --cluster {path} {APPROVAL}")
    assert "not a current operator" in result.stderr
