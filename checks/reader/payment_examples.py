#!/usr/bin/env python3
"""Tests the bank of examples/payments with scripted services, for the cases that the tutorial does not reach."""

import argparse
import base64
import importlib
import json
import sys
import tempfile
import unittest
from pathlib import Path
from unittest.mock import Mock

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "examples/payments"))
bank, rulebook, services = map(importlib.import_module, ("bank", "rulebook", "services"))

LATE_MILLIS = 10**14
PAYMENT = {"kind": "payment", "payer": 0, "payee": 1, "reference": "a", "account": "b", "cents": 5, "answer_by": LATE_MILLIS}


def create_entry(position, payload, sender=0):
    fields = {"position": position, "timestamp": 1, "status": "valid", "is_sealed": True, "recipients": [0, 1, 2]}
    return fields | {"sender": sender, "payload_base64": base64.b64encode(payload.encode()).decode()}


def create_page(*entries, watermark=LATE_MILLIS - 1, stream="ab/inbox/0"):
    return {"entries": list(entries), "next_ordinal": len(entries), "watermark": watermark, "stream": stream}


class BankTest(unittest.TestCase):
    def setUp(self):
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        for name in ("gateway-state", "reader-state"):
            (directory / name).mkdir()
            (directory / name / "token").write_text("token")
        self.bank = bank.Bank(argparse.Namespace(member=0, customer="alice", dir=directory, gateway="", reader=""))
        self.addCleanup(self.bank.database.close)
        self.bank.gateway.send_request = self.gateway = Mock()
        self.bank.reader.send_request = self.reader = Mock()

    def list_statement(self):
        return [(row[0], *row[2:]) for row in self.bank.database.execute(bank.SELECT_STATEMENT, (0,))]

    def test_refusal_stops_no_other_order_and_refunds_only_if_it_had_no_effect(self):
        for reference in "abc":
            self.bank.save_order(reference, 1, "bob", 5, 60)
        final = {"status": "final", "receipt": {"position": 7}}
        self.gateway.side_effect = [services.RefusalError(400, ""), services.RefusalError(410, ""), final]
        self.bank.submit_orders()
        self.assertEqual(self.list_statement(), [("a", "refused", 0), ("b", "unknown", -5), ("c", "final", -5)])

    def test_inbox_decides_an_order_that_the_gateway_has_forgotten(self):
        for reference in "ab":
            self.bank.save_order(reference, 1, "bob", 5, 60)
        expired = {"status": "expired", "receipt": {"position": 9}}
        self.gateway.side_effect = [KeyboardInterrupt, expired, KeyboardInterrupt, expired]
        for _ in range(2):
            self.assertRaises(KeyboardInterrupt, self.bank.submit_orders)
        self.bank.submit_orders()
        self.assertEqual(self.list_statement(), [("a", "unknown", -5), ("b", "unknown", -5)])
        answer = {"kind": "accepted", "payer": 0, "payee": 1, "payment_position": 3}
        self.reader.side_effect = [create_page(create_entry(3, json.dumps(PAYMENT)), create_entry(4, json.dumps(answer), 1))]
        self.bank.process_inbox()
        self.assertEqual(self.list_statement(), [("a", "accepted", -5), ("b", "expired", 0)])

    def test_payment_that_cannot_be_answered_does_not_prolong_the_run(self):
        self.reader.side_effect = [create_page(create_entry(3, json.dumps(PAYMENT | {"payer": 1, "payee": 0}), 1))]
        self.gateway.side_effect = services.RefusalError(400, "")
        self.bank.process_inbox()
        self.assertEqual(self.list_statement(), [("a", "open", 0)])

    def test_reference_belongs_to_one_order(self):
        self.bank.save_order("a", 1, "bob", 5, 60)
        self.bank.save_order("a", 1, "bob", 5, 70)
        self.assertRaisesRegex(SystemExit, "another payee", self.bank.save_order, "a", 1, "bob", 6, 60)

    def test_undeliverable_answer_is_repeated_with_a_new_key(self):
        payment = create_entry(3, json.dumps(PAYMENT | {"payer": 1, "payee": 0}), 1)
        self.reader.side_effect = [create_page(payment), create_page(watermark=LATE_MILLIS)]
        self.gateway.side_effect = [{"status": "undeliverable"}, {"status": "final"}]
        self.bank.process_inbox()
        paths = [call.args[1] for call in self.gateway.call_args_list]
        self.assertEqual(paths, ["/v1/instructions/answer:3", "/v1/instructions/answer:3:1"])

    def test_database_belongs_to_one_inbox(self):
        self.reader.side_effect = [create_page(stream="ab/inbox/1"), create_page(), create_page()]
        self.assertRaisesRegex(SystemExit, "expected the inbox of member_index=0", self.bank.process_inbox)
        self.bank.process_inbox()
        self.bank.process_inbox()
        self.assertEqual(self.reader.call_args.args[2]["stream"], "ab/inbox/0")

    def test_message_with_a_repeated_field_or_deep_nesting_has_no_effect(self):
        self.assertEqual(rulebook.parse_message(create_entry(0, json.dumps(PAYMENT))), PAYMENT)
        for depth in (1, 1200):
            payload = '{"cents": ' + "[" * depth + "]" * depth + ", " + json.dumps(PAYMENT)[1:]
            self.assertIsNone(rulebook.parse_message(create_entry(0, payload)))


if __name__ == "__main__":
    unittest.main()
