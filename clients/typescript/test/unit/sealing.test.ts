import assert from "node:assert/strict";
import { renameSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { type TestContext, test } from "node:test";
import fc from "fast-check";
import { Keyring } from "../../src/index.js";
import {
  SLOT_BYTES,
  computeContext,
  computeKeyBlock,
  deriveContentKey,
  encryptPayload,
  listParties,
} from "../../src/sealing/format.js";
import { decryptMessage, deriveKeyPair, encryptMessage } from "../../src/sealing/hpke.js";
import { PayloadOpener } from "../../src/sealing/opener.js";
import { PayloadSealer } from "../../src/sealing/sealer.js";
import { KeyDirectory } from "../../src/wire/directory.js";
import { computeHash } from "../../src/wire/encoding.js";
import {
  createPublication,
  createTemporaryDirectory,
  deriveSecret,
  flipBit,
  formatKeyFile,
  installKey,
  vectors,
} from "../support/fixtures.js";
import { VirtualClock } from "../support/virtual-clock.js";

const parseHex = (hex: string) => Buffer.from(hex, "hex");
const clusterId = deriveSecret("cluster", 0);
const clientId = deriveSecret("client", 0);
const plaintext = Buffer.from("pay A 10");
const privateKeys = [0, 1, 2, 3].map((index) => deriveSecret("encryption", index));
const publications = await Promise.all(privateKeys.map((key, index) => createPublication(index, key)));
const directory = KeyDirectory.EMPTY.addPublications(Buffer.concat(publications));
/** Member 1 pays members 0 and 2. */
const header = { clientId, memberIndex: 1, attributes: { recipients: [0, 2], directoryVersion: 3 } };
const partyKeys = [0, 1, 2].map((index) => directory.findKey(index)!.publicKey);
const sealingContext = computeContext(clusterId, clientId, [0, 2], 3);
const seed = deriveSecret("seed", 0);
const keyBlock = await computeKeyBlock(sealingContext, seed, partyKeys);
const encryptWithSeed = (slots: Buffer, contentSeed = seed) =>
  encryptPayload(slots, deriveContentKey(sealingContext, contentSeed), Buffer.alloc(12), plaintext);
const payload = encryptWithSeed(keyBlock);

async function createOpener(context: TestContext, memberIndex: number, maxCachedVerdicts?: number) {
  const keyringDirectory = createTemporaryDirectory(context);
  await installKey(keyringDirectory, privateKeys[memberIndex]!);
  return new PayloadOpener(clusterId, Keyring.open(keyringDirectory), maxCachedVerdicts);
}

const createPartyOpeners = (context: TestContext) =>
  Promise.all([0, 1, 2].map((index) => createOpener(context, index)));

async function assertInvalid(openers: PayloadOpener[], changes: object): Promise<void> {
  for (const opener of openers) {
    assert.deepEqual(await opener.openEntry({ ...header, payload, ...changes }, directory), { status: "invalid" });
  }
}

test("matches the test vector of RFC 9180, appendix A.1.1", async () => {
  const recipient = await deriveKeyPair(parseHex("6db9df30aa07dd42ee5e8181afdb977e538f5e1fec8a06223f33f7013e525037"));
  const { publicKey } = recipient;
  assert.equal(publicKey.toString("hex"), "3948cfe0ad1ddb695d780e59077195da6c56506b027329794ab02bca80815c4d");
  const ephemeralKeyMaterial = parseHex("7268600d403fce431561aef583ee1613527cff655c1343f29812e66706df3234");
  const info = parseHex("4f6465206f6e2061204772656369616e2055726e");
  const message = parseHex("4265617574792069732074727574682c20747275746820626561757479");
  const associatedData = parseHex("436f756e742d30");
  const expected = parseHex(
    "37fda3567bdbd628e88668c3c8d7e97d1d1253b6d4ea6d44c150f741f1bf4431" +
      "f938558b5d72f1a23810b4be2ab4f84331acc02fc97babc53a52ae8218a355a96d8770ac83d07bea87e13c512a",
  );
  assert.deepEqual(await encryptMessage(publicKey, ephemeralKeyMaterial, info, message, associatedData), expected);
  assert.deepEqual(await decryptMessage(recipient, info, expected, associatedData), message);
  assert.equal(await decryptMessage(recipient, info, expected), undefined);
});

test("seals the bytes that Java seals, and opens them as Java does", async (context) => {
  const { keys, recipients, directory_version: directoryVersion, ...expected } = vectors.sealing;
  const { member_index: memberIndex, client_id } = vectors.gateway;
  const [vectorClusterId, gatewayId] = [parseHex(vectors.cluster_id), parseHex(client_id)];
  let vectorDirectory = KeyDirectory.EMPTY;
  for (const { publication, directory_digest } of keys) {
    vectorDirectory = vectorDirectory.addPublications(parseHex(publication));
    assert.equal(vectorDirectory.digest.toString("hex"), directory_digest);
  }
  const publicKeys = listParties(memberIndex, recipients).map(
    (index) => vectorDirectory.findKey(index, directoryVersion)!.publicKey,
  );
  const vectorContext = computeContext(vectorClusterId, gatewayId, recipients, directoryVersion);
  const slots = await computeKeyBlock(vectorContext, parseHex(expected.seed), publicKeys);
  const contentKey = deriveContentKey(vectorContext, parseHex(expected.seed));
  const sealed = encryptPayload(slots, contentKey, parseHex(expected.nonce), Buffer.from(expected.plaintext));
  assert.equal(sealed.toString("hex"), expected.payload);
  assert.equal(computeHash("key-block", vectorContext, slots).toString("hex"), expected.key_block_id);

  const results = [];
  for (const { private_key } of keys) {
    const keyringDirectory = createTemporaryDirectory(context);
    await installKey(keyringDirectory, parseHex(private_key));
    const opener = new PayloadOpener(vectorClusterId, Keyring.open(keyringDirectory));
    const openPayload = (hex: string) =>
      opener.openEntry(
        { clientId: gatewayId, memberIndex, attributes: { recipients, directoryVersion }, payload: parseHex(hex) },
        vectorDirectory,
      );
    const { status, plaintext: opened } = await openPayload(expected.payload);
    results.push(opened?.toString() ?? status);
    for (const hex of status === "valid" ? Object.values<string>(expected.invalid_payloads) : []) {
      assert.equal((await openPayload(hex)).status, "invalid");
    }
  }
  assert.deepEqual(results, ["key_unavailable", ...Array(3).fill(expected.plaintext), "key_unavailable"]);
});

test("every party opens what is sealed, and no other member", async (context) => {
  const sealer = new PayloadSealer(clusterId, clientId, 1, new VirtualClock(), true);
  const openers = await createPartyOpeners(context);
  const outsider = await createOpener(context, 3);
  await fc.assert(
    fc.asyncProperty(fc.uint8Array({ maxLength: 2000 }), async (content) => {
      const sealed = await sealer.sealPayload(directory, [0, 2], Buffer.from(content));
      assert.deepEqual([sealed.directoryVersion, sealed.payload.length], [3, content.length + 268]);
      const entry = { ...header, payload: sealed.payload };
      for (const opener of openers) {
        assert.deepEqual(await opener.openEntry(entry, directory), {
          status: "valid",
          plaintext: Buffer.from(content),
        });
      }
      assert.deepEqual(await outsider.openEntry(entry, directory), { status: "key_unavailable" });
    }),
    { examples: [[new Uint8Array(0)]] },
  );
  assert.deepEqual([...openers[0]!.missCountsByMember], [[1, 1]]);
});

test("every party rejects a change of any byte, and every truncation", async (context) => {
  const openers = await createPartyOpeners(context);
  assert.equal((await openers[0]!.openEntry({ ...header, payload }, directory)).status, "valid");
  for (let index = 0; index < payload.length; index++) {
    // X25519 ignores the highest bit of a key, which this flips at the end of each encapsulated key.
    await assertInvalid([openers[index % 3]!], { payload: flipBit(payload, index, index % 8) });
    await assertInvalid(openers, { payload: payload.subarray(0, index) });
  }
});

test("every party rejects a key block that only some could open", async (context) => {
  const openers = await createPartyOpeners(context);
  const replaceLastSlot = (slot: Buffer) => Buffer.concat([keyBlock.subarray(0, -SLOT_BYTES), slot]);
  const otherSeed = deriveSecret("seed", 1);
  const twoSeeds = replaceLastSlot((await computeKeyBlock(sealingContext, otherSeed, partyKeys)).subarray(-SLOT_BYTES));
  await assertInvalid(openers, { payload: encryptWithSeed(twoSeeds) });
  await assertInvalid(openers, { payload: encryptWithSeed(twoSeeds, otherSeed) });
  const freeEphemeralKey = await encryptMessage(partyKeys[2]!, otherSeed, sealingContext, seed);
  await assertInvalid(openers, { payload: encryptWithSeed(replaceLastSlot(freeEphemeralKey)) });
  await assertInvalid(openers, { payload: encryptWithSeed(replaceLastSlot(Buffer.alloc(SLOT_BYTES))) });
  await assertInvalid(openers, { payload: encryptWithSeed(flipBit(keyBlock, 2 * SLOT_BYTES + 31, 7)) });
});

test("a copy is invalid in another context, also after its original is cached", async (context) => {
  const opener = await createOpener(context, 2);
  assert.equal((await opener.openEntry({ ...header, payload }, directory)).status, "valid");
  await assertInvalid([opener], { clientId: deriveSecret("client", 1) });
  await assertInvalid([opener], { attributes: { recipients: [0, 1, 2], directoryVersion: 3 } });
  await assertInvalid([opener], { attributes: { recipients: [0, 2], directoryVersion: 4 } });
  await assertInvalid([opener], { attributes: { recipients: [0, 2], directoryVersion: 2 } });
});

test("bounds its cache of verdicts", async (context) => {
  const opener = await createOpener(context, 0, 2);
  for (const byteIndex of [0, 1, 0, 2, 0, 1]) {
    await assertInvalid([opener], { payload: flipBit(payload, byteIndex) });
  }
  assert.equal(opener.missCountsByMember.get(1), 4);
});

test("a disclosed seed opens no other payload", async (context) => {
  const sealer = new PayloadSealer(clusterId, clientId, 1, new VirtualClock());
  const payloads = [0, 1].map(() => sealer.sealPayload(directory, [0, 2], plaintext).payload);
  const slots = payloads[0]!.subarray(0, 3 * SLOT_BYTES);
  const disclosedSeed = decryptMessage(deriveKeyPair(privateKeys[0]!), sealingContext, slots.subarray(0, SLOT_BYTES))!;
  const keyringDirectory = createTemporaryDirectory(context);
  const seedName = `${computeHash("key-block", sealingContext, slots).toString("hex")}.seed`;
  writeFileSync(join(keyringDirectory, seedName), formatKeyFile(disclosedSeed));
  const arbiter = new PayloadOpener(clusterId, Keyring.open(keyringDirectory));
  const results = await Promise.all(
    payloads.map((sealed) => arbiter.openEntry({ ...header, payload: sealed }, directory)),
  );
  assert.deepEqual(results, [{ status: "valid", plaintext }, { status: "key_unavailable" }]);
});

test("keeps a shared key block for an hour or until a party's rotation, and repeats no nonce", async () => {
  const clock = new VirtualClock();
  const sealer = new PayloadSealer(clusterId, clientId, 1, clock, true);
  const payloads: Buffer[] = [];
  const sealInto = async (current: KeyDirectory) =>
    payloads.push((await sealer.sealPayload(current, [0], plaintext)).payload);
  await sealInto(directory);
  await sealInto(directory.addPublications(await createPublication(3, seed)));
  await clock.advanceTime(3_600_000);
  await sealInto(directory);
  await sealInto(directory.addPublications(await createPublication(0, seed)));
  const countDistinct = (start: number, end: number) =>
    new Set(payloads.map((sealed) => sealed.toString("hex", start, end))).size;
  assert.deepEqual(payloads[0]!.subarray(0, 160), payloads[1]!.subarray(0, 160));
  assert.deepEqual([countDistinct(0, 160), countDistinct(160, 172)], [3, 4]);
});

test("takes no wrong key or seed for a verdict, and finds files that are installed later", async (context) => {
  const emitWarning = context.mock.method(process, "emitWarning", () => {});
  const keyringDirectory = createTemporaryDirectory(context);
  const opener = new PayloadOpener(clusterId, Keyring.open(keyringDirectory));
  const getStatus = async (content = payload) =>
    (await opener.openEntry({ ...header, payload: content }, directory)).status;
  const keyFile = join(keyringDirectory, `${partyKeys[2]!.toString("hex")}.key`);
  const seedFile = join(keyringDirectory, `${computeHash("key-block", sealingContext, keyBlock).toString("hex")}.seed`);
  renameSync(await installKey(keyringDirectory, privateKeys[3]!), keyFile);
  writeFileSync(seedFile, formatKeyFile(deriveSecret("seed", 1)));
  assert.equal(await getStatus(), "key_unavailable");
  writeFileSync(keyFile, "nauset-secret-key-v1 00");
  assert.equal(await getStatus(), "key_unavailable");
  assert.equal(emitWarning.mock.callCount(), 1);
  writeFileSync(seedFile, formatKeyFile(seed));
  assert.deepEqual([await getStatus(), await getStatus(flipBit(payload, 0))], ["valid", "key_unavailable"]);
  writeFileSync(keyFile, `\ufeff${formatKeyFile(privateKeys[2]!)}\r\n`);
  assert.equal(await getStatus(flipBit(payload, 0)), "invalid");
  assert.throws(() => Keyring.open(join(keyringDirectory, "absent")), { code: "ENOENT" });
});
