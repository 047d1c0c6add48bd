/** Faults, pauses and crashes of the gateway at random. SEED_COUNT=500 runs more than the default. */
import assert from "node:assert/strict";
import { test } from "node:test";
import type { ClientError, Outcome } from "../../src/index.js";
import { FakeCluster } from "../support/fake-cluster.js";
import type { Faults } from "../support/fake-validator.js";
import { flipBit } from "../support/fixtures.js";

const FAULTS: Faults[] = [
  { isDown: true },
  { isFrozen: true },
  { isCensoring: true },
  { isWithholding: true },
  { maxHeight: 2 },
  { messageDelayMillis: 900 },
  { refusalCode: "BAD_SIGNATURE" },
  ...["PRUNED", "REVOKED", "NOT_ENROLLED"].map((code) => ({ errorCodes: { "*": code } })),
  { errorCodes: { Submit: "UNAVAILABLE" } },
  { alterReply: (_name, reply) => [reply.checkpoint ? { ...reply, checkpoint: flipBit(reply.checkpoint, 8) } : reply] },
  { alterReply: (_name, reply) => [{ ...reply, lowestOpenSequence: "7", nextOrdinal: "0", isRevoked: true }] },
];

for (let seed = 1; seed <= Number(process.env.SEED_COUNT ?? 4); seed++) {
  test(`every payment is final once or never, as reported, and the inbox has it, seed=${seed}`, async (context) => {
    const validatorCount = [4, 7, 16][seed % 3]!;
    const cluster = new FakeCluster(context, validatorCount, seed);
    const drawBelow = (bound: number) => Math.floor(cluster.environment.drawRandom() * bound);
    const firstLiarIndex = drawBelow(2);
    const records = new Map<string, Buffer>();
    /** By payload, an outcome or the code of a refusal. */
    const results = new Map<string, Outcome | string>();
    const pendingResults: Promise<unknown>[] = [];
    const recordResult = (payload: string, outcome: Promise<Outcome>) =>
      pendingResults.push(
        outcome.then(
          // The record may outlive its outcome, as after a crash before the application's commit.
          (result) => {
            assert.deepEqual(result, results.get(payload) ?? result);
            results.set(payload, result);
            drawBelow(4) > 0 && records.delete(payload);
          },
          (error: ClientError) => {
            assert.ok(error.code === "CLOSED" || (error.cause as ClientError)?.code === "CLOSED", error);
            error.code === "OUTCOME_UNKNOWN" || results.set(payload, error.code);
          },
        ),
      );
    let gateway = await cluster.openGateway();
    let crashCount = 0;
    const restartGateway = async () => {
      crashCount++;
      gateway.close();
      await cluster.waitForResult(Promise.all(pendingResults));
      const payloads = [...records.keys()];
      gateway = await cluster.openGateway({ records: [...records.values()] });
      gateway.resumedOutcomes.forEach((outcome, index) => recordResult(payloads[index]!, outcome));
    };
    const reader = cluster.openInboxReader(undefined, 0n);
    let submittedCount = 0;
    for (let step = 0; step < 16; step++) {
      if (drawBelow(3) === 0) {
        cluster.injectFaults(firstLiarIndex, () => FAULTS[drawBelow(FAULTS.length)]!);
      }
      cluster.isPaused = drawBelow(6) === 0;
      const supply = drawBelow(4) === 0 ? "SCARCE" : "STANDING";
      cluster.validators.forEach(({ credit }) => credit.setSupply(supply, 20_000));
      for (let count = drawBelow(8); count > 0; count--) {
        const payload = `payment ${submittedCount++}`;
        // A crash can lose one record and keep a later one, which leaves a gap.
        const saveRecord = async (record: Buffer) => {
          const startCount = crashCount;
          await cluster.clock.waitForDelay(drawBelow(300));
          if (crashCount === startCount || drawBelow(2) === 0) {
            records.set(payload, record);
          }
        };
        recordResult(
          payload,
          gateway.submit({ payload: Buffer.from(payload), recipients: [1], isSealed: false, saveRecord }),
        );
      }
      await cluster.clock.advanceTime(drawBelow(1_200));
      if (drawBelow(5) === 0) {
        await restartGateway();
      }
    }
    cluster.isPaused = false;
    await cluster.waitForResult(Promise.all(pendingResults), 20_000);
    await cluster.clock.advanceTime(2_000);

    const entries = cluster.ledger.listEntries().map((entry) => entry.payload.toString());
    const expectedEntries: string[] = [];
    results.forEach((result, payload) => {
      if (typeof result !== "string") {
        assert.equal(result.status, "final");
        expectedEntries[Number(result.receipt.position)] = payload;
      }
    });
    assert.deepEqual(entries, expectedEntries);
    const inboxEntries: string[] = [];
    while (inboxEntries.length < entries.length) {
      inboxEntries.push(
        ...(await cluster.waitForResult(reader.readBlock()))!.entries.map((entry) => `${entry.plaintext}`),
      );
    }
    assert.deepEqual(inboxEntries, entries);
  });
}
