#!/usr/bin/env python3
"""Write this host's validator metrics and kernel counters each second, as JSON lines. Usage: sample_prototype_metrics.py PORT"""

import json
import sys
import time
import urllib.request
from pathlib import Path

OMITTED_PARTS = ("_bucket", "member=", "peer=", "_max")
SUMMED_PREFIXES = ("nauset_peer_sent_bytes", "nauset_peer_received_bytes", "nauset_peer_throttles")


def read_sample() -> dict[str, float]:
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    sample = {
        "time": time.time(),
        "accepts": int(values[names.index("PassiveOpens")]),
        "retransmissions": int(values[names.index("RetransSegs")]),
        "host_cpu": (sum(ticks) - ticks[3] - ticks[4]) / 100,
        "host_steal": ticks[7] / 100,
    }
    with urllib.request.urlopen(f"http://127.0.0.1:{sys.argv[1]}/metrics", timeout=2) as response:
        for line in response.read().decode().splitlines():
            name, _, value = line.rpartition(" ")
            if name.startswith(SUMMED_PREFIXES):
                key = name.removeprefix("nauset_").partition("{")[0]
                sample[key] = sample.get(key, 0) + float(value)
            elif name.startswith("nauset_") and float(value) and not any(part in name for part in OMITTED_PARTS):
                sample[name.removeprefix("nauset_")] = round(float(value), 3)
    return sample


while True:
    time.sleep(1 - time.time() % 1)
    try:
        print(json.dumps(read_sample()), flush=True)
    except OSError:
        pass  # The validator is down or paused.
