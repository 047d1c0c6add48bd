/** Checks, addresses and seals an instruction. Every error arises here before a number or signature exists. */
import { TimeoutError, runWithTimeout, startInterval } from "../clock.js";
import type { Cluster } from "../cluster/cluster.js";
import { DirectoryCache } from "../cluster/directory-cache.js";
import { createEndQuery } from "../cluster/end-query.js";
import type { LinkPool } from "../cluster/link-pool.js";
import { QUERY_TIMEOUT_MILLIS, queryCommitteeWithRetries } from "../cluster/quorum.js";
import { ClientError } from "../errors.js";
import { drawPublicRandomBytes } from "../random.js";
import { PayloadSealer } from "../sealing/sealer.js";
import { waitForTurn } from "../turns.js";
import { type Attributes, encodeAttributes } from "../wire/attributes.js";
import { createEncodedInstruction, isWithinLimits } from "../wire/envelope.js";
import type { PreparedInstruction } from "./instruction.js";
import type { Request } from "./request.js";

const REQUEST_DIGEST_BYTES = 16;
const MAX_RECIPIENT_COUNT = 8;
/** An idle gateway sees no receipts, and must still learn that a key has been retired. */
const DIRECTORY_POLL_INTERVAL_MILLIS = 5_000;

export class InstructionPreparer {
  readonly directoryCache: DirectoryCache;
  private readonly sealer: PayloadSealer;
  private isPolling = false;
  private currentFetch: Promise<void> | undefined;
  private expiryRefresh: Promise<void> | undefined;
  private runningRefresh: Promise<unknown> = Promise.resolve();
  private nextRefresh: Promise<void> | undefined;

  constructor(
    private readonly cluster: Cluster,
    pool: LinkPool,
    sharesKeyBlocks: boolean,
    private readonly signal: AbortSignal,
  ) {
    const { genesis, credentials, clock } = cluster;
    this.directoryCache = new DirectoryCache(cluster, pool, signal);
    this.sealer = new PayloadSealer(
      genesis.clusterId,
      credentials.clientId,
      credentials.memberIndex,
      clock,
      sharesKeyBlocks,
    );
  }

  /** Every wait is followed by a new turn and all checks, so that a burst neither blocks the event loop nor outlasts its keys. */
  async prepareInstruction(request: Request): Promise<PreparedInstruction> {
    const { directoryCache } = this;
    const hasName = request.recipients?.some((recipient) => typeof recipient === "string");
    for (let hasAskedQuorum = false; ;) {
      if (request.isSealed && !this.sealer.sharesKeyBlocks) {
        await waitForTurn();
        this.signal.throwIfAborted();
      }
      if ((request.isSealed || hasName) && directoryCache.isExpired()) {
        // A thief may hold the keys of an old directory, and in an old epoch a name may denote another member.
        await (this.expiryRefresh ??= this.refreshFromQuorum().finally(() => (this.expiryRefresh = undefined)));
      } else if (request.isSealed && !directoryCache.isCurrent()) {
        await this.fetchCurrentDirectory();
      } else {
        try {
          return this.encodeInstruction(request);
        } catch (error) {
          const isAbsence =
            error instanceof ClientError && (error.code === "UNKNOWN_RECIPIENT" || error.code === "MISSING_KEY");
          if (hasAskedQuorum || !isAbsence) {
            throw error;
          }
        }
        // The member or key may be new, and validators may have hidden it.
        await this.refreshFromQuorum();
        hasAskedQuorum = true;
      }
    }
  }

  private encodeInstruction(request: Request): PreparedInstruction {
    const { directoryCache } = this;
    const recipients = request.recipients && this.resolveRecipients(request.recipients);
    const requestDigest = drawPublicRandomBytes(REQUEST_DIGEST_BYTES);
    const attributes: Attributes = { requestDigest, deadlineMillis: request.deadlineMillis, recipients };
    let { payload } = request;
    if (request.isSealed) {
      const sealed = this.sealer.sealPayload(directoryCache.directory, recipients!, payload);
      payload = sealed.payload;
      attributes.directoryVersion = sealed.directoryVersion;
    }
    const instruction = Object.assign(createEncodedInstruction(payload, encodeAttributes(attributes)), {
      requestDigest,
    });
    const { parameters } = this.cluster.committee;
    if (!isWithinLimits(instruction, parameters)) {
      throw new ClientError(
        "MALFORMED",
        `payloadBytes=${request.payload.length} and sealingBytes=${payload.length - request.payload.length} exceed ` +
          `max_payload_bytes=${parameters.max_payload_bytes} or max_envelope_bytes=${parameters.max_envelope_bytes}`,
      );
    }
    return instruction;
  }

  /** Shared by all waiting instructions. */
  private fetchCurrentDirectory(): Promise<void> {
    const { cluster, directoryCache } = this;
    const fetchDirectory = (signal: AbortSignal) => directoryCache.fetchUntil(() => directoryCache.isCurrent(), signal);
    return (this.currentFetch ??= runWithTimeout(cluster.clock, QUERY_TIMEOUT_MILLIS, this.signal, fetchDirectory)
      .catch((error) => {
        const message = `no validator supplied the current encryption keys within timeoutMillis=${QUERY_TIMEOUT_MILLIS}`;
        throw error instanceof TimeoutError ? new ClientError("UNAVAILABLE", message) : error;
      })
      .finally(() => (this.currentFetch = undefined)));
  }

  private resolveRecipients(recipients: (string | number)[]): number[] {
    const { members, epoch } = this.cluster.committee;
    const indexes = recipients.map((recipient) => {
      const [member, namesake] =
        typeof recipient === "string"
          ? this.cluster.findNameHolders(recipient)
          : members.filter(({ memberIndex }) => recipient === memberIndex);
      if (namesake !== undefined) {
        throw new ClientError(
          "MALFORMED",
          `recipient=${JSON.stringify(recipient)} names several members; expected an index`,
        );
      }
      if (member === undefined || !members.some(({ memberIndex }) => memberIndex === member.memberIndex)) {
        throw new ClientError(
          "UNKNOWN_RECIPIENT",
          `recipient=${JSON.stringify(recipient)} is no member of epoch=${epoch}`,
        );
      }
      return member.memberIndex;
    });
    const distinctIndexes = [...new Set(indexes)].sort((left, right) => left - right);
    if (distinctIndexes.length > MAX_RECIPIENT_COUNT) {
      throw new ClientError(
        "MALFORMED",
        `recipientCount=${distinctIndexes.length}; expected at most ${MAX_RECIPIENT_COUNT}`,
      );
    }
    return distinctIndexes;
  }

  /** Learns the committee and directory from a query that starts after this call. Concurrent callers share one. */
  private refreshFromQuorum(): Promise<void> {
    const { cluster, directoryCache } = this;
    this.nextRefresh ??= this.runningRefresh.then(async () => {
      this.runningRefresh = this.nextRefresh!.catch(() => {});
      this.nextRefresh = undefined;
      // The directories of a quorum would not suffice: its honest validators may all lag behind a certified retirement.
      directoryCache.recordConfirmation(await queryCommitteeWithRetries(cluster, this.signal, createEndQuery(cluster)));
      if (!this.isPolling) {
        this.isPolling = true;
        startInterval(cluster.clock, DIRECTORY_POLL_INTERVAL_MILLIS, this.signal, () => directoryCache.askNextLink());
      }
    });
    return this.nextRefresh;
  }
}
