/** Checks an application's instruction, which need not come from typed code. */
import { ClientError } from "../errors.js";
import type { Instruction } from "./instruction.js";

const MAX_DEADLINE_MILLIS = 2n ** 62n - 1n;

/** A checked copy of an Instruction. */
export interface Request {
  payload: Buffer;
  recipients: (string | number)[] | undefined;
  isSealed: boolean;
  deadlineMillis: bigint | undefined;
}

const FIELD_NAMES = new Set(["payload", "recipients", "isSealed", "deadlineMillis", "saveRecord"]);

export function copyInstruction(instruction: Instruction): Request {
  const { payload, recipients, isSealed = recipients !== undefined, deadlineMillis } = instruction;
  if (!(payload instanceof Uint8Array)) {
    throw new ClientError("MALFORMED", `the field payload has type=${typeof payload}; expected a Uint8Array`);
  }
  // With a misspelled field, a confidential payload would be public.
  const unknownName = Object.keys(instruction).find((name) => !FIELD_NAMES.has(name));
  if (unknownName !== undefined) {
    throw new ClientError("MALFORMED", `field=${unknownName} is unknown; expected one of ${[...FIELD_NAMES]}`);
  }
  if (recipients !== undefined && (!Array.isArray(recipients) || recipients.length === 0)) {
    throw new ClientError(
      "MALFORMED",
      `recipients=${JSON.stringify(recipients)}; expected an array of at least one member`,
    );
  }
  if (typeof isSealed !== "boolean" || (isSealed && recipients === undefined)) {
    throw new ClientError("MALFORMED", `isSealed=${isSealed}; expected false, or true with recipients`);
  }
  if (
    deadlineMillis !== undefined &&
    !(
      (typeof deadlineMillis === "bigint" || Number.isInteger(deadlineMillis)) &&
      deadlineMillis > 0 &&
      deadlineMillis <= MAX_DEADLINE_MILLIS
    )
  ) {
    throw new ClientError("MALFORMED", `deadlineMillis=${deadlineMillis}; expected an integer from 1 to below 2^62`);
  }
  if (instruction.saveRecord !== undefined && typeof instruction.saveRecord !== "function") {
    throw new ClientError(
      "MALFORMED",
      `the field saveRecord has type=${typeof instruction.saveRecord}; expected a function`,
    );
  }
  return {
    payload: Buffer.from(payload),
    recipients: recipients && [...recipients],
    isSealed,
    deadlineMillis: deadlineMillis === undefined ? undefined : BigInt(deadlineMillis),
  };
}
