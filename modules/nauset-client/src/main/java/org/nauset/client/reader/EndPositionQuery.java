package org.nauset.client.reader;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.internal.transport.ErrorTally;
import org.nauset.client.internal.transport.ValidatorConnection;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.grpc.ValidatorStatus;

/** Asks every validator for its checkpoint, and takes the newest valid one of the first quorum. For one thread. */
final class EndPositionQuery {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

    private record Reply(int validatorIndex, CompletableFuture<ValidatorStatus> status) {}

    private final ClientContext context;
    private final int quorumSize;
    private final ErrorTally errors;
    /** One per validator. */
    private final BlockingQueue<Reply> replies = new LinkedBlockingQueue<>();

    private long endPosition;
    private int validCount;

    EndPositionQuery(ClientContext context, Committee committee) {
        this.context = context;
        quorumSize = committee.getQuorumSize();
        errors = new ErrorTally(() -> committee);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The callback queues both results and failures.
    long askValidators(Credentials credentials) {
        List<ValidatorConnection> connections = new ArrayList<>();
        try {
            for (int index : context.listValidators(credentials)) {
                ValidatorConnection connection = context.openConnection(credentials, index, context.selectEventLoop());
                connections.add(connection);
                CompletableFuture<ValidatorStatus> status = connection.requestStatus(CALL_TIMEOUT);
                status.whenComplete((result, failure) -> replies.add(new Reply(index, status)));
            }
            for (int replyCount = 0; replyCount < connections.size() && validCount < quorumSize; replyCount++) {
                addReply(replies.take());
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        } finally {
            connections.forEach(ValidatorConnection::close);
        }
        if (validCount < quorumSize) {
            throw errors.createFailure("replyCount=" + validCount + "; expected quorumSize=" + quorumSize);
        }
        return endPosition;
    }

    private void addReply(Reply reply) {
        try {
            ValidatorStatus status = ClientException.joinCall(reply.status());
            if (!status.getCheckpoint().isEmpty()) {
                Checkpoint checkpoint = ApiMessages.decodeCheckpoint(status.getCheckpoint());
                context.getVerifier().verifyCheckpoint(checkpoint);
                endPosition = Math.max(endPosition, checkpoint.header().getEndPosition());
            }
            validCount++;
        } catch (ClientException error) {
            errors.addError(reply.validatorIndex(), error);
        } catch (MalformedException exception) {
            errors.addError(
                    reply.validatorIndex(), ClientException.createForInvalidReply(reply.validatorIndex(), exception));
        }
    }
}
