"""The files and processes of a run, in the working directory. Every link between two of them passes a proxy."""

import base64
import json
import os
import random
import secrets
import shutil
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from event_record import PUBLIC_MARKER, SEALED_MARKER, Event, Recorder, list_fingerprints
from link_proxy import LinkProxy
from lying_scenario import write_scenario, write_secrets
from service_process import Service

sys.path.append(str(Path(__file__).resolve().parents[1] / "upgrade"))
from releases import CURRENT, PREVIOUS, REPOSITORY_ROOT, get_launcher  # noqa: E402

PORT_COUNT = 200
TIMEOUT_SECONDS = 180
# These members have gateways, keyrings and inbox readers, and are never removed.
PARTIES = [0, 1, 2]
JOURNAL_MEMBERS = {"sqlite": 0, "postgresql": 1}
RETENTION_BYTES = 4 << 20
# With these, the small load reaches the code for a large one: forwarding, merging, and reads from the log.
LOWERED_THRESHOLDS: list[tuple[str, object]] = [
    ("uplink_bytes_per_second", 200_000),
    ("high_load_threshold_per_second", 50),
    ("block_cache_bytes", 1 << 20),
    ("unit_cache_bytes", 1 << 20),
]


def count_tolerated_faults(validator_count: int) -> int:
    return (validator_count - 1) // 3


def append_settings(config_file: str, settings: dict[str, object]) -> None:
    with open(config_file, "a") as output:
        output.writelines(f"{name} = {json.dumps(value)}\n" for name, value in settings.items())


def remove_settings(config_file: str, *names: str) -> None:
    lines = Path(config_file).read_text().splitlines(keepends=True)
    Path(config_file).write_text("".join(line for line in lines if line.partition(" = ")[0] not in names))


def get_epoch_file(client_name: str) -> Path:
    return Path(f"epochs/{client_name}.json")


class Consortium:
    def __init__(self, cleanups: ExitStack, recorder: Recorder, seed: int, base_port: int, has_upgrade: bool):
        self.recorder = recorder
        self.generator = random.Random(f"consortium {seed}")
        self.base_port = base_port
        self.initial_release = PREVIOUS if has_upgrade else CURRENT
        self.initial_count = self.generator.choice([4, 7])
        indexes = range(self.initial_count)
        fault_count = count_tolerated_faults(self.initial_count)
        self.liars = sorted(self.generator.sample(indexes, self.generator.choice([0, 0, 1, 1, fault_count])))
        # With f + 1 archives of honest validators, no entry may ever be reported as pruned.
        self.archivers = sorted(self.generator.sample([index for index in indexes if index not in self.liars], fault_count + 1))
        self.committee = list(indexes)
        # Every spelling by which a payment may address the party.
        self.party_names = {member: [f"index:{member}", f"member-{member}"] for member in PARTIES}
        # At the default, seven validators and their readers saturate four cores.
        self.pacing_settings: dict[str, object] = {"round_interval_millis": 120} if self.initial_count > 4 else {}
        self.next_port = base_port + 3 * (self.initial_count + 1)
        self.token = secrets.token_hex(16)
        self.proxy = LinkProxy(cleanups)
        self.releases: dict[str, str] = {}
        self.services: dict[str, Service] = {}
        self.can_seal = threading.Event()
        self.is_aborted = threading.Event()
        # Held during a resharing or a promotion, so that both sites of member 0 have the same shares.
        self.share_lock = threading.Lock()
        cleanups.callback(self.stop_services)

    def list_validators(self) -> list[Service]:
        return [self.get_validator(index) for index in self.committee]

    def list_honest_indexes(self) -> list[int]:
        return [index for index in self.committee if index not in self.liars]

    def get_validator(self, index: int) -> Service:
        return self.services[f"validator-{index}"]

    def list_services(self, prefix: str) -> list[Service]:
        return [service for name, service in list(self.services.items()) if name.startswith(prefix)]

    def stop_services(self) -> None:
        for service in reversed(self.services.values()):
            service.stop_process()

    def try_command(self, command: str, release: str = CURRENT) -> subprocess.CompletedProcess[str]:
        arguments = [str(get_launcher(release)), *command.split()]
        result = subprocess.run(arguments, input="", capture_output=True, text=True, timeout=2 * TIMEOUT_SECONDS)
        self.recorder.add_event("command", command=command, exit_code=result.returncode, error=result.stderr[-1000:])
        return result

    def run_command(self, command: str, release: str = CURRENT) -> str:
        result = self.try_command(command, release)
        if result.returncode:
            raise RuntimeError(f"nauset {command}: exit_code={result.returncode}: {result.stderr[-1000:]}")
        return result.stdout

    def repeat_command(self, command: str) -> str:
        results = []

        def has_succeeded() -> bool:
            results.append(self.try_command(command))
            return results[-1].returncode == 0

        self.wait_until(f"nauset {command} succeeds", has_succeeded)
        return results[-1].stdout

    def wait_until(self, description: str, condition: Callable[[], object], timeout_seconds: float = TIMEOUT_SECONDS) -> None:
        deadline = time.monotonic() + timeout_seconds
        while not condition():
            if time.monotonic() > deadline or self.is_aborted.wait(0.2):
                raise TimeoutError(f"timeout_seconds={timeout_seconds} or an abort while waiting until {description}")

    def allocate_port(self) -> int:
        self.next_port += 1
        assert self.next_port <= self.base_port + PORT_COUNT
        return self.next_port - 1

    def add_route(self, source: str, destination: str, target_port: int) -> str:
        port = self.allocate_port()
        self.proxy.add_route(source, destination, port, target_port)
        return f"127.0.0.1:{port}"

    def route_to_validators(self, source: str, setting: str) -> dict[str, object]:
        """Includes the one validator that a reconfiguration may add."""
        port_offset = ["peer_addresses", "validator_addresses"].index(setting)
        return {
            f"{setting}.{index}": self.add_route(source, f"validator-{index}", self.base_port + 3 * index + port_offset)
            for index in range(self.initial_count + 1)
            if source != f"validator-{index}"
        }

    def add_service(self, name: str, port: int, command: str, release: str = CURRENT) -> Service:
        self.releases[name] = release
        self.services[name] = Service(self.recorder, name, port, lambda: [get_launcher(self.releases[name]), *command.split()])
        return self.services[name]

    def start_validators(self, duration_seconds: int) -> None:
        Path("logs").mkdir()
        Path("epochs").mkdir()
        options = f"--validators {self.initial_count} --gateways {len(PARTIES)} --base-port {self.base_port}"
        self.run_command(f"cluster init --dir . {options}", self.initial_release)
        write_scenario(self.generator, self.initial_count, self.liars, duration_seconds)
        write_secrets(self.initial_count)
        for index in self.committee:
            config_file = f"validators/{index}/validator.toml"
            if self.generator.random() < 0.8:
                append_settings(config_file, {"retention_bytes": RETENTION_BYTES})
            if self.initial_release == CURRENT:
                append_settings(config_file, dict(self.generator.sample(LOWERED_THRESHOLDS, self.generator.randrange(3))))
            if index in self.archivers:
                append_settings(config_file, {"archive_directory": "archive"})
                Path(f"validators/{index}/archive").mkdir()
                self.run_command(f"validator init-archive --new-volume --config {config_file}", self.initial_release)
            self.add_validator(index, self.initial_release, index in self.liars or self.generator.random() < 0.5).start_process()
        for validator in self.list_validators():
            self.wait_until(f"{validator.name} is ready", validator.is_ready)

    def add_validator(self, index: int, release: str, uses_lab: bool) -> Service:
        name, config_file = f"validator-{index}", f"validators/{index}/validator.toml"
        append_settings(config_file, self.route_to_validators(name, "peer_addresses") | self.pacing_settings)
        service = self.add_service(name, self.base_port + 3 * index + 2, f"validator run --config {config_file}", release)
        if uses_lab:
            create_command = service.create_command
            service.create_command = lambda: (
                create_lab_command(config_file) if self.releases[name] == CURRENT else create_command()
            )
        return service

    def start_scenario_clock(self) -> None:
        for validator in self.list_validators():
            assert validator.process and validator.process.stdin
            validator.startup_input = f"{round(time.time() * 1000)}\n".encode()
            validator.process.stdin.write(validator.startup_input)

    def restart_service(self, service: Service) -> None:
        if service.name == "database":
            self.start_database()
        else:
            service.start_process()

    def write_gateway_config(self, name: str, member: int) -> str:
        config_file = f"gateways/{name}.toml"
        Path(config_file).write_text(Path(f"gateways/{member}.toml").read_text())
        append_settings(config_file, self.route_to_validators(name, "validator_addresses"))
        append_settings(config_file, {"epoch_file": str(get_epoch_file(name).absolute())})
        return config_file

    def revert_epoch_file(self, name: str, generator: random.Random) -> None:
        """Gives a stopped client the epoch file of an earlier epoch, or none."""
        source = generator.choice([None, *sorted(Path("epochs").glob("earlier-*.json"))])
        self.recorder.add_event("epoch_file_loss", name=name, source=source and source.name)
        get_epoch_file(name).unlink(missing_ok=True)
        if source:
            shutil.copy(source, get_epoch_file(name))

    def write_token(self, name: str) -> str:
        Path(f"state/{name}").mkdir(mode=0o700, parents=True)
        Path(f"state/{name}/token").touch(mode=0o600)
        Path(f"state/{name}/token").write_text(self.token + "\n")
        return f"state/{name}"

    def start_gateways(self) -> None:
        port = self.allocate_port()
        command = [REPOSITORY_ROOT / "scripts/run-postgres", "database", port]
        self.services["database"] = Service(self.recorder, "database", port, lambda: command)
        # PostgreSQL's immediate shutdown, after which it recovers as from a crash.
        self.services["database"].kill_signal = signal.SIGQUIT
        self.start_database()
        for name in ["gateway-sqlite", "gateway-postgresql-a", "gateway-postgresql-b"]:
            journal = name.split("-")[1]
            config_file = self.write_gateway_config(name, JOURNAL_MEMBERS[journal])
            if self.generator.random() < 0.3:
                append_settings(config_file, {"max_in_flight_instructions": 200})
            listen_port = self.allocate_port()
            options = f"--config {config_file} --state-dir {self.write_token(name)} --listen 127.0.0.1:{listen_port}"
            if journal == "postgresql":
                options += f" --journal-url jdbc:postgresql://{self.add_route(name, 'database', port)}/postgres?user=nauset"
            self.add_service(name, listen_port, f"gateway serve {options}", self.initial_release).start_process()

    def start_database(self) -> None:
        self.services["database"].start_process()
        command = ["pg_isready", "--quiet", "-h", "127.0.0.1", "-p", str(self.services["database"].port)]
        self.wait_until("PostgreSQL accepts connections", lambda: subprocess.run(command).returncode == 0)

    def enrol_reader(self, name: str, member: int) -> None:
        self.run_command(f"client init --dir {name} --role reader --genesis genesis.json --member member-{member}")
        self.run_command(f"member enrol --config members/{member}/member.toml {name}/identity.json")

    def start_readers(self) -> None:
        """Member 0 reads only from its observer, which is also its standby."""
        client_port, metrics_port = self.allocate_port(), self.allocate_port()
        with ThreadPoolExecutor() as executor:
            list(executor.map(self.enrol_reader, ["observer", *(f"reader-{member}" for member in PARTIES)], [0, *PARTIES]))
        shutil.copy("observer/reader.toml", "observer/observer.toml")
        addresses = {"client_listen_address": f"127.0.0.1:{client_port}", "metrics_listen_address": f"127.0.0.1:{metrics_port}"}
        append_settings("observer/observer.toml", self.route_to_validators("observer", "validator_addresses") | addresses)
        append_settings("observer/observer.toml", {"validator_config_file": "validator.toml"})
        standby_settings = {"genesis_file": "../genesis.json", "validator_index": 0} | self.pacing_settings | addresses
        append_settings(
            "observer/validator.toml", standby_settings | {"peer_listen_address": f"127.0.0.1:{self.allocate_port()}"}
        )
        shutil.copytree("validators/0/keys", "observer/keys")
        self.add_service("observer", metrics_port, "observer run --config observer/observer.toml").start_process()
        for member in PARTIES:
            name, port = f"reader-{member}", self.allocate_port()
            config_file = f"{name}/reader.toml"
            if member == 0:
                public_key = json.loads(Path("observer/identity.json").read_text())["client"]["public_key"]
                address = self.add_route(name, "observer", client_port)
                append_settings(config_file, {"observer_address": address, "observer_public_key": public_key})
            else:
                append_settings(config_file, self.route_to_validators(name, "validator_addresses"))
            append_settings(config_file, {"epoch_file": str(get_epoch_file(name).absolute())})
            Path(name, "keyring").mkdir(mode=0o700)
            options = f"--config {config_file} --keyring {name}/keyring --state-dir {self.write_token(name)}"
            self.add_service(name, port, f"reader serve {options} --listen 127.0.0.1:{port}").start_process()

    def record_stored_order(self, directory: str) -> None:
        """Records what an honest validator or the observer has stored, up to any gap, and the forkers that it knows."""
        sources = [str(path) for path in (Path(directory, "data"), Path(directory, "archive")) if path.exists()]
        result = self.try_command(f"export --genesis genesis.json {' '.join(sources)}")
        entries: list[Event] = list(map(json.loads, result.stdout.splitlines()))
        self.recorder.add_event("stored_order", source=directory, entries=list_fingerprints(entries), exit_code=result.returncode)
        if "observer" not in directory:
            lines = self.try_command(f"forks list --genesis genesis.json --data-dir {directory}/data").stdout.splitlines()
            self.recorder.add_event("forkers", source=directory, indexes=[json.loads(line)["validator"] for line in lines])

    def scan_for_plaintext(self, directory: str) -> None:
        """The files with public payloads show that the search works."""

        def list_files(marker: str) -> list[str]:
            prefix = marker.encode()[:15]
            patterns = ["-e", prefix.decode(), "-e", prefix.hex(), "-e", base64.b64encode(prefix).decode()]
            return subprocess.run(["grep", "-rlsF", *patterns, directory], capture_output=True, text=True).stdout.splitlines()

        self.recorder.add_event("plaintext_scan", sealed_files=list_files(SEALED_MARKER), public_files=list_files(PUBLIC_MARKER))

    def record_health(self) -> None:
        for service in self.services.values():
            if service.name != "database":
                self.recorder.add_step("health", name=service.name, answer=service.read_page("/readyz"))

    def wait_for_epoch(self, epoch: int, timeout_seconds: float = TIMEOUT_SECONDS) -> None:
        def has_entered_epoch(validator: Service) -> bool:
            return (validator.read_metric("nauset_epoch") or 0) >= epoch

        for validator in map(self.get_validator, self.list_honest_indexes()):
            self.wait_until(f"{validator.name} is in epoch={epoch}", partial(has_entered_epoch, validator), timeout_seconds)


def create_lab_command(config_file: str) -> list[object]:
    """The process that nauset-lab host starts for a validator with internal faults."""
    script = (
        'source "$REPOSITORY_ROOT/scripts/lib/build.sh"; find_jdk; JVM_OPTIONS=("@$JVM_OPTIONS_DIRECTORY/validator.options"); '
    )
    script += 'exec_java "$REPOSITORY_ROOT/modules/nauset-lab/target/lib" "$0" "$JVM_OPTIONS_DIRECTORY" "$@"'
    arguments = ["org.nauset.lab.fault.LabValidatorMain", config_file, "scenario.json", os.curdir]
    return ["env", f"REPOSITORY_ROOT={REPOSITORY_ROOT}", "bash", "-c", script, *arguments]
