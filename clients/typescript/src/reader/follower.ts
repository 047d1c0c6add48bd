/**
 * Follows the order or an inbox. One validator, the source, streams the blocks. The reader also polls the heads of f + 1
 * others, of which one is honest, so it can tell an idle cluster from a source that withholds blocks.
 */
import { Notifier, createScope, startInterval, waitForDelay } from "../clock.js";
import type { Cluster } from "../cluster/cluster.js";
import { createEndQuery } from "../cluster/end-query.js";
import { type Link, LinkPool } from "../cluster/link-pool.js";
import { queryCommitteeWithRetries } from "../cluster/quorum.js";
import { ClientError } from "../errors.js";
import { type Channel, getApiErrorCode } from "../transport/channel.js";
import type { Head, VerifiedBlock } from "../wire/block.js";
import { decodeUnverifiedHeader } from "../wire/checkpoint.js";
import { computeFaultBound } from "../wire/epoch.js";

/** Validators charge a connection that starts more than two calls per second to a slower budget. */
const POLL_INTERVAL_MILLIS = 600;
const TICK_MILLIS = 100;
/** The delay at which a source is replaced. It doubles with each replacement, because the reader's own link may be the limit. */
const MIN_TOLERATED_DELAY_MILLIS = 800;
const MAX_TOLERATED_DELAY_MILLIS = 60_000;
/** A source of a reader that is behind must deliver block time this much faster than real time. */
const MIN_CATCH_UP_FACTOR = 1.25;
/** During a catch-up, each candidate is the source for this long, because a liar can deliver just above that factor. */
const MEASUREMENT_MILLIS = 5_000;
const HOME_RETURN_MILLIS = 30_000;
/** An idle cluster with a quorum certifies two blocks per second. */
const HEAD_TIMEOUT_MILLIS = 5_000;
const MAX_BUFFERED_BYTES = 16 << 20;
/** The memory of an entry, besides its payload. */
const ENTRY_OVERHEAD_BYTES = 1024;

/** A validator's newest head. */
export interface HeadReport {
  /** Unverified. */
  endIndex: bigint;
  /** May be empty unless its height is above the known one. */
  checkpoint: Buffer;
  verifyHead(): Head;
}

export interface Feed {
  /** Whether the removal of the reader's member ends the sequence. */
  endsWithRemoval: boolean;
  openStream(channel: Channel, fromIndex: bigint, signal: AbortSignal): AsyncIterable<VerifiedBlock>;
  requestHead(channel: Channel, knownHeight: bigint, signal: AbortSignal): Promise<HeadReport>;
}

interface Source {
  link: Link;
  scope: AbortController;
  /** The time for which the reader was behind, less the block time that the source has delivered. */
  delayMillis: number;
  timestampMillis?: bigint;
  /** The time for which the reader has waited for the source in the current measurement. */
  measuredMillis: number;
  measuredEntryCount: number;
}

export class Follower {
  readonly pool: LinkPool;
  private readonly scope = createScope();
  readonly signal = this.scope.signal;
  private readonly notifier = new Notifier();
  private readonly blocks: VerifiedBlock[] = [];
  private bufferedBytes = 0;
  /** The index after the last buffered entry. */
  private endIndex: bigint;
  private newestHead: Head | undefined;
  private headArrivalMillis = -Infinity;
  /** When newestHead was last replaced by one that may be recent. The first one may have any age. */
  private advanceMillis = -Infinity;
  /** That of the query for startHeight. */
  private startScope: AbortController | undefined;
  /** Covers every entry that was final when the reader started. */
  private startHeight: bigint | undefined;
  private source: Source | undefined;
  private toleratedDelayMillis = MIN_TOLERATED_DELAY_MILLIS;
  private readonly reportedEndIndexes = new WeakMap<Link, bigint>();
  /** By validator index, when it last failed as the source. */
  private readonly failureMillis = new Map<number, number>();

  /** By validator index, the entries per millisecond of its last measurement in the current catch-up. */
  private readonly catchUpRates = new Map<number, number>();

  constructor(
    private readonly cluster: Cluster,
    private readonly feed: Feed,
    fromIndex: bigint,
  ) {
    if (cluster.credentials.role !== "reader") {
      throw new ClientError("FORBIDDEN", `role=${cluster.credentials.role}; expected reader`);
    }
    if (typeof fromIndex !== "bigint" || fromIndex < 0n || fromIndex >= 1n << 62n) {
      throw new ClientError("MALFORMED", `fromIndex=${fromIndex}; expected a bigint from 0 to below 2^62`);
    }
    this.endIndex = fromIndex;
    this.pool = new LinkPool(
      cluster,
      {
        getTargetCount: () => computeFaultBound(cluster.committee.members.length) + 2,
        getOpenIntervalMillis: () => 0,
        // Any f links may be liars'.
        needsLink: () => this.pool.listLinks().length <= computeFaultBound(cluster.committee.members.length),
        handleOpenedLink: (link) => void this.pollHeads(link),
        handleProvenError: (error) => this.scope.abort(error),
      },
      this.signal,
    );
    this.pool.start();
    startInterval(cluster.clock, TICK_MILLIS, this.signal, () => {
      this.checkEnd();
      this.checkSource();
    });
  }

  /** Waits for a block, or for a head that proves a later time than watermarkMillis for the entries taken so far. */
  async takeBlock(watermarkMillis: bigint): Promise<VerifiedBlock> {
    const hasLaterHead = () =>
      this.newestHead?.endIndex === this.endIndex && this.newestHead.header.timestampMillis > watermarkMillis;
    await this.notifier.waitUntil(() => this.blocks.length > 0 || hasLaterHead(), this.signal);
    const block = this.blocks.shift();
    if (block === undefined) {
      return { header: this.newestHead!.header, endIndex: this.endIndex, entries: [] };
    }
    this.bufferedBytes -= computeBufferedBytes(block);
    this.notifier.notifyAll();
    return block;
  }

  /** Returns undefined only if recent heads show that every entry has arrived. */
  findDelayError(): ClientError | undefined {
    const head = this.newestHead;
    if (head === undefined || this.cluster.clock.getMillis() - this.advanceMillis >= HEAD_TIMEOUT_MILLIS) {
      return new ClientError("UNAVAILABLE", "no connected validator has shown a new checkpoint recently");
    }
    const message = `the reader is at index=${this.endIndex}, and the newest verified end at index=${head.endIndex}`;
    return head.endIndex === this.endIndex ? undefined : new ClientError("UNAVAILABLE", message);
  }

  getSourceIndex(): number | undefined {
    return this.source?.link.validatorIndex;
  }

  close(): void {
    this.blocks.length = 0;
    this.newestHead = undefined;
    this.scope.abort(new ClientError("CLOSED", "the reader is closed"));
  }

  private isBehind(): boolean {
    return this.newestHead !== undefined && this.newestHead.endIndex > this.endIndex;
  }

  private recordHead({ header, endIndex }: Head): void {
    if (!this.signal.aborted && header.height > (this.newestHead?.header.height ?? 0n)) {
      const nowMillis = this.cluster.clock.getMillis();
      const gainMillis = Number(header.timestampMillis - (this.newestHead?.header.timestampMillis ?? 0n));
      // The previous head existed at its arrival, so this one is at least as old as block time has fallen behind since.
      if (nowMillis - this.headArrivalMillis - gainMillis < HEAD_TIMEOUT_MILLIS) {
        this.advanceMillis = nowMillis;
      }
      this.headArrivalMillis = nowMillis;
      this.newestHead = { header, endIndex };
    }
    this.notifier.notifyAll();
  }

  /** A first index beyond a current end belongs to another sequence, and waiting for it would skip entries. */
  private checkEnd(): void {
    const head = this.newestHead;
    if (head === undefined) {
      return;
    }
    const { height } = head.header;
    const isFinal = this.feed.endsWithRemoval && height >= (this.cluster.removalHeight ?? Infinity);
    if (head.endIndex >= this.endIndex) {
      this.startScope?.abort();
      if (isFinal && !this.isBehind()) {
        // Fewer than f + 1 validators may retain the removal, and so report it.
        this.scope.abort(
          new ClientError("REVOKED", `the member is removed, and its inbox ends at index=${head.endIndex}`),
        );
      }
    } else if (isFinal || height >= (this.startHeight ?? Infinity)) {
      const message = `fromIndex=${this.endIndex} exceeds the end at index=${head.endIndex}`;
      this.scope.abort(new ClientError("NOT_FOUND", `${message}, so it may come from another cluster or member`));
    } else if (this.startScope === undefined) {
      const scope = (this.startScope = createScope(this.signal));
      queryCommitteeWithRetries(this.cluster, scope.signal, createEndQuery(this.cluster)).then(
        (end) => (this.startHeight = end.header.height),
        () => {
          scope.abort();
          this.startScope = undefined;
        },
      );
    }
  }

  private async pollHeads(link: Link): Promise<void> {
    while (!link.signal.aborted) {
      await this.pool.callLink(link, (signal) => this.pollHead(link, signal));
      if (this.source === undefined) {
        this.selectSource();
      }
      // All polls start together, so that most return one checkpoint, which is verified once.
      const delayMillis = POLL_INTERVAL_MILLIS - (this.cluster.clock.getMillis() % POLL_INTERVAL_MILLIS);
      await waitForDelay(this.cluster.clock, delayMillis + 1, link.signal).catch(() => {});
    }
  }

  private async pollHead(link: Link, signal: AbortSignal): Promise<void> {
    const getKnownHeight = () => this.newestHead?.header.height ?? 0n;
    const report = await this.feed.requestHead(link.channel, getKnownHeight(), signal);
    this.reportedEndIndexes.set(link, report.endIndex);
    if (report.checkpoint.length > 0 && decodeUnverifiedHeader(report.checkpoint).height > getKnownHeight()) {
      this.recordHead(report.verifyHead());
    }
  }

  /** Counts ticks and not elapsed time, so that a blocked event loop is not the source's fault. */
  private checkSource(): void {
    const { source } = this;
    if (source === undefined) {
      this.selectSource();
    } else if (!this.isBehind()) {
      source.delayMillis = source.measuredMillis = source.measuredEntryCount = 0;
      this.catchUpRates.clear();
      this.toleratedDelayMillis = MIN_TOLERATED_DELAY_MILLIS;
      const home = this.listCandidates().find((link) => this.isUsableHome(link));
      if (home !== undefined) {
        void this.streamBlocks(home);
      }
    } else if (this.bufferedBytes < MAX_BUFFERED_BYTES) {
      source.delayMillis += TICK_MILLIS;
      source.measuredMillis += TICK_MILLIS;
      if (source.delayMillis > this.toleratedDelayMillis && this.listCandidates().length > 0) {
        this.pool.recordError(source.link.validatorIndex, new Error(`index=${this.endIndex} is late`));
        this.toleratedDelayMillis = Math.min(2 * this.toleratedDelayMillis, MAX_TOLERATED_DELAY_MILLIS);
        this.failureMillis.set(source.link.validatorIndex, this.cluster.clock.getMillis());
        this.selectSource();
      }
    }
  }

  /** Returns the other links that claim to have the next entry, or all earlier ones if it is not known to exist. */
  private listCandidates(): Link[] {
    const knownEndIndex = this.newestHead?.endIndex ?? 0n;
    const minEndIndex = this.isBehind() ? this.endIndex + 1n : knownEndIndex;
    return this.pool
      .listLinks()
      .filter((link) => link !== this.source?.link && (this.reportedEndIndexes.get(link) ?? -1n) >= minEndIndex);
  }

  private isUsableHome({ validatorIndex }: Link): boolean {
    const sinceFailureMillis = this.cluster.clock.getMillis() - this.getFailureMillis(validatorIndex);
    return validatorIndex === this.cluster.homeIndex && sinceFailureMillis > HOME_RETURN_MILLIS;
  }

  private getFailureMillis(validatorIndex: number): number {
    return this.failureMillis.get(validatorIndex) ?? -Infinity;
  }

  /** Random, because a liar can be the nearest. Each candidate gets a turn before any gets a second. */
  private selectSource(): void {
    const candidates = this.listCandidates();
    const oldestMillis = Math.min(...candidates.map((link) => this.getFailureMillis(link.validatorIndex)));
    const link =
      candidates.find((candidate) => this.isUsableHome(candidate)) ??
      this.cluster.selectRandom(
        candidates.filter((candidate) => this.getFailureMillis(candidate.validatorIndex) === oldestMillis),
      );
    if (link !== undefined && !this.signal.aborted) {
      void this.streamBlocks(link);
    }
  }

  private async streamBlocks(link: Link): Promise<void> {
    const previous = this.source;
    const source: Source = {
      link,
      scope: createScope(link.signal),
      delayMillis: 0,
      measuredMillis: 0,
      measuredEntryCount: 0,
    };
    const { signal } = source.scope;
    this.source = source;
    previous?.scope.abort();
    const waitForCapacity = () => this.notifier.waitUntil(() => this.bufferedBytes < MAX_BUFFERED_BYTES, signal);
    try {
      await waitForCapacity();
      for await (const block of this.feed.openStream(link.channel, this.endIndex, signal)) {
        signal.throwIfAborted();
        this.addBlock(source, block);
        if (source.measuredMillis >= MEASUREMENT_MILLIS) {
          this.finishMeasurement(source);
        }
        // Otherwise, all received blocks are verified before any timer or socket of the process is served.
        await waitForDelay(this.cluster.clock, 0, signal);
        await waitForCapacity();
      }
      throw new Error("the validator ended the stream");
    } catch (error) {
      if (this.source === source && this.feed.endsWithRemoval && getApiErrorCode(error) === "REVOKED") {
        // That also ends a removed member's inbox. The head has the last watermark, so it is read before the refusal counts.
        await this.pool.callLink(link, async (callSignal) => {
          await this.pollHead(link, callSignal);
          await this.cluster.fetchEpochs(link.channel, callSignal);
          this.checkEnd();
        });
      }
      if (this.source === source) {
        this.source = undefined;
        this.failureMillis.set(link.validatorIndex, this.cluster.clock.getMillis());
        this.pool.failLink(link, error);
        this.selectSource();
      }
    }
  }

  /** Changes to a candidate that has no measurement, or was twice as fast. It follows a block, so no download is discarded. */
  private finishMeasurement(source: Source): void {
    const rate = source.measuredEntryCount / source.measuredMillis;
    this.catchUpRates.set(source.link.validatorIndex, rate);
    source.measuredMillis = source.measuredEntryCount = 0;
    const getRate = (link: Link) => this.catchUpRates.get(link.validatorIndex) ?? Infinity;
    const candidates = this.listCandidates();
    const highestRate = Math.max(...candidates.map(getRate));
    if (highestRate > 2 * rate) {
      const link = this.cluster.selectRandom(candidates.filter((candidate) => getRate(candidate) === highestRate))!;
      // That stands if it fails or withholds.
      this.catchUpRates.set(link.validatorIndex, 0);
      void this.streamBlocks(link);
    }
  }

  private addBlock(source: Source, block: VerifiedBlock): void {
    if (block.entries.length > 0) {
      const { timestampMillis } = block.header;
      const gainMillis = Number(timestampMillis - (source.timestampMillis ?? timestampMillis)) / MIN_CATCH_UP_FACTOR;
      source.delayMillis = Math.max(0, source.delayMillis - Math.max(0, gainMillis));
      source.timestampMillis = timestampMillis;
      source.measuredEntryCount += block.entries.length;
      this.blocks.push(block);
      this.bufferedBytes += computeBufferedBytes(block);
      this.endIndex = block.endIndex;
      this.pool.recordProgress();
    }
    this.recordHead(block);
  }
}

function computeBufferedBytes(block: VerifiedBlock): number {
  return block.entries.reduce((sum, entry) => sum + entry.payload.length + ENTRY_OVERHEAD_BYTES, 0);
}
