package org.nauset.consensus.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.nauset.consensus.port.EnvelopeOutcome;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.EntryList;
import org.nauset.protocol.block.EntryRun;
import org.nauset.protocol.block.InboxLengths;
import org.nauset.protocol.block.MerkleTree;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.EnvelopeHeader;

/** Compares the execution of whole envelopes with that of one payload at a time, in which no run has a second entry. */
class EntryRunsTest {
    private static final long BLOCK_MILLIS = 1000;

    static IntStream listSeeds() {
        return IntStream.range(0, 30);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void runsEqualSingleEntries(int seed) {
        Random random = new Random(seed);
        int maxGapCount = 1 + seed % 6;
        Ledger ledger = new Ledger(TestLedgerState.CLUSTER, maxGapCount);
        Ledger reference = new Ledger(TestLedgerState.CLUSTER, maxGapCount);
        ledger.startBlock(BLOCK_MILLIS);
        reference.startBlock(BLOCK_MILLIS);
        List<EntryRun> runs = new ArrayList<>();
        List<Entry> expectedEntries = new ArrayList<>();
        for (int step = 0; step < 200; step++) {
            long lowestOpenSequence = ledger.getRegistry()
                    .findClient(TestLedgerState.GATEWAY.computeId())
                    .getLowestOpenSequence();
            int offset = random.nextInt(random.nextBoolean() ? 12 : TestLedgerState.WINDOW + 20) - 10;
            Envelope envelope = createEnvelope(random, Math.max(0, lowestOpenSequence + offset));

            EnvelopeOutcome outcome = ledger.executeEnvelope(envelope, Verdict.VALID, (payloadIndex, run) -> {
                assertThat(run.sequence()).isEqualTo(envelope.getFirstSequence() + payloadIndex);
                runs.add(run);
            });

            assertThat(outcome).isEqualTo(executeSingly(reference, envelope, expectedEntries));
        }

        EntryList entries = new EntryList(runs);
        assertThat(runs).hasSizeLessThan(entries.size() / 2);
        assertThat(entries).isEqualTo(expectedEntries);
        assertThat(entries)
                .extracting(Entry::kind)
                .contains(EntryKind.INSTRUCTION, EntryKind.CANCELLATION, EntryKind.UNDELIVERABLE);
        assertThat(new MerkleTree(entries).getRoot()).isEqualTo(new MerkleTree(expectedEntries).getRoot());
        assertThat(runs.stream().mapToInt(EntryRun::getContentBytes).sum())
                .isEqualTo(expectedEntries.stream()
                        .mapToInt(Entry::getContentBytes)
                        .sum());
        InboxLengths lengths = ledger.copyInboxState().lengths();
        assertThat(lengths.routeEntries(entries)).isDeepEqualTo(lengths.routeEntries(expectedEntries));
        Ledger follower = new Ledger(TestLedgerState.CLUSTER, maxGapCount);
        runs.forEach(follower::applyEntries);
        assertThat(List.of(ledger, follower))
                .map(replica -> TestLedgerState.encodeSnapshot(replica))
                .containsOnly(TestLedgerState.encodeSnapshot(reference));
    }

    private static Envelope createEnvelope(Random random, long firstSequence) {
        boolean hasOptionalItems = random.nextBoolean();
        List<Bytes> payloads = new ArrayList<>();
        List<Attributes> attributes = new ArrayList<>();
        for (int count = 1 + random.nextInt(40); count > 0; count--) {
            payloads.add(createBytes(random, random.nextInt(64)));
            Attributes item = Attributes.NONE.withRequestDigest(
                    createBytes(random, random.nextInt(2) * Attributes.PLAIN_REQUEST_DIGEST_BYTES));
            if (hasOptionalItems && random.nextBoolean()) {
                item = item.withDeadlineMillis(BLOCK_MILLIS - 1 + random.nextInt(8));
            }
            if (hasOptionalItems && random.nextBoolean()) {
                item = item.withRecipients(List.of(random.nextInt(TestLedgerState.CLUSTER.getValidatorCount() + 1)));
            }
            attributes.add(item);
        }
        EnvelopeHeader header = new EnvelopeHeader(
                WireFormat.V4, EntryKind.INSTRUCTION, random.nextInt(4) == 0, TestLedgerState.GATEWAY.computeId());
        return Envelope.createUnsigned(header, firstSequence, payloads, attributes);
    }

    private static Bytes createBytes(Random random, int length) {
        byte[] content = new byte[length];
        random.nextBytes(content);
        return Bytes.wrap(content);
    }

    private static EnvelopeOutcome executeSingly(Ledger ledger, Envelope envelope, List<Entry> entries) {
        EnvelopeOutcome outcome = EnvelopeOutcome.FINAL;
        for (int index = 0; index < envelope.getPayloadCount() && outcome == EnvelopeOutcome.FINAL; index++) {
            Envelope single = Envelope.createUnsigned(
                    envelope.getHeader(),
                    envelope.getFirstSequence() + index,
                    List.of(envelope.getPayloads().get(index)),
                    List.of(envelope.getAttributes(index)));
            outcome = ledger.executeEnvelope(single, Verdict.VALID, (_, run) -> entries.add(run.getEntry(0)));
        }
        return outcome;
    }
}
