"""A proxy in front of anvil that lags and loses messages, and a gateway that can be restarted."""

import contextlib
import functools
import http.client
import json
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

import requests
from local_cluster import BINARY, TIMEOUT_S
from processes import start_program

Json = dict[str, Any]
# Takes the function that forwards the call, and returns the answer, an HTTP status or both.
# None closes the connection.
Fault = Callable[[Callable[[], Json]], Json | int | tuple[int, Json] | None]
TOKEN = "0123456789abcdef" * 2
INTERNAL_ERROR = {"error": {"code": -32603, "message": "internal error"}}


def lose_request(_forward_call: Callable[[], Json]) -> None:
    pass


def lose_response(forward_call: Callable[[], Json]) -> None:
    forward_call()


@dataclass
class FaultyNode:
    chain_url: str
    # The pending count omits the transactions of this many seconds.
    lag_s: float = 0
    # By method, the fault of its next call.
    faults: dict[str, Fault] = field(default_factory=dict)
    # By method, the fault of all its calls. It also takes the call.
    handlers: dict[str, Callable[..., Json | int]] = field(default_factory=dict)
    # The signed transactions whose every send gets `INTERNAL_ERROR`.
    failing_transactions: set[str] = field(default_factory=set)
    acceptance_times: list[float] = field(default_factory=list)
    lock: threading.Lock = field(default_factory=threading.Lock)

    def forward_call(self, call: Json) -> Json:
        if any(signed in call["params"] for signed in self.failing_transactions):
            return INTERNAL_ERROR
        with self.lock:
            answer = requests.post(self.chain_url, json=call, timeout=TIMEOUT_S).json()
            if call["method"] == "eth_sendRawTransaction" and "result" in answer:
                self.acceptance_times.append(time.monotonic())
            if call["method"] == "eth_getTransactionCount":
                start = time.monotonic() - self.lag_s
                hidden_count = sum(value > start for value in self.acceptance_times)
                answer["result"] = hex(max(0, int(answer["result"], 16) - hidden_count))
            return answer

    @contextlib.contextmanager
    def serve_calls(self) -> Iterator[str]:
        """Yield the proxy's URL."""
        node = self

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                call = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                fault = node.faults.pop(call["method"], lambda forward_call: forward_call())
                if call["method"] in node.handlers:
                    fault = functools.partial(node.handlers[call["method"]], call)
                if (answer := fault(lambda: node.forward_call(call))) is not None:
                    status = answer if isinstance(answer, int) else 200
                    body = json.dumps(answer).encode() if status == 200 else b""
                    if isinstance(answer, tuple):
                        status, body = answer[0], json.dumps(answer[1]).encode()
                    with contextlib.suppress(OSError):
                        self.send_response(status)
                        self.send_header("Content-Length", str(len(body)))
                        self.end_headers()
                        self.wfile.write(body)

            def log_message(self, *_: object) -> None:
                pass

        class Server(ThreadingHTTPServer):
            request_queue_size = 256

        with Server(("127.0.0.1", 0), Handler) as server:
            threading.Thread(target=server.serve_forever, daemon=True).start()
            yield f"http://127.0.0.1:{server.server_port}"
            server.shutdown()


@dataclass
class RestartableGateway:
    options: list[Any]
    environment: dict[str, str]
    stack: contextlib.ExitStack
    url: str = ""
    process: subprocess.Popen[str] = field(init=False)

    def start_process(self) -> None:
        command = BINARY, "gateway", "--json", "--listen=127.0.0.1:0", *self.options
        program = start_program(*command, environment=self.environment)
        self.process = self.stack.enter_context(program)
        self.url = json.loads(self.process.stdout.readline())["endpoint_url"]

    def call_method(self, method: str, *params: object) -> Json:
        body = {"jsonrpc": "2.0", "id": 1, "method": method, "params": params}
        options = {"auth": ("", TOKEN), "timeout": 2 * TIMEOUT_S}
        return requests.post(f"{self.url}/ethereum", json=body, **options).json()

    @contextlib.contextmanager
    def open_call(self, method: str, *params: object) -> Iterator[None]:
        """Send the call, and disconnect without its answer."""
        body = json.dumps({"id": 1, "method": method, "params": params})
        connection = http.client.HTTPConnection(self.url.removeprefix("http://"))
        with contextlib.closing(connection):
            connection.request("POST", "/ethereum", body, {"Authorization": f"Bearer {TOKEN}"})
            yield
