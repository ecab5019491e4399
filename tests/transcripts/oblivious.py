"""OT extension, base OTs and the binary VOLE, from ecdsa-vole.md and transcripts.md.

Each function plays both parties. It computes each side from that side's own state, and asserts the
protocol's checks.
"""

from dataclasses import dataclass

from blake3 import blake3
from curves import ED25519, SECP256K1, Point
from sharing import draw_scalars
from transcript import Stream, encode_fields, encode_u32

ORDER = SECP256K1.order
COLUMN_COUNT = 128
OT_COUNT = 512
COLUMN_SIZE = 80
FIELD_MODULUS = 2**128 + 2**7 + 2**2 + 2 + 1
HASH_TO_CURVE_TAG = b"keymend-V01-with-edwards25519_XMD:SHA-512_ELL2_RO_"


def hash_parts(label: str, *parts: bytes) -> bytes:
    key = b"keymend ecdsa dkls23 version:  \1"
    return blake3(encode_fields(label.encode(), *parts), key=key).digest()


def hash_to_scalar(label: str, *parts: bytes) -> int:
    return SECP256K1.reduce_bytes(hash_parts(label, *parts))


def hash_data(label: str, *parts: bytes, data: bytes) -> bytes:
    key = hash_parts(label, *parts, encode_u32(len(data)))
    return blake3(data + bytes(-len(data) % 4096), key=key).digest()


def expand_value(key: bytes, value: bytes, index: int, size: int) -> int:
    return decode_bits(blake3(value + encode_u32(index), key=key).digest(size))


def encode_bits(bits: int, size: int = 16) -> bytes:
    return bits.to_bytes(size, "little")


def decode_bits(data: bytes) -> int:
    return int.from_bytes(data, "little")


def get_bit(bits: int, index: int) -> int:
    return bits >> index & 1


def get_ot_bit(column: int, ot_index: int) -> int:
    return get_bit(column, 32 * (ot_index % 16) + ot_index // 16)


def split_bits(bits: int, width: int, count: int) -> list[int]:
    return [(bits >> width * index) % 2**width for index in range(count)]


def multiply_elements(left: int, right: int) -> int:
    product = 0
    for degree in reversed(range(128)):
        product = product << 1 ^ get_bit(right, degree) * left
        product ^= get_bit(product, 128) * FIELD_MODULUS
    return product


def transpose_columns(columns: list[int]) -> list[int]:
    return [
        sum(get_ot_bit(column, j) << i for i, column in enumerate(columns)) for j in range(OT_COUNT)
    ]


@dataclass
class Direction:
    """The base OTs of one direction."""

    receiver_seeds: list[list[bytes]]
    delta: int
    sender_seeds: list[bytes]


@dataclass
class Extension:
    request: bytes
    digest: bytes
    choices: list[int]
    receiver_rows: list[int]
    delta: int
    sender_rows: list[int]


def run_extension(direction: Direction, identifier: bytes, stream: Stream) -> Extension:
    nonce, beta = stream.draw_bytes(32), decode_bits(stream.draw_bytes(COLUMN_SIZE))
    key = hash_parts("column key", identifier, nonce)
    columns = [
        [expand_value(key, seed, i, COLUMN_SIZE) for seed in seeds]
        for i, seeds in enumerate(direction.receiver_seeds)
    ]
    matrix = [first ^ second ^ beta for first, second in columns]
    matrix_bytes = b"".join(encode_bits(column, COLUMN_SIZE) for column in matrix)
    delta, receiver_columns = direction.delta, [first for first, _ in columns]
    sender_columns = [
        expand_value(key, seed, i, COLUMN_SIZE) ^ get_bit(delta, i) * matrix[i]
        for i, seed in enumerate(direction.sender_seeds)
    ]
    return Extension(
        *check_extension(
            identifier, nonce, matrix_bytes, (beta, receiver_columns), (delta, sender_columns)
        ),
        choices=[get_ot_bit(beta, j) for j in range(OT_COUNT)],
        receiver_rows=transpose_columns(receiver_columns),
        delta=delta,
        sender_rows=transpose_columns(sender_columns),
    )


def check_extension(
    identifier: bytes,
    nonce: bytes,
    matrix_bytes: bytes,
    receiver: tuple[int, list[int]],
    sender: tuple[int, list[int]],
) -> tuple[bytes, bytes]:
    """Runs check 1 on each party's secret and columns. Returns the request and its digest."""
    (beta, receiver_columns), (delta, sender_columns) = receiver, sender
    matrix_digest = hash_data("matrix", identifier, nonce, data=matrix_bytes)
    halves = [hash_parts("matrix challenge", matrix_digest, bytes([half])) for half in (0, 1)]
    weights = [*split_bits(decode_bits(b"".join(halves)), 128, 4), 1]

    def hash_column(column: int) -> int:
        result = 0
        for weight, element in zip(weights, split_bits(column, 128, 5), strict=True):
            result ^= multiply_elements(weight, element)
        return result

    def compute_response(hashes: list[int]) -> bytes:
        return hash_data("matrix response", matrix_digest, data=b"".join(map(encode_bits, hashes)))

    beta_hash = hash_column(beta)
    tau = compute_response([hash_column(column) for column in receiver_columns])
    hashes = [hash_column(q) ^ get_bit(delta, i) * beta_hash for i, q in enumerate(sender_columns)]
    assert compute_response(hashes) == tau, "check 1"
    request = nonce + matrix_bytes + encode_bits(beta_hash) + tau
    return request, hash_parts("extension", matrix_digest, encode_bits(beta_hash), tau)


def run_base_ots(
    offer_id: bytes, exchange_id: bytes, initiator_stream: Stream, responder_stream: Stream
) -> tuple[Direction, bytes, bytes]:
    """Returns the direction with the responder as receiver, the request and the response."""
    curve, encode_point = ED25519, ED25519.compress_point

    def hash_to_curve(position: bytes, point: Point) -> Point:
        message = hash_parts("base OT point", offer_id, position, encode_point(point))
        return curve.hash_to_curve(message, HASH_TO_CURVE_TAG)

    def derive_seed(position: bytes, messages: list[bytes], secret: int, point: Point) -> bytes:
        shared = encode_point(curve.multiply_point(8 * secret, point))
        return hash_parts("base OT seed", exchange_id, position, *messages, shared)[:16]

    direction = Direction([], decode_bits(initiator_stream.draw_bytes(16)), [])
    secrets = [
        draw_scalars(curve, stream, COLUMN_COUNT)
        for stream in (initiator_stream, initiator_stream, responder_stream)
    ]
    request = response = b""
    for i, (x, logarithm, y) in enumerate(zip(*secrets, strict=True)):
        b = get_bit(direction.delta, i)
        points = [curve.multiply_generator(logarithm)] * 2
        offset = hash_to_curve(bytes([i, b]), points[1 - b])
        points[b] = curve.add_points(curve.multiply_generator(x), curve.negate_point(offset))
        y_point = curve.multiply_generator(y)
        messages = [b"".join(map(encode_point, points)), encode_point(y_point)]
        request, response = request + messages[0], response + messages[1]
        keys = [
            curve.add_points(points[c], hash_to_curve(bytes([i, c]), points[1 - c])) for c in (0, 1)
        ]
        seeds = [derive_seed(bytes([i, c]), messages, y, keys[c]) for c in (0, 1)]
        direction.receiver_seeds.append(seeds)
        direction.sender_seeds.append(derive_seed(bytes([i, b]), messages, x, y_point))
    return direction, request, response


GADGET = [hash_to_scalar("gadget", encode_u32(j)) for j in range(OT_COUNT)]


@dataclass
class Vole:
    request: bytes
    message: bytes
    gadget_seed: bytes
    has_combined_check: bool
    inputs: list[int]
    sender_outputs: list[int]
    factor: int
    receiver_outputs: list[int]


def compute_inner_product(left: list[int], right: list[int]) -> int:
    return sum(a * b for a, b in zip(left, right, strict=True)) % ORDER


def apply_gadget(gadget: list[int], rows: list[list[int]]) -> list[int]:
    return [compute_inner_product(gadget, [row[m] for row in rows]) for m in (0, 1)]


def encode_words(scalars: list[int], word_count: int = 8) -> bytes:
    words = [split_bits(scalar % ORDER, 32, word_count) for scalar in scalars]
    return b"".join(encode_u32(row[position]) for position in range(word_count) for row in words)


def draw_sender_values(
    extension: Extension, number: int, prefix: str
) -> tuple[bytes, list[int], bytes]:
    """Returns the salt, the three random inputs and K."""
    stream = Stream(f"{prefix}/response")
    salt = stream.draw_bytes(32)
    inputs = [SECP256K1.reduce_bytes(stream.draw_bytes(32)) for _ in range(3)]
    return salt, inputs, hash_parts("VOLE key", extension.digest, salt, encode_bits(number, 8))


def check_vole(
    key: bytes,
    body: bytes,
    sender: tuple[list[int], list[list[int]]],
    receiver: tuple[list[int], list[list[int]]],
) -> bytes:
    """Runs check 2 on each party's inputs and rows. Returns η ‖ μ."""
    (inputs, sender_rows), (digits, receiver_rows) = sender, receiver

    def compute_response(values: list[int]) -> bytes:
        return hash_data("VOLE response", key, data=encode_words(values))

    digest = hash_data("corrections", key, data=body)
    theta = [*(hash_to_scalar("VOLE challenge", digest, bytes([m])) for m in (0, 1)), 1]
    eta = compute_inner_product(theta, inputs)
    mu = compute_response([compute_inner_product(theta, row) for row in sender_rows])
    values = [
        compute_inner_product(theta, row) - digit * eta
        for row, digit in zip(receiver_rows, digits, strict=True)
    ]
    assert compute_response(values) == mu, "check 2"
    return SECP256K1.encode_scalar(eta) + mu


def run_binary_vole(direction: Direction, identifier: bytes, number: int, prefix: str) -> Vole:
    extension = run_extension(direction, identifier, Stream(f"{prefix}/request"))
    salt, inputs, key = draw_sender_values(extension, number, prefix)
    rows, beta = range(OT_COUNT), extension.choices

    def derive_pad(ot_index: int, row: int) -> list[int]:
        return split_bits(expand_value(key, encode_bits(row), ot_index, 96), 256, 3)

    a = [derive_pad(j, extension.sender_rows[j]) for j in rows]
    b = [derive_pad(j, extension.sender_rows[j] ^ extension.delta) for j in rows]
    corrections = [[a[j][m] - b[j][m] + inputs[m] for j in rows] for m in range(3)]
    body = b"".join(map(encode_words, corrections))
    c = [derive_pad(j, extension.receiver_rows[j]) for j in rows]
    t = [[c[j][m] + beta[j] * corrections[m][j] for m in range(3)] for j in rows]
    return Vole(
        request=extension.request,
        message=body + salt + check_vole(key, body, (inputs, a), (beta, t)),
        gadget_seed=bytes(32),
        has_combined_check=False,
        inputs=inputs,
        sender_outputs=[-output for output in apply_gadget(GADGET, a)],
        factor=compute_inner_product(GADGET, beta),
        receiver_outputs=apply_gadget(GADGET, t),
    )
