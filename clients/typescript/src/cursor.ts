/** Derives a gateway's cursor from validators of which f may lie. */

/** The sequence number and ordinal of a gateway's next entry. */
export interface GatewayCursor {
  sequence: bigint;
  ordinal: bigint;
}

/** One validator's cursor. */
export interface CursorHint extends GatewayCursor {
  /** The ordinal after that of the verified receipt of the previous sequence number, if the validator has supplied it. */
  provenOrdinal?: bigint;
}

/** Resolves with the first n - f results, or rejects with the first error once more than f requests have failed. */
export function waitForQuorum<Result>(requests: Promise<Result>[]): Promise<Result[]> {
  const faultBound = computeFaultBound(requests.length);
  const results: Result[] = [];
  const errors: unknown[] = [];
  return new Promise((resolve, reject) => {
    for (const request of requests) {
      request.then(
        (result) => results.push(result) === requests.length - faultBound && resolve([...results]),
        (error) => errors.push(error) > faultBound && reject(errors[0]),
      );
    }
  });
}

export function selectCursor(hints: CursorHint[], validatorCount: number): GatewayCursor {
  const selectValue = (field: keyof GatewayCursor) =>
    hints.map((hint) => hint[field]).sort((left, right) => Number(right - left))[computeFaultBound(validatorCount)]!;
  const cursor = { sequence: selectValue("sequence"), ordinal: selectValue("ordinal") };
  for (const { sequence, provenOrdinal } of hints) {
    if (provenOrdinal !== undefined) {
      cursor.sequence = sequence > cursor.sequence ? sequence : cursor.sequence;
      cursor.ordinal = provenOrdinal > cursor.ordinal ? provenOrdinal : cursor.ordinal;
    }
  }
  return cursor;
}

function computeFaultBound(validatorCount: number): number {
  return Math.floor((validatorCount - 1) / 3);
}
