package org.nauset.admin.ceremony;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.nauset.admin.ceremony.dkg.CeremonyResult;
import org.nauset.admin.ceremony.dkg.DealerStatus;
import org.nauset.protocol.genesis.Genesis;

/** A whole ceremony in one JVM. {@code -Dceremony.members=150} measures a large one. */
class CeremonyScaleTest {
    private static final int MEMBER_COUNT = Integer.getInteger("ceremony.members", 13);

    @TempDir
    Path directory;

    enum Faults {
        NONE,
        ABSENT,
        BYZANTINE
    }

    @ParameterizedTest
    @EnumSource
    void completesForAllMembers(Faults faults) {
        long startNanos = System.nanoTime();
        TestCeremony ceremony = new TestCeremony(directory, MEMBER_COUNT);
        int honestCount = faults == Faults.NONE ? MEMBER_COUNT : Genesis.computeQuorumSize(MEMBER_COUNT);
        ceremony.publishDealings(IntStream.range(0, honestCount));
        List<CeremonyFault> dealerFaults = List.of(CeremonyFault.values());
        List<DealerStatus> expectedStatuses = new ArrayList<>();
        for (int index = 0; index < MEMBER_COUNT; index++) {
            CeremonyFault fault =
                    faults == Faults.ABSENT ? CeremonyFault.NO_DEALING : dealerFaults.get(index % dealerFaults.size());
            expectedStatuses.add(index < honestCount ? DealerStatus.QUALIFIED : fault.expectedStatus);
            if (index >= honestCount) {
                ceremony.publishFaultyDealing(fault, index, index % 4);
            }
        }
        // The four recipients of invalid shares go first, so that one pass of all members reaches agreement.
        ceremony.verifyDealings(IntStream.range(0, 4));
        List<CeremonyResult> results = ceremony.verifyDealings(IntStream.range(0, honestCount));

        assertThat(results).hasSize(1);
        assertThat(results.getFirst().dealers())
                .extracting(CeremonyResult.DealerDecision::status)
                .isEqualTo(expectedStatuses);
        ceremony.installAndCheck(
                IntStream.range(0, MEMBER_COUNT), results.getFirst().genesisDigest());
        System.out.printf(
                "memberCount=%d faults=%s elapsedSeconds=%d%n",
                MEMBER_COUNT,
                faults,
                Duration.ofNanos(System.nanoTime() - startNanos).toSeconds());
    }
}
