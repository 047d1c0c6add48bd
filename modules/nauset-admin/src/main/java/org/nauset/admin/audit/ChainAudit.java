package org.nauset.admin.audit;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.nauset.admin.audit.DirectorySource.BlockResult;
import org.nauset.admin.audit.DirectorySource.InvalidBlock;
import org.nauset.admin.audit.DirectorySource.ValidBlock;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;

/** Checks that individually verified blocks, in ascending order of height, form one chain without gaps. */
public final class ChainAudit {
    enum ProblemKind {
        GAP,
        INVALID_BLOCK,
        BROKEN_CHAIN
    }

    public record Problem(ProblemKind problem, long firstHeight, long lastHeight, String message) {}

    /** lastHeight, nextPosition and lastDigest describe the last valid block. */
    public record Summary(
            long firstHeight,
            long blockCount,
            long entryCount,
            long lastHeight,
            long nextPosition,
            Bytes lastDigest,
            long problemCount,
            List<Long> epochEndHeights) {}

    private final long firstHeight;
    private final Digest clusterId;
    private final LongPredicate isRemoved;
    private final Consumer<Problem> problemListener;
    private final List<Long> epochEndHeights = new ArrayList<>();
    private @Nullable BlockHeader lastHeader;
    private long nextHeight;
    private long blockCount;
    private long entryCount;
    private long problemCount;

    /** @param isRemoved tells whether retention has removed the heights up to one during the audit */
    public ChainAudit(Digest clusterId, long firstHeight, LongPredicate isRemoved, Consumer<Problem> problemListener) {
        this.isRemoved = isRemoved;
        this.clusterId = clusterId;
        this.firstHeight = firstHeight;
        this.problemListener = problemListener;
        nextHeight = firstHeight;
    }

    public void addBlock(BlockResult result) {
        long height = result.height();
        expectHeightsUpTo(height - 1);
        nextHeight = height + 1;
        switch (result) {
            case InvalidBlock block ->
                reportProblem(new Problem(ProblemKind.INVALID_BLOCK, height, height, block.reason()));
            case ValidBlock block -> {
                addHeader(block.header());
                if (block.endsEpoch()) {
                    epochEndHeights.add(height);
                }
            }
        }
    }

    /** Reports the heights up to lastHeight that have not been added. */
    public void expectHeightsUpTo(long lastHeight) {
        if (lastHeight >= nextHeight) {
            reportProblem(new Problem(ProblemKind.GAP, nextHeight, lastHeight, "these blocks are not stored"));
        }
    }

    public Summary createSummary() {
        return lastHeader == null
                ? new Summary(firstHeight, 0, 0, 0, 0, clusterId.toBytes(), problemCount, epochEndHeights)
                : new Summary(
                        firstHeight,
                        blockCount,
                        entryCount,
                        lastHeader.height(),
                        lastHeader.getEndPosition(),
                        lastHeader.computeDigest().toBytes(),
                        problemCount,
                        epochEndHeights);
    }

    private void addHeader(BlockHeader header) {
        if (header.height() == 1) {
            checkLink(header, clusterId, 0);
        } else if (lastHeader != null && lastHeader.height() + 1 == header.height()) {
            checkLink(header, lastHeader.computeDigest(), lastHeader.getEndPosition());
        }
        lastHeader = header;
        blockCount++;
        entryCount += header.entryCount();
    }

    private void checkLink(BlockHeader header, Digest expectedDigest, long expectedPosition) {
        if (!header.previousDigest().equals(expectedDigest) || header.firstPosition() != expectedPosition) {
            String message = "previousDigest=%s and firstPosition=%s; expected %s and %s"
                    .formatted(
                            header.previousDigest().toHex(),
                            header.firstPosition(),
                            expectedDigest.toHex(),
                            expectedPosition);
            reportProblem(new Problem(ProblemKind.BROKEN_CHAIN, header.height(), header.height(), message));
        }
    }

    private void reportProblem(Problem problem) {
        if (problem.problem() == ProblemKind.BROKEN_CHAIN || !isRemoved.test(problem.lastHeight())) {
            problemCount++;
            problemListener.accept(problem);
        }
    }
}
