#!/usr/bin/env python3
"""Pays through an active and a standby HTTP gateway on PostgreSQL under faults, and compares the replies with the order."""

import argparse
import base64
import collections
import http.client
import json
import queue
import random
import signal
import threading
import time
import uuid

from deployment import Deployment, Server, format_journal_url, is_ready, try_sql, wait_until

THREAD_COUNT = 400
# Below the takeover timeout, so that callers abandon requests that a frozen instance later resumes.
REQUEST_TIMEOUT_SECONDS = 3
REPEATED_FRACTION = 0.25


def create_payload(key: str) -> bytes:
    return f"pay {key} ".ljust(300, ".").encode()


class Callers:
    """Threads that repeat each queued payment, at random instances, until it is decided."""

    def __init__(self, ports: list[int], token: str):
        self.ports = ports
        self.headers = {"Authorization": f"Bearer {token}"}
        self.keys: queue.SimpleQueue[str] = queue.SimpleQueue()
        self.replies: list[tuple[str, int | str]] = []
        self.retry_causes: list[str] = []
        for _ in range(THREAD_COUNT):
            threading.Thread(target=self.send_payments, daemon=True).start()

    def send_payments(self) -> None:
        connection = self.open_connection()
        key = self.keys.get()
        while True:
            try:
                connection.request("PUT", f"/v1/instructions/{key}?wait_seconds=2", create_payload(key), self.headers)
                response = connection.getresponse()
                status, body = str(response.status), json.loads(response.read())
            except (OSError, http.client.HTTPException):
                status = "no_response"
            if status in ("no_response", "202", "429", "503"):
                self.retry_causes.append(status)
                connection.close()
                connection = self.open_connection()
                time.sleep(random.uniform(0.05, 0.5))
            else:
                self.replies.append((key, body["receipt"]["position"] if body.get("status") == "final" else str(body)))
                key = self.keys.get()

    def open_connection(self) -> http.client.HTTPConnection:
        return http.client.HTTPConnection("127.0.0.1", random.choice(self.ports), timeout=REQUEST_TIMEOUT_SECONDS)

    def wait_for_replies(self, reply_count: int) -> None:
        wait_until(f"reply_count={reply_count}", lambda: len(self.replies) >= reply_count)


class FaultInjector:
    def __init__(self, deployment: Deployment):
        self.deployment = deployment
        self.database = deployment.start_database(deployment.allocate_port())
        self.replica_port = deployment.allocate_port()
        options = ["--journal-url", format_journal_url([self.database.port, self.replica_port])]
        self.gateways = [deployment.start_gateway(*options)]
        self.find_active()
        self.gateways.append(deployment.start_gateway(*options))

    def find_active(self) -> Server:
        ready_gateways: list[Server] = []

        def has_ready_gateway() -> bool:
            ready_gateways.extend(filter(is_ready, self.gateways))
            return bool(ready_gateways)

        wait_until("an instance is active", has_ready_gateway)
        return ready_gateways[0]

    def kill_active(self) -> None:
        active = self.find_active()
        active.kill_process()
        active.start_process()

    def kill_both(self) -> None:
        for gateway in self.gateways:
            gateway.kill_process()
            gateway.start_process()

    def freeze_active(self) -> None:
        active = self.find_active()
        active.process.send_signal(signal.SIGSTOP)
        wait_until("the standby is active", lambda: any(is_ready(other) for other in self.gateways if other is not active))
        time.sleep(random.uniform(0, 0.5))
        active.process.send_signal(signal.SIGCONT)

    def crash_database(self) -> None:
        self.database.kill_process()
        self.database.start_process()

    def start_replica(self) -> None:
        self.replica = self.deployment.start_database(self.replica_port, self.database.port)

    def promote_stale_replica(self) -> None:
        self.database.kill_process()
        self.kill_both()
        self.database = self.replica
        wait_until("the replica is promoted", lambda: try_sql(self.replica, "SELECT pg_promote()"))


def find_violations(deployment: Deployment, keys: list[str], replies: list[tuple[str, int | str]]) -> list[str]:
    positions = collections.defaultdict(list)
    for entry in deployment.read_entries():
        if entry["kind"] == "instruction":
            positions[base64.b64decode(entry["payload_base64"])].append(entry["position"])
    unknown_payloads = positions.keys() - map(create_payload, keys)
    violations = [f"unknown payload at positions={positions[payload]}" for payload in unknown_payloads]
    for key, position in replies:
        if positions[create_payload(key)] != [position]:
            violations.append(f"key={key} has positions={positions[create_payload(key)]}; its reply was {position}")
    return violations


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--payments", type=int, default=100_000)
    parser.add_argument("--payments-per-fault", type=int, default=1000)
    parser.add_argument("--base-port", type=int, default=17400, help="the first of 16 free ports")
    arguments = parser.parse_args()
    keys = [str(uuid.uuid4()) for _ in range(arguments.payments)]
    fault_counts: collections.Counter[str] = collections.Counter()
    with Deployment(arguments.base_port) as deployment:
        deployment.start_cluster()
        injector = FaultInjector(deployment)
        faults = [injector.kill_active, injector.freeze_active, injector.crash_database, injector.kill_both]
        callers = Callers([gateway.port for gateway in injector.gateways], (deployment.state_directory / "token").read_text())
        request_count = 0
        for round_index, start in enumerate(range(0, len(keys), arguments.payments_per_fault)):
            new_keys = keys[start : start + arguments.payments_per_fault]
            repeated_count = int(REPEATED_FRACTION * len(new_keys))
            batch = new_keys + random.sample(new_keys, repeated_count) + random.sample(keys[:start] + new_keys, repeated_count)
            random.shuffle(batch)
            inject_fault = faults[round_index % len(faults)]
            if round_index == len(faults):
                injector.start_replica()
                inject_fault = injector.promote_stale_replica
                batch += new_keys
            for key in batch:
                callers.keys.put(key)
            callers.wait_for_replies(request_count + random.randrange(len(new_keys) // 2 + 1))
            inject_fault()
            fault_counts[inject_fault.__name__] += 1
            request_count += len(batch)
            callers.wait_for_replies(request_count)
        violations = find_violations(deployment, keys, callers.replies)
        summary = {"payment_count": len(keys), "reply_count": request_count, "fault_counts": fault_counts}
        summary |= {"retry_counts": collections.Counter(callers.retry_causes), "violation_count": len(violations)}
        print(json.dumps(summary))
        if violations:
            raise SystemExit("\n".join(violations[:20]))


if __name__ == "__main__":
    main()
