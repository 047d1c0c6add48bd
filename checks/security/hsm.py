#!/usr/bin/env python3
"""Takes a cluster with keys in SoftHSM through its ceremony, HSM outages, key changes and a lost disk. Uses 20 ports."""

import argparse
import json
import os
import re
import shutil
import signal
import subprocess
import sys
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "gateway"))

from deployment import NAUSET, TIMEOUT_SECONDS, Deployment, Server, is_ready, run_nauset, send_request, wait_until
from soft_hsm import PIN, SoftHsm

# Members 2 and 3 start with key files, and member 4 joins later.
HSM_INDEXES = [0, 1]
WRAPPED_TAG = "nauset-wrapped-secret-v1 "
OUTAGE_WARNING = "is unavailable, and nothing is signed until it returns"


def run_concurrently(indexes: Iterable[int], create_command: Callable[[int], list[object]]) -> list[str]:
    with ThreadPoolExecutor(4) as executor:
        return list(executor.map(lambda index: run_nauset(*create_command(index)), indexes))


def check_failure(expected_text: str, *arguments: object) -> None:
    result = subprocess.run(list(map(str, [NAUSET, *arguments])), capture_output=True, text=True, timeout=TIMEOUT_SECONDS)
    assert result.returncode != 0 and expected_text in result.stderr and PIN not in result.stderr, (expected_text, result)


class HsmDeployment(Deployment):
    def __init__(self, base_port: int):
        super().__init__(base_port)
        self.next_port = base_port + 15
        self.hsm = SoftHsm(self.directory / "hsm")
        self.validators: dict[int, Server] = {}
        self.payment_count = 0
        self.reader_config = self.directory / "reader/reader.toml"

    def get_directory(self, index: int) -> Path:
        return self.directory / f"bank-{index}"

    def get_config(self, index: int, name: str) -> Path:
        return self.get_directory(index) / f"{name}.toml"

    def format_address(self, index: int, offset: int) -> str:
        return f"127.0.0.1:{self.base_port + 3 * index + offset}"

    def list_profile_options(self, index: int) -> list[object]:
        addresses = ["--peer-address", self.format_address(index, 0), "--client-address", self.format_address(index, 1)]
        return ["--name", f"bank-{index}", *addresses]

    def format_uri(self, index: int, label: str) -> str:
        return self.hsm.format_uri(f"bank-{index}", label)

    def start_validator(self, index: int) -> None:
        command = [*self.hsm.get_fault_prefix(f"validator-{index}"), NAUSET, "validator", "run"]
        command += ["--config", self.get_config(index, "validator")]
        self.validators[index] = self.start_server(self.base_port + 3 * index + 2, command, signal.SIGKILL)

    def wait_for_validators(self) -> None:
        wait_until("the validators are ready", lambda: all(map(is_ready, self.validators.values())))

    def list_secret_files(self, index: int) -> list[Path]:
        directory = self.get_directory(index)
        patterns = ["**/*.key", "**/*.pem", "keys/epochs/epoch-*-attempt-*", "keys/epochs/validator-*"]
        return [file for pattern in patterns for file in directory.glob(pattern)]

    def send_payment(self) -> int:
        """Sends or repeats the next payment, and returns the status code."""
        headers = {"Authorization": "Bearer " + (self.state_directory / "token").read_text().strip()}
        status = send_request(self.gateway, "PUT", f"/v1/instructions/{self.payment_count}", b"pay", headers, 2)[0]
        self.payment_count += status == 200
        return status

    def complete_payment(self) -> None:
        wait_until("the payment is final", lambda: self.send_payment() == 200)

    def start_hsm_gateway(self) -> None:
        port = self.allocate_port()
        command = [*self.hsm.get_fault_prefix("gateway"), NAUSET, "gateway", "serve"]
        command += ["--config", self.directory / "gateway/gateway.toml", "--state-dir", self.state_directory]
        self.gateway = self.start_server(port, [*command, "--listen", f"127.0.0.1:{port}"], signal.SIGKILL)
        wait_until("the gateway is ready", lambda: is_ready(self.gateway))


def check_wrapped(deployment: HsmDeployment, index: int, ignored_names: Iterable[str] = ()) -> None:
    files = [file for file in deployment.list_secret_files(index) if file.name not in ignored_names]
    assert files and all(file.read_text().startswith(WRAPPED_TAG) for file in files), files


def run_ceremony(deployment: HsmDeployment) -> None:
    exchange = deployment.directory / "exchange"

    def create_step(step: str, index: int) -> list[object]:
        return ["ceremony", step, "--dir", deployment.get_directory(index), "--exchange", exchange]

    def create_init(index: int) -> list[object]:
        uris = ["--member-key-uri", deployment.format_uri(index, "member")]
        uris += ["--validator-key-uri", deployment.format_uri(index, "validator")]
        return [*create_step("init", index), *deployment.list_profile_options(index), *(uris if index in HSM_INDEXES else [])]

    run_concurrently(range(4), create_init)
    run_nauset("ceremony", "roster", "--exchange", exchange, "--members", 4)
    run_concurrently(range(4), lambda index: create_step("deal", index))
    digest = json.loads(run_concurrently(range(4), lambda index: create_step("verify", index))[0])["genesis_digest"]
    options = ["--genesis-digest", digest, "--metrics-address"]
    run_concurrently(range(4), lambda index: [*create_step("install", index), *options, deployment.format_address(index, 2)])
    check_wrapped(deployment, 0)
    for index in range(4):
        deployment.start_validator(index)
    deployment.wait_for_validators()


def enrol_clients(deployment: HsmDeployment) -> None:
    for role in ("gateway", "reader"):
        directory = deployment.directory / role
        options = ["--dir", directory, "--role", role, "--genesis", deployment.get_directory(0) / "genesis.json"]
        run_nauset("client", "init", *options, "--member", "bank-0", "--key-uri", deployment.format_uri(0, role))
        assert not (directory / f"{role}.key").exists()
        run_nauset("member", "enrol", "--config", deployment.get_config(0, "member"), directory / "identity.json")
    deployment.start_hsm_gateway()
    deployment.complete_payment()


def check_outages(deployment: HsmDeployment) -> None:
    hsm = deployment.hsm
    hsm.set_fault("gateway", "offline")
    wait_until(
        "the gateway warns",
        lambda: deployment.send_payment() != 200 and OUTAGE_WARNING in deployment.gateway.log_file.read_text(),
    )
    wait_until("the gateway is not ready", lambda: not is_ready(deployment.gateway))
    hsm.set_fault("gateway", "")
    deployment.complete_payment()
    wait_until("the gateway is ready", lambda: is_ready(deployment.gateway))

    hsm.set_fault("validator-0", "offline")
    wait_until("validator 0 is not ready", lambda: not is_ready(deployment.validators[0]))
    assert OUTAGE_WARNING in deployment.validators[0].log_file.read_text()
    deployment.complete_payment()
    # Without a quorum, the unit that validator 1 has begun is the one that the others need.
    hsm.set_fault("validator-1", "offline")
    wait_until("validator 1 is not ready", lambda: not is_ready(deployment.validators[1]))
    assert deployment.send_payment() != 200
    hsm.set_fault("validator-1", "")
    deployment.complete_payment()
    hsm.set_fault("validator-0", "")
    deployment.wait_for_validators()


def import_validator_key(deployment: HsmDeployment, index: int) -> None:
    key_directory, uri = deployment.get_directory(index) / "keys", deployment.format_uri(index, "validator")
    run_nauset("key", "import", "--key-file", key_directory / "validator.key", "--key-uri", uri)
    deployment.validators[index].kill_process()
    with deployment.get_config(index, "validator").open("a") as file:
        file.write(f'key_uri = "{uri}"\n')
    (key_directory / "validator.key").unlink()
    (key_directory / "tls.pem").unlink()
    deployment.start_validator(index)
    deployment.wait_for_validators()
    check_wrapped(deployment, index, ["member.key", "encryption.key"])


def approve_change(deployment: HsmDeployment, approver_indexes: list[int], *options: object) -> None:
    proposal = deployment.directory / f"proposal-{deployment.payment_count}.json"
    run_nauset("reconfigure", "propose", "--config", deployment.get_config(1, "member"), "--output", proposal, *options)
    run_concurrently(
        approver_indexes, lambda index: ["reconfigure", "approve", "--config", deployment.get_config(index, "member"), proposal]
    )


def wait_for_epoch(deployment: HsmDeployment, epoch: int) -> None:
    run_nauset("reconfigure", "status", "--config", deployment.reader_config, "--wait-for-epoch", epoch)
    deployment.wait_for_validators()
    deployment.complete_payment()


def replace_keys_and_add_member(deployment: HsmDeployment) -> str:
    """Returns the URI of the new key of validator 0. Validator 1 has no HSM when the change starts."""
    command = [NAUSET, "validator", "join", "--config", deployment.get_config(0, "validator")]
    command += ["--new-member-key", deployment.format_uri(0, "member-2")]
    advice = subprocess.run(list(map(str, command)), check=True, capture_output=True, text=True).stderr
    options = ["--dir", deployment.get_directory(4), "--genesis", deployment.get_directory(0) / "genesis.json", "--index", 4]
    options += [*deployment.list_profile_options(4), "--metrics-address", deployment.format_address(4, 2)]
    options += ["--new-member-key", deployment.format_uri(4, "member")]
    run_nauset("validator", "join", *options, "--validator-key-uri", deployment.format_uri(4, "validator"))
    deployment.start_validator(4)

    deployment.hsm.set_fault("validator-1", "offline")
    announcements = [f"--announcement={deployment.get_directory(index)}/announcement.json" for index in (0, 4)]
    approve_change(deployment, [0, 1, 2], *announcements)
    wait_until(
        "validator 1 names its obstacle", lambda: "change of committee: the HSM" in deployment.validators[1].log_file.read_text()
    )
    deployment.hsm.set_fault("validator-1", "")
    wait_for_epoch(deployment, 1)
    member_config = deployment.get_config(0, "member")
    member_config.write_text(member_config.read_text().replace("object=member?", "object=member-2?"))
    return re.findall(r'key_uri = "(.*)"', advice)[0]


def wait_for_erasure(key_directory: Path) -> None:
    wait_until("only the current shares remain", lambda: len(list(key_directory.glob("epoch-*-attempt-*"))) == 1)


def check_erasure(deployment: HsmDeployment) -> None:
    """After a refresh, a backup of the earlier shares is useless, but an obsolete file does not prevent a start."""
    wait_for_erasure(deployment.get_directory(1) / "keys/epochs")
    (share_file,) = deployment.get_directory(1).glob("keys/epochs/epoch-1-*-shares")
    backup_directory = deployment.directory / "backup"
    shutil.copytree(deployment.get_directory(1), backup_directory, ignore=shutil.ignore_patterns("data", "*-share.key", "*.tmp"))
    approve_change(deployment, [0, 1, 3, 4])
    wait_for_epoch(deployment, 2)
    for index in (0, 1, 4):
        wait_for_erasure(deployment.get_directory(index) / "keys/epochs")
        check_wrapped(deployment, index)
    check_failure("the token lacks the wrapping key", "validator", "run", "--config", backup_directory / "validator.toml")
    assert not list(deployment.directory.glob("bank-*/keys/*-share.key"))
    deployment.validators[1].kill_process()
    shutil.copy(backup_directory / "keys/epochs" / share_file.name, share_file)
    deployment.start_validator(1)
    deployment.wait_for_validators()
    wait_for_erasure(share_file.parent)


def recover_with_new_key(deployment: HsmDeployment, key_uri: str) -> None:
    config_file = deployment.get_config(0, "validator")
    deployment.validators[0].kill_process()
    settings = re.sub(r"key_uri = .*\n", "", config_file.read_text())
    config_file.write_text(settings)
    check_failure("expected the setting key_uri", "validator", "run", "--config", config_file)
    config_file.write_text(f'{settings}key_uri = "{key_uri}&pin-value={PIN}"\n')
    check_failure("has pin-value", "validator", "run", "--config", config_file)
    config_file.write_text(f'{settings}key_uri = "{key_uri}"\n')
    shutil.rmtree(deployment.get_directory(0) / "data")
    deployment.start_validator(0)
    deployment.wait_for_validators()
    # The quorum now needs validator 0.
    deployment.validators.pop(3).kill_process()
    deployment.complete_payment()


def check_history(deployment: HsmDeployment) -> None:
    validator_options = [f"--validator={index}" for index in deployment.validators]
    assert run_nauset("forks", "list", "--config", deployment.reader_config, *validator_options) == ""
    entries = map(json.loads, run_nauset("export", "--config", deployment.reader_config).splitlines())
    assert sum(entry["kind"] == "instruction" for entry in entries) == deployment.payment_count
    for log_file in deployment.directory.glob("*.log"):
        assert PIN not in log_file.read_text() and "signed round" not in log_file.read_text(), log_file


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--base-port", type=int, default=20020)
    os.environ["NAUSET_AOT_CACHE_DIR"] = ""
    with HsmDeployment(parser.parse_args().base_port) as deployment:
        run_nauset("--version")
        for index in (0, 1, 2, 4):
            deployment.hsm.create_token(f"bank-{index}")
        run_ceremony(deployment)
        enrol_clients(deployment)
        check_outages(deployment)
        import_validator_key(deployment, 2)
        key_uri = replace_keys_and_add_member(deployment)
        check_erasure(deployment)
        recover_with_new_key(deployment, key_uri)
        check_history(deployment)
        print(f"payment_count={deployment.payment_count}")


if __name__ == "__main__":
    main()
