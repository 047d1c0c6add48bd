/** Credit and refusal. The fake validators also fail every test in which a gateway exceeds its credit. */
import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import type { ClientError, Gateway, Instruction } from "../../src/index.js";
import { LoadMonitor } from "../../src/routing/load-monitor.js";
import type { Supply } from "../../src/routing/route.js";
import { FakeCluster } from "../support/fake-cluster.js";

/** With the 128 bytes that credit adds, an instruction costs 500. */
const PAYLOAD_BYTES = 372;

interface Result {
  payload: Buffer;
  startMillis: number;
  latencyMillis: number;
  /** An outcome's status, or an error's code. */
  status: string;
}

/** Returns a gateway that has all its links. */
async function openWarmGateway(context: TestContext, validatorCount = 10) {
  const cluster = new FakeCluster(context, validatorCount);
  const gateway = await cluster.openGateway();
  await cluster.clock.advanceTime(22_000);
  const setSupply = (supply: Supply | undefined, costPerSecond?: number) =>
    cluster.validators.forEach((validator) => validator.credit.setSupply(supply, costPerSecond));
  return { cluster, gateway, setSupply };
}

/** Checks that each instruction is either final once, or refused and was never seen by a validator. */
async function offerLoad(
  cluster: FakeCluster,
  gateway: Gateway,
  perSecond: number,
  seconds: number,
  fields: Partial<Instruction> = {},
): Promise<Result[]> {
  const { clock } = cluster;
  const firstMillis = clock.getMillis();
  const submitPayload = async (index: number): Promise<Result> => {
    const startMillis = 100 * Math.floor((10 * index) / perSecond);
    await clock.waitForDelay(startMillis);
    const payload = Buffer.alloc(PAYLOAD_BYTES, `${firstMillis} ${index} `);
    const status = await gateway.submit({ payload, ...fields }).then(
      (outcome) => outcome.status,
      (error: ClientError) => error.code,
    );
    return { payload, startMillis, latencyMillis: clock.getMillis() - firstMillis - startMillis, status };
  };
  const results = await cluster.waitForResult(
    Promise.all(Array.from({ length: perSecond * seconds }, (_value, index) => submitPayload(index))),
    120_000,
  );
  const finalPayloads = cluster.ledger.listEntries().map((entry) => entry.payload.toString());
  const seenPayloads = new Set(
    cluster.validators.flatMap((validator) => validator.receivedContents.map((content) => content.payload.toString())),
  );
  assert.equal(new Set(finalPayloads).size, finalPayloads.length);
  for (const { payload, status } of results) {
    assert.ok(["final", "OVERLOADED", "UNAVAILABLE"].includes(status), status);
    assert.ok(status === "final" ? finalPayloads.includes(payload.toString()) : !seenPayloads.has(payload.toString()));
  }
  assert.ok(
    cluster.ledger.listEntries().every((entry) => entry.sequence < finalPayloads.length),
    "a refusal has left a gap",
  );
  return results;
}

const listStatuses = (results: Result[]) => [...new Set(results.map((result) => result.status))].sort();
const getMaxLatency = (results: Result[]) => Math.max(...results.map((result) => result.latencyMillis));

test("sends ordinary traffic to its own validator, without asking for credit", async (context) => {
  const { cluster, gateway } = await openWarmGateway(context);
  assert.deepEqual(listStatuses(await offerLoad(cluster, gateway, 20, 2)), ["final"]);
  assert.deepEqual([cluster.validators[0]!.receivedContents.length, cluster.countReceivedContents()], [40, 40]);
  assert.ok(
    cluster.validators.every(({ credit }) => credit.requests.every((request) => request.creditRequest!.cost === 0)),
  );
});

for (const batchMillis of [500, 1_000_000]) {
  test(`sends one request per 500 ms, with batchMillis=${batchMillis}`, async (context) => {
    const { cluster, gateway } = await openWarmGateway(context);
    const { credit } = cluster.validators[0]!;
    credit.batchMillis = batchMillis;
    const results = await offerLoad(cluster, gateway, 20, 10);
    assert.deepEqual(listStatuses(results), ["final"]);
    assert.ok(credit.requests.length <= 24, `requestCount=${credit.requests.length}`);
    assert.ok(getMaxLatency(results) < 1_500);
  });
}

for (const supply of ["STANDING", undefined] as const) {
  test(`takes a file of 3,000 instructions at once, with supply=${supply}`, async (context) => {
    const cluster = new FakeCluster(context);
    cluster.validators.forEach((validator) => validator.credit.setSupply(supply));
    const gateway = await cluster.openGateway();
    const outcomes = Array.from({ length: 3_000 }, () => gateway.submit({ payload: Buffer.alloc(PAYLOAD_BYTES) }));
    assert.ok(
      (await cluster.waitForResult(Promise.all(outcomes), 3_000)).every((outcome) => outcome.status === "final"),
    );
  });
}

for (const hasRecords of [false, true]) {
  test(`refuses the excess of an overload unsigned, and uses its grants, with hasRecords=${hasRecords}`, async (context) => {
    const { cluster, gateway, setSupply } = await openWarmGateway(context, 4);
    let savedCount = 0;
    const saveRecord = () => (savedCount++, cluster.clock.waitForDelay(30));
    // Each of at least three links grants 20 instructions per second.
    setSupply("OVERLOADED", 10_000);
    const results = await offerLoad(cluster, gateway, 300, 8, hasRecords ? { saveRecord } : {});
    const accepted = results.filter((result) => result.status === "final");
    assert.deepEqual(listStatuses(results), ["OVERLOADED", "final"]);
    assert.ok(getMaxLatency(results) < 3_000, `maxLatencyMillis=${getMaxLatency(results)}`);
    assert.ok(accepted.length > 0.85 * 60 * 8, `acceptedCount=${accepted.length}`);
    assert.equal(gateway.getStatistics().refusedCount, results.length - accepted.length);
    assert.equal(savedCount, hasRecords ? accepted.length : 0);

    setSupply("STANDING");
    await cluster.clock.advanceTime(3_000);
    assert.deepEqual(listStatuses(await offerLoad(cluster, gateway, 300, 1)), ["final"]);
  });
}

test("refuses nothing in a pause of 10 s, and lets new instructions pass its backlog", async (context) => {
  const { cluster, gateway, setSupply } = await openWarmGateway(context, 4);
  cluster.isPaused = true;
  setSupply("SCARCE");
  cluster.clock.startTimer(10_000, () => {
    cluster.isPaused = false;
    setSupply("SCARCE", 25_000);
  });
  const results = await offerLoad(cluster, gateway, 100, 14);
  assert.deepEqual(listStatuses(results), ["final"]);
  assert.ok(getMaxLatency(results.filter((result) => result.startMillis >= 12_000)) < 2_000);
});

test("takes two pauses with one block between them for no overload", () => {
  const monitor = new LoadMonitor();
  monitor.recordReceipts(0, 1, { count: 1, ageMillis: 0 }, false);
  monitor.recordReceipts(12_000, 1, { count: 120, ageMillis: 12_000 }, false);
  monitor.recordReceipts(24_000, 1, { count: 240, ageMillis: 24_000 }, false);
  assert.equal(monitor.isOverloaded(24_000), false);
});

test("refuses nothing in a pause because of what frozen validators stated earlier", async (context) => {
  const { cluster, gateway, setSupply } = await openWarmGateway(context, 4);
  setSupply("OVERLOADED");
  await offerLoad(cluster, gateway, 100, 3);
  const others = cluster.validators.slice(1);
  others.forEach((validator) => validator.setFaults({ isFrozen: true }));
  cluster.validators[0]!.credit.setSupply("SCARCE");
  cluster.isPaused = true;
  await cluster.clock.advanceTime(3_500);
  cluster.clock.startTimer(4_000, () => {
    others.forEach((validator) => validator.setFaults({}));
    cluster.isPaused = false;
    setSupply("STANDING");
  });
  assert.deepEqual(listStatuses(await offerLoad(cluster, gateway, 10, 3)), ["final"]);
});

test("ends a wait of 30 s without credit as UNAVAILABLE, and still decides what it has signed", async (context) => {
  const { cluster, gateway, setSupply } = await openWarmGateway(context, 4);
  cluster.isPaused = true;
  setSupply("SCARCE");
  cluster.clock.startTimer(50_000, () => {
    cluster.isPaused = false;
    setSupply("STANDING");
  });
  assert.deepEqual(listStatuses(await offerLoad(cluster, gateway, 10, 5)), ["UNAVAILABLE", "final"]);
});

for (const isWarm of [true, false]) {
  for (const [supply, costPerSecond] of [
    ["OVERLOADED", 0],
    ["OVERLOADED", 4],
    ["SCARCE", 0],
  ] as const) {
    test(`refuses nothing when f liars state ${supply} and grant costPerSecond=${costPerSecond}, with isWarm=${isWarm}`, async (context) => {
      const cluster = new FakeCluster(context, 10);
      cluster.injectFaults(0, () => ({}));
      cluster.validators.slice(0, 3).forEach((validator) => validator.credit.setSupply(supply, costPerSecond));
      const gateway = await cluster.openGateway();
      await cluster.clock.advanceTime(isWarm ? 22_000 : 0);
      const results = await offerLoad(cluster, gateway, 100, 3);
      assert.deepEqual(listStatuses(results), ["final"]);
      assert.ok(getMaxLatency(results) < 3_000);
    });
  }
}

for (const costPerSecond of [0, 2_000]) {
  test(`uses avoided validators if the only other one grants costPerSecond=${costPerSecond}`, async (context) => {
    const { cluster, gateway } = await openWarmGateway(context, 4);
    const liar = cluster.validators.findLast((validator) => validator.connections.size > 0)!;
    liar.credit.setSupply("SCARCE");
    // A pause makes every link late that has taken an envelope.
    cluster.isPaused = true;
    cluster.clock.startTimer(3_900, () => (cluster.isPaused = false));
    await offerLoad(cluster, gateway, 10, 1);
    liar.credit.setSupply("SCARCE", costPerSecond);
    assert.ok(getMaxLatency(await offerLoad(cluster, gateway, 50, 4)) < 1_500);
  });
}

test("keeps most of its rate in an overload although f censors grant without limit", async (context) => {
  const { cluster, gateway, setSupply } = await openWarmGateway(context);
  setSupply("OVERLOADED", 10_000);
  cluster.injectFaults(0, () => ({ isCensoring: true }));
  cluster.validators.slice(0, 3).forEach((validator) => validator.credit.setSupply("STANDING"));
  const results = await offerLoad(cluster, gateway, 200, 20);
  // From 2 s on, which includes the end of each censor's avoidance.
  const accepted = results.filter((result) => result.status === "final" && result.startMillis >= 2_000);
  assert.ok(accepted.length > 80 * 18, `acceptedCount=${accepted.length}`);
  assert.ok(accepted.filter((result) => result.latencyMillis > 3_000).length < accepted.length / 100);
});

test("gives a censor that grants without limit at most six units", async (context) => {
  const cluster = new FakeCluster(context);
  const { parameters } = cluster.ledger.committee;
  cluster.ledger.startEpoch({ parameters: { ...parameters, max_unit_bytes: 65_536 } });
  const censor = cluster.validators[0]!;
  censor.credit.setSupply(undefined);
  censor.setFaults({ isCensoring: true });
  const gateway = await cluster.openGateway();
  const outcomes = Array.from({ length: 2_000 }, () => gateway.submit({ payload: Buffer.alloc(PAYLOAD_BYTES) }));
  await cluster.waitForResult(Promise.all(outcomes));
  assert.equal(censor.receivedContents.length, Math.ceil((6 * 65_536) / 500));
  assert.ok(cluster.validators.some(({ credit }) => credit.requests.some((request) => request.envelopes.length > 1)));
});

test("asks for a resend's credit with priority, and gets its receipt without any", async (context) => {
  const { cluster, gateway, setSupply } = await openWarmGateway(context, 4);
  await offerLoad(cluster, gateway, 1, 1);
  setSupply("SCARCE");
  // The other links lose their standing credit.
  for (const validator of cluster.validators.slice(1)) {
    validator.setFaults({ isDown: true });
    validator.setFaults({});
  }
  await cluster.clock.advanceTime(15_000);
  cluster.validators[0]!.setFaults({ isWithholding: true });
  assert.deepEqual(listStatuses(await offerLoad(cluster, gateway, 1, 1)), ["final"]);
  assert.equal(cluster.countReceivedContents(), 2);
  assert.ok(
    cluster.validators.some(({ credit }) => credit.requests.some((request) => request.creditRequest!.hasPriority)),
  );
});

test("notices an overload from its own backlog, if validators grant more than they order", async (context) => {
  const { cluster, gateway } = await openWarmGateway(context, 4);
  cluster.maxBlockEntries = 4;
  const results = await offerLoad(cluster, gateway, 50, 14);
  assert.deepEqual(listStatuses(results), ["OVERLOADED", "final"]);
});

test("bounds its instructions in flight, and wakes a bulk sender", async (context) => {
  const cluster = new FakeCluster(context);
  const gateway = await cluster.openGateway({ maxInFlightInstructions: 2 });
  const submitPayload = () => gateway.submit({ payload: Buffer.alloc(1) });
  const outcomes = [submitPayload(), submitPayload()];
  await assert.rejects(submitPayload(), { code: "OVERLOADED", message: /inFlightCount=2/ });
  await cluster.waitForResult(gateway.waitForCapacity());
  const results = await cluster.waitForResult(Promise.all([...outcomes, submitPayload()]));
  assert.deepEqual(
    results.map((outcome) => outcome.sequence),
    [0n, 1n, 2n],
  );
});

test("fails an instruction that waits for credit with CLOSED, which means unsigned", async (context) => {
  const cluster = new FakeCluster(context);
  cluster.validators.forEach((validator) => validator.credit.setSupply("SCARCE"));
  const gateway = await cluster.openGateway();
  const outcome = gateway.submit({ payload: Buffer.alloc(1), saveRecord: () => assert.fail() });
  await cluster.clock.advanceTime(2_000);
  gateway.close();
  await assert.rejects(outcome, { code: "CLOSED" });
});

test("refuses nothing new in a pause that follows an overload", async (context) => {
  const { cluster, gateway, setSupply } = await openWarmGateway(context, 4);
  setSupply("OVERLOADED", 10_000);
  cluster.clock.startTimer(2_000, () => {
    cluster.isPaused = true;
    setSupply("SCARCE");
  });
  cluster.clock.startTimer(9_000, () => {
    cluster.isPaused = false;
    setSupply("STANDING");
  });
  const results = await offerLoad(cluster, gateway, 150, 8);
  assert.deepEqual(listStatuses(results.filter((result) => result.startMillis < 2_000)), ["OVERLOADED", "final"]);
  assert.deepEqual(listStatuses(results.filter((result) => result.startMillis >= 4_000)), ["final"]);
});

test("asks before it uses old standing credit, once a link has claimed an overload", async (context) => {
  const { cluster, gateway, setSupply } = await openWarmGateway(context);
  setSupply("OVERLOADED");
  await offerLoad(cluster, gateway, 10, 2);
  assert.equal(cluster.countReceivedContents(), cluster.validators[0]!.receivedContents.length);
});

test("uses no grant that has expired while the event loop was blocked", async (context) => {
  const cluster = new FakeCluster(context);
  const home = cluster.validators[0]!;
  cluster.validators.forEach(({ credit }) => credit.setSupply("SCARCE"));
  const gateway = await cluster.openGateway();
  const outcome = gateway.submit({ payload: Buffer.alloc(1), saveRecord: () => cluster.clock.skipTime(1_500) });
  await cluster.clock.advanceTime(200);
  home.credit.setSupply("SCARCE", 100_000);
  assert.equal((await cluster.waitForResult(outcome)).status, "final");
});

test("waits for a slow grant, although a late censor would take the resend at once", async (context) => {
  const cluster = new FakeCluster(context);
  for (const validator of cluster.validators.slice(1)) {
    validator.credit.setSupply("SCARCE", 1_000_000);
    validator.roundTripMillis = 1_200;
  }
  cluster.validators[0]!.credit.setSupply(undefined);
  cluster.validators[0]!.setFaults({ isCensoring: true });
  const gateway = await cluster.openGateway();
  await cluster.clock.advanceTime(22_000);
  await offerLoad(cluster, gateway, 1, 1);
  assert.equal(cluster.validators[0]!.receivedContents.length, 1);
});

test("leaves a validator that states LAGGING, also for its receipts", async (context) => {
  const { cluster, gateway } = await openWarmGateway(context, 4);
  cluster.validators[0]!.credit.setSupply("LAGGING");
  await offerLoad(cluster, gateway, 1, 1);
  cluster.validators[0]!.setFaults({ isWithholding: true });
  assert.ok(getMaxLatency(await offerLoad(cluster, gateway, 5, 1)) < 400);
});

test("refuses nothing while a validator that was late once is idle", async (context) => {
  const { cluster, gateway, setSupply } = await openWarmGateway(context, 4);
  const home = cluster.validators[0]!;
  // Other links deliver later envelopes before the first one times out.
  home.setFaults({ isFrozen: true });
  await offerLoad(cluster, gateway, 50, 3);
  home.setFaults({});
  await cluster.clock.advanceTime(1_000);
  // Each other link grants 20 instructions per second.
  setSupply("OVERLOADED", 10_000);
  home.credit.setSupply("STANDING");
  assert.deepEqual(listStatuses(await offerLoad(cluster, gateway, 100, 4)), ["final"]);
});

for (const validatorCount of [4, 10]) {
  test(`notices that validators have lost its open requests with their power, with validatorCount=${validatorCount}`, async (context) => {
    const cluster = new FakeCluster(context, validatorCount);
    cluster.validators.forEach(({ credit }) => credit.setSupply("SCARCE"));
    const gateway = await cluster.openGateway();
    cluster.clock.startTimer(2_500, () => {
      cluster.validators.forEach((validator) => (validator.losePower(), validator.credit.setSupply("STANDING")));
    });
    const latencyMillis = getMaxLatency(await offerLoad(cluster, gateway, 1, 1));
    assert.ok(latencyMillis < 2_500 + 3_000, `latencyMillis=${latencyMillis}`);
  });
}

test("returns to its own validator after a shortage there", async (context) => {
  const { cluster, gateway } = await openWarmGateway(context);
  const home = cluster.validators[0]!;
  home.credit.setSupply("SCARCE", 100_000);
  await offerLoad(cluster, gateway, 10, 5);
  home.credit.setSupply("STANDING");
  await offerLoad(cluster, gateway, 10, 5);
  const earlierCount = home.receivedContents.length;

  const results = await offerLoad(cluster, gateway, 10, 5);

  assert.equal(home.receivedContents.length - earlierCount, results.length);
});
