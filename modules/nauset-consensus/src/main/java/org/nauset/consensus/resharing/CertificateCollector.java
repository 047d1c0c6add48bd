package org.nauset.consensus.resharing;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.control.ControlRecord;
import org.nauset.protocol.control.Signatures;
import org.nauset.protocol.encoding.Bytes;

/** Collects the recipients' signatures of one dealing or ready record. */
final class CertificateCollector {
    private final AttemptContext context;
    private final ControlRecord statement;
    private final byte[] message;
    private final int threshold;
    private Signatures signatures = Signatures.NONE;

    CertificateCollector(AttemptContext context, ControlRecord statement) {
        this.context = context;
        this.statement = statement;
        message = statement.createSignedMessage(context.epoch.getSigningContext());
        threshold = context.start.proposal().getReadyThreshold();
    }

    /** Ignores an invalid signature. */
    void addSignature(int memberIndex, Bytes signature) {
        if (!signatures.hasSigner(memberIndex) && context.isSignedByRecipient(memberIndex, message, signature)) {
            signatures = signatures.addSignature(memberIndex, signature);
        }
    }

    @Nullable
    ControlRecord findCertificate() {
        return signatures.getCount() < threshold ? null : statement.withSignatures(signatures);
    }

    List<Integer> listMissingSigners() {
        return signatures.listMissingSigners(context.next.listRecipients());
    }
}
