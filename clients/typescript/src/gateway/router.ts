/** Decides which validator gets an envelope, and when it is sent again. No rule here affects an outcome. */
import { addAbortListener, startInterval } from "../clock.js";
import type { Cluster } from "../cluster/cluster.js";
import type { Link, LinkPool } from "../cluster/link-pool.js";
import type { SubmitStream } from "../transport/channel.js";
import type { Envelope, Outbox } from "./outbox.js";
import type { ReceiptStreams } from "./receipt-streams.js";

const SEND_DELAY_MILLIS = 2;
const TICK_MILLIS = 100;
const MAX_REQUEST_BYTES = 1 << 20;
const MAX_REQUEST_ENVELOPES = 1024;
const MIN_TIMEOUT_MILLIS = 1_000;
const MAX_TIMEOUT_MILLIS = 5_000;
const REFUSAL_DELAY_MILLIS = 250;
const DEMOTION_MILLIS = 30_000;

interface Copy {
  link: Link;
  sentMillis: number;
  attemptCount: number;
  dueMillis: number;
}

export class Router {
  resentCount = 0;
  private readonly copies = new Map<Envelope, Copy>();
  private readonly streams = new WeakMap<Link, SubmitStream>();
  private readonly demotionMillis = new Map<number, number>();
  private latencyMillis = 500;
  private isScheduled = false;

  constructor(
    private readonly cluster: Cluster,
    private readonly pool: LinkPool,
    private readonly outbox: Outbox,
    private readonly receiptStreams: ReceiptStreams,
    private readonly signal: AbortSignal,
  ) {
    startInterval(cluster.clock, TICK_MILLIS, signal, () => this.sendEnvelopes());
    let { parameters } = cluster.committee;
    cluster.committeeListeners.add(() => {
      if (JSON.stringify(parameters) !== JSON.stringify(cluster.committee.parameters)) {
        this.copies.forEach((_copy, envelope) => outbox.dissolveEnvelope(envelope));
        this.copies.clear();
      }
      parameters = cluster.committee.parameters;
    });
  }

  handleOpenedLink(link: Link): void {
    addAbortListener(link.signal, () => this.expireCopies(link, 0));
    this.scheduleSending();
  }

  scheduleSending(): void {
    if (!this.isScheduled) {
      this.isScheduled = true;
      this.cluster.clock.startTimer(SEND_DELAY_MILLIS, () => {
        this.isScheduled = false;
        this.sendEnvelopes();
      });
    }
  }

  completeEnvelope(envelope: Envelope): void {
    const copy = this.copies.get(envelope);
    this.copies.delete(envelope);
    if (copy?.attemptCount === 1) {
      this.latencyMillis += (this.cluster.clock.getMillis() - copy.sentMillis - this.latencyMillis) / 8;
    }
  }

  private sendEnvelopes(): void {
    const nowMillis = this.cluster.clock.getMillis();
    const dueCopies = [...this.copies].filter(([, copy]) => copy.dueMillis <= nowMillis);
    dueCopies.forEach(([, copy]) => this.demoteLink(copy.link, copy.sentMillis));
    const link = this.selectLink(nowMillis);
    if (link === undefined || this.signal.aborted) {
      return;
    }
    if (dueCopies.length > 0 || this.outbox.unsignedCost > 0 || !this.receiptStreams.hasStream()) {
      this.receiptStreams.watchLink(link);
    }
    const envelopes: Buffer[] = [];
    let sizeBytes = 0;
    while (dueCopies.length > 0 || this.outbox.unsignedCost > 0) {
      if (sizeBytes >= MAX_REQUEST_BYTES || envelopes.length === MAX_REQUEST_ENVELOPES) {
        this.scheduleSending();
        break;
      }
      const [envelope, previous] = dueCopies.shift() ?? [this.outbox.signNextEnvelope(Infinity)];
      const attemptCount = (previous?.attemptCount ?? 0) + 1;
      const timeoutMillis = Math.min(
        Math.max(MIN_TIMEOUT_MILLIS, 2 * this.latencyMillis) * 1.2 ** (attemptCount - 1),
        MAX_TIMEOUT_MILLIS,
      );
      this.copies.set(envelope, { link, sentMillis: nowMillis, attemptCount, dueMillis: nowMillis + timeoutMillis });
      this.resentCount += Number(previous !== undefined);
      envelopes.push(envelope.encoded);
      sizeBytes += envelope.encoded.length;
    }
    if (envelopes.length > 0) {
      this.getStream(link).writeRequest({ envelopes });
    }
  }

  private selectLink(nowMillis: number): Link | undefined {
    const getDemotion = (link: Link) =>
      Math.max(nowMillis - DEMOTION_MILLIS, this.demotionMillis.get(link.validatorIndex) ?? -Infinity);
    const getDistance = (link: Link) => (link.validatorIndex === this.cluster.homeIndex ? -1 : link.roundTripMillis);
    return this.pool
      .listLinks()
      .sort((left, right) => getDemotion(left) - getDemotion(right) || getDistance(left) - getDistance(right))[0];
  }

  private demoteLink(link: Link, sentMillis: number): void {
    this.demotionMillis.set(
      link.validatorIndex,
      Math.max(sentMillis, this.demotionMillis.get(link.validatorIndex) ?? -Infinity),
    );
    this.pool.probeLink(link, 5_000);
  }

  /** True if every link has recently failed to deliver, so that a further one is needed. */
  countDemotedLinks(): number {
    const minMillis = this.cluster.clock.getMillis() - DEMOTION_MILLIS;
    return this.pool
      .listLinks()
      .filter((link) => (this.demotionMillis.get(link.validatorIndex) ?? -Infinity) > minMillis).length;
  }

  private expireCopies(link: Link, delayMillis: number): void {
    const dueMillis = this.cluster.clock.getMillis() + delayMillis;
    for (const copy of this.copies.values()) {
      copy.dueMillis = copy.link === link ? Math.min(copy.dueMillis, dueMillis) : copy.dueMillis;
    }
  }

  private getStream(link: Link): SubmitStream {
    const stream = this.streams.get(link) ?? link.channel.openSubmitStream(link.signal);
    if (!this.streams.has(link)) {
      this.streams.set(link, stream);
      void this.readResponses(link, stream);
    }
    return stream;
  }

  /** A failure leaves the link open, because a revoked gateway still gets its receipts there. */
  private async readResponses(link: Link, stream: SubmitStream): Promise<void> {
    try {
      for await (const { results } of stream.responses) {
        const error = results.find((result) => result.error !== null)?.error;
        if (error) {
          this.pool.recordError(link.validatorIndex, new Error(`${error.code}: ${error.message}`));
          this.expireCopies(link, REFUSAL_DELAY_MILLIS);
        }
      }
    } catch (error) {
      if (!link.signal.aborted) {
        this.pool.recordError(link.validatorIndex, error);
      }
    }
    this.streams.delete(link);
    this.expireCopies(link, REFUSAL_DELAY_MILLIS);
  }
}
