"""Concurrent clients that use every operation, through healthy and faulty entry nodes."""

import random
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial

from encoding import SCHEME_TAGS
from history import Json
from observer import NodeObserver
from recorder import Recorder, wait_until

NAMESPACE = "promises"
# V3: holders resume an interrupted settlement after at most 20 s.
SETTLEMENT_TIMEOUT_S = 30
# A node knows which shares its peers lack within about 4 s (docs/reference/monitoring.md).
INVENTORY_TIMEOUT_S = 5
BATCH_SIZE = 20
# A function, and the delay in seconds between its calls.
Step = tuple[Callable[[], object], float]


@contextmanager
def repeat_steps(steps: list[Step]) -> Iterator[None]:
    """Repeat each step on its own thread until the context exits."""
    stop_event = threading.Event()

    def repeat_step(function: Callable[[], object], delay_s: float) -> None:
        while not stop_event.wait(delay_s):
            function()

    with ThreadPoolExecutor(len(steps)) as executor:
        futures = [executor.submit(repeat_step, *step) for step in steps]
        try:
            yield
        finally:
            stop_event.set()
        for future in futures:
            future.result()


class Workload:
    """Holds the confirmed keys, of which the oldest and the newest receive most requests."""

    def __init__(self, client: Recorder, seed: int, key_count: int) -> None:
        self.client, self._endpoints = client, client.endpoints
        self.keys: list[Json] = []
        self._refresh_requests: list[list[Json]] = []
        self._generator = random.Random(seed)
        self._listed_descriptors: dict[str, Json] = {}
        self._initial_creations = [
            self._create_keys(self._generator, self._choose_node(self._generator), BATCH_SIZE)
            for _ in range(key_count // BATCH_SIZE)
        ]
        self._initial_keys = list(self.keys)
        self.inspect_nodes(self._endpoints.node_ids)

    def read_statuses(self, node_id: int, key_ids: list[str]) -> None:
        """List all keys, and read each of `key_ids`, through `node_id`."""
        self._list_keys(node_id)
        for key_id in key_ids:
            self.client.send_items(node_id, "get", [{"key_id": key_id}])

    def inspect_nodes(self, node_ids: list[int]) -> None:
        for node_id in node_ids:
            NodeObserver(self.client, node_id).inspect_keys()

    def build_steps(self) -> list[Step]:
        """Return the clients and the observers. One client per operation prefers faulty nodes."""
        requests = [
            (self._send_signing_request, 0.02, 6),
            (self._send_creation, 0.3, 1),
            (self._send_refresh, 0.08, 3),
            (self._send_lookup, 0.05, 1),
            (lambda _, node_id: self._list_keys(node_id), 2.0, 1),
        ]
        steps: list[Step] = []
        for send, delay_s, client_count in requests:
            for is_faulty in [False] * client_count + [True]:
                generator = random.Random(self._generator.random())
                steps.append((partial(self._run_request, send, generator, is_faulty), delay_s))
        observers = [NodeObserver(self.client, node_id) for node_id in self._endpoints.node_ids]
        return steps + [(observer.poll_node, 0.4) for observer in observers]

    def record_final_state(self) -> None:
        """Wait until no session is open, sign with and inspect every key, and refresh some."""
        endpoints, generator = self._endpoints, self._generator

        def is_idle() -> bool:
            statuses = map(endpoints.get_status, endpoints.node_ids)
            return all(
                s.get("is_ready") and not (s["open_session_count"] or s["recovery"]["pending"])
                for s in statuses
            )

        # After the deadline, check_final_answers reports each error that is still retryable.
        deadline = time.monotonic() + INVENTORY_TIMEOUT_S
        wait_until("final errors", lambda: time.monotonic() > deadline or self._are_losses_final())
        wait_until("idle cluster", is_idle)
        cluster_file = endpoints.send_request(endpoints.node_ids[0], "/v1/cluster")["result"]
        endpoints.history.write_event("idle", node_ids=endpoints.node_ids, **cluster_file)
        self._use_initial_keys()
        descriptors = self._listed_descriptors | {k["key_id"]: k["descriptor"] for k in self.keys}
        keys = [{"key_id": key_id, "descriptor": value} for key_id, value in descriptors.items()]
        with ThreadPoolExecutor(4) as executor:
            for index in range(0, len(keys), BATCH_SIZE):
                items = [create_sign_item(generator, k) for k in keys[index : index + BATCH_SIZE]]
                executor.submit(self.client.send_items, self._choose_node(generator), "sign", items)
        are_keys_settled = partial(self._are_keys_settled, set(descriptors))
        wait_until("settlement of every key", are_keys_settled, SETTLEMENT_TIMEOUT_S)
        for node_id in endpoints.node_ids:
            wait_until(f"final report of node {node_id}", partial(self._has_final_report, node_id))
        for key in self.keys[:30] + self.keys[-30:]:
            item = {"key_id": key["key_id"], "request_id": generator.randbytes(16).hex()}
            for _ in range(2):
                self.client.send_items(self._choose_node(generator), "refresh", [item])
        wait_until("idle cluster", is_idle)

    def _use_initial_keys(self) -> None:
        """List all keys. Read, sign with and create again each initial key, also a lost one."""
        node_ids, generator = self._endpoints.node_ids, self._generator
        for index, node_id in enumerate(node_ids):
            if keys := self._initial_keys[index :: len(node_ids)]:
                self.read_statuses(node_id, [key["key_id"] for key in keys])
                items = [create_sign_item(generator, key) for key in keys]
                self.client.send_items(node_id, "sign", items)
        for items in self._initial_creations:
            self.client.send_items(self._choose_node(generator), "create", items)

    def _are_losses_final(self) -> bool:
        """S7: a lost key gets `unavailable` until its holders have compared their inventories."""
        endpoints, generator = self._endpoints, random.Random(0)
        recoveries = [endpoints.get_status(n).get("recovery") for n in endpoints.node_ids]
        if not all(r and r["is_complete"] and not r["unheard_peers"] for r in recoveries):
            return False
        observers = (NodeObserver(self.client, node_id) for node_id in endpoints.node_ids)
        reports = [key for observer in observers for key in observer.inspect_keys()]
        lost_ids = {key["key_id"] for key in reports if key["state"] == "unrecoverable"}
        if not lost_ids:
            return True
        # The final phase must send the first request for each initial key.
        lost_ids -= {key["key_id"] for key in self._initial_keys}
        keys = [key for key in self.keys if key["key_id"] in lost_ids]
        items = [create_sign_item(generator, key) for key in keys]
        return bool(items) and not any(
            outcome.get("error", {}).get("retryable")
            for node_id in endpoints.node_ids
            for outcome in self.client.send_items(node_id, "sign", items)
        )

    def _are_keys_settled(self, key_ids: set[str]) -> bool:
        """V3: holders resume an interrupted settlement after a timeout, with no open session."""
        observers = (NodeObserver(self.client, node_id) for node_id in self._endpoints.node_ids)
        reports = [key for observer in observers for key in observer.inspect_keys()]
        key_ids = key_ids - {key["key_id"] for key in reports if key["state"] == "unrecoverable"}
        return not any(
            key["key_id"] in key_ids and version["stage"] == "committed"
            for key in reports
            for version in key["versions"]
        )

    def _has_final_report(self, node_id: int) -> bool:
        """An `unrecoverable` key can be `blocked` again while a replacement is silent (R6)."""
        states = [key["state"] for key in NodeObserver(self.client, node_id).inspect_keys()]
        return bool(states) and not any(
            state in ("pending", "uncompared") or "blocked" in state for state in states
        )

    def _run_request(
        self, send: Callable[[random.Random, int], None], generator: random.Random, is_faulty: bool
    ) -> None:
        send(generator, self._choose_node(generator, is_faulty))

    def _choose_node(self, generator: random.Random, is_faulty: bool = False) -> int:
        node_ids, faulty_node_ids = self._endpoints.node_ids, self._endpoints.faulty_node_ids
        candidates = [n for n in node_ids if (n in faulty_node_ids) == is_faulty]
        return generator.choice(candidates or node_ids)

    def _choose_key(self, generator: random.Random) -> Json:
        index = int(len(self.keys) ** generator.random()) - 1
        return self.keys[index if generator.random() < 0.7 else -1 - index]

    def _create_keys(self, generator: random.Random, node_id: int, key_count: int) -> list[Json]:
        """Return the items of the request."""
        items = [
            {
                "request_id": generator.randbytes(16).hex(),
                "namespace": NAMESPACE,
                "scheme": generator.choice(list(SCHEME_TAGS)),
            }
            for _ in range(key_count)
        ]
        # The second request is a retry, which must not yield other keys.
        outcomes = self.client.send_items(node_id, "create", items)
        outcomes += self.client.send_items(self._choose_node(generator), "create", items)
        keys = {o["result"]["key_id"]: o["result"] for o in outcomes if "result" in o}
        self.keys.extend(keys.values())
        return items

    def _list_keys(self, node_id: int) -> None:
        """Record all listed key IDs, and the descriptors that no earlier listing had."""
        start = time.time()
        keys = self.client.read_pages(node_id, "list", namespace=NAMESPACE)
        if keys is not None:
            self._endpoints.history.write_event(
                "list",
                start=start,
                node_id=node_id,
                key_ids=[key["key_id"] for key in keys],
                statuses=[key["status"] for key in keys],
                keys=[
                    {"key_id": key["key_id"], "descriptor": key["descriptor"]}
                    for key in keys
                    if self._listed_descriptors.get(key["key_id"]) != key["descriptor"]
                ],
            )
            self._listed_descriptors |= {key["key_id"]: key["descriptor"] for key in keys}

    def _send_signing_request(self, generator: random.Random, node_id: int) -> None:
        keys = [self._choose_key(generator) for _ in range(generator.choice([1, 1, 1, 1, 2, 7]))]
        self.client.send_items(node_id, "sign", [create_sign_item(generator, key) for key in keys])

    def _send_creation(self, generator: random.Random, node_id: int) -> None:
        self._create_keys(generator, node_id, generator.choice([1, 3]))

    def _send_refresh(self, generator: random.Random, node_id: int) -> None:
        key_ids = {self._choose_key(generator)["key_id"] for _ in range(generator.choice([1, 3]))}
        items = [{"key_id": k, "request_id": generator.randbytes(16).hex()} for k in key_ids]
        self._refresh_requests.append(items)
        self.client.send_items(node_id, "refresh", items)
        if generator.random() < 0.3:
            repeated_items = generator.choice(self._refresh_requests[-30:])
            self.client.send_items(self._choose_node(generator), "refresh", repeated_items)

    def _send_lookup(self, generator: random.Random, node_id: int) -> None:
        self.client.send_items(node_id, "get", [{"key_id": self._choose_key(generator)["key_id"]}])


def create_sign_item(generator: random.Random, key: Json) -> Json:
    scheme = key["descriptor"]["scheme"]
    item = {"key_id": key["key_id"]}
    if scheme == "ed25519" or (scheme == "bip340" and generator.random() < 0.3):
        item["message"] = generator.randbytes(generator.choice([0, 1, 32, 300])).hex()
    else:
        edge_cases = [bytes(32), b"\xff" * 32]
        item["digest"] = generator.choice([generator.randbytes(32)] * 30 + edge_cases).hex()
    if scheme != "ed25519" and generator.random() < 0.5:
        indexes = [generator.choice([0, 1, 77, 2**31 - 1]) for _ in range(generator.randint(1, 4))]
        item["derivation_path"] = "/".join(["m", *map(str, indexes)])
    if scheme == "bip340" and generator.random() < 0.5:
        item["tweak"] = "taproot"
        if generator.random() < 0.5:
            item["merkle_root"] = generator.randbytes(32).hex()
    return item
