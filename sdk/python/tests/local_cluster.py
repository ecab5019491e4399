"""A local cluster, started with the executable that KEYMEND_BINARY names."""

import contextlib
import json
import os
import signal
import subprocess
from dataclasses import dataclass
from pathlib import Path

from keymend import Client

BINARY = os.environ.get("KEYMEND_BINARY", "keymend")
# Generous, because no test that should succeed may depend on the machine's speed.
TIMEOUT_S = 60


@dataclass
class LocalCluster:
    directory: Path

    def run_command(self, *arguments):
        command = [BINARY, "local", "--directory", self.directory, *map(str, arguments)]
        subprocess.run(command, check=True, timeout=2 * TIMEOUT_S)

    def get_environment(self):
        return {"KEYMEND_CLUSTER": str(self.directory / "cluster.json")}

    def run_keymend(self, *arguments):
        """Return the last JSON result of a command."""
        command = [BINARY, "--json", *map(str, arguments)]
        output = subprocess.check_output(command, env=self.get_environment(), timeout=TIMEOUT_S)
        return json.loads(output.splitlines()[-1])

    def approve_change(self, *arguments):
        approvals = [f"--operator-key={self.directory}/operator-{number}.key" for number in (1, 2)]
        self.run_keymend(*arguments, *approvals)

    def create_client(self, timeout_s=TIMEOUT_S):
        paths = self.directory / "cluster.json", self.directory / "client.key"
        return Client.from_files(*paths, timeout_s)

    def read_process_id(self, node_id):
        return json.loads((self.directory / f"node-{node_id}" / "process.json").read_text())["pid"]

    @contextlib.contextmanager
    def pause_nodes(self, node_ids):
        process_ids = [self.read_process_id(node_id) for node_id in node_ids]
        try:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGSTOP)
            yield
        finally:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGCONT)
