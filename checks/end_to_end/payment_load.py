"""Applications that pay through the HTTP gateways and nauset submit, and record every request and response."""

import contextlib
import datetime
import itertools
import json
import random
import subprocess
import threading
import time
from dataclasses import asdict, dataclass, replace
from pathlib import Path

from consortium import CURRENT, JOURNAL_MEMBERS, PARTIES, TIMEOUT_SECONDS, Consortium, get_launcher
from event_record import PUBLIC_MARKER, SEALED_MARKER, compute_payload_digest
from service_process import HttpClient

RETRIED_CODES = {0, 202, 429, 503}
BEHAVIOR_WEIGHTS = {"pay": 55, "repeat": 15, "abandon": 10, "cancel": 8, "conflict": 6, "expire": 5, "invalid": 1}
SUBMIT_MEMBER = 2


@dataclass(frozen=True)
class Payment:
    key: str
    sender: int
    size_bytes: int
    recipients: tuple[int, ...] = ()
    # The recipients as the request spells them.
    recipient_list: str = ""
    is_sealed: bool = False
    deadline_millis: int | None = None
    # Variants are different payloads under one key.
    variant: int = 0
    is_valid: bool = True

    def encode_payload(self) -> bytes:
        marker = SEALED_MARKER if self.is_sealed else PUBLIC_MARKER
        return f"{marker} {self.key} {self.variant} ".encode().ljust(self.size_bytes, b".")

    def format_query(self) -> str:
        query = ""
        if self.recipients:
            query += f"&recipients={self.recipient_list}" + ("" if self.is_sealed else "&sealed=false")
        if self.deadline_millis:
            deadline = datetime.datetime.fromtimestamp(self.deadline_millis // 1000, datetime.UTC)
            query += f"&deadline={deadline:%Y-%m-%dT%H:%M:%S}.{self.deadline_millis % 1000:03}Z"
        return query


class PaymentLoad:
    """What the payers share."""

    def __init__(self, consortium: Consortium):
        self.consortium = consortium
        self.is_finishing = threading.Event()
        self.key_numbers = itertools.count()
        self.decided_payments: dict[str, list[Payment]] = {journal: [] for journal in JOURNAL_MEMBERS}
        self.abandoned_payments: dict[str, list[Payment]] = {journal: [] for journal in JOURNAL_MEMBERS}
        # By journal, when the newest decided payment was first sent.
        self.progress_times = dict.fromkeys(JOURNAL_MEMBERS, 0.0)

    def draw_payment(self, generator: random.Random, sender: int) -> Payment:
        size_bytes = 300 if generator.random() < 0.95 else generator.randrange(1500, 30_000)
        payment = Payment(f"k{next(self.key_numbers)}", sender, size_bytes)
        if self.consortium.can_seal.is_set() and generator.random() < 0.6:
            recipients = tuple(sorted(generator.sample(PARTIES, generator.choice([1, 1, 2]))))
            recipient_list = ",".join(generator.choice(self.consortium.party_names[member]) for member in recipients)
            payment = replace(payment, recipients=recipients, recipient_list=recipient_list, is_sealed=generator.random() < 0.85)
        return payment

    def record_payment(self, payment: Payment) -> Payment:
        digest = compute_payload_digest(payment.encode_payload())
        self.consortium.recorder.add_event("payment", **asdict(payment), payload_digest=digest)
        return payment

    def run_submit_commands(self, generator: random.Random) -> None:
        config_file = self.consortium.write_gateway_config("submit", SUBMIT_MEMBER)
        while not self.is_finishing.is_set():
            if generator.random() < 0.5:
                self.consortium.revert_epoch_file("submit", generator)
            self.run_submit_command(generator, config_file)

    def run_submit_command(self, generator: random.Random, config_file: str) -> None:
        template = replace(self.draw_payment(generator, SUBMIT_MEMBER), size_bytes=300)
        command = [str(get_launcher(CURRENT)), "submit", "--config", config_file, "--timeout-seconds", str(TIMEOUT_SECONDS)]
        if template.recipients:
            command += ["--to", template.recipient_list] + ([] if template.is_sealed else ["--unsealed"])
        keys = []
        is_killed = generator.random() < 0.3
        with Path("logs/submit.jsonl").open("w+") as output, Path("logs/submit.log").open("w+") as log:
            with subprocess.Popen(command, bufsize=0, stdin=subprocess.PIPE, stdout=output, stderr=log) as process:
                assert process.stdin
                # The lines fit into the pipe, so no write blocks.
                with contextlib.suppress(BrokenPipeError):
                    for _ in range(generator.randrange(100, 200)):
                        payment = self.record_payment(replace(template, key=f"k{next(self.key_numbers)}"))
                        keys.append(payment.key)
                        process.stdin.write(payment.encode_payload() + b"\n")
                        self.is_finishing.wait(0.1)
                process.stdin.close()
                while not is_killed and process.poll() is None:
                    is_killed = self.consortium.is_aborted.wait(0.1)
                process.kill()
            output.seek(0)
            log.seek(0)
            receipts = list(map(json.loads, output.read().split("\n")[:-1]))
            self.consortium.recorder.add_event(
                "submit", keys=keys, receipts=receipts, exit_code=process.returncode, is_killed=is_killed, error=log.read()
            )


class Payer:
    """One thread's requests to the instances of one journal."""

    def __init__(self, load: PaymentLoad, journal: str, generator: random.Random):
        self.load = load
        self.journal = journal
        self.generator = generator
        self.consortium = load.consortium
        self.instances = [
            (service.name, HttpClient(service.port, self.consortium.token))
            for service in self.consortium.list_services(f"gateway-{journal}")
        ]

    def send_request(self, method: str, payment: Payment, wait_seconds: int) -> int:
        if self.generator.random() < 0.03:
            self.generator.shuffle(self.instances)
        name, client = self.instances[0]
        path = f"/v1/instructions/{payment.key}?wait_seconds={wait_seconds}" + (payment.format_query() if method == "PUT" else "")
        # A short timeout leaves a request in transit while the next one is sent.
        timeout_seconds = 0.05 if self.generator.random() < 0.05 else wait_seconds + 2
        start_time = time.time()
        code, text = client.send_request(method, path, timeout_seconds, payment.encode_payload() if method == "PUT" else None)
        fields = {"key": payment.key, "variant": payment.variant, "method": method, "instance": name, "start_time": start_time}
        self.consortium.recorder.add_event("request", **fields, code=code, body=json.loads(text or "{}"))
        if code in (0, 503):
            self.instances.append(self.instances.pop(0))
        return code

    def repeat_request(self, method: str, payment: Payment) -> int:
        deadline = time.monotonic() + 2 * TIMEOUT_SECONDS
        while (code := self.send_request(method, payment, self.generator.choice([0, 1, 5, 5]))) in RETRIED_CODES:
            if time.monotonic() > deadline or self.consortium.is_aborted.wait(0.02 if code == 202 else 0.3):
                raise TimeoutError(f"{method} of key={payment.key} at journal={self.journal} still has code={code}")
        return code

    def abandon_payment(self, payment: Payment) -> None:
        self.load.abandoned_payments[self.journal].append(self.load.record_payment(payment))
        if self.send_request("PUT", payment, 0) in (0, 503):
            time.sleep(0.1)

    def complete_payment(self, payment: Payment, behavior: str) -> None:
        start_time = time.time()
        self.load.record_payment(payment)
        if behavior in ("cancel", "conflict"):
            self.send_request("PUT", payment, 0)
        if behavior == "cancel":
            self.send_request("DELETE", payment, 0)
        if behavior == "conflict":
            self.repeat_request("PUT", self.load.record_payment(replace(payment, variant=1)))
        if self.repeat_request("PUT", payment) == 200:
            self.load.decided_payments[self.journal].append(payment)
            self.load.progress_times[self.journal] = max(self.load.progress_times[self.journal], start_time)

    def run_payments(self) -> None:
        decided_payments = self.load.decided_payments[self.journal]
        while not self.load.is_finishing.wait(self.generator.expovariate(20)):
            payment = self.load.draw_payment(self.generator, JOURNAL_MEMBERS[self.journal])
            [behavior] = self.generator.choices(list(BEHAVIOR_WEIGHTS), list(BEHAVIOR_WEIGHTS.values()))
            if behavior == "repeat" and decided_payments:
                earlier = self.generator.choice(decided_payments[-self.generator.choice([50, 1000, 10**9]) :])
                self.repeat_request(self.generator.choice(["PUT", "PUT", "GET", "DELETE"]), earlier)
            elif behavior == "abandon":
                self.abandon_payment(payment)
            elif behavior == "invalid":
                has_unknown_recipient = payment.recipients and self.generator.random() < 0.5
                if has_unknown_recipient:
                    payment = replace(payment, recipients=(99,), recipient_list=self.generator.choice(["index:99", "member-99"]))
                else:
                    payment = replace(payment, size_bytes=33_000)
                self.abandon_payment(replace(payment, is_valid=False))
            elif behavior == "expire":
                deadline_millis = round(time.time() * 1000) + self.generator.choice([-500, 50, 150, 400, 3000])
                self.complete_payment(replace(payment, deadline_millis=deadline_millis), behavior)
            else:
                self.complete_payment(payment, behavior)

    def run_burst(self, is_over: threading.Event, max_payment_count: int, size_bytes: int) -> None:
        for _ in range(max_payment_count):
            if not is_over.is_set():
                payment = self.load.draw_payment(self.generator, JOURNAL_MEMBERS[self.journal])
                self.abandon_payment(replace(payment, size_bytes=size_bytes))

    def query_payments(self, part_index: int, part_count: int) -> None:
        """Waits for the outcome of each abandoned key, and repeats a sample of the decided ones."""
        for payment in self.load.abandoned_payments[self.journal][part_index::part_count]:
            self.repeat_request("GET", payment)
        for payment in self.load.decided_payments[self.journal][part_index :: 5 * part_count]:
            self.repeat_request("PUT", payment)
