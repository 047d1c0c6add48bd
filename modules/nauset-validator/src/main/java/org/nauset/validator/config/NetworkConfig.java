package org.nauset.validator.config;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.file.ConfigFile;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.file.Setting;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.genesis.GenesisMember;
import org.nauset.protocol.genesis.Member;

/**
 * The addresses on which a validator listens and which it dials.
 *
 * @param peerAddresses by member index, local overrides of the members' addresses
 * @param syncBytesPerSecond the rate at which blocks and snapshots are served, to all peers together
 */
@Setting(
        key = "peer_listen_address",
        defaultValue = "the genesis peer address",
        description = "Where other validators connect. Set it for an added member, after an address change, and"
                + " behind NAT.")
@Setting(
        key = "client_listen_address",
        defaultValue = "the genesis client address",
        description = "Where clients connect. The same applies.")
@Setting(
        key = "metrics_listen_address",
        defaultValue = "127.0.0.1:9464",
        description = "Metrics and health checks, in plain HTTP without authentication.")
@Setting(
        key = "peer_addresses.<index>",
        defaultValue = "the member's announced address",
        description = "Where to dial that validator, which may be a future member. A host name is looked up at"
                + " every dial.")
@Setting(
        key = "sync_bytes_per_second",
        defaultValue = "48 MiB",
        description = "Limits the rate at which old blocks and snapshots are served, to all peers together. Higher"
                + " values have no effect.")
public record NetworkConfig(
        NetworkAddress peerListenAddress,
        NetworkAddress clientListenAddress,
        NetworkAddress metricsListenAddress,
        Map<Integer, NetworkAddress> peerAddresses,
        long syncBytesPerSecond) {

    /** Loopback, because the monitoring endpoints are not authenticated. */
    private static final String DEFAULT_METRICS_LISTEN_ADDRESS = "127.0.0.1:9464";
    /** Two sources deliver ten minutes of history at 16 MB/s in 100 s, each with under half of a 1 Gbit/s link. */
    private static final long DEFAULT_SYNC_BYTES_PER_SECOND = 48L << 20;

    static NetworkConfig read(ConfigFile config, Genesis genesis, int validatorIndex) {
        // A later member has no genesis addresses.
        GenesisMember member =
                validatorIndex < genesis.getValidatorCount() ? genesis.members().get(validatorIndex) : null;
        if (member == null && !config.hasKey("peer_listen_address")) {
            throw config.createError(
                    "validator_index",
                    "has value=%s; expected 0 to %s, unless genesis_file belongs to another cluster; an added member needs peer_listen_address and client_listen_address"
                            .formatted(validatorIndex, genesis.getValidatorCount() - 1));
        }
        return new NetworkConfig(
                getAddress(config, "peer_listen_address", member == null ? null : member.peerAddress()),
                getAddress(config, "client_listen_address", member == null ? null : member.clientAddress()),
                readMetricsAddress(config),
                config.getAddressTable("peer_addresses", Member.MAX_MEMBER_COUNT),
                config.getLong("sync_bytes_per_second", DEFAULT_SYNC_BYTES_PER_SECOND, 1L << 20, 1L << 34));
    }

    public static NetworkAddress readMetricsAddress(ConfigFile config) {
        return getAddress(config, "metrics_listen_address", DEFAULT_METRICS_LISTEN_ADDRESS);
    }

    private static NetworkAddress getAddress(ConfigFile config, String key, @Nullable String defaultAddress) {
        return defaultAddress == null || config.hasKey(key)
                ? config.getAddress(key)
                : NetworkAddress.parse(defaultAddress);
    }
}
