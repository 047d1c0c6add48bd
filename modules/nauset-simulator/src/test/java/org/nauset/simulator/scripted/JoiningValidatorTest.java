package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.message.BlockReply;
import org.nauset.consensus.message.BlockRequest;
import org.nauset.protocol.control.ControlRecord;

/** Validators follow blocks until their epoch starts. A stopped recipient keeps the change open. */
class JoiningValidatorTest {
    private static final int VOTER_COUNT = 16;
    private static final int JOINER_COUNT = 2;
    private static final int STOPPED_INDEX = VOTER_COUNT - 1;

    private final ScriptedCluster cluster = new ScriptedCluster(script -> {
        script.validatorCount = VOTER_COUNT;
        script.spareCount = JOINER_COUNT;
        script.snapshotInterval = 20;
        // Validator 0 is the nearest source.
        script.delayModel = (sender, recipient) -> 5_000 + 1_000L * Math.min(sender, recipient);
    });
    private final ScriptedChanges changes = new ScriptedChanges(cluster);

    @Test
    void joinerIsAtMostOneBlockBehindAndSpreadsItsRequests() {
        startChange();
        int[] replyCounts = new int[VOTER_COUNT];
        cluster.observeDeliveries(delivery -> {
            if (delivery.message() instanceof BlockReply) {
                replyCounts[delivery.sender()]++;
            }
        });

        assertThat(measureMaxLagBlocks(2000)).isLessThanOrEqualTo(1);

        assertThat(IntStream.of(replyCounts).sum()).isBetween(JOINER_COUNT * 39, JOINER_COUNT * 41);
        assertThat(IntStream.of(replyCounts).max().orElseThrow()).isLessThanOrEqualTo(JOINER_COUNT * 25);
    }

    @Test
    void silentSourcesKeepAJoinerWithinTheLagThatReadinessAllows() {
        startChange();

        cluster.dropDeliveries(delivery -> delivery.message() instanceof BlockRequest && delivery.recipient() < 4);

        assertThat(measureMaxLagBlocks(6000)).isLessThanOrEqualTo(15);
    }

    @Test
    void backfillBeginsSlowlyAtTheBoundary() {
        cluster.runFor(4000);
        List<BlockRequest> requests = new ArrayList<>();
        cluster.recordBlockRequests(VOTER_COUNT, requests);
        ControlRecord start = startChange();
        cluster.startValidator(STOPPED_INDEX);
        changes.completeChange(start);

        assertThat(requests).isNotEmpty().allMatch(request -> request.firstHeight() > 60);
        cluster.runFor(2500);
        assertThat(requests).filteredOn(request -> request.firstHeight() <= 80).hasSizeBetween(1, 3);
        cluster.waitForIdenticalBlocks(5);
    }

    private ControlRecord startChange() {
        IntStream.range(VOTER_COUNT, VOTER_COUNT + JOINER_COUNT).forEach(cluster::startValidator);
        cluster.stopValidator(STOPPED_INDEX);
        ControlRecord start = changes.submitProposal(proposal -> {
            IntStream.range(VOTER_COUNT, VOTER_COUNT + JOINER_COUNT)
                    .forEach(index -> proposal.putMember(changes.consortium.createMember(index)));
            return proposal;
        });
        cluster.runFor(4000);
        return start;
    }

    private long measureMaxLagBlocks(int millis) {
        long maxLagBlocks = 0;
        for (int elapsedMillis = 0; elapsedMillis < millis; elapsedMillis++) {
            cluster.runFor(1);
            maxLagBlocks = Math.max(
                    maxLagBlocks,
                    cluster.getReportedHeight() - cluster.getStatus(VOTER_COUNT).certifiedHeight());
        }
        return maxLagBlocks;
    }
}
