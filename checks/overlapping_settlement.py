#!/usr/bin/env python3
"""A frozen run of SettleCycles that resumes after a second run must not credit a payment again.

Arguments: NAUSET CLUSTER_DIRECTORY DATABASE_FILE JAVA_COMMAND...
"""

import json
import signal
import sqlite3
import subprocess
import sys
import time
from contextlib import ExitStack, closing

NAUSET, CLUSTER_DIRECTORY, DATABASE_FILE, *JAVA_COMMAND = sys.argv[1:]
# The first cycle never closes, so a run ends only by failing.
CYCLE_SECONDS = 10**11
CREDITOR_INDEX = 3
TIMEOUT_SECONDS = 180


def submit_payment(key: str) -> int:
    """Returns the position after the payment of 500 cents."""
    command = [NAUSET, "submit", "--config", f"{CLUSTER_DIRECTORY}/gateways/0.toml"]
    receipt = subprocess.check_output(command, input=f"{key},{CREDITOR_INDEX},500\n", text=True)
    return int(json.loads(receipt)["position"]) + 1


def start_run(cleanups: ExitStack, cycle_seconds: int) -> subprocess.Popen[str]:
    arguments = ["com.example.SettleCycles", f"{CLUSTER_DIRECTORY}/reader.toml", DATABASE_FILE, str(cycle_seconds)]
    run = cleanups.enter_context(subprocess.Popen([*JAVA_COMMAND, *arguments], stderr=subprocess.PIPE, text=True))
    cleanups.callback(run.kill)
    return run


def read_value(query: str) -> int:
    with closing(sqlite3.connect(DATABASE_FILE, timeout=TIMEOUT_SECONDS)) as database:
        has_tables = database.execute("SELECT * FROM sqlite_master").fetchone() is not None
        return int(database.execute(query).fetchone()[0]) if has_tables else 0


def wait_for_position(position: int) -> None:
    deadline_seconds = time.monotonic() + TIMEOUT_SECONDS
    while read_value("SELECT next_position FROM progress") < position:
        if time.monotonic() > deadline_seconds:
            sys.exit(f"next_position has not reached {position}")
        time.sleep(0.1)


def check_failure(run: subprocess.Popen[str], expected_text: str) -> None:
    errors = run.communicate(timeout=TIMEOUT_SECONDS)[1]
    if expected_text not in errors:
        sys.exit(f"errors={errors!r}; expected {expected_text!r}")


def main() -> None:
    with ExitStack() as cleanups:
        frozen_run = start_run(cleanups, CYCLE_SECONDS)
        wait_for_position(submit_payment("a"))
        frozen_run.send_signal(signal.SIGSTOP)
        second_run = start_run(cleanups, CYCLE_SECONDS)
        wait_for_position(submit_payment("b"))
        second_run.kill()
        frozen_run.send_signal(signal.SIGCONT)
        check_failure(frozen_run, "another run has applied")
        check_failure(start_run(cleanups, 2), "another CYCLE_SECONDS")
    cents = read_value(f"SELECT cents FROM balances WHERE member = {CREDITOR_INDEX}")
    if cents != 1000:
        sys.exit(f"cents={cents}; expected 1000")


main()
