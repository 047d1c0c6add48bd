#!/usr/bin/env python3
"""Checks an HTTP gateway that starts while no validator runs, and has few file descriptors. Uses 13 ports."""

import argparse
import contextlib
import os
import signal
import socket
import time

from deployment import NAUSET, TIMEOUT_SECONDS, Deployment, Server, run_nauset, send_request, wait_until

DESCRIPTOR_LIMIT = 800
# `DurableGateway.open` waits this long for a session by default.
SESSION_TIMEOUT_SECONDS = 10


def is_listening(gateway: Server) -> bool:
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", gateway.port)) == 0


def check_first_probe(gateway: Server) -> None:
    wait_until("the port is bound", lambda: is_listening(gateway))
    start_seconds = time.monotonic()
    assert send_request(gateway, "GET", "/livez", timeout_seconds=TIMEOUT_SECONDS)[0] == 200
    wait_seconds = time.monotonic() - start_seconds
    print(f"wait_seconds={wait_seconds:.1f}")
    assert wait_seconds < SESSION_TIMEOUT_SECONDS, "the first probe has waited for a session"


def check_descriptors(gateway: Server) -> None:
    """Callers must leave the descriptors with which the gateway reloads its tokens."""
    with contextlib.ExitStack() as stack:
        for _ in range(DESCRIPTOR_LIMIT + 50):
            connection = stack.enter_context(socket.create_connection(("127.0.0.1", gateway.port)))
            connection.sendall(b"GET /livez HTTP/1.1\r\n")
        descriptor_counts = []
        for _ in range(20):
            time.sleep(0.1)
            descriptor_counts.append(len(os.listdir(f"/proc/{gateway.process.pid}/fd")))
        print(f"max_descriptor_count={max(descriptor_counts)}")
        assert max(descriptor_counts) < DESCRIPTOR_LIMIT - 16, "the callers have taken the gateway's descriptors"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--base-port", type=int, default=20060)
    os.environ["NAUSET_AOT_CACHE_DIR"] = ""
    with Deployment(parser.parse_args().base_port) as deployment:
        directory = deployment.cluster_directory
        run_nauset("cluster", "init", "--dir", directory, "--validators", 4, "--gateways", 1, "--base-port", deployment.base_port)
        port = deployment.allocate_port()
        command: list[object] = ["prlimit", f"--nofile={DESCRIPTOR_LIMIT}", NAUSET, "gateway", "serve"]
        command += ["--config", directory / "gateways/0.toml", "--state-dir", deployment.state_directory]
        gateway = deployment.start_server(port, [*command, "--listen", f"127.0.0.1:{port}"], signal.SIGKILL)
        check_first_probe(gateway)
        check_descriptors(gateway)


if __name__ == "__main__":
    main()
