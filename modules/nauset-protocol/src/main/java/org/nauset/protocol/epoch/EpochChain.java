package org.nauset.protocol.epoch;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.control.Epoch;
import org.nauset.protocol.crypto.KeyDecoder;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.genesis.Member;

/** Every epoch from the genesis to the newest known one, with their proofs. Immutable. */
public final class EpochChain {
    private final List<Epoch> epochs;
    private final List<EpochProof> proofs;

    private EpochChain(List<Epoch> epochs, List<EpochProof> proofs) {
        this.epochs = epochs;
        this.proofs = proofs;
    }

    /** Hashes the whole genesis, so callers keep the result. */
    public static EpochChain create(Genesis genesis) {
        return new EpochChain(List.of(Epoch.createFirst(genesis)), List.of());
    }

    /** @throws MalformedException unless proof starts the epoch after the newest */
    public EpochChain append(EpochProof proof, KeyDecoder decoder) {
        proof.verifyProof(getNewest(), decoder);
        return appendTrusted(proof);
    }

    /** For a proof that the caller has built or verified. */
    public EpochChain appendTrusted(EpochProof proof) {
        MalformedException.checkRange("epoch", proof.getEpochNumber(), epochs.size(), epochs.size());
        return new EpochChain(
                Stream.concat(
                                epochs.stream(),
                                Stream.of(proof.createEpoch(getNewest().clusterId())))
                        .toList(),
                Stream.concat(proofs.stream(), Stream.of(proof)).toList());
    }

    /** Appends those of the caller's verified, consecutive proofs that start an unknown epoch. */
    public EpochChain appendLaterEpochs(List<EpochProof> trustedProofs) {
        EpochChain chain = this;
        for (EpochProof proof : trustedProofs) {
            if (proof.getEpochNumber() >= epochs.size()) {
                chain = chain.appendTrusted(proof);
            }
        }
        return chain;
    }

    public Epoch getNewest() {
        return epochs.get(epochs.size() - 1);
    }

    /** @throws MalformedException if the epoch is not known */
    public Epoch getEpoch(int number) {
        return epochs.get((int) MalformedException.checkRange("epoch", number, 0, epochs.size() - 1L));
    }

    /** By epoch number. */
    public List<Epoch> getEpochs() {
        return epochs;
    }

    /** The member as the newest epoch up to maxEpochNumber that has it lists it; null if there is none. */
    public @Nullable Member findMember(int memberIndex, int maxEpochNumber) {
        Member member = null;
        for (int number = Math.min(maxEpochNumber, epochs.size() - 1); member == null && number >= 0; number--) {
            member = epochs.get(number).committee().findMember(memberIndex);
        }
        return member;
    }

    /** The last header of the member's last epoch, or null unless a known epoch has removed the member. */
    public @Nullable BlockHeader findRemovalHeader(int memberIndex) {
        Committee newest = getNewest().committee();
        if (memberIndex >= newest.nextMemberIndex() || newest.findMember(memberIndex) != null) {
            return null;
        }
        for (int number = proofs.size() - 1; number >= 0; number--) {
            if (epochs.get(number).committee().findMember(memberIndex) != null) {
                return proofs.get(number).checkpoint().header();
            }
        }
        return null;
    }

    /** Element i starts epoch i + 1. */
    public List<EpochProof> getProofs() {
        return proofs;
    }
}
