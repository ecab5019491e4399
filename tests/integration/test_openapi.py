"""Checks docs/openapi.json with a validator and a client generator."""

import subprocess
import sys
from pathlib import Path

DOCUMENT_PATH = Path(__file__).parents[2] / "docs" / "openapi.json"


def test_validator_accepts_the_document():
    subprocess.run([sys.executable, "-m", "openapi_spec_validator", DOCUMENT_PATH], check=True)


def test_generator_creates_a_client_without_a_warning(tmp_path):
    command = [sys.executable, "-m", "openapi_python_client", "generate", "--fail-on-warning"]
    subprocess.run([*command, "--path", DOCUMENT_PATH], cwd=tmp_path, check=True)
    assert list(tmp_path.rglob("sign_payload.py"))
