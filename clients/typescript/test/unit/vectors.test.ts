import assert from "node:assert/strict";
import { X509Certificate } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import type { EntryChunk } from "../../src/wire/block.js";
import { createEncodedInstruction, signEnvelope } from "../../src/wire/envelope.js";
import type { LeafProof } from "../../src/wire/receipt.js";
import { computeHash, createSignedMessage } from "../../src/wire/encoding.js";
import { createGenesisCommittee, verifyEpochProof } from "../../src/wire/epoch.js";
import {
  Credentials,
  Genesis,
  VerificationError,
  verifyCheckpoint,
  verifyEntries,
  verifyReceipts,
} from "../../src/index.js";
import { verifyEndorsement } from "../../src/transport/tls.js";
import { flipBit, vectors } from "../support/fixtures.js";

const parseHex = (hex: string) => Buffer.from(hex, "hex");
const genesis = new Genesis(vectors.genesis);
const credentials = new Credentials("gateway", vectors.gateway.member_index, vectors.gateway.key_file);
const checkpoint = parseHex(vectors.block.checkpoint);
const entries = parseHex(vectors.block.entries);
const parseProof = (proof: { leaf: string; merkle_path: string }) => ({
  leaf: parseHex(proof.leaf),
  merklePath: parseHex(proof.merkle_path),
});
const proofs: LeafProof[] = vectors.block.proofs.map(parseProof);

async function readPayloads(chunks: EntryChunk[], fromPosition: bigint): Promise<string[]> {
  const payloads = [];
  for await (const entry of verifyEntries(genesis, chunks, fromPosition)) {
    payloads.push(entry.payload.toString());
  }
  return payloads;
}

test("computes the cluster ID, client ID, token and envelope", () => {
  assert.equal(genesis.clusterId.toString("hex"), vectors.cluster_id);
  assert.equal(credentials.clientId.toString("hex"), vectors.gateway.client_id);
  const token = credentials.signToken(genesis.clusterId, vectors.token.validator_index);
  assert.equal(token.toString("hex"), vectors.token.encoded);
  const instructions = vectors.envelope.payloads.map((text: string) => createEncodedInstruction(Buffer.from(text)));
  const content = { isOrdered: true, firstSequence: BigInt(vectors.envelope.first_sequence), instructions };
  const signInVersion = (version: number) => signEnvelope(credentials, genesis.clusterId, content, version).encoded;
  assert.equal(signInVersion(3).toString("hex"), vectors.envelope.encoded);
  assert.equal(signInVersion(4).toString("hex"), vectors.version_4.envelope);
});

test("verifies a version 4 block, and its attributes", async () => {
  const { block, checkpoint_public_key, request_digest } = vectors.version_4;
  const blockGenesis = Object.assign(new Genesis(vectors.genesis), {
    document: { ...vectors.genesis, checkpoint_public_key },
  });
  const chunk = { checkpoint: parseHex(block.checkpoint), entries: parseHex(block.entries) };
  const receipts = verifyReceipts(blockGenesis, { checkpoint: chunk.checkpoint, proofs: block.proofs.map(parseProof) });
  const expectedAttributes = [
    { session: { number: 1n, nonce: parseHex("0000000000000007"), firstSequence: 0n, usedSession: 0n } },
    { requestDigest: parseHex(request_digest), recipients: [1, 3], directoryVersion: 2 },
  ];
  assert.deepEqual(
    receipts.map((receipt) => receipt.attributes),
    expectedAttributes,
  );
  const entryAttributes = [];
  for await (const entry of verifyEntries(blockGenesis, [chunk], 0n)) {
    entryAttributes.push(entry.attributes);
  }
  assert.deepEqual(entryAttributes, expectedAttributes);
  const altered = { ...chunk, entries: flipBit(chunk.entries, chunk.entries.length - 1) };
  await assert.rejects(verifyEntries(blockGenesis, [altered], 0n).next(), VerificationError);
});

test("accepts a certificate only for its validator and cluster", () => {
  const certificate = new X509Certificate(parseHex(vectors.tls.certificate));
  verifyEndorsement(genesis, vectors.tls.validator_index, certificate);
  assert.throws(() => verifyEndorsement(genesis, vectors.tls.validator_index + 1, certificate), VerificationError);
  const otherGenesis = new Genesis({ ...vectors.genesis, timestamp_millis: 1 });
  assert.throws(() => verifyEndorsement(otherGenesis, vectors.tls.validator_index, certificate), VerificationError);
});

test("verifies receipts and rejects altered ones", () => {
  assert.equal(verifyCheckpoint(genesis, checkpoint).digest.toString("hex"), vectors.block.header_digest);
  const sequences = verifyReceipts(genesis, { checkpoint, proofs }).map((receipt) => receipt.sequence);
  assert.deepEqual(sequences, [0n, 1n, 2n, 3n, 4n]);
  const { leaf, merklePath } = proofs[0]!;
  for (const batch of [
    { checkpoint: flipBit(checkpoint, 7), proofs },
    { checkpoint: flipBit(checkpoint, 200), proofs },
    { checkpoint, proofs: [{ leaf: flipBit(leaf, 7), merklePath }] },
    { checkpoint, proofs: [{ leaf, merklePath: flipBit(merklePath, 0) }] },
    { checkpoint, proofs: [{ leaf, merklePath: Buffer.concat([merklePath, merklePath]) }] },
  ]) {
    assert.throws(() => verifyReceipts(genesis, batch), VerificationError);
  }
});

test("rejects a batch with no proof or too many before its signature check", () => {
  for (const proofCount of [0, 1025]) {
    const batch = { checkpoint: flipBit(checkpoint, 200), proofs: Array(proofCount).fill(proofs[0]) };
    assert.throws(() => verifyReceipts(genesis, batch), new RegExp(`proofCount=${proofCount};`));
  }
});

test("verifies entries and rejects altered, surplus and repeated ones", async () => {
  const chunk = { checkpoint, entries };
  assert.deepEqual(await readPayloads([chunk], 0n), vectors.envelope.payloads);
  assert.deepEqual(await readPayloads([chunk], 3n), vectors.envelope.payloads.slice(3));
  for (const chunks of [
    [{ checkpoint, entries: flipBit(entries, entries.length - 1) }],
    [{ checkpoint, entries: Buffer.concat([entries, entries]) }],
    [chunk, chunk],
  ]) {
    await assert.rejects(readPayloads(chunks, 0n), VerificationError);
  }
});

test("rejects a repeated empty block", async () => {
  const scheme = bls12_381.shortSignatures;
  const secretKey = Buffer.alloc(32, 1);
  const ownGenesis = new Genesis({ ...vectors.genesis, checkpoint_public_key: scheme.getPublicKey(secretKey).toHex() });
  const header = Buffer.alloc(168);
  const message = createSignedMessage(ownGenesis.clusterId, "checkpoint", computeHash("block", header));
  const signature = scheme.sign(scheme.hash(message, "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_"), secretKey);
  const chunk = { checkpoint: Buffer.concat([header, signature.toBytes()]), entries: Buffer.alloc(0) };
  assert.equal((await verifyEntries(ownGenesis, [chunk], 0n).next()).done, true);
  await assert.rejects(verifyEntries(ownGenesis, [chunk, chunk], 0n).next(), /height=0 does not follow height=0/);
});

// From a test cluster whose epoch 2 replaced the keys of validators 2 and 3.
const epochVectors = JSON.parse(
  readFileSync(new URL("../../../test/unit/epoch-vectors.json", import.meta.url), "utf8"),
);
const epochGenesis = new Genesis(epochVectors.genesis);
const epochProofs: Buffer[] = epochVectors.epoch_proofs.map(parseHex);

test("follows epoch proofs to a replaced key, which endorses the certificate beside the old one", () => {
  const first = createGenesisCommittee(epochGenesis);
  const newest = epochProofs.reduce(
    (previous, proof) => verifyEpochProof(epochGenesis, previous, proof).committee,
    first,
  );
  assert.equal(newest.epoch, 2);
  assert.deepEqual(
    newest.members.map((member, index) => member.validatorKey.equals(first.members[index]!.validatorKey)),
    [true, true, false, false],
  );
  const certificate = new X509Certificate(parseHex(epochVectors.tls.certificate));
  verifyEndorsement(epochGenesis, 2, certificate, first.members[2]!.validatorKey);
  verifyEndorsement(epochGenesis, 2, certificate, newest.members[2]!.validatorKey);
  assert.throws(
    () => verifyEndorsement(epochGenesis, 2, certificate, newest.members[3]!.validatorKey),
    VerificationError,
  );
});

test("rejects an epoch proof that is out of order, altered or approved by other keys", () => {
  const first = createGenesisCommittee(epochGenesis);
  assert.throws(() => verifyEpochProof(epochGenesis, first, epochProofs[1]!), /does not start epoch=1/);
  const keyOffset = epochProofs[0]!.indexOf(first.members[0]!.validatorKey);
  assert.throws(
    () => verifyEpochProof(epochGenesis, first, flipBit(epochProofs[0]!, keyOffset)),
    /does not start epoch=1/,
  );
  const members = first.members.map((member, index) =>
    index < 2 ? member : { ...member, memberKey: member.validatorKey },
  );
  assert.throws(
    () => verifyEpochProof(epochGenesis, { ...first, members }, epochProofs[0]!),
    /approvalCount=[12]; expected 3/,
  );
});
