/** Finds a cursor at gRPC servers with genesis keys. An epoch proof replaces the keys of validators 2 and 3. */
import assert from "node:assert/strict";
import { X509Certificate, generateKeyPairSync, sign } from "node:crypto";
import { readFileSync } from "node:fs";
import { type TestContext, test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import * as grpc from "@grpc/grpc-js";
import { loadSync } from "@grpc/proto-loader";
import { bls12_381 } from "@noble/curves/bls12-381.js";
import { ed25519 } from "@noble/curves/ed25519.js";
import {
  computeHash,
  createSignedMessage,
  encodeBytes,
  encodeInteger,
  encodeList,
  encodeLong,
} from "../src/encoding.js";
import { Credentials, Genesis, ValidatorConnection } from "../src/index.js";

const vectors = JSON.parse(readFileSync(new URL("../../../../docs/wire-vectors.json", import.meta.url), "utf8"));
const PROTO_FILE = fileURLToPath(new URL("../../nauset.proto", import.meta.url));
const SERVICE = loadSync(PROTO_FILE)["nauset.v1.Nauset"] as grpc.ServiceDefinition;
const FALSE_SEQUENCE = 1_000_000n;
const INDEXES = [0, 1, 2, 3];
const createSeeds = (offset: number) => INDEXES.map((index) => Buffer.alloc(32, offset + index));
const VALIDATOR_SEEDS = createSeeds(0);
const MEMBER_SEEDS = createSeeds(4);
const NEXT_VALIDATOR_SEEDS = [...VALIDATOR_SEEDS.slice(0, 2), ...createSeeds(8).slice(2)];
const CHECKPOINT_SECRET = Buffer.alloc(32, 1);
const bls = bls12_381.shortSignatures;
const getPublicKeyHex = (seed: Buffer) => Buffer.from(ed25519.getPublicKey(seed)).toString("hex");
const genesis = new Genesis({
  ...vectors.genesis,
  checkpoint_public_key: bls.getPublicKey(CHECKPOINT_SECRET).toHex(),
  members: INDEXES.map((index) => ({
    ...vectors.genesis.members[index],
    validator_public_key: getPublicKeyHex(VALIDATOR_SEEDS[index]!),
    member_public_key: getPublicKeyHex(MEMBER_SEEDS[index]!),
  })),
});
const credentials = new Credentials("gateway", vectors.gateway.member_index, vectors.gateway.key_file);

function encodeDer(tag: number, ...parts: Uint8Array[]): Buffer {
  const content = Buffer.concat(parts);
  const length = content.length;
  const lengthBytes = length < 128 ? [length] : length < 256 ? [0x81, length] : [0x82, length >> 8, length & 255];
  return Buffer.concat([Buffer.from([tag, ...lengthBytes]), content]);
}

/** A self-signed P-256 certificate, endorsed by the validator's genesis key. */
function createServerCredentials(validatorIndex: number): grpc.ServerCredentials {
  const parseHex = (hex: string) => Buffer.from(hex, "hex");
  const { publicKey, privateKey } = generateKeyPairSync("ec", { namedCurve: "P-256" });
  const keyInfo = publicKey.export({ type: "spki", format: "der" });
  const index = encodeInteger(validatorIndex, 2);
  const message = createSignedMessage(genesis.clusterId, "tls-endorsement", index, keyInfo);
  const extension = encodeDer(
    0x30,
    parseHex("06212a864886f71401be40937a81a25182de5db82a81906482c25b84c7c82081cea941"),
    encodeDer(0x04, encodeDer(0x04, index, ed25519.sign(message, VALIDATOR_SEEDS[validatorIndex]!))),
  );
  const algorithm = parseHex("300a06082a8648ce3d040302");
  const commonName = encodeDer(0x30, parseHex("0603550403"), encodeDer(0x0c, Buffer.from("nauset")));
  const name = encodeDer(0x30, encodeDer(0x31, commonName));
  const validity = encodeDer(
    0x30,
    encodeDer(0x17, Buffer.from("000101000000Z")),
    encodeDer(0x18, Buffer.from("99991231235959Z")),
  );
  const versionAndSerial = parseHex("a003020102020101");
  const extensions = encodeDer(0xa3, encodeDer(0x30, extension));
  const body = encodeDer(0x30, versionAndSerial, algorithm, name, validity, name, keyInfo, extensions);
  const signature = encodeDer(0x03, Buffer.from([0]), sign("sha256", body, privateKey));
  return grpc.ServerCredentials.createSsl(null, [
    {
      cert_chain: Buffer.from(new X509Certificate(encodeDer(0x30, body, algorithm, signature)).toString()),
      private_key: Buffer.from(privateKey.export({ type: "pkcs8", format: "pem" })),
    },
  ]);
}

function createCheckpoint(entryRoot: Buffer, batchDigest: Buffer): Buffer {
  const prefix = [encodeLong(1n), Buffer.alloc(32 + 8), encodeInteger(1, 4), encodeLong(0n)];
  const header = Buffer.concat([...prefix, entryRoot, batchDigest, Buffer.alloc(8 + 32 + 4)]);
  const message = createSignedMessage(genesis.clusterId, "checkpoint", computeHash("block", header));
  const signature = bls.sign(bls.hash(message, "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_"), CHECKPOINT_SECRET);
  return Buffer.concat([header, signature.toBytes()]);
}

function createReceiptBatch(sequence: bigint, ordinal: bigint): object {
  const fields = [Buffer.alloc(8 + 1 + 2), credentials.clientId, encodeLong(ordinal), encodeLong(sequence)];
  const leaf = Buffer.concat([...fields, Buffer.alloc(32)]);
  return { checkpoint: createCheckpoint(computeHash("leaf", leaf), Buffer.alloc(32)), proofs: [{ leaf }] };
}

function createEpochProof(): Buffer {
  const members = INDEXES.map((index) =>
    Buffer.concat([
      encodeInteger(index, 2),
      ...["name", "peer:1", "client:1"].map((text) => encodeBytes(Buffer.from(text))),
      ed25519.getPublicKey(NEXT_VALIDATOR_SEEDS[index]!),
      ed25519.getPublicKey(MEMBER_SEEDS[index]!),
      Buffer.alloc(1),
    ]),
  );
  const committee = [encodeInteger(1, 4), Buffer.alloc(2 + 12 * 4), encodeList(members), encodeInteger(4, 2)];
  const statement = Buffer.concat([Buffer.alloc(1 + 8), ...committee, Buffer.alloc(1 + 8)]);
  const startDigest = computeHash("control-record", statement);
  const message = createSignedMessage(genesis.clusterId, "control-record", startDigest);
  const approvals = INDEXES.map((index) =>
    Buffer.concat([encodeInteger(index, 2), ed25519.sign(message, MEMBER_SEEDS[index]!)]),
  );
  const keys = Buffer.alloc(2 * 96 + 2 * 4);
  const batchPrefix = Buffer.alloc(32);
  const readyDigest = computeHash("control-record", encodeInteger(3, 1), encodeLong(1n), startDigest, keys);
  const checkpoint = createCheckpoint(Buffer.alloc(32), computeHash("control-batch", batchPrefix, readyDigest));
  return Buffer.concat([encodeInteger(192, 1), statement, encodeList(approvals), keys, batchPrefix, checkpoint]);
}

interface ServerState {
  /** The last element is repeated. */
  cursors: [sequence: bigint, ordinal: bigint][];
  /** Without one, receipts are reported as pruned. */
  receiptBatch?: object;
  proofs?: Buffer[];
  isRevoked?: boolean;
}

async function startServer(context: TestContext, index: number, state: ServerState): Promise<string> {
  const server = new grpc.Server();
  context.after(() => server.forceShutdown());
  const prunedError = { code: grpc.status.OUT_OF_RANGE };
  server.addService(SERVICE, {
    GetEpochs(call: grpc.ServerUnaryCall<{ knownEpoch?: number }, object>, callback: grpc.sendUnaryData<object>) {
      callback(null, { proofs: state.proofs?.slice(call.request.knownEpoch) });
    },
    GetGatewayStatus(_call: unknown, callback: grpc.sendUnaryData<object>) {
      const [sequence, ordinal] = state.cursors.length > 1 ? state.cursors.shift()! : state.cursors[0]!;
      callback(null, { lowestOpenSequence: `${sequence}`, nextOrdinal: `${ordinal}`, isRevoked: state.isRevoked });
    },
    GetReceipt(_call: unknown, callback: grpc.sendUnaryData<object>) {
      state.receiptBatch ? callback(null, state.receiptBatch) : callback(prunedError);
    },
    WatchReceipts(call: grpc.ServerWritableStream<object, object>) {
      state.receiptBatch ? call.write(state.receiptBatch) : call.emit("error", prunedError);
    },
  });
  const port = await promisify(server.bindAsync.bind(server))("127.0.0.1:0", createServerCredentials(index));
  return `127.0.0.1:${port}`;
}

/** Validator 1 fails its endorsement check, so that the result does not depend on the order of the replies. */
async function getCursor(context: TestContext, statesByIndex: Record<number, ServerState>) {
  const addresses: Record<number, string> = {};
  for (const index of [0, 2, 3]) {
    addresses[index] = await startServer(context, index, statesByIndex[index]!);
  }
  addresses[1] = addresses[0]!;
  const connection = await ValidatorConnection.open(genesis, credentials, 0, addresses[0]);
  context.after(() => connection.close());
  return connection.getGatewayCursor(addresses);
}

const LYING_STATE: ServerState = { cursors: [[FALSE_SEQUENCE, FALSE_SEQUENCE]] };
const EMPTY_STATE: ServerState = { cursors: [[0n, 0n]] };

test("ignores a false cursor from one validator", async (context) => {
  // The first answer needs no receipt, which puts the liar into the quorum.
  const lyingState: ServerState = { cursors: [[FALSE_SEQUENCE, 0n], ...LYING_STATE.cursors] };
  assert.deepEqual(await getCursor(context, { 0: EMPTY_STATE, 2: EMPTY_STATE, 3: lyingState }), {
    sequence: 0n,
    ordinal: 0n,
  });
});

test("reports a pruned revocation only if f + 1 validators claim it", async (context) => {
  const activeState: ServerState = { cursors: [[3n, 4n]] };
  const revokedState = { ...activeState, isRevoked: true };
  await assert.rejects(getCursor(context, { 0: activeState, 2: revokedState, 3: revokedState }), { code: "REVOKED" });
  const cursor = await getCursor(context, { 0: activeState, 2: activeState, 3: revokedState });
  assert.deepEqual(cursor, { sequence: 3n, ordinal: 4n });
});

test("fails if only replaced keys would complete the quorum", async (context) => {
  const honestState = { ...EMPTY_STATE, proofs: [createEpochProof()] };
  await assert.rejects(getCursor(context, { 0: honestState, 2: LYING_STATE, 3: LYING_STATE }), /is not endorsed/);
});

test("stops at a gap although a validator proves a number above it", async (context) => {
  const honestState: ServerState = { cursors: [[0n, 1n]], receiptBatch: createReceiptBatch(5n, 0n) };
  const lyingState: ServerState = { ...honestState, cursors: [[6n, 1n]] };
  assert.deepEqual(await getCursor(context, { 0: honestState, 2: honestState, 3: lyingState }), {
    sequence: 0n,
    ordinal: 1n,
  });
});

test("waits for a quorum to reach an entry above a gap that one validator proves", async (context) => {
  const createLaggingState = (): ServerState => ({
    cursors: [
      [0n, 0n],
      [0n, 0n],
      [0n, 1n],
    ],
  });
  const currentState: ServerState = { cursors: [[0n, 1n]], receiptBatch: createReceiptBatch(5n, 0n) };
  const cursor = await getCursor(context, { 0: createLaggingState(), 2: createLaggingState(), 3: currentState });
  assert.deepEqual(cursor, { sequence: 0n, ordinal: 1n });
});
