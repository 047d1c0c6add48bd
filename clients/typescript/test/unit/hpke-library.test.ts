/** Compares the client's HPKE with an independent library. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { Aes128Gcm, CipherSuite, DhkemX25519HkdfSha256, HkdfSha256 } from "@hpke/core";
import { decryptMessage, deriveKeyPair, encryptMessage } from "../../src/sealing/hpke.js";
import { deriveSecret } from "../support/fixtures.js";

const suite = new CipherSuite({ kem: new DhkemX25519HkdfSha256(), kdf: new HkdfSha256(), aead: new Aes128Gcm() });

test("gives the library's keys and ciphertexts, with the requested ephemeral key", async () => {
  for (let index = 0; index < 100; index++) {
    const keyMaterial = deriveSecret("encryption", index);
    const ekm = deriveSecret("ephemeral", index);
    const info = deriveSecret("context", index).subarray(index % 33);
    const plaintext = deriveSecret("seed", index);
    const recipientPublicKey = (await suite.kem.deriveKeyPair(keyMaterial)).publicKey;
    const { enc, ct } = await suite.seal({ recipientPublicKey, ekm, info }, plaintext);
    const expected = Buffer.concat([Buffer.from(enc), Buffer.from(ct)]);

    const keyPair = deriveKeyPair(keyMaterial);
    assert.deepEqual(encryptMessage(keyPair.publicKey, ekm, info, plaintext), expected);
    assert.deepEqual(decryptMessage(keyPair, info, expected), plaintext);
  }
});

test("rejects an encapsulated key of small order", () => {
  assert.equal(
    decryptMessage(deriveKeyPair(deriveSecret("encryption", 0)), Buffer.alloc(0), Buffer.alloc(80)),
    undefined,
  );
});
