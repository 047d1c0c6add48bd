/** What an application submits, and what it gets back. */
import { ClientError } from "../errors.js";
import { decodeAttributes } from "../wire/attributes.js";
import { computeHash } from "../wire/encoding.js";
import { EntryKind, usesGatewaySequence } from "../wire/entry.js";
import type { EncodedInstruction } from "../wire/envelope.js";
import type { Receipt } from "../wire/receipt.js";

export interface Instruction {
  payload: Uint8Array;
  /** 1 to 8 members, by name or index, whose inboxes get the instruction. Without any it is public. */
  recipients?: (string | number)[];
  /** By default, an instruction with recipients is sealed. */
  isSealed?: boolean;
  /** In Unix milliseconds. In a block with a later timestamp, the instruction expires. */
  deadlineMillis?: number | bigint;
  /**
   * Must store the record durably before it returns or resolves. The instruction is signed only afterwards. If it
   * fails, the gateway closes. The record holds no plaintext of a sealed instruction.
   */
  saveRecord?: (record: Buffer) => void | Promise<void>;
}

/** With any status but "final", the instruction is not in the order and never will be. */
export type OutcomeStatus = "final" | "expired" | "undeliverable" | "conflict" | "revoked";

export interface Outcome {
  status: OutcomeStatus;
  sequence: bigint;
  /** The verified proof of the status. */
  receipt: Receipt;
}

export interface PreparedInstruction extends EncodedInstruction {
  /** Random, and repeated by the instruction's entry, so that no other process's entry passes for it. */
  requestDigest: Buffer;
}

export interface NumberedInstruction extends PreparedInstruction {
  sequence: bigint;
  /** No entry with a lower ordinal has used or freed the sequence number. */
  minOrdinal: bigint;
}

export interface OpenInstruction {
  instruction: NumberedInstruction;
  resolve(outcome: Outcome): void;
  reject(error: ClientError): void;
}

const EXPIRY_PAYLOAD_DIGEST = computeHash("payload", Buffer.from("expired"));

export function createUnknownOutcomeError(sequence: bigint, cause: ClientError): ClientError {
  return new ClientError("OUTCOME_UNKNOWN", `sequence=${sequence} may be or become final; ${cause.message}`, { cause });
}

/**
 * Returns the instructions that receipt decides. A session or the revocation decides only one that no earlier receipt has.
 *
 * @param openInstructions by sequence number
 */
export function listDecisions<Open extends OpenInstruction>(
  openInstructions: Map<bigint, Open>,
  receipt: Receipt,
): [Open, OutcomeStatus][] {
  if (usesGatewaySequence(receipt.kind)) {
    const open = openInstructions.get(receipt.sequence);
    return open === undefined ? [] : [[open, decideStatus(open.instruction, receipt)]];
  } else if (receipt.kind === EntryKind.OPEN_SESSION) {
    return [...openInstructions.values()]
      .filter(({ instruction }) => instruction.sequence < receipt.attributes.session!.firstSequence)
      .map((open) => [open, "conflict"]);
  }
  return receipt.kind === EntryKind.REVOCATION ? [...openInstructions.values()].map((open) => [open, "revoked"]) : [];
}

/** @param receipt of the entry that has used the instruction's sequence number */
function decideStatus(instruction: NumberedInstruction, receipt: Receipt): OutcomeStatus {
  if (!receipt.attributes.requestDigest?.equals(instruction.requestDigest)) {
    return "conflict";
  }
  switch (receipt.kind) {
    case EntryKind.UNDELIVERABLE:
      return "undeliverable";
    case EntryKind.CANCELLATION:
      return receipt.payloadDigest.equals(EXPIRY_PAYLOAD_DIGEST) ? "expired" : "conflict";
    default:
      return receipt.payloadDigest.equals(instruction.payloadDigest) && hasSameAddressing(instruction, receipt)
        ? "final"
        : "conflict";
  }
}

/** Another holder of the key can copy a request digest that it has seen. */
function hasSameAddressing({ attributeItems }: NumberedInstruction, { attributes }: Receipt): boolean {
  const { recipients, directoryVersion } = decodeAttributes(attributeItems);
  return directoryVersion === attributes.directoryVersion && `${recipients}` === `${attributes.recipients}`;
}
