/** Runs the examples of README.md. The fake cluster stands in for the files that they read. */
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { Gateway, type GatewayOptions, InboxReader, Keyring, type Outcome } from "../../src/index.js";
import { FakeCluster } from "../support/fake-cluster.js";
import { createCredentials, createTemporaryDirectory, installKey } from "../support/fixtures.js";

const readme = readFileSync(new URL("../../../README.md", import.meta.url), "utf8");
const examples = [...readme.matchAll(/```ts\n(.*?)```/gs)].map((match) => match[1]!);

/** @param variables what the example imports or assumes */
function runExample(source: string, variables: Record<string, unknown>): Promise<void> {
  const body = source.replace(/^import .*/m, "").replaceAll(")!.", ").");
  return new Function(...Object.keys(variables), `return (async () => {${body}})()`)(...Object.values(variables));
}

test("has no example that these tests omit", () => assert.equal(examples.length, 2));

test("the first example pays a member, which reads the plaintext", async (context) => {
  const cluster = new FakeCluster(context);
  const keyringDirectory = createTemporaryDirectory(context);
  await installKey(keyringDirectory, await cluster.publishKey(0));
  const gateway = await cluster.openGateway();
  const openReader = (keyring: Keyring, ordinal: bigint) =>
    InboxReader.open(cluster.ledger.genesis, createCredentials("reader", 0), keyring, ordinal, {
      environment: cluster.environment,
    });
  const lines: string[] = [];
  await cluster.waitForResult(
    runExample(examples[0]!, {
      Genesis: { readFile: () => cluster.ledger.genesis },
      Credentials: { readFile: () => cluster.gatewayCredentials },
      Keyring: { open: () => Keyring.open(keyringDirectory) },
      Gateway: { open: () => gateway },
      InboxReader: {
        open: (_genesis: unknown, _key: unknown, keyring: Keyring, ordinal: bigint) => openReader(keyring, ordinal),
      },
      console: { log: (...values: unknown[]) => lines.push(values.join(" ")) },
    }),
  );
  assert.deepEqual(lines, ["final 1", "0 valid pay A 10"]);
});

test("the second example pays once, although its first run stores no outcome", async (context) => {
  const cluster = new FakeCluster(context);
  await cluster.publishKey(0);
  const { environment, gatewayCredentials: credentials, ledger } = cluster;
  const records = new Map<number, Buffer>();
  const statuses = new Map<number, string>();
  for (const id of [0, 1]) {
    const database = {
      listPendingPayments: () => [...records].map(([pendingId, record]) => ({ id: pendingId, record })),
      storeRecord: (paymentId: number, record: Buffer) => void records.set(paymentId, record),
      storeOutcome: (paymentId: number, { status }: Outcome) => id > 0 && statuses.set(paymentId, status),
    };
    const open = (_genesis: unknown, _credentials: unknown, options: GatewayOptions) =>
      Gateway.open(ledger.genesis, credentials, { ...options, environment });
    const variables = {
      database,
      id,
      credentials,
      genesis: ledger.genesis,
      payload: Buffer.from("pay"),
      recipients: [0],
    };
    await cluster.waitForResult(
      runExample(`${examples[1]} await Promise.all(gateway.resumedOutcomes); gateway.close();`, {
        ...variables,
        Gateway: { open },
        report: assert.ifError,
      }),
    );
  }
  assert.deepEqual([...statuses].sort(), [
    [0, "final"],
    [1, "final"],
  ]);
  assert.equal(ledger.listEntries().filter((entry) => entry.attributes.recipients).length, 2);
});
