/** Keeps connections to the home validator and to random others of the newest committee. */
import { createScope, runWithTimeout, startInterval } from "../clock.js";
import type { ClientError } from "../errors.js";
import type { Channel } from "../transport/channel.js";
import type { CommitteeMember } from "../wire/epoch.js";
import { Claims } from "./claims.js";
import type { Cluster } from "./cluster.js";

const MAINTENANCE_INTERVAL_MILLIS = 250;
const HANDSHAKE_TIMEOUT_MILLIS = 30_000;
/** After this, a handshake no longer keeps the pool from trying another validator. */
const SLOW_HANDSHAKE_MILLIS = 1_000;
const CALL_TIMEOUT_MILLIS = 10_000;
/** One link after another is asked for new epochs, which also finds a silently dropped connection. */
const PROBE_INTERVAL_MILLIS = 5_000;
const MIN_RECONNECT_DELAY_MILLIS = 250;
const MAX_RECONNECT_DELAY_MILLIS = 8_000;
/** Replaces a longer backoff while the client needs a link, for one validator at a time. */
const URGENT_RECONNECT_DELAY_MILLIS = 800;

export interface Link {
  readonly validatorIndex: number;
  readonly channel: Channel;
  /** Aborted when the link closes. */
  readonly signal: AbortSignal;
}

export interface LinkPolicy {
  getTargetCount(): number;
  /** The least time between two connection attempts. */
  getOpenIntervalMillis(): number;
  /** Whether the client cannot proceed with its present links. */
  needsLink(): boolean;
  handleOpenedLink(link: Link): void;
  /** So many validators have reported the error that it is true. */
  handleProvenError(error: ClientError): void;
}

interface Connection {
  member: CommitteeMember;
  scope: AbortController;
  startMillis: number;
  /** Absent during the handshake. */
  link?: Link;
  probeMillis: number;
  isProbing: boolean;
}

export class LinkPool {
  private readonly claims = new Claims();
  private readonly connections = new Map<number, Connection>();
  private readonly backoffs = new Map<number, { startMillis: number; delayMillis: number; endMillis: number }>();
  private lastOpenMillis = -Infinity;
  private lastError: Error | undefined;

  constructor(
    private readonly cluster: Cluster,
    private readonly policy: LinkPolicy,
    private readonly signal: AbortSignal,
  ) {}

  start(): void {
    const { cluster, signal } = this;
    cluster.committeeListeners.add(() => this.closeReplacedConnections());
    startInterval(cluster.clock, MAINTENANCE_INTERVAL_MILLIS, signal, () => this.openConnections());
    startInterval(cluster.clock, cluster.addJitter(PROBE_INTERVAL_MILLIS), signal, () => this.probeOldestLink());
    this.openConnections();
  }

  listLinks(): Link[] {
    return [...this.connections.values()].flatMap(({ link }) => link ?? []);
  }

  /** The newest failure since the last progress. */
  getLastError(): Error | undefined {
    return this.claims.findPrunedAtQuorum(this.cluster.committee) ?? this.lastError;
  }

  /** New verified data has arrived, which refutes or outdates every claim. */
  recordProgress(): void {
    this.claims.clearClaims();
    this.lastError = undefined;
  }

  recordError(validatorIndex: number, cause: unknown): void {
    this.lastError = new Error(`validatorIndex=${validatorIndex}: ${(cause as Error).message}`, { cause });
  }

  /** Closes the link because of error, which counts as the validator's claim. */
  failLink(link: Link, error: unknown): void {
    if (!link.signal.aborted) {
      this.failConnection(this.connections.get(link.validatorIndex)!, error);
    }
  }

  /** Closes the link in favor of a validator that has none. */
  replaceLink(link: Link): void {
    const delayMillis = MAX_RECONNECT_DELAY_MILLIS;
    const startMillis = this.cluster.clock.getMillis();
    this.backoffs.set(link.validatorIndex, { startMillis, delayMillis, endMillis: startMillis + delayMillis });
    this.closeConnection(this.connections.get(link.validatorIndex)!);
  }

  /** Runs task with a timeout. If it fails, closes the link and returns undefined. */
  async callLink<Result>(link: Link, task: (signal: AbortSignal) => Promise<Result>): Promise<Result | undefined> {
    try {
      return await runWithTimeout(this.cluster.clock, CALL_TIMEOUT_MILLIS, link.signal, task);
    } catch (error) {
      this.failLink(link, error);
      return undefined;
    }
  }

  /** Asks the link for new epochs, unless it was asked within minIntervalMillis. */
  probeLink(link: Link, minIntervalMillis: number): void {
    const connection = this.connections.get(link.validatorIndex);
    const startMillis = this.cluster.clock.getMillis();
    if (
      connection?.link === link &&
      !connection.isProbing &&
      startMillis - connection.probeMillis >= minIntervalMillis
    ) {
      connection.isProbing = true;
      connection.probeMillis = startMillis;
      void this.callLink(link, async (signal) => {
        await this.cluster.fetchEpochs(link.channel, signal);
        connection.isProbing = false;
      });
    }
  }

  private probeOldestLink(): void {
    const connections = [...this.connections.values()].filter(({ link, isProbing }) => link && !isProbing);
    const [oldest] = connections.sort((left, right) => left.probeMillis - right.probeMillis);
    if (oldest !== undefined) {
      this.probeLink(oldest.link!, 0);
    }
  }

  private openConnections(): void {
    const nowMillis = this.cluster.clock.getMillis();
    while (!this.signal.aborted && nowMillis >= this.lastOpenMillis + this.policy.getOpenIntervalMillis()) {
      const member = this.selectMember(nowMillis);
      if (member === undefined) {
        return;
      }
      this.lastOpenMillis = nowMillis;
      void this.openConnection(member, nowMillis);
    }
  }

  /** Validators that have made a claim come last, so that every other one is asked. */
  private selectMember(nowMillis: number): CommitteeMember | undefined {
    const candidates = this.cluster.committee.members.filter(
      ({ memberIndex }) =>
        !this.connections.has(memberIndex) && nowMillis >= (this.backoffs.get(memberIndex)?.endMillis ?? -Infinity),
    );
    const withoutClaim = candidates.filter(({ memberIndex }) => !this.claims.hasClaim(memberIndex));
    const home = withoutClaim.find(({ memberIndex }) => memberIndex === this.cluster.homeIndex);
    const activeCount = [...this.connections.values()].filter(
      ({ link, startMillis }) => link !== undefined || nowMillis - startMillis < SLOW_HANDSHAKE_MILLIS,
    ).length;
    if (home !== undefined || activeCount >= this.policy.getTargetCount()) {
      return home;
    }
    return (
      this.cluster.selectRandom(withoutClaim.length > 0 ? withoutClaim : candidates) ??
      this.selectUrgentMember(nowMillis)
    );
  }

  /** The validator with the oldest failure, although its backoff has not ended. One with a claim has answered, and keeps it. */
  private selectUrgentMember(nowMillis: number): CommitteeMember | undefined {
    if (nowMillis - this.lastOpenMillis < MAINTENANCE_INTERVAL_MILLIS || !this.policy.needsLink()) {
      return undefined;
    }
    const getFailureMillis = ({ memberIndex }: CommitteeMember) => this.backoffs.get(memberIndex)!.startMillis;
    return this.cluster.committee.members
      .filter(({ memberIndex }) => !this.connections.has(memberIndex) && !this.claims.hasClaim(memberIndex))
      .filter((member) => nowMillis - getFailureMillis(member) >= URGENT_RECONNECT_DELAY_MILLIS)
      .sort((left, right) => getFailureMillis(left) - getFailureMillis(right))[0];
  }

  private async openConnection(member: CommitteeMember, startMillis: number): Promise<void> {
    const { cluster } = this;
    const scope = createScope(this.signal);
    const connection: Connection = { member, scope, startMillis, probeMillis: startMillis, isProbing: false };
    this.connections.set(member.memberIndex, connection);
    try {
      const link = await runWithTimeout(cluster.clock, HANDSHAKE_TIMEOUT_MILLIS, scope.signal, async () => {
        const channel = await cluster.openChannel(member, scope.signal);
        await cluster.fetchEpochs(channel, scope.signal);
        return { validatorIndex: member.memberIndex, channel, signal: scope.signal };
      });
      scope.signal.throwIfAborted();
      connection.link = link;
    } catch (error) {
      if (!scope.signal.aborted) {
        this.failConnection(connection, error);
      }
      return;
    }
    this.claims.recordAuthentication(member.memberIndex);
    this.policy.handleOpenedLink(connection.link);
  }

  private failConnection(connection: Connection, error: unknown): void {
    const { memberIndex } = connection.member;
    const nowMillis = this.cluster.clock.getMillis();
    const wasStable = connection.link !== undefined && nowMillis - connection.startMillis > 2 * CALL_TIMEOUT_MILLIS;
    const previous = wasStable ? undefined : this.backoffs.get(memberIndex);
    const delayMillis = previous
      ? Math.min(2 * previous.delayMillis, MAX_RECONNECT_DELAY_MILLIS)
      : MIN_RECONNECT_DELAY_MILLIS;
    this.backoffs.set(memberIndex, {
      startMillis: nowMillis,
      delayMillis,
      endMillis: nowMillis + this.cluster.addJitter(delayMillis),
    });
    this.recordError(memberIndex, error);
    this.claims.removeOldClaims(this.cluster.committee, nowMillis);
    this.claims.recordError(memberIndex, error, nowMillis);
    this.closeConnection(connection);
    const provenError = this.claims.findProvenError(this.cluster.committee);
    if (provenError !== undefined) {
      this.policy.handleProvenError(provenError);
    }
  }

  private closeReplacedConnections(): void {
    // A claim may come from the holder of a replaced key.
    this.claims.clearClaims();
    for (const connection of [...this.connections.values()]) {
      const { memberIndex, validatorKey, clientAddress } = connection.member;
      const current = this.cluster.committee.members.find((member) => member.memberIndex === memberIndex);
      if (!current?.validatorKey.equals(validatorKey) || current.clientAddress !== clientAddress) {
        this.closeConnection(connection);
      }
    }
    this.backoffs.clear();
  }

  private closeConnection(connection: Connection): void {
    this.connections.delete(connection.member.memberIndex);
    connection.scope.abort();
  }
}
