/** Verification of inbox heads and of the inbox stream. */
import type { Head, VerifiedBlock } from "./block.js";
import { verifyCheckpoint } from "./checkpoint.js";
import { ByteReader, DIGEST_BYTES, VerificationError, computeHash, encodeInteger, encodeLong } from "./encoding.js";
import { EntryCollector } from "./entry.js";
import type { Genesis } from "./genesis.js";
import { PathVerifier } from "./merkle.js";

export interface InboxHeadProof {
  checkpoint: Buffer;
  endOrdinal: string;
  entriesDigest: Buffer;
  headIndex: number;
  headCount: number;
  merklePath: Buffer;
}

export interface InboxChunk {
  head: InboxHeadProof | null;
  entryCount: number;
  entries: Buffer;
  entryIndexes: number[];
}

/** The head's digest covers memberIndex, so headIndex and headCount need no trust. */
export function verifyInboxHead(genesis: Genesis, memberIndex: number, proof: InboxHeadProof): Head {
  const header = verifyCheckpoint(genesis, proof.checkpoint);
  if (header.inboxRoot === undefined) {
    return { header, endIndex: 0n };
  }
  const endIndex = BigInt(proof.endOrdinal);
  const digest = computeHash("inbox", encodeInteger(memberIndex, 2), encodeLong(endIndex), proof.entriesDigest);
  if (
    proof.entriesDigest.length !== DIGEST_BYTES ||
    !new PathVerifier(header.inboxRoot, proof.headCount).isValidPath(digest, proof.headIndex, proof.merklePath)
  ) {
    throw new VerificationError(`the block at height=${header.height} lacks this head of memberIndex=${memberIndex}`);
  }
  return { header, endIndex };
}

/** Yields the member's inbox from fromOrdinal without a gap. */
export async function* verifyInboxBlocks(
  genesis: Genesis,
  memberIndex: number,
  chunks: AsyncIterable<InboxChunk> | Iterable<InboxChunk>,
  fromOrdinal: bigint,
): AsyncGenerator<VerifiedBlock> {
  let nextOrdinal = fromOrdinal;
  let block: { head: Head; entriesDigest: Buffer; entryCount: number; collector: EntryCollector } | undefined;
  for await (const chunk of chunks) {
    if (block === undefined) {
      if (chunk.head === null) {
        throw new VerificationError(`the first chunk of the block with ordinal=${nextOrdinal} has no head`);
      }
      const head = verifyInboxHead(genesis, memberIndex, chunk.head);
      if (nextOrdinal >= head.endIndex || nextOrdinal < head.endIndex - BigInt(chunk.entryCount)) {
        throw new VerificationError(`the block at height=${head.header.height} lacks ordinal=${nextOrdinal}`);
      }
      const collector = new EntryCollector(head.header);
      block = { head, entriesDigest: chunk.head.entriesDigest, entryCount: chunk.entryCount, collector };
    }
    const { head, entryCount, collector } = block;
    if (chunk.entryIndexes.length === 0) {
      throw new VerificationError(`a chunk of the block at height=${head.header.height} has no entry`);
    }
    const reader = new ByteReader(chunk.entries);
    chunk.entryIndexes.forEach((entryIndex) => collector.readEntry(reader, entryIndex));
    reader.checkEnd();
    const { entries, leafDigests } = collector;
    if (entries.length >= entryCount) {
      if (!computeHash("inbox-entries", Buffer.concat(leafDigests)).equals(block.entriesDigest)) {
        throw new VerificationError(`the entries at height=${head.header.height} differ from their inbox head`);
      }
      yield { ...head, entries: entries.slice(-Number(head.endIndex - nextOrdinal)) };
      nextOrdinal = head.endIndex;
      block = undefined;
    }
  }
}
