#!/usr/bin/env python3
"""Checks that with proxy_address, every command and client reaches the validators only through tinyproxy. Uses 20 ports."""

import argparse
import json
import os
import signal
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "gateway"))

from deployment import NAUSET, TIMEOUT_SECONDS, Deployment, Server, is_ready, run_nauset, send_request, wait_until
from firewall import Firewall

PROXY_SOURCE_HOST = "127.0.0.2"
VALIDATOR_HOST = "127.0.0.3"
MOVED_INDEX = 3


def is_listening(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def append_setting(config_file: Path, key: str, value: str) -> None:
    config_file.write_text(f'{key} = "{value}"\n' + config_file.read_text())


def run_command(*arguments: object, input_text: str = "") -> subprocess.CompletedProcess[str]:
    command = list(map(str, [NAUSET, *arguments]))
    return subprocess.run(command, input=input_text, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)


class ProxyDeployment(Deployment):
    def start_cluster(self) -> None:
        directory = self.cluster_directory
        run_nauset("cluster", "init", "--dir", directory, "--validators", 4, "--gateways", 5, "--base-port", self.base_port)
        for index in range(4):
            append_setting(
                self.get_validator_config(index), "client_listen_address", f"{VALIDATOR_HOST}:{self.get_client_port(index)}"
            )
        self.callback(run_nauset, "cluster", "stop", "--dir", directory)
        run_nauset("cluster", "start", "--dir", directory)
        self.moved_port = self.allocate_port()
        self.firewalls = [self.start_firewall(self.get_client_port(index), index) for index in range(4)]
        self.firewalls.append(self.start_firewall(self.moved_port, MOVED_INDEX))
        self.reader_config = directory / "reader.toml"

    def get_validator_config(self, index: int) -> Path:
        return self.cluster_directory / f"validators/{index}/validator.toml"

    def get_member_config(self, index: int) -> Path:
        return self.cluster_directory / f"members/{index}/member.toml"

    def get_client_port(self, index: int) -> int:
        return self.base_port + 3 * index + 1

    def start_firewall(self, port: int, index: int) -> Firewall:
        firewall = Firewall(port, (VALIDATOR_HOST, self.get_client_port(index)), PROXY_SOURCE_HOST)
        self.callback(firewall.stop_server)
        return firewall

    def count_rejected(self) -> int:
        return sum(firewall.count_rejected() for firewall in self.firewalls)

    def start_proxy(self) -> None:
        """The proxy permits no tunnel but to the validators' client ports."""
        port = self.allocate_port()
        self.proxy_address = f"127.0.0.1:{port}"
        settings = [f"Port {port}", "Listen 127.0.0.1", f"Bind {PROXY_SOURCE_HOST}", "MaxClients 200", "LogLevel Warning"]
        settings += [f"ConnectPort {firewall.server_address[1]}" for firewall in self.firewalls]
        config_file = self.directory / "tinyproxy.conf"
        config_file.write_text("\n".join(settings) + "\n")
        self.proxy = self.start_server(port, ["tinyproxy", "-d", "-c", config_file], signal.SIGKILL)
        wait_until("the proxy listens", lambda: is_listening(port))

    def configure_clients(self) -> None:
        for config_file in [
            self.reader_config,
            *self.cluster_directory.glob("gateways/*.toml"),
            *map(self.get_member_config, range(4)),
        ]:
            append_setting(config_file, "proxy_address", self.proxy_address)
        # With an empty hosts file, a JVM resolves no name, not even localhost.
        hosts_file = self.directory / "hosts"
        hosts_file.touch()
        os.environ["NAUSET_JAVA_OPTS"] = f"{os.environ.get('NAUSET_JAVA_OPTS', '')} -Djdk.net.hosts.file={hosts_file}"

    def start_reader(self) -> Server:
        port = self.allocate_port()
        command: list[object] = [NAUSET, "reader", "serve", "--config", self.reader_config]
        return self.start_server(
            port, [*command, "--state-dir", self.directory / "reader", "--listen", f"127.0.0.1:{port}"], signal.SIGKILL
        )


def check_services(deployment: ProxyDeployment, gateway: Server, reader: Server, key: str) -> None:
    def create_headers(directory: Path) -> dict[str, str]:
        return {"Authorization": "Bearer " + (directory / "token").read_text().strip()}

    wait_until("both services are ready", lambda: is_ready(gateway) and is_ready(reader))
    path = f"/v1/instructions/{key}"
    wait_until(
        "the payment is final",
        lambda: send_request(gateway, "PUT", path, b"pay", create_headers(deployment.state_directory))[0] == 200,
    )
    reply = json.loads(send_request(gateway, "GET", path, None, create_headers(deployment.state_directory), TIMEOUT_SECONDS)[1])
    position = reply["receipt"]["position"]
    entries_path = f"/v1/entries?from_position={position}"
    reader_headers = create_headers(deployment.directory / "reader")
    wait_until(
        "the reader has the payment",
        lambda: f'"position":{position},' in send_request(reader, "GET", entries_path, None, reader_headers)[1],
    )


def check_commands(deployment: ProxyDeployment) -> None:
    directory = deployment.cluster_directory
    member_config = deployment.get_member_config(0)
    keyring = deployment.directory / "keyring"
    run_nauset("member", "publish-key", "--config", member_config, "--keyring", keyring)
    result = run_command("submit", "--config", directory / "gateways/4.toml", "--to", "index:0", input_text="sealed\n")
    assert result.returncode == 0, result.stderr
    position = json.loads(result.stdout)["position"]
    client_directory = deployment.directory / "client"
    run_nauset(
        "client", "init", "--dir", client_directory, "--role", "reader", "--genesis", directory / "genesis.json", "--member", 0
    )
    run_nauset("member", "enrol", "--config", member_config, client_directory / "identity.json")
    commands: list[list[object]] = [
        ["tail", "--from", position, "--count", 1],
        ["inbox", "tail", "--keyring", keyring, "--from", 0, "--count", 1],
        ["export"],
        ["receipt", "fetch", "--position", position],
        ["member", "clients"],
        ["audit", "compare"],
        ["status"],
    ]
    with ThreadPoolExecutor(3) as executor:
        outputs = list(executor.map(lambda command: run_nauset(*command, "--config", deployment.reader_config), commands))
    assert all(outputs), outputs


def check_typescript(deployment: ProxyDeployment) -> None:
    command = ["node", Path(__file__).with_name("proxy_user.mjs"), deployment.cluster_directory, deployment.proxy_address]
    output = subprocess.check_output(list(map(str, command)), text=True, timeout=TIMEOUT_SECONDS)
    assert output == "pay from TypeScript\n", output


def move_validator(deployment: ProxyDeployment) -> None:
    """Only the proxy can resolve the new host."""
    announcement, proposal = deployment.directory / "announcement.json", deployment.directory / "proposal.json"
    options: list[object] = [
        "--config",
        deployment.get_validator_config(MOVED_INDEX),
        "--keep-validator-key",
        "--output",
        announcement,
    ]
    options += ["--member-key", deployment.get_member_config(MOVED_INDEX).with_suffix(".key")]
    run_nauset("validator", "join", *options, "--client-address", f"localhost:{deployment.moved_port}")
    run_nauset(
        "reconfigure",
        "propose",
        "--config",
        deployment.get_member_config(0),
        "--output",
        proposal,
        "--announcement",
        announcement,
    )
    for index in range(3):
        run_nauset("reconfigure", "approve", "--config", deployment.get_member_config(index), proposal)
    run_nauset("reconfigure", "status", "--config", deployment.reader_config, "--wait-for-epoch", 1)
    run_nauset("status", "--config", deployment.reader_config, "--validator", MOVED_INDEX)
    assert deployment.firewalls[-1].count_admitted() > 0


def check_error(expected_text: str, *arguments: object) -> None:
    result = run_command(*arguments, input_text="pay\n")
    assert result.returncode == 1 and expected_text in result.stdout + result.stderr, (expected_text, result)


def check_errors(deployment: ProxyDeployment) -> None:
    setting = f"proxy_address={deployment.proxy_address}"
    forbidden_address = f"127.0.0.1:{deployment.allocate_port()}"
    config_file = deployment.reader_config.with_name("forbidden.toml")
    config_file.write_text(deployment.reader_config.read_text() + f'validator_addresses.0 = "{forbidden_address}"\n')
    check_error(f"{setting} opened no tunnel to address={forbidden_address}: status: 403", "status", "--config", config_file)
    config_file.write_text(deployment.reader_config.read_text().replace(deployment.proxy_address, "proxy.invalid:3128"))
    check_error("cannot resolve proxy_address=proxy.invalid:3128", "status", "--config", config_file)

    submit_arguments = ["submit", "--config", deployment.cluster_directory / "gateways/1.toml", "--timeout-seconds", 3]
    deployment.proxy.process.send_signal(signal.SIGSTOP)
    check_error(setting, "status", "--config", deployment.reader_config)
    check_error(setting, *submit_arguments)
    deployment.proxy.kill_process()
    check_error(f"the connection to {setting} failed", *submit_arguments)
    deployment.proxy.start_process()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--base-port", type=int, default=20000)
    os.environ["NAUSET_AOT_CACHE_DIR"] = ""
    with ProxyDeployment(parser.parse_args().base_port) as deployment:
        deployment.start_cluster()
        check_error("error", "status", "--config", deployment.reader_config)
        control_count = deployment.count_rejected()
        assert control_count >= 4, (
            f"the firewalls saw only control_count={control_count} direct connections of a client without a proxy"
        )

        deployment.start_proxy()
        deployment.configure_clients()
        gateway, reader = deployment.start_gateway(), deployment.start_reader()
        check_services(deployment, gateway, reader, "before-change")
        check_commands(deployment)
        move_validator(deployment)
        check_typescript(deployment)
        check_services(deployment, gateway, reader, "after-change")
        check_errors(deployment)
        check_services(deployment, gateway, reader, "after-proxy-restart")
        direct_count = deployment.count_rejected() - control_count
        assert direct_count == 0, f"direct_count={direct_count} connections bypassed the proxy"
        print(f"tunnel_count={sum(firewall.count_admitted() for firewall in deployment.firewalls)} direct_count=0")


if __name__ == "__main__":
    main()
