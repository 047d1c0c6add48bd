"""SoftHSM tokens in a temporary directory, behind a library that injects outages and delays."""

import os
import subprocess
from pathlib import Path

SOFTHSM_LIBRARY = "/usr/lib/softhsm/libsofthsm2.so"
PIN = "pin-5f0c1e"


class SoftHsm:
    """Sets SOFTHSM2_CONF for all processes that start afterwards."""

    def __init__(self, directory: Path):
        self.directory = directory
        (directory / "tokens").mkdir(parents=True)
        (directory / "softhsm2.conf").write_text(f"directories.tokendir = {directory}/tokens\nlog.level = ERROR\n")
        os.environ["SOFTHSM2_CONF"] = str(directory / "softhsm2.conf")
        self.pin_file = directory / "pin"
        self.pin_file.touch(0o600)
        self.pin_file.write_text(PIN + "\n")
        self.library = directory / "unreliable_hsm.so"
        source = Path(__file__).with_name("unreliable_hsm.cpp")
        options = ["-shared", "-fPIC", f'-DSOFTHSM_LIBRARY="{SOFTHSM_LIBRARY}"', "-o", str(self.library)]
        subprocess.run(["c++", *options, str(source)], check=True)

    def create_token(self, label: str) -> None:
        command = ["softhsm2-util", "--init-token", "--free", "--label", label, "--pin", PIN, "--so-pin", PIN]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def format_uri(self, token: str, label: str) -> str:
        return f"pkcs11:token={token};object={label}?module-path={self.library}&pin-source=file:{self.pin_file}"

    def get_fault_prefix(self, process_name: str) -> list[object]:
        """The start of a command whose faults set_fault controls."""
        return ["env", f"HSM_FAULT_FILE={self.directory / process_name}"]

    def set_fault(self, process_name: str, fault: str) -> None:
        temporary_file = self.directory / "next-fault"
        temporary_file.write_text(fault)
        temporary_file.replace(self.directory / process_name)
