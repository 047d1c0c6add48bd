/** Entries and their leaves. */
import { type Attributes, decodeAttributes } from "./attributes.js";
import type { BlockHeader } from "./checkpoint.js";
import {
  ByteReader,
  DIGEST_BYTES,
  V4_PREFIX,
  VerificationError,
  computeHash,
  encodeLong,
  encodeShortBytes,
} from "./encoding.js";

/** Kind, member index, client ID, ordinal and sequence: the part that an entry and its leaf share. */
const ENTRY_FIELDS_BYTES = 51;
const NO_ATTRIBUTE_ITEMS = Buffer.alloc(0);

export enum EntryKind {
  INSTRUCTION,
  CANCELLATION,
  ENROLMENT,
  REVOCATION,
  OPEN_SESSION,
  UNDELIVERABLE,
  ENCRYPTION_KEY,
}

export interface Leaf {
  position: bigint;
  kind: EntryKind;
  memberIndex: number;
  clientId: Buffer;
  ordinal: bigint;
  sequence: bigint;
  payloadDigest: Buffer;
  attributes: Attributes;
}

export interface Entry extends Leaf {
  header: BlockHeader;
  payload: Buffer;
}

export function usesGatewaySequence(kind: EntryKind): boolean {
  return kind === EntryKind.INSTRUCTION || kind === EntryKind.CANCELLATION || kind === EntryKind.UNDELIVERABLE;
}

export function decodeLeaf(encoded: Buffer): Leaf {
  const reader = new ByteReader(encoded);
  const isV4 = reader.consumeV4Prefix();
  const leaf = {
    position: reader.readLong(),
    kind: reader.readInteger(1),
    memberIndex: reader.readInteger(2),
    clientId: reader.readFixedBytes(DIGEST_BYTES),
    ordinal: reader.readLong(),
    sequence: reader.readLong(),
    payloadDigest: reader.readFixedBytes(DIGEST_BYTES),
    attributes: isV4 ? decodeAttributes(reader.readShortBytes()) : {},
  };
  reader.checkEnd();
  return leaf;
}

/** Unverified entries of one block. Its certified header bounds the memory that a validator can make them use. */
export class EntryCollector {
  readonly entries: Entry[] = [];
  readonly leafDigests: Buffer[] = [];
  private payloadBytes = 0;

  constructor(readonly header: BlockHeader) {}

  /** @param entryIndex the entry's position minus the block's first position */
  readEntry(reader: ByteReader, entryIndex: number): void {
    const { header } = this;
    const isV4 = reader.consumeV4Prefix();
    const fields = reader.readFixedBytes(ENTRY_FIELDS_BYTES);
    const payload = reader.readBytes();
    const attributeItems = isV4 ? reader.readShortBytes() : NO_ATTRIBUTE_ITEMS;
    this.payloadBytes += payload.length + attributeItems.length;
    if (this.entries.length === header.entryCount || this.payloadBytes > header.payloadBytes) {
      throw new VerificationError(`the entries at height=${header.height} exceed their header`);
    }
    const leafFields = [encodeLong(header.firstPosition + BigInt(entryIndex)), fields, computeHash("payload", payload)];
    const leaf = Buffer.concat(isV4 ? [V4_PREFIX, ...leafFields, encodeShortBytes(attributeItems)] : leafFields);
    this.leafDigests.push(computeHash("leaf", leaf));
    this.entries.push(Object.assign(decodeLeaf(leaf), { header, payload }));
  }
}
