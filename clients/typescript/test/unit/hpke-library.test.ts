/** A file of its own, because the library is checked once per process. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { CipherSuite } from "@hpke/core";
import { computeKeyBlock } from "../../src/sealing/format.js";
import { deriveKeyPair, encodePublicKey } from "../../src/sealing/hpke.js";
import { deriveSecret } from "../support/fixtures.js";

test("computes no key block, and so no verdict, with a library that ignores the ephemeral key", async (context) => {
  const { seal } = CipherSuite.prototype;
  const sealWithRandomKey: typeof seal = function (this: CipherSuite, { recipientPublicKey, info }, ...rest) {
    return seal.call(this, { recipientPublicKey, info }, ...rest);
  };
  context.mock.method(CipherSuite.prototype, "seal", sealWithRandomKey);
  const publicKey = await encodePublicKey(await deriveKeyPair(deriveSecret("encryption", 0)));

  await assert.rejects(computeKeyBlock(deriveSecret("context", 0), deriveSecret("seed", 0), [publicKey]), /ekm/);
});
