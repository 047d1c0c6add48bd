/** Spreads CPU-heavy steps over iterations of the event loop, so that timers and I/O run between any two. */
import { setImmediate } from "node:timers/promises";

let lastTurn: Promise<void> = Promise.resolve();

/** Resolves in the order of the calls. */
export function waitForTurn(): Promise<void> {
  return (lastTurn = lastTurn.then(() => setImmediate()));
}
