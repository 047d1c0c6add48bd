"""Which validators a scenario's faults impair, and when. Times are seconds from the end of the warm-up."""

import math

FORKING_ACTIONS = {"fork", "fork_bomb", "staggered_fork"}
# These liars enrol gateways that the genesis does not list.
ENROLLING_ACTIONS = {"alternate_enrolments", "flood_instructions", "flood_enrolments"}
LYING_ACTIONS = {
    *FORKING_ACTIONS,
    *ENROLLING_ACTIONS,
    *"""withhold split_votes censor forge bad_shares false_response flood silent_relay censor_gateways censor_sequences
    slow_service false_refusal withhold_receipts forged_copies unordered_copies""".split(),
}
DISK_LOSS_ACTIONS = {"disk_wipe", "disk_rollback"}
STOPPING_ACTIONS = DISK_LOSS_ACTIONS | {"kill", "pause", "power_loss"}
OUTAGE_ACTIONS = STOPPING_ACTIONS | {"disk_full", "partition", "one_way_partition"}
# A validator is connected as soon as one of these ends.
DISCONNECTING_ACTIONS = {"pause", "partition", "one_way_partition"}
# A restarted validator has this long to vote again.
REJOIN_SECONDS = 10


def select_validators(scenario, actions, is_selected=lambda fault: True):
    faults = (fault for fault in scenario.get("faults", []) if fault["action"] in actions and is_selected(fault))
    return {validator_index for fault in faults for validator_index in fault.get("validators", [])}


def get_end_seconds(fault):
    return math.inf if fault.get("until_seconds") is None else fault["until_seconds"]


def list_reconfigurations(scenario):
    return [fault for fault in scenario.get("faults", []) if fault["action"] == "reconfigure"]


def select_expected_validators(scenario):
    """Returns the honest members of the last epoch that run at the end."""
    changes = list_reconfigurations(scenario)
    members = set(range(scenario["validator_count"] + sum(change.get("added_count", 0) for change in changes)))
    members -= {index for change in changes for index in change.get("removed_validators", [])}
    stopped = select_validators(scenario, STOPPING_ACTIONS, lambda fault: get_end_seconds(fault) == math.inf)
    return members - select_validators(scenario, LYING_ACTIONS) - stopped


def select_impaired_validators(scenario, seconds):
    """Returns the liars, and the validators that have an outage or are rejoining after one."""
    return select_validators(scenario, LYING_ACTIONS) | select_validators(
        scenario,
        OUTAGE_ACTIONS,
        lambda fault: fault["at_seconds"] <= seconds <= get_end_seconds(fault) + REJOIN_SECONDS,
    )


def select_skewed_validators(scenario, from_seconds, until_seconds):
    return select_validators(
        scenario,
        {"clock_skew"},
        lambda fault: fault["at_seconds"] <= until_seconds and from_seconds <= get_end_seconds(fault),
    )


def get_fault_bound(scenario: dict) -> int:
    return (scenario["validator_count"] - 1) // 3


def has_quorum(scenario, seconds):
    return len(select_impaired_validators(scenario, seconds)) <= get_fault_bound(scenario)


def has_connected_quorum(scenario: dict, seconds: float, voting_seconds: dict[int, list[float]]) -> bool:
    """Unlike has_quorum, counts a validator from its reconnection, or from the first of its voting_seconds after a restart."""
    impaired = select_validators(scenario, LYING_ACTIONS)
    for fault in scenario.get("faults", []):
        end_seconds = get_end_seconds(fault)
        rejoin_seconds = 0 if fault["action"] in DISCONNECTING_ACTIONS else REJOIN_SECONDS
        if fault["action"] in OUTAGE_ACTIONS and fault["at_seconds"] <= seconds <= end_seconds + rejoin_seconds:
            for validator_index in fault.get("validators", []):
                if not any(end_seconds < vote_seconds <= seconds for vote_seconds in voting_seconds.get(validator_index, [])):
                    impaired.add(validator_index)
    return len(impaired) <= get_fault_bound(scenario)


def has_correct_clock_majority(scenario):
    """True if, whenever a clock is skewed, more than half of the validators are unimpaired and have correct clocks."""
    for seconds in (fault["at_seconds"] for fault in scenario.get("faults", [])):
        skewed = select_skewed_validators(scenario, seconds - 1, seconds)
        if skewed and 2 * len(skewed | select_impaired_validators(scenario, seconds)) >= scenario["validator_count"]:
            return False
    return True
