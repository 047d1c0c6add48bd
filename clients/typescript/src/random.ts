/** Public random values, drawn in bulk, because one call of the generator costs several hashes. */
import { randomBytes } from "node:crypto";

const POOL_BYTES = 4096;
let pool = Buffer.alloc(0);

export function drawPublicRandomBytes(sizeBytes: number): Buffer {
  if (pool.length < sizeBytes) {
    pool = randomBytes(POOL_BYTES);
  }
  const drawn = pool.subarray(0, sizeBytes);
  pool = pool.subarray(sizeBytes);
  return drawn;
}
