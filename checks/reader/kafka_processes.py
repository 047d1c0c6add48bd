"""One Kafka broker and one Connect worker with the connector's plugin, on Java 17."""

import json
import signal
import subprocess
import threading
from collections.abc import Callable
from pathlib import Path

from reader_deployment import REPOSITORY_ROOT, ReaderDeployment, send_request, wait_until

CHECK_DIRECTORY = Path(__file__).resolve().parent
KAFKA_CLUSTER_ID = "bmF1c2V0LWNoZWNrLTAwMQ"


class KafkaProcesses:
    """Uses three ports. The deployment ends the processes."""

    def __init__(self, deployment: ReaderDeployment, *java_options: str):
        self.deployment = deployment
        java_file = subprocess.check_output([CHECK_DIRECTORY / "build-kafka"], text=True).strip()
        self.java_command = [java_file, "-Xmx1g", *java_options, "-cp", f"{CHECK_DIRECTORY}/kafka-runtime/target/dependency/*"]
        self.java_command.append("-Dorg.slf4j.simpleLogger.defaultLogLevel=warn")
        broker_port, controller_port, worker_port = (deployment.allocate_port() for _ in range(3))
        self.broker_address = f"127.0.0.1:{broker_port}"
        self.start_broker(broker_port, controller_port)
        self.start_worker(worker_port)

    def write_properties(self, name: str, properties: dict[str, object]) -> Path:
        file = self.deployment.directory / f"{name}.properties"
        file.write_text("".join(f"{key}={value}\n" for key, value in properties.items()))
        return file

    def start_broker(self, port: int, controller_port: int) -> None:
        listeners = f"PLAINTEXT://{self.broker_address},CONTROLLER://127.0.0.1:{controller_port}"
        properties: dict[str, object] = {
            "process.roles": "broker,controller",
            "node.id": 1,
            "controller.quorum.voters": f"1@127.0.0.1:{controller_port}",
            "listeners": listeners,
            "advertised.listeners": listeners,
            "controller.listener.names": "CONTROLLER",
            "log.dirs": self.deployment.directory / "kafka",
            "offsets.topic.replication.factor": 1,
            "offsets.topic.num.partitions": 1,
            "transaction.state.log.replication.factor": 1,
            "transaction.state.log.min.isr": 1,
            "transaction.state.log.num.partitions": 1,
            "group.initial.rebalance.delay.ms": 0,
        }
        file = self.write_properties("broker", properties)
        format_command = ["kafka.tools.StorageTool", "format", "-t", KAFKA_CLUSTER_ID, "-c", str(file)]
        subprocess.run(self.java_command + format_command, check=True, capture_output=True)
        self.deployment.start_server(port, [*self.java_command, "kafka.Kafka", file], signal.SIGKILL)

    def start_worker(self, port: int) -> None:
        plugin_directory = self.deployment.directory / "plugins"
        plugin_directory.mkdir()
        (plugin_directory / "nauset-kafka").symlink_to(REPOSITORY_ROOT / "modules/nauset-kafka/target/lib")
        properties: dict[str, object] = {
            "bootstrap.servers": self.broker_address,
            "group.id": "connect",
            "listeners": f"http://127.0.0.1:{port}",
            "rest.advertised.host.name": "127.0.0.1",
            "exactly.once.source.support": "enabled",
            "key.converter": "org.apache.kafka.connect.json.JsonConverter",
            "value.converter": "org.apache.kafka.connect.json.JsonConverter",
            "plugin.path": plugin_directory,
            "plugin.discovery": "service_load",
            "scheduled.rebalance.max.delay.ms": 0,
            "offset.storage.partitions": 1,
            "status.storage.partitions": 1,
        }
        for name in ("config", "offset", "status"):
            properties |= {f"{name}.storage.topic": f"connect-{name}", f"{name}.storage.replication.factor": 1}
        properties |= {f"{prefix}enable.metrics.push": "false" for prefix in ("", "producer.", "consumer.")}
        self.worker_properties = properties
        main_class = "org.apache.kafka.connect.cli.ConnectDistributed"
        command: list[object] = [*self.java_command, main_class, self.write_properties("worker", properties)]
        self.worker = self.deployment.start_server(port, command, signal.SIGKILL)

    def restart_worker(self, overrides: dict[str, object] | None = None) -> None:
        self.worker.kill_process()
        self.write_properties("worker", self.worker_properties | (overrides or {}))
        self.worker.start_process()

    def call_worker(self, method: str, path: str, document: object = None) -> dict:
        """Repeats an idempotent request while the worker starts or rebalances."""
        body = None if document is None else json.dumps(document).encode()
        replies = []

        def send_once() -> bool:
            status_code, text = send_request(self.worker, method, path, body, {"Content-Type": "application/json"}, 60)
            if status_code == 400:
                raise ValueError(text)
            replies.append(text)
            return 200 <= status_code < 300

        wait_until(f"the worker accepts {method} {path}", send_once)
        return json.loads(replies[-1] or "{}")

    def configure_connector(self, name: str, stream: str, overrides: dict[str, object] | None = None) -> None:
        """Uses the configuration in docs/kafka.md, with the connector's name as its topic."""
        page = (REPOSITORY_ROOT / "docs/kafka.md").read_text()
        properties = json.loads(page.split("```json\n")[1].split("```")[0])
        properties |= {"topic": name, "offsets.storage.topic": f"{name}-offsets"}
        properties |= {"nauset.config": self.deployment.reader_config, "nauset.stream": stream}
        properties |= {"nauset.keyring": self.deployment.keyring_directory, **(overrides or {})}
        if stream == "entries":
            del properties["nauset.keyring"], properties["nauset.allow.plaintext"]
        self.call_worker("PUT", f"/connectors/{name}/config", {key: str(value) for key, value in properties.items()})

    def list_tasks(self, name: str) -> list[dict]:
        return self.call_worker("GET", f"/connectors/{name}/status")["tasks"]

    def stop_connector(self, name: str) -> None:
        self.call_worker("PUT", f"/connectors/{name}/stop")
        wait_until(f"connector={name} has no task", lambda: not self.list_tasks(name))

    def start_consumer(self, topic: str, isolation_level: str, listener: Callable[[dict], object]) -> None:
        """Passes each record's value to listener, on another thread."""
        command = [*self.java_command, str(CHECK_DIRECTORY / "TopicPrinter.java"), self.broker_address, topic, isolation_level]
        with (self.deployment.directory / "consumers.log").open("a") as log:
            process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log)
        self.deployment.callback(process.wait)
        self.deployment.callback(process.kill)

        def read_records() -> None:
            for line in process.stdout or []:
                # The kill can truncate the last line.
                if line.endswith(b"\n"):
                    listener(json.loads(line))

        threading.Thread(target=read_records, daemon=True).start()
