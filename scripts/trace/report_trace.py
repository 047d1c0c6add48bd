#!/usr/bin/env python3
"""Print where the time of a traced run goes. See docs/testing.md#tracing."""

import argparse
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from statistics import median

from trace_file import Slot, Trace, estimate_delays, read_trace

RESOURCE_PREFIXES = (
    "host_", "process_cpu", "round_wait", "thread_cpu", "fsync_duration_seconds_sum", "verified_sig", "fetch_req",
    "peer_received", "peer_sent", "peer_throttles", "retransmissions", "envelopes_accepted", "forwarded_bytes",
    "envelopes_requeued",
)
SPREAD_FRACTIONS = (0.5, 0.9, 1)
LATENCY_FRACTIONS = (0.5, 0.9, 0.99)


@dataclass
class Run:
    traces: dict[int, Trace]
    # Those that are honest, and have created a unit in the interval.
    honest_traces: list[Trace]
    delays: dict[tuple[int, int], float]
    start: float
    end: float

    def contains_time(self, time: float) -> bool:
        return self.start < time < self.end


def get_percentile(values: Sequence[float], fraction: float) -> float:
    return sorted(values)[min(len(values) - 1, int(fraction * len(values)))] if values else float("nan")


def format_percentiles(values: Sequence[float], fractions: Iterable[float], digit_count: int = 0) -> str:
    return " / ".join(f"{get_percentile(values, fraction):.{digit_count}f}" for fraction in fractions)


def format_shares(counts: Counter[int]) -> str:
    return ", ".join(f"{index}: {count / counts.total():.0%}" for index, count in counts.most_common(6))


def find_critical_parent(trace: Trace, unit_round: int) -> tuple[int, Slot] | None:
    """Return when the last parent that the unit needed became linkable, and that parent."""
    times = trace.linkable_times
    parents = sorted((times[slot], slot) for slot in trace.list_parents(unit_round) if slot in times)
    if not parents:
        return None
    own_parent = trace.times["B"].get(unit_round - 1, 0), (trace.index, unit_round - 1)
    return max(own_parent, parents[min(trace.quorum_size, len(parents)) - 1])


def measure_delivery(run: Run, source: Trace, trace: Trace, slot: Slot, linkable_time: int) -> dict[str, float]:
    """Divide the time from the broadcast of the unit in slot until it is linkable in trace."""
    arrival, admission_time = trace.unit_arrivals[slot], trace.admission_times[slot]
    network_ms = arrival.time - trace.clock_offset - (source.times["B"][slot[1]] - source.clock_offset)
    propagation_ms = min(network_ms, run.delays.get((source.index, trace.index), network_ms))
    handled_time = arrival.time + arrival.wait_ms
    parent_time = max((trace.admission_times.get(parent, 0) for parent in source.list_parents(slot[1])), default=0)
    parent_ms = max(0, min(parent_time, admission_time) - handled_time)
    return {
        "propagation": propagation_ms,
        "sending, beyond propagation": network_ms - propagation_ms,
        "inbox": arrival.wait_ms,
        "missing parents": parent_ms,
        "missing payload, and admission": admission_time - handled_time - parent_ms,
        "acknowledgements": linkable_time - admission_time,
    }


def print_critical_path(run: Run) -> None:
    """Follow, backwards from each validator's last unit, the parent that completed each quorum."""
    totals: dict[str, float] = defaultdict(float)
    creators: Counter[int] = Counter()
    for trace in run.honest_traces:
        unit_round = max(unit_round for unit_round, time in trace.times["C"].items() if time < run.end)
        while trace.times["C"][unit_round] > run.start and (parent := find_critical_parent(trace, unit_round)):
            linkable_time, slot = parent
            source = run.traces.get(slot[0])
            if not source or any(slot[1] not in source.times[code] for code in "CWB"):
                break
            steps: dict[str, float] = {
                "own pacing": trace.times["C"][unit_round] - linkable_time,
                "signing": source.times["W"][slot[1]] - source.times["C"][slot[1]],
                "fsync": source.times["B"][slot[1]] - source.times["W"][slot[1]],
            }
            if source is not trace and slot in trace.unit_arrivals and slot in trace.admission_times:
                steps |= measure_delivery(run, source, trace, slot, linkable_time)
            for name, duration_ms in steps.items():
                totals[name] += duration_ms
            creators[source.index] += 1
            trace, unit_round = source, slot[1]
    round_count = max(1, creators.total())
    print(f"A round's critical path: {sum(totals.values()) / round_count:.0f} ms")
    for name, total_ms in totals.items():
        print(f"  {name}: {total_ms / round_count:.0f}")
    print("  its creators:", format_shares(creators))


def print_phases(run: Run) -> None:
    def get_times(code: str, key: int) -> dict[int, float]:
        traces = (trace for trace in run.honest_traces if key in trace.times[code])
        return {trace.index: trace.times[code][key] - trace.clock_offset for trace in traces}

    heights = {height for trace in run.honest_traces for height, time in trace.times["K"].items() if run.contains_time(time)}
    starts = {height: median(times.values()) for height in heights if (times := get_times("C", height))}
    print(f"Blocks per second: {1000 * len(heights) / (run.end - run.start):.1f}")
    print("Ms from the median start of a head's round until 50% / 90% / all of the honest validators have:")
    for name, code in (("sent their unit", "B"), ("decided", "D"), ("sent their share", "S"), ("certified", "K")):
        rows = [[time - start for time in times.values()] for key, start in starts.items() if (times := get_times(code, key))]
        if rows:
            medians = (median(get_percentile(row, fraction) for row in rows) for fraction in SPREAD_FRACTIONS)
            print(f"  {name}:", " / ".join(f"{value:.0f}" for value in medians))
    last_senders = Counter(max(times, key=times.__getitem__) for height in heights if (times := get_times("S", height)))
    print("  last share:", format_shares(last_senders))


def print_payloads(run: Run) -> None:
    durations: dict[str, list[float]] = defaultdict(list)
    last_voters: Counter[int] = Counter()
    for trace in run.honest_traces:
        times, values = trace.times, trace.values
        unit_times = {values["B"][unit_round][0]: time for unit_round, time in times["B"].items()}
        milestones = {"a quorum holds": times["Q"], "a quorum confirms": times["V"], "its unit": unit_times}
        for staged_round, sent_time in times["G"].items():
            if run.contains_time(sent_time):
                for name, end_times in milestones.items():
                    durations[f"own payload until {name}"].append(end_times.get(staged_round, float("inf")) - sent_time)
                last_voters.update(values["Q"].get(staged_round, []))
        for slot, arrival in trace.payload_arrivals.items():
            source = run.traces.get(slot[0])
            if source and slot[1] in source.times["G"] and run.contains_time(arrival.time):
                label = "honest" if source.is_honest else "liar's"
                sent_time_here = source.times["G"][slot[1]] - source.clock_offset + trace.clock_offset
                durations[f"{label} payload until it arrives"].append(arrival.time - sent_time_here)
                if slot in trace.held_vote_times:
                    durations[f"{label} payload, arrival until the vote"].append(trace.held_vote_times[slot] - arrival.time)
        for unit_round, time in times["O"].items():
            if run.contains_time(start_time := times["C"].get(unit_round, 0)):
                durations["own unit until its checkpoint"].append(time - start_time)
    print("Ms, p50 / p90 / p99:")
    for name, durations_ms in durations.items():
        print(f"  {name}: {format_percentiles(durations_ms, LATENCY_FRACTIONS)}")
    if last_voters:
        print("  last holder of a quorum:", format_shares(last_voters))


def print_traffic(run: Run) -> None:
    honest_indexes = {trace.index for trace in run.honest_traces}
    scale = 1000 / (run.end - run.start) / len(honest_indexes) / 1e6
    for label, is_honest in (("Honest", True), ("Other", False)):
        sizes = [
            trace.unit_sizes[slot]
            for trace in run.honest_traces
            for slot, time in trace.admission_times.items()
            if (slot[0] in honest_indexes) == is_honest and run.contains_time(time)
        ]
        transfers = [
            transfer
            for trace in run.honest_traces
            for transfer in trace.transfers
            if (transfer.creator in honest_indexes) == is_honest and run.contains_time(transfer.time)
        ]
        if transfers:
            print(
                f"{label} units: {format_percentiles([size / 1000 for size in sizes], SPREAD_FRACTIONS)} KB;",
                f"MB/s per validator: admitted {scale * sum(sizes):.1f},",
                f"received {scale * sum(item.size_bytes for item in transfers):.1f},",
                f"relayed {scale * sum(item.size_bytes for item in transfers if item.sender != item.creator):.1f},",
                f"duplicates {scale * sum(item.size_bytes for item in transfers if item.is_duplicate):.1f}",
            )


def print_resources(run: Run) -> None:
    rates: dict[str, dict[int, float]] = defaultdict(dict)
    for trace in run.honest_traces:
        samples = [sample for sample in trace.samples if run.start <= 1000 * sample["time"] <= run.end + 500]
        if len(samples) > 1:
            for name, value in samples[-1].items():
                rates[name][trace.index] = (value - samples[0].get(name, 0)) / (samples[-1]["time"] - samples[0]["time"])
    if rates:
        print("Per second, at the median / 90% / highest validator:")
    for name, rates_by_index in sorted(rates.items()):
        values = [rates_by_index.get(index, 0) for index in rates["time"]]
        if name.startswith(RESOURCE_PREFIXES) and max(values) >= 0.05:
            spread = format_percentiles(values, SPREAD_FRACTIONS, 2 if max(values) < 50 else 0)
            print(f"  {name}: {spread} ({max(rates_by_index, key=rates_by_index.__getitem__)})")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="is searched for trace-INDEX files, which may be gzip or xz files")
    parser.add_argument("from_second", type=float, help="from the end of the warm-up")
    parser.add_argument("until_second", type=float)
    arguments = parser.parse_args()
    paths = [path for path in arguments.directory.rglob("trace-*") if path.is_file()]
    traces = {trace.index: trace for trace in map(read_trace, paths) if trace.warmup_end}
    if not traces:
        parser.error(f"directory={arguments.directory} has no trace")
    warmup_end = median(trace.warmup_end for trace in traces.values())
    start, end = warmup_end + 1000 * arguments.from_second, warmup_end + 1000 * arguments.until_second
    honest_traces = [
        trace for trace in traces.values() if trace.is_honest and any(start < time < end for time in trace.times["C"].values())
    ]
    if not honest_traces:
        parser.error("no honest validator has created a unit between from_second and until_second")
    run = Run(traces, honest_traces, estimate_delays(traces), start, end)
    for print_section in (print_critical_path, print_phases, print_payloads, print_traffic, print_resources):
        print_section(run)


if __name__ == "__main__":
    main()
