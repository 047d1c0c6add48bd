/**
 * Finds a block that is no older than the query, whatever f validators say. Block h is decided only after a quorum has signed a
 * round above h, so it did not exist if a quorum reports no such round. It belongs to their epoch if f + 1 of them have certified it.
 */
import { waitForDelay } from "../clock.js";
import type { Channel } from "../transport/channel.js";
import { type BlockHeader, decodeUnverifiedHeader, verifyCheckpoint } from "../wire/checkpoint.js";
import { computeFaultBound, computeQuorumSize } from "../wire/epoch.js";
import type { Cluster } from "./cluster.js";
import { type Query, waitForResults } from "./quorum.js";

/** Four polls per idle round. */
const POLL_INTERVAL_MILLIS = 125;

export interface OrderEnd {
  /** Verified. */
  header: BlockHeader;
  /** The local time before the first request. */
  startMillis: number;
}

export function createEndQuery(cluster: Cluster): Query<OrderEnd> {
  return async (channels, signal) => {
    const startMillis = cluster.clock.getMillis();
    const { epoch } = cluster.committee;
    const firstSignedRounds = new Map<Channel, number>();
    const certifiedHeights = new Map<Channel, number>();

    const isCurrent = (height: bigint) => {
      const rounds = [...firstSignedRounds.values()].sort((left, right) => left - right);
      const minHeight = rounds[computeQuorumSize(channels.length) - 1] ?? Infinity;
      const certifiedCount = [...certifiedHeights.values()].filter((certified) => certified >= minHeight).length;
      return height >= minHeight && certifiedCount > computeFaultBound(channels.length);
    };
    const pollValidator = async (channel: Channel) => {
      for (;;) {
        const status = await channel.callUnary("GetStatus", {}, signal);
        if (status.epoch > epoch) {
          await cluster.fetchEpochs(channel, signal);
        }
        // Before it is active, a validator with a restored disk does not know its last round.
        if (status.phase === "ACTIVE" && ["VOTING", "LEAVING"].includes(status.role) && status.epoch === epoch) {
          if (!firstSignedRounds.has(channel)) {
            firstSignedRounds.set(channel, Math.max(Number(status.lastSignedRound), Number(status.quorumRound)));
          }
          certifiedHeights.set(channel, Number(status.certifiedHeight));
        }
        if (status.checkpoint.length > 0 && isCurrent(decodeUnverifiedHeader(status.checkpoint).height)) {
          return verifyCheckpoint(cluster.genesis, status.checkpoint);
        }
        await waitForDelay(cluster.clock, POLL_INTERVAL_MILLIS, signal);
      }
    };
    const polls = channels.map(async (channel) => pollValidator(await channel));
    return { header: (await waitForResults(polls, 1))[0]!, startMillis };
  };
}
