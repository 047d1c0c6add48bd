"""Reads the traces of one epoch. TraceEvent.java defines the lines."""

import gzip
import json
import lzma
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from statistics import median
from typing import NamedTuple

# Creator and round.
Slot = tuple[int, int]
# By code. A line with fewer values was cut by a kill.
VALUE_COUNTS = dict(I=3, Z=1, C=1, W=3, B=2, N=5, A=3, L=2, G=2, P=5, H=3, Q=2, V=2, D=1, S=1, K=2, O=2)
HELD_FLAG = 1


class Transfer(NamedTuple):
    time: int
    creator: int
    sender: int
    size_bytes: int
    wait_ms: int
    is_duplicate: bool


@dataclass
class Trace:
    """One validator's events. Times are Unix ms on its own clock. The first event of each slot, round or height counts."""

    index: int = -1
    quorum_size: int = 0
    is_honest: bool = False
    warmup_end: int = 0
    clock_offset: float = 0
    unit_arrivals: dict[Slot, Transfer] = field(default_factory=dict)
    payload_arrivals: dict[Slot, Transfer] = field(default_factory=dict)
    transfers: list[Transfer] = field(default_factory=list)
    admission_times: dict[Slot, int] = field(default_factory=dict)
    unit_sizes: dict[Slot, int] = field(default_factory=dict)
    linkable_times: dict[Slot, int] = field(default_factory=dict)
    held_vote_times: dict[Slot, int] = field(default_factory=dict)
    # By code, and then by round or height.
    times: dict[str, dict[int, int]] = field(default_factory=lambda: defaultdict(dict))
    values: dict[str, dict[int, list[int]]] = field(default_factory=lambda: defaultdict(dict))
    samples: list[dict[str, float]] = field(default_factory=list)

    def add_event(self, code: str, time: int, values: list[int]) -> None:
        if code == "I":
            self.index, self.quorum_size, self.is_honest = values[0], values[1], bool(values[2])
        elif code == "Z":
            self.warmup_end = self.warmup_end or time - values[0]
        elif code in "NP":
            creator, slot_round, sender, size_bytes, wait_ms = values
            arrivals = self.unit_arrivals if code == "N" else self.payload_arrivals
            is_duplicate = slot_round > 0 and (creator, slot_round) in arrivals
            self.transfers.append(Transfer(time, creator, sender, size_bytes, wait_ms, is_duplicate))
            arrivals.setdefault((creator, slot_round), self.transfers[-1])
        elif code == "A":
            self.admission_times.setdefault((values[0], values[1]), time)
            self.unit_sizes[values[0], values[1]] = values[2]
        elif code == "L":
            self.linkable_times.setdefault((values[0], values[1]), time)
        elif code == "H":
            if values[2] & HELD_FLAG:
                self.held_vote_times.setdefault((values[0], values[1]), time)
        else:
            self.times[code].setdefault(values[0], time)
            self.values[code].setdefault(values[0], values[1:])

    def list_parents(self, unit_round: int) -> list[Slot]:
        words = self.values["W"].get(unit_round, [])[1:]
        return [(bit, unit_round - 1) for bit in range(64 * len(words)) if words[bit // 64] >> bit % 64 & 1]


def read_lines(path: Path) -> Iterator[str]:
    """Yield the complete lines of a plain, gzip or xz file."""
    data = path.read_bytes()
    data = lzma.decompress(data) if path.suffix == ".xz" else gzip.decompress(data) if path.suffix == ".gz" else data
    yield from filter(None, data.decode().split("\n")[:-1])


def read_trace(path: Path) -> Trace:
    trace = Trace()
    for line in read_lines(path):
        code, *fields = line.split()
        if len(fields) > VALUE_COUNTS[code] and fields[-1] != "-":
            trace.add_event(code, int(fields[0]), list(map(int, fields[1:])))
    if len(list(path.parent.glob("trace-*"))) == 1:
        trace.samples = [json.loads(line) for file in path.parent.glob("metrics-*.jsonl*") for line in read_lines(file)]
    return trace


def estimate_delays(traces: dict[int, Trace]) -> dict[tuple[int, int], float]:
    """Set each clock's offset, and return the lowest one-way delay by sender and receiver."""
    lowest_delays: dict[tuple[int, int], int] = {}
    for receiver, trace in traces.items():
        for (creator, unit_round), arrival in trace.unit_arrivals.items():
            if arrival.sender == creator and creator in traces and unit_round in traces[creator].times["B"]:
                delay = arrival.time - traces[creator].times["B"][unit_round]
                lowest_delays[creator, receiver] = min(delay, lowest_delays.get((creator, receiver), delay))
    delay_pairs = {
        (sender, receiver): (delay, lowest_delays[receiver, sender])
        for (sender, receiver), delay in lowest_delays.items()
        if (receiver, sender) in lowest_delays
    }
    for index, trace in traces.items():
        offsets = [(forward - reverse) / 2 for (_, receiver), (forward, reverse) in delay_pairs.items() if receiver == index]
        trace.clock_offset = median(offsets or [0])
    return {pair: sum(delays) / 2 for pair, delays in delay_pairs.items()}
