"""A local cluster in which gateways seal payments for member 0, to which the test cluster's reader belongs."""

import contextlib
import itertools
import json
import subprocess
import sys
from collections.abc import Iterable
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "gateway"))

from deployment import NAUSET, REPOSITORY_ROOT, Deployment, run_nauset, send_request, wait_until

__all__ = ["NAUSET", "REPOSITORY_ROOT", "send_request", "wait_until"]

PAYLOAD_BYTES = 300
# Those of members 0 and 1.
GATEWAY_INDEXES = [1, 0, 4]
CURSOR_NAMES = {"entries": "position", "inbox": "ordinal"}


def create_payload(index: int) -> bytes:
    return (b"payment %d " % index).ljust(PAYLOAD_BYTES, b"x")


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
        for gateway_index in GATEWAY_INDEXES:
            with (self.cluster_directory / f"gateways/{gateway_index}.toml").open("a") as file:
                file.write("max_envelope_instructions = 256\n")

    def submit_payments(self, batch_sizes: Iterable[int], gateway_count: int = 1) -> None:
        """Returns once all are final. The iterator may sleep, to set a rate. With one gateway, payment i gets ordinal i."""
        with contextlib.ExitStack() as stack:
            processes = [stack.enter_context(self.start_submitter(index)) for index in GATEWAY_INDEXES[:gateway_count]]
            for batch_size, process in zip(batch_sizes, itertools.cycle(processes), strict=False):
                assert process.stdin
                indexes = range(self.payment_count, self.payment_count + batch_size)
                process.stdin.write(b"".join(create_payload(index) + b"\n" for index in indexes))
                process.stdin.flush()
                self.payment_count += batch_size
        if any(exit_codes := [process.returncode for process in processes]):
            raise RuntimeError(f"nauset submit has exit_codes={exit_codes}")

    def start_submitter(self, gateway_index: int) -> subprocess.Popen[bytes]:
        command = [NAUSET, "submit", "--config", self.cluster_directory / f"gateways/{gateway_index}.toml", "--to", "index:0"]
        return subprocess.Popen(list(map(str, command)), stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)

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
