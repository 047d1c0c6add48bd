/** Verification of checkpoints, receipts and the entry stream. */
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { type Attributes, decodeAttributes } from "./attributes.js";
import type { EntryKind } from "./credentials.js";
import {
  ByteReader,
  DIGEST_BYTES,
  V4_PREFIX,
  VerificationError,
  computeHash,
  createSignedMessage,
  encodeInteger,
  encodeLong,
} from "./encoding.js";
import type { Genesis } from "./genesis.js";

const CIPHERSUITE = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_";
const V1_HEADER_BYTES = 168;
const V4_HEADER_BYTES = 233;
const SIGNATURE_BYTES = 48;
const MAX_BATCH_RECEIPTS = 1024;
/** Kind, member index, client ID, ordinal and sequence: the part that an entry and its leaf share. */
const ENTRY_FIELDS_BYTES = 51;

export interface BlockHeader {
  digest: Buffer;
  height: bigint;
  firstPosition: bigint;
  entryCount: number;
  payloadBytes: bigint;
  entryRoot: Buffer;
  batchDigest: Buffer;
  timestampMillis: bigint;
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

export interface LeafProof {
  leaf: Buffer;
  merklePath: Buffer;
}

export interface ReceiptBatch {
  checkpoint: Buffer;
  proofs: LeafProof[];
}

export interface EntryChunk {
  checkpoint: Buffer;
  entries: Buffer;
}

/** To verify it again later, store checkpoint and proof. */
export interface Receipt extends Leaf {
  header: BlockHeader;
  checkpoint: Buffer;
  proof: LeafProof;
}

export interface Entry extends Leaf {
  header: BlockHeader;
  payload: Buffer;
}

export function verifyCheckpoint(genesis: Genesis, checkpoint: Buffer): BlockHeader {
  const reader = new ByteReader(checkpoint);
  const header = decodeHeader(
    reader.readFixedBytes(checkpoint[0] === V4_PREFIX[0] ? V4_HEADER_BYTES : V1_HEADER_BYTES),
  );
  const signature = reader.readFixedBytes(SIGNATURE_BYTES);
  reader.checkEnd();
  const failure = `the checkpoint signature at height=${header.height} is invalid`;
  const scheme = bls12_381.shortSignatures;
  const message = scheme.hash(createSignedMessage(genesis.clusterId, "checkpoint", header.digest), CIPHERSUITE);
  try {
    if (scheme.verify(signature, message, Buffer.from(genesis.document.checkpoint_public_key, "hex"))) {
      return header;
    }
  } catch (cause) {
    throw new VerificationError(failure, { cause });
  }
  throw new VerificationError(failure);
}

export function verifyReceipts(genesis: Genesis, batch: ReceiptBatch): Receipt[] {
  if (batch.proofs.length === 0 || batch.proofs.length > MAX_BATCH_RECEIPTS) {
    throw new VerificationError(`proofCount=${batch.proofs.length}; expected 1 to ${MAX_BATCH_RECEIPTS}`);
  }
  const header = verifyCheckpoint(genesis, batch.checkpoint);
  return batch.proofs.map((proof) => ({ ...verifyProof(header, proof), header, checkpoint: batch.checkpoint, proof }));
}

/** Yields the entries from fromPosition without a gap, each only after its whole block has been verified. */
export async function* verifyEntries(
  genesis: Genesis,
  chunks: AsyncIterable<EntryChunk> | Iterable<EntryChunk>,
  fromPosition: bigint,
): AsyncGenerator<Entry> {
  let nextPosition = fromPosition;
  let previousHeight = -1n;
  let block: PartialBlock | undefined;
  for await (const chunk of chunks) {
    block ??= new PartialBlock(verifyCheckpoint(genesis, chunk.checkpoint));
    const { height, firstPosition, entryCount } = block.header;
    if (height <= previousHeight) {
      throw new VerificationError(`the block at height=${height} does not follow height=${previousHeight}`);
    }
    const endPosition = firstPosition + BigInt(entryCount);
    if (nextPosition < firstPosition || (nextPosition > firstPosition && nextPosition >= endPosition)) {
      throw new VerificationError(`the block at firstPosition=${firstPosition} lacks position=${nextPosition}`);
    }
    const entries = block.addEntries(chunk.entries);
    if (entries !== undefined) {
      yield* entries.filter((entry) => entry.position >= nextPosition);
      nextPosition = endPosition;
      previousHeight = height;
      block = undefined;
    }
  }
}

/** Its certified header bounds the memory that a validator can make it use. */
class PartialBlock {
  private readonly entries: Entry[] = [];
  private readonly leafDigests: Buffer[] = [];
  private payloadBytes = 0n;

  constructor(readonly header: BlockHeader) {}

  /** Returns the block's entries once all have arrived. */
  addEntries(encoded: Buffer): Entry[] | undefined {
    const { header, entries } = this;
    for (const reader = new ByteReader(encoded); reader.hasRemaining();) {
      const isV4 = reader.consumeV4Prefix();
      const fields = reader.readFixedBytes(ENTRY_FIELDS_BYTES);
      const payload = reader.readBytes();
      const attributeItems = isV4 ? reader.readShortBytes() : Buffer.alloc(0);
      this.payloadBytes += BigInt(payload.length + attributeItems.length);
      if (entries.length === header.entryCount || this.payloadBytes > header.payloadBytes) {
        throw new VerificationError(`the entries at height=${header.height} exceed their header`);
      }
      const position = header.firstPosition + BigInt(entries.length);
      const leafFields = [encodeLong(position), fields, computeHash("payload", payload)];
      const leaf = Buffer.concat(
        isV4 ? [V4_PREFIX, ...leafFields, encodeInteger(attributeItems.length, 1), attributeItems] : leafFields,
      );
      this.leafDigests.push(computeHash("leaf", leaf));
      entries.push({ ...decodeLeaf(leaf), header, payload });
    }
    if (entries.length < header.entryCount) {
      return undefined;
    }
    if (!computeRoot(this.leafDigests).equals(header.entryRoot)) {
      throw new VerificationError(`the entries at height=${header.height} differ from their checkpoint`);
    }
    return entries;
  }
}

function computeRoot(level: Buffer[]): Buffer {
  if (level.length <= 1) {
    return level[0] ?? Buffer.alloc(DIGEST_BYTES);
  }
  const parents: Buffer[] = [];
  for (let index = 0; index < level.length; index += 2) {
    const children = level.slice(index, index + 2);
    parents.push(children.length === 2 ? computeHash("node", ...children) : children[0]!);
  }
  return computeRoot(parents);
}

function verifyProof(header: BlockHeader, proof: LeafProof): Leaf {
  const leaf = decodeLeaf(proof.leaf);
  const leafIndex = Number(leaf.position - header.firstPosition);
  const path = new ByteReader(proof.merklePath);
  let digest = computeHash("leaf", proof.leaf);
  for (let index = leafIndex, count = header.entryCount; count > 1; index >>= 1, count = Math.ceil(count / 2)) {
    if (index % 2 === 1) {
      digest = computeHash("node", path.readFixedBytes(DIGEST_BYTES), digest);
    } else if (index + 1 < count) {
      digest = computeHash("node", digest, path.readFixedBytes(DIGEST_BYTES));
    }
  }
  path.checkEnd();
  if (leafIndex < 0 || leafIndex >= header.entryCount || !digest.equals(header.entryRoot)) {
    throw new VerificationError(
      `the entry at position=${leaf.position} is not in the block at height=${header.height}`,
    );
  }
  return leaf;
}

function decodeHeader(encoded: Buffer): BlockHeader {
  const reader = new ByteReader(encoded);
  reader.consumeV4Prefix();
  const fields = {
    height: reader.readLong(),
    previousDigest: reader.readFixedBytes(DIGEST_BYTES),
    firstPosition: reader.readLong(),
    entryCount: reader.readInteger(4),
    payloadBytes: reader.readLong(),
    entryRoot: reader.readFixedBytes(DIGEST_BYTES),
    batchDigest: reader.readFixedBytes(DIGEST_BYTES),
    timestampMillis: reader.readLong(),
  };
  return { ...fields, digest: computeHash("block", encoded) };
}

function decodeLeaf(encoded: Buffer): Leaf {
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
