/** The outcome of one envelope, from verified receipts. */
import type { GatewayCursor } from "../cluster/cursor.js";
import { ConflictError, type PayloadReceipts, RevokedError } from "../errors.js";
import { computeHash } from "../wire/encoding.js";
import { EntryKind, usesGatewaySequence } from "../wire/entry.js";
import type { Receipt } from "../wire/receipt.js";

export class EnvelopeOutcome {
  readonly cursor: GatewayCursor;
  private readonly payloadDigests: Buffer[];
  /** By payload index, the entry that has used its sequence number. */
  private readonly receipts: PayloadReceipts;

  /** Keeps no reference to its arguments, which the caller may reuse at once. */
  constructor(cursor: GatewayCursor, payloads: Uint8Array[]) {
    this.cursor = { ...cursor };
    this.payloadDigests = payloads.map((payload) => computeHash("payload", payload));
    this.receipts = payloads.map(() => undefined);
  }

  /** Takes a receipt of this gateway. A revocation must follow all earlier receipts from the cursor's ordinal on. */
  addReceipt(receipt: Receipt): void {
    if (receipt.kind === EntryKind.REVOCATION) {
      throw new RevokedError(receipt, this.listOwnReceipts());
    }
    const payloadIndex = Number(receipt.sequence - this.cursor.sequence);
    if (usesGatewaySequence(receipt.kind) && payloadIndex >= 0 && payloadIndex < this.receipts.length) {
      this.receipts[payloadIndex] = receipt;
    }
  }

  /** The envelope's lowest sequence number without a receipt. */
  findOpenSequence(): bigint | undefined {
    const payloadIndex = this.receipts.indexOf(undefined);
    return payloadIndex < 0 ? undefined : this.cursor.sequence + BigInt(payloadIndex);
  }

  /** Needs a receipt for every sequence number. Throws a ConflictError unless all are the payloads' own. */
  getReceipts(): Receipt[] {
    const ownReceipts = this.listOwnReceipts();
    const conflictIndex = ownReceipts.indexOf(undefined);
    if (conflictIndex >= 0) {
      throw new ConflictError(this.receipts[conflictIndex]!, ownReceipts);
    }
    return ownReceipts as Receipt[];
  }

  /** An entry below the cursor's ordinal existed before the envelope was signed. */
  private listOwnReceipts(): PayloadReceipts {
    return this.receipts.map((receipt, index) =>
      receipt?.kind === EntryKind.INSTRUCTION &&
      receipt.ordinal >= this.cursor.ordinal &&
      receipt.attributes.recipients === undefined &&
      receipt.payloadDigest.equals(this.payloadDigests[index]!)
        ? receipt
        : undefined,
    );
  }
}
