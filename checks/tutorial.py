#!/usr/bin/env python3
"""Runs the commands of docs/tutorial.md, compares their output, and searches every other party's files for the plaintext."""

import argparse
import base64
import contextlib
import json
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parent / "gateway"))

from deployment import REPOSITORY_ROOT, Deployment, run_nauset

TIMEOUT_SECONDS = 900
PLAINTEXT_MARKERS = [b"alice-adams", b"bob-brown", b"carol-clark", b"answer_by", b"payment_position"]
# Four payments and three answers are final.
SEALED_COUNT = 7


def run_commands(deployment: Deployment, environment: dict[str, str]) -> None:
    """A text block states the standard output of the sh block before it."""
    blocks = re.findall(r"^```(sh|text)\n(.*?)^```", (REPOSITORY_ROOT / "docs/tutorial.md").read_text(), re.DOTALL | re.MULTILINE)
    output_prefix = deployment.directory / "output-"
    script = "".join(f"{{\n{text}}} >{output_prefix}{index}\n" for index, (kind, text) in enumerate(blocks) if kind == "sh")
    with (deployment.directory / "tutorial.log").open("w") as log:
        shell = subprocess.Popen(
            ["bash", "-euo", "pipefail", "-c", script], cwd=REPOSITORY_ROOT, env=environment, stderr=log, start_new_session=True
        )
    try:
        exit_code = shell.wait(TIMEOUT_SECONDS)
    finally:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGKILL)
        for genesis_file in deployment.directory.glob("work/*/cluster/genesis.json"):
            run_nauset("cluster", "stop", "--dir", genesis_file.parent)
    if exit_code:
        raise SystemExit(f"the tutorial's commands have exit_code={exit_code}")
    for index, (kind, expected_output) in enumerate(blocks):
        if kind == "text" and (output := Path(f"{output_prefix}{index - 1}").read_text()) != expected_output:
            raise SystemExit(f"{blocks[index - 1][1]}has printed\n{output}but the tutorial has\n{expected_output}")


def list_encodings(marker: bytes) -> list[bytes]:
    """The bytes, their hexadecimal form, and their Base64 form at each alignment."""
    aligned_parts = [marker[start:][: (len(marker) - start) // 3 * 3] for start in range(3)]
    return [marker, marker.hex().encode(), *map(base64.b64encode, aligned_parts)]


def check_confidentiality(work_directory: Path) -> None:
    entries = map(json.loads, (work_directory / "member-3/entries.jsonl").read_text().splitlines())
    ciphertexts = [base64.b64decode(entry["payload_base64"]) for entry in entries if entry["kind"] == "instruction"]
    validator_bytes = b"".join(file.read_bytes() for file in work_directory.glob("cluster/validators/0/data/*.log"))
    if len(ciphertexts) != SEALED_COUNT or not all(ciphertext in validator_bytes for ciphertext in ciphertexts):
        raise SystemExit(f"ciphertext_count={len(ciphertexts)}; expected {SEALED_COUNT}, each in a validator's log")
    patterns = [pattern for marker in PLAINTEXT_MARKERS for pattern in list_encodings(marker)]
    files = [file for file in work_directory.rglob("*") if file.is_file()]
    found_names = set()
    for file in files:
        content = file.read_bytes()
        if any(pattern in content for pattern in patterns):
            found_names.add(str(file.relative_to(work_directory)))
    expected_names = {"member-0/bank.sqlite", "member-1/bank.sqlite"}
    if found_names != expected_names:
        raise SystemExit(f"files={sorted(found_names)} have a plaintext; expected only {sorted(expected_names)}")
    print(f"Of file_count={len(files)}, only the two banks' databases have a plaintext.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--base-port", type=int, default=17700, help="the first of 32 free ports")
    base_port = parser.parse_args().base_port
    with Deployment(base_port) as deployment:
        database = deployment.start_database(deployment.allocate_port())
        (deployment.directory / "work").mkdir()
        environment = os.environ | {
            "PGHOST": "127.0.0.1",
            "PGPORT": str(database.port),
            "PGUSER": "nauset",
            "PGDATABASE": "postgres",
        }
        environment |= {"BASE_PORT": str(base_port), "TMPDIR": str(deployment.directory / "work"), "NAUSET_LOG_LEVEL": "DEBUG"}
        environment["PATH"] = f"{REPOSITORY_ROOT}:{environment['PATH']}"
        run_commands(deployment, environment)
        (cluster_directory,) = deployment.directory.glob("work/*/cluster")
        check_confidentiality(cluster_directory.parent)


if __name__ == "__main__":
    main()
