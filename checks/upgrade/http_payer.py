"""An application that pays through the instances of one durable gateway."""

import contextlib
import http.client
import itertools
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from releases import check_equal

THREAD_COUNT = 4
RETRY_SECONDS = 0.1


def send_request(port: int, method: str, path: str, body: str | None = None, token: str = "") -> tuple[int, str]:
    """Returns the status code, or 0 without a response, and the body."""
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=10)) as connection:
        try:
            connection.request(method, path, body, {"Authorization": f"Bearer {token}"} if token else {})
            response = connection.getresponse()
            return response.status, response.read().decode()
        except (OSError, http.client.HTTPException):
            return 0, ""


class HttpPayer:
    """Each thread repeats a PUT until it is decided, and then takes the next key. A key is also its own payload."""

    def __init__(self, cleanups: contextlib.ExitStack, name: str, ports: list[int], token_file: Path):
        self.name = name
        self.ports = ports
        self.token = token_file.read_text().strip()
        self.receipts: dict[str, dict[str, Any]] = {}
        # By key, the port of the instance that first saved it.
        self.accepting_ports: dict[str, int] = {}
        self.receipt_seconds: list[float] = []
        self.is_finishing = False
        self.is_aborted = threading.Event()
        executor = cleanups.enter_context(ThreadPoolExecutor(THREAD_COUNT))
        cleanups.callback(self.is_aborted.set)
        self.threads = [executor.submit(self.run_thread, index) for index in range(THREAD_COUNT)]

    def run_thread(self, thread_index: int) -> None:
        keys: list[str] = []
        while not self.is_finishing:
            keys.append(f"{self.name}-{thread_index}-{len(keys)}")
            self.receipts[keys[-1]] = self.submit_payment(keys[-1])
            self.receipt_seconds.append(time.monotonic())
        for key in keys:
            check_equal(f"receipt of the repeated key={key}", self.submit_payment(key), self.receipts[key])

    def submit_payment(self, key: str) -> dict[str, Any]:
        while not self.is_aborted.is_set():
            for port in self.ports:
                code, body = send_request(port, "PUT", f"/v1/instructions/{key}?wait_seconds=0", key, self.token)
                if code == 200:
                    check_equal(f"status of key={key}", json.loads(body)["status"], "final")
                    return json.loads(body)["receipt"]
                if code == 202:
                    self.accepting_ports.setdefault(key, port)
                elif code not in (0, 429, 503):
                    raise RuntimeError(f"key={key} got status_code={code} from port={port}: {body}")
            self.is_aborted.wait(RETRY_SECONDS)
        raise RuntimeError("the test has ended")

    def has_finished(self) -> bool:
        """Raises the failure of any thread."""
        return len([thread.result() for thread in self.threads if thread.done()]) == THREAD_COUNT

    def compute_pause_seconds(self, start_seconds: float) -> float:
        """The longest interval without a receipt that ends after start_seconds."""
        return max(end - start for start, end in itertools.pairwise(sorted(self.receipt_seconds)) if end > start_seconds)
