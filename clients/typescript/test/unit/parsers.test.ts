/** Fuzzes what parses a validator's bytes: a mutated message is rejected with a VerificationError, or changes nothing. */
import assert from "node:assert/strict";
import { test } from "node:test";
import { isDeepStrictEqual } from "node:util";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import fc from "fast-check";
import { createScope } from "../../src/clock.js";
import { Cluster } from "../../src/cluster/cluster.js";
import { DirectoryCache } from "../../src/cluster/directory-cache.js";
import type { LinkPool } from "../../src/cluster/link-pool.js";
import { decodeRecord, encodeRecord } from "../../src/gateway/record.js";
import { VerificationError, verifyCheckpoint } from "../../src/index.js";
import type { Channel } from "../../src/transport/channel.js";
import { decodeAttributes, encodeAttributes } from "../../src/wire/attributes.js";
import { verifyBlocks } from "../../src/wire/block.js";
import { BlsPublicKey } from "../../src/wire/bls.js";
import { createEncodedInstruction } from "../../src/wire/envelope.js";
import { createGenesisCommittee, verifyEpochProof } from "../../src/wire/epoch.js";
import { type InboxChunk, verifyInboxBlocks, verifyInboxHead } from "../../src/wire/inbox.js";
import { PathVerifier, computeRoot } from "../../src/wire/merkle.js";
import { FakeLedger, computePaths, createInboxChunk } from "../support/fake-ledger.js";
import { createCredentials, createGenesis, createPublication, deriveSecret, flipBit } from "../support/fixtures.js";

/** FUZZ_RUNS=5000 runs longer, with a new seed. */
const { FUZZ_RUNS } = process.env;
const PARAMETERS = FUZZ_RUNS === undefined ? { numRuns: 300, seed: 1 } : { numRuns: Number(FUZZ_RUNS) };

const genesis = createGenesis(7);
const credentials = createCredentials("gateway", 0);
const ledger = new FakeLedger(genesis, credentials);
for (const memberIndex of [0, 1, 0]) {
  ledger.publishKey(await createPublication(memberIndex, deriveSecret("encryption", ledger.publications.length)));
}
const blocks = [
  [[1], [2], [1, 2], [1]],
  [[2], [1]],
  [[1], [1]],
].map((recipientSets) => {
  recipientSets.forEach((recipients, index) => ledger.orderInstruction(Buffer.from(`pay ${index}`), { recipients }));
  return ledger.addBlock(1_000 * ledger.blocks.length);
});
const inboxChunks = blocks.map((block) => createInboxChunk(block, 1));

/** Changes one part of a message, as protobuf could deliver it. */
function mutateValue(value: any): fc.Arbitrary<any> {
  if (Buffer.isBuffer(value)) {
    const offsets = fc.nat(value.length - 1);
    return fc.oneof(
      fc.tuple(offsets, fc.nat(7)).map(([byteIndex, bitIndex]) => flipBit(value, byteIndex, bitIndex)),
      fc
        .tuple(offsets, fc.nat(value.length), fc.uint8Array())
        .map(([start, count, inserted]) =>
          Buffer.concat([value.subarray(0, start), inserted, value.subarray(start + count)]),
        ),
      offsets.map((start) => Buffer.concat([value, value.subarray(start)])),
    );
  }
  if (typeof value === "number" || typeof value === "string") {
    const integers = fc.oneof(fc.nat(8), fc.constantFrom(2 ** 31, 2 ** 32 - 1));
    return typeof value === "number" ? integers : fc.oneof(integers, fc.constant(2n ** 64n - 1n)).map(String);
  }
  const changes = Object.keys(value).map((key) =>
    mutateValue(value[key]).map((changed) =>
      Object.assign(Array.isArray(value) ? [...value] : { ...value }, { [key]: changed }),
    ),
  );
  return Array.isArray(value)
    ? fc.oneof(...changes, fc.array(fc.constantFrom(...value), { maxLength: 5 }))
    : fc.oneof(...changes);
}

/** Everything that parse emits must be a prefix of what it emits for the original message. */
async function assertUnforgeable<Message>(
  message: Message,
  parse: (message: Message, emit: (result: unknown) => void) => unknown,
) {
  const expected: unknown[] = [];
  await parse(message, (result) => expected.push(result));
  assert.ok(expected.length > 0);
  const property = fc.asyncProperty(mutateValue(message), async (mutated) => {
    const results: unknown[] = [];
    try {
      await parse(mutated, (result) => results.push(result));
    } catch (error) {
      assert.ok(error instanceof VerificationError, error as Error);
    }
    assert.deepEqual(results, expected.slice(0, results.length));
  });
  await fc.assert(property, PARAMETERS);
}

async function readInbox(chunks: InboxChunk[], memberIndex: number, fromOrdinal: bigint): Promise<bigint[]> {
  const positions = [];
  for await (const block of verifyInboxBlocks(genesis, memberIndex, chunks, fromOrdinal)) {
    positions.push(...block.entries.map((entry) => entry.position));
  }
  return positions;
}

test("the inbox stream", async () => {
  for (const fromOrdinal of [0n, 2n]) {
    await assertUnforgeable(inboxChunks, async (chunks, emit) => {
      for await (const block of verifyInboxBlocks(genesis, 1, chunks, fromOrdinal)) {
        emit(block);
      }
    });
  }
});

test("an inbox block in several chunks, with an omitted entry, and of another member", async () => {
  const [first] = inboxChunks as [InboxChunk];
  const parts = first.entryIndexes.map((index) => ({
    ...first,
    entries: blocks[0]!.entries[index]!.encoded,
    entryIndexes: [index],
  }));
  assert.deepEqual(
    await readInbox(
      parts.map((part, index) => (index === 0 ? part : { ...part, head: null, entryCount: 0 })),
      1,
      1n,
    ),
    [5n, 6n],
  );
  const shortened = parts.slice(1).map((part) => ({ ...part, entryCount: 2 }));
  await assert.rejects(readInbox(shortened, 1, 1n), /differ from their inbox head/);
  await assert.rejects(readInbox([parts[1]!, parts[0]!, parts[2]!], 1, 0n), /differ from their inbox head/);
  await assert.rejects(readInbox([createInboxChunk(blocks[0]!, 2)], 1, 0n), /lacks this head/);
  await assert.rejects(readInbox([{ ...first, head: null }], 1, 0n), /has no head/);
});

test("an inbox block whose count overstates its entries", async () => {
  // The count would otherwise hide that the block before it is omitted.
  await assert.rejects(readInbox([{ ...inboxChunks[1]!, entryCount: 4 }, inboxChunks[2]!], 1, 0n), VerificationError);
});

test("a chunk that continues a block with no entry", async () => {
  const emptyChunk = {
    ...inboxChunks[0]!,
    checkpoint: blocks[0]!.getCheckpoint(),
    entries: Buffer.alloc(0),
    entryIndexes: [],
  };
  await assert.rejects(readInbox([emptyChunk], 1, 0n), /has no entry/);
  await assert.rejects(verifyBlocks(genesis, [emptyChunk, emptyChunk], 0n).next(), /has no entry/);
});

test("inbox heads", () =>
  assertUnforgeable(inboxChunks[1]!.head!, (head, emit) => emit(verifyInboxHead(genesis, 1, head))));

test("the entry stream", async () => {
  const chunks = blocks.map((block) => ({
    checkpoint: block.getCheckpoint(),
    entries: Buffer.concat(block.entries.map((entry) => entry.encoded)),
  }));
  await assertUnforgeable(chunks, async (message, emit) => {
    for await (const block of verifyBlocks(genesis, message, 1n)) {
      emit(block);
    }
  });
});

test("Merkle paths, whatever was verified before", () => {
  for (const leafCount of [2, 5, 11, 16]) {
    const leaves = Array.from({ length: leafCount }, (_value, index) => deriveSecret("leaf", index));
    const validProofs = leaves.map((leaf, index) => ({ leaf, index, path: computePaths(leaves)[index]! }));
    const proofs = fc.oneof(...validProofs.flatMap((proof) => [fc.constant(proof), mutateValue(proof)]));
    const property = fc.property(fc.array(proofs, { maxLength: 30, size: "max" }), (attempts) => {
      const verifier = new PathVerifier(computeRoot(leaves), leafCount);
      for (const proof of attempts) {
        assert.equal(
          verifier.isValidPath(proof.leaf, proof.index, proof.path),
          isDeepStrictEqual(proof, validProofs[proof.index]),
        );
      }
    });
    fc.assert(property, PARAMETERS);
  }
});

test("directory pages", async () => {
  const pages = [0, 2].map((start) => ({
    checkpoint: blocks[0]!.getCheckpoint(),
    version: 3,
    publications: Buffer.concat(ledger.publications.slice(start, start + 2)),
  }));
  await assertUnforgeable(pages, async (message, emit) => {
    const remaining = [...message];
    const callUnary = async (name: string) =>
      name === "GetEpochs" ? { proofs: [] } : (remaining.shift() ?? { checkpoint: Buffer.alloc(0) });
    const { signal } = createScope();
    const cache = new DirectoryCache(new Cluster(genesis, credentials, {}), {} as LinkPool, signal);
    await cache.fetchDirectory({ callUnary } as unknown as Channel, signal);
    if (cache.directory.version > 0) {
      emit(cache.directory);
    }
  });
});

test("epoch proofs", async () => {
  ledger.startEpoch({});
  const first = createGenesisCommittee(genesis);
  const { fixed_votes: _votes, ...parameters } = genesis.document.parameters;
  assert.deepEqual(verifyEpochProof(genesis, first, ledger.epochProofs[0]!).committee, {
    ...first,
    epoch: 1,
    parameters,
  });
  await assertUnforgeable(ledger.epochProofs[0]!, (proof, emit) => emit(verifyEpochProof(genesis, first, proof)));
});

test("checkpoints", () =>
  assertUnforgeable(blocks[0]!.getCheckpoint(), (checkpoint, emit) => emit(verifyCheckpoint(genesis, checkpoint))));

test("a signature that is infinity, outside the subgroup, or has other flags", () => {
  const { Point } = bls12_381.G1;
  const scheme = bls12_381.shortSignatures;
  const secretKey = Buffer.alloc(32, 1);
  const publicKey = new BlsPublicKey(Buffer.from(scheme.getPublicKey(secretKey).toBytes()));
  const message = Buffer.from("message");
  const point = scheme.sign(scheme.hash(message, "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_"), secretKey);
  const signature = Buffer.from(point.toBytes());
  assert.ok(publicKey.isValidSignature(signature, message));
  // (0, 2) has order 3, so adding it leaves the pairing unchanged.
  const { x, y } = point.add(Point.fromAffine({ x: 0n, y: 2n })).toAffine();
  const shifted = Buffer.from(x.toString(16).padStart(96, "0"), "hex");
  shifted[0]! |= 2n * y > Point.Fp.ORDER ? 0xa0 : 0x80;
  const infinity = Buffer.concat([Buffer.from([0xc0]), Buffer.alloc(47)]);
  for (const invalid of [
    shifted,
    infinity,
    Buffer.alloc(48),
    ...[5, 6, 7].map((bitIndex) => flipBit(signature, 0, bitIndex)),
  ]) {
    assert.ok(!publicKey.isValidSignature(invalid, message));
  }
  assert.throws(() => new BlsPublicKey(Buffer.concat([infinity, Buffer.alloc(48)])));
});

const instructionAttributes = fc.record(
  {
    requestDigest: fc.uint8Array({ minLength: 16, maxLength: 16 }).map((digest) => Buffer.from(digest)),
    deadlineMillis: fc.bigInt(0n, 2n ** 62n - 1n),
    recipients: fc.uniqueArray(fc.nat(65_535), { minLength: 1, maxLength: 8 }),
    directoryVersion: fc.nat(),
  },
  { requiredKeys: ["requestDigest"], noNullPrototype: true },
);

test("attributes", () => {
  fc.assert(
    fc.property(instructionAttributes, (attributes) =>
      assert.deepEqual(decodeAttributes(encodeAttributes(attributes)), attributes),
    ),
    PARAMETERS,
  );
  const mutatedItems = instructionAttributes.chain((attributes) => mutateValue(encodeAttributes(attributes)));
  const property = fc.property(mutatedItems, (items) => {
    try {
      decodeAttributes(items);
    } catch (error) {
      assert.ok(error instanceof VerificationError, error as Error);
    }
  });
  fc.assert(property, PARAMETERS);
});

test("records", () => {
  const owner = { genesis, credentials };
  const longs = fc.bigInt(0n, 2n ** 62n - 1n);
  const instructions = fc
    .tuple(instructionAttributes, fc.uint8Array(), longs, longs)
    .map(([attributes, payload, sequence, minOrdinal]) => ({
      ...createEncodedInstruction(Buffer.from(payload), encodeAttributes(attributes)),
      requestDigest: attributes.requestDigest,
      sequence,
      minOrdinal,
    }));
  const roundTrip = fc.property(instructions, (instruction) =>
    assert.deepEqual(decodeRecord(owner, new Uint8Array(encodeRecord(owner, instruction)), 0), instruction),
  );
  fc.assert(roundTrip, PARAMETERS);
  const damagedRecords = instructions
    .map((instruction) => encodeRecord(owner, instruction))
    .chain((record) => mutateValue(record).filter((mutated) => !mutated.equals(record)));
  fc.assert(
    fc.property(damagedRecords, (record) => assert.throws(() => decodeRecord(owner, record, 0), { code: "MALFORMED" })),
    PARAMETERS,
  );
});
