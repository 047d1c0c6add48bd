package org.nauset.validator.config;

import org.nauset.protocol.file.ConfigFile;
import org.nauset.protocol.file.Setting;

/** The sizes of the thread pools. All pools share the processors, so most defaults are a fraction of them. */
@Setting(
        key = "peer_thread_count",
        defaultValue = "p / 2, from 1 to 4",
        description = "Peer TLS, unit signatures and payload digests.")
@Setting(key = "client_thread_count", defaultValue = "p / 2, from 1 to 8", description = "Client calls.")
@Setting(
        key = "critical_thread_count",
        defaultValue = "p / 2, from 2 to 4",
        description = "The beacon, Merkle trees and checkpoints.")
@Setting(
        key = "verification_thread_count",
        defaultValue = "p - 1, from 1 to 16",
        description = "Gateway signatures in other validators' units.")
@Setting(
        key = "background_thread_count",
        defaultValue = "p / 2, from 2 to 4",
        description = "Serving and verifying history.")
public record ThreadCounts(
        int peerThreadCount,
        int clientThreadCount,
        int criticalThreadCount,
        int verificationThreadCount,
        int backgroundThreadCount) {

    private static final int MAX_THREAD_COUNT = 256;

    public static ThreadCounts read(ConfigFile config, int processorCount) {
        return new ThreadCounts(
                getCount(config, "peer_thread_count", Math.clamp(processorCount / 2, 1, 4)),
                getCount(config, "client_thread_count", Math.clamp(processorCount / 2, 1, 8)),
                getCount(config, "critical_thread_count", Math.clamp(processorCount / 2, 2, 4)),
                // One processor stays free of signature verification, for the threads on which a round waits.
                getCount(config, "verification_thread_count", Math.clamp(processorCount - 1, 1, 16)),
                getCount(config, "background_thread_count", Math.clamp(processorCount / 2, 2, 4)));
    }

    private static int getCount(ConfigFile config, String key, int defaultCount) {
        return config.getInt(key, defaultCount, 1, MAX_THREAD_COUNT);
    }
}
