"""Compares the reduced records of a run with one another and with the scenario."""

import json
import math
import random
import subprocess
from collections import Counter, defaultdict
from pathlib import Path

from reduction import Violations

FORKING_ACTIONS = {"fork", "fork_bomb", "staggered_fork"}
LYING_ACTIONS = FORKING_ACTIONS | set(
    """withhold split_votes censor forge bad_shares false_response flood silent_relay censor_gateways censor_sequences
    slow_service false_refusal withhold_receipts forged_copies unordered_copies alternate_enrolments""".split()
)
STOPPING_ACTIONS = set("kill pause power_loss disk_wipe disk_rollback".split())
OUTAGE_ACTIONS = STOPPING_ACTIONS | {"disk_full", "partition", "one_way_partition"}
MAX_P99_MILLIS = 3000
WINDOW_SECONDS = 10
MAX_HEAP_BYTES = 1 << 30
# A restarted validator has this long to vote again.
REJOIN_SECONDS = 10
# A validator that votes has signed one of this many newest rounds.
MAX_VOTING_LAG_ROUNDS = 5
# One verification takes about 20 ms.
MAX_SIGNATURE_COUNT = 150

PROMISE_BY_RULE = {
    "complete_record": 0,
    "same_blocks": 1,
    "block_chain": 1,
    "durable_receipt": 2,
    "receipt_order": 3,
    "gapless_order": 3,
    "at_most_once": 3,
    "latency": 4,
    "reader_lag": 4,
    "explicit_outcome": 5,
    "bounded_heap": 6,
    "muting": 7,
    "rejoined": 8,
    "authentic_entry": 9,
    "merkle_proof": 9,
    "checkpoint_signature": 9,
}


def select_validators(scenario, actions, is_selected=lambda fault: True):
    faults = (fault for fault in scenario.get("faults", []) if fault["action"] in actions and is_selected(fault))
    return {validator_index for fault in faults for validator_index in fault.get("validators", [])}


def get_end_seconds(fault):
    return math.inf if fault.get("until_seconds") is None else fault["until_seconds"]


def select_expected_validators(scenario):
    """Returns the honest validators that run at the end."""
    stopped = select_validators(scenario, STOPPING_ACTIONS, lambda fault: get_end_seconds(fault) == math.inf)
    return set(range(scenario["validator_count"])) - select_validators(scenario, LYING_ACTIONS) - stopped


def has_quorum(scenario, seconds):
    """True if at most f validators lie or have an outage at this fault time."""
    impaired = select_validators(scenario, LYING_ACTIONS) | select_validators(
        scenario,
        OUTAGE_ACTIONS,
        lambda fault: fault["at_seconds"] <= seconds <= get_end_seconds(fault) + REJOIN_SECONDS,
    )
    return len(impaired) <= (scenario["validator_count"] - 1) // 3


def check_blocks(records, violations):
    """Each height has one checkpoint, and so has each first position. Returns the block count."""
    blocks_by_key: dict[str, tuple] = {}
    for name, record in records.items():
        for block in record["blocks"]:
            for key in (f"height={block[0]}", f"first_position={block[1]}"):
                first_name, first_block = blocks_by_key.setdefault(key, (name, block))
                if block != first_block:
                    violations.add_violation(
                        "same_blocks", f"at {key}, {name} has {block} and {first_name} {first_block}"
                    )
    return len(blocks_by_key) // 2


def check_receipts(shards, order_name, order, violations):
    """The validator has every block that a receipt cites, and for each gateway exactly the receipts' leaves."""
    fingerprints = {block[3] for block in order["blocks"]}
    for shard in shards.values():
        missing_heights = [block[0] for block in shard["blocks"] if block[3] not in fingerprints]
        if missing_heights:
            message = f"{order_name} lacks the receipts' block at height={missing_heights[0]}"
            violations.add_violation("durable_receipt", message, len(missing_heights))
        for gateway_index, receipts in shard["gateways"].items():
            entries = order["gateways"].get(gateway_index, {"count": 0, "fingerprint": None})
            extra_count = entries["count"] - receipts["count"]
            message = f"gateway={gateway_index} has receipts={receipts} and {order_name} has entries={entries}"
            if extra_count > receipts["open_count"]:
                violations.add_violation("authentic_entry", message)
            elif extra_count < 0:
                violations.add_violation("durable_receipt", message)
            elif extra_count == 0 and receipts["count"] and entries["fingerprint"] != receipts["fingerprint"]:
                violations.add_violation("durable_receipt", message)


def check_completeness(scenario, shards, orders, violations):
    missing_validators = select_expected_validators(scenario) - {order["source_index"] for order in orders.values()}
    if missing_validators or not orders:
        violations.add_violation("complete_record", f"validators={sorted(missing_validators)} have no order record")
    settings = {(record["cluster_id"], record["stride"]) for record in (shards | orders).values()}
    if len(settings) != 1:
        violations.add_violation("complete_record", f"the records have different cluster IDs or strides: {settings}")
    gateway_count = len({gateway_index for shard in shards.values() for gateway_index in shard["gateways"]})
    expected_count = max((order["sampled_gateway_count"] for order in orders.values()), default=0)
    if gateway_count != expected_count or not any(shard["blocks"] for shard in shards.values()):
        message = f"gateway_count={gateway_count} are recorded; expected {expected_count}, with at least one receipt"
        violations.add_violation("complete_record", message)


def check_signatures(records, violations):
    """Verifies a sample of the checkpoints with the TypeScript client. Returns the size of the sample."""
    checkpoints = sorted({checkpoint for record in records.values() for checkpoint in record["checkpoints"]})
    checkpoints = random.Random(0).sample(checkpoints, min(len(checkpoints), MAX_SIGNATURE_COUNT))
    if checkpoints:
        record = next(iter(records.values()))
        request = {name: record[name] for name in ("cluster_id", "checkpoint_public_key")} | {
            "checkpoints": checkpoints
        }
        command = ["node", str(Path(__file__).with_name("verify_checkpoints.mjs"))]
        result = subprocess.run(command, input=json.dumps(request), stdout=subprocess.PIPE, text=True, check=True)
        for message in result.stdout.splitlines():
            violations.add_violation("checkpoint_signature", message)
    return len(checkpoints)


def compute_p99_millis(counts_by_millis):
    remaining_count = 0.99 * sum(counts_by_millis.values())
    for millis in sorted(counts_by_millis):
        remaining_count -= counts_by_millis[millis]
        if remaining_count <= 0:
            return millis
    return None


def select_quorum_seconds(scenario):
    """Returns the seconds after warm-up that a quorum outlasts by the latency limit, from the start of the warm-up."""
    load = scenario["load"]
    return [
        seconds + load.get("warmup_seconds", 0)
        for seconds in range(math.ceil(load["duration_seconds"]))
        if all(has_quorum(scenario, seconds + i) for i in range(2 + MAX_P99_MILLIS // 1000))
    ]


def check_latency(scenario, shards, checks_latency, violations):
    """Returns the figures of the seconds with a quorum. A refusal in them counts as later than the limit."""
    counts: Counter[int] = Counter()
    counts_by_window: dict[int, Counter[int]] = defaultdict(Counter)
    refusal_count = 0
    quorum_seconds = select_quorum_seconds(scenario)
    for shard in shards.values():
        for seconds in quorum_seconds:
            buckets = {int(millis): count for millis, count in shard["latencies"].get(str(seconds), {}).items()}
            counts.update(buckets)
            counts_by_window[seconds // WINDOW_SECONDS].update(buckets)
            refusal_count += shard["refusal_counts_by_second"].get(str(seconds), 0)
    late_count = refusal_count + sum(count for millis, count in counts.items() if millis > MAX_P99_MILLIS)
    offered_count = refusal_count + sum(counts.values())
    if checks_latency and late_count > 0.01 * offered_count:
        message = f"{late_count} of {offered_count} were refused or took over {MAX_P99_MILLIS} ms; expected at most 1%"
        violations.add_violation("latency", message)
    window_p99_millis = [compute_p99_millis(window) for window in counts_by_window.values() if window]
    return {
        "quorum_seconds": len(quorum_seconds),
        "quorum_p99_ms": compute_p99_millis(counts),
        "quorum_worst_window_p99_ms": max(window_p99_millis, default=None),
        "quorum_refusal_count": refusal_count,
    }


def check_readers(scenario, shards, readers, checks_latency, violations):
    """Returns the longest time from a block's first receipt to its arrival at a reader that is not late."""
    reader_count = scenario.get("reader_count", 0)
    if len(readers) != reader_count + len(scenario.get("late_readers", [])):
        violations.add_violation("complete_record", f"only readers={sorted(readers)} have a record")
    quorum_seconds = set(select_quorum_seconds(scenario))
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


def check_other_clients(scenario, orders, violations):
    """Only a liar that enrols gateways adds entries of clients that the genesis does not list."""
    for name, order in orders.items():
        if members := set(order["other_client_members"]) - select_validators(scenario, {"alternate_enrolments"}):
            violations.add_violation("authentic_entry", f"{name} has unknown gateways of members={sorted(members)}")


def is_voting_with_all_blocks(row):
    return (
        row["phase"] == "active"
        and row["missing_block_height"] == "0"
        and int(row["last_signed_round"]) >= int(row["quorum_round"]) - MAX_VOTING_LAG_ROUNDS
    )


def check_last_process(validator_index, samples, forkers, violations):
    """The validator's last process votes with the whole history, and knows every forker."""
    rows = [row for row in samples if row["start_unix_millis"] == samples[-1]["start_unix_millis"]]
    if not any(map(is_voting_with_all_blocks, rows)):
        violations.add_violation("rejoined", f"validator={validator_index} ends with sample={rows[-1:]}")
    if unknown_forkers := forkers - {int(index) for row in rows for index in row["muted_validators"].split()}:
        violations.add_violation("muting", f"validator={validator_index} has not muted {sorted(unknown_forkers)}")


def check_samples(scenario, samples_by_validator, violations):
    """Checks the honest validators' own metrics. Returns the muted validators and the largest heap."""
    liars = select_validators(scenario, LYING_ACTIONS)
    rows = [row for index, samples in samples_by_validator.items() if index not in liars for row in samples]
    muted = {int(index) for row in rows for index in row["muted_validators"].split()}
    forkers = select_validators(scenario, FORKING_ACTIONS)
    if muted - liars:
        violations.add_violation("muting", f"muted={sorted(muted)}; expected only liars={sorted(liars)}")
    for validator_index in sorted(select_expected_validators(scenario)):
        check_last_process(validator_index, samples_by_validator.get(validator_index, []), forkers, violations)
    heap_bytes = max((int(row["heap_after_gc_bytes"] or 0) for row in rows), default=0)
    if not 0 < heap_bytes <= MAX_HEAP_BYTES:
        violations.add_violation("bounded_heap", f"heap_after_gc_bytes={heap_bytes}; expected 1 to {MAX_HEAP_BYTES}")
    return sorted(muted), heap_bytes


def compare_records(scenario, records, samples_by_validator, checks_latency):
    """Returns the verdict of a run. records maps names to reduced records."""
    violations = Violations()
    for name, record in records.items():
        for rule, details in record["violations"].items():
            violations.add_violation(rule, f"{name}: {details['examples'][0]}", details["count"])
    shards, orders, readers = (
        {name: record for name, record in records.items() if record["type"] == record_type}
        for record_type in ("gateways", "order", "reader")
    )
    check_other_clients(scenario, orders | readers, violations)
    check_completeness(scenario, shards, orders, violations)
    for name, order in orders.items():
        if order["source_index"] in select_expected_validators(scenario):
            check_receipts(shards, name, order, violations)
    muted_validators, heap_bytes = check_samples(scenario, samples_by_validator, violations)
    return {
        "submission_count": sum(shard["submission_count"] for shard in shards.values()),
        "receipt_count": sum(gateway["count"] for shard in shards.values() for gateway in shard["gateways"].values()),
        "refusal_counts": sum((Counter(shard["refusal_counts"]) for shard in shards.values()), Counter()),
        "refused_members": sorted({member for shard in shards.values() for member in shard["refused_members"]}),
        "order_count": len(orders),
        "block_count": check_blocks(records, violations),
        "rehashed_entry_count": sum(order["whole_entry_count"] for order in orders.values()),
        "signature_count": check_signatures(records, violations),
        **check_latency(scenario, shards, checks_latency, violations),
        "max_reader_lag_ms": check_readers(scenario, shards, readers, checks_latency, violations),
        "muted_validators": muted_validators,
        "max_heap_bytes": heap_bytes,
        "violations": {rule: {"promise": PROMISE_BY_RULE[rule]} | found for rule, found in violations.rules.items()},
    }
