/** The copies of each envelope without an outcome, and which envelopes are due to be sent again. */
import type { Envelope } from "../gateway/outbox.js";
import type { Route } from "./route.js";

export interface Copy {
  readonly route: Route;
  readonly sentMillis: number;
  /** Later than sentMillis if the route has got the envelope again, for lack of another. */
  lastSentMillis: number;
  isInFlight: boolean;
  isLate: boolean;
  /** It was refused, or its stream has failed. */
  isLost: boolean;
}

export class SentEnvelopes {
  dueCost = 0;
  resentCount = 0;
  /** In the order of their first copies. Each has at most one copy per route, oldest first. */
  private readonly flights = new Map<Envelope, { startMillis: number; copies: Copy[] }>();
  /** Those without a copy in flight. */
  private readonly dueEnvelopes = new Set<Envelope>();

  addCopy(envelope: Envelope, route: Route, sentMillis: number): void {
    const flight = this.flights.get(envelope) ?? { startMillis: sentMillis, copies: [] };
    this.resentCount += this.flights.has(envelope) ? 1 : 0;
    this.flights.set(envelope, flight);
    this.removeDue(envelope);
    flight.copies = flight.copies.filter(
      (copy) => !(copy.isLost && copy.route === route) && !(copy.route.link.signal.aborted && !copy.isInFlight),
    );
    let copy = flight.copies.find((other) => other.route === route);
    if (copy === undefined) {
      copy = { route, sentMillis, lastSentMillis: sentMillis, isInFlight: false, isLate: false, isLost: false };
      flight.copies.push(copy);
    }
    updateCopy(envelope, copy, { lastSentMillis: sentMillis, isInFlight: true });
  }

  /** Returns its copies that may have been included, oldest first. */
  removeEnvelope(envelope: Envelope): Copy[] {
    const { copies } = this.flights.get(envelope)!;
    this.flights.delete(envelope);
    this.removeDue(envelope);
    copies.forEach((copy) => updateCopy(envelope, copy, { isInFlight: false, isLate: false }));
    return copies.filter((copy) => !copy.isLost);
  }

  /** The lowest sequence number first. */
  listDueEnvelopes(): Envelope[] {
    return [...this.dueEnvelopes].sort((left, right) => Number(left.firstSequence - right.firstSequence));
  }

  /** Those with a copy in flight that were first sent until maxStartMillis, oldest first. */
  *listFlights(maxStartMillis: number): Iterable<{ envelope: Envelope; startMillis: number; copies: Copy[] }> {
    for (const [envelope, { startMillis, copies }] of this.flights) {
      if (startMillis > maxStartMillis) {
        return;
      }
      if (!this.dueEnvelopes.has(envelope)) {
        yield { envelope, startMillis, copies };
      }
    }
  }

  /** Returns the routes of the copies that have become late, each with the time when the first of them was sent. */
  markLate(
    nowMillis: number,
    timeoutMillis: number,
    confirmTimeout: (route: Route, ageMillis: number) => boolean,
  ): Map<Route, number> {
    const sentMillisByRoute = new Map<Route, number>();
    for (const { envelope, copies } of this.listFlights(nowMillis - timeoutMillis)) {
      for (const copy of copies) {
        const { route, sentMillis, lastSentMillis, isInFlight } = copy;
        const ageMillis = nowMillis - lastSentMillis;
        if (isInFlight && ageMillis >= timeoutMillis + route.roundTripMillis && confirmTimeout(route, ageMillis)) {
          sentMillisByRoute.set(route, Math.min(sentMillisByRoute.get(route) ?? Infinity, sentMillis));
          this.endFlight(envelope, copy, { isLate: true });
        }
      }
    }
    return sentMillisByRoute;
  }

  /** Affects the route's envelopes that have any of these numbers, or all of them. Returns when the first was sent. */
  markRefused(route: Route, firstSequence = 0n, instructionCount = Infinity): number {
    let firstMillis = Infinity;
    for (const { envelope, copies } of route.inFlightCost > 0 ? this.listFlights(Infinity) : []) {
      const offset = Number(envelope.firstSequence - firstSequence);
      const copy = copies.find((other) => other.route === route && other.isInFlight);
      if (copy !== undefined && offset < instructionCount && offset + envelope.instructionCount > 0) {
        firstMillis = Math.min(firstMillis, copy.lastSentMillis);
        this.endFlight(envelope, copy, { isLate: false, isLost: true });
      }
    }
    return firstMillis;
  }

  private endFlight(envelope: Envelope, copy: Copy, changes: Partial<Copy>): void {
    updateCopy(envelope, copy, { ...changes, isInFlight: false });
    if (this.flights.get(envelope)!.copies.every((other) => !other.isInFlight)) {
      this.dueEnvelopes.add(envelope);
      this.dueCost += envelope.cost;
    }
  }

  private removeDue(envelope: Envelope): void {
    this.dueCost -= this.dueEnvelopes.delete(envelope) ? envelope.cost : 0;
  }
}

/** Keeps the counts of the copy's route. */
function updateCopy(envelope: Envelope, copy: Copy, changes: Partial<Copy>): void {
  const { route, isInFlight, isLate } = copy;
  Object.assign(copy, changes);
  route.inFlightCost += (Number(copy.isInFlight) - Number(isInFlight)) * envelope.cost;
  route.lateCopyCount += Number(copy.isLate) - Number(isLate);
}
