package org.nauset.protocol.unit;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.nauset.protocol.crypto.BlsKeys;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.Domain;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.Genesis;

/**
 * The signed part of a unit. Callers must not modify strongParentCreators.
 *
 * @param strongParentCreators the creators of the parents in the previous round
 * @param controlHash see {@link #computeControlHash}; the implicit units of round 0 have the zero digest
 * @param weakParents older parents, in ascending order of creator
 */
public record UnitHeader(
        int creator,
        long round,
        long timestampMillis,
        BitSet strongParentCreators,
        Digest controlHash,
        List<UnitReference> weakParents,
        Digest payloadDigest,
        Bytes beaconShare) {

    /** @param strongParentDigests in ascending order of creator */
    public static Digest computeControlHash(List<Digest> strongParentDigests) {
        ByteWriter writer = new ByteWriter(strongParentDigests.size() * Digest.SIZE_BYTES);
        strongParentDigests.forEach(writer::writeDigest);
        return Digest.compute(Domain.PARENTS, writer.toBytes());
    }

    /** The message that the beacon shares of round sign. */
    public static byte[] createBeaconMessage(SigningContext context, long round) {
        return context.createMessage(
                Domain.BEACON, new ByteWriter(Long.BYTES).writeLong(round).toBytes());
    }

    /** True if strongParentDigests is the preimage of the control hash. */
    public boolean hasStrongParents(List<Digest> strongParentDigests) {
        return strongParentDigests.size() == strongParentCreators.cardinality()
                && computeControlHash(strongParentDigests).equals(controlHash);
    }

    /** The strong parents, then the weak ones. An empty strongParentDigests omits the strong ones. */
    public List<UnitReference> listParents(List<Digest> strongParentDigests) {
        List<UnitReference> parents = new ArrayList<>(strongParentDigests.size() + weakParents.size());
        int parentCreator = -1;
        for (Digest digest : strongParentDigests) {
            parentCreator = strongParentCreators.nextSetBit(parentCreator + 1);
            parents.add(new UnitReference(parentCreator, round - 1, digest));
        }
        parents.addAll(weakParents);
        return parents;
    }

    static UnitHeader read(ByteReader reader) {
        return new UnitHeader(
                reader.readUnsignedShort(),
                reader.readCounter("round"),
                reader.readCounter("timestampMillis"),
                reader.readBitSet("strongParents", Genesis.MAX_VALIDATOR_COUNT),
                reader.readDigest(),
                reader.readList("weakParentCount", Genesis.MAX_VALIDATOR_COUNT, UnitReference::read),
                reader.readDigest(),
                reader.copyFixedBytes(BlsKeys.SIGNATURE_SIZE_BYTES));
    }

    void write(ByteWriter writer) {
        writer.writeUnsignedShort(creator)
                .writeLong(round)
                .writeLong(timestampMillis)
                .writeBitSet(strongParentCreators)
                .writeDigest(controlHash)
                .writeList(weakParents, UnitReference::write)
                .writeDigest(payloadDigest)
                .writeFixedBytes(beaconShare);
    }

    public UnitReference computeReference() {
        ByteWriter writer = new ByteWriter();
        write(writer);
        return new UnitReference(creator, round, Digest.compute(Domain.UNIT, writer.toBytes()));
    }

    /** @throws MalformedException if the header breaks a rule that depends only on its own bytes */
    public void checkStructure(Committee committee) {
        int validatorCount = committee.getValidatorCount();
        MalformedException.checkRange("creator", creator, 0, validatorCount - 1L);
        MalformedException.checkRange("round", round, 1, ByteReader.MAX_COUNTER);
        MalformedException.checkRange("strongParentsLength", strongParentCreators.length(), 0, validatorCount);
        MalformedException.checkRange(
                "strongParentCount", strongParentCreators.cardinality(), committee.getQuorumSize(), validatorCount);
        long lowestRound = Math.max(1, round - committee.parameters().gcDepth());
        int previousCreator = -1;
        for (UnitReference parent : weakParents) {
            MalformedException.checkRange(
                    "weakParentCreator", parent.creator(), previousCreator + 1L, validatorCount - 1L);
            MalformedException.checkRange("weakParentRound", parent.round(), lowestRound, round - 2);
            if (strongParentCreators.get(parent.creator())) {
                throw new MalformedException("creator=" + parent.creator() + " has a strong and a weak parent");
            }
            previousCreator = parent.creator();
        }
    }
}
