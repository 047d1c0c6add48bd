/** Finds a cursor among four validators, of which one lies. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { SYSTEM_CLOCK } from "../../src/clock.js";
import { type CursorSource, findCursor } from "../../src/cluster/cursor.js";

/** Reports the ordinals in turn, and then repeats the last. */
function createSource(ordinals: bigint[], isPruned: boolean): CursorSource {
  return {
    requestCursor: async () => {
      const ordinal = ordinals.length > 1 ? ordinals.shift()! : ordinals[0]!;
      return { sequence: ordinal, ordinal };
    },
    proveOrdinal: async () => !isPruned,
  };
}

async function findOrdinal(sources: (CursorSource | Promise<CursorSource>)[]): Promise<bigint> {
  const abort = new AbortController();
  try {
    const cursor = await findCursor(
      sources.map(async (source) => source),
      SYSTEM_CLOCK,
      abort.signal,
    );
    return cursor.ordinal;
  } finally {
    abort.abort();
  }
}

test("waits for a lagging validator if the only current one has pruned the last receipt", async () => {
  const current = createSource([10n], true);
  const lagging = createSource([5n, 5n, 5n, 10n], false);
  const liar = createSource([0n, 5n], false);
  const slow = setImmediate(createSource([10n], true));
  assert.equal(await findOrdinal([current, lagging, liar, slow]), 10n);
});

test("ignores a liar that reports a high ordinal as pruned", async () => {
  const honestSources = [0, 1, 2].map(() => createSource([10n], true));
  assert.equal(await findOrdinal([createSource([1_000_000n], true), ...honestSources]), 10n);
});
