package org.nauset.consensus.recovery;

import org.jspecify.annotations.Nullable;
import org.nauset.consensus.message.SigningClaim;
import org.nauset.consensus.port.SafetyRecordKeys;
import org.nauset.consensus.port.SigningWitness;
import org.nauset.consensus.port.ValidatorStore;
import org.nauset.protocol.control.Epoch;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.unit.SignedHeader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The durable record of what this validator may sign.
 *
 * <pre>
 * SIGNING -> MARKED, and back  an operator sets or removes the mark
 * any state -> RECOVERING      the record is missing, or there is evidence of an unknown own unit or process
 * MARKED, RECOVERING -> FENCED recovery has found the highest round that this validator can have signed
 * FENCED -> SIGNING            the first unit above the fence is signed
 * </pre>
 *
 * <p>The record belongs to one epoch. A recovered validator is <em>unconfirmed</em> until the certified height reaches its
 * fence. That proves that the epoch had not ended when the disk was lost. Otherwise the lost disk may have signed in the next
 * epoch too, so the validator recovers there again.
 */
public final class SigningState {
    public static final String RECORD_KEY = SafetyRecordKeys.SIGNING_KEY;

    /** The last round signed, or the fence, of the newest earlier epoch that had one. */
    private static final String EARLIER_ROUND_KEY = SafetyRecordKeys.PERSISTENT_PREFIX + "earlier-signed-round";

    private static final Logger LOGGER = LoggerFactory.getLogger(SigningState.class);

    /** The ordinal is the encoded value. */
    enum Mode {
        SIGNING,
        RECOVERING,
        FENCED,
        /** Recovers like RECOVERING, but keeps the record, which no peer has yet shown to be stale. */
        MARKED
    }

    /**
     * @param round the last round signed, or the fence
     * @param fence that of the latest recovery in the epoch; its start height if no unit has followed an earlier recovery; or 0
     */
    @SuppressWarnings("EnumOrdinal")
    private record Content(Mode mode, long round, @Nullable SignedHeader header, int epoch, long fence) {
        static Content read(ByteReader reader) {
            int code = (int) MalformedException.checkRange(
                    "signingMode", reader.readUnsignedByte(), 0, Mode.values().length - 1L);
            long round = reader.readCounter("round");
            SignedHeader header = reader.readOptional(SignedHeader::read);
            // Release 0.1.0 ends the record here.
            boolean hasEpoch = reader.getRemainingBytes() > 0;
            return new Content(
                    Mode.values()[code],
                    round,
                    header,
                    hasEpoch ? reader.readInt() : 0,
                    hasEpoch ? reader.readCounter("fence") : 0);
        }

        Content withMode(Mode newMode) {
            return withRound(newMode, round, header);
        }

        Content withRound(Mode newMode, long newRound, @Nullable SignedHeader newHeader) {
            return new Content(newMode, newRound, newHeader, epoch, fence);
        }

        Content withoutRecord() {
            return withRound(Mode.RECOVERING, 0, null);
        }

        boolean isMarkable() {
            return mode == Mode.SIGNING || mode == Mode.MARKED;
        }

        void saveRecord(ValidatorStore store) {
            store.putSafetyRecord(RECORD_KEY, encode());
        }

        Bytes encode() {
            return new ByteWriter()
                    .writeUnsignedByte(mode.ordinal())
                    .writeLong(round)
                    .writeOptional(header, SignedHeader::write)
                    .writeInt(epoch)
                    .writeLong(fence)
                    .toBytes();
        }
    }

    private static final Content LOST_RECORD = new Content(Mode.RECOVERING, 0, null, 0, 0);

    private final ValidatorStore store;
    private Content content;
    private SigningWitness.@Nullable SignedRound earlierRound;
    private int unsyncedFenceCount;

    public SigningState(ValidatorStore store) {
        this.store = store;
        Bytes encoded = store.getSafetyRecords().get(RECORD_KEY);
        content = encoded == null ? LOST_RECORD : ByteReader.decode(encoded, Content::read);
        Bytes encodedRound = store.getSafetyRecords().get(EARLIER_ROUND_KEY);
        if (encodedRound != null) {
            earlierRound = ByteReader.decode(
                    encodedRound, reader -> new SigningWitness.SignedRound(reader.readInt(), reader.readLong()));
        }
    }

    /** Writes the first record of a validator that has never signed, so that it is not mistaken for a wiped one. */
    public static void initializeStore(ValidatorStore store) {
        new Content(Mode.SIGNING, 0, null, 0, 0).saveRecord(store);
    }

    /** Marks a disk restored from a backup. */
    public static void markRecovering(ValidatorStore store) {
        SigningState state = new SigningState(store);
        (state.content.isMarkable() ? state.content.withMode(Mode.MARKED) : state.content.withoutRecord())
                .saveRecord(store);
    }

    /** For a store that an observer fills. No mark can be removed from it: a validator that starts on it always recovers. */
    public static void eraseRecord(ValidatorStore store) {
        SigningState state = new SigningState(store);
        if (state.getMode() != Mode.RECOVERING) {
            state.content.withoutRecord().saveRecord(store);
        }
    }

    /** Declares a marked disk to be the original. Returns false, with no change, if it is known to have lost data. */
    public static boolean removeMark(ValidatorStore store) {
        SigningState state = new SigningState(store);
        if (state.getMode() == Mode.MARKED) {
            state.content.withMode(Mode.SIGNING).saveRecord(store);
        }
        return state.getMode() != Mode.RECOVERING;
    }

    /** False if the stored record is missing, or shows that its disk has been marked or has not finished a recovery. */
    @SuppressWarnings("EnumOrdinal")
    public static boolean isOriginalRecord(@Nullable Bytes encoded) {
        return encoded != null
                && encoded.getLength() > 0
                && new ByteReader(encoded).readUnsignedByte() == Mode.SIGNING.ordinal();
    }

    /** The record for a damaged log whose newest record is encoded, or null if that allows no mark. */
    public static @Nullable Bytes createMarkedRecord(@Nullable Bytes encoded) {
        try {
            Content content = encoded == null ? LOST_RECORD : ByteReader.decode(encoded, Content::read);
            return content.isMarkable() ? content.withMode(Mode.MARKED).encode() : null;
        } catch (MalformedException damagedRecord) {
            return null;
        }
    }

    /** No unit of an earlier epoch may be signed. */
    public int getEpoch() {
        return content.epoch();
    }

    /** True if the validator need not recover in an epoch that starts at or above height. */
    public boolean isConfirmed(long height) {
        return !isRecovering() && content.fence() <= height;
    }

    /** True while a crash would undo the latest recovery. */
    public boolean hasUnsyncedFence() {
        return unsyncedFenceCount > 0;
    }

    /** Moves the record to epoch, unless it is there already. */
    public void enterEpoch(Epoch epoch, EpochChain epochs) {
        if (epoch.getNumber() > content.epoch()) {
            if (earlierRound == null || hasRoundOfEpoch()) {
                earlierRound = new SigningWitness.SignedRound(content.epoch(), content.round());
                store.putSafetyRecord(
                        EARLIER_ROUND_KEY,
                        new ByteWriter()
                                .writeInt(content.epoch())
                                .writeLong(content.round())
                                .toBytes());
            }
            long lastHeight = epochs.getEpoch(content.epoch() + 1).startHeight();
            Mode mode = getMode() == Mode.FENCED ? Mode.SIGNING : getMode();
            // New shares exclude the other processes, as a claim would have.
            boolean needsClaim = hasUnclaimedFence()
                    && epoch.keys().equals(epochs.getEpoch(content.epoch()).keys());
            setContent(new Content(
                    content.fence() <= lastHeight && !needsClaim ? mode : Mode.RECOVERING,
                    epoch.startHeight(),
                    null,
                    epoch.getNumber(),
                    hasNotSignedSinceRecovery() ? epoch.startHeight() : 0));
        }
    }

    /** No unit at or below this round may be signed. */
    public long getLastRound() {
        return isRecovering() ? 0 : content.round();
    }

    /** Call after the unit is appended: a record without its unit would lose the round, and with it a quorum. */
    public void recordSignedUnit(SignedHeader header) {
        setContent(content.withRound(Mode.SIGNING, header.getHeader().round(), header));
    }

    /** Takes an own unit from the log, where a crash may have cut off its record. */
    public void replayOwnUnit(SignedHeader header) {
        if (isAboveRecord(header.getHeader().round())) {
            setContent(content.withRound(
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

    boolean isAboveRecord(SigningWitness.SignedRound signed) {
        return getMode() != Mode.RECOVERING
                && signed.isAfter(new SigningWitness.SignedRound(content.epoch(), content.round()));
    }

    /** Also true for a unit of an earlier epoch, if this directory has neither signed nor recovered since. */
    boolean isAboveOwnUnits(SigningWitness.SignedRound signed) {
        return isAboveRecord(signed)
                || (getMode() != Mode.RECOVERING
                        && signed.epoch() < content.epoch()
                        && !hasRoundOfEpoch()
                        && earlierRound != null
                        && signed.isAfter(earlierRound));
    }

    /** False while the record's round is only the start of its epoch. */
    private boolean hasRoundOfEpoch() {
        return content.header() != null || getMode() == Mode.FENCED;
    }

    /** True if the latest recovery has left no final claim, as that of a follower, and no unit has followed it. */
    boolean hasUnclaimedFence() {
        if (getMode() != Mode.FENCED) {
            return false;
        }
        Bytes encoded = store.getSafetyRecords().get(SigningClaims.FINAL_RECORD_KEY);
        SigningClaim claim = encoded == null ? null : ByteReader.decode(encoded, SigningClaim::readFinal);
        return claim == null || claim.epoch() < content.epoch() || claim.round() < content.fence();
    }

    boolean hasNotSignedSinceRecovery() {
        return content.header() == null && content.fence() > 0;
    }

    long getFence() {
        return content.fence();
    }

    Mode getMode() {
        return content.mode();
    }

    @Nullable
    SignedHeader getLastHeader() {
        return content.header();
    }

    /** Nothing else would sync the record, and after a kill the operator could then remove the mark of a stale disk. */
    void startRecovering() {
        setContent(content.withoutRecord());
        store.requestSync(() -> {});
    }

    /** An observing or muted validator signs no unit, which would sync the record. */
    void setFence(long round) {
        setContent(new Content(Mode.FENCED, round, null, content.epoch(), round));
        unsyncedFenceCount++;
        store.requestSync(() -> unsyncedFenceCount--);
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
