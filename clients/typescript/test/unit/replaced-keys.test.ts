/** Finds a cursor at gRPC servers with genesis keys. An epoch proof replaces the keys of validators 2 and 3. */
import assert from "node:assert/strict";
import { X509Certificate, generateKeyPairSync, sign } from "node:crypto";
import { type TestContext, test } from "node:test";
import { promisify } from "node:util";
import * as grpc from "@grpc/grpc-js";
import { ed25519 } from "@noble/curves/ed25519.js";
import { ValidatorConnection } from "../../src/index.js";
import { API_ERROR_TYPE, SERVICE } from "../../src/transport/grpc-channel.js";
import { computeHash, createSignedMessage, encodeInteger, encodeLong } from "../../src/wire/encoding.js";
import { createGenesisCommittee } from "../../src/wire/epoch.js";
import {
  createCredentials,
  createEpochProof,
  createGenesis,
  derivePublicKey,
  deriveSecret,
  signCheckpoint,
} from "../support/fixtures.js";

const FALSE_SEQUENCE = 1_000_000n;
const genesis = createGenesis(4);
const credentials = createCredentials("gateway", 0);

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
    encodeDer(0x04, encodeDer(0x04, index, ed25519.sign(message, deriveSecret("validator", validatorIndex)))),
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

function createReceiptBatch(sequence: bigint, ordinal: bigint): object {
  const fields = [Buffer.alloc(8 + 1 + 2), credentials.clientId, encodeLong(ordinal), encodeLong(sequence)];
  const leaf = Buffer.concat([...fields, Buffer.alloc(32)]);
  return {
    checkpoint: signCheckpoint(genesis, { entryCount: 1, entryRoot: computeHash("leaf", leaf) }),
    proofs: [{ leaf }],
  };
}

function createReplacementProof(): Buffer {
  const previous = createGenesisCommittee(genesis);
  const members = previous.members.map((member, index) =>
    index < 2 ? member : { ...member, validatorKey: derivePublicKey("next-validator", index) },
  );
  return createEpochProof(genesis, previous, { ...previous, epoch: 1, members });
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
  const prunedError = { code: grpc.status.OUT_OF_RANGE, metadata: new grpc.Metadata() };
  prunedError.metadata.set("nauset-error-bin", API_ERROR_TYPE.serialize({ code: "PRUNED" }));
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
  const honestState = { ...EMPTY_STATE, proofs: [createReplacementProof()] };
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
