"""The documented procedures that operators follow while the faults continue."""

import json
import random
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from consortium import (
    CURRENT,
    JOURNAL_MEMBERS,
    PARTIES,
    RETENTION_BYTES,
    TIMEOUT_SECONDS,
    Consortium,
    append_settings,
    count_tolerated_faults,
    remove_settings,
)


def publish_key(consortium: Consortium, member: int, options: str = "", copy_delay_seconds: float = 0) -> None:
    """With copy_delay_seconds, the member's reader gets the new key only after its publication."""
    keyring = Path(f"members/{member}/keyring")
    earlier_files = set(keyring.glob("*.key"))
    consortium.run_command(f"member create-key --keyring {keyring}")
    [key_file] = set(keyring.glob("*.key")) - earlier_files
    installed_file = Path(f"reader-{member}/keyring/{key_file.name}")
    if not copy_delay_seconds:
        installed_file.hardlink_to(key_file)
    config_option = f"--config members/{member}/member.toml"
    consortium.repeat_command(f"member publish-key {config_option} --keyring {keyring} --public-key {key_file.stem} {options}")
    if copy_delay_seconds:
        time.sleep(copy_delay_seconds)
        installed_file.hardlink_to(key_file)


def rotate_keys(consortium: Consortium, generator: random.Random, is_finishing: threading.Event) -> None:
    with ThreadPoolExecutor() as executor:
        list(executor.map(partial(publish_key, consortium), PARTIES))
    consortium.can_seal.set()
    while not is_finishing.wait(generator.uniform(5, 30)):
        member, options = generator.choice(PARTIES), generator.choice(["", "", "--retire-previous"])
        copy_delay_seconds = generator.choice([0, 0, 4])
        consortium.recorder.add_step("rotation", member=member, options=options, copy_delay_seconds=copy_delay_seconds)
        publish_key(consortium, member, options, copy_delay_seconds)


def revoke_gateway(consortium: Consortium, generator: random.Random) -> None:
    member = generator.choice(list(JOURNAL_MEMBERS.values()))
    config_option = f"--config members/{member}/member.toml"
    clients = map(json.loads, consortium.repeat_command(f"member clients {config_option}").splitlines())
    [client_id] = [client["client_id"] for client in clients if client["role"] == "gateway"]
    consortium.recorder.add_step("revocation", member=member)
    consortium.repeat_command(f"member revoke {config_option} {client_id}")


def read_status(consortium: Consortium) -> dict:
    result = consortium.try_command("reconfigure status --config reader.toml --export-epochs epochs.json")
    return json.loads(result.stdout) if result.returncode == 0 else {}


def approve_change(consortium: Consortium, options: str) -> int:
    """Returns the new epoch once it has begun. Approvals are repeated, because validators keep them only in memory."""
    proposal_file = Path(f"proposal-{time.time_ns()}.json")
    status: dict = {}

    def update_status() -> dict:
        status.update(new_status := read_status(consortium))
        return new_status

    consortium.wait_until("reconfigure status succeeds", update_status)
    epoch = status["epoch"] + 1
    shutil.copy("epochs.json", "epochs/partial.json")
    Path("epochs/partial.json").rename(f"epochs/earlier-{epoch - 1}.json")
    arguments = f"{proposal_file} --allow-many-absent" if "--absent" in options else str(proposal_file)
    consortium.recorder.add_step("reconfiguration", epoch=epoch, options=options)
    consortium.repeat_command(f"reconfigure propose --config members/0/member.toml --output {arguments} {options}")
    quorum_size = len(consortium.committee) - count_tolerated_faults(len(consortium.committee))

    def advance_change() -> bool:
        if update_status() and status["epoch"] < epoch and status["phase"] == "stable":
            for member in consortium.committee[:quorum_size]:
                consortium.try_command(f"reconfigure approve --config members/{member}/member.toml {arguments}")
        time.sleep(1)
        return status["epoch"] >= epoch

    consortium.wait_until(f"epoch={epoch} begins", advance_change, 3 * TIMEOUT_SECONDS)
    consortium.recorder.add_step("epoch", epoch=epoch)
    return epoch


def activate_protocol_version(consortium: Consortium, generator: random.Random) -> None:
    """Switches the durable gateways as the changelog describes: a standby beforehand, and the others by a restart."""

    def upgrade_gateway(name: str) -> None:
        consortium.services[name].stop_process()
        consortium.releases[name] = CURRENT
        consortium.restart_service(consortium.services[name])
        # These kills fall before, into or soon after the journal's conversion.
        for _ in range(generator.randrange(3)):
            consortium.wait_until(f"{name} listens", lambda: consortium.services[name].read_page("/livez")[0])
            time.sleep(generator.uniform(0, 1))
            consortium.services[name].stop_process()
            consortium.restart_service(consortium.services[name])

    upgrade_gateway("gateway-postgresql-b")
    approve_change(consortium, "--protocol-version 5")
    upgrade_gateway("gateway-sqlite")
    consortium.wait_until("the new standby is active", consortium.services["gateway-postgresql-b"].is_ready)
    upgrade_gateway("gateway-postgresql-a")


def rename_party(consortium: Consortium, member: int, options: str) -> None:
    """Payers then use both names. The change also has options."""
    directory, name = f"validators/{member}", f"renamed-{member}"
    key_options = f"--keep-validator-key --member-key members/{member}/member.key"
    consortium.run_command(f"validator join --config {directory}/validator.toml {key_options} --name {name}")
    approve_change(consortium, f"{options} --announcement {directory}/announcement.json")
    consortium.party_names[member].append(name)


def check_name_is_refused(consortium: Consortium, name: str) -> None:
    """A newcomer announces a name that another member has had."""
    consortium.wait_until("reconfigure status succeeds", lambda: read_status(consortium))
    consortium.run_command(
        f"validator join --dir namesake --genesis genesis.json --epochs epochs.json --index {consortium.initial_count}"
        + f" --name {name} --peer-address namesake.invalid:1 --client-address namesake.invalid:2"
    )

    def is_refused() -> bool:
        options = "--output namesake/proposal.json --announcement namesake/announcement.json"
        result = consortium.try_command(f"reconfigure propose --config members/0/member.toml {options}")
        if result.returncode == 0:
            raise RuntimeError(f"a proposal passes name={name} to another member")
        return f"announces name={name}" in result.stderr

    consortium.wait_until(f"a proposal with name={name} is refused", is_refused)


def leave_history_to_absent_member(consortium: Consortium, holder: int) -> None:
    """All other validators drop their archives and prune, and then a change names the holder absent."""
    others = [index for index in consortium.committee if index != holder]
    for index in others:
        validator, config_file = consortium.get_validator(index), f"validators/{index}/validator.toml"
        validator.stop_process("terminate")
        remove_settings(config_file, "archive_directory", "retention_bytes")
        append_settings(config_file, {"retention_bytes": RETENTION_BYTES})
        consortium.restart_service(validator)
        consortium.wait_until(f"{validator.name} is ready", validator.is_ready)
    consortium.archivers = [holder]

    def have_others_pruned() -> bool:
        statuses = map(json.loads, consortium.try_command("status --config reader.toml").stdout.splitlines())
        return set(others) <= {status["validator_index"] for status in statuses if status.get("first_retained_position")}

    consortium.wait_until("all other validators have pruned the first entry", have_others_pruned)
    approve_change(consortium, f"--absent index:{holder}")


def change_members(consortium: Consortium, generator: random.Random) -> None:
    """Adds a member, and may also remove one and replace a validator key. The number of tolerated faults stays."""
    consortium.wait_until("reconfigure status succeeds", lambda: read_status(consortium))
    added_index = consortium.initial_count
    addresses = [f"127.0.0.1:{consortium.base_port + 3 * added_index + offset}" for offset in range(3)]
    consortium.run_command(
        f"validator join --dir validators/{added_index} --genesis genesis.json --epochs epochs.json --index {added_index}"
        + " --name added --peer-address {} --client-address {} --metrics-address {}".format(*addresses)
    )
    consortium.add_validator(added_index, CURRENT, False).start_process()
    options = f"--announcement validators/{added_index}/announcement.json"
    removable_indexes = [index for index in consortium.committee if index not in PARTIES + consortium.archivers]
    removed_indexes = generator.sample(removable_indexes, min(len(removable_indexes), generator.randrange(2)))
    options += "".join(f" --remove index:{index}" for index in removed_indexes)
    replaced_index = generator.choice(consortium.committee)
    if replaced_index not in consortium.liars + removed_indexes:
        directory = f"validators/{replaced_index}"
        consortium.run_command(
            f"validator join --config {directory}/validator.toml --member-key members/{replaced_index}/member.key"
        )
        options += f" --announcement {directory}/announcement.json"
    approve_change(consortium, options)
    consortium.committee = [index for index in consortium.committee if index not in removed_indexes] + [added_index]
