"""Checks the rules about time: latency, reader lag, block timestamps and the time to rejoin."""

import math
from collections import Counter
from itertools import groupby

import fault_schedule as schedule
from reduction import MAX_P99_MILLIS

WINDOW_SECONDS = 10
MAX_TIMESTAMP_ERROR_MILLIS = 1000
# These liars put other validators' envelopes into their units. All others hold envelopes as an honest validator does.
COPYING_ACTIONS = {"flood", "forge", "forged_copies"}
# After a disk loss, a validator repeats its recovery after up to this long.
RECOVERY_DELAY_SECONDS = 8
# A validator that votes has signed one of this many newest rounds.
MAX_VOTING_LAG_ROUNDS = 5


def compute_p99_millis(counts_by_millis):
    remaining_count = 0.99 * sum(counts_by_millis.values())
    for millis in sorted(counts_by_millis):
        remaining_count -= counts_by_millis[millis]
        if remaining_count <= 0:
            return millis
    return None


def convert_to_fault_seconds(scenario: dict, shards: dict, unix_millis: int) -> float:
    origin_millis = max((shard["origin_unix_millis"] for shard in shards.values()), default=0)
    return (unix_millis - origin_millis) / 1000 - scenario["load"].get("warmup_seconds", 0)


def select_quorum_seconds(scenario, shards, samples_by_validator):
    """Returns the seconds after warm-up that a quorum outlasts by the latency limit, from the start of the warm-up."""
    load = scenario["load"]
    voting_seconds = {
        validator_index: [convert_to_fault_seconds(scenario, shards, int(row["unix_millis"])) for row in filter(is_voting, rows)]
        for validator_index, rows in samples_by_validator.items()
        if validator_index in schedule.select_expected_validators(scenario)
    }
    return [
        seconds + load.get("warmup_seconds", 0)
        for seconds in range(math.ceil(load["duration_seconds"]))
        if all(schedule.has_connected_quorum(scenario, seconds + i, voting_seconds) for i in range(2 + MAX_P99_MILLIS // 1000))
    ]


def check_late_share(rule, subject, late_count, offered_count, violations):
    if late_count > 0.01 * offered_count:
        message = f"{late_count} of {offered_count} were refused or took over {MAX_P99_MILLIS} ms; expected at most 1%"
        violations.add_violation(rule, f"{subject}: {message}")


def sum_latencies(shards, selected_seconds):
    """Returns the receipt counts by latency, and the refusal count."""
    counts: Counter[int] = Counter()
    refusal_count = 0
    for shard in shards.values():
        for seconds in map(str, selected_seconds):
            counts.update({int(millis): count for millis, count in shard["latencies"].get(seconds, {}).items()})
            refusal_count += shard["refusal_counts_by_second"].get(seconds, 0)
    return counts, refusal_count


def check_interval(rule, subject, counts, refusal_count, violations):
    late_count = refusal_count + sum(count for millis, count in counts.items() if millis > MAX_P99_MILLIS)
    check_late_share(rule, subject, late_count, refusal_count + sum(counts.values()), violations)


def sum_member_counts(shards, field_name, selected_seconds):
    totals: Counter[str] = Counter()
    for shard in shards.values():
        for member, counts in shard[field_name].items():
            totals[member] += sum(counts.get(str(seconds), 0) for seconds in selected_seconds)
    return totals


def check_latency(scenario, shards, quorum_seconds, checks_latency, violations):
    """Returns the figures of the seconds with a quorum. A refusal in them counts as later than the limit."""
    counts, refusal_count = sum_latencies(shards, quorum_seconds)
    windows = {
        first_seconds: sum_latencies(shards, quorum_seconds[index : index + WINDOW_SECONDS])
        for index, first_seconds in enumerate(quorum_seconds[: max(1, len(quorum_seconds) - WINDOW_SECONDS + 1)])
    }
    if checks_latency:
        check_interval("latency", "the whole run", counts, refusal_count, violations)
        for first_seconds, (window_counts, window_refusal_count) in windows.items():
            subject = f"from_seconds={first_seconds - scenario['load'].get('warmup_seconds', 0)}"
            check_interval("window_latency", subject, window_counts, window_refusal_count, violations)
        late_counts = sum_member_counts(shards, "member_late_counts", quorum_seconds)
        for member, count in sum_member_counts(shards, "member_counts", quorum_seconds).items():
            check_late_share("member_latency", f"member={member}", late_counts[member], count, violations)
        if refusal_count:
            violations.add_violation("no_refusal", f"refusal_count={refusal_count} with a quorum; expected 0")
    window_p99_millis = [compute_p99_millis(window_counts) for window_counts, _ in windows.values() if window_counts]
    return {
        "quorum_seconds": len(quorum_seconds),
        "quorum_p99_ms": compute_p99_millis(counts),
        "quorum_worst_window_p99_ms": max(window_p99_millis, default=None),
        "quorum_refusal_count": refusal_count,
    }


def check_reader_lag(scenario, shards, readers, quorum_seconds, checks_latency, violations):
    """Returns the longest time from a block's first receipt to its arrival at a reader that is not late."""
    reader_count = scenario.get("reader_count", 0)
    lags = [
        (reader["arrival_millis"].get(height, reader["stop_millis"]) - receipt_millis, name, height)
        for name, reader in readers.items()
        if reader["source_index"] < reader_count
        for shard in shards.values()
        for height, receipt_millis in shard["receipt_millis"].items()
        if receipt_millis // 1000 in quorum_seconds
    ]
    if not lags:
        return None
    lag_millis, name, height = max(lags)
    if checks_latency and lag_millis > MAX_P99_MILLIS:
        message = f"{name} lacked height={height} for {lag_millis} ms; expected at most {MAX_P99_MILLIS}"
        violations.add_violation("reader_lag", message)
    return lag_millis


def check_block_time(scenario, shards, quorum_seconds, checks_latency, violations):
    """Compares receipts' timestamps with the gateways' clocks. Returns the largest errors, also of exempt receipts."""
    postdated_millis = max((shard["postdated_millis"] for shard in shards.values()), default=0)
    backdated = [(millis, int(seconds)) for shard in shards.values() for seconds, millis in shard["backdated_millis"].items()]
    has_copiers = bool(schedule.select_validators(scenario, COPYING_ACTIONS))
    stall_free_seconds = quorum_seconds if checks_latency else []
    if schedule.has_correct_clock_majority(scenario):
        if postdated_millis > MAX_TIMESTAMP_ERROR_MILLIS:
            violations.add_violation("block_time", f"a receipt is dated {postdated_millis} ms after its arrival")
        for millis, seconds in backdated:
            # After a stall, the bound needs a creator that holds envelopes by a correct clock, and no record names the creator.
            fault_seconds = seconds - scenario["load"].get("warmup_seconds", 0)
            skewed = schedule.select_skewed_validators(scenario, fault_seconds - WINDOW_SECONDS, math.inf)
            if millis > MAX_TIMESTAMP_ERROR_MILLIS and (seconds in stall_free_seconds or not (has_copiers or skewed)):
                message = f"a receipt is dated {millis} ms before its submission at seconds={fault_seconds}"
                violations.add_violation("block_time", message)
    return {"max_postdated_ms": postdated_millis, "max_backdated_ms": max(backdated, default=(0, 0))[0]}


def is_voting(row):
    return row["phase"] == "active" and int(row["last_signed_round"]) >= int(row["quorum_round"]) - MAX_VOTING_LAG_ROUNDS


def check_restart(scenario, validator_index, start_seconds, rejoin_millis, violations):
    """The limit applies if the others have a quorum throughout, and the validator has no further outage."""
    limit_seconds = schedule.REJOIN_SECONDS
    if validator_index in schedule.select_validators(scenario, schedule.DISK_LOSS_ACTIONS):
        limit_seconds += RECOVERY_DELAY_SECONDS
    interrupted = schedule.select_validators(
        scenario,
        schedule.OUTAGE_ACTIONS,
        lambda fault: fault["at_seconds"] - limit_seconds < start_seconds < schedule.get_end_seconds(fault) - 0.1,
    )
    has_quorum = all(schedule.has_quorum(scenario, start_seconds + offset) for offset in range(limit_seconds + 1))
    if has_quorum and validator_index not in interrupted and rejoin_millis > 1000 * limit_seconds:
        message = f"validator={validator_index} had not voted {rejoin_millis} ms after its start"
        violations.add_violation("rejoin_time", f"{message}; expected at most {limit_seconds} s")


def check_rejoin_times(scenario, shards, samples_by_validator, checks_latency, violations):
    """Returns the longest time from a restart of an honest validator to its first sample that shows a vote."""
    all_rejoin_millis = []
    for validator_index in sorted(schedule.select_expected_validators(scenario)):
        samples = samples_by_validator.get(validator_index, [])
        processes = [list(rows) for _, rows in groupby(samples, key=lambda row: row["start_unix_millis"])]
        for rows in processes[1:]:
            start_millis = int(rows[0]["start_unix_millis"])
            all_rejoin_millis.append(int(next(filter(is_voting, rows), rows[-1])["unix_millis"]) - start_millis)
            start_seconds = convert_to_fault_seconds(scenario, shards, start_millis)
            if checks_latency:
                check_restart(scenario, validator_index, start_seconds, all_rejoin_millis[-1], violations)
    return max(all_rejoin_millis, default=None)
