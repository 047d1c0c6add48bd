package org.nauset.consensus.fork;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.message.ForkProofMessage;
import org.nauset.consensus.port.CorePorts;
import org.nauset.consensus.port.SafetyRecordKeys;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.unit.ForkProof;
import org.nauset.protocol.unit.UnitHeader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The proven forkers. Knowing one never changes a vote or a block. */
final class ForkRegistry {
    private static final Logger LOGGER = LoggerFactory.getLogger(ForkRegistry.class);
    /** A status that lacks a proof for this long has probably not just crossed it. */
    private static final long DELIVERY_TIMEOUT_MILLIS = 1000;

    private final CoreContext context;
    private final CorePorts ports;
    private final NavigableMap<Integer, ForkProof> proofs = new TreeMap<>();
    private final BitSet forkers = new BitSet();
    private final BitSet forgingPeers = new BitSet();
    private final List<ForkProof> unsentProofs = new ArrayList<>();
    private long provenMillis = Long.MIN_VALUE;

    ForkRegistry(CoreContext context) {
        this.context = context;
        ports = context.ports();
    }

    /** The proofs among a store's safety records, by ascending forker. */
    private static List<ForkProof> readProofs(Map<String, Bytes> safetyRecords) {
        return safetyRecords.entrySet().stream()
                .filter(entry -> entry.getKey().startsWith(SafetyRecordKeys.FORK_PROOF_PREFIX))
                .map(entry -> ByteReader.decode(entry.getValue(), ForkProof::read))
                .sorted(Comparator.comparingInt(ForkProof::getForker))
                .toList();
    }

    public void loadRecords(Map<String, Bytes> safetyRecords) {
        readProofs(safetyRecords).forEach(this::muteForker);
    }

    /** True if a peer's proof is valid and names a new forker. After an invalid one, that peer's proofs are ignored. */
    public boolean verifyNewProof(int peer, ForkProof proof) {
        if (isMuted(proof.getForker()) || forgingPeers.get(peer)) {
            return false;
        }
        try {
            proof.verifyProof(
                    context.cluster().getEpochSigningContext(),
                    context.cluster().getValidatorKeys());
            return true;
        } catch (MalformedException e) {
            LOGGER.warn("validator={} sent an invalid fork proof: {}", context.getMemberIndex(peer), e.getMessage());
            forgingPeers.set(peer);
            return false;
        }
    }

    /** Persists the verified proof of a new forker, and mutes it. {@link ForkAnnouncer} broadcasts the proof. */
    public void addProof(ForkProof proof) {
        ByteWriter writer = new ByteWriter();
        proof.write(writer);
        ports.store().putSafetyRecord(SafetyRecordKeys.FORK_PROOF_PREFIX + proof.getForker(), writer.toBytes());
        muteForker(proof);
        unsentProofs.add(proof);
        provenMillis = context.getNowMillis();
    }

    boolean hasUnsentProof() {
        return !unsentProofs.isEmpty();
    }

    List<ForkProof> takeUnsentProofs() {
        List<ForkProof> taken = List.copyOf(unsentProofs);
        unsentProofs.clear();
        return taken;
    }

    /** True if a peer may need the unit's parent list. */
    public boolean linksForker(UnitHeader header) {
        return header.strongParentCreators().intersects(forkers);
    }

    /** Sends the proofs that a peer's status lacks. */
    public void sendMissingProofs(int peer, BitSet knownForkers) {
        proofs.forEach((forker, proof) -> {
            if (!knownForkers.get(forker)) {
                ports.network().send(peer, new ForkProofMessage(proof));
            }
        });
    }

    public boolean isProofOverdue(BitSet knownForkers) {
        return context.getNowMillis() >= provenMillis + DELIVERY_TIMEOUT_MILLIS
                && !forkers.stream().allMatch(knownForkers::get);
    }

    public boolean isMuted(int validatorIndex) {
        return forkers.get(validatorIndex);
    }

    public BitSet copyForkers() {
        return (BitSet) forkers.clone();
    }

    public List<ForkProof> listProofs() {
        return List.copyOf(proofs.values());
    }

    private void muteForker(ForkProof proof) {
        int forker = proof.getForker();
        proofs.put(forker, proof);
        forkers.set(forker);
        long round = proof.first().getHeader().round();
        if (forker == context.getOwnIndex()) {
            LOGGER.error(
                    "this validator is muted by its peers: its keys signed two units for round={}. Stop every process with these keys, and keep their data and logs",
                    round);
        } else {
            LOGGER.warn("muted validator={}: it signed two units for round={}", context.getMemberIndex(forker), round);
            ports.network().mutePeer(forker, new ForkProofMessage(proof));
        }
    }
}
