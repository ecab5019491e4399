"""OT extension, pairwise setup and VOLE, from docs/ecdsa.md and docs/transcripts.md.

Each function plays both parties. It computes each side from that side's own state, and asserts the
protocol's checks.
"""

from dataclasses import dataclass

from blake3 import blake3
from curves import ED25519, SECP256K1, Point
from sharing import draw_scalars
from transcript import Stream, Transcript, encode_fields, encode_u32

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
    return blake3(data, key=hash_parts(label, *parts)).digest()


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


@dataclass
class Setup:
    identifier: bytes
    zero_seed: bytes
    directions_by_receiver: dict[int, Direction]


def run_extension(direction: Direction, identifier: bytes, stream: Stream) -> Extension:
    nonce, beta = stream.draw_bytes(32), decode_bits(stream.draw_bytes(COLUMN_SIZE))
    key = hash_parts("column key", identifier, nonce)
    columns = [
        [expand_value(key, seed, i, COLUMN_SIZE) for seed in seeds]
        for i, seeds in enumerate(direction.receiver_seeds)
    ]
    matrix = [first ^ second ^ beta for first, second in columns]
    matrix_bytes = b"".join(encode_bits(column, COLUMN_SIZE) for column in matrix)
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
    tau = compute_response([hash_column(first) for first, _ in columns])

    delta = direction.delta
    sender_columns = [
        expand_value(key, seed, i, COLUMN_SIZE) ^ get_bit(delta, i) * matrix[i]
        for i, seed in enumerate(direction.sender_seeds)
    ]
    hashes = [hash_column(q) ^ get_bit(delta, i) * beta_hash for i, q in enumerate(sender_columns)]
    assert compute_response(hashes) == tau, "check 1"
    return Extension(
        request=nonce + matrix_bytes + encode_bits(beta_hash) + tau,
        digest=hash_parts("extension", matrix_digest, encode_bits(beta_hash), tau),
        choices=[get_ot_bit(beta, j) for j in range(OT_COUNT)],
        receiver_rows=transpose_columns([first for first, _ in columns]),
        delta=delta,
        sender_rows=transpose_columns(sender_columns),
    )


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


def run_setup(transcript: Transcript, initiator: int, responder: int) -> Setup:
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
    identifier = hash_parts("setup", *parts)
    transcript.record_values(f"{prefix}/offer", seed_commitment=commitment, base_ot_request=request)
    transcript.record_values(
        f"{prefix}/reply",
        offer_id=offer_id,
        nonce=nonce,
        seed_contribution=responder_value,
        base_ot_response=response,
        extension=extension.request,
    )
    transcript.record_values(
        f"{prefix}/confirmation", setup_id=identifier, seed_contribution=initiator_value, salt=salt
    )
    directions = {responder: forward, initiator: reverse}
    return Setup(identifier, hash_parts("zero seed", *parts), directions)


GADGET = [hash_to_scalar("gadget", encode_u32(j)) for j in range(OT_COUNT)]


@dataclass
class Vole:
    message: bytes
    sender_outputs: list[int]
    receiver_outputs: list[int]


def compute_inner_product(left: list[int], right: list[int]) -> int:
    return sum(a * b for a, b in zip(left, right, strict=True)) % ORDER


def encode_words(scalars: list[int]) -> bytes:
    words = [split_bits(scalar % ORDER, 32, 8) for scalar in scalars]
    return b"".join(encode_u32(row[position]) for position in range(8) for row in words)


def run_vole(extension: Extension, inputs: list[int], stream: Stream) -> Vole:
    salt = stream.draw_bytes(32)
    masked_inputs = [*inputs, SECP256K1.reduce_bytes(stream.draw_bytes(32))]
    key = hash_parts("pad key", extension.digest, salt)
    rows, beta = range(OT_COUNT), extension.choices

    def derive_pad(ot_index: int, row: int) -> list[int]:
        return split_bits(expand_value(key, encode_bits(row), ot_index, 96), 256, 3)

    def compute_response(values: list[int]) -> bytes:
        return hash_data("VOLE response", key, data=encode_words(values))

    def apply_gadget(pads: list[list[int]]) -> list[int]:
        return [compute_inner_product(GADGET, [pad[m] for pad in pads]) for m in (0, 1)]

    a = [derive_pad(j, extension.sender_rows[j]) for j in rows]
    b = [derive_pad(j, extension.sender_rows[j] ^ extension.delta) for j in rows]
    corrections = [[a[j][m] - b[j][m] + masked_inputs[m] for j in rows] for m in range(3)]
    correction_bytes = b"".join(map(encode_words, corrections))
    digest = hash_data("corrections", key, data=correction_bytes)
    theta = [*(hash_to_scalar("VOLE challenge", digest, bytes([m])) for m in (0, 1)), 1]
    eta = compute_inner_product(theta, masked_inputs)
    mu = compute_response([compute_inner_product(theta, pad) for pad in a])

    c = [derive_pad(j, extension.receiver_rows[j]) for j in rows]
    t = [[c[j][m] + beta[j] * corrections[m][j] for m in range(3)] for j in rows]
    values = [compute_inner_product(theta, t[j]) - beta[j] * eta for j in rows]
    assert compute_response(values) == mu, "check 2"
    message = correction_bytes + salt + SECP256K1.encode_scalar(eta) + mu
    return Vole(message, [-output for output in apply_gadget(a)], apply_gadget(t))
