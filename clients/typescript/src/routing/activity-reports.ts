/**
 * What the links' statuses say about the validators that create units: rule 14 of docs/flow-control.md. Each conclusion needs all
 * reports, so a liar can only prevent it.
 */
import type { Cluster } from "../cluster/cluster.js";
import { computeQuorumSize } from "../wire/epoch.js";
import type { Route } from "./route.js";

/** With a third of the active validators lying, this many copies are all lost with MAX_LOSS_PROBABILITY. */
const MAX_COPY_COUNT = 4;
const MAX_LOSS_PROBABILITY = 1 / 81;
/** Validators of release 0.4.0 report nothing, so every slowdown would multiply their load by any higher count. */
const UNREPORTED_COPY_COUNT = 2;
const VALIDITY_MILLIS = 5_000;
/** A validator notices an inactive peer after three rounds, so the first poll of a fault may be too early. */
const SECOND_POLL_MILLIS = 700;
const MIN_REPORT_COUNT = 2;
/** A decision waits this long for MIN_REPORT_COUNT reports. */
const MAX_WAIT_MILLIS = 200;
/** While home is inactive, a gateway with traffic asks this often whether it has returned. */
const HOME_POLL_INTERVAL_MILLIS = 15_000;

class Poll {
  readonly reporters = new Set<Route>();
  /** Neither set depends on what a validator says about itself. */
  readonly listedIndexes = new Set<number>();
  readonly omittedIndexes = new Set<number>();
  /** It omits the empty reports, which state a pause. */
  reportCount = 0;

  constructor(
    readonly startMillis: number,
    readonly isSecond: boolean,
  ) {}
}

export class ActivityReports {
  private poll = new Poll(-Infinity, false);
  private isSupported = false;
  /** Those that the last conclusive poll has not listed, until a report does. */
  private readonly inactiveIndexes = new Set<number>();

  constructor(
    private readonly cluster: Cluster,
    private readonly routes: ReadonlySet<Route>,
  ) {}

  /** Asks all links for their status, unless the last reports still count. Returns false while a decision should wait for those. */
  pollRoutes(nowMillis: number): boolean {
    if (!this.isValid(nowMillis)) {
      this.startPoll(nowMillis, false);
    }
    return (
      !this.isSupported ||
      this.poll.reporters.size >= Math.min(MIN_REPORT_COUNT, this.routes.size) ||
      nowMillis - this.poll.startMillis >= MAX_WAIT_MILLIS
    );
  }

  /** Like pollRoutes, before further copies are sent. */
  confirmReports(nowMillis: number): boolean {
    const ageMillis = nowMillis - this.poll.startMillis;
    const isDue = !this.poll.isSecond && ageMillis >= SECOND_POLL_MILLIS && ageMillis < 2 * SECOND_POLL_MILLIS;
    if (isDue && this.isSupported && this.computeCopyCount(nowMillis) > 1) {
      this.startPoll(nowMillis, true);
    }
    return this.pollRoutes(nowMillis);
  }

  checkHome(nowMillis: number): void {
    const hasInactiveHome = [...this.routes].some(
      (route) => route.link.validatorIndex === this.cluster.homeIndex && this.isInactive(route),
    );
    if (hasInactiveHome && nowMillis - this.poll.startMillis >= HOME_POLL_INTERVAL_MILLIS) {
      this.startPoll(nowMillis, false);
    }
  }

  recordReport(route: Route, activeValidators: Buffer, nowMillis: number): void {
    const { poll } = this;
    this.isSupported = true;
    if (!this.isValid(nowMillis) || poll.reporters.has(route)) {
      return;
    }
    poll.reporters.add(route);
    if (activeValidators.length === 0) {
      return;
    }
    poll.reportCount++;
    for (const { memberIndex } of this.cluster.committee.members) {
      if (memberIndex !== route.link.validatorIndex) {
        const isListed = ((activeValidators[memberIndex >> 3] ?? 0) >> (memberIndex % 8)) & 1;
        (isListed ? poll.listedIndexes : poll.omittedIndexes).add(memberIndex);
      }
      if (poll.listedIndexes.has(memberIndex)) {
        this.inactiveIndexes.delete(memberIndex);
      } else if (this.hasReports(nowMillis)) {
        this.inactiveIndexes.add(memberIndex);
      }
    }
  }

  /** How many copies on active links an envelope needs. */
  computeCopyCount(nowMillis: number): number {
    if (!this.hasReports(nowMillis)) {
      return this.isSupported ? MAX_COPY_COUNT : UNREPORTED_COPY_COUNT;
    }
    // At least a quorum is honest.
    const liarShare = Math.max(
      0,
      1 - computeQuorumSize(this.cluster.committee.members.length) / this.poll.listedIndexes.size,
    );
    let copyCount = 1;
    while (copyCount < MAX_COPY_COUNT && liarShare ** copyCount > MAX_LOSS_PROBABILITY) {
      copyCount++;
    }
    return copyCount;
  }

  /** Whether every report of a poll since receiptMillis says that the cluster has paused. */
  isPaused(receiptMillis: number, nowMillis: number): boolean {
    const { reportCount, reporters, startMillis } = this.poll;
    return (
      reportCount === 0 && reporters.size >= MIN_REPORT_COUNT && receiptMillis < startMillis && this.isValid(nowMillis)
    );
  }

  isInactive(route: Route): boolean {
    return this.inactiveIndexes.has(route.link.validatorIndex);
  }

  /** Whether its validator is one of only a quorum of active ones. */
  isHonest(route: Route, nowMillis: number): boolean {
    return (
      this.hasReports(nowMillis) &&
      !this.poll.omittedIndexes.has(route.link.validatorIndex) &&
      this.computeCopyCount(nowMillis) === 1
    );
  }

  private isValid(nowMillis: number): boolean {
    return nowMillis - this.poll.startMillis < VALIDITY_MILLIS;
  }

  private hasReports(nowMillis: number): boolean {
    return this.poll.reportCount >= MIN_REPORT_COUNT && this.isValid(nowMillis);
  }

  private startPoll(nowMillis: number, isSecond: boolean): void {
    this.poll = new Poll(nowMillis, isSecond);
    this.routes.forEach((route) => route.requestStatus(0));
  }
}
