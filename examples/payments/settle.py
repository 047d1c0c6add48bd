#!/usr/bin/env python3
"""Nets the payments that were accepted before a cut-off into PostgreSQL. It may be killed and repeated.

It runs psql, so that it needs no driver. PGHOST, PGPORT, PGUSER and PGDATABASE select the database.
"""

import argparse
import re
import subprocess
from collections.abc import Iterable
from pathlib import Path

import rulebook
from services import Service

SCHEMA = [
    "CREATE TABLE IF NOT EXISTS cycles (cut_off bigint PRIMARY KEY)",
    """CREATE TABLE IF NOT EXISTS net_positions (cut_off bigint REFERENCES cycles, member bigint, cents numeric NOT NULL,
        PRIMARY KEY (cut_off, member))""",
]
# A cycle starts at the previous cut-off. A cut-off that is not after all others changes nothing.
CLOSE_CYCLE = """
    WITH previous AS (SELECT coalesce(max(cut_off), 0) AS cut_off FROM cycles),
    cycle AS (INSERT INTO cycles SELECT CAST(:cut_off AS bigint) FROM previous WHERE cut_off < :cut_off RETURNING cut_off)
    INSERT INTO net_positions SELECT cycle.cut_off, leg.member, sum(leg.cents)
    FROM cycle, previous, payments, LATERAL (VALUES (payer, -cents), (payee, cents)) AS leg (member, cents)
    WHERE status = 'accepted' AND previous.cut_off <= answered_at AND answered_at < cycle.cut_off
    GROUP BY cycle.cut_off, leg.member"""


def run_transaction(statements: Iterable[tuple[str, dict]]) -> str:
    """Each parameter is an integer, a stream or matches rulebook.NAME_PATTERN, and psql quotes it.

    The lock orders concurrent agents.
    """
    lines = ["SET client_min_messages = warning;", "DO $$BEGIN PERFORM pg_advisory_xact_lock(0); END$$;"]
    for statement, parameters in statements:
        lines += [f"\\set {name} {value}" for name, value in parameters.items()]
        lines.append(re.sub(r":(\w+)", r":'\1'", statement) + ";")
    command = [
        "psql",
        "--no-psqlrc",
        "--quiet",
        "--tuples-only",
        "--no-align",
        "--single-transaction",
        "--set=ON_ERROR_STOP=1",
        "--file=-",
    ]
    return subprocess.run(command, input="\n".join(lines), stdout=subprocess.PIPE, text=True, check=True).stdout


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--reader", required=True, help="the URL of the agent's nauset reader serve")
    parser.add_argument("--token-file", type=Path, required=True)
    parser.add_argument("--cut-off", type=int, required=True, help="the cycle's end, in seconds since 1970")
    arguments = parser.parse_args()
    reader = Service(arguments.reader, arguments.token_file)
    cut_off_millis = arguments.cut_off * 1000
    run_transaction((statement, {}) for statement in [*rulebook.SCHEMA, *SCHEMA])
    saved_ordinal, stream = run_transaction([(rulebook.SELECT_CURSOR, {})]).strip().split("|")
    next_ordinal, watermark = int(saved_ordinal), 0
    # Only the watermark proves that the cycle is complete.
    while watermark < cut_off_millis:
        page = reader.read_inbox(rulebook.AGENT_INDEX, next_ordinal, stream)
        run_transaction(rulebook.generate_statements(page))
        next_ordinal, watermark, stream = page["next_ordinal"], page["watermark"], page["stream"]
    run_transaction([(CLOSE_CYCLE, {"cut_off": cut_off_millis})])


if __name__ == "__main__":
    main()
