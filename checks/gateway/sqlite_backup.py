#!/usr/bin/env python3
"""Backs up a SQLite journal under load with the manual's command, restores that backup, and repeats every payment."""

import argparse
import base64
import itertools
import json
import re
import shutil
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from deployment import REPOSITORY_ROOT, Deployment, is_ready, send_request, wait_until

THREAD_COUNT = 256
PACED_THREAD_COUNT = 4
PACED_INTERVAL_SECONDS = 0.02
BACKUP_TIMEOUT_SECONDS = 45
# These become final after the backup, so the restored journal lacks them.
LATER_KEY_COUNT = 1000


def run_backup(state_directory: Path, backup_file: Path) -> None:
    manual = (REPOSITORY_ROOT / "docs/durable-gateway.md").read_text()
    (command,) = re.findall(r"Back up a running SQLite journal with `([^`]+)`", manual)
    arguments = ["bash", "-c", command.replace("FILE", str(backup_file))]
    subprocess.run(arguments, cwd=state_directory, check=True, timeout=BACKUP_TIMEOUT_SECONDS)


def check_backup(deployment: Deployment, key_count: int) -> None:
    deployment.start_cluster()
    gateway = deployment.start_gateway()
    wait_until("the gateway is ready", lambda: is_ready(gateway))
    headers = {"Authorization": "Bearer " + (deployment.state_directory / "token").read_text().strip()}

    def send_key(key: str, wait_seconds: int) -> tuple[int, str]:
        path = f"/v1/instructions/{key}?wait_seconds={wait_seconds}"
        return send_request(gateway, "PUT", path, key.ljust(300).encode(), headers, 30)

    def pay_key(key: str) -> int:
        """Returns the position of its receipt."""
        responses = []

        def is_decided() -> bool:
            responses.append(send_key(key, 10))
            return responses[-1][0] not in (0, 202, 429, 503)

        wait_until(f"key={key} is decided", is_decided)
        if responses[-1][0] != 200:
            raise RuntimeError(f"key={key} has response={responses[-1]}; expected status 200")
        return json.loads(responses[-1][1])["receipt"]["position"]

    positions: dict[str, int] = {}
    key_numbers = itertools.count()
    is_stopped = threading.Event()

    def pay_new_keys() -> None:
        while not is_stopped.is_set():
            key = f"key-{next(key_numbers)}"
            positions[key] = pay_key(key)

    def send_paced_keys() -> list[str]:
        """Unlike callers that wait for the same block, these leave no pause between the journal's commits."""
        keys = []
        while not is_stopped.wait(PACED_INTERVAL_SECONDS):
            keys.append(f"key-{next(key_numbers)}")
            send_key(keys[-1], 0)
        return keys

    def wait_for_receipts(count: int) -> None:
        """The timeout applies to each further receipt."""
        while len(positions) < count:
            wait_until("a further key has a receipt", partial(lambda old_count: len(positions) > old_count, len(positions)))

    backup_file = deployment.directory / "backup.sqlite"
    with ThreadPoolExecutor(THREAD_COUNT + PACED_THREAD_COUNT) as executor:
        payers = [executor.submit(pay_new_keys) for _ in range(THREAD_COUNT)]
        try:
            wait_for_receipts(key_count)
            paced_senders = [executor.submit(send_paced_keys) for _ in range(PACED_THREAD_COUNT)]
            run_backup(deployment.state_directory, backup_file)
            wait_for_receipts(len(positions) + THREAD_COUNT + LATER_KEY_COUNT)
        finally:
            is_stopped.set()
        for payer in payers:
            payer.result()
        paced_keys = [key for sender in paced_senders for key in sender.result()]
        positions.update(zip(paced_keys, executor.map(pay_key, paced_keys), strict=True))

        gateway.kill_process()
        for file in deployment.state_directory.glob("journal.sqlite*"):
            file.unlink()
        shutil.copy(backup_file, deployment.state_directory / "journal.sqlite")
        gateway.start_process()
        if dict(zip(positions, executor.map(pay_key, positions), strict=True)) != positions:
            sys.exit("a repeated key has another position after the restore")

    entries = [entry for entry in deployment.read_entries() if entry["kind"] == "instruction"]
    payments = [(base64.b64decode(entry["payload_base64"]).decode().strip(), entry["position"]) for entry in entries]
    if sorted(payments) != sorted(positions.items()):
        sys.exit(f"the order has payment_count={len(payments)}; expected the {len(positions)} with receipts")
    print(f"Each of key_count={len(positions)} was paid once, and has its receipt after the restore.")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--keys", type=int, default=60_000, help="the payments before the backup")
    parser.add_argument("--base-port", type=int, default=17950, help="the first of 13 ports")
    options = parser.parse_args()
    with Deployment(options.base_port) as local_deployment:
        check_backup(local_deployment, options.keys)
