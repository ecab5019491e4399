"""T9: batches that co-signers approve."""

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from keymend import ClientKey, InvalidInputError, PreparedBatch, RefusedError, SignRequest, Taproot

COSIGNER_SEED = bytes(range(32))


def test_signs_the_requests_that_a_cosigner_has_seen(cluster, client):
    key = client.create_key("cosigned", "bip340")
    cosigner = ClientKey(COSIGNER_SEED)
    cluster.approve_change(
        "policy", "set", "--key", key.key_id, "--cosigner", cosigner.public_key.hex()
    )
    with pytest.raises(RefusedError, match="cosignature_required"):
        client.sign(key.key_id, message=b"")
    options = {"derivation_path": "m/0/1", "tweak": Taproot(bytes(32))}
    requests = [
        SignRequest(key.key_id, digest=bytes(32), request_id="01" * 16, **options),
        SignRequest(key.key_id, message=b"message", request_id="02" * 16, tweak=Taproot()),
    ]
    batch = client.prepare_batch(requests)
    received = PreparedBatch.from_json(batch.encode_json())
    assert received.list_requests() == requests
    cosignature = received.create_cosignature(cosigner)
    external_key = Ed25519PrivateKey.from_private_bytes(COSIGNER_SEED)
    assert cosignature.endswith(f".{external_key.sign(batch.get_cosigned_message()).hex()}")

    results = client.sign_prepared(batch, [cosignature])
    assert [result.request_id for result in results] == ["01" * 16, "02" * 16]
    assert results[0].public_key == key.derive_public_key(**options)
    with pytest.raises(RefusedError, match="does not cover the batch"):
        client.sign_prepared(client.prepare_batch(requests[:1]), [cosignature])
    with pytest.raises(InvalidInputError, match="co-signature"):
        client.sign_prepared(batch, ["abc"])
