"""Compares the reduced records of a run with one another and with the scenario."""

import json
import random
import subprocess
from collections import Counter
from pathlib import Path

import timing
from fault_schedule import (
    ENROLLING_ACTIONS,
    FORKING_ACTIONS,
    LYING_ACTIONS,
    list_reconfigurations,
    select_expected_validators,
    select_validators,
)
from reduction import Violations

MAX_HEAP_BYTES = 1 << 30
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
    "reader_progress": 3,
    "block_time": "block time",
    "latency": 4,
    "window_latency": 4,
    "member_latency": 4,
    "no_refusal": 4,
    "reader_lag": 4,
    "explicit_outcome": 5,
    "bounded_heap": 6,
    "muting": 7,
    "rejoined": 8,
    "rejoin_time": 8,
    "authentic_entry": 9,
    "merkle_proof": 9,
    "checkpoint_signature": 9,
}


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


def check_readers(scenario, shards, readers, violations):
    """A reader stops with its load shard, so it must at least reach the lowest of the shards' last receipts."""
    if len(readers) != scenario.get("reader_count", 0) + len(scenario.get("late_readers", [])):
        violations.add_violation("complete_record", f"only readers={sorted(readers)} have a record")
    expected_height = min((shard["blocks"][-1][0] for shard in shards.values() if shard["blocks"]), default=0)
    for name, reader in readers.items():
        height = max((block[0] for block in reader["blocks"]), default=0)
        if height < expected_height:
            violations.add_violation("reader_progress", f"{name} ends at height={height}; expected {expected_height}")


def check_other_clients(scenario, orders, violations):
    """Only a liar that enrols gateways adds entries of clients that the genesis does not list."""
    for name, order in orders.items():
        if members := set(order["other_client_members"]) - select_validators(scenario, ENROLLING_ACTIONS):
            violations.add_violation("authentic_entry", f"{name} has unknown gateways of members={sorted(members)}")


def check_last_process(validator_index, samples, forkers, min_epoch, violations):
    """The validator's last process votes from min_epoch on with the whole history, and knows every forker."""
    rows = [row for row in samples if row["start_unix_millis"] == samples[-1]["start_unix_millis"]]
    voting_rows = [row for row in rows if timing.is_voting(row) and int(row["epoch"]) >= min_epoch]
    if not any(row["missing_block_height"] == "0" for row in voting_rows):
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
    min_epoch = len(list_reconfigurations(scenario))
    for validator_index in sorted(select_expected_validators(scenario)):
        samples = samples_by_validator.get(validator_index, [])
        check_last_process(validator_index, samples, forkers, min_epoch, violations)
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
    check_readers(scenario, shards, readers, violations)
    for name, order in orders.items():
        if order["source_index"] in select_expected_validators(scenario):
            check_receipts(shards, name, order, violations)
    muted_validators, heap_bytes = check_samples(scenario, samples_by_validator, violations)
    quorum_seconds = timing.select_quorum_seconds(scenario, shards, samples_by_validator)
    return {
        "submission_count": sum(shard["submission_count"] for shard in shards.values()),
        "receipt_count": sum(gateway["count"] for shard in shards.values() for gateway in shard["gateways"].values()),
        "refusal_counts": sum((Counter(shard["refusal_counts"]) for shard in shards.values()), Counter()),
        "refused_members": sorted({member for shard in shards.values() for member in shard["refused_members"]}),
        "order_count": len(orders),
        "block_count": check_blocks(records, violations),
        "rehashed_entry_count": sum(order["whole_entry_count"] for order in orders.values()),
        "signature_count": check_signatures(records, violations),
        **timing.check_latency(scenario, shards, quorum_seconds, checks_latency, violations),
        "max_reader_lag_ms": timing.check_reader_lag(scenario, shards, readers, quorum_seconds, checks_latency, violations),
        **timing.check_block_time(scenario, shards, quorum_seconds, checks_latency, violations),
        "max_rejoin_ms": timing.check_rejoin_times(scenario, shards, samples_by_validator, checks_latency, violations),
        "muted_validators": muted_validators,
        "max_heap_bytes": heap_bytes,
        "violations": {rule: {"promise": PROMISE_BY_RULE[rule]} | found for rule, found in violations.rules.items()},
    }
