"""An HTTP client that records every request and response, and neither retries nor verifies."""

import http.client
import json
import os
import ssl
import time
from collections.abc import Callable
from pathlib import Path
from urllib.parse import urlencode

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from encoding import compute_root, hash_item
from history import HistoryWriter, Json

REQUEST_TIMEOUT_S = 30.0
MAX_PAGE_COUNT = 1000
SINGLE_ROUTES = {
    "create": ("POST", "/v1/keys"),
    "sign": ("POST", "/v1/keys/{key_id}/sign"),
    "refresh": ("POST", "/v1/keys/{key_id}/refresh"),
    "get": ("GET", "/v1/keys/{key_id}"),
    "list": ("GET", "/v1/keys"),
    "inspect": ("GET", "/v1/status/keys"),
}


def wait_until(description: str, condition: Callable[[], object], timeout_s: float = 90) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"no {description} within {timeout_s} s")
        time.sleep(0.05)


def read_client_key(directory: Path) -> bytes:
    return bytes.fromhex((directory / "client.key").read_text().split()[-1])


class Endpoints:
    """The API addresses of the cluster under test."""

    def __init__(self, cluster_id: str, history: HistoryWriter) -> None:
        self.cluster_id, self.history = cluster_id, history
        self.addresses: dict[int, str] = {}
        self.node_ids: list[int] = []
        self.faulty_node_ids: set[int] = set()
        # The nodes belong to this test, and the checker trusts no response.
        self._tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self._tls_context.check_hostname = False
        self._tls_context.verify_mode = ssl.CERT_NONE

    def send_request(
        self,
        node_id: int,
        path: str,
        body: str | None = None,
        authorization: str = "",
        timeout_s: float = REQUEST_TIMEOUT_S,
        hint: str = "",
    ) -> Json:
        """POST `body`, or GET without one, on a new connection. Return a `result` or an `error`."""
        connection = http.client.HTTPSConnection(
            self.addresses[node_id], timeout=timeout_s, context=self._tls_context
        )
        headers = {"Authorization": authorization, "Content-Type": "application/json"}
        if hint:
            headers["Keymend-Hint"] = hint
        try:
            connection.request("POST" if body else "GET", path, body, headers)
            response = connection.getresponse()
            data = response.read()
        except (OSError, http.client.HTTPException) as error:
            code = "timeout" if isinstance(error, TimeoutError) else "connection"
            return {"error": {"code": code, "message": repr(error)}}
        finally:
            connection.close()
        content: Json = {} if path == "/readyz" else json.loads(data or "{}")
        return content if response.status >= 300 else {"result": content}

    def get_status(self, node_id: int) -> Json:
        """Return the node's status, which is empty if it does not answer within 2 s."""
        status: Json = self.send_request(node_id, "/v1/status", timeout_s=2).get("result", {})
        return status


class Recorder:
    """One client identity, for use by any thread."""

    def __init__(self, endpoints: Endpoints, private_key: bytes = b"") -> None:
        self.endpoints = endpoints
        self._private_key = Ed25519PrivateKey.from_private_bytes(private_key or os.urandom(32))
        self.public_key = self._private_key.public_key().public_bytes_raw().hex()

    def send_items(
        self, node_id: int, operation: str, items: list[Json], hint: str = ""
    ) -> list[Json]:
        """Record a single request or a batch, and return a `result` or an `error` per item."""
        items = [{"request_id": os.urandom(16).hex(), **item} for item in items]
        start = time.time()
        outcomes = self.exchange_items(node_id, operation, items, hint)
        self.endpoints.history.write_event(
            operation,
            start=start,
            hint=hint,
            node_id=node_id,
            client=self.public_key,
            items=items,
            outcomes=outcomes,
        )
        return outcomes

    def read_pages(self, node_id: int, operation: str, **arguments: str) -> list[Json] | None:
        """Return all keys of a `list` or an `inspect`, or record its error and return None."""
        start = time.time()
        item: Json = {"limit": 300, **arguments}
        keys: list[Json] = []
        for _ in range(MAX_PAGE_COUNT):
            item["request_id"] = os.urandom(16).hex()
            [outcome] = self.exchange_items(node_id, operation, [item])
            if "error" in outcome:
                self.endpoints.history.write_event(
                    "page_error", start=start, node_id=node_id, operation=operation, **outcome
                )
                return None
            page = outcome["result"]
            keys += page["keys"]
            if page.get("is_last") or page["next_cursor"] is None:
                return keys
            item["cursor"] = page["next_cursor"]
        raise RuntimeError(f"{operation} on node {node_id} exceeded {MAX_PAGE_COUNT} pages")

    def _create_authorization(self, operation: str, items: list[Json]) -> str:
        expires_at_ms = int(time.time() * 1000) + 120_000
        signature = self._private_key.sign(
            b"keymend/1/request\0"
            + bytes.fromhex(self.endpoints.cluster_id + self.public_key)
            + expires_at_ms.to_bytes(8)
            + compute_root([hash_item(operation, item) for item in items])
        )
        return f"Keymend {self.public_key}.{expires_at_ms}.{signature.hex()}"

    def exchange_items(
        self, node_id: int, operation: str, items: list[Json], hint: str = ""
    ) -> list[Json]:
        """Send `items` without recording them."""
        method, path = "POST", f"/v1/{operation}"
        fields: Json = {"items": items}
        if len(items) == 1:
            method, template = SINGLE_ROUTES[operation]
            fields = dict(items[0])
            path = template.format(key_id=fields.pop("key_id", None))
        body = json.dumps(fields) if method == "POST" else None
        path += "" if body else f"?{urlencode(fields)}"
        authorization = self._create_authorization(operation, items)
        outcome = self.endpoints.send_request(node_id, path, body, authorization, hint=hint)
        if len(items) > 1 and "result" in outcome:
            return list(outcome["result"]["results"])
        return [outcome] * len(items)
