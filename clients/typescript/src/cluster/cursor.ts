/** Derives a gateway's cursor from validators of which f may lie. */
import { type Clock, waitForDelay } from "../clock.js";
import { computeFaultBound, computeQuorumSize } from "../wire/epoch.js";
import { waitForResults } from "./quorum.js";

const POLL_INTERVAL_MILLIS = 100;

/** The sequence number and ordinal of a gateway's next entry. */
export interface GatewayCursor {
  sequence: bigint;
  ordinal: bigint;
}

export interface ReportedCursor extends GatewayCursor {
  /** Bit i % 8 of byte i / 8 is set if the number sequence + i is final. */
  finalSequences?: Buffer;
}

/** One validator of the current committee. */
export interface CursorSource {
  requestCursor(): Promise<ReportedCursor>;
  /** Resolves with true after a verified receipt with this ordinal, and with false if the validator has pruned it. */
  proveOrdinal(ordinal: bigint): Promise<boolean>;
}

export interface DiscoveredCursor extends GatewayCursor {
  /** The gateway has at least this many entries, and every receipt that was delivered earlier is among them. */
  provenOrdinal: bigint;
  /** True for every number that an entry below provenOrdinal has used or freed, and never for an open number. */
  isClosed(sequence: bigint): boolean;
}

/**
 * Every quorum has an honest signer of each receipt, so its highest proven ordinal follows all earlier receipts. A
 * receipt does not show that the lower sequence numbers are final, so the cursor is the (f + 1)-th highest among a
 * quorum that has reached that ordinal, which lies between two honest answers. If the receipt is pruned, f + 1
 * validators that have reached the ordinal prove it.
 */
export async function findCursor(
  sources: Promise<CursorSource>[],
  clock: Clock,
  signal: AbortSignal,
): Promise<DiscoveredCursor> {
  const faultBound = computeFaultBound(sources.length);
  const quorumSize = computeQuorumSize(sources.length);
  const requestCursors = (minOrdinal: bigint) =>
    sources.map(async (source) => waitForOrdinal(await source, minOrdinal, clock, signal));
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
  const provenOrdinal = selectDescending(provenOrdinals, 0);
  const cursors = await waitForResults(requestCursors(provenOrdinal), quorumSize);
  const selectValue = (field: keyof GatewayCursor) =>
    selectDescending(
      cursors.map((cursor) => cursor[field]),
      faultBound,
    );
  const sequence = selectValue("sequence");
  // Above this, f + 1 validators report no number as closed.
  const endSequence = selectDescending(
    cursors.map((cursor) => cursor.sequence + BigInt(8 * (cursor.finalSequences?.length ?? 0))),
    faultBound,
  );
  return {
    sequence,
    ordinal: selectValue("ordinal"),
    provenOrdinal,
    isClosed: (candidate) =>
      candidate < endSequence && cursors.filter((cursor) => isReportedClosed(cursor, candidate)).length > faultBound,
  };
}

function isReportedClosed(cursor: ReportedCursor, sequence: bigint): boolean {
  const offset = sequence - cursor.sequence;
  return offset < 0n || (((cursor.finalSequences?.[Number(offset / 8n)] ?? 0) >> Number(offset % 8n)) & 1) === 1;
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

async function waitForOrdinal(
  source: CursorSource,
  minOrdinal: bigint,
  clock: Clock,
  signal: AbortSignal,
): Promise<ReportedCursor> {
  let cursor = await source.requestCursor();
  while (cursor.ordinal < minOrdinal) {
    await waitForDelay(clock, POLL_INTERVAL_MILLIS, signal);
    cursor = await source.requestCursor();
  }
  return cursor;
}

function selectDescending(values: bigint[], index: number): bigint {
  return [...values].sort((left, right) => Number(right - left))[index]!;
}
