package org.nauset.validator.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.message.PipelinedHeader;
import org.nauset.consensus.message.PipelinedPayload;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.port.PeerNetwork;
import org.nauset.metrics.MetricRegistry;
import org.nauset.protocol.encoding.SampleValues;
import org.nauset.validator.monitoring.LatencyHistograms;
import org.nauset.validator.submission.ManualClock;

class StageTimerTest {
    @AutoClose
    private final MetricRegistry metrics = new MetricRegistry();

    private final SampleValues samples = new SampleValues(1);
    private final LatencyHistograms histograms = LatencyHistograms.register(metrics);
    private final List<String> calledMethodNames = new ArrayList<>();
    private final StageTimer timer = new StageTimer(createRecordingNetwork(), new ManualClock(), 0, histograms);

    @Test
    void timesWholeAndPipelinedUnits() {
        timer.broadcast(new UnitMessage(List.of(), samples.createUnit()));
        timer.broadcast(new PipelinedHeader(samples.createSignedHeader()));

        assertThat(histograms.unitBroadcast().count()).isEqualTo(2);
    }

    /** A call of sendEncoded per peer would copy the payload for each. */
    @Test
    void passesOnAMulticastAsOneCall() {
        timer.multicast(
                BitSet.valueOf(new long[] {0b1110}),
                new PipelinedPayload(samples.createUnit().payload()));

        assertThat(calledMethodNames).containsExactly("multicast");
    }

    private PeerNetwork createRecordingNetwork() {
        return (PeerNetwork) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {PeerNetwork.class}, (_, method, _) -> {
                    calledMethodNames.add(method.getName());
                    return null;
                });
    }
}
