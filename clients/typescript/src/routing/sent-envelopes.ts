/** The last copy of each envelope without an outcome, and which of them are due to be sent again. */
import type { Envelope } from "../gateway/outbox.js";
import type { Route } from "./route.js";

interface Copy {
  route: Route;
  firstSentMillis: number;
  sentMillis: number;
  dueMillis: number;
}

export class SentEnvelopes {
  dueCost = 0;
  resentCount = 0;
  private readonly pendingCopies = new Map<Envelope, Copy>();
  private readonly dueCopies = new Map<Envelope, Copy>();

  addCopy(envelope: Envelope, route: Route, sentMillis: number, dueMillis: number): void {
    const previous = this.dueCopies.has(envelope) ? this.removeEnvelope(envelope) : undefined;
    this.resentCount += previous === undefined ? 0 : 1;
    this.pendingCopies.set(envelope, {
      route,
      firstSentMillis: previous?.firstSentMillis ?? sentMillis,
      sentMillis,
      dueMillis,
    });
    route.inFlightCost += envelope.cost;
  }

  removeEnvelope(envelope: Envelope): Copy {
    this.markDue(envelope);
    const copy = this.dueCopies.get(envelope)!;
    this.dueCopies.delete(envelope);
    this.dueCost -= envelope.cost;
    return copy;
  }

  /** The lowest sequence number first. */
  listDueEnvelopes(): Envelope[] {
    return [...this.dueCopies.keys()].sort((left, right) => Number(left.firstSequence - right.firstSequence));
  }

  /** Returns the routes of the envelopes that have become late, each with the time when the first of them was sent. */
  markLate(nowMillis: number): Map<Route, number> {
    const sentMillisByRoute = new Map<Route, number>();
    for (const [envelope, { route, sentMillis, dueMillis }] of this.pendingCopies) {
      if (dueMillis <= nowMillis) {
        sentMillisByRoute.set(route, sentMillisByRoute.get(route) ?? sentMillis);
        this.markDue(envelope);
      }
    }
    return sentMillisByRoute;
  }

  /** Affects the route's envelopes that have any of these numbers, or all of them. Returns when the first was sent. */
  markRefused(route: Route, firstSequence = 0n, instructionCount = Infinity): number {
    let firstMillis = Infinity;
    for (const [envelope, copy] of route.inFlightCost > 0 ? this.pendingCopies : []) {
      const offset = Number(envelope.firstSequence - firstSequence);
      if (copy.route === route && offset < instructionCount && offset + envelope.instructionCount > 0) {
        firstMillis = Math.min(firstMillis, copy.sentMillis);
        this.markDue(envelope);
      }
    }
    return firstMillis;
  }

  private markDue(envelope: Envelope): void {
    const copy = this.pendingCopies.get(envelope);
    if (copy !== undefined) {
      this.pendingCopies.delete(envelope);
      copy.route.inFlightCost -= envelope.cost;
      this.dueCopies.set(envelope, copy);
      this.dueCost += envelope.cost;
    }
  }
}
