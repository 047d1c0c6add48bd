/** The newest key directory that a checkpoint certifies. */
import { Notifier, createScope, startInterval } from "../clock.js";
import type { Channel } from "../transport/channel.js";
import { type BlockHeader, decodeUnverifiedHeader, verifyCheckpoint } from "../wire/checkpoint.js";
import { KeyDirectory, PUBLICATION_BYTES } from "../wire/directory.js";
import { VerificationError } from "../wire/encoding.js";
import type { Cluster } from "./cluster.js";
import type { OrderEnd } from "./end-query.js";
import type { Link, LinkPool } from "./link-pool.js";

/** The ledger's limit per member and epoch. */
const MAX_EPOCH_PUBLICATIONS = 64;
/** The time that one validator gets before the next is asked too. */
const HEDGE_DELAY_MILLIS = 250;
/** Several polls, so that one to a crashed validator delays no sender. */
const MAX_AGE_MILLIS = 20_000;

export class DirectoryCache {
  directory = KeyDirectory.EMPTY;
  /** The highest height at which the directory is known to be the newest. */
  private height = 0n;
  /** The highest height of a verified header with another directory. */
  private requiredHeight = 0n;
  /** The local time that corresponds to blockTimeMillis, at which the directory was current. */
  private currentMillis = -Infinity;
  private blockTimeMillis = 0;
  private readonly notifier = new Notifier();
  private readonly busyLinks = new Set<Link>();
  private requestCount = 0;
  private waiterCount = 0;
  private hedgeScope: AbortController | undefined;

  constructor(
    private readonly cluster: Cluster,
    private readonly pool: LinkPool,
    private readonly signal: AbortSignal,
  ) {}

  /** @param header verified */
  observeHeader(header: BlockHeader): void {
    const { height, directoryDigest } = header;
    if (height > this.height) {
      if (directoryDigest.equals(this.directory.digest)) {
        this.height = height;
        this.extendExpiry(header);
        this.notifier.notifyAll();
      } else if (height > this.requiredHeight) {
        this.requiredHeight = height;
      }
    }
  }

  /** True if no verified header shows a later publication. */
  isCurrent(): boolean {
    return this.height >= this.requiredHeight;
  }

  /** True unless a quorum has confirmed the epoch and the directory, and block time has kept pace with the clock since. */
  isExpired(): boolean {
    return this.cluster.clock.getMillis() >= this.currentMillis + MAX_AGE_MILLIS;
  }

  recordConfirmation({ header, startMillis }: OrderEnd): void {
    this.observeHeader(header);
    this.currentMillis = startMillis;
    this.blockTimeMillis = Number(header.timestampMillis);
  }

  /**
   * A block adds only the block time that has passed, so a validator that releases old blocks slowly cannot prevent the expiry.
   * Only a confirmation ends an expiry, because block time jumps after a pause.
   */
  private extendExpiry(header: BlockHeader): void {
    const elapsedMillis = Number(header.timestampMillis) - this.blockTimeMillis;
    if (!this.isExpired() && elapsedMillis > 0) {
      this.currentMillis = Math.min(this.cluster.clock.getMillis(), this.currentMillis + elapsedMillis);
      this.blockTimeMillis += elapsedMillis;
    }
  }

  /** Asks one link after another until condition holds. */
  async fetchUntil(condition: () => boolean, signal: AbortSignal): Promise<void> {
    if (condition()) {
      return;
    }
    if (this.waiterCount++ === 0) {
      this.hedgeScope = createScope(this.signal);
      startInterval(this.cluster.clock, HEDGE_DELAY_MILLIS, this.hedgeScope.signal, () => this.askNextLink());
      this.askNextLink();
    }
    try {
      await this.notifier.waitUntil(condition, signal);
    } finally {
      if (--this.waiterCount === 0) {
        this.hedgeScope!.abort();
      }
    }
  }

  askNextLink(): void {
    const links = this.pool.listLinks().filter((link) => !this.busyLinks.has(link));
    const link = links[this.requestCount++ % links.length];
    if (link !== undefined) {
      this.busyLinks.add(link);
      void this.pool
        .callLink(link, (signal) => this.fetchDirectory(link.channel, signal))
        .then(() => this.busyLinks.delete(link));
    }
  }

  /** Adopts the validator's directory, if it is newer. */
  async fetchDirectory(channel: Channel, signal: AbortSignal): Promise<void> {
    const known = this.directory;
    const pages: Buffer[] = [];
    for (let knownVersion = known.version; ;) {
      const { checkpoint, version, publications } = await channel.callUnary("GetDirectory", { knownVersion }, signal);
      if (checkpoint.length === 0 || decodeUnverifiedHeader(checkpoint).height <= this.height) {
        return;
      }
      if (version > this.computeMaxVersion()) {
        await this.cluster.fetchEpochs(channel, signal);
      }
      pages.push(publications);
      knownVersion += publications.length / PUBLICATION_BYTES;
      if (
        !Number.isInteger(knownVersion) ||
        knownVersion > version ||
        version > this.computeMaxVersion() ||
        (knownVersion < version && publications.length === 0)
      ) {
        throw new VerificationError(
          `a page of sizeBytes=${publications.length} does not fit directoryVersion=${version}`,
        );
      }
      if (knownVersion === version) {
        this.adoptDirectory(
          version === known.version ? known : known.addPublications(Buffer.concat(pages)),
          checkpoint,
        );
        return;
      }
    }
  }

  private adoptDirectory(directory: KeyDirectory, checkpoint: Buffer): void {
    const header = verifyCheckpoint(this.cluster.genesis, checkpoint);
    const { height, directoryDigest } = header;
    if (!directory.digest.equals(directoryDigest)) {
      throw new VerificationError(`directoryVersion=${directory.version} differs from the block at height=${height}`);
    }
    if (height > this.height) {
      this.height = height;
      this.directory = directory;
      this.extendExpiry(header);
      this.notifier.notifyAll();
    }
  }

  /** Bounds the memory that a liar's pages can use. */
  private computeMaxVersion(): number {
    const { epoch, nextMemberIndex } = this.cluster.committee;
    return MAX_EPOCH_PUBLICATIONS * nextMemberIndex * (epoch + 1);
  }
}
