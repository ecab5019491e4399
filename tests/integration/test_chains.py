"""P1 and P5: each chain's own software accepts the signatures, in each stage of a recovery."""

import hashlib
import itertools
import json
import secrets

import coincurve
import pytest
from bitcoin_spend import sign_inputs, verify_inputs
from cryptography.hazmat.primitives.serialization import (
    Encoding,
    PublicFormat,
    load_der_public_key,
    load_pem_public_key,
)
from embit import bip32, hashes, networks, script
from embit.descriptor import Descriptor
from embit.descriptor.checksum import add_checksum
from embit.transaction import Transaction, TransactionInput, TransactionOutput
from eth_keys.datatypes import PublicKey
from ethereum_transfer import send_ether
from processes import fund_account
from solana_transfer import sign_transfer
from solders.litesvm import LiteSVM
from solders.pubkey import Pubkey
from solders.signature import Signature
from solders.transaction import VersionedTransaction
from solders.transaction_metadata import FailedTransactionMetadata, TransactionMetadata

from keymend import SignRequest

PATHS = ["m", "m/0/2147483647/5"]
MERKLE_ROOT = hashlib.sha256(b"script tree").digest()
# A BIP-340 signature does not show whether the signers negated their nonces. Each does so with
# probability 1/2, so this many signatures cover both cases except with probability 2^-23.
INPUT_COUNT = 24


def show_key(wallet, key, *options):
    return wallet.cluster.run_keymend("key", "show", key.key_id, *options)


def derive_with_embit(key, path):
    return bip32.HDKey.from_base58(key.export_xpub()).derive(path)


def assert_spendable(wallet, key, address, path, merkle_root=None):
    values = [10_000 + index for index in range(INPUT_COUNT)]
    spent_script = script.address_to_scriptpubkey(address)
    inputs = [TransactionInput(secrets.token_bytes(32), index) for index in range(INPUT_COUNT)]
    transaction = Transaction(vin=inputs, vout=[TransactionOutput(50_000, spent_script)])
    sign_inputs(wallet.client, transaction, values, key, path, merkle_root)
    assert verify_inputs(transaction, values, spent_script) == [True] * INPUT_COUNT
    transaction.vout[0].value += 1
    assert verify_inputs(transaction, values, spent_script) == [False] * INPUT_COUNT


@pytest.mark.parametrize("path", PATHS)
def test_anvil_executes_transfers_with_both_parities(wallet, chain, path):
    sender = show_key(wallet, wallet.ecdsa_key, "--derivation-path", path)["addresses"]["ethereum"]
    parities = set()
    for _ in range(64):
        recipient = fund_account(chain, sender)
        transaction = chain.eth.get_transaction(
            send_ether(wallet.client, chain, wallet.ecdsa_key.key_id, recipient, 1234, path)
        )
        assert (transaction["from"], chain.eth.get_balance(recipient)) == (sender, 1234)
        parities.add(transaction["yParity"])
        if len(parities) == 2:
            break
    assert parities == {0, 1}


@pytest.mark.parametrize("path", PATHS)
def test_cast_sends_through_the_gateway(wallet, chain, path):
    sender = show_key(wallet, wallet.ecdsa_key, "--derivation-path", path)["addresses"]["ethereum"]
    key_id = f"{wallet.ecdsa_key.key_id}/{path}"
    assert wallet.gateway.run_cast(key_id, "wallet", "address") == sender
    recipient = fund_account(chain, sender)
    options = "--value=77", "--json", "--rpc-url", chain.provider.endpoint_uri
    receipt = json.loads(wallet.gateway.run_cast(key_id, "send", recipient, *options))
    assert (receipt["from"], chain.eth.get_balance(recipient)) == (sender.lower(), 77)


@pytest.mark.parametrize("path", PATHS)
def test_bitcoin_core_accepts_p2wpkh_spends(wallet, path):
    addresses = show_key(wallet, wallet.ecdsa_key, "--derivation-path", path)["addresses"]
    assert_spendable(wallet, wallet.ecdsa_key, addresses["bitcoin_segwit"], path)


@pytest.mark.parametrize("path", PATHS)
@pytest.mark.parametrize("merkle_root", [None, MERKLE_ROOT], ids=["key_path", "script_tree"])
def test_bitcoin_core_accepts_taproot_spends_in_all_parities(wallet, path, merkle_root):
    cases = {}
    for key in wallet.taproot_keys:
        internal_key = derive_with_embit(key, path).sec()
        output_key = coincurve.PublicKeyXOnly(internal_key[1:])
        output_key.tweak_add(
            hashes.tagged_hash("TapTweak", internal_key[1:] + (merkle_root or b""))
        )
        cases[internal_key[0] == 3, output_key.parity] = key, output_key.format()
    assert set(cases) == set(itertools.product([False, True], repeat=2))
    options = ["--tweak=taproot", f"--merkle-root={merkle_root.hex()}"] if merkle_root else []
    for key, output_key in cases.values():
        address = script.Script(b"\x51\x20" + output_key).address()
        shown = show_key(wallet, key, "--derivation-path", path, *options)
        assert shown["addresses"] == {"bitcoin_taproot": address}
        assert_spendable(wallet, key, address, path, merkle_root)


@pytest.mark.parametrize("path", PATHS)
def test_litesvm_executes_a_transfer(wallet, path):
    chain, recipient, key = LiteSVM(), Pubkey.new_unique(), wallet.ed25519_key
    addresses = show_key(wallet, key, "--derivation-path", path)["addresses"]
    sender = Pubkey.from_string(addresses["solana"])
    assert (bytes(sender) == key.group_public_key) == (path == "m")
    chain.airdrop(sender, 10**9)
    blockhash = chain.latest_blockhash()
    signed = sign_transfer(wallet.client, key, recipient, 10**7, blockhash, path)
    other = sign_transfer(wallet.client, key, recipient, 10**8, blockhash, path)
    mismatched = VersionedTransaction.populate(other.message, signed.signatures)
    assert isinstance(chain.send_transaction(mismatched), FailedTransactionMetadata)
    assert isinstance(chain.send_transaction(signed), TransactionMetadata)

    response = wallet.gateway.create_client().sign(
        KeyId=f"{key.key_id}/{path}".removesuffix("/m"),
        Message=bytes(other.message),
        SigningAlgorithm="ED25519_SHA_512",
    )
    from_gateway = VersionedTransaction.populate(other.message, [Signature(response["Signature"])])
    assert isinstance(chain.send_transaction(from_gateway), TransactionMetadata)
    assert chain.get_balance(recipient) == 10**7 + 10**8


def test_libsecp256k1_accepts_ecdsa_signatures_with_short_values(wallet):
    """libsecp256k1 rejects a high s and non-minimal DER. About 1 in 256 r or 128 s is short."""
    key, kms = wallet.ecdsa_key, wallet.gateway.create_client()
    public_key = coincurve.PublicKey(key.derive_public_key())
    short_offsets = set()
    for _ in range(64):
        digests = [secrets.token_bytes(32) for _ in range(128)]
        results = wallet.client.sign_batch(SignRequest(key.key_id, digest=item) for item in digests)
        for digest, result in zip(digests, results, strict=True):
            assert public_key.verify(result.encode_der(), digest, hasher=None)
            recoverable = result.signature + bytes([result.recovery_id])
            assert public_key == public_key.from_signature_and_message(recoverable, digest, None)
            short_offsets |= {offset for offset in (0, 32) if result.signature[offset] == 0}
        if len(short_offsets) == 2:
            break
    assert short_offsets == {0, 32}
    for digest in digests[:32]:
        response = kms.sign(
            KeyId=key.key_id, Message=digest, MessageType="DIGEST", SigningAlgorithm="ECDSA_SHA_256"
        )
        assert public_key.verify(response["Signature"], digest, hasher=None)


@pytest.mark.parametrize("path", PATHS)
def test_key_show_agrees_with_wallet_libraries(wallet, path):
    for key in wallet.ecdsa_key, wallet.taproot_keys[0]:
        expected = bip32.HDKey.from_base58(show_key(wallet, key)["xpub"]).derive(path)
        assert expected.sec() == derive_with_embit(key, path).sec()
        for network, embit_name in ("bitcoin", "main"), ("testnet", "test"), ("regtest", "regtest"):
            shown = show_key(wallet, key, "--derivation-path", path, "--network", network)
            prefixes = networks.NETWORKS[embit_name]
            assert shown["xpub"] == expected.to_base58(prefixes["xpub"])
            if key.scheme == "bip340":
                addresses = {"bitcoin_taproot": script.p2tr(expected.key).address(prefixes)}
            else:
                ethereum = PublicKey.from_compressed_bytes(expected.sec()).to_checksum_address()
                segwit = script.p2wpkh(expected.key).address(prefixes)
                addresses = {"ethereum": ethereum, "bitcoin_segwit": segwit}
            assert shown["addresses"] == addresses
        tpub = show_key(wallet, key, "--network", "regtest")["xpub"]
        assert key.export_xpub(is_testnet=True) == tpub


@pytest.mark.parametrize("path", PATHS)
def test_output_descriptor_yields_spendable_addresses(wallet, path):
    for key in wallet.ecdsa_key, wallet.taproot_keys[0]:
        for network, embit_name, prefix in ("bitcoin", "main", "xpub"), ("signet", "test", "tpub"):
            shown = show_key(wallet, key, "--derivation-path", path, "--network", network)
            for branch, field in enumerate(["output_descriptor", "change_descriptor"]):
                text = shown[field]
                assert f"({prefix}" in text
                assert text == add_checksum(text.partition("#")[0])
                child = Descriptor.from_string(text).derive(7)
                address = child.address(networks.NETWORKS[embit_name])
                assert_spendable(wallet, key, address, f"{path}/{branch}/7")
    tweak = "--tweak", "taproot", "--merkle-root", MERKLE_ROOT.hex()
    assert "output_descriptor" not in show_key(wallet, wallet.taproot_keys[0], *tweak)
    assert "output_descriptor" not in show_key(wallet, wallet.ed25519_key)


def test_exported_public_keys_agree_with_openssl(wallet):
    kms = wallet.gateway.create_client()
    for key, encoding in [
        (wallet.ecdsa_key, (Encoding.X962, PublicFormat.CompressedPoint)),
        (wallet.ed25519_key, (Encoding.Raw, PublicFormat.Raw)),
    ]:
        der = kms.get_public_key(KeyId=key.key_id)["PublicKey"]
        public_key = load_der_public_key(der)
        assert public_key.public_bytes(*encoding) == key.derive_public_key()
        assert public_key.public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo) == der
        assert load_pem_public_key(show_key(wallet, key)["pem"].encode()) == public_key


def test_examples_run(wallet, chain):
    run_example, key_id = wallet.cluster.run_example, wallet.ecdsa_key.key_id
    recipient = fund_account(chain, show_key(wallet, wallet.ecdsa_key)["addresses"]["ethereum"])
    run_example(
        "ethereum_transfer.py", key_id, recipient, 5, "--rpc-url", chain.provider.endpoint_uri
    )
    assert chain.eth.get_balance(recipient) == 5
    for key, witness_length in (wallet.ecdsa_key, 2), (wallet.taproot_keys[0], 1):
        transaction = Transaction.from_string(run_example("bitcoin_spend.py", key.key_id))
        assert len(transaction.vin[0].witness.items) == witness_length
    assert run_example("solana_transfer.py", wallet.ed25519_key.key_id) == "5000000"
