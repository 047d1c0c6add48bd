/** An authenticated connection to one validator. */
import { setMaxListeners } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import * as grpc from "@grpc/grpc-js";
import { loadSync, type MethodDefinition, type ServiceDefinition } from "@grpc/proto-loader";
import {
  type Entry,
  type EntryChunk,
  type Receipt,
  type ReceiptBatch,
  verifyEntries,
  verifyReceipts,
} from "./block.js";
import { type Credentials, EntryKind } from "./credentials.js";
import { type CursorHint, type GatewayCursor, selectCursor, waitForQuorum } from "./cursor.js";
import { VerificationError } from "./encoding.js";
import type { Genesis } from "./genesis.js";
import { EnvelopeOutcome } from "./outcome.js";
import { fetchCertificate, verifyEndorsement } from "./tls.js";

const PROTO_FILE = fileURLToPath(new URL("../../nauset.proto", import.meta.url));
const LOADER_OPTIONS = { longs: String, enums: String, defaults: true };
const SERVICE = loadSync(PROTO_FILE, LOADER_OPTIONS)["nauset.v1.Nauset"] as ServiceDefinition;
const DEFAULT_TIMEOUT_MILLIS = 30_000;
const PROBE_TIMEOUT_MILLIS = 10_000;
const LOOKUP_INTERVAL_MILLIS = 1_000;

interface SubmitResponse {
  results: { error: { code: string; message: string; retryDelayMillis: number } | null }[];
}

/** A validator's claim that it refused or skipped an envelope. Only a receipt is proof of an outcome. */
export class RefusalError extends Error {
  constructor(
    readonly code: string,
    message: string,
    readonly retryDelayMillis: number,
  ) {
    super(`${code}: ${message}`);
  }
}

export class ValidatorConnection {
  /** They have no deadline, and closing the gRPC client does not end started calls. */
  private readonly entryStreams = new Set<grpc.ClientReadableStream<EntryChunk>>();

  private constructor(
    private readonly genesis: Genesis,
    private readonly credentials: Credentials,
    private readonly validatorIndex: number,
    private readonly client: grpc.Client,
    private readonly metadata: grpc.Metadata,
  ) {}

  static async open(
    genesis: Genesis,
    credentials: Credentials,
    validatorIndex: number,
    address = genesis.getMember(validatorIndex).client_address,
    signal?: AbortSignal,
  ): Promise<ValidatorConnection> {
    const certificate = await fetchCertificate(address, DEFAULT_TIMEOUT_MILLIS, signal);
    verifyEndorsement(genesis, validatorIndex, certificate);
    const channelCredentials = grpc.credentials.createSsl(Buffer.from(certificate.toString()), null, null, {
      checkServerIdentity: (_host, presented) =>
        presented.raw.equals(certificate.raw) ? undefined : new VerificationError("the certificate has changed"),
    });
    // TLS forbids an IP address as the server name, and the name is not checked.
    const client = new grpc.Client(address, channelCredentials, { "grpc.ssl_target_name_override": "nauset" });
    const metadata = new grpc.Metadata();
    metadata.set("nauset-token-bin", credentials.signToken(genesis.clusterId, validatorIndex));
    return new ValidatorConnection(genesis, credentials, validatorIndex, client, metadata);
  }

  /**
   * For an application without a stored cursor. Asks a quorum, and tolerates f false answers: the (f + 1)-th highest is
   * at most an honest one, and a higher one counts only with a verified receipt.
   *
   * @param addresses by validator index, in place of those in the genesis file
   */
  async getGatewayCursor(addresses: Record<number, string> = {}): Promise<GatewayCursor> {
    const abort = new AbortController();
    setMaxListeners(0, abort.signal);
    const requests = this.genesis.document.members.map(async (_member, index) => {
      if (index === this.validatorIndex) {
        return this.requestHint(abort.signal);
      }
      const connection = await ValidatorConnection.open(
        this.genesis,
        this.credentials,
        index,
        addresses[index],
        abort.signal,
      );
      return connection.requestHint(abort.signal).finally(() => connection.close());
    });
    try {
      return selectCursor(await waitForQuorum(requests), this.genesis.document.members.length);
    } finally {
      abort.abort();
    }
  }

  /**
   * Submits 1 to 256 payloads as one ordered envelope and returns their verified receipts. After any error but a
   * ConflictError or RevokedError the outcome is unknown; repeating the call with the same arguments, at any
   * validator, is safe.
   */
  async submitPayloads(
    cursor: GatewayCursor,
    payloads: Uint8Array[],
    timeoutMillis = DEFAULT_TIMEOUT_MILLIS,
  ): Promise<Receipt[]> {
    const envelope = this.credentials.signEnvelope(this.genesis.clusterId, cursor.sequence, payloads);
    const outcome = new EnvelopeOutcome(cursor, payloads);
    const abort = new AbortController();
    const options = { deadline: Date.now() + timeoutMillis };
    const { path, requestSerialize, responseDeserialize } = getMethod<SubmitResponse>("Submit");
    const call = this.client.makeBidiStreamRequest(path, requestSerialize, responseDeserialize, this.metadata, options);
    const batches = this.openStream<ReceiptBatch>("WatchReceipts", { fromOrdinal: `${cursor.ordinal}` }, options);
    try {
      const refusal = new Promise<never>((_resolve, reject) => {
        // A revoked gateway's stream still has its receipts, and then the proof of the revocation.
        call.on("error", (error: grpc.ServiceError) => error.code === grpc.status.PERMISSION_DENIED || reject(error));
        call.on("data", (response: SubmitResponse) => {
          const error = response.results.find((result) => result.error !== null)?.error;
          if (error && error.code !== "REVOKED") {
            reject(new RefusalError(error.code, error.message, error.retryDelayMillis));
          }
        });
      });
      call.write({ envelopes: [envelope] });
      await Promise.race([refusal, this.streamReceipts(batches, outcome), this.lookUpReceipts(outcome, abort.signal)]);
      return outcome.getReceipts();
    } finally {
      abort.abort();
      call.cancel();
      batches.cancel();
    }
  }

  /**
   * For a reader: the verified entries from fromPosition. Waits for future ones, and fails if the validator leaves a
   * status request unanswered for timeoutMillis.
   */
  async *readEntries(fromPosition: bigint, timeoutMillis = PROBE_TIMEOUT_MILLIS): AsyncGenerator<Entry> {
    const chunks = this.openStream<EntryChunk>("ReadEntries", { fromPosition: `${fromPosition}` }, {});
    const abort = new AbortController();
    this.entryStreams.add(chunks);
    let progressCount = 0;
    // An idle cluster and a dropped connection both send nothing.
    const probeTimer = setInterval(() => {
      const countAtStart = progressCount;
      this.callUnary("GetStatus", {}, timeoutMillis, abort.signal).catch((error: grpc.ServiceError) => {
        // While entries are verified and consumed, the event loop cannot read the reply.
        if (error.code === grpc.status.DEADLINE_EXCEEDED && progressCount === countAtStart) {
          chunks.destroy(
            new Error(`validatorIndex=${this.validatorIndex} has not answered within timeoutMillis=${timeoutMillis}`),
          );
        }
      });
    }, timeoutMillis / 4).unref();
    try {
      for await (const entry of verifyEntries(this.genesis, chunks, fromPosition)) {
        progressCount++;
        yield entry;
        progressCount++;
      }
      throw new Error("the validator ended the entry stream");
    } finally {
      clearInterval(probeTimer);
      abort.abort();
      chunks.cancel();
      this.entryStreams.delete(chunks);
    }
  }

  /** Makes readEntries fail. Other calls in progress run until their deadline. */
  close(): void {
    this.entryStreams.forEach((stream) => stream.cancel());
    this.client.close();
  }

  private async requestHint(signal: AbortSignal): Promise<CursorHint> {
    type Reply = { lowestOpenSequence: string; nextOrdinal: string };
    const reply = await this.callUnary<Reply>("GetGatewayStatus", {}, DEFAULT_TIMEOUT_MILLIS, signal);
    const cursor = { sequence: BigInt(reply.lowestOpenSequence), ordinal: BigInt(reply.nextOrdinal) };
    if (cursor.sequence === 0n) {
      return cursor;
    }
    try {
      const receipt = await this.requestReceipt(cursor.sequence - 1n, signal);
      return { ...cursor, provenOrdinal: receipt.ordinal + 1n };
    } catch (error) {
      // This status means PRUNED: the receipt is so old that every honest validator reports at least its number.
      if ((error as grpc.ServiceError).code === grpc.status.OUT_OF_RANGE) {
        return cursor;
      }
      throw error;
    }
  }

  private callUnary<Reply>(name: string, request: object, timeoutMillis: number, signal: AbortSignal): Promise<Reply> {
    const { path, requestSerialize, responseDeserialize } = getMethod<Reply>(name);
    const options = { deadline: Date.now() + timeoutMillis };
    return new Promise((resolve, reject) => {
      signal.throwIfAborted();
      const cancelCall = () => call.cancel();
      const call = this.client.makeUnaryRequest(
        path,
        requestSerialize,
        responseDeserialize,
        request,
        this.metadata,
        options,
        (error, reply) => {
          signal.removeEventListener("abort", cancelCall);
          reply === undefined ? reject(error) : resolve(reply);
        },
      );
      signal.addEventListener("abort", cancelCall);
    });
  }

  private async streamReceipts(batches: AsyncIterable<ReceiptBatch>, outcome: EnvelopeOutcome): Promise<void> {
    let expectedOrdinal = outcome.cursor.ordinal;
    for await (const batch of batches) {
      for (const receipt of verifyReceipts(this.genesis, batch)) {
        if (!receipt.clientId.equals(this.credentials.clientId) || receipt.ordinal !== expectedOrdinal) {
          throw new VerificationError(`position=${receipt.position} is not this gateway's ordinal=${expectedOrdinal}`);
        }
        expectedOrdinal++;
        outcome.addReceipt(receipt);
        if (outcome.findOpenSequence() === undefined) {
          return;
        }
      }
    }
    throw new RefusalError("REVOKED", `the receipt stream ended before ordinal=${expectedOrdinal}`, 0);
  }

  /** The stream lacks the receipts below the cursor's ordinal, which an earlier process leaves above a gap. */
  private async lookUpReceipts(outcome: EnvelopeOutcome, signal: AbortSignal): Promise<void> {
    await sleep(LOOKUP_INTERVAL_MILLIS, undefined, { signal });
    for (let sequence = outcome.findOpenSequence(); sequence !== undefined; sequence = outcome.findOpenSequence()) {
      try {
        outcome.addReceipt(await this.requestReceipt(sequence, signal));
      } catch (error) {
        const { code } = error as grpc.ServiceError;
        if (code === undefined || code === grpc.status.OUT_OF_RANGE) {
          throw error;
        }
        await sleep(LOOKUP_INTERVAL_MILLIS, undefined, { signal });
      }
    }
  }

  private async requestReceipt(sequence: bigint, signal: AbortSignal): Promise<Receipt> {
    const request = { sequence: `${sequence}` };
    const batch = await this.callUnary<ReceiptBatch>("GetReceipt", request, DEFAULT_TIMEOUT_MILLIS, signal);
    const receipt = verifyReceipts(this.genesis, batch).find(
      (candidate) =>
        candidate.clientId.equals(this.credentials.clientId) &&
        candidate.kind < EntryKind.ENROLMENT &&
        candidate.sequence === sequence,
    );
    if (receipt === undefined) {
      throw new VerificationError(`the reply lacks this gateway's receipt of sequence=${sequence}`);
    }
    return receipt;
  }

  private openStream<Reply>(
    name: string,
    request: object,
    options: grpc.CallOptions,
  ): grpc.ClientReadableStream<Reply> {
    const { path, requestSerialize, responseDeserialize } = getMethod<Reply>(name);
    return this.client
      .makeServerStreamRequest(path, requestSerialize, responseDeserialize, request, this.metadata, options)
      .on("error", () => {}); // The iterator reports errors, but a cancellation is emitted after it has ended.
  }
}

function getMethod<Reply>(name: string): MethodDefinition<object, Reply> {
  return SERVICE[name] as unknown as MethodDefinition<object, Reply>;
}
