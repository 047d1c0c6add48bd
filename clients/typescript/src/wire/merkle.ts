/** The binary hash tree of entries and of inbox heads. */
import { ByteReader, DIGEST_BYTES, VerificationError, ZERO_DIGEST, computeHash } from "./encoding.js";

export function computeRoot(level: Buffer[]): Buffer {
  if (level.length <= 1) {
    return level[0] ?? ZERO_DIGEST;
  }
  const parents: Buffer[] = [];
  for (let index = 0; index < level.length; index += 2) {
    parents.push(index + 1 < level.length ? computeHash("node", level[index]!, level[index + 1]!) : level[index]!);
  }
  return computeRoot(parents);
}

/** Returns the root of a tree of leafCount leaves in which merklePath starts at leafDigest. */
export function computePathRoot(leafDigest: Buffer, leafIndex: number, leafCount: number, merklePath: Buffer): Buffer {
  if (leafIndex < 0 || leafIndex >= leafCount) {
    throw new VerificationError(`leafIndex=${leafIndex}; expected 0 to below leafCount=${leafCount}`);
  }
  const path = new ByteReader(merklePath);
  let digest = leafDigest;
  for (let index = leafIndex, count = leafCount; count > 1; index >>>= 1, count = Math.ceil(count / 2)) {
    if (index % 2 === 1) {
      digest = computeHash("node", path.readFixedBytes(DIGEST_BYTES), digest);
    } else if (index + 1 < count) {
      digest = computeHash("node", digest, path.readFixedBytes(DIGEST_BYTES));
    }
  }
  path.checkEnd();
  return digest;
}
