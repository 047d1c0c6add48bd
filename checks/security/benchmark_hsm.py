#!/usr/bin/env python3
"""Measures a gateway with default settings whose key is in a file, in SoftHSM, and in a slow or failing HSM. Uses 13 ports."""

import argparse
import functools
import json
import signal
import subprocess
import sys
import threading
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "gateway"))

from deployment import REPOSITORY_ROOT, Deployment, is_ready, run_nauset, wait_until
from soft_hsm import SoftHsm

WARMUP_SECONDS = 15
OUTAGE_SECONDS = 4
SIGNERS = ["file", "parallel 0", "serial 10", "parallel 100", "outage"]


def run_load(prefix: list[object], *arguments: object) -> dict:
    script = """source scripts/lib/java.sh; find_jdk
        exec "$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
        -cp 'modules/nauset-cli/target/lib/*' checks/gateway/LoadGenerator.java "$@" """
    command = [*prefix, "bash", "-c", script, "bash", *arguments]
    return json.loads(subprocess.check_output(list(map(str, command)), cwd=REPOSITORY_ROOT).splitlines()[-1])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("signers", nargs="*", default=SIGNERS, help="file, outage, or a mode of unreliable_hsm.cpp")
    parser.add_argument("--http", action="store_true", help="load an HTTP gateway in place of the library's")
    parser.add_argument("--rate", type=int, default=10_000)
    parser.add_argument("--seconds", type=int, default=15)
    parser.add_argument("--base-port", type=int, default=20060)
    arguments = parser.parse_args()
    with Deployment(arguments.base_port) as deployment:
        hsm = SoftHsm(deployment.directory / "hsm")
        hsm.create_token("bank")
        deployment.start_cluster()
        final_count = 0
        for run_index, signer in enumerate(arguments.signers):
            directory = deployment.directory / f"gateway-{run_index}"
            options = ["--role", "gateway", "--genesis", deployment.cluster_directory / "genesis.json", "--member", 0]
            options += [] if signer == "file" else ["--key-uri", hsm.format_uri("bank", directory.name)]
            run_nauset("client", "init", "--dir", directory, *options)
            run_nauset(
                "member", "enrol", "--config", deployment.cluster_directory / "members/0/member.toml", directory / "identity.json"
            )
            hsm.set_fault("gateway", signer)
            prefix, config_file = hsm.get_fault_prefix("gateway"), directory / "gateway.toml"
            if signer == "outage":
                for delay_seconds, fault in ((0, "offline"), (OUTAGE_SECONDS, "")):
                    threading.Timer(WARMUP_SECONDS + 10 + delay_seconds, hsm.set_fault, ("gateway", fault)).start()
            schedule = [arguments.rate, WARMUP_SECONDS, arguments.seconds]
            if arguments.http:
                port = deployment.next_port
                command = [
                    *prefix,
                    REPOSITORY_ROOT / "nauset",
                    "gateway",
                    "serve",
                    "--config",
                    config_file,
                    "--state-dir",
                    directory,
                ]
                gateway = deployment.start_server(port, [*command, "--listen", f"127.0.0.1:{port}"], signal.SIGKILL)
                wait_until("the gateway is ready", functools.partial(is_ready, gateway))
                result = run_load([], port, directory / "token", *schedule)
                gateway.kill_process()
            else:
                result = run_load(prefix, 0, "", *schedule, config_file)
            print(signer, json.dumps(result), flush=True)
            final_count += result["final_count"]
        payloads = [entry["payload_base64"] for entry in deployment.read_entries() if entry["kind"] == "instruction"]
        if not len(payloads) == len(set(payloads)) == final_count:
            raise SystemExit(f"entry_count={len(payloads)} and distinct_count={len(set(payloads))}; expected {final_count}")


if __name__ == "__main__":
    main()
