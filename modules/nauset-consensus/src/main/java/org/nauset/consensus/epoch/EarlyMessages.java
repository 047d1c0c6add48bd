package org.nauset.consensus.epoch;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.nauset.protocol.encoding.Bytes;

/** Holds the frames of peers that have entered the next epoch first. A frame beyond its sender's limit is lost. */
final class EarlyMessages {
    /** Shared equally by the peers. It is two seconds of the standard load. */
    private static final int MAX_TOTAL_BYTES = 32 << 20;

    /** Makes the limit one on the number of frames too. */
    private static final int FRAME_OVERHEAD_BYTES = 256;

    record EarlyFrame(int memberIndex, Bytes frame) {}

    private final List<EarlyFrame> frames = new ArrayList<>();
    private final Map<Integer, Integer> bytesByMember = new HashMap<>();

    void addFrame(int memberIndex, Bytes frame, int peerCount) {
        int byteCount = bytesByMember.getOrDefault(memberIndex, 0) + FRAME_OVERHEAD_BYTES + frame.getLength();
        if (byteCount <= MAX_TOTAL_BYTES / peerCount) {
            bytesByMember.put(memberIndex, byteCount);
            frames.add(new EarlyFrame(memberIndex, frame));
        }
    }

    /** In order of arrival. */
    List<EarlyFrame> takeFrames() {
        List<EarlyFrame> taken = List.copyOf(frames);
        frames.clear();
        bytesByMember.clear();
        return taken;
    }
}
