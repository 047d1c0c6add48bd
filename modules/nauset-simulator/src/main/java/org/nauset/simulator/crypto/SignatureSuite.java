package org.nauset.simulator.crypto;

import java.util.Random;
import org.nauset.consensus.crypto.NativeSignatureSchemes;
import org.nauset.consensus.crypto.SignatureSchemes;
import org.nauset.protocol.crypto.DealtKeys;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.crypto.ThresholdDealer;
import org.nauset.simulator.engine.SeededRandom;

/** The secret-key side of one {@link SignatureSchemes} implementation. */
public enum SignatureSuite {
    FAST,
    /** Ed25519 and BLS12-381, as in production. */
    NATIVE;

    public SignatureSchemes createSchemes() {
        return this == FAST ? new FastSignatureSchemes() : new NativeSignatureSchemes();
    }

    public SigningKey generateSigningKey(SeededRandom random) {
        return createSigningKey(random.drawBytes(Ed25519Keys.SEED_SIZE_BYTES).toByteArray());
    }

    public SigningKey createSigningKey(byte[] seed) {
        return createSchemes().createEd25519Key(seed);
    }

    SigningKey createShareKey(byte[] secretShare) {
        return createSchemes().getSharingScheme().createShareKey(secretShare);
    }

    DealtKeys dealKeys(int threshold, int shareCount, SeededRandom random) {
        return this == FAST
                ? FastSignatureSchemes.dealKeys(threshold, shareCount, random)
                : ThresholdDealer.dealKeys(threshold, shareCount, new Random(random.nextLong()));
    }
}
