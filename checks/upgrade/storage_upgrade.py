"""Upgrades the validators, archives and journals of the latest release under load, with a crash and with pending payments,
and activates the newest protocol version beside its clients."""

import itertools
import json
import subprocess
import sys
from pathlib import Path
from typing import Any

from http_gateway import HttpGateway, start_database
from loaded_cluster import DATABASE_PORT_OFFSET, GATEWAY_COUNT, VALIDATOR_COUNT, Cluster
from releases import ACTIVATION, CURRENT, LATEST, PROTOCOL_VERSIONS, check_equal, run_nauset

sys.path.append(str(Path(__file__).resolve().parents[1] / "archive"))

import seaweedfs

# Above the database and the instances of three HTTP gateways.
STORE_PORT_OFFSET = DATABASE_PORT_OFFSET + 7


def start_object_store(cluster: Cluster) -> str:
    """Returns the bucket's URL."""
    command, port = seaweedfs.prepare_server(
        Path("weed").resolve(), itertools.count(cluster.base_port + STORE_PORT_OFFSET).__next__
    )
    with open("weed.log", "w") as log:
        store = subprocess.Popen(command, stdout=log, stderr=log)
    cluster.cleanups.callback(store.wait)
    cluster.cleanups.callback(store.kill)
    bucket_url = f"http://127.0.0.1:{port}/history"
    cluster.wait_until("the bucket exists", lambda: seaweedfs.try_create_bucket(bucket_url))
    return bucket_url


def start_validators(cluster: Cluster) -> None:
    """Validator 0 moves its history to a bucket, and validator 1 to an archive directory."""
    sizes = f"--validators {VALIDATOR_COUNT} --gateways {GATEWAY_COUNT}"
    run_nauset(LATEST, f"cluster init --dir . --base-port {cluster.base_port} {sizes}")
    seaweedfs.write_credentials(Path("validators/0/s3.toml"))
    bucket_settings = f'archive_url = "{start_object_store(cluster)}/member-0"\narchive_credentials_file = "s3.toml"\n'
    for index, settings in enumerate([bucket_settings, ""]):
        config_file = Path(f"validators/{index}/validator.toml")
        config_file.write_text(f'retention_bytes = 1048576\narchive_directory = "archive"\n{settings}{config_file.read_text()}')
        run_nauset(LATEST, f"validator init-archive --config {config_file}")
    for index in range(VALIDATOR_COUNT):
        cluster.start_validator(index, LATEST)
    for index in range(VALIDATOR_COUNT):
        cluster.wait_until_ready(index)


def release_further_file(cluster: Cluster, release: str) -> None:
    """Each start begins a segment, so that retention can remove the earlier ones."""

    def count_released_files() -> int:
        return len(list(Path("validators/0/archive").rglob("*.released")))

    file_count = count_released_files()
    cluster.wait_until(
        "validator_index=0 exceeds its retention",
        lambda: sum(file.stat().st_size for file in Path("validators/0/data").glob("*.log")) > 2 << 20,
    )
    for index in (0, 1):
        cluster.restart_validator(index, release)
    cluster.wait_until(f"released_file_count exceeds {file_count}", lambda: count_released_files() > file_count)


def upgrade_validators(cluster: Cluster) -> None:
    cluster.restart_validator(0, CURRENT)
    cluster.restart_validator(1, CURRENT)
    # A validator can return to the latest release with its data and its archive.
    cluster.restart_validator(0, LATEST)
    cluster.restart_validator(0, CURRENT)
    cluster.restart_validator(2, CURRENT, "data")
    cluster.check_activation_is_refused(3)


def upgrade_gateways_in_an_outage(cluster: Cluster, gateways: list[HttpGateway]) -> None:
    """The new instances find pending payments, and the last validator an unsealed log of the latest release."""
    cluster.kill_validators([2, 3])
    cluster.wait_until(
        "every thread has a pending payment", lambda: all(gateway.is_every_payer_waiting() for gateway in gateways)
    )
    for gateway in gateways:
        gateway.previous_instance.process.kill()
        cluster.wait_for_exit(gateway.previous_instance, None)
        gateway.start_instance(CURRENT)
    cluster.start_validator(3, CURRENT)
    for gateway in gateways:
        gateway.wait_for_receipts()
    cluster.start_validator(2, CURRENT)
    cluster.wait_until_ready(2)


def activate_version(cluster: Cluster) -> None:
    """Validator 3 is down, with data that the latest release has written last. The others crash twice."""
    running_indexes = range(3)

    def crash_validators() -> None:
        cluster.kill_validators(running_indexes)
        for index in running_indexes:
            cluster.start_validator(index, CURRENT)
        for index in running_indexes:
            cluster.wait_until_ready(index)

    cluster.restart_validator(3, LATEST)
    cluster.stop_validator(3)
    cluster.propose_change(ACTIVATION)
    for index in running_indexes[:-1]:
        cluster.approve_proposal(index)
    crash_validators()
    for index in running_indexes:
        check_equal("clients count as outdated", "Warning: clients" in cluster.approve_proposal(index), False)
    # This crash falls before, into or soon after the boundary.
    crash_validators()
    if read_change_status(CURRENT)["epoch"] < cluster.epoch:
        for index in running_indexes:
            cluster.approve_proposal(index)
    cluster.wait_for_epoch()
    cluster.wait_for_receipts()
    for release in (LATEST, CURRENT):
        check_equal("protocol_version", read_change_status(release)["protocol_version"], PROTOCOL_VERSIONS[CURRENT])


def read_change_status(release: str) -> dict[str, Any]:
    status: dict[str, Any] = json.loads(run_nauset(release, "reconfigure status --config reader.toml"))
    return status


def check_outdated_validators(cluster: Cluster) -> None:
    """One that has missed the activation is ignored, and one that has voted after it refuses to start."""
    cluster.start_validator(3, LATEST)
    warning = "the release of validator=3 lacks protocol_version"
    cluster.wait_until("validator_index=3 is ignored", lambda: warning in cluster.validators[0].log_file.read_text())
    cluster.wait_for_receipts()
    cluster.wait_for_line(3, "/metrics", "nauset_epoch 0.0")
    cluster.restart_validator(3, CURRENT)
    cluster.wait_for_epoch()

    cluster.stop_validator(1)
    cluster.run_command("validator run --config validators/1/validator.toml", "upgrade this validator", LATEST)
    cluster.wait_for_receipts()
    cluster.start_validator(1, CURRENT)
    cluster.wait_until_ready(1)


def restart_outdated_clients(cluster: Cluster, gateway: HttpGateway) -> None:
    """They have run through the activation, and now start in its epoch."""
    gateway.wait_for_receipts()
    gateway.stop_instance(gateway.previous_instance)
    gateway.previous_instance = gateway.start_instance(LATEST)
    gateway.wait_for_receipts()
    cluster.finish_gateway(0)
    cluster.start_gateway(0, LATEST)
    cluster.wait_for_receipts()


def check_stored_orders(cluster: Cluster, entry_count: int) -> None:
    expected = cluster.readers[CURRENT].read_records()[:entry_count]
    archive_sources = {0: "validators/0/archive validators/0/validator.toml", 1: "validators/1/archive"}
    for index in range(VALIDATOR_COUNT):
        sources = f"validators/{index}/data {archive_sources.get(index, '')}"
        run_nauset(CURRENT, f"audit verify --genesis genesis.json {sources}")
        lines = run_nauset(CURRENT, f"export --genesis genesis.json --from 0 --to {entry_count} {sources}").splitlines()
        check_equal(f"entries of validator_index={index}", list(map(json.loads, lines)), expected)


def run_storage_upgrade(cluster: Cluster) -> None:
    start_validators(cluster)
    gateways = [
        HttpGateway(cluster, LATEST, "sqlite", 0),
        HttpGateway(cluster, LATEST, "postgresql", 1, f"--journal-url {start_database(cluster)}"),
    ]
    outdated_gateway = HttpGateway(cluster, LATEST, "outdated", 2)
    cluster.start_clients(LATEST)
    release_further_file(cluster, LATEST)
    upgrade_validators(cluster)
    upgrade_gateways_in_an_outage(cluster, gateways)
    activate_version(cluster)
    check_outdated_validators(cluster)
    restart_outdated_clients(cluster, outdated_gateway)
    release_further_file(cluster, CURRENT)
    cluster.finish_clients()
    entry_count = len(cluster.check_order())
    cluster.wait_for_output(cluster.readers.values(), entry_count)
    check_equal("entries", cluster.readers[LATEST].read_records(), cluster.readers[CURRENT].read_records())
    cluster.verify_receipts(LATEST, list(cluster.receipts.values()))
    cluster.check_validators([LATEST, CURRENT])
    cluster.stop_validators()
    check_stored_orders(cluster, entry_count)
