/** The time after which a copy is late, and which copy a block has included: rules 10 and 15 of docs/flow-control.md. */
import type { BlockHeader } from "../wire/checkpoint.js";
import type { Copy } from "./sent-envelopes.js";

export const PROMISED_LATENCY_MILLIS = 3_000;
const SAMPLE_WEIGHT = 1 / 8;
const OFFSET_WEIGHT = 1 / 4;
const WITNESS_COUNT = 3;
const MIN_TIMEOUT_MILLIS = 600;
export const SHORTAGE_TIMEOUT_MILLIS = 2_000;
const SLOW_BLOCK_MILLIS = 400;
/** A wait for a receipt that exceeds the time of its blocks by this much shows a pause of the cluster. */
const PAUSE_MILLIS = 2_000;

export interface Verdict {
  /** The only copy that fits the block's timestamp. */
  includedCopy: Copy | undefined;
  /** An honest validator would have put these into an earlier block. A rising latency explains the uncertain ones too. */
  droppedCopies: { copy: Copy; isCertain: boolean }[];
}

export class TimeoutEstimator {
  latencyMillis = 1_100;
  /** When the first receipt after the last pause arrived. */
  pauseEndMillis = -Infinity;
  private sampleCount = 0;
  /** The last latency of each of the validators that have had a first copy most recently. */
  private witnesses: { validatorIndex: number; latencyMillis: number }[] = [];
  private blockIntervalMillis = 150;
  /** The mean of a block's timestamp minus the time when an included copy was sent. */
  private clockOffsetMillis: number | undefined;
  private previous: { header: BlockHeader; receiptMillis: number } | undefined;

  /** @param getShortage returns what lengthens the timeout at present */
  constructor(private readonly getShortage: () => { isOverloaded: boolean; batchMillis: number }) {}

  /** @param waitedMillis the age of the oldest instruction that had no receipt */
  recordHeader(header: BlockHeader, nowMillis: number, waitedMillis: number): void {
    const previous = this.previous;
    const blockCount = Number(header.height - (previous?.header.height ?? header.height));
    const unexplainedMillis =
      nowMillis - (previous?.receiptMillis ?? nowMillis) - blockCount * this.blockIntervalMillis;
    if (Math.min(waitedMillis, unexplainedMillis) > PAUSE_MILLIS) {
      this.pauseEndMillis = nowMillis;
    }
    if (blockCount > 0) {
      const intervalMillis = Number(header.timestampMillis - previous!.header.timestampMillis) / blockCount;
      this.blockIntervalMillis +=
        SAMPLE_WEIGHT * (Math.min(intervalMillis, SHORTAGE_TIMEOUT_MILLIS) - this.blockIntervalMillis);
    }
    this.previous = { header, receiptMillis: nowMillis };
  }

  /** @param copies those of an envelope in the block of header, oldest first */
  judgeCopies(copies: Copy[], header: BlockHeader, nowMillis: number): Verdict {
    const [first] = copies;
    if (first === undefined || first.sentMillis < this.pauseEndMillis) {
      return { includedCopy: copies.length === 1 ? first : undefined, droppedCopies: [] };
    }
    const { validatorIndex } = first.route.link;
    const offsetMillis = Number(header.timestampMillis) - first.sentMillis;
    if (this.clockOffsetMillis === undefined && copies.length > 1) {
      // The next envelopes get another validator and a longer timeout, until one needs no second copy.
      this.recordLatency(validatorIndex, nowMillis - first.sentMillis, true);
      return { includedCopy: undefined, droppedCopies: [{ copy: first, isCertain: false }] };
    }
    this.clockOffsetMillis ??= offsetMillis;
    const estimateMillis = Math.min(nowMillis, Number(header.timestampMillis) - this.clockOffsetMillis);
    const candidates = this.listCandidates(copies, estimateMillis);
    const likeliest = candidates.at(-1)!;
    const computeExcess = (copy: Copy) => (estimateMillis - copy.sentMillis) / this.computeReorderingMillis();
    const droppedCopies = candidates
      .filter((copy) => copy.sentMillis < likeliest.sentMillis && computeExcess(copy) > 1)
      .map((copy) => ({ copy, isCertain: computeExcess(copy) > 2 }));
    const isCertain =
      candidates.length - droppedCopies.length === 1 && (likeliest === copies.at(-1) || computeExcess(likeliest) <= 1);
    this.recordLatency(validatorIndex, nowMillis - likeliest.sentMillis, isCertain);
    // A wrong offset would cause further wrong verdicts, so no verdict on a later copy feeds it.
    if (isCertain && likeliest === first) {
      this.clockOffsetMillis += OFFSET_WEIGHT * (offsetMillis - this.clockOffsetMillis);
    }
    return { includedCopy: isCertain ? likeliest : undefined, droppedCopies };
  }

  /** False until an envelope's only copy has related the blocks' timestamps to the own clock. */
  canJudgeCopies(): boolean {
    return this.clockOffsetMillis !== undefined;
  }

  hasSlowBlocks(): boolean {
    return this.blockIntervalMillis > SLOW_BLOCK_MILLIS;
  }

  /** By how much a copy at one honest validator may overtake a copy at another. */
  computeReorderingMillis(): number {
    return Math.max(MIN_TIMEOUT_MILLIS, 4 * this.blockIntervalMillis);
  }

  /** A liar can raise the latency, but neither the certified block interval nor the latency of other validators. */
  computeTimeoutMillis(): number {
    const { isOverloaded, batchMillis } = this.getShortage();
    const witnessedMillis =
      this.witnesses.length < WITNESS_COUNT ? 0 : Math.min(...this.witnesses.map((witness) => witness.latencyMillis));
    const maxMillis = Math.min(Math.max(20 * this.blockIntervalMillis, 1.4 * witnessedMillis + 200, 1_400), 5_000);
    return Math.max(
      Math.min(1.2 * this.latencyMillis + 200, maxMillis) + batchMillis,
      isOverloaded ? SHORTAGE_TIMEOUT_MILLIS : MIN_TIMEOUT_MILLIS,
    );
  }

  /** The first copy, and those that were not sent too late for a block whose copies were sent at about estimateMillis. */
  private listCandidates(copies: Copy[], estimateMillis: number): Copy[] {
    const candidates = copies.slice(0, 1);
    for (const copy of copies.slice(1)) {
      const previousGapMillis = estimateMillis - candidates.at(-1)!.sentMillis;
      if (copy.sentMillis - estimateMillis <= Math.max(this.computeTimeoutMillis() / 8, previousGapMillis / 2)) {
        candidates.push(copy);
      }
    }
    return candidates;
  }

  /** @param validatorIndex that of the envelope's first copy */
  private recordLatency(validatorIndex: number, latencyMillis: number, isCertain: boolean): void {
    const timeoutMillis = this.computeTimeoutMillis();
    // One outage must not dominate the average.
    latencyMillis = Math.min(latencyMillis, 2 * timeoutMillis);
    // A spurious timeout shows that the average is outdated.
    const weight = isCertain && latencyMillis > timeoutMillis ? 1 : Math.max(SAMPLE_WEIGHT, 1 / ++this.sampleCount);
    this.latencyMillis += weight * (latencyMillis - this.latencyMillis);
    if (isCertain) {
      const others = this.witnesses.filter((witness) => witness.validatorIndex !== validatorIndex);
      this.witnesses = [...others, { validatorIndex, latencyMillis }].slice(-WITNESS_COUNT);
    }
  }
}
