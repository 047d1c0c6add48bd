/** One client's view of the cluster: the newest verified committee, and how to reach its validators. */
import { type Clock, SYSTEM_CLOCK, addAbortListener } from "../clock.js";
import type { Channel } from "../transport/channel.js";
import { GrpcChannel } from "../transport/grpc-channel.js";
import type { Credentials } from "../wire/credentials.js";
import { type Committee, type CommitteeMember, createGenesisCommittee, verifyEpochProof } from "../wire/epoch.js";
import type { Genesis } from "../wire/genesis.js";

/** What tests replace. */
export interface Environment {
  clock: Clock;
  /** Uniform in [0, 1). It selects validators, and never a secret. */
  drawRandom(): number;
  openChannel: (...parameters: Parameters<typeof GrpcChannel.open>) => Promise<Channel>;
}

export const SYSTEM_ENVIRONMENT: Environment = {
  clock: SYSTEM_CLOCK,
  drawRandom: Math.random,
  openChannel: GrpcChannel.open,
};

export interface ClusterOptions {
  /** The validator to use while it works. By default, that of the key's member. */
  preferredValidator?: number;
  /** By validator index, `host:port` in place of the committee's address. */
  addresses?: Record<number, string>;
  /** `host:port` of the HTTP CONNECT proxy of every connection. By default, that of the variable `https_proxy`. */
  proxyAddress?: string | undefined;
  /** An earlier result of getEpochProofs. Without it, a client starts from the validators of the genesis file. */
  epochProofs?: Buffer[];
  /** For tests. */
  environment?: Environment;
}

export class Cluster {
  readonly clock: Clock;
  readonly homeIndex: number;
  readonly committeeListeners = new Set<() => void>();
  committee: Committee;
  /** The last block that has the inbox of the key's member, if that member is removed. */
  removalHeight: bigint | undefined;
  private readonly environment: Environment;
  private readonly addresses: Record<number, string>;
  private readonly proxyAddress: string | undefined;
  /** Element i starts epoch i + 1. */
  private readonly epochProofs: Buffer[] = [];
  private readonly nameHolders = new Map<string, CommitteeMember[]>();

  constructor(
    readonly genesis: Genesis,
    readonly credentials: Credentials,
    options: ClusterOptions,
  ) {
    this.environment = options.environment ?? SYSTEM_ENVIRONMENT;
    this.clock = this.environment.clock;
    this.homeIndex = options.preferredValidator ?? credentials.memberIndex;
    this.addresses = { ...options.addresses };
    this.proxyAddress = options.proxyAddress;
    this.committee = createGenesisCommittee(genesis);
    this.recordNames();
    this.addEpochProofs(0, options.epochProofs ?? []);
  }

  getEpochProofs(): Buffer[] {
    return [...this.epochProofs];
  }

  /** The members with that name in the newest epoch that has any. They may have been renamed or removed since. */
  findNameHolders(name: string): CommitteeMember[] {
    return this.nameHolders.get(name) ?? [];
  }

  /** The channel closes when signal is aborted. */
  async openChannel(member: CommitteeMember, signal: AbortSignal): Promise<Channel> {
    const { genesis, credentials, committee, proxyAddress } = this;
    const target = { ...member, clientAddress: this.addresses[member.memberIndex] ?? member.clientAddress };
    const channel = await this.environment.openChannel(
      genesis,
      credentials,
      committee.epoch,
      target,
      signal,
      proxyAddress,
    );
    addAbortListener(signal, () => channel.close());
    signal.throwIfAborted();
    return channel;
  }

  /** Adopts the later epochs that the validator proves. */
  async fetchEpochs(channel: Channel, signal: AbortSignal): Promise<void> {
    for (let hasProofs = true; hasProofs;) {
      const knownEpoch = this.committee.epoch;
      const { proofs } = await channel.callUnary("GetEpochs", { knownEpoch }, signal);
      this.addEpochProofs(knownEpoch, proofs);
      hasProofs = proofs.length > 0;
    }
  }

  selectRandom<Element>(elements: Element[]): Element | undefined {
    return elements[Math.floor(this.environment.drawRandom() * elements.length)];
  }

  /** Adds up to 50%. */
  addJitter(delayMillis: number): number {
    return delayMillis * (1 + this.environment.drawRandom() / 2);
  }

  private recordNames(): void {
    const { members } = this.committee;
    for (const { name } of members) {
      this.nameHolders.set(
        name,
        members.filter((member) => member.name === name),
      );
    }
  }

  /** @param proofs of the epochs after previousEpoch, of which another validator may have supplied some meanwhile */
  private addEpochProofs(previousEpoch: number, proofs: Buffer[]): void {
    const known = this.committee;
    const hasOwnMember = ({ members }: Committee) =>
      members.some((member) => member.memberIndex === this.credentials.memberIndex);
    try {
      for (const proof of proofs.slice(known.epoch - previousEpoch)) {
        const { committee, height } = verifyEpochProof(this.genesis, this.committee, proof);
        if (hasOwnMember(this.committee) && !hasOwnMember(committee)) {
          this.removalHeight = height;
        }
        this.committee = committee;
        this.epochProofs.push(Buffer.from(proof));
        this.recordNames();
      }
    } finally {
      if (this.committee !== known) {
        this.committeeListeners.forEach((listener) => listener());
      }
    }
  }
}
