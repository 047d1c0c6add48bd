/** Reads and opens the entries that are addressed to a reader's member, while f validators fail or lie. */
import { Cluster, type ClusterOptions } from "../cluster/cluster.js";
import { DirectoryCache } from "../cluster/directory-cache.js";
import type { Keyring } from "../sealing/keyring.js";
import { type OpenedPayload, PayloadOpener } from "../sealing/opener.js";
import type { VerifiedBlock } from "../wire/block.js";
import type { Credentials } from "../wire/credentials.js";
import type { Entry } from "../wire/entry.js";
import type { Genesis } from "../wire/genesis.js";
import { verifyInboxBlocks, verifyInboxHead } from "../wire/inbox.js";
import type { Feed } from "./follower.js";
import { Reader } from "./reader.js";

/** Bounds the public-key operations in progress, of which a hostile sender can force several per entry. */
const MAX_CONCURRENT_OPENINGS = 64;

export type InboxEntry = OpenedPayload & {
  /** The index in the inbox. */
  ordinal: bigint;
  /** Has the position, the sender's member, the recipients and the payload as it was ordered. */
  entry: Entry;
};

export class InboxReader extends Reader<InboxEntry> {
  private readonly directoryCache: DirectoryCache;
  private readonly opener: PayloadOpener;

  private constructor(cluster: Cluster, feed: Feed, keyring: Keyring | undefined, fromOrdinal: bigint) {
    super(cluster, feed, fromOrdinal);
    this.directoryCache = new DirectoryCache(cluster, this.follower.pool, this.follower.signal);
    this.opener = new PayloadOpener(cluster.genesis.clusterId, keyring);
  }

  /** @param keyring without one, every well-formed sealed entry is key_unavailable */
  static open(
    genesis: Genesis,
    credentials: Credentials,
    keyring: Keyring | undefined,
    fromOrdinal: bigint,
    options: ClusterOptions = {},
  ): InboxReader {
    const { memberIndex } = credentials;
    const feed: Feed = {
      endsWithRemoval: true,
      async *openStream(channel, ordinal, signal) {
        const chunks = channel.openStream("ReadInbox", { fromOrdinal: `${ordinal}` }, signal);
        for await (const block of verifyInboxBlocks(genesis, memberIndex, chunks, ordinal)) {
          // The end of a removed member's inbox closes all links, so a buffered block must not need one.
          await reader.fetchDirectory(block.entries, signal);
          yield block;
        }
      },
      async requestHead(channel, knownHeight, signal) {
        const { head, endOrdinal } = await channel.callUnary("GetInboxHead", { knownHeight: `${knownHeight}` }, signal);
        return {
          endIndex: BigInt(endOrdinal),
          checkpoint: head?.checkpoint ?? Buffer.alloc(0),
          verifyHead: () => verifyInboxHead(genesis, memberIndex, head!),
        };
      },
    };
    const reader = new InboxReader(new Cluster(genesis, credentials, options), feed, keyring, fromOrdinal);
    return reader;
  }

  /** By the index of the sender's member, how many key blocks had to be checked. Each costs 1 to 3 ms. */
  getMissCountsByMember(): Map<number, number> {
    return new Map(this.opener.missCountsByMember);
  }

  protected override async convertEntries({ entries, endIndex }: VerifiedBlock): Promise<InboxEntry[]> {
    const { directoryCache } = this;
    const openedPayloads: OpenedPayload[] = [];
    while (openedPayloads.length < entries.length) {
      const batch = entries.slice(openedPayloads.length, openedPayloads.length + MAX_CONCURRENT_OPENINGS);
      openedPayloads.push(
        ...(await Promise.all(batch.map((entry) => this.opener.openEntry(entry, directoryCache.directory)))),
      );
    }
    const firstOrdinal = endIndex - BigInt(entries.length);
    return openedPayloads.map((opened, index) =>
      Object.assign(opened, { ordinal: firstOrdinal + BigInt(index), entry: entries[index]! }),
    );
  }

  protected override isUndecided(entry: InboxEntry): boolean {
    return entry.status === "key_unavailable";
  }

  private async fetchDirectory(entries: Entry[], signal: AbortSignal): Promise<void> {
    const version = entries.reduce((max, entry) => Math.max(max, entry.attributes.directoryVersion ?? 0), 0);
    await this.directoryCache.fetchUntil(() => this.directoryCache.directory.version >= version, signal);
  }
}
