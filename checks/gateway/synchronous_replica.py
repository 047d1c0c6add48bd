#!/usr/bin/env python3
"""Checks that status 202 survives the promotion of a synchronous replica, although an administrator cancels the waits for it.

Usage: synchronous_replica.py BASE_PORT. Uses 20 ports.
"""

import sys
import threading

from deployment import (
    Deployment,
    format_journal_url,
    is_ready,
    send_request,
    try_sql,
    wait_until,
)

WAITING_SESSIONS = "FROM pg_stat_activity WHERE wait_event = 'SyncRep'"


def check_promotion(deployment: Deployment) -> None:
    deployment.start_cluster()
    primary = deployment.start_database(deployment.allocate_port())
    replica_port = deployment.allocate_port()
    gateway = deployment.start_gateway(
        "--journal-url", format_journal_url([primary.port, replica_port])
    )
    wait_until("the gateway is ready", lambda: is_ready(gateway))
    headers = {
        "Authorization": "Bearer "
        + (deployment.state_directory / "token").read_text().strip()
    }

    def request_key(method: str, key: str) -> int:
        body = f"pay {key}".encode() if method == "PUT" else None
        return send_request(
            gateway, method, f"/v1/instructions/{key}?wait_seconds=0", body, headers, 15
        )[0]

    def cancel_waits() -> None:
        while not is_promoted.wait(0.1):
            try_sql(primary, f"SELECT pg_cancel_backend(pid) {WAITING_SESSIONS}")

    is_promoted = threading.Event()
    deployment.callback(is_promoted.set)
    with deployment.freeze_validators([2, 3]):
        wait_until(
            "the first key is saved", lambda: request_key("PUT", "replicated") == 202
        )
        replica = deployment.start_database(replica_port, primary.port)
        threading.Thread(target=cancel_waits).start()
        assert try_sql(
            primary, "ALTER SYSTEM SET synchronous_standby_names = 'replica'"
        )
        assert try_sql(primary, "SELECT pg_reload_conf()")
        probe_sql = "BEGIN; CREATE TABLE probe (); DROP TABLE probe; COMMIT"
        wait_until(
            "commits wait",
            lambda: (
                try_sql(primary, probe_sql)
                and "canceling wait" in primary.log_file.read_text()
            ),
        )
        statuses = {
            f"unreplicated-{index}": request_key("PUT", f"unreplicated-{index}")
            for index in range(5)
        }
        statuses["replicated"] = request_key("DELETE", "replicated")
        primary.kill_process()
        is_promoted.set()
        wait_until(
            "the replica is promoted", lambda: try_sql(replica, "SELECT pg_promote()")
        )
    if 202 in statuses.values():
        sys.exit(
            f"requests that the replica lacks have statuses={statuses}; expected 503"
        )
    wait_until(
        "the first key is decided", lambda: request_key("GET", "replicated") == 200
    )
    print(f"Without the replica, requests have statuses={statuses}.")


if __name__ == "__main__":
    with Deployment(int(sys.argv[1])) as local_deployment:
        check_promotion(local_deployment)
