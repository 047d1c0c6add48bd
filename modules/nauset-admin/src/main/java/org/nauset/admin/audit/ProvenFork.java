package org.nauset.admin.audit;

import org.nauset.protocol.control.Epoch;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.genesis.Member;
import org.nauset.protocol.unit.ForkProof;

/** A verified fork proof, and the epoch in which both headers were signed. */
public record ProvenFork(Epoch epoch, ForkProof proof) {
    /**
     * A proof does not name its epoch, but its signatures cover it.
     *
     * @throws MalformedException with the reason in the newest epoch, if proof is valid in none
     */
    public static ProvenFork verifyProof(EpochChain epochs, ForkProof proof) {
        String reason = "";
        for (Epoch epoch : epochs.getEpochs()) {
            try {
                proof.verifyProof(epoch);
                return new ProvenFork(epoch, proof);
            } catch (MalformedException e) {
                reason = e.getMessage();
            }
        }
        throw new MalformedException("%s up to epoch=%s; a proof of a later epoch needs --epochs"
                .formatted(reason, epochs.getNewest().getNumber()));
    }

    public Member getForker() {
        return epoch.committee().members().get(proof.getForker());
    }
}
