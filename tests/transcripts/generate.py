"""Writes the known-answer transcripts. See docs/internals/transcripts.md."""

import argparse
import sys
from collections.abc import Iterator
from pathlib import Path

from curves import ED25519, SECP256K1
from five_holders import sign_with_five_holders
from pairs import run_setup
from sharing import create_key, repair_share, reshare_key
from signing import Setups, sign_digest
from transcript import Transcript


def generate_transcripts() -> Iterator[tuple[str, Transcript]]:
    for curve in (ED25519, SECP256K1):
        transcript = Transcript()
        key = reshare_key(transcript, curve, create_key(transcript, curve))
        repair_share(transcript, curve, key)
        yield f"sharing-{curve.name}.txt", transcript

    key = create_key(Transcript(), SECP256K1)
    transcript = Transcript()
    sign_with_five_holders(transcript, "five/root", key, [], 1)
    sign_with_five_holders(transcript, "five/child", key, [7, 2**31 - 1], 4)
    yield "ecdsa-five-holders.txt", transcript

    for file_name, is_base16 in [("ecdsa.txt", False), ("ecdsa-base16.txt", True)]:
        transcript = Transcript()
        setups: Setups = {}
        # Each signer initiates one setup and responds in another.
        for pair in [(1, 3), (3, 5), (5, 1)]:
            setups[pair] = setups[pair[::-1]] = run_setup(transcript, *pair, is_base16)
        sign_digest(transcript, "root", key, [], setups, vole_number=0)
        sign_digest(transcript, "child", key, [7, 2**31 - 1], setups, vole_number=1)
        yield file_name, transcript


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true", help="compare the files, and write nothing")
    arguments = parser.parse_args()
    for file_name, transcript in generate_transcripts():
        path = Path(__file__).with_name(file_name)
        if not arguments.check:
            path.write_text(transcript.text)
        elif path.read_text() != transcript.text:
            sys.exit(f"{path} differs from the output of generate.py")


if __name__ == "__main__":
    main()
