package org.nauset.consensus.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.consensus.crypto.NativeSignatureSchemes;
import org.nauset.consensus.port.EnvelopeOutcome;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.EntryList;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.SampleValues;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.genesis.ClientRole;
import org.nauset.protocol.genesis.DealtCluster;

/** A member may have eight gaps here, and one gateway two. */
final class GapLimitTest {
    private static final int MAX_GAPS_PER_MEMBER = 8;
    private static final int GATEWAY_COUNT = 5;
    private static final ClusterContext CLUSTER = new ClusterContext(
            DealtCluster.dealLocalCluster(4, 4 * GATEWAY_COUNT, new Random(1)).genesis(), new NativeSignatureSchemes());

    private final List<Entry> entries = new ArrayList<>();
    private final Ledger ledger = new Ledger(CLUSTER, MAX_GAPS_PER_MEMBER);

    @Test
    void skipsOnlyInstructionsThatAddAGapAtTheGatewaysLimit() {
        assertThat(executeInstructions(ledger, 0, 0, 10, 20, 30, 21, 19, 0))
                .containsExactly(
                        EnvelopeOutcome.FINAL,
                        EnvelopeOutcome.FINAL,
                        EnvelopeOutcome.BEYOND_WINDOW,
                        EnvelopeOutcome.FINAL,
                        EnvelopeOutcome.FINAL,
                        EnvelopeOutcome.FINAL);
        assertThat(executeInstructions(ledger, 0, 0, 11, 12, 13, 14, 15, 16, 17, 18, 30))
                .containsOnly(EnvelopeOutcome.FINAL);
    }

    @Test
    void limitsAMemberAlikeAfterExecutionReplayAndSnapshot() {
        for (int gatewayIndex = 0; gatewayIndex < GATEWAY_COUNT - 1; gatewayIndex++) {
            assertThat(executeInstructions(ledger, 0, gatewayIndex, 1, 3)).containsOnly(EnvelopeOutcome.FINAL);
        }
        Ledger replayed = new Ledger(CLUSTER, MAX_GAPS_PER_MEMBER);
        entries.forEach(replayed::applyEntries);
        Ledger restored = new Ledger(CLUSTER, MAX_GAPS_PER_MEMBER);
        restored.applyEntries(entries.getFirst());
        ByteWriter writer = new ByteWriter();
        ledger.writeSnapshot(writer);
        restored.readSnapshot(new ByteReader(writer.toBytes()), WireFormat.NEWEST);

        for (Ledger current : List.of(ledger, replayed, restored)) {
            assertThat(executeInstructions(current, 0, GATEWAY_COUNT - 1, 5, 0))
                    .containsExactly(EnvelopeOutcome.BEYOND_WINDOW, EnvelopeOutcome.FINAL);
            assertThat(executeInstructions(current, 1, 0, 5)).containsExactly(EnvelopeOutcome.FINAL);
            executeInstructions(current, 0, 0, 0);
            assertThat(executeInstructions(current, 0, GATEWAY_COUNT - 1, 5, 7))
                    .containsExactly(EnvelopeOutcome.FINAL, EnvelopeOutcome.BEYOND_WINDOW);
        }
    }

    @Test
    void gatewayProceedsInOrderAfterRevokedGatewaysHaveUsedItsMembersGaps() {
        for (int gatewayIndex = 0; gatewayIndex < GATEWAY_COUNT - 1; gatewayIndex++) {
            executeInstructions(ledger, 0, gatewayIndex, 1, 3);
            Envelope revocation = Envelope.signRegistration(
                    CLUSTER.getSigningContext(),
                    SampleValues.GATEWAY_KEY,
                    EntryKind.REVOCATION,
                    getGateway(0, gatewayIndex));
            assertThat(ledger.executeEnvelope(revocation, Verdict.VALID, (_, _) -> {}))
                    .isEqualTo(EnvelopeOutcome.FINAL);
        }
        entries.clear();

        assertThat(executeInstructions(ledger, 0, GATEWAY_COUNT - 1, 1, 2)).containsOnly(EnvelopeOutcome.BEYOND_WINDOW);
        assertThat(entries).isEmpty();
        assertThat(executeInstructions(ledger, 0, GATEWAY_COUNT - 1, 0, 1, 2)).containsOnly(EnvelopeOutcome.FINAL);
        assertThat(executeInstructions(ledger, 1, 0, 1)).containsExactly(EnvelopeOutcome.FINAL);
    }

    private static ClientIdentity getGateway(int memberIndex, int gatewayIndex) {
        return CLUSTER.getClusterGenesis().initialClients().stream()
                .filter(client -> client.memberIndex() == memberIndex && client.role() == ClientRole.GATEWAY)
                .toList()
                .get(gatewayIndex);
    }

    /** @param gatewayIndex among the member's gateways */
    private List<EnvelopeOutcome> executeInstructions(
            Ledger target, int memberIndex, int gatewayIndex, long... sequences) {
        Digest gatewayId = getGateway(memberIndex, gatewayIndex).computeId();
        return LongStream.of(sequences)
                .mapToObj(sequence -> Envelope.sign(
                        CLUSTER.getSigningContext(),
                        SampleValues.GATEWAY_KEY,
                        EntryKind.INSTRUCTION,
                        false,
                        gatewayId,
                        sequence,
                        List.of(Bytes.EMPTY)))
                .map(envelope -> target.executeEnvelope(
                        envelope, Verdict.VALID, (_, run) -> entries.addAll(new EntryList(List.of(run)))))
                .toList();
    }
}
