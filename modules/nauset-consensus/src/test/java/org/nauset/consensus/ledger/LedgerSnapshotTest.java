package org.nauset.consensus.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.SampleValues;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.EntryKind;

class LedgerSnapshotTest {
    /** The base sequence numbers put the window across the points where its low 32 bits overflow. */
    @Property(tries = 60, seed = "1")
    void executionReplayAndSnapshotsAgreeWithAPlainSet(@ForAll long seed, @ForAll @IntRange(max = 2) int baseIndex) {
        long base = baseIndex == 0 ? 0 : ((long) baseIndex << 31) - 100;
        SampleValues samples = new SampleValues(seed);
        TestLedgerState executing = createState(base);
        TestLedgerState replaying = createState(base);
        TestLedgerState restoring = createState(base);
        Set<Long> finalSequences = new HashSet<>();
        long lowestOpenSequence = base;
        for (int step = 0; step < 60; step++) {
            long firstSequence = Math.max(
                    base, lowestOpenSequence + samples.random.nextInt(-10, samples.random.nextBoolean() ? 10 : 300));
            int count = samples.random.nextInt(1, 30);
            List<Long> expectedSequences = new ArrayList<>();
            for (long sequence = firstSequence;
                    sequence < Math.min(firstSequence + count, lowestOpenSequence + TestLedgerState.WINDOW);
                    sequence++) {
                if (finalSequences.add(sequence)) {
                    expectedSequences.add(sequence);
                }
                while (finalSequences.contains(lowestOpenSequence)) {
                    lowestOpenSequence++;
                }
            }

            executing.entries.clear();
            executing.executeInstructions(firstSequence, count);
            assertThat(executing.entries).extracting(Entry::sequence).isEqualTo(expectedSequences);
            executing.executeRegistration(
                    step % 3 == 0 ? EntryKind.REVOCATION : EntryKind.ENROLMENT, samples.createIdentity());
            executing.entries.forEach(replaying.ledger::applyEntries);
            Bytes snapshot = executing.encodeSnapshot();
            restoring.readSnapshot(snapshot);

            assertThat(replaying.encodeSnapshot()).isEqualTo(snapshot);
            assertThat(restoring.encodeSnapshot()).isEqualTo(snapshot);
            for (long sequence = base; sequence < lowestOpenSequence + 300; sequence++) {
                assertThat(restoring.getGateway().isSequenceFinal(sequence))
                        .isEqualTo(finalSequences.contains(sequence));
            }
        }
    }

    /** Otherwise one instruction from each of a member's gateways would add 128 MiB to every snapshot. */
    @Test
    void sizeOfASnapshotDoesNotDependOnTheSizeOfAGap() {
        TestLedgerState smallGap = new TestLedgerState();
        TestLedgerState largeGap = new TestLedgerState();

        smallGap.executeInstructions(1, 1);
        largeGap.executeInstructions(TestLedgerState.WINDOW - 20, 20);

        assertThat(largeGap.encodeSnapshot().getLength())
                .isEqualTo(smallGap.encodeSnapshot().getLength());
    }

    private static TestLedgerState createState(long lowestOpenSequence) {
        ByteWriter snapshot = new ByteWriter().writeLong(lowestOpenSequence).writeInt(1);
        TestLedgerState.GATEWAY.write(snapshot);
        snapshot.writeBoolean(false)
                .writeLong(lowestOpenSequence)
                .writeLong(lowestOpenSequence)
                .writeInt(0);
        TestLedgerState state = new TestLedgerState();
        state.ledger.readSnapshot(new ByteReader(snapshot.toBytes()), WireFormat.V1);
        return state;
    }
}
