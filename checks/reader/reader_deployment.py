"""A local cluster in which member 1 seals payments for member 0, whose reader is the test cluster's."""

import json
import subprocess
import sys
from collections.abc import Iterable
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "gateway"))

from deployment import NAUSET, REPOSITORY_ROOT, Deployment, run_nauset, send_request, wait_until

__all__ = ["NAUSET", "REPOSITORY_ROOT", "send_request", "wait_until"]

PAYLOAD_BYTES = 300
CURSOR_NAMES = {"entries": "position", "inbox": "ordinal"}


def create_payload(index: int) -> bytes:
    return b"payment %d " % index + b"x" * (PAYLOAD_BYTES - len(b"payment %d " % index))


class ReaderDeployment(Deployment):
    def __init__(self, base_port: int):
        super().__init__(base_port)
        self.reader_config = self.cluster_directory / "reader.toml"
        self.keyring_directory = self.directory / "keyring-0"
        self.payment_count = 0

    def start_cluster(self) -> None:
        super().start_cluster()
        for member_index in (0, 1):
            config_file = self.cluster_directory / f"members/{member_index}/member.toml"
            run_nauset("member", "publish-key", "--config", config_file, "--keyring", self.directory / f"keyring-{member_index}")
        with (self.cluster_directory / "gateways/1.toml").open("a") as file:
            file.write("max_envelope_instructions = 256\n")

    def submit_payments(self, batch_sizes: Iterable[int]) -> None:
        """Returns once all are final. The iterator may sleep, to set a rate. Payment i gets ordinal i."""
        command = [NAUSET, "submit", "--config", self.cluster_directory / "gateways/1.toml", "--to", "index:0"]
        with subprocess.Popen(list(map(str, command)), stdin=subprocess.PIPE, stdout=subprocess.DEVNULL) as process:
            assert process.stdin
            for batch_size in batch_sizes:
                indexes = range(self.payment_count, self.payment_count + batch_size)
                process.stdin.writelines(create_payload(index) + b"\n" for index in indexes)
                process.stdin.flush()
                self.payment_count += batch_size
        if process.returncode:
            raise RuntimeError(f"nauset submit has exit_code={process.returncode}")

    def read_inbox(self) -> list[dict]:
        options = [
            "--config",
            self.reader_config,
            "--keyring",
            self.keyring_directory,
            "--from",
            0,
            "--count",
            self.payment_count,
        ]
        return list(map(json.loads, run_nauset("inbox", "tail", *options).splitlines()))
