#!/usr/bin/env python3
"""Writes the test data of the journal's migration: dumps of format 2 and the receipts of their gateway key.

Usage: generate_journal_fixtures.py NAUSET_OF_RELEASE_0.3.0 sqlite|postgres BASE_PORT. Never regenerate committed data.
Each payload is "pay " and its key. backup.sql has only the key "early". journal.sql has outcomes, the orphans of a restore,
pending rows and an unfinished fence. receipts.jsonl continues until those are decided, and omits untagged cancellations.
"""

import shutil
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import deployment as processes
from deployment import Deployment, Server, is_ready, run_nauset, send_request, wait_until


def run_command(*arguments: object, input_text: str = "") -> str:
    return subprocess.run(list(map(str, arguments)), input=input_text, check=True, stdout=subprocess.PIPE, text=True).stdout


def generate_fixture(deployment: Deployment, is_postgres: bool, output_directory: Path) -> None:
    options: list[str] = []
    sql_command: list[object] = ["sqlite3", "-cmd", ".timeout 5000", deployment.state_directory / "journal.sqlite"]
    dump_command = [*sql_command, ".dump"]
    if is_postgres:
        database = deployment.start_database(deployment.allocate_port())
        options = ["--journal-url", processes.format_journal_url([database.port])]
        sql_command = ["psql", "-XAtq", *processes.list_client_options(database), "postgres"]
        dump_command = ["pg_dump", "--inserts", "--no-owner", *processes.list_client_options(database), "postgres"]

    def dump_journal(file_name: str) -> str:
        lines = run_command(*dump_command).splitlines()
        text = "".join(line + "\n" for line in lines if line and not line.startswith(("--", "SET ", "SELECT ", "\\")))
        (output_directory / file_name).write_text(text)
        return text

    def send_key_request(method: str, key: str, query: str = "") -> int:
        headers = {"Authorization": "Bearer " + (deployment.state_directory / "token").read_text().strip()}
        body = f"pay {key}".encode() if method == "PUT" else None
        return send_request(gateway, method, f"/v1/instructions/{key}?wait_seconds=0{query}", body, headers)[0]

    def decide_key(key: str, query: str = "") -> None:
        wait_until(f"key={key} is decided", lambda: send_key_request("PUT", key, query) == 200)

    def add_pending_keys(prefix: str) -> list[str]:
        keys = [f"{prefix}-paid-{index}" for index in range(6)] + [f"{prefix}-cancelled"]
        with ThreadPoolExecutor(len(keys)) as executor:
            assert set(executor.map(lambda key: send_key_request("PUT", key), keys)) == {202}
        assert send_key_request("DELETE", keys[-1]) == 202
        assert send_key_request("PUT", f"{prefix}-expired", "&deadline=2001-01-01T00:00:00Z") == 202
        return [*keys, f"{prefix}-expired"]

    def decide_keys(prefix: str) -> None:
        with deployment.freeze_validators([2, 3]):
            keys = add_pending_keys(prefix)
        for key in keys:
            decide_key(key)

    deployment.start_cluster()
    gateway: Server = deployment.start_gateway(*options)
    wait_until("the gateway is ready", lambda: is_ready(gateway))
    decide_key("early")
    backup = dump_journal("backup.sql")
    decide_keys("lost")
    gateway.kill_process()
    drop_statements = "".join(f"DROP TABLE nauset_{name};" for name in ["gateway", "pending", "outcomes"])
    run_command(*sql_command, input_text=drop_statements + backup)
    gateway.start_process()
    decide_key("lost-paid-0")
    decide_keys("old")
    with deployment.freeze_validators([0, 1, 2, 3]):
        pending_keys = add_pending_keys("pending")
        gateway.kill_process()
    gateway.start_process()
    marker_query = "SELECT deferred_end_sequence FROM nauset_gateway;"
    wait_until("the fence waits for its marker", lambda: int(run_command(*sql_command, input_text=marker_query)))
    gateway.process.send_signal(signal.SIGSTOP)
    dump_journal("journal.sql")
    gateway.process.send_signal(signal.SIGCONT)
    for key in pending_keys:
        decide_key(key)

    positions = [entry["position"] for entry in deployment.read_entries() if entry["payload_base64"]]
    fetch_command = ["receipt", "fetch", "--config", deployment.cluster_directory / "reader.toml", "--position"]
    with ThreadPoolExecutor(3) as executor:
        receipts = executor.map(lambda position: run_nauset(*fetch_command, position), positions)
    (output_directory / "receipts.jsonl").write_text("".join(receipts))
    shutil.copy(deployment.cluster_directory / "genesis.json", output_directory)


if __name__ == "__main__":
    processes.NAUSET = Path(sys.argv[1])
    fixture_directory = processes.REPOSITORY_ROOT / f"modules/nauset-gateway/src/test/fixtures/format-2-{sys.argv[2]}"
    fixture_directory.mkdir(parents=True)
    with Deployment(int(sys.argv[3])) as local_deployment:
        generate_fixture(local_deployment, sys.argv[2] == "postgres", fixture_directory)
