"""Builds earlier releases from the git history, and runs their commands in the working directory."""

import fcntl
import json
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path
from typing import Any

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
COMMITS = {
    "0.1.0": "b74bec5471db529035eb612e7f178e1fd584b157",
    "0.2.0": "cbb17fb1de8739a4be1ce008e38c3ed1428383ae",
    "0.3.0": "d6b489fc60032144ea030011a384bca36fd23bb3",
    "0.4.0": "970ee895dd3e5f63cf006992dcd586abc0115a6f",
}
# The last release before protocol version 4.
PREVIOUS = "0.3.0"
LATEST = "0.4.0"
CURRENT = "current"
PROTOCOL_VERSIONS = {"0.1.0": 1, "0.2.0": 2, PREVIOUS: 3, LATEST: 4, CURRENT: 5}
ACTIVATION = f"--protocol-version {PROTOCOL_VERSIONS[CURRENT]}"
TIMEOUT_SECONDS = 300


def check_equal(name: str, actual: object, expected: object) -> None:
    if actual != expected:
        sys.exit(f"{name}={actual!r:.500}; expected {expected!r:.500}")


def check_contains(name: str, text: str, expected_part: str) -> None:
    if expected_part not in text:
        sys.exit(f"{name}={text!r}; expected it to contain {expected_part!r}")


def get_launcher(release: str) -> Path:
    return REPOSITORY_ROOT / ("nauset" if release == CURRENT else f"target/{COMMITS[release]}/nauset")


def build_releases(releases: list[str]) -> None:
    with open(__file__) as lock_file:
        # Concurrent runs share the builds.
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        for release in releases:
            if not get_launcher(release).exists():
                archive = subprocess.check_output(["git", "archive", COMMITS[release]], cwd=REPOSITORY_ROOT)
                get_launcher(release).parent.mkdir(parents=True, exist_ok=True)
                subprocess.run(["tar", "-xf", "-"], input=archive, cwd=get_launcher(release).parent, check=True)
        builds = [subprocess.Popen([get_launcher(release), "--version"]) for release in releases]
        check_equal("build_exit_codes", [build.wait() for build in builds], [0] * len(builds))


def run_nauset(release: str, command: str, input_text: str = "") -> str:
    arguments = [str(get_launcher(release)), *command.split()]
    return subprocess.check_output(arguments, input=input_text, text=True, timeout=TIMEOUT_SECONDS)


class Program:
    """A nauset process that appends to NAME.jsonl and NAME.log."""

    def __init__(self, cleanups: ExitStack, name: str, release: str, command: str):
        self.name = name
        self.release = release
        self.input_line_count = 0
        self.output_file = Path(f"{name}.jsonl")
        self.log_file = Path(f"{name}.log")
        with self.output_file.open("a") as output, self.log_file.open("a") as log:
            self.process = subprocess.Popen(
                [get_launcher(release), *command.split()], bufsize=0, stdin=subprocess.PIPE, stdout=output, stderr=log
            )
        assert self.process.stdin
        self.input = self.process.stdin
        cleanups.callback(self.process.wait)
        cleanups.callback(self.process.kill)

    def write_lines(self, line_count: int) -> None:
        """Each line is the program's name and the line's index."""
        indexes = range(self.input_line_count, self.input_line_count + line_count)
        self.input.write("".join(f"{self.name} {index}\n" for index in indexes).encode())
        self.input_line_count = indexes.stop

    def count_lines(self) -> int:
        return self.output_file.read_bytes().count(b"\n")

    def read_records(self) -> list[dict[str, Any]]:
        """Omits an incomplete last line."""
        return [json.loads(line) for line in self.output_file.read_text().split("\n")[:-1]]
