/** The errors of this library, besides VerificationError. */
import type { Receipt } from "./wire/receipt.js";

export type ClientErrorCode =
  | "OVERLOADED"
  | "UNAVAILABLE"
  | "MALFORMED"
  | "UNKNOWN_RECIPIENT"
  | "MISSING_KEY"
  | "OUTCOME_UNKNOWN"
  | "CLOSED"
  | "PRUNED"
  | "NOT_FOUND"
  | "REVOKED"
  | "NOT_ENROLLED"
  | "FORBIDDEN"
  | "BAD_SIGNATURE";

/** An error of a Gateway or a reader, which f validators cannot falsify. README.md explains the codes. */
export class ClientError extends Error {
  constructor(
    readonly code: ClientErrorCode,
    message: string,
    options?: ErrorOptions,
  ) {
    super(`${code}: ${message}`, options);
  }
}

/** One validator's claim that it refused or skipped an envelope. Only a receipt is proof of an outcome. */
export class RefusalError extends Error {
  constructor(
    readonly code: string,
    message: string,
    readonly retryDelayMillis: number,
  ) {
    super(`${code}: ${message}`);
  }
}

/** By payload index: its receipt, or undefined if the payload will never be final under this cursor. */
export type PayloadReceipts = (Receipt | undefined)[];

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
