/** Submits instructions and proves their outcomes, while f validators fail or lie. */
import { Notifier, createScope } from "../clock.js";
import { Cluster, type ClusterOptions } from "../cluster/cluster.js";
import { createCursorQuery } from "../cluster/cursor-query.js";
import type { DiscoveredCursor } from "../cluster/cursor.js";
import { LinkPool } from "../cluster/link-pool.js";
import { queryCommitteeWithRetries } from "../cluster/quorum.js";
import { ClientError, RefusalError, RevokedError } from "../errors.js";
import type { Credentials } from "../wire/credentials.js";
import { V4_PROTOCOL_VERSION } from "../wire/encoding.js";
import { EntryKind, usesGatewaySequence } from "../wire/entry.js";
import type { Genesis } from "../wire/genesis.js";
import type { Receipt } from "../wire/receipt.js";
import {
  type Instruction,
  type NumberedInstruction,
  type Outcome,
  type OutcomeStatus,
  decideStatus,
} from "./instruction.js";
import { Outbox } from "./outbox.js";
import { InstructionPreparer } from "./preparer.js";
import { ReceiptStreams } from "./receipt-streams.js";
import { decodeRecord, encodeRecord } from "./record.js";
import { copyInstruction } from "./request.js";
import { Router } from "./router.js";
import { SequenceAllocator } from "./sequences.js";

const MAX_IN_FLIGHT_INSTRUCTIONS = 65_536;
const MAX_IN_FLIGHT_BYTES = 64 << 20;

export interface GatewayOptions extends ClusterOptions {
  /** Every saved record whose outcome the application has not stored. */
  records?: Uint8Array[];
  /** 65,536 by default. */
  maxInFlightInstructions?: number;
}

export interface GatewayStatistics {
  /** Instructions without an outcome. */
  inFlightCount: number;
  /** The total of instructions refused as OVERLOADED. */
  refusedCount: number;
  /** The total of copies sent after an envelope's first. */
  resentEnvelopeCount: number;
  linkCount: number;
}

interface OpenInstruction {
  instruction: NumberedInstruction;
  resolve(outcome: Outcome): void;
  reject(error: ClientError): void;
}

export class Gateway {
  /** The outcome of each element of the option records. */
  readonly resumedOutcomes: Promise<Outcome>[];
  private readonly scope = createScope();
  private readonly capacityNotifier = new Notifier();
  private readonly openInstructions = new Map<bigint, OpenInstruction>();
  private readonly sequences: SequenceAllocator | undefined;
  private readonly pool: LinkPool;
  private readonly preparer: InstructionPreparer;
  private readonly outbox: Outbox;
  private readonly receiptStreams: ReceiptStreams;
  private readonly router: Router;
  private inFlightCount = 0;
  private inFlightBytes = 0;
  private refusedCount = 0;

  /** @param cursor absent if the gateway is revoked, and only waits for the outcomes of resumed */
  private constructor(
    private readonly cluster: Cluster,
    private readonly cursor: DiscoveredCursor | undefined,
    resumed: NumberedInstruction[],
    private readonly maxInFlightCount: number,
  ) {
    const { signal } = this.scope;
    this.sequences = cursor && new SequenceAllocator(cursor);
    this.pool = new LinkPool(
      cluster,
      {
        getTargetCount: () => 3 + this.router.countDemotedLinks(),
        getOpenIntervalMillis: () => 250,
        handleOpenedLink: (link) => this.router.handleOpenedLink(link),
        handleProvenError: (error) => this.terminate(error),
      },
      signal,
    );
    const fromOrdinal = resumed.reduce(
      (min, { minOrdinal }) => (minOrdinal < min ? minOrdinal : min),
      cursor?.provenOrdinal ?? resumed[0]!.minOrdinal,
    );
    this.preparer = new InstructionPreparer(cluster, this.pool, signal);
    this.outbox = new Outbox(cluster);
    this.receiptStreams = new ReceiptStreams(cluster, this.pool, fromOrdinal, (receipts) =>
      this.applyReceipts(receipts),
    );
    this.router = new Router(cluster, this.pool, this.outbox, this.receiptStreams, signal);
    const outcomes = new Map<NumberedInstruction, Promise<Outcome>>();
    for (const instruction of resumed.toSorted((left, right) => Number(left.sequence - right.sequence))) {
      this.sequences?.markTaken(instruction.sequence);
      const outcome = this.countInFlight(instruction.payload.length, () => this.waitForOutcome(instruction, undefined));
      outcome.catch(() => {}); // The application may await the outcomes one after another.
      outcomes.set(instruction, outcome);
    }
    this.resumedOutcomes = resumed.map((instruction) => outcomes.get(instruction)!);
    this.pool.start();
  }

  /** Asks a quorum for the gateway's next sequence number. Use a key in one process at a time. */
  static async open(genesis: Genesis, credentials: Credentials, options: GatewayOptions = {}): Promise<Gateway> {
    const { records = [], maxInFlightInstructions = MAX_IN_FLIGHT_INSTRUCTIONS } = options;
    if (credentials.role !== "gateway") {
      throw new ClientError("FORBIDDEN", `role=${credentials.role}; expected gateway`);
    }
    if (!Number.isInteger(maxInFlightInstructions) || maxInFlightInstructions < 1) {
      throw new ClientError(
        "MALFORMED",
        `maxInFlightInstructions=${maxInFlightInstructions}; expected a positive integer`,
      );
    }
    const cluster = new Cluster(genesis, credentials, options);
    const resumed = records.map((record, recordIndex) => decodeRecord(cluster, record, recordIndex));
    if (new Set(resumed.map(({ sequence }) => sequence)).size < resumed.length) {
      throw new ClientError("MALFORMED", "two records have one sequence number; resume them in separate calls of open");
    }
    const cursor = await queryCommitteeWithRetries(cluster, createScope().signal, createCursorQuery(cluster)).catch(
      (cause) => {
        if (!(cause instanceof RevokedError || cause instanceof RefusalError)) {
          throw cause;
        }
        if (resumed.length === 0) {
          throw createRevokedError(cause);
        }
      },
    );
    const { protocolVersion } = cluster.committee;
    if (cursor && protocolVersion < V4_PROTOCOL_VERSION) {
      const message = `protocolVersion=${protocolVersion}; a Gateway needs ${V4_PROTOCOL_VERSION}, so use a ValidatorConnection until then`;
      throw new ClientError("UNAVAILABLE", message);
    }
    return new Gateway(cluster, cursor ?? undefined, resumed, maxInFlightInstructions);
  }

  /**
   * Copies the instruction, and resends it until a verified receipt decides it. After a ClientError with any code but
   * OUTCOME_UNKNOWN, nothing was saved or signed, so the instruction will never be final.
   */
  async submit(instruction: Instruction): Promise<Outcome> {
    const { signal } = this.scope;
    signal.throwIfAborted();
    const { sequences, cursor } = this;
    if (sequences === undefined || cursor === undefined) {
      throw createRevokedError(undefined);
    }
    const request = copyInstruction(instruction);
    const { saveRecord } = instruction;
    if (!this.hasCapacity()) {
      this.refusedCount++;
      const message = `the gateway has inFlightCount=${this.inFlightCount} and inFlightBytes=${this.inFlightBytes}`;
      throw new ClientError("OVERLOADED", message, { cause: this.getLastError() });
    }
    return this.countInFlight(request.payload.length, async () => {
      const prepared = await this.preparer.prepareInstruction(request);
      signal.throwIfAborted();
      const { nextOrdinal } = this.receiptStreams;
      const minOrdinal = nextOrdinal > cursor.provenOrdinal ? nextOrdinal : cursor.provenOrdinal;
      return this.waitForOutcome(
        Object.assign(prepared, { sequence: sequences.assignSequence(), minOrdinal }),
        saveRecord,
      );
    });
  }

  /** Resolves when submit would accept an instruction. */
  waitForCapacity(): Promise<void> {
    return this.capacityNotifier.waitUntil(() => this.hasCapacity(), this.scope.signal);
  }

  /** The newest failure or refusal since the last receipt. It explains a delay, but may be one validator's lie. */
  getLastError(): Error | undefined {
    return this.pool.getLastError();
  }

  getStatistics(): GatewayStatistics {
    const { inFlightCount, refusedCount } = this;
    return {
      inFlightCount,
      refusedCount,
      resentEnvelopeCount: this.router.resentCount,
      linkCount: this.pool.listLinks().length,
    };
  }

  /** For the option epochProofs of a later process. */
  getEpochProofs(): Buffer[] {
    return this.cluster.getEpochProofs();
  }

  /** Numbered instructions without an outcome fail with OUTCOME_UNKNOWN. */
  close(): void {
    this.terminate(new ClientError("CLOSED", "the gateway is closed"));
  }

  private hasCapacity(): boolean {
    const maxCount = Math.min(this.maxInFlightCount, this.cluster.committee.parameters.sequence_window);
    return this.inFlightCount < maxCount && this.inFlightBytes < MAX_IN_FLIGHT_BYTES;
  }

  private async countInFlight(sizeBytes: number, task: () => Promise<Outcome>): Promise<Outcome> {
    this.inFlightCount++;
    this.inFlightBytes += sizeBytes;
    try {
      return await task();
    } finally {
      this.inFlightCount--;
      this.inFlightBytes -= sizeBytes;
      this.capacityNotifier.notifyAll();
    }
  }

  private waitForOutcome(instruction: NumberedInstruction, saveRecord: Instruction["saveRecord"]): Promise<Outcome> {
    const { sequence } = instruction;
    const outcome = new Promise<Outcome>((resolve, reject) =>
      this.openInstructions.set(sequence, { instruction, resolve, reject }),
    );
    const queueInstruction = () => {
      if (this.openInstructions.has(sequence)) {
        this.outbox.addInstruction(instruction);
        this.router.scheduleSending();
      }
    };
    if (saveRecord === undefined) {
      queueInstruction();
      return outcome;
    }
    const saved = (async () => saveRecord(encodeRecord(this.cluster, instruction)))().then(queueInstruction, (cause) =>
      this.terminate(new ClientError("CLOSED", `saveRecord failed for sequence=${sequence}`, { cause })),
    );
    // An application that deletes the record after the outcome must not overtake its own write.
    return Promise.allSettled([saved, outcome]).then(() => outcome);
  }

  private applyReceipts(receipts: Receipt[]): void {
    this.preparer.directoryCache.observeHeader(receipts[0]!.header);
    for (const receipt of receipts) {
      if (usesGatewaySequence(receipt.kind)) {
        this.sequences?.markTaken(receipt.sequence);
        const open = this.openInstructions.get(receipt.sequence);
        if (open !== undefined) {
          this.completeInstruction(open, decideStatus(open.instruction, receipt), receipt);
        }
      } else if (receipt.kind === EntryKind.OPEN_SESSION) {
        const { firstSequence } = receipt.attributes.session!;
        this.sequences?.markTakenBelow(firstSequence);
        this.openInstructions.forEach(
          (open, sequence) => sequence < firstSequence && this.completeInstruction(open, "conflict", receipt),
        );
      } else if (receipt.kind === EntryKind.REVOCATION) {
        this.openInstructions.forEach((open) => this.completeInstruction(open, "revoked", receipt));
        this.terminate(createRevokedError(new RevokedError(receipt, [])));
      }
    }
  }

  private completeInstruction(
    { instruction, resolve }: OpenInstruction,
    status: OutcomeStatus,
    receipt: Receipt,
  ): void {
    this.openInstructions.delete(instruction.sequence);
    const completedEnvelope = this.outbox.removeInstruction(instruction);
    if (completedEnvelope !== undefined) {
      this.router.completeEnvelope(completedEnvelope);
    }
    resolve({ status, sequence: instruction.sequence, receipt });
  }

  private terminate(cause: ClientError): void {
    this.scope.abort(cause);
    this.openInstructions.forEach(({ reject }, sequence) =>
      reject(
        new ClientError("OUTCOME_UNKNOWN", `sequence=${sequence} may be or become final; ${cause.message}`, { cause }),
      ),
    );
    this.openInstructions.clear();
  }
}

function createRevokedError(cause: unknown): ClientError {
  return new ClientError("REVOKED", "the member has revoked the gateway's key", { cause });
}
