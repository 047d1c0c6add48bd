"""A durable gateway across two releases, and its database."""

import signal
import subprocess
from pathlib import Path

from http_payer import THREAD_COUNT, HttpPayer, send_request
from loaded_cluster import DATABASE_PORT_OFFSET, VALIDATOR_COUNT, Cluster
from releases import CURRENT, REPOSITORY_ROOT, Program


class HttpGateway:
    """One journal, its instances of the previous and the current release, and the application that pays through them."""

    def __init__(self, cluster: Cluster, previous_release: str, name: str, index: int, options: str = ""):
        self.cluster = cluster
        self.name = name
        self.previous_release = previous_release
        self.has_sqlite_journal = "--journal-url" not in options
        self.command = f"gateway serve --config gateways/{VALIDATOR_COUNT + index}.toml --state-dir state-{name} {options}"
        first_port = cluster.base_port + DATABASE_PORT_OFFSET + 1 + 2 * index
        self.ports = {previous_release: first_port, CURRENT: first_port + 1}
        self.previous_instance = self.start_instance(previous_release)
        self.wait_for_status_code(previous_release, 200)
        self.payer = HttpPayer(cluster.cleanups, name, list(self.ports.values()), Path(f"state-{name}/token"))
        cluster.payers.append(self.payer)

    def start_instance(self, release: str) -> Program:
        command = f"{self.command} --listen 127.0.0.1:{self.ports[release]}"
        return Program(self.cluster.cleanups, f"{self.name}-{release}", release, command)

    def stop_instance(self, instance: Program) -> None:
        instance.process.terminate()
        self.cluster.wait_for_exit(instance, None)

    def wait_for_status_code(self, release: str, code: int, text: str = "") -> None:
        def has_response() -> bool:
            actual_code, body = send_request(self.ports[release], "GET", "/readyz")
            return actual_code == code and text in body

        self.cluster.wait_until(f"/readyz of {self.name}-{release} has status_code={code} and text={text!r}", has_response)

    def wait_for_receipts(self) -> None:
        count = len(self.payer.receipts) + 3 * THREAD_COUNT
        self.cluster.wait_until(f"{self.name} has receipt_count={count}", lambda: len(self.payer.receipts) >= count)

    def is_every_payer_waiting(self) -> bool:
        return len(self.payer.accepting_ports.copy().keys() - self.payer.receipts.copy().keys()) == THREAD_COUNT

    def count_migrated_payments(self, start_height: int) -> int:
        """Those that the previous release saved, and that became final above start_height."""
        keys = [key for key, port in self.payer.accepting_ports.copy().items() if port == self.ports[self.previous_release]]
        self.cluster.wait_until(f"{self.name} has paid its pending keys", lambda: all(key in self.payer.receipts for key in keys))
        return sum(self.payer.receipts[key]["height"] > start_height for key in keys)


def start_database(cluster: Cluster) -> str:
    """Returns the journal URL."""
    port = cluster.base_port + DATABASE_PORT_OFFSET
    with open("database.log", "w") as log:
        database = subprocess.Popen([REPOSITORY_ROOT / "scripts/run-postgres", "database", str(port)], stdout=log, stderr=log)
    cluster.cleanups.callback(database.wait)
    cluster.cleanups.callback(database.send_signal, signal.SIGQUIT)
    command = ["pg_isready", "--quiet", "-h", "127.0.0.1", "-p", str(port)]
    cluster.wait_until("PostgreSQL accepts connections", lambda: subprocess.run(command).returncode == 0)
    return f"jdbc:postgresql://127.0.0.1:{port}/postgres?user=nauset"
