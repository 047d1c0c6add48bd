#!/usr/bin/env python3
"""Checks that a read_committed consumer gets each entry of the order and of an inbox once, although the worker is killed."""

import argparse
import base64
import time
from collections.abc import Iterator

from kafka_processes import KafkaProcesses
from reader_deployment import CURSOR_NAMES, ReaderDeployment, create_payload, wait_until

BATCH_SIZE = 1000
# The transaction stays open until the task ends. The worker uses transactions although they are not required.
OPEN_TRANSACTION: dict[str, object] = {
    "exactly.once.support": "requested",
    "transaction.boundary": "interval",
    "transaction.boundary.interval.ms": 900_000,
    "producer.override.transaction.timeout.ms": 900_000,
}


def count_payments(records: list[dict]) -> int:
    return sum("position" in record and record.get("kind", "instruction") == "instruction" for record in list(records))


def wait_for_watermark(records: list[dict], min_millis: int) -> None:
    wait_until(f"a watermark reaches min_millis={min_millis}", lambda: records[-1].get("watermark", 0) >= min_millis)


def check_records(stream: str, records: list[dict], expected_entries: list[dict]) -> None:
    entries = [record for record in records if "watermark" not in record]
    if entries != expected_entries:
        cursors = [entry[CURSOR_NAMES[stream]] for entry in entries]
        raise SystemExit(
            f"stream={stream} has entry_count={len(entries)} and distinct_count={len(set(cursors))}, "
            f"which differ from the {len(expected_entries)} expected entries"
        )
    watermark, entry_count = 0, 0
    for record in records:
        if "watermark" in record:
            is_valid = record["watermark"] > watermark and record[f"next_{CURSOR_NAMES[stream]}"] == entry_count
            watermark = record["watermark"]
        else:
            is_valid = record["timestamp"] >= watermark
            entry_count += 1
        if not is_valid:
            raise SystemExit(f"stream={stream} has record={record} after watermark={watermark} and entry_count={entry_count}")


class Check:
    def __init__(self, deployment: ReaderDeployment):
        self.deployment = deployment
        self.kafka = KafkaProcesses(deployment, "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1")
        deployment.start_cluster()
        self.committed_records = {stream: self.collect_records(stream, "read_committed") for stream in CURSOR_NAMES}

    def collect_records(self, topic: str, isolation_level: str) -> list[dict]:
        records: list[dict] = []
        self.kafka.start_consumer(topic, isolation_level, records.append)
        return records

    def wait_for_payments(self, description: str, records_by_stream: dict[str, list[dict]]) -> None:
        expected_count = self.deployment.payment_count
        wait_until(description, lambda: min(map(count_payments, records_by_stream.values())) >= expected_count)
        print(f"{time.strftime('%X')} payment_count={expected_count}: {description}", flush=True)

    def restart_connectors(self, overrides: dict[str, object]) -> None:
        for stream in CURSOR_NAMES:
            self.kafka.stop_connector(stream)
            self.kafka.configure_connector(stream, stream, overrides)
            self.kafka.call_worker("PUT", f"/connectors/{stream}/resume")

    def wait_for_failure(self, name: str, cause: str) -> None:
        wait_until(
            f"connector={name} fails with cause={cause!r}",
            lambda: any(cause in task.get("trace", "") for task in self.kafka.list_tasks(name)),
        )

    def copy_history(self) -> None:
        self.deployment.submit_payments([BATCH_SIZE])
        for stream in CURSOR_NAMES:
            self.kafka.configure_connector(stream, stream)
        self.wait_for_payments("the history is committed", self.committed_records)

    def kill_worker_inside_transaction(self) -> None:
        written_records = {stream: self.collect_records(stream, "read_uncommitted") for stream in CURSOR_NAMES}
        self.restart_connectors(OPEN_TRANSACTION)
        self.deployment.submit_payments([BATCH_SIZE])
        self.wait_for_payments("open transactions hold new entries", written_records)
        if max(map(count_payments, self.committed_records.values())) != BATCH_SIZE:
            raise SystemExit("a transaction was committed before the kill")
        self.kafka.restart_worker()
        self.restart_connectors({})
        self.wait_for_payments("the aborted entries are written again", self.committed_records)

    def kill_worker_under_load(self) -> None:
        records, start_count = self.committed_records["inbox"], self.deployment.payment_count

        def generate_batch_sizes() -> Iterator[int]:
            for index in range(100):
                if index == 80:
                    wait_until("the load reaches Kafka", lambda: count_payments(records) > start_count)
                    self.kafka.restart_worker()
                time.sleep(0.05)
                yield 50

        self.deployment.submit_payments(generate_batch_sizes())
        self.wait_for_payments("the load is committed", self.committed_records)

    def run_worker_without_transactions(self) -> None:
        """Such a worker would repeat the entries since its last offset after a kill."""
        self.kafka.restart_worker({"exactly.once.source.support": "disabled"})
        self.deployment.submit_payments([BATCH_SIZE])
        for stream in CURSOR_NAMES:
            self.wait_for_failure(stream, "this worker uses no transactions")
        self.kafka.restart_worker()
        self.wait_for_payments("a worker with transactions has resumed", self.committed_records)

    def start_beyond_the_end(self) -> None:
        self.kafka.configure_connector("ahead", "inbox", {"nauset.from": self.deployment.payment_count + 1})
        self.wait_for_failure("ahead", f"exceeds the end at ordinal={self.deployment.payment_count}")

    def install_missing_key(self) -> None:
        keyring_directory = self.deployment.directory / "empty-keyring"
        keyring_directory.mkdir(mode=0o700)
        records = self.collect_records("late-key", "read_committed")
        self.kafka.configure_connector("late-key", "inbox", {"nauset.keyring": keyring_directory})
        self.wait_for_failure("late-key", "ordinal=0 has status=key_unavailable")
        for file in self.deployment.keyring_directory.glob("*.key"):
            (keyring_directory / file.name).hardlink_to(file)
        self.kafka.call_worker("POST", "/connectors/late-key/tasks/0/restart")
        self.committed_records["late-key"] = records
        self.wait_for_payments("a task with a late key has resumed", self.committed_records)

    def rewind_offset(self) -> None:
        """Changes an offset as docs/kafka.md describes, and sends the resumed records to a new topic."""
        self.kafka.stop_connector("inbox")
        (stored,) = self.kafka.call_worker("GET", "/connectors/inbox/offsets")["offsets"]
        if (stored["offset"] or {}).get("next_ordinal") != self.deployment.payment_count:
            raise SystemExit(f"the worker reports offset={stored}; expected next_ordinal={self.deployment.payment_count}")
        self.kafka.call_worker("PATCH", "/connectors/inbox/offsets", {"offsets": [stored | {"offset": {"next_ordinal": 5}}]})
        records = self.collect_records("rewound", "read_committed")
        self.kafka.configure_connector("inbox", "inbox", {"topic": "rewound"})
        self.kafka.call_worker("PUT", "/connectors/inbox/resume")
        wait_until("the connector has resumed", lambda: count_payments(records))
        if (ordinal := next(record["ordinal"] for record in records if "ordinal" in record)) != 5:
            raise SystemExit(f"the connector has resumed at ordinal={ordinal}; expected 5")

    def compare_topics(self) -> None:
        inbox = self.deployment.read_inbox()
        if [base64.b64decode(entry["payload_base64"]) for entry in inbox] != list(map(create_payload, range(len(inbox)))):
            raise SystemExit("the inbox differs from the submitted payments")
        for topic, records in self.committed_records.items():
            # A repeated entry would precede this watermark.
            wait_for_watermark(records, inbox[-1]["timestamp"] + 1)
            if topic == "entries":
                check_records("entries", list(records), list(self.deployment.read_entries()))
            else:
                check_records("inbox", list(records), inbox)
        if b"payment " in (self.deployment.directory / f"{self.kafka.worker.port}.log").read_bytes():
            raise SystemExit("the worker's log has a plaintext")
        print("Each topic has each entry once.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--base-port", type=int, default=17600, help="the first of 15 free ports")
    with ReaderDeployment(parser.parse_args().base_port) as deployment:
        check = Check(deployment)
        check.copy_history()
        check.kill_worker_inside_transaction()
        check.kill_worker_under_load()
        check.run_worker_without_transactions()
        check.start_beyond_the_end()
        check.install_missing_key()
        check.compare_topics()
        check.rewind_offset()


if __name__ == "__main__":
    main()
