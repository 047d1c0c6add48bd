#!/usr/bin/env python3
"""An observer follows through restarts, lost disks, revocations and changes of the committee, and is then promoted."""

import argparse
import json
import re
import shutil
from pathlib import Path

from observer_deployment import (
    ObserverDeployment,
    Server,
    append_settings,
    check_condition,
    expect_failure,
    is_ready,
    read_metric,
    read_metrics,
    run_nauset,
    send_request,
    wait_until,
)

RATE_PER_SECOND = 50


def wait_for_history(observer: Server, validator: Server) -> None:
    height = read_metric(validator, "certified_height")

    def has_history() -> bool:
        metrics = read_metrics(observer)
        return metrics.get("certified_height", -1) > height and metrics["missing_block_height"] == 0

    wait_until(f"the observer has every block up to height={height}", lambda: has_history() and is_ready(observer))


def replace_directory(directory: Path, source: Path | None) -> None:
    shutil.rmtree(directory)
    if source:
        shutil.copytree(source, directory)


def enrol_reader(deployment: ObserverDeployment, member_index: int) -> Path:
    directory = deployment.directory / f"reader-{member_index}"
    options = ["--genesis", deployment.cluster_directory / "genesis.json", "--member", f"member-{member_index}"]
    run_nauset("client", "init", "--dir", directory, "--role", "reader", *options)
    run_nauset("member", "enrol", "--config", deployment.get_member_config(member_index), directory / "identity.json")
    return directory


def check_inbox(deployment: ObserverDeployment) -> None:
    keyring = deployment.directory / "keyring"
    for index, directory in ((0, keyring), (2, deployment.directory / "sender-keyring")):
        run_nauset("member", "publish-key", "--config", deployment.get_member_config(index), "--keyring", directory)
    sender = deployment.start_client("submit", "--config", deployment.cluster_directory / "gateways/2.toml", "--to", "index:0")
    sender.communicate(b"sealed\n")
    config_file = deployment.get_observer_file(0, "reader.toml")
    entry = json.loads(run_nauset("inbox", "tail", "--config", config_file, "--keyring", keyring, "--from", 0, "--count", 1))
    check_condition(entry["payload_base64"] == "c2VhbGVk", "the observer serves the inbox")
    expect_failure("uses only an observer", "tail", "--config", config_file, "--from", "latest")


def check_revocation(deployment: ObserverDeployment, validator: Server) -> None:
    """A regulator's observer, whose keys two members have enrolled."""
    first, second = enrol_reader(deployment, 1), enrol_reader(deployment, 2)
    port = deployment.base_port + 15
    append_settings(
        first / "reader.toml",
        f'client_listen_address = "127.0.0.1:{port + 1}"',
        f'metrics_listen_address = "127.0.0.1:{port + 2}"',
        f'further_reader_files = ["{second / "reader.toml"}"]',
    )
    observer = deployment.start_node(5, "observer", first / "reader.toml")
    wait_for_history(observer, validator)
    run_nauset("member", "revoke", "--config", deployment.get_member_config(1), first / "identity.json")
    wait_for_history(observer, validator)
    revocation = run_nauset("member", "revoke", "--config", deployment.get_member_config(2), second / "identity.json")
    wait_until("/readyz names the revocation", lambda: "is revoked" in send_request(observer, "GET", "/readyz")[1])
    check_condition(
        read_metric(observer, "next_position") <= json.loads(revocation)["position"], "a revoked observer gets no later entry"
    )
    observer.kill_process()


def run_scenario(deployment: ObserverDeployment) -> None:
    config_file, data_directory = deployment.get_observer_file(0), deployment.get_observer_file(0, "data")
    validators = deployment.start_validators()
    observer = deployment.start_observer(0)
    with deployment.apply_load(RATE_PER_SECOND, [1]):
        wait_for_history(observer, validators[1])
        check_inbox(deployment)
        print("revoking an observer's keys", flush=True)
        check_revocation(deployment, validators[1])

        print("crashing, then following a resharing", flush=True)
        observer.kill_process()
        backup_directory = shutil.copytree(data_directory, deployment.directory / "backup")
        observer.start_process()
        wait_for_history(observer, validators[1])
        deployment.change_committee()
        wait_until("the observer enters epoch 1", lambda: read_metric(observer, "epoch") == 1)
        expect_failure("shares of epoch=1 are not here", "observer", "check-standby", "--config", config_file)

        print("missing a second resharing, and returning with a stale disk", flush=True)
        observer.kill_process()
        replace_directory(data_directory, backup_directory)
        deployment.change_committee()
        observer.start_process()
        wait_for_history(observer, validators[1])
        check_condition(read_metric(observer, "epoch") == 2, "the observer has crossed both boundaries")

        print("losing everything but the keys", flush=True)
        observer.kill_process()
        replace_directory(data_directory, None)
        replace_directory(deployment.get_observer_file(0, "state"), None)
        observer.start_process()
        wait_for_history(observer, validators[1])
        check_condition("installing the snapshot" in observer.log_file.read_text(), "the observer has used a snapshot")
        deployment.check_same_entries(0, 0, int(read_metric(observer, "next_position")))

        print("promoting after the resharings", flush=True)
        validators[0].kill_process()
        wait_until("the standby has noticed the loss", lambda: send_request(observer, "GET", "/promotionz")[0] == 200)
        expect_failure("shares of epoch=2 are not here", "observer", "promote", "--config", config_file)
        shutil.copytree(deployment.cluster_directory / "validators/0/keys/epochs", deployment.get_observer_file(0, "keys/epochs"))
        # Stands for the change of the member's DNS record: gateways need a quorum at the announced client addresses.
        standby_file = deployment.get_observer_file(0, "validator.toml")
        standby_file.write_text(re.sub(r"client_listen_address.*\n", "", standby_file.read_text()))
        run_nauset("observer", "promote", "--config", config_file, "--timeout-seconds", 120)
        # The remaining payments need the promoted validator's votes.
        validators[3].kill_process()
        height = read_metric(observer, "certified_height")
        wait_until("the cluster orders", lambda: read_metric(observer, "certified_height") > height + 20)
    check_condition(read_metric(validators[1], "muted_validators") == 0, "nothing has forked")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--base-port", type=int, default=7100, help="the first of 18 ports")
    with ObserverDeployment(parser.parse_args().base_port, observer_count=1, saves_cpu=True) as deployment:
        run_scenario(deployment)
    print("passed")


if __name__ == "__main__":
    main()
