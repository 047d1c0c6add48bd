/** Decides when validators' errors are too many to be lies. Silence is never evidence. */
import { ClientError, type ClientErrorCode } from "../errors.js";
import { getApiErrorCode } from "../transport/channel.js";
import { type Committee, computeFaultBound, computeQuorumSize } from "../wire/epoch.js";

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
  private readonly claimsByValidator = new Map<number, { code: string; cause: unknown }>();

  /** Replaces the validator's earlier claim, if error is one. */
  recordError(validatorIndex: number, error: unknown): void {
    const code = getApiErrorCode(error);
    if (code !== undefined && THRESHOLDS.has(code)) {
      this.claimsByValidator.set(validatorIndex, { code, cause: error });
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
