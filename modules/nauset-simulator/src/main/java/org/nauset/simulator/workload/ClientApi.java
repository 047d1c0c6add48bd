package org.nauset.simulator.workload;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.ledger.ClientRecord;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.grpc.ApiError;
import org.nauset.protocol.grpc.FreshnessProof;
import org.nauset.simulator.adversary.ClientTreatment;
import org.nauset.validator.submission.CreditAllocator;

/** One validator's machine, as clients reach it. */
public interface ClientApi {
    /** Identifies the running process, whose end breaks its connections; null if there is none. */
    @Nullable
    Object findProcessToken();

    boolean isPaused();

    boolean isHonest();

    /** Null unless a running liar serves the API. */
    @Nullable
    ClientTreatment findTreatment();

    /** Null until the running process has started. */
    @Nullable
    CoreStatus findStatus();

    /** Null if the running process does not know the client. */
    @Nullable
    ClientRecord findClient(Digest clientId);

    /** That of the running process. */
    CreditAllocator getCredit();

    /** The committee to which {@link #findStatus} refers. Call only while that is not null. */
    Committee getCommittee();

    /** Does nothing while the validator is down or paused. rejectionHandler gets refusals at once, and skips later. */
    void submitEnvelopes(List<Envelope> envelopes, BiConsumer<Envelope, ApiError> rejectionHandler);

    /** Returns the action that cancels the request, or null if it is refused. */
    @Nullable
    Runnable requestFreshnessProof(Digest nonce, Consumer<FreshnessProof> proofHandler);
}
