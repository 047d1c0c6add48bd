#!/usr/bin/env python3
"""Orders 300-byte entries on four validators, and times three exports of one data directory. Needs 1.3 KB of disk per entry."""

import argparse
import subprocess
import time

from deployment import NAUSET, Deployment, run_nauset

GATEWAY_COUNT = 4


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--million-entries", type=int, default=12)
    parser.add_argument("--base-port", type=int, default=17400, help="the first of 12 free ports")
    arguments = parser.parse_args()
    entry_count = arguments.million_entries * 1_000_000
    with Deployment(arguments.base_port) as deployment:
        deployment.start_cluster()
        directory = deployment.cluster_directory
        script = f"""for config in gateways/{{1..{GATEWAY_COUNT}}}.toml; do
            echo 'max_envelope_instructions = 256' >>$config
            seq -f %0300.0f {entry_count // GATEWAY_COUNT} | "$0" submit --config $config >/dev/null &
            done; wait"""
        subprocess.check_call(["bash", "-c", script, NAUSET], cwd=directory)
        run_nauset("cluster", "stop", "--dir", directory)
        for _ in range(3):
            start_seconds = time.monotonic()
            # The command fails unless it has verified and written every position below --to.
            command = [str(NAUSET), "export", f"--to={entry_count}", "--genesis=genesis.json", "validators/0/data"]
            subprocess.check_call(command, cwd=directory, stdout=subprocess.DEVNULL)
            print(f"entries_per_second={entry_count / (time.monotonic() - start_seconds):.0f}")


if __name__ == "__main__":
    main()
