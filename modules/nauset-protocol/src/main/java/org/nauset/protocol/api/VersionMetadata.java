package org.nauset.protocol.api;

import com.google.common.primitives.Ints;
import io.grpc.Metadata;
import org.nauset.protocol.version.ProtocolRules;

/** The highest protocol version that the sender of a request implements. It only informs operators. */
public final class VersionMetadata {
    private static final Metadata.Key<String> KEY =
            Metadata.Key.of("nauset-protocol-version", Metadata.ASCII_STRING_MARSHALLER);

    private VersionMetadata() {}

    public static void writeNewestVersion(Metadata metadata) {
        metadata.put(KEY, Integer.toString(ProtocolRules.NEWEST_VERSION));
    }

    /** True if the version is below {@link ProtocolRules#REQUIRED_CLIENT_VERSION}, malformed or absent. */
    public static boolean isOutdated(Metadata metadata) {
        String text = metadata.get(KEY);
        Integer version = text == null ? null : Ints.tryParse(text);
        return version == null || version < ProtocolRules.REQUIRED_CLIENT_VERSION;
    }
}
