/** Queries that need a quorum of the newest committee. */
import { TimeoutError, createScope, runWithTimeout, waitForDelay, waitUnlessAborted } from "../clock.js";
import { ClientError, RefusalError, RevokedError } from "../errors.js";
import type { Channel } from "../transport/channel.js";
import { Claims } from "./claims.js";
import type { Cluster } from "./cluster.js";

export const QUERY_TIMEOUT_MILLIS = 30_000;
/** How long a validator outside the first quorum has to prove that the quorum's committee has been replaced. */
const EPOCH_PROOF_TIMEOUT_MILLIS = 2_000;
const RETRY_DELAY_MILLIS = 1_000;

/** Gets one channel per validator of the committee. */
export type Query<Result> = (channels: Promise<Channel>[], signal: AbortSignal) => Promise<Result>;

/** Runs query over temporary connections, and again whenever a validator proves a later committee. */
export async function queryCommittee<Result>(
  cluster: Cluster,
  parent: AbortSignal,
  query: Query<Result>,
  claims = new Claims(),
): Promise<Result> {
  for (;;) {
    const { committee } = cluster;
    const scope = createScope(parent);
    const { signal } = scope;
    const abortQuery = () => scope.abort();
    cluster.committeeListeners.add(abortQuery);
    const channels = committee.members.map(async (member) => {
      try {
        const channel = await cluster.openChannel(member, signal);
        await cluster.fetchEpochs(channel, signal);
        return channel;
      } catch (error) {
        claims.recordError(member.memberIndex, error);
        throw error;
      }
    });
    const allAnswers = Promise.allSettled(channels);
    const outcome = waitUnlessAborted(query(channels, signal), signal);
    await outcome
      .then(
        () => Promise.race([allAnswers, waitForDelay(cluster.clock, EPOCH_PROOF_TIMEOUT_MILLIS, signal)]),
        // More than f validators of a replaced committee may be gone.
        (error) => (error instanceof RevokedError || error instanceof RefusalError ? undefined : allAnswers),
      )
      .catch(() => {});
    cluster.committeeListeners.delete(abortQuery);
    scope.abort();
    if (cluster.committee === committee || parent.aborted) {
      return outcome;
    }
  }
}

/** Repeats queryCommittee until it succeeds, an error is proven, or QUERY_TIMEOUT_MILLIS have passed. */
export async function queryCommitteeWithRetries<Result>(
  cluster: Cluster,
  parent: AbortSignal,
  query: Query<Result>,
): Promise<Result> {
  let cause: unknown;
  try {
    return await runWithTimeout(cluster.clock, QUERY_TIMEOUT_MILLIS, parent, async (signal) => {
      for (;;) {
        const claims = new Claims();
        try {
          // A validator that has failed is not asked again within an attempt, which may then wait for a frozen one.
          return await runWithTimeout(cluster.clock, QUERY_TIMEOUT_MILLIS / 3, signal, (attemptSignal) =>
            queryCommittee(cluster, attemptSignal, query, claims),
          );
        } catch (error) {
          const isFinal = [RevokedError, RefusalError, ClientError].some((type) => error instanceof type);
          const provenError = isFinal ? error : claims.findProvenError(cluster.committee);
          if (provenError !== undefined) {
            throw provenError;
          }
          cause = error;
        }
        await waitForDelay(cluster.clock, cluster.addJitter(RETRY_DELAY_MILLIS), signal);
      }
    });
  } catch (error) {
    throw error instanceof TimeoutError ? createNoQuorumError(cluster, cause) : error;
  }
}

export function createNoQuorumError(cluster: Cluster, cause: unknown): ClientError {
  const message = `no quorum of epoch=${cluster.committee.epoch} answered within timeoutMillis=${QUERY_TIMEOUT_MILLIS}`;
  return new ClientError("UNAVAILABLE", cause instanceof Error ? `${message}; ${cause.message}` : message, { cause });
}

/** Resolves with the first resultCount results. Rejects with a proven revocation, or the first error if too many fail. */
export function waitForResults<Result>(requests: Promise<Result>[], resultCount: number): Promise<Result[]> {
  const maxErrorCount = requests.length - resultCount;
  const results: Result[] = [];
  const errors: unknown[] = [];
  return new Promise((resolve, reject) => {
    for (const request of requests) {
      request.then(
        (result) => results.push(result) === resultCount && resolve([...results]),
        (error) =>
          error instanceof RevokedError ? reject(error) : errors.push(error) > maxErrorCount && reject(errors[0]),
      );
    }
  });
}
