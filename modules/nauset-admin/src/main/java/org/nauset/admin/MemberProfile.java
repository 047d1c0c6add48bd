package org.nauset.admin;

import java.util.List;
import java.util.stream.Collectors;
import org.nauset.protocol.control.Announcement;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.genesis.Member;

/** The name and addresses under which a member announces itself. */
public record MemberProfile(int memberIndex, String name, NetworkAddress peerAddress, NetworkAddress clientAddress) {
    /** A name may consist of digits, but has no colon. */
    private static final String INDEX_PREFIX = "index:";

    /** @throws IllegalArgumentException like {@link #checkNameAndAddresses} */
    public MemberProfile {
        MalformedException.checkRange("member_index", memberIndex, 0, Member.MAX_MEMBER_COUNT - 1);
        checkNameAndAddresses(name, peerAddress, clientAddress);
    }

    /** @throws IllegalArgumentException if the name is invalid, or other members could not dial an address */
    public static void checkNameAndAddresses(String name, NetworkAddress peerAddress, NetworkAddress clientAddress) {
        checkName(name);
        for (NetworkAddress address : List.of(peerAddress, clientAddress)) {
            checkPort(address);
            if (address.isWildcard()) {
                throw new IllegalArgumentException(
                        "address=" + address
                                + " is a wildcard, which other members cannot dial; expected this host's name or public address. To listen on all interfaces, set peer_listen_address and client_listen_address in validator.toml");
            }
        }
        if (peerAddress.equals(clientAddress)) {
            throw new IllegalArgumentException("peer_address and client_address are both " + peerAddress);
        }
    }

    /** Names become file names, also on file systems that ignore case. */
    public static void checkName(String name) {
        if (!name.matches("[a-z0-9][a-z0-9-]{0,62}")) {
            throw new IllegalArgumentException(
                    "name=\"%.80s\"; expected 1 to 63 lower-case letters, digits or hyphens, without a leading hyphen"
                            .formatted(name));
        }
    }

    public static void checkPort(NetworkAddress address) {
        if (address.port() == 0) {
            throw new IllegalArgumentException("address=" + address + "; expected a port above 0");
        }
    }

    /** Returns the index of the member with this name or index. Fails unless exactly one matches. */
    public static int findMemberIndex(List<Member> members, String nameOrIndex) {
        return findMemberIndex(members, nameOrIndex, "");
    }

    public static boolean isIndex(String nameOrIndex, int memberIndex) {
        return nameOrIndex.equals(Integer.toString(memberIndex)) || nameOrIndex.equals(INDEX_PREFIX + memberIndex);
    }

    public static int findMemberIndex(List<Member> members, String nameOrIndex, String errorSuffix) {
        List<Integer> indexes = members.stream()
                .filter(member -> member.name().equals(nameOrIndex) || isIndex(nameOrIndex, member.memberIndex()))
                .map(Member::memberIndex)
                .distinct()
                .sorted()
                .toList();
        if (indexes.isEmpty()) {
            throw new CommandException("member=" + nameOrIndex + "; expected one of "
                    + members.stream().map(Member::name).distinct().collect(Collectors.joining(", "))
                    + errorSuffix);
        }
        if (indexes.size() > 1) {
            throw new CommandException("member=" + nameOrIndex + " matches the member indexes " + indexes
                    + "; select one as " + INDEX_PREFIX + "N");
        }
        return indexes.getFirst();
    }

    public Announcement signAnnouncement(EpochChain epochs, SigningKey validatorKey, SigningKey memberKey) {
        Member member = new Member(
                memberIndex,
                name,
                peerAddress.toString(),
                clientAddress.toString(),
                Bytes.wrap(validatorKey.getPublicKey()),
                Bytes.wrap(memberKey.getPublicKey()),
                false);
        return Announcement.sign(epochs.getNewest().getClusterSigningContext(), member, validatorKey, memberKey);
    }
}
