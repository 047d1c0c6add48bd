/** Readers among validators of which f, their own included, fail or lie. All times are virtual. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { type Block, type Entry, EntryReader, type InboxEntry, Keyring } from "../../src/index.js";
import { PayloadSealer } from "../../src/sealing/sealer.js";
import { KeyDirectory } from "../../src/wire/directory.js";
import { FakeCluster } from "../support/fake-cluster.js";
import type { Faults } from "../support/fake-validator.js";
import { createTemporaryDirectory, flipBit, installKey } from "../support/fixtures.js";

type AnyReader = {
  readBlock(timeoutMillis?: number): Promise<Block<Entry | InboxEntry> | undefined>;
  getLastError(): Error | undefined;
};

const READERS: Record<string, (cluster: FakeCluster, fromIndex: bigint) => AnyReader> = {
  EntryReader: (cluster, fromIndex) => cluster.openEntryReader(fromIndex),
  InboxReader: (cluster, fromIndex) => cluster.openInboxReader(undefined, fromIndex),
};

const alterChunks = (alterChunk: (chunk: any) => unknown[]): Faults => ({
  alterReply: (name, reply) => (name.startsWith("Read") ? alterChunk(reply) : [reply]),
});
const failStreams = (code: string): Faults => ({ errorCodes: { ReadEntries: code, ReadInbox: code } });
let chunkCount = 0;

const FAULTS: Record<string, Faults> = {
  "are down": { isDown: true },
  "are frozen": { isFrozen: true },
  "are stale": { maxHeight: 1 },
  "withhold blocks": { isWithholding: true },
  trickle: { messageDelayMillis: 700 },
  "alter entries": alterChunks((chunk) => [{ ...chunk, entries: flipBit(chunk.entries, 57) }]),
  "omit blocks": alterChunks((chunk) => (chunkCount++ % 2 === 0 ? [] : [chunk])),
  "repeat blocks": alterChunks((chunk) => [chunk, chunk]),
  "never finish a block": alterChunks((chunk) => [{ ...chunk, entries: Buffer.alloc(0), entryIndexes: [] }]),
  "forge heads": {
    isWithholding: true,
    alterReply: (_name, reply) => [
      {
        ...reply,
        endOrdinal: "999",
        checkpoint: reply.checkpoint && flipBit(reply.checkpoint, 1),
        head: reply.head && { ...reply.head, endOrdinal: "0" },
      },
    ],
  },
  "claim PRUNED": failStreams("PRUNED"),
  "claim REVOKED": failStreams("REVOKED"),
};

/** Every entry is addressed to the reader's member, so positions and ordinals agree. */
function addEntries(cluster: FakeCluster, count: number): void {
  for (let index = 0; index < count; index++) {
    cluster.ledger.orderInstruction(Buffer.from(`${cluster.ledger.listEntries().length + index}`), { recipients: [1] });
  }
  cluster.addBlock();
}

/** Checks the entries up to endIndex, and that no watermark has claimed a time after a later entry. Returns the worst lag. */
async function readEntries(
  cluster: FakeCluster,
  reader: AnyReader,
  fromIndex: number,
  endIndex: number,
): Promise<number> {
  let watermarkMillis = 0n;
  let maxLagMillis = 0;
  for (let nextIndex = fromIndex; nextIndex < endIndex;) {
    const block = (await reader.readBlock())!;
    for (const entry of block.entries) {
      assert.equal(("entry" in entry ? entry.plaintext! : entry.payload).toString(), `${nextIndex++}`);
      assert.ok(block.header.timestampMillis >= watermarkMillis);
      maxLagMillis = Math.max(maxLagMillis, cluster.getBlockTime() - Number(block.header.timestampMillis));
    }
    assert.equal(block.nextIndex, BigInt(nextIndex));
    assert.ok(block.watermarkMillis >= watermarkMillis);
    watermarkMillis = block.watermarkMillis;
  }
  return maxLagMillis;
}

for (const [readerName, openReader] of Object.entries(READERS)) {
  for (const [description, faults] of Object.entries(FAULTS)) {
    test(`${readerName} continues when f validators ${description}`, async (context) => {
      const cluster = new FakeCluster(context, 7);
      addEntries(cluster, 1);
      const reader = openReader(cluster, 1n);
      await cluster.clock.advanceTime(1_000);
      cluster.injectFaults(1, () => faults);
      [0, 300, 600, 900].forEach((delayMillis) => cluster.clock.startTimer(delayMillis, () => addEntries(cluster, 3)));
      assert.ok((await cluster.waitForResult(readEntries(cluster, reader, 1, 13))) < 4_000);
    });
  }

  test(`${readerName} starts among 21 mixed liars of 64 validators`, async (context) => {
    const cluster = new FakeCluster(context, 64);
    const mixture = Object.values(FAULTS);
    cluster.injectFaults(0, (liarIndex) => mixture[(liarIndex + 2) % mixture.length]!);
    [3, 1, 2].forEach((count) => addEntries(cluster, count));
    await cluster.waitForResult(readEntries(cluster, openReader(cluster, 2n), 2, 6));
  });

  test(`${readerName} leaves a source that delivers steadily, but slower than the cluster`, async (context) => {
    const cluster = new FakeCluster(context);
    cluster.injectFaults(1, () => ({ messageDelayMillis: 600 }));
    const reader = openReader(cluster, 0n);
    for (let index = 0; index < 40; index++) {
      cluster.clock.startTimer(500 * index, () => addEntries(cluster, 1));
    }
    assert.ok((await cluster.waitForResult(readEntries(cluster, reader, 0, 40))) < 3_000);
  });

  test(`${readerName} gets a block that takes long at every validator`, async (context) => {
    const cluster = new FakeCluster(context);
    cluster.setAllFaults({ messageDelayMillis: 10_000 });
    addEntries(cluster, 1);
    await cluster.waitForResult(readEntries(cluster, openReader(cluster, 0n), 0, 1));
  });

  test(`${readerName} advances the watermark while idle, and never past a withheld entry`, async (context) => {
    const cluster = new FakeCluster(context);
    const reader = openReader(cluster, 0n);
    const waitForWatermark = async (minMillis: number) => {
      while ((await reader.readBlock())!.watermarkMillis < minMillis);
    };
    await cluster.waitForResult(waitForWatermark(cluster.getBlockTime() + 5_000));
    cluster.setAllFaults({ isWithholding: true });
    addEntries(cluster, 1);
    assert.equal(await cluster.waitForResult(reader.readBlock(15_000)), undefined);
    assert.match(reader.getLastError()!.message, /index=0 is late/);
    cluster.setAllFaults({});
    assert.equal((await cluster.waitForResult(reader.readBlock()))!.entries.length, 1);
  });

  test(`${readerName} reports PRUNED only after every validator has`, async (context) => {
    const cluster = new FakeCluster(context, 16);
    addEntries(cluster, 1);
    cluster.isPaused = true;
    cluster.setAllFaults(failStreams("PRUNED"));
    const archive = cluster.validators[15]!;
    archive.setFaults({ isFrozen: true });
    const reader = openReader(cluster, 0n);
    assert.equal(await cluster.waitForResult(reader.readBlock(50_000)), undefined);
    assert.match(reader.getLastError()!.message, /^UNAVAILABLE: .* validatorIndexes=15 /);
    archive.setFaults({});
    await cluster.waitForResult(readEntries(cluster, reader, 0, 1));
    archive.setFaults(failStreams("PRUNED"));
    await assert.rejects(cluster.waitForResult(openReader(cluster, 0n).readBlock()), { code: "PRUNED" });
  });

  test(`${readerName} refuses a first index beyond the end, without a watermark`, async (context) => {
    const cluster = new FakeCluster(context);
    addEntries(cluster, 2);
    cluster.injectFaults(1, () => ({ alterReply: (_name, reply) => [{ ...reply, lastSignedRound: "9999" }] }));
    await assert.rejects(cluster.waitForResult(openReader(cluster, 3n).readBlock()), /NOT_FOUND: .* end at index=2/);
  });

  test(`${readerName} accepts a first index beyond the head of a lagging validator`, async (context) => {
    const cluster = new FakeCluster(context);
    cluster.setAllFaults({ isFrozen: true });
    cluster.injectFaults(1, () => ({ maxHeight: 1 }));
    addEntries(cluster, 2);
    const reader = openReader(cluster, 1n);
    assert.equal(await cluster.waitForResult(reader.readBlock(20_000)), undefined);
    cluster.setAllFaults({});
    await cluster.waitForResult(readEntries(cluster, reader, 1, 2));
  });

  test(`${readerName} explains a timeout unless recent heads show that it is idle`, async (context) => {
    const cluster = new FakeCluster(context);
    const reader = openReader(cluster, 0n);
    await cluster.waitForResult(reader.readBlock());
    await cluster.waitForResult(reader.readBlock());
    assert.equal(await cluster.waitForResult(reader.readBlock(100)), undefined);
    assert.equal(reader.getLastError(), undefined);
    cluster.isPaused = true;
    assert.equal(await cluster.waitForResult(reader.readBlock(6_000)), undefined);
    assert.match(reader.getLastError()!.message, /^UNAVAILABLE: no connected validator/);
  });

  test(`${readerName} takes no old head that arrives late for an idle cluster`, async (context) => {
    const cluster = new FakeCluster(context);
    const reader = openReader(cluster, 0n);
    await cluster.waitForResult(reader.readBlock());
    cluster.isPaused = true;
    const oldMillis = cluster.getBlockTime() + 1;
    while ((await cluster.waitForResult(reader.readBlock(10_000))) !== undefined);
    cluster.ledger.addBlock(oldMillis);
    assert.notEqual(await cluster.waitForResult(reader.readBlock(10_000)), undefined);
    assert.equal(await cluster.waitForResult(reader.readBlock(100)), undefined);
    assert.match(String(reader.getLastError()), /UNAVAILABLE: no connected validator/);
  });

  test(`${readerName} reports a revocation that f + 1 validators claim`, async (context) => {
    const cluster = new FakeCluster(context);
    cluster.setAllFaults({ errorCodes: { "*": "REVOKED" } });
    cluster.validators.slice(2).forEach((validator) => validator.setFaults({ isFrozen: true }));
    await assert.rejects(cluster.waitForResult(openReader(cluster, 0n).readBlock()), { code: "REVOKED" });
  });
}

test("buffers a bounded amount for an application that does not read, and keeps its source", async (context) => {
  const cluster = new FakeCluster(context);
  let sentCount = 0;
  cluster.setAllFaults(alterChunks((chunk) => (sentCount++, [chunk])));
  const reader = cluster.openEntryReader(0n);
  await cluster.clock.advanceTime(1_000);
  for (let index = 0; index < 8; index++) {
    cluster.ledger.orderInstruction(Buffer.alloc(4 << 20));
    cluster.addBlock();
  }
  await cluster.clock.advanceTime(20_000);
  assert.deepEqual([sentCount, reader.getSourceIndex()], [4, 1]);
  const pendingRead = reader.readBlock();
  await assert.rejects(reader.readBlock(), /in progress/);
  await pendingRead;
  reader.close();
  await assert.rejects(reader.readBlock(), { code: "CLOSED" });
});

test("returns a removed member's buffered entries before REVOKED, although they need the directory", async (context) => {
  const cluster = new FakeCluster(context);
  const keyringDirectory = createTemporaryDirectory(context);
  await cluster.publishKey(0);
  await installKey(keyringDirectory, await cluster.publishKey(1));
  const { ledger, gatewayCredentials, clock } = cluster;
  const sealer = new PayloadSealer(ledger.genesis.clusterId, gatewayCredentials.clientId, 0, clock);
  const directory = KeyDirectory.EMPTY.addPublications(Buffer.concat(ledger.publications));
  const { payload, directoryVersion } = await sealer.sealPayload(directory, [1], Buffer.from("0"));
  ledger.orderInstruction(payload, { recipients: [1], directoryVersion });
  const reader = cluster.openInboxReader(Keyring.open(keyringDirectory), 0n);
  await clock.advanceTime(2_000);
  cluster.setAllFaults({ errorCodes: { "*": "REVOKED" } });
  await clock.advanceTime(2_000);
  await cluster.waitForResult(readEntries(cluster, reader, 0, 1));
  const readForever = async () => {
    for (;;) await reader.readBlock();
  };
  await assert.rejects(cluster.waitForResult(readForever()), { code: "REVOKED" });
});

test("ends a removed member's inbox at its last head, although no validator reports that", async (context) => {
  const cluster = new FakeCluster(context, 7);
  addEntries(cluster, 2);
  cluster.ledger.startEpoch({ members: cluster.ledger.committee.members.filter((member) => member.memberIndex !== 1) });
  const reader = cluster.openInboxReader(undefined, 0n);
  await cluster.waitForResult(readEntries(cluster, reader, 0, 2));
  const readForever = async () => {
    for (;;) await reader.readBlock();
  };
  await assert.rejects(cluster.waitForResult(readForever()), { code: "REVOKED" });
});

test("learns a removed member's last head, although the streams' refusals precede the next poll", async (context) => {
  const cluster = new FakeCluster(context, 7);
  addEntries(cluster, 2);
  const reader = cluster.openInboxReader(undefined, 0n);
  await cluster.waitForResult(readEntries(cluster, reader, 0, 2));
  await cluster.clock.advanceTime(2_100);
  cluster.ledger.startEpoch({ members: cluster.ledger.committee.members.filter((member) => member.memberIndex !== 1) });
  cluster.setAllFaults({ errorCodes: { ReadInbox: "REVOKED" } });
  // The removed member's own validator, which is the source, ends its stream.
  cluster.validators[1]!.setFaults({ isDown: true });
  const readForever = async () => {
    for (;;) await reader.readBlock();
  };
  await assert.rejects(cluster.waitForResult(readForever()), { code: "REVOKED", message: /the member is removed/ });
});

test("serves timers between the blocks that have arrived together", async (context) => {
  const cluster = new FakeCluster(context);
  [1, 1, 1, 1, 1].forEach((count) => addEntries(cluster, count));
  const events: string[] = [];
  const { environment, ledger, readerCredentials, clock } = cluster;
  const openChannel: typeof environment.openChannel = async (...parameters) => ({
    ...(await environment.openChannel(...parameters)),
    async *openStream(): AsyncGenerator<any> {
      for (const block of ledger.blocks.slice(1, 6)) {
        events.push("block");
        clock.startTimer(0, () => events.push("timer"));
        yield { checkpoint: block.getCheckpoint(), entries: block.entries[0]!.encoded };
      }
    },
  });
  const reader = EntryReader.open(ledger.genesis, readerCredentials, 0n, {
    environment: { ...environment, openChannel },
  });
  context.after(() => reader.close());
  await cluster.waitForResult(readEntries(cluster, reader, 0, 5));
  assert.deepEqual(events.slice(0, 5), ["block", "timer", "block", "timer", "block"]);
});

test("leaves a source that limits a catch-up to little more than real time", async (context) => {
  const cluster = new FakeCluster(context, 7);
  for (let index = 0; index < 60; index++) {
    addEntries(cluster, 1);
    await cluster.clock.advanceTime(1_000);
  }
  cluster.injectFaults(1, () => ({ messageDelayMillis: 600 }));
  const startMillis = cluster.clock.getMillis();
  await cluster.waitForResult(readEntries(cluster, cluster.openEntryReader(0n), 0, 60));
  assert.ok(cluster.clock.getMillis() - startMillis < 15_000);
});

test("opens no further stream while its buffer is full", async (context) => {
  const cluster = new FakeCluster(context);
  let sentCount = 0;
  cluster.setAllFaults(alterChunks((chunk) => (sentCount++, [chunk])));
  for (let index = 0; index < 6; index++) {
    cluster.ledger.orderInstruction(Buffer.alloc(4 << 20));
    cluster.addBlock();
  }
  const reader = cluster.openEntryReader(0n);
  await cluster.clock.advanceTime(2_000);
  cluster.validators[reader.getSourceIndex()!]!.setFaults({ isDown: true });
  await cluster.clock.advanceTime(5_000);
  assert.equal(sentCount, 4);
});

test("passes a hostile sender's entries, and stops the watermark at an entry whose key is missing", async (context) => {
  const cluster = new FakeCluster(context);
  const keyringDirectory = createTemporaryDirectory(context);
  const sealer = new PayloadSealer(
    cluster.ledger.genesis.clusterId,
    cluster.gatewayCredentials.clientId,
    0,
    cluster.clock,
  );
  const orderSealed = async (alterPayload = (payload: Buffer) => payload) => {
    const directory = KeyDirectory.EMPTY.addPublications(Buffer.concat(cluster.ledger.publications));
    const { payload, directoryVersion } = await sealer.sealPayload(directory, [1], Buffer.from("pay A 10"));
    cluster.ledger.orderInstruction(alterPayload(payload), { recipients: [1], directoryVersion });
    await cluster.clock.advanceTime(1_000);
  };
  await cluster.publishKey(0);
  await installKey(keyringDirectory, await cluster.publishKey(1));
  await orderSealed((payload) => flipBit(payload, 0));
  await orderSealed((payload) => payload.subarray(0, 100));
  await orderSealed();
  const laterKey = await cluster.publishKey(1);
  await orderSealed();
  await orderSealed();
  // Its own validator streams the inbox, but never supplies the directory.
  cluster.injectFaults(1, () => ({ alterReply: (name, reply) => (name === "GetDirectory" ? [] : [reply]) }));
  const reader = cluster.openInboxReader(Keyring.open(keyringDirectory), 0n);
  const blocks: Block<InboxEntry>[] = [];
  while (blocks.length < 6) {
    if (blocks.length === 4) {
      await installKey(keyringDirectory, laterKey);
    }
    blocks.push((await cluster.waitForResult(reader.readBlock()))!);
  }
  assert.deepEqual(
    blocks.flatMap((block) => block.entries.map((entry) => `${entry.ordinal} ${entry.status}`)),
    ["0 invalid", "1 invalid", "2 valid", "3 key_unavailable", "4 valid"],
  );
  assert.equal(blocks[5]!.watermarkMillis, blocks[3]!.header.timestampMillis);
});

test("reads within 2 s after outages of 25 s or more", async (context) => {
  for (let outageMillis = 25_000; outageMillis <= 32_000; outageMillis += 1_000) {
    const cluster = new FakeCluster(context);
    const reader = cluster.openEntryReader(0n);
    cluster.setAllFaults({ isDown: true });
    cluster.ledger.orderInstruction(Buffer.from("pay A 10"));
    await cluster.clock.advanceTime(outageMillis);
    cluster.setAllFaults({});
    assert.equal((await cluster.waitForResult(reader.readBlock(), 2_000))!.entries.length, 1);
  }
});
