package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.consensus.message.FetchRequest;
import org.nauset.consensus.message.RelaySubscription;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.unit.UnitReference;

/** Units that reach a validator from other peers without a request. */
class UnitRelayTest {
    private static final int CREATOR = 6;

    private final ScriptedCluster cluster = new ScriptedCluster(script -> script.validatorCount = 7);

    /** Validators 1 to silentRelayCount ignore subscriptions. */
    @ParameterizedTest
    @ValueSource(ints = {0, 4})
    void withheldUnitsArriveOnceAndWithoutFetches(int silentRelayCount) {
        cluster.dropDeliveries(delivery -> isWithheld(delivery)
                || (delivery.message() instanceof RelaySubscription && delivery.recipient() <= silentRelayCount));
        cluster.runFor(3000);
        long fetchCount = cluster.getStatus(0).fetchRequestCount();
        List<UnitReference> forwardedUnits = recordForwardedUnits();

        cluster.runFor(2000);

        assertThat(cluster.getStatus(0).fetchRequestCount()).isEqualTo(fetchCount);
        assertThat(forwardedUnits).hasSize(40).doesNotHaveDuplicates();
    }

    @Test
    void forwardingEndsWhenTheCreatorDeliversAgainEvenIfTheUnsubscriptionIsLost() {
        cluster.dropDeliveries(UnitRelayTest::isWithheld);
        cluster.runFor(2000);
        List<UnitReference> forwardedUnits = recordForwardedUnits();
        cluster.dropDeliveries(delivery -> delivery.message() instanceof RelaySubscription);
        cluster.runFor(2000);
        assertThat(forwardedUnits).hasSize(40);

        cluster.dropDeliveries(_ -> false);
        cluster.runFor(1100);
        forwardedUnits.clear();
        cluster.runFor(1000);

        assertThat(forwardedUnits).isEmpty();
    }

    @Test
    void validatorWhosePeersCannotRelayFetchesEveryWithheldUnit() {
        cluster.dropDeliveries(delivery -> isWithheld(delivery) || delivery.message() instanceof RelaySubscription);

        cluster.waitForIdenticalBlocks(60);

        assertThat(cluster.getStatus(0).fetchRequestCount()).isGreaterThan(50);
        assertThat(cluster.getEventCount("block_requests")).isZero();
    }

    @Test
    void subscriberToEveryCreatorReceivesOnlyItsFetchBudget() {
        ScriptedCluster loaded = new ScriptedCluster(script -> script.byzantineIndexes = List.of(3));
        ByzantinePeer subscriber = loaded.getByzantinePeer(3);
        AtomicLong forwardedBytes = new AtomicLong();
        subscriber.setResponder((peer, message) -> {
            if (message instanceof UnitMessage forwarded
                    && forwarded.unit().getHeader().creator() != peer) {
                forwardedBytes.addAndGet(forwarded.unit().payload().getLength());
            }
        });
        BitSet creators = new BitSet();
        creators.set(0, Genesis.MAX_VALIDATOR_COUNT);

        // Of 30 MB, 4 MB/s and a burst of 1 MiB may be forwarded. A new subscription must not renew the burst.
        for (int index = 0; index < 50; index++) {
            subscriber.network.send(0, new RelaySubscription(creators));
            loaded.runByteLoad(100, 6000, List.of(1, 2));
        }

        assertThat(forwardedBytes).hasValueBetween(15_000_000, 22_000_000);
    }

    @Test
    void variantsOfAForkArriveWithoutARequestForThem() {
        ScriptedCluster forked = new ScriptedCluster(script -> script.byzantineIndexes = List.of(3));
        ByzantinePeer forker = forked.getByzantinePeer(3);
        long round = forked.pauseRounds();
        List<UnitMessage> variants = Stream.generate(() -> forker.signUnit(round, Bytes.EMPTY))
                .limit(3)
                .toList();
        IntStream.range(0, 3).forEach(index -> forker.network.send(index, variants.get(index)));
        forked.runFor(100);
        forked.dropDeliveries(delivery -> delivery.message() instanceof FetchRequest request
                && !request.missingCreators().isEmpty());
        forked.resumeRounds();
        forked.runFor(100);

        forker.network.send(0, variants.get(1));

        List<CertifiedBlock> blocks = forked.waitForIdenticalBlocks(10);
        assertThat(variants).allMatch(variant -> ScriptedCluster.findOrderingHeight(blocks, variant) > 0);
    }

    private static boolean isWithheld(ScriptedCluster.Delivery delivery) {
        return delivery.sender() == CREATOR && delivery.recipient() == 0 && delivery.message() instanceof UnitMessage;
    }

    private List<UnitReference> recordForwardedUnits() {
        List<UnitReference> units = new ArrayList<>();
        cluster.observeDeliveries(delivery -> {
            if (delivery.message() instanceof UnitMessage message
                    && message.unit().getReference().creator() != delivery.sender()) {
                units.add(message.unit().getReference());
            }
        });
        return units;
    }
}
