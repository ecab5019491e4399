"""The holder of the client key obtains no signature that moves funds past the rules."""

import copy
import secrets
from concurrent.futures import ThreadPoolExecutor

import chains
import pytest
import rlp
from chains import ETHER, Coin, Solana, build_ethereum_transaction, build_permit, build_psbt
from custodian import expect_denial, format_rule
from embit.transaction import SIGHASH, TransactionOutput
from processes import NAMESPACE
from solders import system_program
from solders.address_lookup_table_account import AddressLookupTableAccount
from solders.compute_budget import set_compute_unit_limit, set_compute_unit_price
from solders.instruction import AccountMeta, Instruction
from solders.pubkey import Pubkey
from solders.token.associated import get_associated_token_address

from keymend import ApprovalPendingError, InvalidInputError, RefusedError

RECIPIENT, THIEF = chains.ETHEREUM_RECIPIENT, chains.ETHEREUM_THIEF
ETHEREUM = {"chain": chains.ETHEREUM_CHAIN, "recipients": [RECIPIENT]}
BITCOIN = {"chain": "bitcoin", "recipients": [chains.BITCOIN_ADDRESS], "max_amount": "1"}
COIN = 10**8
MEMO_4_PROGRAM = Pubkey.from_string("Memo4c2pN8afCj432Lb7RMVKi9PbQnnW7ewFFaV3oAH")


def test_nodes_sign_nothing_without_the_cosigner(custodian):
    key_id = custodian.ecdsa_key.key_id
    with custodian.cluster.create_client() as client, pytest.raises(RefusedError) as raised:
        client.sign_ethereum_transaction(key_id, build_ethereum_transaction())
    assert raised.value.code == "cosignature_required"


def test_ethereum_rules(custodian, token, sender):
    erc20 = ETHEREUM | {"asset": f"erc20:{token.address}", "decimals": 6, "max_amount": "10"}

    def call_token(name, *arguments):
        return {"to": token.address, "data": token.encode_abi(name, arguments)}

    allowed_call = call_token("transfer", RECIPIENT, 10**7)
    data = allowed_call["data"]
    with custodian.start_cosigner(
        format_rule("ether", **ETHEREUM, max_amount="1"), format_rule("token", **erc20)
    ) as cosigner:
        client, key_id = cosigner.client, custodian.ecdsa_key.key_id
        for fields in {"value": ETHER}, allowed_call, {"to": sender}:
            client.sign_ethereum_transaction(key_id, build_ethereum_transaction(**fields))
        for expected, fields in [
            (f"no rule allows transfer of native .* to {THIEF}", {"to": THIEF}),
            ("no rule allows transfer of native on eip155:1 ", {"chainId": 1}),
            ("1.000000000000000001 exceeds max_amount 1$", {"value": ETHER + 1}),
            ("fee of up to 0.1 exceeds max_fee 0.01", {"maxFeePerGas": 10**12}),
            ("exceeds max_fee", {"to": sender, "gas": 2**64 - 1, "maxFeePerGas": 2**128 - 1}),
            ("creation of a contract", {"to": None, "data": "0x00", "value": ETHER}),
            ("accessList", {"accessList": [{"address": THIEF, "storageKeys": []}]}),
            (f"no rule allows transfer of erc20.* to {THIEF}", call_token("transfer", THIEF, 1)),
            (f"no rule allows .* to {THIEF}", call_token("transferFrom", RECIPIENT, THIEF, 1)),
            ("10.000001 exceeds max_amount 10", call_token("transfer", RECIPIENT, 10**7 + 1)),
            ("no rule allows approve", call_token("approve", RECIPIENT, 1)),
            (f"no rule allows transfer of erc20:{THIEF}", allowed_call | {"to": THIEF}),
            ("both value and data", allowed_call | {"value": 1}),
            ("not exactly an ERC-20", allowed_call | {"data": data + "00"}),
            ("not exactly an ERC-20", allowed_call | {"data": data[:-2]}),
            ("not exactly an ERC-20", allowed_call | {"data": data[:10] + "01" + data[12:]}),
            ("not exactly an ERC-20", {"data": "0x12345678"}),
        ]:
            with expect_denial(expected):
                client.sign_ethereum_transaction(key_id, build_ethereum_transaction(**fields))
        fields = [chains.CHAIN_ID, 0, 1, 1, 100_000, bytes.fromhex(RECIPIENT[2:]), 0, b"", []]
        delegation = [chains.CHAIN_ID, bytes.fromhex(THIEF[2:]), 0, 0, 1, 1]
        for expected, unsigned in [
            ("type 3", b"\3" + rlp.encode([*fields, 10**30, [bytes(32)]])),
            ("type 4", b"\4" + rlp.encode([*fields, [delegation]])),
        ]:
            with expect_denial(expected):
                client.sign_ethereum_transaction(key_id, unsigned)


def test_permits_and_messages(custodian, token, sender):
    erc20 = ETHEREUM | {"asset": f"erc20:{token.address}", "decimals": 6}
    typed_data = {"chain": chains.ETHEREUM_CHAIN, "contract": token.address}
    with custodian.start_cosigner(
        format_rule("allowance", **erc20, action="approve", max_amount_per_day="10"),
        format_rule("login", action="sign_message", message_prefix="Log in"),
        format_rule("votes", **typed_data, action="sign_typed_data", primary_types=["Vote"]),
    ) as cosigner:
        client, key_id = cosigner.client, custodian.ecdsa_key.key_id
        permit = build_permit(token, sender, RECIPIENT, 6 * 10**6)
        vote = permit | {"primaryType": "Vote", "types": {"Vote": permit["types"]["Permit"]}}
        client.sign_typed_data(key_id, permit)
        client.sign_typed_data(key_id, vote)
        client.sign_personal_message(key_id, b"Log in to example.com")
        other_permit = permit | {"types": {"Permit": permit["types"]["Permit"][::-1]}}
        for expected, typed_data in [
            (f"no rule allows approve .* to {THIEF}", build_permit(token, sender, THIEF, 1)),
            ("exceed max_amount_per_day", build_permit(token, sender, RECIPIENT, 2**256 - 1)),
            ('no rule allows the type "Permit"', other_permit),
            ('no rule allows the type "Vote"', vote | {"domain": vote["domain"] | {"chainId": 1}}),
            (
                "domain.chainId is missing",
                permit | {"domain": {"verifyingContract": token.address}},
            ),
        ]:
            with expect_denial(expected):
                client.sign_typed_data(key_id, typed_data)
        # A permit and an `approve` share the rule's daily limit.
        data = token.encode_abi("approve", [RECIPIENT, 5 * 10**6])
        with expect_denial("the amount 5 and the 6 of the last 24 hours exceed"):
            client.sign_ethereum_transaction(
                key_id, build_ethereum_transaction(to=token.address, data=data)
            )
        for expected, message in ("no rule", b"Pay"), ("like a hash", b"Log in".ljust(32)):
            with expect_denial(expected):
                client.sign_personal_message(key_id, message)


def test_bitcoin_rules(custodian):
    ecdsa_key, taproot_key = custodian.ecdsa_key, custodian.taproot_key
    payment, funds = (
        TransactionOutput(COIN, chains.BITCOIN_RECIPIENT),
        Coin(ecdsa_key, "m/0/0", 10 * COIN),
    )
    change_value = 9 * COIN - 1000
    with custodian.start_cosigner(format_rule("bitcoin", **BITCOIN)) as cosigner:
        thief_key = cosigner.client.create_key(NAMESPACE, "ecdsa-secp256k1")

        def sign_psbt(psbt, keys=(ecdsa_key, taproot_key, thief_key)):
            return cosigner.client.sign_psbt([key.key_id for key in keys], psbt.serialize())

        change = Coin(ecdsa_key, "m/1/100000", change_value)
        sign_psbt(build_psbt([funds], [payment, change]))
        thief_change = Coin(thief_key, "m/1/0", change_value)
        for expected, inputs, outputs in [
            ("no rule allows", [funds], [TransactionOutput(1, chains.BITCOIN_THIEF), change]),
            (
                "the amount 2 exceeds max_amount 1",
                [funds, funds],
                [payment, payment, change, change],
            ),
            ("fee of up to 9 exceeds max_fee", [funds], [payment]),
            # Change at a path that only the thief knows.
            ("no rule allows", [funds], [payment, Coin(ecdsa_key, "m/1/100001", change_value)]),
            ("no rule allows", [funds], [payment, Coin(ecdsa_key, "m/1/0/0", change_value)]),
            # Change to a key that the thief has created, also if that key signs too.
            ("no rule allows", [funds], [payment, thief_change]),
            ("no rule allows", [funds, Coin(thief_key, "m/0/0", 1)], [payment, thief_change]),
            # An input that looks foreign here, and that another request would sign.
            (
                "exceeds max_fee",
                [funds, Coin(ecdsa_key, "m/0/1", COIN).build_output()],
                [payment, change],
            ),
        ]:
            with expect_denial(expected):
                sign_psbt(build_psbt(inputs, outputs))

        false_change = build_psbt(
            [funds], [payment, TransactionOutput(change_value, chains.BITCOIN_THIEF)]
        )
        change.add_origin(false_change.outputs[1])
        with expect_denial("no rule allows"):
            sign_psbt(false_change)

        # Each of two requests would understate the other input, which can also pose as Taproot.
        for key in ecdsa_key, taproot_key:
            psbt = build_psbt([funds, Coin(key, "m/0/1", 1)], [payment, change])
            psbt.inputs[1].non_witness_utxo = None
            with expect_denial(r"inputs\[1\] lacks non_witness_utxo"):
                sign_psbt(psbt, [ecdsa_key])
        psbt = build_psbt([funds, TransactionOutput(1, chains.BITCOIN_THIEF)], [payment, change])
        psbt.inputs[1].witness_utxo = psbt.inputs[1].non_witness_utxo = None
        with expect_denial(r"inputs\[1\] lacks non_witness_utxo"):
            sign_psbt(psbt)
        psbt = build_psbt([funds, funds], [payment, change])
        forged = copy.deepcopy(psbt.inputs[1].non_witness_utxo)
        forged.vout[0].value = 1
        psbt.inputs[1].witness_utxo = forged.vout[0]
        with pytest.raises(InvalidInputError, match=r"inputs\[1\]: witness_utxo differs"):
            sign_psbt(psbt)
        psbt.inputs[1].non_witness_utxo = forged
        with pytest.raises(InvalidInputError, match=r"inputs\[1\]: non_witness_utxo does not"):
            sign_psbt(psbt)

        for sighash_type in SIGHASH.NONE, SIGHASH.SINGLE, SIGHASH.ALL | SIGHASH.ANYONECANPAY:
            psbt = build_psbt([funds], [payment, change])
            psbt.inputs[0].sighash_type = sighash_type
            with pytest.raises(InvalidInputError, match=r"inputs\[0\]: sighash_type"):
                sign_psbt(psbt)


def test_psbt_whose_keys_sign_separately_has_one_amount_and_one_rejection(custodian):
    keys = custodian.ecdsa_key, custodian.taproot_key
    approval = {"threshold": 1, "above": "0.7"}
    rule = format_rule("bitcoin", **BITCOIN, max_amount_per_day="1.5", approval=approval)
    with custodian.start_cosigner(rule) as cosigner:
        allowed, rejected = (
            build_psbt(
                [Coin(key, "m/0/0", value // 2) for key in keys],
                [TransactionOutput(value, chains.BITCOIN_RECIPIENT)],
            ).serialize()
            for value in (6 * COIN // 10, 8 * COIN // 10)
        )
        for key in keys:
            cosigner.client.sign_psbt(key.key_id, allowed)
        with pytest.raises(ApprovalPendingError) as raised:
            cosigner.client.sign_psbt([key.key_id for key in keys], rejected)
        cosigner.run_approver("alice", "reject", raised.value.approval_id)
        for key in keys:
            with expect_denial("alice has rejected"):
                cosigner.client.sign_psbt(key.key_id, rejected)


def test_psbts_with_the_same_inputs_count_as_the_largest(custodian):
    key = custodian.ecdsa_key
    rule = format_rule("bitcoin", **BITCOIN, max_amount_per_day="1.5")
    with custodian.start_cosigner(rule) as cosigner:

        def sign_payment(psbt, value):
            psbt.outputs[0].value, psbt.outputs[1].value = value, COIN - value - 1000
            cosigner.client.sign_psbt(key.key_id, psbt.serialize())

        inputs = [Coin(key, f"m/0/{index}", COIN // 2) for index in range(2)]
        outputs = [TransactionOutput(0, chains.BITCOIN_RECIPIENT), Coin(key, "m/1/0", 0)]
        replaced, other = (build_psbt(inputs, outputs) for _ in range(2))
        for tenths in (8, 9, 7):
            replaced.inputs.reverse()
            sign_payment(replaced, tenths * COIN // 10)
        with expect_denial("the amount 0.7 and the 0.9 of the last 24 hours"):
            sign_payment(other, 7 * COIN // 10)
        sign_payment(other, 6 * COIN // 10)


def test_second_key_does_not_evade_the_rules_of_the_first(custodian):
    cold_key, hot_key = custodian.ecdsa_key, custodian.taproot_key
    with custodian.start_cosigner(
        format_rule("cold", **BITCOIN, keys=[cold_key.key_id], approval={"threshold": 2}),
        format_rule("both", **BITCOIN, keys=[cold_key.key_id, hot_key.key_id]),
    ) as cosigner:
        funds, payment = (
            Coin(cold_key, "m", COIN),
            TransactionOutput(COIN, chains.BITCOIN_RECIPIENT),
        )
        for expected, psbt in [
            ('rule "cold" covers only some', build_psbt([funds, Coin(hot_key, "m", 1)], [payment])),
            ("no rule allows", build_psbt([funds], [Coin(hot_key, "m/1/0", COIN)])),
        ]:
            with expect_denial(expected):
                cosigner.client.sign_psbt([cold_key.key_id, hot_key.key_id], psbt.serialize())


def test_solana_rules(custodian):
    solana, recipient, thief = (
        Solana(custodian.ed25519_key),
        chains.SOLANA_RECIPIENT,
        chains.SOLANA_THIEF,
    )
    limits = {"chain": "solana", "recipients": [str(recipient)], "max_amount": "1"}
    account, thief_account = (
        get_associated_token_address(owner, chains.MINT) for owner in (recipient, thief)
    )

    def pay(address, lamports=1):
        fields = {"from_pubkey": solana.owner, "to_pubkey": address, "lamports": lamports}
        return system_program.transfer(fields)

    tokens = solana.build_token_instruction(account, 10**6)
    set_authority = Instruction(tokens.program_id, bytes([6, 2, 1, *bytes(thief)]), tokens.accounts)
    with custodian.start_cosigner(
        format_rule("sol", **limits),
        format_rule("spl", **limits, asset=f"spl:{chains.MINT}", decimals=6, max_fee="0.003"),
    ) as cosigner:

        def sign_instructions(*instructions, tables=()):
            transaction = solana.build_transaction(*instructions, tables=tables)
            return cosigner.client.sign_solana_transaction(
                custodian.ed25519_key.key_id, transaction
            )

        creation = solana.build_account_creation(recipient)
        sign_instructions(set_compute_unit_price(10**8), pay(recipient))
        sign_instructions(pay(recipient), Instruction(MEMO_4_PROGRAM, b"1", []))
        solana.execute_transaction(sign_instructions(creation, tokens, pay(recipient, 10**9)))
        for expected, *instructions in [
            (f"no rule allows .* to {thief}", pay(recipient), pay(thief)),
            ("the amount 1.000000001 exceeds max_amount", pay(recipient, 10**9), pay(recipient)),
            ("fee of up to 0.060005 exceeds", set_compute_unit_price(10**10), pay(recipient)),
            ("fee of up to 0.020305 exceeds", set_compute_unit_price(10**8), tokens),
            ("a memo with accounts", Instruction(MEMO_4_PROGRAM, b"1", tokens.accounts)),
            (
                "exceeds max_fee",
                set_compute_unit_limit(2**32 - 1),
                set_compute_unit_price(2**64 - 1),
            ),
            ("fee of up to 0.00408356 exceeds max_fee", creation, creation, tokens),
            ("transfers no tokens to it", solana.build_account_creation(thief), tokens),
            ("no rule can allow this", solana.build_account_creation(recipient, thief), tokens),
            (
                f"no rule allows .* to {thief_account}",
                solana.build_token_instruction(thief_account, 1),
            ),
            ("with 9 decimals", solana.build_token_instruction(account, 1, decimals=9)),
            ("no rule allows approve", solana.build_token_instruction(recipient, 1, tag=13)),
            (
                "use TransferChecked",
                Instruction(tokens.program_id, bytes([3, 1] + [0] * 7), tokens.accounts),
            ),
            (r"instructions\[1\]: no rule can allow", tokens, set_authority),
            ("no rule can allow", system_program.assign({"pubkey": solana.owner, "owner": thief})),
            ("no rule can allow", Instruction(thief, b"", [AccountMeta(solana.owner, True, True)])),
        ]:
            with expect_denial(expected):
                sign_instructions(*instructions)
        with expect_denial("lookup table"):
            sign_instructions(
                pay(recipient), tables=[AddressLookupTableAccount(thief, [recipient])]
            )


def test_concurrent_requests_retries_and_power_losses_keep_the_daily_limit(custodian, chain):
    key_id, balance = custodian.ecdsa_key.key_id, chain.eth.get_balance(RECIPIENT)
    with custodian.start_cosigner(
        format_rule("ether", **ETHEREUM, max_amount_per_day="150"), can_lose_power=True
    ) as cosigner:
        # Each of 200 children sends one ether, and asks 3 times.
        paths = [f"m/{secrets.randbits(31)}" for _ in range(200)]
        transaction = build_ethereum_transaction(nonce=0, value=ETHER)

        def request_signature(path):
            try:
                return cosigner.client.sign_ethereum_transaction(f"{key_id}/{path}", transaction)
            except RefusedError as error:
                assert "exceed max_amount_per_day 150" in error.message  # noqa: PT017
                return None

        with ThreadPoolExecutor(16) as executor:
            futures = [executor.submit(request_signature, path) for path in paths * 3]
            for index in 20, 60, 100, 140, 300:
                futures[index].result()
                cosigner.cut_power()
                cosigner.start_process()
        results = [future.result() for future in futures]
    signed = {path: result for path, result in zip(paths * 3, results, strict=True) if result}
    assert (len(signed), sum(map(bool, results))) == (150, 450)
    for path, result in signed.items():
        address = chains.derive_ethereum_address(custodian.ecdsa_key, path)
        chain.provider.make_request("anvil_setBalance", [address, hex(2 * ETHER)])
        transaction_hash = chain.eth.send_raw_transaction(result.data)
    chain.eth.wait_for_transaction_receipt(transaction_hash)
    assert chain.eth.get_balance(RECIPIENT) == balance + 150 * ETHER


def test_fees_of_empty_transfers_have_a_daily_limit(custodian):
    with custodian.start_cosigner(
        format_rule("ether", **ETHEREUM, max_fee_per_day="0.002")
    ) as cosigner:
        for _ in range(2):
            cosigner.client.sign_ethereum_transaction(
                custodian.ecdsa_key.key_id, build_ethereum_transaction()
            )
        with expect_denial(
            "the fee 0.001 and the 0.002 of the last 24 hours exceed max_fee_per_day"
        ):
            cosigner.client.sign_ethereum_transaction(
                custodian.ecdsa_key.key_id, build_ethereum_transaction()
            )
