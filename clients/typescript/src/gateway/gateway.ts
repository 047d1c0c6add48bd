/** Submits instructions and proves their outcomes, while f validators fail or lie. */
import { Notifier, createScope } from "../clock.js";
import { Cluster, type ClusterOptions } from "../cluster/cluster.js";
import { createCursorQuery } from "../cluster/cursor-query.js";
import type { DiscoveredCursor } from "../cluster/cursor.js";
import { queryCommitteeWithRetries } from "../cluster/quorum.js";
import { ClientError, RefusalError, RevokedError } from "../errors.js";
import { Router } from "../routing/router.js";
import type { Credentials } from "../wire/credentials.js";
import type { BlockHeader } from "../wire/checkpoint.js";
import { V4_PROTOCOL_VERSION } from "../wire/encoding.js";
import { EntryKind, usesGatewaySequence } from "../wire/entry.js";
import type { Genesis } from "../wire/genesis.js";
import type { Receipt } from "../wire/receipt.js";
import {
  type Instruction,
  type NumberedInstruction,
  type OpenInstruction,
  type Outcome,
  type PreparedInstruction,
  createUnknownOutcomeError,
  listDecisions,
} from "./instruction.js";
import { Outbox, computeCost } from "./outbox.js";
import { InstructionPreparer } from "./preparer.js";
import { RecordRecovery } from "./record-recovery.js";
import { decodeRecord, encodeRecord } from "./record.js";
import { copyInstruction } from "./request.js";
import { SequenceAllocator } from "./sequences.js";

const MAX_IN_FLIGHT_INSTRUCTIONS = 65_536;
const MAX_IN_FLIGHT_BYTES = 64 << 20;
/** A bulk sender waits while this many instructions await their sealing, each of which takes up to a few milliseconds. */
const MAX_PREPARING_COUNT = 128;

export interface GatewayOptions extends ClusterOptions {
  /** Every saved record whose outcome the application has not stored. */
  records?: Uint8Array[];
  /** 65,536 by default. */
  maxInFlightInstructions?: number;
  /**
   * Reuses a key block per recipient set, which makes sealing and opening about 20 times cheaper. It is off by default, because
   * one disclosure then opens up to an hour of payments. It suits a sender of thousands per second whose parties disclose none.
   * See journal/bugs/disclosure-opens-other-payments.md.
   */
  sharesKeyBlocks?: boolean;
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

interface AcceptedInstruction extends OpenInstruction {
  arrivalMillis: number;
}

export class Gateway {
  /** The outcome of each element of the option records. */
  readonly resumedOutcomes: Promise<Outcome>[];
  private readonly scope = createScope();
  private readonly recoveryScope = createScope();
  private readonly capacityNotifier = new Notifier();
  private readonly openInstructions = new Map<bigint, AcceptedInstruction>();
  private readonly resumedInstructions: WeakSet<NumberedInstruction>;
  private readonly sequences: SequenceAllocator | undefined;
  private readonly preparer: InstructionPreparer;
  private readonly outbox: Outbox;
  private readonly router: Router;
  /** Shared by all callers of waitForCapacity. */
  private capacity: Promise<void> | undefined;
  private preparingCount = 0;
  private inFlightCount = 0;
  private inFlightBytes = 0;
  private refusedCount = 0;

  /** @param cursor absent if the gateway is revoked, and only waits for the outcomes of resumed */
  private constructor(
    private readonly cluster: Cluster,
    private readonly cursor: DiscoveredCursor | undefined,
    resumed: NumberedInstruction[],
    private readonly maxInFlightCount: number,
    sharesKeyBlocks: boolean,
  ) {
    const { signal } = this.scope;
    this.sequences = cursor && new SequenceAllocator(cursor);
    const fromOrdinal = resumed.reduce(
      (min, { minOrdinal }) => (minOrdinal < min ? minOrdinal : min),
      cursor?.provenOrdinal ?? resumed[0]!.minOrdinal,
    );
    this.resumedInstructions = new WeakSet(resumed);
    this.outbox = new Outbox(cluster);
    const client = {
      handleReceipts: (receipts: Receipt[]) => this.applyReceipts(receipts),
      handleProvenError: (error: ClientError) => this.terminate(error),
      trySkipPrunedReceipts: () => this.trySkipPrunedReceipts(),
      describeAccepted: () => this.describeAccepted(),
    };
    this.router = new Router(cluster, this.outbox, fromOrdinal, client, signal);
    this.preparer = new InstructionPreparer(cluster, this.router.pool, sharesKeyBlocks, signal);
    const outcomes = new Map<NumberedInstruction, Promise<Outcome>>();
    for (const instruction of resumed.toSorted((left, right) => Number(left.sequence - right.sequence))) {
      this.sequences?.markTaken(instruction.sequence);
      const outcome = this.countInFlight(instruction.payload.length, () =>
        this.waitForOutcome(instruction, cluster.clock.getMillis(), undefined),
      );
      outcome.catch(() => {}); // The application may await the outcomes one after another.
      outcomes.set(instruction, outcome);
    }
    this.resumedOutcomes = resumed.map((instruction) => outcomes.get(instruction)!);
    this.router.pool.start();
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
    return new Gateway(
      cluster,
      cursor ?? undefined,
      resumed,
      maxInFlightInstructions,
      options.sharesKeyBlocks === true,
    );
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
    if (!this.isBelowMemoryLimits()) {
      this.refusedCount++;
      const message = `the gateway has inFlightCount=${this.inFlightCount} and inFlightBytes=${this.inFlightBytes}`;
      throw new ClientError("OVERLOADED", message, { cause: this.getLastError() });
    }
    return this.countInFlight(request.payload.length, async () => {
      let prepared: PreparedInstruction;
      this.preparingCount++;
      try {
        prepared = await this.preparer.prepareInstruction(request);
      } finally {
        if (this.preparingCount-- === MAX_PREPARING_COUNT) {
          this.capacityNotifier.notifyAll();
        }
      }
      signal.throwIfAborted();
      const arrivalMillis = this.cluster.clock.getMillis();
      return new Promise((resolve, reject) =>
        this.router.queueInstruction({
          cost: computeCost(prepared.payload.length),
          arrivalMillis,
          accept: () => {
            const { nextOrdinal } = this.router.receiptStreams;
            const minOrdinal = nextOrdinal > cursor.provenOrdinal ? nextOrdinal : cursor.provenOrdinal;
            const numbered = Object.assign(prepared, { sequence: sequences.assignSequence(), minOrdinal });
            resolve(this.waitForOutcome(numbered, arrivalMillis, saveRecord));
          },
          refuse: (error) => {
            this.refusedCount += Number(error.code === "OVERLOADED");
            reject(error);
          },
        }),
      );
    });
  }

  /** Resolves when the gateway has room for an instruction. A bulk sender that waits for it is seldom refused. */
  waitForCapacity(): Promise<void> {
    return (this.capacity ??= this.capacityNotifier
      .waitUntil(() => this.hasCapacity(), this.scope.signal)
      .finally(() => (this.capacity = undefined)));
  }

  /** The newest failure or refusal since the last receipt. It explains a delay, but may be one validator's lie. */
  getLastError(): Error | undefined {
    return this.router.pool.getLastError();
  }

  getStatistics(): GatewayStatistics {
    const { inFlightCount, refusedCount } = this;
    return {
      inFlightCount,
      refusedCount,
      resentEnvelopeCount: this.router.sentEnvelopes.resentCount,
      linkCount: this.router.pool.listLinks().length,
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
    return (
      this.isBelowMemoryLimits() &&
      this.preparingCount < MAX_PREPARING_COUNT &&
      this.inFlightCount < this.router.load.computeAcceptedLimit(this.cluster.clock.getMillis())
    );
  }

  private isBelowMemoryLimits(): boolean {
    return this.inFlightCount < this.maxInFlightCount && this.inFlightBytes < MAX_IN_FLIGHT_BYTES;
  }

  private describeAccepted() {
    const [oldest] = this.openInstructions.values();
    const span = oldest && this.sequences ? Number(this.sequences.findNextSequence() - oldest.instruction.sequence) : 0;
    return {
      count: this.openInstructions.size,
      oldestArrivalMillis: oldest?.arrivalMillis ?? Infinity,
      freeSequenceCount: this.cluster.committee.parameters.sequence_window - span,
    };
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

  private waitForOutcome(
    instruction: NumberedInstruction,
    arrivalMillis: number,
    saveRecord: Instruction["saveRecord"],
  ): Promise<Outcome> {
    const { sequence } = instruction;
    const outcome = new Promise<Outcome>((resolve, reject) =>
      this.openInstructions.set(sequence, { instruction, arrivalMillis, resolve, reject }),
    );
    if (saveRecord === undefined) {
      this.outbox.addInstruction(instruction);
      return outcome;
    }
    const queueInstruction = () => {
      if (this.openInstructions.has(sequence)) {
        this.outbox.addInstruction(instruction);
        this.router.handleChange();
      }
    };
    this.outbox.reserveInstruction(instruction);
    const saved = Promise.resolve(encodeRecord(this.cluster, instruction))
      .then(saveRecord)
      .then(queueInstruction, (cause) =>
        this.terminate(new ClientError("CLOSED", `saveRecord failed for sequence=${sequence}`, { cause })),
      );
    // An application that deletes the record after the outcome must not overtake its own write.
    return Promise.allSettled([saved, outcome]).then(() => outcome);
  }

  private applyReceipts(receipts: Receipt[]): void {
    this.preparer.directoryCache.observeHeader(receipts[0]!.header);
    for (const receipt of receipts) {
      for (const [{ instruction, resolve }, status] of listDecisions(this.openInstructions, receipt)) {
        this.removeInstruction(instruction, this.resumedInstructions.has(instruction) ? undefined : receipt.header);
        resolve({ status, sequence: instruction.sequence, receipt });
      }
      if (usesGatewaySequence(receipt.kind)) {
        this.sequences?.markTaken(receipt.sequence);
      } else if (receipt.kind === EntryKind.OPEN_SESSION) {
        this.sequences?.markTakenBelow(receipt.attributes.session!.firstSequence);
      } else if (receipt.kind === EntryKind.REVOCATION) {
        this.terminate(createRevokedError(new RevokedError(receipt, [])));
      }
    }
  }

  /** Only a resumed record with a closed number can need a receipt from before the cursor. */
  private trySkipPrunedReceipts(): boolean {
    const { cursor } = this;
    if (cursor !== undefined && this.router.receiptStreams.nextOrdinal >= cursor.provenOrdinal) {
      return false;
    }
    const closed = [...this.openInstructions.values()].filter(
      ({ instruction }) =>
        cursor === undefined ||
        (instruction.minOrdinal < cursor.provenOrdinal && cursor.isClosed(instruction.sequence)),
    );
    closed.forEach(({ instruction }) => this.removeInstruction(instruction));
    void new RecordRecovery(this.cluster, this.recoveryScope, closed).recoverRecords();
    if (cursor === undefined) {
      this.terminate(createRevokedError(undefined));
    } else {
      this.router.receiptStreams.skipTo(cursor.provenOrdinal);
      this.router.handleChange();
    }
    return true;
  }

  private removeInstruction(instruction: NumberedInstruction, header?: BlockHeader): void {
    this.openInstructions.delete(instruction.sequence);
    const completedEnvelope = this.outbox.removeInstruction(instruction);
    if (completedEnvelope !== undefined) {
      this.router.completeEnvelope(completedEnvelope, header);
    }
  }

  private terminate(cause: ClientError): void {
    this.scope.abort(cause);
    // A revoked key can still read its receipts.
    if (cause.code !== "REVOKED") {
      this.recoveryScope.abort(cause);
    }
    this.openInstructions.forEach(({ reject }, sequence) => reject(createUnknownOutcomeError(sequence, cause)));
    this.openInstructions.clear();
  }
}

function createRevokedError(cause: unknown): ClientError {
  return new ClientError("REVOKED", "the member has revoked the gateway's key", { cause });
}
