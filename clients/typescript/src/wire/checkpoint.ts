/** Block headers and their certificates. */
import { LruCache } from "../lru-cache.js";
import { BlsPublicKey } from "./bls.js";
import {
  ByteReader,
  DIGEST_BYTES,
  VerificationError,
  ZERO_DIGEST,
  computeHash,
  createSignedMessage,
} from "./encoding.js";
import type { Genesis } from "./genesis.js";

const SIGNATURE_BYTES = 48;
/** About 10 s of blocks, so that a checkpoint from a second validator costs no second pairing. */
const MAX_CACHED_CHECKPOINTS = 256;

export interface BlockHeader {
  digest: Buffer;
  height: bigint;
  firstPosition: bigint;
  entryCount: number;
  payloadBytes: bigint;
  entryRoot: Buffer;
  batchDigest: Buffer;
  timestampMillis: bigint;
  /** Absent before protocol version 4, when every inbox is empty. */
  inboxRoot: Buffer | undefined;
  directoryDigest: Buffer;
}

const verifiers = new WeakMap<Genesis, { publicKey: BlsPublicKey; validCheckpoints: LruCache<true> }>();

export function verifyCheckpoint(genesis: Genesis, checkpoint: Buffer): BlockHeader {
  const header = decodeUnverifiedHeader(checkpoint);
  let verifier = verifiers.get(genesis);
  if (verifier === undefined) {
    const publicKey = new BlsPublicKey(Buffer.from(genesis.document.checkpoint_public_key, "hex"));
    verifier = { publicKey, validCheckpoints: new LruCache(MAX_CACHED_CHECKPOINTS) };
    verifiers.set(genesis, verifier);
  }
  const cacheKey = checkpoint.toString("latin1");
  if (!verifier.validCheckpoints.getValue(cacheKey)) {
    const message = createSignedMessage(genesis.clusterId, "checkpoint", header.digest);
    if (!verifier.publicKey.isValidSignature(checkpoint.subarray(-SIGNATURE_BYTES), message)) {
      throw new VerificationError(`the checkpoint signature at height=${header.height} is invalid`);
    }
    verifier.validCheckpoints.setValue(cacheKey, true);
  }
  return header;
}

/** Only for deciding whether a checkpoint is worth its verification. */
export function decodeUnverifiedHeader(checkpoint: Buffer): BlockHeader {
  const reader = new ByteReader(checkpoint);
  const isV4 = reader.consumeV4Prefix();
  const fields = {
    height: reader.readLong(),
    previousDigest: reader.readFixedBytes(DIGEST_BYTES),
    firstPosition: reader.readLong(),
    entryCount: reader.readInteger(4),
    payloadBytes: reader.readLong(),
    entryRoot: reader.readFixedBytes(DIGEST_BYTES),
    batchDigest: reader.readFixedBytes(DIGEST_BYTES),
    timestampMillis: reader.readLong(),
  };
  reader.readFixedBytes(DIGEST_BYTES + 4); // The snapshot's digest and size.
  const inboxRoot = isV4 ? reader.readFixedBytes(DIGEST_BYTES) : undefined;
  const directoryDigest = isV4 ? reader.readFixedBytes(DIGEST_BYTES) : ZERO_DIGEST;
  const digest = computeHash("block", checkpoint.subarray(0, reader.getOffset()));
  reader.readFixedBytes(SIGNATURE_BYTES);
  reader.checkEnd();
  return { ...fields, inboxRoot, directoryDigest, digest };
}
