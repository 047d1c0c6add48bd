package org.nauset.consensus.recovery;

import org.jspecify.annotations.Nullable;
import org.nauset.consensus.port.ValidatorStore;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.unit.SignedHeader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The durable record of what this validator may sign.
 *
 * <pre>
 * SIGNING -> MARKED, and back  an operator sets or removes the mark
 * any state -> RECOVERING      the record is missing, or a peer showed an unknown own unit
 * MARKED, RECOVERING -> FENCED recovery has found the highest round that this validator can have signed
 * FENCED -> SIGNING            the first unit above the fence is signed
 * </pre>
 */
public final class SigningState {
    public static final String RECORD_KEY = "signing";

    private static final Logger LOGGER = LoggerFactory.getLogger(SigningState.class);

    /** The ordinal is the encoded value. */
    enum Mode {
        SIGNING,
        RECOVERING,
        FENCED,
        /** Recovers like RECOVERING, but keeps the record, which no peer has yet shown to be stale. */
        MARKED
    }

    /** @param round the last round signed, or the fence */
    @SuppressWarnings("EnumOrdinal")
    private record Content(Mode mode, long round, @Nullable SignedHeader header) {
        static Content read(ByteReader reader) {
            int code = (int) MalformedException.checkRange(
                    "signingMode", reader.readUnsignedByte(), 0, Mode.values().length - 1L);
            return new Content(
                    Mode.values()[code], reader.readCounter("round"), reader.readOptional(SignedHeader::read));
        }

        Content withMode(Mode newMode) {
            return new Content(newMode, round, header);
        }

        void saveRecord(ValidatorStore store) {
            ByteWriter writer = new ByteWriter()
                    .writeUnsignedByte(mode.ordinal())
                    .writeLong(round)
                    .writeOptional(header, SignedHeader::write);
            store.putSafetyRecord(RECORD_KEY, writer.toBytes());
        }
    }

    private static final Content LOST_RECORD = new Content(Mode.RECOVERING, 0, null);

    private final ValidatorStore store;
    private Content content;

    public SigningState(ValidatorStore store) {
        this.store = store;
        Bytes encoded = store.getSafetyRecords().get(RECORD_KEY);
        content = encoded == null ? LOST_RECORD : ByteReader.decode(encoded, Content::read);
    }

    /** Writes the first record of a validator that has never signed, so that it is not mistaken for a wiped one. */
    public static void initializeStore(ValidatorStore store) {
        new Content(Mode.SIGNING, 0, null).saveRecord(store);
    }

    /** Marks a disk restored from a backup. */
    public static void markRecovering(ValidatorStore store) {
        SigningState state = new SigningState(store);
        boolean hasRecord = state.getMode() == Mode.SIGNING || state.getMode() == Mode.MARKED;
        (hasRecord ? state.content.withMode(Mode.MARKED) : LOST_RECORD).saveRecord(store);
    }

    /** Declares a marked disk to be the original. Returns false, with no change, if it is known to have lost data. */
    public static boolean removeMark(ValidatorStore store) {
        SigningState state = new SigningState(store);
        if (state.getMode() == Mode.MARKED) {
            state.content.withMode(Mode.SIGNING).saveRecord(store);
        }
        return state.getMode() != Mode.RECOVERING;
    }

    /** No unit at or below this round may be signed. */
    public long getLastRound() {
        return isRecovering() ? 0 : content.round();
    }

    /** Call after the unit is appended: a record without its unit would lose the round, and with it a quorum. */
    public void recordSignedUnit(SignedHeader header) {
        setContent(new Content(Mode.SIGNING, header.getHeader().round(), header));
    }

    /** Takes an own unit from the log, where a crash may have cut off its record. */
    public void replayOwnUnit(SignedHeader header) {
        if (isAboveRecord(header.getHeader().round())) {
            setContent(new Content(
                    getMode() == Mode.MARKED ? Mode.MARKED : Mode.SIGNING,
                    header.getHeader().round(),
                    header));
        }
    }

    boolean isRecovering() {
        return getEffectiveMode(content) == Mode.RECOVERING;
    }

    /** True if there is a record, and it does not cover an own unit of round. */
    boolean isAboveRecord(long round) {
        return getMode() != Mode.RECOVERING && round > content.round();
    }

    Mode getMode() {
        return content.mode();
    }

    @Nullable
    SignedHeader getLastHeader() {
        return content.header();
    }

    void startRecovering() {
        setContent(LOST_RECORD);
    }

    void setFence(long round) {
        setContent(new Content(Mode.FENCED, round, null));
    }

    private static Mode getEffectiveMode(Content content) {
        return content.mode() == Mode.MARKED ? Mode.RECOVERING : content.mode();
    }

    private void setContent(Content newContent) {
        Mode previousMode = getEffectiveMode(content);
        if (getEffectiveMode(newContent) != previousMode) {
            LOGGER.info(
                    "signing state {} -> {} at round={}",
                    previousMode,
                    getEffectiveMode(newContent),
                    newContent.round());
        }
        content = newContent;
        content.saveRecord(store);
    }
}
