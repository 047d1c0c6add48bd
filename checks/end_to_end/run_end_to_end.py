#!/usr/bin/env python3
"""Runs validators, HTTP gateways, PostgreSQL, HTTP readers and an observer through seeded random faults, records what their
clients send and receive, and checks the record against the promises. The seed fixes the draws, but not the timing."""

import argparse
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from consortium import CURRENT, JOURNAL_MEMBERS, PARTIES, PORT_COUNT, PREVIOUS, REPOSITORY_ROOT, Consortium, get_launcher
from event_record import Recorder, read_events, reduce_entry
from fault_episodes import FaultInjector
from operator_tasks import (
    activate_protocol_version,
    approve_change,
    change_members,
    check_name_is_refused,
    leave_history_to_absent_member,
    rename_party,
    revoke_gateway,
    rotate_keys,
)
from page_consumer import Consumer
from payment_load import Payer, PaymentLoad
from record_defects import list_undetected_defects
from releases import build_releases
from verify_record import list_receipts, print_verdict

PAYERS_PER_JOURNAL = 12
GATEWAY_NAMES = ["gateway-sqlite", "gateway-postgresql-a", "gateway-postgresql-b"]


class Run:
    def __init__(self, consortium: Consortium, seed: int, duration_seconds: int):
        self.consortium = consortium
        self.recorder = consortium.recorder
        self.duration_seconds = duration_seconds
        self.generator = random.Random(f"run {seed}")
        self.load = PaymentLoad(consortium)
        self.injector = FaultInjector(consortium, self.load, random.Random(f"faults {seed}"))
        self.consumers: list[Consumer] = []
        self.is_finished = threading.Event()
        self.threads: list[threading.Thread] = []

    def fork_generator(self) -> random.Random:
        return random.Random(self.generator.random())

    def run_task(self, task: Callable[[], object]) -> None:
        """The first failure ends the run, and is part of the record."""
        try:
            task()
        except Exception:
            if not self.consortium.is_aborted.is_set():
                self.consortium.is_aborted.set()
                self.recorder.add_step("abort", error=traceback.format_exc())
                self.consortium.record_health()

    def start_task(self, task: Callable[[], object]) -> threading.Thread:
        self.threads.append(threading.Thread(target=self.run_task, args=[task]))
        self.threads[-1].start()
        return self.threads[-1]

    def stop_tasks(self) -> None:
        for event in (self.consortium.is_aborted, self.load.is_finishing, self.is_finished):
            event.set()
        for thread in self.threads:
            thread.join()

    def create_payers(self) -> list[Payer]:
        return [
            Payer(self.load, journal, self.fork_generator()) for journal in JOURNAL_MEMBERS for _ in range(PAYERS_PER_JOURNAL)
        ]

    def run_phases(self) -> None:
        consortium = self.consortium
        fields = {"validator_count": consortium.initial_count, "liars": consortium.liars, "archivers": consortium.archivers}
        self.recorder.add_step("setup", release=consortium.initial_release, **fields)
        consortium.start_validators(self.duration_seconds)
        if consortium.initial_release == PREVIOUS:
            consortium.wait_for_epoch(1)
        consortium.start_gateways()
        consortium.start_readers()
        for member in PARTIES:
            self.consumers += [Consumer(consortium, member, stream, self.fork_generator()) for stream in ("inbox", "entries")]
        for consumer in self.consumers:
            self.start_task(partial(consumer.follow_stream, self.is_finished))
        self.start_task(self.record_muted_validators)
        writers = [self.start_task(payer.run_payments) for payer in self.create_payers()]
        writers.append(self.start_task(partial(self.load.run_submit_commands, self.fork_generator())))
        if consortium.initial_release == PREVIOUS:
            self.upgrade_validators()
        consortium.start_scenario_clock()
        end_time = time.monotonic() + self.duration_seconds
        if consortium.initial_release == PREVIOUS:
            self.run_episode(partial(activate_protocol_version, consortium, self.fork_generator()), *GATEWAY_NAMES, "database")
        writers.append(self.start_task(partial(rotate_keys, consortium, self.fork_generator(), self.load.is_finishing)))
        consortium.wait_until("all parties have published a key", consortium.can_seal.is_set)
        operator = self.start_task(partial(self.reconfigure_cluster, self.fork_generator(), end_time))
        while time.monotonic() < end_time and not consortium.is_aborted.is_set():
            self.run_episode()
        operator.join()
        self.wait_for_recovery()
        self.run_episode(partial(revoke_gateway, consortium, self.fork_generator()))
        self.read_from_absent_member()
        self.load.is_finishing.set()
        for writer in writers:
            writer.join()
        self.record_final_state()

    def run_episode(self, operator_task: Callable[[], object] = lambda: None, *reserved_names: str) -> None:
        operator = self.start_task(operator_task)
        self.injector.run_episode([], list(reserved_names))
        operator.join()
        self.restart_exited_services()
        if self.generator.random() < 0.6:
            self.wait_for_recovery()

    def record_muted_validators(self) -> None:
        while not self.is_finished.wait(5):
            for index in self.consortium.list_honest_indexes():
                metrics = self.consortium.get_validator(index).read_page("/metrics")[1]
                if indexes := re.findall(r'^nauset_peer_muted{\w+="(\d+)".*} 1', metrics, re.MULTILINE):
                    self.recorder.add_event("forkers", source=f"validator-{index}", indexes=list(map(int, indexes)))

    def restart_exited_services(self) -> None:
        for service in list(self.consortium.services.values()):
            service.restart_after_exit()

    def upgrade_validators(self) -> None:
        for index in self.generator.sample(self.consortium.committee, self.consortium.initial_count):
            self.injector.run_episode([self.injector.create_upgrade(index)], [])
            self.restart_exited_services()
        self.wait_for_recovery()

    def reconfigure_cluster(self, generator: random.Random, end_time: float) -> None:
        """A refresh of the shares or a parameter, a new name with or without another parameter, and a change of the members."""
        options = generator.choice(["", "--set snapshot_interval=7", "--set max_unit_bytes=131072"])
        member = generator.choice(PARTIES)
        for change in (
            partial(approve_change, self.consortium, options),
            partial(rename_party, self.consortium, member, generator.choice(["", "--set snapshot_interval=9"])),
            partial(check_name_is_refused, self.consortium, f"member-{member}"),
            partial(change_members, self.consortium, generator),
        ):
            if not self.consortium.is_aborted.wait(generator.uniform(0, 0.5) * max(0, end_time - time.monotonic())):
                with self.consortium.share_lock:
                    change()

    def read_from_absent_member(self) -> None:
        """Readers without a current epoch file get the first entries from the only archive, and no 410 while it is down."""
        consortium, generator = self.consortium, self.fork_generator()
        for validator in consortium.list_validators():
            consortium.wait_until(f"{validator.name} is ready", validator.is_ready)
        holder = consortium.get_validator(consortium.archivers[-1])
        leave_history_to_absent_member(consortium, consortium.archivers[-1])
        holder.stop_process("terminate")
        # Member 0 reads from its observer.
        consumers = [Consumer(consortium, member, stream, generator) for member in PARTIES[1:] for stream in ("inbox", "entries")]
        for member in PARTIES[1:]:
            reader = consortium.services[f"reader-{member}"]
            reader.stop_process()
            consortium.revert_epoch_file(reader.name, generator)
            reader.start_process()
            consortium.wait_until(f"{reader.name} is ready", reader.is_ready)
        for consumer in 3 * consumers:
            consumer.read_page(0, 1, False)
        consortium.restart_service(holder)
        for consumer in consumers:
            consortium.wait_until(f"member={consumer.member} reads the start of stream={consumer.stream}", consumer.try_advance)

    def wait_for_recovery(self) -> None:
        """Without a fault, every service must get past the present."""
        consortium, start_time = self.consortium, time.time()
        conditions: dict[str, Callable[[], bool]] = {}
        for journal in JOURNAL_MEMBERS:
            conditions[f"gateway-{journal}"] = partial(lambda name: self.load.progress_times[name] > start_time, journal)
        for index in consortium.list_honest_indexes():
            conditions[f"validator-{index}"] = partial(self.is_ready_or_removed, index)
        for consumer in self.consumers:
            conditions[f"reader-{consumer.member}-{consumer.stream}"] = partial(
                lambda c: c.watermark > start_time * 1000, consumer
            )
        seconds: dict[str, float] = {}

        def have_all_recovered() -> bool:
            self.restart_exited_services()
            seconds.update(
                {name: round(time.time() - start_time, 1) for name in conditions.keys() - seconds if conditions[name]()}
            )
            return len(seconds) == len(conditions)

        try:
            consortium.wait_until("all services have recovered", have_all_recovered)
        finally:
            self.recorder.add_step("recovery", seconds=seconds, unrecovered=sorted(conditions.keys() - seconds))

    def is_ready_or_removed(self, index: int) -> bool:
        return index not in self.consortium.committee or self.consortium.get_validator(index).is_ready()

    def record_final_state(self) -> None:
        consortium = self.consortium
        payers = enumerate(self.create_payers())
        queries = [partial(payer.query_payments, index % PAYERS_PER_JOURNAL, PAYERS_PER_JOURNAL) for index, payer in payers]
        for thread in list(map(self.start_task, queries)):
            thread.join()
        for gateway in consortium.list_services("gateway"):
            gateway.stop_process()
        entries = [reduce_entry(json.loads(line)) for line in consortium.run_command("export --config reader.toml").splitlines()]
        self.recorder.add_event("order", entries=entries)
        consortium.wait_until(
            "all consumers have a watermark after the last entry",
            lambda: all(consumer.watermark > entries[-1]["timestamp"] for consumer in self.consumers),
        )
        self.is_finished.set()
        holders = {f"validators/{index}": consortium.get_validator(index) for index in consortium.list_honest_indexes()}
        holders["observer"] = consortium.services["observer"]
        for service in holders.values():
            consortium.wait_until(
                f"{service.name} has all blocks",
                partial(
                    lambda s: (
                        s.read_metric("nauset_next_position") == len(entries) and not s.read_metric("nauset_missing_block_height")
                    ),
                    service,
                ),
            )
        consortium.stop_services()
        self.recorder.add_event("end", complete_sources=["observer", *(f"validators/{index}" for index in consortium.archivers)])
        with ThreadPoolExecutor(2) as executor:
            list(executor.map(consortium.record_stored_order, [*holders, *map(str, Path("lost").iterdir())]))
        consortium.scan_for_plaintext(".")


def verify_signatures(consortium: Consortium, record_file: Path) -> None:
    """Python's standard library has no BLS, so the product's offline verifier checks the signatures."""
    lines = {json.dumps(receipt) + "\n" for receipt in list_receipts(read_events(record_file))}
    Path("receipts.jsonl").write_text("".join(lines))
    result = consortium.try_command("receipt verify --genesis genesis.json receipts.jsonl")
    consortium.recorder.add_event("signature_check", exit_code=result.returncode, error=result.stderr)


def run_check() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, required=True, help="also selects 4 or 7 validators, the liars and the archives")
    parser.add_argument("--duration-seconds", type=int, default=240, help="of the faults, after any rolling upgrade")
    parser.add_argument("--upgrade", action="store_true", help=f"start with release {PREVIOUS}, and upgrade during the faults")
    parser.add_argument("--base-port", type=int, default=24000, help=f"the first of {PORT_COUNT} ports")
    parser.add_argument("--keep-files", action="store_true", help="keep the record and the logs also after a pass")
    parser.add_argument("--plant-defects", action="store_true", help="then test the checker itself, which takes a minute")
    arguments = parser.parse_args()
    build_releases([PREVIOUS, CURRENT] if arguments.upgrade else [CURRENT])
    subprocess.run([REPOSITORY_ROOT / "nauset-lab", "--help"], check=True, capture_output=True)
    for release in [PREVIOUS, CURRENT] if arguments.upgrade else [CURRENT]:
        subprocess.run([get_launcher(release), "aot-cache"], check=True, capture_output=True)
    # About twenty JVMs share the cores, and most live for under a minute.
    os.environ.setdefault("NAUSET_JAVA_OPTS", "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1 -Xmx1500m")
    directory = Path(tempfile.mkdtemp(prefix=f"nauset-end-to-end-{arguments.seed}-"))
    print(f"directory={directory}", flush=True)
    # PostgreSQL may run as another user.
    directory.chmod(0o711)
    (directory / "cluster").mkdir()
    os.chdir(directory / "cluster")
    record_file = directory / "record.jsonl"
    with ExitStack() as cleanups:
        consortium = Consortium(cleanups, Recorder(record_file), arguments.seed, arguments.base_port, arguments.upgrade)
        run = Run(consortium, arguments.seed, arguments.duration_seconds)
        cleanups.callback(run.stop_tasks)
        run.run_task(run.run_phases)
    verify_signatures(consortium, record_file)
    events = read_events(record_file)
    if not print_verdict(events):
        return 1
    if arguments.plant_defects and (undetected_defects := list_undetected_defects(events)):
        print(f"FAILED: the checker accepts the planted defects {undetected_defects}")
        return 1
    if not arguments.keep_files:
        shutil.rmtree(directory)
    print(f"PASSED seed={arguments.seed}")
    return 0


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    sys.exit(run_check())
