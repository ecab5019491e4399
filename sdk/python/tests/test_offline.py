"""The test vectors of docs/api.md, the cluster state, and bad input. These need no cluster."""

import json
import re
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from keymend import ClientKey, ClusterState, InvalidInputError, RefusedError, SignRequest, Taproot
from keymend._dispatch import Call, _record_error
from keymend._encoding import hash_parts, label_parts
from keymend._items import build_create_item, build_sign_item
from keymend._pacing import Cause, Pacing
from keymend._verification import verify_descriptor
from keymend.placement import Layout

DOCUMENT = (Path(__file__).parents[3] / "docs" / "api.md").read_text().split("## Test vectors")[1]
KEY_ID = "66" * 40


def read_vector(name):
    return re.search(rf"(?m)^{name} *[=:] (.*)$", DOCUMENT)[1]


def build_layout(number):
    def build_cell(cell_id):
        node_ids = range(12 * cell_id - 11, 12 * cell_id + 1)
        return {
            "cell_id": cell_id,
            "members": [{"node_id": n, "zone": f"z{n % 3}"} for n in node_ids],
        }

    return {"number": number, "cells": [build_cell(1), build_cell(2)]}


def test_matches_the_documented_vectors():
    client_key, layout = ClientKey(b"\x22" * 32), Layout(build_layout(1))
    assert list(layout.select_holders(client_key.derive_seed(b"\x33" * 16))) == json.loads(
        read_vector("holders")
    )
    descriptor = {
        "namespace": "wallets",
        "scheme": "ed25519",
        "creation_layout": {"number": 1, "digest": layout.layout_id.digest.hex()},
        "group_public_key": "44" * 32,
        "chain_code": "55" * 32,
    }
    verify_descriptor(b"\x11" * 16, bytes.fromhex(read_vector("key_id")), descriptor)
    taproot = SignRequest(KEY_ID, digest=b"\x88" * 32, derivation_path="m/0/1", tweak=Taproot())
    items = [
        build_sign_item(SignRequest(KEY_ID, message=b"hello"), b"\x33" * 16),
        build_sign_item(taproot, b"\x77" * 16),
    ]
    header, _ = client_key.sign_batch(b"\x11" * 16, 1_800_000_000_000, [i.item_hash for i in items])
    assert header == read_vector("Authorization")


def derive_operator(number):
    return Ed25519PrivateKey.from_private_bytes(bytes([number]) * 32)


def encode_operator(number):
    return derive_operator(number).public_key().public_bytes_raw().hex()


def build_operators(*numbers):
    return {"threshold": 2, "keys": list(map(encode_operator, numbers))}


def sign_change(change, *numbers):
    body = json.dumps(change)
    message = label_parts("approval", hash_parts("change", body.encode()))
    approvals = [
        {"operator": encode_operator(n), "signature": derive_operator(n).sign(message).hex()}
        for n in numbers
    ]
    return {"body": body, "approvals": approvals}


def compute_digest(signed):
    return hash_parts("change", signed["body"].encode())[:16].hex()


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


def get_layout_numbers(state):
    return [layout.layout_id.number for layout in state.active_layouts]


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
    ],
)
def test_names_a_bad_signing_field(fields, message):
    with pytest.raises(InvalidInputError, match=message):
        build_sign_item(SignRequest(KEY_ID, **fields), bytes(16))


@pytest.mark.parametrize(
    ("namespace", "scheme", "message"), [("a b", "ed25519", "'a b'"), ("a", "rsa", "'rsa'")]
)
def test_names_a_bad_creation_field(namespace, scheme, message):
    with pytest.raises(InvalidInputError, match=message):
        build_create_item(ClientKey(bytes(32)), namespace, scheme, bytes(16))


@pytest.mark.parametrize(
    ("cause", "expected_count"),
    [(Cause.SILENCE, 2048 + 999), (Cause.SLOWNESS, 256 + 99), (Cause.OVERLOAD, 256 + 999)],
)
def test_extra_attempts_are_a_bounded_fraction_of_the_traffic(monkeypatch, cause, expected_count):
    """S6."""
    monkeypatch.setattr("time.monotonic", lambda: 0.0)
    pacing, granted_count = Pacing(), 0
    for _ in range(10_000):
        pacing.record_calls(1)
        granted_count += pacing.acquire_tokens(cause, 1)
    assert granted_count == expected_count
    assert [pacing.acquire_log_line() for _ in range(2)] == [True, False]


def test_only_three_holders_make_a_refusal_final():
    """S7."""
    call = Call(
        build_sign_item(SignRequest(KEY_ID, message=b""), bytes(16)), b"", (1, 2, 3, 4, 5), 0
    )
    for node_id in (1, 2, 6, 7, 3):
        assert not call.is_finished
        _record_error(call, node_id, RefusedError("key_not_found", False, "scripted"))
    assert call.is_finished
