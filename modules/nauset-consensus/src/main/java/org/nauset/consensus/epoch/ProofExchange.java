package org.nauset.consensus.epoch;

import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.nauset.consensus.message.EpochProofReply;
import org.nauset.consensus.message.EpochProofRequest;
import org.nauset.consensus.port.SecretStoreException;
import org.nauset.consensus.port.TaskRunner;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.epoch.EpochProof;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves epoch proofs, and requests the next one from the peers that are in an unknown epoch, in turn. */
final class ProofExchange {
    private static final Logger LOGGER = LoggerFactory.getLogger(ProofExchange.class);

    /** A validator that keeps up builds the proof itself within this time of its first peer. */
    private static final long FIRST_REQUEST_DELAY_MILLIS = 300;

    /** With 50 kB and 10 ms of verification per proof, it also bounds what liars can cost. */
    private static final long REQUEST_INTERVAL_MILLIS = 100;

    private static final long WRITE_RETRY_MILLIS = 3000;

    private final StoredProofs proofs;
    private final RunnerPorts ports;

    /** By member index, the unproven epoch of its frames. The peer that was asked last is the last. */
    private final SequencedMap<Integer, Integer> claimedEpochs = new LinkedHashMap<>();

    private final BitSet askedPeers = new BitSet();
    private final Map<Integer, Long> nextReplyMillis = new HashMap<>();
    private long nextRequestMillis;

    /** No proof is requested before this time, because the key directory has refused the last one. */
    private long retryMillis = Long.MIN_VALUE;

    ProofExchange(StoredProofs proofs, RunnerPorts ports) {
        this.proofs = proofs;
        this.ports = ports;
    }

    void observeEpoch(int memberIndex, int epoch) {
        if (epoch > getNewestEpoch()) {
            if (claimedEpochs.isEmpty()) {
                nextRequestMillis = ports.clock().getMonotonicMillis() + FIRST_REQUEST_DELAY_MILLIS;
            }
            claimedEpochs.put(memberIndex, epoch);
        }
    }

    void handleRequest(int memberIndex, EpochProofRequest request) {
        long nowMillis = ports.clock().getMonotonicMillis();
        if (request.epoch() <= getNewestEpoch()
                && nowMillis >= nextReplyMillis.getOrDefault(memberIndex, Long.MIN_VALUE)) {
            nextReplyMillis.put(memberIndex, nowMillis + REQUEST_INTERVAL_MILLIS);
            ports.network()
                    .send(
                            memberIndex,
                            new EpochProofReply(proofs.getChain().getProofs().get(request.epoch() - 1)));
        }
    }

    void handleReply(int memberIndex, EpochProofReply reply) {
        if (askedPeers.get(memberIndex)) {
            askedPeers.clear(memberIndex);
            ports.tasks()
                    .runTask(
                            TaskRunner.Priority.BACKGROUND,
                            () -> tryAddProof(memberIndex, reply.proof()),
                            isStoreWritable -> {
                                if (!isStoreWritable) {
                                    retryMillis = ports.clock().getMonotonicMillis() + WRITE_RETRY_MILLIS;
                                }
                            });
        }
    }

    /** Returns when to call it again. */
    long sendRequestIfDue() {
        claimedEpochs.values().removeIf(epoch -> epoch <= getNewestEpoch());
        if (claimedEpochs.isEmpty()) {
            return Long.MAX_VALUE;
        }
        long nowMillis = ports.clock().getMonotonicMillis();
        nextRequestMillis = Math.max(nextRequestMillis, retryMillis);
        if (nowMillis >= nextRequestMillis) {
            nextRequestMillis = nowMillis + REQUEST_INTERVAL_MILLIS;
            // Its next status renews the claim, so a disconnected peer is asked only once.
            int memberIndex = claimedEpochs.pollFirstEntry().getKey();
            askedPeers.set(memberIndex);
            ports.network().send(memberIndex, new EpochProofRequest(getNewestEpoch() + 1));
        }
        return nextRequestMillis;
    }

    private int getNewestEpoch() {
        return proofs.getChain().getNewest().getNumber();
    }

    /** Runs on a worker. Returns false if the key directory refuses the proof. */
    private boolean tryAddProof(int memberIndex, EpochProof proof) {
        try {
            proofs.addProof(proof);
        } catch (MalformedException exception) {
            LOGGER.warn("rejected an epoch proof from member={}: {}", memberIndex, exception.getMessage());
        } catch (SecretStoreException exception) {
            LOGGER.warn("the proof of epoch={} is requested again: {}", proof.getEpochNumber(), exception.getMessage());
            return false;
        }
        return true;
    }
}
