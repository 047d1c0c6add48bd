"""A restartable server process, and requests to its HTTP port."""

import contextlib
import http.client
import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

from event_record import Recorder


class HttpClient:
    """One reusable connection. Not thread-safe."""

    def __init__(self, port: int, token: str = ""):
        self.connection = http.client.HTTPConnection("127.0.0.1", port)
        self.headers = {"Authorization": f"Bearer {token}"}

    def send_request(self, method: str, path: str, timeout_seconds: float, body: bytes | None = None) -> tuple[int, str]:
        """Returns the status code, or 0 without a complete response, and the body."""
        self.connection.timeout = timeout_seconds
        try:
            if self.connection.sock:
                self.connection.sock.settimeout(timeout_seconds)
            self.connection.request(method, path, body, self.headers)
            response = self.connection.getresponse()
            return response.status, response.read().decode()
        except (OSError, http.client.HTTPException):
            self.connection.close()
            return 0, ""


class Service:
    """Only one thread at a time may start or stop it."""

    def __init__(self, recorder: Recorder, name: str, port: int, create_command: Callable[[], Sequence[object]]):
        self.recorder = recorder
        self.name = name
        self.port = port
        self.create_command = create_command
        self.process: subprocess.Popen[bytes] | None = None
        self.kill_signal = signal.SIGKILL
        self.startup_input = b""

    def start_process(self) -> None:
        with Path(f"logs/{self.name}.log").open("a") as log:
            command = list(map(str, self.create_command()))
            print(f"--- started at {time.strftime('%H:%M:%S', time.gmtime())}: {' '.join(command)}", file=log, flush=True)
            self.process = subprocess.Popen(command, bufsize=0, stdin=subprocess.PIPE, stdout=log, stderr=log)
        assert self.process.stdin
        self.process.stdin.write(self.startup_input)

    def stop_process(self, method: str = "kill") -> None:
        """With power_loss, a validator of the lab drops unsynced writes when its input ends. Any other is killed."""
        process, self.process = self.process, None
        if process is None:
            return
        assert process.stdin
        if process.poll() is not None:
            self.recorder.add_step("unplanned_exit", name=self.name, exit_code=process.returncode)
        elif method == "power_loss" and "org.nauset.lab.fault.LabValidatorMain" in str(process.args):
            process.stdin.close()
        else:
            process.send_signal(signal.SIGTERM if method == "terminate" else self.kill_signal)
        try:
            process.wait(60)
        except subprocess.TimeoutExpired:
            self.recorder.add_step("timeout", description=f"{self.name} exits after method={method}")
            process.kill()
            process.wait()
        process.stdin.close()

    def restart_after_exit(self) -> None:
        if self.process and self.process.poll() is not None:
            self.stop_process()
            self.start_process()

    @contextlib.contextmanager
    def pause_process(self) -> Iterator[None]:
        """Includes its children, because PostgreSQL has one per connection."""
        process_ids = []
        try:
            if self.process and self.process.poll() is None:
                process_ids.append(self.process.pid)
                self.process.send_signal(signal.SIGSTOP)
                process_ids += map(int, Path(f"/proc/{self.process.pid}/task/{self.process.pid}/children").read_text().split())
                signal_processes(process_ids, signal.SIGSTOP)
            yield
        finally:
            signal_processes(process_ids[::-1], signal.SIGCONT)

    def read_page(self, path: str) -> tuple[int, str]:
        client = HttpClient(self.port)
        with contextlib.closing(client.connection):
            return client.send_request("GET", path, 2)

    def is_ready(self) -> bool:
        return self.read_page("/readyz")[0] == 200

    def read_metric(self, name: str) -> float | None:
        lines = self.read_page("/metrics")[1].splitlines()
        return next((float(line.split()[1]) for line in lines if line.startswith(name + " ")), None)


def signal_processes(process_ids: list[int], signal_number: int) -> None:
    for process_id in process_ids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(process_id, signal_number)
