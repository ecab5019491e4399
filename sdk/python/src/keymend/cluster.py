"""The operator-signed cluster state, which authenticates itself."""

import contextlib
import copy
import json
import os
from collections.abc import Iterable
from pathlib import Path
from typing import Any, NamedTuple

from keymend._change import Change, is_later_release, parse_version
from keymend._encoding import (
    KEY_ID_BYTES,
    Json,
    hash_parts,
    parse_hex,
    reject_malformed,
    require,
)
from keymend.errors import InvalidInputError, VerificationError
from keymend.keys import KeyStatus
from keymend.placement import Layout, LayoutId

# In a tie, the later one wins (T7).
_STATUS_ORDER: list[KeyStatus] = ["destroyed", "enabled", "disabled", "pending_destruction"]


class NodeRecord(NamedTuple):
    """Where a node runs. The greatest record of a node wins."""

    sequence: int
    removed: bool
    zone: str
    peer_address: str
    api_address: str


class Incarnation(NamedTuple):
    """One disk of a node. The greatest incarnation of a node is current."""

    node_id: int
    number: int
    proposed_at_ms: int
    public_key: bytes

    @classmethod
    def from_json(cls, body: Json) -> "Incarnation":
        """Decode a record. One of release 0.1.0 has no time, and so loses every tie (T7)."""
        public_key = parse_hex("key", body["public_key"], 32)
        return cls(body["node_id"], body["number"], body.get("proposed_at_ms", 0), public_key)

    def compute_digest(self) -> bytes:
        """Return the digest by which certificates refer to this incarnation."""
        parts = self.node_id.to_bytes(4), self.number.to_bytes(8), self.public_key
        return hash_parts("incarnation", *parts)[:16]


def _find_records(changes: Iterable[Change], kind: str) -> list[Any]:
    changes = (change for change in changes if change.kind == "records")
    return [r[kind] for change in changes for r in change.content["records"] if kind in r]


def _list_incarnations(changes: Iterable[Change]) -> list[Incarnation]:
    """Return the approvals in ascending order, so that the last one of each node wins."""
    return sorted(map(Incarnation.from_json, _find_records(changes, "incarnation")))


def _select_nodes(changes: list[Change]) -> dict[int, NodeRecord]:
    """T7: the addresses that came with an abandoned approval lose against all others."""
    approval_times = {(i.node_id, i.number): i.proposed_at_ms for i in _list_incarnations(changes)}
    ranked = []
    for change in changes:
        approvals = {item.node_id: item for item in _list_incarnations([change])}
        for body in _find_records([change], "node"):
            approval = approvals.get(body["node_id"])
            is_abandoned = approval is not None and (
                approval.proposed_at_ms < approval_times[approval.node_id, approval.number]
            )
            node = NodeRecord(*(body[field] for field in NodeRecord._fields))
            ranked.append((body["node_id"], not is_abandoned, node))
    return {node_id: node for node_id, _, node in sorted(ranked)}


def _select_key_statuses(changes: list[Change]) -> dict[str, KeyStatus]:
    ranked = []
    for body in _find_records(changes, "key_status"):
        # A status with a field is an object with one member.
        status: Any = body["status"] if isinstance(body["status"], str) else min(body["status"])
        # C3: an unknown status disables its key.
        status = status if status in _STATUS_ORDER else "disabled"
        key_id = parse_hex("key_id", body["key_id"], KEY_ID_BYTES).hex()
        ranked.append((body["sequence"], _STATUS_ORDER.index(status), key_id))
    return {key_id: _STATUS_ORDER[rank] for _, rank, key_id in sorted(ranked)}


class ClusterState:
    """Verified changes, and the nodes and layouts that result from them.

    Attributes:
        cluster_id: The digest of the genesis change.
        nodes: The nodes that are not removed, by node ID.
        incarnations: Every approved incarnation, fenced ones included, by digest.
        current_incarnations: The current incarnation of each of `nodes` that has one.
        layouts: Every layout, retired ones included.
        active_layouts: The layouts that can contain keys, newest first.
        key_statuses: The status of each key for which a valid change sets one, by key ID.
        required_version: The release that the state needs, if that is newer than this SDK (C3).
        path: The file that the state was read from. A client adds newer changes to it (T6).
    """

    def __init__(self, cluster_file: Json) -> None:
        """Verify the content of a cluster file.

        Every change must be valid, unless it is of a later release, which may have further ways to
        authorize one (C3).
        """
        with reject_malformed("the cluster file", InvalidInputError):
            self.cluster_id = parse_hex("cluster_id", cluster_file["cluster_id"], 16)
            changes = [Change.from_json(signed) for signed in cluster_file["changes"]]
            later = {c.digest: c for c in changes if is_later_release(c.get_min_version("node"))}
        by_digest = {change.digest: change for change in changes}
        genesis = by_digest.get(self.cluster_id)
        if genesis is None or genesis.kind != "genesis":
            raise InvalidInputError(f"the genesis of cluster_id {self.cluster_id.hex()} is missing")
        self.path: Path | None = None
        self._operator_link = genesis
        self._requires_new_quorum = False
        self._carried: set[bytes] = set()
        self._omitted: dict[bytes, Change] = {}
        self._changes = {genesis.digest: genesis}
        self._rebuild_records()
        self._merge_parsed(changes)
        self._skipped = {d: change for d, change in later.items() if d not in self._changes}
        if refused := by_digest.keys() - self._changes.keys() - later.keys():
            raise InvalidInputError(f"change {min(refused).hex()} of the cluster file is invalid")

    @classmethod
    def from_file(cls, path: str | os.PathLike[str]) -> "ClusterState":
        """Read and verify a `cluster.json`."""
        with reject_malformed(f"cluster file {os.fspath(path)!r}", InvalidInputError):
            cluster_file = json.loads(Path(path).read_text(encoding="utf-8-sig"))
        state = cls(cluster_file)
        state.path = Path(path).absolute()
        return state

    def encode_file(self) -> Json:
        """Return the content of a cluster file with every valid change and every skipped one."""
        kept = self._skipped | self._changes
        changes = [kept[digest].encode_json() for digest in sorted(kept)]
        return {"cluster_id": self.cluster_id.hex(), "changes": changes}

    def merge_changes(self, signed_changes: Iterable[Json]) -> None:
        """Apply the valid ones among `signed_changes`, in any order."""
        with reject_malformed("the cluster state"):
            changes = [Change.from_json(signed) for signed in signed_changes]
        self._merge_parsed(changes)

    def compute_digest(self) -> bytes:
        """Return a digest that is equal for two states exactly when their changes are."""
        return hash_parts("state", *sorted(self._changes))[:16]

    def _merge_parsed(self, changes: list[Change]) -> None:
        if new := [change for change in changes if change.digest not in self._changes]:
            self._accept_changes(new)
            self._rebuild_records()

    def _accept_changes(self, new: list[Change]) -> None:
        # Rotations go first, because they decide which other changes are valid.
        while rotation := next((c for c in new if self._is_valid(c, "rotation")), None):
            self._operator_link = self._changes[rotation.digest] = rotation
            self._requires_new_quorum |= rotation.content.get("requires_new_quorum", False)
            self._carried = {bytes.fromhex(digest) for digest in rotation.content["carried"]}
            # T6: retired operators authorize only the changes that the rotation carries forward.
            for digest, change in list(self._changes.items()):
                if change.kind == "records" and not self._is_valid(change, "records"):
                    self._omitted[digest] = self._changes.pop(digest)
        self._changes |= {c.digest: c for c in new if self._is_valid(c, "records")}

    def _is_valid(self, change: Change, kind: str) -> bool:
        with contextlib.suppress(VerificationError), reject_malformed("a change"):
            content, link = change.content, self._operator_link
            if change.kind != kind or parse_hex("id", content["cluster_id"], 16) != self.cluster_id:
                return False
            if kind == "rotation":
                # T6: the chain never forks.
                is_next = parse_hex("previous", content["previous"], 16) == link.digest
                # T6: only the history of release 0.1.0 lacks the approvals of the new quorum.
                has_new_form = change.header or content.get("requires_new_quorum")
                quorums = [link, change] if has_new_form or self._requires_new_quorum else [link]
                is_approved = is_next and all(map(change.is_approved_under, quorums))
                return is_approved and change.is_submitted_under(link)
            if change.digest in self._carried or (
                change.is_approved_under(link) and change.is_submitted_under(link)
            ):
                # Like a node, refuse the whole change if one of its layouts is invalid.
                return all(Layout(r["layout"]) for r in content["records"] if "layout" in r)
        return False

    def _list_unresolved_omissions(self) -> list[Change]:
        """T6: the changes that a rotation omitted here, and that nobody has adopted or lifted."""
        changes = self._changes.values()
        resolved = {parse_hex("adopt", digest, 16) for digest in _find_records(changes, "adopt")}
        resolved |= {hash_parts("change", b.encode())[:16] for b in _find_records(changes, "lift")}
        return [self._omitted[d] for d in self._omitted.keys() - self._changes.keys() - resolved]

    def _rebuild_records(self) -> None:
        changes, omitted = list(self._changes.values()), self._list_unresolved_omissions()
        versions = (change.get_min_version("client") for change in changes + omitted)
        min_version = max(versions, key=parse_version)
        self.required_version = min_version if is_later_release(min_version) else None
        # T6: an omitted change grants nothing, but its removals and fencings stay in force.
        removed = {body["node_id"] for body in _find_records(omitted, "node") if body["removed"]}
        fencings = {item.node_id: item for item in _list_incarnations(omitted)}

        def is_fenced(item: Incarnation) -> bool:
            fencing = fencings.get(item.node_id, item)
            return fencing > item and fencing.public_key != item.public_key

        self.nodes = {
            node_id: node
            for node_id, node in _select_nodes(changes).items()
            if not node.removed and node_id not in removed
        }
        incarnations = _list_incarnations(changes)
        self.incarnations = {item.compute_digest(): item for item in incarnations}
        newest = {item.node_id: item for item in incarnations if item.node_id in self.nodes}
        self.current_incarnations = {n: item for n, item in newest.items() if not is_fenced(item)}
        self.key_statuses = _select_key_statuses(changes)
        layouts = map(Layout, _find_records(changes, "layout"))
        self.layouts = {layout.layout_id: layout for layout in layouts}
        retired = set(map(LayoutId.from_json, _find_records(changes, "retire_layout")))
        self.active_layouts = [
            self.layouts[layout_id]
            for age, layout_id in enumerate(sorted(self.layouts, reverse=True))
            if age == 0 or layout_id not in retired
        ]


class PageCollector:
    """Verifies the pages of a download, so that only valid changes occupy memory (T3)."""

    def __init__(self, state: ClusterState) -> None:
        """Start from a copy of `state`, which stays unchanged."""
        self._verifier = copy.copy(state)
        self._verifier._changes = dict(state._changes)
        self._verifier._omitted = {}
        self._collected: dict[bytes, Change] = {}

    def add_page(self, signed_changes: Iterable[Json]) -> int:
        """Keep the valid changes, of which one must be new, and return the new ones' length."""
        verifier = self._verifier
        page = [Change.from_json(signed) for signed in signed_changes]
        verifier._accept_changes([c for c in page if c.digest not in verifier._changes])
        new = {
            change.digest: verifier._changes[change.digest]
            for change in page
            if change.digest in verifier._changes and change.digest not in self._collected
        }
        require(bool(new), "a page of cluster state has no valid change")
        self._collected |= new
        return sum(len(change.body) for change in new.values())

    def list_changes(self) -> list[Json]:
        """Return the changes of all pages."""
        return [change.encode_json() for change in self._collected.values()]
