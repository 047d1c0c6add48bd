package org.nauset.protocol.control;

import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.genesis.Member;

/** Ed25519 signatures of one message, by member index. Immutable. */
public record Signatures(SortedMap<Integer, Bytes> byMember) {
    public static final Signatures NONE = new Signatures(new TreeMap<>());

    static final int ELEMENT_BYTES = Short.BYTES + Ed25519Keys.SIGNATURE_SIZE_BYTES;

    public Signatures {
        byMember = Collections.unmodifiableSortedMap(new TreeMap<>(byMember));
    }

    static Signatures read(ByteReader reader) {
        SortedMap<Integer, Bytes> signatures = new TreeMap<>();
        long signer = -1;
        for (int count = reader.readCount("signatureCount", Genesis.MAX_VALIDATOR_COUNT); count > 0; count--) {
            signer = MalformedException.checkRange(
                    "signer", reader.readUnsignedShort(), signer + 1, Member.MAX_MEMBER_COUNT - 1);
            signatures.put((int) signer, reader.copyFixedBytes(Ed25519Keys.SIGNATURE_SIZE_BYTES));
        }
        return new Signatures(signatures);
    }

    void write(ByteWriter writer) {
        writer.writeList(
                byMember.entrySet(),
                (entry, output) -> output.writeUnsignedShort(entry.getKey()).writeFixedBytes(entry.getValue()));
    }

    public Signatures addSignature(int memberIndex, Bytes signature) {
        SortedMap<Integer, Bytes> extended = new TreeMap<>(byMember);
        extended.put(memberIndex, signature);
        return new Signatures(extended);
    }

    public boolean hasSigner(int memberIndex) {
        return byMember.containsKey(memberIndex);
    }

    public int getCount() {
        return byMember.size();
    }

    /** The indexes of those members that have not signed. */
    public List<Integer> listMissingSigners(List<Member> members) {
        return members.stream()
                .map(Member::memberIndex)
                .filter(index -> !hasSigner(index))
                .toList();
    }
}
