package org.nauset.simulator.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.nauset.consensus.crypto.SignatureSchemes;
import org.nauset.consensus.crypto.ValidatorKeys;
import org.nauset.consensus.dealing.PolynomialPair;
import org.nauset.consensus.message.ResharingMessage;
import org.nauset.consensus.resharing.ChangeDriver;
import org.nauset.protocol.control.CancelRecord;
import org.nauset.protocol.control.ChangeState;
import org.nauset.protocol.control.ChangeStatus;
import org.nauset.protocol.control.DealingRecord;
import org.nauset.protocol.control.Proposal;
import org.nauset.protocol.control.ReadyRecord;
import org.nauset.protocol.control.Signatures;
import org.nauset.protocol.control.StartRecord;
import org.nauset.protocol.crypto.BlsKeys;
import org.nauset.protocol.crypto.SecretPolynomial;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Domain;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.Member;
import org.nauset.protocol.version.ProtocolRules;

class ResharingTest {
    private ResharingCluster cluster = new ResharingCluster(SignatureSuite.FAST, 4, 1);

    @ParameterizedTest
    @EnumSource
    void growsShrinksAndReplacesAKeyUnderOneCheckpointKey(SignatureSuite suite) {
        cluster = new ResharingCluster(suite, 4, 1);
        cluster.startChange(cluster.createProposal()
                .putMember(cluster.addNode())
                .putMember(cluster.addNode())
                .putMember(cluster.addNode()));
        assertEpochStarts(1);

        Member member = cluster.epoch.committee().findMember(2);
        SigningKey newKey = getNode(2).secrets.addValidatorKey(cluster.random.drawBytes(32));
        cluster.startChange(cluster.createProposal()
                .removeMember(0)
                .removeMember(4)
                .putMember(member.withKeys(Bytes.wrap(newKey.getPublicKey()), member.memberPublicKey())));
        assertEpochStarts(2);
        assertThat(getNode(2).secrets.findKeys(cluster.epoch, 2).validatorKey().getPublicKey())
                .isEqualTo(newKey.getPublicKey());

        cluster.startChange(cluster.createProposal());
        assertEpochStarts(3);
        assertThat(cluster.epoch.keys().beaconPublicKey())
                .isNotEqualTo(cluster.keys.getGenesis().beaconPublicKey());
        assertThat(getNode(1).store.listNames()).containsExactly("epoch-3-attempt-1-shares");
        assertThat(getNode(4).store.listNames()).isEmpty();
    }

    @Test
    void completesDespiteLossAndRestarts() {
        for (int seed = 0; seed < 20; seed++) {
            cluster = new ResharingCluster(SignatureSuite.FAST, 7, seed);
            cluster.interceptor = (_, _, message) -> cluster.random.drawBoolean(0.2) ? null : message;
            cluster.startChange(cluster.createProposal().removeMember(1).putMember(cluster.addNode()));
            for (int step = 0; step < 40; step++) {
                cluster.runForMillis(cluster.random.nextInt(400));
                cluster.random
                        .drawSample(cluster.nodes, cluster.random.drawOneOf(1, 1, 1, 8))
                        .forEach(ResharingCluster.Node::restartProcess);
            }
            cluster.interceptor = (_, _, message) -> message;
            assertEpochStarts(1);
        }
    }

    @Test
    void needsNoDealerAfterItsCertificateEvenIfAllRestart() {
        cluster.isOrdered = record -> !(record instanceof ReadyRecord);
        cluster.startChange(cluster.createProposal());
        cluster.runForMillis(1000);
        cluster.interceptor = (_, _, message) -> message.kind() == ResharingMessage.Kind.DEALING ? null : message;
        cluster.nodes.forEach(ResharingCluster.Node::restartProcess);
        cluster.isOrdered = _ -> true;
        assertEpochStarts(1);
    }

    @Test
    void namesASilentRecipientErasesTheCancelledAttemptAndReinstatesItLater() {
        getNode(3).isStopped = true;
        cluster.startChange(cluster.createProposal());
        cluster.runForMillis(10_000);
        assertThat(cluster.state.dealings()).isEmpty();
        assertThat(cluster.findBlockingMembers()).containsExactly(3);

        cluster.approveRecord(new CancelRecord(1, Signatures.NONE));
        cluster.runForMillis(100);
        assertThat(getNode(0).store.listNames()).isEmpty();

        cluster.startChange(cluster.createProposal().setAbsentMembers(List.of(3)));
        assertEpochStarts(1);
        assertThat(getNode(3).secrets.findKeys(cluster.epoch, 3)).isNull();

        getNode(3).isStopped = false;
        cluster.startChange(cluster.createProposal());
        assertEpochStarts(2);
        assertThat(getNode(3).secrets.findKeys(cluster.epoch, 3)).isNotNull();
    }

    @Test
    void sendsNoValuesToTheKeyThatIsBeingReplaced() {
        Member member = cluster.epoch.committee().findMember(3);
        Bytes newKey = Bytes.wrap(
                SignatureSuite.FAST.generateSigningKey(cluster.random).getPublicKey());
        cluster.startChange(cluster.createProposal().putMember(member.withKeys(newKey, member.memberPublicKey())));
        Set<Integer> servedMembers = new TreeSet<>();
        cluster.interceptor = (_, receiverIndex, message) -> {
            if (message.kind() == ResharingMessage.Kind.DEALING) {
                servedMembers.add(receiverIndex);
            }
            return message;
        };
        Bytes encryptionKey = cluster.random.drawBytes(32);
        byte[] signed = cluster.epoch
                .getSigningContext()
                .createMessage(
                        Domain.DEALING_REQUEST,
                        new ByteWriter()
                                .writeDigest(cluster.state.getStart().computeStatementDigest())
                                .writeUnsignedShort(3)
                                .writeFixedBytes(encryptionKey)
                                .toBytes());
        Bytes request = new ByteWriter()
                .writeFixedBytes(encryptionKey)
                .writeFixedBytes(Bytes.wrap(getNode(3).validatorKey.sign(signed)))
                .toBytes();
        getNode(0).driver.handleMessage(3, new ResharingMessage(0, 1, ResharingMessage.Kind.REQUEST, request));
        cluster.runForMillis(2000);
        assertThat(servedMembers).containsExactly(0, 1, 2);
        assertThat(getNode(3).driver.getStatus().obstacle()).contains("lacks the secret key");
    }

    @Test
    void waitsForAWritableKeyDirectoryAndForReadiness() {
        getNode(1).store.setReadOnly(true);
        getNode(2).obstacle = "it lags";
        cluster.startChange(cluster.createProposal());
        cluster.runForMillis(10_000);
        assertThat(cluster.findBlockingMembers()).containsExactly(1);
        assertThat(getNode(1).driver.getStatus().obstacle()).contains("read-only");

        getNode(1).store.setReadOnly(false);
        cluster.runForMillis(10_000);
        assertThat(cluster.findBlockingMembers()).containsExactly(2);
        assertThat(getNode(2).driver.getStatus().obstacle()).isEqualTo("it lags");

        getNode(2).obstacle = null;
        assertEpochStarts(1);
    }

    @Test
    void isNotReadyForAnUnknownProtocolVersion() {
        cluster.startChange(cluster.createProposal().setProtocolVersion(ProtocolRules.NEWEST_VERSION + 1));
        cluster.runForMillis(10_000);
        assertThat(cluster.findBlockingMembers()).containsExactly(0, 1, 2, 3);
        assertThat(getNode(0).driver.getStatus().obstacle()).contains("lacks protocol_version");
    }

    @Test
    void activatesAVersionWithoutOneValidatorWhichKeepsItsShares() {
        cluster.startChange(cluster.createProposal());
        assertEpochStarts(1);
        getNode(3).isStopped = true;
        cluster.approveRecord(new StartRecord(
                Proposal.createActivation(cluster.epoch.committee(), 0, ProtocolRules.NEWEST_VERSION),
                Signatures.NONE));
        assertEpochStarts(2);
        getNode(3).isStopped = false;
        cluster.runForMillis(100);
        assertThat(getNode(3).secrets.findKeys(cluster.epoch, 3)).isNotNull();
    }

    @Test
    void keepsLaterSecretsWhenAWipedValidatorSeesAnEarlierState() {
        cluster.approveRecord(new CancelRecord(0, Signatures.NONE));
        ChangeState earlier = cluster.state;
        cluster.isOrdered = record -> !(record instanceof ReadyRecord);
        cluster.startChange(cluster.createProposal());
        cluster.runForMillis(1000);
        List<String> names = getNode(0).store.listNames();
        cluster.state = earlier;
        getNode(0).restartProcess();
        getNode(0).driver.eraseEarlierEpochs(_ -> 1);
        cluster.runForMillis(100);
        assertThat(getNode(0).store.listNames()).isEqualTo(names).contains("epoch-1-attempt-2-shares");
    }

    @Test
    void boundsEachMembersProposalsButNotItsCancellation() {
        ChangeDriver driver = getNode(0).driver;
        IntConsumer approver = versionIncrement -> driver.addApprovals(cluster.signApproval(
                new StartRecord(
                        cluster.createProposal()
                                .setProtocolVersion(ProtocolRules.NEWEST_VERSION + versionIncrement)
                                .build(),
                        Signatures.NONE),
                3));
        IntStream.range(0, ChangeStatus.MAX_PROPOSALS_PER_MEMBER).forEach(approver);
        assertThatThrownBy(() -> approver.accept(99)).hasMessageContaining("maxProposalCount=4");
        assertThat(driver.findRecord(cluster.state)).isNull();
        IntStream.range(1, 4)
                .forEach(index ->
                        driver.addApprovals(cluster.signApproval(new CancelRecord(0, Signatures.NONE), index)));
        assertThat(driver.findRecord(cluster.state)).isInstanceOf(CancelRecord.class);
    }

    @ParameterizedTest
    @CsvSource({"FAST, values", "FAST, secret", "FAST, degree", "NATIVE, values", "NATIVE, secret", "NATIVE, degree"})
    void acknowledgesNoInvalidDealingAndBlamesNoRecipient(SignatureSuite suite, String invalidPart) {
        cluster = new ResharingCluster(suite, 4, 1);
        LyingDealer liar = startWithLyingDealer();
        PolynomialPair valid = liar.generatePolynomials();
        PolynomialPair dealt = new PolynomialPair(
                valid.beacon(),
                switch (invalidPart) {
                    case "secret" -> liar.generatePolynomial(3);
                    case "degree" ->
                        liar.generatePolynomial(4).withSecret(valid.checkpoint().getSecret());
                    default -> valid.checkpoint();
                });
        liar.selector = _ -> dealt;
        liar.shareIndexOffset = invalidPart.equals("values") ? 1 : 0;
        cluster.runForMillis(2000);
        assertThat(liar.createRecord(dealt).signatures().byMember()).containsOnlyKeys(liar.index);
        assertThat(getNode(liar.index).driver.getStatus().missingAcknowledgements())
                .containsExactly(0, 1, 2);
        assertThat(cluster.findBlockingMembers()).isEmpty();

        cluster.isOrdered = _ -> true;
        assertEpochStarts(1);
    }

    @Test
    void keepsTheFirstDealingOfAnEquivocatingDealer() {
        LyingDealer liar = startWithLyingDealer();
        PolynomialPair first = liar.generatePolynomials();
        PolynomialPair second = liar.generatePolynomials();
        liar.selector = _ -> first;
        cluster.runForMillis(1000);

        liar.selector = _ -> second;

        for (int index = 0; index < liar.index; index++) {
            getNode(index)
                    .driver
                    .handleMessage(
                            liar.index,
                            cluster.interceptor.interceptMessage(
                                    liar.index,
                                    index,
                                    new ResharingMessage(0, 1, ResharingMessage.Kind.DEALING, Bytes.EMPTY)));
        }
        cluster.runForMillis(1000);
        cluster.nodes.forEach(ResharingCluster.Node::restartProcess);
        cluster.runForMillis(5000);
        assertThat(liar.createRecord(first).signatures().getCount()).isEqualTo(4);
        assertThat(liar.createRecord(second).signatures().byMember()).containsOnlyKeys(liar.index);
    }

    @Test
    void startsTheEpochIfTheLastDealerZeroesItsOwnShare() {
        LyingDealer liar = startWithLyingDealer();
        cluster.isOrdered = record -> record instanceof DealingRecord dealing && dealing.dealerMemberIndex() < 2;
        cluster.runForMillis(1000);

        // The combined share is the value at 0 of the polynomial through the three dealers' values.
        BigInteger order = cluster.schemes.getSharingScheme().getGroupOrder();
        byte[] ownValue = SecretPolynomial.interpolateShare(
                order,
                Map.of(
                        SecretPolynomial.SECRET_INDEX,
                        new byte[1],
                        0,
                        liar.receivedValues.get(0),
                        1,
                        liar.receivedValues.get(1)),
                liar.index);
        PolynomialPair valid = liar.generatePolynomials();
        BigInteger secret = new BigInteger(1, valid.checkpoint().getSecret());
        BigInteger slope = new BigInteger(1, ownValue)
                .subtract(secret)
                .multiply(BigInteger.valueOf(liar.index + 1L).modInverse(order));
        PolynomialPair zeroing = new PolynomialPair(
                valid.beacon(), new SecretPolynomial(order, List.of(BigInteger.ZERO, slope, secret)));
        liar.selector = _ -> zeroing;
        cluster.runForMillis(5000);
        cluster.orderRecord(liar.createRecord(zeroing));
        liar.storeOwnDealing(zeroing);

        cluster.isOrdered = _ -> true;
        assertEpochStarts(1);
        byte[] shareKey =
                cluster.epoch.keys().checkpointSharePublicKeys().get(liar.index).toByteArray();
        assertThat(shareKey).containsOnly(0);
        assertThat(cluster.schemes.decodeShareKey(shareKey).verify(new byte[1], new byte[BlsKeys.SIGNATURE_SIZE_BYTES]))
                .isFalse();
        assertThat(getNode(liar.index).secrets.findKeys(cluster.epoch, liar.index))
                .isNull();
    }

    @Test
    void decodesTheNativeKeyOfAZeroShareAsOneThatVerifiesNothing() {
        SignatureSchemes schemes = SignatureSuite.NATIVE.createSchemes();
        byte[] shareKey = schemes.getSharingScheme()
                .computeCommitment(
                        new SecretPolynomial(BlsKeys.GROUP_ORDER, List.of(BigInteger.ONE, BigInteger.ONE.negate())))
                .computeSharePublicKey(0);
        assertThatThrownBy(() -> schemes.decodeBlsKey(shareKey)).hasMessageContaining("finite");
        assertThat(schemes.decodeShareKey(shareKey)
                        .verify(new byte[1], Arrays.copyOf(shareKey, BlsKeys.SIGNATURE_SIZE_BYTES)))
                .isFalse();
    }

    private LyingDealer startWithLyingDealer() {
        cluster.isOrdered = _ -> false;
        cluster.startChange(cluster.createProposal());
        return new LyingDealer(cluster);
    }

    private ResharingCluster.Node getNode(int memberIndex) {
        return cluster.nodes.get(memberIndex);
    }

    private void assertEpochStarts(int expectedEpoch) {
        cluster.runForMillis(20_000);
        assertThat(cluster.epoch.getNumber()).isEqualTo(expectedEpoch);
        Committee committee = cluster.epoch.committee();
        assertThreshold(
                committee.getQuorumSize(),
                ValidatorKeys::checkpointShareKey,
                cluster.keys.getGenesis().checkpointPublicKey());
        assertThreshold(
                committee.getFaultBound() + 1,
                ValidatorKeys::beaconShareKey,
                cluster.epoch.keys().beaconPublicKey());
    }

    private void assertThreshold(int threshold, Function<ValidatorKeys, SigningKey> shareGetter, Bytes publicKey) {
        assertThat(cluster.canSign(threshold, shareGetter, publicKey)).isTrue();
        assertThat(cluster.canSign(threshold - 1, shareGetter, publicKey)).isFalse();
    }
}
