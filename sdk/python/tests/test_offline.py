"""The cluster state, the type stubs and bad input. These need no cluster."""

import hashlib
import json
import subprocess
import sys

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from keymend import AsyncClient, Client, ClientKey, ClusterState, InvalidInputError, SignRequest

KEY_ID = "66" * 40


def build_layout(number):
    def build_cell(cell_id):
        node_ids = range(12 * cell_id - 11, 12 * cell_id + 1)
        return {
            "cell_id": cell_id,
            "members": [{"node_id": n, "zone": f"z{n % 3}"} for n in node_ids],
        }

    return {"number": number, "cells": [build_cell(1), build_cell(2)]}


def derive_operator(number):
    return Ed25519PrivateKey.from_private_bytes(bytes([number]) * 32)


def encode_operator(number):
    return derive_operator(number).public_key().public_bytes_raw().hex()


def build_operators(*numbers):
    return {"threshold": 2, "keys": list(map(encode_operator, numbers))}


def hash_body(body):
    return hashlib.sha256(b"keymend/1/change\0" + body.encode()).digest()


def sign_change(change, *numbers):
    body = json.dumps(change)
    message = b"keymend/1/approval\0" + hash_body(body)
    approvals = [
        {"operator": encode_operator(n), "signature": derive_operator(n).sign(message).hex()}
        for n in numbers
    ]
    return {"body": body, "approvals": approvals}


def compute_digest(signed):
    return hash_body(signed["body"])[:16].hex()


GENESIS = sign_change({"genesis": {"nonce": "00" * 16, "operators": build_operators(1, 2, 3)}})
CLUSTER_ID = compute_digest(GENESIS)


def sign_layout(number, *operators, cluster_id=CLUSTER_ID):
    records = [{"layout": build_layout(number)}]
    return sign_change({"records": {"cluster_id": cluster_id, "records": records}}, *operators)


def sign_rotation(new_operators, carried):
    rotation = {
        "cluster_id": CLUSTER_ID,
        "previous": CLUSTER_ID,
        "operators": build_operators(*new_operators),
        "carried": list(map(compute_digest, carried)),
    }
    return sign_change({"rotation": rotation}, 1, 2)


@pytest.fixture
def client():
    """A client of a cluster without nodes."""
    state = ClusterState({"cluster_id": CLUSTER_ID, "changes": [GENESIS, sign_layout(1, 1, 2)]})
    with Client(AsyncClient(state, ClientKey(bytes(32)))) as client:
        yield client


def get_layout_numbers(state):
    return [layout.number for layout in state.active_layouts]


def test_merges_only_changes_that_the_quorum_signed():
    """T1."""
    state = ClusterState({"cluster_id": CLUSTER_ID, "changes": [sign_layout(1, 1, 3), GENESIS]})
    invalid = [
        sign_layout(2, 1),
        sign_layout(3, 1, 1),
        sign_layout(4, 1, 9),
        sign_layout(5, 1, 2, cluster_id="00" * 16),
        sign_layout(6, 1, 2) | {"body": sign_layout(7)["body"]},
    ]
    state.merge_changes([*invalid, sign_layout(8, 2, 3)])
    assert get_layout_numbers(state) == [8, 1]
    for change in invalid:
        with pytest.raises(InvalidInputError, match=compute_digest(change)):
            ClusterState({"cluster_id": CLUSTER_ID, "changes": [GENESIS, change]})


def test_pins_the_operator_chain():
    """T6."""
    carried, dropped = sign_layout(1, 1, 2), sign_layout(2, 1, 2)
    state = ClusterState({"cluster_id": CLUSTER_ID, "changes": [GENESIS, carried, dropped]})
    state.merge_changes([sign_layout(3, 4, 5), sign_rotation([4, 5], [carried])])
    state.merge_changes([sign_rotation([6, 7], []), sign_layout(4, 6, 7), sign_layout(5, 1, 2)])
    assert get_layout_numbers(state) == [3, 1]


def test_reads_ordinary_variants_of_its_files(tmp_path):
    path = tmp_path / "file"
    for read_file in ClientKey.from_file, ClusterState.from_file:
        with pytest.raises(FileNotFoundError, match=str(path)):
            read_file(path)
    path.write_bytes(b"\xef\xbb\xbf# key\r\n\r\n 0X" + b"AB" * 32 + b"\r\n\r\n")
    assert ClientKey.from_file(path).public_key == ClientKey(b"\xab" * 32).public_key
    path.write_text("ab" * 33)
    with pytest.raises(InvalidInputError, match="not a private key file") as error:
        ClientKey.from_file(path)
    assert "abab" not in str(error.value)
    with pytest.raises(InvalidInputError, match="cluster file"):
        ClusterState.from_file(path)
    cluster_file = {"cluster_id": CLUSTER_ID.upper(), "changes": [GENESIS]}
    path.write_text(json.dumps(cluster_file, indent=1), encoding="utf-8-sig", newline="\r\n")
    assert ClusterState.from_file(path).cluster_id.hex() == CLUSTER_ID


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({}, "exactly one of message and digest"),
        ({"message": b"", "digest": bytes(32)}, "exactly one of message and digest"),
        ({"message": "00ff"}, "message has type str"),
        ({"digest": bytes(31)}, "digest has 31 bytes"),
        ({"message": bytes(256 * 1024 + 1)}, "message has 262145 bytes"),
        ({"message": b"", "derivation_path": "m/44'/0"}, "hardened"),
        ({"message": b"", "derivation_path": "m/2147483648"}, "hardened"),
        ({"message": b"", "derivation_path": "m/0//1"}, "not an integer"),
        ({"message": b"", "derivation_path": "m" + "/0" * 256}, "more than 255"),
        ({"message": b"", "tweak": "taproot"}, "tweak has type str"),
        ({"message": b"", "request_id": "abc"}, "request_id"),
    ],
)
def test_names_a_bad_signing_field(client, fields, message):
    with pytest.raises(InvalidInputError, match=message):
        client.sign(KEY_ID, **fields)
    [error] = client.sign_batch([SignRequest(KEY_ID, **fields)])
    assert isinstance(error, InvalidInputError)
    assert message in str(error)


@pytest.mark.parametrize(
    ("namespace", "scheme", "message"), [("a b", "ed25519", '"a b"'), ("a", "rsa", '"rsa"')]
)
def test_names_a_bad_creation_field(client, namespace, scheme, message):
    with pytest.raises(InvalidInputError, match=message):
        client.create_key(namespace, scheme)


def test_stubs_match_the_native_module():
    subprocess.run([sys.executable, "-m", "mypy.stubtest", "keymend._native"], check=True)
