package org.nauset.validator.api;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.protobuf.ByteString;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.control.ControlRecord;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.grpc.EpochProofs;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.ForkProofs;
import org.nauset.protocol.grpc.ReconfigurationStatus;
import org.nauset.protocol.grpc.SubmitApprovalsRequest;
import org.nauset.protocol.grpc.SubmitApprovalsResponse;

/** The calls about epochs. Thread-safe. */
final class EpochQueries {
    private final EpochService epochs;

    /** Every gateway fetches the newest proof within seconds, so it is encoded once. */
    private final LoadingCache<Integer, ByteString> encodedProofs;

    EpochQueries(EpochService epochs) {
        this.epochs = epochs;
        encodedProofs = CacheBuilder.newBuilder()
                .maximumSize(16)
                .build(CacheLoader.from(epoch -> ApiMessages.toByteString(
                        epochs.getEpochChain().getProofs().get(epoch - 1).encode())));
    }

    EpochProofs listProofs(int knownEpoch) {
        EpochChain chain = epochs.getEpochChain();
        EpochProofs.Builder reply = EpochProofs.newBuilder();
        long sizeBytes = 0;
        for (int epoch = knownEpoch;
                epoch >= 0 && epoch < chain.getNewest().getNumber() && sizeBytes < ApiMessages.TARGET_MESSAGE_BYTES;
                epoch++) {
            ByteString proof = encodedProofs.getUnchecked(epoch + 1);
            reply.addProofs(proof);
            sizeBytes += proof.size();
        }
        return reply.build();
    }

    ForkProofs listForkProofs() {
        EpochService.EpochForks forks = epochs.getForks();
        ForkProofs.Builder reply = ForkProofs.newBuilder().setEpoch(forks.epoch());
        forks.proofs().forEach(proof -> reply.addProofs(ApiMessages.encodeValue(proof::write)));
        return reply.build();
    }

    ReconfigurationStatus getReconfiguration() {
        return ReconfigurationStatus.newBuilder()
                .setChangeStatus(
                        ApiMessages.toByteString(epochs.getChangeStatus().encode()))
                .build();
    }

    /** Checks up to one signature per member. */
    SubmitApprovalsResponse addApprovals(SubmitApprovalsRequest request) throws RefusalException {
        try {
            epochs.addApprovals(ControlRecord.decode(ApiMessages.toBytes(request.getRecord())));
        } catch (MalformedException exception) {
            throw new RefusalException(ErrorCode.MALFORMED, "the approvals are refused: " + exception.getMessage());
        }
        return SubmitApprovalsResponse.getDefaultInstance();
    }
}
