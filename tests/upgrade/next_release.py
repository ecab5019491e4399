"""Turns a source tree into a later release with another peer format, directory format and record.

Usage: next_release.py SOURCE_DIRECTORY [--check]

The edits are those that docs/internals/development.md asks of a real release.
"""

import os
import re
import sys
from pathlib import Path

VERSION = "99.0.0"
IS_NEW_DIRECTORY = "directory.get_format() == DIRECTORY_FORMAT_VERSION"

# The file in `crates`, a pattern that occurs once, and its replacement.
EDITS = [
    ("keymend-types/src/version.rs", r'env!\("CARGO_PKG_VERSION"\)', f'"{VERSION}"'),
    # A record that the earlier release is said not to know.
    (
        "keymend-types/src/cluster/body.rs",
        r"Self::RetirementTarget\(_\) =>",
        rf'Self::MoveRate(_) => Some("{VERSION}"), \g<0>',
    ),
    # A message that it cannot decode.
    ("keymend-protocol/src/message.rs", r"(PEER_FORMATS: .*\.\.=\d+);", r"\1 + 1;"),
    (
        "keymend-protocol/src/link/mod.rs",
        r"\}\n\nimpl LinkMessage \{",
        r"/// Follows each heartbeat.\nNextRelease,\n\g<0>",
    ),
    (
        "keymend-protocol/src/link/connection.rs",
        r"Message::Link\(LinkMessage::SyncRequest\(request\)\) =>",
        r"Message::Link(LinkMessage::NextRelease) => return None,\n\g<0>",
    ),
    (
        "keymend-protocol/src/link/connection.rs",
        r"context.send_on_link\(link_id, Message::Link\(LinkMessage::Heartbeat\(heartbeat\)\)\);",
        r"let is_new = link.format == *crate::message::PEER_FORMATS.end(); \g<0> "
        r"if is_new { context.send_on_link(link_id, Message::Link(LinkMessage::NextRelease)); }",
    ),
    # A file that it cannot parse.
    ("keymend-store/src/header.rs", r"(const DIRECTORY_FORMAT_VERSION: u32 = \d+);", r"\1 + 1;"),
    (
        "keymend-node/src/storage/cluster.rs",
        r"(const DIRECTORY_FORMAT_RELEASES: [^=]*=\s*\[)",
        rf'\1"{VERSION}", ',
    ),
    (
        "keymend-node/src/storage/cluster.rs",
        r"let base = encode_line\(&self.changes\);",
        rf'\g<0> let base = if {IS_NEW_DIRECTORY} {{ [b"#next\\n", &*base].concat() }} '
        r"else { base };",
    ),
    (
        "keymend-node/src/storage/cluster.rs",
        r"\|line\| !line.is_empty\(\)",
        r'\g<0> && line != b"#next"',
    ),
]


def main() -> None:
    for name, pattern, replacement in EDITS:
        path = Path(sys.argv[1]) / "crates" / name
        text, match_count = re.subn(pattern, replacement, path.read_text())
        if match_count != 1:
            sys.exit(f"{path} has {match_count} matches of {pattern!r}; expected 1")
        if "--check" not in sys.argv:
            # Cargo then rebuilds only after a change of the file or of this script.
            time_ns = max(file.stat().st_mtime_ns for file in (path, Path(__file__)))
            path.write_text(text)
            os.utime(path, ns=(time_ns, time_ns))


if __name__ == "__main__":
    main()
