"""Reads inboxes through a liar, a kill of all, a wipe, a key rotation, a removal and pruning, and checks them."""

import itertools
import json
import os
import shutil
import signal
import struct
import subprocess
import threading
import time
from base64 import b64decode
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any

import wire_format as wire
from run_scenarios import REPOSITORY_ROOT
from use_clients import TIMEOUT_SECONDS, create_leaf, parse_lines, run_checked, run_nauset
from use_storage import ARCHIVE_SETTING, PAYLOAD_BYTES, RETENTION_SETTING, StorageCheck, wait_until

VALIDATOR_COUNT = 5
GATEWAY_COUNT = 2
# The liar is the home of member 0's reader.
LIAR, SENDER, OTHER_RECIPIENT, OUTSIDER, LEAVER = range(VALIDATOR_COUNT)
RECIPIENTS = (LIAR, OTHER_RECIPIENT, LEAVER)
# More than f validators prune, so that the sender's archive is the only honest source of the first entries.
PRUNING_VALIDATORS = (OTHER_RECIPIENT, OUTSIDER)
RETENTION_VALIDATORS = (SENDER, *PRUNING_VALIDATORS)
LINES_PER_SUBMIT = 40
LINE_INTERVAL_SECONDS = 0.02
# Before this fault time the liar omits and reorders entries and shortens heads. Then it sends true heads and no entry.
STALL_SECONDS = 3600
STALL_TIMEOUT_SECONDS = 15
SCENARIO = {
    "validator_count": VALIDATOR_COUNT,
    "gateway_count": GATEWAY_COUNT,
    "load": {"rate": 1, "warmup_seconds": 0, "duration_seconds": 2 * STALL_SECONDS},
    "faults": [
        {"action": "false_response", "at_seconds": 0, "until_seconds": STALL_SECONDS, "validators": [LIAR]},
        {"action": "withhold_receipts", "at_seconds": STALL_SECONDS, "validators": [LIAR]},
    ],
}

Line = dict[str, Any]


def list_recipients(entry: Line) -> list[int]:
    return entry.get("attributes", {}).get("recipients", [])


def compute_inbox_root(order: list[Line], header: wire.Header, member_indexes: list[int]) -> bytes:
    heads = []
    for member_index in member_indexes:
        inbox = [entry for entry in order[: header.first_position + header.entry_count] if member_index in list_recipients(entry)]
        added = b"".join(
            wire.compute_leaf_digest(create_leaf(entry)) for entry in inbox if entry["position"] >= header.first_position
        )
        entries_digest = wire.compute_hash(b"inbox-entries", added) if added else bytes(wire.DIGEST_SIZE)
        heads.append(wire.compute_hash(b"inbox", struct.pack(">HQ", member_index, len(inbox)) + entries_digest))
    return wire.compute_entry_root(heads)


class InboxCheck(StorageCheck):
    def __init__(self, directory: Path, seed: int) -> None:
        super().__init__(directory, seed)
        self.plaintexts_by_position: dict[int, bytes] = {}
        self.lab_directory = directory.parent / "lab"

    def prepare_liar(self) -> None:
        """The lab's validator takes its lies, and a second copy of its key, from a prepared directory."""
        scenario_file, hosts_file = self.directory.parent / "scenario.json", self.directory.parent / "hosts"
        scenario_file.write_text(json.dumps(SCENARIO))
        hosts_file.write_text("127.0.0.1\n")
        command = [
            REPOSITORY_ROOT / "nauset-lab",
            "prepare",
            scenario_file,
            "--hosts",
            hosts_file,
            "--output-dir",
            self.lab_directory,
        ]
        subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
        shutil.copy(self.directory / "genesis.json", self.lab_directory)
        secrets_file = self.lab_directory / "secrets.json"
        secrets = json.loads(secrets_file.read_text())
        key_file = self.directory / f"validators/{LIAR}/keys/validator.key"
        secrets["member_secrets"][LIAR]["validator_seed"] = key_file.read_text().split()[1]
        secrets_file.write_text(json.dumps(secrets))

    def enable_retention(self) -> None:
        for validator_index in RETENTION_VALIDATORS:
            config_file = self.get_validator_directory(validator_index) / "validator.toml"
            archive_setting = ARCHIVE_SETTING if validator_index == SENDER else ""
            config_file.write_text(RETENTION_SETTING + archive_setting + config_file.read_text())
        run_checked("validator", "init-archive", "--config", self.get_validator_directory(SENDER) / "validator.toml")

    def get_member_file(self, member_index: int) -> Path:
        return self.directory / f"members/{member_index}/member.toml"

    def get_keyring(self, member_index: int) -> Path:
        return self.directory / f"keyring-{member_index}"

    def publish_key(self, member_index: int) -> None:
        run_checked(
            "member", "publish-key", "--config", self.get_member_file(member_index), "--keyring", self.get_keyring(member_index)
        )

    def enrol_reader(self, member_index: int) -> None:
        directory = self.directory / f"reader-{member_index}"
        arguments = ["--role=reader", "--genesis", self.directory / "genesis.json", "--member", f"member-{member_index}"]
        run_checked("client", "init", "--dir", directory, *arguments)
        run_checked("member", "enrol", "--config", self.get_member_file(member_index), directory / "identity.json")

    def create_tail_arguments(self, member_index: int, keyring_index: int, from_ordinal: int = 0) -> list[Any]:
        config_file = self.directory / f"reader-{member_index}/reader.toml"
        return ["inbox", "tail", "--config", config_file, "--keyring", self.get_keyring(keyring_index), f"--from={from_ordinal}"]

    def submit_payments(
        self, recipients: tuple[int, ...], *options: str, payload_sizes: Iterable[int] = (0,) * LINES_PER_SUBMIT
    ) -> None:
        """Pads one payment to each of payload_sizes. The pauses spread the payments over several blocks."""
        prefix = "public" if options or not recipients else "secret"
        command = [REPOSITORY_ROOT / "nauset", "submit", "--config", self.directory / f"gateways/{SENDER}.toml", *options]
        command += ["--to", ",".join(f"index:{index}" for index in recipients)] if recipients else []
        payloads = []
        output_file = self.directory / "receipts.jsonl"
        with (
            output_file.open("w") as output,
            subprocess.Popen(command, stdin=subprocess.PIPE, stdout=output, text=True) as process,
        ):
            for payload_size in payload_sizes:
                payloads.append(f"{prefix} payment {self.generator.getrandbits(64):x}".ljust(payload_size, "."))
                print(payloads[-1], file=process.stdin, flush=True)
                time.sleep(LINE_INTERVAL_SECONDS)
        receipts = parse_lines(output_file.read_text())
        self.receipts += receipts
        for receipt, payload in zip(receipts, payloads, strict=True):
            self.plaintexts_by_position[receipt["position"]] = payload.encode()

    def has_started(self, liar: subprocess.Popen[str]) -> bool:
        if liar.poll() is not None:
            raise RuntimeError(f"the liar has exit_code={liar.returncode}; see its liar.log")
        return run_nauset("status", "--config", self.directory / "reader.toml", f"--validator={LIAR}").returncode == 0

    def is_lying(self) -> bool:
        """A reader of the liar alone must fail or stall, or the other checks would pass without a lie."""
        command: list[str | Path] = [REPOSITORY_ROOT / "nauset", "tail", "--config", self.directory / "reader.toml"]
        try:
            command += ["--from=0", "--count=1", f"--validator={LIAR}"]
            return subprocess.run(command, capture_output=True, timeout=STALL_TIMEOUT_SECONDS, check=False).returncode != 0
        except subprocess.TimeoutExpired:
            return True

    @contextmanager
    def run_liar(self, fault_seconds: int) -> Iterator[None]:
        """Replaces the liar's process by the lab's, which reads the origin of fault time from its standard input."""
        java = os.readlink(f"/proc/{self.process_ids[LIAR]}/exe")
        os.kill(self.process_ids[LIAR], signal.SIGKILL)
        wait_until("the liar's exit", lambda: not Path(f"/proc/{self.process_ids[LIAR]}/fd/0").exists())
        validator_directory = self.get_validator_directory(LIAR)
        command: list[str | Path] = [
            java,
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-Xmx512m",
        ]
        command += ["-cp", REPOSITORY_ROOT / "modules/nauset-lab/target/lib/*", "org.nauset.lab.fault.LabValidatorMain"]
        command += [validator_directory / "validator.toml", self.lab_directory / "scenario.json", self.lab_directory]
        with (validator_directory / "liar.log").open("a") as log:
            with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=log, stderr=log, text=True) as liar:
                try:
                    print(round((time.time() - fault_seconds) * 1000), file=liar.stdin, flush=True)
                    wait_until("the liar's start", lambda: self.has_started(liar))
                    yield
                    self.check_condition(liar.poll() is None and self.is_lying(), "complete_record", "the liar has stopped lying")
                finally:
                    liar.kill()

    @contextmanager
    def restart_validator(self, validator_index: int) -> Iterator[None]:
        """`cluster start` would wait for the removed validator, and start a second one beside the liar."""
        process_directory = Path(f"/proc/{self.process_ids[validator_index]}")
        command, variables = ((process_directory / name).read_text().split("\0")[:-1] for name in ("cmdline", "environ"))
        environment = dict(variable.split("=", 1) for variable in variables)
        self.kill_validators(validator_index)
        wait_until("the validator's exit", lambda: not (process_directory / "fd/0").exists())
        with (self.get_validator_directory(validator_index) / "restart.log").open("a") as log:
            with subprocess.Popen(command, env=environment, stdout=log, stderr=log) as validator:
                try:
                    yield
                finally:
                    validator.kill()

    @contextmanager
    def run_reader(self, member_index: int) -> Iterator[subprocess.Popen[str]]:
        command = [REPOSITORY_ROOT / "nauset", *self.create_tail_arguments(member_index, member_index), "--watermarks"]
        with (self.directory / f"inbox-{member_index}.jsonl").open("w") as output:
            with subprocess.Popen(command, stdout=output, stderr=subprocess.PIPE, text=True) as reader:
                try:
                    yield reader
                finally:
                    reader.kill()

    def read_output(self, member_index: int) -> list[Line]:
        return parse_lines((self.directory / f"inbox-{member_index}.jsonl").read_text().rpartition("\n")[0])

    def remove_leaver(self) -> None:
        proposal_file = self.directory / "proposal.json"
        run_checked(
            "reconfigure", "propose", "--config", self.get_member_file(SENDER), "--output", proposal_file, f"--remove={LEAVER}"
        )
        for member_index in range(LEAVER):
            run_checked("reconfigure", "approve", "--config", self.get_member_file(member_index), proposal_file)
        run_checked("reconfigure", "status", "--config", self.get_member_file(SENDER), "--wait-for-epoch=1")

    def pay_during_lies(self) -> None:
        with self.run_liar(fault_seconds=0):
            self.submit_payments(RECIPIENTS)
            self.submit_payments(())
            self.submit_payments((LIAR,), "--unsealed")
            self.check_late_readers(LIAR)
        self.kill_validators(*range(LIAR + 1, VALIDATOR_COUNT))
        self.start_cluster()
        self.wipe_outsider()

    def pay_during_stall(self) -> None:
        self.submit_payments((LIAR, LEAVER))
        self.publish_key(LIAR)
        self.submit_payments((LIAR, LEAVER))
        self.remove_leaver()
        self.submit_payments((LIAR, OTHER_RECIPIENT))

    def has_pruned(self, validator_index: int, receipt: Line) -> bool:
        """Every block's record has its checkpoint."""
        checkpoint = bytes.fromhex(receipt["checkpoint"])
        for path in (self.get_validator_directory(validator_index) / "data").glob("*.log"):
            with suppress(FileNotFoundError):
                if checkpoint in path.read_bytes():
                    return False
        return True

    def pay_until_pruned(self) -> None:
        """Ends when only the archive and the liar have the blocks up to the removal. A restart must have ended their segment."""
        for validator_index in RETENTION_VALIDATORS:
            self.wait_for_backfill(validator_index)
        last_receipt = self.receipts[-1]
        self.check_condition(not self.has_pruned(LIAR, last_receipt), "complete_record", "the liar's log lacks a checkpoint")
        has_ended = threading.Event()
        payload_sizes = itertools.takewhile(lambda _: not has_ended.is_set(), itertools.repeat(PAYLOAD_BYTES))
        with ThreadPoolExecutor() as executor:
            submission = executor.submit(self.submit_payments, (LIAR, OTHER_RECIPIENT), payload_sizes=payload_sizes)
            try:
                for validator_index in RETENTION_VALIDATORS:
                    wait_until(f"pruning at validator={validator_index}", partial(self.has_pruned, validator_index, last_receipt))
            finally:
                has_ended.set()
            submission.result()

    def wipe_outsider(self) -> None:
        """Its inbox lengths and its key directory then come from a snapshot."""
        self.kill_validators(OUTSIDER)
        shutil.rmtree(self.get_validator_directory(OUTSIDER) / "data")
        self.start_cluster()
        self.wait_for_backfill(OUTSIDER)

    def check_inbox(self, description: str, member_index: int, lines: list[Line], from_ordinal: int = 0) -> None:
        """Only the sender addresses entries, so its receipts determine every inbox."""
        positions = [receipt["position"] for receipt in self.receipts if member_index in list_recipients(receipt)]
        expected = [
            (ordinal, position, "valid", self.plaintexts_by_position[position]) for ordinal, position in enumerate(positions)
        ]
        entries = [line for line in lines if "ordinal" in line]
        actual = [
            (entry["ordinal"], entry["position"], entry["status"], b64decode(entry["payload_base64"] or "")) for entry in entries
        ]
        message = f"the {description} reader of member={member_index} has a wrong inbox of entry_count={len(actual)}"
        self.check_condition(actual == expected[from_ordinal:], "complete_inbox", message)
        watermark = 0
        for line in lines:
            watermark = line.get("watermark", watermark)
            message = f"the entry at position={line.get('position')} precedes watermark={watermark}"
            self.check_condition(line.get("timestamp", watermark) >= watermark, "inbox_watermark", message)

    def count_entries(self, member_index: int) -> int:
        return sum(member_index in list_recipients(receipt) for receipt in self.receipts)

    def check_late_readers(self, member_index: int) -> None:
        entry_count = self.count_entries(member_index)
        java_command = [REPOSITORY_ROOT / "nauset", *self.create_tail_arguments(member_index, member_index), "--count"]
        typescript_command = ["node", Path(__file__).with_name("tail_inbox.mjs"), self.directory / "genesis.json", member_index]
        typescript_command += [self.directory / f"reader-{member_index}/reader.key", self.get_keyring(member_index)]
        for language, command in (("Java", java_command), ("TypeScript", typescript_command)):
            arguments = [*map(str, command), str(entry_count)]
            result = subprocess.run(arguments, capture_output=True, text=True, timeout=TIMEOUT_SECONDS, check=False)
            self.check_inbox(f"late {language} (stderr={result.stderr[-300:]!r})", member_index, parse_lines(result.stdout))

    def check_pruning_validator(self, validator_index: int) -> None:
        """It serves the newest entries, and answers PRUNED for the first ones, also to the removed member."""
        from_ordinal = self.count_entries(LIAR) - LINES_PER_SUBMIT
        options = [f"--validator={validator_index}", "--count"]
        output = run_checked(*self.create_tail_arguments(LIAR, LIAR, from_ordinal), *options, LINES_PER_SUBMIT)
        self.check_inbox(f"validator={validator_index}", LIAR, parse_lines(output), from_ordinal)
        for member_index in (LIAR, LEAVER):
            result = run_nauset(*self.create_tail_arguments(member_index, member_index), *options, 1)
            message = f"validator={validator_index} answers member={member_index} with stderr={result.stderr!r}; expected PRUNED"
            self.check_condition(not result.stdout and "PRUNED" in result.stderr, "retention", message)

    def check_live_readers(self, leaving_reader: subprocess.Popen[str]) -> None:
        last_millis = wire.decode_header(bytes.fromhex(self.receipts[-1]["checkpoint"])).timestamp_millis
        for member_index in (LIAR, OTHER_RECIPIENT):
            wait_until(
                f"the watermark of member={member_index}",
                lambda index=member_index: any(line.get("watermark", 0) > last_millis for line in self.read_output(index)),
            )
        error_text = leaving_reader.communicate(timeout=TIMEOUT_SECONDS)[1]
        self.check_condition(
            "REVOKED" in error_text, "authorization", f"the removed member's reader has stderr={error_text[-300:]!r}"
        )
        for member_index in RECIPIENTS:
            self.check_inbox("live", member_index, self.read_output(member_index))

    def check_secrecy(self) -> None:
        """Another member's keyring opens nothing, even with a recipient's reader key."""

        def read_entry(ordinal: int) -> dict:
            """The command ends at each entry that it cannot open."""
            arguments = self.create_tail_arguments(OTHER_RECIPIENT, OUTSIDER, ordinal)
            result = run_nauset(*arguments, "--count=1")
            has_expected_error = result.returncode == 1 and f"ordinal={ordinal} has status=key_unavailable" in result.stderr
            message = f"the outsider has exit_code={result.returncode} and stderr={result.stderr[-300:]!r} at ordinal={ordinal}"
            self.check_condition(has_expected_error, "sealed_secrecy", message)
            (entry,) = parse_lines(result.stdout)
            return entry

        with ThreadPoolExecutor(4) as executor:
            statuses = {(entry["status"], entry["payload_base64"]) for entry in executor.map(read_entry, range(LINES_PER_SUBMIT))}
        self.check_condition(statuses == {("key_unavailable", None)}, "sealed_secrecy", f"the outsider has statuses={statuses}")

    def check_files(self) -> None:
        content = b"".join(path.read_bytes() for path in (self.directory / "validators").rglob("*") if path.is_file())
        message = "the validators' files have a sealed plaintext, or lack the public ones"
        self.check_condition(b"secret payment" not in content and b"public payment" in content, "sealed_secrecy", message)

    def check_order(self) -> int:
        """Recomputes the inbox root of each receipt's block from the whole order. Returns the order's length."""
        arguments = ["--config", self.directory / "reader.toml", f"--validator={SENDER}", "--from=0"]
        order = parse_lines(run_checked("tail", *arguments, "--count", self.receipts[-1]["position"] + 1))
        addressed, receipted = (
            [create_leaf(line) for line in lines if list_recipients(line)] for lines in (order, self.receipts)
        )
        self.check_condition(addressed == receipted, "durable_receipt", "the addressed entries differ from their receipts")
        removal_position = next(entry["position"] for entry in order if entry["kind"] == "revocation")
        for checkpoint in {receipt["checkpoint"] for receipt in self.receipts}:
            header = wire.decode_header(bytes.fromhex(checkpoint))
            member_count = LEAVER if header.first_position >= removal_position else VALIDATOR_COUNT
            is_valid = header.inbox_digests.startswith(compute_inbox_root(order, header, list(range(member_count))))
            self.check_condition(is_valid, "inbox_root", f"the header at height={header.height} has another inbox root")
        return len(order)


def check_inboxes(output_directory: Path, base_port: int, seed: int) -> dict[str, Any]:
    directory = output_directory / "cluster"
    run_checked(
        "cluster",
        "init",
        "--dir",
        directory,
        "--validators",
        VALIDATOR_COUNT,
        f"--gateways={GATEWAY_COUNT}",
        "--base-port",
        base_port,
    )
    check = InboxCheck(directory, seed)
    check.prepare_liar()
    check.enable_retention()
    try:
        check.start_cluster()
        with ThreadPoolExecutor() as executor:
            list(executor.map(check.publish_key, range(VALIDATOR_COUNT)))
            list(executor.map(check.enrol_reader, RECIPIENTS))
        with ExitStack() as stack:
            readers = {member_index: stack.enter_context(check.run_reader(member_index)) for member_index in RECIPIENTS}
            check.pay_during_lies()
            with check.run_liar(STALL_SECONDS):
                check.pay_during_stall()
                check.check_late_readers(LEAVER)
                for validator_index in RETENTION_VALIDATORS:
                    stack.enter_context(check.restart_validator(validator_index))
                check.pay_until_pruned()
                check.submit_payments((LIAR, OTHER_RECIPIENT))
                check.check_live_readers(readers[LEAVER])
                for member_index in RECIPIENTS:
                    check.check_late_readers(member_index)
                for validator_index in PRUNING_VALIDATORS:
                    check.check_pruning_validator(validator_index)
                check.check_secrecy()
                entry_count = check.check_order()
    finally:
        run_nauset("cluster", "stop", "--dir", directory)
    check.check_files()
    inbox_lengths = [check.count_entries(member_index) for member_index in RECIPIENTS]
    return {"entry_count": entry_count, "inbox_lengths": inbox_lengths, "violations": check.violations.rules}
