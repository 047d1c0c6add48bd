/** Seals one gateway's payloads, each under a new key block unless they are shared. A seed is discarded once its key block exists. */
import { type KeyObject, randomBytes } from "node:crypto";
import type { Clock } from "../clock.js";
import { ClientError } from "../errors.js";
import { LruCache } from "../lru-cache.js";
import type { KeyDirectory } from "../wire/directory.js";
import { computeHash, encodeInteger } from "../wire/encoding.js";
import {
  NONCE_BYTES,
  SEED_BYTES,
  computeContext,
  computeKeyBlock,
  deriveContentKey,
  encryptPayload,
  listParties,
} from "./format.js";

/** Bounds what the disclosed seed of a shared key block opens. */
const MAX_KEY_AGE_MILLIS = 3_600_000;
/** Keeps the probability that two pseudorandom nonces of one key are equal below 2^-48. */
const MAX_KEY_USES = 2 ** 24;
/** Recipient sets in use at once. */
const MAX_CACHED_KEYS = 4096;

interface CachedKey {
  expiryMillis: number;
  useCount: number;
  keys: { keyBlock: Buffer; contentKey: KeyObject; nonceSecret: Buffer };
}

export class PayloadSealer {
  readonly #cache = new LruCache<CachedKey>(MAX_CACHED_KEYS);

  constructor(
    private readonly clusterId: Buffer,
    private readonly gatewayId: Buffer,
    private readonly senderIndex: number,
    private readonly clock: Clock,
    readonly sharesKeyBlocks = false,
  ) {}

  /** Names the lowest directory version that has each party's newest key, so that unrelated rotations change nothing. */
  sealPayload(
    directory: KeyDirectory,
    recipients: number[],
    plaintext: Buffer,
  ): { payload: Buffer; directoryVersion: number } {
    const partyKeys = listParties(this.senderIndex, recipients).map((memberIndex) => {
      const key = directory.findKey(memberIndex);
      if (key === undefined) {
        const role = memberIndex === this.senderIndex ? "the sender's member" : "the recipient";
        const message = `${role} with memberIndex=${memberIndex} has no encryption key in directoryVersion=${directory.version}`;
        throw new ClientError("MISSING_KEY", `${message}; it must run nauset member publish-key`);
      }
      return key;
    });
    const directoryVersion = Math.max(...partyKeys.map((key) => key.version));
    const cacheKey = `${directoryVersion}:${recipients}`;
    const nowMillis = this.clock.getMillis();
    let cached = this.#cache.getValue(cacheKey);
    if (cached === undefined || nowMillis >= cached.expiryMillis || cached.useCount === MAX_KEY_USES) {
      const context = computeContext(this.clusterId, this.gatewayId, recipients, directoryVersion);
      const keys = createKeys(
        context,
        partyKeys.map((key) => key.publicKey),
      );
      cached = { expiryMillis: nowMillis + MAX_KEY_AGE_MILLIS, useCount: 0, keys };
      if (this.sharesKeyBlocks) {
        this.#cache.setValue(cacheKey, cached);
      }
    }
    const useIndex = encodeInteger(cached.useCount++, 4);
    const { keyBlock, contentKey, nonceSecret } = cached.keys;
    // With the plaintext as an input, even a restored snapshot of the process repeats no nonce for another plaintext.
    const nonce = computeHash("nonce", nonceSecret, useIndex, plaintext).subarray(0, NONCE_BYTES);
    return { payload: encryptPayload(keyBlock, contentKey, nonce, plaintext), directoryVersion };
  }
}

function createKeys(context: Buffer, partyKeys: Buffer[]): CachedKey["keys"] {
  const seed = randomBytes(SEED_BYTES);
  return {
    keyBlock: computeKeyBlock(context, seed, partyKeys),
    contentKey: deriveContentKey(context, seed),
    nonceSecret: randomBytes(SEED_BYTES),
  };
}
