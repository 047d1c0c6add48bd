/** Time and cancellation. Tests inject a clock. */
import { setMaxListeners } from "node:events";

export interface Clock {
  /** Monotonic. */
  getMillis(): number;
  /** Returns a function that cancels the timer. */
  startTimer(delayMillis: number, callback: () => void): () => void;
}

export const SYSTEM_CLOCK: Clock = {
  getMillis: () => performance.now(),
  startTimer(delayMillis, callback) {
    // Node runs a timer with a longer delay at once.
    const timer = setTimeout(callback, Math.min(delayMillis, 2 ** 31 - 1));
    return () => clearTimeout(timer);
  },
};

/** Calls listener once signal is aborted. Returns a function that removes it. */
export function addAbortListener(signal: AbortSignal, listener: () => void): () => void {
  if (signal.aborted) {
    listener();
  } else {
    signal.addEventListener("abort", listener, { once: true });
  }
  return () => signal.removeEventListener("abort", listener);
}

/** Returns a controller that parent aborts too. Unlike with AbortSignal.any, its own abort frees its memory in parent. */
export function createScope(parent?: AbortSignal): AbortController {
  const scope = new AbortController();
  setMaxListeners(0, scope.signal);
  if (parent !== undefined) {
    addAbortListener(
      scope.signal,
      addAbortListener(parent, () => scope.abort(parent.reason)),
    );
  }
  return scope;
}

/** Settles like promise, or rejects with the signal's reason. */
export function waitUnlessAborted<Result>(promise: Promise<Result>, signal: AbortSignal): Promise<Result> {
  return new Promise((resolve, reject) => {
    const removeListener = addAbortListener(signal, () => reject(signal.reason));
    promise.then(resolve, reject).finally(removeListener);
  });
}

export async function waitForDelay(clock: Clock, delayMillis: number, signal: AbortSignal): Promise<void> {
  let cancelTimer!: () => void;
  const expiry = new Promise<void>((resolve) => (cancelTimer = clock.startTimer(delayMillis, resolve)));
  await waitUnlessAborted(expiry, signal).finally(cancelTimer);
}

export class TimeoutError extends Error {}

/** Aborts the task's signal when the task ends, the timeout expires or parent is aborted. */
export async function runWithTimeout<Result>(
  clock: Clock,
  timeoutMillis: number,
  parent: AbortSignal | undefined,
  task: (signal: AbortSignal) => Promise<Result>,
): Promise<Result> {
  const scope = createScope(parent);
  const cancelTimer = clock.startTimer(timeoutMillis, () =>
    scope.abort(new TimeoutError(`no answer within timeoutMillis=${timeoutMillis}`)),
  );
  try {
    scope.signal.throwIfAborted();
    return await waitUnlessAborted(task(scope.signal), scope.signal);
  } finally {
    cancelTimer();
    scope.abort(TASK_ENDED);
  }
}

const TASK_ENDED = new Error("the task has ended");

/** Calls callback every intervalMillis until signal is aborted. */
export function startInterval(clock: Clock, intervalMillis: number, signal: AbortSignal, callback: () => void): void {
  const runCallback = () => {
    cancelTimer = clock.startTimer(intervalMillis, runCallback);
    callback();
  };
  let cancelTimer = clock.startTimer(intervalMillis, runCallback);
  addAbortListener(signal, () => cancelTimer());
}

/** A condition variable. */
export class Notifier {
  private readonly waiters = new Set<() => void>();

  notifyAll(): void {
    this.waiters.forEach((waiter) => waiter());
  }

  /** Tests condition now and after every notification. */
  async waitUntil(condition: () => boolean, signal: AbortSignal): Promise<void> {
    while (!condition()) {
      let waiter!: () => void;
      const notification = new Promise<void>((resolve) => this.waiters.add((waiter = resolve)));
      await waitUnlessAborted(notification, signal).finally(() => this.waiters.delete(waiter));
    }
  }
}
