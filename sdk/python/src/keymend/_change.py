"""One operator-signed change, and the checks of its signatures (T1, T10, C3)."""

import json
import re
from dataclasses import dataclass
from typing import TypeAlias

from keymend._encoding import Json, hash_parts, is_valid_ed25519, label_parts, parse_hex

VERSION = "0.2.0-alpha.2"

_MAX_APPROVAL_COUNT = 64
_VersionKey: TypeAlias = tuple[list[int], bool, list[tuple[bool, int | str]]]


def parse_version(text: str) -> _VersionKey:
    """Return a key that orders versions as Semantic Versioning does."""
    match = re.fullmatch(r"(\d+\.\d+\.\d+)(?:-([^+]+))?(?:\+.+)?", text)
    if match is None:
        raise ValueError(f"expected a semantic version, got {text[:100]!r}")
    suffix = match[2].split(".") if match[2] else []
    parts = [(not part.isdigit(), int(part) if part.isdigit() else part) for part in suffix]
    return list(map(int, match[1].split("."))), not suffix, parts


def is_later_release(version: str) -> bool:
    """Return whether `version` is newer than this SDK."""
    return parse_version(version) > parse_version(VERSION)


@dataclass(frozen=True)
class Change:
    """A parsed change. Only the changes of releases before 0.2.0-alpha.1 have no `header`."""

    body: str
    body_hash: bytes
    header: Json | None
    kind: str
    content: Json
    approvals: dict[bytes, bytes]
    submission: Json | None

    @classmethod
    def from_json(cls, signed: Json) -> "Change":
        """Decode a signed change. This checks no signature."""
        if len(signed["approvals"]) > _MAX_APPROVAL_COUNT:
            raise ValueError(f"a change has more than {_MAX_APPROVAL_COUNT} approvals")
        body = json.loads(signed["body"])
        header = body.get("header")
        [(kind, content)] = (body if header is None else body["change"]).items()
        approvals = dict(map(_parse_signature, signed["approvals"]))
        if (submission := signed.get("submission")) is not None:
            # A carried change is saved without verification, so only canonical values are kept.
            operator, signature = _parse_signature(submission)
            submission = {
                "operator": operator.hex(),
                "submitted_at_ms": int.from_bytes(submission["submitted_at_ms"].to_bytes(8)),
                "signature": signature.hex(),
            }
        body_hash = hash_parts("change", signed["body"].encode())
        return cls(signed["body"], body_hash, header, kind, content, approvals, submission)

    @property
    def digest(self) -> bytes:
        """The value by which other changes name this one."""
        return self.body_hash[:16]

    def encode_json(self) -> Json:
        """Return the signed change, without any other field that a node added."""
        approvals = [
            {"operator": operator.hex(), "signature": signature.hex()}
            for operator, signature in self.approvals.items()
        ]
        submission = {"submission": self.submission} if self.submission else {}
        return {"body": self.body, "approvals": approvals, **submission}

    def get_min_version(self, reader: str) -> str:
        """Return the oldest release that may act on this change as a `node` or a `client`."""
        return str(self.header["min_versions"][reader]) if self.header else "0.0.0"

    def is_approved_under(self, link: "Change") -> bool:
        """T1: enough distinct operators of the genesis or rotation `link` signed this change."""
        message = label_parts("approval", self.body_hash)
        approval_count = sum(
            is_valid_ed25519(key, message, self.approvals[key])
            for key in link._list_operators() & self.approvals.keys()
        )
        return bool(approval_count >= link.content["operators"]["threshold"] >= 1)

    def is_submitted_under(self, link: "Change") -> bool:
        """T10: this change names `link`, and one of its operators submitted it in time."""
        if self.header is None:
            return link.header is None
        if self.submission is None:
            return False
        operator, signature = _parse_signature(self.submission)
        submitted_at_ms = self.submission["submitted_at_ms"]
        message = label_parts("submission", self.body_hash, submitted_at_ms.to_bytes(8))
        return (
            parse_hex("operator_link", self.header["operator_link"], 16) == link.digest
            and submitted_at_ms < self.header["expires_at_ms"]
            and operator in link._list_operators()
            and is_valid_ed25519(operator, message, signature)
        )

    def _list_operators(self) -> set[bytes]:
        return {parse_hex("operator", key, 32) for key in self.content["operators"]["keys"]}


def _parse_signature(entry: Json) -> tuple[bytes, bytes]:
    operator = parse_hex("operator", entry["operator"], 32)
    return operator, parse_hex("signature", entry["signature"], 64)
