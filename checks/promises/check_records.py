#!/usr/bin/env python3
"""Checks the records of a lab run against the promises (checks/promises/README.md)."""

import argparse
import csv
import gzip
import json
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from comparison import compare_records
from reduction import reduce_lines

WORKER_COUNT = 4


def get_genesis_file(record_file):
    return record_file.with_suffix(".genesis.json")


def reduce_record(record_file):
    with record_file.open() as lines:
        reduced = reduce_lines(lines, json.loads(get_genesis_file(record_file).read_text()))
    record_file.with_suffix(".reduced.gz").write_bytes(gzip.compress(json.dumps(reduced).encode()))


def reduce_directory(directory, keeps_records=False):
    record_files = sorted(directory.rglob("*.record"))
    with ProcessPoolExecutor(WORKER_COUNT) as executor:
        list(executor.map(reduce_record, record_files))
    for record_file in [] if keeps_records else record_files:
        get_genesis_file(record_file).unlink()
        record_file.unlink()


def read_samples(directory):
    return {
        int(path.parent.name): list(csv.DictReader(path.read_text().splitlines(), restval=""))
        for path in directory.rglob("samples.csv")
    }


def compare_directory(scenario_file, directory, checks_latency):
    records = {
        path.name.removesuffix(".reduced.gz"): json.loads(gzip.decompress(path.read_bytes()))
        for path in sorted(directory.rglob("*.reduced.gz"))
    }
    return compare_records(json.loads(scenario_file.read_text()), records, read_samples(directory), checks_latency)


def run_command():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    reduce_parser = commands.add_parser("reduce", help="replace each record under a directory by its reduced form")
    reduce_parser.add_argument("directory", type=Path)
    reduce_parser.add_argument("--keep-records", action="store_true")
    compare_parser = commands.add_parser("compare", help="compare the reduced records under a directory")
    compare_parser.add_argument("scenario", type=Path)
    compare_parser.add_argument("directory", type=Path)
    compare_parser.add_argument("--check-latency", action="store_true", help="a p99 above 3 s is a violation")
    arguments = parser.parse_args()
    if arguments.command == "reduce":
        reduce_directory(arguments.directory, arguments.keep_records)
        return 0
    verdict = compare_directory(arguments.scenario, arguments.directory, arguments.check_latency)
    print(json.dumps(verdict))
    return 1 if verdict["violations"] else 0


if __name__ == "__main__":
    sys.exit(run_command())
