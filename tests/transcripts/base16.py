"""The base-16 VOLE, from docs/internals/ecdsa-vole.md and docs/internals/transcripts.md.

A party that lacks a node of a tree omits it here. The crate uses a wrong value instead.
"""

from collections.abc import Iterable
from dataclasses import dataclass
from functools import reduce
from operator import xor

from blake3 import blake3
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from oblivious import (
    Direction,
    Extension,
    Vole,
    apply_gadget,
    check_extension,
    check_vole,
    compute_inner_product,
    decode_bits,
    draw_sender_values,
    encode_bits,
    encode_words,
    get_bit,
    hash_data,
    hash_parts,
    split_bits,
)
from transcript import Stream

BLOCK_COUNT = 32
DIGIT_COUNT = 112
OT_COUNT = 448
COLUMN_SIZE = 72
LEVELS = (1, 2, 3)

# The known nodes of one level, by index.
Nodes = dict[int, int]


@dataclass
class Leaves:
    """The seeds of one direction, by block."""

    receiver_seeds: list[dict[int, bytes]]
    delta: int
    sender_seeds: list[dict[int, bytes]]


def xor_values(values: Iterable[int]) -> int:
    return reduce(xor, values, 0)


def sum_side(children: Nodes, level: int, side: int) -> int:
    return xor_values(node for index, node in children.items() if index >> level == side)


def hash_nodes(key: bytes, tree: int, level: int, nodes: Nodes, size: int) -> Nodes:
    """Returns the first `size` bytes of the AES hash of each of `nodes`."""
    cipher_key = encode_bits(decode_bits(key[:16]) ^ tree)
    cipher = Cipher(algorithms.AES(cipher_key), modes.ECB()).encryptor()

    def hash_block(p: int, node: int, n: int) -> bytes:
        low, high = split_bits(node, 64, 2)
        z = (low ^ high | low << 64) ^ decode_bits(key[16:]) ^ (n + 2**8 * p + 2**16 * level)
        return encode_bits(decode_bits(cipher.update(encode_bits(z))) ^ z)

    return {
        p: decode_bits(b"".join(hash_block(p, node, n) for n in range(6))[:size])
        for p, node in nodes.items()
    }


def expand_seed_level(context: bytes, level: int, nodes: Nodes) -> Nodes:
    return {
        child: decode_bits(
            hash_parts("seed tree node", context, bytes([level, child]), encode_bits(node))[:16]
        )
        for parent, node in nodes.items()
        for child in (parent, parent + 2**level)
    }


def hash_leaves(label: str, context: bytes, leaves: Nodes, size: int) -> dict[int, bytes]:
    return {
        x: hash_parts(label, context, bytes([x]), encode_bits(leaf))[:size]
        for x, leaf in leaves.items()
    }


def run_seed_trees(
    direction: Direction, exchange_id: bytes, direction_number: int
) -> tuple[Leaves, bytes]:
    leaves, message = Leaves([], direction.delta, []), b""
    for block in range(BLOCK_COUNT):
        context = hash_parts("seed tree", exchange_id, bytes([direction_number, block]))
        pairs = [list(map(decode_bits, pair)) for pair in direction.receiver_seeds[4 * block :][:4]]
        chosen = list(map(decode_bits, direction.sender_seeds[4 * block :][:4]))
        missing = split_bits(direction.delta, 4, BLOCK_COUNT)[block]
        nodes, known = {0: pairs[0][1], 1: pairs[0][0]}, {1 - missing % 2: chosen[0]}
        for level in LEVELS:
            nodes, known = (expand_seed_level(context, level, tree) for tree in (nodes, known))
            sums = [sum_side(nodes, level, side) ^ pairs[level][1 - side] for side in (0, 1)]
            message += b"".join(map(encode_bits, sums))
            side = 1 - get_bit(missing, level)
            sibling = missing % 2**level + side * 2**level
            known[sibling] = sums[side] ^ chosen[level] ^ sum_side(known, level, side)
        tags, known_tags = (
            hash_leaves("seed tree tag", context, tree, 32) for tree in (nodes, known)
        )
        tag_sum = xor_values(map(decode_bits, tags.values()))
        known_tags[missing] = encode_bits(
            tag_sum ^ xor_values(map(decode_bits, known_tags.values())), 32
        )
        assert known_tags == tags, "check of the tags"
        message += encode_bits(tag_sum, 32)
        message += hash_data("seed tree tags", context, data=b"".join(tags[x] for x in range(16)))
        leaves.receiver_seeds.append(hash_leaves("seed tree leaf", context, nodes, 16))
        leaves.sender_seeds.append(hash_leaves("seed tree leaf", context, known, 16))
    return leaves, message


def run_block_extension(leaves: Leaves, identifier: bytes, stream: Stream) -> Extension:
    nonce, drawn = stream.draw_bytes(32), stream.draw_bytes(80)
    beta, key = decode_bits(drawn[:56] + drawn[64:]), hash_parts("column key", identifier, nonce)
    matrix, receiver_columns, sender_columns = b"", [], []
    for block, missing in enumerate(split_bits(leaves.delta, 4, BLOCK_COUNT)):
        columns, known = (
            hash_nodes(key, block, 0, {x: decode_bits(s) for x, s in seeds.items()}, COLUMN_SIZE)
            for seeds in (leaves.receiver_seeds[block], leaves.sender_seeds[block])
        )
        masked = beta ^ xor_values(columns.values())
        matrix += encode_bits(masked, COLUMN_SIZE)
        for n in range(4):
            receiver_columns.append(xor_values(t for x, t in columns.items() if get_bit(x, n)))
            known_sum = xor_values(t for x, t in known.items() if get_bit(x ^ missing, n))
            sender_columns.append(known_sum ^ get_bit(missing, n) * masked)

    def insert_zeros(column: int) -> int:
        return column & (1 << OT_COUNT) - 1 | column >> OT_COUNT << 512

    def list_rows(columns: list[int]) -> list[int]:
        return [
            sum(get_bit(column, j) << i for i, column in enumerate(columns))
            for j in range(OT_COUNT)
        ]

    receiver = insert_zeros(beta), list(map(insert_zeros, receiver_columns))
    sender = leaves.delta, list(map(insert_zeros, sender_columns))
    return Extension(
        *check_extension(identifier, nonce, matrix, receiver, sender),
        choices=split_bits(beta, 4, DIGIT_COUNT),
        receiver_rows=list_rows(receiver_columns),
        delta=leaves.delta,
        sender_rows=list_rows(sender_columns),
    )


def run_digit(
    extension: Extension, key: bytes, inputs: list[int], i: int
) -> tuple[list[int], list[int], list[int], list[int]]:
    """Returns C, M, v and T of digit `i`."""
    w, v, digit = (
        extension.sender_rows[4 * i :],
        extension.receiver_rows[4 * i :],
        extension.choices[i],
    )
    tree_key = hash_parts("digit trees", key)

    def expand_level(level: int, nodes: Nodes) -> Nodes:
        rights = hash_nodes(tree_key, i, level, nodes, 16)
        return {p: nodes[p] ^ rights[p] for p in nodes} | {p + 2**level: rights[p] for p in nodes}

    nodes, known, tree_corrections = {0: w[0] ^ extension.delta, 1: w[0]}, {1 - digit % 2: v[0]}, []
    for level in LEVELS:
        nodes, known = expand_level(level, nodes), expand_level(level, known)
        tree_corrections.append(w[level] ^ sum_side(nodes, level, 1))
        # Each level sums to Δ, so C ⊕ V is the sum of the side opposite to the choice bit.
        side = 1 - get_bit(digit, level)
        sibling = digit % 2**level + side * 2**level
        known[sibling] = tree_corrections[-1] ^ v[level] ^ sum_side(known, level, side)
    pads, known_pads = (
        {j: split_bits(pad, 256, 3) for j, pad in hash_nodes(tree_key, i, 4, tree, 96).items()}
        for tree in (nodes, known)
    )
    corrections = [inputs[m] + sum(pad[m] for pad in pads.values()) for m in range(3)]
    sender_row = [sum(j * pad[m] for j, pad in pads.items()) for m in range(3)]
    receiver_row = [
        sum((j - digit) * pad[m] for j, pad in known_pads.items()) + digit * corrections[m]
        for m in range(3)
    ]
    return tree_corrections, corrections, sender_row, receiver_row


def expand_gadget(seed: bytes) -> list[int]:
    output = blake3(key=hash_parts("gadget seed", seed)).digest(32 * DIGIT_COUNT)
    words = split_bits(decode_bits(output), 32, 8 * DIGIT_COUNT)
    return [
        sum(word << 32 * n for n, word in enumerate(words[i::DIGIT_COUNT]))
        for i in range(DIGIT_COUNT)
    ]


def run_base16_vole(leaves: Leaves, identifier: bytes, number: int, prefix: str) -> Vole:
    extension = run_block_extension(leaves, identifier, Stream(f"{prefix}/request"))
    salt, inputs, key = draw_sender_values(extension, number, prefix)
    results = [run_digit(extension, key, inputs, i) for i in range(DIGIT_COUNT)]
    tree_corrections, corrections, sender_rows, receiver_rows = (
        [result[field] for result in results] for field in range(4)
    )
    body = b"".join(encode_words([row[n] for row in tree_corrections], 4) for n in range(3))
    body += b"".join(encode_words([row[m] for row in corrections]) for m in range(3))
    trailer = check_vole(key, body, (inputs, sender_rows), (extension.choices, receiver_rows))
    gadget_seed = Stream(f"{prefix}/gadget").draw_bytes(32)
    gadget = expand_gadget(gadget_seed)
    return Vole(
        request=extension.request,
        message=body + salt + trailer,
        gadget_seed=gadget_seed,
        has_combined_check=True,
        inputs=inputs,
        sender_outputs=[-output for output in apply_gadget(gadget, sender_rows)],
        factor=compute_inner_product(gadget, extension.choices),
        receiver_outputs=apply_gadget(gadget, receiver_rows),
    )
