package org.nauset.admin.ceremony.dkg;

import java.util.Collection;
import java.util.List;
import org.nauset.protocol.encoding.Bytes;

/**
 * A member's decryption keys for some dealings, with which anyone can check the shares that it received. An honest
 * member discloses a key only for a dealer that is proven faulty. The content of a complaint or a repair document.
 */
public record Disclosure(List<DisclosedKey> keys) {
    public record DisclosedKey(Bytes dealingDigest, Bytes decryptionKey) {}

    public static Disclosure discloseKeys(Collection<VerifiedDealing> dealings, MemberKeys memberKeys) {
        return new Disclosure(dealings.stream()
                .map(dealing ->
                        new DisclosedKey(dealing.getDigest(), memberKeys.deriveDecryptionKey(dealing.getDealerIndex())))
                .toList());
    }
}
