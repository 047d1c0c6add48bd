/** Overloads the test cluster, whose units an epoch has made small. No assertion depends on time. */
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { type ClientError, EntryReader } from "../../src/index.js";
import {
  closeAfterTest,
  genesis,
  openGateway,
  readUntil,
  readerCredentials,
  reconfigureCluster,
  submitUntilAccepted,
} from "../support/real-cluster.js";

const PAYLOAD_BYTES = 8_000;

test(
  "follows an epoch, refuses its overload unsigned, and pays all that it accepts",
  { timeout: 600_000 },
  async (context) => {
    const gateway = await openGateway(context);
    const { parameters } = genesis.document;
    context.after(() => reconfigureCluster(`--set=max_unit_bytes=${parameters.max_unit_bytes}`));
    await reconfigureCluster(`--set=max_unit_bytes=${parameters.max_envelope_bytes + 4}`);
    const first = await submitUntilAccepted(gateway, { payload: Buffer.from("start") });

    const prefix = randomUUID();
    const expectedPayloads = new Map<bigint, Buffer>();
    const results: Promise<unknown>[] = [];
    let refusedCount = 0;
    const submitPayload = async () => {
      const payload = Buffer.alloc(PAYLOAD_BYTES, `${prefix} ${results.length} `);
      let isSaved = false;
      try {
        const { status, receipt } = await gateway.submit({ payload, saveRecord: () => void (isSaved = true) });
        assert.equal(status, "final");
        expectedPayloads.set(receipt.position, payload);
      } catch (error) {
        assert.ok(["OVERLOADED", "UNAVAILABLE"].includes((error as ClientError).code) && !isSaved, error as Error);
        refusedCount += Number((error as Error).message.includes("the cluster is overloaded"));
      }
    };
    // Four units of eight payloads in each round take several hundred per second. The offered rate rises without limit.
    for (let burstCount = 50; refusedCount < 1_000 && !context.signal.aborted; burstCount++) {
      for (let index = 0; index < burstCount; index++) {
        results.push(submitPayload());
      }
      await sleep(50);
    }
    await Promise.all(results);
    const last = await submitUntilAccepted(gateway, { payload: Buffer.from("end") });
    assert.equal(last.sequence, first.sequence + BigInt(expectedPayloads.size) + 1n);

    const reader = closeAfterTest(context, EntryReader.open(genesis, readerCredentials, first.receipt.position));
    const entries = await readUntil(reader, (entry) => entry.position === last.receipt.position);
    const ownEntries = entries.filter((entry) => entry.payload.includes(prefix));
    assert.deepEqual(new Map(ownEntries.map((entry) => [entry.position, entry.payload])), expectedPayloads);
  },
);
