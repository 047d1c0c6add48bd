/** RFC 9180 in base mode, with X25519, HKDF-SHA-256 and AES-128-GCM. The library uses Node's own primitives. */
import { Aes128Gcm, CipherSuite, DecapError, DhkemX25519HkdfSha256, HkdfSha256, OpenError } from "@hpke/core";

export const ENCAPSULATED_KEY_BYTES = 32;
const suite = new CipherSuite({ kem: new DhkemX25519HkdfSha256(), kdf: new HkdfSha256(), aead: new Aes128Gcm() });

export type HpkeKeyPair = Awaited<ReturnType<typeof suite.kem.deriveKeyPair>>;

let hasCheckedEphemeralKey = false;

export function deriveKeyPair(keyMaterial: Buffer): Promise<HpkeKeyPair> {
  return suite.kem.deriveKeyPair(keyMaterial);
}

export async function encodePublicKey(keyPair: HpkeKeyPair): Promise<Buffer> {
  return Buffer.from(await suite.kem.serializePublicKey(keyPair.publicKey));
}

/** SealBase with the ephemeral key DeriveKeyPair(ephemeralKeyMaterial). Returns the encapsulated key, then the ciphertext. */
export async function encryptMessage(
  publicKey: Buffer,
  ephemeralKeyMaterial: Buffer,
  info: Buffer,
  plaintext: Buffer,
  associatedData?: Buffer,
): Promise<Buffer> {
  const recipientPublicKey = await suite.kem.deserializePublicKey(publicKey);
  const { enc, ct } = await suite.seal(
    { recipientPublicKey, ekm: ephemeralKeyMaterial, info },
    plaintext,
    associatedData,
  );
  // The library documents ekm as a parameter for tests. If a release ignored it, every valid payload would appear invalid.
  if (!hasCheckedEphemeralKey) {
    if (!Buffer.from(enc).equals(await encodePublicKey(await deriveKeyPair(ephemeralKeyMaterial)))) {
      throw new Error("the installed @hpke/core ignores the parameter ekm; expected the versions in package-lock.json");
    }
    hasCheckedEphemeralKey = true;
  }
  return Buffer.concat([Buffer.from(enc), Buffer.from(ct)]);
}

/** Returns undefined unless message was encrypted to this key, with this info. */
export async function decryptMessage(
  keyPair: HpkeKeyPair,
  info: Buffer,
  message: Buffer,
  associatedData?: Buffer,
): Promise<Buffer | undefined> {
  const parameters = { recipientKey: keyPair, enc: message.subarray(0, ENCAPSULATED_KEY_BYTES), info };
  try {
    return Buffer.from(await suite.open(parameters, message.subarray(ENCAPSULATED_KEY_BYTES), associatedData));
  } catch (error) {
    if (error instanceof OpenError || error instanceof DecapError) {
      return undefined;
    }
    throw error;
  }
}
