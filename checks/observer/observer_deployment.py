"""Four validators and their observers as local processes, with gateways that pay at a fixed rate."""

import contextlib
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "gateway"))

from deployment import NAUSET, Deployment, Server, is_ready, run_nauset, send_request, wait_until

__all__ = ["NAUSET", "Server", "is_ready", "run_nauset", "send_request", "wait_until"]

VALIDATOR_COUNT = 4
PAYLOAD_BYTES = 300
BATCHES_PER_SECOND = 50
JAVA_OPTIONS = "-Xms256m -Xmx1g -XX:ActiveProcessorCount=2"


def check_condition(is_met: object, description: str) -> None:
    if not is_met:
        raise AssertionError(f"expected that {description}")


def expect_failure(expected_text: str, *arguments: object) -> None:
    result = subprocess.run([NAUSET, *map(str, arguments)], capture_output=True, text=True, timeout=120)
    check_condition(
        result.returncode != 0 and expected_text in result.stderr,
        f"{arguments} fails with {expected_text!r}; exit_code={result.returncode}, stderr={result.stderr!r}",
    )


def read_metrics(node: Server) -> dict[str, float]:
    """By name with labels, without the prefix. Empty if the node does not answer."""
    lines = send_request(node, "GET", "/metrics", timeout_seconds=5)[1].splitlines()
    samples = (line.removeprefix("nauset_").rsplit(" ", 1) for line in lines if line.startswith("nauset_"))
    return {name: float(value) for name, value in samples}


def read_metric(node: Server, name: str) -> float:
    """Returns -1 if the node does not report it."""
    return read_metrics(node).get(name, -1)


def append_settings(config_file: Path, *lines: str) -> None:
    with config_file.open("a") as file:
        file.writelines(line + "\n" for line in lines)


class ObserverDeployment(Deployment):
    """A node's Server has its metrics port."""

    def __init__(self, base_port: int, observer_count: int, saves_cpu: bool = False):
        """saves_cpu slows the rounds, and disables the optimizing compiler."""
        super().__init__(base_port)
        os.environ["NAUSET_JAVA_OPTS"] = JAVA_OPTIONS + (" -XX:TieredStopAtLevel=1" if saves_cpu else "")
        # Otherwise each node would train a start-up cache in the background.
        os.environ.setdefault("NAUSET_AOT_CACHE_DIR", "")
        self.reader_config = self.cluster_directory / "reader.toml"
        self.submitted_count = 0
        self.epoch = 0
        options = ["--validators", VALIDATOR_COUNT, "--gateways", VALIDATOR_COUNT, "--observers", observer_count]
        run_nauset("cluster", "init", "--dir", self.cluster_directory, *options, "--base-port", base_port)
        for index in range(VALIDATOR_COUNT):
            append_settings(self.cluster_directory / f"gateways/{index}.toml", "max_envelope_instructions = 200")
            if saves_cpu:
                append_settings(self.cluster_directory / f"validators/{index}/validator.toml", "round_interval_millis = 150")

    def get_observer_file(self, index: int, name: str = "observer.toml") -> Path:
        return self.cluster_directory / f"observers/{index}/{name}"

    def get_member_config(self, index: int) -> Path:
        return self.cluster_directory / f"members/{index}/member.toml"

    def start_validators(self) -> list[Server]:
        config_files = [self.cluster_directory / f"validators/{index}/validator.toml" for index in range(VALIDATOR_COUNT)]
        self.validators = [self.start_node(index, "validator", file) for index, file in enumerate(config_files)]
        wait_until("the validators are ready", lambda: all(map(is_ready, self.validators)))
        return self.validators

    def start_observer(self, index: int) -> Server:
        return self.start_node(VALIDATOR_COUNT + index, "observer", self.get_observer_file(index))

    def start_node(self, node_index: int, command_name: str, config_file: Path) -> Server:
        command: list[object] = [NAUSET, command_name, "run", "--config", config_file]
        return self.start_server(self.base_port + 3 * node_index + 2, command, signal.SIGKILL)

    def change_committee(self, *options: object, approving_indexes: tuple[int, ...] = (1, 2, 3)) -> None:
        proposer_config = self.get_member_config(approving_indexes[0])
        self.epoch += 1
        proposal_file = self.directory / f"proposal-{self.epoch}.json"
        run_nauset("reconfigure", "propose", "--config", proposer_config, "--output", proposal_file, *options)
        configs = map(self.get_member_config, approving_indexes)
        approvals = [self.start_client("reconfigure", "approve", "--config", config, proposal_file) for config in configs]
        check_condition(not any(approval.wait() for approval in approvals), "the members approve")
        proposer = self.validators[approving_indexes[0]]
        wait_until(f"epoch={self.epoch} starts", lambda: read_metric(proposer, "epoch") == self.epoch)

    @contextlib.contextmanager
    def apply_load(self, rate_per_second: int, gateway_indexes: list[int]) -> Iterator[None]:
        """Leaving the context waits until every payment is final."""
        is_finished = threading.Event()
        batch_size = max(1, rate_per_second // BATCHES_PER_SECOND // len(gateway_indexes))
        submitted_counts = dict.fromkeys(gateway_indexes, 0)

        def feed_gateway(gateway_index: int, process: subprocess.Popen[bytes]) -> None:
            assert process.stdin
            batch = (b"payment ".ljust(PAYLOAD_BYTES, b"x") + b"\n") * batch_size
            due_seconds = time.monotonic()
            with contextlib.suppress(BrokenPipeError), process.stdin:
                while not is_finished.wait(due_seconds - time.monotonic()):
                    process.stdin.write(batch)
                    process.stdin.flush()
                    submitted_counts[gateway_index] += batch_size
                    # A gateway that has been blocked does not make up for more than a second.
                    due_seconds = max(due_seconds + 1 / BATCHES_PER_SECOND, time.monotonic() - 1)

        processes = {index: self.start_submitter(index) for index in gateway_indexes}
        threads = [threading.Thread(target=feed_gateway, args=item, daemon=True) for item in processes.items()]
        for thread in threads:
            thread.start()
        try:
            yield
        finally:
            is_finished.set()
        exit_codes = [process.wait(timeout=120) for process in processes.values()]
        check_condition(not any(exit_codes), f"every payment becomes final; exit_codes={exit_codes}")
        for thread in threads:
            thread.join()
        self.submitted_count += sum(submitted_counts.values())

    def start_submitter(self, gateway_index: int) -> subprocess.Popen[bytes]:
        config_file = self.cluster_directory / f"gateways/{gateway_index}.toml"
        return self.start_client("submit", "--config", config_file, "--timeout-seconds", 120)

    def start_client(self, *arguments: object) -> subprocess.Popen[bytes]:
        process = subprocess.Popen([NAUSET, *map(str, arguments)], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
        self.callback(process.wait)
        self.callback(process.kill)
        return process

    def check_same_entries(self, observer_index: int, first_position: int, count: int) -> None:
        options = ["--from", first_position, "--count", count]
        observed = run_nauset("tail", "--config", self.get_observer_file(observer_index, "reader.toml"), *options)
        expected = run_nauset("tail", "--config", self.reader_config, *options)
        check_condition(observed == expected and observed.count("\n") == count, "the observer serves the validators' entries")
