"""Upgrades a cluster of an earlier release one validator at a time, activates the newest protocol version, switches its
HTTP gateways, and changes its members and keys, all under load. Every payment must be in the order exactly once."""

import argparse
import json
import os
import shutil
import signal
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from http_gateway import HttpGateway, start_database
from loaded_cluster import GATEWAY_COUNT, VALIDATOR_COUNT, Cluster
from releases import (
    ACTIVATION,
    COMMITS,
    CURRENT,
    LATEST,
    PREVIOUS,
    PROTOCOL_VERSIONS,
    build_releases,
    check_contains,
    check_equal,
    run_nauset,
)
from storage_upgrade import run_storage_upgrade

ADDED_INDEX = VALIDATOR_COUNT
REMOVED_INDEX = 3
REPLACED_INDEX = 2


def read_files(directory: str) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in Path(directory).rglob("*") if path.is_file()}


def count_in_logs(text: str) -> int:
    return sum(log_file.read_text().count(text) for log_file in Path().glob("validator-*.log"))


def run_earlier_releases(cluster: Cluster, releases: list[str]) -> None:
    """The first creates the cluster. Each orders payments in its newest protocol version, and the last keeps running."""
    sizes = f"--validators {VALIDATOR_COUNT} --gateways {GATEWAY_COUNT}"
    run_nauset(releases[0], f"cluster init --dir . --base-port {cluster.base_port} {sizes}")
    # From release 0.2.0 on, a new cluster activated its version by itself.
    cluster.epoch = min(1, PROTOCOL_VERSIONS[releases[0]] - 1)
    for release in releases:
        for index in range(VALIDATOR_COUNT):
            cluster.start_validator(index, release)
        for index in range(VALIDATOR_COUNT):
            cluster.wait_until_ready(index)
        if release == PREVIOUS != releases[0]:
            activate_without_last_validator(cluster)
        elif release != releases[0]:
            cluster.approve_change(f"--protocol-version {PROTOCOL_VERSIONS[release]}", release)
        if cluster.epoch > 0:
            cluster.wait_for_epoch()
        if release != PREVIOUS:
            cluster.start_gateway(0, release)
            cluster.wait_for_receipts()
            cluster.finish_gateway(0)
            for index in range(VALIDATOR_COUNT):
                cluster.stop_validator(index)
            files = read_files("validators/0")
            cluster.run_command("validator run --config validators/0/validator.toml", f"run release {PREVIOUS}")
            check_equal("files are unchanged after the refused start", read_files("validators/0") == files, True)


def activate_without_last_validator(cluster: Cluster) -> None:
    """With the proofs, the current release accepts data that ends in a version in which it does not vote."""
    index = VALIDATOR_COUNT - 1
    cluster.stop_validator(index)
    cluster.approve_change(f"--protocol-version {PROTOCOL_VERSIONS[PREVIOUS]}", PREVIOUS)
    cluster.wait_for_epoch()
    cluster.run_command(f"reconfigure status --config reader.toml --export-epochs validators/{index}/epochs.json")
    cluster.start_validator(index, CURRENT)
    cluster.wait_until_ready(index)
    cluster.restart_validator(index, PREVIOUS)


def upgrade_validators_with_failures(cluster: Cluster) -> None:
    cluster.restart_validator(0, CURRENT)
    # Each release recovers a lost disk while only the other release can serve its snapshot and blocks.
    cluster.restart_validator(0, CURRENT, "data")
    cluster.restart_validator(1, CURRENT)
    # Before the activation, a validator can return to the previous release with its data.
    cluster.restart_validator(1, PREVIOUS)
    cluster.restart_validator(1, CURRENT)
    cluster.restart_validator(2, CURRENT)
    cluster.restart_validator(3, PREVIOUS, "data")
    cluster.check_activation_is_refused(3)
    cluster.restart_validator(3, CURRENT)
    cluster.wait_for_receipts()
    cluster.check_validators([PREVIOUS, CURRENT])


def upgrade_clients(cluster: Cluster) -> None:
    for index in [index for index, gateway in cluster.gateways.items() if gateway.release == PREVIOUS]:
        cluster.finish_gateway(index)
        cluster.start_gateway(index, CURRENT)
    cluster.wait_for_receipts()
    cluster.verify_receipts(PREVIOUS, [*cluster.receipts.values(), *cluster.gateways[1].read_records()])
    reader = cluster.readers.pop(PREVIOUS)
    reader.process.terminate()
    cluster.wait_for_exit(reader, None)
    cluster.wait_for_output(cluster.readers.values(), reader.count_lines())
    for previous, current in zip(reader.read_records(), cluster.readers[CURRENT].read_records(), strict=False):
        check_equal("entry", {name: current[name] for name in previous}, previous)


def activate_version(cluster: Cluster, restarted_gateways: list[HttpGateway], standby_gateways: list[HttpGateway]) -> None:
    # An instance that starts too early must leave the journal to the previous release.
    for gateway in restarted_gateways:
        gateway.stop_instance(gateway.previous_instance)
        instance = gateway.start_instance(CURRENT)
        gateway.wait_for_status_code(CURRENT, 503, "protocol_version")
        gateway.stop_instance(instance)
        gateway.previous_instance = gateway.start_instance(PREVIOUS)
    for gateway in standby_gateways:
        gateway.start_instance(CURRENT)
        gateway.wait_for_status_code(CURRENT, 503, "protocol_version")
    gateways = restarted_gateways + standby_gateways
    for gateway in gateways:
        gateway.wait_for_receipts()

    start_seconds = time.monotonic()
    check_contains("approval", cluster.approve_change(ACTIVATION), "Warning: clients of [member-0, member-1")
    cluster.wait_for_epoch()
    # Each waits 3 s for its pending payments, which must not prolong another's pause.
    for gateway in gateways:
        # A standby cannot take the lock of an SQLite journal from a running process.
        if gateway in restarted_gateways or gateway.has_sqlite_journal:
            gateway.previous_instance.process.terminate()
    for gateway in restarted_gateways:
        cluster.wait_for_exit(gateway.previous_instance, None)
        gateway.start_instance(CURRENT)
    for gateway in gateways:
        gateway.wait_for_receipts()
    for gateway in standby_gateways:
        gateway.stop_instance(gateway.previous_instance)

    status = json.loads(run_nauset(CURRENT, "reconfigure status --config reader.toml --export-epochs epochs.json"))
    check_equal("protocol_version", status["protocol_version"], PROTOCOL_VERSIONS[CURRENT])
    pending_counts = [gateway.count_migrated_payments(status["start_height"]) for gateway in gateways]
    for gateway, count in zip(gateways, pending_counts, strict=True):
        pause_seconds = gateway.payer.compute_pause_seconds(start_seconds)
        print(f"journal={gateway.name} pending_payment_count={count} pause_seconds={pause_seconds:.1f}", flush=True)
    check_equal("a journal had pending payments", any(pending_counts), True)
    # An overlooked client pays nothing.
    cluster.run_command(f"submit --config gateways/{GATEWAY_COUNT - 1}.toml --timeout-seconds 3", "nauset", PREVIOUS)


def check_downgrade_is_refused(cluster: Cluster) -> None:
    cluster.stop_validator(0)
    files = read_files("validators/0")
    cluster.run_command("validator run --config validators/0/validator.toml", "formatVersion=4; expected 3", PREVIOUS)
    check_equal("files are unchanged after the refused start", read_files("validators/0") == files, True)
    cluster.start_validator(0, CURRENT)
    cluster.wait_until_ready(0)


def reconfigure_cluster(cluster: Cluster) -> None:
    directory = f"validators/{ADDED_INDEX}"
    addresses = [f"127.0.0.1:{cluster.base_port + 3 * ADDED_INDEX + offset}" for offset in range(3)]
    cluster.run_command(
        f"validator join --dir {directory} --genesis genesis.json --epochs epochs.json --index {ADDED_INDEX} --name added"
        + " --peer-address {} --client-address {} --metrics-address {}".format(*addresses)
    )
    cluster.start_validator(ADDED_INDEX, CURRENT)
    cluster.approve_change(f"--announcement {directory}/announcement.json")
    cluster.wait_for_epoch()
    cluster.wait_until_ready(ADDED_INDEX)

    directory = f"validators/{REPLACED_INDEX}"
    shutil.copytree(directory, f"{directory}-old-key", ignore=shutil.ignore_patterns("data"))
    cluster.run_command(f"validator join --config {directory}/validator.toml --member-key members/{REPLACED_INDEX}/member.key")
    cluster.finish_gateway(REMOVED_INDEX)
    cluster.approve_change(f"--announcement {directory}/announcement.json --remove {REMOVED_INDEX}")
    cluster.wait_for_epoch()
    cluster.wait_for_receipts()
    check_refusals(cluster)

    cluster.wait_until("the genesis shares are erased", lambda: not list(Path(directory, "keys").glob("*-share.key")))
    cluster.restart_validator(REPLACED_INDEX, CURRENT, "data")
    # Meanwhile a quorum needs both the added validator and the new key.
    cluster.restart_validator(1, CURRENT)


def check_refusals(cluster: Cluster) -> None:
    cluster.run_command(f"submit --config gateways/{REMOVED_INDEX}.toml", "revoked")
    cluster.run_command(f"status --config members/{REMOVED_INDEX}/member.toml --validator 0", "NOT_ENROLLED")
    cluster.wait_for_line(REMOVED_INDEX, "/metrics", 'nauset_role{role="retired"} 1.0')
    cluster.stop_validator(REMOVED_INDEX)

    cluster.stop_validator(REPLACED_INDEX)
    refusal = f"not endorsed by validatorIndex={REPLACED_INDEX}"
    # A peer that entered the epoch before the replaced validator has already logged the refusal once.
    counts = {text: count_in_logs(text) for text in ("listens on peerAddress", refusal)}
    cluster.start_validator(REPLACED_INDEX, CURRENT, "-old-key")
    cluster.wait_until(f"the logs exceed counts={counts}", lambda: all(count_in_logs(text) > counts[text] for text in counts))
    cluster.run_command(f"status --config reader.toml --validator {REPLACED_INDEX}", refusal)
    cluster.wait_for_line(REPLACED_INDEX, "/metrics", "nauset_certified_height 0.0")


def run_upgrade(cluster: Cluster, earlier_releases: list[str], has_failures: bool) -> None:
    run_earlier_releases(cluster, earlier_releases)
    sqlite = HttpGateway(cluster, PREVIOUS, "sqlite", 0)
    postgresql = HttpGateway(cluster, PREVIOUS, "postgresql", 1, f"--journal-url {start_database(cluster)}")
    cluster.start_clients(PREVIOUS)
    if has_failures:
        upgrade_validators_with_failures(cluster)
    else:
        for index in range(VALIDATOR_COUNT):
            cluster.restart_validator(index, CURRENT)
    upgrade_clients(cluster)
    if earlier_releases == [PREVIOUS]:
        sqlite_with_standby = HttpGateway(cluster, PREVIOUS, "sqlite-with-standby", 2)
        activate_version(cluster, restarted_gateways=[sqlite], standby_gateways=[sqlite_with_standby, postgresql])
    else:
        activate_version(cluster, restarted_gateways=[sqlite, postgresql], standby_gateways=[])
        # Without its epoch proofs too, a validator starts in epoch 0.
        cluster.restart_validator(1, CURRENT, "data", "keys/epochs")
    if has_failures:
        check_downgrade_is_refused(cluster)
        reconfigure_cluster(cluster)
    cluster.finish_clients()
    revoked_members = [entry["member"] for entry in cluster.check_order() if entry["kind"] == "revocation"]
    gateway_members = [index % VALIDATOR_COUNT for index in range(GATEWAY_COUNT)]
    check_equal("revoked_members", revoked_members, [member for member in gateway_members if member not in cluster.validators])
    cluster.check_validators([CURRENT])
    cluster.audit_validators()


def run_command() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--from-release", choices=COMMITS, default=PREVIOUS, help="the release that creates the cluster")
    parser.add_argument("--base-port", type=int, default=17300, help="the first of 30 ports")
    parser.add_argument("--short", action="store_true", help=f"before {LATEST}: omit the failures and the changes of members")
    arguments = parser.parse_args()
    earlier_releases = list(COMMITS)[list(COMMITS).index(arguments.from_release) : -1]
    os.environ["NAUSET_AOT_CACHE_DIR"] = ""
    # Fifteen short-lived JVMs may share two cores.
    os.environ["NAUSET_JAVA_OPTS"] = "-XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
    build_releases([*(earlier_releases or [LATEST]), CURRENT])
    directory = tempfile.mkdtemp(prefix="nauset-upgrade-")
    print(f"a failure keeps the logs in directory={directory}", flush=True)
    os.chdir(directory)
    with ExitStack() as cleanups:
        cluster = Cluster(cleanups, arguments.base_port)
        if arguments.from_release == LATEST:
            run_storage_upgrade(cluster)
        else:
            run_upgrade(cluster, earlier_releases, has_failures=not arguments.short)
    shutil.rmtree(directory)


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    run_command()
