/** The order in which routes are used, and their replacement: rules 8, 9, 11 and 15 of docs/flow-control.md. */
import type { Cluster } from "../cluster/cluster.js";
import type { LinkPool } from "../cluster/link-pool.js";
import { computeFaultBound } from "../wire/epoch.js";
import { ActivityReports } from "./activity-reports.js";
import type { Route } from "./route.js";
import { PROMISED_LATENCY_MILLIS, type TimeoutEstimator } from "./timeout-estimator.js";

const WARM_LINK_COUNT = 7;
const MIN_AVOIDANCE_MILLIS = 12_000;
/** The avoidance doubles, because each return to a censor costs a timeout. */
const MAX_AVOIDANCE_MILLIS = 300_000;
const PROBE_INTERVAL_MILLIS = 5_000;
const MIN_REPLACEMENT_INTERVAL_MILLIS = 2_000;
/** The interval grows, because a pause of the cluster makes all gateways replace links at once. */
const MAX_REPLACEMENT_INTERVAL_MILLIS = 16_000;

/** The other links may be liars that grant little or nothing. This is before a wait can count as an overload. */
const AVOIDED_ROUTE_WAIT_MILLIS = 500;

/** A liar may grant without limit. */
const MAX_IN_FLIGHT_UNITS = 6;
/** What a validator gets until it has delivered an envelope. */
const TRIAL_COST = 16 << 10;
/** Standing credit is suspect in a shortage. */
const SHORTAGE_TRIAL_COST = 2 << 10;

/** An instruction that has waited this long is worth a trial of a faulty route. */
const TRIAL_WAIT_MILLIS = 100;
/** The time from a dropped copy until a trial, as a share of the avoidance. It doubles with each trial that fails. */
const TRIAL_DELAY_SHARE = 1 / 12;
/** Liars may begin together, and each may still deliver a copy that was sent this long after the first late one. */
const ONSET_MILLIS = 600;

interface Fault {
  /** When the validator was last found to have dropped a copy. */
  foundMillis: number;
  /** False while a rising latency may explain it. */
  isCertain: boolean;
  avoidanceMillis: number;
  endMillis: number;
  failedTrialCount: number;
}

interface Proof {
  /** When the newest copy was sent that the validator has certainly included. */
  sentMillis: number;
  receiptMillis: number;
  /** An earlier copy proves nothing, because a late one has followed it. */
  minSentMillis: number;
}

export class RouteSelector {
  readonly routes = new Set<Route>();
  readonly reports: ActivityReports;
  private primary: Route | undefined;
  /** By validator index, so that a liar gains nothing from a new connection. */
  private readonly faults = new Map<number, Fault>();
  private readonly proofs = new WeakMap<Route, Proof>();
  /** When the newest copy was sent that was certainly included. */
  private deliveredSentMillis = -Infinity;
  /** By validator index, whether it has delivered an envelope since its last fault. Absent before either. */
  private readonly hasDelivered = new Map<number, boolean>();
  private replacementMillis = -Infinity;

  constructor(
    private readonly cluster: Cluster,
    private readonly pool: LinkPool,
    private readonly timeouts: TimeoutEstimator,
  ) {
    this.reports = new ActivityReports(cluster, this.routes, (route, nowMillis) => this.isFaulty(route, nowMillis));
  }

  addRoute(route: Route): void {
    const isFirst = this.deliveredSentMillis === -Infinity && route.link.validatorIndex === this.cluster.homeIndex;
    this.primary = isFirst ? route : this.primary;
    this.proofs.set(route, {
      sentMillis: -Infinity,
      receiptMillis: -Infinity,
      minSentMillis: isFirst ? -Infinity : -Number.MAX_VALUE,
    });
    this.routes.add(route);
  }

  /** Home, the primary, and the others by distance. Then the avoided routes, by the time when they were last late. */
  listReadyRoutes(nowMillis: number): Route[] {
    const getLateMillis = (route: Route) =>
      this.reports.isInactive(route)
        ? Number.MAX_VALUE
        : this.isAvoided(route, nowMillis)
          ? route.lateMillis
          : -Infinity;
    const getDistance = (route: Route) =>
      route.isLagging(nowMillis)
        ? Number.MAX_VALUE
        : route.link.validatorIndex === this.cluster.homeIndex
          ? -2
          : route === this.primary
            ? -1
            : route.roundTripMillis;
    return [...this.routes]
      .filter((route) => route.isReady(nowMillis, route === this.primary))
      .sort((left, right) => getLateMillis(left) - getLateMillis(right) || getDistance(left) - getDistance(right));
  }

  /** The further cost that may be in flight there, whatever its credit. A faulty one gets one instruction. */
  computeRoom(route: Route, hasShortage: boolean, usualCost: number): number {
    const trialCost = !hasShortage
      ? Math.max(TRIAL_COST, usualCost)
      : route.hasStandingCredit()
        ? SHORTAGE_TRIAL_COST
        : TRIAL_COST;
    const { validatorIndex } = route.link;
    const hasDelivered =
      this.reports.isInQuorum(route, this.cluster.clock.getMillis()) ||
      (this.hasDelivered.get(validatorIndex) ?? (validatorIndex === this.cluster.homeIndex || undefined));
    const maxCost = MAX_IN_FLIGHT_UNITS * this.cluster.committee.parameters.max_unit_bytes;
    return (
      (hasDelivered === undefined ? Math.min(trialCost, maxCost) : hasDelivered ? maxCost : 1) - route.inFlightCost
    );
  }

  computeWarmLinkCount(): number {
    return Math.min(WARM_LINK_COUNT, 2 * computeFaultBound(this.cluster.committee.members.length) + 1);
  }

  isAvoided(route: Route, nowMillis: number): boolean {
    return (
      route.lateCopyCount > 0 ||
      this.reports.isOutsideQuorum(route, nowMillis) ||
      this.reports.isInactive(route) ||
      this.findFault(route, nowMillis) !== undefined
    );
  }

  /** It has dropped a copy, and no delay of the cluster explains that. */
  isFaulty(route: Route, nowMillis: number): boolean {
    return this.findFault(route, nowMillis)?.isCertain ?? false;
  }

  isProven(route: Route, nowMillis: number): boolean {
    const { sentMillis, receiptMillis, minSentMillis } = this.proofs.get(route)!;
    return (
      sentMillis >= minSentMillis &&
      !this.reports.isInactive(route) &&
      this.findFault(route, nowMillis) === undefined &&
      (route === this.primary || nowMillis - receiptMillis < 2 * this.timeouts.computeTimeoutMillis())
    );
  }

  /** Whether a faulty route has its first trial in flight, and may yet show that it has room. */
  isAwaitingTrial(nowMillis: number): boolean {
    return [...this.routes].some(
      (route) =>
        route.inFlightCost > 0 && this.isTrialDue(route, nowMillis) && this.getFault(route)!.failedTrialCount === 0,
    );
  }

  /**
   * A censor's false credit would make the gateway accept what no validator takes. So a faulty route comes last of all.
   *
   * @param waitMillis the age of the oldest instruction without a number, unless a resend waits
   * @param hasTimedOut nothing could be sent, although the other routes have had the time to grant credit
   */
  selectUsableRoutes(readyRoutes: Route[], nowMillis: number, waitMillis: number, hasTimedOut: boolean): Route[] {
    const isTrusted = (route: Route) => !this.isAvoided(route, nowMillis);
    const isFaultless = (route: Route) => !this.isFaulty(route, nowMillis);
    const filters = hasTimedOut
      ? []
      : waitMillis < AVOIDED_ROUTE_WAIT_MILLIS
        ? [isTrusted, isFaultless]
        : [isFaultless];
    // A route that is not ready counts too, because a near liar answers a status call first.
    const isUsable = filters.find((filter) => [...this.routes].some((route) => !route.isUnavailable && filter(route)));
    const mayTry = (route: Route) => waitMillis >= TRIAL_WAIT_MILLIS && this.isTrialDue(route, nowMillis);
    return isUsable === undefined ? readyRoutes : readyRoutes.filter((route) => isUsable(route) || mayTry(route));
  }

  /** Decides whether a copy of ageMillis, which exceeds the timeout, is late. The reports may be wrong, so they only lengthen that. */
  confirmTimeout(route: Route, ageMillis: number, nowMillis: number): boolean {
    return (
      this.reports.pollRoutes(nowMillis) &&
      (!this.reports.isInQuorum(route, nowMillis) ||
        ageMillis >= Math.max(2 * this.timeouts.computeTimeoutMillis(), PROMISED_LATENCY_MILLIS))
    );
  }

  /** @param sentMillis when the late copy was sent */
  markLate(route: Route, nowMillis: number, sentMillis: number): void {
    if (this.isProven(route, nowMillis)) {
      for (const other of this.routes) {
        const proof = this.proofs.get(other)!;
        const minSentMillis = other === route ? sentMillis : Math.min(nowMillis, sentMillis + ONSET_MILLIS);
        proof.minSentMillis = Math.max(proof.minSentMillis, minSentMillis);
      }
    }
    if (this.deliveredSentMillis - sentMillis > this.timeouts.computeReorderingMillis()) {
      this.recordDrop(route, nowMillis, sentMillis, true);
    }
    route.lateMillis = nowMillis;
    this.primary = route === this.primary ? undefined : this.primary;
    this.checkRoutes();
  }

  /** @param sentMillis when the dropped copy was sent */
  recordDrop(route: Route, nowMillis: number, sentMillis: number, isCertain: boolean): void {
    if (isCertain) {
      this.hasDelivered.set(route.link.validatorIndex, false);
    }
    const previous = this.getFault(route);
    if (this.findFault(route, nowMillis) !== undefined) {
      previous!.isCertain ||= isCertain;
      previous!.failedTrialCount += sentMillis > previous!.foundMillis ? 1 : 0;
      previous!.foundMillis = nowMillis;
    } else {
      const isRepeated = previous !== undefined && nowMillis - previous.endMillis < previous.avoidanceMillis;
      const avoidanceMillis = isRepeated
        ? Math.min(2 * previous.avoidanceMillis, MAX_AVOIDANCE_MILLIS)
        : MIN_AVOIDANCE_MILLIS;
      const endMillis = nowMillis + this.cluster.addJitter(avoidanceMillis);
      this.faults.set(route.link.validatorIndex, {
        foundMillis: nowMillis,
        isCertain,
        avoidanceMillis,
        endMillis,
        failedTrialCount: 0,
      });
    }
    route.lateMillis = nowMillis;
    this.primary = route === this.primary ? undefined : this.primary;
  }

  /** Neighbors fail together, and a new epoch may have replaced them. */
  checkRoutes(): void {
    this.reports.pollRoutes(this.cluster.clock.getMillis());
    for (const route of this.routes) {
      this.pool.probeLink(route.link, PROBE_INTERVAL_MILLIS);
    }
  }

  /**
   * The copy that went to route at sentMillis fits its block alone.
   *
   * @param isFirstCopy only then is that a proof, because an earlier copy and a rising latency explain it too
   */
  recordDelivery(route: Route, nowMillis: number, sentMillis: number, isFirstCopy: boolean): void {
    const { validatorIndex } = route.link;
    route.recordDelivery();
    const fault = this.findFault(route, nowMillis);
    if (isFirstCopy) {
      this.deliveredSentMillis = Math.max(this.deliveredSentMillis, sentMillis);
      const proof = this.proofs.get(route)!;
      proof.sentMillis = Math.max(proof.sentMillis, sentMillis);
      proof.receiptMillis = nowMillis;
      if (fault?.isCertain === false) {
        this.faults.delete(validatorIndex);
      } else if (fault !== undefined && sentMillis >= fault.foundMillis) {
        fault.endMillis = nowMillis;
      }
    }
    if (this.findFault(route, nowMillis) !== undefined) {
      return;
    }
    this.hasDelivered.set(validatorIndex, true);
    const primary =
      this.primary !== undefined && this.routes.has(this.primary) && this.primary.isReady(nowMillis, true)
        ? this.primary
        : undefined;
    if (
      primary === undefined ||
      (this.isProven(route, nowMillis) &&
        (validatorIndex === this.cluster.homeIndex || !this.isProven(primary, nowMillis)))
    ) {
      this.primary = route;
    }
  }

  /** Makes room for a validator that has no link, because all links may be liars'. */
  replaceSuspect(nowMillis: number, stallMillis: number): void {
    const intervalMillis = Math.min(
      Math.max(stallMillis / 4, MIN_REPLACEMENT_INTERVAL_MILLIS),
      MAX_REPLACEMENT_INTERVAL_MILLIS,
    );
    if (
      stallMillis < 2 * MIN_REPLACEMENT_INTERVAL_MILLIS ||
      nowMillis - this.replacementMillis < intervalMillis ||
      this.routes.size >= this.cluster.committee.members.length
    ) {
      return;
    }
    this.replacementMillis = nowMillis;
    this.checkRoutes();
    // A set iterates from its oldest element, and that route has had the most time to deliver.
    const isPromising = (route: Route) =>
      !this.isAvoided(route, nowMillis) &&
      (route.inFlightCost > 0 || nowMillis - (route.requestMillis ?? -Infinity) < MIN_REPLACEMENT_INTERVAL_MILLIS);
    const suspect = [...this.routes].find(
      (route) => route.link.validatorIndex !== this.cluster.homeIndex && !isPromising(route),
    );
    if (suspect !== undefined) {
      this.pool.replaceLink(suspect.link);
    }
  }

  private isTrialDue(route: Route, nowMillis: number): boolean {
    if (!this.isFaulty(route, nowMillis)) {
      return false;
    }
    const { foundMillis, avoidanceMillis, failedTrialCount } = this.getFault(route)!;
    return nowMillis - foundMillis >= TRIAL_DELAY_SHARE * avoidanceMillis * 2 ** failedTrialCount;
  }

  private findFault(route: Route, nowMillis: number): Fault | undefined {
    const fault = this.getFault(route);
    return fault !== undefined && nowMillis < fault.endMillis ? fault : undefined;
  }

  private getFault(route: Route) {
    return this.faults.get(route.link.validatorIndex);
  }
}
