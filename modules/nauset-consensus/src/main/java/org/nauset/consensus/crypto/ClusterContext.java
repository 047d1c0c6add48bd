package org.nauset.consensus.crypto;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.control.Epoch;
import org.nauset.protocol.crypto.VerifyingKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.EpochKeys;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.genesis.Member;
import org.nauset.protocol.genesis.ProtocolParameters;

/** One epoch of a cluster, with its decoded keys. Immutable and thread-safe. Lists are by committee index. */
public final class ClusterContext {
    private final Genesis genesis;
    private final Epoch epoch;
    private final SignatureSchemes schemes;
    private final SigningContext signingContext;
    private final SigningContext epochSigningContext;
    private final List<VerifyingKey> validatorKeys;
    private final List<VerifyingKey> memberKeys;
    private final ThresholdKey beaconThresholdKey;
    private final ThresholdKey checkpointThresholdKey;

    /** The context of epoch 0. */
    public ClusterContext(Genesis genesis, SignatureSchemes schemes) {
        this(genesis, Epoch.createFirst(genesis), schemes);
    }

    public ClusterContext(Genesis genesis, Epoch epoch, SignatureSchemes schemes) {
        this.genesis = genesis;
        this.epoch = epoch;
        this.schemes = schemes;
        signingContext = epoch.getClusterSigningContext();
        epochSigningContext = epoch.getSigningContext();
        Committee committee = epoch.committee();
        EpochKeys keys = epoch.keys();
        validatorKeys =
                decodeKeys(committee.members().stream().map(Member::validatorPublicKey), schemes::decodeEd25519Key);
        memberKeys = decodeKeys(committee.members().stream().map(Member::memberPublicKey), schemes::decodeEd25519Key);
        beaconThresholdKey = new ThresholdKey(
                committee.getFaultBound() + 1,
                schemes.decodeBlsKey(keys.beaconPublicKey().toByteArray()),
                decodeKeys(keys.beaconSharePublicKeys().stream(), schemes::decodeShareKey));
        checkpointThresholdKey = new ThresholdKey(
                committee.getQuorumSize(),
                schemes.decodeBlsKey(keys.checkpointPublicKey().toByteArray()),
                decodeKeys(keys.checkpointSharePublicKeys().stream(), schemes::decodeShareKey));
    }

    public Epoch getEpoch() {
        return epoch;
    }

    public Committee getCommittee() {
        return epoch.committee();
    }

    /** Its members and parameters are those of epoch 0. Those of this epoch are in {@link #getCommittee}. */
    public Genesis getClusterGenesis() {
        return genesis;
    }

    public ProtocolParameters getParameters() {
        return epoch.committee().parameters();
    }

    public int getValidatorCount() {
        return epoch.committee().getValidatorCount();
    }

    public SignatureSchemes getSchemes() {
        return schemes;
    }

    /** For checkpoints and envelopes, which are valid in every epoch. */
    public SigningContext getSigningContext() {
        return signingContext;
    }

    /** For units, beacon shares and alerts. */
    public SigningContext getEpochSigningContext() {
        return epochSigningContext;
    }

    public List<VerifyingKey> getValidatorKeys() {
        return validatorKeys;
    }

    /** Returns null if memberIndex is not in the committee. */
    public @Nullable VerifyingKey findMemberKey(int memberIndex) {
        int committeeIndex = epoch.committee().findCommitteeIndex(memberIndex);
        return committeeIndex < 0 ? null : memberKeys.get(committeeIndex);
    }

    public ThresholdKey getBeaconThresholdKey() {
        return beaconThresholdKey;
    }

    public ThresholdKey getCheckpointThresholdKey() {
        return checkpointThresholdKey;
    }

    public VerifyingKey getCheckpointKey() {
        return checkpointThresholdKey.groupKey();
    }

    private static List<VerifyingKey> decodeKeys(Stream<Bytes> publicKeys, Function<byte[], VerifyingKey> decoder) {
        return publicKeys.map(Bytes::toByteArray).map(decoder).toList();
    }
}
