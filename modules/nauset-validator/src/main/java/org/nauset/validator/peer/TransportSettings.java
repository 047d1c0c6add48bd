package org.nauset.validator.peer;

import java.util.Map;
import javax.net.ssl.X509ExtendedKeyManager;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.file.NetworkAddress;

/**
 * The configuration of a {@link PeerTransport}.
 *
 * @param addressOverrides by member index, in place of the members' peer addresses
 * @param roundIntervalMillis scales the inbound rate limits
 * @param syncBytesPerSecond the rate at which blocks and snapshots are served, to all peers together
 */
public record TransportSettings(
        SigningContext signingContext,
        int validatorIndex,
        X509ExtendedKeyManager keyManager,
        NetworkAddress listenAddress,
        Map<Integer, NetworkAddress> addressOverrides,
        int threadCount,
        int roundIntervalMillis,
        long syncBytesPerSecond) {}
