package org.nauset.storage.log;

import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.protocol.version.ProtocolRules;

/** What decides which frames of an epoch's units are envelopes. Built blocks record it, so reading one needs no epoch proof. */
public record EpochRules(int epoch, int protocolVersion, ProtocolParameters parameters) {
    /** The rules of a block whose record has none: those of epoch 0 in protocol version 1. */
    static EpochRules createImplied(ProtocolParameters genesisParameters) {
        return new EpochRules(0, ProtocolRules.FIRST_VERSION, genesisParameters);
    }

    public static EpochRules create(Committee committee) {
        return new EpochRules(committee.epoch(), committee.protocolVersion(), committee.parameters());
    }

    boolean isImplied() {
        return epoch == 0 && protocolVersion == ProtocolRules.FIRST_VERSION;
    }

    static EpochRules read(ByteReader reader) {
        return new EpochRules(reader.readInt(), reader.readUnsignedShort(), ProtocolParameters.read(reader));
    }

    void write(ByteWriter writer) {
        parameters.write(writer.writeInt(epoch).writeUnsignedShort(protocolVersion));
    }
}
