"""A cluster of processes in the working directory, whose clients keep paying during every wait."""

import base64
import json
import shutil
import signal
import sys
import time
from collections.abc import Callable, Iterable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from http_payer import HttpPayer, send_request
from releases import ACTIVATION, CURRENT, TIMEOUT_SECONDS, Program, check_contains, check_equal, run_nauset

# While one of four validators is down, ordering needs each of the others.
VALIDATOR_COUNT = 4
# Above the ports of these validators and of an added one.
DATABASE_PORT_OFFSET = 3 * (VALIDATOR_COUNT + 1)
# One per validator for `submit`, three for HTTP gateways, and the last for an overlooked client.
GATEWAY_COUNT = VALIDATOR_COUNT + 4
POLL_SECONDS = 0.05
LINES_PER_POLL = 5
# At least 3 s of load, after which a stopped validator must download blocks.
LINES_PER_STEP = 300
# These fit into a pipe, so that a write to a stalled gateway never blocks.
MAX_PENDING_LINES = 1000


class Cluster:
    def __init__(self, cleanups: ExitStack, base_port: int):
        self.cleanups = cleanups
        self.base_port = base_port
        self.epoch = 0
        self.validators: dict[int, Program] = {}
        self.gateways: dict[int, Program] = {}
        self.readers: dict[str, Program] = {}
        self.payers: list[HttpPayer] = []
        # By payload, those of the clients that have finished.
        self.receipts: dict[str, dict[str, Any]] = {}

    def start_validator(self, index: int, release: str, directory_suffix: str = "") -> None:
        command = f"validator run --config validators/{index}{directory_suffix}/validator.toml"
        self.validators[index] = Program(self.cleanups, f"validator-{index}-{release}", release, command)

    def stop_validator(self, index: int) -> None:
        validator = self.validators.pop(index)
        validator.process.terminate()
        self.wait_for_exit(validator, 128 + signal.SIGTERM)

    def kill_validators(self, indexes: Iterable[int]) -> None:
        validators = [self.validators.pop(index) for index in indexes]
        for validator in validators:
            validator.process.kill()
        for validator in validators:
            self.wait_for_exit(validator, None)

    def restart_validator(self, index: int, release: str, *deleted_directories: str) -> None:
        print(f"restarting validator_index={index} release={release} deleted_directories={deleted_directories}", flush=True)
        self.stop_validator(index)
        for directory in deleted_directories:
            shutil.rmtree(f"validators/{index}/{directory}")
        self.wait_for_receipts()
        self.start_validator(index, release)
        self.wait_until_ready(index)

    def start_gateway(self, index: int, release: str) -> None:
        command = f"submit --config gateways/{index}.toml --timeout-seconds {TIMEOUT_SECONDS}"
        self.gateways[index] = Program(self.cleanups, f"gateway-{index}-{release}-epoch-{self.epoch}", release, command)

    def finish_gateway(self, index: int) -> None:
        gateway = self.gateways.pop(index)
        gateway.input.close()
        self.wait_for_exit(gateway, 0)
        check_equal(f"{gateway.name} receipt_count", gateway.count_lines(), gateway.input_line_count)
        self.receipts |= {f"{gateway.name} {index}": receipt for index, receipt in enumerate(gateway.read_records())}

    def start_reader(self, release: str) -> None:
        self.readers[release] = Program(self.cleanups, f"reader-{release}", release, "tail --config reader.toml --from 0")

    def start_clients(self, previous_release: str) -> None:
        # Each release's gateways start at an early and at a late validator of the upgrade.
        for index, release in enumerate([previous_release, CURRENT, previous_release, CURRENT]):
            self.start_gateway(index, release)
        self.start_reader(previous_release)
        self.start_reader(CURRENT)
        self.wait_for_receipts()

    def run_command(self, command: str, expected_error: str = "", release: str = CURRENT) -> str:
        """Returns all that it prints. With expected_error, it must fail and print that text."""
        print(f"release={release}: nauset {command}", flush=True)
        for file in Path().glob("command.*"):
            file.unlink()
        program = Program(self.cleanups, "command", release, command)
        if command.startswith("submit"):
            program.write_lines(1)
        program.input.close()
        self.wait_for_exit(program, 1 if expected_error else 0)
        text = program.output_file.read_text() + program.log_file.read_text()
        check_contains("output", text, expected_error)
        return text

    def approve_change(self, options: str, release: str = CURRENT) -> str:
        """A quorum of members approves. Returns what the last approval prints."""
        self.propose_change(options, release)
        quorum_size = len(self.validators) - (len(self.validators) - 1) // 3
        return [self.approve_proposal(index, release) for index in range(quorum_size)][-1]

    def propose_change(self, options: str, release: str = CURRENT) -> None:
        self.epoch += 1
        command = f"reconfigure propose --config members/0/member.toml --output proposal-{self.epoch} {options}"
        self.run_command(command, release=release)

    def approve_proposal(self, index: int, release: str = CURRENT) -> str:
        command = f"reconfigure approve --config members/{index}/member.toml proposal-{self.epoch}"
        return self.run_command(command, release=release)

    def check_activation_is_refused(self, outdated_index: int) -> None:
        command = f"reconfigure propose --config members/0/member.toml --output unused {ACTIVATION}"
        self.run_command(command, f"validators of [member-{outdated_index}] lack")

    def wait_for_epoch(self) -> None:
        for index in self.validators:
            self.wait_for_line(index, "/metrics", f"nauset_epoch {self.epoch}.0")

    def wait_until_ready(self, index: int) -> None:
        self.wait_for_line(index, "/readyz", "ready")
        self.wait_for_line(index, "/metrics", "nauset_missing_block_height 0.0")

    def wait_for_line(self, index: int, path: str, line: str) -> None:
        self.wait_until(
            f"{path} of validator_index={index} has {line}",
            lambda: line in send_request(self.base_port + 3 * index + 2, "GET", path)[1].splitlines(),
        )

    def wait_for_receipts(self) -> None:
        """Every plain gateway gets new receipts, and every reader reaches them."""
        for gateway, line_count in [(gateway, gateway.input_line_count) for gateway in self.gateways.values()]:
            self.wait_for_output([gateway], line_count + LINES_PER_STEP)
            self.wait_for_output(self.readers.values(), gateway.read_records()[-1]["position"] + 1)

    def wait_for_output(self, programs: Iterable[Program], line_count: int) -> None:
        self.wait_until(
            f"{[program.name for program in programs]} have printed line_count={line_count}",
            lambda: all(program.count_lines() >= line_count for program in programs),
        )

    def wait_for_exit(self, program: Program, expected_code: int | None) -> None:
        self.wait_until(f"{program.name} exits", lambda: program.process.poll() is not None)
        if expected_code not in (None, program.process.returncode):
            log_end = program.log_file.read_text()[-2000:]
            sys.exit(f"{program.name} exit_code={program.process.returncode}; expected {expected_code}\n{log_end}")

    def wait_until(self, description: str, condition: Callable[[], object]) -> None:
        deadline_seconds = time.monotonic() + TIMEOUT_SECONDS
        while not condition():
            if time.monotonic() > deadline_seconds:
                sys.exit(f"timeout_seconds={TIMEOUT_SECONDS} while waiting until {description}")
            for program in [*self.validators.values(), *self.gateways.values(), *self.readers.values()]:
                check_equal(f"{program.name} exit_code", program.process.poll(), None)
            for payer in self.payers:
                payer.has_finished()
            for gateway in self.gateways.values():
                if gateway.input_line_count - gateway.count_lines() < MAX_PENDING_LINES:
                    gateway.write_lines(LINES_PER_POLL)
            time.sleep(POLL_SECONDS)

    def finish_clients(self) -> None:
        for payer in self.payers:
            payer.is_finishing = True
        for index in list(self.gateways):
            self.finish_gateway(index)
        for payer in self.payers:
            self.wait_until(f"{payer.name} has repeated every key", payer.has_finished)
            self.receipts |= payer.receipts

    def check_order(self) -> list[dict[str, Any]]:
        """Returns the order, whose instructions must be exactly those with a receipt, each once and at its receipt's position."""
        expected = sorted((receipt["position"], payload) for payload, receipt in self.receipts.items())
        entry_count = len(run_nauset(CURRENT, "export --config reader.toml").splitlines())
        self.wait_for_output([self.readers[CURRENT]], entry_count)
        entries = self.readers[CURRENT].read_records()
        instructions = [entry for entry in entries if entry["kind"] == "instruction"]
        actual = [(entry["position"], base64.b64decode(entry["payload_base64"]).decode()) for entry in instructions]
        check_equal("instructions that lack a receipt or an entry", set(actual) ^ set(expected), set())
        check_equal("instructions", actual, expected)
        self.verify_receipts(CURRENT, list(self.receipts.values()))
        print(f"instruction_count={len(actual)}", flush=True)
        return entries

    def verify_receipts(self, release: str, receipts: list[dict[str, Any]]) -> None:
        text = "".join(json.dumps(receipt) + "\n" for receipt in receipts)
        result = json.loads(run_nauset(release, "receipt verify --genesis genesis.json -", text))
        check_equal(f"{release} verified_count", result["verified_count"], len(receipts))

    def check_validators(self, releases: list[str]) -> None:
        """Every validator runs the current release and agrees with the others."""
        version = run_nauset(CURRENT, "--version").split()[1]
        for release in releases:
            run_nauset(release, "audit compare --config reader.toml")
            for status in map(json.loads, run_nauset(release, "status --config reader.toml").splitlines()):
                check_equal("muted_validators", status["muted_validators"], [])
                check_equal("software_version", status["software_version"], version)

    def audit_validators(self) -> None:
        """Stops them. Each must hold its whole chain."""
        self.stop_validators()
        for directory in Path().glob("validators/?/data"):
            summary = run_nauset(CURRENT, f"audit verify --genesis genesis.json {directory}").splitlines()[-1]
            check_equal(f"first_height of directory={directory}", json.loads(summary)["first_height"], 1)

    def stop_validators(self) -> None:
        """None may have logged an error."""
        for index in list(self.validators):
            self.stop_validator(index)
        for log_file in Path().glob("validator-*.log"):
            errors = [line for line in log_file.read_text().splitlines() if " ERROR " in line or "malformed" in line]
            check_equal(f"{log_file} errors", errors, [])
