#!/usr/bin/env python3
"""Writes dumps of journal format 3, with the genesis and the request secret of their discarded cluster.

Usage: generate_format_3_fixtures.py NAUSET_OF_RELEASE_0.4.0 sqlite|postgres BASE_PORT. Never regenerate committed data.
Each payload is "pay " and its key. journal.sql has the outcomes "paid" and "expired", and the pending rows "pending" and
"cancelled". refusing.sql is that journal after an entry with another request secret, so both rows have unknown outcomes.
"""

import shutil
import sys
from pathlib import Path

import deployment as processes
from deployment import (
    Deployment,
    Server,
    is_ready,
    run_nauset,
    send_request,
    wait_until,
)
from generate_journal_fixtures import run_command


def generate_fixture(
    deployment: Deployment, is_postgres: bool, output_directory: Path
) -> None:
    options: list[str] = []
    dump_command: list[object] = [
        "sqlite3",
        deployment.state_directory / "journal.sqlite",
        ".dump",
    ]
    if is_postgres:
        database = deployment.start_database(deployment.allocate_port())
        options = ["--journal-url", processes.format_journal_url([database.port])]
        dump_command = [
            "pg_dump",
            "--inserts",
            "--no-owner",
            *processes.list_client_options(database),
            "postgres",
        ]

    def dump_journal(file_name: str) -> None:
        lines = run_command(*dump_command).splitlines()
        text = "".join(
            line + "\n"
            for line in lines
            if line and not line.startswith(("--", "SET ", "SELECT ", "\\"))
        )
        (output_directory / file_name).write_text(text)

    def wait_for_status(
        server: Server, method: str, key: str, expected_status: int, query: str = ""
    ) -> None:
        wait_until("the gateway is ready", lambda: is_ready(server))
        headers = {
            "Authorization": "Bearer "
            + (deployment.state_directory / "token").read_text().strip()
        }
        body = f"pay {key}".encode() if method == "PUT" else None
        path = f"/v1/instructions/{key}?wait_seconds=0{query}"
        wait_until(
            f"key={key} has status={expected_status}",
            lambda: (
                send_request(server, method, path, body, headers)[0] == expected_status
            ),
        )

    deployment.start_cluster()
    config_file = deployment.cluster_directory / "gateways/0.toml"
    gateway = deployment.start_gateway(*options)
    wait_for_status(gateway, "PUT", "paid", 200)
    wait_for_status(gateway, "PUT", "expired", 200, "&deadline=2001-01-01T00:00:00Z")
    run_nauset("cluster", "stop", "--dir", deployment.cluster_directory)
    for method, key in [
        ("PUT", "pending"),
        ("PUT", "cancelled"),
        ("DELETE", "cancelled"),
    ]:
        wait_for_status(gateway, method, key, 202)
    gateway.kill_process()
    dump_journal("journal.sql")
    run_nauset(
        "gateway",
        "export-secret",
        "--config",
        config_file,
        "--output",
        output_directory / "request.secret",
    )
    shutil.copy(deployment.cluster_directory / "genesis.json", output_directory)

    run_nauset("cluster", "start", "--dir", deployment.cluster_directory)
    run_nauset(
        "gateway",
        "export-secret",
        "--config",
        config_file.with_name("1.toml"),
        "--output",
        config_file.with_name("other.secret"),
    )
    config = config_file.read_text()
    config_file.write_text('request_secret_file = "other.secret"\n' + config)
    state_directory, deployment.state_directory = (
        deployment.state_directory,
        deployment.directory / "other-state",
    )
    other_gateway = deployment.start_gateway()
    wait_until("the other gateway is ready", lambda: is_ready(other_gateway))
    override_sql = "UPDATE nauset_gateway SET unattributed_millis = 0, generation = 0"
    run_command(
        "sqlite3",
        "-cmd",
        ".timeout 5000",
        deployment.state_directory / "journal.sqlite",
        override_sql,
    )
    wait_for_status(other_gateway, "PUT", "other", 200)
    other_gateway.kill_process()
    deployment.state_directory = state_directory
    config_file.write_text(config)
    gateway.start_process()
    wait_for_status(gateway, "GET", "pending", 410)
    gateway.kill_process()
    dump_journal("refusing.sql")


if __name__ == "__main__":
    processes.NAUSET = Path(sys.argv[1])
    fixture_directory = (
        processes.REPOSITORY_ROOT
        / f"modules/nauset-gateway/src/test/fixtures/format-3-{sys.argv[2]}"
    )
    fixture_directory.mkdir(parents=True)
    with Deployment(int(sys.argv[3])) as local_deployment:
        generate_fixture(local_deployment, sys.argv[2] == "postgres", fixture_directory)
