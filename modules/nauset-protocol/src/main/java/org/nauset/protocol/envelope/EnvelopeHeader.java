package org.nauset.protocol.envelope;

import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.encoding.WireFormat;

/**
 * The fields that all payloads of an envelope share, and that two envelopes must share to be merged.
 *
 * @param isOrdered if true, an instruction becomes final only when all lower sequence numbers are
 * @param sessionId for {@link EntryKind#OPEN_SESSION}, the session that it replaces
 */
public record EnvelopeHeader(
        WireFormat format, EntryKind kind, boolean isOrdered, Digest clientId, SessionId sessionId) {
    public EnvelopeHeader {
        if (kind == EntryKind.UNDELIVERABLE) {
            throw new MalformedException("no envelope has kind=" + kind);
        }
        if (isOrdered && !kind.usesGatewaySequence()) {
            throw new MalformedException("an envelope of kind=" + kind + " cannot be ordered");
        }
        if (!sessionId.isNone() && (format == WireFormat.V1 || kind.isSignedByMember())) {
            throw new MalformedException(
                    "an envelope of kind=" + kind + " and format=" + format + " cannot have a session");
        }
    }

    /** A header without a session. */
    public EnvelopeHeader(WireFormat format, EntryKind kind, boolean isOrdered, Digest clientId) {
        this(format, kind, isOrdered, clientId, SessionId.NONE);
    }
}
