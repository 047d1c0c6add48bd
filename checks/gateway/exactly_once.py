#!/usr/bin/env python3
"""Pays through an active and a standby HTTP gateway on PostgreSQL under faults, and compares the replies with the order."""

import argparse
import base64
import collections
import http.client
import itertools
import json
import queue
import random
import shutil
import signal
import subprocess
import threading
import time
import uuid

from deployment import (
    Deployment,
    Server,
    format_journal_url,
    is_ready,
    list_client_options,
    send_request,
    try_sql,
    wait_for_database,
    wait_until,
)

THREAD_COUNT = 400
# Below the takeover timeout, so that callers abandon requests that a frozen instance later resumes.
REQUEST_TIMEOUT_SECONDS = 3
REPEATED_FRACTION = 0.25
# These keys are not the UUID in their payloads.
SUFFIXED_FRACTION = 0.25
WITHHELD_KEY_COUNT = 8
# Over several receipt latencies, so that the last keys are in every stage from unsigned to final.
STREAMED_KEY_COUNT = 400
STREAM_INTERVAL_SECONDS = 0.002
# Above every timeout of the gateway's start.
OUTAGE_SECONDS = 65


def create_key() -> str:
    return str(uuid.uuid4()) + (":suffix" if random.random() < SUFFIXED_FRACTION else "")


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
        self.request_count = 0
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

    def queue_keys(self, keys: list[str]) -> None:
        self.request_count += len(keys)
        for key in keys:
            self.keys.put(key)

    def wait_for_replies(self, open_count: int = 0) -> None:
        reply_count = self.request_count - open_count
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

    def wait_for_instances(self) -> None:
        """No instance may exit, also if it starts without its database."""

        def is_live(gateway: Server) -> bool:
            if gateway.process.poll() is not None:
                last_line = gateway.log_file.read_text().splitlines()[-1]
                raise RuntimeError(f"port={gateway.port} has exit_code={gateway.process.returncode}: {last_line}")
            return send_request(gateway, "GET", "/livez")[0] == 200

        wait_until("both instances are live", lambda: all([is_live(gateway) for gateway in self.gateways]))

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

    def take_dump(self) -> None:
        self.dump = subprocess.check_output(["pg_dump", *list_client_options(self.database), "postgres"])

    def restore_dump(self) -> None:
        """Into a new server, under the running instances."""
        self.database.kill_process()
        shutil.rmtree(self.deployment.get_database_directory(self.database.port))
        self.database.command = self.database.command[:3]
        self.database.start_process()
        wait_for_database(self.database)
        command = ["psql", "-Xq", "-v", "ON_ERROR_STOP=1", *list_client_options(self.database), "postgres"]
        subprocess.run(command, input=self.dump, stdout=subprocess.DEVNULL, check=True)

    def take_snapshot(self) -> None:
        """A physical copy has the server's identifiers and timeline."""
        directory = self.deployment.get_database_directory(self.database.port)
        snapshot = directory.with_name("snapshot")
        subprocess.run(["pg_basebackup", *list_client_options(self.database), "-D", snapshot, "--checkpoint=fast"], check=True)
        subprocess.run(["chown", "-R", f"--reference={directory}", snapshot], check=True)

    def roll_back_in_place(self) -> None:
        self.database.kill_process()
        directory = self.deployment.get_database_directory(self.database.port)
        shutil.rmtree(directory)
        directory.with_name("snapshot").rename(directory)
        self.database.start_process()
        wait_for_database(self.database)

    def pause_cluster(self) -> None:
        """A session begins without a quorum."""
        with self.deployment.freeze_validators([2, 3]):
            self.crash_database()
            time.sleep(OUTAGE_SECONDS)


def lose_withheld_keys(injector: FaultInjector, callers: Callers, streamed_count: int) -> list[str]:
    """The journal loses keys whose instructions only a frozen validator has. They are repeated before it resumes."""
    keys = [create_key() for _ in range(streamed_count + WITHHELD_KEY_COUNT)]
    active = injector.find_active()
    metrics = send_request(active, "GET", "/metrics")[1].splitlines()
    primary_indexes = [int(float(line.split()[1])) for line in metrics if line.startswith("nauset_gateway_primary_validator")]

    def send_key(key: str) -> None:
        send_request(active, "PUT", f"/v1/instructions/{key}?wait_seconds=0", create_payload(key), callers.headers)

    for key in keys[:streamed_count]:
        send_key(key)
        time.sleep(STREAM_INTERVAL_SECONDS)
    with injector.deployment.freeze_validators([index for index in primary_indexes if index >= 0]):
        for key in keys[streamed_count:]:
            send_key(key)
        # The instance would otherwise resend them to another validator.
        time.sleep(0.05)
        for gateway in sorted(injector.gateways, key=lambda gateway: gateway is not active):
            gateway.kill_process()
        injector.roll_back_in_place()
        for gateway in injector.gateways:
            gateway.start_process()
        callers.queue_keys(keys[:streamed_count] + keys[-1:])
        callers.wait_for_replies()
    wait_until("the validators are ready", injector.deployment.are_validators_ready)
    callers.queue_keys(keys)
    callers.wait_for_replies()
    return keys


def find_violations(deployment: Deployment, keys: list[str], replies: list[tuple[str, int | str]]) -> list[str]:
    positions = collections.defaultdict(list)
    violations = []
    for entry in deployment.read_entries():
        if entry["kind"] == "instruction":
            positions[base64.b64decode(entry["payload_base64"])].append(entry["position"])
        elif entry["kind"] != "open_session":
            violations.append(f"position={entry['position']} has kind={entry['kind']}; expected one entry per payment")
    unknown_payloads = positions.keys() - map(create_payload, keys)
    violations += [f"unknown payload at positions={positions[payload]}" for payload in unknown_payloads]
    for key, position in replies:
        if positions[create_payload(key)] != [position]:
            violations.append(f"key={key} has positions={positions[create_payload(key)]}; its reply was {position}")
    return violations


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--payments", type=int, default=100_000, help="those of a restore and an outage are added")
    parser.add_argument("--payments-per-fault", type=int, default=1000)
    parser.add_argument("--base-port", type=int, default=17400, help="the first of 16 free ports")
    arguments = parser.parse_args()
    keys: list[str] = []
    fault_counts: collections.Counter[str] = collections.Counter()
    with Deployment(arguments.base_port) as deployment:
        deployment.start_cluster()
        injector = FaultInjector(deployment)
        token = (deployment.state_directory / "token").read_text().strip()
        callers = Callers([gateway.port for gateway in injector.gateways], token)
        repeated_faults = [injector.kill_active, injector.freeze_active, injector.crash_database, injector.kill_both]
        # Each of these loses the rows of its round, whose keys are therefore all repeated.
        backups = {injector.promote_stale_replica: injector.start_replica, injector.restore_dump: injector.take_dump}
        round_size = arguments.payments_per_fault
        faults = itertools.chain(repeated_faults, [injector.promote_stale_replica], itertools.cycle(repeated_faults))
        rounds = [(next(faults), min(round_size, count)) for count in range(arguments.payments, 0, -round_size)]
        for inject_fault, key_count in [*rounds, (injector.restore_dump, round_size), (injector.pause_cluster, round_size)]:
            new_keys = [create_key() for _ in range(key_count)]
            keys += new_keys
            repeated_count = int(REPEATED_FRACTION * len(new_keys))
            batch = new_keys + random.sample(new_keys, repeated_count) + random.sample(keys, repeated_count)
            random.shuffle(batch)
            if inject_fault in backups:
                backups[inject_fault]()
                batch += new_keys
            callers.queue_keys(batch)
            callers.wait_for_replies(open_count=len(batch) - random.randrange(len(new_keys) // 2 + 1))
            inject_fault()
            fault_counts[inject_fault.__name__] += 1
            injector.wait_for_instances()
            callers.wait_for_replies()
        # Without streamed keys, no entry in the order reveals the rollback, so only the new session excludes the withheld ones.
        for streamed_count in (0, STREAMED_KEY_COUNT):
            injector.take_snapshot()
            keys += lose_withheld_keys(injector, callers, streamed_count)
            fault_counts[injector.roll_back_in_place.__name__] += 1
            injector.wait_for_instances()
        violations = find_violations(deployment, keys, callers.replies)
        summary = {"payment_count": len(keys), "reply_count": callers.request_count, "fault_counts": fault_counts}
        summary |= {"retry_counts": collections.Counter(callers.retry_causes), "violation_count": len(violations)}
        print(json.dumps(summary))
        if violations:
            raise SystemExit("\n".join(violations[:20]))


if __name__ == "__main__":
    main()
