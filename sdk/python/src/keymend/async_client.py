"""The client for asyncio programs."""

import json
import os
from collections.abc import AsyncIterator, Iterable, Mapping
from concurrent.futures import Executor
from typing import Self

from keymend import _native
from keymend._native import ClientKey, PreparedBatch
from keymend._waiting import Wait, await_call
from keymend.cluster import ClusterState, Json
from keymend.errors import KeymendError
from keymend.keys import Key, Scheme, Signature, SignRequest, Taproot
from keymend.transactions import (
    SignedTransaction,
    encode_base64,
    encode_json,
    encode_typed_data,
    list_texts,
)

DEFAULT_TIMEOUT_S = 10.0


class AsyncClient:
    """A client of one cluster. Use it as an async context manager, or call `close`.

    Single operations raise a `KeymendError`. Batch operations return one result or one error per
    item, in order, and their timeout applies to each chunk of 256 items.

    The methods that sign whole transactions take accounts, `KEY_ID` or `KEY_ID/m/0/1`, and first
    obtain the approval of each of `cosigner_urls`.

    It has threads of its own, which a forked process lacks: there, each call raises
    `InvalidInputError`.
    """

    def __init__(
        self,
        state: ClusterState,
        client_key: ClientKey,
        timeout_s: float = DEFAULT_TIMEOUT_S,
        *,
        cosigner_urls: str | Iterable[str] = (),
    ) -> None:
        urls = list_texts(cosigner_urls)
        self._native = _native.Client(state._native, state.path, client_key, timeout_s, urls)
        self._wait: Wait = await_call

    @classmethod
    def from_files(
        cls,
        cluster_path: str | os.PathLike[str],
        key_path: str | os.PathLike[str],
        timeout_s: float = DEFAULT_TIMEOUT_S,
        *,
        cosigner_urls: str | Iterable[str] = (),
    ) -> Self:
        """Read a cluster file and a private key file."""
        state, client_key = ClusterState.from_file(cluster_path), ClientKey.from_file(key_path)
        return cls(state, client_key, timeout_s, cosigner_urls=cosigner_urls)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Close all connections and end the threads. A forked process leaves them to its parent."""
        try:
            if self._native.is_open():
                await self._wait(self._native.update_cluster_file())
        finally:
            self._native.stop_threads()

    async def sign(
        self,
        key_id: str,
        *,
        message: bytes | None = None,
        digest: bytes | None = None,
        derivation_path: str = "m",
        tweak: Taproot | None = None,
        request_id: str | None = None,
    ) -> Signature:
        """Sign, and verify the signature under the key that `key_id` proves. See `SignRequest`."""
        request = SignRequest(
            key_id,
            message=message,
            digest=digest,
            derivation_path=derivation_path,
            tweak=tweak,
            request_id=request_id,
        )
        return await self._wait(self._native.sign(request))

    async def sign_batch(self, requests: Iterable[SignRequest]) -> list[Signature | KeymendError]:
        """Sign each of `requests`. Keys and schemes may differ."""
        return await self._wait(self._native.sign_batch(requests))

    async def sign_ethereum_transaction(
        self, account: str, transaction: Mapping[str, object] | bytes | str
    ) -> SignedTransaction:
        """Sign the complete fields of `eth_signTransaction`, or an encoded unsigned transaction."""
        if isinstance(transaction, Mapping) and transaction.get("to") == b"":
            # This is how web3.py marks the creation of a contract.
            transaction = {**transaction, "to": None}
        return await self._sign_content(account, "ethereum_transaction", encode_json(transaction))

    async def sign_typed_data(
        self, account: str, typed_data: Mapping[str, object] | str
    ) -> SignedTransaction:
        """Sign EIP-712 data, which has `types`, `primaryType`, `domain` and `message`."""
        return await self._sign_content(account, "typed_data", encode_typed_data(typed_data))

    async def sign_personal_message(self, account: str, message: bytes) -> SignedTransaction:
        """Sign `message` with the prefix of EIP-191."""
        return await self._sign_content(account, "personal_message", message)

    async def sign_psbt(
        self, accounts: str | Iterable[str], psbt: bytes | str
    ) -> SignedTransaction:
        """Sign each segwit or Taproot input of `accounts` and their children. Text is base64."""
        return await self._sign_content(accounts, "psbt", encode_base64(psbt))

    async def sign_solana_transaction(
        self, accounts: str | Iterable[str], transaction: bytes | str
    ) -> SignedTransaction:
        """Add the signatures of `accounts` to a serialized transaction. Text is base64."""
        return await self._sign_content(accounts, "solana_transaction", encode_base64(transaction))

    async def _sign_content(
        self, accounts: str | Iterable[str], format_name: str, content: bytes
    ) -> SignedTransaction:
        call = self._native.sign_transaction(list_texts(accounts), format_name, content)
        return await self._wait(call)

    async def prepare_batch(self, requests: Iterable[SignRequest]) -> PreparedBatch:
        """Fix the IDs and the expiry of 1 to 4,096 `requests`, for co-signers to approve.

        This contacts no node. `sign_prepared` must finish within the next 240 s.
        """
        return await self._wait(self._native.prepare_batch(requests))

    async def sign_prepared(
        self, batch: PreparedBatch, cosignatures: Iterable[str]
    ) -> list[Signature | KeymendError]:
        """Sign `batch`. Each of `cosignatures` is a result of its `create_cosignature`."""
        header = cosignatures if isinstance(cosignatures, str) else ",".join(cosignatures)
        return await self._wait(self._native.sign_prepared(batch, header))

    async def create_key(self, namespace: str, scheme: Scheme, token: bytes | None = None) -> Key:
        """Create a key. It is durable, and its public key is verified, when this returns.

        Every call with the same 32-byte `token` returns the same key. The token fixes the holders,
        so the call fails while one of them is unreachable. After the error `creation_conflict`,
        discard the token and use a new one. The token is bound to the client key: with another
        client key, it creates another key.
        """
        return await self._wait(self._native.create_key(namespace, scheme, token))

    async def create_keys(
        self, namespace: str, scheme: Scheme, count: int
    ) -> list[Key | KeymendError]:
        """Create `count` keys.

        An abandoned creation can still finish and leave a surplus key. So unlike `create_key`, this
        waits half the timeout for a holder that has stopped answering.
        """
        return await self._wait(self._native.create_keys(namespace, scheme, count))

    async def get_or_create_key(self, namespace: str, name: str, scheme: Scheme) -> Key:
        """Return the one key that has `name` in `namespace`, and create it if there is none."""
        return await self._wait(self._native.get_or_create_key(namespace, name, scheme))

    async def get_key_by_name(self, namespace: str, name: str) -> Key:
        """Return the key that has `name` in `namespace`. Names are case-sensitive."""
        return await self._wait(self._native.get_key_by_name(namespace, name))

    async def get_key(self, key_id: str) -> Key:
        """Return a settled version of the key, after verifying its certificate."""
        return await self._wait(self._native.get_key(key_id))

    async def refresh_key(self, key_id: str) -> Key:
        """Replace the key's shares and return the new version. The public key does not change."""
        return await self._wait(self._native.refresh_key(key_id))

    async def refresh_keys(self, key_ids: Iterable[str]) -> list[Key | KeymendError]:
        """Refresh each of `key_ids`."""
        return await self._wait(self._native.refresh_keys(key_ids))

    async def list_keys(
        self, namespace: str | None = None, *, executor: Executor | None = None
    ) -> AsyncIterator[Key]:
        """Yield the keys of `namespace`, or of all namespaces, with verified certificates.

        Verification uses all cores, so `executor` is ignored.
        """
        scan = await self._wait(self._native.scan_keys(namespace))
        while (keys := await self._wait(self._native.fetch_page(scan))) is not None:
            for key in keys:
                yield key

    async def get_node_status(self, node_id: int) -> Json:
        """Return the status that `node_id` reports, as `NodeStatus` in docs/openapi.json."""
        status: Json = json.loads(await self._wait(self._native.get_node_status(node_id)))
        return status
