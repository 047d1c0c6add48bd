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
 * quorum that has reached that ordinal, which lies between two honest answers. If the receipt is pruned, f + 1
 * validators that have reached the ordinal prove it.
 */
export async function findCursor(sources: Promise<CursorSource>[], signal: AbortSignal): Promise<GatewayCursor> {
  const faultBound = computeFaultBound(sources.length);
  const quorumSize = sources.length - faultBound;
  const requestCursors = (minOrdinal: bigint) =>
    sources.map(async (source) => waitForOrdinal(await source, minOrdinal, signal));
  const confirmations = new Map<bigint, Promise<GatewayCursor[]>>();
  const confirmOrdinal = (ordinal: bigint) => {
    const confirmation = confirmations.get(ordinal) ?? waitForResults(requestCursors(ordinal), faultBound + 1);
    confirmations.set(ordinal, confirmation);
    return confirmation;
  };
  const provenOrdinals = await waitForResults(
    sources.map(async (source) => requestProvenOrdinal(await source, confirmOrdinal)),
    quorumSize,
  );
  const cursors = await waitForResults(requestCursors(selectDescending(provenOrdinals, 0)), quorumSize);
  const selectValue = (field: keyof GatewayCursor) =>
    selectDescending(
      cursors.map((cursor) => cursor[field]),
      faultBound,
    );
  return { sequence: selectValue("sequence"), ordinal: selectValue("ordinal") };
}

async function requestProvenOrdinal(
  source: CursorSource,
  confirmOrdinal: (ordinal: bigint) => Promise<unknown>,
): Promise<bigint> {
  const { ordinal } = await source.requestCursor();
  if (ordinal > 0n && !(await source.proveOrdinal(ordinal - 1n))) {
    await confirmOrdinal(ordinal);
  }
  return ordinal;
}

async function waitForOrdinal(source: CursorSource, minOrdinal: bigint, signal: AbortSignal): Promise<GatewayCursor> {
  let cursor = await source.requestCursor();
  while (cursor.ordinal < minOrdinal) {
    await sleep(POLL_INTERVAL_MILLIS, undefined, { signal });
    cursor = await source.requestCursor();
  }
  return cursor;
}

/** Resolves with the first resultCount results. Rejects with a proven revocation, or the first error if too many fail. */
function waitForResults<Result>(requests: Promise<Result>[], resultCount: number): Promise<Result[]> {
  const maxErrorCount = requests.length - resultCount;
  const results: Result[] = [];
  const errors: unknown[] = [];
  return new Promise((resolve, reject) => {
    for (const request of requests) {
      request.then(
        (result) => results.push(result) === resultCount && resolve([...results]),
        (error) =>
          error instanceof RevokedError ? reject(error) : errors.push(error) > maxErrorCount && reject(errors[0]),
      );
    }
  });
}

function selectDescending(values: bigint[], index: number): bigint {
  return [...values].sort((left, right) => Number(right - left))[index]!;
}
