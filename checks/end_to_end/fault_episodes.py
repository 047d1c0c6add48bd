"""Draws episodes of overlapping faults. They stay within the fault model: at most f validators lie or lack their data."""

import contextlib
import random
import shutil
import sqlite3
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager
from functools import partial
from pathlib import Path
from subprocess import check_call

from consortium import CURRENT, JOURNAL_MEMBERS, Consortium, count_tolerated_faults
from link_proxy import Direction, Mode
from payment_load import Payer, PaymentLoad
from service_process import Service

# A description, the names of the services that it stops or pauses, and its effect.
Fault = tuple[str, list[str], AbstractContextManager[None]]

SQLITE_JOURNAL = Path("state/gateway-sqlite/journal.sqlite")
BURST_THREAD_COUNT = 8
DURATIONS_SECONDS = 5 * [0.2, 0.2, 1, 1, 3, 3, 7, 13] + [35]


def replace_directory(directory: str, source: str | None) -> None:
    shutil.rmtree(directory, ignore_errors=True)
    if source:
        check_call(["cp", "-a", source, directory])


def keep_directory(directory: str) -> None:
    """Its order and its files are checked at the end, which keeps the outage short."""
    replace_directory(f"lost/{Path(directory).name}-{time.time_ns()}", directory)


def list_directions(sources: list[str], destinations: list[str], is_symmetric: bool) -> list[Direction]:
    directions = [(source, destination) for source in sources for destination in destinations]
    return directions + [direction[::-1] for direction in directions if is_symmetric]


def flip_bit(generator: random.Random, files: list[Path]) -> None:
    if files := sorted(file for file in files if file.stat().st_size):
        file = generator.choice(files)
        with file.open("r+b") as output:
            offset = output.seek(generator.randrange(file.stat().st_size))
            value = output.read(1)[0] ^ 1 << generator.randrange(8)
            output.seek(offset)
            output.write(bytes([value]))


class FaultInjector:
    def __init__(self, consortium: Consortium, load: PaymentLoad, generator: random.Random):
        self.consortium = consortium
        self.load = load
        self.generator = generator
        self.recorder = consortium.recorder
        # Validators that may lack data, until they sign again and have fetched their blocks.
        self.recovering_indexes: set[int] = set()
        # False if PostgreSQL's backup may precede the creation of the journal's tables.
        self.backup_has_tables = False
        # True once an instance has been ready since the running database last lost its tables.
        self.database_has_tables = False
        Path("backups").mkdir()
        Path("lost").mkdir()

    def fork_generator(self) -> random.Random:
        return random.Random(self.generator.random())

    def run_episode(self, planned_faults: list[Fault], reserved_names: list[str]) -> None:
        self.update_recovering_indexes()
        weights: dict[Callable[[], Fault], int] = {
            self.draw_validator_crash: 5,
            self.draw_validator_data_loss: 5,
            self.draw_partition: 4,
            self.draw_client_cut: 4,
            self.draw_client_crash: 6,
            self.draw_database_crash: 2,
            self.draw_journal_loss: 4,
            self.draw_observer_data_loss: 1,
            self.draw_overload: 2,
            self.draw_promotion: 2,
        }
        faults = list(planned_faults)
        for draw_fault in self.generator.choices(list(weights), list(weights.values()), k=self.generator.randint(3, 8)):
            fault = draw_fault()
            if set(fault[1]).isdisjoint(reserved_names + [name for _, names, _ in faults for name in names]):
                faults.append(fault)
        with ThreadPoolExecutor(len(faults) + 1) as executor:
            futures = [
                executor.submit(self.apply_fault, fault, self.generator.uniform(0, 5), self.generator.choice(DURATIONS_SECONDS))
                for fault in faults
            ]
        for future in futures:
            future.result()

    def apply_fault(self, fault: Fault, delay_seconds: float, duration_seconds: float) -> None:
        description, names, effect = fault
        time.sleep(delay_seconds)
        self.recorder.add_step("fault", description=description, names=names, duration_seconds=duration_seconds)
        with effect:
            time.sleep(duration_seconds)
        self.recorder.add_event("fault_end", description=description, names=names)

    def update_recovering_indexes(self) -> None:
        for index in list(self.recovering_indexes):
            validator = self.consortium.get_validator(index)
            if validator.is_ready() and validator.read_metric("nauset_missing_block_height") == 0:
                self.recovering_indexes.remove(index)

    @contextmanager
    def stop_services(
        self, services: list[Service], method: str, change_files: Callable[[], None] = lambda: None
    ) -> Iterator[None]:
        if method == "pause":
            with contextlib.ExitStack() as pauses:
                for service in services:
                    pauses.enter_context(service.pause_process())
                yield
            return
        with ThreadPoolExecutor(len(services)) as executor:
            list(executor.map(lambda service: service.stop_process(method), services))
        change_files()
        yield
        for service in services:
            self.consortium.restart_service(service)

    def create_stop(self, description: str, services: list[Service], method: str, *change_files: Callable[[], None]) -> Fault:
        return description, [service.name for service in services], self.stop_services(services, method, *change_files)

    def create_upgrade(self, index: int) -> Fault:
        validator = self.consortium.get_validator(index)
        return self.create_stop(
            "upgrade", [validator], "terminate", lambda: self.consortium.releases.update({validator.name: CURRENT})
        )

    def draw_validators(self) -> list[Service]:
        validators = self.consortium.list_validators()
        fault_count = count_tolerated_faults(len(validators))
        return self.generator.sample(validators, self.generator.choice([1, 1, 1, fault_count, fault_count + 1, len(validators)]))

    def draw_validator_crash(self) -> Fault:
        method = self.generator.choice(["kill", "power_loss", "power_loss", "pause", "pause", "terminate"])
        return self.create_stop(method, self.draw_validators(), method)

    def try_start_recovery(self, index: int) -> bool:
        faulty_indexes = self.recovering_indexes | {index, *self.consortium.liars}
        is_tolerated = len(faulty_indexes) <= count_tolerated_faults(self.consortium.initial_count)
        if is_tolerated:
            self.recovering_indexes.add(index)
        return is_tolerated

    def draw_promotion(self) -> Fault:
        consortium = self.consortium
        others = [validator.name for validator in consortium.list_validators()[1:]]
        outage = self.generator.choice(
            [self.create_stop(method, [consortium.get_validator(0)], method) for method in ("kill", "power_loss", "pause")]
            + [("hold", [], consortium.proxy.apply_mode("hold", list_directions(["validator-0"], others, True)))]
        )
        if 0 in consortium.liars or not consortium.can_seal.is_set() or not self.try_start_recovery(0):
            return self.draw_validator_crash()
        return f"promotion after {outage[0]}", ["validator-0", "observer"], self.promote_standby(outage[2])

    @contextmanager
    def promote_standby(self, outage: AbstractContextManager[None]) -> Iterator[None]:
        """The first site returns while the standby signs."""
        if not self.consortium.share_lock.acquire(blocking=False):
            yield
            return
        try:
            replace_directory("observer/keys", "validators/0/keys")
            with outage:
                self.consortium.repeat_command("observer promote --config observer/observer.toml")
                self.recorder.add_step("promotion")
            yield
            self.consortium.repeat_command("observer demote --config observer/observer.toml")
        finally:
            self.consortium.share_lock.release()

    def draw_validator_data_loss(self) -> Fault:
        consortium, generator = self.consortium, self.fork_generator()
        index = generator.choice(consortium.list_honest_indexes())
        validator, directory, backup = consortium.get_validator(index), f"validators/{index}", f"backups/validator-{index}"
        release = consortium.releases[validator.name]
        actions = ["wipe", "wipe_with_archive", "flip_bit"] + (
            ["restore", "restore_unmarked"] if Path(backup).exists() else ["backup"]
        )
        action = generator.choice(actions)
        if action != "backup" and not self.try_start_recovery(index):
            action = "backup"

        def change_files() -> None:
            if action == "backup":
                replace_directory(backup, f"{directory}/data")
                return
            keep_directory(directory)
            if action == "flip_bit":
                flip_bit(generator, [file for file in Path(directory, "data").rglob("*") if file.is_file()])
            else:
                replace_directory(f"{directory}/data", backup if action.startswith("restore") else None)
            if action == "restore":
                consortium.run_command(f"validator mark-recovering --config {directory}/validator.toml", release)
            if action == "wipe_with_archive" and index in consortium.archivers:
                replace_directory(f"{directory}/archive", None)
                Path(directory, "archive").mkdir()
                consortium.run_command(f"validator init-archive --new-volume --config {directory}/validator.toml", release)

        return self.create_stop(action, [validator], "kill", change_files)

    def create_cut(self, sources: list[str], destinations: list[str]) -> Fault:
        modes: list[tuple[Mode, bool]] = [("hold", True), ("hold", True), ("hold", False), ("reset", True)]
        mode, is_symmetric = self.generator.choice(modes)
        if self.generator.random() < 0.5:
            sources, destinations = destinations, sources
        description = f"{mode} {','.join(sources)} {'<->' if is_symmetric else '->'} {','.join(destinations)}"
        return description, [], self.consortium.proxy.apply_mode(mode, list_directions(sources, destinations, is_symmetric))

    def draw_partition(self) -> Fault:
        names = [validator.name for validator in self.consortium.list_validators()]
        self.generator.shuffle(names)
        side_size = self.generator.choice([1, 1, 2, len(names) // 2])
        return self.create_cut(
            names[:side_size], names[side_size : self.generator.choice([side_size + 1, len(names), len(names)])]
        )

    def draw_client_cut(self) -> Fault:
        name = self.generator.choice(["submit", *(service.name for service in self.list_clients())])
        destinations = [validator.name for validator in self.draw_validators()]
        if name == "reader-0":
            destinations = ["observer"]
        elif "postgresql" in name:
            destinations = self.generator.choice([destinations, ["database"], [*destinations, "database"]])
        return self.create_cut([name], destinations)

    def list_clients(self) -> list[Service]:
        return [
            service
            for prefix in ("gateway", "gateway", "reader", "observer")
            for service in self.consortium.list_services(prefix)
        ]

    def draw_client_crash(self) -> Fault:
        service = self.generator.choice(self.list_clients())
        method = self.generator.choice(["kill", "kill", "pause", "pause", "terminate"])
        if method != "pause" and service.name != "observer" and self.generator.random() < 0.5:
            revert_file = partial(self.consortium.revert_epoch_file, service.name, self.fork_generator())
            return self.create_stop("epoch_file_loss", [service], method, revert_file)
        return self.create_stop(method, [service], method)

    def draw_database_crash(self) -> Fault:
        method = self.generator.choice(["kill", "pause"])
        return self.create_stop(method, [self.consortium.services["database"]], method)

    def draw_journal_loss(self) -> Fault:
        consortium, generator = self.consortium, self.fork_generator()
        journal = generator.choice(list(JOURNAL_MEMBERS))
        backup = f"backups/{journal}"
        action = generator.choice(["wipe", "restore", "restore"] if Path(backup).exists() else ["wipe", "backup", "backup"])
        instances = consortium.list_services(f"gateway-{journal}")
        if not consortium.can_seal.is_set():
            # Only protocol version 4 promises to survive the loss of a journal.
            action = "backup"
        if journal == "postgresql":
            self.database_has_tables |= any(instance.is_ready() for instance in instances)

        def change_files() -> None:
            if action != "backup":
                consortium.scan_for_plaintext("database" if journal == "postgresql" else str(SQLITE_JOURNAL.parent))
            if journal == "postgresql":
                source, destination = ("database", backup) if action == "backup" else (backup, "database")
                replace_directory(destination, None if action == "wipe" else source)
                if action == "backup":
                    self.backup_has_tables = self.database_has_tables
                else:
                    self.database_has_tables = action == "restore" and self.backup_has_tables
            elif action == "backup":
                with contextlib.closing(sqlite3.connect(SQLITE_JOURNAL)) as connection:
                    Path(backup).unlink(missing_ok=True)
                    connection.execute("VACUUM INTO ?", [backup])
            else:
                for file in SQLITE_JOURNAL.parent.glob("journal.sqlite*"):
                    file.unlink()
                if action == "restore":
                    shutil.copy(backup, SQLITE_JOURNAL)
            if action != "backup":
                self.recorder.add_event("journal_loss", sender=JOURNAL_MEMBERS[journal])

        # PostgreSQL is restored under its running instances, which need a restart only if the tables are gone.
        loses_tables = action == "wipe" or (action == "restore" and not self.backup_has_tables)
        services = instances if journal == "sqlite" else [consortium.services["database"], *(instances if loses_tables else [])]
        return self.create_stop(f"journal_{action}", services, "kill", change_files)

    def draw_observer_data_loss(self) -> Fault:
        action = self.generator.choice(["wipe", "restore" if Path("backups/observer").exists() else "backup"])

        def change_files() -> None:
            if action == "backup":
                replace_directory("backups/observer", "observer/data")
            else:
                keep_directory("observer")
                replace_directory("observer/data", "backups/observer" if action == "restore" else None)

        return self.create_stop(action, [self.consortium.services["observer"]], "kill", change_files)

    def draw_overload(self) -> Fault:
        return "overload", ["burst"], self.apply_overload(self.fork_generator())

    @contextmanager
    def apply_overload(self, generator: random.Random) -> Iterator[None]:
        """Both gateways get payments at the callers' highest rate, while the links between validators are narrow."""
        names = [validator.name for validator in self.consortium.list_validators()]
        size_bytes = generator.choice([300, 8000, 20_000])
        is_over = threading.Event()
        journals = list(JOURNAL_MEMBERS) * (BURST_THREAD_COUNT // len(JOURNAL_MEMBERS))
        payers = [Payer(self.load, journal, random.Random(generator.random())) for journal in journals]
        with self.consortium.proxy.apply_mode("throttle", list_directions(names, names, False)):
            with ThreadPoolExecutor(len(payers)) as executor:
                futures = [executor.submit(payer.run_burst, is_over, 600, size_bytes) for payer in payers]
                yield
                is_over.set()
        for future in futures:
            future.result()
