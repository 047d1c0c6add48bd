/** One validator of a fake cluster, honest until a test sets its faults. */
import { Notifier, addAbortListener, createScope, waitForDelay, waitUnlessAborted } from "../../src/clock.js";
import { EntryKind } from "../../src/index.js";
import type {
  Channel,
  StreamCalls,
  SubmitRequest,
  SubmitResponse,
  SubmitStream,
  UnaryCalls,
} from "../../src/transport/channel.js";
import { computeHash } from "../../src/wire/encoding.js";
import { usesGatewaySequence } from "../../src/wire/entry.js";
import { isWithinLimits } from "../../src/wire/envelope.js";
import { FakeCredit } from "./fake-credit.js";
import { type EntryContent, type FakeBlock, type FakeLedger, computePaths, createInboxChunk } from "./fake-ledger.js";
import type { VirtualClock } from "./virtual-clock.js";

export interface Faults {
  isDown?: boolean;
  /** Connections stay open, and nothing is answered. */
  isFrozen?: boolean;
  /** Accepts envelopes, and orders none. */
  isCensoring?: boolean;
  /** Creates no units, so its peers report it as inactive. */
  isSilent?: boolean;
  /** Knows no later block. */
  maxHeight?: number;
  /** Retention has deleted the gateway's earlier receipts. */
  firstRetainedOrdinal?: number;
  /** Answers unary calls, but its streams deliver nothing. */
  isWithholding?: boolean;
  /** The time that each message of a stream takes. */
  messageDelayMillis?: number;
  /** By method name, or "*", the code with which calls fail. */
  errorCodes?: Record<string, string>;
  /** The code with which envelopes are refused. */
  refusalCode?: string;
  /** Returns the replies to send in place of an honest one. A unary call sends the first. */
  alterReply?: (methodName: string, reply: any) => unknown[];
}

export function createApiError(code: string): Error {
  return Object.assign(new Error(code), { apiError: { code, message: "", retryDelayMillis: 0 } });
}

export class FakeValidator {
  faults: Faults = {};
  roundTripMillis = 20;
  /** Every instruction that has arrived, also a second time. */
  readonly receivedContents: EntryContent[] = [];
  readonly queuedContents: EntryContent[] = [];
  /** Returns the time from an envelope's arrival until it is queued for a block. */
  drawOrderingMillis: (() => number) | undefined;
  readonly connections = new Set<AbortController>();
  connectionAttemptCount = 0;
  readonly credit: FakeCredit;
  private faultMillis = -Infinity;
  private readonly deadConnections = new WeakSet<AbortController>();

  constructor(
    private readonly ledger: FakeLedger,
    private readonly clock: VirtualClock,
    private readonly reportActivity: () => Buffer | undefined,
  ) {
    this.credit = new FakeCredit(clock);
  }

  /** Peers notice a fault after three rounds. */
  isActive(): boolean {
    const { isDown, isFrozen, isSilent } = this.faults;
    return !(isDown || isFrozen || isSilent) || this.clock.getMillis() - this.faultMillis < 400;
  }

  setFaults(faults: Faults): void {
    this.faultMillis = this.clock.getMillis();
    this.faults = faults;
    if (faults.isDown) {
      this.queuedContents.length = 0;
      this.connections.forEach((connection) => connection.abort(new Error("connection reset")));
    }
    this.ledger.notifier.notifyAll();
  }

  /** Each connection stays open and silent, until the client's next packet resets it. */
  losePower(): void {
    this.credit.forgetRequests();
    this.connections.forEach((connection) => this.deadConnections.add(connection));
  }

  async openChannel(memberIndex: number, signal: AbortSignal): Promise<Channel> {
    this.connectionAttemptCount++;
    await this.waitForRoundTrip(signal);
    if (this.faults.isDown) {
      throw new Error("connection refused");
    }
    const connection = createScope();
    this.connections.add(connection);
    addAbortListener(connection.signal, () => this.connections.delete(connection));
    const receivePacket = () => this.deadConnections.has(connection) && connection.abort(new Error("connection reset"));
    const joinSignal = (callSignal: AbortSignal) => {
      receivePacket();
      const scope = createScope(callSignal);
      addAbortListener(
        scope.signal,
        addAbortListener(connection.signal, () => scope.abort(connection.signal.reason)),
      );
      return scope.signal;
    };
    return {
      callUnary: (name, request, callSignal) => this.answerCall(name, request, memberIndex, joinSignal(callSignal)),
      openStream: (name, request, callSignal) => this.streamReplies(name, request, memberIndex, joinSignal(callSignal)),
      openSubmitStream: (callSignal) => this.openSubmitStream(joinSignal(callSignal), receivePacket),
      close: () => connection.abort(new Error("connection closed")),
    };
  }

  private async waitForRoundTrip(signal: AbortSignal, delayMillis = this.roundTripMillis): Promise<void> {
    await waitForDelay(this.clock, delayMillis, signal);
    await this.ledger.notifier.waitUntil(() => !this.faults.isFrozen, signal);
  }

  private async startCall(name: string, signal: AbortSignal): Promise<void> {
    await this.waitForRoundTrip(signal);
    const code = this.faults.errorCodes?.[name] ?? this.faults.errorCodes?.["*"];
    if (code !== undefined) {
      throw createApiError(code);
    }
  }

  private getHeight(): number {
    return Math.min(this.ledger.blocks.length, this.faults.maxHeight ?? Infinity);
  }

  private alterReply(name: string, reply: unknown): any[] {
    return this.faults.alterReply?.(name, reply) ?? [reply];
  }

  private async answerCall(name: keyof UnaryCalls, request: any, memberIndex: number, signal: AbortSignal) {
    await this.startCall(name, signal);
    return (
      this.alterReply(name, this.computeReply(name, request, memberIndex))[0] ??
      waitUnlessAborted(new Promise(() => {}), signal)
    );
  }

  private computeReply(name: keyof UnaryCalls, request: any, memberIndex: number): object {
    const block = this.ledger.blocks[this.getHeight() - 1]!;
    switch (name) {
      case "GetEpochs":
        return { proofs: this.ledger.epochProofs.slice(request.knownEpoch, request.knownEpoch + 1) };
      case "GetStatus":
        return {
          phase: "ACTIVE",
          role: "VOTING",
          epoch: this.ledger.committee.epoch,
          lastSignedRound: `${block.height}`,
          quorumRound: `${block.height}`,
          certifiedHeight: `${block.height}`,
          checkpoint: block.getCheckpoint(),
        };
      case "GetInboxHead":
        return {
          head: block.height > Number(request.knownHeight) ? block.getHeadProof(memberIndex) : null,
          endOrdinal: `${block.endOrdinals[memberIndex]}`,
        };
      case "GetDirectory": {
        const version = block.directoryVersion;
        const page = this.ledger.publications.slice(request.knownVersion, Math.min(version, request.knownVersion + 2));
        return { checkpoint: block.getCheckpoint(), version, publications: Buffer.concat(page) };
      }
      case "GetGatewayStatus":
        return this.computeGatewayStatus();
      case "GetReceipt":
        return this.findReceipt(request.sequence, memberIndex);
    }
  }

  private findReceipt(sequence: string, memberIndex: number): object {
    for (const block of this.ledger.blocks.slice(0, this.getHeight())) {
      const entry = block.entries.find((other) => usesGatewaySequence(other.kind) && `${other.sequence}` === sequence);
      if (entry !== undefined) {
        this.checkRetention(entry.ordinal!);
        const [batch] = this.computeStreamReply(
          "WatchReceipts",
          { fromOrdinal: entry.ordinal },
          memberIndex,
          block,
        ) as any[];
        return { checkpoint: batch.checkpoint, proofs: batch.proofs.slice(0, 1) };
      }
    }
    throw createApiError("NOT_FOUND");
  }

  private checkRetention(ordinal: number | bigint): void {
    if (ordinal < (this.faults.firstRetainedOrdinal ?? 0)) {
      throw createApiError("PRUNED");
    }
  }

  private computeGatewayStatus(): object {
    const entries = this.ledger.listEntries(this.getHeight()).filter((entry) => entry.ordinal !== undefined);
    const sequences = new Set(
      entries.filter((entry) => usesGatewaySequence(entry.kind)).map((entry) => Number(entry.sequence)),
    );
    let lowestOpen = Number(
      entries.findLast((entry) => entry.attributes.session)?.attributes.session!.firstSequence ?? 0,
    );
    while (sequences.has(lowestOpen)) {
      lowestOpen++;
    }
    const finalSequences = Buffer.alloc(128);
    for (const offset of [...sequences].map((sequence) => sequence - lowestOpen).filter((offset) => offset >= 0)) {
      finalSequences[offset >> 3]! |= 1 << (offset % 8);
    }
    const isRevoked = entries.at(-1)?.kind === EntryKind.REVOCATION;
    return {
      lowestOpenSequence: `${lowestOpen}`,
      nextOrdinal: `${entries.length}`,
      isRevoked,
      finalSequences,
      initialCredit: this.credit.getInitialCredit(),
      activeValidators: this.reportActivity(),
    };
  }

  private async *streamReplies(
    name: keyof StreamCalls,
    request: any,
    memberIndex: number,
    signal: AbortSignal,
  ): AsyncGenerator<any> {
    await this.startCall(name, signal);
    if (name === "WatchReceipts") {
      this.checkRetention(Number(request.fromOrdinal));
    }
    for (let height = 1; ; height++) {
      const canSend = () => height <= this.getHeight() && !this.faults.isFrozen && !this.faults.isWithholding;
      await this.ledger.notifier.waitUntil(canSend, signal);
      const reply = this.computeStreamReply(name, request, memberIndex, this.ledger.blocks[height - 1]!);
      for (const message of [reply ?? []].flat().flatMap((honest) => this.alterReply(name, honest))) {
        await waitForDelay(this.clock, this.faults.messageDelayMillis ?? 0, signal);
        yield message;
      }
    }
  }

  private computeStreamReply(
    name: keyof StreamCalls,
    request: any,
    memberIndex: number,
    block: FakeBlock,
  ): object | undefined {
    const { entries } = block;
    switch (name) {
      case "ReadEntries":
        return entries.length > 0 && block.firstPosition + entries.length > Number(request.fromPosition)
          ? { checkpoint: block.getCheckpoint(), entries: Buffer.concat(entries.map((entry) => entry.encoded)) }
          : undefined;
      case "ReadInbox":
        return entries.some((entry) => entry.attributes.recipients?.includes(memberIndex)) &&
          block.endOrdinals[memberIndex]! > Number(request.fromOrdinal)
          ? createInboxChunk(block, memberIndex)
          : undefined;
      case "WatchReceipts": {
        const paths = computePaths(entries.map((entry) => computeHash("leaf", entry.leaf)));
        const proofs = entries.flatMap(({ ordinal, leaf }, index) =>
          (ordinal ?? -1) >= Number(request.fromOrdinal) ? [{ leaf, merklePath: paths[index]! }] : [],
        );
        return Array.from({ length: Math.ceil(proofs.length / 1024) }, (_value, index) => ({
          checkpoint: block.getCheckpoint(),
          proofs: proofs.slice(1024 * index, 1024 * (index + 1)),
          epoch: this.ledger.committee.epoch,
        }));
      }
    }
  }

  private openSubmitStream(signal: AbortSignal, receivePacket: () => void): SubmitStream {
    const responses: SubmitResponse[] = [];
    const notifier = new Notifier();
    const started = this.startCall("Submit", signal);
    const sendResponse = (response: SubmitResponse) => {
      responses.push(...this.alterReply("Submit", response));
      notifier.notifyAll();
    };
    const creditStream = this.credit.openStream((credit) => sendResponse({ results: [], credit }), signal);
    const receiveRequest = async (request: SubmitRequest) => {
      const envelopeContents = request.envelopes.map((envelope) => this.ledger.decodeEnvelope(envelope));
      const costs = envelopeContents.map((contents) =>
        contents.reduce((sum, { payload }) => sum + payload.length + 128, 0),
      );
      creditStream.checkRequest(request, costs);
      receivePacket();
      await Promise.all([started, this.waitForRoundTrip(signal)]);
      const results = request.envelopes.flatMap((envelope, index) =>
        this.receiveEnvelope(envelope, envelopeContents[index]!),
      );
      creditStream.receiveRequest(request, costs);
      if (results.length > 0) {
        sendResponse({ results, credit: null });
      }
    };
    return {
      writeRequest: (request) =>
        void receiveRequest(request).catch((error) => {
          if (!signal.aborted && !error.apiError) {
            throw error;
          }
        }),
      responses: (async function* () {
        await started;
        for (;;) {
          await notifier.waitUntil(() => responses.length > 0, signal);
          creditStream.recordResponse(responses[0]!);
          yield responses.shift()!;
        }
      })(),
    };
  }

  private receiveEnvelope(envelope: Buffer, contents: EntryContent[]): SubmitResponse["results"] {
    const { parameters } = this.ledger.committee;
    this.receivedContents.push(...contents);
    const isWellFormed =
      envelope.length <= parameters.max_envelope_bytes &&
      contents.every((content) => isWithinLimits({ ...content, payloadDigest: content.payload }, parameters));
    const code = isWellFormed ? this.faults.refusalCode : "MALFORMED";
    if (code !== undefined) {
      const error = { code, message: "", retryDelayMillis: 80 };
      return [{ error, firstSequence: `${contents[0]!.sequence}`, payloadCount: contents.length }];
    }
    const queueContents = () => this.queuedContents.push(...(this.faults.isCensoring ? [] : contents));
    if (this.drawOrderingMillis === undefined) {
      queueContents();
    } else {
      this.clock.startTimer(this.drawOrderingMillis(), queueContents);
    }
    return [];
  }
}
