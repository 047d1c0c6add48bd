/** What the readers of the order and of an inbox share. */
import { TimeoutError, runWithTimeout } from "../clock.js";
import type { Cluster } from "../cluster/cluster.js";
import { ClientError } from "../errors.js";
import type { VerifiedBlock } from "../wire/block.js";
import type { BlockHeader } from "../wire/checkpoint.js";
import { type Feed, Follower } from "./follower.js";

export interface Block<Item> {
  header: BlockHeader;
  /** Empty if only the watermark has advanced. */
  entries: Item[];
  /** The position or ordinal of the next entry. Save it with the entries' effects, and open the next reader there. */
  nextIndex: bigint;
  /**
   * A verified block time that no later entry precedes, so a settlement cycle that ends by then is complete. It never
   * decreases, and is 0 while none is proven.
   */
  watermarkMillis: bigint;
}

export abstract class Reader<Item> {
  protected readonly follower: Follower;
  private takenMillis = 0n;
  private watermarkMillis = 0n;
  private hasUndecidedEntry = false;
  /** Outlives a call that times out, so that no block is lost. */
  private nextBlock: Promise<Block<Item>> | undefined;
  /** Whether nextBlock has entries. */
  private hasTakenEntries = false;
  private isReading = false;
  private hasTimedOut = false;

  protected constructor(
    protected readonly cluster: Cluster,
    feed: Feed,
    fromIndex: bigint,
  ) {
    this.follower = new Follower(cluster, feed, fromIndex);
  }

  /** Returns the next verified block, or undefined after timeoutMillis. Entries have no gaps and no repeats. */
  async readBlock(timeoutMillis = Infinity): Promise<Block<Item> | undefined> {
    if (this.isReading) {
      throw new Error("another call of readBlock is in progress");
    }
    this.isReading = true;
    this.hasTimedOut = false;
    try {
      const nextBlock = (this.nextBlock ??= this.prepareBlock());
      const block = await (timeoutMillis === Infinity
        ? nextBlock
        : runWithTimeout(this.cluster.clock, timeoutMillis, undefined, () => nextBlock));
      this.nextBlock = undefined;
      this.hasTakenEntries = false;
      return block;
    } catch (error) {
      if (error instanceof TimeoutError) {
        this.hasTimedOut = true;
        return undefined;
      }
      throw error;
    } finally {
      this.isReading = false;
    }
  }

  /**
   * The newest failure since the last entry, which may be one validator's lie, or else why a read has timed out. After a
   * timeout, it is undefined only if the sequence is idle.
   */
  getLastError(): Error | undefined {
    const error = this.follower.pool.getLastError();
    if (error !== undefined || !this.hasTimedOut) {
      return error;
    }
    return this.hasTakenEntries
      ? new ClientError("UNAVAILABLE", "the next block was not ready within the timeout")
      : this.follower.findDelayError();
  }

  /** The validator that streams the entries. */
  getSourceIndex(): number | undefined {
    return this.follower.getSourceIndex();
  }

  /** For the option epochProofs of a later process. */
  getEpochProofs(): Buffer[] {
    return this.cluster.getEpochProofs();
  }

  /** Makes readBlock fail with CLOSED. */
  close(): void {
    this.nextBlock = undefined;
    this.follower.close();
  }

  protected abstract convertEntries(block: VerifiedBlock): Promise<Item[]>;

  protected isUndecided(_entry: Item): boolean {
    return false;
  }

  private async prepareBlock(): Promise<Block<Item>> {
    const block = await this.follower.takeBlock(this.takenMillis);
    const { header } = block;
    this.hasTakenEntries = block.entries.length > 0;
    const entries = await this.convertEntries(block);
    this.takenMillis = header.timestampMillis > this.takenMillis ? header.timestampMillis : this.takenMillis;
    if (!this.hasUndecidedEntry) {
      // No entry of this block precedes its own time, so that holds for an undecided one too.
      this.watermarkMillis = this.takenMillis;
      this.hasUndecidedEntry = entries.some((entry) => this.isUndecided(entry));
    }
    return { header, entries, nextIndex: block.endIndex, watermarkMillis: this.watermarkMillis };
  }
}
