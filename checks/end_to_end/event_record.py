"""The record of a run: one JSON object per line, with a type and the Unix time at which it was written."""

import base64
import hashlib
import json
import threading
import time
from pathlib import Path
from typing import Any

Event = dict[str, Any]

SEALED_MARKER = "SEALED-PLAINTEXT"
PUBLIC_MARKER = "PUBLIC-PLAINTEXT"


def compute_payload_digest(payload: bytes) -> str:
    return hashlib.sha256(b"nauset.payload\0" + payload).hexdigest()


def compute_fingerprint(entry: Event) -> str:
    return hashlib.sha256(json.dumps(entry, sort_keys=True).encode()).hexdigest()[:16]


def reduce_entry(entry: Event) -> Event:
    """Replaces the payload of an entry of the order or an inbox by its digest, and by its key if it is a plaintext."""
    reduced = entry | {"fingerprint": compute_fingerprint(entry), "payload_digest": None, "key": None}
    if (encoded := reduced.pop("payload_base64")) is not None:
        payload = base64.b64decode(encoded)
        reduced["payload_digest"] = compute_payload_digest(payload)
        reduced["has_sealed_marker"] = SEALED_MARKER.encode() in payload
        if payload.startswith((SEALED_MARKER.encode(), PUBLIC_MARKER.encode())):
            reduced["key"] = payload.split(b" ")[1].decode()
    return reduced


def list_fingerprints(entries: list[Event]) -> list[tuple[int, str]]:
    return [(entry["position"], compute_fingerprint(entry)) for entry in entries]


def read_events(record_file: Path) -> list[Event]:
    with record_file.open() as lines:
        return list(map(json.loads, lines))


class Recorder:
    """Thread-safe."""

    def __init__(self, record_file: Path):
        self.output = record_file.open("w", buffering=1)
        self.lock = threading.Lock()

    def add_event(self, event_type: str, **fields: object) -> None:
        line = json.dumps({"type": event_type, "time": time.time()} | fields)
        with self.lock:
            self.output.write(line + "\n")

    def add_step(self, event_type: str, **fields: object) -> None:
        """Also prints the event, with the UTC time that the processes' logs use."""
        self.add_event(event_type, **fields)
        text = " ".join(f"{name}={value}" for name, value in fields.items())
        print(f"{time.strftime('%H:%M:%S', time.gmtime())} {event_type} {text}\n", end="", flush=True)
