"""The three rounds of DKLs23, from docs/internals/ecdsa.md and docs/internals/transcripts.md."""

import hmac
from itertools import permutations

from curves import SECP256K1
from oblivious import ORDER, Vole, decode_bits, encode_bits, hash_parts, hash_to_scalar, split_bits
from pairs import Setup
from sharing import Polynomial, evaluate_polynomial
from transcript import Stream, Transcript

QUORUM = [1, 3, 5]
LAMBDA = 0x5363AD4CC05C30E0A5261C028812645A122E22EA20816678DF02967C1B23BD72
assert pow(LAMBDA, 3, ORDER) == 1

# Both orders of a pair of signers map to its setup.
Setups = dict[tuple[int, int], Setup]


def derive_tweak(secret: int, chain_code: bytes, path: list[int]) -> int:
    """Returns the sum of the BIP-32 tweaks along the non-hardened `path`."""
    tweak = 0
    for index in path:
        data = SECP256K1.encode_multiple(secret + tweak) + index.to_bytes(4, "big")
        output = hmac.digest(chain_code, data, "sha512")
        tweak, chain_code = tweak + int.from_bytes(output[:32], "big"), output[32:]
    return tweak % ORDER


def compute_voles(
    transcript: Transcript, prefix: str, setups: Setups, number: int
) -> dict[tuple[int, int], Vole]:
    """Returns one VOLE for each sender and receiver."""
    voles = {}
    for sender, receiver in permutations(QUORUM, 2):
        setup, name = setups[sender, receiver], f"{prefix}/vole/{receiver}-{sender}"
        vole = setup.vole_functions_by_receiver[receiver](setup.identifier, number, name)
        transcript.record_values(name, request=vole.request)
        transcript.record_values(
            f"{name}/response", number=encode_bits(number, 8), message=vole.message
        )
        voles[sender, receiver] = vole
    return voles


def sign_digest(
    transcript: Transcript,
    prefix: str,
    key: Polynomial,
    path: list[int],
    setups: Setups,
    vole_number: int,
) -> None:
    curve, encode_scalar = SECP256K1, SECP256K1.encode_scalar
    stream = Stream(prefix)
    attempt, chain_code, digest = (stream.draw_bytes(32) for _ in range(3))
    tweak = derive_tweak(key[0], chain_code, path)
    public_key = curve.encode_multiple(key[0] + tweak)
    context = hash_parts(
        "context", attempt, bytes(QUORUM), public_key, encode_scalar(tweak), digest
    )
    routes = list(permutations(QUORUM, 2))
    peers = {i: [j for j in QUORUM if j != i] for i in QUORUM}

    voles = compute_voles(transcript, prefix, setups, vole_number)

    # Round 1.
    streams = {i: Stream(f"{prefix}/round1/{i}") for i in QUORUM}
    nonces = {i: curve.reduce_bytes(streams[i].draw_bytes(32)) for i in QUORUM}
    phi = {i: curve.reduce_bytes(streams[i].draw_bytes(32)) for i in QUORUM}
    openings = {i: streams[i].draw_bytes(32) for i in QUORUM}
    nonce_points = {i: curve.encode_multiple(nonces[i]) for i in QUORUM}
    nu = {
        i: hash_parts("session nonce", context, bytes([i]), nonce_points[i], openings[i])
        for i in QUORUM
    }
    psi = {(i, j): phi[i] - voles[j, i].factor for i, j in routes}
    for i, j in routes:
        transcript.record_values(
            f"{prefix}/round1/{i}-{j}",
            context=context,
            session_nonce=nu[i],
            setup_id=setups[i, j].identifier,
            vole_number=encode_bits(vole_number, 8),
            gadget_seed=voles[j, i].gadget_seed,
            commitment=hash_parts(
                "commitment", context, bytes([i, j]), encode_scalar(psi[i, j]), openings[i]
            ),
        )

    # Round 2. In `voles[i, j]`, signer i is the sender.
    session = hash_parts("session", context, *nu.values())
    inputs, receiver_outputs = {}, {}
    for i in QUORUM:
        weight = curve.compute_lagrange_coefficient(QUORUM, i, 0)
        zero_share = sum(
            (1 if i > j else -1) * hash_to_scalar("zero", setups[i, j].zero_seed, session)
            for j in peers[i]
        )
        inputs[i] = [nonces[i], weight * (evaluate_polynomial(key, i) + tweak) + zero_share]
    for i, j in routes:
        vole = voles[i, j]
        offsets = [inputs[i][m] - vole.inputs[m] for m in (0, 1)]
        outputs = [vole.receiver_outputs[m] + offsets[m] * vole.factor for m in (0, 1)]
        receiver_outputs[i, j] = outputs
        for value, c, d in zip(inputs[i], vole.sender_outputs, outputs, strict=True):
            assert (c + d - value * vole.factor) % ORDER == 0, "checks 4 and 5"
        key_point = curve.encode_multiple(inputs[i][1])
        input_offsets, checked = b"".join(map(encode_scalar, offsets)), vole.sender_outputs
        if vole.has_combined_check:
            parts = session, bytes([i, j]), nonce_points[i], key_point, input_offsets
            low, high = split_bits(decode_bits(hash_parts("input weight", *parts)), 64, 2)
            checked = [checked[0] + (low + LAMBDA * high) * checked[1]]
        transcript.record_values(
            f"{prefix}/round2/{i}-{j}",
            session=session,
            nonce_point=nonce_points[i],
            mask_offset=encode_scalar(psi[i, j]),
            opening=openings[i],
            key_point=key_point,
            output_points=b"".join(map(curve.encode_multiple, checked)),
            input_offsets=input_offsets,
        )

    # Round 3.
    nonce_point = curve.sum_points(map(curve.multiply_generator, nonces.values()))
    r, h = nonce_point[0] % ORDER, curve.reduce_bytes(digest)
    numerator = denominator = 0
    for i in QUORUM:
        mask = phi[i] + sum(psi[j, i] for j in peers[i])
        u, v = (
            inputs[i][m] * mask
            + sum(voles[i, j].sender_outputs[m] + receiver_outputs[j, i][m] for j in peers[i])
            for m in (0, 1)
        )
        w = h * phi[i] + r * v
        numerator, denominator = numerator + w, denominator + u
        transcript.record_values(
            f"{prefix}/round3/{i}",
            nonce_point=curve.encode_point(nonce_point),
            numerator=encode_scalar(w),
            denominator=encode_scalar(u),
        )

    s = numerator * pow(denominator, -1, ORDER) % ORDER
    assert (s * sum(nonces.values()) - h - r * (key[0] + tweak)) % ORDER == 0, "check 9"
    transcript.record_values(
        prefix,
        signature=encode_scalar(r) + encode_scalar(min(s, ORDER - s)),
        recovery_id=bytes([nonce_point[1] % 2 ^ (s > ORDER // 2)]),
    )
