/** The instructions without an outcome. It signs them only when they can be sent, so that a wait fills their envelopes. */
import type { Cluster } from "../cluster/cluster.js";
import { encodeAttributes } from "../wire/attributes.js";
import { EntryKind } from "../wire/entry.js";
import {
  ENVELOPE_OVERHEAD_BYTES,
  MAX_ENVELOPE_INSTRUCTIONS,
  computeInstructionBytes,
  createEncodedInstruction,
  isWithinLimits,
  signEnvelope,
} from "../wire/envelope.js";
import type { NumberedInstruction } from "./instruction.js";

/** What credit charges for an instruction, besides its payload. */
const INSTRUCTION_COST = 128;

export interface Envelope {
  readonly encoded: Buffer;
  readonly cost: number;
  readonly firstSequence: bigint;
  readonly instructionCount: number;
  /** Its instructions without an outcome. */
  readonly openInstructions: Set<NumberedInstruction>;
}

export function computeCost(payloadBytes: number): number {
  return payloadBytes + INSTRUCTION_COST;
}

export class Outbox {
  unsignedCost = 0;
  private readonly unsignedInstructions = new Set<NumberedInstruction>();
  private readonly envelopesByInstruction = new Map<NumberedInstruction, Envelope>();
  /** Continuing the last envelope lets validators merge the two, and check one signature. */
  private chain: { endSequence: bigint; lastLink: Buffer } | undefined;

  constructor(private readonly cluster: Cluster) {}

  addInstruction(instruction: NumberedInstruction): void {
    this.unsignedInstructions.add(instruction);
    this.unsignedCost += computeCost(instruction.payload.length);
  }

  /** Returns the instruction's envelope if that has no open instruction left. */
  removeInstruction(instruction: NumberedInstruction): Envelope | undefined {
    if (this.unsignedInstructions.delete(instruction)) {
      this.unsignedCost -= computeCost(instruction.payload.length);
    }
    const envelope = this.envelopesByInstruction.get(instruction);
    this.envelopesByInstruction.delete(instruction);
    envelope?.openInstructions.delete(instruction);
    return envelope?.openInstructions.size === 0 ? envelope : undefined;
  }

  /** Makes the envelope's open instructions unsigned again, so that the limits of a new epoch apply to them. */
  dissolveEnvelope(envelope: Envelope): void {
    for (const instruction of envelope.openInstructions) {
      this.removeInstruction(instruction);
      this.addInstruction(instruction);
    }
  }

  /** Signs the oldest unsigned instructions, as far as they are consecutive, until their cost reaches targetCost. */
  signNextEnvelope(targetCost: number): Envelope {
    const { credentials, genesis, committee } = this.cluster;
    const { parameters } = committee;
    const maxCount = Math.min(MAX_ENVELOPE_INSTRUCTIONS, parameters.max_unit_instructions);
    const batch: NumberedInstruction[] = [];
    let sizeBytes = ENVELOPE_OVERHEAD_BYTES;
    let cost = 0;
    for (const instruction of this.unsignedInstructions) {
      sizeBytes += computeInstructionBytes(instruction);
      const fits = sizeBytes <= parameters.max_envelope_bytes && isWithinLimits(instruction, parameters);
      if (batch.length > 0 && (!fits || instruction.sequence !== batch.at(-1)!.sequence + 1n)) {
        break;
      }
      cost += computeCost(instruction.payload.length);
      if (batch.push(instruction) === maxCount || !fits || cost >= targetCost) {
        break;
      }
    }
    const { sequence: firstSequence, requestDigest } = batch[0]!;
    let encoded: Buffer;
    if (isWithinLimits(batch[0]!, parameters)) {
      const previousLink = this.chain?.endSequence === firstSequence ? this.chain.lastLink : undefined;
      const signed = signEnvelope(credentials, genesis.clusterId, {
        isOrdered: false,
        previousLink,
        firstSequence,
        instructions: batch,
      });
      this.chain = { endSequence: firstSequence + BigInt(batch.length), lastLink: signed.lastLink };
      encoded = signed.encoded;
    } else {
      // An epoch has lowered a limit. The instruction may be final already; otherwise a cancellation ends it.
      const instructions = [createEncodedInstruction(Buffer.alloc(0), encodeAttributes({ requestDigest }))];
      encoded = signEnvelope(credentials, genesis.clusterId, {
        kind: EntryKind.CANCELLATION,
        isOrdered: false,
        firstSequence,
        instructions,
      }).encoded;
      cost = computeCost(0);
    }
    const envelope = { encoded, cost, firstSequence, instructionCount: batch.length, openInstructions: new Set(batch) };
    for (const instruction of batch) {
      this.removeInstruction(instruction);
      this.envelopesByInstruction.set(instruction, envelope);
    }
    return envelope;
  }
}
