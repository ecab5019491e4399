"""Creation, resharing and repair, from cryptography.md and transcripts.md."""

import hashlib
from itertools import combinations

from blake3 import blake3
from curves import Curve
from transcript import Stream, Transcript, encode_fields, encode_u32

INDEXES = [1, 2, 3, 4, 5]

# The coefficients, constant term first.
Polynomial = list[int]


def evaluate_polynomial(polynomial: Polynomial, index: int) -> int:
    return polynomial[0] + polynomial[1] * index + polynomial[2] * index**2


def draw_scalars(curve: Curve, stream: Stream, count: int) -> list[int]:
    return [curve.reduce_bytes(stream.draw_bytes(64)) for _ in range(count)]


def encode_shares(curve: Curve, polynomial: Polynomial) -> bytes:
    return b"".join(curve.encode_scalar(evaluate_polynomial(polynomial, i)) for i in INDEXES)


def commit_polynomial(curve: Curve, polynomial: Polynomial) -> list[bytes]:
    inverse = pow(curve.cofactor, -1, curve.order)
    return [curve.encode_multiple(coefficient * inverse) for coefficient in polynomial]


def combine_dealings(
    transcript: Transcript, prefix: str, curve: Curve, dealings: list[tuple[int, Polynomial]]
) -> Polynomial:
    """Records the weighted sum of `dealings`."""
    combined = [sum(weight * terms[degree] for weight, terms in dealings) for degree in range(3)]
    commitments = b"".join(map(curve.encode_multiple, combined))
    transcript.record_values(prefix, commitments=commitments, shares=encode_shares(curve, combined))
    return combined


def create_key(transcript: Transcript, curve: Curve) -> Polynomial:
    prefix = f"{curve.name}/creation"
    dealing_id = Stream(prefix).draw_bytes(32)
    transcript.record_values(prefix, dealing_id=dealing_id)
    dealings = []
    for dealer in INDEXES:
        name = f"{prefix}/{dealer}"
        secret, nonce, linear, quadratic = draw_scalars(curve, Stream(name), 4)
        polynomial = [secret, linear, quadratic]
        commitments = commit_polynomial(curve, polynomial)
        nonce_point = curve.encode_multiple(nonce)
        statement = b"".join([dealing_id, bytes([curve.number, dealer]), *commitments, nonce_point])
        hasher = blake3(statement, derive_key_context="keymend v1 proof of possession")
        response = curve.encode_scalar(nonce + curve.reduce_bytes(hasher.digest(64)) * secret)
        public = encode_fields(*commitments) + b"\1" + encode_fields(nonce_point, response)
        header = b"keymend/2/dealing-hash\0" + encode_fields(dealing_id) + bytes([dealer])
        transcript.record_values(
            name,
            dealing_hash=hashlib.sha256(header + public).digest(),
            public=public,
            sub_shares=encode_shares(curve, polynomial),
        )
        dealings.append((1, polynomial))
    return combine_dealings(transcript, prefix, curve, dealings)


def reshare_key(transcript: Transcript, curve: Curve, parent: Polynomial) -> Polynomial:
    prefix, dealers = f"{curve.name}/resharing", [1, 3, 4]
    dealings = []
    for dealer in dealers:
        name = f"{prefix}/{dealer}"
        polynomial = [evaluate_polynomial(parent, dealer), *draw_scalars(curve, Stream(name), 2)]
        public = encode_fields(*commit_polynomial(curve, polynomial)) + b"\0"
        transcript.record_values(name, public=public, sub_shares=encode_shares(curve, polynomial))
        dealings.append((curve.compute_lagrange_coefficient(dealers, dealer, 0), polynomial))
    combined = combine_dealings(transcript, prefix, curve, dealings)
    assert (combined[0] - parent[0]) % curve.order == 0
    return combined


def repair_share(transcript: Transcript, curve: Curve, key: Polynomial) -> None:
    prefix, target, helpers = f"{curve.name}/repair", 2, [1, 4, 5]
    stream = Stream(prefix)
    cluster_id, record_digest, incarnation = (stream.draw_bytes(size) for size in (16, 32, 16))
    requester_node_id, *helper_node_ids = (0x01020300 + index for index in [target, *helpers])
    context = b"keymend v1 repair mask" + cluster_id + record_digest + bytes([target])
    context += encode_u32(requester_node_id) + incarnation
    context += bytes(helpers) + b"".join(map(encode_u32, helper_node_ids))
    contributions = {
        helper: curve.compute_lagrange_coefficient(helpers, helper, target)
        * evaluate_polynomial(key, helper)
        for helper in helpers
    }
    for lower, higher in combinations(helpers, 2):
        name = f"{prefix}/{lower}-{higher}"
        seed = Stream(name).draw_bytes(32)
        seed_id = blake3(seed, derive_key_context="keymend v1 mask seed ID").digest(8)
        transcript.record_values(name, seed_id=seed_id)
        mask = curve.reduce_bytes(blake3(context + bytes([lower, higher]), key=seed).digest(64))
        contributions[lower] += mask
        contributions[higher] -= mask
    for helper, value in contributions.items():
        transcript.record_values(f"{prefix}/{helper}", contribution=curve.encode_scalar(value))
    share = sum(contributions.values())
    assert (share - evaluate_polynomial(key, target)) % curve.order == 0
    transcript.record_values(prefix, share=curve.encode_scalar(share))
