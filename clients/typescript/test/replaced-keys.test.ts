/** Four gRPC servers hold the genesis keys of a cluster whose epoch 1 has replaced the keys of validators 2 and 3. */
import assert from "node:assert/strict";
import { X509Certificate, generateKeyPairSync, sign } from "node:crypto";
import { readFileSync } from "node:fs";
import { type TestContext, test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import * as grpc from "@grpc/grpc-js";
import { loadSync } from "@grpc/proto-loader";
import { ed25519 } from "@noble/curves/ed25519.js";
import { createSignedMessage, encodeInteger } from "../src/encoding.js";
import { Credentials, Genesis, ValidatorConnection } from "../src/index.js";

const vectors = JSON.parse(readFileSync(new URL("../../../../docs/wire-vectors.json", import.meta.url), "utf8"));
const PROTO_FILE = fileURLToPath(new URL("../../nauset.proto", import.meta.url));
const SERVICE = loadSync(PROTO_FILE)["nauset.v1.Nauset"] as grpc.ServiceDefinition;
const FALSE_SEQUENCE = 1_000_000n;
const VALIDATOR_SEEDS = [0, 1, 2, 3].map((index) => Buffer.alloc(32, index));
const genesis = new Genesis({
  ...vectors.genesis,
  members: VALIDATOR_SEEDS.map((seed, index) => ({
    ...vectors.genesis.members[index],
    validator_public_key: Buffer.from(ed25519.getPublicKey(seed)).toString("hex"),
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

/** The gateway has no entry. An honest server says so and reports epoch 1; a lying one claims pruned entries. */
async function startServer(context: TestContext, validatorIndex: number, isLying: boolean): Promise<string> {
  const server = new grpc.Server();
  context.after(() => server.forceShutdown());
  const sequence = `${isLying ? FALSE_SEQUENCE : 0n}`;
  server.addService(SERVICE, {
    GetGatewayStatus(call: grpc.ServerUnaryCall<object, object>, callback: grpc.sendUnaryData<object>) {
      const metadata = new grpc.Metadata();
      if (!isLying) {
        metadata.set("nauset-epoch", "1");
      }
      call.sendMetadata(metadata);
      callback(null, { lowestOpenSequence: sequence, nextOrdinal: sequence }, metadata);
    },
    GetReceipt(_call: unknown, callback: grpc.sendUnaryData<object>) {
      callback({ code: grpc.status.OUT_OF_RANGE });
    },
  });
  const port = await promisify(server.bindAsync.bind(server))("127.0.0.1:0", createServerCredentials(validatorIndex));
  return `127.0.0.1:${port}`;
}

/** Validator 1 never supplies a part of the quorum, so that the result does not depend on the order of the replies. */
async function getCursorSequence(context: TestContext, lyingIndexes: number[]): Promise<bigint> {
  const addresses: Record<number, string> = {};
  for (const index of [0, 2, 3]) {
    addresses[index] = await startServer(context, index, lyingIndexes.includes(index));
  }
  addresses[1] = addresses[0]!;
  const connection = await ValidatorConnection.open(genesis, credentials, 0, addresses[0]);
  context.after(() => connection.close());
  return (await connection.getGatewayCursor(addresses)).sequence;
}

test("ignores a false cursor from one replaced key", async (context) => {
  assert.equal(await getCursorSequence(context, [3]), 0n);
});

// Asserts the known bug. A correct client returns sequence 0 or an error; invert this test with the fix.
test("expected failure: accepts a false cursor from two replaced keys", async (context) => {
  assert.equal(await getCursorSequence(context, [2, 3]), FALSE_SEQUENCE);
});
