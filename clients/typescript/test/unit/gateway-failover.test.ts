/** A gateway among validators of which f, its own included, fail or lie. All times are virtual. */
import assert from "node:assert/strict";
import { test } from "node:test";
import type { Gateway, Outcome } from "../../src/index.js";
import { FakeCluster } from "../support/fake-cluster.js";
import type { Faults } from "../support/fake-validator.js";
import { derivePublicKey, flipBit } from "../support/fixtures.js";

const alterReceipts = (alterBatch: (batch: any) => unknown[]): Faults => ({
  alterReply: (name, reply) => (name === "WatchReceipts" ? alterBatch(reply) : [reply]),
});

const FAULTS: Record<string, Faults> = {
  "are down": { isDown: true },
  "are frozen": { isFrozen: true },
  censor: { isCensoring: true },
  "withhold receipts": { isWithholding: true },
  "delay receipts": { messageDelayMillis: 20_000 },
  "are stale": { maxHeight: 1, isCensoring: true },
  "forge receipts": alterReceipts((batch) => [
    { ...batch, proofs: [{ ...batch.proofs[0], leaf: flipBit(batch.proofs[0].leaf, 70) }] },
  ]),
  "skip receipts": alterReceipts((batch) => [{ ...batch, proofs: batch.proofs.slice(1) }]),
  "repeat receipts": alterReceipts((batch) => [batch, batch]),
  "announce a false epoch": {
    alterReply: (_name, reply) => [
      { ...reply, epoch: 9, ...(reply.proofs?.length === 0 && { proofs: [Buffer.alloc(9)] }) },
    ],
  },
  ...Object.fromEntries(
    ["OVERLOADED", "MALFORMED", "REVOKED"].map((code) => [`refuse with ${code}`, { refusalCode: code }]),
  ),
  ...Object.fromEntries(
    ["REVOKED", "NOT_ENROLLED", "PRUNED"].map((code) => [
      `fail streams with ${code}`,
      { errorCodes: { Submit: code, WatchReceipts: code } },
    ]),
  ),
};

/** Submits one instruction per 400 ms, and checks that each is final exactly once. Returns the worst latency. */
async function submitSteadily(cluster: FakeCluster, gateway: Gateway, count: number): Promise<number> {
  const outcomes: Promise<Outcome>[] = [];
  const payloads: Buffer[] = [];
  let maxLatencyMillis = 0;
  while (outcomes.length < count) {
    const startMillis = cluster.clock.getMillis();
    const payload = Buffer.from(`payment at ${startMillis}`);
    const recordLatency = () =>
      (maxLatencyMillis = Math.max(maxLatencyMillis, cluster.clock.getMillis() - startMillis));
    payloads.push(payload);
    outcomes.push(gateway.submit({ payload }).finally(recordLatency));
    await cluster.clock.advanceTime(400);
  }
  const results = await cluster.waitForResult(Promise.all(outcomes));
  const entries = cluster.ledger.listEntries();
  results.forEach(({ status, receipt }, index) => {
    assert.equal(status, "final");
    const positions = [...entries.keys()].filter((position) => entries[position]!.payload.equals(payloads[index]!));
    assert.deepEqual(positions, [Number(receipt.position)]);
  });
  return maxLatencyMillis;
}

for (const [description, faults] of Object.entries(FAULTS)) {
  test(`continues when f validators ${description}`, async (context) => {
    const cluster = new FakeCluster(context, 7);
    const gateway = await cluster.openGateway();
    await submitSteadily(cluster, gateway, 1);
    cluster.injectFaults(0, () => faults);
    assert.ok((await submitSteadily(cluster, gateway, 3)) < 4_000);
  });

  test(`starts while f validators ${description}`, async (context) => {
    const cluster = new FakeCluster(context, 7);
    cluster.ledger.orderInstruction(Buffer.from("earlier"));
    cluster.addBlock();
    cluster.injectFaults(0, () => faults);
    assert.ok((await submitSteadily(cluster, await cluster.openGateway(), 2)) < 4_000);
  });
}

for (const seed of [1, 2, 3]) {
  test(`continues with 21 mixed liars among 64 validators, seed=${seed}`, async (context) => {
    const cluster = new FakeCluster(context, 64, seed);
    const mixture = Object.values(FAULTS);
    cluster.injectFaults(0, (liarIndex) => mixture[(liarIndex + 5 * seed) % mixture.length]!);
    const gateway = await cluster.openGateway();
    await submitSteadily(cluster, gateway, 10);
    assert.ok((await submitSteadily(cluster, gateway, 5)) < 1_000);
  });
}

test("finds an honest validator although all of its first links censor", async (context) => {
  const cluster = new FakeCluster(context, 64);
  const gateway = await cluster.openGateway();
  await cluster.clock.advanceTime(30_000);
  const linked = cluster.validators.filter((validator) => validator.connections.size > 0);
  linked.forEach((validator) => validator.setFaults({ isCensoring: true }));
  await submitSteadily(cluster, gateway, 1);
});

test("resends nothing without a fault, and returns to its own validator after one", async (context) => {
  const cluster = new FakeCluster(context, 7);
  const home = cluster.validators[0]!;
  const gateway = await cluster.openGateway();
  await cluster.clock.advanceTime(1_000);
  await submitSteadily(cluster, gateway, 5);
  assert.deepEqual([home.receivedContents.length, cluster.countReceivedContents()], [5, 5]);
  home.setFaults({ isDown: true });
  await submitSteadily(cluster, gateway, 1);
  home.setFaults({});
  await cluster.clock.advanceTime(60_000);
  await submitSteadily(cluster, gateway, 1);
  assert.equal(home.receivedContents.length, 6);
});

test("waits out the loss of all validators, and connects at a bounded rate", async (context) => {
  const cluster = new FakeCluster(context, 64);
  const gateway = await cluster.openGateway();
  const countAttempts = () => cluster.validators.reduce((sum, validator) => sum + validator.connectionAttemptCount, 0);
  const earlierAttemptCount = countAttempts();
  cluster.setAllFaults({ isCensoring: true });
  const outcome = gateway.submit({ payload: Buffer.from("pay A 10") });
  await cluster.clock.advanceTime(500);
  cluster.setAllFaults({ isDown: true });
  await cluster.clock.advanceTime(100_000);
  assert.ok(countAttempts() - earlierAttemptCount < 500, `attemptCount=${countAttempts()}`);
  assert.match(gateway.getLastError()!.message, /connection refused/);
  cluster.setAllFaults({});
  assert.equal((await cluster.waitForResult(outcome, 10_000)).status, "final");
  assert.equal(gateway.getLastError(), undefined);
});

test("follows epochs until no validator of the genesis file is left", async (context) => {
  const cluster = new FakeCluster(context);
  const gateway = await cluster.openGateway();
  for (const oldValidator of [...cluster.validators]) {
    const { members, epoch } = cluster.ledger.committee;
    const clientAddress = `validator-${cluster.validators.length}.invalid:1`;
    cluster.addValidator();
    const moved = { ...members[epoch]!, clientAddress, validatorKey: derivePublicKey("moved", epoch) };
    cluster.ledger.startEpoch({ members: members.with(epoch, moved) });
    // The holder of the replaced key keeps answering, and hides the change.
    oldValidator.setFaults({
      isCensoring: true,
      alterReply: (name, reply) => [name === "GetEpochs" ? { proofs: [] } : { ...reply, epoch: 0 }],
    });
    await submitSteadily(cluster, gateway, 2);
    await cluster.clock.advanceTime(30_000);
    assert.equal(oldValidator.connections.size, 0);
  }
  const epochProofs = gateway.getEpochProofs();
  gateway.close();
  await submitSteadily(cluster, await cluster.openGateway({ epochProofs }), 1);
});

test("uses the higher limit of a new epoch", async (context) => {
  const cluster = new FakeCluster(context);
  const gateway = await cluster.openGateway();
  const { parameters } = cluster.ledger.committee;
  cluster.ledger.startEpoch({ parameters: { ...parameters, max_payload_bytes: parameters.max_payload_bytes + 1 } });
  await cluster.clock.advanceTime(8_000);
  const outcome = gateway.submit({ payload: Buffer.alloc(parameters.max_payload_bytes + 1) });
  assert.equal((await cluster.waitForResult(outcome)).status, "final");
});

test("reports PRUNED only after every validator has", async (context) => {
  const cluster = new FakeCluster(context, 16);
  cluster.setAllFaults({ errorCodes: { WatchReceipts: "PRUNED" } });
  const archive = cluster.validators[15]!;
  archive.setFaults({ isFrozen: true });
  const gateway = await cluster.openGateway();
  const outcome = gateway.submit({ payload: Buffer.from("pay A 10") });
  await cluster.clock.advanceTime(120_000);
  assert.match(gateway.getLastError()!.message, /^UNAVAILABLE: .* validatorIndexes=15 /);
  archive.setFaults({});
  assert.equal((await cluster.waitForResult(outcome)).status, "final");

  archive.setFaults({ isDown: true });
  archive.setFaults({ errorCodes: { WatchReceipts: "PRUNED" } });
  await assert.rejects(cluster.waitForResult(gateway.submit({ payload: Buffer.from("pay B 20") })), (error: any) => {
    assert.deepEqual([error.code, error.cause.code], ["OUTCOME_UNKNOWN", "PRUNED"]);
    return true;
  });
});

test("fails to open with NOT_ENROLLED only if a quorum says so", async (context) => {
  const cluster = new FakeCluster(context);
  cluster.setAllFaults({ errorCodes: { "*": "NOT_ENROLLED" } });
  cluster.validators[3]!.setFaults({ isFrozen: true });
  await assert.rejects(cluster.openGateway(), { code: "NOT_ENROLLED" });
  cluster.validators[2]!.setFaults({ isDown: true });
  await assert.rejects(cluster.openGateway(), { code: "UNAVAILABLE", message: /no quorum of epoch=0 .*; .+/ });
  cluster.clock.startTimer(5_000, () => cluster.setAllFaults({}));
  await cluster.openGateway();
});

test("closes a link that floods it with responses", async (context) => {
  const cluster = new FakeCluster(context);
  const gateway = await cluster.openGateway();
  await submitSteadily(cluster, gateway, 1);
  const [connection] = cluster.validators[0]!.connections;
  cluster.injectFaults(0, () => ({ alterReply: (name, reply) => Array(name === "Submit" ? 10_000 : 1).fill(reply) }));
  await submitSteadily(cluster, gateway, 2);
  assert.ok(connection!.signal.aborted);
});

test("forgets the claim of a validator that it does not ask again", async (context) => {
  const cluster = new FakeCluster(context);
  const gateway = await cluster.openGateway();
  await cluster.clock.advanceTime(10_000);
  const [first, second] = cluster.validators.filter((validator) => validator.connections.size > 0);
  for (const validator of [first!, second!]) {
    validator.setFaults({ errorCodes: { "*": "BAD_SIGNATURE" } });
    await cluster.clock.advanceTime(30_000);
    validator.setFaults({});
    await cluster.clock.advanceTime(310_000);
  }
  await submitSteadily(cluster, gateway, 1);
});

test("adds up no claims of NOT_ENROLLED that validators have made one after another", async (context) => {
  const cluster = new FakeCluster(context);
  const gateway = await cluster.openGateway();
  await cluster.clock.advanceTime(10_000);
  for (const validator of [...cluster.validators, ...cluster.validators]) {
    validator.setFaults({ errorCodes: { "*": "NOT_ENROLLED" } });
    await cluster.clock.advanceTime(30_000);
    validator.setFaults({});
    await cluster.clock.advanceTime(15_000);
  }
  await submitSteadily(cluster, gateway, 1);
});

test("finalizes within 3 s after outages of 25 s or more", async (context) => {
  for (let outageMillis = 25_000; outageMillis <= 32_000; outageMillis += 1_000) {
    const cluster = new FakeCluster(context);
    const gateway = await cluster.openGateway();
    await submitSteadily(cluster, gateway, 1);
    cluster.setAllFaults({ isDown: true });
    await cluster.clock.advanceTime(outageMillis);
    cluster.setAllFaults({});
    const latencyMillis = await submitSteadily(cluster, gateway, 1);
    assert.ok(latencyMillis < 3_000, `latencyMillis=${latencyMillis} after outageMillis=${outageMillis}`);
  }
});

test("keeps its links to validators that are starting, and uses them once they answer", async (context) => {
  const cluster = new FakeCluster(context);
  const gateway = await cluster.openGateway();
  const countAttempts = () => cluster.validators.reduce((sum, validator) => sum + validator.connectionAttemptCount, 0);
  cluster.setAllFaults({ isDown: true });
  cluster.setAllFaults({ errorCodes: { GetGatewayStatus: "UNAVAILABLE" } });
  await cluster.clock.advanceTime(15_000);
  const earlierAttemptCount = countAttempts();
  await cluster.clock.advanceTime(30_000);
  assert.equal(countAttempts(), earlierAttemptCount);
  assert.match(gateway.getLastError()!.message, /UNAVAILABLE/);
  cluster.setAllFaults({});
  assert.ok((await submitSteadily(cluster, gateway, 1)) < 1_500);
});
