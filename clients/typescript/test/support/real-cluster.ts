/** A running test cluster, whose directory is in NAUSET_CLUSTER_DIRECTORY, and the command in NAUSET_COMMAND. */
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { randomUUID } from "node:crypto";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { promisify } from "node:util";
import {
  type Block,
  type ClientError,
  Credentials,
  Gateway,
  type GatewayOptions,
  Genesis,
  type Instruction,
  type Outcome,
} from "../../src/index.js";

function getVariable(name: string): string {
  const value = process.env[name];
  assert.ok(value, `${name} is not set`);
  return value;
}

export const directory = getVariable("NAUSET_CLUSTER_DIRECTORY");
export const command = getVariable("NAUSET_COMMAND");
export const genesis = Genesis.readFile(join(directory, "genesis.json"));
export const gatewayCredentials = Credentials.readFile("gateway", 0, join(directory, "gateways/0.key"));
export const readerCredentials = Credentials.readFile("reader", 0, join(directory, "reader.key"));

/** Returns the standard output. */
export async function runCommand(words: string[], input = ""): Promise<string> {
  const result = promisify(execFile)(command, words);
  result.child.stdin!.end(input);
  return (await result).stdout;
}

export function parseJsonLines(text: string): any[] {
  return text
    .trim()
    .split("\n")
    .map((line) => JSON.parse(line));
}

export function closeAfterTest<Client extends { close(): void }>(context: TestContext, client: Client): Client {
  context.after(() => client.close());
  return client;
}

export async function openGateway(context: TestContext, options?: GatewayOptions): Promise<Gateway> {
  return closeAfterTest(context, await Gateway.open(genesis, gatewayCredentials, options));
}

/** Returns all entries up to the block with an entry that isLast accepts. */
export async function readUntil<Item>(
  reader: { readBlock(): Promise<Block<Item> | undefined> },
  isLast: (entry: Item) => boolean,
): Promise<Item[]> {
  const entries: Item[] = [];
  for (let isComplete = false; !isComplete;) {
    for (const entry of (await reader.readBlock())!.entries) {
      entries.push(entry);
      isComplete ||= isLast(entry);
    }
  }
  return entries;
}

export function getKeyringDirectory(memberIndex: number): string {
  return join(directory, `members/${memberIndex}/keyring`);
}

export function publishKey(memberIndex: number, ...options: string[]): Promise<string> {
  const config = `--config=${directory}/members/${memberIndex}/member.toml`;
  return runCommand(["member", "publish-key", config, `--keyring=${getKeyringDirectory(memberIndex)}`, ...options]);
}

/** Starts a new epoch, and waits for it. */
export async function reconfigureCluster(...changes: string[]): Promise<void> {
  const proposalFile = join(directory, `proposal-${randomUUID()}.json`);
  const runAsMember = (index: number, ...words: string[]) =>
    runCommand(["reconfigure", ...words, `--config=${directory}/members/${index}/member.toml`]);
  const [{ epoch }] = parseJsonLines(await runAsMember(0, "status"));
  await runAsMember(0, "propose", "--output", proposalFile, ...changes);
  await Promise.all([0, 1, 2].map((index) => runAsMember(index, "approve", proposalFile)));
  await runAsMember(0, "status", `--wait-for-epoch=${epoch + 1}`);
}

/** A busy machine can overload the cluster at any rate. A refused instruction is not signed, so repeating it is safe. */
export async function submitUntilAccepted(gateway: Gateway, instruction: Instruction): Promise<Outcome> {
  for (;;) {
    await gateway.waitForCapacity();
    try {
      return await gateway.submit(instruction);
    } catch (error) {
      if (!["OVERLOADED", "UNAVAILABLE"].includes((error as ClientError).code)) {
        throw error;
      }
    }
  }
}
