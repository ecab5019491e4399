"""Python SDK for a keymend threshold-signing cluster.

A client signs each request, sends it straight to a holder of the key, hedges around silent nodes,
and verifies every answer against the key ID. `AsyncClient` needs an event loop; `Client` blocks.
"""

from keymend._native import PreparedBatch
from keymend.async_client import AsyncClient
from keymend.client import Client
from keymend.cluster import ClusterState
from keymend.errors import (
    ApprovalPendingError,
    InvalidInputError,
    KeymendError,
    RefusedError,
    RequestTimeoutError,
    UnreachableError,
    UpgradeRequiredError,
    VerificationError,
)
from keymend.identity import ClientKey
from keymend.keys import Key, KeyDescriptor, KeyStatus, Scheme, Signature, SignRequest, Taproot
from keymend.transactions import SignedTransaction

__all__ = [
    "ApprovalPendingError",
    "AsyncClient",
    "Client",
    "ClientKey",
    "ClusterState",
    "InvalidInputError",
    "Key",
    "KeyDescriptor",
    "KeyStatus",
    "KeymendError",
    "PreparedBatch",
    "RefusedError",
    "RequestTimeoutError",
    "Scheme",
    "SignRequest",
    "Signature",
    "SignedTransaction",
    "Taproot",
    "UnreachableError",
    "UpgradeRequiredError",
    "VerificationError",
]
