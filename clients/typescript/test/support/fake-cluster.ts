/** Fake validators in virtual time. The gateway belongs to member 0, and the reader to member 1. */
import type { TestContext } from "node:test";
import { createScope, startInterval } from "../../src/clock.js";
import type { Environment } from "../../src/cluster/cluster.js";
import { EntryReader, Gateway, type GatewayOptions, InboxReader, type Keyring } from "../../src/index.js";
import { computeFaultBound } from "../../src/wire/epoch.js";
import { FakeLedger } from "./fake-ledger.js";
import { FakeValidator, type Faults } from "./fake-validator.js";
import { createCredentials, createGenesis, createPublication, deriveSecret } from "./fixtures.js";
import { VirtualClock } from "./virtual-clock.js";

const BLOCK_INTERVAL_MILLIS = 200;

export function encodeBitSet(bitCount: number, isSet: (index: number) => boolean): Buffer {
  const bits = Buffer.alloc(Math.ceil(bitCount / 8));
  for (let index = 0; index < bitCount; index++) {
    bits[index >> 3]! |= Number(isSet(index)) << (index % 8);
  }
  return bits;
}

export class FakeCluster {
  readonly clock = new VirtualClock();
  readonly gatewayCredentials = createCredentials("gateway", 0);
  readonly readerCredentials = createCredentials("reader", 1);
  readonly ledger: FakeLedger;
  readonly validators: FakeValidator[] = [];
  readonly environment: Environment;
  /** No block is made. */
  isPaused = false;
  /** False for validators of release 0.4.0. */
  reportsActivity = true;
  maxBlockEntries = Infinity;
  /** Each block costs real time for its signature. */
  idleBlockIntervalMillis = 4_000;
  /** Returns the time from a block's timestamp to its certificate. It must grow no faster than the clock. */
  getDecisionMillis = () => 0;
  private lastBlockMillis = 0;

  constructor(
    private readonly context: Pick<TestContext, "after">,
    validatorCount = 4,
    seed = 1,
    genesisOverrides: object = {},
    blockIntervalMillis = BLOCK_INTERVAL_MILLIS,
  ) {
    this.ledger = new FakeLedger(createGenesis(validatorCount, genesisOverrides), this.gatewayCredentials);
    let drawCount = 0;
    this.environment = {
      clock: this.clock,
      drawRandom: () => deriveSecret(`seed-${seed}`, drawCount++).readUInt32BE() / 2 ** 32,
      openChannel: async (_genesis, credentials, _epoch, member, signal) =>
        this.validators[Number(/\d+/.exec(member.clientAddress))]!.openChannel(credentials.memberIndex, signal!),
    };
    while (this.validators.length < validatorCount) {
      this.addValidator();
    }
    this.addBlock();
    startInterval(
      this.clock,
      blockIntervalMillis,
      createScope().signal,
      () => this.isPaused || this.orderQueuedContents(),
    );
  }

  /** Its address is validator-INDEX.invalid:1. */
  addValidator(): void {
    this.validators.push(new FakeValidator(this.ledger, this.clock, () => this.reportActivity()));
  }

  addBlock(): void {
    this.lastBlockMillis = this.clock.getMillis();
    this.ledger.addBlock(this.getBlockTime());
  }

  getBlockTime(): number {
    return 1_000_000 + Math.floor(this.clock.getMillis() - this.getDecisionMillis());
  }

  /** Makes f validators faulty, from firstIndex on. They are the nearest, so that clients prefer them. */
  injectFaults(firstIndex: number, createFaults: (liarIndex: number) => Faults): void {
    const liars = this.validators.slice(firstIndex, firstIndex + computeFaultBound(this.validators.length));
    liars.forEach((validator, liarIndex) => {
      validator.roundTripMillis = 2;
      validator.setFaults(createFaults(liarIndex));
    });
  }

  setAllFaults(faults: Faults): void {
    this.validators.forEach((validator) => validator.setFaults(faults));
  }

  /** Returns the private key. */
  async publishKey(memberIndex: number): Promise<Buffer> {
    const keyMaterial = deriveSecret("encryption", this.ledger.publications.length);
    this.ledger.publishKey(await createPublication(memberIndex, keyMaterial));
    this.addBlock();
    return keyMaterial;
  }

  countReceivedContents(): number {
    return this.validators.reduce((sum, validator) => sum + validator.receivedContents.length, 0);
  }

  waitForResult<Result>(promise: Promise<Result>, timeoutMillis?: number): Promise<Result> {
    return this.clock.runUntilSettled(promise, timeoutMillis);
  }

  async openGateway(options: GatewayOptions = {}): Promise<Gateway> {
    const { environment } = this;
    return this.closeAfterTest(
      await this.waitForResult(Gateway.open(this.ledger.genesis, this.gatewayCredentials, { environment, ...options })),
    );
  }

  openEntryReader(fromPosition: bigint): EntryReader {
    const { environment } = this;
    return this.closeAfterTest(
      EntryReader.open(this.ledger.genesis, this.readerCredentials, fromPosition, { environment }),
    );
  }

  openInboxReader(keyring: Keyring | undefined, fromOrdinal: bigint): InboxReader {
    const { environment } = this;
    return this.closeAfterTest(
      InboxReader.open(this.ledger.genesis, this.readerCredentials, keyring, fromOrdinal, { environment }),
    );
  }

  private reportActivity(): Buffer | undefined {
    const report = encodeBitSet(this.validators.length, (index) => this.validators[index]!.isActive());
    return !this.reportsActivity ? undefined : this.isPaused ? Buffer.alloc(0) : report;
  }

  private closeAfterTest<Client extends { close(): void }>(client: Client): Client {
    this.context.after(() => client.close());
    return client;
  }

  private orderQueuedContents(): void {
    for (const validator of this.validators.filter(({ faults }) => !faults.isFrozen)) {
      while (validator.queuedContents.length > 0 && this.ledger.countPendingEntries() < this.maxBlockEntries) {
        this.ledger.orderContent(validator.queuedContents.shift()!, this.getBlockTime());
      }
    }
    if (
      this.ledger.countPendingEntries() > 0 ||
      this.clock.getMillis() - this.lastBlockMillis >= this.idleBlockIntervalMillis
    ) {
      this.addBlock();
    }
  }
}
