/** Assigns the lowest sequence number that is not known to be taken, which also fills an earlier process's gaps. */
import type { DiscoveredCursor } from "../cluster/cursor.js";

export class SequenceAllocator {
  private nextSequence: bigint;
  /** The taken numbers above nextSequence. The ledger's window bounds them. */
  private readonly takenSequences = new Set<bigint>();

  constructor(private readonly cursor: Pick<DiscoveredCursor, "sequence" | "isClosed">) {
    this.nextSequence = cursor.sequence;
  }

  markTaken(sequence: bigint): void {
    if (sequence >= this.nextSequence) {
      this.takenSequences.add(sequence);
      this.findNextSequence();
    }
  }

  markTakenBelow(endSequence: bigint): void {
    if (endSequence > this.nextSequence) {
      this.nextSequence = endSequence;
      this.takenSequences.forEach((sequence) => sequence < endSequence && this.takenSequences.delete(sequence));
    }
  }

  findNextSequence(): bigint {
    while (this.takenSequences.delete(this.nextSequence) || this.cursor.isClosed(this.nextSequence)) {
      this.nextSequence++;
    }
    return this.nextSequence;
  }

  assignSequence(): bigint {
    const sequence = this.findNextSequence();
    this.nextSequence++;
    return sequence;
  }
}
