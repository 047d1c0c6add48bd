/** A ValidatorConnection at a running test cluster. */
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { createServer as createHttpServer } from "node:http";
import { type AddressInfo, type Socket, connect, createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { type TestContext, test } from "node:test";
import { ConflictError, Credentials, RevokedError, ValidatorConnection, VerificationError } from "../../src/index.js";
import { SYSTEM_CLOCK } from "../../src/clock.js";
import { SYSTEM_ENVIRONMENT } from "../../src/cluster/cluster.js";
import { GrpcChannel } from "../../src/transport/grpc-channel.js";
import {
  command,
  directory,
  gatewayCredentials,
  genesis,
  readerCredentials,
  reconfigureCluster,
} from "../support/real-cluster.js";

const OPTIONS = { timeout: 120_000 };

async function openConnection(context: TestContext, credentials: Credentials, validatorIndex: number) {
  const connection = await ValidatorConnection.open(genesis, credentials, validatorIndex);
  context.after(() => connection.close());
  return connection;
}

test("submits, retries elsewhere and reads the same entries from every validator", OPTIONS, async (context) => {
  const gateway = await openConnection(context, gatewayCredentials, 0);
  const cursor = await gateway.getGatewayCursor();
  const payloads = Array.from({ length: 201 }, (_value, index) => Buffer.from(`payment ${index}`));
  const receipts = await gateway.submitPayloads(cursor, payloads);

  const otherGateway = await openConnection(context, gatewayCredentials, 1);
  assert.deepEqual(await otherGateway.submitPayloads(cursor, payloads), receipts);
  await assert.rejects(otherGateway.submitPayloads(cursor, [Buffer.from("another payment")]), ConflictError);

  const expectedEntries = receipts.map((receipt, index) => [receipt.position, payloads[index]]);
  for (const validatorIndex of genesis.document.members.keys()) {
    const reader = await openConnection(context, readerCredentials, validatorIndex);
    const entries = [];
    for await (const entry of reader.readEntries(receipts[0]!.position)) {
      if (entries.push([entry.position, entry.payload]) === payloads.length) {
        break;
      }
    }
    assert.deepEqual(entries, expectedEntries);
  }
});

test("confirms its payment although the caller reuses the arguments at once", OPTIONS, async (context) => {
  const gateway = await openConnection(context, gatewayCredentials, 0);
  const cursor = await gateway.getGatewayCursor();
  const expectedSequence = cursor.sequence;
  const buffer = Buffer.from("pay A 10");
  const first = gateway.submitPayloads(cursor, [buffer]);
  buffer.write("pay B 20");
  assert.equal((await first)[0]!.sequence, expectedSequence);

  const payloads = [buffer];
  cursor.sequence++;
  const second = gateway.submitPayloads(cursor, payloads);
  cursor.sequence++;
  payloads.length = 0;
  assert.equal((await second)[0]!.sequence, expectedSequence + 1n);
});

test("reports each payload of an envelope that overlaps an earlier process's entry", OPTIONS, async (context) => {
  const gateway = await openConnection(context, gatewayCredentials, 0);
  const payloads = [Buffer.from("pay A 10"), Buffer.from("pay B 20")];
  const [earlier] = await gateway.submitPayloads(await gateway.getGatewayCursor(), [payloads[0]!]);
  // As for a number above a gap, the receipt precedes the cursor's ordinal.
  const cursor = { sequence: earlier!.sequence, ordinal: earlier!.ordinal + 1n };
  await assert.rejects(gateway.submitPayloads(cursor, payloads), (error) => {
    assert.ok(error instanceof ConflictError, String(error));
    assert.deepEqual(error.receipt, earlier);
    assert.deepEqual(
      error.payloadReceipts.map((receipt) => receipt?.ordinal),
      [undefined, cursor.ordinal],
    );
    return true;
  });
});

test("learns the outcome of each payload after its revocation", OPTIONS, async (context) => {
  const clientDirectory = mkdtempSync(join(tmpdir(), "nauset-client-"));
  context.after(() => rmSync(clientDirectory, { recursive: true }));
  const clientOptions = ["--role=gateway", "--member=0", `--genesis=${join(directory, "genesis.json")}`];
  execFileSync(command, ["client", "init", `--dir=${clientDirectory}`, ...clientOptions]);
  const memberOptions = [
    `--config=${join(directory, "members/0/member.toml")}`,
    join(clientDirectory, "identity.json"),
  ];
  execFileSync(command, ["member", "enrol", ...memberOptions]);
  const credentials = Credentials.readFile("gateway", 0, join(clientDirectory, "gateway.key"));
  const gateway = await openConnection(context, credentials, 0);
  const cursor = { sequence: 0n, ordinal: 1n };
  const payloads = [Buffer.from("pay A 10"), Buffer.from("pay B 20")];
  const receipts = await gateway.submitPayloads(cursor, payloads.slice(0, 1));
  execFileSync(command, ["member", "revoke", ...memberOptions]);

  assert.deepEqual(await gateway.submitPayloads(cursor, payloads.slice(0, 1)), receipts);
  await assert.rejects(gateway.submitPayloads(cursor, payloads), (error) => {
    assert.ok(error instanceof RevokedError, String(error));
    assert.deepEqual(error.payloadReceipts, [receipts[0], undefined]);
    return true;
  });
  await assert.rejects(gateway.getGatewayCursor(), RevokedError);
});

test("keeps reading after a consumer has blocked the event loop beyond a probe's timeout", OPTIONS, async (context) => {
  const gateway = await openConnection(context, gatewayCredentials, 0);
  const cursor = await gateway.getGatewayCursor();
  const [first] = await gateway.submitPayloads(cursor, [Buffer.from("pay A 10")]);
  const reader = await openConnection(context, readerCredentials, 0);
  context.mock.method(GrpcChannel.prototype, "callUnary", () => new Promise(() => {}));
  const timerCallbacks: (() => void)[] = [];
  const startTimer = context.mock.method(SYSTEM_CLOCK, "startTimer", (_delayMillis: number, callback: () => void) => {
    timerCallbacks.push(callback);
    return () => {};
  });
  const entries = reader.readEntries(first!.position);
  await entries.next();
  timerCallbacks[0]!(); // Starts a probe, whose timeout is the last timer.
  startTimer.mock.restore();
  const secondEntry = entries.next();
  // The expired timer runs before the reply is read.
  timerCallbacks.at(-1)!();
  const [second] = await gateway.submitPayloads({ ...cursor, sequence: cursor.sequence + 1n }, [Buffer.from("pay B")]);
  assert.equal((await secondEntry).value.position, second!.position);
  await entries.return(undefined);
});

test("ends a waiting reader when its connection is closed", OPTIONS, async (context) => {
  const gateway = await openConnection(context, gatewayCredentials, 0);
  const [receipt] = await gateway.submitPayloads(await gateway.getGatewayCursor(), [Buffer.from("pay A 10")]);
  const reader = await openConnection(context, readerCredentials, 0);
  const entries = reader.readEntries(receipt!.position);
  await entries.next();
  const failure = assert.rejects(entries.next(), /CANCELLED/);
  reader.close();
  await gateway.submitPayloads(await gateway.getGatewayCursor(), [Buffer.from("pay B 20")]);
  await failure;
});

test("reports a refused envelope and an unenrolled key", OPTIONS, async (context) => {
  const gateway = await openConnection(context, gatewayCredentials, 0);
  const oversizedPayload = Buffer.alloc(genesis.document.parameters.max_payload_bytes + 1);
  await assert.rejects(gateway.submitPayloads(await gateway.getGatewayCursor(), [oversizedPayload]), {
    code: "MALFORMED",
  });
  const unenrolledCredentials = new Credentials("reader", 0, `nauset-secret-key-v1 ${"07".repeat(32)}`);
  const reader = await openConnection(context, unenrolledCredentials, 0);
  await assert.rejects(reader.readEntries(0n).next(), /UNAUTHENTICATED/);
});

test("finds the true cursor although its own validator lies", OPTIONS, async (context) => {
  const gateway = await openConnection(context, gatewayCredentials, 0);
  const [receipt] = await gateway.submitPayloads(await gateway.getGatewayCursor(), [Buffer.from("pay A 10")]);
  let falseValue = "0";
  let falseReplyCount = 0;
  context.mock.method(SYSTEM_ENVIRONMENT, "openChannel", async (...parameters: Parameters<typeof GrpcChannel.open>) => {
    const channel = await GrpcChannel.open(...parameters);
    const callUnary = channel.callUnary.bind(channel);
    if (parameters[3].memberIndex === 0) {
      context.mock.method(channel, "callUnary", async (...call: Parameters<typeof callUnary>) => {
        falseReplyCount++;
        return { ...(await callUnary(...call)), lowestOpenSequence: falseValue, nextOrdinal: falseValue };
      });
    }
    return channel;
  });
  for (falseValue of ["0", "1", "1000000"]) {
    assert.equal((await gateway.getGatewayCursor()).sequence, receipt!.sequence + 1n);
  }
  assert.ok(falseReplyCount > 0);
});

/** Forwards connections to validator 0. */
async function startProxy(context: TestContext) {
  const target = new URL(`tcp://${genesis.getMember(0).client_address}`);
  const sockets: Socket[] = [];
  const proxy = createServer((socket) => {
    const upstream = connect(Number(target.port), target.hostname);
    sockets.push(...[socket, upstream].map((end) => end.on("error", () => {})));
    socket.pipe(upstream).pipe(socket);
  }).listen(0, "127.0.0.1");
  context.after(() => {
    sockets.forEach((socket) => socket.destroy());
    proxy.close();
  });
  await once(proxy, "listening");
  const address = `127.0.0.1:${(proxy.address() as AddressInfo).port}`;
  return { address, sockets };
}

test("finds the cursor through the address that its connection was opened with", OPTIONS, async (context) => {
  const { address, sockets } = await startProxy(context);
  const gateway = await ValidatorConnection.open(genesis, gatewayCredentials, 0, address);
  context.after(() => gateway.close());
  const openChannel = context.mock.method(SYSTEM_ENVIRONMENT, "openChannel");
  await gateway.getGatewayCursor();
  assert.ok(sockets.length > 2);
  const firstEpoch = openChannel.mock.calls.at(-1)!.arguments[2];
  await reconfigureCluster();
  const findLaterAddress = () =>
    openChannel.mock.calls.find(({ arguments: [, , epoch, member] }) => epoch > firstEpoch && member.memberIndex === 0)
      ?.arguments[3].clientAddress;
  while (findLaterAddress() === undefined && !context.signal.aborted) {
    await gateway.getGatewayCursor({ 1: genesis.getMember(2).client_address });
  }
  assert.equal(findLaterAddress(), address);
});

test("reports a connection that is dropped silently, and keeps an idle one", OPTIONS, async (context) => {
  const { address, sockets } = await startProxy(context);
  const reader = await ValidatorConnection.open(genesis, readerCredentials, 0, address);
  context.after(() => reader.close());
  let isDropped = false;
  setTimeout(() => {
    isDropped = true;
    sockets.forEach((socket) => socket.unpipe());
  }, 4000);
  await assert.rejects(reader.readEntries(1n << 40n, 3000).next(), /has not answered within timeoutMillis=3000/);
  assert.ok(isDropped);
});

test("refuses another validator's certificate", OPTIONS, async () => {
  const otherAddress = genesis.getMember(1).client_address;
  await assert.rejects(ValidatorConnection.open(genesis, gatewayCredentials, 0, otherAddress), VerificationError);
});

test("opens every connection through the configured proxy", OPTIONS, async (context) => {
  const validatorPort = Number(genesis.getMember(0).client_address.split(":")[1]);
  let tunnelCount = 0;
  const proxy = createHttpServer().on("connect", (_request, socket) => {
    tunnelCount++;
    const upstream = connect(validatorPort, "127.0.0.1").on("error", () => socket.destroy());
    socket.on("error", () => upstream.destroy()).write("HTTP/1.1 200 OK\r\n\r\n");
    socket.pipe(upstream).pipe(socket);
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  // The proxy's address is also the target, so a direct connection gets no TLS handshake.
  const address = `127.0.0.1:${(proxy.address() as AddressInfo).port}`;
  Object.assign(process.env, { grpc_proxy: `http://${address}`, no_grpc_proxy: "example.invalid" });
  context.after(() => {
    delete process.env.grpc_proxy;
    delete process.env.no_grpc_proxy;
    proxy.close();
  });

  const reader = await ValidatorConnection.open(genesis, readerCredentials, 0, address);
  context.after(() => reader.close());
  for await (const entry of reader.readEntries(0n)) {
    assert.equal(entry.position, 0n);
    break;
  }
  assert.equal(tunnelCount, 2);
});
