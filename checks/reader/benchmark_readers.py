#!/usr/bin/env python3
"""Measures how fast the HTTP reader and the Kafka connector replay sealed payments, and their lag under a steady load."""

import argparse
import base64
import contextlib
import http.client
import json
import signal
import statistics
import threading
import time
from collections.abc import Iterator

from kafka_processes import KafkaProcesses
from reader_deployment import CURSOR_NAMES, NAUSET, ReaderDeployment, create_payload, send_request, wait_until

GATEWAY_COUNT = 3
BATCHES_PER_SECOND = 400
LAG_SAMPLE_INTERVAL = 100


class Consumer:
    """Checks that the cursors are consecutive and the plaintexts right."""

    def __init__(self, stream: str):
        self.stream = stream
        self.next_cursor = 0
        self.payment_count = 0
        self.payment_indexes: set[int] = set()
        self.first_time = 0.0
        self.last_time = 0.0
        self.lags_millis: list[float] = []
        self.error = ""

    def handle_record(self, record: dict) -> None:
        if "watermark" in record:
            return
        if record[CURSOR_NAMES[self.stream]] != self.next_cursor:
            self.error = f"record={record}; expected cursor={self.next_cursor}"
        if self.stream == "inbox":
            payload = base64.b64decode(record["payload_base64"])
            index = int(payload.split(maxsplit=2)[1])
            if payload != create_payload(index) or index in self.payment_indexes:
                self.error = f"record={record} has a wrong or repeated payment"
            self.payment_indexes.add(index)
        self.next_cursor += 1
        if record.get("kind", "instruction") == "instruction":
            if self.payment_count % LAG_SAMPLE_INTERVAL == 0:
                self.last_time = time.time()
                self.first_time = self.first_time or self.last_time
                self.lags_millis.append(self.last_time * 1000 - record["timestamp"])
            self.payment_count += 1

    def wait_for_payments(self, expected_count: int) -> None:
        wait_until(f"payment_count={expected_count} have arrived", lambda: self.error or self.payment_count >= expected_count)
        if self.error:
            raise SystemExit(self.error)


@contextlib.contextmanager
def consume_http(deployment: ReaderDeployment, consumer: Consumer) -> Iterator[None]:
    port = deployment.allocate_port()
    command: list[object] = [NAUSET, "reader", "serve", "--config", deployment.reader_config, "--listen", f"127.0.0.1:{port}"]
    command += ["--keyring", deployment.keyring_directory, "--state-dir", deployment.state_directory]
    server = deployment.start_server(port, command, signal.SIGKILL)
    wait_until("the reader is ready", lambda: send_request(server, "GET", "/readyz")[0] == 200)
    headers = {"Authorization": f"Bearer {(deployment.state_directory / 'token').read_text().strip()}"}
    is_stopped = threading.Event()

    def read_pages() -> None:
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port)) as connection:
            while not is_stopped.is_set():
                path = f"/v1/{consumer.stream}?wait_seconds=1&from_{CURSOR_NAMES[consumer.stream]}={consumer.next_cursor}"
                connection.request("GET", path, headers=headers)
                for entry in json.load(connection.getresponse())["entries"]:
                    consumer.handle_record(entry)

    thread = threading.Thread(target=read_pages, daemon=True)
    thread.start()
    yield
    is_stopped.set()
    thread.join()
    server.kill_process()


@contextlib.contextmanager
def consume_kafka(kafka: KafkaProcesses, consumer: Consumer) -> Iterator[None]:
    kafka.start_consumer(consumer.stream, "read_committed", consumer.handle_record)
    kafka.configure_connector(consumer.stream, consumer.stream)
    yield
    kafka.stop_connector(consumer.stream)


def generate_batch_sizes(rate: int, duration_seconds: int) -> Iterator[int]:
    start_time = time.monotonic()
    for index in range(duration_seconds * BATCHES_PER_SECOND):
        time.sleep(max(0, start_time + index / BATCHES_PER_SECOND - time.monotonic()))
        yield rate // BATCHES_PER_SECOND


def measure_consumer(deployment: ReaderDeployment, consumer: Consumer, rate: int, duration_seconds: int) -> dict:
    consumer.wait_for_payments(deployment.payment_count)
    result = {
        "replayed_count": consumer.payment_count,
        "replay_rate": round(consumer.payment_count / (consumer.last_time - consumer.first_time)),
    }
    if duration_seconds:
        consumer.lags_millis.clear()
        consumer.first_time = 0.0
        deployment.submit_payments(generate_batch_sizes(rate, duration_seconds), GATEWAY_COUNT)
        consumer.wait_for_payments(deployment.payment_count)
        percentiles = statistics.quantiles(consumer.lags_millis, n=100)
        result["live_rate"] = round(rate * duration_seconds / (consumer.last_time - consumer.first_time))
        result |= {"lag_p50_ms": round(percentiles[49]), "lag_p99_ms": round(percentiles[98])}
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--interface", choices=["http", "kafka"], help="default: both")
    parser.add_argument("--payments", type=int, default=1_000_000, help="the size of the first replay")
    parser.add_argument("--rate", type=int, default=40_000, help="the payments per second of the steady load")
    parser.add_argument("--seconds", type=int, default=15, help="the duration of the steady load after each replay, or 0")
    parser.add_argument("--base-port", type=int, default=17600, help="the first of 17 free ports")
    arguments = parser.parse_args()
    with ReaderDeployment(arguments.base_port) as deployment:
        deployment.start_cluster()
        for index in range(GATEWAY_COUNT):
            # With a key block per payment, one inbox at this rate needs about 20 cores.
            config_file = deployment.cluster_directory / f"gateways/{index}.toml"
            config_file.write_text("shares_key_blocks = true\n" + config_file.read_text())
        deployment.submit_payments([100] * (arguments.payments // 100), GATEWAY_COUNT)
        for interface in [arguments.interface] if arguments.interface else ["http", "kafka"]:
            kafka = KafkaProcesses(deployment) if interface == "kafka" else None
            for stream in CURSOR_NAMES:
                consumer = Consumer(stream)
                with consume_kafka(kafka, consumer) if kafka else consume_http(deployment, consumer):
                    result = measure_consumer(deployment, consumer, arguments.rate, arguments.seconds)
                print(interface, stream, json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
