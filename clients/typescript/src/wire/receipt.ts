/** Verification of receipts. */
import { type BlockHeader, verifyCheckpoint } from "./checkpoint.js";
import { VerificationError, computeHash } from "./encoding.js";
import { type Leaf, decodeLeaf } from "./entry.js";
import type { Genesis } from "./genesis.js";
import { PathVerifier } from "./merkle.js";

const MAX_BATCH_RECEIPTS = 1024;

export interface LeafProof {
  leaf: Buffer;
  merklePath: Buffer;
}

export interface ReceiptBatch {
  checkpoint: Buffer;
  proofs: LeafProof[];
}

/** To verify it again later, store checkpoint and proof. */
export interface Receipt extends Leaf {
  header: BlockHeader;
  checkpoint: Buffer;
  proof: LeafProof;
}

export function verifyReceipts(genesis: Genesis, { checkpoint, proofs }: ReceiptBatch): Receipt[] {
  if (proofs.length === 0 || proofs.length > MAX_BATCH_RECEIPTS) {
    throw new VerificationError(`proofCount=${proofs.length}; expected 1 to ${MAX_BATCH_RECEIPTS}`);
  }
  const header = verifyCheckpoint(genesis, checkpoint);
  const verifier = new PathVerifier(header.entryRoot, header.entryCount);
  return proofs.map((proof) => Object.assign(verifyProof(header, verifier, proof), { header, checkpoint, proof }));
}

/** Verifies a batch of a WatchReceipts stream, which must continue the gateway's receipts at fromOrdinal. */
export function verifyGatewayReceipts(
  genesis: Genesis,
  batch: ReceiptBatch,
  clientId: Buffer,
  fromOrdinal: bigint,
): Receipt[] {
  const receipts = verifyReceipts(genesis, batch);
  let expectedOrdinal = fromOrdinal;
  for (const receipt of receipts) {
    if (!receipt.clientId.equals(clientId) || receipt.ordinal !== expectedOrdinal) {
      throw new VerificationError(`position=${receipt.position} is not this gateway's ordinal=${expectedOrdinal}`);
    }
    expectedOrdinal++;
  }
  return receipts;
}

function verifyProof(header: BlockHeader, verifier: PathVerifier, proof: LeafProof): Leaf {
  const leaf = decodeLeaf(proof.leaf);
  const leafIndex = Number(leaf.position - header.firstPosition);
  if (!verifier.isValidPath(computeHash("leaf", proof.leaf), leafIndex, proof.merklePath)) {
    throw new VerificationError(
      `the entry at position=${leaf.position} is not in the block at height=${header.height}`,
    );
  }
  return leaf;
}
