"""Network-only latency model of the ordering rule: the lower bound for an implementation.

It has no CPU, disk or bandwidth cost beyond --processing-ms per unit, and no forks.
Latency runs from an instruction's arrival at its validator until that validator
holds a quorum of checkpoint shares for the block that contains it.
"""

from __future__ import annotations

import argparse
import heapq
import itertools
import json
import random
from collections import Counter
from dataclasses import dataclass
from functools import cache, reduce
from operator import and_, or_
from pathlib import Path

from ordering import get_quorum_size

RESOURCE_DIRECTORY = Path(__file__).parents[1] / "modules/nauset-simulator/src/main/resources"
PROFILES_FILE = RESOURCE_DIRECTORY / "org/nauset/simulator/scenario/wan-profiles.json"
INFINITY = float("inf")
WARMUP_MS = 2_000.0
DRAIN_MS = 6_000.0
ARRIVAL_INTERVAL_MS = 5.0


@dataclass(eq=False)
class TimedUnit:
    creator: int
    round: int
    created_ms: float
    previous_created_ms: float
    strong_parents: list[TimedUnit]
    weak_parents: list[TimedUnit]
    admitted_ms: list[float]


class Simulation:
    """Live validators are numbered from 0; the first --withholding of them are Byzantine."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.random = random.Random(options.seed)
        self.quorum_size = get_quorum_size(options.validators)
        profiles = json.loads(PROFILES_FILE.read_text())
        self.round_trip_ms: list[list[float]] = profiles[options.profile]["round_trip_ms"]
        indexes = self.random.sample(range(options.validators), options.validators - options.crashed)
        self.sites = [index % len(self.round_trip_ms) for index in indexes]
        self.live = range(len(self.sites))
        self.honest = self.live[options.withholding :]
        self.rounds: dict[int, list[TimedUnit]] = {}
        self.events: list[tuple[float, int, int, TimedUnit | None]] = []
        self.event_ids = itertools.count()
        self.get_coin = cache(lambda _beacon_round: self.random.random() < 0.5)

    def sample_delay(self, source: int, target: int) -> float:
        if source == target:
            return 0.0
        round_trip = self.round_trip_ms[self.sites[source]][self.sites[target]]
        delay = round_trip / 2 + self.random.uniform(0, self.options.jitter_ms)
        if self.random.random() < self.options.retransmit_probability:
            delay += 1.5 * round_trip + 10
        return delay + self.options.processing_ms

    def schedule_event(self, time_ms: float, validator: int, unit: TimedUnit | None) -> None:
        heapq.heappush(self.events, (time_ms, next(self.event_ids), validator, unit))

    def fetch_parents(self, unit: TimedUnit, target: int, reply_ms: float) -> None:
        for parent in unit.strong_parents + unit.weak_parents:
            if parent.admitted_ms[target] > reply_ms:
                parent.admitted_ms[target] = reply_ms
                self.fetch_parents(parent, target, reply_ms)
                self.schedule_event(reply_ms, target, parent)

    def broadcast_unit(self, unit: TimedUnit) -> None:
        targets = list(self.live)
        if unit.creator not in self.honest:
            targets = targets[: self.options.withholding] + self.random.sample(self.honest, 3)
        parent_times = [p.admitted_ms for p in unit.strong_parents + unit.weak_parents]
        parents_ms = [max(times) for times in zip([0.0] * len(self.live), *parent_times, strict=True)]
        for target in targets:
            arrival_ms = unit.created_ms + self.sample_delay(unit.creator, target)
            if parents_ms[target] > arrival_ms:
                reply_ms = arrival_ms + 2 * self.sample_delay(unit.creator, target)
                if parents_ms[target] > reply_ms:
                    self.fetch_parents(unit, target, reply_ms)
                arrival_ms = min(parents_ms[target], reply_ms)
            unit.admitted_ms[target] = arrival_ms
            self.schedule_event(arrival_ms, target, unit)

    def build_dag(self) -> None:
        interval = self.options.round_interval_ms
        admitted: list[dict[int, dict[int, TimedUnit]]] = [{} for _ in self.live]
        latest: list[dict[int, TimedUnit]] = [{} for _ in self.live]
        quorum_round = [0] * len(self.live)
        last_round = [0] * len(self.live)
        last_created = [-self.random.uniform(0, interval) for _ in self.live]
        for validator in self.live:
            self.schedule_event(last_created[validator] + interval, validator, None)
        while self.events and self.events[0][0] < self.options.duration_ms:
            now, _, validator, unit = heapq.heappop(self.events)
            if unit is not None:
                units = admitted[validator].setdefault(unit.round, {})
                units[unit.creator] = unit
                if unit.round >= latest[validator].get(unit.creator, unit).round:
                    latest[validator][unit.creator] = unit
                if len(units) >= self.quorum_size:
                    quorum_round[validator] = max(quorum_round[validator], unit.round)
            parent_round = quorum_round[validator]
            if parent_round < last_round[validator] or now < last_created[validator] + interval:
                continue
            unit = TimedUnit(
                creator=validator,
                round=parent_round + 1,
                created_ms=now,
                previous_created_ms=last_created[validator],
                strong_parents=list(admitted[validator].get(parent_round, {}).values()),
                weak_parents=[u for u in latest[validator].values() if u.round < parent_round],
                admitted_ms=[INFINITY] * len(self.live),
            )
            self.rounds.setdefault(unit.round, []).append(unit)
            last_round[validator], last_created[validator] = unit.round, now
            self.broadcast_unit(unit)
            self.schedule_event(now + interval, validator, None)

    def get_quorum_times(self, units: list[TimedUnit]) -> list[float]:
        if len(units) < self.quorum_size:
            return [INFINITY] * len(self.live)
        return [sorted(t)[self.quorum_size - 1] for t in zip(*(u.admitted_ms for u in units), strict=True)]

    def decide_candidate(self, candidate: TimedUnit) -> tuple[bool | None, list[float]]:
        """Returns the decision and the time at which each live validator reaches it."""
        supporters = {u for u in self.rounds[candidate.round + 1] if candidate in u.strong_parents}
        votes = {u: not supporters.isdisjoint(u.strong_parents) for u in self.rounds[candidate.round + 2]}
        decision, decided_ms = None, [INFINITY] * len(self.live)

        def add_evidence(value: bool, voters: list[TimedUnit], coin_round: int | None = None) -> None:
            nonlocal decision, decided_ms
            if len(voters) >= self.quorum_size:
                times = self.get_quorum_times(voters)
                if coin_round is not None:
                    times = list(map(max, times, self.get_quorum_times(self.rounds.get(coin_round, []))))
                decision, decided_ms = value, list(map(min, decided_ms, times))

        add_evidence(False, [u for u, is_observer in votes.items() if not is_observer])
        if not self.options.no_fast_accept:
            add_evidence(True, list(supporters))
        common_vote, fixed_votes = False, iter(self.options.fixed_votes)
        for vote_round in range(candidate.round + 3, max(self.rounds)):
            was_decided = decision is not None
            merge = or_ if common_vote else and_
            votes = {u: reduce(merge, map(votes.__getitem__, u.strong_parents)) for u in self.rounds[vote_round]}
            fixed_vote = next(fixed_votes, None)
            coin_round = None if fixed_vote else vote_round + 2
            common_vote = fixed_vote == "1" if fixed_vote else self.get_coin(coin_round)
            add_evidence(common_vote, [u for u, vote in votes.items() if vote == common_vote], coin_round)
            if was_decided and max(decided_ms[self.options.withholding :]) < INFINITY:
                break
        return decision, decided_ms

    def get_timely_creators(self, unit_round: int) -> set[int]:
        links = Counter(p.creator for u in self.rounds.get(unit_round + 1, []) for p in u.strong_parents)
        return {creator for creator, count in links.items() if count >= self.quorum_size}

    def sort_candidates(self, block_round: int) -> list[TimedUnit]:
        candidates = self.random.sample(self.rounds[block_round], len(self.rounds[block_round]))
        if self.options.prefer_timely:
            history = [self.get_timely_creators(block_round - age) for age in range(4, 20)]
            candidates.sort(key=lambda u: sum(u.creator in creators for creators in history) < 14)
        return candidates

    def sample_latencies(self, unit: TimedUnit, decided_ms: list[float]) -> list[float]:
        if unit.creator not in self.honest:
            return []
        if not WARMUP_MS < unit.created_ms < self.options.duration_ms - DRAIN_MS:
            return []
        shares_ms = sorted(decided_ms[v] + self.sample_delay(v, unit.creator) for v in self.honest)
        final_ms = max(shares_ms[self.quorum_size - 1], decided_ms[unit.creator])
        first_ms = unit.previous_created_ms + self.random.uniform(0, ARRIVAL_INTERVAL_MS)
        arrivals = itertools.count(first_ms, ARRIVAL_INTERVAL_MS)
        return [final_ms - t for t in itertools.takewhile(lambda t: t < unit.created_ms, arrivals)]

    def collect_latencies(self) -> list[float]:
        ordered: set[TimedUnit] = set()
        latencies: list[float] = []
        decided_ms = [0.0] * len(self.live)
        for block_round in range(1, max(self.rounds) - 5):
            decided_ms = list(map(max, decided_ms, self.get_quorum_times(self.rounds[block_round + 2])))
            stack = []
            for candidate in self.sort_candidates(block_round):
                is_accepted, times = self.decide_candidate(candidate)
                decided_ms = list(map(max, decided_ms, times))
                if is_accepted:
                    stack.append(candidate)
                    if self.options.rule == "head":
                        break
            while stack:
                unit = stack.pop()
                if unit not in ordered:
                    ordered.add(unit)
                    stack.extend(unit.strong_parents + unit.weak_parents)
                    latencies += self.sample_latencies(unit, decided_ms)
        return sorted(latencies)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--profile", default="global")
    parser.add_argument("--rule", choices=["head", "all"], default="head", help="units that start a block")
    parser.add_argument("--fixed-votes", default="110", help="common votes from distance 4, before the coin")
    parser.add_argument("--no-fast-accept", action="store_true")
    parser.add_argument("--prefer-timely", action="store_true", help="two-tier candidate priority")
    parser.add_argument("--validators", type=int, default=64)
    parser.add_argument("--crashed", type=int, default=0)
    parser.add_argument("--withholding", type=int, default=0, help="validators that send units to 3 peers only")
    parser.add_argument("--round-interval-ms", type=float, default=50.0)
    parser.add_argument("--processing-ms", type=float, default=3.0)
    parser.add_argument("--jitter-ms", type=float, default=4.0)
    parser.add_argument("--retransmit-probability", type=float, default=0.0)
    parser.add_argument("--duration-ms", type=float, default=30_000.0)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    simulation = Simulation(options)
    simulation.build_dag()
    latencies = simulation.collect_latencies()
    p50, p99 = (latencies[int(len(latencies) * quantile)] for quantile in (0.5, 0.99))
    print(f"round_ms={options.duration_ms / max(simulation.rounds):.0f} p50_ms={p50:.0f} p99_ms={p99:.0f}")


if __name__ == "__main__":
    main()
