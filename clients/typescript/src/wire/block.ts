/** Verification of the entry stream. */
import { type BlockHeader, verifyCheckpoint } from "./checkpoint.js";
import { ByteReader, VerificationError } from "./encoding.js";
import { type Entry, EntryCollector } from "./entry.js";
import type { Genesis } from "./genesis.js";
import { computeRoot } from "./merkle.js";

export interface EntryChunk {
  checkpoint: Buffer;
  entries: Buffer;
}

/** The verified length of a sequence of entries, the order or an inbox, after one block. */
export interface Head {
  header: BlockHeader;
  /** The position or inbox ordinal after the last entry. */
  endIndex: bigint;
}

/** The verified entries that end at endIndex. */
export interface VerifiedBlock extends Head {
  entries: Entry[];
}

export function getOrderHead(header: BlockHeader): Head {
  return { header, endIndex: header.firstPosition + BigInt(header.entryCount) };
}

/** Yields the entries from fromPosition without a gap, each only after its whole block has been verified. */
export async function* verifyEntries(
  genesis: Genesis,
  chunks: AsyncIterable<EntryChunk> | Iterable<EntryChunk>,
  fromPosition: bigint,
): AsyncGenerator<Entry> {
  for await (const block of verifyBlocks(genesis, chunks, fromPosition)) {
    yield* block.entries;
  }
}

export async function* verifyBlocks(
  genesis: Genesis,
  chunks: AsyncIterable<EntryChunk> | Iterable<EntryChunk>,
  fromPosition: bigint,
): AsyncGenerator<VerifiedBlock> {
  let nextPosition = fromPosition;
  let previousHeight = -1n;
  let collector: EntryCollector | undefined;
  for await (const chunk of chunks) {
    if (collector !== undefined && chunk.entries.length === 0) {
      throw new VerificationError(`a further chunk of the block at height=${collector.header.height} has no entry`);
    }
    collector ??= new EntryCollector(verifyCheckpoint(genesis, chunk.checkpoint));
    const { header, entries } = collector;
    const { height, firstPosition } = header;
    if (height <= previousHeight) {
      throw new VerificationError(`the block at height=${height} does not follow height=${previousHeight}`);
    }
    const head = getOrderHead(header);
    if (nextPosition < firstPosition || (nextPosition > firstPosition && nextPosition >= head.endIndex)) {
      throw new VerificationError(`the block at firstPosition=${firstPosition} lacks position=${nextPosition}`);
    }
    for (const reader = new ByteReader(chunk.entries); reader.hasRemaining();) {
      collector.readEntry(reader, entries.length);
    }
    if (entries.length === header.entryCount) {
      if (!computeRoot(collector.leafDigests).equals(header.entryRoot)) {
        throw new VerificationError(`the entries at height=${height} differ from their checkpoint`);
      }
      yield { ...head, entries: entries.slice(Number(nextPosition - firstPosition)) };
      nextPosition = head.endIndex;
      previousHeight = height;
      collector = undefined;
    }
  }
}
