package org.nauset.client.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.fake.Behavior;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.internal.routing.HeightQuery;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.grpc.SubmitResponse;

/**
 * One link holds a late envelope while the process gets the receipts of later ones. Validators 0 and 1 are current. The
 * other five lack the newest blocks, as they do when those two withhold their shares and an honest one pauses.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class FailoverPolicyTest implements ValidatorLink.Listener {
    /** The longest timeout, which gives a status request 2 s. */
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(8);

    private FakeCluster cluster;
    private ClientContext context;
    private EventLoop eventLoop;
    private FailoverPolicy policy;
    private List<ValidatorLink> links;

    @BeforeAll
    void openLinks() throws IOException {
        cluster = new FakeCluster(7, 1);
        cluster.getValidators().subList(2, 7).forEach(validator -> validator.setBehavior(Behavior.CUT_OFF));
        cluster.setCreatesEmptyBlocks(true);
        context = cluster.getContext();
        context.getProgress().recordReceiptHeight(2);
        eventLoop = context.selectEventLoop();
        policy = new FailoverPolicy(context, cluster.getGatewayCredentials(0), System.nanoTime() - 2 * TIMEOUT_NANOS);
        links = callOnEventLoop(() -> IntStream.range(0, 4)
                .mapToObj(index -> new ValidatorLink(context, cluster.getGatewayCredentials(0), index, eventLoop, this))
                .toList());
        FakeCluster.waitUntil(() -> callOnEventLoop(() -> {
            long nowNanos = recordLaterReceipt();
            return links.stream()
                    .allMatch(link -> link.isConnected() && nowNanos - link.getStartNanos() > TIMEOUT_NANOS);
        }));
    }

    @AfterAll
    void stopCluster() {
        eventLoop.execute(() -> links.forEach(ValidatorLink::close));
        cluster.close();
    }

    @Test
    void keepsAValidatorThatLacksTheNewestBlocksForTwoTimeouts() {
        ValidatorLink link = links.get(3);

        FakeCluster.waitUntil(() -> {
            assertThat(findFailedLink(link, TIMEOUT_NANOS)).isNull();
            return link.getHealth().getHeightQuery().getResult(TIMEOUT_NANOS, System.nanoTime())
                    == HeightQuery.Result.BEHIND;
        });

        assertThat(findFailedLink(link, 2 * TIMEOUT_NANOS - 1)).isNull();
        assertThat(link.getHealth().hasPenalty(System.nanoTime())).isFalse();
        // It serves other gateways, so leaving it uses no mark that another test counts.
        link.getHealth().recordInclusion(System.nanoTime(), System.nanoTime());
        link.getHealth().recordDelivery(System.nanoTime());
        assertThat(findFailedLink(link, 2 * TIMEOUT_NANOS)).isSameAs(link);
    }

    @Test
    void marksCurrentValidatorsUpToTheFaultBound() {
        context.getDirectory().getHealth(4).markFaulty(System.nanoTime());

        for (ValidatorLink link : links.subList(0, 2)) {
            FakeCluster.waitUntil(() -> findFailedLink(link, TIMEOUT_NANOS) != null);
        }

        assertThat(links.get(0).getHealth().isFaulty(System.nanoTime())).isTrue();
        assertThat(links.get(1).getHealth().isFaulty(System.nanoTime())).isFalse();
    }

    @Override
    public void handleReceipts(ValidatorLink link, List<Receipt> receipts) {}

    @Override
    public void handleResponse(ValidatorLink link, SubmitResponse response) {}

    @Override
    public void handleFailure(ValidatorLink link, ClientException error, boolean isInvalidReply) {}

    private ValidatorLink findFailedLink(ValidatorLink link, long envelopeAgeNanos) {
        return callOnEventLoop(() -> {
            long nowNanos = recordLaterReceipt();
            PendingEnvelope envelope = new PendingEnvelope(
                    Envelope.createUnsigned(EntryKind.INSTRUCTION, false, Digest.ZERO, 0, List.of(Bytes.EMPTY)),
                    nowNanos - envelopeAgeNanos);
            envelope.link = link;
            return policy.findFailedLink(List.of(envelope), link, false, nowNanos);
        });
    }

    /** Returns the current time. */
    private long recordLaterReceipt() {
        long nowNanos = System.nanoTime();
        context.getProgress().recordReceipt(nowNanos - TIMEOUT_NANOS / 2, nowNanos);
        return nowNanos;
    }

    private <T> T callOnEventLoop(Supplier<T> task) {
        return CompletableFuture.supplyAsync(task, eventLoop).join();
    }
}
