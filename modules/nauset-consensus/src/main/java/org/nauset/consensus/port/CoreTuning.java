package org.nauset.consensus.port;

/**
 * Local trade-offs.
 *
 * @param sharesVerification if false, this validator checks every gateway signature itself
 * @param checkpointShareDelayMillis how long a checkpoint share may wait for the next unit's packets. A share that
 *     joins them saves a flush to every peer, about 0.06 cores at 64 validators. It is 0 because every receipt waits
 *     for the shares. Set it to the round interval if CPU time matters more than up to one round of latency. See
 *     journal/peer-transport.md.
 * @param unitCacheBytes the payloads of unordered units kept in memory; the others are read from the log
 * @param pendingUnitBytes the units that may wait for parents, shared equally by the peers. At 64 validators the default holds about 100 rounds of the standard load.
 *     Units also wait while as many bytes are not yet durable.
 * @param uplinkBytesPerSecond what this validator can send to all peers together, or 0 to estimate it
 */
public record CoreTuning(
        boolean sharesVerification,
        long checkpointShareDelayMillis,
        long unitCacheBytes,
        long pendingUnitBytes,
        long uplinkBytesPerSecond) {

    public static final CoreTuning DEFAULTS = new CoreTuning(true, 0, 128L << 20, 160L << 20, 0);

    public CoreTuning withUplink(long bytesPerSecond) {
        return new CoreTuning(
                sharesVerification, checkpointShareDelayMillis, unitCacheBytes, pendingUnitBytes, bytesPerSecond);
    }
}
