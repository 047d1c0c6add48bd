/** The order in which routes are used, and their replacement: rules 8, 9 and 11 of docs/flow-control.md. */
import type { Cluster } from "../cluster/cluster.js";
import type { LinkPool } from "../cluster/link-pool.js";
import { computeFaultBound } from "../wire/epoch.js";
import type { Route } from "./route.js";

const WARM_LINK_COUNT = 7;
const MIN_AVOIDANCE_MILLIS = 12_000;
/** The avoidance doubles, because each return to a censor costs a timeout. */
const MAX_AVOIDANCE_MILLIS = 300_000;
const STATUS_INTERVAL_MILLIS = 5_000;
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

interface Suspicion {
  lateMillis: number;
  avoidanceMillis: number;
  endMillis: number;
  /** Another link has delivered a later envelope meanwhile, so no pause of the cluster explains it. */
  isOvertaken: boolean;
}

export class RouteSelector {
  readonly routes = new Set<Route>();
  private primary: Route | undefined;
  /** By validator index, so that a liar gains nothing from a new connection. */
  private readonly suspicions = new Map<number, Suspicion>();
  /** When the newest copy was sent whose envelope is decided. */
  private deliveredSentMillis = -Infinity;
  /** By validator index, whether it has delivered an envelope since it was last overtaken. Absent before either. */
  private readonly hasDelivered = new Map<number, boolean>();
  private replacementMillis = -Infinity;

  constructor(
    private readonly cluster: Cluster,
    private readonly pool: LinkPool,
  ) {}

  /** Home, the primary, and the others by distance. Then the avoided routes, by the time when they were last late. */
  listReadyRoutes(nowMillis: number): Route[] {
    const getLateMillis = (route: Route) =>
      this.isAvoided(route, nowMillis) ? this.getSuspicion(route)!.lateMillis : -Infinity;
    const getDistance = (route: Route) =>
      route.isLagging(nowMillis)
        ? Number.MAX_VALUE
        : route.link.validatorIndex === this.cluster.homeIndex
          ? -2
          : route === this.primary
            ? -1
            : route.roundTripMillis;
    return [...this.routes]
      .filter((route) => route.isReady(nowMillis))
      .sort((left, right) => getLateMillis(left) - getLateMillis(right) || getDistance(left) - getDistance(right));
  }

  /** The further cost that may be in flight there, whatever its credit. One that was overtaken gets one instruction. */
  computeRoom(route: Route, hasShortage: boolean): number {
    const trialCost = hasShortage && route.hasStandingCredit() ? SHORTAGE_TRIAL_COST : TRIAL_COST;
    const { validatorIndex } = route.link;
    const hasDelivered =
      this.hasDelivered.get(validatorIndex) ?? (validatorIndex === this.cluster.homeIndex || undefined);
    const maxCost = MAX_IN_FLIGHT_UNITS * this.cluster.committee.parameters.max_unit_bytes;
    return (hasDelivered === undefined ? trialCost : hasDelivered ? maxCost : 1) - route.inFlightCost;
  }

  computeWarmLinkCount(): number {
    return Math.min(WARM_LINK_COUNT, 2 * computeFaultBound(this.cluster.committee.members.length) + 1);
  }

  isAvoided(route: Route, nowMillis: number): boolean {
    return nowMillis < (this.getSuspicion(route)?.endMillis ?? -Infinity);
  }

  isOvertaken(route: Route, nowMillis: number): boolean {
    return this.isAvoided(route, nowMillis) && this.getSuspicion(route)!.isOvertaken;
  }

  /**
   * A censor's false credit would make the gateway accept what no validator takes. So an overtaken route comes last of all.
   *
   * @param waitMillis the age of the oldest instruction without a number, unless a resend waits
   * @param hasTimedOut nothing could be sent, although the other routes have had the time to grant credit
   */
  selectUsableRoutes(readyRoutes: Route[], nowMillis: number, waitMillis: number, hasTimedOut: boolean): Route[] {
    const isTrusted = (route: Route) => !this.isAvoided(route, nowMillis);
    const isUnproven = (route: Route) => !this.isOvertaken(route, nowMillis);
    const filters = hasTimedOut ? [] : waitMillis < AVOIDED_ROUTE_WAIT_MILLIS ? [isTrusted, isUnproven] : [isUnproven];
    // A route that is not ready counts too, because a near liar answers a status call first.
    const isUsable = filters.find((filter) => [...this.routes].some(filter));
    return isUsable === undefined ? readyRoutes : readyRoutes.filter(isUsable);
  }

  /** @param sentMillis when the late envelope was sent */
  markLate(route: Route, nowMillis: number, sentMillis: number): void {
    const isOvertaken = this.deliveredSentMillis > sentMillis;
    if (isOvertaken) {
      this.hasDelivered.set(route.link.validatorIndex, false);
    }
    const previous = this.getSuspicion(route);
    if (this.isAvoided(route, nowMillis)) {
      previous!.lateMillis = nowMillis;
      previous!.isOvertaken ||= isOvertaken;
    } else {
      const isRepeated = previous !== undefined && nowMillis - previous.endMillis < previous.avoidanceMillis;
      const avoidanceMillis = isRepeated
        ? Math.min(2 * previous.avoidanceMillis, MAX_AVOIDANCE_MILLIS)
        : MIN_AVOIDANCE_MILLIS;
      const endMillis = nowMillis + this.cluster.addJitter(avoidanceMillis);
      this.suspicions.set(route.link.validatorIndex, {
        lateMillis: nowMillis,
        avoidanceMillis,
        endMillis,
        isOvertaken,
      });
    }
    this.primary = route === this.primary ? undefined : this.primary;
    this.checkRoutes();
  }

  /** Neighbors fail together, and a new epoch may have replaced them. */
  checkRoutes(): void {
    for (const route of this.routes) {
      route.requestStatus(STATUS_INTERVAL_MILLIS);
      this.pool.probeLink(route.link, STATUS_INTERVAL_MILLIS);
    }
  }

  /** An envelope whose last copy went to route is decided. */
  recordDelivery(route: Route, nowMillis: number, sentMillis: number): void {
    route.recordDelivery();
    this.hasDelivered.set(route.link.validatorIndex, true);
    this.deliveredSentMillis = Math.max(this.deliveredSentMillis, sentMillis);
    if (this.primary === undefined || !this.routes.has(this.primary) || !this.primary.isReady(nowMillis)) {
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
    const suspect = [...this.routes].find((route) => route.link.validatorIndex !== this.cluster.homeIndex);
    if (suspect !== undefined) {
      this.pool.replaceLink(suspect.link);
    }
  }

  private getSuspicion(route: Route) {
    return this.suspicions.get(route.link.validatorIndex);
  }
}
