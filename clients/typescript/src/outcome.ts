/** The outcome of one envelope, from verified receipts. */
import type { Receipt } from "./block.js";
import { EntryKind, usesGatewaySequence } from "./credentials.js";
import type { GatewayCursor } from "./cursor.js";
import { computeHash } from "./encoding.js";

/** By payload index: its receipt, or undefined if the payload will never be final under this cursor. */
type PayloadReceipts = (Receipt | undefined)[];

/** A verified receipt shows that a cancellation or another payload has used a sequence number. */
export class ConflictError extends Error {
  constructor(
    readonly receipt: Receipt,
    readonly payloadReceipts: PayloadReceipts,
  ) {
    super(`another entry has used sequence=${receipt.sequence}, at position=${receipt.position}`);
  }
}

/** A verified receipt shows that the gateway was revoked before all payloads were final. */
export class RevokedError extends Error {
  constructor(
    readonly receipt: Receipt,
    readonly payloadReceipts: PayloadReceipts,
  ) {
    super(`the gateway was revoked at position=${receipt.position}`);
  }
}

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
