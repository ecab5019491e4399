"""The client keeps its cluster file current."""

import shutil
import subprocess
from pathlib import Path

from local_cluster import BINARY, TIMEOUT_S

from keymend import Client

APPROVAL = "--operator-key operator-1.key --operator-key operator-2.key"


def test_logs_a_cluster_file_that_it_cannot_update(cluster, tmp_path, caplog):
    """T6."""
    path = Path(shutil.copy(cluster.directory / "cluster.json", tmp_path))
    cluster.approve_change("layout", "set-rate", 7)
    with Client.from_files(path, cluster.directory / "client.key", TIMEOUT_S) as client:
        path.unlink()
        client.get_node_status(1)
    [record] = caplog.records
    assert (record.name, record.levelname) == ("keymend", "WARNING")
    assert "the cluster file is outdated" in record.getMessage()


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
