#!/usr/bin/env python3
"""Moves a cluster's only copy of its history to a SeaweedFS server on loopback, and reads it from there. Needs weed and curl."""

import argparse
import base64
import contextlib
import itertools
import json
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "reader"))
sys.path.append(str(Path(__file__).resolve().parents[1] / "gateway"))

import seaweedfs
from deployment import NAUSET, Server, run_nauset, wait_until
from reader_deployment import ReaderDeployment, create_payload

FILE_BLOCK_COUNT = 100
BATCH_SIZE = 1000


def check_equal(name: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise SystemExit(f"{name}={str(actual)[:500]}; expected {str(expected)[:500]}")


class ArchivingDeployment(ReaderDeployment):
    """Every validator keeps as little as it can, and only validator 0 has an archive."""

    def __init__(self, base_port: int):
        super().__init__(base_port)
        self.genesis_file = self.cluster_directory / "genesis.json"
        self.config_file = self.cluster_directory / "validators/0/validator.toml"
        self.archive_directory = self.config_file.with_name("archive")

    def start_object_store(self) -> Server:
        command, port = seaweedfs.prepare_server(self.directory / "weed", self.allocate_port)
        store = self.start_server(port, [*command], signal.SIGKILL)
        self.bucket_url = f"http://127.0.0.1:{store.port}/history"
        wait_until("the bucket exists", lambda: seaweedfs.try_create_bucket(self.bucket_url))
        return store

    def write_credentials(self, secret_access_key: str) -> None:
        seaweedfs.write_credentials(self.config_file.with_name("s3.toml"), secret_access_key)

    def configure_validators(self) -> None:
        for config_file in self.cluster_directory.glob("validators/*/validator.toml"):
            config_file.write_text("retention_bytes = 1048576\n" + config_file.read_text())
        settings = f'archive_directory = "archive"\narchive_url = "{self.bucket_url}/member-0"\n'
        self.config_file.write_text(settings + 'archive_credentials_file = "s3.toml"\n' + self.config_file.read_text())

    @contextlib.contextmanager
    def stop_validators(self) -> Iterator[None]:
        """Each start begins a segment, so that retention can remove the earlier ones."""
        run_nauset("cluster", "stop", "--dir", self.cluster_directory)
        yield
        run_nauset("cluster", "start", "--dir", self.cluster_directory)

    @contextlib.contextmanager
    def keep_ordering(self) -> Iterator[None]:
        """Submits unaddressed payments, and requires a receipt for each."""
        stop_event = threading.Event()
        command = [str(NAUSET), "submit", "--config", str(self.cluster_directory / "gateways/2.toml")]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, bufsize=0) as process:

            def write_lines() -> None:
                assert process.stdin
                while not stop_event.wait(0.02):
                    process.stdin.write(b"filler\n")

            writer = threading.Thread(target=write_lines)
            writer.start()
            try:
                yield
            finally:
                stop_event.set()
                writer.join()
        check_equal("submit_exit_code", process.returncode, 0)

    def read_metric(self, name: str) -> float:
        command = ["curl", "--silent", "--fail", "--noproxy", "*", f"http://127.0.0.1:{self.base_port + 2}/metrics"]
        match = re.search(rf"^nauset_{name} (\S+)$", subprocess.check_output(command, text=True), re.MULTILINE)
        assert match, name
        return float(match[1])

    def is_released(self, file_count: int) -> bool:
        """True if no validator has a local copy of a payment."""
        for number in range(file_count):
            record = self.archive_directory / f"00000000/{number:012}.released"
            if not record.exists() or record.with_suffix(".blocks").exists():
                return False
        statuses = list(map(json.loads, run_nauset("status", "--config", self.reader_config).splitlines()))
        return all(status["first_retained_position"] >= self.payment_count for status in statuses[1:])

    def export_entries(self, *source: object) -> str:
        return run_nauset("export", "--to", self.payment_count, *source)

    def measure_command(self, name: str, *arguments: object) -> None:
        start_seconds = time.monotonic()
        subprocess.check_call([NAUSET, *map(str, arguments)], stdout=subprocess.DEVNULL)
        print(f"{name}: entries_per_second={self.payment_count / (time.monotonic() - start_seconds):.0f}", flush=True)


def measure_reads(deployment: ArchivingDeployment) -> None:
    count = deployment.payment_count
    for _ in range(3):
        downloaded_bytes = deployment.read_metric("object_store_downloaded_bytes_total")
        deployment.measure_command("export from the cluster", "export", "--to", count, "--config", deployment.reader_config)
        print(f"downloaded_bytes={deployment.read_metric('object_store_downloaded_bytes_total') - downloaded_bytes:.0f}")
        offline_source = ["--genesis", deployment.genesis_file, deployment.config_file]
        deployment.measure_command("export from the bucket", "export", "--to", count, *offline_source)
        deployment.measure_command("audit verify", "audit", "verify", *offline_source)
        inbox_options = ["--config", deployment.reader_config, "--keyring", deployment.keyring_directory]
        deployment.measure_command("inbox tail", "inbox", "tail", *inbox_options, "--from", 0, "--count", count)


def check_reads(deployment: ArchivingDeployment, expected_entries: str, expected_receipt: str) -> None:
    genesis = ["--genesis", deployment.genesis_file]
    check_equal("entries", deployment.export_entries("--config", deployment.reader_config), expected_entries)
    check_equal("receipt", fetch_receipt(deployment).stdout, expected_receipt)
    payloads = [base64.b64decode(entry["payload_base64"]) for entry in deployment.read_inbox()]
    check_equal("inbox", payloads, list(map(create_payload, range(deployment.payment_count))))
    check_equal("offline_entries", deployment.export_entries(*genesis, deployment.config_file), expected_entries)
    receipt = json.loads(expected_receipt)
    entry = ["--gateway", receipt["gateway"], "--sequence", receipt["sequence"]]
    check_equal("offline_receipt", run_nauset("audit", "receipt", *genesis, *entry, deployment.config_file), expected_receipt)
    directories = [deployment.config_file.with_name("data"), deployment.archive_directory]
    print(run_nauset("audit", "verify", *genesis, *directories, deployment.config_file), end="")


def fetch_receipt(deployment: ArchivingDeployment) -> subprocess.CompletedProcess[str]:
    command = [NAUSET, "receipt", "fetch", "--config", deployment.reader_config, "--position", deployment.payment_count // 2]
    return subprocess.run(list(map(str, command)), capture_output=True, text=True)


def check_outage(deployment: ArchivingDeployment, store: Server, expected_receipt: str) -> None:
    """The store is frozen, and the restart has emptied the caches."""
    with deployment.stop_validators():
        store.process.send_signal(signal.SIGSTOP)
    with deployment.keep_ordering():
        result = fetch_receipt(deployment)
        if result.returncode == 0 or "UNAVAILABLE" not in result.stderr:
            raise SystemExit(f"during the outage, result={result}; expected UNAVAILABLE")
        wait_until("the outage is reported", lambda: deployment.read_metric("object_store_failing") == 1)
    store.process.send_signal(signal.SIGCONT)
    wait_until("the receipt is served again", lambda: fetch_receipt(deployment).stdout == expected_receipt)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--payments", type=int, default=20_000, help="a multiple of 1000")
    parser.add_argument("--benchmark", action="store_true", help="measures reads, in place of the other checks")
    parser.add_argument("--base-port", type=int, default=20200, help="the first of 20 free ports")
    arguments = parser.parse_args()
    with ArchivingDeployment(arguments.base_port) as deployment:
        store = deployment.start_object_store()
        deployment.start_cluster()
        batch_sizes = itertools.repeat(BATCH_SIZE, arguments.payments // BATCH_SIZE)
        deployment.submit_payments(batch_sizes, gateway_count=3 if arguments.benchmark else 1)
        file_count = int(deployment.read_metric("certified_height")) // FILE_BLOCK_COUNT + 1
        with deployment.keep_ordering():
            end_height = file_count * FILE_BLOCK_COUNT + 10
            wait_until("the last payment's file is complete", lambda: deployment.read_metric("certified_height") > end_height)
        expected_entries = "" if arguments.benchmark else deployment.export_entries("--config", deployment.reader_config)
        expected_receipt = fetch_receipt(deployment).stdout

        with deployment.stop_validators():
            deployment.configure_validators()
            deployment.write_credentials("wrong-secret")
            run_nauset("validator", "init-archive", "--new-volume", "--config", deployment.config_file)
        with deployment.keep_ordering():
            wait_until("the refusal is reported", lambda: deployment.read_metric("object_store_failing") == 1)
            deployment.write_credentials(seaweedfs.SECRET_ACCESS_KEY)
            wait_until("every local copy is deleted", lambda: deployment.is_released(file_count))
        check_equal("object_store_failing", deployment.read_metric("object_store_failing"), 0)
        if arguments.benchmark:
            measure_reads(deployment)
            return
        check_reads(deployment, expected_entries, expected_receipt)
        check_outage(deployment, store, expected_receipt)

        with deployment.stop_validators():
            shutil.rmtree(deployment.archive_directory)
            run_nauset("validator", "init-archive", "--new-volume", "--config", deployment.config_file)
        wait_until("the lost archive is restored and released", lambda: deployment.is_released(file_count))
        check_equal("restored_entries", deployment.export_entries("--config", deployment.reader_config), expected_entries)
    print("The history was served from object storage, also after an outage and after the loss of the archive directory.")


if __name__ == "__main__":
    main()
