package org.nauset.validator.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.rate.TokenBucket;

class FramingTest {
    private static final int CHUNK_BYTES = 320 << 10;

    @Property(tries = 60, seed = "1")
    void framesSurviveAnyChunkingAndSplitting(@ForAll long seed) {
        Random random = new Random(seed);
        SendBudget budget = new SendBudget(1 << 30, 1 << 30, 1);
        SendQueue queue = new SendQueue(budget);
        List<Bytes> sentFrames = new ArrayList<>();
        for (int count = 0; count < 12; count++) {
            int[] sizeChoices = {random.nextInt(4), random.nextInt(1 << 20), CHUNK_BYTES - random.nextInt(12)};
            byte[] content = new byte[sizeChoices[random.nextInt(sizeChoices.length)]];
            random.nextBytes(content);
            sentFrames.add(Bytes.wrap(content));
            queue.offerFrame(budget.createFrame(Bytes.wrap(content)));
        }
        EmbeddedChannel channel = new EmbeddedChannel();

        new FrameWriter(channel, queue, new PeerStatistics(), () -> true).writeQueuedFrames();

        FrameReader reader = new FrameReader(() -> 1 << 20);
        List<Bytes> receivedFrames = new ArrayList<>();
        for (ByteBuf chunk; (chunk = channel.readOutbound()) != null; chunk.release()) {
            while (chunk.isReadable()) {
                int maxPieceBytes = random.nextBoolean() ? 3 : 50_000;
                ByteBuf piece = chunk.readSlice(Math.min(chunk.readableBytes(), 1 + random.nextInt(maxPieceBytes)));
                for (Bytes frame; (frame = reader.readFrame(piece)) != null; ) {
                    receivedFrames.add(frame);
                }
            }
        }
        assertThat(receivedFrames).isEqualTo(sentFrames);
        assertThat(budget.getTotalBytes()).isZero();
    }

    @Test
    void anErrorAfterADeferredWriteReachesThePipeline() {
        List<ChannelPromise> promises = new ArrayList<>();
        EmbeddedChannel channel = createDeferringChannel(promises);
        SendBudget budget = new SendBudget(1 << 30, 1 << 30, 1);
        SendQueue queue = new SendQueue(budget);
        queue.offerFrame(budget.createFrame(Bytes.wrap(new byte[2 * CHUNK_BYTES])));
        new FrameWriter(channel, queue, new PeerStatistics(), () -> true).writeQueuedFrames();
        OutOfMemoryError failure = new OutOfMemoryError("injected");
        channel.config().setAllocator(new PooledByteBufAllocator() {
            @Override
            public ByteBuf directBuffer(int initialCapacity, int maxCapacity) {
                throw failure;
            }
        });

        var _ = promises.getFirst().setSuccess();

        assertThatThrownBy(channel::checkException).isSameAs(failure);
    }

    @Test
    void replacedConnectionLeavesLaterFramesToItsSuccessor() {
        List<ChannelPromise> promises = new ArrayList<>();
        SendBudget budget = new SendBudget(1 << 30, 1 << 30, 1);
        SendQueue queue = new SendQueue(budget);
        AtomicBoolean isConnectionOpen = new AtomicBoolean(true);
        queue.offerFrame(budget.createFrame(Bytes.parseHex("01")));
        new FrameWriter(createDeferringChannel(promises), queue, new PeerStatistics(), isConnectionOpen::get)
                .writeQueuedFrames();
        isConnectionOpen.set(false);
        queue.offerFrame(budget.createFrame(Bytes.parseHex("02")));

        var _ = promises.getFirst().setSuccess();

        assertThat(queue.pollFrame(() -> true)).isEqualTo(Bytes.parseHex("02"));
    }

    @Test
    void broadcastFrameIsChargedOnce() {
        SendBudget budget = new SendBudget(10_000, 20_000, 3);
        List<SendQueue> queues =
                Stream.generate(() -> new SendQueue(budget)).limit(3).toList();
        SendBudget.SharedFrame frame = budget.createFrame(Bytes.wrap(new byte[1000]));

        queues.forEach(queue -> queue.offerFrame(frame));
        queues.get(0).pollFrame(() -> true);
        assertThat(budget.getTotalBytes()).isEqualTo(frame.getRetainedBytes());

        queues.forEach(SendQueue::clearFrames);
        assertThat(budget.getTotalBytes()).isZero();
    }

    @Test
    void stalledQueuesLeaveAnEqualShareToTheOthers() {
        SendBudget budget = new SendBudget(100_000, 200_000, 20);
        for (int count = 0; count < 19; count++) {
            SendQueue stalledQueue = new SendQueue(budget);
            while (stalledQueue.offerFrame(budget.createFrame(Bytes.wrap(new byte[100])))) {}
        }

        assertThat(budget.getTotalBytes()).isLessThan(400_000);
        assertThat(new SendQueue(budget).getCapacityBytes()).isEqualTo(10_000);
    }

    @Test
    void exhaustedSurplusLeavesTheGuaranteedRate() {
        TokenBucket surplus = new TokenBucket(1000, 1000, 0);
        RateLimit flooder = new RateLimit(new TokenBucket(10, 10, 0), surplus);
        RateLimit honest = new RateLimit(new TokenBucket(10, 10, 0), surplus);

        assertThat(flooder.consumeTokens(1000, 0)).isZero();
        assertThat(flooder.consumeTokens(30, 0)).isEqualTo(TimeUnit.SECONDS.toNanos(2));
        assertThat(honest.consumeTokens(10, 0)).isZero();
    }

    /** Each write stays in progress until the test completes its element of promises. */
    private static EmbeddedChannel createDeferringChannel(List<ChannelPromise> promises) {
        return new EmbeddedChannel(new ChannelOutboundHandlerAdapter() {
            @Override
            public void write(ChannelHandlerContext context, Object chunk, ChannelPromise promise) {
                ((ByteBuf) chunk).release();
                promises.add(promise);
            }
        });
    }
}
