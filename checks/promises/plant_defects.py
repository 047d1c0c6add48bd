"""Shows that the checker works: each defect, planted in the records of a correct run, must break its rule."""

import json
import math
from base64 import b64decode, b64encode
from collections import Counter
from itertools import pairwise

import wire_format as wire
from check_records import get_genesis_file, read_samples
from comparison import compare_records
from reduction import parse_entry, reduce_lines

# Field indexes, counting the line type.
RECEIPT_GATEWAY, RECEIPT_CHECKPOINT, RECEIPT_SEQUENCE, RECEIPT_DIGEST, RECEIPT_PATH = 2, 3, 9, 10, 11
ENTRY_POSITION, ENTRY_MEMBER, ENTRY_CLIENT, ENTRY_PAYLOAD = 1, 3, 4, 7
SUBMIT_GATEWAY, SUBMIT_SEQUENCE, SUBMIT_PAYLOAD = 2, 3, 4
RECEIPT_ATTRIBUTES, ENTRY_ATTRIBUTES = 12, 8
TIME = 1

PLANTED_DELAY_MICROS = 60_000_000


def find_rows(rows, line_type):
    """Returns the indexes of the rows of a type: for receipts and submissions of gateway 0, for entries of the busiest client."""
    indexes = [index for index, row in enumerate(rows) if row[0] == line_type]
    if line_type in ("receipt", "submit"):
        return [index for index in indexes if rows[index][RECEIPT_GATEWAY] == "0"]
    if line_type == "entry":
        # The entries of a liar's own gateways have no receipts.
        [(client_id, _)] = Counter(rows[index][ENTRY_CLIENT] for index in indexes).most_common(1)
        return [index for index in indexes if rows[index][ENTRY_CLIENT] == client_id]
    return indexes


def find_middle_row(rows, line_type):
    indexes = find_rows(rows, line_type)
    return indexes[len(indexes) // 2]


def flip_last_bit(text):
    content = b64decode(text)
    return b64encode(content[:-1] + bytes([content[-1] ^ 1])).decode()


def swap_entries(rows):
    """Exchanges two entries and keeps the positions consecutive."""
    first, second = (rows[index] for index in find_rows(rows, "entry")[10:12])
    first[ENTRY_POSITION + 1 :], second[ENTRY_POSITION + 1 :] = (
        second[ENTRY_POSITION + 1 :],
        first[ENTRY_POSITION + 1 :],
    )


def swap_receipts(rows):
    """Delays a receipt until after the next one."""
    first, second = find_rows(rows, "receipt")[10:12]
    rows.insert(second, rows.pop(first))


def add_recipient(rows):
    row = rows[find_middle_row(rows, "receipt")]
    request_digest = b64decode(row[RECEIPT_ATTRIBUTES])[3:].hex()
    row[RECEIPT_ATTRIBUTES] = b64encode(wire.encode_attributes({"request_digest": request_digest, "recipients": [0]})).decode()


def delete_row(line_type):
    return lambda rows: rows.pop(find_middle_row(rows, line_type))


def duplicate_row(line_type):
    def plant_defect(rows):
        index = find_middle_row(rows, line_type)
        rows.insert(index, rows[index])

    return plant_defect


def alter_field(line_type, field_index):
    def plant_defect(rows):
        row = rows[find_middle_row(rows, line_type)]
        row[field_index] = flip_last_bit(row[field_index])

    return plant_defect


def delete_block(rows):
    first, second = find_rows(rows, "block")[5:7]
    del rows[first:second]


def delete_last_block(rows):
    del rows[find_rows(rows, "block")[-1] : -1]


def delete_last_receipt(rows):
    del rows[find_rows(rows, "receipt")[-1]]


def forge_last_block(rows):
    """Alters a payload and recomputes the entry root, so that the record is consistent in itself."""
    block_index = find_rows(rows, "block")[-1]
    rows[-2][ENTRY_PAYLOAD] = flip_last_bit(rows[-2][ENTRY_PAYLOAD])
    leaves = (parse_entry(row[1:])[0] for row in rows[block_index + 1 : -1])
    checkpoint = b64decode(rows[block_index][1])
    entry_root = wire.compute_entry_root([wire.compute_leaf_digest(leaf) for leaf in leaves])
    header = wire.encode_header(wire.decode_header(checkpoint)._replace(entry_root=entry_root))
    rows[block_index][1] = b64encode(header + checkpoint[len(header) :]).decode()


def replace_signatures(rows):
    """Gives every checkpoint the well-formed signature of the first."""
    indexes = find_rows(rows, "block")
    _, signature = wire.split_checkpoint(b64decode(rows[indexes[0]][1]))
    for index in indexes:
        header, _ = wire.split_checkpoint(b64decode(rows[index][1]))
        rows[index][1] = b64encode(header + signature).decode()


def swap_blocks(rows):
    first, second, third = find_rows(rows, "block")[5:8]
    rows[first:third] = rows[second:third] + rows[first:second]


def add_unknown_client(rows):
    """Its member does not exist, so it cannot be the liar that enrols gateways."""
    row = rows[-2].copy()
    row[ENTRY_MEMBER], row[ENTRY_CLIENT] = "999", flip_last_bit(row[ENTRY_CLIENT])
    rows.insert(-1, row)


def delay_rows(line_type):
    def plant_defect(rows):
        for row in rows:
            if row[0] == line_type:
                row[TIME] = str(int(row[TIME]) + PLANTED_DELAY_MICROS)

    return plant_defect


def shift_origin(offset_millis):
    """Misdates every receipt by the opposite offset."""

    def plant_defect(rows):
        row = rows[find_middle_row(rows, "origin")]
        row[TIME] = str(int(row[TIME]) + offset_millis)

    return plant_defect


def add_refusal(rows):
    rows.insert(-1, ["refuse", rows[find_rows(rows, "receipt")[-1]][TIME], "0", "OVERLOADED"])


# Name, record type, change, and the rules that must all report it.
DEFECTS = [
    ("swapped entries", "order", swap_entries, {"merkle_proof", "durable_receipt"}),
    ("lost entry", "order", delete_row("entry"), {"merkle_proof", "durable_receipt"}),
    ("duplicated entry", "order", duplicate_row("entry"), {"at_most_once", "authentic_entry"}),
    ("forged entry", "order", alter_field("entry", ENTRY_PAYLOAD), {"merkle_proof", "durable_receipt"}),
    ("forged request digest", "order", alter_field("entry", ENTRY_ATTRIBUTES), {"merkle_proof", "durable_receipt"}),
    ("forged block", "order", forge_last_block, {"same_blocks", "durable_receipt"}),
    ("forged signatures", "order", replace_signatures, {"checkpoint_signature"}),
    ("lost block", "order", delete_block, {"gapless_order", "durable_receipt"}),
    ("lost last block", "order", delete_last_block, {"durable_receipt"}),
    ("truncated record", "order", list.pop, {"complete_record"}),
    ("swapped receipts", "gateways", swap_receipts, {"receipt_order"}),
    ("lost receipt", "gateways", delete_row("receipt"), {"receipt_order", "explicit_outcome"}),
    ("lost last receipt", "gateways", delete_last_receipt, {"explicit_outcome"}),
    ("duplicated receipt", "gateways", duplicate_row("receipt"), {"at_most_once"}),
    ("forged receipt", "gateways", alter_field("receipt", RECEIPT_DIGEST), {"merkle_proof", "authentic_entry"}),
    ("forged receipt attributes", "gateways", alter_field("receipt", RECEIPT_ATTRIBUTES), {"merkle_proof"}),
    ("invented recipient", "gateways", add_recipient, {"merkle_proof", "authentic_entry"}),
    ("forged path", "gateways", alter_field("receipt", RECEIPT_PATH), {"merkle_proof"}),
    ("payload never sent", "gateways", alter_field("submit", SUBMIT_PAYLOAD), {"authentic_entry"}),
    ("sequence never sent", "gateways", delete_row("submit"), {"authentic_entry"}),
    ("unknown client", "order", add_unknown_client, {"authentic_entry"}),
    ("late receipts", "gateways", delay_rows("receipt"), {"latency", "window_latency", "member_latency"}),
    ("one refusal", "gateways", add_refusal, {"no_refusal"}),
    ("postdated receipts", "gateways", shift_origin(-2000), {"block_time"}),
    ("backdated receipts", "gateways", shift_origin(2000), {"block_time"}),
    ("reader that stopped early", "reader", delete_last_block, {"reader_progress"}),
    ("late reader", "reader", delay_rows("time"), {"reader_lag"}),
    ("block that a reader skipped", "reader", delete_block, {"gapless_order"}),
    ("blocks that a reader swapped", "reader", swap_blocks, {"gapless_order"}),
    ("entry forged for a reader", "reader", alter_field("entry", ENTRY_PAYLOAD), {"merkle_proof"}),
]


def compute_block_micros(checkpoint_text: str, origin_millis: int) -> str:
    return str(1000 * (wire.decode_header(b64decode(checkpoint_text)).timestamp_millis - origin_millis))


def remove_delays(rows: list[list[str]], origin_millis: int) -> None:
    """Removes the refusals, and moves each submission, receipt and reader's block to its block's timestamp."""
    rows[:] = [row for row in rows if row[0] != "refuse"]
    block_micros = [compute_block_micros(row[1], origin_millis) for row in rows if row[0] == "checkpoint"]
    submissions = {(row[SUBMIT_GATEWAY], row[SUBMIT_SEQUENCE]): row for row in rows if row[0] == "submit"}
    for previous_row, row in pairwise(rows):
        if row[0] == "receipt":
            submission = submissions[row[RECEIPT_GATEWAY], row[RECEIPT_SEQUENCE]]
            submission[TIME] = row[TIME] = block_micros[int(row[RECEIPT_CHECKPOINT])]
        elif row[0] == "block" and previous_row[0] == "time":
            previous_row[TIME] = compute_block_micros(row[1], origin_millis)


def check_planted_defects(directory):
    """directory holds a correct run with stride 1, one load shard and its unreduced records. Returns a verdict.

    The run's delays are removed first, so that the machine's speed neither hides a defect nor breaks a rule without one.
    """
    scenario = json.loads((directory / "scenario.json").read_text())
    record_files = sorted(directory.rglob("*.record"))
    genesis = json.loads(get_genesis_file(record_files[0]).read_text())
    rows_by_name = {path.stem: [line.split(" ") for line in path.read_text().splitlines()] for path in record_files}
    gateway_rows = next(rows for name, rows in rows_by_name.items() if name.startswith("gateways"))
    origin_millis = int(gateway_rows[find_middle_row(gateway_rows, "origin")][TIME])
    for rows in rows_by_name.values():
        remove_delays(rows, origin_millis)
    # The seconds with a quorum end with the load, and a slow run's blocks may all follow that.
    scenario["load"]["duration_seconds"] = math.ceil(int(gateway_rows[find_rows(gateway_rows, "receipt")[-1]][TIME]) / 1e6)
    records = {name: reduce_lines(map(" ".join, rows), genesis) for name, rows in rows_by_name.items()}
    samples = read_samples(directory)
    rules_without_defect = set(compare_records(scenario, records, samples, checks_latency=True)["violations"])
    violations = {}
    for defect_name, record_type, plant_defect, expected_rules in DEFECTS:
        name = next(name for name in records if name.startswith(record_type))
        rows = [row.copy() for row in rows_by_name[name]]
        plant_defect(rows)
        changed_records = records | {name: reduce_lines(map(" ".join, rows), genesis)}
        if "checkpoint_signature" not in expected_rules:
            # Signatures are the slow part of a comparison.
            changed_records = {name: record | {"checkpoints": []} for name, record in changed_records.items()}
        rules = set(compare_records(scenario, changed_records, samples, checks_latency=True)["violations"])
        rules -= rules_without_defect
        if not expected_rules <= rules:
            violations[defect_name] = f"rules={sorted(rules)} report it; expected {sorted(expected_rules)}"
    return {"defect_count": len(DEFECTS), "violations": violations}
