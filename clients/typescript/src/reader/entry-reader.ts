/** Reads the whole order, while f validators fail or lie. */
import { Cluster, type ClusterOptions } from "../cluster/cluster.js";
import { type VerifiedBlock, getOrderHead, verifyBlocks } from "../wire/block.js";
import { decodeUnverifiedHeader, verifyCheckpoint } from "../wire/checkpoint.js";
import type { Credentials } from "../wire/credentials.js";
import type { Entry } from "../wire/entry.js";
import type { Genesis } from "../wire/genesis.js";
import type { Feed } from "./follower.js";
import { Reader } from "./reader.js";

export class EntryReader extends Reader<Entry> {
  static open(
    genesis: Genesis,
    credentials: Credentials,
    fromPosition: bigint,
    options: ClusterOptions = {},
  ): EntryReader {
    const feed: Feed = {
      endsWithRemoval: false,
      openStream: (channel, position, signal) =>
        verifyBlocks(genesis, channel.openStream("ReadEntries", { fromPosition: `${position}` }, signal), position),
      async requestHead(channel, _knownHeight, signal) {
        const { checkpoint } = await channel.callUnary("GetStatus", {}, signal);
        return {
          endIndex: checkpoint.length === 0 ? 0n : getOrderHead(decodeUnverifiedHeader(checkpoint)).endIndex,
          checkpoint,
          verifyHead: () => getOrderHead(verifyCheckpoint(genesis, checkpoint)),
        };
      },
    };
    return new EntryReader(new Cluster(genesis, credentials, options), feed, fromPosition);
  }

  protected override async convertEntries(block: VerifiedBlock): Promise<Entry[]> {
    return block.entries;
  }
}
