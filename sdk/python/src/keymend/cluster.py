"""The operator-signed cluster state, which authenticates itself."""

import json
import os
from collections.abc import Iterable
from pathlib import Path
from typing import Any, NamedTuple, Self

from keymend import _native
from keymend.keys import KeyStatus

Json = dict[str, Any]


class NodeRecord(NamedTuple):
    """Where a node runs."""

    sequence: int
    removed: bool
    zone: str
    peer_address: str
    api_address: str


class Incarnation(NamedTuple):
    """One disk of a node. Certificates refer to it by `digest`."""

    node_id: int
    number: int
    public_key: bytes
    digest: bytes


class LayoutId(NamedTuple):
    """Identifies and orders layouts."""

    number: int
    digest: bytes


class ClusterState:
    """Verified changes, and the nodes and layouts that result from them.

    A client copies the state that it is given.

    Attributes:
        path: The file that the state was read from. A client adds newer changes to it (T6).
    """

    def __init__(self, cluster_file: Json) -> None:
        """Verify the content of a cluster file.

        Every change must be valid, unless it is of a later release, which may have further ways to
        authorize one (C3).
        """
        self._native = _native.ClusterState(json.dumps(cluster_file))
        self.path: Path | None = None

    @classmethod
    def from_file(cls, path: str | os.PathLike[str]) -> Self:
        """Read and verify a `cluster.json`."""
        state = cls.__new__(cls)
        state._native, state.path = _native.ClusterState.from_file(path), Path(path).absolute()
        return state

    @property
    def cluster_id(self) -> bytes:
        """The digest of the genesis change."""
        return self._native.get_cluster_id()

    @property
    def nodes(self) -> dict[int, NodeRecord]:
        """The nodes that are not removed, by node ID."""
        return {node_id: NodeRecord(*node) for node_id, node in self._native.list_nodes().items()}

    @property
    def incarnations(self) -> dict[bytes, Incarnation]:
        """Every approved incarnation, fenced ones included, by digest."""
        items = map(Incarnation._make, self._native.list_incarnations(are_current=False))
        return {item.digest: item for item in items}

    @property
    def current_incarnations(self) -> dict[int, Incarnation]:
        """The current incarnation of each of `nodes` that has one."""
        items = map(Incarnation._make, self._native.list_incarnations(are_current=True))
        return {item.node_id: item for item in items}

    @property
    def active_layouts(self) -> list[LayoutId]:
        """The layouts that can contain keys, newest first."""
        return list(map(LayoutId._make, self._native.list_active_layouts()))

    @property
    def key_statuses(self) -> dict[str, KeyStatus]:
        """The status of each key for which a valid change sets one, by key ID."""
        return self._native.list_key_statuses()

    @property
    def required_version(self) -> str | None:
        """The release that the state needs, if that is newer than this SDK (C3)."""
        return self._native.get_required_version()

    def encode_file(self) -> Json:
        """Return the content of a cluster file with every valid change and every skipped one."""
        cluster_file: Json = json.loads(self._native.encode_file())
        return cluster_file

    def merge_changes(self, signed_changes: Iterable[Json]) -> None:
        """Apply the valid ones among `signed_changes`, in any order."""
        self._native.merge_changes(json.dumps(list(signed_changes)))

    def compute_digest(self) -> bytes:
        """Return a digest that is equal for two states exactly when their changes are."""
        return self._native.get_digest()
