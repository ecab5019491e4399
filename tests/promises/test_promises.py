"""Records one seeded history. Every check must accept it, and must reject a falsified copy."""

import os
from pathlib import Path

import check
import pytest
import store_checks
from blake3 import blake3
from check import CHECKS
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from history import read_history
from node_checks import list_final_keys
from record import record_history
from store_reader import list_unerased_keys

KEYMEND_BINARY = Path(os.environ["KEYMEND_BINARY"])
FALSIFIERS = []


@pytest.fixture(scope="session")
def history(tmp_path_factory):
    directory = tmp_path_factory.mktemp("history")
    record_history(KEYMEND_BINARY, directory, seed=1, key_count=200, round_count=1)
    return read_history(directory)


def register_falsifier(check_name):
    """Register a function that patches a valid history so that `check_name` must fail."""

    def append_falsifier(falsify):
        FALSIFIERS.append(pytest.param(check_name, falsify, id=falsify.__name__))

    return append_falsifier


def change_hex(text):
    return text[:-1] + ("1" if text[-1] == "0" else "0")


def replace_outcome(patch, operation, outcome):
    patch.setitem(operation.event, "items", [operation.item])
    patch.setitem(operation.event, "outcomes", [outcome])


def get_final_report(history, is_lost, state):
    _, _, reports = next(list_final_keys(history, is_lost))
    return next(report for report in reports.values() if report["state"] == state)


def get_complete_shares(history):
    groups = store_checks.group_shares(store_checks.list_stores(history))
    return next(shares for shares in groups if len({share["index"] for share in shares}) == 5)


def patch_stores(history, patch, change_values):
    stores = [(n, path, change_values(n, v)) for n, path, v in store_checks.list_stores(history)]
    patch.setattr(store_checks, "list_stores", lambda *_: stores)


@register_falsifier("check_public_keys")
def substitute_public_key(history, patch):
    descriptor = history.get_successes("sign")[0].result["descriptor"]
    patch.setitem(descriptor, "group_public_key", change_hex(descriptor["group_public_key"]))


@register_falsifier("check_certificates")
def change_endorsement(history, patch):
    endorsement = history.get_successes("create")[0].result["certificate"]["endorsements"][4]
    patch.setitem(endorsement, "signature", change_hex(endorsement["signature"]))


@register_falsifier("check_nonces")
def reuse_nonce(history, patch):
    first, second, *_ = (operation.result for operation in history.get_successes("sign"))
    patch.setitem(second, "signature", first["signature"][:64] + second["signature"][64:])


@register_falsifier("check_creations")
def create_two_keys_for_one_seed(history, patch):
    key = history.get_successes("create")[0].result
    patch.setitem(key, "key_id", change_hex(key["key_id"]))


@register_falsifier("check_approvals")
def refuse_replacement_beside_one_impaired_node(history, patch):
    approvals = history.get_events("approval")
    approval = next(event for event in approvals if len(event["impaired_node_ids"]) == 1)
    patch.setitem(approval, "is_refused", True)


@register_falsifier("check_creation_conflicts")
def refuse_existing_creation(history, patch):
    outcome = {"error": {"code": "creation_conflict"}}
    replace_outcome(patch, history.get_successes("create")[0], outcome)


@register_falsifier("check_refreshes")
def return_old_version(history, patch):
    key = history.get_successes("refresh")[0].result
    patch.setitem(key, "version", 0)
    patch.setitem(key, "layout", key["descriptor"]["creation_layout"])


@register_falsifier("check_repeated_refreshes")
def deal_again_for_repeated_request(history, patch):
    for index, operation in enumerate(history.get_successes("refresh")):
        patch.setitem(operation.result, "record_digest", f"{index:064x}")


@register_falsifier("check_final_refreshes")
def refuse_final_refresh(history, patch):
    operation = history.get_final_phase().get_successes("refresh")[0]
    replace_outcome(patch, operation, {"error": {"code": "version_conflict"}})


@register_falsifier("check_availability")
def refuse_key_with_quorum(history, patch):
    operation = history.get_final_phase().get_successes("sign")[0]
    replace_outcome(patch, operation, {"error": {"code": "unavailable"}})


@register_falsifier("check_availability")
def refuse_one_signature_as_overloaded(history, patch):
    operation = history.get_final_phase().get_successes("sign")[0]
    replace_outcome(patch, operation, {"error": {"code": "overloaded"}})


def replace_read_status(history, patch, status, false_status):
    for operation in history.get_successes("get"):
        if operation.result["status"] == status:
            patch.setitem(operation.result, "status", false_status)


def replace_error_code(history, patch, kind, code, false_code):
    operation = next(o for o in history.get_operations(kind) if o.error_code == code)
    replace_outcome(patch, operation, {"error": {"code": false_code}})


@register_falsifier("check_statuses")
def read_lost_key_as_enabled(history, patch):
    replace_read_status(history, patch, "unrecoverable", "enabled")


@register_falsifier("check_statuses")
def read_disabled_key_as_enabled(history, patch):
    replace_read_status(history, patch, "disabled", "enabled")


@register_falsifier("check_statuses")
def omit_pending_destruction(history, patch):
    replace_read_status(history, patch, "pending_destruction", "disabled")


@register_falsifier("check_statuses")
def list_intact_keys_as_unrecoverable(history, patch):
    event = history.get_events("list")[-1]
    patch.setitem(event, "statuses", ["unrecoverable"] * len(event["statuses"]))


@register_falsifier("check_final_answers")
def refuse_lost_key_retryably(history, patch):
    final_phase = history.get_final_phase()
    replace_error_code(final_phase, patch, "create", "key_unrecoverable", "unavailable")


@register_falsifier("check_errors")
def deny_disabled_key(history, patch):
    replace_error_code(history, patch, "sign", "key_disabled", "key_not_found")


@register_falsifier("check_errors")
def refuse_enrolled_client(history, patch):
    replace_error_code(history, patch, "sign", "key_unrecoverable", "unauthenticated")


@register_falsifier("check_errors")
def deny_confirmed_key(history, patch):
    replace_outcome(patch, history.get_successes("get")[0], {"error": {"code": "key_not_found"}})


@register_falsifier("check_errors")
def report_intact_key_as_unrecoverable(history, patch):
    operation = history.get_final_phase().get_successes("sign")[0]
    replace_outcome(patch, operation, {"error": {"code": "key_unrecoverable"}})


@register_falsifier("check_errors")
def exceed_timeout(history, patch):
    replace_outcome(patch, history.get_successes("create")[0], {"error": {"code": "timeout"}})


@register_falsifier("check_listings")
def omit_listed_keys(history, patch):
    event = history.get_events("list")[0]
    patch.setitem(event, "key_ids", event["key_ids"][::2])


@register_falsifier("check_listings")
def repeat_listed_key(history, patch):
    event = history.get_events("list")[0]
    patch.setitem(event, "key_ids", event["key_ids"] + event["key_ids"][:1])


@register_falsifier("check_revocations")
def sign_for_revoked_client(history, patch):
    client = history.get_events("revocation")[0]["client"]
    *_, operation = (o for o in history.get_operations("sign") if o.event["client"] == client)
    replace_outcome(patch, operation, {"result": {"signature": "00"}})


@register_falsifier("check_disabled_keys")
def sign_with_destroyed_key(history, patch):
    key_id = history.get_events("destruction")[0]["key_id"]
    *_, operation = (o for o in history.get_operations("sign") if o.item["key_id"] == key_id)
    replace_outcome(patch, operation, {"result": {"signature": "00"}})


@register_falsifier("check_share_hashes")
def change_recovered_shares(history, patch):
    for key in history.get_events("inspect")[-1]["keys"]:
        for version in key["versions"]:
            patch.setitem(version, "share_hash", change_hex(version["share_hash"]))


@register_falsifier("check_reported_shares")
def drop_stored_keys(history, patch):
    patch.setitem(history.get_events("store")[0], "keys", {})


@register_falsifier("check_reported_shares")
def drop_stored_certificates(history, patch):
    for versions in history.get_events("store")[0]["keys"].values():
        patch.setitem(versions[0], "stage", "prepared")


@register_falsifier("check_blocked_keys")
def complete_blocked_recovery(history, patch):
    for event in history.get_events("blocked_recovery"):
        patch.setitem(event, "is_complete", True)


@register_falsifier("check_key_states")
def abandon_confirmed_keys(history, patch):
    for key in history.get_events("inspect")[0]["keys"][:2]:
        patch.setitem(key, "state", "abandoned")


@register_falsifier("check_durability")
def drop_final_share(history, patch):
    patch.setitem(get_final_report(history, False, "recovered"), "versions", [])


@register_falsifier("check_lost_keys")
def report_lost_key_as_recovered(history, patch):
    patch.setitem(get_final_report(history, True, "unrecoverable"), "state", "recovered")


@register_falsifier("check_exit_codes")
def abort_node(history, patch):
    patch.setitem(history.get_events("exit")[0], "code", -6)


@register_falsifier("check_stored_shares")
def change_stored_share(history, patch):
    share = get_complete_shares(history)[-1]["share"]
    changed = share[:16] + bytes([share[16] ^ 1]) + share[17:]
    patch_stores(history, patch, lambda _, values: [v.replace(share, changed) for v in values])


@register_falsifier("check_erasure")
def retain_replaced_records(history, patch):
    oldest = {n: values for n, _, values in reversed(list(store_checks.list_stores(history)))}
    patch_stores(history, patch, lambda node_id, values: oldest[node_id] + values)


@register_falsifier("check_secrecy")
def copy_share_to_other_stores(history, patch):
    share = get_complete_shares(history)[0]["share"]
    patch_stores(history, patch, lambda _, values: [value + share for value in values])


@register_falsifier("check_shutdowns")
def stay_ready_after_sigterm(history, patch):
    [shutdown] = history.get_events("shutdown")
    patch.setitem(shutdown, "readiness", [(time, True) for time, _ in shutdown["readiness"]])


@register_falsifier("check_shutdowns")
def refuse_connections_after_sigterm(history, patch):
    [shutdown] = history.get_events("shutdown")
    for operation in history.get_successes("sign"):
        if shutdown["start"] < operation.event["start"] < shutdown["end"]:
            replace_outcome(patch, operation, {"error": {"code": "connection"}})


@register_falsifier("check_bulk_requests")
def leave_batch_unanswered(history, patch):
    [overload] = history.get_events("overload")
    operations = history.get_operations("sign")
    operation = next(o for o in operations if o.event["client"] == overload["client"])
    replace_outcome(patch, operation, {"error": {"code": "timeout"}})


@register_falsifier("check_retryable_flags")
def report_overload_as_final(history, patch):
    outcome = {"error": {"code": "overloaded", "retryable": False}}
    replace_outcome(patch, history.get_successes("sign")[0], outcome)


@register_falsifier("check_proposals")
def apply_abandoned_proposal(history, patch):
    [idle] = history.get_events("idle")
    patch.setitem(idle, "changes", idle["changes"] + history.get_events("proposal"))


@register_falsifier("check_bulk_requests")
def refuse_every_bulk_item(history, patch):
    [overload] = history.get_events("overload")
    for event in history.get_events("sign"):
        if event["client"] == overload["client"]:
            patch.setitem(
                event, "outcomes", [{"error": {"code": "overloaded"}}] * len(event["items"])
            )


def test_finds_a_replaced_record_unless_its_page_has_damage(tmp_path):
    sealing_key, key_id = tmp_path / "sealing.key", bytes(range(40))
    sealing_key.write_text(bytes(32).hex())
    (tmp_path / "identity").write_bytes(bytes(64))
    subkey = blake3(bytes(20) + b"shares", key=bytes(32)).digest()

    def seal_record(sequence):
        header = b"kmsr" + (1).to_bytes(4, "little") + sequence.to_bytes(8, "little") + key_id
        salt = bytes([sequence]) * 24
        cipher = AESGCM(blake3(salt, key=subkey).digest())
        return header + salt + cipher.encrypt(bytes(12), b"v", header)

    for neighbor, expected in ((b"F", [key_id.hex()]), (b"x", [])):
        pages = [b"", neighbor * 512 + seal_record(1), seal_record(2)]
        (tmp_path / "shares").write_bytes(b"".join(page.ljust(4096, b"\0") for page in pages))
        assert list_unerased_keys(tmp_path / "shares", sealing_key) == expected


@register_falsifier("check_retained_damage")
def erase_misread_record(history, patch):
    patch.setitem(history.get_events("damage")[0], "is_retained", False)


@register_falsifier("check_audit_logs")
def sign_unrequested_item(history, patch):
    item = history.get_successes("sign")[-1].item
    patch.setitem(item, "request_id", change_hex(item["request_id"]))


def test_every_check_has_a_falsifier():
    assert {case.values[0] for case in FALSIFIERS} | {"check_signatures"} == set(CHECKS)


@pytest.mark.parametrize("check_name", CHECKS)
def test_accepts_recorded_history(history, check_name):
    findings = list(CHECKS[check_name](history))
    assert findings
    assert [finding.subject for finding in findings if not finding.is_valid] == []


@pytest.mark.parametrize(("check_name", "falsify"), FALSIFIERS)
def test_rejects_falsified_history(history, monkeypatch, check_name, falsify):
    falsify(history, monkeypatch)
    assert not all(finding.is_valid for finding in CHECKS[check_name](history))


@pytest.mark.parametrize("scheme", ["ed25519", "bip340", "ecdsa-secp256k1"])
def test_rejects_signature_of_another_payload(history, monkeypatch, scheme):
    field = "message" if scheme == "ed25519" else "digest"
    operations = (o for o in history.get_successes("sign") if o.item.get(field))
    item = next(o.item for o in operations if o.result["descriptor"]["scheme"] == scheme)
    monkeypatch.setitem(item, field, change_hex(item[field]))
    assert not all(finding.is_valid for finding in CHECKS["check_signatures"](history))


def get_private_key(history):
    return store_checks.interpolate_shares(get_complete_shares(history))[0][0]


def get_erased_share(history):
    stored, archived = (
        {share["share"] for shares in store_checks.group_shares(stores) for share in shares}
        for stores in (store_checks.list_stores(history, name) for name in ("data", "archive"))
    )
    return min(archived - stored)


@pytest.mark.parametrize("get_secret", [get_private_key, get_erased_share])
def test_rejects_secret_in_a_log(history, get_secret):
    path = history.directory / "falsified.log"
    path.write_text(f"key={get_secret(history).hex()}")
    violations = [f.subject for f in CHECKS["check_secrecy"](history) if not f.is_valid]
    path.unlink()
    assert violations == [path]


@pytest.mark.parametrize(("options", "has_failed"), [([], True), (["--allow-empty=none"], False)])
def test_fails_a_check_without_observations(tmp_path, monkeypatch, options, has_failed):
    monkeypatch.setattr(check, "CHECKS", {"none": lambda _: iter([])})
    monkeypatch.setattr("sys.argv", ["check.py", str(tmp_path), *options])
    with pytest.raises(SystemExit) as exit_info:
        check.main()
    assert exit_info.value.code == has_failed
