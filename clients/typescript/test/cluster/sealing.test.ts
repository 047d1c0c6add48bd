/** This client and the Java command line open each other's payloads at a running test cluster. */
import assert from "node:assert/strict";
import { randomBytes, randomUUID } from "node:crypto";
import { test } from "node:test";
import { InboxReader, Keyring } from "../../src/index.js";
import {
  closeAfterTest,
  directory,
  genesis,
  getKeyringDirectory,
  openGateway,
  parseJsonLines,
  publishKey,
  readUntil,
  readerCredentials,
  runCommand,
  submitUntilAccepted,
} from "../support/real-cluster.js";

const OPTIONS = { timeout: 600_000 };

test("Java and TypeScript open each other's payloads, across a rotation", OPTIONS, async (context) => {
  await Promise.all([publishKey(0), publishKey(1)]);
  const plaintexts = [randomBytes(300), Buffer.from(`from Java ${randomUUID()}`), randomBytes(20_000)];
  const gateway = await openGateway(context);
  const recipients = [genesis.getMember(1).name, 0];
  await assert.rejects(gateway.submit({ payload: plaintexts[0]!, recipients: [3] }), { code: "MISSING_KEY" });
  await assert.rejects(gateway.submit({ payload: plaintexts[0]!, recipients: ["nobody"] }), {
    code: "UNKNOWN_RECIPIENT",
  });
  const first = await submitUntilAccepted(gateway, { payload: plaintexts[0]!, recipients });
  await publishKey(0, "--retire-previous");
  await runCommand(["submit", `--config=${directory}/gateways/1.toml`, "--to=index:0"], `${plaintexts[1]}\n`);
  // The gateway may or may not have heard of the retirement. An undeliverable receipt tells it.
  let last = await submitUntilAccepted(gateway, { payload: plaintexts[2]!, recipients });
  if (last.status === "undeliverable") {
    last = await submitUntilAccepted(gateway, { payload: plaintexts[2]!, recipients });
  }
  assert.deepEqual([first.status, last.status], ["final", "final"]);

  const readInbox = async (keyring: Keyring | undefined) => {
    const reader = closeAfterTest(context, InboxReader.open(genesis, readerCredentials, keyring, 0n));
    const entries = await readUntil(reader, ({ entry }) => entry.position === last.receipt.position);
    return { reader, entries: entries.filter(({ entry }) => entry.position >= first.receipt.position) };
  };
  const { reader, entries } = await readInbox(Keyring.open(getKeyringDirectory(0)));
  assert.deepEqual(
    entries.map((entry) => entry.plaintext),
    plaintexts,
  );
  while ((await reader.readBlock())!.watermarkMillis <= last.receipt.header.timestampMillis);
  assert.deepEqual(
    (await readInbox(undefined)).entries.map((entry) => entry.status),
    Array(3).fill("key_unavailable"),
  );

  // Each party's slot: member 0 is the sender of two entries, and member 1 of the other.
  for (const memberIndex of [0, 1]) {
    const options = [`--config=${directory}/reader.toml`, `--keyring=${getKeyringDirectory(memberIndex)}`];
    const lines = parseJsonLines(
      await runCommand(["inbox", "tail", ...options, `--from=${entries[0]!.ordinal}`, "--count=3"]),
    );
    assert.deepEqual(
      lines.map((line) => line.payload_base64),
      plaintexts.map((plaintext) => plaintext.toString("base64")),
    );
  }
  assert.ok(entries.every(({ entry, plaintext }) => !entry.payload.includes(plaintext!)));
});
