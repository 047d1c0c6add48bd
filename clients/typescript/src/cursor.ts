/** Derives a gateway's cursor from validators of which f may lie. */
import { setTimeout as sleep } from "node:timers/promises";
import { computeFaultBound } from "./epoch.js";
import { RevokedError } from "./outcome.js";

const POLL_INTERVAL_MILLIS = 100;

/** The sequence number and ordinal of a gateway's next entry. */
export interface GatewayCursor {
  sequence: bigint;
  ordinal: bigint;
}

/** One validator of the current committee. */
export interface CursorSource {
  requestCursor(): Promise<GatewayCursor>;
  /** Resolves with true after a verified receipt with this ordinal, and with false if the validator has pruned it. */
  proveOrdinal(ordinal: bigint): Promise<boolean>;
}

/**
 * Every quorum has an honest signer of each receipt, so its highest proven ordinal follows all earlier receipts. A
 * receipt does not show that the lower sequence numbers are final, so the cursor is the (f + 1)-th highest among a
 * quorum that has reached that ordinal, which lies between two honest answers.
 */
export async function findCursor(sources: Promise<CursorSource>[], signal: AbortSignal): Promise<GatewayCursor> {
  const provenOrdinals = await waitForQuorum(sources.map(async (source) => requestProvenOrdinal(await source)));
  const minOrdinal = selectDescending(provenOrdinals, 0);
  const cursors = await waitForQuorum(sources.map(async (source) => waitForOrdinal(await source, minOrdinal, signal)));
  const selectValue = (field: keyof GatewayCursor) =>
    selectDescending(
      cursors.map((cursor) => cursor[field]),
      computeFaultBound(sources.length),
    );
  return { sequence: selectValue("sequence"), ordinal: selectValue("ordinal") };
}

async function requestProvenOrdinal(source: CursorSource): Promise<bigint> {
  const { ordinal } = await source.requestCursor();
  // A pruned receipt is so old that every current validator reports it.
  return ordinal > 0n && (await source.proveOrdinal(ordinal - 1n)) ? ordinal : 0n;
}

async function waitForOrdinal(source: CursorSource, minOrdinal: bigint, signal: AbortSignal): Promise<GatewayCursor> {
  let cursor = await source.requestCursor();
  while (cursor.ordinal < minOrdinal) {
    await sleep(POLL_INTERVAL_MILLIS, undefined, { signal });
    cursor = await source.requestCursor();
  }
  return cursor;
}

/** Resolves with the first n - f results, or rejects with a proven revocation or the first of over f errors. */
function waitForQuorum<Result>(requests: Promise<Result>[]): Promise<Result[]> {
  const faultBound = computeFaultBound(requests.length);
  const results: Result[] = [];
  const errors: unknown[] = [];
  return new Promise((resolve, reject) => {
    for (const request of requests) {
      request.then(
        (result) => results.push(result) === requests.length - faultBound && resolve([...results]),
        (error) =>
          error instanceof RevokedError ? reject(error) : errors.push(error) > faultBound && reject(errors[0]),
      );
    }
  });
}

function selectDescending(values: bigint[], index: number): bigint {
  return [...values].sort((left, right) => Number(right - left))[index]!;
}
