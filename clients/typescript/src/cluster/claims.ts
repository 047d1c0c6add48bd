/** Decides when validators' errors are too many to be lies. Silence is never evidence. */
import { ClientError, type ClientErrorCode } from "../errors.js";
import { getApiErrorCode } from "../transport/channel.js";
import { type Committee, computeFaultBound, computeQuorumSize } from "../wire/epoch.js";

const MIN_LIFETIME_MILLIS = 300_000;
const LIFETIME_MILLIS_PER_VALIDATOR = 10_000;

const computeHonestThreshold = (validatorCount: number) => computeFaultBound(validatorCount) + 1;

/** By error code, the number of validators that must claim it. */
const THRESHOLDS = new Map<string, (validatorCount: number) => number>([
  ["REVOKED", computeHonestThreshold],
  ["FORBIDDEN", computeHonestThreshold],
  ["BAD_SIGNATURE", computeHonestThreshold],
  // An honest validator may lag behind the enrolment.
  ["NOT_ENROLLED", computeQuorumSize],
  // Any one validator may be the only archive.
  ["PRUNED", (validatorCount) => validatorCount],
]);

export class Claims {
  private readonly claimsByValidator = new Map<number, { code: string; cause: unknown; millis: number }>();

  /** Replaces the validator's earlier claim, if error is one. */
  recordError(validatorIndex: number, error: unknown, nowMillis = 0): void {
    const code = getApiErrorCode(error);
    if (code !== undefined && THRESHOLDS.has(code)) {
      this.claimsByValidator.set(validatorIndex, { code, cause: error, millis: nowMillis });
    }
  }

  /** Validators that err at different times must not add up. The lifetime suffices to ask each one in turn. */
  removeOldClaims(committee: Committee, nowMillis: number): void {
    const lifetimeMillis = Math.max(MIN_LIFETIME_MILLIS, LIFETIME_MILLIS_PER_VALIDATOR * committee.members.length);
    for (const [validatorIndex, { millis }] of this.claimsByValidator) {
      if (nowMillis - millis > lifetimeMillis) {
        this.claimsByValidator.delete(validatorIndex);
      }
    }
  }

  /** The validator has accepted the key, so it was only behind. */
  recordAuthentication(validatorIndex: number): void {
    if (this.claimsByValidator.get(validatorIndex)?.code === "NOT_ENROLLED") {
      this.claimsByValidator.delete(validatorIndex);
    }
  }

  hasClaim(validatorIndex: number): boolean {
    return this.claimsByValidator.has(validatorIndex);
  }

  clearClaims(): void {
    this.claimsByValidator.clear();
  }

  findProvenError(committee: Committee): ClientError | undefined {
    for (const [code, computeThreshold] of THRESHOLDS) {
      const indexes = this.listClaimants(committee, code);
      if (indexes.length >= computeThreshold(committee.members.length)) {
        const { cause } = this.claimsByValidator.get(indexes[0]!)!;
        return new ClientError(code as ClientErrorCode, `reported by validatorIndexes=${indexes}`, { cause });
      }
    }
    return undefined;
  }

  /** Returns an error that names the other validators, if a quorum has deleted the data. */
  findPrunedAtQuorum(committee: Committee): ClientError | undefined {
    const indexes = this.listClaimants(committee, "PRUNED");
    if (indexes.length < computeQuorumSize(committee.members.length)) {
      return undefined;
    }
    const others = committee.members.map((member) => member.memberIndex).filter((index) => !indexes.includes(index));
    const message = `a quorum has deleted the data, and validatorIndexes=${others} have not delivered it`;
    return new ClientError("UNAVAILABLE", message);
  }

  private listClaimants(committee: Committee, code: string): number[] {
    return committee.members
      .map((member) => member.memberIndex)
      .filter((index) => this.claimsByValidator.get(index)?.code === code);
  }
}
