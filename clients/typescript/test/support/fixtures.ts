/** Keys and signed structures of a cluster that exists only in tests. */
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { ed25519 } from "@noble/curves/ed25519.js";
import { Credentials, Genesis } from "../../src/index.js";
import { deriveKeyPair } from "../../src/sealing/hpke.js";
import {
  ZERO_DIGEST,
  computeHash,
  createEpochSignedMessage,
  createSignedMessage,
  encodeBytes,
  encodeInteger,
  encodeList,
  encodeLong,
} from "../../src/wire/encoding.js";
import type { Committee } from "../../src/wire/epoch.js";
import { LEADING_PARAMETERS, TRAILING_PARAMETERS } from "../../src/wire/genesis.js";

export const vectors = JSON.parse(
  readFileSync(new URL("../../../../../docs/wire-vectors.json", import.meta.url), "utf8"),
);
const CHECKPOINT_SECRET = Buffer.alloc(32, 1);
const bls = bls12_381.shortSignatures;

export function deriveSecret(name: string, index: number): Buffer {
  return computeHash(name, encodeInteger(index, 4));
}

const publicKeys = new Map<string, Uint8Array>();

export function derivePublicKey(name: string, index: number): Buffer {
  const cacheKey = `${name} ${index}`;
  if (!publicKeys.has(cacheKey)) {
    publicKeys.set(cacheKey, ed25519.getPublicKey(deriveSecret(name, index)));
  }
  return Buffer.from(publicKeys.get(cacheKey)!);
}

export function formatKeyFile(secret: Buffer): string {
  return `nauset-secret-key-v1 ${secret.toString("hex")}\n`;
}

export function createCredentials(role: "gateway" | "reader", memberIndex: number): Credentials {
  return new Credentials(role, memberIndex, formatKeyFile(deriveSecret(role, memberIndex)));
}

export function createGenesis(validatorCount: number, overrides: object = {}): Genesis {
  return new Genesis({
    ...vectors.genesis,
    format_version: 2,
    protocol_version: 4,
    checkpoint_public_key: bls.getPublicKey(CHECKPOINT_SECRET).toHex(),
    members: Array.from({ length: validatorCount }, (_value, index) => ({
      ...vectors.genesis.members[0],
      name: `bank-${index}`,
      client_address: `validator-${index}.invalid:1`,
      validator_public_key: derivePublicKey("validator", index).toString("hex"),
      member_public_key: derivePublicKey("member", index).toString("hex"),
    })),
    ...overrides,
  });
}

const ZERO_HEADER_FIELDS = {
  height: 1,
  firstPosition: 0,
  entryCount: 0,
  payloadBytes: 0,
  entryRoot: ZERO_DIGEST,
  batchDigest: ZERO_DIGEST,
  timestampMillis: 0,
  inboxRoot: ZERO_DIGEST,
  directoryDigest: ZERO_DIGEST,
};

export function encodeHeader(overrides: Partial<typeof ZERO_HEADER_FIELDS>): Buffer {
  const fields = { ...ZERO_HEADER_FIELDS, ...overrides };
  return Buffer.concat([
    Buffer.from([0x84]),
    encodeLong(BigInt(fields.height)),
    ZERO_DIGEST,
    encodeLong(BigInt(fields.firstPosition)),
    encodeInteger(fields.entryCount, 4),
    encodeLong(BigInt(fields.payloadBytes)),
    fields.entryRoot,
    fields.batchDigest,
    encodeLong(BigInt(fields.timestampMillis)),
    Buffer.alloc(32 + 4),
    fields.inboxRoot,
    fields.directoryDigest,
  ]);
}

export function signCheckpoint(genesis: Genesis, overrides: Partial<typeof ZERO_HEADER_FIELDS>): Buffer {
  const header = encodeHeader(overrides);
  const message = createSignedMessage(genesis.clusterId, "checkpoint", computeHash("block", header));
  const signature = bls.sign(bls.hash(message, "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_"), CHECKPOINT_SECRET);
  return Buffer.concat([header, signature.toBytes()]);
}

export function createEpochProof(genesis: Genesis, previous: Committee, next: Committee): Buffer {
  const encodeString = (text: string) => encodeBytes(Buffer.from(text));
  const members = next.members.map(({ memberIndex, name, clientAddress, validatorKey, memberKey }) =>
    Buffer.concat([
      encodeInteger(memberIndex, 2),
      ...[name, "peer:1", clientAddress].map(encodeString),
      validatorKey,
      memberKey,
      Buffer.alloc(1),
    ]),
  );
  const statement = Buffer.concat([
    Buffer.alloc(1 + 8),
    encodeInteger(next.epoch, 4),
    encodeInteger(next.protocolVersion, 2),
    ...LEADING_PARAMETERS.map((name) => encodeInteger(next.parameters[name], 4)),
    encodeString("110"),
    ...TRAILING_PARAMETERS.map((name) => encodeInteger(next.parameters[name], 4)),
    encodeList(members),
    encodeInteger(next.nextMemberIndex, 2),
    Buffer.alloc(1 + 8),
  ]);
  const startDigest = computeHash("control-record", statement);
  const message = createEpochSignedMessage(genesis.clusterId, previous.epoch, "control-record", startDigest);
  const approvals = previous.members.map(({ memberIndex }) =>
    Buffer.concat([encodeInteger(memberIndex, 2), ed25519.sign(message, deriveSecret("member", memberIndex))]),
  );
  const keys = Buffer.alloc(2 * 96 + 2 * 4);
  const readyDigest = computeHash("control-record", encodeInteger(3, 1), encodeLong(1n), startDigest, keys);
  const checkpoint = signCheckpoint(genesis, { batchDigest: computeHash("control-batch", ZERO_DIGEST, readyDigest) });
  return Buffer.concat([encodeInteger(192, 1), statement, encodeList(approvals), keys, ZERO_DIGEST, checkpoint]);
}

export function createTemporaryDirectory(context: TestContext): string {
  const directory = mkdtempSync(join(tmpdir(), "nauset-client-"));
  context.after(() => rmSync(directory, { recursive: true }));
  return directory;
}

export async function createPublication(memberIndex: number, keyMaterial: Buffer): Promise<Buffer> {
  const publicKey = deriveKeyPair(keyMaterial).publicKey;
  return Buffer.concat([encodeInteger(memberIndex, 2), publicKey, Buffer.alloc(1)]);
}

/** Returns the file's path. */
export async function installKey(keyringDirectory: string, keyMaterial: Buffer): Promise<string> {
  const publicKey = deriveKeyPair(keyMaterial).publicKey;
  const path = join(keyringDirectory, `${publicKey.toString("hex")}.key`);
  writeFileSync(path, formatKeyFile(keyMaterial));
  return path;
}

export function flipBit(input: Buffer, byteIndex: number, bitIndex = 0): Buffer {
  const output = Buffer.from(input);
  output[byteIndex]! ^= 1 << bitIndex;
  return output;
}
