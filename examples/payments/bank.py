#!/usr/bin/env python3
"""A bank that pays and answers through its HTTP gateway and reader. Each command may be killed and repeated."""

import argparse
import itertools
import json
import logging
import sqlite3
import time
from pathlib import Path

import rulebook
from services import RefusalError, Service

ORDER_SCHEMA = """CREATE TABLE IF NOT EXISTS orders (reference text PRIMARY KEY, customer text NOT NULL, cents bigint NOT NULL,
    payload blob NOT NULL, outcome text NOT NULL, position bigint)"""
# Below the gateway's key retention, so that a forgotten order is past its deadline and cannot be paid again.
MAX_ANSWER_SECONDS = 86_400
START_ORDER = "UPDATE orders SET outcome = 'pending' WHERE reference = ? AND outcome = 'saved'"
FINISH_ORDER = "UPDATE orders SET outcome = ?, position = ? WHERE reference = ? AND outcome IN ('pending', 'unknown')"
# An order is debited when it is saved. Only the end of its first attempt, an answer or a watermark can refund it.
SELECT_STATEMENT = """
    SELECT orders.reference, customer, coalesce(status, outcome),
        CASE WHEN coalesce(status, outcome) IN ('saved', 'pending', 'unknown', 'final', 'open', 'accepted')
            THEN -orders.cents ELSE 0 END
    FROM orders LEFT JOIN payments USING (position)
    UNION ALL
    SELECT reference, account, status, CASE WHEN status = 'accepted' THEN cents ELSE 0 END FROM payments WHERE payee = ?
    ORDER BY 1"""


def get_now_millis() -> int:
    return int(time.time() * 1000)


class Bank:
    def __init__(self, arguments: argparse.Namespace):
        self.member_index = arguments.member
        self.customer = arguments.customer
        self.gateway = Service(arguments.gateway, arguments.dir / "gateway-state/token")
        self.reader = Service(arguments.reader, arguments.dir / "reader-state/token")
        self.unanswerable_positions: set[int] = set()
        self.database = sqlite3.connect(arguments.dir / "bank.sqlite")
        with self.database:
            for statement in [*rulebook.SCHEMA, ORDER_SCHEMA]:
                self.database.execute(statement)

    def save_order(self, reference: str, payee: int, account: str, cents: int, answer_seconds: int) -> None:
        """The payload is saved before it is sent, so that every retry has the same bytes."""
        message = {"kind": "payment", "payer": self.member_index, "payee": payee, "reference": reference, "account": account}
        message |= {"cents": cents, "answer_by": get_now_millis() + answer_seconds * 1000}
        if not rulebook.is_valid_message(message):
            raise SystemExit(f"expected names that match {rulebook.NAME_PATTERN.pattern}, and no negative number")
        if answer_seconds > MAX_ANSWER_SECONDS:
            raise SystemExit(f"answer_seconds={answer_seconds}; expected at most {MAX_ANSWER_SECONDS}")
        with self.database:
            self.database.execute(
                "INSERT INTO orders VALUES (?, ?, ?, ?, 'saved', NULL) ON CONFLICT DO NOTHING",
                (reference, self.customer, cents, json.dumps(message).encode()),
            )
        (saved_payload,) = self.database.execute("SELECT payload FROM orders WHERE reference = ?", (reference,)).fetchone()
        if json.loads(saved_payload) | {"answer_by": message["answer_by"]} != message:
            raise SystemExit(f"reference={reference} belongs to an order with another payee, account or amount")

    def submit_orders(self) -> None:
        for reference, payload, outcome in self.database.execute(
            "SELECT reference, payload, outcome FROM orders WHERE outcome IN ('saved', 'pending')"
        ).fetchall():
            with self.database:
                is_first_attempt = outcome == "saved" and self.database.execute(START_ORDER, (reference,)).rowcount == 1
            outcome, position = self.submit_order(reference, payload)
            # The gateway may have forgotten an earlier attempt that it has paid.
            if outcome != "final" and not is_first_attempt:
                outcome, position = "unknown", None
            with self.database:
                self.database.execute(FINISH_ORDER, (outcome, position, reference))

    def submit_order(self, reference: str, payload: bytes) -> tuple[str, int | None]:
        """Returns the outcome, and the position of its receipt."""
        message = json.loads(payload)
        try:
            reply = self.gateway.submit_message(
                f"payment:{reference}", payload, rulebook.list_parties(message), message["answer_by"]
            )
        except RefusalError as error:
            # Any other status, such as that of a wrong token, concerns all orders.
            if error.status_code not in (400, 409, 410, 422):
                raise
            logging.warning("reference=%s is refused: %s", reference, error)
            return "refused" if error.status_code == 400 else "unknown", None
        return reply["status"], reply["receipt"]["position"]

    def answer_payments(self) -> None:
        """The receipt is not needed: the account is credited when the answer appears in this bank's own inbox."""
        query = "SELECT position, payer, account, answer_by FROM payments WHERE status = 'open' AND payee = ?"
        for position, payer, account, answer_by in self.database.execute(query, (self.member_index,)).fetchall():
            if position in self.unanswerable_positions:
                continue
            kind = "accepted" if account == self.customer else "rejected"
            message = {"kind": kind, "payer": payer, "payee": self.member_index, "payment_position": position}
            payload = json.dumps(message).encode()
            try:
                # An answer that was sealed for a retired key is not in the order, and needs a new idempotency key.
                for attempt in itertools.count():
                    key = f"answer:{position}:{attempt}" if attempt else f"answer:{position}"
                    reply = self.gateway.submit_message(key, payload, rulebook.list_parties(message), answer_by)
                    if reply["status"] != "undeliverable":
                        break
            except RefusalError as error:
                # For example, the payer has left the consortium. Its payment will time out.
                logging.warning("position=%d cannot be answered: %s", position, error)
                self.unanswerable_positions.add(position)

    def process_inbox(self) -> None:
        """A real bank would never return. The local clock only chooses where this example stops; it decides no payment."""
        start_millis = get_now_millis()
        while True:
            page = self.reader.read_inbox(self.member_index, *self.database.execute(rulebook.SELECT_CURSOR).fetchone())
            with self.database:
                for statement, parameters in rulebook.generate_statements(page):
                    self.database.execute(statement, parameters)
                self.resolve_orders(page["watermark"])
            self.answer_payments()
            open_positions = {row[0] for row in self.database.execute("SELECT position FROM payments WHERE status = 'open'")}
            has_unknown_order = self.database.execute("SELECT 1 FROM orders WHERE outcome = 'unknown'").fetchone()
            if page["watermark"] >= start_millis and open_positions <= self.unanswerable_positions and not has_unknown_order:
                return

    def resolve_orders(self, watermark: int) -> None:
        """The payer is a party, so its inbox shows whether an order was sent. An entry may be dated at its deadline."""
        for reference, payload in self.database.execute(
            "SELECT reference, payload FROM orders WHERE outcome = 'unknown'"
        ).fetchall():
            query = "SELECT min(position) FROM payments WHERE payer = ? AND reference = ?"
            (position,) = self.database.execute(query, (self.member_index, reference)).fetchone()
            if position is not None or watermark > json.loads(payload)["answer_by"]:
                self.database.execute(FINISH_ORDER, ("expired" if position is None else "final", position, reference))

    def print_statement(self) -> None:
        for reference, account, status, cents in self.database.execute(SELECT_STATEMENT, (self.member_index,)):
            print(f"{reference} {account} {status} cents={cents}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--member", type=int, required=True, help="the bank's member index")
    parser.add_argument("--customer", required=True, help="its only account")
    parser.add_argument("--dir", type=Path, required=True, help="holds the database and both services' state directories")
    parser.add_argument("--gateway", required=True, help="the URL of nauset gateway serve")
    parser.add_argument("--reader", required=True, help="the URL of nauset reader serve")
    commands = parser.add_subparsers(dest="command", required=True)
    pay = commands.add_parser("pay", help="debits the customer, and waits for the payment's receipt")
    pay.add_argument("reference")
    pay.add_argument("--payee", type=int, required=True, help="a member index")
    pay.add_argument("--account", required=True)
    pay.add_argument("--cents", type=int, required=True)
    pay.add_argument("--answer-seconds", type=int, default=300)
    commands.add_parser("receive", help="reads the inbox and answers, until every payment is decided")
    commands.add_parser("statement", help="prints each payment's status and its effect on the account")
    arguments = parser.parse_args()
    bank = Bank(arguments)
    if arguments.command == "statement":
        bank.print_statement()
    elif arguments.command == "pay":
        bank.save_order(arguments.reference, arguments.payee, arguments.account, arguments.cents, arguments.answer_seconds)
        bank.submit_orders()
    else:
        bank.submit_orders()
        bank.process_inbox()


if __name__ == "__main__":
    main()
