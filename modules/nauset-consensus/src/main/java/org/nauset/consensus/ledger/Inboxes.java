package org.nauset.consensus.ledger;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.nauset.protocol.block.EntryRun;
import org.nauset.protocol.block.InboxLengths;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.genesis.Committee;

/** Decides whether an addressed instruction can be delivered, and counts each member's deliveries. Not thread-safe. */
final class Inboxes {
    private final KeyDirectory directory;
    private final BitSet committeeMembers = new BitSet();
    private List<Integer> memberIndexes = List.of();

    /** By member index. A removed member keeps its count. */
    private long[] endOrdinals = {};

    Inboxes(KeyDirectory directory) {
        this.directory = directory;
    }

    void enterEpoch(Committee committee) {
        memberIndexes = committee.listMemberIndexes();
        committeeMembers.clear();
        memberIndexes.forEach(committeeMembers::set);
        endOrdinals = Arrays.copyOf(endOrdinals, committee.nextMemberIndex());
    }

    /** True for attributes without recipients. */
    boolean isDeliverable(Attributes attributes, int senderIndex) {
        List<Integer> recipients = attributes.getRecipients();
        if (recipients.isEmpty()) {
            return true;
        }
        int directoryVersion = attributes.getDirectoryVersion();
        for (int recipient : recipients) {
            if (!canBeParty(recipient, directoryVersion)) {
                return false;
            }
        }
        return canBeParty(senderIndex, directoryVersion);
    }

    void applyEntries(EntryRun run) {
        for (int index = 0; index < run.getEntryCount() && run.mayHaveRecipients(); index++) {
            for (int recipient : run.getAttributes(index).getRecipients()) {
                endOrdinals[recipient]++;
            }
        }
    }

    InboxState copyState() {
        return new InboxState(
                InboxLengths.create(memberIndexes, memberIndex -> endOrdinals[memberIndex]), directory.getDigest());
    }

    void writeSnapshot(ByteWriter writer) {
        writer.writeInt(endOrdinals.length);
        Arrays.stream(endOrdinals).forEach(writer::writeLong);
    }

    /** The snapshot of the previous epoch's last block lacks the members that this epoch adds. */
    void readSnapshot(ByteReader reader) {
        int inboxCount = reader.readCount("inboxCount", endOrdinals.length);
        for (int memberIndex = 0; memberIndex < inboxCount; memberIndex++) {
            endOrdinals[memberIndex] = reader.readCounter("endOrdinal");
        }
    }

    private boolean canBeParty(int memberIndex, int directoryVersion) {
        return committeeMembers.get(memberIndex)
                && (directoryVersion == Attributes.NOT_SEALED
                        || directory.selectsAcceptableKey(directoryVersion, memberIndex));
    }
}
