"""Four validators, HTTP gateways and PostgreSQL servers as local processes in a temporary directory."""

import contextlib
import http.client
import json
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

REPOSITORY_ROOT = Path(os.environ.get("NAUSET_SOURCE_DIR") or Path(__file__).parents[2]).resolve()
NAUSET = REPOSITORY_ROOT / "nauset"
TIMEOUT_SECONDS = 180
VALIDATOR_PORT_COUNT = 12


def run_nauset(*arguments: object) -> str:
    return subprocess.run([NAUSET, *map(str, arguments)], check=True, stdout=subprocess.PIPE, text=True).stdout


def wait_until(description: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timeout_seconds={TIMEOUT_SECONDS} while waiting until {description}")
        time.sleep(0.05)


class Server:
    """A restartable process that listens on one loopback port."""

    def __init__(self, port: int, command: list[object], log_file: Path, kill_signal: int):
        self.port = port
        self.command = list(map(str, command))
        self.log_file = log_file
        self.kill_signal = kill_signal
        self.start_process()

    def start_process(self) -> None:
        with self.log_file.open("a") as log:
            self.process = subprocess.Popen(self.command, stdout=log, stderr=log)

    def kill_process(self) -> None:
        self.process.send_signal(self.kill_signal)
        self.process.wait()


def send_request(
    gateway: Server,
    method: str,
    path: str,
    body: bytes | None = None,
    headers: dict[str, str] | None = None,
    timeout_seconds: float = 1,
) -> tuple[int, str]:
    """Returns the status code, or 0 without a response, and the body."""
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", gateway.port, timeout=timeout_seconds)) as connection:
        try:
            connection.request(method, path, body, headers or {})
            response = connection.getresponse()
            return response.status, response.read().decode()
        except (OSError, http.client.HTTPException):
            return 0, ""


def is_ready(gateway: Server) -> bool:
    return send_request(gateway, "GET", "/readyz")[0] == 200


def list_client_options(database: Server) -> list[str]:
    return ["-h", "127.0.0.1", "-p", str(database.port), "-U", "nauset"]


def try_sql(database: Server, sql: str) -> bool:
    command = ["psql", "-X", *list_client_options(database), "-c", sql, "postgres"]
    return subprocess.run(command, capture_output=True).returncode == 0


def wait_for_database(database: Server) -> None:
    wait_until("PostgreSQL accepts connections", lambda: try_sql(database, "SELECT 1"))


def format_journal_url(ports: list[int]) -> str:
    return "jdbc:postgresql://" + ",".join(f"127.0.0.1:{port}" for port in ports) + "/postgres?user=nauset"


class Deployment(contextlib.ExitStack):
    """Leaving the context ends every process, and after a failure prints the ends of the servers' logs."""

    def __init__(self, base_port: int):
        super().__init__()
        self.directory = Path(self.enter_context(tempfile.TemporaryDirectory(prefix="nauset-gateway-")))
        self.cluster_directory = self.directory / "cluster"
        self.state_directory = self.directory / "state"
        self.base_port = base_port
        self.next_port = base_port + VALIDATOR_PORT_COUNT
        self.push(self.print_logs)

    def start_cluster(self) -> None:
        directory = self.cluster_directory
        run_nauset("cluster", "init", "--dir", directory, "--validators", 4, "--gateways", 5, "--base-port", self.base_port)
        self.callback(run_nauset, "cluster", "stop", "--dir", directory)
        run_nauset("cluster", "start", "--dir", directory)
        statuses = map(json.loads, run_nauset("cluster", "status", "--dir", directory).splitlines())
        self.validator_process_ids = {status["validator"]: status["pid"] for status in statuses}

    def are_validators_ready(self) -> bool:
        return subprocess.run([NAUSET, "cluster", "status", "--dir", self.cluster_directory], capture_output=True).returncode == 0

    @contextlib.contextmanager
    def freeze_validators(self, indexes: list[int]) -> Iterator[None]:
        process_ids = [self.validator_process_ids[index] for index in indexes]
        try:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGSTOP)
            yield
        finally:
            ended_ids = []
            for process_id in process_ids:
                try:
                    os.kill(process_id, signal.SIGCONT)
                except ProcessLookupError:
                    ended_ids.append(process_id)
            if ended_ids:
                raise RuntimeError(f"the validators with process_ids={ended_ids} have ended while they were frozen")

    def allocate_port(self) -> int:
        self.next_port += 1
        return self.next_port - 1

    def start_database(self, port: int, *source_port: int) -> Server:
        command = [REPOSITORY_ROOT / "scripts/run-postgres", self.get_database_directory(port), port, *source_port]
        # SIGQUIT is PostgreSQL's immediate shutdown, after which it recovers as from a crash.
        database = self.start_server(port, command, signal.SIGQUIT)
        wait_for_database(database)
        return database

    def get_database_directory(self, port: int) -> Path:
        return self.directory / f"postgres-{port}"

    def start_gateway(self, *options: str, gateway_index: int = 0) -> Server:
        port = self.allocate_port()
        config_file = self.cluster_directory / f"gateways/{gateway_index}.toml"
        command: list[object] = [NAUSET, "gateway", "serve", "--config", config_file]
        command += ["--state-dir", self.state_directory, "--listen", f"127.0.0.1:{port}", *options]
        return self.start_server(port, command, signal.SIGKILL)

    def start_server(self, port: int, command: list[object], kill_signal: int) -> Server:
        server = Server(port, command, self.directory / f"{port}.log", kill_signal)
        self.callback(server.kill_process)
        return server

    def read_entries(self) -> Iterator[dict]:
        return map(json.loads, run_nauset("export", "--config", self.cluster_directory / "reader.toml").splitlines())

    def print_logs(self, exception_type: object, exception: object, traceback: object) -> None:
        if exception:
            for log_file in [*sorted(self.directory.glob("*.log")), *sorted(self.cluster_directory.glob("validators/*/*.log"))]:
                print(f"--- {log_file.relative_to(self.directory)}\n{log_file.read_text()[-3000:]}")
