package org.nauset.client.sealing;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.internal.transport.ValidatorConnection;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.envelope.KeyPublication;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.grpc.DirectoryPage;
import org.nauset.protocol.grpc.GetDirectoryRequest;
import org.nauset.protocol.grpc.NausetGrpc;
import org.nauset.protocol.sealing.KeyDirectory;

/** Extends a verified directory from one validator, which can give an old result but no false one. */
final class DirectoryDownload {
    private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(4);

    private final ClientContext context;
    private final ValidatorConnection connection;
    private final KeyDirectory knownDirectory;
    private final List<KeyPublication> newPublications = new ArrayList<>();

    DirectoryDownload(ClientContext context, ValidatorConnection connection, KeyDirectory knownDirectory) {
        this.context = context;
        this.connection = connection;
        this.knownDirectory = knownDirectory;
    }

    /** Fails with a ClientException. */
    CompletableFuture<KeyDirectory> requestPages() {
        GetDirectoryRequest request = GetDirectoryRequest.newBuilder()
                .setKnownVersion(getReceivedVersion())
                .build();
        return connection
                .callUnary(NausetGrpc.getGetDirectoryMethod(), request, PAGE_TIMEOUT)
                .thenComposeAsync(this::handlePage, context.getWorkerExecutor());
    }

    private CompletableFuture<KeyDirectory> handlePage(DirectoryPage page) {
        try {
            // The limit bounds the memory that unverified pages take.
            Committee committee = context.getCommittee();
            long maxVersion = (committee.epoch() + 1L)
                    * committee.nextMemberIndex()
                    * KeyPublication.MAX_KEYS_PER_MEMBER_AND_EPOCH;
            MalformedException.checkRange("directoryVersion", page.getVersion(), 0, maxVersion);
            ByteReader reader = new ByteReader(ApiMessages.toBytes(page.getPublications()));
            while (reader.getRemainingBytes() > 0 && getReceivedVersion() < page.getVersion()) {
                newPublications.add(KeyPublication.read(reader));
            }
            if (getReceivedVersion() < page.getVersion()
                    && !page.getPublications().isEmpty()) {
                return requestPages();
            }
            if (page.getCheckpoint().isEmpty()) {
                throw new MalformedException("the validator has no checkpoint yet");
            }
            return verifyDirectory(ApiMessages.decodeCheckpoint(page.getCheckpoint()));
        } catch (MalformedException exception) {
            throw ClientException.createForInvalidReply(connection.getValidatorIndex(), exception);
        }
    }

    private CompletableFuture<KeyDirectory> verifyDirectory(Checkpoint checkpoint) {
        KeyDirectory directory = knownDirectory.withPublications(newPublications);
        int certifiedVersion = directory.findVersion(checkpoint.header().directoryDigest());
        // A lagging validator certifies a prefix, which suffices only if it has added nothing.
        if (certifiedVersion < 0 || (!newPublications.isEmpty() && certifiedVersion != directory.getVersion())) {
            throw new MalformedException("the keys of directoryVersion=" + directory.getVersion()
                    + " do not have the digest of the checkpoint at height="
                    + checkpoint.header().height());
        }
        return context.verifyCheckpoint(checkpoint).thenApply(isValid -> {
            if (!isValid) {
                throw ClientException.createForInvalidReply(
                        connection.getValidatorIndex(),
                        new MalformedException("the checkpoint's signature is invalid"));
            }
            return directory;
        });
    }

    private int getReceivedVersion() {
        return knownDirectory.getVersion() + newPublications.size();
    }
}
