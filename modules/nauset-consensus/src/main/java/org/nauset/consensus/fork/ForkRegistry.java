package org.nauset.consensus.fork;

import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.nauset.consensus.message.ForkProofMessage;
import org.nauset.consensus.port.CorePorts;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.unit.ForkProof;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The proven forkers. Knowing one never changes a vote or a block. */
public final class ForkRegistry {
    private static final Logger LOGGER = LoggerFactory.getLogger(ForkRegistry.class);
    private static final String KEY_PREFIX = "fork/";

    private final int ownIndex;
    private final CorePorts ports;
    private final NavigableMap<Integer, ForkProof> proofs = new TreeMap<>();
    private final BitSet forkers = new BitSet();

    public ForkRegistry(int ownIndex, CorePorts ports) {
        this.ownIndex = ownIndex;
        this.ports = ports;
    }

    /** The proofs among a store's safety records, by ascending forker. */
    public static List<ForkProof> readProofs(Map<String, Bytes> safetyRecords) {
        return safetyRecords.entrySet().stream()
                .filter(entry -> entry.getKey().startsWith(KEY_PREFIX))
                .map(entry -> ByteReader.decode(entry.getValue(), ForkProof::read))
                .sorted(Comparator.comparingInt(ForkProof::getForker))
                .toList();
    }

    public void loadRecords(Map<String, Bytes> safetyRecords) {
        readProofs(safetyRecords).forEach(this::muteForker);
    }

    /** Persists and broadcasts the verified proof of a new forker, and mutes it. */
    public void addProof(ForkProof proof) {
        ByteWriter writer = new ByteWriter();
        proof.write(writer);
        ports.store().putSafetyRecord(KEY_PREFIX + proof.getForker(), writer.toBytes());
        muteForker(proof);
        ports.network().broadcast(new ForkProofMessage(proof));
    }

    /** Sends the proofs that a peer's status lacks. */
    public void sendMissingProofs(int peer, BitSet knownForkers) {
        proofs.forEach((forker, proof) -> {
            if (!knownForkers.get(forker)) {
                ports.network().send(peer, new ForkProofMessage(proof));
            }
        });
    }

    public boolean hasMissingProof(BitSet knownForkers) {
        return !forkers.stream().allMatch(knownForkers::get);
    }

    public boolean isMuted(int validatorIndex) {
        return forkers.get(validatorIndex);
    }

    public int getForkerCount() {
        return proofs.size();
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
        if (forker == ownIndex) {
            LOGGER.error(
                    "this validator is muted by its peers: its keys signed two units for round={}. Stop every process with these keys, and keep their data and logs",
                    round);
        } else {
            LOGGER.warn("muted validator={}: it signed two units for round={}", forker, round);
            ports.network().mutePeer(forker, new ForkProofMessage(proof));
        }
    }
}
