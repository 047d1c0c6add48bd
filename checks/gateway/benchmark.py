#!/usr/bin/env python3
"""Measures one HTTP gateway's added latency and sustained rate, on a new cluster of four validators."""

import argparse
import json
import subprocess

from deployment import REPOSITORY_ROOT, Deployment, Server, format_journal_url, is_ready, wait_until

JOURNALS = ["sqlite", "postgres"]
WARMUP_SECONDS = 20


def run_load(deployment: Deployment, gateway: Server, rate: int, payload_bytes: int, *arguments: object) -> list[dict]:
    script = """source scripts/lib/java.sh; find_jdk
        exec "$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow -XX:+UseZGC \
        -Xms2g -Xmx2g -XX:+AlwaysPreTouch -cp 'modules/nauset-cli/target/lib/*' -Dpayload_bytes="$0" \
        checks/gateway/LoadGenerator.java "$@" """
    token_file = deployment.state_directory / "token"
    command = ["bash", "-c", script, payload_bytes, gateway.port, token_file, rate, WARMUP_SECONDS, *arguments]
    return list(map(json.loads, subprocess.check_output(list(map(str, command)), cwd=REPOSITORY_ROOT).splitlines()))


def measure_journal(journal: str, arguments: argparse.Namespace) -> None:
    with Deployment(arguments.base_port) as deployment:
        deployment.start_cluster()
        options = []
        if journal == "postgres":
            options = ["--journal-url", format_journal_url([deployment.start_database(deployment.allocate_port()).port])]
        gateway = deployment.start_gateway(*options)
        wait_until("the gateway is ready", lambda: is_ready(gateway))
        # Gateways 0 and 4 belong to the same member, so they use the same validator.
        plain_config = deployment.cluster_directory / "gateways/4.toml"
        seconds = arguments.latency_seconds or arguments.seconds
        http, plain = run_load(deployment, gateway, arguments.latency_rate, arguments.payload_bytes, seconds, plain_config)
        added_millis = {name: round(http[name] - plain[name], 1) for name in ("p50_millis", "p99_millis")}
        for name, result in {"http": http, "plain": plain, "added": added_millis}.items():
            print(journal, f"{name}_{arguments.latency_rate}", json.dumps(result), flush=True)
        final_count = http["final_count"] + plain["final_count"]
        for rate in arguments.rates:
            (result,) = run_load(deployment, gateway, rate, arguments.payload_bytes, arguments.seconds)
            print(journal, f"http_{rate}", json.dumps(result), flush=True)
            final_count += result["final_count"]
        payloads = [entry["payload_base64"] for entry in deployment.read_entries() if entry["kind"] != "open_session"]
        if not len(payloads) == len(set(payloads)) == final_count:
            raise SystemExit(f"entry_count={len(payloads)} and distinct_count={len(set(payloads))}; expected {final_count}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("journal", nargs="?", choices=JOURNALS, help="default: both")
    parser.add_argument("--payload-bytes", type=int, default=300)
    parser.add_argument("--seconds", type=int, default=60, help="the measured time of each load")
    parser.add_argument("--latency-rate", type=int, default=4000, help="the payments per second beside the plain gateway")
    parser.add_argument("--latency-seconds", type=int, help="the measured time of that load; default: --seconds")
    parser.add_argument("--rates", type=int, nargs="*", default=[10_000, 20_000], help="those of the sustained loads")
    parser.add_argument("--base-port", type=int, default=17400, help="the first of 14 free ports")
    arguments = parser.parse_args()
    for journal in [arguments.journal] if arguments.journal else JOURNALS:
        measure_journal(journal, arguments)


if __name__ == "__main__":
    main()
