"""The pairwise setup, from docs/internals/ecdsa-vole.md and docs/internals/transcripts.md."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from base16 import run_base16_vole, run_seed_trees
from oblivious import (
    COLUMN_COUNT,
    Direction,
    Vole,
    encode_bits,
    hash_parts,
    run_base_ots,
    run_binary_vole,
    run_extension,
)
from transcript import Stream, Transcript

# Computes a VOLE from the setup identifier, its number and the prefix of its streams.
VoleFunction = Callable[[bytes, int, str], Vole]


@dataclass
class Setup:
    identifier: bytes
    zero_seed: bytes
    vole_functions_by_receiver: dict[int, VoleFunction]


def prepare_direction(
    direction: Direction, exchange_id: bytes, direction_number: int, is_base16: bool
) -> tuple[VoleFunction, bytes]:
    """Returns the direction's VOLE, and its seed trees or a zero byte."""
    if not is_base16:
        return partial(run_binary_vole, direction), bytes(1)
    leaves, message = run_seed_trees(direction, exchange_id, direction_number)
    return partial(run_base16_vole, leaves), message


def run_setup(transcript: Transcript, initiator: int, responder: int, is_base16: bool) -> Setup:
    prefix = f"setup/{initiator}-{responder}"
    offer_stream, reply_stream = Stream(f"{prefix}/offer"), Stream(f"{prefix}/reply")
    initiator_value, nonce = offer_stream.draw_bytes(32), reply_stream.draw_bytes(32)
    commitment = hash_parts("seed commitment", initiator_value)
    offer_id = hash_parts("offer", Stream(prefix).draw_bytes(32), commitment)
    exchange_id = hash_parts("exchange", offer_id, nonce)
    forward, request, response = run_base_ots(offer_id, exchange_id, offer_stream, reply_stream)
    extension = run_extension(forward, exchange_id, reply_stream)
    responder_value = reply_stream.draw_bytes(32)
    salt = Stream(f"{prefix}/confirmation").draw_bytes(32)
    pad_key = hash_parts("pad key", extension.digest, salt)

    def derive_seed(index: int, row: int) -> bytes:
        return hash_parts("reverse seed", pad_key, bytes([index]), encode_bits(row))[:16]

    reverse = Direction(
        receiver_seeds=[
            [derive_seed(i, extension.sender_rows[i] ^ c * forward.delta) for c in (0, 1)]
            for i in range(COLUMN_COUNT)
        ],
        delta=sum(extension.choices[i] << i for i in range(COLUMN_COUNT)),
        sender_seeds=[derive_seed(i, extension.receiver_rows[i]) for i in range(COLUMN_COUNT)],
    )
    parts = [exchange_id, pad_key, initiator_value, responder_value]
    identifier = hash_parts("base-16 setup" if is_base16 else "setup", *parts)
    forward_vole, forward_trees = prepare_direction(forward, exchange_id, 0, is_base16)
    reverse_vole, reverse_trees = prepare_direction(reverse, exchange_id, 1, is_base16)
    transcript.record_values(
        f"{prefix}/offer",
        seed_commitment=commitment,
        kind=bytes([is_base16]),
        base_ot_request=request,
    )
    transcript.record_values(
        f"{prefix}/reply",
        offer_id=offer_id,
        nonce=nonce,
        seed_contribution=responder_value,
        base_ot_response=response,
        extension=extension.request,
        seed_trees=forward_trees,
    )
    transcript.record_values(
        f"{prefix}/confirmation",
        setup_id=identifier,
        seed_contribution=initiator_value,
        salt=salt,
        seed_trees=reverse_trees,
    )
    vole_functions = {responder: forward_vole, initiator: reverse_vole}
    return Setup(identifier, hash_parts("zero seed", *parts), vole_functions)
