package org.nauset.storage.log;

import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.ProtocolParameters;

/** What decides which frames of an epoch's units are envelopes. Built blocks record it, so reading one needs no epoch proof. */
public record EpochRules(int epoch, int protocolVersion, ProtocolParameters parameters) {
    public static EpochRules createFirst(ProtocolParameters genesisParameters) {
        return new EpochRules(0, Committee.FIRST_PROTOCOL_VERSION, genesisParameters);
    }

    static EpochRules read(ByteReader reader) {
        return new EpochRules(reader.readInt(), reader.readUnsignedShort(), ProtocolParameters.read(reader));
    }

    void write(ByteWriter writer) {
        parameters.write(writer.writeInt(epoch).writeUnsignedShort(protocolVersion));
    }
}
