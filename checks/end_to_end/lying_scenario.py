"""The input files of the lab's validator, which lies, skews its clock, delays fsync, fills its disk or loses unsynced writes."""

import itertools
import json
import random
from pathlib import Path

LYING_ACTIONS = """
    withhold withhold_attestations false_acknowledgements selective_acknowledgements late_acknowledgements split_votes censor
    abuse_forwarding forge bad_shares false_response flood flood_instructions flood_enrolments silent_relay censor_gateways
    censor_sequences slow_service false_refusal withhold_receipts forged_copies forged_sessions stale_envelopes unordered_copies
""".split()
FORKING_ACTIONS = ["fork", "fork_bomb", "fork_per_peer", "staggered_fork"]


def write_scenario(generator: random.Random, validator_count: int, liars: list[int], duration_seconds: int) -> None:
    faults: list[dict[str, object]] = []

    def add_fault(action: str, indexes: list[int], at_seconds: float, **fields: object) -> None:
        until_seconds = min(duration_seconds, at_seconds + generator.uniform(8, 30))
        faults.append(
            {"action": action, "validators": indexes, "at_seconds": at_seconds, "until_seconds": until_seconds} | fields
        )

    # This only makes the validators track unsynced writes. The end of their standard input is the power loss.
    add_fault("power_loss", list(range(validator_count)), duration_seconds - 1)
    skewed_index = generator.randrange(validator_count)
    add_fault("clock_skew", [skewed_index], generator.uniform(0, duration_seconds), skew_ms=generator.choice([-1, 1]) * 3_600_000)
    add_fault("slow_disk", [generator.randrange(validator_count)], generator.uniform(0, duration_seconds))
    add_fault("disk_full", [generator.randrange(validator_count)], generator.uniform(0, duration_seconds))
    if liars:
        actions = itertools.cycle(generator.sample(LYING_ACTIONS, len(LYING_ACTIONS)))
        for at_seconds in range(0, duration_seconds, 8):
            add_fault(next(actions), liars, at_seconds)
        # A muted validator can lie only to clients, so a fork is late.
        at_seconds = round(duration_seconds * generator.uniform(0.6, 0.9))
        add_fault(generator.choice(FORKING_ACTIONS), liars, at_seconds, conflicting_unit_count=generator.choice([2, 10_000]))
    load = {"rate": 1, "duration_seconds": duration_seconds}
    scenario = {"seed": generator.randrange(2**31), "validator_count": validator_count, "gateway_count": 1, "load": load}
    Path("scenario.json").write_text(json.dumps(scenario | {"faults": faults}, indent=1))


def write_secrets(validator_count: int) -> None:
    """Turns the working directory, from nauset cluster init, into what nauset-lab prepare writes."""

    def read_key(file_name: str) -> str:
        return Path(file_name).read_text().split()[1]

    members = [
        {
            "validator_seed": read_key(f"validators/{index}/keys/validator.key"),
            "member_seed": read_key(f"members/{index}/member.key"),
            "beacon_share": read_key(f"validators/{index}/keys/beacon-share.key"),
            "checkpoint_share": read_key(f"validators/{index}/keys/checkpoint-share.key"),
        }
        for index in range(validator_count)
    ]
    client_seeds = [read_key("gateways/0.key"), read_key("gateways/1.key")]
    secrets = {"member_secrets": members, "client_seeds": client_seeds, "added_peer_addresses": []}
    Path("secrets.json").write_text(json.dumps(secrets))
