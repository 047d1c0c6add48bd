/** The order of a fake cluster, by the rules of docs/wire-format.md, with real signatures. It serves one gateway. */
import assert from "node:assert/strict";
import { type KeyObject, createPublicKey, verify } from "node:crypto";
import { Notifier } from "../../src/clock.js";
import { type Credentials, EntryKind, type Genesis } from "../../src/index.js";
import { listParties } from "../../src/sealing/format.js";
import { type Attributes, decodeAttributes, encodeAttributes } from "../../src/wire/attributes.js";
import { KeyDirectory } from "../../src/wire/directory.js";
import {
  ByteReader,
  V4_PREFIX,
  ZERO_DIGEST,
  computeHash,
  createSignedMessage,
  encodeBytes,
  encodeInteger,
  encodeLong,
  encodeShortBytes,
} from "../../src/wire/encoding.js";
import { type Committee, createGenesisCommittee } from "../../src/wire/epoch.js";
import type { InboxChunk, InboxHeadProof } from "../../src/wire/inbox.js";
import { computeRoot } from "../../src/wire/merkle.js";
import { createEpochProof, derivePublicKey, encodeHeader, signCheckpoint } from "./fixtures.js";

export interface EntryContent {
  kind: EntryKind;
  sequence: bigint;
  payload: Buffer;
  attributeItems: Buffer;
}

interface FakeEntry extends EntryContent {
  attributes: Attributes;
  /** Absent for another client's entry. */
  ordinal: number | undefined;
  encoded: Buffer;
  leaf: Buffer;
}

export interface FakeBlock {
  height: number;
  firstPosition: number;
  entries: FakeEntry[];
  /** By member index. */
  endOrdinals: number[];
  directoryVersion: number;
  getCheckpoint(): Buffer;
  getHeadProof(memberIndex: number): InboxHeadProof;
}

/** Returns the Merkle path of each leaf. */
export function computePaths(leaves: Buffer[]): Buffer[] {
  if (leaves.length <= 1) {
    return leaves.map(() => Buffer.alloc(0));
  }
  const leftCount = 2 ** Math.ceil(Math.log2(leaves.length) - 1);
  const halves = [leaves.slice(0, leftCount), leaves.slice(leftCount)];
  const roots = halves.map(computeRoot);
  return halves.flatMap((half, side) => computePaths(half).map((path) => Buffer.concat([path, roots[1 - side]!])));
}

export function createInboxChunk(block: FakeBlock, memberIndex: number): InboxChunk {
  const entryIndexes = [...block.entries.keys()].filter((index) =>
    block.entries[index]!.attributes.recipients?.includes(memberIndex),
  );
  const entries = Buffer.concat(entryIndexes.map((index) => block.entries[index]!.encoded));
  return { head: block.getHeadProof(memberIndex), entryCount: entryIndexes.length, entries, entryIndexes };
}

export class FakeLedger {
  readonly notifier = new Notifier();
  readonly blocks: FakeBlock[] = [];
  readonly epochProofs: Buffer[] = [];
  readonly publications: Buffer[] = [];
  committee: Committee;
  /** If false, envelopes are not verified, and checkpoints have neither a signature nor an inbox root. */
  hasSignatures = true;
  private directory = KeyDirectory.EMPTY;
  private pendingEntries: FakeEntry[] = [];
  private readonly finalSequences = new Set<bigint>();
  private firstSequence = 0n;
  private nextPosition = 0;
  private nextOrdinal = 0;
  private isRevoked = false;
  private readonly gatewayKey: KeyObject;

  constructor(
    readonly genesis: Genesis,
    private readonly gateway: Credentials,
  ) {
    this.committee = createGenesisCommittee(genesis);
    const x = derivePublicKey("gateway", gateway.memberIndex).toString("base64url");
    this.gatewayKey = createPublicKey({ key: { kty: "OKP", crv: "Ed25519", x }, format: "jwk" });
  }

  /** Checks the signature. */
  decodeEnvelope(envelope: Buffer): EntryContent[] {
    const reader = new ByteReader(envelope);
    assert.ok(reader.consumeV4Prefix());
    const kindAndFlag = reader.readFixedBytes(2);
    const clientId = reader.readFixedBytes(32);
    const sessionId = reader.readFixedBytes(16);
    let link = reader.readFixedBytes(32);
    let nextSequence = reader.readLong();
    const contents = reader.readList(() => {
      const [sequence, attributeItems, payload] = [nextSequence++, reader.readShortBytes(), reader.readBytes()];
      const payloadDigest = computeHash("payload", payload);
      link = computeHash(
        "link4",
        link,
        kindAndFlag,
        sessionId,
        encodeLong(sequence),
        payloadDigest,
        encodeShortBytes(attributeItems),
      );
      return { kind: kindAndFlag[0]!, sequence, payload, attributeItems };
    });
    const signature = reader.readFixedBytes(64);
    assert.ok(
      !this.hasSignatures ||
        verify(
          null,
          createSignedMessage(this.genesis.clusterId, "envelope", clientId, link),
          this.gatewayKey,
          signature,
        ),
    );
    reader.checkEnd();
    assert.ok(contents.length >= 1 && contents.length <= 256);
    return contents;
  }

  orderContent(content: EntryContent, timestampMillis = 0): void {
    if (this.isRevoked || content.sequence < this.firstSequence || this.finalSequences.has(content.sequence)) {
      return;
    }
    this.finalSequences.add(content.sequence);
    const { deadlineMillis, ...attributes } = decodeAttributes(content.attributeItems);
    const replaceEntry = (kind: EntryKind, payload: string) =>
      this.addEntry({
        ...content,
        kind,
        payload: Buffer.from(payload),
        attributeItems: encodeAttributes({ requestDigest: attributes.requestDigest }),
      });
    if (deadlineMillis !== undefined && deadlineMillis < timestampMillis) {
      replaceEntry(EntryKind.CANCELLATION, "expired");
    } else if (!this.isDeliverable(attributes)) {
      replaceEntry(EntryKind.UNDELIVERABLE, "");
    } else {
      this.addEntry({ ...content, attributeItems: encodeAttributes(attributes) });
    }
  }

  /** Orders an instruction of the gateway as another process would, under the next number. */
  orderInstruction(payload: Buffer, attributes: Attributes = {}, sequence = BigInt(this.finalSequences.size)): void {
    this.orderContent({ kind: EntryKind.INSTRUCTION, sequence, payload, attributeItems: encodeAttributes(attributes) });
  }

  revokeGateway(): void {
    this.addEntry({
      kind: EntryKind.REVOCATION,
      sequence: 0n,
      payload: Buffer.alloc(35),
      attributeItems: Buffer.alloc(0),
    });
    this.isRevoked = true;
  }

  openSession(firstSequence: bigint): void {
    const attributeItems = Buffer.concat([Buffer.from([5, 32]), ...[1n, 7n, firstSequence, 0n].map(encodeLong)]);
    this.addEntry({ kind: EntryKind.OPEN_SESSION, sequence: 0n, payload: encodeLong(7n), attributeItems });
    this.firstSequence = firstSequence;
  }

  /** Every publication retires the member's previous key. */
  publishKey(publication: Buffer): void {
    this.publications.push(publication);
    this.directory = this.directory.addPublications(publication);
    this.addEntry({
      kind: EntryKind.ENCRYPTION_KEY,
      sequence: 0n,
      payload: publication,
      attributeItems: Buffer.alloc(0),
    });
  }

  startEpoch(changes: Partial<Committee>): void {
    const next = { ...this.committee, ...changes, epoch: this.committee.epoch + 1 };
    this.epochProofs.push(createEpochProof(this.genesis, this.committee, next));
    this.committee = next;
  }

  countPendingEntries(): number {
    return this.pendingEntries.length;
  }

  listEntries(height = this.blocks.length): FakeEntry[] {
    return this.blocks.slice(0, height).flatMap((block) => block.entries);
  }

  addBlock(timestampMillis: number): FakeBlock {
    const entries = this.pendingEntries;
    this.pendingEntries = [];
    const endOrdinals = [...(this.blocks.at(-1)?.endOrdinals ?? [])];
    const { members } = this.committee;
    const listInbox = (memberIndex: number) =>
      entries.filter((entry) => entry.attributes.recipients?.includes(memberIndex));
    for (const { memberIndex } of members) {
      endOrdinals[memberIndex] = (endOrdinals[memberIndex] ?? 0) + listInbox(memberIndex).length;
    }
    const computeHeads = () =>
      members.map(({ memberIndex }) => {
        const leaves = listInbox(memberIndex).map((entry) => computeHash("leaf", entry.leaf));
        const endOrdinal = endOrdinals[memberIndex]!;
        const entriesDigest = leaves.length === 0 ? ZERO_DIGEST : computeHash("inbox-entries", ...leaves);
        const digest = computeHash(
          "inbox",
          encodeInteger(memberIndex, 2),
          encodeLong(BigInt(endOrdinal)),
          entriesDigest,
        );
        return { memberIndex, endOrdinal, entriesDigest, digest };
      });
    const fields = {
      height: this.blocks.length + 1,
      firstPosition: this.nextPosition - entries.length,
      entryCount: entries.length,
      payloadBytes: entries.reduce((sum, entry) => sum + entry.payload.length + entry.attributeItems.length, 0),
      entryRoot: computeRoot(entries.map((entry) => computeHash("leaf", entry.leaf))),
      timestampMillis: Math.floor(timestampMillis),
      directoryDigest: this.directory.digest,
    };
    let checkpoint: Buffer | undefined;
    const block: FakeBlock = {
      ...fields,
      entries,
      endOrdinals,
      directoryVersion: this.directory.version,
      getCheckpoint: () =>
        (checkpoint ??= this.hasSignatures
          ? signCheckpoint(this.genesis, {
              ...fields,
              inboxRoot: computeRoot(computeHeads().map((head) => head.digest)),
            })
          : Buffer.concat([encodeHeader(fields), Buffer.alloc(48)])),
      getHeadProof(memberIndex) {
        const heads = computeHeads();
        const headIndex = heads.findIndex((head) => head.memberIndex === memberIndex);
        const { endOrdinal, entriesDigest } = heads[headIndex]!;
        const merklePath = computePaths(heads.map((head) => head.digest))[headIndex]!;
        return {
          checkpoint: block.getCheckpoint(),
          endOrdinal: `${endOrdinal}`,
          entriesDigest,
          headIndex,
          headCount: heads.length,
          merklePath,
        };
      },
    };
    this.blocks.push(block);
    this.notifier.notifyAll();
    return block;
  }

  private isDeliverable({ recipients = [], directoryVersion }: Attributes): boolean {
    const { directory, committee } = this;
    return (
      recipients.every((index) => committee.members.some((member) => member.memberIndex === index)) &&
      (directoryVersion === undefined ||
        listParties(this.gateway.memberIndex, recipients).every(
          (index) => (directory.findKey(index)?.version ?? Infinity) <= directoryVersion,
        ))
    );
  }

  private addEntry(content: EntryContent): void {
    const { kind, sequence, payload, attributeItems } = content;
    const ordinal = kind === EntryKind.ENCRYPTION_KEY ? undefined : this.nextOrdinal++;
    const fields = Buffer.concat([
      encodeInteger(kind, 1),
      encodeInteger(this.gateway.memberIndex, 2),
      ordinal === undefined ? ZERO_DIGEST : this.gateway.clientId,
      encodeLong(BigInt(ordinal ?? 0)),
      encodeLong(sequence),
    ]);
    const attributes = encodeShortBytes(attributeItems);
    this.pendingEntries.push({
      ...content,
      attributes: decodeAttributes(attributeItems),
      ordinal,
      encoded: Buffer.concat([V4_PREFIX, fields, encodeBytes(payload), attributes]),
      leaf: Buffer.concat([
        V4_PREFIX,
        encodeLong(BigInt(this.nextPosition++)),
        fields,
        computeHash("payload", payload),
        attributes,
      ]),
    });
  }
}
