#!/usr/bin/env python3
"""Measures one HTTP gateway's added latency and sustained rate."""

import argparse
import json
import subprocess

from deployment import REPOSITORY_ROOT, Deployment, Server, format_journal_url, is_ready, wait_until

LATENCY_RATE = 4000
WARMUP_SECONDS = 20


def run_load(deployment: Deployment, gateway: Server, rate: int, *arguments: object) -> list[dict]:
    script = """source scripts/lib/java.sh; find_jdk
        exec "$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow -XX:+UseZGC \
        -Xms2g -Xmx2g -XX:+AlwaysPreTouch -cp 'modules/nauset-cli/target/lib/*' checks/gateway/LoadGenerator.java "$@" """
    command = ["bash", "-c", script, "bash", gateway.port, deployment.state_directory / "token", rate, WARMUP_SECONDS, *arguments]
    return list(map(json.loads, subprocess.check_output(list(map(str, command)), cwd=REPOSITORY_ROOT).splitlines()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("journal", choices=["sqlite", "postgres"])
    parser.add_argument("--seconds", type=int, default=60, help="the measured time of each load")
    parser.add_argument("--rate", type=int, default=10_000, help="the payments per second of the sustained load")
    parser.add_argument("--base-port", type=int, default=17400, help="the first of 14 free ports")
    arguments = parser.parse_args()
    with Deployment(arguments.base_port) as deployment:
        deployment.start_cluster()
        options = []
        if arguments.journal == "postgres":
            options = ["--journal-url", format_journal_url([deployment.start_database(deployment.allocate_port()).port])]
        gateway = deployment.start_gateway(*options)
        wait_until("the gateway is ready", lambda: is_ready(gateway))
        # Gateways 0 and 4 belong to the same member, so they use the same validator.
        results = run_load(deployment, gateway, LATENCY_RATE, arguments.seconds, deployment.cluster_directory / "gateways/4.toml")
        results += run_load(deployment, gateway, arguments.rate, arguments.seconds)
        names = [f"http_{LATENCY_RATE}", f"plain_{LATENCY_RATE}", f"http_{arguments.rate}"]
        for name, result in zip(names, results, strict=True):
            print(arguments.journal, name, json.dumps(result))
        final_count = sum(result["final_count"] for result in results)
        payloads = [entry["payload_base64"] for entry in deployment.read_entries() if entry["kind"] == "instruction"]
        if not len(payloads) == len(set(payloads)) == final_count:
            raise SystemExit(f"entry_count={len(payloads)} and distinct_count={len(set(payloads))}; expected {final_count}")


if __name__ == "__main__":
    main()
