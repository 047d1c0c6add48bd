/** What the links' statuses say about the validators that create units: rule 14 of docs/flow-control.md. */
import type { Cluster } from "../cluster/cluster.js";
import { computeFaultBound, computeQuorumSize } from "../wire/epoch.js";
import type { Route } from "./route.js";

/** With a third of the active validators lying, this many copies are all lost with MAX_LOSS_PROBABILITY. */
const MAX_COPY_COUNT = 4;
const MAX_LOSS_PROBABILITY = 1 / 81;
/** Validators of release 0.4.0 report nothing, so every slowdown would multiply their load by any higher count. */
const UNREPORTED_COPY_COUNT = 2;
const VALIDITY_MILLIS = 5_000;
/** A validator notices an inactive peer after three rounds, so a poll may be too early. It is repeated at this interval. */
const REPETITION_MILLIS = 500;
const REPETITION_END_MILLIS = 2_500;
const MIN_REPORT_COUNT = 2;
/** A decision waits this long for MIN_REPORT_COUNT reports. */
const MAX_WAIT_MILLIS = 200;
/** While home is inactive, a gateway with traffic asks this often whether it has returned. */
const HOME_POLL_INTERVAL_MILLIS = 15_000;

class Poll {
  readonly reporters = new Set<Route>();
  /** No set depends on what a validator says about itself. */
  readonly listedIndexes = new Set<number>();
  /** Those that a report omits which lists at most a quorum. */
  readonly omittedIndexes = new Set<number>();
  /** The routes whose reports list more than a quorum. */
  readonly dissenters = new Set<Route>();
  quorumReportCount = 0;
  /** It omits the empty reports, which state a pause. */
  reportCount = 0;

  constructor(
    readonly startMillis: number,
    /** When the poll began that this one repeats. */
    readonly firstMillis: number,
  ) {}
}

export class ActivityReports {
  private poll = new Poll(-Infinity, -Infinity);
  private isSupported = false;
  /** Those that the last conclusive poll has not listed, until a report does. */
  private readonly inactiveIndexes = new Set<number>();

  constructor(
    private readonly cluster: Cluster,
    private readonly routes: ReadonlySet<Route>,
    private readonly isFaulty: (route: Route, nowMillis: number) => boolean,
  ) {}

  /** Asks all links for their status, unless the last reports still count. Returns false while a decision should wait for those. */
  pollRoutes(nowMillis: number): boolean {
    if (!this.isValid(nowMillis)) {
      this.startPoll(nowMillis);
    }
    return (
      !this.isSupported ||
      this.poll.reporters.size >= Math.min(MIN_REPORT_COUNT, this.routes.size) ||
      nowMillis - this.poll.startMillis >= MAX_WAIT_MILLIS
    );
  }

  /** Like pollRoutes, before further copies are sent. */
  confirmReports(nowMillis: number): boolean {
    const { startMillis, firstMillis } = this.poll;
    const mayBeEarly = this.computeCopyCount(nowMillis) >= (startMillis === firstMillis ? 2 : MAX_COPY_COUNT);
    const isDue = nowMillis - startMillis >= REPETITION_MILLIS && nowMillis - firstMillis < REPETITION_END_MILLIS;
    if (mayBeEarly && isDue && this.isSupported && !this.hasQuorumReports(nowMillis)) {
      this.startPoll(nowMillis, firstMillis);
    }
    return this.pollRoutes(nowMillis);
  }

  checkHome(nowMillis: number): void {
    const hasInactiveHome = [...this.routes].some(
      (route) => route.link.validatorIndex === this.cluster.homeIndex && this.isInactive(route),
    );
    if (hasInactiveHome && nowMillis - this.poll.startMillis >= HOME_POLL_INTERVAL_MILLIS) {
      this.startPoll(nowMillis);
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
    const indexes = this.cluster.committee.members.map((member) => member.memberIndex);
    const isListed = (index: number) => (((activeValidators[index >> 3] ?? 0) >> (index % 8)) & 1) === 1;
    const others = indexes.filter((index) => index !== route.link.validatorIndex);
    const omitted = others.filter((index) => !isListed(index));
    others.filter(isListed).forEach((index) => poll.listedIndexes.add(index));
    if (omitted.length < computeFaultBound(indexes.length)) {
      poll.dissenters.add(route);
    } else if (!this.isFaulty(route, nowMillis)) {
      omitted.forEach((index) => poll.omittedIndexes.add(index));
      poll.quorumReportCount++;
    }
    for (const index of indexes) {
      if (poll.listedIndexes.has(index)) {
        this.inactiveIndexes.delete(index);
      } else if (this.hasReports(nowMillis)) {
        this.inactiveIndexes.add(index);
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

  /** Whether several reports list at most a quorum. Either all of those are honest, or a dissenter is. */
  hasQuorumReports(nowMillis: number): boolean {
    return this.poll.quorumReportCount >= MIN_REPORT_COUNT && this.isValid(nowMillis);
  }

  isInQuorum(route: Route, nowMillis: number): boolean {
    return (
      this.hasQuorumReports(nowMillis) &&
      !this.poll.omittedIndexes.has(route.link.validatorIndex) &&
      !this.isFaulty(route, nowMillis)
    );
  }

  /** Whether another route is in the quorum, and this one is not. */
  isOutsideQuorum(route: Route, nowMillis: number): boolean {
    const isUsable = (other: Route) =>
      !other.isUnavailable && other.lateCopyCount === 0 && this.isInQuorum(other, nowMillis);
    return this.hasQuorumReports(nowMillis) && !this.isInQuorum(route, nowMillis) && [...this.routes].some(isUsable);
  }

  getDissenters(): ReadonlySet<Route> {
    return this.poll.dissenters;
  }

  private isValid(nowMillis: number): boolean {
    return nowMillis - this.poll.startMillis < VALIDITY_MILLIS;
  }

  private hasReports(nowMillis: number): boolean {
    return this.poll.reportCount >= MIN_REPORT_COUNT && this.isValid(nowMillis);
  }

  private startPoll(nowMillis: number, firstMillis = nowMillis): void {
    this.poll = new Poll(nowMillis, firstMillis);
    this.routes.forEach((route) => route.requestStatus(0));
  }
}
