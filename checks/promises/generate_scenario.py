"""Draws a schedule of overlapping faults that stays within the fault model (docs/guarantees.md)."""

import random

from fault_schedule import DISK_LOSS_ACTIONS, FORKING_ACTIONS, LYING_ACTIONS

DURATION_SECONDS = 30
# Any number of validators may have these at once.
TEMPORARY_ACTIONS = (
    "kill pause power_loss disk_full slow_disk clock_skew partition one_way_partition packet_loss gateway_restart"
).split()
TEMPORARY_FAULT_COUNT = 8
MAX_FAULT_SECONDS = 6


def generate_scenario(seed):
    generator = random.Random(seed)
    validator_count = generator.choice([4, 7, 10])
    faulty_validators = generator.sample(range(validator_count), (validator_count - 1) // 3)
    # A forker sends its forks at once, so every lie starts before the first temporary fault.
    first_fault_seconds = 3

    def draw_fault(action, validators):
        start_seconds = round(generator.uniform(first_fault_seconds, DURATION_SECONDS - MAX_FAULT_SECONDS), 1)
        end_seconds = round(start_seconds + generator.uniform(0.5, MAX_FAULT_SECONDS), 1)
        return {"action": action, "at_seconds": start_seconds, "until_seconds": end_seconds, "validators": validators}

    faults = []
    for validator_index in faulty_validators:
        if generator.random() < 1 / 3:
            faults.append(draw_fault(generator.choice(sorted(DISK_LOSS_ACTIONS)), [validator_index]))
        else:
            actions = set(generator.sample(sorted(LYING_ACTIONS), generator.randint(1, 3)))
            if actions & FORKING_ACTIONS:
                # It sends only one variant of each unit, so there might be no fork to prove.
                actions.discard("unordered_copies")
            for action in sorted(actions):
                faults.append({"action": action, "at_seconds": 0, "validators": [validator_index]})
                if action in ("fork", "staggered_fork") and actions & {"forge", "forged_copies", "withhold"}:
                    # Honest validators may not link both of two variants, and then no proof exists.
                    faults[-1]["conflicting_unit_count"] = 100
    for action in generator.choices(TEMPORARY_ACTIONS, k=TEMPORARY_FAULT_COUNT):
        max_count = validator_count - 1 if "partition" in action else validator_count
        count = generator.choice([1, 1, 2, max_count // 2, max_count])
        faults.append(draw_fault(action, sorted(generator.sample(range(validator_count), count))))
    return {
        "seed": seed,
        "validator_count": validator_count,
        "gateway_count": 100,
        "reader_count": 2,
        "network": {"profile": generator.choice(["none", "atlantic"])},
        "parameters": {"gc_depth": generator.choice([20, 100]), "snapshot_interval": generator.choice([10, 50])},
        "load": {
            "rate": 1500,
            "warmup_seconds": 3,
            "duration_seconds": DURATION_SECONDS,
            "max_envelope_instructions": generator.choice([1, 8]),
        },
        "faults": sorted(faults, key=lambda fault: fault["at_seconds"]),
    }
