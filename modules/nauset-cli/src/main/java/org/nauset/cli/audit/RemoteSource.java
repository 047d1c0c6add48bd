package org.nauset.cli.audit;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.cli.CommandException;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.ClusterClient;
import org.nauset.client.Credentials;
import org.nauset.client.reader.EntryBlock;
import org.nauset.client.reader.EntryReader;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.grpc.ValidatorStatus;
import org.nauset.protocol.unit.ForkProof;

/** A running validator. Its order is read from fromPosition, or its first retained position, to its current end. */
record RemoteSource(ClientContext context, Credentials credentials, int validatorIndex, long fromPosition)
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
        EntryReader reader = EntryReader.openPinned(
                context, credentials, Math.max(fromPosition, status.getFirstRetainedPosition()), validatorIndex);
        return Stream.<@Nullable BlockHeader>generate(
                        () -> reader.getNextPosition() < status.getNextPosition() ? readHeader(reader) : null)
                .takeWhile(Objects::nonNull)
                .map(header -> Objects.requireNonNull(header))
                .onClose(reader::close);
    }

    private static BlockHeader readHeader(EntryReader reader) {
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
