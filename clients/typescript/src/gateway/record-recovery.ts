/**
 * Finds the outcomes of resumed records whose numbers are closed, once a validator has pruned the oldest one's receipts. It asks
 * every validator over connections of its own, so a lost receipt affects no other instruction.
 */
import { runWithTimeout, waitForDelay } from "../clock.js";
import type { Cluster } from "../cluster/cluster.js";
import { queryCommittee } from "../cluster/quorum.js";
import { ClientError } from "../errors.js";
import { type Channel, getApiErrorCode } from "../transport/channel.js";
import { VerificationError } from "../wire/encoding.js";
import { usesGatewaySequence } from "../wire/entry.js";
import { type Receipt, verifyGatewayReceipts, verifyReceipts } from "../wire/receipt.js";
import { type OpenInstruction, createUnknownOutcomeError, listDecisions } from "./instruction.js";

const ATTEMPT_TIMEOUT_MILLIS = 30_000;
const MIN_RETRY_DELAY_MILLIS = 1_000;
const MAX_RETRY_DELAY_MILLIS = 30_000;

interface OpenRecord extends OpenInstruction {
  /** No entry with a lower ordinal has used or freed the sequence number. */
  fromOrdinal: bigint;
}

export class RecordRecovery {
  /** By sequence number. */
  private readonly records = new Map<bigint, OpenRecord>();

  /** @param scope its abort fails the remaining records with the reason as their cause */
  constructor(
    private readonly cluster: Cluster,
    private readonly scope: AbortController,
    instructions: OpenInstruction[],
  ) {
    for (const open of instructions) {
      this.records.set(open.instruction.sequence, { ...open, fromOrdinal: open.instruction.minOrdinal });
    }
  }

  /** Resolves once every record is settled. */
  async recoverRecords(): Promise<void> {
    const { cluster } = this;
    const { signal } = this.scope;
    let delayMillis = MIN_RETRY_DELAY_MILLIS;
    while (this.records.size > 0 && !signal.aborted) {
      await runWithTimeout(cluster.clock, ATTEMPT_TIMEOUT_MILLIS, signal, (attemptSignal) =>
        queryCommittee(cluster, attemptSignal, (channels, querySignal) => this.askValidators(channels, querySignal)),
      ).catch(() => {});
      await waitForDelay(cluster.clock, cluster.addJitter(delayMillis), signal).catch(() => {});
      delayMillis = Math.min(2 * delayMillis, MAX_RETRY_DELAY_MILLIS);
    }
    this.failRecords([...this.records.values()], signal.reason);
  }

  /** Any one validator may be the only archive, so a record fails only if none of them has its receipts. */
  private async askValidators(channels: Promise<Channel>[], signal: AbortSignal): Promise<void> {
    const prunedCounts = new Map<bigint, number>();
    const askValidator = async (channel: Channel) => {
      for (
        let ordinal = this.findFromOrdinal(0n);
        ordinal !== undefined;
        ordinal = this.findFromOrdinal(ordinal + 1n)
      ) {
        if (await this.tryStreamReceipts(channel, ordinal, signal)) {
          return;
        }
        for (const record of this.listRecords(ordinal)) {
          await this.lookUpReceipt(channel, record.instruction.sequence, signal);
        }
        prunedCounts.set(ordinal, (prunedCounts.get(ordinal) ?? 0) + 1);
        if (prunedCounts.get(ordinal) === channels.length) {
          const cause = new ClientError("PRUNED", `every validator has deleted the receipt with ordinal=${ordinal}`);
          this.failRecords(this.listRecords(ordinal), cause);
        }
      }
    };
    await Promise.allSettled(channels.map(async (channel) => askValidator(await channel)));
  }

  /** Returns true once the records from fromOrdinal on are decided, and false if the validator has pruned it. */
  private async tryStreamReceipts(channel: Channel, fromOrdinal: bigint, signal: AbortSignal): Promise<boolean> {
    const { genesis, credentials } = this.cluster;
    let ordinal = fromOrdinal;
    try {
      for await (const batch of channel.openStream("WatchReceipts", { fromOrdinal: `${ordinal}` }, signal)) {
        for (const receipt of verifyGatewayReceipts(genesis, batch, credentials.clientId, ordinal)) {
          this.applyReceipt(receipt, fromOrdinal);
          ordinal++;
        }
        for (const record of this.records.values()) {
          if (record.fromOrdinal >= fromOrdinal && record.fromOrdinal < ordinal) {
            record.fromOrdinal = ordinal;
          }
        }
        if (this.findFromOrdinal(fromOrdinal) === undefined) {
          return true;
        }
      }
    } catch (error) {
      if (getApiErrorCode(error) === "PRUNED") {
        return false;
      }
      throw error;
    }
    throw new VerificationError(`the receipt stream ended before ordinal=${ordinal}`);
  }

  /** The record's own receipt may be retained, although an earlier one is not. */
  private async lookUpReceipt(channel: Channel, sequence: bigint, signal: AbortSignal): Promise<void> {
    const { genesis, credentials } = this.cluster;
    const batch = await channel.callUnary("GetReceipt", { sequence: `${sequence}` }, signal).catch((error) => {
      if (getApiErrorCode(error) !== "PRUNED" && getApiErrorCode(error) !== "NOT_FOUND") {
        throw error;
      }
    });
    const receipt = batch && verifyReceipts(genesis, batch)[0];
    if (receipt && receipt.clientId.equals(credentials.clientId) && usesGatewaySequence(receipt.kind)) {
      this.applyReceipt(receipt, receipt.ordinal);
    }
  }

  /** @param fromOrdinal every receipt from this ordinal up to receipt has been applied */
  private applyReceipt(receipt: Receipt, fromOrdinal: bigint): void {
    for (const [record, status] of listDecisions(this.records, receipt)) {
      if (usesGatewaySequence(receipt.kind) || record.fromOrdinal >= fromOrdinal) {
        record.resolve({ status, sequence: record.instruction.sequence, receipt });
        this.removeRecord(record);
      }
    }
  }

  private failRecords(records: OpenRecord[], cause: ClientError): void {
    for (const record of records) {
      record.reject(createUnknownOutcomeError(record.instruction.sequence, cause));
      this.removeRecord(record);
    }
  }

  private removeRecord({ instruction }: OpenRecord): void {
    this.records.delete(instruction.sequence);
    if (this.records.size === 0) {
      this.scope.abort();
    }
  }

  private listRecords(fromOrdinal: bigint): OpenRecord[] {
    return [...this.records.values()].filter((record) => record.fromOrdinal === fromOrdinal);
  }

  /** The lowest fromOrdinal of any record that is at least minOrdinal. */
  private findFromOrdinal(minOrdinal: bigint): bigint | undefined {
    let lowest: bigint | undefined;
    for (const { fromOrdinal } of this.records.values()) {
      if (fromOrdinal >= minOrdinal && (lowest === undefined || fromOrdinal < lowest)) {
        lowest = fromOrdinal;
      }
    }
    return lowest;
  }
}
