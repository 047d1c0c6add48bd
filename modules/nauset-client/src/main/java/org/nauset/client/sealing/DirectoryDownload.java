package org.nauset.client.sealing;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.internal.transport.ValidatorConnection;
import org.nauset.protocol.api.DirectoryAssembler;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.grpc.DirectoryPage;
import org.nauset.protocol.grpc.GetDirectoryRequest;
import org.nauset.protocol.grpc.NausetGrpc;
import org.nauset.protocol.sealing.KeyDirectory;

/** Extends a verified directory from one validator, which can give an old result but no false one. */
final class DirectoryDownload {
    private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(4);

    private final ClientContext context;
    private final ValidatorConnection connection;
    private final DirectoryAssembler assembler;

    DirectoryDownload(ClientContext context, ValidatorConnection connection, KeyDirectory knownDirectory) {
        this.context = context;
        this.connection = connection;
        assembler = new DirectoryAssembler(knownDirectory);
    }

    /** Fails with a ClientException. */
    CompletableFuture<KeyDirectory> requestPages() {
        GetDirectoryRequest request = GetDirectoryRequest.newBuilder()
                .setKnownVersion(assembler.getReceivedVersion())
                .build();
        return connection
                .callUnary(NausetGrpc.getGetDirectoryMethod(), request, PAGE_TIMEOUT)
                .thenComposeAsync(this::handlePage, context.getWorkerExecutor());
    }

    private CompletableFuture<KeyDirectory> handlePage(DirectoryPage page) {
        DirectoryAssembler.Result result;
        try {
            result = assembler.addPage(page, context.getCommittee());
        } catch (MalformedException exception) {
            throw ClientException.createForInvalidReply(connection.getValidatorIndex(), exception);
        }
        return result == null ? requestPages() : verifyResult(result);
    }

    private CompletableFuture<KeyDirectory> verifyResult(DirectoryAssembler.Result result) {
        return context.verifyCheckpoint(result.checkpoint()).thenApply(isValid -> {
            if (!isValid) {
                throw ClientException.createForInvalidReply(
                        connection.getValidatorIndex(),
                        new MalformedException("the checkpoint's signature is invalid"));
            }
            return result.directory();
        });
    }
}
