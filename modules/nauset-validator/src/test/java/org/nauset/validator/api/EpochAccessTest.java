package org.nauset.validator.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nauset.validator.api.AccessControlTest.requestStatus;
import static org.nauset.validator.api.ApiFixture.READER;
import static org.nauset.validator.api.ApiFixture.getGateway;
import static org.nauset.validator.api.ApiFixture.getMember;
import static org.nauset.validator.api.ApiFixture.startCall;
import static org.nauset.validator.api.ApiFixture.waitUntil;

import io.grpc.Metadata;
import io.grpc.stub.MetadataUtils;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nauset.consensus.port.EpochStatus;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.api.AuthenticationToken;
import org.nauset.protocol.api.Caller;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.api.EpochMetadata;
import org.nauset.protocol.api.TokenAudience;
import org.nauset.protocol.control.CancelRecord;
import org.nauset.protocol.control.SampleChange;
import org.nauset.protocol.control.Signatures;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.genesis.Member;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.GetEpochsRequest;
import org.nauset.protocol.grpc.NausetGrpc.NausetStub;
import org.nauset.protocol.grpc.SubmitApprovalsRequest;
import org.nauset.protocol.grpc.ValidatorStatus;
import org.nauset.protocol.grpc.WatchReceiptsRequest;
import org.nauset.protocol.tls.TlsIdentity;
import org.nauset.protocol.tls.ValidatorTrustManager;

final class EpochAccessTest {
    private static final List<Member> MEMBERS =
            ApiFixture.GENESIS.createCommittee().members();
    private static final SigningKey NEXT_KEY = SampleChange.createKey(100);
    private static final Bytes NEXT_PUBLIC_KEY = Bytes.wrap(NEXT_KEY.getPublicKey());

    @AutoClose
    private final ApiFixture fixture = new ApiFixture();

    @Test
    void refusesARemovedMemberAndAReplacedMemberKeyOnOpenConnections() throws Exception {
        NausetStub removedMember = fixture.connectAs(getMember(1));
        NausetStub removedGateway = fixture.connectAs(getGateway(1));
        NausetStub replacedKey = fixture.connectAs(getMember(2));
        for (NausetStub stub : List.of(removedMember, removedGateway, replacedKey)) {
            assertThat(requestStatus(stub).takeResponse().getEpoch()).isZero();
        }

        fixture.startEpoch(change -> change.removeMember(1)
                .putMember(SampleChange.createMember(4))
                .putMember(MEMBERS.get(2).withKeys(MEMBERS.get(2).validatorPublicKey(), NEXT_PUBLIC_KEY)));
        fixture.startEpoch(change -> change);

        assertThat(requestStatus(removedMember).waitForError().getCode()).isEqualTo(ErrorCode.NOT_ENROLLED);
        assertThat(requestStatus(replacedKey).waitForError().getCode()).isEqualTo(ErrorCode.NOT_ENROLLED);
        assertThat(requestStatus(removedGateway).waitForError().getCode()).isEqualTo(ErrorCode.REVOKED);
        // Without the second proof, it could not use a validator whose key that change has replaced.
        assertThat(countProofs(removedGateway)).isEqualTo(2);
        NausetStub nextKey = fixture.connectAs(
                new ApiFixture.TestCaller(new Caller(CallerRole.MEMBER, 2, NEXT_PUBLIC_KEY), NEXT_KEY));
        assertThat(countProofs(nextKey)).isEqualTo(2);
        ValidatorStatus status = requestStatus(nextKey).takeResponse();
        assertThat(status.getMembersList()).containsExactly(0, 2, 3, 4);
        // The fixture mutes committee index 3.
        assertThat(status.getMutedValidatorsList()).containsExactly(4);
    }

    @Test
    void tokenForAReplacedValidatorKeyFetchesOnlyProofs() throws Exception {
        fixture.startEpoch(change -> change.putMember(
                MEMBERS.getFirst().withKeys(NEXT_PUBLIC_KEY, MEMBERS.getFirst().memberPublicKey())));

        NausetStub outdated = fixture.connectAs(READER);
        assertThat(countProofs(outdated)).isOne();
        assertThat(requestStatus(outdated).waitForError().getMessage()).contains("has been replaced");
        assertThat(requestStatus(addEpochOne(outdated)).waitForError().getCode())
                .isEqualTo(ErrorCode.BAD_SIGNATURE);
        byte[] token = AuthenticationToken.sign(
                        ApiFixture.SIGNING_CONTEXT,
                        READER.caller(),
                        READER.key(),
                        new TokenAudience(0, NEXT_PUBLIC_KEY))
                .encode();
        assertThat(requestStatus(addEpochOne(ApiFixture.attachToken(fixture.openChannel(), token)))
                        .takeResponse()
                        .getEpoch())
                .isOne();
    }

    @Test
    void openReceiptStreamReportsTheNewEpoch() throws Exception {
        var stream =
                startCall(fixture.connectAs(getGateway(1))::watchReceipts, WatchReceiptsRequest.getDefaultInstance());
        fixture.appendBlock(1, getGateway(1));
        assertThat(stream.takeResponse().getEpoch()).isZero();
        fixture.startEpoch(change -> change);
        fixture.appendBlock(1, getGateway(1));
        assertThat(stream.takeResponse().getEpoch()).isOne();
    }

    @Test
    void retiredValidatorEndsItsStreamsAndServesOnlyStatusAndProofs() throws Exception {
        var stream =
                startCall(fixture.connectAs(getGateway(1))::watchReceipts, WatchReceiptsRequest.getDefaultInstance());
        waitUntil(() -> fixture.server.getReceiptStreamCount() == 1);

        fixture.startEpoch(change -> change.removeMember(0).putMember(SampleChange.createMember(4)));

        assertThat(stream.waitForError().getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
        NausetStub stub = fixture.connectAs(getGateway(1));
        assertThat(startCall(stub::watchReceipts, WatchReceiptsRequest.getDefaultInstance())
                        .waitForError()
                        .getMessage())
                .contains("role=RETIRED");
        assertThat(requestStatus(stub).takeResponse().getRole()).isEqualTo(ValidatorStatus.Role.RETIRED);
        assertThat(countProofs(stub)).isOne();
    }

    @Test
    void retiredValidatorDeniesNoEnrolment() throws Exception {
        fixture.startEpoch(change -> change.removeMember(0).putMember(SampleChange.createMember(4)));

        NausetStub enrolledLater = fixture.connectAs(
                new ApiFixture.TestCaller(new Caller(CallerRole.GATEWAY, 1, NEXT_PUBLIC_KEY), NEXT_KEY));

        assertThat(requestStatus(enrolledLater).waitForError().getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void revokedReaderLearnsOfItsRevocationAfterAKeyChange() throws Exception {
        fixture.revokeClient(READER);
        fixture.startEpoch(change -> change.putMember(
                MEMBERS.getFirst().withKeys(NEXT_PUBLIC_KEY, MEMBERS.getFirst().memberPublicKey())));

        assertThat(requestStatus(fixture.connectAs(READER)).waitForError().getCode())
                .isEqualTo(ErrorCode.REVOKED);
    }

    @Test
    void leavingValidatorRefusesSubmissions() {
        fixture.epochs.role = EpochStatus.Role.LEAVING;
        assertThat(fixture.context.getStatus().findSubmissionError().getMessage())
                .contains("role=LEAVING");
        assertThat(fixture.context.getStatus().findStalenessError()).isNull();
    }

    @Test
    void onlyMembersSubmitApprovalsAndLearnWhyTheyAreRefused() throws Exception {
        SubmitApprovalsRequest request = SubmitApprovalsRequest.newBuilder()
                .setRecord(ApiMessages.toByteString(new CancelRecord(7, Signatures.NONE).encode()))
                .build();
        assertThat(startCall(fixture.connectAs(READER)::submitApprovals, request)
                        .waitForError()
                        .getCode())
                .isEqualTo(ErrorCode.FORBIDDEN);
        assertThat(startCall(fixture.connectAs(getMember(1))::submitApprovals, request)
                        .waitForError()
                        .getMessage())
                .contains("counter=7 is outdated");
    }

    /** It needs them to read its receipts; see journal/bugs/revoked-key-reads-epochs.md. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void hidesLaterCommitteesFromARevokedGateway() throws Exception {
        fixture.revokeClient(getGateway(1));
        fixture.startEpoch(change -> change);

        assertThat(countProofs(fixture.connectAs(getGateway(1)))).isZero();
    }

    /** See journal/bugs/k26-stolen-tls-key.md. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void rejectsACertificateThatARotationHasReplaced() throws Exception {
        SigningKey validatorKey = Ed25519Keys.createSigningKey(
                ApiFixture.CLUSTER.memberSecrets().getFirst().validatorSeed().toByteArray());
        X509Certificate[] replaced = {
            TlsIdentity.generate(ApiFixture.SIGNING_CONTEXT, 0, validatorKey).getCertificate()
        };
        X509Certificate[] current = {
            TlsIdentity.generate(ApiFixture.SIGNING_CONTEXT, 0, validatorKey).getCertificate()
        };
        ValidatorTrustManager trustManager = ValidatorTrustManager.createForValidator(
                ApiFixture.SIGNING_CONTEXT, 0, MEMBERS.getFirst().validatorPublicKey());
        trustManager.checkServerTrusted(current, "UNKNOWN");

        assertThatThrownBy(() -> trustManager.checkServerTrusted(replaced, "UNKNOWN"))
                .isInstanceOf(CertificateException.class);
    }

    @Test
    void refusesProofsToARevokedReader() throws Exception {
        fixture.startEpoch(change -> change);
        NausetStub stub = fixture.connectAs(READER);
        assertThat(countProofs(stub)).isOne();

        fixture.revokeClient(READER);
        assertThat(startCall(stub::getEpochs, GetEpochsRequest.getDefaultInstance())
                        .waitForError()
                        .getCode())
                .isEqualTo(ErrorCode.REVOKED);
    }

    private static int countProofs(NausetStub stub) throws Exception {
        return startCall(stub::getEpochs, GetEpochsRequest.getDefaultInstance())
                .takeResponse()
                .getProofsCount();
    }

    private static NausetStub addEpochOne(NausetStub stub) {
        Metadata headers = new Metadata();
        EpochMetadata.writeEpoch(headers, 1);
        return stub.withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers));
    }
}
