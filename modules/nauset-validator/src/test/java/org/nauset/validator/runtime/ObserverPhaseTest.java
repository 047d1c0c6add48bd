package org.nauset.validator.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Defaults;
import com.google.common.base.Preconditions;
import com.google.common.reflect.Reflection;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.Random;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.consensus.FollowerCore;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.consensus.crypto.NativeSignatureSchemes;
import org.nauset.consensus.ledger.Ledger;
import org.nauset.consensus.message.MessageVerifier;
import org.nauset.consensus.message.PeerStatus;
import org.nauset.consensus.port.BlockListener;
import org.nauset.consensus.port.Clock;
import org.nauset.consensus.port.CorePorts;
import org.nauset.consensus.port.CoreSettings;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.consensus.port.EnvelopeQueue;
import org.nauset.consensus.port.ParentOverride;
import org.nauset.consensus.port.PeerNetwork;
import org.nauset.consensus.port.TaskRunner;
import org.nauset.consensus.port.ValidatorStore;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.storage.LogStore;
import org.nauset.storage.StoreExecutors;
import org.nauset.storage.StoreSettings;
import org.nauset.storage.disk.LocalDisk;

/** An observer's /readyz answers 200 in phase ACTIVE. All times are simulated. */
class ObserverPhaseTest implements Clock {
    private static final Genesis GENESIS =
            DealtCluster.dealLocalCluster(4, 1, new Random(1)).genesis();
    private static final long CLUSTER_AGE_MILLIS = 60_000;

    @Override
    public long getMonotonicMillis() {
        return CLUSTER_AGE_MILLIS;
    }

    @Override
    public long getWallMillis() {
        return GENESIS.timestampMillis() + CLUSTER_AGE_MILLIS;
    }

    /** The statuses have waited on a slow link, and arrive together. */
    @Test
    void delayedStatusesDoNotActivateAnObserverWithoutARecentBlockOrRoundTrip(@TempDir Path directory) {
        ClusterContext cluster = new ClusterContext(GENESIS, new NativeSignatureSchemes());
        try (LogStore store = LogStore.open(
                new LocalDisk(directory),
                StoreSettings.createDefaults(GENESIS, 0),
                StoreExecutors.shareExecutor(_ -> {}, Assertions::fail))) {
            FollowerCore core = new FollowerCore(
                    cluster,
                    CoreSettings.createDefaults(-1, 1),
                    createPorts(store),
                    new Ledger(cluster),
                    FollowerCore.Kind.OBSERVER,
                    null);
            core.start();
            PeerStatus firstSecondStatus = new PeerStatus(10, 0, 1, 0, new BitSet());

            for (int peer = 0; peer < 2; peer++) {
                core.handleMessage(peer, new MessageVerifier(cluster).verifyFrame(firstSecondStatus.encode()));
            }
            core.runStep();

            CoreStatus status = core.getStatus();
            Preconditions.checkState(status.certifiedHeight() == 0, "expected certifiedHeight=0: %s", status);
            assertThat(status.phase()).isEqualTo(CoreStatus.Phase.CATCHING_UP);
        }
    }

    private CorePorts createPorts(ValidatorStore store) {
        return new CorePorts(
                this,
                createStub(TaskRunner.class),
                createStub(PeerNetwork.class),
                store,
                createStub(EnvelopeQueue.class),
                createStub(BlockListener.class),
                createStub(ParentOverride.class));
    }

    private static <T> T createStub(Class<T> type) {
        return Reflection.newProxy(type, (_, method, _) -> Defaults.defaultValue(method.getReturnType()));
    }
}
