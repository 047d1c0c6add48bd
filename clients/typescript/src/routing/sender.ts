/** Uses and requests credit: rules 1 to 4 and 7 of docs/flow-control.md. */
import type { Cluster } from "../cluster/cluster.js";
import type { AdmissionQueue } from "../gateway/admission-queue.js";
import type { Envelope, Outbox } from "../gateway/outbox.js";
import { Hedger, type Hedges } from "./hedger.js";
import type { LoadMonitor } from "./load-monitor.js";
import type { ReceiptStreams } from "./receipt-streams.js";
import type { RouteSelector } from "./route-selector.js";
import type { Route } from "./route.js";
import type { SentEnvelopes } from "./sent-envelopes.js";
import { SHORTAGE_TIMEOUT_MILLIS, type TimeoutEstimator } from "./timeout-estimator.js";

const MAX_REQUEST_COST = 1 << 20;
const MAX_REQUEST_ENVELOPES = 1024;
/** After each such wait, twice as many links are asked. */
export const HEDGE_MILLIS = 100;
const OVERLOAD_HEDGE_MILLIS = 200;
/** For further copies, this many links are asked in each such wait. */
const HEDGE_REQUEST_COUNT = 2;
const COST_PER_FURTHER_REQUEST = 16 << 10;
/** A slower grant shows a shortage, in which overdue instructions would delay timely ones. It is also half a grant's lifetime. */
const QUICK_GRANT_MILLIS = 500;
const MAX_LINK_WAIT_MILLIS = 2_000;
const CREDIT_DISTRUST_MILLIS = 1_000;

export class Sender {
  nextRequestMillis = -Infinity;
  /** What the primary has stated. */
  batchMillis = 0;
  private blockedSinceMillis: number | undefined;
  /** The creditMillis of the credit against which instructions were last numbered. */
  private readonly admittedMillis = new WeakMap<Route, number>();
  private distrustEndMillis = -Infinity;
  private readonly hedger: Hedger;

  constructor(
    private readonly cluster: Cluster,
    private readonly admission: AdmissionQueue,
    private readonly outbox: Outbox,
    private readonly sentEnvelopes: SentEnvelopes,
    private readonly selector: RouteSelector,
    private readonly load: LoadMonitor,
    private readonly timeouts: TimeoutEstimator,
    private readonly receiptStreams: ReceiptStreams,
    private readonly describeAccepted: () => { count: number; freeSequenceCount: number },
  ) {
    this.hedger = new Hedger(cluster, sentEnvelopes, selector, timeouts);
  }

  /** The time for which something has waited, and nothing could be sent. */
  getBlockedMillis(nowMillis: number): number {
    return nowMillis - (this.blockedSinceMillis ?? nowMillis);
  }

  /** @param silenceMillis how long instructions have been open without any receipt */
  sendEnvelopes(readyRoutes: Route[], nowMillis: number, silenceMillis: number): void {
    // A censor with unlimited credit would otherwise take every resend before an honest validator has granted any.
    const waitMillis = this.sentEnvelopes.dueCost > 0 ? 0 : nowMillis - this.admission.findOldestArrivalMillis();
    const grantTimeoutMillis = this.computeGrantTimeoutMillis(nowMillis);
    // A status call and a request precede a grant. The bound keeps a liar's slow status from delaying the fallback.
    const roundTripsMillis = 2 * Math.max(0, ...[...this.selector.routes].map((route) => route.roundTripMillis));
    const hasTimedOut =
      this.getBlockedMillis(nowMillis) >= grantTimeoutMillis + Math.min(roundTripsMillis, grantTimeoutMillis);
    const routes = this.selector.selectUsableRoutes(readyRoutes, nowMillis, waitMillis, hasTimedOut);
    const isOutOfCredit = (route: Route) =>
      route.getCredit(nowMillis) === 0 &&
      (route.getStatement(nowMillis) === "OVERLOADED" || this.load.isSurge(nowMillis));
    const [primary] = routes;
    this.batchMillis = primary?.batchMillis ?? 0;
    if (primary !== undefined && this.hasFreshStandingCredit(primary, nowMillis)) {
      this.distrustEndMillis = -Infinity;
    } else if (this.computeWaitingCost(nowMillis) > 0 && routes.some(isOutOfCredit)) {
      this.distrustEndMillis = nowMillis + CREDIT_DISTRUST_MILLIS;
    }
    const mayRequest = nowMillis >= this.nextRequestMillis;
    let hasSent = false;
    const hedges = this.hedger.assignCopies(
      this.load.isOverloaded(nowMillis) ? [] : readyRoutes,
      nowMillis,
      silenceMillis,
      (route) => this.computeUsableCredit(route, nowMillis),
    );
    for (const route of new Set([...routes, ...hedges.envelopesByRoute.keys()])) {
      const hedgedEnvelopes = hedges.envelopesByRoute.get(route) ?? [];
      if (mayRequest || route.hasGrant(nowMillis) || hedgedEnvelopes.length > 0) {
        hasSent =
          this.useCredit(route, nowMillis, hedgedEnvelopes.slice(0, MAX_REQUEST_ENVELOPES), routes.includes(route)) ||
          hasSent;
      }
    }
    for (const route of this.selector.routes) {
      if (route.hasGrant(nowMillis) && !this.isHoldingGrant(route, nowMillis)) {
        route.sendRequest([], 0, false);
      }
    }
    const waitingCost = this.computeWaitingCost(nowMillis);
    this.blockedSinceMillis =
      waitingCost === 0 ? undefined : hasSent ? nowMillis : (this.blockedSinceMillis ?? nowMillis);
    if (waitingCost > 0 && mayRequest) {
      hasSent = this.requestCredit(routes, waitingCost, nowMillis) || hasSent;
    }
    if (waitingCost === 0 && hasSent && !this.suspectsOverload(nowMillis)) {
      primary?.refreshCredit(nowMillis);
    }
    this.requestHedgeCredit(hedges, nowMillis);
    if (hasSent && mayRequest) {
      this.nextRequestMillis =
        nowMillis + Math.max(this.batchMillis, this.load.computeRequestIntervalMillis(nowMillis));
    }
  }

  /** The time that the other routes have to grant credit, before an avoided one is used. */
  private computeGrantTimeoutMillis(nowMillis: number): number {
    const { routes } = this.selector;
    const hasShortage = 2 * [...routes].filter((route) => route.hasStandingCredit()).length <= routes.size;
    const timeoutMillis = Math.max(this.timeouts.computeTimeoutMillis(), hasShortage ? SHORTAGE_TIMEOUT_MILLIS : 0);
    return (this.load.isOverloaded(nowMillis) ? 4 : 1) * timeoutMillis;
  }

  /** The cost that waits to be sent, and can no longer be refused. */
  private computeAcceptedCost(): number {
    return this.sentEnvelopes.dueCost + this.outbox.unsignedCost;
  }

  private computeWaitingCost(nowMillis: number): number {
    return this.computeAcceptedCost() + (this.computeAdmissibleCount(nowMillis) > 0 ? this.admission.waitingCost : 0);
  }

  private computeAdmissibleCount(nowMillis: number): number {
    const { count, freeSequenceCount } = this.describeAccepted();
    return Math.min(this.load.computeAcceptedLimit(nowMillis) - count, freeSequenceCount);
  }

  private suspectsOverload(nowMillis: number): boolean {
    return nowMillis < this.distrustEndMillis || this.load.isOverloaded(nowMillis);
  }

  private hasFreshStandingCredit(route: Route, nowMillis: number): boolean {
    return (
      route.hasStandingCredit() &&
      route.getCredit(nowMillis) > 0 &&
      nowMillis - route.creditMillis <= CREDIT_DISTRUST_MILLIS
    );
  }

  private computeRoom(route: Route, nowMillis: number): number {
    return this.selector.computeRoom(
      route,
      this.load.isOverloaded(nowMillis) || this.load.isSurge(nowMillis),
      this.load.computeArrivalCost(nowMillis, 2_000),
    );
  }

  private computeUsableCredit(route: Route, nowMillis: number): number {
    const credit = route.getCredit(nowMillis);
    // An overload reaches all validators at once, and they withdraw standing credit only in a reply.
    const isDistrusted = this.suspectsOverload(nowMillis) && nowMillis - route.creditMillis > CREDIT_DISTRUST_MILLIS;
    return isDistrusted && credit < Infinity
      ? 0
      : Math.min(credit, this.computeRoom(route, nowMillis), MAX_REQUEST_COST);
  }

  /** A grant waits for the records that were numbered against it. */
  private isHoldingGrant(route: Route, nowMillis: number): boolean {
    return (
      route.hasGrant(nowMillis) &&
      this.admittedMillis.get(route) === route.creditMillis &&
      this.outbox.isSavingSince(route.creditMillis) &&
      nowMillis - route.creditMillis < QUICK_GRANT_MILLIS
    );
  }

  /** Returns true if it has sent an envelope. */
  private useCredit(route: Route, nowMillis: number, hedgedEnvelopes: Envelope[], takesOthers: boolean): boolean {
    let credit = this.computeUsableCredit(route, nowMillis);
    if (credit <= 0 || this.isHoldingGrant(route, nowMillis)) {
      return false;
    }
    credit = takesOthers ? credit - hedgedEnvelopes.reduce((sum, envelope) => sum + envelope.cost, 0) : 0;
    const includesOverdue =
      route.hasStandingCredit() ||
      (route.getStatement(nowMillis) !== "OVERLOADED" && route.grantDelayMillis <= QUICK_GRANT_MILLIS);
    const heldCredit = [...this.selector.routes]
      .filter((other) => this.isHoldingGrant(other, nowMillis))
      .reduce((sum, other) => sum + this.computeUsableCredit(other, nowMillis), 0);
    const freeCredit = credit - Math.max(0, this.computeAcceptedCost() + this.outbox.savingCost - heldCredit);
    this.admittedMillis.set(route, route.creditMillis);
    this.admission.acceptInstructions(freeCredit, this.computeAdmissibleCount(nowMillis), includesOverdue);
    if (this.isHoldingGrant(route, nowMillis)) {
      return false;
    }
    const dueEnvelopes = this.sentEnvelopes.listDueEnvelopes();
    const envelopes = [...hedgedEnvelopes];
    hedgedEnvelopes.forEach((envelope) => this.sentEnvelopes.addCopy(envelope, route, nowMillis));
    while (credit > 0 && envelopes.length < MAX_REQUEST_ENVELOPES && this.computeAcceptedCost() > 0) {
      const envelope = dueEnvelopes[envelopes.length - hedgedEnvelopes.length] ?? this.outbox.signNextEnvelope(credit);
      this.sentEnvelopes.addCopy(envelope, route, nowMillis);
      envelopes.push(envelope);
      credit -= envelope.cost;
    }
    if (envelopes.length > 0) {
      // What already fills a batch gains nothing from the interval between requests, which would leave capacity unused.
      const waitingCost = this.computeWaitingCost(nowMillis);
      const asksAgain =
        waitingCost >= COST_PER_FURTHER_REQUEST && credit <= 0 && this.computeRoom(route, nowMillis) > 0;
      const requestedCost = asksAgain ? this.load.computeRequestCost(nowMillis, waitingCost) : 0;
      route.sendRequest(envelopes, requestedCost, asksAgain && this.computeAcceptedCost() > 0);
      if (dueEnvelopes.length + hedgedEnvelopes.length > 0) {
        this.receiptStreams.watchLink(route.link);
      }
    }
    return envelopes.length > 0;
  }

  /** Returns true if it has sent a request. */
  private requestCredit(routes: Route[], waitingCost: number, nowMillis: number): boolean {
    const lackingRoutes = routes.filter(
      (route) => this.computeRoom(route, nowMillis) > 0 && this.computeUsableCredit(route, nowMillis) <= 0,
    );
    const statements = [...this.selector.routes]
      .filter((route) => !this.selector.isFaulty(route, nowMillis) || route.getStatement(nowMillis) === "OVERLOADED")
      .filter((route) => this.load.isOverloaded(nowMillis) || route.confirmStatement(nowMillis))
      .flatMap((route) => route.getStatement(nowMillis) ?? []);
    if (routes.every((route) => this.computeUsableCredit(route, nowMillis) <= 0)) {
      const oldestMillis = Math.min(this.admission.findOldestArrivalMillis(), this.blockedSinceMillis!);
      const isRefuted = routes.some(
        (route) => !this.selector.isAvoided(route, nowMillis) && this.hasFreshStandingCredit(route, nowMillis),
      );
      // The first few links may all be liars'. Further ones open while instructions wait.
      const lacksLinks =
        this.selector.routes.size < this.selector.computeWarmLinkCount() &&
        nowMillis - oldestMillis < MAX_LINK_WAIT_MILLIS;
      this.load.recordWait(
        nowMillis,
        nowMillis - oldestMillis,
        statements,
        isRefuted || lacksLinks || this.selector.isAwaitingTrial(nowMillis),
      );
    }
    const requestedCost = this.load.computeRequestCost(nowMillis, waitingCost);
    const askedRoutes = this.selectAskedRoutes(lackingRoutes, waitingCost, nowMillis);
    askedRoutes.forEach((route) => route.sendRequest([], requestedCost, this.computeAcceptedCost() > 0));
    return askedRoutes.length > 0;
  }

  private requestHedgeCredit({ blockedCost, blockedRoutes }: Hedges, nowMillis: number): void {
    const routes = [...blockedRoutes].filter((route) => this.computeRoom(route, nowMillis) > 0);
    const candidates = routes.filter((route) => route.requestMillis === undefined);
    const openCount = routes.filter((route) => nowMillis - (route.requestMillis ?? -Infinity) < HEDGE_MILLIS).length;
    for (const route of candidates.slice(0, Math.max(0, HEDGE_REQUEST_COUNT - openCount))) {
      route.sendRequest([], this.load.computeRequestCost(nowMillis, blockedCost), true);
    }
  }

  private selectAskedRoutes(routes: Route[], waitingCost: number, nowMillis: number): Route[] {
    const isOverloaded = this.load.isOverloaded(nowMillis);
    const isSuspected = this.suspectsOverload(nowMillis);
    const waitMillis = nowMillis - Math.min(this.blockedSinceMillis!, this.admission.findOldestArrivalMillis());
    const hedgeCount = Math.floor(
      waitMillis / (this.batchMillis + (isSuspected ? OVERLOAD_HEDGE_MILLIS : HEDGE_MILLIS)),
    );
    const targetCount =
      hedgeCount === 0 ? 1 : (isOverloaded ? 2 : 2 ** hedgeCount) + Math.floor(waitingCost / COST_PER_FURTHER_REQUEST);
    // A request that a liar has left open for long must not prevent another.
    const openCount = routes.filter(
      (route) => nowMillis - (route.requestMillis ?? -Infinity) < 2 * QUICK_GRANT_MILLIS,
    ).length;
    const candidates = routes.filter((route) => route.requestMillis === undefined);
    const askedRoutes: Route[] = [];
    while (openCount + askedRoutes.length < targetCount && candidates.length > 0) {
      const route =
        isSuspected && candidates[0] !== routes[0] ? this.cluster.selectRandom(candidates)! : candidates[0]!;
      askedRoutes.push(...candidates.splice(candidates.indexOf(route), 1));
    }
    return askedRoutes;
  }
}
