/** What an application submits, and what it gets back. */
import { decodeAttributes } from "../wire/attributes.js";
import { computeHash } from "../wire/encoding.js";
import { EntryKind } from "../wire/entry.js";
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

const EXPIRY_PAYLOAD_DIGEST = computeHash("payload", Buffer.from("expired"));

/** @param receipt of the entry that has used the instruction's sequence number */
export function decideStatus(instruction: NumberedInstruction, receipt: Receipt): OutcomeStatus {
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
