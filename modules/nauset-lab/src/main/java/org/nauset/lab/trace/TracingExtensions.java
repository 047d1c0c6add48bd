package org.nauset.lab.trace;

import com.google.common.collect.MapMaker;
import io.grpc.ServerInterceptor;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.consensus.crypto.ValidatorKeys;
import org.nauset.consensus.message.VerifiedMessage;
import org.nauset.consensus.port.CorePorts;
import org.nauset.simulator.scenario.FaultClock;
import org.nauset.storage.disk.Disk;
import org.nauset.validator.runtime.ValidatorExtensions;

/** Adds the trace to a validator's faults. */
public final class TracingExtensions implements ValidatorExtensions {
    /** The system property that names the directory of the traces. Without it, nothing is traced. */
    public static final String DIRECTORY_PROPERTY = "nauset.trace";

    private final ValidatorExtensions faults;
    private final TraceFile file;
    private final int memberIndex;
    private final boolean isHonest;
    /** The keys are weak, because the core does not get every message. */
    private final Map<VerifiedMessage, Long> decodedMillisByMessage =
            new MapMaker().weakKeys().makeMap();

    private @Nullable EpochTracer tracer;

    public TracingExtensions(
            ValidatorExtensions faults, Path directory, int memberIndex, boolean isHonest, FaultClock clock) {
        this.faults = faults;
        this.memberIndex = memberIndex;
        this.isHonest = isHonest;
        file = new TraceFile(directory.resolve("trace-" + memberIndex + ".txt"), clock);
    }

    @Override
    public void handleEpochStart(ClusterContext cluster) {
        faults.handleEpochStart(cluster);
        int ownIndex = cluster.getCommittee().findCommitteeIndex(memberIndex);
        int quorumSize = cluster.getCommittee().getQuorumSize();
        file.recordEvent(TraceEvent.EPOCH_START, ownIndex, quorumSize, isHonest ? 1 : 0);
        tracer = new EpochTracer(file, ownIndex, quorumSize);
    }

    @Override
    public CorePorts decoratePorts(CorePorts ports) {
        return Objects.requireNonNull(tracer).decoratePorts(faults.decoratePorts(ports));
    }

    @Override
    public VerifiedMessage observeDecodedMessage(VerifiedMessage message) {
        decodedMillisByMessage.put(message, System.currentTimeMillis());
        return message;
    }

    @Override
    public void observeMessage(int peerIndex, VerifiedMessage message) {
        Long decodedMillis = decodedMillisByMessage.remove(message);
        Objects.requireNonNull(tracer)
                .recordReceivedMessage(
                        peerIndex,
                        message.getMessage(),
                        Objects.requireNonNullElseGet(decodedMillis, System::currentTimeMillis));
        faults.observeMessage(peerIndex, message);
    }

    @Override
    public VerifiedMessage rewriteMessage(VerifiedMessage message) {
        return faults.rewriteMessage(message);
    }

    @Override
    public ValidatorKeys decorateKeys(ValidatorKeys keys) {
        return faults.decorateKeys(keys);
    }

    @Override
    public Disk decorateDisk(Disk disk) {
        return faults.decorateDisk(disk);
    }

    @Override
    public long runStep() {
        return faults.runStep();
    }

    @Override
    public List<ServerInterceptor> getInterceptors() {
        return faults.getInterceptors();
    }
}
