/** The time after which an envelope is late: rule 10 of docs/flow-control.md. */
import type { BlockHeader } from "../wire/checkpoint.js";

const SAMPLE_WEIGHT = 1 / 8;
const MIN_TIMEOUT_MILLIS = 600;
const SHORTAGE_TIMEOUT_MILLIS = 2_000;
const SLOW_BLOCK_MILLIS = 400;

export class TimeoutEstimator {
  private latencyMillis = 1_100;
  private blockIntervalMillis = 150;
  private previousHeader: BlockHeader | undefined;

  /** Measure from an envelope's first copy. Otherwise a timeout below the true latency would never grow. */
  recordLatency(latencyMillis: number): void {
    // One outage must not dominate the average.
    this.latencyMillis += SAMPLE_WEIGHT * (Math.min(latencyMillis, 2 * SHORTAGE_TIMEOUT_MILLIS) - this.latencyMillis);
  }

  recordHeader(header: BlockHeader): void {
    const previous = this.previousHeader;
    if (previous !== undefined && header.height > previous.height) {
      const intervalMillis =
        Number(header.timestampMillis - previous.timestampMillis) / Number(header.height - previous.height);
      this.blockIntervalMillis +=
        SAMPLE_WEIGHT * (Math.min(intervalMillis, SHORTAGE_TIMEOUT_MILLIS) - this.blockIntervalMillis);
    }
    this.previousHeader = header;
  }

  hasSlowBlocks(): boolean {
    return this.blockIntervalMillis > SLOW_BLOCK_MILLIS;
  }

  /** A liar can raise the latency, but not the certified block interval. */
  computeTimeoutMillis(hasShortage: boolean, batchMillis: number): number {
    const maxMillis = Math.min(Math.max(12 * this.blockIntervalMillis, 1_000), 5_000);
    return Math.max(
      Math.min(1.2 * this.latencyMillis + 200, maxMillis) + batchMillis,
      hasShortage ? SHORTAGE_TIMEOUT_MILLIS : MIN_TIMEOUT_MILLIS,
    );
  }
}
