package org.nauset.client.observer;

import io.grpc.ClientCall;
import io.netty.channel.EventLoop;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.internal.transport.ValidatorConnection;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.grpc.NausetObserverGrpc;
import org.nauset.protocol.grpc.SyncChunk;
import org.nauset.protocol.grpc.SyncRequest;

/** One Synchronize call, over a connection of its own. Its methods and callbacks belong to one event loop. */
public final class SyncStream implements AutoCloseable {
    /** No method is called after the stream has ended or been closed. */
    public interface Listener {
        /** The largest acceptable size of the frame that is beginning. */
        int getMaxFrameBytes();

        void handleProgress(int sizeBytes);

        /**
         * Nothing more is read before {@link #requestFrame}.
         *
         * @throws MalformedException to end the stream
         */
        void handleFrame(Bytes frame);

        void handleEnd(ClientException error);
    }

    private final ValidatorConnection connection;
    private final Listener listener;
    private final ClientCall<SyncRequest, SyncChunk> call;

    /** The frame that is arriving. */
    private byte @Nullable [] frame;

    private int receivedBytes;
    private boolean isClosed;

    public SyncStream(
            ClientContext context,
            Credentials credentials,
            int validatorIndex,
            EventLoop eventLoop,
            Listener listener) {
        this.listener = listener;
        connection = context.openConnection(credentials, validatorIndex, eventLoop);
        call = connection.startStream(NausetObserverGrpc.getSynchronizeMethod(), this::handleChunk, this::endStream);
    }

    /** Drops the request if the validator has stopped reading. */
    public void sendRequest(Bytes request) {
        if (!isClosed && call.isReady()) {
            call.sendMessage(SyncRequest.newBuilder()
                    .setFrame(ApiMessages.toByteString(request))
                    .build());
        }
    }

    public void requestFrame() {
        if (!isClosed) {
            call.request(1);
        }
    }

    /** Makes the context fetch the proofs up to the epoch that the validator claims. */
    public void reportEpoch(int epoch) {
        connection.reportEpoch(epoch, /* isRefusal= */ false);
    }

    @Override
    public void close() {
        isClosed = true;
        connection.close();
    }

    private void handleChunk(SyncChunk chunk) {
        try {
            int chunkBytes = (int) MalformedException.checkRange(
                    "chunkBytes", chunk.getContent().size(), 1, Integer.MAX_VALUE);
            long frameBytes = (long) receivedBytes + chunkBytes + Integer.toUnsignedLong(chunk.getRemainingBytes());
            byte[] content = frame != null
                    ? frame
                    : new byte
                            [(int) MalformedException.checkRange(
                                    "frameBytes", frameBytes, 1, listener.getMaxFrameBytes())];
            MalformedException.checkRange("frameBytes", frameBytes, content.length, content.length);
            chunk.getContent().copyTo(content, receivedBytes);
            listener.handleProgress(chunkBytes);
            if (chunk.getRemainingBytes() > 0) {
                frame = content;
                receivedBytes += chunkBytes;
                call.request(1);
            } else {
                frame = null;
                receivedBytes = 0;
                listener.handleFrame(Bytes.wrap(content));
            }
        } catch (MalformedException exception) {
            endStream(ClientException.createForInvalidReply(connection.getValidatorIndex(), exception));
        }
    }

    private void endStream(ClientException error) {
        if (!isClosed) {
            close();
            listener.handleEnd(error);
        }
    }
}
