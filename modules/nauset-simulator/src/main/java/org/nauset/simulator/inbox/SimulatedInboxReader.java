package org.nauset.simulator.inbox;

import java.util.List;
import java.util.Locale;
import org.nauset.protocol.api.InboxAssembler;
import org.nauset.protocol.api.InboxMessages;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.InboxProof;
import org.nauset.protocol.block.InboxSlice;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.envelope.KeyPublication;
import org.nauset.protocol.grpc.ApiError;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.InboxChunk;
import org.nauset.protocol.sealing.KeyDirectory;
import org.nauset.simulator.check.InboxChecker.Delivery;
import org.nauset.simulator.cluster.SimulatedCluster;
import org.nauset.simulator.cluster.SimulatedValidator;
import org.nauset.simulator.engine.InvariantViolation;
import org.nauset.simulator.engine.SeededRandom;
import org.nauset.simulator.engine.SimulationContext;

/**
 * Reads one member's inbox from random validators with the client's verification, and compares all that it accepts with the
 * reference. Any validator may lie to it, because completeness does not depend on the fault bound.
 */
public final class SimulatedInboxReader {
    private static final int MAX_SLICES_PER_CALL = 8;

    private final SimulatedCluster cluster;
    private final SimulationContext context;
    private final SeededRandom random;
    private final int memberIndex;
    private final List<Delivery> deliveries;

    private long nextOrdinal;
    private long watermarkMillis;
    private boolean isStopped;

    private SimulatedInboxReader(SimulatedCluster cluster, int memberIndex) {
        this.cluster = cluster;
        this.memberIndex = memberIndex;
        context = cluster.getContext();
        random = context.random();
        deliveries = cluster.getLedger().getInboxes().recordDeliveries(memberIndex);
    }

    /** Starts a reader for each member, also for those that a change may add. Call it before the first block. */
    public static List<SimulatedInboxReader> startReaders(SimulatedCluster cluster) {
        List<SimulatedInboxReader> readers = cluster.getValidators().stream()
                .map(validator -> new SimulatedInboxReader(cluster, validator.getIndex()))
                .toList();
        readers.forEach(SimulatedInboxReader::scheduleCall);
        return readers;
    }

    public void stopCalls() {
        isStopped = true;
    }

    /** Call it once the cluster has recovered. A new reader must then get every entry whose block an honest validator stores. */
    public void checkWholeInbox() {
        restartAt(0);
        List<SimulatedValidator> validators = cluster.listValidators(SimulatedValidator::isExpectedToProgress);
        validators.forEach(validator -> validator.getDisk().cancelPowerLoss());
        while (nextOrdinal < deliveries.size()) {
            long ordinal = nextOrdinal;
            for (SimulatedValidator validator : random.drawSample(validators, validators.size())) {
                if (nextOrdinal == ordinal) {
                    runCall(validator, InboxLie.NONE, /* isRecovered= */ true);
                }
            }
            if (nextOrdinal == ordinal) {
                context.coverage().incrementCount("inbox_entries_deleted_everywhere");
                restartAt(ordinal + 1);
            }
        }
    }

    private void scheduleCall() {
        // Some readers fall far behind, so that they meet retention and the archive.
        context.scheduler().scheduleAfter(random.drawLogUniform(20_000, 3_000_000), () -> {
            if (isStopped) {
                return;
            }
            if (random.drawBoolean(0.1)) {
                restartAt(random.nextLong(deliveries.size() + 1L));
            }
            runCall(
                    random.drawElement(cluster.getValidators()),
                    random.nextBoolean() ? InboxLie.NONE : random.drawElement(List.of(InboxLie.values())),
                    /* isRecovered= */ false);
            scheduleCall();
        });
    }

    private void restartAt(long ordinal) {
        nextOrdinal = ordinal;
        watermarkMillis = 0;
    }

    /** @param isRecovered if true, the validator must serve each block that it stores */
    private void runCall(SimulatedValidator validator, InboxLie lie, boolean isRecovered) {
        InboxReply reply = InboxReply.request(validator, memberIndex, nextOrdinal, MAX_SLICES_PER_CALL);
        BlockHeader lastChecked = cluster.getLedger().findLastHeader();
        if (reply == null || lastChecked == null || reply.newest().getHeight() > lastChecked.height()) {
            return;
        }
        checkDirectory(reply);
        reply.slices().stream()
                .map(slice -> slice.getHeader().height())
                .filter(height -> reply.storedHeights().contains(height)
                        && !reply.logHeights().contains(height))
                .forEach(_ -> context.coverage().incrementCount("inbox_slices_from_archive"));
        try {
            acceptSlices(reply.slices().isEmpty() ? List.of() : lie.alterSlices(reply.slices(), random));
            if (reply.head() != null) {
                acceptHead(
                        InboxMessages.decodeProof(InboxMessages.encodeProof(lie.alterHead(reply.head())), memberIndex));
            }
        } catch (MalformedException exception) {
            checkCondition(
                    lie != InboxLie.NONE, "true_inbox_reply", "validator=" + validator.getIndex() + ": " + exception);
            context.coverage().incrementCount("inbox_rejected_" + lie.name().toLowerCase(Locale.ROOT));
        }
        if (lie == InboxLie.NONE && reply.error() != null) {
            checkError(validator, reply, reply.error(), isRecovered);
        } else if (reply.error() == null && reply.slices().isEmpty() && nextOrdinal < deliveries.size()) {
            checkCondition(
                    deliveries.get((int) nextOrdinal).header().height()
                            > reply.newest().getHeight(),
                    "progress_inbox",
                    "validator=" + validator.getIndex() + " sends neither an entry nor an error");
        }
    }

    private void acceptSlices(List<InboxSlice> slices) {
        InboxAssembler assembler = new InboxAssembler(memberIndex, nextOrdinal);
        for (InboxSlice sent : slices) {
            for (int index = 0; index < sent.entries().size(); ) {
                InboxChunk chunk = InboxMessages.encodeChunk(sent, index);
                index += chunk.getEntryIndexesCount();
                InboxSlice received = assembler.addChunk(chunk);
                if (received != null) {
                    received.verifyContent();
                    acceptSlice(received);
                }
            }
        }
    }

    /** As in the client, only the start of a stream can lie inside a block. */
    private void acceptSlice(InboxSlice slice) {
        int firstIndex = Math.clamp(
                nextOrdinal - slice.getFirstOrdinal(), 0, slice.entries().size() - 1);
        for (Entry entry : slice.entries().subList(firstIndex, slice.entries().size())) {
            Delivery actual =
                    new Delivery(slice.getHeader(), entry.computeLeaf().computeDigest());
            checkCondition(
                    nextOrdinal < deliveries.size()
                            && deliveries.get((int) nextOrdinal).equals(actual),
                    "complete_inbox",
                    "accepted " + entry);
            nextOrdinal++;
        }
        context.coverage().addCount("inbox_entries_read", slice.entries().size() - firstIndex);
        acceptHead(slice.proof());
    }

    private void acceptHead(InboxProof proof) {
        BlockHeader header = proof.checkpoint().header();
        if (proof.head().endOrdinal() > nextOrdinal) {
            context.coverage().incrementCount("inbox_tails_revealed");
            return;
        }
        watermarkMillis = Math.max(watermarkMillis, header.timestampMillis());
        if (nextOrdinal < deliveries.size()) {
            BlockHeader unread = deliveries.get((int) nextOrdinal).header();
            checkCondition(
                    unread.height() > header.height() && unread.timestampMillis() >= watermarkMillis,
                    "true_inbox_watermark",
                    "watermarkMillis=" + watermarkMillis + " passes " + unread);
        }
        if (cluster.getLedger().getChanges().isRemoved(memberIndex)) {
            context.coverage().incrementCount("inbox_heads_of_removed_members");
        }
    }

    private void checkError(SimulatedValidator validator, InboxReply reply, ApiError error, boolean isRecovered) {
        String subject =
                "validator=" + validator.getIndex() + " answers " + error.getCode() + ": " + error.getMessage();
        boolean isPruned = error.getCode() == ErrorCode.PRUNED;
        if (nextOrdinal >= deliveries.size()) {
            checkCondition(cluster.getLedger().getChanges().isRemoved(memberIndex), "true_inbox_reply", subject);
            return;
        }
        boolean isStored = reply.storedHeights()
                .contains(deliveries.get((int) nextOrdinal).header().height());
        checkCondition(
                !(isStored && (isPruned || isRecovered)), isPruned ? "true_inbox_reply" : "progress_inbox", subject);
        if (isPruned) {
            long firstRetainedOrdinal = deliveries.stream()
                    .filter(delivery -> delivery.header().firstPosition() < error.getFirstRetainedPosition())
                    .count();
            checkCondition(
                    firstRetainedOrdinal > nextOrdinal
                            && (error.getFirstRetainedOrdinal() == firstRetainedOrdinal || reply.head() == null),
                    "true_inbox_reply",
                    subject);
            context.coverage().incrementCount("inbox_pruned_answers");
        }
    }

    /** Each sealed entry needs its version of the directory, whatever keys have been published since. */
    private void checkDirectory(InboxReply reply) {
        List<KeyPublication> publications = reply.directory();
        checkCondition(
                publications != null
                        && KeyDirectory.EMPTY
                                .withPublications(publications)
                                .getDigest()
                                .equals(reply.newest().getHeader().directoryDigest())
                        && reply.slices().stream()
                                .flatMap(slice -> slice.entries().stream())
                                .allMatch(entry -> entry.attributes().getDirectoryVersion() <= publications.size()),
                "key_directory",
                "the directory at height=" + reply.newest().getHeight());
    }

    private void checkCondition(boolean condition, String invariant, String subject) {
        if (!condition) {
            throw new InvariantViolation(
                    invariant, "memberIndex=" + memberIndex + ", nextOrdinal=" + nextOrdinal + ": " + subject);
        }
    }
}
