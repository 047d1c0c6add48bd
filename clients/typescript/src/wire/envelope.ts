/** Signed envelopes of instructions. */
import type { Credentials } from "./credentials.js";
import {
  V4_PREFIX,
  V4_PROTOCOL_VERSION,
  ZERO_DIGEST,
  computeHash,
  encodeInteger,
  encodeLong,
  encodeShortBytes,
} from "./encoding.js";
import { EntryKind } from "./entry.js";
import type { IntegerParameters } from "./genesis.js";

export const MAX_ENVELOPE_INSTRUCTIONS = 256;
/** The size of an envelope of protocol version 4 without its instructions. */
export const ENVELOPE_OVERHEAD_BYTES = 159;
const NO_SESSION = Buffer.alloc(16);

export interface EncodedInstruction {
  payload: Buffer;
  payloadDigest: Buffer;
  attributeItems: Buffer;
}

export interface EnvelopeContent {
  isOrdered: boolean;
  previousLink?: Buffer;
  firstSequence: bigint;
  instructions: EncodedInstruction[];
}

export function createEncodedInstruction(
  payload: Buffer,
  attributeItems: Buffer = Buffer.alloc(0),
): EncodedInstruction {
  return { payload, payloadDigest: computeHash("payload", payload), attributeItems };
}

/** What an instruction adds to the size of an envelope of protocol version 4. */
export function computeInstructionBytes({ payload, attributeItems }: EncodedInstruction): number {
  return 1 + attributeItems.length + 4 + payload.length;
}

export function isWithinLimits(instruction: EncodedInstruction, parameters: IntegerParameters): boolean {
  return (
    instruction.payload.length <= parameters.max_payload_bytes &&
    ENVELOPE_OVERHEAD_BYTES + computeInstructionBytes(instruction) <= parameters.max_envelope_bytes
  );
}

/** @param protocolVersion the cluster's active version. Before version 4, instructions must have no attributes. */
export function signEnvelope(
  credentials: Credentials,
  clusterId: Buffer,
  { isOrdered, previousLink = ZERO_DIGEST, firstSequence, instructions }: EnvelopeContent,
  protocolVersion = V4_PROTOCOL_VERSION,
): { encoded: Buffer; lastLink: Buffer } {
  const isV4 = protocolVersion >= V4_PROTOCOL_VERSION;
  const kindAndFlag = Buffer.from([EntryKind.INSTRUCTION, Number(isOrdered)]);
  const parts = isV4 ? [V4_PREFIX, kindAndFlag, credentials.clientId, NO_SESSION] : [kindAndFlag, credentials.clientId];
  parts.push(previousLink, encodeLong(firstSequence), encodeInteger(instructions.length, 4));
  let link = previousLink;
  instructions.forEach(({ payload, payloadDigest, attributeItems }, index) => {
    const sequence = encodeLong(firstSequence + BigInt(index));
    if (isV4) {
      const attributes = encodeShortBytes(attributeItems);
      link = computeHash("link4", link, kindAndFlag, NO_SESSION, sequence, payloadDigest, attributes);
      parts.push(attributes);
    } else {
      link = computeHash("link", link, kindAndFlag, sequence, payload);
    }
    parts.push(encodeInteger(payload.length, 4), payload);
  });
  parts.push(credentials.signLink(clusterId, link));
  return { encoded: Buffer.concat(parts), lastLink: link };
}
