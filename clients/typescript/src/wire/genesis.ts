/** The genesis file and the cluster ID. */
import { readFileSync } from "node:fs";
import { encodeIdentity, type Role } from "./credentials.js";
import { computeHash, encodeBytes, encodeInteger, encodeList, encodeLong } from "./encoding.js";

export const LEADING_PARAMETERS = [
  "max_payload_bytes",
  "max_envelope_bytes",
  "max_unit_bytes",
  "max_unit_envelopes",
  "max_unit_instructions",
] as const;
export const TRAILING_PARAMETERS = [
  "priority_tier_size",
  "gc_depth",
  "sequence_window",
  "snapshot_interval",
  "max_gateways_per_member",
  "max_readers_per_member",
] as const;
const MEMBER_STRINGS = ["name", "peer_address", "client_address"] as const;
const MEMBER_KEYS = [
  "validator_public_key",
  "member_public_key",
  "beacon_share_public_key",
  "checkpoint_share_public_key",
] as const;

type IntegerParameter = (typeof LEADING_PARAMETERS)[number] | (typeof TRAILING_PARAMETERS)[number];
export type IntegerParameters = Record<IntegerParameter, number>;
type Member = Record<(typeof MEMBER_STRINGS)[number] | (typeof MEMBER_KEYS)[number], string>;

export interface GenesisDocument {
  format_version: number;
  /** The protocol version of epoch 0. Format 1 means version 1. */
  protocol_version?: number;
  timestamp_millis: number;
  has_dealer_keys: boolean;
  parameters: IntegerParameters & { fixed_votes: string };
  members: Member[];
  beacon_public_key: string;
  checkpoint_public_key: string;
  initial_clients: { role: Role; member_index: number; public_key: string }[];
}

export class Genesis {
  readonly clusterId: Buffer;
  readonly protocolVersion: number;

  constructor(readonly document: GenesisDocument) {
    this.protocolVersion = document.protocol_version ?? 1;
    const formatVersion = this.protocolVersion === 1 ? 1 : 2;
    if (document.format_version !== formatVersion) {
      throw new Error(`format_version=${document.format_version}; expected ${formatVersion}`);
    }
    this.clusterId = computeClusterId(document, this.protocolVersion);
  }

  static readFile(path: string): Genesis {
    // Unlike Buffer.toString, TextDecoder removes a byte-order mark.
    return new Genesis(JSON.parse(new TextDecoder().decode(readFileSync(path))));
  }

  getMember(validatorIndex: number): Member {
    const member = this.document.members[validatorIndex];
    if (member === undefined) {
      throw new RangeError(`validatorIndex=${validatorIndex}; expected below ${this.document.members.length}`);
    }
    return member;
  }
}

function computeClusterId(document: GenesisDocument, protocolVersion: number): Buffer {
  const encodeString = (text: string) => encodeBytes(Buffer.from(text));
  const encodeKey = (hex: string) => encodeBytes(Buffer.from(hex, "hex"));
  const encodeParameter = (name: IntegerParameter) => encodeInteger(document.parameters[name], 4);
  const encodeMember = (member: Member) =>
    Buffer.concat([
      ...MEMBER_STRINGS.map((name) => encodeString(member[name])),
      ...MEMBER_KEYS.map((name) => encodeKey(member[name])),
    ]);
  return computeHash(
    "genesis",
    encodeInteger(document.format_version, 2),
    ...(protocolVersion === 1 ? [] : [encodeInteger(protocolVersion, 2)]),
    encodeLong(BigInt(document.timestamp_millis)),
    encodeInteger(Number(document.has_dealer_keys), 1),
    ...LEADING_PARAMETERS.map(encodeParameter),
    encodeString(document.parameters.fixed_votes),
    ...TRAILING_PARAMETERS.map(encodeParameter),
    encodeList(document.members.map(encodeMember)),
    encodeKey(document.beacon_public_key),
    encodeKey(document.checkpoint_public_key),
    encodeList(
      document.initial_clients.map((client) =>
        encodeIdentity(client.role, client.member_index, Buffer.from(client.public_key, "hex")),
      ),
    ),
  );
}
