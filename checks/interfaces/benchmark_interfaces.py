#!/usr/bin/env python3
"""Times the commands, the Java and TypeScript libraries and an HTTP gateway's restart, on a new cluster of four validators.

NAUSET_SOURCE_DIR names the source tree to measure, by default this one. Cases that its release lacks are skipped.
"""

import argparse
import functools
import json
import os
import signal
import statistics
import subprocess
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "gateway"))

from deployment import NAUSET, REPOSITORY_ROOT, Deployment, run_nauset, send_request, wait_until

LIBRARY_SOURCE = Path(__file__).with_name("LibraryBenchmark.java").resolve()
TYPESCRIPT_DIRECTORY = REPOSITORY_ROOT / "clients/typescript"
HAS_INBOXES = (REPOSITORY_ROOT / "docs/inboxes.md").exists()
SEALING_BYTES = 188
MAX_PAYLOAD_BYTES = 32_768
# Bounds a case's duration for small payloads, and its disk space for large ones.
MAX_COUNT = 400_000
MAX_TOTAL_BYTES = 160 << 20
DISTANT_COUNT = 3_000_000
GROUPS = ["commands", "java", "sealed", "typescript", "restart", "distant"]


class Benchmark:
    """Prints one line per case: the wall time and CPU time of the whole process, with its start."""

    def __init__(self, deployment: Deployment, payload_bytes: int):
        self.deployment = deployment
        self.directory = deployment.cluster_directory
        self.payload_bytes = payload_bytes
        self.count = min(MAX_COUNT, MAX_TOTAL_BYTES // payload_bytes)
        self.entry_count = 0

    def print_result(self, name: str, **fields: float) -> None:
        print(name, self.payload_bytes, *(f"{key}={value:g}" for key, value in fields.items()), flush=True)

    def measure_process(self, name: str, command: list[object], count: int, input_file: Path | None = None) -> int:
        """Returns the number of output lines."""
        with open(input_file or os.devnull, "rb") as source:
            start_seconds = time.monotonic()
            process = subprocess.Popen(list(map(str, command)), cwd=self.directory, stdin=source, stdout=subprocess.PIPE)
            with subprocess.Popen(["wc", "-l"], stdin=process.stdout, stdout=subprocess.PIPE) as counter:
                _, status, usage = os.wait4(process.pid, 0)
                seconds = time.monotonic() - start_seconds
                line_count = int(counter.communicate()[0])
        if status:
            raise RuntimeError(f"{name} has wait_status={status}")
        cpu_seconds = usage.ru_utime + usage.ru_stime
        self.print_result(name, seconds=round(seconds, 2), cpu_seconds=round(cpu_seconds, 1), rate=round(count / seconds))
        return line_count

    def measure_command(self, name: str, arguments: str, count: int, input_file: Path | None = None) -> None:
        line_count = self.measure_process(name, [NAUSET, *arguments.split()], count, input_file)
        if line_count != count:
            raise RuntimeError(f"{name} has printed line_count={line_count}; expected {count}")

    def measure_submission(self, name: str, options: str, count: int, payload_bytes: int) -> None:
        input_file = self.deployment.directory / "lines"
        with input_file.open("wb") as file:
            file.writelines((b"%d " % index).ljust(payload_bytes, b"x") + b"\n" for index in range(count))
        self.measure_command(name, f"submit --config gateways/1.toml {options}", count, input_file)
        self.entry_count += count

    def measure_commands(self) -> None:
        self.measure_submission("submit_one", "", 1, self.payload_bytes)
        self.measure_submission("submit", "", self.count, self.payload_bytes)
        count = self.entry_count
        self.measure_command("tail_one", "tail --config reader.toml --from 0 --count 1", 1)
        self.measure_command("tail", f"tail --config reader.toml --from 0 --count {count}", count)
        self.measure_command("export", f"export --config reader.toml --to {count}", count)
        self.measure_command("export_stored", f"export --genesis genesis.json --to {count} validators/0/data", count)

    def measure_java(self) -> None:
        class_directory = self.deployment.directory / "classes"
        class_path = f"{REPOSITORY_ROOT}/modules/nauset-cli/target/lib/*:{class_directory}"
        script = 'source "$0/scripts/lib/java.sh"; find_jdk; echo "$JAVA_HOME"'
        java_home = subprocess.check_output(["bash", "-c", script, REPOSITORY_ROOT], text=True).strip()
        subprocess.check_call([f"{java_home}/bin/javac", "-proc:none", "-cp", class_path, "-d", class_directory, LIBRARY_SOURCE])
        java: list[object] = [f"{java_home}/bin/java", "--enable-native-access=ALL-UNNAMED"]
        java += ["--sun-misc-unsafe-memory-access=allow", "-cp", class_path, LIBRARY_SOURCE.stem]
        self.measure_process("java_submit", [*java, "submit", "gateways/2.toml", self.count, self.payload_bytes], self.count)
        self.entry_count += self.count
        self.measure_process("java_read", [*java, "read", "reader.toml", self.entry_count], self.entry_count)

    def measure_sealed(self) -> None:
        for member_index in (0, 1):
            member_directory = self.directory / f"members/{member_index}"
            run_nauset(
                "member", "publish-key", "--config", member_directory / "member.toml", "--keyring", member_directory / "keyring"
            )
        config_file = self.directory / "gateways/1.toml"
        config_file.write_text("shares_key_blocks = true\n" + config_file.read_text())
        self.measure_submission("submit_sealed", "--to index:0", self.count, self.get_sealable_bytes())
        arguments = f"inbox tail --config reader.toml --keyring members/0/keyring --from 0 --count {self.count}"
        self.measure_command("inbox_tail", arguments, self.count)

    def get_sealable_bytes(self) -> int:
        return min(self.payload_bytes, MAX_PAYLOAD_BYTES - SEALING_BYTES)

    def measure_typescript(self) -> None:
        """Needs `npm ci` and `npm run build`. Its times exclude the start."""
        environment = os.environ | {"NAUSET_CLUSTER_DIRECTORY": str(self.directory), "NAUSET_COMMAND": str(NAUSET)}
        command = ["node", "dist/test/benchmark.js", str(self.count // 4), str(self.get_sealable_bytes())]
        output = subprocess.check_output(command, cwd=TYPESCRIPT_DIRECTORY, env=environment)
        for result in map(json.loads, output.splitlines()):
            if "name" in result:
                name = "typescript_" + result["name"].replace(" ", "_")
                self.print_result(name, cpu_micros=result["cpu_micros_each"], rate=result["per_second"])

    def measure_distant(self) -> None:
        """Reads from validators that are 143 ms away, and from one of them. Needs 12 times the payloads' size on disk."""
        self.measure_submission("submit_long", "", DISTANT_COUNT - self.entry_count, self.payload_bytes)
        validators = json.loads((self.directory / "genesis.json").read_text())["members"]
        ports = {self.deployment.allocate_port(): validator["client_address"].split(":")[1] for validator in validators}
        command: list[object] = [Path(__file__).with_name("delay_proxy.py"), *(f"{port}:{ports[port]}" for port in ports)]
        self.deployment.start_server(min(ports), command, signal.SIGKILL)
        addresses = "".join(f'validator_addresses.{index} = "127.0.0.1:{port}"\n' for index, port in enumerate(ports))
        (self.directory / "distant.toml").write_text(addresses + (self.directory / "reader.toml").read_text())
        for name, options in {"long": "reader.toml", "distant": "distant.toml", "pinned": "distant.toml --validator 2"}.items():
            self.measure_command(f"tail_{name}", f"tail --from 0 --count {DISTANT_COUNT} --config {options}", DISTANT_COUNT)

    def measure_restart(self) -> None:
        """From SIGKILL to the next final payment."""
        gateway = self.deployment.start_gateway(gateway_index=3)
        token_file = self.deployment.state_directory / "token"
        wait_until("the token exists", token_file.exists)

        def is_paid(key: int) -> bool:
            headers = {"Authorization": f"Bearer {token_file.read_text().strip()}"}
            return send_request(gateway, "PUT", f"/v1/instructions/{key}", b"x" * self.payload_bytes, headers, 10)[0] == 200

        wait_until("the first payment is final", lambda: is_paid(0))
        durations = []
        for key in (1, 2, 3):
            start_seconds = time.monotonic()
            gateway.kill_process()
            gateway.start_process()
            wait_until("a payment is final", functools.partial(is_paid, key))
            durations.append(time.monotonic() - start_seconds)
        self.print_result("gateway_restart", seconds=round(statistics.median(durations), 2))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--payload-bytes", type=int, nargs="+", default=[300, 8192, MAX_PAYLOAD_BYTES])
    parser.add_argument("--groups", choices=GROUPS, nargs="+", default=GROUPS[:-1])
    parser.add_argument("--base-port", type=int, default=17400, help="the first of 17 free ports")
    arguments = parser.parse_args()
    run_nauset("aot-cache")
    for payload_bytes in arguments.payload_bytes:
        with Deployment(arguments.base_port) as deployment:
            deployment.start_cluster()
            benchmark = Benchmark(deployment, payload_bytes)
            for group in arguments.groups:
                if HAS_INBOXES or group not in ("sealed", "typescript"):
                    getattr(benchmark, f"measure_{group}")()


if __name__ == "__main__":
    main()
