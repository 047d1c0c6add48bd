package org.nauset.validator.api;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.grpc.ApiError;
import org.nauset.protocol.grpc.GatewayRegistration;
import org.nauset.protocol.grpc.GetGatewayRequest;
import org.nauset.protocol.grpc.ReceiptBatch;
import org.nauset.validator.api.ClientDirectory.ClientState;
import org.nauset.validator.api.fairness.FairExecutor;

/** One GetGateway call. Its steps may block on the disk. */
final class RegistrationQuery {
    /** A certified entry whose receipt is required and missing. */
    private record MissingEntry(long ordinal, ArchiveMiss miss) {}

    private final ApiContext context;
    private final GetGatewayRequest request;
    private final ResponseStream<GatewayRegistration> responses;
    private final CallStep step;
    private volatile @Nullable MissingEntry missingEntry;

    RegistrationQuery(
            ApiContext context,
            FairExecutor executor,
            GetGatewayRequest request,
            ResponseStream<GatewayRegistration> responses) {
        this.context = context;
        this.request = request;
        this.responses = responses;
        step = new CallStep(context, executor, responses, this::readRegistration);
    }

    void startQuery() {
        step.requestStep();
    }

    private void readRegistration() throws RefusalException {
        Digest clientId = HistoryService.decodeClientId(request.getClientId());
        ClientState client = ArchiveQueries.findClient(context, clientId);
        HistoryService.checkAccess(
                responses.getSession().caller(), client.identity().memberIndex());
        if (!client.isRevoked()) {
            RefusalException.throwIfPresent(context.getStatus().findStalenessError());
        }
        long ordinal = client.isRevoked() ? client.nextOrdinal() - 1 : 0;
        MissingEntry earlier = missingEntry;
        ArchiveMiss miss = earlier != null && earlier.ordinal() == ordinal ? earlier.miss() : null;
        boolean hasExpired = miss != null && miss.hasExpired();
        ApiError earlierError = miss == null ? null : miss.findError();

        GatewayRegistration registration = createRegistration(clientId, client);
        context.checkReaderAccess(responses.getSession());
        if (!request.getRequiresReceipt() || isComplete(registration, client)) {
            responses.sendOnlyMessage(registration);
            return;
        }
        if (miss != null) {
            RefusalException.throwIfPresent(
                    miss.confirmError(earlierError, context.archive().findPositionByOrdinal(clientId, ordinal)));
        }
        if (hasExpired || context.clients().getMinCertifiedEntryCount(clientId) <= ordinal) {
            throw new RefusalException(
                    ServiceStatus.createUnavailableError("the block of the registration is not certified yet"));
        }
        miss = miss == null ? new ArchiveMiss(context) : miss;
        missingEntry = new MissingEntry(ordinal, miss);
        step.scheduleRetry(miss);
    }

    private GatewayRegistration createRegistration(Digest clientId, ClientState client) {
        GatewayRegistration.Builder registration = GatewayRegistration.newBuilder()
                .setIdentity(ApiMessages.toByteString(client.identity().encode()))
                .setIsRevoked(client.isRevoked());
        findReceipt(clientId, 0, EntryKind.ENROLMENT).ifPresent(registration::setEnrolment);
        if (client.isRevoked()) {
            findReceipt(clientId, client.nextOrdinal() - 1, EntryKind.REVOCATION)
                    .ifPresent(registration::setRevocation);
        }
        return registration.build();
    }

    /** A client of the genesis file has no enrolment. */
    private boolean isComplete(GatewayRegistration registration, ClientState client) {
        return client.isRevoked()
                ? registration.hasRevocation()
                : registration.hasEnrolment()
                        || context.genesis().initialClients().contains(client.identity());
    }

    private Optional<ReceiptBatch> findReceipt(Digest clientId, long ordinal, EntryKind kind) {
        BlockArchive archive = context.archive();
        return Optional.ofNullable(
                        ArchiveQueries.findReceipt(archive, archive.findPositionByOrdinal(clientId, ordinal)))
                .filter(receipt -> receipt.leaf().kind() == kind)
                .map(receipt -> ApiMessages.encodeReceipts(List.of(receipt)));
    }
}
