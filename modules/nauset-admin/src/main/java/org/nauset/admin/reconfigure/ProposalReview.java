package org.nauset.admin.reconfigure;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nauset.admin.CommandException;
import org.nauset.admin.MemberProfile;
import org.nauset.protocol.control.ChangeState;
import org.nauset.protocol.control.Epoch;
import org.nauset.protocol.control.Proposal;
import org.nauset.protocol.crypto.NativeKeyDecoder;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.file.ApprovalFile;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.Member;
import org.nauset.protocol.grpc.ValidatorStatus;
import org.nauset.protocol.version.ProtocolRules;

/** What a member checks and reads before it signs, beyond the rules that validators enforce. */
public final class ProposalReview {
    private final EpochChain epochs;
    private final ApprovalFile file;
    private final Proposal proposal;
    private final Committee current;
    private final Committee next;

    public ProposalReview(EpochChain epochs, ApprovalFile file) {
        this.epochs = epochs;
        this.file = file;
        proposal = file.record().proposal();
        current = epochs.getNewest().committee();
        next = proposal.committee();
    }

    public void checkProposal(boolean allowsManyAbsent) {
        ChangeState.INITIAL.verifyPartialRecord(file.record(), epochs.getNewest(), new NativeKeyDecoder());
        MalformedException.checkRange(
                "protocol_version", next.protocolVersion(), current.protocolVersion(), ProtocolRules.NEWEST_VERSION);
        proposal.checkKeepsBlockTime();
        for (Member member : next.members()) {
            Member previous = current.findMember(member.memberIndex());
            if (previous == null || !previous.withAbsence(member.isAbsent()).equals(member)) {
                checkChangedMember(member, previous);
            }
        }
        if (next.getAbsentCount()
                        > Math.max(next.getFaultBound() / 2, proposal.keepsShares() ? current.getAbsentCount() : 0)
                && !allowsManyAbsent) {
            throw new CommandException(describeMargin() + " To accept that, pass --allow-many-absent");
        }
    }

    /** @param newestVersions by member index, the highest protocol version of the validators that have answered */
    public void checkVersions(Map<Integer, Integer> newestVersions) {
        List<String> names = next.listRecipients().stream()
                .filter(member ->
                        newestVersions.getOrDefault(member.memberIndex(), Integer.MAX_VALUE) < next.protocolVersion())
                .map(Member::name)
                .toList();
        if (!names.isEmpty()) {
            throw new CommandException(
                    "the validators of %s lack protocol_version=%s. Upgrade them, or propose with --absent or --remove"
                            .formatted(names, next.protocolVersion()));
        }
    }

    /** This is only a warning, so that neither a client nor a lying validator has a veto. */
    public Optional<String> describeOutdatedClients(Collection<ValidatorStatus> statuses) {
        List<String> names = next.members().stream()
                .filter(member -> statuses.stream()
                        .anyMatch(status ->
                                status.getMembersWithOutdatedClientsList().contains(member.memberIndex())))
                .map(Member::name)
                .toList();
        return names.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        "Warning: clients of %s lack protocol_version=%s, and will stop working until they are upgraded. The validators' logs name them."
                                .formatted(
                                        names,
                                        Math.min(next.protocolVersion(), ProtocolRules.REQUIRED_CLIENT_VERSION)));
    }

    /** One line per difference, then the margins. Call {@link #checkProposal} first. */
    public List<String> describeProposal() {
        List<String> lines = new ArrayList<>();
        lines.add("Epoch %s -> %s, with %s shares:"
                .formatted(current.epoch(), next.epoch(), proposal.keepsShares() ? "the same" : "new"));
        describeChange(lines, "validator_count", current.getValidatorCount(), next.getValidatorCount());
        describeChange(lines, "next_member_index", current.nextMemberIndex(), next.nextMemberIndex());
        describeChange(lines, "protocol_version", current.protocolVersion(), next.protocolVersion());
        Map<String, Object> nextParameters = ParameterFields.listFields(next.parameters());
        ParameterFields.listFields(current.parameters())
                .forEach((name, value) -> describeChange(lines, name, value, nextParameters.get(name)));
        current.members().stream()
                .filter(member -> next.findMember(member.memberIndex()) == null)
                .forEach(member -> lines.add("  remove " + formatMember(member) + " and revoke its clients"));
        next.members().forEach(member -> describeMember(lines, member));
        lines.add(describeMargin());
        return lines;
    }

    private void checkChangedMember(Member member, @Nullable Member previous) {
        MemberProfile.checkNameAndAddresses(
                member.name(),
                NetworkAddress.parse(member.peerAddress()),
                NetworkAddress.parse(member.clientAddress()));
        if (file.announcements().stream()
                .noneMatch(announcement -> announcement.member().equals(member.withAbsence(false)))) {
            throw new CommandException(formatMember(member) + " has not announced these keys and addresses");
        }
        if (previous != null
                && !previous.name().equals(member.name())
                && !previous.memberPublicKey().equals(member.memberPublicKey())) {
            throw new CommandException("%s announces the index of %s; a new member needs at least next_member_index=%s"
                    .formatted(member.name(), formatMember(previous), current.nextMemberIndex()));
        }
        if (next.members().stream()
                        .filter(other -> other.name().equals(member.name()))
                        .count()
                > 1) {
            throw new CommandException("name=" + member.name() + " occurs twice");
        }
        if (previous == null || !previous.name().equals(member.name())) {
            checkNameIsUnused(member);
        }
        for (Member other : next.members()) {
            for (String address : List.of(member.peerAddress(), member.clientAddress())) {
                if (other.memberIndex() != member.memberIndex()
                        && (address.equalsIgnoreCase(other.peerAddress())
                                || address.equalsIgnoreCase(other.clientAddress()))) {
                    throw new CommandException("%s announces address=%s, which belongs to %s"
                            .formatted(formatMember(member), address, formatMember(other)));
                }
            }
        }
        for (Bytes key : member.listPublicKeys()) {
            boolean wasUsed = epochs.getEpochs().stream()
                    .flatMap(epoch -> epoch.committee().members().stream())
                    .anyMatch(other -> other.listPublicKeys().contains(key));
            if (wasUsed
                    && (previous == null
                            || previous.listPublicKeys().indexOf(key)
                                    != member.listPublicKeys().indexOf(key))) {
                throw new CommandException("%s announces public_key=%s, which has been in use before"
                        .formatted(formatMember(member), key.toHex()));
            }
        }
    }

    /** A sender that has missed the change would otherwise pay the name's former holder. */
    private void checkNameIsUnused(Member member) {
        for (Epoch epoch : epochs.getEpochs()) {
            for (Member other : epoch.committee().members()) {
                if (other.name().equals(member.name()) && other.memberIndex() != member.memberIndex()) {
                    throw new CommandException(
                            "member %s announces name=%s, which member %s had in epoch=%s; expected a name that no other member has had, because senders address payments by name"
                                    .formatted(
                                            member.memberIndex(),
                                            member.name(),
                                            other.memberIndex(),
                                            epoch.getNumber()));
                }
            }
        }
    }

    private void describeMember(List<String> lines, Member member) {
        Member previous = current.findMember(member.memberIndex());
        Map<String, Object> fields = listFields(member);
        if (previous == null) {
            lines.add("  add " + formatMember(member) + " " + fields);
        } else {
            listFields(previous)
                    .forEach((name, value) ->
                            describeChange(lines, formatMember(previous) + " " + name, value, fields.get(name)));
        }
    }

    private String describeMargin() {
        return "With absent_count=%s, the cluster stops for good if %s of the other %s validators defect or lose their shares."
                .formatted(
                        next.getAbsentCount(),
                        next.getFaultBound() - next.getAbsentCount() + 1,
                        next.listRecipients().size());
    }

    private static Map<String, Object> listFields(Member member) {
        return new TreeMap<>(Map.of(
                "name",
                member.name(),
                "peer_address",
                member.peerAddress(),
                "client_address",
                member.clientAddress(),
                "validator_public_key",
                member.validatorPublicKey().toHex(),
                "member_public_key",
                member.memberPublicKey().toHex(),
                "is_absent",
                member.isAbsent()));
    }

    private static void describeChange(List<String> lines, String name, Object oldValue, @Nullable Object newValue) {
        if (!oldValue.equals(newValue)) {
            lines.add("  %s: %s -> %s".formatted(name, oldValue, newValue));
        }
    }

    private static String formatMember(Member member) {
        return "member " + member.memberIndex() + " (" + member.name() + ")";
    }
}
