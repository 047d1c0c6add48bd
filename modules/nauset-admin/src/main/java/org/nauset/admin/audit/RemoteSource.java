package org.nauset.admin.audit;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.admin.CommandException;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.ClusterClient;
import org.nauset.client.Credentials;
import org.nauset.client.reader.EntryBlock;
import org.nauset.client.reader.EntryReader;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.ValidatorStatus;
import org.nauset.protocol.unit.ForkProof;

/** A running validator. Its order is read from fromPosition, or its first retained position, to its current end. */
public record RemoteSource(ClientContext context, Credentials credentials, int validatorIndex, long fromPosition)
        implements ValidatorSource {
    private static final Duration BLOCK_TIMEOUT = Duration.ofSeconds(30);

    @Override
    public String getName() {
        return "validator " + validatorIndex;
    }

    @Override
    public List<ForkProof> readForkProofs() {
        try (ClusterClient client = new ClusterClient(context, credentials)) {
            return client.getForkProofs(validatorIndex);
        }
    }

    @Override
    public EpochChain readEpochs() {
        return context.getEpochChain();
    }

    @Override
    public Stream<BlockHeader> readHeaders() {
        ValidatorStatus status;
        try (ClusterClient client = new ClusterClient(context, credentials)) {
            status = client.getStatus(validatorIndex);
        }
        HeaderReader reader = new HeaderReader(this, status);
        return Stream.<@Nullable BlockHeader>generate(reader::readHeader)
                .takeWhile(Objects::nonNull)
                .map(header -> Objects.requireNonNull(header))
                .onClose(reader::close);
    }

    private EntryReader openReader(long position) {
        return EntryReader.openPinned(context, credentials, position, validatorIndex);
    }

    private static final class HeaderReader {
        private final RemoteSource source;
        private final ValidatorStatus status;
        private EntryReader reader;
        private long lastHeight;

        HeaderReader(RemoteSource source, ValidatorStatus status) {
            this.source = source;
            this.status = status;
            reader = source.openReader(Math.max(source.fromPosition, status.getFirstRetainedPosition()));
        }

        /** Returns null at the end. Skips what the validator has pruned, also while the comparison reads older history. */
        @Nullable
        BlockHeader readHeader() {
            while (reader.getNextPosition() < status.getNextPosition()) {
                try {
                    BlockHeader header = readNextBlock();
                    lastHeight = header.height();
                    return header;
                } catch (ClientException error) {
                    long retainedPosition = error.getError().getFirstRetainedPosition();
                    if (error.getCode() != ErrorCode.PRUNED || retainedPosition <= reader.getNextPosition()) {
                        throw error;
                    }
                    reader.close();
                    reader = source.openReader(retainedPosition);
                }
            }
            return readNewestEmptyHeader();
        }

        void close() {
            reader.close();
        }

        /** Shows up to which height the validator's chain has no further entry. */
        private @Nullable BlockHeader readNewestEmptyHeader() {
            if (status.getCheckpoint().isEmpty()) {
                return null;
            }
            Checkpoint checkpoint =
                    ByteReader.decode(Bytes.wrap(status.getCheckpoint().toByteArray()), Checkpoint::read);
            BlockHeader header = checkpoint.header();
            if (header.entryCount() > 0 || header.height() <= lastHeight) {
                return null;
            }
            source.context.getVerifier().verifyCheckpoint(checkpoint);
            lastHeight = header.height();
            return header;
        }

        private BlockHeader readNextBlock() {
            EntryBlock block = reader.readBlock(BLOCK_TIMEOUT);
            if (block == null) {
                ClientException error = reader.getLastError();
                throw new CommandException("position=%s did not arrive within %s s%s"
                        .formatted(
                                reader.getNextPosition(),
                                BLOCK_TIMEOUT.toSeconds(),
                                error == null ? "" : ": " + error.getMessage()));
            }
            return block.checkpoint().header();
        }
    }
}
