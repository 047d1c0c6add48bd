package org.nauset.client.internal.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.lang.reflect.Method;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.zip.GZIPOutputStream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.client.ClientContext;
import org.nauset.client.fake.FakeCluster;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.grpc.NausetGrpc;
import org.nauset.protocol.grpc.ValidatorStatus;

/** A lying validator writes the HTTP/2 frames of its response to one GetStatus call. */
class ResponseFramesTest {
    private static final int IGNORED_FRAME_TYPE = 0xf0;
    private static final int IGNORED_FRAME_BYTES = 15_000;

    private FakeCluster cluster;
    private ServerSocket listener;
    private ClientContext context;
    private ValidatorConnection connection;
    private CompletableFuture<ValidatorStatus> reply;
    private SSLSocket socket;
    private int streamId;

    @BeforeEach
    void acceptCall() throws Exception {
        cluster = new FakeCluster(4, 1);
        SSLContext tls = SSLContext.getInstance("TLSv1.3");
        tls.init(new KeyManager[] {cluster.createTlsIdentity(0).createKeyManager()}, null, null);
        listener = tls.getServerSocketFactory().createServerSocket(0, 1, InetAddress.getLoopbackAddress());
        NetworkAddress address =
                new NetworkAddress(listener.getInetAddress().getHostAddress(), listener.getLocalPort());
        context = ClientContext.open(cluster.getContext().getGenesis(), Map.of(0, address), List.of(), 1);
        connection = context.openConnection(cluster.getReaderCredentials(), 0, context.selectEventLoop());
        reply = connection.requestStatus(FakeCluster.TIMEOUT.multipliedBy(2));

        socket = (SSLSocket) listener.accept();
        SSLParameters parameters = socket.getSSLParameters();
        parameters.setApplicationProtocols(new String[] {"h2"});
        socket.setSSLParameters(parameters);
        // Below the time after which the client closes a connection whose ping has no answer.
        socket.setSoTimeout(ApiMessages.KEEPALIVE_SECONDS * 1000);
        socket.getInputStream().skipNBytes(Http2CodecUtil.connectionPrefaceBuf().readableBytes());
        writeRecord(encodeFrame(Http2FrameTypes.SETTINGS, 0, 0, new byte[0]));
        streamId = readUntil(Http2FrameTypes.HEADERS);
    }

    @AfterEach
    void closeAll() throws IOException {
        connection.close();
        context.close();
        listener.close();
        cluster.close();
        socket.close();
    }

    @Test
    void acceptsAResponseInFramesOfOneByte() throws Exception {
        writeHeaders(createHeaders(), 0);
        ValidatorStatus status =
                ValidatorStatus.newBuilder().setCertifiedHeight(7).build();
        for (byte value : encodeMessage(false, status.toByteArray())) {
            writeRecord(encodeData(new byte[] {value}));
        }
        writeTrailers();

        assertThat(reply).succeedsWithin(FakeCluster.TIMEOUT).isEqualTo(status);
    }

    /** gRPC merges consecutive slices below 1 KiB, so the sizes alternate. Each would retain its whole TLS record. */
    @Test
    void retainsOnlyTheBytesOfAnIncompleteResponse() throws Exception {
        PooledByteBufAllocator allocator = getGrpcAllocator();
        writeHeaders(createHeaders(), 0);
        writeRecord(encodeData(
                ByteBuffer.allocate(5).put((byte) 0).putInt(256 << 10).array()));
        exchangePing();
        long startBytes = allocator.pinnedDirectMemory() + allocator.pinnedHeapMemory();

        for (int frameIndex = 0; frameIndex < 500; frameIndex++) {
            writeRecord(
                    encodeData(new byte[frameIndex % 2 == 0 ? 1 : 1024]),
                    encodeFrame(IGNORED_FRAME_TYPE, 0, 0, new byte[IGNORED_FRAME_BYTES]));
        }
        exchangePing();

        assertThat(reply).isNotDone();
        assertThat(allocator.pinnedDirectMemory() + allocator.pinnedHeapMemory() - startBytes)
                .isLessThanOrEqualTo(1 << 20);
    }

    @Test
    void reportsTheProgressOfAnIncompleteMessage() throws Exception {
        CompletableFuture<Boolean> progress = new CompletableFuture<>();
        connection
                .startStream(NausetGrpc.getReadEntriesMethod(), chunk -> {}, error -> {}, () -> progress.complete(true))
                .halfClose();
        streamId = readUntil(Http2FrameTypes.HEADERS);
        writeHeaders(createHeaders(), 0);
        writeRecord(
                encodeData(ByteBuffer.allocate(5).put((byte) 0).putInt(1 << 20).array()));
        writeRecord(encodeData(new byte[ValidatorConnection.PROGRESS_BYTES - 1]));
        exchangePing();
        assertThat(progress).isNotDone();

        writeRecord(encodeData(new byte[1]));

        assertThat(progress).succeedsWithin(FakeCluster.TIMEOUT);
    }

    /** No flow control limits them, and gRPC keeps an object for them. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void closesAfterADataFrameWithoutData(boolean isPadded) throws Exception {
        writeHeaders(createHeaders(), 0);

        writeRecord(encodeFrame(
                Http2FrameTypes.DATA, isPadded ? Http2Flags.PADDED : 0, streamId, new byte[isPadded ? 1 : 0]));

        assertClosed();
    }

    /** The ended call would keep them, and its flow-control window would return to the connection. */
    @Test
    void closesAfterFurtherResponsesToAUnaryCall() throws Exception {
        writeHeaders(createHeaders(), 0);
        byte[] message = encodeData(encodeMessage(false, new byte[0]));

        writeRecord(message, message, message);

        assertClosed();
    }

    /** The client would queue an acknowledgement for each. Those of 4 million exceed the sockets' buffers. */
    @Test
    void closesWhenTheValidatorSendsPingsAndReadsNothing() {
        ByteBuffer pings = ByteBuffer.allocate(17_000);
        while (pings.hasRemaining()) {
            pings.put(encodeFrame(Http2FrameTypes.PING, 0, 0, new byte[8]));
        }

        assertThatThrownBy(() -> {
                    for (int count = 0; count < 4000; count++) {
                        writeRecord(pings.array());
                    }
                })
                .isInstanceOf(IOException.class);
        assertThat(reply).failsWithin(FakeCluster.TIMEOUT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesACompressedResponse(boolean announcesEncoding) throws Exception {
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (GZIPOutputStream output = new GZIPOutputStream(compressed)) {
            ValidatorStatus.newBuilder().setCertifiedHeight(7).build().writeTo(output);
        }

        writeHeaders(announcesEncoding ? createHeaders().set("grpc-encoding", "gzip") : createHeaders(), 0);
        writeRecord(encodeData(encodeMessage(true, compressed.toByteArray())));

        assertThat(reply)
                .failsWithin(FakeCluster.TIMEOUT)
                .withThrowableThat()
                .withMessageContaining("UNAVAILABLE")
                .withMessageContaining("compress");
    }

    /** The clients and servers of one JVM share it. */
    private static PooledByteBufAllocator getGrpcAllocator() throws ReflectiveOperationException {
        Method getter = Class.forName("io.grpc.netty.Utils").getDeclaredMethod("getByteBufAllocator", boolean.class);
        getter.setAccessible(true);
        return (PooledByteBufAllocator) getter.invoke(null, false);
    }

    private void assertClosed() {
        assertThatThrownBy(() -> readUntil(IGNORED_FRAME_TYPE))
                .isInstanceOf(IOException.class)
                .isNotInstanceOf(SocketTimeoutException.class);
    }

    private static Http2Headers createHeaders() {
        return new DefaultHttp2Headers().status("200").set("content-type", "application/grpc");
    }

    private void writeTrailers() throws IOException, Http2Exception {
        writeHeaders(new DefaultHttp2Headers().set("grpc-status", "0"), Http2Flags.END_STREAM);
    }

    private void writeHeaders(Http2Headers headers, int flags) throws IOException, Http2Exception {
        ByteBuf block = Unpooled.buffer();
        try (DefaultHttp2HeadersEncoder encoder = new DefaultHttp2HeadersEncoder()) {
            encoder.encodeHeaders(streamId, headers, block);
        }
        writeRecord(encodeFrame(
                Http2FrameTypes.HEADERS, flags | Http2Flags.END_HEADERS, streamId, ByteBufUtil.getBytes(block)));
    }

    /** One write of up to 16 KiB is one TLS record. */
    private void writeRecord(byte[]... frames) throws IOException {
        socket.getOutputStream().write(Bytes.concat(frames));
    }

    /** Returns once the client has processed all earlier frames. */
    private void exchangePing() throws IOException {
        writeRecord(encodeFrame(Http2FrameTypes.PING, 0, 0, new byte[8]));
        readUntil(Http2FrameTypes.PING);
    }

    /** Returns the stream ID of the next frame of that type. */
    private int readUntil(int frameType) throws IOException {
        DataInputStream input = new DataInputStream(socket.getInputStream());
        while (true) {
            int lengthAndType = input.readInt();
            input.skipNBytes(1);
            int frameStreamId = input.readInt();
            input.skipNBytes(lengthAndType >>> 8);
            if ((lengthAndType & 0xff) == frameType) {
                return frameStreamId;
            }
        }
    }

    private byte[] encodeData(byte[] data) {
        return encodeFrame(Http2FrameTypes.DATA, 0, streamId, data);
    }

    private static byte[] encodeMessage(boolean isCompressed, byte[] message) {
        return ByteBuffer.allocate(5 + message.length)
                .put((byte) (isCompressed ? 1 : 0))
                .putInt(message.length)
                .put(message)
                .array();
    }

    private static byte[] encodeFrame(int type, int flags, int frameStreamId, byte[] payload) {
        return Bytes.concat(
                Ints.toByteArray(payload.length << 8 | type),
                new byte[] {(byte) flags},
                Ints.toByteArray(frameStreamId),
                payload);
    }
}
