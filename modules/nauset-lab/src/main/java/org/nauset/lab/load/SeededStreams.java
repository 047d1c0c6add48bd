package org.nauset.lab.load;

import java.util.SplittableRandom;
import org.nauset.protocol.encoding.Bytes;

/** The random streams of the load, each a function of the scenario's seed and its own indexes. */
final class SeededStreams {
    private static final long ARRIVAL_STREAM = -1;

    private SeededStreams() {}

    /** @param sourceIndex 0 for the steady load, and from 1 for the bursts */
    static SplittableRandom createArrivalStream(long seed, int gatewayIndex, int sourceIndex) {
        return createStream(seed, gatewayIndex, ARRIVAL_STREAM - sourceIndex);
    }

    /** Returns the incompressible payload of a gateway's arrival; arrivalIndex counts refused arrivals too. */
    static Bytes createPayload(long seed, int gatewayIndex, long arrivalIndex, int payloadBytes) {
        byte[] payload = new byte[payloadBytes];
        createStream(seed, gatewayIndex, arrivalIndex).nextBytes(payload);
        return Bytes.wrap(payload);
    }

    /** Returns one of the memberCount - 1 members other than senderIndex, each with the same probability. */
    static int drawRecipient(long seed, int gatewayIndex, long arrivalIndex, int senderIndex, int memberCount) {
        return (senderIndex + createStream(~seed, gatewayIndex, arrivalIndex).nextInt(1, memberCount)) % memberCount;
    }

    private static SplittableRandom createStream(long seed, int gatewayIndex, long streamIndex) {
        return new SplittableRandom(mixBits(mixBits(mixBits(seed) + gatewayIndex) + streamIndex));
    }

    private static long mixBits(long value) {
        return new SplittableRandom(value).nextLong();
    }
}
