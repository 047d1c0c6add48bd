"""Runs the scenarios in scenarios/promises on real processes and checks their records."""

import json
import random
import subprocess
from pathlib import Path

from check_records import compare_directory, reduce_directory

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
SCENARIO_DIRECTORY = REPOSITORY_ROOT / "scenarios" / "promises"
MAX_SHIFT_SECONDS = 0.5


def vary_scenario(scenario, seed):
    """Renumbers the validators and shifts the fault times. Equal times stay equal, and their order stays."""
    generator = random.Random(seed)
    indexes = generator.sample(range(scenario["validator_count"]), scenario["validator_count"])
    shifts = {}
    for fault in scenario["faults"]:
        if "validators" in fault:
            fault["validators"] = [indexes[index] for index in fault["validators"]]
        for name in ("at_seconds", "until_seconds"):
            if name in fault:
                fault[name] += shifts.setdefault(fault[name], round(generator.uniform(0, MAX_SHIFT_SECONDS), 3))
    return scenario | {"seed": seed}


def run_scenario(name, seed, output_directory, base_port, checks_latency):
    """Returns the verdict. A failure of the lab's own check is a further violation."""
    scenario_file = output_directory / "scenario.json"
    scenario = vary_scenario(json.loads((SCENARIO_DIRECTORY / f"{name}.json").read_text()), seed)
    scenario_file.write_text(json.dumps(scenario))
    command = [REPOSITORY_ROOT / "nauset-lab", "run", scenario_file, "--output-dir", output_directory]
    command += ["--record-stride=1", f"--base-port={base_port}"]
    with (output_directory / "lab.log").open("w") as log_file:
        exit_code = subprocess.run(command, stdout=log_file, stderr=log_file, check=False).returncode
    reduce_directory(output_directory, keeps_records=True)
    verdict = compare_directory(scenario_file, output_directory, checks_latency)
    if exit_code != 0:
        verdict["violations"]["lab_run"] = f"exit_code={exit_code}; see {output_directory / 'lab.log'}"
    if name == "overload" and "OVERLOADED" not in verdict["refusal_counts"]:
        verdict["violations"]["coverage"] = "nothing was refused, so the scenario caused no overload"
    if name == "overload" and verdict["max_heap_bytes"] == 0:
        verdict["violations"]["heap_coverage"] = "max_heap_bytes=0; expected at least one collection under overload"
    return verdict
