/** The bytes of a sealed payload: the key block, a nonce, and the ciphertext with its tag. */
import { type KeyObject, createCipheriv, createDecipheriv, createSecretKey, hkdfSync } from "node:crypto";
import { encodeAttributes } from "../wire/attributes.js";
import { computeHash, encodeInteger, encodeTag } from "../wire/encoding.js";
import { encryptMessage } from "./hpke.js";

export const SEED_BYTES = 32;
export const SLOT_BYTES = 80;
export const NONCE_BYTES = 12;
const TAG_BYTES = 16;
const CONTENT_KEY_BYTES = 16;
const CIPHER = "aes-128-gcm";

/** Returns the member indexes that have a slot, in slot order. */
export function listParties(senderIndex: number, recipients: number[]): number[] {
  return [...new Set([senderIndex, ...recipients])].sort((left, right) => left - right);
}

export function computeOverheadBytes(partyCount: number): number {
  return partyCount * SLOT_BYTES + NONCE_BYTES + TAG_BYTES;
}

export function computeContext(
  clusterId: Buffer,
  gatewayId: Buffer,
  recipients: number[],
  directoryVersion: number,
): Buffer {
  return computeHash("seal", clusterId, gatewayId, encodeAttributes({ recipients, directoryVersion }));
}

/** A function of its arguments alone, so that every party can compute every slot again. */
export function computeKeyBlock(context: Buffer, seed: Buffer, partyKeys: Buffer[]): Buffer {
  const slots = partyKeys.map((publicKey, slotIndex) =>
    encryptMessage(
      publicKey,
      deriveBytes(context, seed, "ephemeral", SEED_BYTES, encodeInteger(slotIndex, 1)),
      context,
      seed,
    ),
  );
  return Buffer.concat(slots);
}

export function deriveContentKey(context: Buffer, seed: Buffer): KeyObject {
  return createSecretKey(deriveBytes(context, seed, "content", CONTENT_KEY_BYTES));
}

export function encryptPayload(keyBlock: Buffer, contentKey: KeyObject, nonce: Buffer, plaintext: Buffer): Buffer {
  const cipher = createCipheriv(CIPHER, contentKey, nonce);
  return Buffer.concat([keyBlock, nonce, cipher.update(plaintext), cipher.final(), cipher.getAuthTag()]);
}

/**
 * Returns undefined if the tag is wrong.
 *
 * @param content what follows the key block: at least a nonce and a tag
 */
export function decryptContent(contentKey: KeyObject, content: Buffer): Buffer | undefined {
  const decipher = createDecipheriv(CIPHER, contentKey, content.subarray(0, NONCE_BYTES), { authTagLength: TAG_BYTES });
  const plaintext = decipher.setAuthTag(content.subarray(-TAG_BYTES)).update(content.subarray(NONCE_BYTES, -TAG_BYTES));
  try {
    decipher.final();
    return plaintext;
  } catch {
    return undefined;
  }
}

function deriveBytes(context: Buffer, seed: Buffer, name: string, sizeBytes: number, ...parts: Buffer[]): Buffer {
  return Buffer.from(hkdfSync("sha256", seed, context, Buffer.concat([encodeTag(name), ...parts]), sizeBytes));
}
