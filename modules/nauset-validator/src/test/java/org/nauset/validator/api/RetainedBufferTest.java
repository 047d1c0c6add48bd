package org.nauset.validator.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.nauset.validator.api.ApiFixture.getGateway;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.Base64;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.nauset.protocol.api.AuthenticationToken;
import org.nauset.protocol.grpc.GetStatusRequest;
import org.nauset.protocol.grpc.NausetGrpc;
import org.nauset.validator.api.fairness.Account;

/** A gateway writes HTTP/2 frames that make gRPC retain more than it reports. */
final class RetainedBufferTest {
    private static final int REQUEST_BYTES = 900;
    private static final int IGNORED_FRAME_BYTES = 16_000;
    private static final int IGNORED_FRAME_TYPE = 0xf0;
    private static final int END_STREAM_FLAG = 1;
    private static final int END_HEADERS_FLAG = 4;
    private static final int STREAM_ID = 1;

    @AutoClose
    private final ApiFixture fixture = new ApiFixture();

    @Test
    void keepsARequestInOneFrameWithinTheBudget() throws Exception {
        assertThat(measureRetainedBytes(REQUEST_BYTES, REQUEST_BYTES)).isLessThanOrEqualTo(ApiFixture.MAX_BUFFER_BYTES);
    }

    /** A slice of one byte would retain the buffer into which its TLS record was decrypted. */
    @Test
    void keepsARequestInFramesOfOneByteWithinTheBudget() throws Exception {
        assertThat(measureRetainedBytes(1, 512L * REQUEST_BYTES)).isLessThanOrEqualTo(ApiFixture.MAX_BUFFER_BYTES);
    }

    @Test
    void closesAConnectionThatAnnouncesAnOversizedFrame() throws Exception {
        try (SSLSocket socket = openSocket()) {
            startSubmitRequest(socket.getOutputStream());
            exchangePing(socket);

            byte[] frame = encodeFrame(IGNORED_FRAME_TYPE, 0, 0, new byte[Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE + 1]);
            socket.getOutputStream().write(frame, 0, Http2CodecUtil.FRAME_HEADER_LENGTH);

            ApiFixture.waitUntil(() -> fixture.server.getConnectionCount() == 0);
        }
    }

    /** gRPC refuses an unknown method before any interceptor, and keeps the call's input until the refusal is sent. */
    @Test
    void closesAConnectionThatSendsToUnknownMethodsWithoutReading() throws Exception {
        try (SSLSocket socket = openSocket()) {
            OutputStream output = socket.getOutputStream();
            startSubmitRequest(output);
            exchangePing(socket);
            socket.setReceiveBufferSize(4096);

            assertThatIOException().isThrownBy(() -> {
                // Each refusal repeats the name, so they fill the socket's buffers.
                Http2Headers headers = createHeaders("nauset.v1.Nauset/" + "x".repeat(7000));
                for (int callIndex = 1; callIndex <= 10_000; callIndex++) {
                    int streamId = STREAM_ID + 2 * callIndex;
                    output.write(encodeHeaders(streamId, headers));
                    for (int frameIndex = 0; frameIndex < 4; frameIndex++) {
                        output.write(encodeFrame(Http2FrameTypes.DATA, 0, streamId, new byte[16_000]));
                    }
                    output.write(encodeFrame(Http2FrameTypes.DATA, END_STREAM_FLAG, streamId, new byte[0]));
                }
            });
        }

        ApiFixture.waitUntil(() -> fixture.server.getConnectionCount() == 0 && fixture.getBufferedBytes(0) == 0);
        assertThat(fixture.server.getResources().getEvictionCount(ResourceKind.BUFFERED_BYTES))
                .isOne();
    }

    /** With a stream window of zero, the body of each HTTP error stays in gRPC's flow controller. */
    @Test
    void chargesUnsentHttpErrorsOfAnUnauthenticatedClient() throws Exception {
        assertOutsiderCharge("text/plain", 100L * StreamMeter.REJECTED_STREAM_BYTES);
    }

    @Test
    void chargesRefusedCallsThatTheClientLeavesOpen() throws Exception {
        assertOutsiderCharge(
                "application/grpc", (100L - StreamMeter.FREE_ENDED_CALL_COUNT) * StreamMeter.ENDED_CALL_BYTES);
    }

    /** gRPC reports a call as ready until it has 32 KiB of unsent responses. */
    @Test
    void chargesASmallResponseUntilTheWindowOpens() throws Exception {
        try (SSLSocket socket = openSocket()) {
            OutputStream output = socket.getOutputStream();
            sendZeroWindowPreface(output);
            output.write(encodeHeaders(
                    STREAM_ID, createHeaders(NausetGrpc.getGetStatusMethod().getFullMethodName())));
            output.write(encodeFrame(Http2FrameTypes.DATA, END_STREAM_FLAG, STREAM_ID, new byte[5]));
            ApiFixture.waitUntil(() -> fixture.getBufferedBytes(0) >= StreamMeter.BLOCKED_STREAM_BYTES);

            byte[] increment = ByteBuffer.allocate(4).putInt(1 << 16).array();
            output.write(encodeFrame(Http2FrameTypes.WINDOW_UPDATE, 0, STREAM_ID, increment));
            ApiFixture.waitUntil(() -> fixture.getBufferedBytes(0) == 0);
        }
    }

    private static void sendZeroWindowPreface(OutputStream output) throws IOException {
        output.write(ByteBufUtil.getBytes(Http2CodecUtil.connectionPrefaceBuf()));
        byte[] zeroWindow = ByteBuffer.allocate(6)
                .putChar(Http2CodecUtil.SETTINGS_INITIAL_WINDOW_SIZE)
                .array();
        output.write(encodeFrame(Http2FrameTypes.SETTINGS, 0, 0, zeroWindow));
    }

    /** Opens 100 streams without a token. */
    private void assertOutsiderCharge(String contentType, long minChargeBytes) throws Exception {
        try (SSLSocket socket = openSocket()) {
            OutputStream output = socket.getOutputStream();
            sendZeroWindowPreface(output);
            for (int streamId = 1; streamId < 200; streamId += 2) {
                Http2Headers headers =
                        createHeaders(NausetGrpc.getSubmitMethod().getFullMethodName());
                headers.set("content-type", contentType).remove(AuthenticationToken.METADATA_KEY.name());
                output.write(encodeHeaders(streamId, headers));
            }

            ApiFixture.waitUntil(() -> fixture.getBufferedBytes(Account.UNAUTHENTICATED) >= minChargeBytes);
        }
        ApiFixture.waitUntil(() -> fixture.getBufferedBytes(Account.UNAUTHENTICATED) == 0);
    }

    /** The growth of gRPC's pooled buffers with an incomplete request of 900 bytes among 14 MB of ignored frames. */
    private long measureRetainedBytes(int dataFrameBytes, long expectedChargeBytes) throws Exception {
        PooledByteBufAllocator allocator = getGrpcAllocator();
        try (SSLSocket socket = openSocket()) {
            OutputStream output = socket.getOutputStream();
            startSubmitRequest(output);
            exchangePing(socket);
            long startBytes = allocator.pinnedDirectMemory() + allocator.pinnedHeapMemory();
            for (int offset = 0; offset < REQUEST_BYTES; offset++) {
                // One write is one TLS record.
                ByteArrayOutputStream record = new ByteArrayOutputStream();
                if (offset % dataFrameBytes == 0) {
                    record.write(encodeFrame(Http2FrameTypes.DATA, 0, STREAM_ID, new byte[dataFrameBytes]));
                }
                record.write(encodeFrame(IGNORED_FRAME_TYPE, 0, 0, new byte[IGNORED_FRAME_BYTES]));
                record.writeTo(output);
            }
            exchangePing(socket);
            assertThat(fixture.getBufferedBytes(0)).isEqualTo(expectedChargeBytes);
            return allocator.pinnedDirectMemory() + allocator.pinnedHeapMemory() - startBytes;
        }
    }

    /** The clients and servers of one JVM share it. */
    private PooledByteBufAllocator getGrpcAllocator() throws Exception {
        NioSocketChannel channel = new NioSocketChannel();
        var stub = ApiFixture.attachToken(
                fixture.openChannel(() -> channel, 1 << 20), getGateway(1).createToken(0));
        ApiFixture.startCall(stub::getStatus, GetStatusRequest.getDefaultInstance())
                .takeResponse();
        return (PooledByteBufAllocator) channel.alloc();
    }

    private SSLSocket openSocket() throws Exception {
        SSLContext context = SSLContext.getInstance("TLSv1.3");
        context.init(null, new TrustManager[] {ApiFixture.TRUST_MANAGER}, null);
        SSLSocket socket = (SSLSocket)
                context.getSocketFactory().createSocket(InetAddress.getLoopbackAddress(), fixture.server.getPort());
        SSLParameters parameters = socket.getSSLParameters();
        parameters.setApplicationProtocols(new String[] {"h2"});
        socket.setSSLParameters(parameters);
        socket.setSoTimeout(30_000);
        return socket;
    }

    /** Announces a message of 1 MiB. */
    private static void startSubmitRequest(OutputStream output) throws IOException, Http2Exception {
        output.write(ByteBufUtil.getBytes(Http2CodecUtil.connectionPrefaceBuf()));
        output.write(encodeFrame(Http2FrameTypes.SETTINGS, 0, 0, new byte[0]));
        output.write(encodeHeaders(
                STREAM_ID, createHeaders(NausetGrpc.getSubmitMethod().getFullMethodName())));
        byte[] messagePrefix =
                ByteBuffer.allocate(5).put((byte) 0).putInt(1 << 20).array();
        output.write(encodeFrame(Http2FrameTypes.DATA, 0, STREAM_ID, messagePrefix));
    }

    private static Http2Headers createHeaders(String methodName) {
        return new DefaultHttp2Headers()
                .method("POST")
                .scheme("https")
                .authority("nauset")
                .path("/" + methodName)
                .set("content-type", "application/grpc")
                .set("te", "trailers")
                .set(
                        AuthenticationToken.METADATA_KEY.name(),
                        Base64.getEncoder().encodeToString(getGateway(0).createToken(0)));
    }

    private static byte[] encodeHeaders(int streamId, Http2Headers headers) throws Http2Exception {
        ByteBuf headerBlock = Unpooled.buffer();
        try (DefaultHttp2HeadersEncoder encoder = new DefaultHttp2HeadersEncoder()) {
            encoder.encodeHeaders(streamId, headers, headerBlock);
        }
        return encodeFrame(Http2FrameTypes.HEADERS, END_HEADERS_FLAG, streamId, ByteBufUtil.getBytes(headerBlock));
    }

    /** Returns once the server has processed all earlier frames. */
    private static void exchangePing(SSLSocket socket) throws IOException {
        socket.getOutputStream().write(encodeFrame(Http2FrameTypes.PING, 0, 0, new byte[8]));
        DataInputStream input = new DataInputStream(socket.getInputStream());
        int lengthAndType;
        do {
            lengthAndType = input.readInt();
            input.skipNBytes(5L + (lengthAndType >>> 8));
        } while ((byte) lengthAndType != Http2FrameTypes.PING);
    }

    private static byte[] encodeFrame(int type, int flags, int streamId, byte[] payload) {
        return ByteBuffer.allocate(Http2CodecUtil.FRAME_HEADER_LENGTH + payload.length)
                .putInt(payload.length << 8 | type)
                .put((byte) flags)
                .putInt(streamId)
                .put(payload)
                .array();
    }
}
