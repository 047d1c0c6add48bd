package org.nauset.consensus.message;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.Envelope;

/** A message that has passed every check that needs only its own bytes and the committee, unless it is of another epoch. */
public final class VerifiedMessage {
    private final PeerMessage message;
    private final @Nullable VerifiedUnit unit;
    private final @Nullable VerifiedPayload payload;
    private final List<Envelope> envelopes;
    private final int epoch;
    private final @Nullable Bytes uncheckedFrame;

    VerifiedMessage(PeerMessage message, @Nullable VerifiedUnit unit, int epoch, @Nullable Bytes uncheckedFrame) {
        this(message, unit, null, List.of(), epoch, uncheckedFrame);
    }

    VerifiedMessage(
            PeerMessage message,
            @Nullable VerifiedUnit unit,
            @Nullable VerifiedPayload payload,
            List<Envelope> envelopes,
            int epoch,
            @Nullable Bytes uncheckedFrame) {
        this.envelopes = envelopes;
        this.message = message;
        this.unit = unit;
        this.payload = payload;
        this.epoch = epoch;
        this.uncheckedFrame = uncheckedFrame;
    }

    public PeerMessage getMessage() {
        return message;
    }

    /** Only for a {@link UnitMessage}. */
    public VerifiedUnit getUnit() {
        return Objects.requireNonNull(unit);
    }

    /** Only for a {@link PipelinedPayload} or a {@link StagedPayload}. */
    public VerifiedPayload getPayload() {
        return Objects.requireNonNull(payload);
    }

    /** Only for {@link ForwardedEnvelopes}. Their signatures are unchecked. */
    public List<Envelope> getEnvelopes() {
        return envelopes;
    }

    /** See {@link EpochFrame}. */
    public int getEpoch() {
        return epoch;
    }

    /** Returns the frame if the message is only decoded, because it needs the verifier of another epoch. No core may get it. */
    public @Nullable Bytes findUncheckedFrame() {
        return uncheckedFrame;
    }
}
