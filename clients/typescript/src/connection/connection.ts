/** An authenticated connection to one validator, without failover. */
import { SYSTEM_CLOCK, TimeoutError, createScope, runWithTimeout, startInterval, waitForDelay } from "../clock.js";
import { Cluster } from "../cluster/cluster.js";
import { createCursorQuery } from "../cluster/cursor-query.js";
import type { GatewayCursor } from "../cluster/cursor.js";
import { QUERY_TIMEOUT_MILLIS, createNoQuorumError, queryCommittee } from "../cluster/quorum.js";
import { RefusalError } from "../errors.js";
import { type Channel, getApiErrorCode } from "../transport/channel.js";
import { GrpcChannel } from "../transport/grpc-channel.js";
import { verifyEntries } from "../wire/block.js";
import type { Credentials } from "../wire/credentials.js";
import { V4_PROTOCOL_VERSION, VerificationError } from "../wire/encoding.js";
import { type Entry, usesGatewaySequence } from "../wire/entry.js";
import { createEncodedInstruction, signEnvelope } from "../wire/envelope.js";
import { getGenesisMember } from "../wire/epoch.js";
import type { Genesis } from "../wire/genesis.js";
import { type Receipt, type ReceiptBatch, verifyGatewayReceipts, verifyReceipts } from "../wire/receipt.js";
import { EnvelopeOutcome } from "./outcome.js";

const SUBMIT_TIMEOUT_MILLIS = 30_000;
const PROBE_TIMEOUT_MILLIS = 10_000;
const LOOKUP_INTERVAL_MILLIS = 1_000;

export class ValidatorConnection {
  /** The parent of all entry streams, which have no timeout. */
  private readonly scope = createScope();
  /** Its protocol version selects the envelope format. */
  private cluster: Cluster;

  private constructor(
    private readonly genesis: Genesis,
    private readonly credentials: Credentials,
    private readonly validatorIndex: number,
    private readonly address: string,
    private readonly channel: Channel,
    private readonly proxyAddress: string | undefined,
  ) {
    this.cluster = new Cluster(genesis, credentials, { proxyAddress });
  }

  static async open(
    genesis: Genesis,
    credentials: Credentials,
    validatorIndex: number,
    address = genesis.getMember(validatorIndex).client_address,
    signal?: AbortSignal,
    proxyAddress?: string,
  ): Promise<ValidatorConnection> {
    const member = { ...getGenesisMember(genesis, validatorIndex), clientAddress: address };
    const channel = await GrpcChannel.open(genesis, credentials, 0, member, signal, proxyAddress);
    return new ValidatorConnection(genesis, credentials, validatorIndex, address, channel, proxyAddress);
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
    const epochProofs = this.cluster.getEpochProofs();
    const cluster = new Cluster(this.genesis, this.credentials, {
      addresses,
      epochProofs,
      proxyAddress: this.proxyAddress,
    });
    try {
      const { sequence, ordinal } = await runWithTimeout(SYSTEM_CLOCK, QUERY_TIMEOUT_MILLIS, undefined, (signal) =>
        queryCommittee(cluster, signal, createCursorQuery(cluster)),
      );
      return { sequence, ordinal };
    } catch (error) {
      throw error instanceof TimeoutError ? createNoQuorumError(cluster, undefined) : error;
    } finally {
      this.cluster = cluster.committee.epoch > this.cluster.committee.epoch ? cluster : this.cluster;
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
    timeoutMillis = SUBMIT_TIMEOUT_MILLIS,
  ): Promise<Receipt[]> {
    const outcome = new EnvelopeOutcome(cursor, payloads);
    const instructions = payloads.map((payload) => createEncodedInstruction(Buffer.from(payload)));
    const content = { isOrdered: true, firstSequence: cursor.sequence, instructions };
    return runWithTimeout(SYSTEM_CLOCK, timeoutMillis, undefined, async (signal) => {
      const submitInVersion = (version: number) =>
        this.submitEnvelope(
          signEnvelope(this.credentials, this.genesis.clusterId, content, version).encoded,
          outcome,
          signal,
        );
      const signedVersion = this.cluster.committee.protocolVersion;
      try {
        return await submitInVersion(signedVersion);
      } catch (error) {
        // Once version 4 is active, a validator refuses the earlier format as malformed.
        if (signedVersion < V4_PROTOCOL_VERSION && error instanceof RefusalError && error.code === "MALFORMED") {
          await this.cluster.fetchEpochs(this.channel, signal);
          if (this.cluster.committee.protocolVersion >= V4_PROTOCOL_VERSION) {
            return submitInVersion(this.cluster.committee.protocolVersion);
          }
        }
        throw error;
      }
    });
  }

  /**
   * For a reader: the verified entries from fromPosition. Waits for future ones, and fails if the validator leaves a
   * status request unanswered for timeoutMillis.
   */
  async *readEntries(fromPosition: bigint, timeoutMillis = PROBE_TIMEOUT_MILLIS): AsyncGenerator<Entry> {
    const scope = createScope(this.scope.signal);
    let progressCount = 0;
    let probeFailure: Error | undefined;
    // An idle cluster and a dropped connection both send nothing.
    startInterval(SYSTEM_CLOCK, timeoutMillis / 4, scope.signal, () => {
      const countAtStart = progressCount;
      const requestStatus = (signal: AbortSignal) => this.channel.callUnary("GetStatus", {}, signal);
      runWithTimeout(SYSTEM_CLOCK, timeoutMillis, scope.signal, requestStatus).catch((error) => {
        // While entries are verified and consumed, the event loop cannot read the reply.
        if (error instanceof TimeoutError && progressCount === countAtStart) {
          probeFailure = new Error(
            `validatorIndex=${this.validatorIndex} has not answered within timeoutMillis=${timeoutMillis}`,
          );
          scope.abort();
        }
      });
    });
    try {
      const chunks = this.channel.openStream("ReadEntries", { fromPosition: `${fromPosition}` }, scope.signal);
      for await (const entry of verifyEntries(this.genesis, chunks, fromPosition)) {
        progressCount++;
        yield entry;
        progressCount++;
      }
      throw new Error("the validator ended the entry stream");
    } catch (error) {
      throw probeFailure ?? error;
    } finally {
      scope.abort();
    }
  }

  /** Makes readEntries fail. Other calls in progress run until their timeout. */
  close(): void {
    this.scope.abort();
    this.channel.close();
  }

  private async submitEnvelope(envelope: Buffer, outcome: EnvelopeOutcome, parent: AbortSignal): Promise<Receipt[]> {
    const scope = createScope(parent);
    const { signal } = scope;
    try {
      await Promise.race([
        this.sendEnvelope(envelope, signal),
        this.streamReceipts(outcome, signal),
        this.lookUpReceipts(outcome, signal),
      ]);
      return outcome.getReceipts();
    } finally {
      scope.abort();
    }
  }

  /** Never resolves. A revoked gateway's receipt stream still has its receipts, and then the proof of the revocation. */
  private async sendEnvelope(envelope: Buffer, signal: AbortSignal): Promise<never> {
    const stream = this.channel.openSubmitStream(signal);
    stream.writeRequest({ envelopes: [envelope] });
    try {
      for await (const { results } of stream.responses) {
        const error = results.find((result) => result.error !== null)?.error;
        if (error && error.code !== "REVOKED") {
          throw new RefusalError(error.code, error.message, error.retryDelayMillis);
        }
      }
    } catch (error) {
      if (getApiErrorCode(error) !== "REVOKED") {
        throw error;
      }
    }
    return new Promise(() => {});
  }

  private async streamReceipts(outcome: EnvelopeOutcome, signal: AbortSignal): Promise<void> {
    let nextOrdinal = outcome.cursor.ordinal;
    for await (const batch of this.channel.openStream("WatchReceipts", { fromOrdinal: `${nextOrdinal}` }, signal)) {
      for (const receipt of verifyGatewayReceipts(this.genesis, batch, this.credentials.clientId, nextOrdinal)) {
        nextOrdinal++;
        outcome.addReceipt(receipt);
        if (outcome.findOpenSequence() === undefined) {
          return;
        }
      }
    }
    throw new RefusalError("REVOKED", `the receipt stream ended before sequence=${outcome.findOpenSequence()}`, 0);
  }

  /** The stream lacks the receipts below the cursor's ordinal, which an earlier process leaves above a gap. */
  private async lookUpReceipts(outcome: EnvelopeOutcome, signal: AbortSignal): Promise<void> {
    await waitForDelay(SYSTEM_CLOCK, LOOKUP_INTERVAL_MILLIS, signal);
    for (let sequence = outcome.findOpenSequence(); sequence !== undefined; sequence = outcome.findOpenSequence()) {
      const batch = await this.channel.callUnary("GetReceipt", { sequence: `${sequence}` }, signal).catch((error) => {
        if (getApiErrorCode(error) === "PRUNED") {
          throw error;
        }
      });
      if (batch === undefined) {
        await waitForDelay(SYSTEM_CLOCK, LOOKUP_INTERVAL_MILLIS, signal);
      } else {
        outcome.addReceipt(this.findReceipt(batch, sequence));
      }
    }
  }

  private findReceipt(batch: ReceiptBatch, sequence: bigint): Receipt {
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
}
