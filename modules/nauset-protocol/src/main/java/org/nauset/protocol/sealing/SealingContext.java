package org.nauset.protocol.sealing;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.Domain;
import org.nauset.protocol.envelope.Attributes;

/**
 * What a key block is bound to, so that a copy is invalid under another cluster, gateway, recipient set or directory version.
 * It binds neither sequence number nor session, because a durable gateway renumbers pending instructions.
 *
 * @param digest covers the sender's member through the gateway's client ID
 * @param partyIndexes the member of each slot
 */
public record SealingContext(Digest digest, List<Integer> partyIndexes, int directoryVersion) {
    /** @param attributes those of a sealed instruction */
    public static SealingContext create(
            Digest clusterId, Digest gatewayId, int senderMemberIndex, Attributes attributes) {
        if (!attributes.isSealed()) {
            throw new IllegalArgumentException("attributes=" + attributes + " are not those of a sealed instruction");
        }
        Bytes items = attributes.getAddressingItems();
        Bytes input = new ByteWriter(2 * Digest.SIZE_BYTES + items.getLength())
                .writeDigest(clusterId)
                .writeDigest(gatewayId)
                .writeFixedBytes(items)
                .toBytes();
        return new SealingContext(
                Digest.compute(Domain.SEAL, input),
                listParties(senderMemberIndex, attributes.getRecipients()),
                attributes.getDirectoryVersion());
    }

    public static SealingContext create(Digest clusterId, Entry entry) {
        return create(clusterId, entry.clientId(), entry.memberIndex(), entry.attributes());
    }

    /** The recipients and the sender's member, ascending and without repeats. */
    public static List<Integer> listParties(int senderMemberIndex, Collection<Integer> recipientIndexes) {
        TreeSet<Integer> partyIndexes = new TreeSet<>(recipientIndexes);
        partyIndexes.add(senderMemberIndex);
        return List.copyOf(partyIndexes);
    }

    /** Each slot's public key, or null if a party has none. The ledger makes such an instruction undeliverable. */
    @Nullable
    List<Bytes> findPartyKeys(KeyDirectory directory) {
        List<Bytes> publicKeys = new ArrayList<>(partyIndexes.size());
        for (int memberIndex : partyIndexes) {
            Bytes publicKey = directory.findKey(memberIndex, directoryVersion);
            if (publicKey == null) {
                return null;
            }
            publicKeys.add(publicKey);
        }
        return publicKeys;
    }
}
