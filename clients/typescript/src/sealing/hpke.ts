/**
 * RFC 9180 in base mode, with X25519, HKDF-SHA-256 and AES-128-GCM, for one message per context. Every payment needs it, and a
 * library on Web Crypto takes over ten times the CPU time of Node's synchronous primitives. The tests compare it with one.
 */
import {
  type KeyObject,
  createCipheriv,
  createDecipheriv,
  createHmac,
  createPrivateKey,
  createPublicKey,
  diffieHellman,
} from "node:crypto";

const KEY_BYTES = 32;
const TAG_BYTES = 16;
const CIPHER = "aes-128-gcm";
const EMPTY = Buffer.alloc(0);
/** The version label, and then the suite_id of section 4.1 or 5.1. */
const KEM_PREFIX = Buffer.from("HPKE-v1KEM\x00\x20");
const SUITE_PREFIX = Buffer.from("HPKE-v1HPKE\x00\x20\x00\x01\x00\x01");
const BASE_MODE = Buffer.concat([Buffer.of(0), extractLabeled(SUITE_PREFIX, EMPTY, "psk_id_hash", EMPTY)]);

export interface HpkeKeyPair {
  privateKey: KeyObject;
  publicKey: Buffer;
}

export function deriveKeyPair(keyMaterial: Buffer): HpkeKeyPair {
  const secret = expandLabeled(
    KEM_PREFIX,
    extractLabeled(KEM_PREFIX, EMPTY, "dkp_prk", keyMaterial),
    "sk",
    EMPTY,
    KEY_BYTES,
  );
  // Node computes x from d. An import of PKCS #8 takes nine times as long.
  const key = { kty: "OKP", crv: "X25519", d: secret.toString("base64url"), x: "" };
  const privateKey = createPrivateKey({ format: "jwk", key });
  const publicKey = Buffer.from(privateKey.export({ format: "jwk" }).x!, "base64url");
  if (publicKey.length !== KEY_BYTES) {
    throw new Error(`Node.js derived publicKeyBytes=${publicKey.length}; expected ${KEY_BYTES}`);
  }
  return { privateKey, publicKey };
}

/** SealBase with the ephemeral key DeriveKeyPair(ephemeralKeyMaterial). Returns the encapsulated key, then the ciphertext. */
export function encryptMessage(
  publicKey: Buffer,
  ephemeralKeyMaterial: Buffer,
  info: Buffer,
  plaintext: Buffer,
  associatedData: Buffer = EMPTY,
): Buffer {
  const ephemeral = deriveKeyPair(ephemeralKeyMaterial);
  const agreed = diffieHellman({ privateKey: ephemeral.privateKey, publicKey: importPublicKey(publicKey) });
  const { key, nonce } = deriveMessageKey(agreed, ephemeral.publicKey, publicKey, info);
  const cipher = createCipheriv(CIPHER, key, nonce).setAAD(associatedData);
  return Buffer.concat([ephemeral.publicKey, cipher.update(plaintext), cipher.final(), cipher.getAuthTag()]);
}

/** Returns undefined unless message, which has at least an encapsulated key and a tag, was encrypted to this key with this info. */
export function decryptMessage(
  { privateKey, publicKey }: HpkeKeyPair,
  info: Buffer,
  message: Buffer,
  associatedData: Buffer = EMPTY,
): Buffer | undefined {
  const encapsulatedKey = message.subarray(0, KEY_BYTES);
  const senderKey = importPublicKey(encapsulatedKey);
  let agreed;
  try {
    agreed = diffieHellman({ privateKey, publicKey: senderKey });
  } catch {
    return undefined; // The key has small order.
  }
  const { key, nonce } = deriveMessageKey(agreed, encapsulatedKey, publicKey, info);
  const decipher = createDecipheriv(CIPHER, key, nonce, { authTagLength: TAG_BYTES });
  decipher.setAAD(associatedData).setAuthTag(message.subarray(-TAG_BYTES));
  const plaintext = decipher.update(message.subarray(KEY_BYTES, -TAG_BYTES));
  try {
    decipher.final();
    return plaintext;
  } catch {
    return undefined;
  }
}

function importPublicKey(publicKey: Buffer): KeyObject {
  return createPublicKey({ format: "jwk", key: { kty: "OKP", crv: "X25519", x: publicKey.toString("base64url") } });
}

/** ExtractAndExpand of section 4.1, and KeySchedule of section 5.1. */
function deriveMessageKey(agreed: Buffer, encapsulatedKey: Buffer, recipientKey: Buffer, info: Buffer) {
  const sharedSecret = expandLabeled(
    KEM_PREFIX,
    extractLabeled(KEM_PREFIX, EMPTY, "eae_prk", agreed),
    "shared_secret",
    Buffer.concat([encapsulatedKey, recipientKey]),
    KEY_BYTES,
  );
  const context = Buffer.concat([BASE_MODE, extractLabeled(SUITE_PREFIX, EMPTY, "info_hash", info)]);
  const secret = extractLabeled(SUITE_PREFIX, sharedSecret, "secret", EMPTY);
  return {
    key: expandLabeled(SUITE_PREFIX, secret, "key", context, 16),
    nonce: expandLabeled(SUITE_PREFIX, secret, "base_nonce", context, 12),
  };
}

function extractLabeled(prefix: Buffer, salt: Buffer, label: string, keyMaterial: Buffer): Buffer {
  return createHmac("sha256", salt)
    .update(Buffer.concat([prefix, Buffer.from(label), keyMaterial]))
    .digest();
}

/** @param sizeBytes at most 32, which is one block of HKDF */
function expandLabeled(prefix: Buffer, key: Buffer, label: string, info: Buffer, sizeBytes: number): Buffer {
  const input = Buffer.concat([Buffer.of(0, sizeBytes), prefix, Buffer.from(label), info, Buffer.of(1)]);
  return createHmac("sha256", key).update(input).digest().subarray(0, sizeBytes);
}
