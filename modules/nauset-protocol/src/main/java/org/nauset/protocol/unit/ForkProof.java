package org.nauset.protocol.unit;

import com.google.common.collect.Lists;
import java.util.List;
import org.nauset.protocol.control.Epoch;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.VerifyingKey;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.encoding.SigningContext;

/** Two validly signed headers with the same creator and round and different digests. */
public record ForkProof(SignedHeader first, SignedHeader second) {
    public static ForkProof read(ByteReader reader) {
        return new ForkProof(SignedHeader.read(reader), SignedHeader.read(reader));
    }

    public void write(ByteWriter writer) {
        first.write(writer);
        second.write(writer);
    }

    public int getForker() {
        return first.getHeader().creator();
    }

    /** Like {@link #verifyProof(SigningContext, List)}, with the context and the keys of epoch. */
    public void verifyProof(Epoch epoch) {
        verifyProof(
                epoch.getSigningContext(),
                Lists.transform(
                        epoch.committee().members(),
                        member -> Ed25519Keys.decodeVerifyingKey(
                                member.validatorPublicKey().toByteArray())));
    }

    /**
     * @param validatorKeys by committee index
     * @throws MalformedException with the reason, if this proves nothing
     */
    public void verifyProof(SigningContext context, List<VerifyingKey> validatorKeys) {
        checkStructure(validatorKeys.size());
        VerifyingKey key = validatorKeys.get(getForker());
        if (!first.verifySignature(context, key) || !second.verifySignature(context, key)) {
            throw new MalformedException("a header is not signed by creator=" + getForker());
        }
    }

    /** All checks of {@link #verifyProof} but the signatures. */
    public void checkStructure(int validatorCount) {
        UnitReference left = first.getReference();
        UnitReference right = second.getReference();
        if (left.creator() != right.creator() || left.round() != right.round() || left.equals(right)) {
            throw new MalformedException(
                    "first=" + left + " and second=" + right + "; expected one creator, one round and two digests");
        }
        MalformedException.checkRange("creator", left.creator(), 0, validatorCount - 1L);
    }
}
