#!/usr/bin/env python3
"""Print a local validator's metrics and the kernel's counters each second, as JSON lines, until interrupted."""

import argparse
import contextlib
import json
import time
import urllib.request
from pathlib import Path

OMITTED_PARTS = ("_bucket", "member=", "peer=", "_max")
SUMMED_PREFIXES = ("nauset_peer_sent_bytes", "nauset_peer_received_bytes", "nauset_peer_throttles")
TICKS_PER_SECOND = 100


def read_kernel_counters() -> dict[str, float]:
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
    user, nice, system, _, _, irq, softirq, steal = map(int, Path("/proc/stat").read_text().split()[1:9])
    return {
        "accepts": int(values[names.index("PassiveOpens")]),
        "retransmissions": int(values[names.index("RetransSegs")]),
        "host_cpu": (user + nice + system + irq + softirq) / TICKS_PER_SECOND,
        "host_steal": steal / TICKS_PER_SECOND,
    }


def read_sample(metrics_port: int) -> dict[str, float]:
    sample = {"time": time.time(), **read_kernel_counters()}
    with urllib.request.urlopen(f"http://127.0.0.1:{metrics_port}/metrics", timeout=2) as response:
        for line in response.read().decode().splitlines():
            series, _, value = line.rpartition(" ")
            if series.startswith(SUMMED_PREFIXES):
                name = series.removeprefix("nauset_").partition("{")[0]
                sample[name] = sample.get(name, 0) + float(value)
            elif series.startswith("nauset_") and float(value) and not any(part in series for part in OMITTED_PARTS):
                sample[series.removeprefix("nauset_")] = round(float(value), 3)
    return sample


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("metrics_port", type=int)
    metrics_port = parser.parse_args().metrics_port
    while True:
        time.sleep(1 - time.time() % 1)
        # The validator may be down or paused.
        with contextlib.suppress(OSError):
            print(json.dumps(read_sample(metrics_port)), flush=True)


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        main()
