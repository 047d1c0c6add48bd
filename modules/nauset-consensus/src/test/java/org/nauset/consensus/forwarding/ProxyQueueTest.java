package org.nauset.consensus.forwarding;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.consensus.crypto.NativeSignatureSchemes;
import org.nauset.consensus.ledger.Ledger;
import org.nauset.consensus.port.Clock;
import org.nauset.consensus.port.CorePorts;
import org.nauset.consensus.port.CoreSettings;
import org.nauset.consensus.port.TaskRunner;
import org.nauset.consensus.port.UnitAncestry;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.SampleValues;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.unit.UnitPayload;
import org.nauset.protocol.unit.UnitPayloadBuilder;

class ProxyQueueTest implements Clock, TaskRunner, UnitAncestry {
    private static final ClusterContext CLUSTER =
            new ClusterContext(SampleValues.GENESIS, new NativeSignatureSchemes());

    private final List<Priority> priorities = new ArrayList<>();
    private long nowMillis;
    /** Each envelope has a deadline in every millisecond, and block time trails the clock by this much. */
    private long blockLagMillis;

    private final ProxyQueue queue = new ProxyQueue(
            new CoreContext(
                    CLUSTER,
                    CoreSettings.createDefaults(0, 0),
                    null,
                    new CorePorts(this, this, null, null, null, null, null),
                    null),
            new Ledger(CLUSTER).getRegistry());

    @Test
    void envelopeDoesNotRetainItsMessage() {
        Bytes encoded = signEnvelope(0).getEncoded();
        Bytes message = new ByteWriter()
                .writeFixedBytes(encoded)
                .writeFixedBytes(Bytes.wrap(new byte[1 << 20]))
                .toBytes();

        queue.receiveEnvelopes(1, List.of(Envelope.decode(message.slice(0, encoded.getLength()))));

        assertThat(takeEnvelopes().getFirst().getEncoded().getArray()).isEqualTo(encoded.toByteArray());
    }

    /** Tasks of the priority VERIFICATION are timed, and the result limits own units. */
    @Test
    void signatureChecksDoNotCountAsWorkForUnits() {
        queue.receiveEnvelopes(1, List.of(signEnvelope(0)));

        assertThat(priorities).containsExactly(Priority.FORWARDED_VERIFICATION);
    }

    @Test
    void envelopesExpireWithoutOwnUnits() {
        queue.receiveEnvelopes(1, List.of(signEnvelope(0)));
        nowMillis += 1000;
        queue.removeExpiredItems();
        assertThat(queue.isEmpty()).isFalse();

        nowMillis += 5000;
        queue.removeExpiredItems();

        assertThat(queue.isEmpty()).isTrue();
    }

    @Test
    void senderAboveItsAllowanceGetsNoSignatureCheck() {
        takeEnvelopes();
        long allowanceBytesPerSecond = queue.grantAllowance(1, /* isEligible= */ true);
        Envelope envelope = signEnvelope(0);
        int countPerSecond = (int) (allowanceBytesPerSecond / UnitPayload.getFramedBytes(envelope));

        for (int second = 0; second < 2; second++) {
            nowMillis += 1000;
            queue.receiveEnvelopes(1, Collections.nCopies(2 * countPerSecond, envelope));
        }
        assertThat(priorities).isEmpty();

        nowMillis += 1000;
        queue.receiveEnvelopes(1, Collections.nCopies(countPerSecond / 2, envelope));
        assertThat(priorities).hasSize(1);
    }

    @Test
    void deferralsOfOneSendersEnvelopesDoNotAddUp() {
        blockLagMillis = 150;
        queue.receiveEnvelopes(1, List.of(signEnvelope(0), signEnvelope(1), signEnvelope(2)));

        assertThat(takeEnvelopes()).isEmpty();
        assertThat(takeEnvelopes()).isEmpty();
        assertThat(takeEnvelopes()).hasSize(3);
    }

    @Override
    public long getMonotonicMillis() {
        return nowMillis;
    }

    @Override
    public long getWallMillis() {
        return nowMillis;
    }

    @Override
    public <T> void runTask(Priority priority, Supplier<T> task, Consumer<T> onResult) {
        priorities.add(priority);
        onResult.accept(task.get());
    }

    @Override
    public long getMaxAcceptedMillis() {
        return Long.MAX_VALUE;
    }

    @Override
    public boolean mayPrecedePassedDeadline(Envelope envelope, long elapsedMillis) {
        return elapsedMillis < blockLagMillis;
    }

    @Override
    public boolean hasValidSignature(Envelope envelope) {
        throw new UnsupportedOperationException("a gateway's signature is valid in every epoch");
    }

    @Override
    public boolean needsClockFrame() {
        return false;
    }

    @Override
    public boolean isFinal(Envelope envelope) {
        return false;
    }

    @Override
    public Copy findCopy(Envelope envelope) {
        return null;
    }

    private List<Envelope> takeEnvelopes() {
        nowMillis += 100;
        queue.startUnit(1e6, 10, 100);
        return queue.takeEnvelopes(new UnitPayloadBuilder(CLUSTER.getParameters()), this);
    }

    private static Envelope signEnvelope(long sequence) {
        return Envelope.sign(
                CLUSTER.getSigningContext(),
                SampleValues.GATEWAY_KEY,
                EntryKind.INSTRUCTION,
                /* isOrdered= */ false,
                SampleValues.GENESIS.initialClients().getFirst().computeId(),
                sequence,
                List.of(Bytes.EMPTY));
    }
}
