package org.nauset.protocol.control;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.Genesis;

/**
 * One validator's unproven report on the change of committee. All indexes are member indexes.
 *
 * @param missingAcknowledgements the recipients that have not acknowledged this validator's dealing
 * @param missingReadyMembers the recipients whose ready signature this validator lacks
 * @param obstacle why this validator is not ready, or empty
 */
public record ChangeStatus(
        int epoch,
        ChangeState state,
        List<PendingApprovals> pendingApprovals,
        List<Integer> missingAcknowledgements,
        List<Integer> missingReadyMembers,
        String obstacle) {
    /** How many different proposals a validator accepts from one member at one counter. */
    public static final int MAX_PROPOSALS_PER_MEMBER = 4;

    private static final int MAX_OBSTACLE_BYTES = 4096;

    public ChangeStatus withObstacle(String newObstacle) {
        return new ChangeStatus(
                epoch, state, pendingApprovals, missingAcknowledgements, missingReadyMembers, newObstacle);
    }

    /** The approvals collected for a start or cancel record that is not ordered yet. */
    public record PendingApprovals(Digest statementDigest, Signatures signatures) {}

    /**
     * The recipients for which f + 1 validators wait. Fewer reports prove nothing: a dealer that sends invalid values
     * receives no acknowledgement either.
     *
     * @param statuses from distinct validators of current, for one change
     */
    public static List<Integer> findBlockingMembers(Collection<ChangeStatus> statuses, Committee current) {
        Map<Integer, Integer> reportCounts = new TreeMap<>();
        statuses.stream()
                .flatMap(status -> status.listAwaitedMembers().stream())
                .forEach(memberIndex -> reportCounts.merge(memberIndex, 1, Integer::sum));
        reportCounts.values().removeIf(count -> count <= current.getFaultBound());
        return List.copyOf(reportCounts.keySet());
    }

    /** The recipients whose signature this validator lacks, in ascending order. */
    public List<Integer> listAwaitedMembers() {
        return Stream.concat(missingAcknowledgements.stream(), missingReadyMembers.stream())
                .distinct()
                .sorted()
                .toList();
    }

    public static ChangeStatus decode(Bytes encoded) {
        return ByteReader.decode(
                encoded,
                reader -> new ChangeStatus(
                        reader.readCount("epoch", Integer.MAX_VALUE),
                        ChangeState.read(reader),
                        reader.readList(
                                "pendingCount",
                                MAX_PROPOSALS_PER_MEMBER * Genesis.MAX_VALIDATOR_COUNT + 1,
                                input -> new PendingApprovals(input.readDigest(), Signatures.read(input))),
                        readIndexes(reader),
                        readIndexes(reader),
                        reader.readString("obstacle", MAX_OBSTACLE_BYTES)));
    }

    public Bytes encode() {
        ByteWriter writer = new ByteWriter().writeInt(epoch);
        state.write(writer);
        return writer.writeList(
                        pendingApprovals,
                        (pending, output) -> pending.signatures.write(output.writeDigest(pending.statementDigest)))
                .writeList(missingAcknowledgements, (index, output) -> output.writeUnsignedShort(index))
                .writeList(missingReadyMembers, (index, output) -> output.writeUnsignedShort(index))
                .writeString(obstacle)
                .toBytes();
    }

    private static List<Integer> readIndexes(ByteReader reader) {
        return reader.readList("memberCount", Genesis.MAX_VALIDATOR_COUNT, ByteReader::readUnsignedShort);
    }
}
