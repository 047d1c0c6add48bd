/** Asks a committee for a gateway's cursor. */
import { RefusalError, RevokedError } from "../errors.js";
import { type Channel, getApiErrorCode } from "../transport/channel.js";
import { VerificationError } from "../wire/encoding.js";
import { EntryKind } from "../wire/entry.js";
import { computeFaultBound } from "../wire/epoch.js";
import { verifyGatewayReceipts } from "../wire/receipt.js";
import type { Cluster } from "./cluster.js";
import { type CursorSource, type DiscoveredCursor, findCursor } from "./cursor.js";
import type { Query } from "./quorum.js";

/** The query throws a RevokedError, or a RefusalError with the code REVOKED once that receipt is pruned. */
export function createCursorQuery(cluster: Cluster): Query<DiscoveredCursor> {
  return async (channels, signal) => {
    const revocationClaims = new Set<Channel>();
    const sources = channels.map(async (channel) => createSource(cluster, await channel, revocationClaims, signal));
    const cursor = await findCursor(sources, cluster.clock, signal);
    if (revocationClaims.size > computeFaultBound(channels.length)) {
      throw new RefusalError("REVOKED", "over f validators report the revocation, whose receipt is pruned", 0);
    }
    return cursor;
  };
}

function createSource(
  { genesis, credentials }: Cluster,
  channel: Channel,
  revocationClaims: Set<Channel>,
  signal: AbortSignal,
): CursorSource {
  return {
    async requestCursor() {
      const status = await channel.callUnary("GetGatewayStatus", { listFinalSequences: true }, signal);
      if (status.isRevoked) {
        revocationClaims.add(channel);
      }
      const { finalSequences } = status;
      return { sequence: BigInt(status.lowestOpenSequence), ordinal: BigInt(status.nextOrdinal), finalSequences };
    },
    async proveOrdinal(ordinal) {
      try {
        for await (const batch of channel.openStream("WatchReceipts", { fromOrdinal: `${ordinal}` }, signal)) {
          const receipt = verifyGatewayReceipts(genesis, batch, credentials.clientId, ordinal)[0]!;
          if (receipt.kind === EntryKind.REVOCATION) {
            throw new RevokedError(receipt, []);
          }
          return true;
        }
      } catch (error) {
        if (getApiErrorCode(error) === "PRUNED") {
          return false;
        }
        throw error;
      }
      throw new VerificationError(`the receipt stream ended before ordinal=${ordinal}`);
    },
  };
}
