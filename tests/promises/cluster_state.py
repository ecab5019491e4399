"""Placement and certificates, computed from a cluster file as docs/reference/api.md specifies."""

import json

from encoding import compute_record_digest, decode_field, hash_with_label
from history import History, Json
from signatures import verify_ed25519

MASK = 2**64 - 1


def mix_bits(value: int) -> int:
    value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 & MASK
    value = (value ^ value >> 27) * 0x94D049BB133111EB & MASK
    return value ^ value >> 31


class ClusterState:
    """The layouts, each of one cell, and the incarnations at the end of a history."""

    def __init__(self, history: History) -> None:
        [idle] = history.get_events("idle")
        bodies = [json.loads(change["body"]) for change in idle["changes"]]
        changes = [body.get("change", body) for body in bodies]
        records = [r for change in changes for r in change.get("records", {}).get("records", [])]
        self.layouts = {r["layout"]["number"]: r["layout"] for r in records if "layout" in r}
        self._incarnations = {}
        for incarnation in (r["incarnation"] for r in records if "incarnation" in r):
            prefix = incarnation["node_id"].to_bytes(4) + incarnation["number"].to_bytes(8)
            digest = hash_with_label(
                "incarnation", prefix + decode_field(incarnation, "public_key")
            )
            self._incarnations[incarnation["node_id"], digest[:16].hex()] = incarnation

    def select_holders(self, key_id: str, layout_number: int) -> list[int]:
        high, low = int(key_id[:16], 16), int(key_id[16:32], 16)
        [cell] = self.layouts[layout_number]["cells"]
        selected: list[Json] = []
        for member in sorted(
            cell["members"], key=lambda m: -mix_bits(high ^ mix_bits(low + m["node_id"] & MASK))
        ):
            if sum(other["zone"] == member["zone"] for other in selected) < 2:
                selected.append(member)
        return sorted(member["node_id"] for member in selected[:5])

    def verify_certificate(self, key: Json) -> bool:
        certificate, digest = key["certificate"], compute_record_digest(key)
        message = b"keymend/1/settle\0" + bytes.fromhex(digest + certificate["claim"]["settle"])
        holders = self.select_holders(key["key_id"], key["layout"]["number"])
        for holder, endorsement in zip(holders, certificate["endorsements"], strict=True):
            incarnation = self._incarnations.get((holder, endorsement["incarnation"]), {})
            public_key = decode_field(incarnation, "public_key")
            if not verify_ed25519(public_key, decode_field(endorsement, "signature"), message):
                return False
        return (key["holders"], key["record_digest"]) == (holders, digest)
