"""Checks one record by itself, and reduces it to what the comparison with the other records needs."""

import hashlib
import json
import random
import re
from base64 import b64decode
from collections import Counter, defaultdict
from collections.abc import Sequence

import wire_format as wire

LATENCY_BUCKET_MILLIS = 50
MAX_P99_MILLIS = 3000
# A whole checkpoint has 281 bytes, so a reduced record keeps a few and identifies the others by a fingerprint.
KEPT_CHECKPOINT_COUNT = 24
MAX_EXAMPLE_COUNT = 3
# The load has no sessions or recipients. From protocol version 4, a number that the library assigns has a request digest.
PLAIN_ATTRIBUTES = re.compile(rb"\x00?|\x12\x01\x10.{16}", re.DOTALL)


class Violations:
    """Counts violations by rule and keeps the first few messages of each."""

    def __init__(self):
        self.rules = {}

    def add_violation(self, rule, message, count=1):
        details = self.rules.setdefault(rule, {"count": 0, "examples": []})
        details["count"] += count
        if len(details["examples"]) < MAX_EXAMPLE_COUNT:
            details["examples"].append(message)


def compute_fingerprint(content):
    return hashlib.sha256(content).hexdigest()[:16]


def parse_leaf(fields: Sequence[str], payload_digest: bytes, attributes_text: str = "") -> wire.Leaf:
    position, kind, member_index, client_id, ordinal, sequence = fields
    identity = int(member_index), b64decode(client_id), int(ordinal), int(sequence)
    return wire.Leaf(int(position), wire.KIND_CODES[kind], *identity, payload_digest, b64decode(attributes_text))


def parse_entry(fields: Sequence[str]) -> tuple[wire.Leaf, int]:
    """Returns the leaf of an entry line, and the size of its payload and attribute items."""
    payload = b64decode(fields[6])
    leaf = parse_leaf(fields[:6], wire.compute_hash(b"payload", payload), *fields[7:])
    return leaf, len(payload) + len(leaf.attributes[1:])


def measure_latency(scheduled_micros: int, downtimes: list[tuple[int, int]], arrival_micros: int) -> tuple[int, int]:
    """Returns the send or resend after which the instruction became late or final, and its gateway's total running time."""
    send_micros = scheduled_micros
    stopped_micros = 0
    for crash_micros, restart_micros in downtimes:
        if crash_micros - scheduled_micros - stopped_micros <= 1000 * MAX_P99_MILLIS:
            send_micros = restart_micros
        stopped_micros += restart_micros - crash_micros
    return send_micros, arrival_micros - scheduled_micros - stopped_micros


class ClientStream:
    """The leaves of one gateway, in the order in which a record lists them."""

    def __init__(self, gateway_index, violations):
        self.gateway_index = gateway_index
        self.violations = violations
        self.leaf_digests = []
        self.sequences = set()
        self.last_position = -1

    def append_leaf(self, position, ordinal, sequence, leaf_digest):
        count = len(self.leaf_digests)
        if position <= self.last_position or ordinal != count:
            self.violations.add_violation(
                "receipt_order",
                f"gateway={self.gateway_index} has ordinal={ordinal} at position={position}; "
                f"expected ordinal={count} after position={self.last_position}",
            )
        if sequence in self.sequences:
            self.violations.add_violation(
                "at_most_once", f"gateway={self.gateway_index} has sequence={sequence} again at position={position}"
            )
        self.leaf_digests.append(leaf_digest)
        self.sequences.add(sequence)
        self.last_position = position

    def create_summary(self):
        return {
            "count": len(self.leaf_digests),
            "fingerprint": compute_fingerprint(b"".join(self.leaf_digests)),
            "last_position": self.last_position,
        }


class Reducer:
    """What all kinds of record share. A line of type T is passed to read_T."""

    def __init__(self, genesis, stride):
        self.genesis = genesis
        self.stride = stride
        self.violations = Violations()
        self.checkpoints = []
        self.streams = {}
        self.is_complete = False
        self.gateways = {
            index: (wire.compute_client_id(client), client["member_index"])
            for index, client in enumerate(genesis["initial_clients"])
            if client["role"] == "gateway" and index % stride == stride - 1
        }

    def get_stream(self, gateway_index):
        if gateway_index not in self.streams:
            self.streams[gateway_index] = ClientStream(gateway_index, self.violations)
        return self.streams[gateway_index]

    def read_end(self):
        self.is_complete = True

    def create_summary(self):
        if not self.is_complete:
            self.violations.add_violation("complete_record", "the record has no end line")
        blocks = []
        for checkpoint in self.checkpoints:
            header = wire.decode_header(checkpoint)
            blocks.append([header.height, header.first_position, header.entry_count, compute_fingerprint(checkpoint)])
        kept_checkpoints = random.Random(len(blocks)).sample(self.checkpoints, min(len(blocks), KEPT_CHECKPOINT_COUNT))
        return {
            "cluster_id": wire.compute_cluster_id(self.genesis).hex(),
            "checkpoint_public_key": self.genesis["checkpoint_public_key"],
            "stride": self.stride,
            "blocks": sorted(blocks),
            "checkpoints": [checkpoint.hex() for checkpoint in kept_checkpoints],
            "gateways": {str(index): stream.create_summary() for index, stream in self.streams.items()},
            "violations": self.violations.rules,
        }


class GatewayReducer(Reducer):
    def __init__(self, genesis, stride):
        super().__init__(genesis, stride)
        self.headers = []
        self.open_submissions: defaultdict[int, dict] = defaultdict(dict)
        self.refusal_counts: Counter[str] = Counter()
        self.refusal_counts_by_second: Counter[int] = Counter()
        self.refused_members = set()
        self.submission_count = 0
        # By the second of the scheduled send: receipt count by latency bucket.
        self.latencies = defaultdict(Counter)
        # By height: the arrival of the first receipt.
        self.receipt_millis = {}
        self.origin_unix_millis = 0
        # The most by which a receipt's timestamp follows its arrival.
        self.postdated_millis = 0
        # By the second of the scheduled send: the most by which a receipt's timestamp precedes that send.
        self.backdated_millis: Counter[int] = Counter()
        # By member and the second of the scheduled send: the counts of all receipts and of the late ones.
        self.member_counts: defaultdict[int, Counter[int]] = defaultdict(Counter)
        self.member_late_counts: defaultdict[int, Counter[int]] = defaultdict(Counter)
        # By the index of a stopped gateway.
        self.crash_micros: dict[int, int] = {}
        # By gateway index and sequence: the times of each crash and restart while the submission was open.
        self.downtimes: defaultdict[tuple[int, int], list[tuple[int, int]]] = defaultdict(list)

    def read_origin(self, unix_millis):
        self.origin_unix_millis = int(unix_millis)

    def read_start(self, time_micros, gateway_text):
        gateway_index = int(gateway_text)
        self.get_stream(gateway_index)
        if gateway_index in self.crash_micros:
            downtime = self.crash_micros.pop(gateway_index), int(time_micros)
            for sequence in self.open_submissions[gateway_index]:
                self.downtimes[gateway_index, sequence].append(downtime)

    def read_crash(self, time_micros: str, gateway_text: str) -> None:
        self.crash_micros[int(gateway_text)] = int(time_micros)

    def read_checkpoint(self, text):
        self.checkpoints.append(b64decode(text))
        self.headers.append(wire.decode_header(self.checkpoints[-1]))

    def read_refuse(self, time_micros, gateway_text, error_code):
        self.refusal_counts[error_code] += 1
        if error_code != "GATEWAY_STOPPED":
            self.refusal_counts_by_second[int(time_micros) // 1_000_000] += 1
            self.refused_members.add(self.gateways[int(gateway_text)][1])

    def read_submit(self, time_micros, gateway_text, sequence_text, payload):
        gateway_index, sequence = int(gateway_text), int(sequence_text)
        submissions = self.open_submissions[gateway_index]
        if sequence in submissions or sequence in self.get_stream(gateway_index).sequences:
            self.violations.add_violation("at_most_once", f"gateway={gateway_index} reused sequence={sequence}")
        submissions[sequence] = int(time_micros), wire.compute_hash(b"payload", b64decode(payload))
        self.submission_count += 1

    def read_receipt(self, time_micros, gateway_text, checkpoint_index, *fields):
        gateway_index = int(gateway_text)
        leaf = parse_leaf(fields[:6], b64decode(fields[6]), *fields[8:])
        leaf_digest = wire.compute_leaf_digest(leaf)
        subject = f"gateway={gateway_index} sequence={leaf.sequence} position={leaf.position}"
        header = self.headers[int(checkpoint_index)]
        self.receipt_millis.setdefault(header.height, int(time_micros) // 1000)
        if not wire.is_path_valid(leaf_digest, leaf.position, b64decode(fields[7]), header):
            self.violations.add_violation("merkle_proof", f"{subject} is not in its checkpoint's block")
        self.get_stream(gateway_index).append_leaf(leaf.position, leaf.ordinal, leaf.sequence, leaf_digest)
        scheduled_micros, payload_digest = self.open_submissions[gateway_index].pop(leaf.sequence, (None, None))
        # The load neither cancels nor revokes, so any other kind of entry is forged.
        expected = self.gateways[gateway_index], wire.KIND_CODES["INSTRUCTION"], payload_digest
        if ((leaf.client_id, leaf.member_index), leaf.kind, leaf.payload_digest) != expected:
            self.violations.add_violation("authentic_entry", f"{subject} matches no open submission")
        elif not PLAIN_ATTRIBUTES.fullmatch(leaf.attributes):
            self.violations.add_violation("authentic_entry", f"{subject} has unrequested attributes={leaf.attributes.hex()}")
        else:
            downtimes = self.downtimes.pop((gateway_index, leaf.sequence), [])
            self.record_latency(leaf.member_index, *measure_latency(scheduled_micros, downtimes, int(time_micros)))
            self.record_times(scheduled_micros, int(time_micros), header)

    def record_latency(self, member_index: int, send_micros: int, latency_micros: int) -> None:
        seconds = send_micros // 1_000_000
        bucket_millis = -(-latency_micros // (1000 * LATENCY_BUCKET_MILLIS)) * LATENCY_BUCKET_MILLIS
        self.latencies[seconds][bucket_millis] += 1
        self.member_counts[member_index][seconds] += 1
        if bucket_millis > MAX_P99_MILLIS:
            self.member_late_counts[member_index][seconds] += 1

    def record_times(self, scheduled_micros, arrival_micros, header):
        seconds = scheduled_micros // 1_000_000
        block_millis = header.timestamp_millis - self.origin_unix_millis
        self.postdated_millis = max(self.postdated_millis, block_millis - arrival_micros // 1000)
        self.backdated_millis[seconds] = max(self.backdated_millis[seconds], scheduled_micros // 1000 - block_millis)

    def create_summary(self):
        for gateway_index, submissions in self.open_submissions.items():
            if submissions:
                message = f"gateway={gateway_index} has neither receipt nor error for sequence={min(submissions)}"
                self.violations.add_violation("explicit_outcome", message, len(submissions))
        summary = super().create_summary()
        for gateway_text, gateway in summary["gateways"].items():
            gateway["open_count"] = len(self.open_submissions[int(gateway_text)])
        return summary | {
            "submission_count": self.submission_count,
            "refusal_counts": self.refusal_counts,
            "refusal_counts_by_second": self.refusal_counts_by_second,
            "refused_members": sorted(self.refused_members),
            "latencies": self.latencies,
            "receipt_millis": self.receipt_millis,
            "origin_unix_millis": self.origin_unix_millis,
            "postdated_millis": self.postdated_millis,
            "backdated_millis": self.backdated_millis,
            "member_counts": self.member_counts,
            "member_late_counts": self.member_late_counts,
        }


class OrderReducer(Reducer):
    def __init__(self, genesis, stride, source_index):
        super().__init__(genesis, stride)
        self.source_index = source_index
        self.gateway_indexes = {client_id: index for index, (client_id, _) in self.gateways.items()}
        # For each checkpoint, its recorded entries as (leaf, leaf digest, payload size).
        self.block_entries = []
        self.whole_entry_count = 0
        self.all_gateway_ids = {
            wire.compute_client_id(client) for client in genesis["initial_clients"] if client["role"] == "gateway"
        }

    def read_block(self, text):
        self.checkpoints.append(b64decode(text))
        self.block_entries.append([])

    def read_entry(self, *fields):
        leaf, content_size = parse_entry(fields)
        self.block_entries[-1].append((leaf, wire.compute_leaf_digest(leaf), content_size))

    def check_whole_block(self, header, entries):
        positions = list(range(header.first_position, header.first_position + header.entry_count))
        if (
            [leaf.position for leaf, _, _ in entries] != positions
            or wire.compute_entry_root([leaf_digest for _, leaf_digest, _ in entries]) != header.entry_root
            or sum(size for _, _, size in entries) != header.payload_size
        ):
            self.violations.add_violation(
                "merkle_proof", f"the entries at height={header.height} differ from the header"
            )
        self.whole_entry_count += len(entries)

    def check_link(self, previous_checkpoint, header):
        """Empty blocks are not served, so the hash chain is visible only between consecutive heights."""
        previous = wire.decode_header(previous_checkpoint) if previous_checkpoint else None
        end_position = previous.first_position + previous.entry_count if previous else 0
        if header.first_position != end_position:
            message = f"height={header.height} has first_position={header.first_position}; expected {end_position}"
            self.violations.add_violation("gapless_order", message)
        if previous and header.timestamp_millis < previous.timestamp_millis:
            self.violations.add_violation("block_chain", f"the timestamp decreases at height={header.height}")
        if previous and previous.height + 1 == header.height:
            if header.previous_digest != wire.compute_header_digest(previous_checkpoint):
                self.violations.add_violation("block_chain", f"height={header.height} has a wrong previous digest")

    def create_summary(self):
        previous_checkpoint = None
        other_client_members = set()
        # A checkpoint starts with its big-endian height, after a prefix that sorts the later format last.
        blocks = zip(self.checkpoints, self.block_entries, strict=True)
        for checkpoint, entries in sorted(blocks, key=lambda block: block[0]):
            header = wire.decode_header(checkpoint)
            self.check_link(previous_checkpoint, header)
            previous_checkpoint = checkpoint
            if header.height % self.stride == self.source_index % self.stride:
                self.check_whole_block(header, entries)
            for leaf, leaf_digest, _ in entries:
                if leaf.client_id in self.gateway_indexes:
                    stream = self.get_stream(self.gateway_indexes[leaf.client_id])
                    stream.append_leaf(leaf.position, leaf.ordinal, leaf.sequence, leaf_digest)
                elif leaf.client_id not in self.all_gateway_ids:
                    other_client_members.add(leaf.member_index)
        return super().create_summary() | {
            "source_index": self.source_index,
            "whole_entry_count": self.whole_entry_count,
            "sampled_gateway_count": len(self.gateways),
            "other_client_members": sorted(other_client_members),
        }


class ReaderReducer(OrderReducer):
    def __init__(self, genesis, stride, reader_index):
        super().__init__(genesis, stride, reader_index)
        self.time_millis = 0
        self.arrival_millis = {}

    def read_time(self, time_micros):
        self.time_millis = int(time_micros) // 1000

    def read_block(self, text):
        """Unlike a validator's record, a reader's must have the blocks in order."""
        header = wire.decode_header(b64decode(text))
        self.check_link(self.checkpoints[-1] if self.checkpoints else None, header)
        self.arrival_millis[header.height] = self.time_millis
        super().read_block(text)

    def create_summary(self):
        return super().create_summary() | {"arrival_millis": self.arrival_millis, "stop_millis": self.time_millis}


def reduce_lines(lines, genesis):
    """Returns the reduced form of a record's lines, as plain JSON values."""
    rows = (line.rstrip("\n").split(" ") for line in lines)
    record_type, *arguments = next(rows)
    reducer_class = {"gateways": GatewayReducer, "order": OrderReducer, "reader": ReaderReducer}[record_type]
    reducer = reducer_class(genesis, *map(int, arguments))
    for line_type, *fields in rows:
        getattr(reducer, "read_" + line_type)(*fields)
    return json.loads(json.dumps(reducer.create_summary() | {"type": record_type}))
