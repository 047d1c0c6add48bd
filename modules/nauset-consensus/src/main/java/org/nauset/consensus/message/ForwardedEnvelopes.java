package org.nauset.consensus.message;

import java.util.List;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.Committee;

/**
 * Envelopes that the sender has accepted, for the recipient's next unit.
 *
 * @param frames one encoded envelope each
 */
public record ForwardedEnvelopes(List<Bytes> frames) implements PeerMessage {
    public static final int MAX_FRAME_COUNT = 1024;

    /** An ordered envelope must stay behind its predecessors, and a registration or session start is needed by its successors. */
    public static boolean isForwardable(Envelope envelope) {
        return envelope.getKind().usesGatewaySequence() && !envelope.isOrdered();
    }

    static ForwardedEnvelopes read(ByteReader reader) {
        return new ForwardedEnvelopes(reader.readList("frames", MAX_FRAME_COUNT, ByteReader::readBytes));
    }

    /** @throws MalformedException if a frame is no forwardable envelope, or the frames exceed max_unit_bytes */
    List<Envelope> decodeEnvelopes(Committee committee) {
        MalformedException.checkRange(
                "forwardedBytes", sumFrameBytes(), 0, committee.parameters().maxUnitBytes());
        List<Envelope> envelopes = frames.stream().map(Envelope::decode).toList();
        for (Envelope envelope : envelopes) {
            envelope.checkLimits(committee.parameters(), committee.protocolVersion());
            if (!isForwardable(envelope)) {
                throw new MalformedException("forwarded envelope has kind=" + envelope.getKind() + " and isOrdered="
                        + envelope.isOrdered() + "; expected an unordered instruction or cancellation");
            }
        }
        return envelopes;
    }

    @Override
    public PeerMessage.Type getType() {
        return PeerMessage.Type.FORWARDED_ENVELOPES;
    }

    @Override
    public int estimateEncodedBytes() {
        return ByteWriter.DEFAULT_CAPACITY_BYTES + sumFrameBytes();
    }

    @Override
    public void writeBody(ByteWriter writer) {
        writer.writeList(frames, (frame, output) -> output.writeBytes(frame));
    }

    private int sumFrameBytes() {
        return frames.stream()
                .mapToInt(frame -> Integer.BYTES + frame.getLength())
                .sum();
    }
}
