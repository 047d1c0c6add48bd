#!/usr/bin/env python3
"""Measures an observer's lag, and what it and its readers cost the validators. Prints one JSON line per phase."""

import argparse
import bisect
import json
import os
import time
from pathlib import Path

from observer_deployment import ObserverDeployment, Server, check_condition, is_ready, read_metric, read_metrics, wait_until

SAMPLE_INTERVAL_SECONDS = 0.05
SETTLE_SECONDS = 5


def read_cpu_seconds(server: Server, thread_prefix: str = "") -> float:
    total_ticks = 0
    for stat_file in Path(f"/proc/{server.process.pid}/task").glob("*/stat"):
        name, _, fields = stat_file.read_text().partition("(")[2].rpartition(") ")
        if name.startswith(thread_prefix):
            total_ticks += sum(map(int, fields.split()[11:13]))
    return total_ticks / os.sysconf("SC_CLK_TCK")


def read_totals(validators: list[Server], observer: Server | None) -> dict[str, float]:
    metrics = [read_metrics(validator) for validator in validators]
    return {
        "entries_per_second": metrics[0]["next_position"],
        "validators_cores": sum(read_cpu_seconds(validator, "nauset-") for validator in validators),
        "validators_observer_thread_cores": sum(read_cpu_seconds(validator, "nauset-observer") for validator in validators),
        "validators_reader_thread_cores": sum(read_cpu_seconds(validator, "nauset-archive") for validator in validators),
        "validators_observer_megabytes_per_second": sum(values["observer_sent_bytes_total"] for values in metrics) / 1e6,
        "observer_cores": read_cpu_seconds(observer, "nauset-") if observer else 0,
    }


def sample_lags(validator: Server, observer: Server | None, duration_seconds: float) -> list[float]:
    """The time since the validator was last seen without the observer's next entry. It overstates the lag by up to a sample."""
    times: list[float] = []
    positions: list[float] = []
    lags = []
    end_seconds = time.monotonic() + duration_seconds
    while time.monotonic() < end_seconds:
        times.append(time.monotonic())
        positions.append(read_metric(validator, "next_position"))
        if observer:
            index = bisect.bisect_right(positions, read_metric(observer, "next_position"))
            lags.append(time.monotonic() - times[max(0, index - 1)])
        time.sleep(SAMPLE_INTERVAL_SECONDS)
    return sorted(lags)


def measure_phase(name: str, validators: list[Server], observer: Server | None, duration_seconds: float) -> dict[str, float]:
    time.sleep(SETTLE_SECONDS)
    before, start_seconds = read_totals(validators, observer), time.monotonic()
    lags = sample_lags(validators[1], observer, duration_seconds)
    after, elapsed_seconds = read_totals(validators, observer), time.monotonic() - start_seconds
    result = {key: (after[key] - before[key]) / elapsed_seconds for key in before}
    result["validators_entry_streams"] = sum(read_metric(validator, 'client_streams{kind="entries"}') for validator in validators)
    if lags:
        result |= {"lag_p50_seconds": lags[len(lags) // 2], "lag_max_seconds": lags[-1]}
    print(json.dumps({"phase": name, **{key: round(value, 3) for key, value in result.items()}}), flush=True)
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--base-port", type=int, default=7100, help="the first of 15 ports")
    parser.add_argument("--rate", type=int, default=40_000, help="payments per second")
    parser.add_argument("--reader-count", type=int, default=4)
    parser.add_argument("--phase-seconds", type=float, default=15)
    parser.add_argument("--max-lag-seconds", type=float, default=float("inf"), help="1 on idle cores")
    arguments = parser.parse_args()
    with ObserverDeployment(arguments.base_port, observer_count=1) as deployment:
        for config_file in [*deployment.cluster_directory.glob("validators/*/validator.toml"), deployment.get_observer_file(0)]:
            config_file.write_text(config_file.read_text() + "retention_bytes = 500_000_000\n")
        validators = deployment.start_validators()
        observer = deployment.start_observer(0)

        def measure_readers(name: str, config_file: Path, serving_nodes: list[Server]) -> dict[str, float]:
            options = ["--config", config_file, "--from", int(read_metric(observer, "next_position"))]
            readers = [deployment.start_client("tail", *options) for _ in range(arguments.reader_count)]
            wait_until(
                "the readers stream",
                lambda: sum(read_metric(node, 'client_streams{kind="entries"}') for node in serving_nodes) >= len(readers),
            )
            result = measure_phase(name, validators, observer, arguments.phase_seconds)
            check_condition(all(reader.poll() is None for reader in readers), "the readers are running")
            for reader in readers:
                reader.kill()
            return result

        with deployment.apply_load(arguments.rate, [0, 1]):
            wait_until("the observer keeps up", lambda: is_ready(observer))
            measure_phase("warm-up", validators, observer, arguments.phase_seconds)
            alone = measure_phase("observer", validators, observer, arguments.phase_seconds)
            served = measure_readers("readers at the observer", deployment.get_observer_file(0, "reader.toml"), [observer])
            measure_readers("readers at the validators", deployment.reader_config, validators)
            observer.kill_process()
            measure_phase("no observer", validators, None, arguments.phase_seconds)
        check_condition(served["validators_entry_streams"] == 0, "the observer's readers use no validator")
        check_condition(max(alone["lag_max_seconds"], served["lag_max_seconds"]) <= arguments.max_lag_seconds, "the lag is short")


if __name__ == "__main__":
    main()
