package org.nauset.validator.api.fairness;

import java.net.InetAddress;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;

/**
 * Who is charged for a resource. All unauthenticated clients together count as one member, whose keys are addresses.
 *
 * @param keyId a gateway or reader ID, zero for the member's own key, or the digest of an address
 */
public record Account(int memberIndex, Digest keyId) {
    public static final int UNAUTHENTICATED = -1;

    /** One host can use every address of its IPv6 /64 prefix. */
    private static final int ADDRESS_PREFIX_BYTES = 8;

    public static Account createForAddress(InetAddress address) {
        Bytes encoded = Bytes.wrap(address.getAddress());
        Bytes prefix = encoded.slice(0, Math.min(encoded.getLength(), ADDRESS_PREFIX_BYTES));
        return new Account(UNAUTHENTICATED, Digest.computeSha256(Bytes.EMPTY, prefix));
    }
}
