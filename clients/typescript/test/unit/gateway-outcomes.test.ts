/** What a gateway reports, across restarts and beside other users of its key. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { type Instruction, type Outcome, verifyReceipts } from "../../src/index.js";
import { FakeCluster } from "../support/fake-cluster.js";
import { flipBit } from "../support/fixtures.js";

const payload = Buffer.from("pay A 10");

test("proves the outcomes final and expired, and copies its arguments", async (context) => {
  const cluster = new FakeCluster(context);
  const gateway = await cluster.openGateway();
  const instruction = {
    payload: Buffer.from(payload),
    recipients: [2],
    isSealed: false,
    deadlineMillis: cluster.getBlockTime() + 10_000,
  };
  const outcomes = [gateway.submit(instruction), gateway.submit({ payload, deadlineMillis: 1 })];
  instruction.payload.fill(0);
  instruction.recipients[0] = 3;
  const [final, expired] = await cluster.waitForResult(Promise.all(outcomes));
  assert.deepEqual([final!.status, expired!.status], ["final", "expired"]);
  const [entry] = cluster.ledger.listEntries();
  assert.deepEqual([entry!.payload, entry!.attributes.recipients], [payload, [2]]);
  const { checkpoint, proof } = final!.receipt;
  assert.deepEqual(verifyReceipts(cluster.ledger.genesis, { checkpoint, proofs: [proof] }), [final!.receipt]);
});

test("reports a conflict with another process's equal payload, also under a copied request digest", async (context) => {
  const cluster = new FakeCluster(context);
  const gateway = await cluster.openGateway();
  cluster.setAllFaults({ isCensoring: true });
  const outcomes = [0, 1, 2].map(() => gateway.submit({ payload }));
  await cluster.clock.advanceTime(500);
  const contents = cluster.validators.flatMap((validator) => validator.receivedContents);
  const getDigest = (index: number) => contents[index]!.attributeItems.subarray(2);
  cluster.ledger.orderInstruction(payload, { requestDigest: Buffer.alloc(16) });
  cluster.ledger.orderInstruction(Buffer.from("pay B 20"), { requestDigest: getDigest(1) });
  cluster.ledger.orderInstruction(payload, { requestDigest: getDigest(2), recipients: [1] });
  cluster.ledger.orderInstruction(payload);
  assert.deepEqual(
    (await cluster.waitForResult(Promise.all(outcomes))).map((outcome) => outcome.status),
    ["conflict", "conflict", "conflict"],
  );
  cluster.setAllFaults({});
  assert.equal((await cluster.waitForResult(gateway.submit({ payload }))).sequence, 4n);
});

test("fills an earlier process's gaps, whatever a liar says of them", async (context) => {
  for (const finalSequences of [Buffer.alloc(0), Buffer.alloc(4096, 255)]) {
    const cluster = new FakeCluster(context);
    [0n, 2n, 3n, 12n].forEach((sequence) => cluster.ledger.orderInstruction(payload, {}, sequence));
    cluster.addBlock();
    cluster.injectFaults(0, () => ({ alterReply: (_name, reply) => [{ ...reply, finalSequences }] }));
    const gateway = await cluster.openGateway();
    const outcomes = await cluster.waitForResult(
      Promise.all(Array.from({ length: 10 }, () => gateway.submit({ payload }))),
    );
    assert.deepEqual(
      outcomes.map(({ status, sequence }) => status === "final" && Number(sequence)),
      [1, 4, 5, 6, 7, 8, 9, 10, 11, 13],
    );
  }
});

test("ends an instruction whose number a session has freed, and continues above it", async (context) => {
  const cluster = new FakeCluster(context);
  const gateway = await cluster.openGateway();
  const outcome = gateway.submit({ payload });
  cluster.ledger.orderInstruction(payload, {}, 5n);
  cluster.ledger.openSession(6n);
  assert.equal((await cluster.waitForResult(outcome)).status, "conflict");
  assert.equal((await cluster.waitForResult(gateway.submit({ payload }))).sequence, 6n);
});

/** Closes a gateway whose first instruction is final, and whose second is not. It has seen neither outcome. */
async function crashGateway(cluster: FakeCluster): Promise<Buffer[]> {
  const records: Buffer[] = [];
  const saveRecord = (record: Buffer) => void records.push(record);
  const gateway = await cluster.openGateway();
  cluster.setAllFaults({ isWithholding: true });
  const first = gateway.submit({ payload, saveRecord });
  await cluster.clock.advanceTime(800);
  cluster.setAllFaults({ isWithholding: true, isCensoring: true });
  const second = gateway.submit({ payload, saveRecord });
  await cluster.clock.advanceTime(100);
  gateway.close();
  await Promise.all([first, second].map((outcome) => assert.rejects(outcome, { code: "OUTCOME_UNKNOWN" })));
  await assert.rejects(gateway.submit({ payload }), { code: "CLOSED" });
  assert.equal(cluster.ledger.listEntries().length, 1);
  cluster.setAllFaults({});
  return records;
}

const GAP_LIMIT_ISSUE = "docs/known-issues.md: only new payments fill the numbers of unsaved records";

test("pays a saved record above an unsaved one at the limit on gaps", { todo: GAP_LIMIT_ISSUE }, async (context) => {
  const cluster = new FakeCluster(context);
  const { ledger } = cluster;
  const orderContent = ledger.orderContent.bind(ledger);
  // At that limit, a block skips every instruction above the lowest open number.
  ledger.orderContent = (content, timestampMillis) =>
    content.sequence === 0n || ledger.listEntries().length > 0 ? orderContent(content, timestampMillis) : undefined;
  const records: Buffer[] = [];
  const crashed = await cluster.openGateway();
  const outcomes = Promise.allSettled([
    crashed.submit({ payload, saveRecord: () => cluster.clock.waitForDelay(1_000) }),
    crashed.submit({ payload, saveRecord: (record) => void records.push(record) }),
  ]);
  await cluster.clock.advanceTime(500);
  crashed.close();
  await cluster.waitForResult(outcomes);
  let status: string | undefined;

  const gateway = await cluster.openGateway({ records });
  gateway.resumedOutcomes[0]!.then(
    (outcome) => (status = outcome.status),
    () => {},
  );
  await cluster.clock.advanceTime(30_000);

  assert.equal(status, "final");
});

test("pays each saved record once, however often it is resumed", async (context) => {
  const cluster = new FakeCluster(context);
  const records = (await crashGateway(cluster)).reverse();
  for (const expectedSequence of [2n, 3n]) {
    const gateway = await cluster.openGateway({ records });
    const outcomes = await cluster.waitForResult(
      Promise.all([...gateway.resumedOutcomes, gateway.submit({ payload })]),
    );
    assert.deepEqual(
      outcomes.map(({ status, sequence }) => status === "final" && sequence),
      [1n, 0n, expectedSequence],
    );
    gateway.close();
  }
  assert.equal(cluster.ledger.listEntries().length, 4);
});

test("learns the outcome of each record after its revocation", async (context) => {
  const cluster = new FakeCluster(context);
  const records = await crashGateway(cluster);
  cluster.ledger.revokeGateway();
  cluster.addBlock();
  cluster.setAllFaults({ errorCodes: { Submit: "REVOKED" } });
  await assert.rejects(cluster.openGateway(), { code: "REVOKED" });
  const gateway = await cluster.openGateway({ records });
  await assert.rejects(gateway.submit({ payload }), { code: "REVOKED" });
  assert.deepEqual(
    (await cluster.waitForResult(Promise.all(gateway.resumedOutcomes))).map((outcome) => outcome.status),
    ["final", "revoked"],
  );
});

/** Both records have minOrdinal 0. The first has the ordinal 0, and the second the ordinal 1. */
async function payTwoRecords(cluster: FakeCluster): Promise<Buffer[]> {
  const records = await crashGateway(cluster);
  const gateway = await cluster.openGateway({ records });
  await cluster.waitForResult(Promise.all(gateway.resumedOutcomes));
  gateway.close();
  return records;
}

const describeOutcome = (outcome: Promise<Outcome>) =>
  outcome.then(
    ({ status }) => status,
    (error) => `${error.code} ${error.cause.code}`,
  );

test("fails only the record whose receipt is pruned, also after its revocation", async (context) => {
  for (const isRevoked of [false, true]) {
    const cluster = new FakeCluster(context);
    const records = await payTwoRecords(cluster);
    if (isRevoked) {
      cluster.ledger.revokeGateway();
      cluster.addBlock();
    }
    cluster.setAllFaults({ firstRetainedOrdinal: 1 });
    const gateway = await cluster.openGateway({ records });
    assert.deepEqual(await cluster.waitForResult(Promise.all(gateway.resumedOutcomes.map(describeOutcome))), [
      "OUTCOME_UNKNOWN PRUNED",
      "final",
    ]);
    if (!isRevoked) {
      assert.equal((await cluster.waitForResult(gateway.submit({ payload }))).status, "final");
    }
  }
});

test("decides other instructions while the only validator with a record's receipt is down", async (context) => {
  const cluster = new FakeCluster(context);
  const records = await payTwoRecords(cluster);
  cluster.setAllFaults({ firstRetainedOrdinal: 1 });
  cluster.validators[3]!.setFaults({ isDown: true });
  const gateway = await cluster.openGateway({ records });
  const [oldest, retained] = gateway.resumedOutcomes.map(describeOutcome);
  const later = describeOutcome(gateway.submit({ payload }));
  assert.deepEqual(await cluster.waitForResult(Promise.all([retained, later])), ["final", "final"]);
  await cluster.clock.advanceTime(100_000);
  cluster.validators[3]!.setFaults({});
  assert.equal(await cluster.waitForResult(oldest!), "final");
});

test("reports a freed record's conflict, and sends an open one, although a liar claims PRUNED", async (context) => {
  for (const isFreed of [false, true]) {
    const cluster = new FakeCluster(context);
    const records = await crashGateway(cluster);
    if (isFreed) {
      cluster.ledger.orderInstruction(payload, {}, 5n);
      cluster.ledger.openSession(6n);
      cluster.addBlock();
    }
    cluster.injectFaults(0, () => ({ firstRetainedOrdinal: 1000 }));
    const gateway = await cluster.openGateway({ records });
    assert.deepEqual(await cluster.waitForResult(Promise.all(gateway.resumedOutcomes.map(describeOutcome))), [
      "final",
      isFreed ? "conflict" : "final",
    ]);
  }
});

test("refuses damaged, repeated and foreign records", async (context) => {
  const cluster = new FakeCluster(context);
  const [record] = (await crashGateway(cluster)) as [Buffer];
  for (const records of [[flipBit(record, 39)], [record.subarray(0, 5)], [record, record]]) {
    await assert.rejects(cluster.openGateway({ records }), { code: "MALFORMED" });
  }
  await assert.rejects(new FakeCluster(context, 7).openGateway({ records: [record] }), /another gateway or cluster/);
});

test("signs nothing before its record is saved, and closes if saving fails", async (context) => {
  const cluster = new FakeCluster(context);
  const gateway = await cluster.openGateway();
  const saveRecord = () => cluster.clock.waitForDelay(5_000).then(() => Promise.reject(new Error("disk full")));
  await assert.rejects(cluster.waitForResult(gateway.submit({ payload, saveRecord })), { code: "OUTCOME_UNKNOWN" });
  await assert.rejects(gateway.submit({ payload }), /saveRecord failed/);
  assert.equal(cluster.countReceivedContents(), 0);
});

test("refuses bad input before it uses a number", async (context) => {
  const cluster = new FakeCluster(context, 10);
  const gateway = await cluster.openGateway();
  const maxPayloadBytes = cluster.ledger.committee.parameters.max_payload_bytes;
  const cases: [unknown, RegExp][] = [
    [payload, /payload has type=undefined/],
    [{ payload: "text" }, /payload has type=string/],
    [{ payload, recipient: [1] }, /field=recipient is unknown/],
    [{ payload, recipients: [] }, /recipients=\[\]/],
    [{ payload, recipients: "bank-1" }, /expected an array/],
    [{ payload, isSealed: true }, /true with recipients/],
    [{ payload, recipients: [1], isSealed: "false" }, /isSealed=false/],
    [{ payload, deadlineMillis: 1.5 }, /deadlineMillis=1.5/],
    [{ payload, deadlineMillis: 1n << 62n }, /below 2\^62/],
    [{ payload, saveRecord: true }, /saveRecord/],
    [{ payload, recipients: [0, 1, 2, 3, 4, 5, 6, 7, 8], isSealed: false }, /recipientCount=9/],
    [{ payload: Buffer.alloc(maxPayloadBytes + 1) }, /max_payload_bytes/],
  ];
  for (const [instruction, message] of cases) {
    await assert.rejects(gateway.submit(instruction as Instruction), { code: "MALFORMED", message });
  }
  const outcome = await cluster.waitForResult(gateway.submit({ payload: Buffer.alloc(maxPayloadBytes) }));
  assert.deepEqual([outcome.status, outcome.sequence], ["final", 0n]);
});

test("leaves no timer or connection after close", async (context) => {
  const cluster = new FakeCluster(context, 7);
  const timerCount = cluster.clock.getTimerCount();
  cluster.injectFaults(0, () => ({ isFrozen: true }));
  const gateway = await cluster.openGateway();
  const readers = [cluster.openEntryReader(0n), cluster.openInboxReader(undefined, 0n)];
  await cluster.waitForResult(gateway.submit({ payload }));
  [gateway, ...readers].forEach((client) => client.close());
  await cluster.clock.advanceTime(10);
  assert.equal(cluster.clock.getTimerCount(), timerCount);
  assert.ok(cluster.validators.every((validator) => validator.connections.size === 0));
});

test("needs protocol version 4", async (context) => {
  await assert.rejects(new FakeCluster(context, 4, 1, { protocol_version: 3 }).openGateway(), /protocolVersion=3/);
});
