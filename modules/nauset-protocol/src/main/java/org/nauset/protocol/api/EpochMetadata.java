package org.nauset.protocol.api;

import com.google.common.primitives.Ints;
import io.grpc.Metadata;

/** The newest epoch that the sender of a request or response knows. Epoch 0 is not sent. */
public final class EpochMetadata {
    private static final Metadata.Key<String> KEY = Metadata.Key.of("nauset-epoch", Metadata.ASCII_STRING_MARSHALLER);

    private EpochMetadata() {}

    public static void writeEpoch(Metadata metadata, int epoch) {
        if (epoch > 0) {
            metadata.put(KEY, Integer.toString(epoch));
        }
    }

    /** It is only a hint, so a malformed value counts as an absent one. */
    public static int readEpoch(Metadata metadata) {
        String text = metadata.get(KEY);
        Integer epoch = text == null ? null : Ints.tryParse(text);
        return epoch == null ? 0 : Math.max(0, epoch);
    }
}
