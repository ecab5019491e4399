"""The honest-majority protocol of DKLs23, from docs/internals/ecdsa-five-holders.md."""

from itertools import combinations
from math import prod

from blake3 import blake3
from curves import SECP256K1
from sharing import Polynomial, evaluate_polynomial
from signing import derive_tweak
from transcript import Stream, Transcript, encode_u32

ORDER = SECP256K1.order
INDEXES = [1, 2, 3, 4, 5]
TRIPLES = list(combinations(INDEXES, 3))
# Their numeric order differs from that of the indexes, and from that of their encodings.
NODE_IDS = {1: 0x0200, 2: 0x0101, 3: 0x01020304, 4: 7, 5: 0x00FF}


def compute_prf(seed: bytes, *parts: bytes) -> bytes:
    return blake3(b"".join(parts), key=seed).digest()


def evaluate_basis(triple: tuple[int, ...], argument: int) -> int:
    return prod(j - argument for j in INDEXES if j not in triple)


def sign_with_five_holders(
    transcript: Transcript, prefix: str, key: Polynomial, path: list[int], coordinator: int
) -> None:
    curve, encode_scalar = SECP256K1, SECP256K1.encode_scalar
    stream = Stream(prefix)
    record_digest, chain_code, digest = (stream.draw_bytes(32) for _ in range(3))
    sequence = stream.draw_bytes(8)
    processes = {i: encode_u32(NODE_IDS[i]) + stream.draw_bytes(16) for i in INDEXES}
    seeds = {triple: stream.draw_bytes(32) for triple in TRIPLES}
    seed_ids = [
        compute_prf(
            seed,
            b"keymend v1 triple seedID",
            *(processes[i] for i in sorted(triple, key=lambda i: NODE_IDS[i])),
        )
        for triple, seed in seeds.items()
    ]
    tweak = derive_tweak(key[0], chain_code, path)
    context = compute_prf(
        b"keymend v1 five-holder context  ",
        bytes([coordinator]),
        sequence,
        *processes.values(),
        record_digest,
        curve.encode_multiple(key[0] + tweak),
        encode_scalar(tweak),
        digest,
        *seed_ids,
    )
    transcript.record_values(prefix, seed_ids=b"".join(seed_ids))

    def derive_scalar(triple: tuple[int, int, int], counter: int) -> int:
        label = b"keymend v1 triple scalar"
        output = compute_prf(seeds[triple], label, context, bytes([*triple, counter]))
        return curve.reduce_bytes(output)

    def evaluate_sharing(counter: int, argument: int) -> int:
        """The terms of the triples without `argument` are zero, so a holder needs 6 seeds."""
        return sum(
            evaluate_basis(triple, argument) * derive_scalar(triple, counter) for triple in TRIPLES
        )

    def compute_zero_share(counter: int, i: int) -> int:
        share = 0
        for triple in TRIPLES:
            if i in triple:
                a, b = derive_scalar(triple, counter), derive_scalar(triple, counter + 1)
                share += (a, b, -a - b)[triple.index(i)]
        return share

    nonce = evaluate_sharing(0, 0)
    nonce_point = curve.multiply_generator(nonce)
    r, h = nonce_point[0] % ORDER, curve.reduce_bytes(digest)
    numerator = denominator = 0
    for i in INDEXES:
        k, phi = evaluate_sharing(0, i), evaluate_sharing(1, i)
        point = curve.encode_multiple(k)
        transcript.record_values(f"{prefix}/round1/{i}", context=context, point=point)
        weight = curve.compute_lagrange_coefficient(INDEXES, i, 0) * phi
        u = weight * k + compute_zero_share(2, i)
        w = weight * (h + r * (evaluate_polynomial(key, i) + tweak)) + compute_zero_share(4, i)
        numerator, denominator = numerator + w, denominator + u
        transcript.record_values(
            f"{prefix}/round2/{i}",
            nonce_point=curve.encode_point(nonce_point),
            numerator=encode_scalar(w),
            denominator=encode_scalar(u),
        )

    s = numerator * pow(denominator, -1, ORDER) % ORDER
    assert (s * nonce - h - r * (key[0] + tweak)) % ORDER == 0, "check 9"
    transcript.record_values(
        prefix,
        signature=encode_scalar(r) + encode_scalar(min(s, ORDER - s)),
        recovery_id=bytes([nonce_point[1] % 2 ^ (s > ORDER // 2)]),
    )
