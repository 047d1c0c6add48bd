"""Uses the command line and the client library around crashes, and compares their answers with the order."""

import json
import os
import random
import signal
import subprocess
import time
from base64 import b64decode
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path

import wire_format as wire
from comparison import check_signatures
from reduction import Violations
from run_scenarios import REPOSITORY_ROOT

VALIDATOR_COUNT = 4
TIMEOUT_SECONDS = 120
PIPED_LINE_COUNT = 3000
# Gateways 0 and 1 use the command line. Every validator gets one call for each sequence number of the others.
RETRYING_GATEWAY, CANCELLING_GATEWAY, CONFLICTING_GATEWAY, REVOKED_GATEWAY = 2, 3, 4, 5
SEQUENCE_COUNT = 6


def run_nauset(*arguments, input_text=""):
    command = [str(REPOSITORY_ROOT / "nauset"), *map(str, arguments)]
    return subprocess.run(
        command, input=input_text, capture_output=True, text=True, timeout=TIMEOUT_SECONDS, check=False
    )


def run_checked(*arguments, input_text=""):
    result = run_nauset(*arguments, input_text=input_text)
    if result.returncode != 0:
        raise RuntimeError(f"nauset {arguments[0]} has exit_code={result.returncode}: {result.stderr}")
    return result.stdout


def parse_lines(text):
    return [json.loads(line) for line in text.splitlines()]


def create_leaf(line):
    """line is a receipt from submit or an entry from tail, in protocol version 4."""
    payload_digest = (
        bytes.fromhex(line["payload_digest"])
        if "payload_digest" in line
        else wire.compute_hash(b"payload", b64decode(line["payload_base64"]))
    )
    kind, client_id = wire.KIND_CODES[line["kind"].upper()], bytes.fromhex(line["gateway"])
    attributes = wire.encode_attributes(line.get("attributes", {}))
    return wire.Leaf(
        line["position"], kind, line["member"], client_id, line["ordinal"], line["sequence"], payload_digest, attributes
    )


def create_calls(sequences, generator):
    calls = []
    for sequence in sequences:
        for validator_index in range(VALIDATOR_COUNT):
            suffix = f"{validator_index} {sequence} pay-{sequence}"
            calls += [
                f"submit {RETRYING_GATEWAY} {suffix}",
                f"{'cancel' if (validator_index + sequence) % 2 else 'submit'} {CANCELLING_GATEWAY} {suffix}",
                f"submit {CONFLICTING_GATEWAY} {suffix}-through-{validator_index}",
                f"submit {REVOKED_GATEWAY} {suffix}",
            ]
    return generator.sample(calls, len(calls))


class ClientCheck:
    def __init__(self, directory, seed):
        self.directory = directory
        self.generator = random.Random(seed)
        self.violations = Violations()
        self.genesis = json.loads((directory / "genesis.json").read_text())
        self.client_ids = [wire.compute_client_id(client) for client in self.genesis["initial_clients"]]
        self.receipts = []
        # The library's (call, status, receipt or error text).
        self.outcomes = []

    def check_condition(self, condition, rule, message):
        if not condition:
            self.violations.add_violation(rule, message)

    def start_cluster(self):
        run_checked("cluster", "start", "--dir", self.directory)
        self.process_ids = [
            line["pid"] for line in parse_lines(run_checked("cluster", "status", "--dir", self.directory))
        ]

    def start_library_user(self):
        java = Path(os.readlink(f"/proc/{self.process_ids[0]}/exe"))
        class_path = REPOSITORY_ROOT / "modules/nauset-cli/target/lib/*"
        command = [
            java,
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-cp",
            class_path,
        ]
        command += [Path(__file__).with_name("LibraryUser.java"), self.directory]
        return subprocess.Popen([*map(str, command)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def read_outcomes(self, library_user, count):
        while count > 0:
            line = library_user.stdout.readline()
            if not line:
                raise RuntimeError(f"LibraryUser.java ended with count={count} calls open")
            if line.startswith(("submit ", "cancel ", "revoke ")):
                self.outcomes.append(line.rstrip("\n").split("\t"))
                count -= 1

    def pipe_payments(self, config_file, payload_source):
        """Feeds submit slowly, so that it spans the crashes."""
        payloads = []
        command = [REPOSITORY_ROOT / "nauset", "submit", "--config", config_file]
        output_file = self.directory / f"receipts-{config_file.stem}.jsonl"
        with output_file.open("w") as output:
            with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=output, text=True) as process:
                for payload in payload_source:
                    payloads.append(payload)
                    print(payload, file=process.stdin, flush=True)
                    time.sleep(0.004)
        receipts = parse_lines(output_file.read_text())
        leaves = [create_leaf(receipt) for receipt in receipts]
        self.receipts += receipts
        self.check_condition(
            process.returncode == 0
            and [leaf.payload_digest for leaf in leaves]
            == [wire.compute_hash(b"payload", p.encode()) for p in payloads]
            and all(earlier.position < later.position for earlier, later in pairwise(leaves)),
            "receipt_order",
            f"submit with {config_file.name} has exit_code={process.returncode}, receipt_count={len(leaves)}; "
            "expected one receipt per line, with ascending positions",
        )

    def submit_around_crashes(self):
        with self.start_library_user() as library_user, ThreadPoolExecutor() as executor:

            def send_calls(calls):
                print(*calls, sep="\n", file=library_user.stdin, flush=True)
                return len(calls)

            self.read_outcomes(library_user, send_calls(create_calls([1], self.generator)))
            pipes = [
                executor.submit(
                    self.pipe_payments,
                    self.directory / f"gateways/{gateway_index}.toml",
                    [f"gateway {gateway_index} pays {index}" for index in range(PIPED_LINE_COUNT)],
                )
                for gateway_index in (0, 1)
            ]
            time.sleep(3)
            os.kill(self.process_ids[0], signal.SIGKILL)
            self.read_outcomes(library_user, send_calls(create_calls([0, 2], self.generator)))
            open_count = send_calls(create_calls([4, 3], self.generator) + [f"revoke {REVOKED_GATEWAY} 1 0 -"])
            time.sleep(self.generator.uniform(0.2, 0.8))
            for process_id in self.process_ids[1:]:
                os.kill(process_id, signal.SIGKILL)
            time.sleep(0.5)
            self.start_cluster()
            self.read_outcomes(library_user, open_count)
            self.read_outcomes(library_user, send_calls(create_calls(range(SEQUENCE_COUNT), self.generator)))
            for pipe in pipes:
                pipe.result()

    def check_unauthorized_clients(self):
        """Each must fail with its cause and print nothing."""
        outsider_file = self.directory / "outsider.toml"
        outsider_file.write_text('genesis_file = "genesis.json"\nmember_index = 0\nkey_file = "outsider.key"\n')
        key_file = self.directory / "outsider.key"
        key_file.write_text(f"nauset-secret-key-v1 {self.generator.randbytes(32).hex()}\n")
        key_file.chmod(0o600)
        attempts: list[tuple] = [
            ("NOT_ENROLLED", "submit", "--config", outsider_file),
            ("NOT_ENROLLED", "tail", "--config", outsider_file, "--from", 0, "--count", 1),
            ("reader", "tail", "--config", self.directory / "gateways/0.toml", "--from", 0, "--count", 1),
            ("gateway", "submit", "--config", self.directory / "reader.toml"),
            ("REVOKED", "submit", "--config", self.directory / f"gateways/{REVOKED_GATEWAY}.toml"),
        ]
        with ThreadPoolExecutor() as executor:
            results = list(
                executor.map(lambda attempt: run_nauset(*attempt[1:], input_text="unauthorized\n"), attempts)
            )
        for (cause, *arguments), result in zip(attempts, results, strict=True):
            self.check_condition(
                result.returncode == 1 and not result.stdout and cause.lower() in result.stderr.lower(),
                "authorization",
                f"{arguments[0]} with {arguments[2].name} has exit_code={result.returncode}, "
                f"stdout={result.stdout!r}, stderr={result.stderr!r}; expected a failure that names {cause}",
            )

    def read_order(self, validator_indexes):
        """Returns the leaves up to a last instruction, which these validators must print alike."""
        last_receipt = json.loads(
            run_checked("submit", "--config", self.directory / "gateways/0.toml", input_text="last\n")
        )
        self.receipts.append(last_receipt)
        arguments = [
            "tail",
            "--config",
            self.directory / "reader.toml",
            "--from=0",
            "--count",
            last_receipt["position"] + 1,
        ]
        with ThreadPoolExecutor() as executor:
            orders = list(executor.map(lambda index: run_checked(*arguments, "--validator", index), validator_indexes))
        self.check_condition(
            len(set(orders)) == 1, "same_blocks", "tail prints different entries for different validators"
        )
        return [create_leaf(entry) for entry in parse_lines(orders[0])]

    def check_outcomes(self, order):
        """The order determines the status and the receipt of every call."""
        leaves = {(leaf.client_id, leaf.sequence): leaf for leaf in order if leaf.kind != wire.KIND_CODES["REVOCATION"]}
        revocations = [leaf for leaf in order if leaf.kind == wire.KIND_CODES["REVOCATION"]]
        last_leaf = [leaf for leaf in order if leaf.client_id == self.client_ids[REVOKED_GATEWAY]][-1]
        self.check_condition(
            revocations == [last_leaf], "authorization", "the revocation is not its gateway's last entry"
        )
        self.check_condition(
            len(leaves) + len(revocations) == len(order), "at_most_once", "an identity has two positions"
        )
        for call, status, detail in self.outcomes:
            action, gateway_index, _, sequence, payload = call.split(" ")
            leaf = None if action == "revoke" else leaves.get((self.client_ids[int(gateway_index)], int(sequence)))
            if leaf is None:
                expected_status, leaf = "REVOKED", last_leaf
            elif leaf.kind == wire.KIND_CODES["CANCELLATION"]:
                expected_status = "CANCELLED"
            elif action == "cancel" or leaf.payload_digest == wire.compute_hash(b"payload", payload.encode()):
                expected_status = "FINAL"
            else:
                expected_status = "CONFLICT"
            receipt = None if status == "ERROR" else json.loads(detail)
            self.receipts += [receipt] if receipt else []
            self.check_condition(
                status == expected_status and create_leaf(receipt) == leaf,
                "true_outcome",
                f"call={call!r} has status={status}, {detail[:160]}; expected {expected_status} at position={leaf.position}",
            )

    def check_receipts(self, order):
        """Every receipt is valid, and the order consists of exactly the receipts' leaves."""
        for receipt in self.receipts:
            leaf, header = create_leaf(receipt), wire.decode_header(bytes.fromhex(receipt["checkpoint"]))
            path = bytes.fromhex(receipt["merkle_path"])
            is_valid = wire.is_path_valid(wire.compute_leaf_digest(leaf), leaf.position, path, header)
            self.check_condition(is_valid, "merkle_proof", f"the receipt at position={leaf.position} is invalid")
        different_leaves = set(order) ^ set(map(create_leaf, self.receipts))
        message = f"receipts and order differ at positions={sorted(leaf.position for leaf in different_leaves)[:10]}"
        self.check_condition(not different_leaves, "durable_receipt", message)
        record = {
            "cluster_id": wire.compute_cluster_id(self.genesis).hex(),
            "checkpoint_public_key": self.genesis["checkpoint_public_key"],
            "checkpoints": [receipt["checkpoint"] for receipt in self.receipts],
        }
        check_signatures({"clients": record}, self.violations)


def check_clients(output_directory, base_port, seed):
    directory = output_directory / "cluster"
    run_checked(
        "cluster", "init", "--dir", directory, "--validators", VALIDATOR_COUNT, "--gateways=6", "--base-port", base_port
    )
    check = ClientCheck(directory, seed)
    try:
        check.start_cluster()
        check.submit_around_crashes()
        check.check_unauthorized_clients()
        order = check.read_order(range(VALIDATOR_COUNT))
    finally:
        run_nauset("cluster", "stop", "--dir", directory)
    check.check_outcomes(order)
    check.check_receipts(order)
    statuses = [status for _, status, _ in check.outcomes]
    return {
        "entry_count": len(order),
        "status_counts": {status: statuses.count(status) for status in sorted(set(statuses))},
        "violations": check.violations.rules,
    }
