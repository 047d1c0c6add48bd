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
import { type Credentials, EntryKind, usesGatewaySequence } from "./credentials.js";
import { type CursorSource, type GatewayCursor, findCursor } from "./cursor.js";
import { V4_PROTOCOL_VERSION, VerificationError } from "./encoding.js";
import {
  type Committee,
  type CommitteeMember,
  computeFaultBound,
  createGenesisCommittee,
  getGenesisMember,
  verifyEpochProof,
} from "./epoch.js";
import type { Genesis } from "./genesis.js";
import { EnvelopeOutcome, RevokedError } from "./outcome.js";
import { fetchCertificate, verifyEndorsement } from "./tls.js";

const PROTO_FILE = fileURLToPath(new URL("../../nauset.proto", import.meta.url));
const LOADER_OPTIONS = { longs: String, enums: String, defaults: true };
const SERVICE = loadSync(PROTO_FILE, LOADER_OPTIONS)["nauset.v1.Nauset"] as ServiceDefinition;
const DEFAULT_TIMEOUT_MILLIS = 30_000;
const PROBE_TIMEOUT_MILLIS = 10_000;
const LOOKUP_INTERVAL_MILLIS = 1_000;
/** How long a validator outside the first quorum has to prove that the quorum's committee has been replaced. */
const EPOCH_PROOF_TIMEOUT_MILLIS = 2_000;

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
  /** The newest committee that this connection has verified, whose protocol version selects the envelope format. */
  private committee: Committee;

  private constructor(
    private readonly genesis: Genesis,
    private readonly credentials: Credentials,
    private readonly validatorIndex: number,
    private readonly address: string,
    private readonly client: grpc.Client,
    private readonly metadata: grpc.Metadata,
  ) {
    this.committee = createGenesisCommittee(genesis);
  }

  static async open(
    genesis: Genesis,
    credentials: Credentials,
    validatorIndex: number,
    address = genesis.getMember(validatorIndex).client_address,
    signal?: AbortSignal,
  ): Promise<ValidatorConnection> {
    const member = { ...getGenesisMember(genesis, validatorIndex), clientAddress: address };
    return ValidatorConnection.openMember(genesis, credentials, 0, member, signal);
  }

  private static async openMember(
    genesis: Genesis,
    credentials: Credentials,
    epoch: number,
    { memberIndex: validatorIndex, clientAddress: address, validatorKey }: CommitteeMember,
    signal?: AbortSignal,
  ): Promise<ValidatorConnection> {
    const certificate = await fetchCertificate(address, DEFAULT_TIMEOUT_MILLIS, signal);
    verifyEndorsement(genesis, validatorIndex, certificate, validatorKey);
    const channelCredentials = grpc.credentials.createSsl(Buffer.from(certificate.toString()), null, null, {
      checkServerIdentity: (_host, presented) =>
        presented.raw.equals(certificate.raw) ? undefined : new VerificationError("the certificate has changed"),
    });
    // TLS forbids an IP address as the server name, and the name is not checked.
    const client = new grpc.Client(address, channelCredentials, { "grpc.ssl_target_name_override": "nauset" });
    const metadata = new grpc.Metadata();
    const isGenesisKey =
      validatorIndex < genesis.document.members.length &&
      getGenesisMember(genesis, validatorIndex).validatorKey.equals(validatorKey);
    metadata.set(
      "nauset-token-bin",
      credentials.signToken(genesis.clusterId, validatorIndex, isGenesisKey ? undefined : validatorKey),
    );
    metadata.set("nauset-epoch", `${epoch}`);
    metadata.set("nauset-protocol-version", `${V4_PROTOCOL_VERSION}`);
    return new ValidatorConnection(genesis, credentials, validatorIndex, address, client, metadata);
  }

  /**
   * For an application without a stored cursor. Follows the epoch proofs, asks a quorum of the newest committee, and
   * tolerates f false answers. Throws a RevokedError if the gateway has been revoked.
   *
   * @param addresses by validator index, in place of the committee's
   */
  async getGatewayCursor(addresses: Record<number, string> = {}): Promise<GatewayCursor> {
    if (this.address !== this.genesis.getMember(this.validatorIndex).client_address) {
      addresses = { [this.validatorIndex]: this.address, ...addresses };
    }
    let result: GatewayCursor | Committee = createGenesisCommittee(this.genesis);
    while ("epoch" in result) {
      this.recordCommittee(result);
      result = await this.queryCommittee(result, addresses);
    }
    return result;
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
    const outcome = new EnvelopeOutcome(cursor, payloads);
    const deadline = Date.now() + timeoutMillis;
    const copies = payloads.map((payload) => Buffer.from(payload));
    const submitInVersion = (version: number) =>
      this.submitEnvelope(
        this.credentials.signEnvelope(this.genesis.clusterId, outcome.cursor.sequence, copies, version),
        outcome,
        deadline,
      );
    const signedVersion = this.committee.protocolVersion;
    try {
      return await submitInVersion(signedVersion);
    } catch (error) {
      // Once version 4 is active, a validator refuses the earlier format as malformed.
      if (signedVersion < V4_PROTOCOL_VERSION && error instanceof RefusalError && error.code === "MALFORMED") {
        const signal = AbortSignal.timeout(Math.max(0, Math.ceil(deadline - Date.now())));
        this.recordCommittee(await this.requestNewestCommittee(this.committee, signal));
        if (this.committee.protocolVersion >= V4_PROTOCOL_VERSION) {
          return submitInVersion(this.committee.protocolVersion);
        }
      }
      throw error;
    }
  }

  private recordCommittee(proven: Committee): void {
    this.committee = proven.epoch > this.committee.epoch ? proven : this.committee;
  }

  private async submitEnvelope(envelope: Buffer, outcome: EnvelopeOutcome, deadline: number): Promise<Receipt[]> {
    const { cursor } = outcome;
    const abort = new AbortController();
    const options = { deadline };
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

  /** Returns the committee's cursor, or a later committee if any validator proves one. */
  private async queryCommittee(
    committee: Committee,
    addresses: Record<number, string>,
  ): Promise<GatewayCursor | Committee> {
    const abort = new AbortController();
    const { signal } = abort;
    setMaxListeners(0, signal);
    const timer = setTimeout(() => abort.abort(), DEFAULT_TIMEOUT_MILLIS);
    let newest = committee;
    const connections = committee.members.map(async (member) =>
      committee.epoch === 0 && member.memberIndex === this.validatorIndex
        ? this
        : ValidatorConnection.openMember(
            this.genesis,
            this.credentials,
            committee.epoch,
            { ...member, clientAddress: addresses[member.memberIndex] ?? member.clientAddress },
            signal,
          ),
    );
    const revocationClaims = new Set<ValidatorConnection>();
    const sources = connections.map(async (pendingConnection) => {
      const connection = await pendingConnection;
      const proven = await connection.requestNewestCommittee(committee, signal);
      if (proven.epoch > newest.epoch) {
        newest = proven;
        abort.abort();
      }
      return connection.createCursorSource(signal, revocationClaims);
    });
    try {
      const cursor = await findCursor(sources, signal);
      await Promise.race([Promise.allSettled(sources), sleep(EPOCH_PROOF_TIMEOUT_MILLIS, undefined, { signal })]);
      if (newest === committee && revocationClaims.size > computeFaultBound(sources.length)) {
        throw new RefusalError("REVOKED", "over f validators report the revocation, whose receipt is pruned", 0);
      }
      return newest === committee ? cursor : newest;
    } catch (error) {
      if (error instanceof RevokedError || error instanceof RefusalError) {
        throw error;
      }
      // More than f validators of a replaced committee may be gone.
      await Promise.allSettled(sources);
      if (newest !== committee) {
        return newest;
      }
      throw signal.aborted
        ? new Error(`no quorum of epoch=${committee.epoch} answered within timeoutMillis=${DEFAULT_TIMEOUT_MILLIS}`, {
            cause: error,
          })
        : error;
    } finally {
      clearTimeout(timer);
      abort.abort();
      for (const pendingConnection of connections) {
        pendingConnection.then(
          (connection) => connection === this || connection.close(),
          () => {},
        );
      }
    }
  }

  private async requestNewestCommittee(known: Committee, signal: AbortSignal): Promise<Committee> {
    const request = { knownEpoch: known.epoch };
    const { proofs } = await this.callUnary<{ proofs: Buffer[] }>("GetEpochs", request, DEFAULT_TIMEOUT_MILLIS, signal);
    return proofs.reduce((previous, proof) => verifyEpochProof(this.genesis, previous, proof), known);
  }

  private createCursorSource(signal: AbortSignal, revocationClaims: Set<ValidatorConnection>): CursorSource {
    return {
      requestCursor: async () => {
        type Reply = { lowestOpenSequence: string; nextOrdinal: string; isRevoked: boolean };
        const reply = await this.callUnary<Reply>("GetGatewayStatus", {}, DEFAULT_TIMEOUT_MILLIS, signal);
        if (reply.isRevoked) {
          revocationClaims.add(this);
        }
        return { sequence: BigInt(reply.lowestOpenSequence), ordinal: BigInt(reply.nextOrdinal) };
      },
      proveOrdinal: async (ordinal) => {
        signal.throwIfAborted();
        const batches = this.openStream<ReceiptBatch>("WatchReceipts", { fromOrdinal: `${ordinal}` }, {});
        signal.addEventListener("abort", () => batches.cancel());
        try {
          const { done, value: receipt } = await this.verifyReceiptStream(batches, ordinal).next();
          if (done) {
            throw new VerificationError(`the receipt stream ended before ordinal=${ordinal}`);
          }
          if (receipt.kind === EntryKind.REVOCATION) {
            throw new RevokedError(receipt, []);
          }
          return true;
        } catch (error) {
          // This status means PRUNED.
          if ((error as grpc.ServiceError).code === grpc.status.OUT_OF_RANGE) {
            return false;
          }
          throw error;
        } finally {
          batches.cancel();
        }
      },
    };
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

  private async *verifyReceiptStream(
    batches: AsyncIterable<ReceiptBatch>,
    fromOrdinal: bigint,
  ): AsyncGenerator<Receipt> {
    let expectedOrdinal = fromOrdinal;
    for await (const batch of batches) {
      for (const receipt of verifyReceipts(this.genesis, batch)) {
        if (!receipt.clientId.equals(this.credentials.clientId) || receipt.ordinal !== expectedOrdinal) {
          throw new VerificationError(`position=${receipt.position} is not this gateway's ordinal=${expectedOrdinal}`);
        }
        expectedOrdinal++;
        yield receipt;
      }
    }
  }

  private async streamReceipts(batches: AsyncIterable<ReceiptBatch>, outcome: EnvelopeOutcome): Promise<void> {
    for await (const receipt of this.verifyReceiptStream(batches, outcome.cursor.ordinal)) {
      outcome.addReceipt(receipt);
      if (outcome.findOpenSequence() === undefined) {
        return;
      }
    }
    throw new RefusalError("REVOKED", `the receipt stream ended before sequence=${outcome.findOpenSequence()}`, 0);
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
        usesGatewaySequence(candidate.kind) &&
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
