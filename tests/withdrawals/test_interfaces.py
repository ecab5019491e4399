"""`keymend sign`, `keymend approval`, `keymend cosigner serve` and the gateway's token routes."""

import asyncio
import base64
import contextlib
import functools
import json
import os
import resource
import signal
import ssl
import subprocess
import textwrap
import threading
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, HTTPServer

import chains
import pytest
import requests
import rlp
from chains import ETHER, Coin, Solana, build_ethereum_transaction, build_psbt, verify_inputs
from custodian import expect_denial, format_rule
from embit import ec, script
from embit.finalizer import finalize_psbt
from embit.psbt import PSBT
from embit.transaction import SIGHASH, TransactionOutput
from eth_account import Account
from eth_account.messages import encode_defunct, encode_typed_data
from gateway_service import KnownIssueError
from local_cluster import TIMEOUT_S
from processes import NAMESPACE
from solders.system_program import transfer
from solders.transaction import VersionedTransaction

from keymend import ApprovalPendingError, AsyncClient, Client

RECIPIENT = chains.ETHEREUM_RECIPIENT
ETHEREUM = {"chain": chains.ETHEREUM_CHAIN, "recipients": [RECIPIENT]}


@pytest.fixture(scope="module")
def keys(custodian):
    """Return a key of each scheme in the namespace `default`, which has no policy."""
    with custodian.cluster.create_client() as client:
        return [
            client.create_key("default", scheme)
            for scheme in ("ecdsa-secp256k1", "bip340", "ed25519")
        ]


@pytest.fixture
def sign_text(custodian):
    def run_sign(key, option, text, *options):
        result = custodian.run_command(
            "sign", key.key_id, option, "-", *options, standard_input=text
        )
        assert result.returncode == 0, result.stderr
        return result.stdout.strip()

    return run_sign


def test_command_signs_each_ethereum_format(sign_text, keys, token):
    address, options = chains.derive_ethereum_address(keys[0], "m/3"), ["--derivation-path=m/3"]
    legacy = {"chainId": "0x1", "nonce": 0, "to": RECIPIENT.lower(), "gas": "21000", "gasPrice": 1}
    access_list = [{"address": RECIPIENT, "storageKeys": ["0x" + "11" * 32]}]
    # Eight signatures of each type have both parities, except with a chance of 1 in 128.
    for fields in [legacy, legacy | {"accessList": access_list}, build_ethereum_transaction()] * 8:
        text = "\ufeff" + json.dumps(fields | {"from": address}, indent=1).replace("\n", "\r\n")
        assert (
            Account.recover_transaction(
                sign_text(keys[0], "--ethereum-transaction", text, *options)
            )
            == address
        )
    fields = [1, 0, 1, 1, 100_000, bytes.fromhex(RECIPIENT[2:]), 0, b"", []]
    for unsigned in (
        b"\3" + rlp.encode([*fields, 1, [b"\1" * 32]]),
        b"\4" + rlp.encode([*fields, [[1, fields[5], 0, 0, 1, 1]]]),
    ):
        signed = sign_text(keys[0], "--ethereum-transaction", unsigned.hex(), *options)
        assert Account.recover_transaction(signed) == address
    permit = chains.build_permit(token, address, RECIPIENT, 1)
    permit["message"]["deadline"] = 5
    for option, text, message in [
        ("--typed-data", json.dumps(permit), encode_typed_data(full_message=permit)),
        ("--personal-message", "0x12\n", encode_defunct(text="0x12\n")),
    ]:
        signature = sign_text(keys[0], option, text, *options)
        assert Account.recover_message(message, signature=signature) == address


def test_command_signs_for_two_solana_signers(custodian, sign_text, keys):
    with custodian.cluster.create_client() as client:
        payer_key = client.get_or_create_key("default", "fee/payer", "ed25519")
    payer, owner = Solana(payer_key), Solana(keys[2]).owner
    instruction = transfer({"from_pubkey": owner, "to_pubkey": payer.owner, "lamports": 1})
    text = base64.encodebytes(payer.build_transaction(instruction)).decode()
    for options, expected in ([], [False, True]), (["--account=default/fee/payer"], [True, True]):
        signed = base64.b64decode(sign_text(keys[2], "--solana-transaction", text, *options))
        assert VersionedTransaction.from_bytes(signed).verify_with_results() == expected


def test_command_sweeps_two_solana_deposit_addresses(sign_text, keys):
    payer, owner = Solana(keys[2], "m/0/1"), Solana(keys[2], "m/0/2").owner
    payer.runtime.airdrop(owner, 10**9)
    instruction = transfer({"from_pubkey": owner, "to_pubkey": payer.owner, "lamports": 10**9})
    text = base64.encodebytes(payer.build_transaction(instruction)).decode()
    options = ["--derivation-path=m/0/1", f"--account={keys[2].key_id}/m/0/2"]
    signed = base64.b64decode(sign_text(keys[2], "--solana-transaction", text, *options))
    payer.runtime.send_transaction(VersionedTransaction.from_bytes(signed))
    assert payer.runtime.get_balance(payer.owner) > 100 * 10**9


def test_command_signs_each_kind_of_bitcoin_input(sign_text, keys):
    ecdsa, taproot = Coin(keys[0], "m/0/5", 1000), Coin(keys[1], "m/0/6", 1000)
    ecdsa_key, taproot_key = ecdsa.derive_public_key(), taproot.derive_public_key()
    other_key = ec.PrivateKey(bytes([3]) * 32).get_public_key()
    multisig, leaf = (
        script.multisig(1, [other_key, ecdsa_key]),
        b"\x20" + taproot_key.xonly() + b"\xac",
    )
    leaf_hash = chains.hash_with_tag("TapLeaf", b"\xc0\x22" + leaf)
    scripts = [script.p2sh(script.p2wpkh(ecdsa_key)), script.p2wsh(multisig)]
    scripts += [
        script.Script(b"\x51\x20" + key.taproot_tweak(leaf_hash).xonly())
        for key in (taproot_key, other_key)
    ]
    inputs = [TransactionOutput(1000, spent_script) for spent_script in scripts]
    psbt = build_psbt([*inputs, taproot, Coin(keys[0], "m", 1000)], [ecdsa])
    for coin, scope in zip([ecdsa, ecdsa, taproot, taproot], psbt.inputs, strict=False):
        coin.add_origin(scope)
    psbt.inputs[1].witness_script = multisig
    psbt.inputs[2].taproot_merkle_root = psbt.inputs[3].taproot_merkle_root = leaf_hash
    psbt.inputs[3].taproot_internal_key = other_key
    psbt.inputs[3].taproot_bip32_derivations[taproot_key][0].append(leaf_hash)
    psbt.inputs[4].sighash_type = SIGHASH.ALL
    psbt.inputs[5].bip32_derivations.clear()

    text = "\r\n".join(textwrap.wrap(psbt.serialize().hex().upper()))
    result = json.loads(sign_text(keys[0], "--psbt", text, "--account", keys[1].key_id, "--json"))
    assert "raw_transaction" not in result
    signed = PSBT.from_base64(result["signed"])
    # embit finalizes only the ECDSA inputs, and knows no field for a key-path signature.
    for scope in signed.inputs[2], signed.inputs[4]:
        scope.final_scriptwitness = script.Witness([scope.unknown[b"\x13"]])
    (signature,) = signed.inputs[3].taproot_sigs.values()
    signed.inputs[3].final_scriptwitness = script.Witness(
        [signature, leaf, b"\xc0" + other_key.xonly()]
    )
    accepted = []
    for parity in 0, 1:
        signed.inputs[3].final_scriptwitness.items[2] = bytes([0xC0 + parity]) + other_key.xonly()
        accepted.append(all(verify_inputs(finalize_psbt(signed).serialize(), psbt)))
    assert sorted(accepted) == [False, True]

    psbt = build_psbt(inputs[:1], [ecdsa])
    ecdsa.add_origin(psbt.inputs[0])
    result = json.loads(sign_text(keys[0], "--psbt", psbt.to_base64(), "--json"))
    assert verify_inputs(bytes.fromhex(result["raw_transaction"]), psbt) == [True]


def test_malformed_transactions_name_the_field(custodian, keys, token):
    def change_transaction(**fields):
        return keys[0], "--ethereum-transaction", json.dumps(build_ethereum_transaction(**fields))

    def change_permit(part, **fields):
        permit = chains.build_permit(token, RECIPIENT, RECIPIENT, 1)
        permit["message"]["deadline"] = 5
        return keys[0], "--typed-data", json.dumps(permit | {part: permit[part] | fields})

    signed = Account.sign_transaction(
        {"chainId": 1, "nonce": 0, "gas": 1, "gasPrice": 1}, bytes([1]) * 32
    )
    psbt = build_psbt([Coin(keys[0], "m/0/0", 1)], [])
    without_amount = build_psbt([Coin(keys[0], "m/0/0", 1)], [])
    without_amount.inputs[0].witness_utxo = without_amount.inputs[0].non_witness_utxo = None
    solana = Solana(custodian.ed25519_key).build_transaction()
    for expected, key, option, text in [
        ("nonce is missing", *change_transaction(nonce=None)),
        ('value: "1.5" is not an integer', *change_transaction(value=1.5)),
        ('value: "" is not an integer', *change_transaction(value="")),
        ("unknown field `amount`", *change_transaction(amount=1)),
        ("to: 0xab", *change_transaction(to="0xab" + RECIPIENT[4:].swapcase())),
        ("to is missing", *change_transaction(to=None)),
        ("gasPrice", *change_transaction(gasPrice=1)),
        ("gas 18446744073709551616 is too large", *change_transaction(gas=hex(2**64))),
        (f"from is {RECIPIENT}", *change_transaction(**{"from": RECIPIENT})),
        ("duplicate field `value`", keys[0], "--ethereum-transaction", '{"value": 1, "value": 2}'),
        ("it is signed", keys[0], "--ethereum-transaction", signed.raw_transaction.hex()),
        ("chainId is missing", keys[0], "--ethereum-transaction", "c6800101808080"),
        ("needs ecdsa-secp256k1", keys[1], *change_transaction()[1:]),
        ('message.value: "-1"', *change_permit("message", value=-1)),
        ("message.spender: it is missing", *change_permit("message", spender=None)),
        ("unknown field `chainID`", *change_permit("domain", chainID=1)),
        (
            "types.EIP712Domain",
            *change_permit("types", EIP712Domain=[{"name": "name", "type": "string"}]),
        ),
        ("psbt: expected base64", keys[0], "--psbt", "cHNidP8!"),
        ("inputs[0]: it has neither witness_utxo", keys[0], "--psbt", without_amount.to_base64()),
        ("no unsigned segwit or Taproot input", keys[1], "--psbt", psbt.to_base64()),
        ("is not a signer", keys[2], "--solana-transaction", base64.b64encode(solana).decode()),
        (
            "trailing bytes",
            keys[2],
            "--solana-transaction",
            base64.b64encode(solana + b"\0").decode(),
        ),
        (
            "signatures: expected",
            keys[2],
            "--solana-transaction",
            base64.b64encode(solana[65:]).decode(),
        ),
    ]:
        assert_invalid_input(custodian, key, option, text, expected)


def build_typed_data(field_type, value, **types):
    types |= {"Order": [{"name": "amount", "type": field_type}]}
    fields = {"domain": {"name": "Exchange"}, "message": {"amount": value}}
    return json.dumps(fields | {"types": types, "primaryType": "Order"})


def assert_invalid_input(custodian, key, option, text, expected):
    result = custodian.run_command("sign", key.key_id, option, "-", standard_input=text)
    assert (result.returncode, result.stdout) == (2, ""), expected
    assert expected in result.stderr


def test_priority_fee_above_the_maximum_is_refused(custodian, keys):
    text = json.dumps(build_ethereum_transaction(maxFeePerGas=1, maxPriorityFeePerGas=2))
    expected = "maxPriorityFeePerGas exceeds maxFeePerGas"
    assert_invalid_input(custodian, keys[0], "--ethereum-transaction", text, expected)


@pytest.mark.parametrize("length", [0, 20])
def test_truncated_psbt_names_its_length(custodian, keys, length):
    content = build_psbt([Coin(keys[0], "m/0/0", 1)], []).serialize()[:length]
    text, expected = base64.b64encode(content).decode(), f"it ends early, after {length} bytes"
    assert_invalid_input(custodian, keys[0], "--psbt", text, expected)


@pytest.mark.parametrize("value", ["", "0x", "0X", "0b", "0o", "_", "-", "+", "-0x"])
def test_typed_integer_without_digits_is_refused(custodian, keys, value):
    for field_type in "uint256", "int256":
        text = build_typed_data(field_type, value)
        assert_invalid_input(custodian, keys[0], "--typed-data", text, "message.amount")


@pytest.mark.parametrize(
    ("field_type", "value"), [("bytes", "20270110"), ("bytes2", "1234"), ("bool", "false")]
)
def test_typed_value_that_libraries_read_differently_is_refused(custodian, keys, field_type, value):
    text = build_typed_data(field_type, value)
    assert_invalid_input(custodian, keys[0], "--typed-data", text, "message.amount")


def test_typed_integer_in_a_string_keeps_its_value(sign_text, keys):
    for value, expected in ("0", 0), ("0x0", 0), ("0x0b", 11), ("-0x10", -16), ("-5", -5):
        signature = sign_text(keys[0], "--typed-data", build_typed_data("int256", value))
        message = encode_typed_data(full_message=json.loads(build_typed_data("int256", expected)))
        signer = Account.recover_message(message, signature=signature)
        assert signer == chains.derive_ethereum_address(keys[0])


def test_domain_declaration_with_an_unknown_type_is_refused(custodian, keys):
    text = build_typed_data("uint256", 1, EIP712Domain=[{"name": "version", "type": "String"}])
    assert_invalid_input(custodian, keys[0], "--typed-data", text, "types.EIP712Domain")


def test_typed_data_with_a_repeated_field_is_refused(custodian, keys):
    text = build_typed_data("uint256", 1).replace('"amount": 1', '"amount": 1, "amount": 5')
    assert_invalid_input(custodian, keys[0], "--typed-data", text, "amount")


def test_witness_script_has_the_consensus_limit(custodian, sign_text, keys):
    def build_spend(script_length):
        witness_script = script.Script(b"\x61" * script_length)
        psbt = build_psbt([TransactionOutput(1000, script.p2wsh(witness_script))], [])
        psbt.inputs[0].witness_script = witness_script
        Coin(keys[0], "m/0/0", 1000).add_origin(psbt.inputs[0])
        return psbt.to_base64()

    signed = PSBT.from_base64(sign_text(keys[0], "--psbt", build_spend(10_000)))
    assert len(signed.inputs[0].partial_sigs) == 1
    expected = "inputs[0]: witness_script has 10001 bytes"
    assert_invalid_input(custodian, keys[0], "--psbt", build_spend(10_001), expected)


def test_large_transfer_waits_for_two_people(custodian, chain, sender):
    key_id, balance = custodian.ecdsa_key.key_id, chain.eth.get_balance(RECIPIENT)
    fields = build_ethereum_transaction(
        nonce=chain.eth.get_transaction_count(sender), value=25 * ETHER // 10
    )
    rule = format_rule("ether", **ETHEREUM, approval={"threshold": 2, "above": "1"})
    with custodian.start_cosigner(rule) as cosigner:

        def run_sign():
            options = "--ethereum-transaction=-", "--cosigner-url", cosigner.url
            return custodian.run_command(
                "sign", key_id, *options, standard_input=json.dumps(fields)
            )

        assert run_sign().returncode == 3
        (approval,) = json.loads(cosigner.run_approver("alice", "list", "--json").stdout)
        approval_id = approval["approval_id"]
        for arguments in ["list"], ["show", approval_id]:
            assert (
                f"transfer 2.5 native to {RECIPIENT}"
                in cosigner.run_approver("bob", *arguments).stdout
            )
        assert "not a terminal" in cosigner.run_approver("alice", "approve", approval_id).stderr
        client_name = custodian.cluster.directory / "client"
        assert (
            "not in approvers"
            in cosigner.run_approver(client_name, "approve", approval_id, "--yes").stderr
        )
        for _ in range(2):
            assert (
                "pending, 1 of 2"
                in cosigner.run_approver("alice", "approve", approval_id, "--yes").stdout
            )
        assert "has 1 of 2 approvals" in run_sign().stderr
        cosigner.kill_process()
        cosigner.start_process()
        assert (
            "approved, 2 of 2"
            in cosigner.run_approver("bob", "approve", approval_id, "--yes").stdout
        )

        # The approval does not extend to the same transfer with another nonce.
        other_fields = fields | {"nonce": fields["nonce"] + 1}
        with pytest.raises(ApprovalPendingError) as raised:
            cosigner.client.sign_ethereum_transaction(key_id, other_fields)
        for name in "alice", "bob":
            cosigner.run_approver(name, "approve", raised.value.approval_id, "--yes")
        assert cosigner.run_approver("carol", "reject", raised.value.approval_id).returncode == 0
        with expect_denial("carol has rejected"):
            cosigner.client.sign_ethereum_transaction(key_id, other_fields)

        chain.eth.wait_for_transaction_receipt(
            chain.eth.send_raw_transaction(run_sign().stdout.strip())
        )
        assert chain.eth.get_balance(RECIPIENT) == balance + fields["value"]
        assert "is already signed" in cosigner.run_approver("carol", "reject", approval_id).stderr
        assert json.loads(cosigner.run_approver("alice", "list", "--json").stdout) == []


def test_message_stays_text_for_an_approver(custodian):
    rule = format_rule(
        "login", action="sign_message", message_prefix="Log in", approval={"threshold": 1}
    )
    with custodian.start_cosigner(rule) as cosigner:
        with pytest.raises(ApprovalPendingError) as raised:
            cosigner.client.sign_personal_message(
                custodian.ecdsa_key.key_id, "Log in\n\x1b[2J\u202e".encode()
            )
        assert (
            r"Log in\n\u{1b}[2J\u{202e}"
            in cosigner.run_approver("alice", "show", raised.value.approval_id).stdout
        )


def test_cosigner_starts_only_with_its_own_ledger(custodian, tmp_path):
    with custodian.start_cosigner() as cosigner:
        (tmp_path / "empty").touch()
        for expected, options in [
            ("another co-signer uses the ledger", []),
            ("--create-ledger: cannot create", ["--create-ledger"]),
            ("resets every daily limit", ["--ledger", tmp_path / "missing"]),
            ("not a co-signer's ledger", ["--ledger", tmp_path / "empty"]),
        ]:
            result = custodian.run_command(
                *cosigner.list_arguments(), "--listen=127.0.0.1:0", *options
            )
            assert (result.returncode, expected in result.stderr) == (2, True), result.stderr
        with expect_denial("no rule allows"):
            cosigner.client.sign_ethereum_transaction(
                custodian.ecdsa_key.key_id, build_ethereum_transaction()
            )
        response = requests.post(f"{cosigner.url}/v1/cosign", json={})
        assert (response.status_code, response.json()["error"]["code"]) == (403, "denied")
        assert 'count{outcome="denied"} 2' in requests.get(f"{cosigner.url}/metrics").text


def test_gateway_signs_with_every_scheme(custodian, keys):
    digest = bytes(range(32))
    items = [
        {"key_id": keys[0].key_id, "digest": digest.hex(), "derivation_path": "m/1"},
        {
            "key_id": keys[1].key_id,
            "digest": digest.hex(),
            "tweak": "taproot",
            "request_id": "ab" * 16,
        },
        {"key_id": keys[2].key_id, "message": digest.hex()},
        {"key_id": keys[2].key_id, "digest": digest.hex()},
    ]
    with custodian.start_gateway() as (url, token):

        def post_body(body, authorization=f"Bearer {token}", route="/v1/sign"):
            response = requests.post(
                url + route, json=body, headers={"Authorization": authorization}
            )
            return response.status_code, response.json()

        status, body = post_body({"items": items})
        assert (status, body["results"][1]["request_id"]) == (200, "ab" * 16)
        assert body["results"][3]["error"]["code"] == "invalid_request"
        for item, result in zip(items[:3], body["results"], strict=False):
            options = [
                f"--{name.replace('_', '-')}={item[name]}"
                for name in item.keys() - {"key_id", "request_id"}
            ]
            verification = custodian.run_command(
                "verify", item["key_id"], "--signature", result["result"]["signature"], *options
            )
            assert verification.returncode == 0, verification.stderr
        transaction = {"ethereum_transaction": build_ethereum_transaction()}
        _, body = post_body({"accounts": [f"{keys[0].key_id}/m/2"], "transaction": transaction})
        assert Account.recover_transaction(body["signed"]) == chains.derive_ethereum_address(
            keys[0], "m/2"
        )

        for route in "/v1/sign", "/ethereum":
            for authorization in None, f"Bearer {token[:-1]}", f"Basic {token}", f"Token {token}":
                assert post_body({"items": items}, authorization, route)[0] == 401
        foreign_id = custodian.ecdsa_key.key_id
        for expected_status, expected_text, request in [
            (404, "not in namespace default", {"items": [items[0] | {"key_id": foreign_id}]}),
            (
                404,
                "not in namespace default",
                {"accounts": [foreign_id], "transaction": transaction},
            ),
            (
                400,
                "items[1]: missing field `message`",
                {"items": [items[0], {"key_id": keys[0].key_id}]},
            ),
            (400, "expected either", {"items": items, "transaction": transaction}),
        ]:
            status, body = post_body(request)
            assert (status, expected_text in body["error"]["message"]) == (expected_status, True), (
                body
            )


def test_gateway_assigns_nonces_and_returns_what_people_must_approve(custodian, chain, sender):
    rule = format_rule("ether", **ETHEREUM, approval={"threshold": 1, "above": "1"})
    options = ["--namespace", NAMESPACE, "--ethereum-account", custodian.ecdsa_key.key_id]
    options += ["--ethereum-rpc", chain.provider.endpoint_uri]
    balance = chain.eth.get_balance(RECIPIENT)
    with (
        custodian.start_cosigner(rule) as cosigner,
        custodian.start_gateway(*options, "--cosigner-url", cosigner.url) as (url, token),
    ):

        def call_method(method, *params):
            body = {"jsonrpc": "2.0", "id": 1, "method": method, "params": params}
            return requests.post(f"{url}/ethereum", json=body, auth=("", token)).json()

        def send_ether(value, to=RECIPIENT):
            return call_method(
                "eth_sendTransaction", {"from": sender, "to": to, "value": hex(value)}
            )

        with ThreadPoolExecutor(10) as executor:
            answers = list(executor.map(send_ether, [1] * 10))
        error = send_ether(2 * ETHER)["error"]
        assert (error["code"], error["data"]["code"]) == (-32002, "approval_pending")
        cosigner.run_approver("alice", "approve", error["data"]["approval_id"], "--yes")
        answers.append(call_method("eth_sendTransaction", error["data"]["transaction"]))
        for answer in answers:
            chain.eth.wait_for_transaction_receipt(answer["result"])
        assert chain.eth.get_balance(RECIPIENT) == balance + 2 * ETHER + 10
        assert send_ether(1, chains.ETHEREUM_THIEF)["error"]["code"] == -32003
        assert call_method("anvil_setBalance", sender, "0x0")["error"]["code"] == -32601
        # The node's own accounts are not reachable.
        assert call_method("eth_sign", chain.eth.accounts[0], "0x")["error"]["code"] == -32602


@pytest.mark.parametrize("route", ["/v1/sign", "/ethereum"])
def test_gateway_refuses_a_repeated_field(custodian, keys, route):
    typed_data = build_typed_data("uint256", 1).replace('"amount": 1', '"amount": 1, "amount": 5')
    key_id, address = keys[0].key_id, chains.derive_ethereum_address(keys[0], "m")
    body = {
        "/v1/sign": {"accounts": [key_id], "transaction": {"typed_data": "DATA"}},
        "/ethereum": {"id": 1, "method": "eth_signTypedData_v4", "params": [address, "DATA"]},
    }[route]
    with custodian.start_gateway("--ethereum-account", key_id) as (url, token):
        text = json.dumps(body).replace('"DATA"', typed_data)
        answer = requests.post(url + route, data=text, auth=("", token)).json()
    assert 'duplicate field "amount"' in answer["error"]["message"]


def test_gateway_does_not_spend_from_accounts_of_its_ethereum_node(custodian, chain):
    fields = {"from": chain.eth.accounts[0], "to": "0x" + "ef" * 20, "value": "0x1"}
    body = {"id": 1, "method": "eth_sendTransactionSync", "params": [fields]}
    with custodian.start_gateway("--ethereum-rpc", chain.provider.endpoint_uri) as (url, token):
        answer = requests.post(f"{url}/ethereum", json=body, auth=("", token)).json()
    assert "error" in answer


def test_gateway_verifies_the_certificate_of_its_ethereum_node(custodian, tmp_path):
    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            body = json.dumps({"result": self.path}).encode()
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    for name in "node", "other":
        command = f"openssl req -x509 -newkey ed25519 -nodes -keyout {name}.key -out {name}.pem"
        command += f" -subj /CN={name}"
        command += " -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE"
        subprocess.run(command.split(), cwd=tmp_path, check=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "node.pem", tmp_path / "node.key")
    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()

        def call_node(trusted_name):
            option = f"--ethereum-rpc=https://127.0.0.1:{server.server_port}/api-key"
            roots = tmp_path / f"{trusted_name}.pem"
            with custodian.start_gateway(option, SSL_CERT_FILE=roots) as (url, token):
                body = {"id": 1, "method": "eth_chainId"}
                return requests.post(f"{url}/ethereum", json=body, auth=("", token)).json()

        assert call_node("node")["result"] == "/api-key"
        message = call_node("other")["error"]["message"]
        assert ("certificate" in message, "api-key" in message) == (True, False), message
        server.shutdown()


def test_burst_leaves_file_descriptors_to_its_program(custodian):
    """The co-signer pauses, so that each request of the burst needs its own connection."""
    rule = format_rule("ether", **ETHEREUM)
    directory, limits = custodian.cluster.directory, resource.getrlimit(resource.RLIMIT_NOFILE)
    descriptor_limit = 1024

    async def sign_burst(cosigner):
        paths = directory / "cluster.json", directory / "client.key"
        async with AsyncClient.from_files(*paths, TIMEOUT_S, cosigner_urls=cosigner.url) as client:
            fields = build_ethereum_transaction(value=1)
            sign = functools.partial(
                client.sign_ethereum_transaction, custodian.ecdsa_key.key_id, fields
            )
            await sign()
            cosigner.process.send_signal(signal.SIGSTOP)
            burst = asyncio.gather(*(sign() for _ in range(1100)))
            await asyncio.sleep(2)
            cosigner.process.send_signal(signal.SIGCONT)
            await burst
            return len(os.listdir("/proc/self/fd"))

    with custodian.start_cosigner(rule) as cosigner:
        resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, limits[1]))
        try:
            descriptor_count = asyncio.run(sign_burst(cosigner))
        finally:
            resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    assert descriptor_count < descriptor_limit / 2


@pytest.mark.parametrize("is_reversed", [False, True])
def test_stopped_cosigner_hides_no_pending_approval(custodian, is_reversed):
    rule = format_rule(
        "login", action="sign_message", message_prefix="Log in", approval={"threshold": 1}
    )
    paths = [custodian.cluster.directory / name for name in ("cluster.json", "client.key")]
    with custodian.start_cosigner(rule) as stopped, custodian.start_cosigner(rule) as running:
        stopped.kill_process()
        urls = [running.url, stopped.url] if is_reversed else [stopped.url, running.url]
        with (
            Client.from_files(*paths, 5, cosigner_urls=urls) as client,
            pytest.raises(ApprovalPendingError),
        ):
            client.sign_personal_message(custodian.ecdsa_key.key_id, b"Log in")


def test_checkpoint_syncs_the_second_link_of_the_log(custodian):
    """Each start has a checkpoint. After a power loss in it, the next start can need that link."""
    with custodian.start_cosigner(can_lose_power=True) as cosigner:
        cosigner.kill_process()
        cosigner.start_process()
        directory = cosigner.directory
        (listing,) = directory.with_suffix(".synced").glob(f"{directory.stat().st_ino}-*[0-9]")
        assert "-wal-checkpoint-" in listing.read_text()


@pytest.mark.xfail(raises=KnownIssueError, strict=True, reason="docs/known-issues.md")
def test_bursts_of_three_clients_leave_file_descriptors(custodian):
    """Each pool reads the low limit at its first request. The bursts run under the usual one."""
    directory, limits = custodian.cluster.directory, resource.getrlimit(resource.RLIMIT_NOFILE)
    paths, descriptor_limit = (directory / "cluster.json", directory / "client.key"), 400
    arguments = custodian.ecdsa_key.key_id, build_ethereum_transaction(value=1)

    async def count_added_descriptors(cosigner):
        async with contextlib.AsyncExitStack() as stack:
            clients = [
                await stack.enter_async_context(
                    AsyncClient.from_files(*paths, TIMEOUT_S, cosigner_urls=cosigner.url)
                )
                for _ in range(3)
            ]
            resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, limits[1]))
            try:
                for client in clients:
                    await client.sign_ethereum_transaction(*arguments)
            finally:
                resource.setrlimit(resource.RLIMIT_NOFILE, limits)
            initial_count = len(os.listdir("/proc/self/fd"))
            cosigner.process.send_signal(signal.SIGSTOP)
            burst = asyncio.gather(
                *(c.sign_ethereum_transaction(*arguments) for c in clients * 160)
            )
            for _ in range(300):
                added_count = len(os.listdir("/proc/self/fd")) - initial_count
                if added_count > descriptor_limit:
                    break
                await asyncio.sleep(0.1)
            cosigner.process.send_signal(signal.SIGCONT)
            await burst
            return added_count

    with custodian.start_cosigner(format_rule("ether", **ETHEREUM)) as cosigner:
        added_count = asyncio.run(count_added_descriptors(cosigner))
    if added_count > descriptor_limit:
        raise KnownIssueError(f"the pools have opened {added_count} sockets")
