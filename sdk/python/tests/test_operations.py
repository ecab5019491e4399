"""Every operation against a local cluster. embit and cryptography check the results."""

import asyncio
import dataclasses
import hashlib
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from embit import bip32, ec

from keymend import (
    AsyncClient,
    Client,
    ClientKey,
    ClusterState,
    InvalidInputError,
    RefusedError,
    Signature,
    SignRequest,
    Taproot,
)

DIGEST = hashlib.sha256(b"transaction").digest()


def verify_ed25519(key, message, result):
    Ed25519PublicKey.from_public_bytes(key.group_public_key).verify(result.signature, message)


@pytest.mark.parametrize("length", [0, 1232, 256 * 1024])
def test_signs_ed25519_messages(client, length):
    key = client.create_key("Wallets", "ed25519")
    message = b"\0" * length
    verify_ed25519(key, message, client.sign("0x" + key.key_id.upper(), message=message))


@pytest.mark.parametrize("path", ["m", "m/0/2147483647"])
def test_signs_ecdsa_under_the_child_of_the_xpub(client, path):
    key = client.create_key("wallets", "ecdsa-secp256k1")
    child = bip32.HDKey.from_string(key.export_xpub()).derive(path).key
    result = client.sign(key.key_id, digest=DIGEST, derivation_path=path)
    assert result.public_key == child.sec()
    assert child.verify(ec.Signature.parse(result.encode_der()), DIGEST)


@pytest.mark.parametrize("tweak", [None, Taproot(), Taproot(DIGEST)])
def test_signs_bip340_under_the_taproot_output_key(client, tweak):
    key = client.create_key("wallets", "bip340")
    for path in (f"m/{index}" for index in range(6)):
        child = bip32.HDKey.from_string(key.export_xpub()).derive(path).key
        expected = child.taproot_tweak(tweak.merkle_root or b"") if tweak else child
        result = client.sign(key.key_id, digest=DIGEST, derivation_path=path, tweak=tweak)
        assert result.public_key == expected.xonly()
        assert expected.schnorr_verify(ec.SchnorrSig(result.signature), DIGEST)


def test_refresh_keeps_the_public_key(client):
    keys = client.create_keys("wallets", "ed25519", 3)
    refreshed = [
        client.refresh_key(keys[0].key_id),
        *client.refresh_keys(k.key_id for k in keys[1:]),
    ]
    for key, new in zip(keys, refreshed, strict=True):
        assert new.group_public_key == key.group_public_key
        assert abs(new.version / 1000 - time.time()) < 60
        assert client.get_key(key.key_id).group_public_key == key.group_public_key


def test_name_yields_one_key(client):
    with pytest.raises(RefusedError, match="key_not_found"):
        client.get_key_by_name("named", "Customer-1")
    key = client.get_or_create_key("named", "Customer-1", "bip340")
    assert (key.name, key.is_imported) == ("Customer-1", False)
    assert client.get_or_create_key("named", "Customer-1", "bip340") == key
    assert [client.get_key_by_name("named", "Customer-1"), *client.list_keys("named")] == [key, key]
    child = dataclasses.replace(key, xpub_position=b"\3abcd" + (7).to_bytes(4))
    exported = bip32.HDKey.from_string(child.export_xpub())
    assert (exported.depth, exported.fingerprint, exported.child_number) == (3, b"abcd", 7)


def test_lists_each_key_of_a_namespace_once(client):
    """A page of this cluster has about 500 keys."""
    key_ids = sorted(key.key_id for key in client.create_keys("listed", "ed25519", 2000))
    client.create_key("unlisted", "ed25519")
    assert [key.key_id for key in client.list_keys("listed")] == key_ids
    with ProcessPoolExecutor() as pool:
        assert len(list(client.list_keys(executor=pool))) > len(key_ids)


def test_batch_returns_each_result_at_its_index(client):
    keys = client.create_keys("wallets", "ed25519", 7)
    requests = [SignRequest(keys[i % 7].key_id, message=b"%d" % i) for i in range(600)]
    requests[1] = SignRequest("abc", message=b"")
    requests[2] = SignRequest("00" * 40, message=b"")
    results = client.sign_batch(requests)
    assert isinstance(results[1], InvalidInputError)
    assert results[2].code == "key_not_found"
    for index in [0, *range(3, 600)]:
        verify_ed25519(keys[index % 7], requests[index].message, results[index])
    assert client.sign_batch([]) == []


def test_threads_share_a_client(client):
    key = client.create_key("wallets", "ed25519")
    messages = [b"%d" % index for index in range(40)]
    with ThreadPoolExecutor(8) as pool:
        results = pool.map(lambda message: client.sign(key.key_id, message=message), messages)
    for message, result in zip(messages, results, strict=True):
        verify_ed25519(key, message, result)


def test_async_client_signs_and_reads_the_status(cluster):
    async def run_calls():
        paths = cluster.directory / "cluster.json", cluster.directory / "client.key"
        async with AsyncClient.from_files(*paths, 60) as client:
            key = await client.create_key("wallets", "bip340")
            return await client.sign(key.key_id, message=b"any"), await client.get_node_status(3)

    signature, status = asyncio.run(run_calls())
    assert isinstance(signature, Signature)
    assert (status["node_id"], status["state"]) == (3, "serving")


def test_reports_refusals(cluster, client):
    key = client.create_key("wallets", "ecdsa-secp256k1")
    with pytest.raises(RefusedError, match=r"invalid_request.*digest") as refusal:
        client.sign(key.key_id, message=DIGEST)
    assert not refusal.value.retryable
    state = ClusterState.from_file(cluster.directory / "cluster.json")
    with (
        Client(AsyncClient(state, ClientKey(bytes(32)), 60)) as stranger,
        pytest.raises(RefusedError, match="unauthenticated"),
    ):
        stranger.sign(key.key_id, digest=DIGEST)


def test_argument_of_another_type_is_invalid_input(client):
    key_id = client.create_key("wallets", "ed25519").key_id
    signature, error = client.sign_batch([SignRequest(key_id, message=b"message"), None])
    assert isinstance(signature, Signature)
    assert isinstance(error, InvalidInputError)
    assert "expected a SignRequest" in str(error)
    with pytest.raises(InvalidInputError, match="node_id"):
        client.get_node_status(-1)
