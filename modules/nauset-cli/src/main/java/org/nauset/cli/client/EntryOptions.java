package org.nauset.cli.client;

import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.nauset.admin.UsageException;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import picocli.CommandLine.Option;

/** The options that select one entry, as a picocli mixin. */
public final class EntryOptions {
    @FunctionalInterface
    public interface SequenceLookup<T> {
        T findEntry(Digest gatewayId, long sequence);
    }

    @Option(names = "--position", paramLabel = "P", description = "The entry's position.")
    @Nullable
    Long position;

    @Option(
            names = "--gateway",
            paramLabel = "ID",
            description = "With --sequence, in place of --position: the gateway's ID.")
    @Nullable
    String gatewayId;

    @Option(names = "--sequence", paramLabel = "S", description = "The entry's sequence number.")
    @Nullable
    Long sequence;

    /** Calls the lookup that the options select. */
    public <T> T findEntry(LongFunction<T> positionLookup, SequenceLookup<T> sequenceLookup) {
        if (position != null && gatewayId == null && sequence == null) {
            return positionLookup.apply(
                    UsageException.checkOptionRange("position", position, 0, ByteReader.MAX_COUNTER));
        }
        if (position != null || gatewayId == null || sequence == null) {
            throw new UsageException("expected either --position, or --gateway and --sequence");
        }
        if (!gatewayId.matches("[0-9a-fA-F]{64}")) {
            throw new UsageException("gateway=" + gatewayId + "; expected 64 hexadecimal digits");
        }
        return sequenceLookup.findEntry(
                Digest.decode(Bytes.parseHex(gatewayId)),
                UsageException.checkOptionRange("sequence", sequence, 0, ByteReader.MAX_COUNTER));
    }
}
