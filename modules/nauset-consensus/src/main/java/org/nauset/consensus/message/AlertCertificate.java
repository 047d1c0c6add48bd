package org.nauset.consensus.message;

import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;

/**
 * An alert with the threshold signature of a quorum.
 */
public record AlertCertificate(Alert alert, Bytes signature) implements PeerMessage {

    static AlertCertificate read(ByteReader reader) {
        return new AlertCertificate(Alert.read(reader), reader.copyFixedBytes(Checkpoint.SIGNATURE_BYTES));
    }

    @Override
    public Type getType() {
        return alert.hasVariants() ? Type.VARIANT_ALERT_CERTIFICATE : Type.ALERT_CERTIFICATE;
    }

    @Override
    public void writeBody(ByteWriter writer) {
        alert.writeBody(writer);
        writer.writeFixedBytes(signature);
    }
}
