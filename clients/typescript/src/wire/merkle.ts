/** The binary hash tree of entries and of inbox heads. */
import { DIGEST_BYTES, ZERO_DIGEST, computeHash } from "./encoding.js";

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

interface PathNode {
  index: number;
  digest: Buffer;
  /** The siblings from this node upward. */
  remainingPath: Buffer;
}

/** Verifies paths of one tree. A path that joins the previous valid one needs no hash above that node. */
export class PathVerifier {
  /** By level, from the leaves upward. */
  private readonly validNodes: PathNode[] = [];

  constructor(
    private readonly root: Buffer,
    private readonly leafCount: number,
  ) {}

  isValidPath(leafDigest: Buffer, leafIndex: number, merklePath: Buffer): boolean {
    if (leafIndex < 0 || leafIndex >= this.leafCount) {
      return false;
    }
    const nodes: PathNode[] = [];
    let node: PathNode = { index: leafIndex, digest: leafDigest, remainingPath: merklePath };
    for (let count = this.leafCount; !isSameNode(node, this.validNodes[nodes.length]); count = Math.ceil(count / 2)) {
      nodes.push(node);
      if (count === 1) {
        if (node.remainingPath.length > 0 || !node.digest.equals(this.root)) {
          return false;
        }
        break;
      }
      let { index, digest, remainingPath } = node;
      if (index % 2 === 1 || index + 1 < count) {
        if (remainingPath.length < DIGEST_BYTES) {
          return false;
        }
        const sibling = remainingPath.subarray(0, DIGEST_BYTES);
        digest = index % 2 === 1 ? computeHash("node", sibling, digest) : computeHash("node", digest, sibling);
        remainingPath = remainingPath.subarray(DIGEST_BYTES);
      }
      node = { index: index >>> 1, digest, remainingPath };
    }
    this.validNodes.splice(0, nodes.length, ...nodes);
    return true;
  }
}

function isSameNode(node: PathNode, other: PathNode | undefined): boolean {
  return (
    node.index === other?.index && node.digest.equals(other.digest) && node.remainingPath.equals(other.remainingPath)
  );
}
