"""The scheme's rules, as SQL for SQLite and PostgreSQL.

Every message names the payer, the payee and the settlement agent as its recipients. All three therefore read the same
messages about a payment, in the same order and with the same block times, and these rules give each of them the same status.
"""

import base64
import json
import re
from collections.abc import Iterator

AGENT_INDEX = 2
NAME_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9-]{0,34}")
MAX_INTEGER = 10**14
# Far below the nesting and the integer length at which versions of Python differ.
MAX_MESSAGE_BYTES = 512

SCHEMA = [
    "CREATE TABLE IF NOT EXISTS inbox (id integer PRIMARY KEY, next_ordinal bigint NOT NULL)",
    "INSERT INTO inbox VALUES (0, 0) ON CONFLICT DO NOTHING",
    "CREATE TABLE IF NOT EXISTS inbox_stream (id integer PRIMARY KEY, stream text NOT NULL)",
    """CREATE TABLE IF NOT EXISTS payments (position bigint PRIMARY KEY, payer bigint NOT NULL, payee bigint NOT NULL,
        reference text NOT NULL, account text NOT NULL, cents bigint NOT NULL, answer_by bigint NOT NULL,
        status text NOT NULL, answered_at bigint)""",
    "CREATE INDEX IF NOT EXISTS open_payments ON payments (answer_by) WHERE status = 'open'",
]
ADD_PAYMENT = """INSERT INTO payments VALUES (:position, :payer, :payee, :reference, :account, :cents, :answer_by, 'open', NULL)
    ON CONFLICT DO NOTHING"""
# The payee's first answer decides, if its block time is before answer_by.
APPLY_ANSWER = """UPDATE payments SET status = :kind, answered_at = :timestamp
    WHERE position = :payment_position AND position < :position AND payer = :payer AND payee = :payee
    AND status = 'open' AND :timestamp < answer_by"""
# The watermark proves that the inbox has no further answer with such a block time.
APPLY_WATERMARK = "UPDATE payments SET status = 'timed_out' WHERE status = 'open' AND answer_by <= :watermark"
SAVE_CURSOR = "UPDATE inbox SET next_ordinal = :next_ordinal"
# The first page binds the database to its cluster and member, because a cursor means nothing in another inbox.
SAVE_STREAM = "INSERT INTO inbox_stream VALUES (0, :stream) ON CONFLICT DO NOTHING"
SELECT_CURSOR = "SELECT next_ordinal, coalesce(stream, '') FROM inbox LEFT JOIN inbox_stream USING (id)"

# By kind: the field that names the sender, and the other fields.
MESSAGE_FIELDS: dict[str, tuple[str, dict[str, type]]] = {
    "payment": ("payer", {"reference": str, "account": str, "cents": int, "answer_by": int}),
    "accepted": ("payee", {"payment_position": int}),
    "rejected": ("payee", {"payment_position": int}),
}


def list_parties(message: dict) -> set[int]:
    return {message["payer"], message["payee"], AGENT_INDEX}


def is_valid_field(value: object, expected_type: type) -> bool:
    if isinstance(value, str):
        return expected_type is str and bool(NAME_PATTERN.fullmatch(value))
    return type(value) is int and expected_type is int and 0 <= value <= MAX_INTEGER


def is_valid_message(message: dict) -> bool:
    field_types = MESSAGE_FIELDS[message["kind"]][1] | {"kind": str, "payer": int, "payee": int}
    return message.keys() == field_types.keys() and all(is_valid_field(message[name], field_types[name]) for name in message)


def create_object(fields: list[tuple[str, object]]) -> dict:
    if len(dict(fields)) < len(fields):
        raise ValueError("a field is repeated")
    return dict(fields)


def parse_message(entry: dict) -> dict | None:
    """Any member can send any bytes. A message that breaks a rule has no effect at any party, and stops none."""
    if entry["status"] != "valid" or not entry["is_sealed"]:
        return None
    payload = base64.b64decode(entry["payload_base64"])
    if len(payload) > MAX_MESSAGE_BYTES:
        return None
    try:
        message = json.loads(payload, object_pairs_hook=create_object)
        sender_field = MESSAGE_FIELDS[message["kind"]][0]
    except (ValueError, KeyError, TypeError):
        return None
    if (
        is_valid_message(message)
        and message[sender_field] == entry["sender"]
        and list_parties(message) == set(entry["recipients"])
    ):
        return message
    return None


def generate_statements(page: dict) -> Iterator[tuple[str, dict]]:
    """Run a page's statements in one transaction. The cursor is among them, so a crash neither repeats nor skips a message."""
    for entry in page["entries"]:
        if message := parse_message(entry):
            statement = ADD_PAYMENT if message["kind"] == "payment" else APPLY_ANSWER
            yield statement, message | {"position": entry["position"], "timestamp": entry["timestamp"]}
    yield APPLY_WATERMARK, {"watermark": page["watermark"]}
    yield SAVE_STREAM, {"stream": page["stream"]}
    yield SAVE_CURSOR, {"next_ordinal": page["next_ordinal"]}
