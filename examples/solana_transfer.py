"""Transfer lamports from an `ed25519` key in LiteSVM, and print the recipient's balance."""

import argparse

from connection import open_client
from solders.hash import Hash
from solders.litesvm import LiteSVM
from solders.message import Message
from solders.pubkey import Pubkey
from solders.signature import Signature
from solders.system_program import transfer
from solders.transaction import VersionedTransaction
from solders.transaction_metadata import FailedTransactionMetadata

from keymend import Client, Key


def sign_transfer(
    client: Client, key: Key, recipient: Pubkey, lamports: int, blockhash: Hash, path: str = "m"
) -> VersionedTransaction:
    """Return a signed transfer whose fee the child of `key` at `path` pays."""
    sender = Pubkey(key.derive_public_key(path))
    instruction = transfer({"from_pubkey": sender, "to_pubkey": recipient, "lamports": lamports})
    message = Message.new_with_blockhash([instruction], sender, blockhash)
    result = client.sign(key.key_id, message=bytes(message), derivation_path=path)
    return VersionedTransaction.populate(message, [Signature(result.signature)])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("key_id")
    # On a network, use the RPC methods getLatestBlockhash and sendTransaction.
    chain, recipient = LiteSVM(), Pubkey.new_unique()
    with open_client() as client:
        key = client.get_key(parser.parse_args().key_id)
        chain.airdrop(Pubkey(key.derive_public_key()), 1_000_000_000)
        transaction = sign_transfer(client, key, recipient, 5_000_000, chain.latest_blockhash())
    outcome = chain.send_transaction(transaction)
    if isinstance(outcome, FailedTransactionMetadata):
        raise SystemExit(f"the transaction failed: {outcome.err()}")
    print(chain.get_balance(recipient))
