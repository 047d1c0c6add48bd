/** Measures submission and reading at a running test cluster, and checks every result. Arguments: count, payload bytes. */
import assert from "node:assert/strict";
import { EntryReader, Gateway, InboxReader, type Instruction, Keyring } from "../src/index.js";
import {
  gatewayCredentials,
  genesis,
  getKeyringDirectory,
  publishKey,
  readerCredentials,
  submitUntilAccepted,
} from "./support/real-cluster.js";

const [instructionCount = 100_000, payloadBytes = 300] = process.argv.slice(2).map(Number);
const CONCURRENT_SENDER_COUNT = 8_192;

function createPayload(index: number): Buffer {
  const payload = Buffer.alloc(payloadBytes, index);
  payload.writeUInt32BE(index);
  return payload;
}

async function measureRate(name: string, runTask: () => Promise<void>): Promise<void> {
  const [startMillis, startUsage] = [performance.now(), process.cpuUsage()];
  await runTask();
  const { user, system } = process.cpuUsage(startUsage);
  const perSecond = Math.round((1000 * instructionCount) / (performance.now() - startMillis));
  console.log(
    JSON.stringify({ name, per_second: perSecond, cpu_micros_each: Math.round((user + system) / instructionCount) }),
  );
}

/** Returns the first position, and the payload index by position from there. */
async function submitPayloads(gateway: Gateway, name: string, fields: Partial<Instruction>) {
  const { receipt } = await gateway.submit({ payload: createPayload(0), ...fields });
  const indexes: number[] = [];
  let nextIndex = 0;
  const runSender = async () => {
    while (nextIndex < instructionCount) {
      const index = nextIndex++;
      const outcome = await submitUntilAccepted(gateway, { payload: createPayload(index), ...fields });
      assert.equal(outcome.status, "final");
      indexes[Number(outcome.receipt.position - receipt.position) - 1] = index;
    }
  };
  await measureRate(
    name,
    async () => void (await Promise.all(Array.from({ length: CONCURRENT_SENDER_COUNT }, runSender))),
  );
  return { firstPosition: receipt.position + 1n, indexes };
}

await Promise.all([publishKey(0), publishKey(1)]);
const inboxReader = InboxReader.open(genesis, readerCredentials, Keyring.open(getKeyringDirectory(0)), 0n);
let firstOrdinal = 0n;
for (let block = await inboxReader.readBlock(); block!.entries.length > 0; block = await inboxReader.readBlock()) {
  firstOrdinal = block!.nextIndex;
}
inboxReader.close();

const gateway = await Gateway.open(genesis, gatewayCredentials, { sharesKeyBlocks: true });
const plain = await submitPayloads(gateway, "submit plain", {});
const sealed = await submitPayloads(gateway, "submit sealed", { recipients: [0, 1] });
console.log(JSON.stringify(gateway.getStatistics()));
gateway.close();

await measureRate("read order", async () => {
  const reader = EntryReader.open(genesis, readerCredentials, plain.firstPosition);
  for (let readCount = 0; readCount < instructionCount;) {
    for (const entry of (await reader.readBlock())!.entries) {
      assert.ok(entry.payload.equals(createPayload(plain.indexes[readCount++]!)));
    }
  }
  reader.close();
});
await measureRate("read sealed inbox", async () => {
  const reader = InboxReader.open(genesis, readerCredentials, Keyring.open(getKeyringDirectory(0)), firstOrdinal + 1n);
  for (let readCount = 0; readCount < instructionCount;) {
    for (const entry of (await reader.readBlock())!.entries) {
      assert.ok(entry.plaintext!.equals(createPayload(sealed.indexes[readCount++]!)));
    }
  }
  reader.close();
});
