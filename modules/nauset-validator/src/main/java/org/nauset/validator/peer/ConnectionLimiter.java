package org.nauset.validator.peer;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the count and the lifetime of a port's unauthenticated connections. It sits in the listening channel's pipeline.
 * A new connection evicts the oldest of the address that has the most, so neither idle connections nor a flood from
 * one address lock anybody out. The first connections from a peer's address do not count, so a flood from many addresses evicts only itself.
 * Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The close future reports every close.
public final class ConnectionLimiter extends ChannelInboundHandlerAdapter {
    /** An evicted socket stays open until its event loop runs. With this many, accepting pauses. */
    private static final int MAX_EVICTED_COUNT = 16;

    private int maxConnectionCount;
    private final Duration timeout;

    /** The timer of each connection, oldest first. */
    private final LinkedHashMap<Channel, Future<?>> timers = new LinkedHashMap<>();

    private final Set<Channel> evictedChannels = new HashSet<>();

    /** By peer index, the address that this validator has last dialed, and that of the last authenticated connection from the peer. */
    private final Map<Integer, InetAddress> dialedAddresses = new HashMap<>();

    private final Map<Integer, InetAddress> sourceAddresses = new HashMap<>();

    public ConnectionLimiter(int maxConnectionCount, Duration timeout) {
        this.maxConnectionCount = maxConnectionCount;
        this.timeout = timeout;
    }

    /** Includes the listening socket. */
    public static int computeMaxDescriptorCount(int maxConnectionCount) {
        return maxConnectionCount + MAX_EVICTED_COUNT + 1;
    }

    @Override
    public synchronized void channelRead(ChannelHandlerContext context, Object message) {
        Channel channel = (Channel) message;
        timers.put(
                channel,
                context.executor()
                        .schedule(
                                () -> SocketTransport.closeSocket(channel), timeout.toMillis(), TimeUnit.MILLISECONDS));
        // Assigns the channel its event loop, which a listener and a close need.
        context.fireChannelRead(channel);
        channel.closeFuture().addListener(ignored -> handleClose(context.channel(), channel));
        if (timers.size() > maxConnectionCount) {
            Channel oldest = selectEvictedChannel();
            releaseChannel(oldest);
            evictedChannels.add(oldest);
            SocketTransport.closeSocket(oldest);
            context.channel().config().setAutoRead(evictedChannels.size() < MAX_EVICTED_COUNT);
        }
    }

    synchronized void setMaxConnectionCount(int count) {
        maxConnectionCount = count;
    }

    synchronized void recordDialedAddress(int peerIndex, InetAddress address) {
        dialedAddresses.put(peerIndex, address);
    }

    /** Exempts channel from the limit and the timeout. */
    synchronized void recordAuthentication(int peerIndex, Channel channel) {
        sourceAddresses.compute(peerIndex, (_, _) -> findRemoteAddress(channel));
        releaseChannel(channel);
    }

    private synchronized void releaseChannel(Channel channel) {
        Future<?> timer = timers.remove(channel);
        if (timer != null) {
            timer.cancel(false);
        }
    }

    synchronized int getConnectionCount() {
        return timers.size();
    }

    private Channel selectEvictedChannel() {
        Multiset<@Nullable InetAddress> addresses = HashMultiset.create();
        timers.keySet().forEach(channel -> addresses.add(findRemoteAddress(channel)));
        Stream.concat(dialedAddresses.values().stream(), sourceAddresses.values().stream())
                .distinct()
                .forEach(address -> addresses.remove(address, Lane.values().length));
        // Of equal elements, max returns the first.
        return Collections.max(
                timers.keySet(), Comparator.comparingInt(channel -> addresses.count(findRemoteAddress(channel))));
    }

    private static @Nullable InetAddress findRemoteAddress(Channel channel) {
        return channel.remoteAddress() instanceof InetSocketAddress address ? address.getAddress() : null;
    }

    private synchronized void handleClose(Channel listener, Channel channel) {
        releaseChannel(channel);
        if (evictedChannels.remove(channel)) {
            listener.config().setAutoRead(true);
        }
    }
}
