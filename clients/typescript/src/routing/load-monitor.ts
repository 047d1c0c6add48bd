/** Decides whether the gateway is in a surge or overloaded: rules 4 to 7 of docs/flow-control.md. */
import { RateWindow } from "./rate-window.js";
import type { Supply } from "./route.js";

const MIN_REQUEST_COST = 2048;
const MIN_SURGE_COST = 4096;
const MEAN_WINDOW_MILLIS = 20_000;
const OVERLOAD_MILLIS = 2_000;
/** Long enough to have asked every link, so that one offer of credit refutes a liar's claim. */
const OVERLOAD_WAIT_MILLIS = 700;
/** The promised latency: a backlog of more receipts than this, and older than this, is excessive. */
const MAX_BACKLOG_MILLIS = 3_000;
const EXCESS_MILLIS = 3_500;
const ACCEPTED_RECEIPT_MILLIS = 2_000;
/** Keeps receipts, and so the limit's own input, from stopping. */
const MIN_ACCEPTED_COUNT = 4;

export class LoadMonitor {
  private readonly arrivalCosts = new RateWindow(MEAN_WINDOW_MILLIS);
  private readonly receiptCounts = new RateWindow(MAX_BACKLOG_MILLIS);
  private firstArrivalMillis = Infinity;
  private lastReceipts = { millis: -Infinity, gapMillis: 0 };
  private overloadEndMillis = -Infinity;
  private excess: { firstBacklogCount: number; durationMillis: number } | undefined;

  recordArrival(nowMillis: number, cost: number): void {
    this.firstArrivalMillis = Math.min(this.firstArrivalMillis, nowMillis);
    this.arrivalCosts.addAmount(nowMillis, cost);
  }

  /** @param isSlow blocks are slow or credit is scarce, which may explain a backlog without an overload */
  recordReceipts(
    nowMillis: number,
    receiptCount: number,
    backlog: { count: number; ageMillis: number },
    isSlow: boolean,
  ): void {
    this.receiptCounts.addAmount(nowMillis, receiptCount);
    const gapMillis = nowMillis - this.lastReceipts.millis;
    // A pause is no evidence of overload. It is longer than the previous gap, unless that was a pause too.
    const countedMillis = Math.min(gapMillis, this.lastReceipts.gapMillis, EXCESS_MILLIS / 2);
    this.lastReceipts = { millis: nowMillis, gapMillis };
    if (
      backlog.ageMillis <= MAX_BACKLOG_MILLIS ||
      backlog.count <= this.receiptCounts.computeSum(nowMillis, MAX_BACKLOG_MILLIS)
    ) {
      this.excess = undefined;
    } else if (this.excess === undefined || backlog.count < this.excess.firstBacklogCount) {
      this.excess = { firstBacklogCount: backlog.count, durationMillis: 0 };
    } else {
      this.excess.durationMillis += countedMillis;
      if (this.excess.durationMillis >= (isSlow ? 3 : 1) * EXCESS_MILLIS) {
        this.overloadEndMillis = nowMillis + OVERLOAD_MILLIS;
      }
    }
  }

  /**
   * No link has credit for an instruction.
   *
   * @param supplies the links' current statements
   * @param isRefuted a responsive link that is not late has unused standing credit, or too few links exist
   */
  recordWait(nowMillis: number, waitMillis: number, supplies: Supply[], isRefuted = false): void {
    const claimCount = supplies.filter((supply) => supply === "OVERLOADED").length;
    const hasMajority = 2 * claimCount > supplies.filter((supply) => supply !== "LAGGING").length;
    const hasEvidence = claimCount >= 2 && waitMillis >= OVERLOAD_WAIT_MILLIS && !isRefuted;
    if (hasMajority && (hasEvidence || this.isOverloaded(nowMillis))) {
      this.overloadEndMillis = nowMillis + OVERLOAD_MILLIS;
    }
  }

  isOverloaded(nowMillis: number): boolean {
    return nowMillis < this.overloadEndMillis;
  }

  isSurge(nowMillis: number): boolean {
    const ageMillis = Math.min(Math.max(nowMillis - this.firstArrivalMillis, 1_000), MEAN_WINDOW_MILLIS);
    const meanCost = this.arrivalCosts.computeSum(nowMillis, MEAN_WINDOW_MILLIS) / (ageMillis / 1_000);
    return this.arrivalCosts.computeSum(nowMillis, 1_000) > 2 * meanCost + MIN_SURGE_COST;
  }

  /** The most instructions that may have a number and no outcome. */
  computeAcceptedLimit(nowMillis: number): number {
    return this.isOverloaded(nowMillis)
      ? this.receiptCounts.computeSum(nowMillis, ACCEPTED_RECEIPT_MILLIS) + MIN_ACCEPTED_COUNT
      : Infinity;
  }

  computeRequestCost(nowMillis: number, waitingCost: number): number {
    return Math.min(
      Math.max(waitingCost, this.arrivalCosts.computeSum(nowMillis, 1_000), MIN_REQUEST_COST),
      2 ** 31 - 1,
    );
  }

  computeArrivalCost(nowMillis: number, ageMillis: number): number {
    return this.arrivalCosts.computeSum(nowMillis, ageMillis);
  }

  computeRequestIntervalMillis(nowMillis: number): number {
    return this.isOverloaded(nowMillis) ? 250 : this.isSurge(nowMillis) ? 100 : 4;
  }

  getReceiptsPerSecond(nowMillis: number): number {
    return this.receiptCounts.computeSum(nowMillis, 1_000);
  }
}
