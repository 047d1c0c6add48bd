package org.nauset.validator.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Defaults;
import com.google.common.reflect.Reflection;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.validator.config.ObserverSettings;
import org.nauset.validator.config.ValidatorConfig;
import org.nauset.validator.peer.ObserverTransport;

/** The /promotionz of the standby of member 0, whose links are fakes. No validator runs. */
class PromotionCheckTest {
    @TempDir
    Path directory;

    @Test
    void permitsAPromotionIfOnlyTheFirstSiteIsDown() throws Exception {
        assertThat(requestStatusCode(createTransport(index -> index != 0, index -> index != 0)))
                .isEqualTo(200);
    }

    @Test
    void refusesAPromotionWhileOrderingPausesBesideARunningFirstSite() throws Exception {
        assertThat(requestStatusCode(createTransport(index -> index < 2, _ -> false)))
                .isEqualTo(503);
    }

    private int requestStatusCode(ObserverTransport transport) throws Exception {
        try (InProcessCluster cluster = new InProcessCluster(directory)) {
            ValidatorConfig config = cluster.getConfig(0);
            ObserverSettings settings = new ObserverSettings(
                    config.genesis(),
                    0,
                    Ed25519Keys.createSigningKey(new byte[32]),
                    directory.resolve("proofs"),
                    List.of(),
                    config.network().clientListenAddress(),
                    config.network().metricsListenAddress(),
                    config.storage(),
                    config.threadCounts(),
                    /* isDemoted= */ true);
            try (var _ = Observer.start(settings, (_, _) -> transport)) {
                return cluster.requestPath(0, "/promotionz").statusCode();
            }
        }
    }

    /** The predicates take a member index. The transport delivers no message. */
    private static ObserverTransport createTransport(IntPredicate isConnected, IntPredicate isAdvancing) {
        return Reflection.newProxy(ObserverTransport.class, (_, method, arguments) -> switch (method.getName()) {
            case "isConnected" -> isConnected.test((Integer) arguments[0]);
            case "isAdvancing" -> isAdvancing.test((Integer) arguments[0]);
            case "describeLinks" -> "fake links";
            default -> Defaults.defaultValue(method.getReturnType());
        });
    }
}
