/** A gateway's links and timers, by the rules of docs/flow-control.md. No rule affects an outcome. */
import { addAbortListener } from "../clock.js";
import type { Cluster } from "../cluster/cluster.js";
import { type Link, LinkPool } from "../cluster/link-pool.js";
import type { ClientError } from "../errors.js";
import { AdmissionQueue, type WaitingInstruction } from "../gateway/admission-queue.js";
import type { Envelope, Outbox } from "../gateway/outbox.js";
import type { BlockHeader } from "../wire/checkpoint.js";
import type { Receipt } from "../wire/receipt.js";
import { LoadMonitor } from "./load-monitor.js";
import { ReceiptStreams } from "./receipt-streams.js";
import { RouteSelector } from "./route-selector.js";
import { Route, type RouteListener } from "./route.js";
import { HEDGE_MILLIS, Sender } from "./sender.js";
import { SentEnvelopes } from "./sent-envelopes.js";
import { TimeoutEstimator } from "./timeout-estimator.js";

/** While an instruction is open, deadlines are checked this often. */
const TICK_MILLIS = 50;
const INSTRUCTIONS_PER_FURTHER_LINK = 100;
/** Every link costs a validator a connection, and this process a status call per failover. */
const MAX_LINK_COUNT = 24;
const OPEN_INTERVAL_MILLIS = 3_000;
const URGENT_OPEN_INTERVAL_MILLIS = 250;

/** The gateway, as its router sees it. */
export interface RouterClient {
  handleReceipts(receipts: Receipt[]): void;
  handleProvenError(error: ClientError): void;
  /** A validator reports the next ordinal as pruned. Returns true if the gateway no longer needs it. */
  trySkipPrunedReceipts(): boolean;
  /** The instructions with a number and no outcome. */
  describeAccepted(): { count: number; oldestArrivalMillis: number; freeSequenceCount: number };
}

export class Router implements RouteListener {
  readonly pool: LinkPool;
  readonly receiptStreams: ReceiptStreams;
  readonly sentEnvelopes = new SentEnvelopes();
  readonly load = new LoadMonitor();
  private readonly admission = new AdmissionQueue();
  private readonly timeouts = new TimeoutEstimator(() => ({
    isOverloaded: this.load.isOverloaded(this.cluster.clock.getMillis()),
    batchMillis: this.sender.batchMillis,
  }));
  private readonly selector: RouteSelector;
  private readonly sender: Sender;
  private timer: { dueMillis: number; cancel(): void } | undefined;
  /** Since when an instruction has been open, and no receipt has arrived. */
  private stalledSinceMillis: number | undefined;
  private streamRotation = { count: 0, millis: -Infinity };

  constructor(
    private readonly cluster: Cluster,
    outbox: Outbox,
    fromOrdinal: bigint,
    private readonly client: RouterClient,
    private readonly signal: AbortSignal,
  ) {
    const policy = {
      getTargetCount: () => this.computeLinkCount(),
      getOpenIntervalMillis: () => (this.needsLink() ? URGENT_OPEN_INTERVAL_MILLIS : OPEN_INTERVAL_MILLIS),
      needsLink: () => this.needsLink(),
      handleOpenedLink: (link: Link) => this.addRoute(link),
      handleProvenError: (error: ClientError) => client.handleProvenError(error),
    };
    this.pool = new LinkPool(cluster, policy, signal);
    this.selector = new RouteSelector(cluster, this.pool, this.timeouts);
    this.receiptStreams = new ReceiptStreams(
      cluster,
      this.pool,
      fromOrdinal,
      (receipts) => this.handleReceipts(receipts),
      () => client.trySkipPrunedReceipts(),
    );
    const { admission, load, receiptStreams, selector, sentEnvelopes, timeouts } = this;
    this.sender = new Sender(cluster, admission, outbox, sentEnvelopes, selector, load, timeouts, receiptStreams, () =>
      client.describeAccepted(),
    );
    addAbortListener(signal, () => {
      this.timer?.cancel();
      this.admission.refuseAll(signal.reason);
    });
  }

  queueInstruction(instruction: WaitingInstruction): void {
    this.admission.addInstruction(instruction);
    this.load.recordArrival(instruction.arrivalMillis, instruction.cost);
    this.scheduleRound(Math.max(0, this.sender.nextRequestMillis - instruction.arrivalMillis));
  }

  /** @param header of the block that has decided it, unless an earlier process may have sent its instructions */
  completeEnvelope(envelope: Envelope, header: BlockHeader | undefined): void {
    const nowMillis = this.cluster.clock.getMillis();
    const copies = this.sentEnvelopes.removeEnvelope(envelope);
    if (header === undefined) {
      return;
    }
    const { includedCopy, droppedCopies } = this.timeouts.judgeCopies(copies, header, nowMillis);
    for (const { copy, isCertain } of droppedCopies) {
      this.selector.recordDrop(copy.route, nowMillis, copy.sentMillis, isCertain);
    }
    if (includedCopy !== undefined) {
      this.selector.recordDelivery(includedCopy.route, nowMillis, includedCopy.sentMillis, includedCopy === copies[0]);
    }
  }

  handleChange(): void {
    this.scheduleRound(0);
  }

  handleActivityReport(route: Route, activeValidators: Buffer): void {
    this.selector.reports.recordReport(route, activeValidators, this.cluster.clock.getMillis());
  }

  handleRefusal(route: Route, firstSequence?: bigint, instructionCount?: number): void {
    const nowMillis = this.cluster.clock.getMillis();
    const sentMillis = this.sentEnvelopes.markRefused(route, firstSequence, instructionCount);
    // A liar could otherwise hold every envelope until just before its timeout.
    if (nowMillis - sentMillis > this.timeouts.computeTimeoutMillis() / 2) {
      this.selector.markLate(route, nowMillis, sentMillis);
      this.selector.recordDrop(route, nowMillis, sentMillis, true);
    }
    this.scheduleRound(0);
  }

  private computeLinkCount(): number {
    const receiptsPerSecond = this.load.getReceiptsPerSecond(this.cluster.clock.getMillis());
    const furtherCount = Math.floor(receiptsPerSecond / INSTRUCTIONS_PER_FURTHER_LINK);
    return Math.min(this.selector.computeWarmLinkCount() + furtherCount, MAX_LINK_COUNT);
  }

  private needsLink(): boolean {
    const nowMillis = this.cluster.clock.getMillis();
    const waitMillis = Math.max(
      this.sender.getBlockedMillis(nowMillis),
      nowMillis - this.admission.findOldestArrivalMillis(),
    );
    const isBlocked = waitMillis >= HEDGE_MILLIS && !this.load.isOverloaded(nowMillis);
    const hasRoute = this.selector
      .listReadyRoutes(nowMillis)
      .some((route) => !this.selector.isAvoided(route, nowMillis));
    const routes = [...this.selector.routes];
    const isSearching =
      routes.some((route) => route.lateCopyCount > 0) &&
      !routes.some((route) => this.selector.isProven(route, nowMillis));
    return !hasRoute || isBlocked || isSearching;
  }

  private addRoute(link: Link): void {
    const route = new Route(link, this.cluster, this.pool, this);
    this.selector.addRoute(route);
    addAbortListener(link.signal, () => {
      this.selector.routes.delete(route);
      this.handleRefusal(route);
    });
    route.requestStatus(0);
  }

  private handleReceipts(receipts: Receipt[]): void {
    const nowMillis = this.cluster.clock.getMillis();
    this.timeouts.recordHeader(receipts[0]!.header, nowMillis, nowMillis - (this.stalledSinceMillis ?? nowMillis));
    this.client.handleReceipts(receipts);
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
      .markLate(nowMillis, this.timeouts.computeTimeoutMillis(), (route, ageMillis) =>
        this.selector.confirmTimeout(route, ageMillis, nowMillis),
      )
      .forEach((sentMillis, route) => this.selector.markLate(route, nowMillis, sentMillis));
    this.admission.refuseOverdue(nowMillis, this.load.isOverloaded(nowMillis), this.sender.batchMillis, () =>
      this.pool.getLastError(),
    );
    const readyRoutes = this.selector.listReadyRoutes(nowMillis);
    this.sender.sendEnvelopes(readyRoutes, nowMillis, nowMillis - (this.stalledSinceMillis ?? nowMillis));
    const watchedLinks = this.receiptStreams.listLinks();
    const hasStream = [...this.selector.routes].some(
      (route) =>
        watchedLinks.includes(route.link) &&
        !route.isUnavailable &&
        !this.selector.reports.isInactive(route) &&
        !route.isLagging(nowMillis),
    );
    if (!hasStream && readyRoutes[0] !== undefined) {
      this.receiptStreams.watchLink(readyRoutes[0].link);
    }
    if (this.admission.getWaitingCount() + this.client.describeAccepted().count > 0) {
      this.checkStall(readyRoutes, nowMillis);
      this.selector.reports.checkHome(nowMillis);
      const untilRequestMillis = this.sender.nextRequestMillis - nowMillis;
      this.scheduleRound(untilRequestMillis > 0 ? Math.min(untilRequestMillis, TICK_MILLIS) : TICK_MILLIS);
    } else {
      this.stalledSinceMillis = undefined;
    }
  }

  /** The receipts may exist although no link grants credit for a resend, so the streams move by themselves. */
  private checkStall(readyRoutes: Route[], nowMillis: number): void {
    this.stalledSinceMillis ??= nowMillis;
    const rotation = this.streamRotation;
    if (
      nowMillis - Math.max(this.stalledSinceMillis, rotation.millis) > 1.5 * this.timeouts.computeTimeoutMillis() &&
      readyRoutes.length > 0
    ) {
      const routes = [...this.selector.routes];
      rotation.millis = nowMillis;
      this.receiptStreams.watchLink(routes[++rotation.count % routes.length]!.link);
    }
    this.selector.replaceSuspect(nowMillis, nowMillis - this.stalledSinceMillis);
  }
}
