/** Addressed and sealed submission, with validators that hide or forge the key directory. */
import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { Keyring } from "../../src/index.js";
import { PayloadSealer } from "../../src/sealing/sealer.js";
import { FakeCluster } from "../support/fake-cluster.js";
import { createPublication, createTemporaryDirectory, derivePublicKey, installKey } from "../support/fixtures.js";

const payload = Buffer.from("pay the account 1234567890");

async function createCluster(context: TestContext, validatorCount = 4) {
  const cluster = new FakeCluster(context, validatorCount);
  await cluster.publishKey(0);
  const keyringDirectory = createTemporaryDirectory(context);
  await installKey(keyringDirectory, await cluster.publishKey(1));
  return { cluster, keyringDirectory };
}

test("seals by default, for the recipient's reader and not for validators or records", async (context) => {
  const { cluster, keyringDirectory } = await createCluster(context);
  await cluster.publishKey(2);
  const gateway = await cluster.openGateway();
  const saveRecord = (record: Buffer) => assert.ok(!record.includes(payload));
  const { status, receipt } = await cluster.waitForResult(
    gateway.submit({ payload, recipients: ["bank-1", 1], saveRecord }),
  );
  assert.deepEqual([status, receipt.attributes.recipients, receipt.attributes.directoryVersion], ["final", [1], 2]);
  assert.ok(cluster.ledger.listEntries().every((entry) => !entry.encoded.includes(payload)));
  const block = await cluster.waitForResult(cluster.openInboxReader(Keyring.open(keyringDirectory), 0n).readBlock());
  assert.deepEqual(
    block!.entries.map((entry) => [entry.plaintext, entry.entry.position]),
    [[payload, receipt.position]],
  );
});

test("names an unknown recipient, a missing key and an oversized payload before it signs", async (context) => {
  const cluster = new FakeCluster(context);
  const gateway = await cluster.openGateway();
  const assertRefusal = (recipients: (string | number)[], code: string, message: RegExp, content = payload) =>
    assert.rejects(cluster.waitForResult(gateway.submit({ payload: content, recipients })), { code, message });
  await assertRefusal(["bank-9"], "UNKNOWN_RECIPIENT", /recipient="bank-9"/);
  await assertRefusal([4], "UNKNOWN_RECIPIENT", /recipient=4/);
  await assertRefusal([1], "MISSING_KEY", /sender's member with memberIndex=0/);
  await cluster.publishKey(0);
  await assertRefusal([1], "MISSING_KEY", /recipient with memberIndex=1/);
  await cluster.publishKey(1);
  const maxPlaintext = Buffer.alloc(cluster.ledger.committee.parameters.max_payload_bytes - 188);
  await assertRefusal([1], "MALFORMED", /sealingBytes=188/, Buffer.alloc(maxPlaintext.length + 1));
  assert.equal(cluster.countReceivedContents(), 0);
  const outcome = await cluster.waitForResult(gateway.submit({ payload: maxPlaintext, recipients: [1] }));
  assert.deepEqual([outcome.status, outcome.sequence], ["final", 0n]);
});

test("never seals for a forged key, nor at its start for a retired one", async (context) => {
  const { cluster } = await createCluster(context, 10);
  const maxHeight = cluster.ledger.blocks.length;
  await cluster.publishKey(1);
  const forged = await createPublication(1, Buffer.alloc(32, 9));
  const alterDirectory = (changes: object) => ({
    alterReply: (name: string, reply: object) => [name === "GetDirectory" ? { ...reply, ...changes } : reply],
  });
  const faults = [
    { maxHeight },
    alterDirectory({ version: 4, publications: forged }),
    alterDirectory({ version: 2 ** 31, publications: forged }),
  ];
  cluster.injectFaults(0, (liarIndex) => faults[liarIndex]!);
  const { status, receipt } = await cluster.waitForResult(
    (await cluster.openGateway()).submit({ payload, recipients: [1] }),
  );
  assert.deepEqual([status, receipt.attributes.directoryVersion], ["final", 3]);
});

test("reports undeliverable after a key's retirement, and then uses the new key", async (context) => {
  const { cluster } = await createCluster(context);
  const gateway = await cluster.openGateway();
  const submitSealed = async () => (await cluster.waitForResult(gateway.submit({ payload, recipients: [1] }))).status;
  assert.equal(await submitSealed(), "final");
  await cluster.publishKey(1);
  assert.equal(await submitSealed(), "undeliverable");
  cluster.injectFaults(0, () => ({ alterReply: (name, reply) => (name === "GetDirectory" ? [] : [reply]) }));
  assert.equal(await submitSealed(), "final");
});

test("learns of a retirement while idle, although its own validator hides it", async (context) => {
  const { cluster } = await createCluster(context);
  const gateway = await cluster.openGateway();
  await cluster.waitForResult(gateway.submit({ payload, recipients: [1] }));
  cluster.injectFaults(0, () => ({ maxHeight: cluster.ledger.blocks.length }));
  await cluster.publishKey(1);
  await cluster.clock.advanceTime(11_000);
  assert.equal((await cluster.waitForResult(gateway.submit({ payload, recipients: [1] }))).status, "final");
});

test("seals nothing after its polls have failed, until a quorum answers", async (context) => {
  const { cluster } = await createCluster(context);
  const gateway = await cluster.openGateway();
  await cluster.waitForResult(gateway.submit({ payload, recipients: [1] }));
  cluster.setAllFaults({ errorCodes: { GetDirectory: "UNAVAILABLE" } });
  await cluster.publishKey(1);
  await cluster.clock.advanceTime(21_000);
  await assert.rejects(cluster.waitForResult(gateway.submit({ payload, recipients: [1] })), { code: "UNAVAILABLE" });
  cluster.setAllFaults({});
  assert.equal((await cluster.waitForResult(gateway.submit({ payload, recipients: [1] }))).status, "final");
});

test("addresses a member that was added a moment ago", async (context) => {
  const { cluster } = await createCluster(context);
  const gateway = await cluster.openGateway();
  await cluster.waitForResult(gateway.submit({ payload, recipients: [1] }));
  const { members } = cluster.ledger.committee;
  const added = {
    ...members[0]!,
    memberIndex: 4,
    name: "bank-4",
    clientAddress: "validator-4.invalid:1",
    memberKey: derivePublicKey("member", 4),
  };
  cluster.addValidator();
  cluster.ledger.startEpoch({ members: [...members, added], nextMemberIndex: 5 });
  await cluster.publishKey(4);
  assert.equal((await cluster.waitForResult(gateway.submit({ payload, recipients: ["bank-4"] }))).status, "final");
});

test("refuses a name that two members have", async (context) => {
  const cluster = new FakeCluster(context);
  const { members } = cluster.ledger.committee;
  cluster.ledger.startEpoch({ members: members.with(3, { ...members[3]!, name: "bank-1" }) });
  const outcome = (await cluster.openGateway()).submit({ payload, recipients: ["bank-1"], isSealed: false });
  await assert.rejects(cluster.waitForResult(outcome), /names several members/);
});

test("seals nothing while it knows of a publication that no validator supplies", async (context) => {
  const { cluster } = await createCluster(context);
  const gateway = await cluster.openGateway();
  await cluster.waitForResult(gateway.submit({ payload, recipients: [1] }));
  cluster.setAllFaults({ errorCodes: { GetDirectory: "UNAVAILABLE" } });
  await cluster.publishKey(1);
  await cluster.waitForResult(gateway.submit({ payload }));
  await assert.rejects(cluster.waitForResult(gateway.submit({ payload, recipients: [1] })), { code: "UNAVAILABLE" });
});

test("seals nothing while its validators release old blocks slowly", async (context) => {
  const { cluster } = await createCluster(context);
  const gateway = await cluster.openGateway();
  await cluster.waitForResult(gateway.submit({ payload, recipients: [1] }));
  const firstHeight = cluster.ledger.blocks.length;
  for (let count = 0; count < 8; count++) {
    cluster.addBlock();
  }
  await cluster.publishKey(1);
  const lastSignedRound = `${cluster.ledger.blocks.length}`;
  const alterReply = (name: string, reply: object) => [name === "GetStatus" ? { ...reply, lastSignedRound } : reply];
  for (let count = 1; count <= 8; count++) {
    cluster.setAllFaults({ maxHeight: firstHeight + count, alterReply });
    await cluster.clock.advanceTime(10_000);
  }
  const receivedCount = cluster.countReceivedContents();
  await assert.rejects(cluster.waitForResult(gateway.submit({ payload, recipients: [1] })), { code: "UNAVAILABLE" });
  assert.equal(cluster.countReceivedContents(), receivedCount);
});

test("seals for no retired key at its start, although a whole quorum lacks the retirement", async (context) => {
  const { cluster } = await createCluster(context);
  const gateway = await cluster.openGateway();
  const maxHeight = cluster.ledger.blocks.length;
  await cluster.publishKey(1);
  // Validator 0 lies, 1 has been cut off, and 2 has signed the round but lacks the checkpoint.
  const lastSignedRound = `${maxHeight + 1}`;
  cluster.setAllFaults({ maxHeight });
  cluster.validators[2]!.setFaults({
    maxHeight,
    alterReply: (name, reply) => [name === "GetStatus" ? { ...reply, lastSignedRound } : reply],
  });
  cluster.validators[3]!.setFaults({ isFrozen: true });
  const outcome = gateway.submit({ payload, recipients: [1] });
  await cluster.clock.advanceTime(5_000);
  cluster.setAllFaults({});
  assert.equal((await cluster.waitForResult(outcome)).status, "final");
});

test("resolves a name in the current epoch, and a former name to its last holder", async (context) => {
  const cluster = new FakeCluster(context);
  const gateway = await cluster.openGateway();
  await cluster.clock.advanceTime(1_000);
  const { members } = cluster.ledger.committee;
  cluster.ledger.startEpoch({
    members: members.with(1, { ...members[1]!, name: "legacy" }).with(2, { ...members[2]!, name: "bank-1" }),
  });
  for (const name of ["bank-1", "bank-2"]) {
    const { receipt } = await cluster.waitForResult(gateway.submit({ payload, recipients: [name], isSealed: false }));
    assert.deepEqual(receipt.attributes.recipients, [2]);
  }
});

test("refuses a name while no quorum confirms the epoch", async (context) => {
  const cluster = new FakeCluster(context);
  const gateway = await cluster.openGateway();
  cluster.validators.slice(2).forEach((validator) => validator.setFaults({ isDown: true }));
  const outcome = gateway.submit({ payload, recipients: ["bank-1"], isSealed: false });
  await assert.rejects(cluster.waitForResult(outcome), { code: "UNAVAILABLE" });
  assert.equal(cluster.countReceivedContents(), 0);
});

test("seals one payment per iteration of the event loop, also after a wait for the cluster", async (context) => {
  const { cluster } = await createCluster(context);
  const gateway = await cluster.openGateway();
  const { sealPayload } = PayloadSealer.prototype;
  let countInIteration = 0;
  let maxCountInIteration = 0;
  context.mock.method(
    PayloadSealer.prototype,
    "sealPayload",
    function (this: PayloadSealer, ...parameters: Parameters<typeof sealPayload>) {
      const sealed = sealPayload.apply(this, parameters);
      maxCountInIteration = Math.max(maxCountInIteration, ++countInIteration);
      setImmediate(() => (countInIteration = 0));
      return sealed;
    },
  );
  const submitBurst = async (recipient: number) => {
    const outcomes = Array.from({ length: 20 }, () => gateway.submit({ payload, recipients: [recipient] }));
    const statuses = (await cluster.waitForResult(Promise.all(outcomes))).map(({ status }) => status);
    assert.deepEqual([new Set(statuses), maxCountInIteration], [new Set(["final"]), 1]);
  };
  // The bursts wait for the first confirmation, for a missing key, and for a rotation that a receipt has shown.
  await submitBurst(1);
  await cluster.publishKey(2);
  await submitBurst(2);
  await cluster.publishKey(1);
  await cluster.waitForResult(gateway.submit({ payload }));
  await submitBurst(1);
});

test("makes a bulk sender wait for its sealing", async (context) => {
  const { cluster } = await createCluster(context);
  const gateway = await cluster.openGateway();
  const outcomes = Array.from({ length: 200 }, () => gateway.submit({ payload, recipients: [1] }));
  const sealPayload = context.mock.method(PayloadSealer.prototype, "sealPayload");
  const countAtCapacity = gateway.waitForCapacity().then(() => sealPayload.mock.callCount());
  assert.ok((await cluster.waitForResult(countAtCapacity)) > 200 - 128);
  await cluster.waitForResult(Promise.all(outcomes));
});
