/** Further copies of the envelopes that only unproven links have: rule 16 of docs/flow-control.md. */
import type { Cluster } from "../cluster/cluster.js";
import type { Envelope } from "../gateway/outbox.js";
import type { RouteSelector } from "./route-selector.js";
import type { Route } from "./route.js";
import type { Copy, SentEnvelopes } from "./sent-envelopes.js";
import { PROMISED_LATENCY_MILLIS, type TimeoutEstimator } from "./timeout-estimator.js";

/** The age at which an envelope gets its second copy. */
const FIRST_AGE_MILLIS = 750;
/** A receipt or a proof cancels the later copies. */
const STAGGER_MILLIS = 250;
/** A copy that would be final later than this is not worth its load. */
const MAX_LATENCY_MILLIS = 3_600;
/** The copies of one scan share their requests. */
const SCAN_INTERVAL_MILLIS = 50;

export interface Hedges {
  envelopesByRoute: Map<Route, Envelope[]>;
  /** The cost of the copies for which no route has credit. */
  blockedCost: number;
  /** The routes that could take those, in the order of preference. */
  blockedRoutes: Set<Route>;
}

export class Hedger {
  private nextScanMillis = -Infinity;
  private sample: { envelope: Envelope; endMillis: number } | undefined;

  constructor(
    private readonly cluster: Cluster,
    private readonly sentEnvelopes: SentEnvelopes,
    private readonly selector: RouteSelector,
    private readonly timeouts: TimeoutEstimator,
  ) {}

  /** @param silenceMillis how long instructions have been open without any receipt */
  assignCopies(
    readyRoutes: Route[],
    nowMillis: number,
    silenceMillis: number,
    computeCredit: (route: Route) => number,
  ): Hedges {
    const hedges: Hedges = { envelopesByRoute: new Map(), blockedCost: 0, blockedRoutes: new Set() };
    const { reports } = this.selector;
    // Grants are left to regular copies.
    const routes = readyRoutes.filter(
      (route) => route.hasStandingCredit() && !this.selector.isFaulty(route, nowMillis) && !reports.isInactive(route),
    );
    if (routes.length === 0 || nowMillis < this.nextScanMillis || this.suspectsPause(nowMillis, silenceMillis)) {
      return hedges;
    }
    this.nextScanMillis = nowMillis + SCAN_INTERVAL_MILLIS;
    const hasProvenRoute = routes.some((route) => this.selector.isProven(route, nowMillis));
    let credits: Map<Route, number> | undefined;
    for (const { envelope, startMillis, copies } of this.sentEnvelopes.listFlights(nowMillis - FIRST_AGE_MILLIS)) {
      if (
        !this.needsCopy(copies, nowMillis - startMillis, hasProvenRoute, nowMillis) ||
        this.tryReserveSample(envelope, copies, nowMillis)
      ) {
        continue;
      }
      // A single copy on a proven link costs less than a poll.
      if (!hasProvenRoute && !reports.confirmReports(nowMillis)) {
        this.nextScanMillis = nowMillis;
        break;
      }
      credits ??= new Map(this.shuffleRoutes(routes, nowMillis).map((route) => [route, computeCredit(route)]));
      const candidates = [...credits.keys()].filter((route) => this.isUseful(route, copies, nowMillis));
      const route = candidates.find((candidate) => credits!.get(candidate)! > 0);
      if (route === undefined) {
        hedges.blockedCost += envelope.cost;
        candidates.forEach((candidate) => hedges.blockedRoutes.add(candidate));
      } else {
        credits.set(route, credits.get(route)! - envelope.cost);
        const envelopes = hedges.envelopesByRoute.get(route) ?? [];
        envelopes.push(envelope);
        hedges.envelopesByRoute.set(route, envelopes);
      }
    }
    return hedges;
  }

  private suspectsPause(nowMillis: number, silenceMillis: number): boolean {
    return (
      silenceMillis >= PROMISED_LATENCY_MILLIS ||
      nowMillis - this.timeouts.pauseEndMillis < PROMISED_LATENCY_MILLIS ||
      this.selector.reports.isPaused(nowMillis - silenceMillis, nowMillis)
    );
  }

  private needsCopy(copies: Copy[], ageMillis: number, hasProvenRoute: boolean, nowMillis: number): boolean {
    const { selector } = this;
    const { reports } = selector;
    const holders = copies.filter((copy) => !copy.isLost).map((copy) => copy.route);
    const isInQuorum = holders.some((route) => reports.isInQuorum(route, nowMillis));
    const isDisputed = isInQuorum && reports.getDissenters().size > 0;
    // The quorum's longer timeout would otherwise keep a censor's proof valid.
    const isProven =
      holders.some((route) => selector.isProven(route, nowMillis)) &&
      !(isDisputed && ageMillis >= this.timeouts.computeTimeoutMillis());
    if (isProven || ageMillis + this.timeouts.latencyMillis > MAX_LATENCY_MILLIS) {
      return false;
    }
    const scheduledCount = 2 + Math.floor((ageMillis - FIRST_AGE_MILLIS) / STAGGER_MILLIS);
    const activeCount = holders.filter((route) => !reports.isInactive(route)).length;
    const isDue =
      activeCount < Math.min(scheduledCount, reports.computeCopyCount(nowMillis)) + (hasProvenRoute ? 1 : 0);
    return reports.hasQuorumReports(nowMillis) ? !isInQuorum || (isDisputed && isDue) : isDue;
  }

  /** A copy on a dissenter either reaches an honest validator that is needed, or costs the honest ones nothing. */
  private isUseful(route: Route, copies: Copy[], nowMillis: number): boolean {
    const { reports } = this.selector;
    if (copies.some((copy) => copy.route === route)) {
      return false;
    }
    return copies.some((copy) => !copy.isLost && reports.isInQuorum(copy.route, nowMillis))
      ? reports.getDissenters().has(route)
      : !reports.isOutsideQuorum(route, nowMillis);
  }

  /** Until copies can be judged, one envelope at a time keeps its only copy for a whole timeout. */
  private tryReserveSample(envelope: Envelope, copies: Copy[], nowMillis: number): boolean {
    if (this.timeouts.canJudgeCopies() || copies.length > 1 || copies[0]!.isLate) {
      return false;
    }
    if (nowMillis >= (this.sample?.endMillis ?? -Infinity)) {
      this.sample = { envelope, endMillis: copies[0]!.sentMillis + this.timeouts.computeTimeoutMillis() };
    }
    return this.sample!.envelope === envelope;
  }

  /** The proven routes, the others at random, because liars may be the nearest, and then the avoided ones. */
  private shuffleRoutes(routes: Route[], nowMillis: number): Route[] {
    const remaining = [...routes];
    const shuffled = routes.flatMap(() =>
      remaining.splice(remaining.indexOf(this.cluster.selectRandom(remaining)!), 1),
    );
    const computeRank = (route: Route) =>
      this.selector.isAvoided(route, nowMillis) ? 2 : this.selector.isProven(route, nowMillis) ? 0 : 1;
    return shuffled.sort((left, right) => computeRank(left) - computeRank(right));
  }
}
