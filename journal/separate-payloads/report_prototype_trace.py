#!/usr/bin/env python3
"""Print where a traced run's time goes. Usage: report_prototype_trace.py RESULTS_DIRECTORY FROM_SECOND UNTIL_SECOND [LIAR_COUNT]

Seconds count from the end of the warm-up. Validators below LIAR_COUNT are left out of the statistics.
"""

import gzip
import json
import lzma
import sys
from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from statistics import mean, median

WARMUP_SECONDS = 30
Slot = tuple[int, int]


@dataclass
class Trace:
    """One validator's events. Times are in ms; the first event of each slot, round or height counts."""

    arrivals: dict[Slot, list[int]] = field(default_factory=dict)
    admissions: dict[Slot, list[int]] = field(default_factory=dict)
    linkable: dict[Slot, list[int]] = field(default_factory=dict)
    events: dict[str, dict[int, list[int]]] = field(default_factory=lambda: defaultdict(dict))
    transfers: list[tuple[int, int, int, bool]] = field(default_factory=list)
    samples: list[dict[str, float]] = field(default_factory=list)
    clock_offset: float = 0


def read_trace(path: Path) -> Trace:
    trace = Trace()
    for line in lzma.open(path, "rt"):
        kind, *texts = line.split()
        time, *values = map(int, texts)
        if kind in "NAL" and len(values) >= {"N": 4, "A": 6, "L": 2}[kind]:
            table = {"N": trace.arrivals, "A": trace.admissions, "L": trace.linkable}[kind]
            if kind == "N":
                trace.transfers.append((time, values[0], values[3], (values[0], values[1]) in table))
            table.setdefault((values[0], values[1]), [time, *values[2:]])
        elif kind == "P" and len(values) == 2:
            trace.transfers.append((time, values[0], values[1], False))
        elif values and kind not in "NALP":
            trace.events[kind].setdefault(values[0], [time, *values[1:]])
    trace.samples = [json.loads(line) for line in gzip.open(next(path.parent.glob("metrics-*.gz")))]
    return trace


def get_percentile(values: Sequence[float], fraction: float) -> float:
    return sorted(values)[min(len(values) - 1, int(fraction * len(values)))] if values else float("nan")


def format_spread(values: list[float], digits: int = 0) -> str:
    return " / ".join(f"{get_percentile(values, fraction):.{digits}f}" for fraction in (0.5, 0.9, 1))


def estimate_delays(traces: dict[int, Trace]) -> dict[Slot, float]:
    """Set each clock's offset, and return the lowest one-way delay of each pair."""
    lowest: dict[tuple[int, int], float] = {}
    for receiver, trace in traces.items():
        delays = defaultdict(list)
        for (creator, unit_round), (time, peer, _) in trace.arrivals.items():
            if peer == creator and creator in traces and unit_round in traces[creator].events["B"]:
                delays[creator].append(time - traces[creator].events["B"][unit_round][0])
        lowest |= {(creator, receiver): min(values) for creator, values in delays.items()}
    pairs = [pair for pair in lowest if pair[::-1] in lowest]
    for receiver, trace in traces.items():
        trace.clock_offset = median([(lowest[pair] - lowest[pair[::-1]]) / 2 for pair in pairs if pair[1] == receiver] or [0])
    return {pair: (lowest[pair] + lowest[pair[::-1]]) / 2 for pair in pairs}


def print_critical_path(traces: dict[int, Trace], honest: list[int], start: float, end: float) -> None:
    """Follow, backwards from each validator's last unit, the parent that completed each quorum."""
    delays = estimate_delays(traces)
    totals: dict[str, float] = defaultdict(float)
    creators: Counter[int] = Counter()
    for validator in honest:
        rounds = [unit_round for unit_round, (time, _) in traces[validator].events["C"].items() if time < end]
        unit_round = max(rounds, default=0)
        while (created := traces[validator].events["C"].get(unit_round)) and created[0] > start:
            trace = traces[validator]
            parents = sorted(
                (trace.linkable[slot][0], slot)
                for slot in ((index, unit_round - 1) for index in range(64))
                if created[1] >> slot[0] & 1 and slot in trace.linkable
            )
            if not parents:
                break
            linkable_time, slot = parents[min(42, len(parents) - 1)]
            own_time = trace.events["B"].get(unit_round - 1, [0])[0]
            if own_time > linkable_time:
                linkable_time, slot = own_time, (validator, unit_round - 1)
            source = traces.get(slot[0])
            if (
                not source
                or slot[1] not in source.events["B"]
                or slot[1] not in source.events["C"]
                or slot not in trace.admissions
            ):
                break
            sent_time = source.events["B"][slot[1]][0]
            totals["round count"] += 1
            creators[slot[0]] += 1
            totals["pacing after the quorum"] += created[0] - linkable_time
            totals["creating"] += source.events["W"][slot[1]][0] - source.events["C"][slot[1]][0]
            totals["fsync"] += sent_time - source.events["W"][slot[1]][0]
            if slot[0] != validator and slot in trace.arrivals:
                admitted_time, arrival_time = trace.admissions[slot][0], trace.arrivals[slot][0]
                parent_time = max(
                    [
                        trace.admissions[parent][0]
                        for parent in ((index, slot[1] - 1) for index in range(64))
                        if source.events["C"][slot[1]][1] >> parent[0] & 1 and parent in trace.admissions
                    ]
                    or [0]
                )
                parent_wait = max(0, min(parent_time, admitted_time) - arrival_time)
                network = arrival_time - trace.clock_offset - sent_time + source.clock_offset
                lowest = min(network, delays.get((slot[0], validator), network))
                totals["propagation"] += lowest
                totals["network excess"] += network - lowest
                totals["missing parents"] += parent_wait
                totals["inbox and admission"] += admitted_time - arrival_time - parent_wait
                totals["acknowledgements"] += linkable_time - admitted_time
            validator, unit_round = slot
    count = totals.pop("round count", 1)
    print(
        f"critical path, ms per round ({sum(totals.values()) / count:.0f}):",
        {key: round(value / count) for key, value in totals.items()},
    )
    print("  its creators:", [(creator, f"{100 * times // count}%") for creator, times in creators.most_common(6)])


def print_phases(traces: dict[int, Trace], honest: list[int], start: float, end: float) -> None:
    """For the median round or height, when half, 90% and all of the honest validators had finished."""

    def get_times(kind: str, key: int) -> list[float]:
        return [
            traces[index].events[kind][key][0] - traces[index].clock_offset
            for index in honest
            if key in traces[index].events[kind]
        ]

    heights = [height for height, (time, *_) in traces[honest[-1]].events["K"].items() if start < time < end]
    print(
        f"blocks per second: {1000 * len(heights) / (end - start):.1f};",
        "ms from the median creation of the head's round, 50% / 90% / last:"
    )
    last_counts: Counter[int] = Counter()
    for name, kind in (("unit sent", "B"), ("decided", "D"), ("executed", "X"), ("share sent", "S"), ("certified", "K")):
        rows = [
            [time - median(get_times("C", height)) for time in get_times(kind, height)]
            for height in heights
            if get_times("C", height) and get_times(kind, height)
        ]
        if rows:
            print(
                f"  {name}:",
                " / ".join(f"{median(get_percentile(row, fraction) for row in rows):.0f}" for fraction in (0.5, 0.9, 1)),
            )
    for height in heights:
        shares = [
            (traces[index].events["S"][height][0] - traces[index].clock_offset, index)
            for index in honest
            if height in traces[index].events["S"]
        ]
        last_counts[max(shares, default=(0, -1))[1]] += 1
    print("  last share:", last_counts.most_common(4))
    delays = [
        (trace.events["K"][height][0] - trace.events["C"][unit_round][0], height - unit_round)
        for trace in (traces[index] for index in honest)
        for unit_round, (_, height) in trace.events["O"].items()
        if unit_round in trace.events["C"] and height in trace.events["K"] and start < trace.events["C"][unit_round][0] < end
    ]
    waits = [
        time - trace.events["C"][staged_round][0]
        for trace in (traces[index] for index in honest)
        for time, staged_round, _ in trace.events["R"].values()
        if staged_round in trace.events["C"] and start < time < end
    ]
    if waits:
        print(
            "separate payload to the unit that names it, p50 / p99:",
            [get_percentile(waits, fraction) for fraction in (0.5, 0.99)],
        )
    print(
        "own unit to its checkpoint, p50 / p99:",
        [get_percentile([delay for delay, _ in delays], fraction) for fraction in (0.5, 0.99)],
        "heights:",
        [get_percentile([count for _, count in delays], fraction) for fraction in (0.5, 0.99)],
    )


def print_resources(traces: dict[int, Trace], honest: list[int], start: float, end: float) -> None:
    rates: dict[str, dict[int, float]] = defaultdict(dict)
    for index in honest:
        samples = [sample for sample in traces[index].samples if start <= 1000 * sample["time"] <= end + 500]
        if len(samples) > 1:
            for key in samples[-1]:
                rates[key][index] = (samples[-1][key] - samples[0].get(key, 0)) / (samples[-1]["time"] - samples[0]["time"])
    print("per second, median / 90% / highest validator:")
    for key in sorted(rates):
        if key.startswith(
            (
                "host_",
                "process_cpu",
                "round_wait",
                "thread_cpu",
                "fsync_duration_seconds_sum",
                "verified_sig",
                "fetch_req",
                "peer_received",
                "peer_sent",
                "peer_throttles",
                "retransmissions",
                "envelopes_accepted",
                "forwarded_bytes",
                "envelopes_requeued",
            )
        ):
            values = [rates[key].get(index, 0) for index in honest]
            if max(values) >= 0.05:
                print(
                    f"  {key}: {format_spread(values, 2 if max(values) < 50 else 0)}",
                    f"({max(rates[key], key=rates[key].__getitem__)})"
                )
    for name, creators in (("honest", set(honest)), ("other", set(range(64)) - set(honest))):
        units = [
            values
            for index in honest
            for (creator, _), values in traces[index].admissions.items()
            if creator in creators and start < values[0] < end
        ]
        transfers = [
            (size, is_duplicate)
            for index in honest
            for time, creator, size, is_duplicate in traces[index].transfers
            if creator in creators and start < time < end
        ]
        if units:
            scale = 1000 / (end - start) / len(honest) / 1e6
            print(
                f"{name} units: KB {format_spread([unit[2] / 1000 for unit in units])},",
                f"heavy {mean(unit[4] for unit in units):.0%},",
                f"admitted {scale * sum(unit[2] for unit in units):.1f} MB/s,",
                f"received {scale * sum(size for size, _ in transfers):.1f} MB/s,",
                f"of which duplicates {scale * sum(size for size, is_duplicate in transfers if is_duplicate):.1f}",
            )


if __name__ == "__main__":
    directory = Path(sys.argv[1])
    all_traces = {int(path.stem.split("-")[1]): read_trace(path) for path in directory.glob("*/trace-*.xz")}
    origin = int(next(directory.glob("*/metrics-*.gz")).name.split(".")[0].split("-")[1]) + WARMUP_SECONDS
    interval = 1000.0 * (origin + int(sys.argv[2])), 1000.0 * (origin + int(sys.argv[3]))
    honest_indexes = sorted(index for index in all_traces if index >= int((sys.argv[4:] or ["0"])[0]))
    for print_section in (print_critical_path, print_phases, print_resources):
        print_section(all_traces, honest_indexes, *interval)
