"""Opens connections: resolves host names, and checks each server's TLS key (T2)."""

import asyncio
import contextlib
import functools
import logging
import socket
import ssl
from typing import Any

import aiohttp
from aiohttp.abc import AbstractResolver, ResolveResult
from aiohttp.connector import Connection
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

_logger = logging.getLogger("keymend")
# How long a lookup is awaited if the addresses from an earlier one can be used instead.
_REFRESH_TIMEOUT_S = 0.05

_Query = tuple[str, int, socket.AddressFamily]


class CachingResolver(AbstractResolver):
    """Has one lookup in flight for each host, and keeps the last addresses.

    A lookup continues when its caller times out. The C library waits 5 s for a silent name server
    before it asks the next one, which is longer than a probe may take.
    """

    def __init__(self, resolver: AbstractResolver) -> None:
        self._resolver = resolver
        self._addresses: dict[_Query, list[ResolveResult]] = {}
        self._lookups: dict[_Query, asyncio.Task[OSError | None]] = {}

    async def resolve(
        self, host: str, port: int = 0, family: socket.AddressFamily = socket.AF_INET
    ) -> list[ResolveResult]:
        """Return the addresses. Only a name that has never resolved waits for a slow lookup."""
        query = host, port, family
        if query not in self._lookups or self._lookups[query].done():
            self._lookups[query] = asyncio.create_task(self._run_lookup(query))
        lookup = self._lookups[query]
        if query in self._addresses:
            await asyncio.wait([lookup], timeout=_REFRESH_TIMEOUT_S)
        elif error := await asyncio.shield(lookup):
            raise error
        return list(self._addresses[query])

    async def close(self) -> None:
        """End the lookups in flight."""
        for lookup in self._lookups.values():
            lookup.cancel()
        await asyncio.gather(*self._lookups.values(), return_exceptions=True)
        await self._resolver.close()

    async def _run_lookup(self, query: _Query) -> OSError | None:
        try:
            self._addresses[query] = await self._resolver.resolve(*query)
        except OSError as error:
            _logger.debug("the DNS lookup of %s failed: %s", query[0], error)
            return error
        return None


class PinningConnector(aiohttp.TCPConnector):
    """T2: compares the server's key on the established connection, before anything is sent.

    A hook in the `ssl` module would be skipped by packages that replace `ssl.SSLContext`.
    """

    def __init__(self, resolver: AbstractResolver) -> None:
        # Without a connection limit, requests to silent nodes cannot block the others.
        super().__init__(limit=0, resolver=resolver, use_dns_cache=False)
        self._contexts: dict[bytes | None, ssl.SSLContext] = {}
        self._expected_keys: dict[object, bytes | None] = {}

    def get_tls_context(self, public_key: bytes | None) -> ssl.SSLContext:
        """Return the context of requests to a server with `public_key`. `None` accepts any key.

        Connections are pooled by context, so those to a fenced incarnation are never used again.
        """
        if public_key not in self._contexts:
            context = self._contexts[public_key] = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            context.minimum_version = ssl.TLSVersion.TLSv1_3
            context.check_hostname = False
            context.verify_mode = ssl.CERT_NONE
            self._expected_keys[context] = public_key
        return self._contexts[public_key]

    async def connect(self, req: aiohttp.ClientRequest, *args: Any, **kwargs: Any) -> Connection:
        """Return a connection whose server has the key that the context of `req` expects."""
        expected_key = self._expected_keys[req.ssl]
        connection = await super().connect(req, *args, **kwargs)
        if expected_key is not None and _read_public_key(connection) != expected_key:
            connection.close()
            raise aiohttp.ClientConnectionError("the key is not the approved incarnation")
        return connection


def _read_public_key(connection: Connection) -> bytes | None:
    tls = connection.transport and connection.transport.get_extra_info("ssl_object")
    return _parse_public_key(tls.getpeercert(binary_form=True) or b"") if tls else None


@functools.lru_cache(maxsize=4096)
def _parse_public_key(certificate: bytes) -> bytes | None:
    with contextlib.suppress(ValueError):
        key = x509.load_der_x509_certificate(certificate).public_key()
        if isinstance(key, Ed25519PublicKey):
            return key.public_bytes_raw()
    return None
