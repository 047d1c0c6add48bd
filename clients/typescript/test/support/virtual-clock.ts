/** A clock that jumps to the next timer whenever no other work is left. */
import { setImmediate } from "node:timers/promises";
import type { Clock } from "../../src/clock.js";
import { waitForTurn } from "../../src/turns.js";

export class VirtualClock implements Clock {
  private nowMillis = 0;
  /** By due time, and then by creation. */
  private readonly timers: { dueMillis: number; callback: () => void }[] = [];

  getMillis(): number {
    return this.nowMillis;
  }

  startTimer(delayMillis: number, callback: () => void): () => void {
    const timer = { dueMillis: this.nowMillis + delayMillis, callback };
    this.timers.splice(this.timers.findLastIndex((other) => other.dueMillis <= timer.dueMillis) + 1, 0, timer);
    return () => {
      const index = this.timers.indexOf(timer);
      this.timers.splice(index, index < 0 ? 0 : 1);
    };
  }

  getTimerCount(): number {
    return this.timers.length;
  }

  waitForDelay(delayMillis: number): Promise<void> {
    return new Promise((resolve) => this.startTimer(delayMillis, resolve));
  }

  /** Like a blocked event loop, it runs no timer. */
  skipTime(delayMillis: number): void {
    this.nowMillis += delayMillis;
  }

  advanceTime(delayMillis: number): Promise<void> {
    return this.runUntilSettled(this.waitForDelay(delayMillis), delayMillis);
  }

  /** Fails if promise is still pending after timeoutMillis of virtual time. */
  async runUntilSettled<Result>(promise: Promise<Result>, timeoutMillis = 60_000): Promise<Result> {
    const endMillis = this.nowMillis + timeoutMillis;
    let isSettled = false;
    void Promise.allSettled([promise]).then(() => (isSettled = true));
    for (;;) {
      await setImmediate();
      // Sealing and opening take no virtual time.
      await waitForTurn();
      if (isSettled) {
        return promise;
      }
      if ((this.timers[0]?.dueMillis ?? Infinity) > endMillis) {
        throw new Error(`still pending after timeoutMillis=${timeoutMillis} of virtual time`);
      }
      const timer = this.timers.shift()!;
      this.nowMillis = Math.max(this.nowMillis, timer.dueMillis);
      timer.callback();
    }
  }
}
