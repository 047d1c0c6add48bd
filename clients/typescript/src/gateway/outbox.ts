/** The instructions without an outcome. It signs them only when they can be sent, so that a wait fills their envelopes. */
import type { Cluster } from "../cluster/cluster.js";
import {
  ENVELOPE_OVERHEAD_BYTES,
  MAX_ENVELOPE_INSTRUCTIONS,
  computeInstructionBytes,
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
  /** The cost of the instructions whose records are being saved. */
  savingCost = 0;
  /** By instruction, when the saving began. */
  private readonly savingMillis = new Map<NumberedInstruction, number>();
  private readonly unsignedInstructions = new Set<NumberedInstruction>();
  private readonly envelopesByInstruction = new Map<NumberedInstruction, Envelope>();
  /** Continuing the last envelope lets validators merge the two, and check one signature. */
  private chain: { endSequence: bigint; lastLink: Buffer } | undefined;

  constructor(private readonly cluster: Cluster) {}

  /** The instruction must not be signed until it is added. */
  reserveInstruction(instruction: NumberedInstruction): void {
    this.savingMillis.set(instruction, this.cluster.clock.getMillis());
    this.savingCost += computeCost(instruction.payload.length);
  }

  isSavingSince(startMillis: number): boolean {
    return [...this.savingMillis.values()].some((millis) => millis >= startMillis);
  }

  addInstruction(instruction: NumberedInstruction): void {
    this.removeInstruction(instruction);
    this.unsignedInstructions.add(instruction);
    this.unsignedCost += computeCost(instruction.payload.length);
  }

  /** Returns the instruction's envelope if that has no open instruction left. */
  removeInstruction(instruction: NumberedInstruction): Envelope | undefined {
    if (this.savingMillis.delete(instruction)) {
      this.savingCost -= computeCost(instruction.payload.length);
    }
    if (this.unsignedInstructions.delete(instruction)) {
      this.unsignedCost -= computeCost(instruction.payload.length);
    }
    const envelope = this.envelopesByInstruction.get(instruction);
    this.envelopesByInstruction.delete(instruction);
    envelope?.openInstructions.delete(instruction);
    return envelope?.openInstructions.size === 0 ? envelope : undefined;
  }

  /** Signs the oldest unsigned instructions, as far as they are consecutive, until their cost reaches targetCost. */
  signNextEnvelope(targetCost: number): Envelope {
    const { credentials, genesis, committee } = this.cluster;
    const batch: NumberedInstruction[] = [];
    let sizeBytes = ENVELOPE_OVERHEAD_BYTES;
    let cost = 0;
    for (const instruction of this.unsignedInstructions) {
      sizeBytes += computeInstructionBytes(instruction);
      const previous = batch.at(-1);
      // No epoch lowers max_envelope_bytes, so the envelope stays valid.
      if (
        previous &&
        (sizeBytes > committee.parameters.max_envelope_bytes || instruction.sequence !== previous.sequence + 1n)
      ) {
        break;
      }
      cost += computeCost(instruction.payload.length);
      if (batch.push(instruction) === MAX_ENVELOPE_INSTRUCTIONS || cost >= targetCost) {
        break;
      }
    }
    const firstSequence = batch[0]!.sequence;
    const previousLink = this.chain?.endSequence === firstSequence ? this.chain.lastLink : undefined;
    const content = { isOrdered: false, previousLink, firstSequence, instructions: batch };
    const { encoded, lastLink } = signEnvelope(credentials, genesis.clusterId, content);
    this.chain = { endSequence: firstSequence + BigInt(batch.length), lastLink };
    const envelope = { encoded, cost, firstSequence, instructionCount: batch.length, openInstructions: new Set(batch) };
    for (const instruction of batch) {
      this.removeInstruction(instruction);
      this.envelopesByInstruction.set(instruction, envelope);
    }
    return envelope;
  }
}
