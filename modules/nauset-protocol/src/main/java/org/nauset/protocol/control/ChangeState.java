package org.nauset.protocol.control;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.crypto.KeyDecoder;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.EpochKeys;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.genesis.Member;

/**
 * The replicated state of an epoch's change of committee. Immutable.
 *
 * <pre>
 * STABLE -> DEALING                     a start record
 * STABLE -> PREPARING                   a start record whose proposal keeps the shares
 * DEALING -> PREPARING                  the dealing record of the q-th distinct dealer
 * PREPARING -> COMPLETE                 the ready record; its block ends the epoch
 * STABLE, DEALING, PREPARING -> STABLE  a cancel record
 * </pre>
 *
 * @param counter the start and cancel records of this epoch so far. Every signature covers it, so none can be replayed.
 * @param start null exactly in STABLE
 */
public record ChangeState(
        Phase phase, long counter, @Nullable StartRecord start, List<SelectedDealing> dealings) {
    /** The state at the start of every epoch. */
    public static final ChangeState INITIAL = new ChangeState(Phase.STABLE, 0, null, List.of());

    /** The ordinal is the encoded value. */
    public enum Phase {
        STABLE,
        DEALING,
        PREPARING,
        COMPLETE
    }

    /** A dealing from which the next epoch's keys are derived. */
    public record SelectedDealing(int dealerMemberIndex, Digest commitmentsDigest) {}

    public ChangeState {
        dealings = List.copyOf(dealings);
        if ((start == null) != (phase == Phase.STABLE)) {
            throw new MalformedException("phase=" + phase + " with hasStartRecord=" + (start != null));
        }
    }

    @SuppressWarnings("EnumOrdinal")
    public static ChangeState read(ByteReader reader) {
        long code = MalformedException.checkRange("phase", reader.readUnsignedByte(), 0, Phase.values().length - 1L);
        return new ChangeState(
                Phase.values()[(int) code],
                reader.readCounter("counter"),
                reader.readOptional(StartRecord::read),
                reader.readList(
                        "dealingCount",
                        Genesis.MAX_VALIDATOR_COUNT,
                        input -> new SelectedDealing(input.readUnsignedShort(), input.readDigest())));
    }

    @SuppressWarnings("EnumOrdinal")
    public void write(ByteWriter writer) {
        writer.writeUnsignedByte(phase.ordinal())
                .writeLong(counter)
                .writeOptional(start, StartRecord::write)
                .writeList(
                        dealings,
                        (dealing, output) -> output.writeUnsignedShort(dealing.dealerMemberIndex)
                                .writeDigest(dealing.commitmentsDigest));
    }

    /** Only outside STABLE. */
    public StartRecord getStart() {
        return Objects.requireNonNull(start);
    }

    public boolean hasDealing(int dealerMemberIndex) {
        return dealings.stream().anyMatch(dealing -> dealing.dealerMemberIndex == dealerMemberIndex);
    }

    /** False for a record that is ignored here, such as an honest creator's duplicate. Checks no signature. */
    public boolean isApplicable(ControlRecord record) {
        if (record.counter() != counter) {
            return false;
        } else if (record instanceof StartRecord) {
            return phase == Phase.STABLE;
        } else if (record instanceof DealingRecord dealing) {
            return phase == Phase.DEALING && !hasDealing(dealing.dealerMemberIndex());
        } else if (record instanceof ReadyRecord) {
            return phase == Phase.PREPARING;
        }
        return phase != Phase.COMPLETE;
    }

    /**
     * Checks a record with this state's counter. The result is the same for all states with that counter.
     *
     * @throws MalformedException if no honest validator would have included record in a unit
     */
    public void verifyRecord(ControlRecord record, Epoch epoch, KeyDecoder decoder) {
        MalformedException.checkRange(
                "signatureCount",
                record.signatures().getCount(),
                getSignatureThreshold(record, epoch.committee()),
                Genesis.MAX_VALIDATOR_COUNT);
        verifyPartialRecord(record, epoch, decoder);
    }

    /** Like {@link #verifyRecord}, for a record that may have too few signatures. */
    public void verifyPartialRecord(ControlRecord record, Epoch epoch, KeyDecoder decoder) {
        checkStatement(record, epoch);
        if (isApproval(record)) {
            verifyApprovals(record, epoch, decoder);
        } else {
            verifySignatures(
                    record,
                    epoch,
                    getStart().proposal().committee()::findRecipient,
                    Member::validatorPublicKey,
                    decoder);
        }
        // Last, so that a record without approvals cannot cost hundreds of point multiplications.
        if (record instanceof StartRecord newStart) {
            newStart.proposal().checkNewKeys(epoch.committee(), decoder);
        }
    }

    /** @throws MalformedException unless each signature of record is by the member key that epoch has for its index */
    public static void verifyApprovals(ControlRecord record, Epoch epoch, KeyDecoder decoder) {
        verifySignatures(record, epoch, epoch.committee()::findMember, Member::memberPublicKey, decoder);
    }

    /** Returns the state after a record that is applicable and verified. */
    public ChangeState applyRecord(ControlRecord record, Committee current) {
        if (!isApplicable(record)) {
            throw new IllegalStateException("%s with counter=%s does not apply in phase=%s at counter=%s"
                    .formatted(record.getClass().getSimpleName(), record.counter(), phase, counter));
        } else if (record instanceof StartRecord newStart) {
            return new ChangeState(
                    newStart.proposal().keepsShares() ? Phase.PREPARING : Phase.DEALING,
                    counter + 1,
                    newStart,
                    List.of());
        } else if (record instanceof DealingRecord dealing) {
            List<SelectedDealing> selected = new ArrayList<>(dealings);
            selected.add(new SelectedDealing(dealing.dealerMemberIndex(), dealing.commitmentsDigest()));
            return new ChangeState(
                    selected.size() < current.getQuorumSize() ? Phase.DEALING : Phase.PREPARING,
                    counter,
                    start,
                    selected);
        } else if (record instanceof ReadyRecord) {
            return new ChangeState(Phase.COMPLETE, counter, start, dealings);
        }
        return new ChangeState(Phase.STABLE, counter + 1, null, List.of());
    }

    /** True if members sign record, and false if validators do. */
    public static boolean isApproval(ControlRecord record) {
        return record instanceof StartRecord || record instanceof CancelRecord;
    }

    private int getSignatureThreshold(ControlRecord record, Committee current) {
        if (isApproval(record)) {
            return current.getQuorumSize();
        }
        return requireStart().proposal().getReadyThreshold();
    }

    private StartRecord requireStart() {
        if (start == null) {
            throw new MalformedException("no change is running at counter=" + counter);
        }
        return start;
    }

    private void checkStatement(ControlRecord record, Epoch epoch) {
        if (record instanceof StartRecord newStart) {
            newStart.proposal().checkSuccessor(epoch.committee());

        } else if (record instanceof DealingRecord dealing) {
            checkProposalDigest(dealing.proposalDigest());
            if (epoch.committee().findRecipient(dealing.dealerMemberIndex()) == null) {
                throw new MalformedException("dealer=" + dealing.dealerMemberIndex() + " has no share");
            }
        } else if (record instanceof ReadyRecord ready) {
            checkProposalDigest(ready.proposalDigest());
            checkNextKeys(ready.keys(), epoch.keys());
        }
    }

    private void checkProposalDigest(Digest proposalDigest) {
        if (!proposalDigest.equals(requireStart().computeStatementDigest())) {
            throw new MalformedException("proposalDigest=" + proposalDigest + " is not that of the running change");
        }
    }

    private void checkNextKeys(EpochKeys next, EpochKeys current) {
        Proposal proposal = getStart().proposal();
        int validatorCount = proposal.committee().getValidatorCount();
        MalformedException.checkRange("shareCount", next.getShareCount(), validatorCount, validatorCount);
        if (proposal.keepsShares()
                ? !next.equals(current)
                : !next.checkpointPublicKey().equals(current.checkpointPublicKey())) {
            throw new MalformedException("the ready record changes a public key that must stay the same");
        }
    }

    private static void verifySignatures(
            ControlRecord record,
            Epoch epoch,
            IntFunction<@Nullable Member> signerFinder,
            Function<Member, Bytes> keyGetter,
            KeyDecoder decoder) {
        byte[] message = record.createSignedMessage(epoch.getSigningContext());
        record.signatures().byMember().forEach((memberIndex, signature) -> {
            Member signer = signerFinder.apply(memberIndex);
            if (signer == null
                    || !decoder.decodeEd25519Key(keyGetter.apply(signer).toByteArray())
                            .verify(message, signature.toByteArray())) {
                throw new MalformedException("the signature of member_index=%s is invalid in epoch=%s"
                        .formatted(memberIndex, epoch.getNumber()));
            }
        });
    }
}
