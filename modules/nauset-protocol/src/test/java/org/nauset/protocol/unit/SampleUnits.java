package org.nauset.protocol.unit;

import java.util.BitSet;
import java.util.List;
import org.nauset.protocol.crypto.BlsKeys;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.SampleValues;
import org.nauset.protocol.encoding.SigningContext;

/** Units without parents, for tests outside consensus. */
public final class SampleUnits {
    private SampleUnits() {}

    public static Unit createNonceUnit(Digest nonceRoot) {
        Bytes payload = UnitPayload.encode(
                SampleValues.GENESIS.createCommittee(), 0, 0, null, List.of(UnitPayload.encodeNonceFrame(nonceRoot)));
        UnitHeader header = new UnitHeader(
                0,
                1,
                0,
                new BitSet(),
                Digest.ZERO,
                List.of(),
                UnitPayload.computeDigest(payload),
                Bytes.wrap(new byte[BlsKeys.SIGNATURE_SIZE_BYTES]));
        return new Unit(
                SignedHeader.sign(
                        new SigningContext(Digest.ZERO, 0),
                        Ed25519Keys.createSigningKey(new byte[Ed25519Keys.SEED_SIZE_BYTES]),
                        header),
                payload);
    }
}
