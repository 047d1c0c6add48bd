#!/usr/bin/env python3
"""Checks the record of a run against the promises. It trusts nothing in the record but what the clients have sent."""

import argparse
import collections
import json
import re
import struct
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from event_record import Event, read_events

# The name of a rule, and the evidence.
Violation = tuple[str, str]

RECEIPT_FIELDS = ["kind", "member", "gateway", "sequence", "ordinal", "height", "timestamp", "attributes", "payload_digest"]
SEQUENCED_KINDS = {"instruction", "cancellation", "undeliverable"}
STATUS_KINDS = {
    "final": "instruction",
    "cancelled": "cancellation",
    "expired": "cancellation",
    "undeliverable": "undeliverable",
    "revoked": "revocation",
}
# Each says that the request had no effect.
REFUSAL_CODES = {400, 413, 429}
MAX_PRINTED_VIOLATIONS = 5


def list_receipts(events: list[Event]) -> Iterator[Event]:
    for event in events:
        if event["type"] == "request" and event["code"] == 200:
            yield event["body"]["receipt"]
        elif event["type"] == "submit":
            yield from event["receipts"]


def get_attribute(entry: Event, name: str) -> object:
    return entry.get("attributes", {}).get(name)


def list_recipients(entry: Event) -> list[int]:
    return entry.get("attributes", {}).get("recipients", []) if entry["kind"] == "instruction" else []


class RecordChecker:
    def __init__(self, events: list[Event]):
        self.all_events = events
        self.events: dict[str, list[Event]] = collections.defaultdict(list)
        for event in events:
            self.events[event["type"]].append(event)
        self.liars = self.events["setup"][0]["liars"]
        self.order: list[Event] = [entry for event in self.events["order"] for entry in event["entries"]]
        self.payments = {(payment["key"], payment["variant"]): payment for payment in self.events["payment"]}
        self.requests: dict[str, list[Event]] = collections.defaultdict(list)
        for request in self.events["request"]:
            self.requests[request["key"]].append(request)
        self.inboxes: dict[int, list[Event]] = collections.defaultdict(list)
        for entry in self.order:
            for member in list_recipients(entry):
                self.inboxes[member].append(entry)
        # By position, the key and digest of an instruction's plaintext: from the order, or else as a recipient has read it.
        self.plaintexts = {
            entry["position"]: entry for page in self.list_pages("inbox") for entry in page["entries"] if entry["key"]
        }
        self.plaintexts |= {entry["position"]: entry for entry in self.order if entry["kind"] == "instruction" and entry["key"]}
        self.paid_positions: dict[str, list[int]] = collections.defaultdict(list)
        for position, plaintext in self.plaintexts.items():
            self.paid_positions[plaintext["key"]].append(position)

    def list_pages(self, stream: str) -> list[Event]:
        return [page for page in self.events["page"] if page["stream"] == stream]

    def list_violations(self) -> Iterator[Violation]:
        checks = [self.check_processes, self.check_plaintext]
        if self.order:
            checks += [self.check_order, self.check_copies, self.check_receipts, self.check_paid_entries, self.check_keys]
            checks += [self.check_submit_commands, self.check_pages, self.check_inbox_entries]
        return (violation for check in checks for violation in check())

    def check_processes(self) -> Iterator[Violation]:
        for event in self.events["abort"] + self.events["timeout"]:
            yield "no_progress", str(event)
        if not self.events["end"]:
            yield "no_progress", "the run has not reached its end"
        for event in self.events["unplanned_exit"]:
            if event["name"] not in [f"validator-{index}" for index in self.liars]:
                yield "unplanned_exit", str(event)
        for event in self.events["forkers"]:
            if set(event["indexes"]) - set(self.liars):
                yield "honest_validator_muted", str(event)
        if [event["exit_code"] for event in self.events["signature_check"]] != [0]:
            yield "forged_receipt", str(self.events["signature_check"])

    def check_plaintext(self) -> Iterator[Violation]:
        for scan in self.events["plaintext_scan"]:
            if scan["sealed_files"]:
                yield "plaintext_leak", f"files={scan['sealed_files']}"
        if self.events["end"] and not any(scan["public_files"] for scan in self.events["plaintext_scan"]):
            yield "plaintext_leak", "no search has found a public payload, so it would not find a sealed one"
        for entry in self.order:
            if entry["has_sealed_marker"]:
                yield "plaintext_leak", f"entry={entry}"

    def check_order(self) -> Iterator[Violation]:
        next_ordinals: collections.Counter[str] = collections.Counter()
        identities = set()
        for position, entry in enumerate(self.order):
            previous = self.order[max(0, position - 1)]
            if (
                entry["position"] != position
                or entry["height"] < previous["height"]
                or entry["timestamp"] < previous["timestamp"]
            ):
                yield "position_gap", f"entry={entry} follows previous={previous}"
            if entry["kind"] != "encryption_key" and entry["ordinal"] != next_ordinals[entry["gateway"]]:
                yield "ordinal_gap", f"entry={entry}; expected ordinal={next_ordinals[entry['gateway']]}"
            next_ordinals[entry["gateway"]] = entry["ordinal"] + 1
            if entry["kind"] in SEQUENCED_KINDS:
                if (entry["gateway"], entry["sequence"]) in identities:
                    yield "double_payment", f"entry={entry} repeats a sequence number"
                identities.add((entry["gateway"], entry["sequence"]))

    def check_copies(self) -> Iterator[Violation]:
        """Everything that a validator, the observer or a reader has ever held is part of the final order."""
        for event in self.events["stored_order"] + self.list_pages("entries"):
            source = event.get("source") or f"reader-{event['member']}"
            for position, fingerprint in event["entries"]:
                if position >= len(self.order):
                    yield "lost_position", f"source={source} has position={position}; the order has {len(self.order)} entries"
                elif fingerprint != self.order[position]["fingerprint"]:
                    yield "conflicting_order", f"source={source} differs at position={position}"
        for end in self.events["end"]:
            copies = {event["source"]: event for event in self.events["stored_order"] if event["time"] >= end["time"]}
            for source in end["complete_sources"]:
                if (entry_count := len(copies[source]["entries"])) != len(self.order):
                    yield "incomplete_history", f"source={source} has entry_count={entry_count}; expected {len(self.order)}"

    def check_receipts(self) -> Iterator[Violation]:
        block_positions: dict[int, list[int]] = collections.defaultdict(list)
        for entry in self.order:
            block_positions[entry["height"]].append(entry["position"])
        checkpoints: dict[int, str] = {}
        for receipt in list_receipts(self.all_events):
            if receipt["position"] >= len(self.order):
                yield "lost_position", f"position={receipt['position']} of a receipt is beyond the order"
                continue
            entry = self.order[receipt["position"]]
            if fields := [name for name in RECEIPT_FIELDS if receipt.get(name) != entry.get(name)]:
                yield "lost_position", f"a receipt differs in fields={fields} from entry={entry}"
                continue
            # A header of protocol version 4 begins with a format byte.
            header = bytes.fromhex(receipt["checkpoint"][:106]).removeprefix(b"\x84")
            positions = block_positions[entry["height"]]
            is_same_block = struct.unpack_from(">Q32xQI", header) == (entry["height"], positions[0], len(positions))
            if checkpoints.setdefault(entry["height"], receipt["checkpoint"]) != receipt["checkpoint"] or not is_same_block:
                yield "conflicting_order", f"the receipt of position={receipt['position']} certifies another block"

    def check_paid_entries(self) -> Iterator[Violation]:
        """Every instruction of the applications' gateways is a payment as it was sent, and no key has two outcomes."""
        gateways = {receipt["gateway"] for receipt in list_receipts(self.all_events)}
        payments_by_digest = {payment["payload_digest"]: payment for payment in self.payments.values()}
        key_digests = set()
        for entry in self.order:
            request_digest = str(get_attribute(entry, "request_digest"))
            if entry["gateway"] in gateways and len(request_digest) == 64:
                if (key_digest := (entry["gateway"], request_digest[8:40])) in key_digests:
                    yield "double_payment", f"entry={entry} repeats a key digest"
                key_digests.add(key_digest)
            if entry["kind"] != "instruction" or (entry["gateway"] not in gateways and entry["position"] not in self.plaintexts):
                continue
            payment = payments_by_digest.get(self.plaintexts.get(entry["position"], {}).get("payload_digest"))
            is_sealed = get_attribute(entry, "directory_version") is not None
            actual = (entry["member"], list_recipients(entry), is_sealed)
            if not payment or actual != (payment["sender"], payment["recipients"], payment["is_sealed"]):
                yield "forged_instruction", f"entry={entry} is not payment={payment}"
            elif entry["timestamp"] > (payment["deadline_millis"] or entry["timestamp"]):
                yield "final_after_deadline", f"entry={entry} of payment={payment}"
        for key, positions in self.paid_positions.items():
            if len(positions) > 1:
                yield "double_payment", f"key={key} has positions={positions}"

    def check_keys(self) -> Iterator[Violation]:
        keys_by_position: dict[int, str] = {}
        for key, requests in self.requests.items():
            answers = [request for request in requests if request["code"] == 200]
            positions = {answer["body"]["receipt"]["position"] for answer in answers}
            if len(positions) > 1 or len({answer["body"]["status"] for answer in answers}) > 1:
                yield "contradicted_answer", f"key={key} has positions={positions} and {[a['body']['status'] for a in answers]}"
            for position in positions:
                if keys_by_position.setdefault(position, key) != key and answers[0]["body"]["status"] != "revoked":
                    yield "wrong_answer", f"key={key} and key={keys_by_position[position]} share position={position}"
            for request in requests:
                if problem := self.find_wrong_answer(request, requests, answers):
                    yield "wrong_answer", f"{problem}: request={format_request(request)}"
            puts = [request for request in requests if request["method"] == "PUT"]
            if all(put["code"] in REFUSAL_CODES for put in puts) and (answers or key in self.paid_positions):
                yield "refused_but_final", f"key={key} has only codes={[put['code'] for put in puts]}"
            saves = [request for request in requests if request["code"] == 202 and not self.is_journal_lost_since(request)]
            if saves and not answers:
                yield "silent_drop", f"key={key} has no outcome after request={format_request(saves[0])}"

    def is_journal_lost_since(self, request: Event, end_time: float = float("inf")) -> bool:
        sender = self.payments[request["key"], 0]["sender"]
        losses = self.events["journal_loss"]
        return any(loss["sender"] == sender and request["start_time"] < loss["time"] < end_time for loss in losses)

    def find_wrong_answer(self, request: Event, requests: list[Event], answers: list[Event]) -> str | None:
        key, code, body = request["key"], request["code"], request["body"]
        payment = self.payments[key, request["variant"]]
        paid_digests = [self.plaintexts[position]["payload_digest"] for position in self.paid_positions.get(key, [])]
        started = [other for other in requests if other["start_time"] <= request["time"]]
        if code in (0, 429, 503):
            return None
        is_accepted = code == 202 or (code == 200 and body["status"] != "revoked")
        if (code in (200, 202) and body["idempotency_key"] != key) or (is_accepted and not payment["is_valid"]):
            return "the response is for another key, or accepts an invalid payment"
        if code == 200:
            return self.find_wrong_outcome(request, payment, paid_digests, started)
        if code in (202, 404):
            if any(answer["time"] < request["start_time"] for answer in answers):
                return "the key was already decided"
            saves = [other for other in requests if other["code"] == 202 and other["time"] < request["start_time"]]
            if code == 404 and any(not self.is_journal_lost_since(save, request["time"]) for save in saves):
                return "the journal has saved the key"
            return None
        if code == 409:
            has_rival = any(other["method"] == "PUT" and other["variant"] != request["variant"] for other in started)
            return None if has_rival and payment["payload_digest"] not in paid_digests else "no other payload has decided the key"
        return None if code in (400, 413) and not payment["is_valid"] else "the code has no cause"

    def find_wrong_outcome(self, request: Event, payment: Event, paid_digests: list[str], started: list[Event]) -> str | None:
        status, receipt = request["body"]["status"], request["body"]["receipt"]
        if receipt["kind"] != STATUS_KINDS.get(status) or receipt["member"] != payment["sender"]:
            return "the receipt does not prove the status"
        if status == "final":
            if receipt["position"] not in self.paid_positions.get(payment["key"], []):
                return "the receipt is not that of the key's payment"
            return (
                "another payload was paid"
                if request["method"] == "PUT" and payment["payload_digest"] not in paid_digests
                else None
            )
        if paid_digests:
            return "the key was paid"
        if status == "cancelled" and not any(other["method"] == "DELETE" for other in started):
            return "nobody has cancelled the key"
        if status == "expired" and receipt["timestamp"] <= (payment["deadline_millis"] or receipt["timestamp"]):
            return "no deadline had passed"
        if status == "undeliverable" and not self.has_rotated_key(payment, request["time"]):
            return "no party has rotated its key"
        return None

    def has_rotated_key(self, payment: Event, end_time: float) -> bool:
        parties = [payment["sender"], *payment["recipients"]] if payment["is_sealed"] else []
        return any(rotation["member"] in parties and rotation["time"] < end_time for rotation in self.events["rotation"])

    def check_submit_commands(self) -> Iterator[Violation]:
        for command in self.events["submit"]:
            positions = [receipt["position"] for receipt in command["receipts"]]
            if positions != sorted(set(positions)):
                yield "position_gap", f"submit has printed positions={positions}"
            keys, error = command["keys"], command["error"]
            listed_keys: set[str] = set()
            refused_keys: set[str] = set()
            final_keys: set[str] = set()
            for first, last, state in re.findall(r"lines (\d+) to (\d+), from sequence=\d+, ([^;]*)", error):
                listed_keys.update(keys[int(first) - 1 : int(last)])
                refused_keys.update(keys[int(first) - 1 : int(last)] if state.startswith("will never") else [])
                final_keys.update(keys[int(first) - 1 : int(last)] if state.startswith("are final, but") else [])
            if unpaid_keys := final_keys - self.paid_positions.keys():
                yield "wrong_answer", f"submit has not paid keys={unpaid_keys} despite error={error}"
            if match := re.search(r"nothing (?:after line (\d+) )?was submitted", error):
                refused_keys.update(keys[int(match[1] or 0) :])
            if paid_keys := refused_keys & self.paid_positions.keys():
                yield "refused_but_final", f"submit has paid keys={paid_keys} despite error={error}"
            printed_keys = self.list_printed_keys(command)
            if printed_keys != [key for key in keys if key in printed_keys]:
                yield "wrong_answer", f"submit has printed the receipts of keys={printed_keys} for keys={keys}"
                continue
            for key, receipt in zip(printed_keys, command["receipts"], strict=True):
                if self.paid_positions.get(key, []) != ([receipt["position"]] if receipt["kind"] == "instruction" else []):
                    yield "wrong_answer", f"submit has printed receipt={receipt} for key={key}"
            dropped_keys = set(keys) - {*printed_keys, *listed_keys, *refused_keys}
            if command["is_killed"]:
                # Only a line that is not paid can lack its receipt before a printed one.
                dropped_keys &= self.paid_positions.keys() & keys[: keys.index(printed_keys[-1]) if printed_keys else 0]
            elif not command["exit_code"] and [receipt["kind"] for receipt in command["receipts"]] != len(keys) * ["instruction"]:
                yield "silent_drop", f"submit has exit_code=0, but not every one of keys={keys} has an instruction's receipt"
            if dropped_keys:
                yield "silent_drop", f"submit has neither a receipt nor an error for keys={dropped_keys}"

    def list_printed_keys(self, command: Event) -> list[Any]:
        """The key of each receipt, or None. A receipt without a plaintext has the line that its sequence number implies."""
        keys, receipts = command["keys"], command["receipts"]
        found_keys = [self.plaintexts.get(receipt["position"], {}).get("key") for receipt in receipts]
        pairs = list(zip(receipts, found_keys, strict=True))
        listed_lines = re.findall(r"lines (\d+) to \d+, from sequence=(\d+)", command["error"])
        first_sequences = [receipt["sequence"] - keys.index(key) for receipt, key in pairs if key in keys]
        first_sequences += [int(sequence) - int(line) + 1 for line, sequence in listed_lines]
        first_sequences += [receipt["sequence"] for receipt in receipts]
        keys_by_sequence = dict(enumerate(keys, first_sequences[0])) if receipts else {}
        return [key if receipt["kind"] == "instruction" else keys_by_sequence.get(receipt["sequence"]) for receipt, key in pairs]

    def check_pages(self) -> Iterator[Violation]:
        read_cursors: dict[tuple[int, str], set[int]] = collections.defaultdict(set)
        for page in self.events["page"]:
            stream = self.inboxes[page["member"]] if page["stream"] == "inbox" else self.order
            description = {name: value for name, value in page.items() if name != "entries"}
            if page["stream"] == "inbox":
                cursors = [entry["ordinal"] for entry in page["entries"] if entry["status"] != "key_unavailable"]
            else:
                cursors = [position for position, _ in page["entries"]]
            if cursors != list(range(page["cursor"], page["next_cursor"])) or len(cursors) > page["limit"]:
                yield "incomplete_stream", f"page={description} has cursors={cursors[:20]}"
            # Timestamps never decrease, so the next entry decides.
            if page["next_cursor"] < len(stream) and stream[page["next_cursor"]]["timestamp"] < page["watermark"]:
                yield "false_watermark", f"page={description} precedes entry={stream[page['next_cursor']]}"
            read_cursors[page["member"], page["stream"]].update(cursors)
        for (member, stream_name), cursor_set in read_cursors.items():
            entry_count = len(self.inboxes[member] if stream_name == "inbox" else self.order)
            if cursor_set != set(range(entry_count)):
                yield "incomplete_stream", f"member={member} has read {len(cursor_set)} of {entry_count} in stream={stream_name}"
        for event in self.events["page_error"]:
            if event["code"] not in (0, 429, 503):
                yield "wrong_answer", f"page_error={event}"

    def check_inbox_entries(self) -> Iterator[Violation]:
        for page in self.list_pages("inbox"):
            inbox = self.inboxes[page["member"]]
            for actual in page["entries"]:
                if actual["ordinal"] >= len(inbox):
                    yield "wrong_inbox_entry", f"member={page['member']} has entry={actual} beyond its inbox"
                    continue
                entry = inbox[actual["ordinal"]]
                expected = {name: entry[name] for name in ("position", "gateway", "sequence", "height", "timestamp")}
                expected |= {"sender": entry["member"], "recipients": list_recipients(entry), "status": "valid"}
                expected["is_sealed"] = get_attribute(entry, "directory_version") is not None
                expected["payload_digest"] = self.plaintexts.get(entry["position"], {}).get("payload_digest")
                if actual["status"] == "key_unavailable" and self.has_delayed_key(page):
                    expected |= {"status": "key_unavailable", "payload_digest": None}
                if actual | expected != actual:
                    yield "wrong_inbox_entry", f"member={page['member']} has entry={actual}; expected {expected}"

    def has_delayed_key(self, page: Event) -> bool:
        rotations = [rotation for rotation in self.events["rotation"] if rotation["member"] == page["member"]]
        return any(rotation["copy_delay_seconds"] and rotation["time"] < page["time"] for rotation in rotations)

    def summarize_record(self) -> dict[str, object]:
        answers = {request["key"]: request["body"] for request in self.events["request"] if request["code"] == 200}
        recovery_seconds: dict[str, float] = collections.defaultdict(float)
        for event in self.events["recovery"]:
            for name, seconds in event["seconds"].items():
                recovery_seconds[name.split("-")[0]] = max(recovery_seconds[name.split("-")[0]], seconds)
        return {
            "entry_kinds": collections.Counter(entry["kind"] for entry in self.order),
            "request_codes": collections.Counter(request["code"] for request in self.events["request"]),
            "statuses": collections.Counter(body["status"] for body in answers.values()),
            "recovered_key_count": sum(body.get("is_recovered", False) for body in answers.values()),
            "inbox_lengths": {member: len(inbox) for member, inbox in self.inboxes.items()},
            "page_count": len(self.events["page"]),
            "faults": collections.Counter(fault["description"].split()[0] for fault in self.events["fault"]),
            "epochs": [event["epoch"] for event in self.events["epoch"]],
            "epoch_file_loss_count": len(self.events["epoch_file_loss"]),
            "promotion_count": len(self.events["promotion"]),
            "rotation_count": len(self.events["rotation"]),
            "forkers": sorted({index for event in self.events["forkers"] for index in event["indexes"]}),
            "max_recovery_seconds": recovery_seconds,
        }


def format_request(request: Event) -> str:
    receipt = request["body"].get("receipt") or {}
    return str(request | {"body": request["body"] | {"receipt": {name: receipt.get(name) for name in ("position", "kind")}}})


def print_verdict(events: list[Event]) -> bool:
    """Returns whether the record keeps every promise."""
    checker = RecordChecker(events)
    print(json.dumps(checker.summarize_record()))
    counts: collections.Counter[str] = collections.Counter()
    for rule, evidence in checker.list_violations():
        counts[rule] += 1
        if counts[rule] <= MAX_PRINTED_VIOLATIONS:
            print(f"{rule}: {evidence}")
    if counts:
        print(f"FAILED: violations={dict(counts)}")
    return not counts


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record_file", type=Path)
    sys.exit(0 if print_verdict(read_events(parser.parse_args().record_file)) else 1)
