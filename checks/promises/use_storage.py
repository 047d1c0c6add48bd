"""Damages, wipes and prunes data directories while a newly enrolled gateway and reader are running."""

import itertools
import json
import os
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from run_scenarios import REPOSITORY_ROOT
from use_clients import TIMEOUT_SECONDS, VALIDATOR_COUNT, ClientCheck, create_leaf, parse_lines, run_checked, run_nauset

ARCHIVING_VALIDATOR, PRUNING_VALIDATOR = 0, 1
WIPED_VALIDATOR, DAMAGED_VALIDATOR = 2, 3
# The lowest limit, which the padded payloads exceed within a phase.
RETENTION_SETTING = "retention_bytes = 1048576\n"
ARCHIVE_SETTING = 'archive_directory = "archive"\n'
PAYLOAD_BYTES = 1000
# More than gc_depth, so that no unit of an earlier segment is needed, and than two snapshot intervals.
PHASE_BLOCK_COUNT = 160


def wait_until(description, condition):
    deadline_seconds = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline_seconds:
            raise RuntimeError(f"timeout_seconds={TIMEOUT_SECONDS} passed before {description}")
        time.sleep(0.5)


class StorageCheck(ClientCheck):
    def get_validator_directory(self, validator_index):
        return self.directory / "validators" / str(validator_index)

    def enable_retention(self):
        for validator_index, setting in ((ARCHIVING_VALIDATOR, ARCHIVE_SETTING), (PRUNING_VALIDATOR, "")):
            config_file = self.get_validator_directory(validator_index) / "validator.toml"
            config_file.write_text(RETENTION_SETTING + setting + config_file.read_text())
            if setting:
                run_checked("validator", "init-archive", "--config", config_file)

    def get_status(self, validator_index):
        result = run_nauset("status", "--config", self.directory / "reader.toml", "--validator", validator_index)
        return json.loads(result.stdout)

    def wait_for_blocks(self):
        end_height = self.get_status(0)["certified_height"] + PHASE_BLOCK_COUNT
        wait_until(f"height={end_height}", lambda: self.get_status(0)["certified_height"] >= end_height)

    def wait_for_backfill(self, validator_index):
        def has_all_blocks():
            status = self.get_status(validator_index)
            return status.get("phase", "").lower().endswith("active") and status["missing_block_height"] == 0

        wait_until(f"the backfill of validator={validator_index}", has_all_blocks)

    def kill_validators(self, *validator_indexes):
        for validator_index in validator_indexes:
            os.kill(self.process_ids[validator_index], signal.SIGKILL)
        time.sleep(1)

    def change_registration(self, action, role):
        arguments = ["--config", self.directory / "members/1/member.toml", self.directory / role / "identity.json"]
        self.receipts += parse_lines(run_checked("member", action, *arguments))

    def enrol_client(self, role):
        """Returns its configuration file."""
        arguments = ["--role", role, "--genesis", self.directory / "genesis.json", "--member", "member-1"]
        run_checked("client", "init", "--dir", self.directory / role, *arguments)
        self.change_registration("enrol", role)
        return self.directory / role / f"{role}.toml"

    def damage_old_segment(self):
        """Flips a bit of a payload. The validator must repair the block when a reader asks for it, and keep running."""
        segment_files = sorted((self.get_validator_directory(DAMAGED_VALIDATOR) / "data").glob("*.log"))
        segment_file = next(path for path in segment_files if b"payment 100." in path.read_bytes())
        self.kill_validators(DAMAGED_VALIDATOR)
        segment_file.write_bytes(segment_file.read_bytes().replace(b"payment 100.", b"payment 101."))
        self.start_cluster()
        arguments = ["--config", self.directory / "reader.toml", "--from=0", "--count=1000"]
        repaired, expected = (
            parse_lines(run_checked("tail", *arguments, f"--validator={validator_index}"))
            for validator_index in (DAMAGED_VALIDATOR, WIPED_VALIDATOR)
        )
        self.check_condition(repaired == expected, "same_blocks", "the damaged validator serves other entries")
        status = run_nauset("cluster", "status", "--dir", self.directory).stdout
        self.check_condition("stopped" not in status, "rejoined", f"after the damage, status={status!r}")
        self.wait_for_backfill(DAMAGED_VALIDATOR)

    def apply_faults(self):
        """A start begins a new segment. After the wipe, only the repaired log and the archive hold the first blocks."""
        self.wait_for_blocks()
        self.kill_validators(*range(VALIDATOR_COUNT))
        self.start_cluster()
        self.wait_for_blocks()
        self.damage_old_segment()
        self.kill_validators(WIPED_VALIDATOR)
        shutil.rmtree(self.get_validator_directory(WIPED_VALIDATOR) / "data")
        self.wait_for_blocks()
        self.kill_validators(PRUNING_VALIDATOR)
        self.start_cluster()
        self.wait_for_backfill(WIPED_VALIDATOR)

    def read_during_faults(self):
        """Returns the output of a reader that may change validators, which its revocation must end."""
        gateway_file, reader_file = self.enrol_client("gateway"), self.enrol_client("reader")
        has_ended = threading.Event()
        indexes = itertools.takewhile(lambda _: not has_ended.is_set(), itertools.count())
        payloads = (f"payment {index}".ljust(PAYLOAD_BYTES, ".") for index in indexes)
        output_file = self.directory / "entries.jsonl"
        command = [REPOSITORY_ROOT / "nauset", "tail", "--config", reader_file, "--from=0"]
        with output_file.open("w") as output, ThreadPoolExecutor() as executor:
            with subprocess.Popen(command, stdout=output, stderr=subprocess.PIPE, text=True) as reader:
                pipe = executor.submit(self.pipe_payments, gateway_file, payloads)
                try:
                    self.apply_faults()
                    has_ended.set()
                    pipe.result()
                    wait_until(
                        "the reader's last entry", lambda: output_file.read_text().count("\n") >= len(self.receipts)
                    )
                    self.change_registration("revoke", "reader")
                    error_text = reader.communicate(timeout=TIMEOUT_SECONDS)[1]
                finally:
                    has_ended.set()
                    reader.kill()
        message = (
            f"the revoked reader has exit_code={reader.returncode}, stderr={error_text[-300:]!r}; expected REVOKED"
        )
        self.check_condition(reader.returncode == 1 and "REVOKED" in error_text, "authorization", message)
        return [create_leaf(entry) for entry in parse_lines(output_file.read_text())]

    def check_retention(self, entry_count):
        """Without an archive the first position is refused. An archive and its data together hold every entry."""
        arguments = ["--config", self.directory / "reader.toml", "--from=0", "--count=1"]
        result = run_nauset("tail", *arguments, f"--validator={PRUNING_VALIDATOR}")
        message = f"validator={PRUNING_VALIDATOR} answers position=0 with stderr={result.stderr!r}; expected PRUNED"
        self.check_condition(result.returncode == 1 and "PRUNED" in result.stderr, "retention", message)
        directories = [self.get_validator_directory(ARCHIVING_VALIDATOR) / name for name in ("data", "archive")]
        is_removed = all(b"payment 100." not in path.read_bytes() for path in directories[0].glob("*.log"))
        self.check_condition(is_removed, "retention", f"validator={ARCHIVING_VALIDATOR} has removed no segment")
        result = run_nauset("audit", "verify", "--genesis", self.directory / "genesis.json", *directories)
        self.check_condition(
            result.returncode == 0 and parse_lines(result.stdout)[-1]["entry_count"] == entry_count,
            "retention",
            f"the archive has audit={result.stdout[-400:]!r}; expected entry_count={entry_count}",
        )


def check_storage(output_directory, base_port, seed):
    directory = output_directory / "cluster"
    run_checked(
        "cluster", "init", "--dir", directory, "--validators", VALIDATOR_COUNT, "--gateways=1", "--base-port", base_port
    )
    check = StorageCheck(directory, seed)
    check.enable_retention()
    try:
        check.start_cluster()
        read_leaves = check.read_during_faults()
        order = check.read_order((WIPED_VALIDATOR, DAMAGED_VALIDATOR, ARCHIVING_VALIDATOR))
        check.check_retention(len(order))
    finally:
        run_nauset("cluster", "stop", "--dir", directory)
    check.check_condition(
        read_leaves == order[: len(read_leaves)] and [leaf.position for leaf in order] == list(range(len(order))),
        "gapless_order",
        f"the reader's entry_count={len(read_leaves)} are no gapless prefix of the order",
    )
    check.check_receipts(order)
    return {"entry_count": len(order), "read_count": len(read_leaves), "violations": check.violations.rules}
