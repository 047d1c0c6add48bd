"""Runs the scenarios in scenarios/promises on real processes and checks their records."""

import gzip
import json
import random
import subprocess
from pathlib import Path

from check_records import compare_directory, reduce_directory
from generate_scenario import generate_scenario

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
SCENARIO_DIRECTORY = REPOSITORY_ROOT / "scenarios" / "promises"
MAX_SHIFT_SECONDS = 0.5
# These slow the rounds down to lower the capacity, and exceed it, so their latency is only reported.
OVERLOADED_SCENARIOS = ("overload", "fairness")
# In fairness.json it offers about half of an equal share of the capacity, and its own validator is killed.
LIGHT_MEMBER = 3
# With the default size, these short runs end before the first collection, and bounded_heap would measure nothing.
YOUNG_GENERATION_OPTION = "-Xmn48m"


def vary_scenario(scenario, seed):
    """Shifts the fault times, and renumbers the validators unless members differ. Equal times stay equal."""
    generator = random.Random(seed)
    indexes = generator.sample(range(scenario["validator_count"]), scenario["validator_count"])
    if "gateway_counts" in scenario["load"]:
        indexes.sort()
    shifts: dict[float, float] = {}
    for fault in scenario["faults"]:
        for name in ("validators", "removed_validators"):
            if name in fault:
                fault[name] = [indexes[index] if index < len(indexes) else index for index in fault[name]]
        for name in ("at_seconds", "until_seconds"):
            if name in fault:
                fault[name] += shifts.setdefault(fault[name], round(generator.uniform(0, MAX_SHIFT_SECONDS), 3))
    return scenario | {"seed": seed}


def count_requeued_envelopes(output_directory):
    """Returns the sum over the validator processes that ran at the end of the load."""
    return sum(
        round(float(line.split()[1]))
        for metrics_file in output_directory.glob("validators/*/metrics-load-end.txt.gz")
        for line in gzip.decompress(metrics_file.read_bytes()).decode().splitlines()
        if line.startswith("nauset_envelopes_requeued_total ")
    )


def run_scenario(name, seed, output_directory, base_port, checks_latency):
    """Returns the verdict. A failure of the lab's own check is a further violation."""
    scenario_file = output_directory / "scenario.json"
    if name == "random":
        scenario = generate_scenario(seed)
    else:
        scenario = vary_scenario(json.loads((SCENARIO_DIRECTORY / f"{name}.json").read_text()), seed)
    scenario_file.write_text(json.dumps(scenario))
    command = [REPOSITORY_ROOT / "nauset-lab", "run", scenario_file, "--output-dir", output_directory]
    command += ["--record-stride=1", f"--base-port={base_port}", f"--jvm-option={YOUNG_GENERATION_OPTION}"]
    with (output_directory / "lab.log").open("w") as log_file:
        exit_code = subprocess.run(command, stdout=log_file, stderr=log_file, check=False).returncode
    reduce_directory(output_directory, keeps_records=True)
    verdict = compare_directory(scenario_file, output_directory, checks_latency and name not in OVERLOADED_SCENARIOS)
    if exit_code != 0:
        verdict["violations"]["lab_run"] = f"exit_code={exit_code}; see {output_directory / 'lab.log'}"
    if name in OVERLOADED_SCENARIOS and "OVERLOADED" not in verdict["refusal_counts"]:
        verdict["violations"]["coverage"] = "nothing was refused, so the scenario caused no overload"
    if name == "fairness" and LIGHT_MEMBER in verdict["refused_members"]:
        verdict["violations"]["fair_share"] = f"member={LIGHT_MEMBER} was refused within its share"
    if name == "batches":
        # Its gc_depth outlasts every partition, so the batch limit is the only cause of requeueing.
        verdict["requeued_count"] = count_requeued_envelopes(output_directory)
        if verdict["requeued_count"] == 0:
            verdict["violations"]["coverage"] = "requeued_count=0, so no block reached the batch limit"
    return verdict
