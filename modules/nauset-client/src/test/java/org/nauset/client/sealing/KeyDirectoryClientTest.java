package org.nauset.client.sealing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nauset.client.fake.FakeCluster.waitForOutcome;
import static org.nauset.client.fake.FakeCluster.waitUntil;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.fake.Behavior;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.fake.FakeValidator;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.gateway.Outcome;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.DirectoryDigest;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.KeyPublication;
import org.nauset.protocol.grpc.DirectoryPage;
import org.nauset.protocol.sealing.KeyDirectory;

/** Validator 0 is the first that a client of member 0 asks. */
class KeyDirectoryClientTest extends SealingFixture {
    private static final KeyPublication FORGED_KEY =
            new KeyPublication(2, Bytes.parseHex("09" + "00".repeat(31)), false);

    enum Lie {
        APPENDED_KEY,
        APPENDED_KEY_WITH_FORGED_HEADER,
        OMITTED_KEY,
        TRUNCATED_KEY,
        ENDLESS_PAGES,
        HUGE_VERSION
    }

    @ParameterizedTest
    @EnumSource
    void aLyingValidatorCannotChangeTheDirectory(Lie lie) {
        cluster.getValidator(0).directoryFilter = page -> alterPage(page, lie);

        KeyDirectory fetched = getClient()
                .fetchCurrentDirectory(cluster.getGatewayCredentials(0))
                .join();
        assertThat(fetched.getPublications())
                .extracting(KeyPublication::publicKey)
                .containsExactly(
                        keyrings.openKeyring(0).listPublicKeys().get(0),
                        keyrings.openKeyring(2).listPublicKeys().get(0));
    }

    @Test
    void aReplayedDirectoryHidesNoKeyOfAVerifiedCheckpoint() {
        AtomicReference<DirectoryPage> firstPage = new AtomicReference<>();
        cluster.getValidator(0).directoryFilter = page -> firstPage.updateAndGet(first -> first == null ? page : first);
        Gateway gateway = cluster.openGateway(0);
        waitForOutcome(gateway.submit(SEALED));
        keyrings.orderKey(2, true);
        waitForOutcome(gateway.submit(PAYMENT));

        assertThat(waitForOutcome(gateway.submit(SEALED)).status()).isEqualTo(Outcome.Status.FINAL);
    }

    @Test
    void aCutOffValidatorHidesNoRetirementFromANewProcess() {
        cluster.getValidator(0).setBehavior(Behavior.CUT_OFF);
        keyrings.orderKey(2, true);

        assertThat(cluster.openGateway(0).sealInstruction(SEALED).attributes().getDirectoryVersion())
                .isEqualTo(3);
    }

    @Test
    void pagesAreJoinedAndASilentValidatorIsSkipped() {
        cluster.getValidator(0).setBehavior(Behavior.SILENT);
        setFilters(page -> page.toBuilder()
                .setPublications(page.getPublications()
                        .substring(0, Math.min(35, page.getPublications().size())))
                .build());

        assertThat(getClient()
                        .fetchVersion(cluster.getReaderCredentials(), 2)
                        .join()
                        .getVersion())
                .isEqualTo(2);
    }

    @Test
    void anIdleSenderLearnsOfARetirement() {
        Gateway gateway = cluster.openGateway(0);
        waitForOutcome(gateway.submit(SEALED));
        keyrings.orderKey(2, true);

        waitUntil(() -> getClient().getDirectory().getVersion() == 3);
        assertThat(waitForOutcome(gateway.submit(SEALED)).status()).isEqualTo(Outcome.Status.FINAL);
    }

    @Test
    void pollsWithARevokedKeyHideNoRetirementFromAnotherGateway() {
        Credentials revoked = cluster.getGatewayCredentials(0);
        keyrings.orderKey(1, false);
        Gateway other = cluster.openGateway(1);
        getClient().fetchCurrentDirectory(revoked).join();
        cluster.getLedger().revokeClient(revoked.getClientId());
        keyrings.orderKey(2, true);
        waitUntil(() -> getClient().findCurrentDirectory(revoked) == null);

        assertThat(other.sealInstruction(SEALED).attributes().getDirectoryVersion())
                .isEqualTo(4);
    }

    @Test
    void anExpiredDirectoryIsNotSealedWith() {
        AtomicLong nowNanos = new AtomicLong();
        KeyDirectoryClient client = new KeyDirectoryClient(cluster.getContext(), nowNanos::get);
        Credentials credentials = cluster.getGatewayCredentials(0);
        client.fetchCurrentDirectory(credentials).join();
        // Without polls and fetches, only the expiry can change the result.
        client.close();
        assertThat(client.findCurrentDirectory(credentials)).isNotNull();
        nowNanos.addAndGet(KeyDirectoryClient.MAX_AGE.toNanos());

        assertThatThrownBy(() -> ClientException.joinCall(client.fetchCurrentDirectory(credentials)))
                .hasMessageContainingAll("UNAVAILABLE", "closed");
    }

    @Test
    void pollsOfCutOffValidatorsDoNotExtendTheLease() {
        AtomicLong nowNanos = new AtomicLong();
        KeyDirectoryClient client = new KeyDirectoryClient(cluster.getContext(), nowNanos::get);
        Credentials credentials = cluster.getGatewayCredentials(0);
        client.fetchCurrentDirectory(credentials).join();
        cluster.getValidators().forEach(validator -> validator.setBehavior(Behavior.CUT_OFF));
        for (int pollCount = 0; pollCount < 20; pollCount++) {
            nowNanos.addAndGet(KeyDirectoryClient.MAX_AGE.toNanos() / 4);
            client.pollValidator(credentials).join();
        }
        client.close();

        assertThat(client.findCurrentDirectory(credentials)).isNull();
    }

    /** The lease saves a confirmation per payment, so it hides a retirement until it ends. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aCutOffSenderStopsSealingAtARetirement() {
        KeyDirectoryClient client = new KeyDirectoryClient(cluster.getContext(), () -> 0);
        Credentials credentials = cluster.getGatewayCredentials(0);
        client.fetchCurrentDirectory(credentials).join();
        client.close();

        keyrings.orderKey(2, true);

        assertThat(client.findCurrentDirectory(credentials)).isNull();
    }

    /** Only the validator outside the first quorum has the retirement's checkpoint. */
    @Test
    void aLaggingQuorumHidesNoRetirementFromANewProcess() {
        AtomicReference<DirectoryPage> oldPage = new AtomicReference<>();
        setFilters(page -> oldPage.updateAndGet(first -> first == null ? page : first));
        getClient().fetchVersion(cluster.getReaderCredentials(), 2).join();
        keyrings.orderKey(2, true);
        // Each validator lags for its first reply.
        cluster.getValidators().forEach(validator -> {
            AtomicInteger replyCount = new AtomicInteger();
            validator.directoryFilter = page -> replyCount.getAndIncrement() > 0
                    ? page
                    : oldPage.get().toBuilder().clearPublications().build();
        });

        assertThat(cluster.openGateway(0).sealInstruction(SEALED).attributes().getDirectoryVersion())
                .isEqualTo(3);
    }

    /** The replay verifies one newer checkpoint per second, and does not reach the retirement within the timeout. */
    @Test
    void aReplayingReaderHidesNoRetirementFromAnIdleSender() {
        getClient().fetchCurrentDirectory(cluster.getGatewayCredentials(0)).join();
        int firstIndex = cluster.getLedger().getBlocks().size();
        synchronized (cluster.getLedger()) {
            for (long sequence = 0; sequence < 2 * FakeCluster.TIMEOUT.toSeconds(); sequence++) {
                cluster.orderInstruction(sequence, Attributes.NONE);
            }
            keyrings.orderKey(2, true);
        }
        List<CertifiedBlock> blocks = cluster.getLedger().getBlocks();
        long startNanos = System.nanoTime();

        waitUntil(() -> {
            int elapsedSeconds = (int) TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos);
            cluster.getContext()
                    .getVerifier()
                    .verifyCheckpoint(blocks.get(firstIndex + elapsedSeconds).checkpoint());
            return getClient().getDirectory().getVersion() == 3;
        });
    }

    @Test
    void theCallersOfOneContextShareTheirRequests() {
        AtomicInteger requestCount = new AtomicInteger();
        setFilters(page -> {
            requestCount.incrementAndGet();
            return page;
        });
        List<CompletableFuture<KeyDirectory>> fetches = IntStream.range(0, 750)
                .mapToObj(index -> getClient().fetchCurrentDirectory(cluster.getGatewayCredentials(index % 2)))
                .toList();

        assertThat(fetches).extracting(fetch -> fetch.join().getVersion()).containsOnly(2);
        // One request per validator, and on a slow machine some polls.
        assertThat(requestCount.get()).isBetween(1, 20);
    }

    @Test
    void aClosedContextEndsEachFetch() {
        cluster.getValidators().forEach(validator -> validator.setBehavior(Behavior.SILENT));
        CompletableFuture<KeyDirectory> running = getClient().fetchVersion(cluster.getReaderCredentials(), 1);
        cluster.getContext().close();

        for (CompletableFuture<KeyDirectory> fetch :
                List.of(running, getClient().fetchVersion(cluster.getReaderCredentials(), 1))) {
            assertThatThrownBy(() -> ClientException.joinCall(fetch)).hasMessageContaining("UNAVAILABLE");
        }
    }

    @Test
    void namesAndIndexesResolveAndOtherTextIsRefused() {
        String name = cluster.getContext().getCommittee().members().get(3).name();
        assertThat(resolveRecipients(name + " ,index:1,index:3")).containsExactly(1, 3);
        for (String list : List.of("", "index:1,", "index:1,".repeat(8) + "index:1", "a\nb")) {
            assertThatThrownBy(() -> resolveRecipients(list)).hasMessageContaining("expected 1 to 8 member names");
        }
        for (String list : List.of("bank-x", "3", "index:-1", "index:9999")) {
            assertThatThrownBy(() -> resolveRecipients(list))
                    .hasMessageContaining("recipient=" + list + " is not a member");
        }
    }

    /** Up to release 0.4.0, members could approve such a change. */
    @Test
    void aNameThatHasPassedToAnotherMemberResolvesInTheCurrentEpoch() {
        cluster.passName(1, 2);

        assertThat(resolveRecipients("member-1")).containsExactly(2);
        assertThat(resolveRecipients("member-2")).containsExactly(2);
    }

    @Test
    void onlyIndexesResolveWhileTheEpochIsUnconfirmed() {
        cluster.getValidators().forEach(FakeValidator::crash);

        assertThat(resolveRecipients("index:1")).containsExactly(1);
        assertThatThrownBy(() -> resolveRecipients("member-1")).hasMessageStartingWith("UNAVAILABLE");
    }

    /** A durable gateway must still compare a retry with its journal. */
    @Test
    void aRevokedKeyResolvesNames() {
        cluster.getLedger().revokeClient(cluster.getGatewayCredentials(0).getClientId());

        assertThat(resolveRecipients("member-1")).containsExactly(1);
        assertThatThrownBy(() -> resolveRecipients("bank-x")).hasMessageStartingWith("MALFORMED");
    }

    private Set<Integer> resolveRecipients(String list) {
        return ClientException.joinCall(
                RecipientNames.resolveRecipients(cluster.getContext(), cluster.getGatewayCredentials(0), list));
    }

    private KeyDirectoryClient getClient() {
        return cluster.getContext().getKeyDirectoryClient();
    }

    private void setFilters(UnaryOperator<DirectoryPage> filter) {
        cluster.getValidators().forEach(validator -> validator.directoryFilter = filter);
    }

    private static DirectoryPage alterPage(DirectoryPage page, Lie lie) {
        DirectoryPage.Builder appended = page.toBuilder()
                .setVersion(page.getVersion() + 1)
                .setPublications(page.getPublications().concat(ApiMessages.toByteString(FORGED_KEY.encode())));
        return (switch (lie) {
                    case APPENDED_KEY -> appended;
                    case APPENDED_KEY_WITH_FORGED_HEADER ->
                        appended.setCheckpoint(ApiMessages.toByteString(forgeCheckpoint(page)));
                    case OMITTED_KEY -> page.toBuilder().setVersion(1);
                    case TRUNCATED_KEY ->
                        page.toBuilder()
                                .setPublications(ApiMessages.toByteString(
                                        FORGED_KEY.encode().slice(0, 34)));
                    case ENDLESS_PAGES -> appended.setVersion(256);
                    case HUGE_VERSION -> appended.setVersion(-1);
                })
                .build();
    }

    /** The header ends with the directory digest. */
    private static Bytes forgeCheckpoint(DirectoryPage page) {
        Checkpoint checkpoint = ApiMessages.decodeCheckpoint(page.getCheckpoint());
        BlockHeader header = checkpoint.header();
        return new ByteWriter()
                .writeFixedBytes(checkpoint.encode().slice(0, header.getEncodedBytes() - Digest.SIZE_BYTES))
                .writeDigest(DirectoryDigest.computeNext(header.directoryDigest(), FORGED_KEY))
                .writeFixedBytes(checkpoint.signature())
                .toBytes();
    }
}
