"""Plants defects in a record that has passed, one at a time. The checker must report each under the expected rule."""

from collections.abc import Callable, Iterator
from typing import Any

from event_record import Event
from verify_record import RecordChecker

# A name, the rule that must report it, an event, and the events that replace it.
Defect = tuple[str, str, Event, list[Event]]


def update_path(value: Any, path: list[str | int], fields: Event) -> Any:
    """Returns a copy in which the object at path has these fields."""
    if not path:
        return value | fields
    copy = value.copy()
    copy[path[0]] = update_path(value[path[0]], path[1:], fields)
    return copy


def list_defects(events: list[Event]) -> Iterator[Defect]:
    checker = RecordChecker(events)

    def find_event(event_type: str, condition: Callable[[Event], object] = bool) -> Event:
        return next(filter(condition, checker.events[event_type]))

    def find_answer(condition: Callable[[Event], object]) -> Event:
        def is_only_request(request: Event) -> bool:
            return len(checker.requests[request["key"]]) == 1 and request["body"].get("status") == "final"

        return find_event("request", lambda request: is_only_request(request) and condition(checker.payments[request["key"], 0]))

    order = find_event("order")
    entries = order["entries"]
    answer = find_answer(lambda payment: not payment["recipients"])
    other_answer = find_answer(lambda payment: payment["is_sealed"])
    payment = checker.payments[answer["key"], 0]
    position = answer["body"]["receipt"]["position"]
    later = {"start_time": answer["time"] + 1, "time": answer["time"] + 2}
    stored = find_event("stored_order", lambda event: event["source"] == "observer" and event["time"] > order["time"])
    page = find_event("page", lambda event: event["stream"] == "inbox" and len(event["entries"]) > 2)
    submit = find_event("submit", lambda event: len(event["receipts"]) > 1 and event["exit_code"] == 0)

    def append_entry(source_position: int, **fields: object) -> list[Event]:
        """A copy that only its payload reveals as one."""
        source = entries[source_position]
        ordinal = max(entry["ordinal"] for entry in entries if entry["gateway"] == source["gateway"]) + 1
        copy = source | {"position": len(entries), "sequence": 2**40, "ordinal": ordinal, "attributes": {}}
        return [order | {"entries": [*entries, copy | {"height": 2**40, "timestamp": 2**50} | fields]}]

    yield "a validator's other order", "conflicting_order", stored, [stored | {"entries": [[0, "0"], *stored["entries"][1:]]}]
    yield "an archive with a gap", "incomplete_history", stored, [stored | {"entries": stored["entries"][:-1]}]
    yield "an order without its end", "lost_position", order, [order | {"entries": entries[:position]}]
    yield "a rewritten entry", "lost_position", order, [update_path(order, ["entries", position], {"payload_digest": "0"})]
    yield "a skipped position", "position_gap", order, [order | {"entries": entries[:position] + entries[position + 1 :]}]
    yield "a skipped ordinal", "ordinal_gap", order, append_entry(position, ordinal=2**40)
    yield "a second entry of a key", "double_payment", order, append_entry(position)
    sealed = entries[other_answer["body"]["receipt"]["position"]]
    yield (
        "a second sealed entry of a key",
        "double_payment",
        order,
        append_entry(sealed["position"], attributes=sealed["attributes"]),
    )
    yield "an entry that nobody sent", "forged_instruction", order, append_entry(position, key=None, payload_digest="0")
    yield (
        "plaintext in the order",
        "plaintext_leak",
        order,
        [update_path(order, ["entries", position], {"has_sealed_marker": True})],
    )
    yield "a payment after its deadline", "final_after_deadline", payment, [payment | {"deadline_millis": 1}]
    changed_answer = update_path(answer, ["body"], {"status": "cancelled"})
    yield "a changed status", "contradicted_answer", answer, [answer, changed_answer | later]
    cancellation = update_path(changed_answer, ["body", "receipt"], {"kind": "cancellation"})
    yield "a cancellation of a paid key", "wrong_answer", answer, [cancellation | {"method": "DELETE"}]
    yield (
        "another key's receipt",
        "wrong_answer",
        answer,
        [update_path(answer, ["body"], {"receipt": other_answer["body"]["receipt"]})],
    )
    for code in (404, 409, 410, 422):
        yield f"code {code} for a paid key", "wrong_answer", answer, [answer, answer | later | {"code": code, "body": {}}]
    yield "a paid refusal", "refused_but_final", answer, [answer | {"code": 429, "body": {}}]
    yield "a saved key without an outcome", "silent_drop", answer, [answer | {"code": 202, "start_time": order["time"]}]
    yield "a line without a receipt", "silent_drop", submit, [submit | {"receipts": submit["receipts"][:-1]}]
    yield "a paid line that was not submitted", "refused_but_final", submit, [submit | {"error": "nothing was submitted"}]
    skipped = {"receipts": submit["receipts"][1:]}
    yield "a skipped receipt before a kill", "silent_drop", submit, [submit | skipped | {"is_killed": True}]
    sequence = submit["receipts"][0]["sequence"]
    error = f"lines 1 to 1, from sequence={sequence}, are final, but"
    yield "a missing receipt with exit code 0", "silent_drop", submit, [submit | skipped | {"error": error}]
    unpaid = submit | {"keys": ["x", *submit["keys"]], "error": error}
    yield "an unpaid line that is called final", "wrong_answer", submit, [unpaid]
    undeliverable = update_path(submit, ["receipts", 0], {"kind": "undeliverable"})
    yield "a paid line's receipt of another kind", "wrong_answer", submit, [undeliverable]
    yield "receipts in another order", "position_gap", submit, [submit | {"receipts": submit["receipts"][::-1]}]
    yield "an omitted inbox entry", "incomplete_stream", page, [page | {"entries": page["entries"][1:]}]
    yield "another inbox entry", "wrong_inbox_entry", page, [update_path(page, ["entries", 0], {"position": 0})]
    yield "an unreadable inbox entry", "wrong_inbox_entry", page, [update_path(page, ["entries", 0], {"status": "invalid"})]
    yield "two plaintexts", "wrong_inbox_entry", page, [page, update_path(page, ["entries", 0], {"payload_digest": "0"})]
    yield "an early watermark", "false_watermark", page, [page | {"watermark": 2**50}]
    yield (
        "plaintext in a file",
        "plaintext_leak",
        order,
        [order, {"type": "plaintext_scan", "sealed_files": ["x"], "public_files": []}],
    )
    yield "a muted honest validator", "honest_validator_muted", order, [order, {"type": "forkers", "indexes": [99]}]
    yield "a crash", "unplanned_exit", order, [order, {"type": "unplanned_exit", "name": "observer"}]


def list_undetected_defects(events: list[Event]) -> list[str]:
    defects = list(list_defects(events))
    undetected_names = []
    for name, expected_rule, original, replacements in defects:
        changed_events = [result for event in events for result in (replacements if event is original else [event])]
        if all(rule != expected_rule for rule, _ in RecordChecker(changed_events).list_violations()):
            undetected_names.append(name)
    print(f"planted_defect_count={len(defects)} undetected_count={len(undetected_names)}")
    return undetected_names
