"""The digests of docs/wire-format.md, written from that page alone."""

import hashlib
import struct
from typing import Any, NamedTuple

KIND_NAMES = "INSTRUCTION CANCELLATION ENROLMENT REVOCATION OPEN_SESSION UNDELIVERABLE ENCRYPTION_KEY".split()
KIND_CODES = {name: code for code, name in enumerate(KIND_NAMES)}
ROLE_CODES = {"gateway": 0, "reader": 1}
DIGEST_SIZE = 32
V4_PREFIX = b"\x84"
HEADER_FORMAT = struct.Struct(">Q32sQIQ32s32sQ32sI")
LEAF_FORMAT = struct.Struct(">QBH32sQQ32s")


class Header(NamedTuple):
    height: int
    previous_digest: bytes
    first_position: int
    entry_count: int
    payload_size: int
    entry_root: bytes
    batch_digest: bytes
    timestamp_millis: int
    snapshot_digest: bytes
    snapshot_size: int
    # The inbox root and the directory digest. Empty before protocol version 4.
    inbox_digests: bytes


class Leaf(NamedTuple):
    position: int
    kind: int
    member_index: int
    client_id: bytes
    ordinal: int
    sequence: int
    payload_digest: bytes
    # Encoded, with their total length. Empty before protocol version 4.
    attributes: bytes


def compute_hash(name, content):
    return hashlib.sha256(b"nauset." + name + b"\0" + content).digest()


def compute_leaf_digest(leaf: Leaf) -> bytes:
    prefix = V4_PREFIX if leaf.attributes else b""
    return compute_hash(b"leaf", prefix + LEAF_FORMAT.pack(*leaf[:-1]) + leaf.attributes)


def encode_attributes(fields: dict[str, Any]) -> bytes:
    """fields is the object "attributes" of a receipt or entry line."""
    values = {}
    if "request_digest" in fields:
        values[1] = bytes.fromhex(fields["request_digest"])
    if "recipients" in fields:
        values[3] = b"".join(struct.pack(">H", member_index) for member_index in fields["recipients"])
    if "directory_version" in fields:
        values[4] = struct.pack(">BI", 1, fields["directory_version"])
    if session := fields.get("session"):
        nonce = bytes.fromhex(session["nonce"])
        values[5] = struct.pack(">Q8sQQ", session["number"], nonce, session["first_sequence"], session["used_session"])
    items = b"".join(bytes([type_code, len(value)]) + value for type_code, value in values.items())
    return bytes([len(items)]) + items


def decode_header(checkpoint: bytes) -> Header:
    content = checkpoint.removeprefix(V4_PREFIX)
    inbox_digests = b"" if content == checkpoint else content[HEADER_FORMAT.size :][: 2 * DIGEST_SIZE]
    return Header._make((*HEADER_FORMAT.unpack_from(content), inbox_digests))


def encode_header(header: Header) -> bytes:
    prefix = V4_PREFIX if header.inbox_digests else b""
    return prefix + HEADER_FORMAT.pack(*header[:-1]) + header.inbox_digests


def split_checkpoint(checkpoint: bytes) -> tuple[bytes, bytes]:
    """Returns the encoded header and the signature."""
    header = encode_header(decode_header(checkpoint))
    return header, checkpoint[len(header) :]


def compute_header_digest(checkpoint: bytes) -> bytes:
    return compute_hash(b"block", split_checkpoint(checkpoint)[0])


def compute_entry_root(leaf_digests):
    level = leaf_digests or [bytes(DIGEST_SIZE)]
    while len(level) > 1:
        parents = [compute_hash(b"node", left + right) for left, right in zip(level[0::2], level[1::2], strict=False)]
        level = parents + level[2 * len(parents) :]
    return level[0]


def is_path_valid(leaf_digest, position, path, header):
    index, count = position - header.first_position, header.entry_count
    if not 0 <= index < count:
        return False
    digest, offset = leaf_digest, 0
    while count > 1:
        if index % 2 == 1 or index + 1 < count:
            sibling = path[offset : offset + DIGEST_SIZE]
            digest = compute_hash(b"node", sibling + digest if index % 2 == 1 else digest + sibling)
            offset += DIGEST_SIZE
        index, count = index // 2, (count + 1) // 2
    return offset == len(path) and digest == header.entry_root


def encode_bytes(content):
    return struct.pack(">I", len(content)) + content


def encode_identity(client):
    return struct.pack(">BH", ROLE_CODES[client["role"]], client["member_index"]) + bytes.fromhex(client["public_key"])


def compute_client_id(client):
    return compute_hash(b"client-id", encode_identity(client))


def compute_cluster_id(genesis):
    parts = [struct.pack(">H", genesis["format_version"])]
    if genesis["format_version"] > 1:
        parts.append(struct.pack(">H", genesis["protocol_version"]))
    parts.append(struct.pack(">Q?", genesis["timestamp_millis"], genesis["has_dealer_keys"]))
    for name in (
        "max_payload_bytes max_envelope_bytes max_unit_bytes max_unit_envelopes max_unit_instructions fixed_votes "
        "priority_tier_size gc_depth sequence_window snapshot_interval max_gateways_per_member max_readers_per_member"
    ).split():
        value = genesis["parameters"][name]
        parts.append(encode_bytes(value.encode()) if name == "fixed_votes" else struct.pack(">I", value))
    parts.append(struct.pack(">I", len(genesis["members"])))
    for member in genesis["members"]:
        parts += [encode_bytes(member[name].encode()) for name in ("name", "peer_address", "client_address")]
        for name in ("validator", "member", "beacon_share", "checkpoint_share"):
            parts.append(encode_bytes(bytes.fromhex(member[name + "_public_key"])))
    parts += [encode_bytes(bytes.fromhex(genesis[name + "_public_key"])) for name in ("beacon", "checkpoint")]
    parts.append(struct.pack(">I", len(genesis["initial_clients"])))
    parts += map(encode_identity, genesis["initial_clients"])
    return compute_hash(b"genesis", b"".join(parts))
