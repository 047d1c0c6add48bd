/** The instructions that have no number yet, and can therefore still be refused: rules 2 and 6 of docs/flow-control.md. */
import { ClientError } from "../errors.js";

const TIMELY_MILLIS = 1_000;
const OVERLOAD_TIMELY_MILLIS = 600;
/** An instruction stays timely for this long after a batch interval. */
const GRANT_MILLIS = 500;
const MAX_WAIT_MILLIS = 30_000;

export interface WaitingInstruction {
  cost: number;
  arrivalMillis: number;
  /** Assigns the number. */
  accept(): void;
  refuse(error: ClientError): void;
}

export class AdmissionQueue {
  waitingCost = 0;
  private readonly timely = new Set<WaitingInstruction>();
  private readonly overdue = new Set<WaitingInstruction>();
  /** Under overload some are refused anyway. If the oldest went first, every accepted one would have waited the whole timeout. */
  private takesNewestFirst = false;

  addInstruction(instruction: WaitingInstruction): void {
    this.timely.add(instruction);
    this.waitingCost += instruction.cost;
  }

  getWaitingCount(): number {
    return this.timely.size + this.overdue.size;
  }

  findOldestArrivalMillis(): number {
    const [oldest] = this.overdue.size > 0 ? this.overdue : this.timely;
    return oldest?.arrivalMillis ?? Infinity;
  }

  /** Timely instructions go first, so that they do not wait behind the backlog of a pause. The last may exceed credit. */
  acceptInstructions(credit: number, maxCount: number, includesOverdue: boolean): void {
    for (const queue of includesOverdue ? [this.timely, this.overdue] : [this.timely]) {
      for (const instruction of this.takesNewestFirst ? [...queue].reverse() : queue) {
        if (credit <= 0 || maxCount-- <= 0) {
          return;
        }
        credit -= instruction.cost;
        this.removeInstruction(queue, instruction).accept();
      }
    }
  }

  refuseOverdue(
    nowMillis: number,
    isOverloaded: boolean,
    batchMillis: number,
    getCause: () => Error | undefined,
  ): void {
    const timelyMillis = Math.max(batchMillis + GRANT_MILLIS, isOverloaded ? OVERLOAD_TIMELY_MILLIS : TIMELY_MILLIS);
    this.takesNewestFirst = isOverloaded;
    for (const instruction of this.timely) {
      if (nowMillis - instruction.arrivalMillis < timelyMillis) {
        break;
      }
      this.timely.delete(instruction);
      this.overdue.add(instruction);
    }
    let error: ClientError | undefined;
    for (const instruction of this.overdue) {
      if (!isOverloaded && nowMillis - instruction.arrivalMillis < MAX_WAIT_MILLIS) {
        break;
      }
      error ??= isOverloaded
        ? new ClientError(
            "OVERLOADED",
            `the cluster is overloaded, and had no room within timeoutMillis=${timelyMillis}`,
          )
        : new ClientError("UNAVAILABLE", `no validator granted credit within timeoutMillis=${MAX_WAIT_MILLIS}`, {
            cause: getCause(),
          });
      this.removeInstruction(this.overdue, instruction).refuse(error);
    }
  }

  refuseAll(error: ClientError): void {
    for (const queue of [this.overdue, this.timely]) {
      queue.forEach((instruction) => this.removeInstruction(queue, instruction).refuse(error));
    }
  }

  private removeInstruction(queue: Set<WaitingInstruction>, instruction: WaitingInstruction): WaitingInstruction {
    queue.delete(instruction);
    this.waitingCost -= instruction.cost;
    return instruction;
  }
}
