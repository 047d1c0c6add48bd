package org.nauset.consensus.forwarding;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.ledger.ClientRegistry;
import org.nauset.consensus.ledger.Verdict;
import org.nauset.consensus.port.DeadlineDeferral;
import org.nauset.consensus.port.TaskRunner;
import org.nauset.consensus.port.UnitAncestry;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.protocol.unit.UnitPayload;
import org.nauset.protocol.unit.UnitPayloadBuilder;

/**
 * The envelopes that peers have forwarded to this validator. They use only what own envelopes leave of a unit and of the uplink, and
 * no member's share. Any of them may be dropped, because its sender still holds it.
 */
final class ProxyQueue {
    /** Forwarded envelopes use at most these parts of a unit's limits, which bounds what liars can add to honest units. */
    private static final int BYTES_DIVISOR = 2;

    private static final int ENVELOPE_COUNT_DIVISOR = 8;

    /** In fast rounds they use at most this many times max_unit_bytes per second. All proxies together carry 2.5 standard loads. */
    private static final double MAX_UNITS_PER_SECOND = 4;

    /** The sender has tried another proxy by then. */
    private static final int LIFETIME_UNIT_COUNT = 8;

    /** Applies while this validator creates few units or none. */
    private static final long LIFETIME_MILLIS = 5000;

    /** The spare uplink of this time is kept, besides that of the last round. It exceeds the burst of a {@link Proxy}. */
    private static final long MAX_BURST_MILLIS = 250;

    private record Item(Envelope envelope, long receivedMillis, long unitIndex, DeadlineDeferral deferral) {}

    private static final class Sender {
        final Deque<Item> items = new ArrayDeque<>();
        final RateMeter usage;
        final AllowanceMeter allowance;

        /** Both include the envelopes whose signatures are being checked. */
        int envelopeCount;

        int sizeBytes;
        boolean isForger;

        Sender(int toleranceBytes, long nowMillis) {
            allowance = new AllowanceMeter(toleranceBytes, nowMillis);
            usage = new RateMeter(nowMillis);
        }

        void addUsage(Envelope envelope, int sign) {
            envelopeCount += sign;
            sizeBytes += sign * UnitPayload.getFramedBytes(envelope);
        }

        void removeFirst() {
            addUsage(items.removeFirst().envelope(), -1);
        }
    }

    private final CoreContext context;
    private final ClientRegistry registry;
    private final ProtocolParameters parameters;
    private final List<Sender> senders;

    /** Those with items, in the order of their turns. */
    private final Deque<Sender> waitingSenders = new ArrayDeque<>();

    private double spareBytesPerSecond;
    private double grantedBytesPerSecond;

    /** Negative after an envelope that was larger than the rest. */
    private double availableBytes;

    private long unitIndex;
    private long takenBytes;

    ProxyQueue(CoreContext context, ClientRegistry registry) {
        this.context = context;
        this.registry = registry;
        parameters = context.cluster().getParameters();
        senders = Stream.generate(() -> new Sender(2 * parameters.maxEnvelopeBytes(), context.getNowMillis()))
                .limit(context.getValidatorCount())
                .toList();
    }

    /** Per unit. */
    static int getMaxEnvelopeCount(ProtocolParameters parameters) {
        return Math.ceilDiv(parameters.maxUnitEnvelopes(), ENVELOPE_COUNT_DIVISOR);
    }

    boolean isEmpty() {
        return waitingSenders.isEmpty();
    }

    long getTakenBytes() {
        return takenBytes;
    }

    /** The recent bytes per second from all senders. */
    double getUsageRate() {
        return senders.stream().mapToDouble(sender -> sender.usage.getRate()).sum();
    }

    /** A unit with an invalid signature would prove this validator a forger, so workers check each one first. */
    void receiveEnvelopes(int peer, List<Envelope> envelopes) {
        Sender sender = senders.get(peer);
        List<Envelope> candidates = envelopes.stream()
                .filter(envelope -> registry.isExecutable(envelope) && !registry.isObsolete(envelope))
                .toList();
        long batchBytes =
                candidates.stream().mapToLong(UnitPayload::getFramedBytes).sum();
        if (!sender.allowance.tryChargeBatch(batchBytes, context.getNowMillis())) {
            return;
        }
        List<Envelope> accepted = new ArrayList<>();
        for (Envelope envelope : candidates) {
            boolean hasSpace = sender.envelopeCount < 2 * getMaxEnvelopeCount(parameters)
                    && sender.sizeBytes < parameters.maxUnitBytes();
            if (hasSpace && !sender.isForger) {
                sender.addUsage(envelope, 1);
                // The envelope is a slice of the message, all of which it would keep reachable.
                accepted.add(Envelope.decode(Bytes.wrap(envelope.getEncoded().toByteArray())));
            }
        }
        if (!accepted.isEmpty()) {
            context.ports()
                    .tasks()
                    .runTask(
                            TaskRunner.Priority.FORWARDED_VERIFICATION,
                            () -> accepted.stream()
                                    .allMatch(envelope -> registry.verifyEnvelope(envelope) == Verdict.VALID),
                            isValid -> handleVerdict(sender, accepted, isValid));
        }
    }

    /**
     * Call before each own unit.
     *
     * @param uplinkBytesPerSecond the payload rate that the uplink has left for forwarded envelopes
     */
    void startUnit(double uplinkBytesPerSecond, double unitsPerSecond, long elapsedMillis) {
        unitIndex++;
        double maxUnitsPerSecond = Math.min(MAX_UNITS_PER_SECOND, unitsPerSecond / BYTES_DIVISOR);
        spareBytesPerSecond = Math.clamp(uplinkBytesPerSecond, 0, maxUnitsPerSecond * parameters.maxUnitBytes());
        grantedBytesPerSecond =
                Math.max(spareBytesPerSecond, AllowanceMeter.decayGrant(grantedBytesPerSecond, elapsedMillis));
        double bytesPerMilli = grantedBytesPerSecond / 1000;
        availableBytes = Math.min(availableBytes, bytesPerMilli * MAX_BURST_MILLIS) + bytesPerMilli * elapsedMillis;
        senders.forEach(sender -> sender.usage.recordAmount(0, context.getNowMillis()));
        removeExpiredItems();
    }

    void removeExpiredItems() {
        waitingSenders.removeIf(sender -> {
            while (!sender.items.isEmpty() && isExpired(sender.items.getFirst())) {
                sender.removeFirst();
            }
            return sender.items.isEmpty();
        });
    }

    /** Returns the bytes per second that peer may forward from now on. */
    long grantAllowance(int peer, boolean isEligible) {
        long bytesPerSecond = isEligible ? computeAllowance(peer) : 0;
        senders.get(peer).allowance.recordGrant(bytesPerSecond, context.getNowMillis());
        return bytesPerSecond;
    }

    /** What the other senders leave of the spare uplink, if each of them gets its usage up to an equal share. */
    private long computeAllowance(int peer) {
        if (senders.get(peer).isForger) {
            return 0;
        }
        double[] rates = IntStream.range(0, senders.size())
                .filter(other -> other != peer)
                .mapToDouble(other -> senders.get(other).usage.getRate())
                .filter(rate -> rate >= 1)
                .sorted()
                .toArray();
        double remainingRate = spareBytesPerSecond;
        for (int index = 0; index < rates.length; index++) {
            remainingRate -= Math.min(rates[index], remainingRate / (rates.length - index + 1));
        }
        return (long) remainingRate;
    }

    /** Adds envelopes to unit, one per sender in turn, and returns them. */
    List<Envelope> takeEnvelopes(UnitPayloadBuilder unit, UnitAncestry ancestry) {
        List<Envelope> envelopes = new ArrayList<>();
        List<Sender> blockedSenders = new ArrayList<>();
        long endBytes = takenBytes + parameters.maxUnitBytes() / BYTES_DIVISOR;
        int remainingCount = getMaxEnvelopeCount(parameters);
        while (!waitingSenders.isEmpty() && remainingCount > 0 && availableBytes > 0 && takenBytes < endBytes) {
            Sender sender = waitingSenders.removeFirst();
            Item item = sender.items.getFirst();
            Envelope envelope = item.envelope();
            if (!registry.isObsolete(envelope) && ancestry.findCopy(envelope) == null) {
                if (item.receivedMillis() > ancestry.getMaxAcceptedMillis()
                        || tryDeferSender(sender, ancestry)
                        || !unit.addEnvelope(envelope)) {
                    blockedSenders.add(sender);
                    continue;
                }
                int sizeBytes = UnitPayload.getFramedBytes(envelope);
                envelopes.add(envelope);
                availableBytes -= sizeBytes;
                takenBytes += sizeBytes;
                sender.usage.recordAmount(sizeBytes, context.getNowMillis());
            }
            remainingCount--;
            sender.removeFirst();
            if (!sender.items.isEmpty()) {
                waitingSenders.addLast(sender);
            }
        }
        blockedSenders.reversed().forEach(waitingSenders::addFirst);
        return envelopes;
    }

    /** If the sender's first item is deferred, so are all behind it, which keeps their deferrals from adding up. */
    private boolean tryDeferSender(Sender sender, UnitAncestry ancestry) {
        boolean isDeferred = false;
        for (Item item : sender.items) {
            isDeferred = item.deferral().tryDefer(item.envelope(), ancestry, isDeferred, context.getNowMillis());
            if (!isDeferred) {
                break;
            }
        }
        return isDeferred;
    }

    private boolean isExpired(Item item) {
        return item.unitIndex() + LIFETIME_UNIT_COUNT < unitIndex
                || item.receivedMillis() + LIFETIME_MILLIS < context.getNowMillis();
    }

    private void handleVerdict(Sender sender, List<Envelope> envelopes, boolean isValid) {
        sender.isForger |= !isValid;
        if (sender.isForger) {
            return;
        }
        if (sender.items.isEmpty()) {
            waitingSenders.addLast(sender);
        }
        envelopes.forEach(envelope ->
                sender.items.addLast(new Item(envelope, context.getNowMillis(), unitIndex, new DeadlineDeferral())));
    }
}
