/** Derives a gateway's cursor from validators of which f may lie. */

/** The sequence number and ordinal of a gateway's next entry. */
export interface GatewayCursor {
  sequence: bigint;
  ordinal: bigint;
}

/** One validator's cursor, and whether a verified receipt shows that the previous sequence number is final. */
export interface CursorHint extends GatewayCursor {
  isProven: boolean;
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
  const sequence = hints.reduce(
    (highest, hint) => (hint.isProven && hint.sequence > highest ? hint.sequence : highest),
    selectValue("sequence"),
  );
  return { sequence, ordinal: selectValue("ordinal") };
}

function computeFaultBound(validatorCount: number): number {
  return Math.floor((validatorCount - 1) / 3);
}
