/** One link's Submit stream, and its credit as docs/grpc-api.md defines it. */
import { createScope, waitForDelay } from "../clock.js";
import type { Cluster } from "../cluster/cluster.js";
import type { Link, LinkPool } from "../cluster/link-pool.js";
import type { Envelope } from "../gateway/outbox.js";
import { type ApiError, type SubmitResponse, type SubmitStream, getApiErrorCode } from "../transport/channel.js";
import { VerificationError } from "../wire/encoding.js";
import { RateWindow } from "./rate-window.js";

const GRANT_LIFETIME_MILLIS = 1_000;
const STATEMENT_LIFETIME_MILLIS = 3_000;
const REFRESH_INTERVAL_MILLIS = 1_000;
const STATUS_RETRY_MILLIS = 500;
const MAX_BATCH_MILLIS = 500;
const MIN_PAUSE_MILLIS = 250;
const MAX_PAUSE_MILLIS = 1_000;
/** Far above an honest validator's unprompted credit, and far below what would occupy the event loop. */
const UNPROMPTED_RESPONSES_PER_SECOND = 200;
const MAX_EXPECTED_RESPONSES = 16_384;

const SUPPLIES = ["STANDING", "SCARCE", "OVERLOADED", "LAGGING"] as const;
export type Supply = (typeof SUPPLIES)[number];

export interface RouteListener {
  /** Its status or credit has changed. */
  handleChange(): void;
  handleActivityReport(route: Route, activeValidators: Buffer): void;
  /** Without firstSequence, the stream has failed, and any of its envelopes may be lost. */
  handleRefusal(route: Route, firstSequence?: bigint, instructionCount?: number): void;
}

export class Route {
  roundTripMillis = 0;
  /** The cost of its copies that are neither decided nor late. */
  inFlightCost = 0;
  /** Its late copies of envelopes that are not decided. */
  lateCopyCount = 0;
  /** When a copy was last found to be late or dropped. */
  lateMillis = -Infinity;
  /** When the credit last changed. */
  creditMillis = -Infinity;
  /** The time from the last request to its answer. */
  grantDelayMillis = 0;
  /** The interval between requests that the validator has stated, because it lacks CPU time. */
  batchMillis = 0;
  /** When credit was requested, until some is granted. */
  requestMillis: number | undefined;
  /** The validator has answered the last status call with UNAVAILABLE. */
  isUnavailable = false;
  private hasStatus = false;
  private stream: SubmitStream | undefined;
  private sentCost = 0;
  private sendMillis = -Infinity;
  private limit = 0;
  private supply: Supply | undefined;
  private statusMillis = -Infinity;
  private isAwaitingStatus = false;
  /** The responses and results that requests still explain. */
  private expectedResponseCount = 0;
  private readonly unpromptedCounts = new RateWindow(1_000);
  private pauseMillis = 0;
  private pauseEndMillis = -Infinity;

  constructor(
    readonly link: Link,
    private readonly cluster: Cluster,
    private readonly pool: LinkPool,
    private readonly listener: RouteListener,
  ) {}

  /** Unless that has happened within minIntervalMillis. The route is not ready until the validator has answered. */
  requestStatus(minIntervalMillis: number): void {
    const startMillis = this.cluster.clock.getMillis();
    if (this.isAwaitingStatus || startMillis - this.statusMillis < minIntervalMillis) {
      return;
    }
    this.isAwaitingStatus = true;
    this.statusMillis = startMillis;
    void this.pool.callLink(this.link, async (signal) => {
      const status = await this.link.channel.callUnary("GetGatewayStatus", {}, signal).catch((error) => {
        if (getApiErrorCode(error) !== "UNAVAILABLE") {
          throw error;
        }
        this.pool.recordError(this.link.validatorIndex, error);
      });
      const nowMillis = this.cluster.clock.getMillis();
      this.isAwaitingStatus = false;
      this.isUnavailable = status === undefined;
      if (status === undefined) {
        // The validator is starting or catching up, when a further handshake would cost it most.
        waitForDelay(this.cluster.clock, this.cluster.addJitter(STATUS_RETRY_MILLIS), this.link.signal).then(
          () => this.requestStatus(0),
          () => {},
        );
        return;
      }
      this.roundTripMillis = nowMillis - startMillis;
      if (status.activeValidators !== undefined) {
        this.listener.handleActivityReport(this, status.activeValidators);
      }
      this.hasStatus = true;
      if (this.stream === undefined) {
        this.limit = Number(status.initialCredit ?? Infinity);
        this.supply = this.limit > 0 ? "STANDING" : undefined;
        this.creditMillis = nowMillis;
      }
      this.listener.handleChange();
    });
  }

  /** @param isTrusted an open status call does not count */
  isReady(nowMillis: number, isTrusted: boolean): boolean {
    return (
      this.hasStatus && !this.isUnavailable && (isTrusted || !this.isAwaitingStatus) && nowMillis >= this.pauseEndMillis
    );
  }

  hasStandingCredit(): boolean {
    return this.supply === "STANDING";
  }

  isLagging(nowMillis: number): boolean {
    return this.getStatement(nowMillis) === "LAGGING";
  }

  /** A grant holds for one request. */
  hasGrant(nowMillis: number): boolean {
    return !this.hasStandingCredit() && this.getCredit(nowMillis) > 0;
  }

  /** Infinity if the validator knows no credit. */
  getCredit(nowMillis: number): number {
    const isValid = this.hasStandingCredit() || nowMillis - this.creditMillis < GRANT_LIFETIME_MILLIS;
    return isValid ? Math.max(0, this.limit - this.sentCost) : 0;
  }

  /** What the validator has stated recently, or while the open request waits. */
  getStatement(nowMillis: number): Supply | undefined {
    return this.requestMillis !== undefined || nowMillis - this.creditMillis < STATEMENT_LIFETIME_MILLIS
      ? this.supply
      : undefined;
  }

  /**
   * An open request keeps an old claim of overload valid, but a frozen validator cannot withdraw it. Returns false for such
   * a claim until the validator has answered a recent status call, which it starts.
   */
  confirmStatement(nowMillis: number): boolean {
    if (this.getStatement(nowMillis) !== "OVERLOADED" || nowMillis - this.creditMillis < STATEMENT_LIFETIME_MILLIS) {
      return true;
    }
    this.requestStatus(STATEMENT_LIFETIME_MILLIS);
    return !this.isAwaitingStatus;
  }

  /** @param requestedCost 0, unless more credit is needed */
  sendRequest(envelopes: Envelope[], requestedCost: number, hasPriority: boolean): void {
    if (this.stream === undefined) {
      const scope = createScope(this.link.signal);
      this.stream = this.link.channel.openSubmitStream(scope.signal);
      void this.readResponses(this.stream).finally(() => scope.abort());
    }
    this.sendMillis = this.cluster.clock.getMillis();
    this.sentCost += envelopes.reduce((sum, envelope) => sum + envelope.cost, 0);
    this.limit = this.hasStandingCredit() ? this.limit : 0;
    this.requestMillis = requestedCost > 0 ? this.cluster.clock.getMillis() : undefined;
    // A request may get credit, and an envelope a refusal or skip in a response of its own. Older requests expire.
    this.expectedResponseCount = Math.min(
      this.expectedResponseCount + 2 + 2 * envelopes.length,
      MAX_EXPECTED_RESPONSES,
    );
    const creditRequest = { cost: requestedCost, hasPriority };
    this.stream.writeRequest({ envelopes: envelopes.map((envelope) => envelope.encoded), creditRequest });
  }

  /** A validator restores standing credit only in reply to a request. An empty one reserves nothing while its shortage lasts. */
  refreshCredit(nowMillis: number): void {
    const isDue = nowMillis - this.sendMillis >= REFRESH_INTERVAL_MILLIS;
    if (isDue && this.requestMillis === undefined && this.getCredit(nowMillis) === 0) {
      this.sendRequest([], 0, false);
    }
  }

  recordDelivery(): void {
    this.pauseMillis = 0;
  }

  /** A failure leaves the link open, because a revoked gateway still gets its receipts there. */
  private async readResponses(stream: SubmitStream): Promise<void> {
    try {
      for await (const response of stream.responses) {
        this.countResponses(1 + response.results.length);
        this.handleResponse(response);
      }
      throw new Error("the validator ended the Submit stream");
    } catch (error) {
      if (this.link.signal.aborted) {
        return;
      }
      this.pool.recordError(this.link.validatorIndex, error);
    }
    // Credit belongs to a stream. The next one has none until it asks.
    this.stream = this.requestMillis = this.supply = undefined;
    this.sentCost = this.limit = 0;
    this.pauseRoute(0);
    this.requestStatus(MAX_PAUSE_MILLIS);
    this.listener.handleRefusal(this);
  }

  /** Closes the link of a validator that floods, and throws. */
  private countResponses(responseCount: number): void {
    const nowMillis = this.cluster.clock.getMillis();
    this.unpromptedCounts.addAmount(nowMillis, Math.max(0, responseCount - this.expectedResponseCount));
    this.expectedResponseCount = Math.max(0, this.expectedResponseCount - responseCount);
    if (this.unpromptedCounts.computeSum(nowMillis, 1_000) > UNPROMPTED_RESPONSES_PER_SECOND) {
      this.pool.failLink(this.link, new VerificationError("it sends more responses than the requests explain"));
      this.link.signal.throwIfAborted();
    }
  }

  private handleResponse({ results, credit }: SubmitResponse): void {
    if (credit !== null) {
      const nowMillis = this.cluster.clock.getMillis();
      this.limit = Number(credit.limit);
      this.batchMillis = Math.min(credit.batchMillis ?? 0, MAX_BATCH_MILLIS);
      this.supply = SUPPLIES.find((supply) => supply === credit.supply) ?? "SCARCE";
      this.creditMillis = nowMillis;
      if (this.limit > this.sentCost) {
        this.grantDelayMillis = nowMillis - (this.requestMillis ?? nowMillis);
        this.requestMillis = undefined;
      }
      this.listener.handleChange();
    }
    for (const { error, firstSequence, payloadCount } of results) {
      if (error !== null) {
        this.recordRefusal(error);
        this.listener.handleRefusal(this, BigInt(firstSequence), payloadCount);
      }
    }
  }

  private recordRefusal({ code, message, retryDelayMillis }: ApiError): void {
    if (this.cluster.clock.getMillis() >= this.pauseEndMillis) {
      this.pool.recordError(this.link.validatorIndex, new Error(`${code}: ${JSON.stringify(message.slice(0, 500))}`));
      this.pauseRoute(retryDelayMillis);
    }
  }

  private pauseRoute(retryDelayMillis: number): void {
    this.pauseMillis = Math.min(Math.max(2 * this.pauseMillis, MIN_PAUSE_MILLIS, retryDelayMillis), MAX_PAUSE_MILLIS);
    this.pauseEndMillis = this.cluster.clock.getMillis() + this.cluster.addJitter(this.pauseMillis);
    // A new epoch may explain it.
    this.pool.probeLink(this.link, 2 * MAX_PAUSE_MILLIS);
  }
}
