package org.nauset.validator.peer;

import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.nauset.consensus.port.PeerSet;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.tls.ValidatorTrustManager;

/**
 * The addresses and keys of one peer, which its two links share. While a change replaces its key, the old
 * one may be compromised, so a live connection under the new key excludes every connection under the old one. Thread-safe.
 */
final class PeerEndpoint {
    /** The rank of a certificate that none of the peer's keys endorses. The newest key has rank 0. */
    static final int UNTRUSTED_RANK = Integer.MAX_VALUE;

    final int memberIndex;

    /** The count of failed dials, which selects an address, and then one of the addresses of its host name. */
    final AtomicInteger addressCursor = new AtomicInteger();

    /** UNTRUSTED_RANK while the live lane has no connection. */
    volatile int liveKeyRank = UNTRUSTED_RANK;

    private final TransportSettings settings;
    private volatile PeerSet.Peer peer;

    PeerEndpoint(TransportSettings settings, PeerSet.Peer peer) {
        this.settings = settings;
        this.peer = peer;
        memberIndex = peer.memberIndex();
    }

    /** Returns whether the keys have changed. */
    boolean updatePeer(PeerSet.Peer newPeer) {
        List<Bytes> previousKeys = getValidatorKeys();
        peer = newPeer;
        return !previousKeys.equals(getValidatorKeys());
    }

    List<Bytes> getValidatorKeys() {
        return peer.validatorPublicKeys();
    }

    List<NetworkAddress> listAddresses() {
        NetworkAddress override = settings.addressOverrides().get(memberIndex);
        return override != null
                ? List.of(override)
                : peer.peerAddresses().stream().map(NetworkAddress::parse).toList();
    }

    int computeKeyRank(X509Certificate certificate) {
        List<Bytes> keys = getValidatorKeys();
        try {
            return keys.indexOf(ValidatorTrustManager.createForAnyValidator(settings.signingContext(), _ -> keys)
                    .checkCertificate(certificate));
        } catch (CertificateException _) {
            return UNTRUSTED_RANK;
        }
    }
}
