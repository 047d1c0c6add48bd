/** Sends envelopes against credit, and again when they are late, by the rules of docs/failover.md. None affects an outcome. */
import { addAbortListener } from "../clock.js";
import type { Cluster } from "../cluster/cluster.js";
import { type Link, LinkPool } from "../cluster/link-pool.js";
import type { ClientError } from "../errors.js";
import { AdmissionQueue, type WaitingInstruction } from "../gateway/admission-queue.js";
import type { Envelope, Outbox } from "../gateway/outbox.js";
import { computeFaultBound } from "../wire/epoch.js";
import type { Receipt } from "../wire/receipt.js";
import { LoadMonitor } from "./load-monitor.js";
import { ReceiptStreams } from "./receipt-streams.js";
import { RouteSelector } from "./route-selector.js";
import { Route, type RouteListener } from "./route.js";
import { SentEnvelopes } from "./sent-envelopes.js";
import { TimeoutEstimator } from "./timeout-estimator.js";

/** While an instruction is open, deadlines are checked this often. */
const TICK_MILLIS = 50;
const MAX_REQUEST_COST = 1 << 20;
const MAX_REQUEST_ENVELOPES = 1024;
const WARM_LINK_COUNT = 7;
const INSTRUCTIONS_PER_FURTHER_LINK = 100;
/** Every link costs a validator a connection, and this process a status call per failover. */
const MAX_LINK_COUNT = 24;
const OPEN_INTERVAL_MILLIS = 3_000;
const URGENT_OPEN_INTERVAL_MILLIS = 250;
const HEDGE_MILLIS = 100;
const OVERLOAD_HEDGE_MILLIS = 300;
const COST_PER_FURTHER_REQUEST = 16 << 10;
/** A slower grant shows a shortage, in which overdue instructions would delay timely ones. It is also half a grant's lifetime. */
const QUICK_GRANT_MILLIS = 500;
const CREDIT_DISTRUST_MILLIS = 1_000;

/** The gateway, as its router sees it. */
export interface RouterClient {
  handleReceipts(receipts: Receipt[]): void;
  handleProvenError(error: ClientError): void;
  /** The instructions with a number and no outcome. */
  describeAccepted(): { count: number; oldestArrivalMillis: number; freeSequenceCount: number };
}

export class Router implements RouteListener {
  readonly pool: LinkPool;
  readonly receiptStreams: ReceiptStreams;
  readonly sentEnvelopes = new SentEnvelopes();
  readonly load = new LoadMonitor();
  private readonly admission = new AdmissionQueue();
  private readonly timeouts = new TimeoutEstimator();
  private readonly selector: RouteSelector;
  private timer: { dueMillis: number; cancel(): void } | undefined;
  private nextRequestMillis = -Infinity;
  /** Since when something has waited, and nothing could be sent. */
  private blockedSinceMillis: number | undefined;
  /** Since when an instruction has been open, and no receipt has arrived. */
  private stalledSinceMillis: number | undefined;
  private streamRotation = { count: 0, millis: -Infinity };
  private distrustEndMillis = -Infinity;

  constructor(
    private readonly cluster: Cluster,
    private readonly outbox: Outbox,
    fromOrdinal: bigint,
    private readonly client: RouterClient,
    private readonly signal: AbortSignal,
  ) {
    const policy = {
      getTargetCount: () => this.computeLinkCount(),
      getOpenIntervalMillis: () => this.computeOpenIntervalMillis(),
      handleOpenedLink: (link: Link) => this.addRoute(link),
      handleProvenError: (error: ClientError) => client.handleProvenError(error),
    };
    this.pool = new LinkPool(cluster, policy, signal);
    this.selector = new RouteSelector(cluster, this.pool);
    this.receiptStreams = new ReceiptStreams(cluster, this.pool, fromOrdinal, (receipts) =>
      this.handleReceipts(receipts),
    );
    addAbortListener(signal, () => {
      this.timer?.cancel();
      this.admission.refuseAll(signal.reason);
    });
  }

  queueInstruction(instruction: WaitingInstruction): void {
    this.admission.addInstruction(instruction);
    this.load.recordArrival(instruction.arrivalMillis, instruction.cost);
    this.scheduleRound(Math.max(0, this.nextRequestMillis - instruction.arrivalMillis));
  }

  completeEnvelope(envelope: Envelope): void {
    const nowMillis = this.cluster.clock.getMillis();
    const { firstSentMillis, sentMillis, route } = this.sentEnvelopes.removeEnvelope(envelope);
    this.timeouts.recordLatency(nowMillis - firstSentMillis);
    this.selector.recordDelivery(route, nowMillis, sentMillis);
  }

  handleChange(): void {
    this.scheduleRound(0);
  }

  handleRefusal(route: Route, firstSequence?: bigint, instructionCount?: number): void {
    const nowMillis = this.cluster.clock.getMillis();
    const sentMillis = this.sentEnvelopes.markRefused(route, firstSequence, instructionCount);
    // A liar could otherwise hold every envelope until just before its timeout.
    if (nowMillis - sentMillis > this.computeTimeoutMillis(nowMillis) / 2) {
      this.selector.markLate(route, nowMillis, sentMillis);
    }
    this.scheduleRound(0);
  }

  private computeLinkCount(): number {
    const { committee, clock } = this.cluster;
    const furtherCount = Math.floor(this.load.getReceiptsPerSecond(clock.getMillis()) / INSTRUCTIONS_PER_FURTHER_LINK);
    return Math.min(
      Math.min(WARM_LINK_COUNT, 2 * computeFaultBound(committee.members.length) + 1) + furtherCount,
      MAX_LINK_COUNT,
    );
  }

  private computeOpenIntervalMillis(): number {
    const nowMillis = this.cluster.clock.getMillis();
    const isBlocked =
      nowMillis - (this.blockedSinceMillis ?? Infinity) >= HEDGE_MILLIS && !this.load.isOverloaded(nowMillis);
    const hasRoute = this.selector
      .listReadyRoutes(nowMillis)
      .some((route) => !this.selector.isAvoided(route, nowMillis));
    return hasRoute && !isBlocked ? OPEN_INTERVAL_MILLIS : URGENT_OPEN_INTERVAL_MILLIS;
  }

  private computeTimeoutMillis(nowMillis: number): number {
    const { routes } = this.selector;
    const standingCount = [...routes].filter((route) => route.hasStandingCredit()).length;
    return this.timeouts.computeTimeoutMillis(this.load.isOverloaded(nowMillis) || 2 * standingCount < routes.size);
  }

  private addRoute(link: Link): void {
    const route = new Route(link, this.cluster, this.pool, this);
    this.selector.routes.add(route);
    addAbortListener(link.signal, () => {
      this.selector.routes.delete(route);
      this.handleRefusal(route);
    });
    route.requestStatus(0);
  }

  private handleReceipts(receipts: Receipt[]): void {
    const nowMillis = this.cluster.clock.getMillis();
    this.client.handleReceipts(receipts);
    this.timeouts.recordHeader(receipts[0]!.header);
    this.stalledSinceMillis = undefined;
    const accepted = this.client.describeAccepted();
    const backlog = {
      count: accepted.count + this.admission.getWaitingCount(),
      ageMillis: nowMillis - Math.min(accepted.oldestArrivalMillis, this.admission.findOldestArrivalMillis()),
    };
    const isSlow =
      this.timeouts.hasSlowBlocks() ||
      [...this.selector.routes].some((route) => route.getStatement(nowMillis) === "SCARCE");
    this.load.recordReceipts(nowMillis, receipts.length, backlog, isSlow);
    this.scheduleRound(0);
  }

  private scheduleRound(delayMillis: number): void {
    const { clock } = this.cluster;
    const dueMillis = clock.getMillis() + delayMillis;
    if (!this.signal.aborted && dueMillis < (this.timer?.dueMillis ?? Infinity)) {
      this.timer?.cancel();
      this.timer = { dueMillis, cancel: clock.startTimer(delayMillis, () => this.runRound()) };
    }
  }

  private runRound(): void {
    this.timer = undefined;
    const nowMillis = this.cluster.clock.getMillis();
    this.sentEnvelopes
      .markLate(nowMillis)
      .forEach((sentMillis, route) => this.selector.markLate(route, nowMillis, sentMillis));
    this.admission.refuseOverdue(nowMillis, this.load.isOverloaded(nowMillis), () => this.pool.getLastError());
    const readyRoutes = this.selector.listReadyRoutes(nowMillis);
    const waitMillis = nowMillis - this.admission.findOldestArrivalMillis();
    const blockedMillis = nowMillis - (this.blockedSinceMillis ?? nowMillis);
    this.sendEnvelopes(this.selector.selectUsableRoutes(readyRoutes, nowMillis, waitMillis, blockedMillis), nowMillis);
    if (!this.receiptStreams.hasStream() && readyRoutes[0] !== undefined) {
      this.receiptStreams.watchLink(readyRoutes[0].link);
    }
    if (this.admission.getWaitingCount() + this.client.describeAccepted().count > 0) {
      this.checkStall(readyRoutes, nowMillis);
      const untilRequestMillis = this.nextRequestMillis - nowMillis;
      this.scheduleRound(untilRequestMillis > 0 ? Math.min(untilRequestMillis, TICK_MILLIS) : TICK_MILLIS);
    } else {
      this.stalledSinceMillis = undefined;
    }
  }

  private sendEnvelopes(routes: Route[], nowMillis: number): void {
    const mayRequest = nowMillis >= this.nextRequestMillis;
    let hasSent = false;
    for (const route of routes.filter((candidate) => mayRequest || candidate.hasGrant(nowMillis))) {
      hasSent = this.useCredit(route, nowMillis) || hasSent;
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
    if (hasSent && mayRequest) {
      this.nextRequestMillis = nowMillis + this.load.computeRequestIntervalMillis(nowMillis);
    }
  }

  /** The cost that waits to be sent, and can no longer be refused. */
  private computeAcceptedCost(): number {
    return this.sentEnvelopes.dueCost + this.outbox.unsignedCost;
  }

  private computeWaitingCost(nowMillis: number): number {
    return this.computeAcceptedCost() + (this.computeAdmissibleCount(nowMillis) > 0 ? this.admission.waitingCost : 0);
  }

  private computeAdmissibleCount(nowMillis: number): number {
    const { count, freeSequenceCount } = this.client.describeAccepted();
    return Math.min(this.load.computeAcceptedLimit(nowMillis) - count, freeSequenceCount);
  }

  private computeUsableCredit(route: Route, nowMillis: number): number {
    const credit = route.getCredit(nowMillis);
    // An overload reaches all validators at once, and they withdraw standing credit only in a reply.
    const isDistrusted = nowMillis < this.distrustEndMillis && nowMillis - route.creditMillis > CREDIT_DISTRUST_MILLIS;
    return isDistrusted && credit < Infinity ? 0 : Math.min(credit, this.selector.computeRoom(route), MAX_REQUEST_COST);
  }

  /** A grant waits for the records that were numbered against it. */
  private isHoldingGrant(route: Route, nowMillis: number): boolean {
    return (
      route.hasGrant(nowMillis) &&
      this.outbox.isSavingSince(route.creditMillis) &&
      nowMillis - route.creditMillis < QUICK_GRANT_MILLIS
    );
  }

  /** Returns true if it has sent an envelope. */
  private useCredit(route: Route, nowMillis: number): boolean {
    let credit = this.computeUsableCredit(route, nowMillis);
    if (credit <= 0 || this.isHoldingGrant(route, nowMillis)) {
      return false;
    }
    const includesOverdue = route.hasStandingCredit() || route.grantDelayMillis <= QUICK_GRANT_MILLIS;
    const freeCredit = credit - this.computeAcceptedCost() - this.outbox.savingCost;
    this.admission.acceptInstructions(freeCredit, this.computeAdmissibleCount(nowMillis), includesOverdue);
    if (this.isHoldingGrant(route, nowMillis)) {
      return false;
    }
    const dueEnvelopes = this.sentEnvelopes.listDueEnvelopes();
    const dueMillis = nowMillis + this.computeTimeoutMillis(nowMillis) + route.roundTripMillis;
    const envelopes: Envelope[] = [];
    while (credit > 0 && envelopes.length < MAX_REQUEST_ENVELOPES && this.computeAcceptedCost() > 0) {
      const envelope = dueEnvelopes[envelopes.length] ?? this.outbox.signNextEnvelope(credit);
      this.sentEnvelopes.addCopy(envelope, route, nowMillis, dueMillis);
      envelopes.push(envelope);
      credit -= envelope.cost;
    }
    if (envelopes.length > 0) {
      // What already fills a batch gains nothing from the interval between requests, which would leave capacity unused.
      const waitingCost = this.computeWaitingCost(nowMillis);
      const asksAgain = waitingCost >= COST_PER_FURTHER_REQUEST && credit <= 0 && this.selector.computeRoom(route) > 0;
      const requestedCost = asksAgain ? this.load.computeRequestCost(nowMillis, waitingCost) : 0;
      route.sendRequest(envelopes, requestedCost, asksAgain && this.computeAcceptedCost() > 0);
      if (dueEnvelopes.length > 0 || !this.receiptStreams.hasStream()) {
        this.receiptStreams.watchLink(route.link);
      }
    }
    return envelopes.length > 0;
  }

  /** Returns true if it has sent a request. */
  private requestCredit(routes: Route[], waitingCost: number, nowMillis: number): boolean {
    const lackingRoutes = routes.filter(
      (route) => this.selector.computeRoom(route) > 0 && this.computeUsableCredit(route, nowMillis) <= 0,
    );
    const statements = [...this.selector.routes]
      .filter((route) => !this.selector.isOvertaken(route, nowMillis))
      .flatMap((route) => route.getStatement(nowMillis) ?? []);
    if (routes.every((route) => this.computeUsableCredit(route, nowMillis) <= 0)) {
      const oldestMillis = Math.min(this.admission.findOldestArrivalMillis(), this.blockedSinceMillis!);
      this.load.recordWait(nowMillis, nowMillis - oldestMillis, statements);
    }
    const isOutOfCredit = (route: Route) =>
      route.getCredit(nowMillis) === 0 &&
      (route.getStatement(nowMillis) === "OVERLOADED" || this.load.isSurge(nowMillis));
    if (routes.some(isOutOfCredit)) {
      this.distrustEndMillis = nowMillis + CREDIT_DISTRUST_MILLIS;
    }
    const requestedCost = this.load.computeRequestCost(nowMillis, waitingCost);
    const askedRoutes = this.selectAskedRoutes(lackingRoutes, waitingCost, nowMillis);
    askedRoutes.forEach((route) => route.sendRequest([], requestedCost, this.computeAcceptedCost() > 0));
    return askedRoutes.length > 0;
  }

  private selectAskedRoutes(routes: Route[], waitingCost: number, nowMillis: number): Route[] {
    const isOverloaded = this.load.isOverloaded(nowMillis);
    const waitMillis = nowMillis - Math.min(this.blockedSinceMillis!, this.admission.findOldestArrivalMillis());
    const hedgeCount = Math.floor(waitMillis / (isOverloaded ? OVERLOAD_HEDGE_MILLIS : HEDGE_MILLIS));
    const targetCount =
      hedgeCount === 0 ? 1 : (isOverloaded ? 2 : 2 ** hedgeCount) + Math.floor(waitingCost / COST_PER_FURTHER_REQUEST);
    // A request that a liar has left open for long must not take the place of another.
    const openCount = routes.filter(
      (route) => nowMillis - (route.requestMillis ?? -Infinity) < 2 * QUICK_GRANT_MILLIS,
    ).length;
    const candidates = routes.filter((route) => route.requestMillis === undefined);
    const askedRoutes: Route[] = [];
    while (openCount + askedRoutes.length < targetCount && candidates.length > 0) {
      const route =
        isOverloaded && candidates[0] !== routes[0] ? this.cluster.selectRandom(candidates)! : candidates[0]!;
      askedRoutes.push(...candidates.splice(candidates.indexOf(route), 1));
    }
    return askedRoutes;
  }

  /** The receipts may exist although no link grants credit for a resend, so the streams move by themselves. */
  private checkStall(readyRoutes: Route[], nowMillis: number): void {
    this.stalledSinceMillis ??= nowMillis;
    const rotation = this.streamRotation;
    if (
      nowMillis - Math.max(this.stalledSinceMillis, rotation.millis) > 1.5 * this.computeTimeoutMillis(nowMillis) &&
      readyRoutes.length > 0
    ) {
      const routes = [...this.selector.routes];
      rotation.millis = nowMillis;
      this.receiptStreams.watchLink(routes[++rotation.count % routes.length]!.link);
    }
    this.selector.replaceSuspect(nowMillis, nowMillis - this.stalledSinceMillis);
  }
}
