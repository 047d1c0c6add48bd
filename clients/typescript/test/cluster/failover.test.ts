/** Kills and freezes the test cluster's validators under load. No assertion depends on time. */
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { EntryReader, InboxReader } from "../../src/index.js";
import {
  closeAfterTest,
  directory,
  genesis,
  openGateway,
  parseJsonLines,
  readUntil,
  readerCredentials,
  runCommand,
  submitUntilAccepted,
} from "../support/real-cluster.js";

const OPTIONS = { timeout: 600_000 };
/** Above every resend timeout. */
const PAUSE_MILLIS = 4_000;
const CONCURRENT_SENDER_COUNT = 50;

/** Also waits until every validator is ready. */
const startValidators = () => runCommand(["cluster", "start", `--dir=${directory}`]);

async function listProcessIds(): Promise<number[]> {
  await startValidators();
  return parseJsonLines(await runCommand(["cluster", "status", `--dir=${directory}`])).map((status) => status.pid);
}

/** Keeps instructions in flight, and two readers open, from before the fault until 500 have become final after it. */
async function checkLoad(context: TestContext, injectFault: () => unknown): Promise<void> {
  const gateway = await openGateway(context);
  const { receipt: firstReceipt } = await submitUntilAccepted(gateway, { payload: Buffer.from("start") });
  const prefix = randomUUID();
  const lastPayload = Buffer.from(`${prefix} end`);
  const entryReader = closeAfterTest(context, EntryReader.open(genesis, readerCredentials, firstReceipt.position));
  const inboxReader = closeAfterTest(context, InboxReader.open(genesis, readerCredentials, undefined, 0n));
  const reads = Promise.all([
    readUntil(entryReader, (entry) => entry.payload.equals(lastPayload)),
    readUntil(inboxReader, ({ entry }) => entry.payload.equals(lastPayload)).then((entries) =>
      entries.map(({ entry }) => entry),
    ),
  ]);
  const expectedEntries: [bigint, string][] = [];
  const submitPayload = async (payload: Buffer) => {
    const { status, receipt } = await submitUntilAccepted(gateway, { payload, recipients: [0], isSealed: false });
    assert.equal(status, "final");
    expectedEntries.push([receipt.position, payload.toString()]);
  };
  let submittedCount = 0;
  let endCount = Infinity;
  const runSender = async () => {
    while (submittedCount < endCount) {
      const index = submittedCount++;
      const outcome = submitPayload(Buffer.from(`${prefix} ${index}`));
      if (index === 200) {
        await injectFault();
        endCount = submittedCount + 500;
      }
      await outcome;
    }
  };
  await Promise.all(Array.from({ length: CONCURRENT_SENDER_COUNT }, runSender));
  await submitPayload(lastPayload);
  expectedEntries.sort(([left], [right]) => Number(left - right));
  for (const entries of await reads) {
    const ownEntries = entries.filter((entry) => entry.payload.includes(prefix));
    assert.deepEqual(
      ownEntries.map((entry) => [entry.position, entry.payload.toString()]),
      expectedEntries,
    );
  }
}

function freezeProcess(context: TestContext, processId: number): void {
  context.after(() => process.kill(processId, "SIGCONT"));
  process.kill(processId, "SIGSTOP");
}

test("pays and reads everything once while its own validator is frozen", OPTIONS, async (context) => {
  const [processId] = await listProcessIds();
  await checkLoad(context, () => freezeProcess(context, processId!));
  // New clients start without it too.
  await checkLoad(context, () => {});
});

test("pays and reads everything once when its own validator is killed", OPTIONS, async (context) => {
  const [processId] = await listProcessIds();
  context.after(startValidators);
  await checkLoad(context, () => process.kill(processId!, "SIGKILL"));
});

test("loses nothing while no quorum runs", OPTIONS, async (context) => {
  const processIds = (await listProcessIds()).slice(0, 2);
  await checkLoad(context, async () => {
    processIds.forEach((processId) => freezeProcess(context, processId));
    await sleep(PAUSE_MILLIS);
    processIds.forEach((processId) => process.kill(processId, "SIGCONT"));
  });
});

test("pays a saved record once, wherever its process stopped", OPTIONS, async (context) => {
  await startValidators();
  const records: Buffer[] = [];
  const saveRecord = (record: Buffer) => void records.push(record);
  const prefix = randomUUID();
  const gateway = await openGateway(context);
  const createPayment = (index: number) => ({ payload: Buffer.from(`${prefix} ${index}`), saveRecord });
  const first = await submitUntilAccepted(gateway, createPayment(0));
  // The gateway closes while payment 1 is somewhere between its record and its outcome, and before payment 2 is signed.
  const racing = submitUntilAccepted(gateway, createPayment(1)).catch((error) =>
    assert.equal(error.code, "OUTCOME_UNKNOWN"),
  );
  while (records.length < 2) {
    await sleep(10);
  }
  const saveAndClose = (record: Buffer) => (saveRecord(record), gateway.close());
  await assert.rejects(submitUntilAccepted(gateway, { ...createPayment(2), saveRecord: saveAndClose }), {
    code: "OUTCOME_UNKNOWN",
  });
  await racing;

  const resumed = await openGateway(context, { records });
  const outcomes = await Promise.all(resumed.resumedOutcomes);
  assert.deepEqual(outcomes[0], first);
  const last = await submitUntilAccepted(resumed, { payload: Buffer.from("end") });
  const reader = closeAfterTest(context, EntryReader.open(genesis, readerCredentials, first.receipt.position));
  const entries = await readUntil(reader, (entry) => entry.position === last.receipt.position);
  assert.deepEqual(
    new Set(
      entries.filter((entry) => entry.payload.includes(prefix)).map((entry) => `${entry.position} ${entry.payload}`),
    ),
    new Set([0, 1, 2].map((index) => `${outcomes[index]!.receipt.position} ${prefix} ${index}`)),
  );
});
