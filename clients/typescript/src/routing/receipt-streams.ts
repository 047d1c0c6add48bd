/** Merges the receipt streams of a few links into one sequence without gaps or repeats. */
import { createScope } from "../clock.js";
import type { Cluster } from "../cluster/cluster.js";
import type { Link, LinkPool } from "../cluster/link-pool.js";
import { getApiErrorCode } from "../transport/channel.js";
import { type Receipt, verifyGatewayReceipts } from "../wire/receipt.js";

/** Every stream delivers every receipt, so each further one multiplies the traffic. */
const MAX_STREAM_COUNT = 7;
/** A stream that has been neither requested nor the first with a receipt for this long ends, unless it is the last. */
const STREAM_IDLE_MILLIS = 3_000;

export class ReceiptStreams {
  private readonly streams = new Map<Link, { scope: AbortController; usedMillis: number }>();

  /** @param handleReceipts gets new receipts of one block */
  constructor(
    private readonly cluster: Cluster,
    private readonly pool: LinkPool,
    public nextOrdinal: bigint,
    private readonly handleReceipts: (receipts: Receipt[]) => void,
    private readonly trySkipPrunedReceipts: () => boolean,
  ) {}

  listLinks(): Link[] {
    return [...this.streams.keys()];
  }

  /** Streams receipts from link too, if necessary in place of the least recently used one. */
  watchLink(link: Link): void {
    const usedMillis = this.cluster.clock.getMillis();
    const stream = this.streams.get(link) ?? { scope: createScope(link.signal), usedMillis };
    if (!this.streams.delete(link)) {
      void this.readStream(link, stream.scope);
    }
    this.streams.set(link, Object.assign(stream, { usedMillis }));
    for (const [oldLink, { scope, usedMillis: oldMillis }] of this.streams) {
      if (this.streams.size > MAX_STREAM_COUNT || usedMillis - oldMillis > STREAM_IDLE_MILLIS) {
        this.streams.delete(oldLink);
        scope.abort();
      }
    }
  }

  /** Ends all streams, so that the next one starts at ordinal. */
  skipTo(ordinal: bigint): void {
    this.nextOrdinal = ordinal;
    this.streams.forEach(({ scope }) => scope.abort());
    this.streams.clear();
  }

  private async readStream(link: Link, scope: AbortController): Promise<void> {
    const { genesis, credentials } = this.cluster;
    let ordinal = this.nextOrdinal;
    try {
      for await (const batch of link.channel.openStream("WatchReceipts", { fromOrdinal: `${ordinal}` }, scope.signal)) {
        scope.signal.throwIfAborted();
        if (batch.epoch > this.cluster.committee.epoch) {
          this.pool.probeLink(link, 1_000);
        }
        const knownCount = Math.min(Number(this.nextOrdinal - ordinal), batch.proofs.length);
        ordinal += BigInt(knownCount);
        if (knownCount === 0 || knownCount < batch.proofs.length) {
          const newBatch = { checkpoint: batch.checkpoint, proofs: batch.proofs.slice(knownCount) };
          const receipts = verifyGatewayReceipts(genesis, newBatch, credentials.clientId, ordinal);
          this.nextOrdinal = ordinal += BigInt(receipts.length);
          this.pool.recordProgress();
          this.watchLink(link);
          this.handleReceipts(receipts);
        }
      }
      throw new Error(`the receipt stream ended before ordinal=${ordinal}`);
    } catch (error) {
      if (this.streams.get(link)?.scope === scope) {
        this.streams.delete(link);
        if (getApiErrorCode(error) !== "PRUNED" || !this.trySkipPrunedReceipts()) {
          this.pool.failLink(link, error);
        }
      }
    }
  }
}
