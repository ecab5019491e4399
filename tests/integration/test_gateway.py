"""The gateway against boto3 and the KMS service model in botocore."""

import hashlib
import http.client
import json
import subprocess
import time
import uuid

import botocore.session
import coincurve
import pytest
from botocore.config import Config
from botocore.exceptions import ClientError
from botocore.validate import validate_parameters
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.serialization import load_der_public_key
from local_cluster import BINARY, TIMEOUT_S
from processes import NAMESPACE, REGION, Cluster, wait_until

MODEL = botocore.session.get_session().get_service_model("kms")
ECDSA, ED25519 = "ECDSA_SHA_256", "ED25519_SHA_512"
KEY_SPECS = {ECDSA: "ECC_SECG_P256K1", ED25519: "ECC_NIST_EDWARDS25519"}
# Every AWS service can return these, so the model does not list them.
COMMON_ERRORS = {"AccessDenied", "InvalidSignature", "UnrecognizedClient", "Validation"}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster.start_nodes(tmp_path_factory.mktemp("gateway")) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def gateway(cluster):
    with cluster.start_gateway() as gateway:
        yield gateway


@pytest.fixture
def kms(gateway):
    client = gateway.create_client()
    client.meta.events.register("after-call.kms", check_response)
    return client


def check_response(http_response, parsed, model, **_):
    """Check that a result has the model's members, types and minimum lengths."""
    if http_response.status_code == 200:
        result = {name: value for name, value in parsed.items() if name != "ResponseMetadata"}
        validate_parameters(result, model.output_shape)
        # The parser drops unknown members.
        body = json.loads(http_response.content)
        assert body.keys() == result.keys()
        assert body.get("KeyMetadata", {}).keys() == result.get("KeyMetadata", {}).keys()


def create_key(kms, algorithm=ECDSA):
    response = kms.create_key(KeySpec=KEY_SPECS[algorithm], KeyUsage="SIGN_VERIFY")
    return response["KeyMetadata"]["KeyId"]


def capture_error(method, **parameters):
    """Return the type of the call's error, without the suffix `Exception`."""
    with pytest.raises(ClientError) as raised:
        method(**parameters)
    name = raised.value.response["Error"]["Code"].removesuffix("Exception")
    assert name in {*COMMON_ERRORS, "UnknownOperation"} or MODEL.shape_for(f"{name}Exception")
    return name


def capture_sign_error(kms, key_id, **overrides):
    parameters = {"KeyId": key_id, "Message": bytes(32), "SigningAlgorithm": ECDSA}
    return capture_error(kms.sign, **parameters | overrides)


def list_key_ids(kms, page_size=None):
    pages = kms.get_paginator("list_keys").paginate(PaginationConfig={"PageSize": page_size})
    return [[key["KeyId"] for key in page["Keys"]] for page in pages]


@pytest.mark.parametrize("algorithm", KEY_SPECS)
def test_default_boto3_client_creates_a_key_and_signs(gateway, algorithm):
    kms = gateway.create_client(config=Config())
    kms.meta.events.register("after-call.kms", check_response)
    metadata = kms.create_key(KeySpec=KEY_SPECS[algorithm], KeyUsage="SIGN_VERIFY")["KeyMetadata"]
    arn = metadata["Arn"]
    assert arn == f"arn:aws:kms:{REGION}:000000000000:key/{metadata['KeyId']}"
    assert (metadata["KeyState"], metadata["SigningAlgorithms"]) == ("Enabled", [algorithm])
    for key_id in metadata["KeyId"], arn:
        assert kms.describe_key(KeyId=key_id)["KeyMetadata"] == metadata
        response = kms.get_public_key(KeyId=key_id)
        assert (response["KeyId"], response["KeySpec"]) == (arn, KEY_SPECS[algorithm])
        public_key = load_der_public_key(response["PublicKey"])
        # A RAW message of 32 bytes is not a digest.
        for message in b"\0", bytes(32), bytes(4096):
            response = kms.sign(KeyId=key_id, Message=message, SigningAlgorithm=algorithm)
            assert (response["KeyId"], response["SigningAlgorithm"]) == (arn, algorithm)
            options = [ec.ECDSA(SHA256())] if algorithm == ECDSA else []
            public_key.verify(response["Signature"], message, *options)


def test_digest_is_signed_as_is_under_the_derived_key(cluster, kms):
    key_id, digest = create_key(kms), hashlib.sha256(b"message").digest()
    shown = cluster.run_keymend("key", "show", key_id, "--derivation-path=m/3/4")
    arn = kms.describe_key(KeyId=f"{key_id}/m/3/4")["KeyMetadata"]["Arn"]
    response = kms.sign(KeyId=arn, Message=digest, MessageType="DIGEST", SigningAlgorithm=ECDSA)
    public_key = coincurve.PublicKey(bytes.fromhex(shown["public_key"]))
    assert public_key.verify(response["Signature"], digest, hasher=None)


def test_probe_and_metrics_need_no_credential(gateway, kms):
    create_key(kms)
    connection = http.client.HTTPConnection(gateway.url.removeprefix("http://"), timeout=TIMEOUT_S)
    for path, expected in (("/livez", b""), ("/metrics", b'_seconds_count{outcome="ok"}')):
        connection.request("GET", path)
        response = connection.getresponse()
        assert (response.status, expected in response.read()) == (200, True)
    connection.close()


def test_invocation_id_is_the_request_id(cluster, gateway):
    invocation_id, kms = uuid.uuid4(), gateway.create_client()

    def repeat_invocation(request, **_):
        request.headers["amz-sdk-invocation-id"] = str(invocation_id)

    kms.meta.events.register("before-send.kms", repeat_invocation)
    key_id = create_key(kms)
    # Unrelated calls can have one invocation ID, and must not share a deposit address.
    assert create_key(kms) != key_id
    response = kms.sign(KeyId=key_id, Message=b"a", SigningAlgorithm=ECDSA)
    assert response["ResponseMetadata"]["RequestId"] == str(invocation_id)

    def count_audit_logs():
        paths = cluster.directory.glob("node-*/data/audit/*.jsonl")
        return sum(invocation_id.hex in path.read_text() for path in paths)

    wait_until(lambda: count_audit_logs() >= 3)


def test_pages_list_each_usable_key_once(cluster, kms):
    with cluster.create_client() as client:
        client.create_keys(NAMESPACE, "ed25519", 120)
        client.create_keys(NAMESPACE, "bip340", 10)
        client.create_key("other", "ed25519")
        expected = [key.key_id for key in client.list_keys(NAMESPACE) if key.scheme != "bip340"]
    assert len(expected) >= 120
    for page_size in None, 1, 7, 1000:
        pages = list_key_ids(kms, page_size)
        assert [key_id for page in pages for key_id in page] == expected
        assert max(map(len, pages)) <= (page_size or 100)
    for limit in 0, -1, 1001:
        assert capture_error(kms.list_keys, Limit=limit) == "Validation"
    for marker in "", "marker", "ff":
        assert capture_error(kms.list_keys, Marker=marker) == "InvalidMarker"


def test_every_other_parameter_of_the_model_is_refused(kms):
    key_id = create_key(kms)
    calls = {
        "create_key": {"KeySpec": KEY_SPECS[ECDSA], "KeyUsage": "SIGN_VERIFY"},
        "describe_key": {"KeyId": key_id},
        "get_public_key": {"KeyId": key_id},
        "list_keys": {},
        "sign": {"KeyId": key_id, "Message": b"a", "SigningAlgorithm": ECDSA},
    }
    supported = {"CustomerMasterKeySpec", "Limit", "Marker", "MessageType"}
    samples = {"string": "a", "boolean": True, "list": ["a"]}
    for name, parameters in calls.items():
        members = MODEL.operation_model(kms.meta.method_to_api_mapping[name]).input_shape.members
        for member in members.keys() - parameters.keys() - supported:
            value = [{"TagKey": "a"}] if member == "Tags" else samples[members[member].type_name]
            error = capture_error(getattr(kms, name), **parameters, **{member: value})
            assert error == "UnsupportedOperation", member
    kms.sign(**calls["sign"], DryRun=False, GrantTokens=[])
    kms.create_key(
        CustomerMasterKeySpec=KEY_SPECS[ECDSA],
        KeyUsage="SIGN_VERIFY",
        Origin="AWS_KMS",
        Description="",
    )
    assert capture_error(kms.disable_key, KeyId=key_id) == "UnknownOperation"


def test_every_other_enum_value_of_the_model_is_refused(kms):
    for key_spec in set(MODEL.shape_for("KeySpec").enum) - set(KEY_SPECS.values()):
        error = capture_error(kms.create_key, KeySpec=key_spec, KeyUsage="SIGN_VERIFY")
        assert error == "UnsupportedOperation"
    assert capture_error(kms.create_key, KeySpec=KEY_SPECS[ECDSA]) == "UnsupportedOperation"
    for algorithm, message_types in (ECDSA, {"RAW", "DIGEST"}), (ED25519, {"RAW"}):
        key_id = create_key(kms, algorithm)
        for other in set(MODEL.shape_for("SigningAlgorithmSpec").enum) - {algorithm}:
            assert capture_sign_error(kms, key_id, SigningAlgorithm=other) == "InvalidKeyUsage"
        for other in set(MODEL.shape_for("MessageType").enum) - message_types:
            error = capture_sign_error(kms, key_id, SigningAlgorithm=algorithm, MessageType=other)
            assert error == "Validation"


def test_messages_of_a_wrong_length_are_refused(kms):
    key_id = create_key(kms)
    for message_type, length in ("RAW", 0), ("RAW", 4097), ("DIGEST", 31), ("DIGEST", 33):
        error = capture_sign_error(kms, key_id, MessageType=message_type, Message=bytes(length))
        assert error == "Validation"


def assert_refused_before_signing(cluster, kms, key_id, expected):
    assert capture_sign_error(kms, key_id) == expected

    def count_signers(key_id):
        paths = cluster.directory.glob("node-*/data/audit/*.jsonl")
        logs = (path.read_text().splitlines() for path in paths)
        return sum(any('"signed"' in line and key_id in line for line in log) for log in logs)

    # Any 3 logs with this later signature include one of any earlier 3 signers.
    with cluster.create_client() as client:
        later_key_id = client.create_key(NAMESPACE, "ed25519").key_id
        client.sign(later_key_id, message=b"later")
    wait_until(lambda: count_signers(later_key_id) >= 3)
    assert count_signers(key_id) == 0


@pytest.mark.parametrize(
    ("namespace", "scheme", "expected"),
    [("other", "ecdsa-secp256k1", "NotFound"), (NAMESPACE, "bip340", "InvalidKeyUsage")],
)
def test_cluster_signs_nothing_with_a_refused_key(cluster, kms, namespace, scheme, expected):
    with cluster.create_client() as client:
        key_id = client.create_key(namespace, scheme).key_id
    assert_refused_before_signing(cluster, kms, key_id, expected)


def test_cluster_signs_nothing_in_another_namespace_after_the_grants_widen(cluster):
    with cluster.create_client() as client:
        key_id, own_key_id = (
            client.create_key(namespace, "ecdsa-secp256k1").key_id
            for namespace in ("other", NAMESPACE)
        )
    key_path = cluster.directory / "widened.key"
    public_key = cluster.run_keymend("client", "keygen", key_path)["public_key"]
    command = ["client", "enroll", "--name=widened", f"--public-key={public_key}"]
    command += ["--allow=sign", "--allow=read"]
    cluster.approve_change(*command, f"--namespace={NAMESPACE}")
    with cluster.start_gateway("--client-key", key_path) as gateway:
        kms = gateway.create_client()
        kms.sign(KeyId=own_key_id, Message=b"earlier", SigningAlgorithm=ECDSA)
        cluster.approve_change(*command, "--all-namespaces")
        assert_refused_before_signing(cluster, kms, key_id, "NotFound")


def test_gateway_without_read_does_not_start(cluster):
    key_path, secret_path = cluster.directory / "signer.key", cluster.directory / "signer.secret"
    secret_path.write_text("0123456789abcdef" * 3)
    public_key = cluster.run_keymend("client", "keygen", key_path)["public_key"]
    command = ["client", "enroll", "--name=signer", f"--public-key={public_key}"]
    cluster.approve_change(*command, f"--namespace={NAMESPACE}", "--allow=sign")
    command = [BINARY, "gateway", "--listen=127.0.0.1:0", f"--namespace={NAMESPACE}"]
    command += ["--access-key-id=id", "--secret-file", secret_path, "--client-key", key_path]
    result = subprocess.run(
        command, env=cluster.get_environment(), capture_output=True, text=True, timeout=30
    )
    assert result.returncode == 2
    assert "the permission read" in result.stderr


def test_gateway_that_loses_read_signs_only_with_the_keys_that_it_has_read(cluster, kms):
    with cluster.create_client() as client:
        refused_key_id = client.create_key(NAMESPACE, "bip340").key_id
    key_path = cluster.directory / "narrowed.key"
    public_key = cluster.run_keymend("client", "keygen", key_path)["public_key"]
    command = ["client", "enroll", "--name=narrowed", f"--public-key={public_key}"]
    cluster.approve_change(*command, f"--namespace={NAMESPACE}", "--allow=sign", "--allow=read")
    key_id = create_key(kms)
    with cluster.start_gateway("--client-key", key_path) as gateway:
        kms = gateway.create_client()
        kms.sign(KeyId=key_id, Message=b"earlier", SigningAlgorithm=ECDSA)
        cluster.approve_change(*command, f"--namespace={NAMESPACE}", "--allow=sign")
        response = kms.sign(KeyId=key_id, Message=b"a", SigningAlgorithm=ECDSA)
        assert response["KeyId"].endswith(key_id)
        assert_refused_before_signing(cluster, kms, refused_key_id, "AccessDenied")


def test_frozen_key_is_disabled_in_every_operation(cluster, kms):
    key_id = create_key(kms)
    operator_key = cluster.directory / "operator-1.key"
    cluster.run_keymend("freeze", "key", key_id, "--operator-key", operator_key, "--reason=test")
    assert capture_sign_error(kms, key_id) == "Disabled"
    assert kms.describe_key(KeyId=key_id)["KeyMetadata"]["KeyState"] == "Disabled"
    with pytest.raises(kms.exceptions.DisabledException):
        kms.get_public_key(KeyId=key_id)


def test_destroyed_key_is_not_found_before_the_periodic_merge(cluster, kms):
    for key_id in [create_key(kms) for _ in range(3)]:
        cluster.approve_change("key", "schedule-destruction", key_id, "--waiting-period=1s")
        assert capture_sign_error(kms, key_id) == "KMSInvalidState"
        end = kms.describe_key(KeyId=key_id)["KeyMetadata"]["DeletionDate"].timestamp() + 1
        wait_until(lambda end=end: time.time() > end)
        cluster.approve_change("key", "destroy", key_id)
        assert capture_sign_error(kms, key_id) == "NotFound"


def test_unusable_keys_are_refused(cluster, kms):
    with cluster.create_client() as client:
        taproot_key = client.create_key(NAMESPACE, "bip340")
        foreign_key = client.create_key("other", "ecdsa-secp256k1")
    for key_id, expected in [
        ("00" * 40, "NotFound"),
        ("alias/wallet", "NotFound"),
        (foreign_key.key_id, "NotFound"),
        ("arn:aws:s3:::bucket", "InvalidArn"),
        (f"{create_key(kms)}/m/44'", "Validation"),
        (f"{create_key(kms, ED25519)}/m/0'", "Validation"),
        (taproot_key.key_id, "InvalidKeyUsage"),
    ]:
        assert capture_error(kms.describe_key, KeyId=key_id) == expected
        assert capture_error(kms.get_public_key, KeyId=key_id) == expected
        assert capture_sign_error(kms, key_id) == expected
    assert (
        capture_sign_error(kms, taproot_key.key_id, SigningAlgorithm=ED25519) == "InvalidKeyUsage"
    )


@pytest.mark.parametrize(
    ("command", "state", "expected"),
    [
        ("disable", "Disabled", "Disabled"),
        ("schedule-destruction", "PendingDeletion", "KMSInvalidState"),
    ],
)
def test_key_state_follows_the_operators(cluster, kms, command, state, expected):
    key_id = create_key(kms)
    cluster.approve_change("key", command, key_id)
    assert capture_sign_error(kms, key_id) == expected
    wait_until(lambda: kms.describe_key(KeyId=key_id)["KeyMetadata"]["KeyState"] == state)
    assert not kms.describe_key(KeyId=key_id)["KeyMetadata"]["Enabled"]
    assert capture_sign_error(kms, key_id) == expected
    assert capture_error(kms.get_public_key, KeyId=key_id) == expected


def test_wrong_credentials_are_refused(cluster, gateway, kms, tmp_path):
    key_id = create_key(kms)
    other_secret = gateway.create_client(aws_secret_access_key="x" * 40)
    assert capture_sign_error(other_secret, key_id) == "InvalidSignature"
    other_id = gateway.create_client(aws_access_key_id="other")
    assert capture_sign_error(other_id, key_id) == "UnrecognizedClient"
    cluster.run_keymend("client", "keygen", tmp_path / "unenrolled.key")
    with cluster.start_gateway("--client-key", tmp_path / "unenrolled.key") as unenrolled:
        assert capture_sign_error(unenrolled.create_client(), key_id) == "AccessDenied"
        unenrolled.process.terminate()
        assert unenrolled.process.wait(TIMEOUT_S) == 0


@pytest.mark.parametrize(
    ("method", "path", "body", "expected"),
    [
        ("POST", "/", b"{}", "MissingAuthenticationTokenException"),
        ("POST", "/", bytes(65_537), "ValidationException"),
        ("POST", "/?Action=Sign", b"{}", "UnknownOperationException"),
        ("GET", "/", None, "UnknownOperationException"),
    ],
    ids=["unsigned", "oversized", "query", "method"],
)
def test_malformed_requests_are_refused(gateway, method, path, body, expected):
    connection = http.client.HTTPConnection(gateway.url.removeprefix("http://"), timeout=TIMEOUT_S)
    connection.request(method, path, body, {"x-amz-target": "TrentService.ListKeys"})
    response = connection.getresponse()
    assert (response.status, json.load(response)["__type"]) == (400, expected)
    connection.close()


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        ([], "--secret-file"),
        (["--secret-file=short"], "at least 32"),
        (["--secret-file=short", "--listen=0.0.0.0:0"], "--allow-remote"),
    ],
)
def test_unsafe_options_prevent_the_start(tmp_path, options, expected):
    (tmp_path / "short").write_text("password")
    command = [BINARY, "gateway", "--access-key-id=a", *options]
    result = subprocess.run(
        command, cwd=tmp_path, capture_output=True, text=True, timeout=TIMEOUT_S
    )
    assert result.returncode == 2
    assert expected in result.stderr
    assert "password" not in result.stderr
