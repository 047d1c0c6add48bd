package org.nauset.cli.reconfigure;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.admin.CommandException;
import org.nauset.admin.MemberProfile;
import org.nauset.admin.reconfigure.ParameterFields;
import org.nauset.protocol.control.Announcement;
import org.nauset.protocol.control.Epoch;
import org.nauset.protocol.control.Proposal;
import org.nauset.protocol.control.ProposalBuilder;
import org.nauset.protocol.control.Signatures;
import org.nauset.protocol.control.StartRecord;
import org.nauset.protocol.file.AnnouncementFile;
import org.nauset.protocol.file.ApprovalFile;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.Member;
import picocli.CommandLine.Option;

/** The changes that {@code reconfigure propose} can make, as a picocli mixin. */
final class ProposalOptions {
    @Option(
            names = "--announcement",
            paramLabel = "FILE",
            description = "Adds or updates the member of this output of `validator join`. Repeatable.")
    List<Path> announcementFiles = new ArrayList<>();

    @Option(
            names = "--remove",
            paramLabel = "MEMBER",
            description = "Removes a member, given its name or index. Repeatable.")
    List<String> removedMembers = new ArrayList<>();

    @Option(
            names = "--absent",
            paramLabel = "MEMBER",
            description = "Gives this member no shares, so that its validator may be down. Repeatable.")
    List<String> absentMembers = new ArrayList<>();

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "Changes a protocol parameter. Repeatable.")
    Map<String, String> parameters = new LinkedHashMap<>();

    @Option(
            names = "--protocol-version",
            paramLabel = "V",
            description = "Activates a protocol version. As the only change, it needs no resharing.")
    @Nullable
    Integer protocolVersion;

    ApprovalFile createProposal(Epoch epoch, long counter) {
        List<Announcement> announcements = announcementFiles.stream()
                .map(file -> AnnouncementFile.read(file, epoch.clusterId()))
                .distinct()
                .toList();
        boolean needsResharing = !Stream.of(announcements, removedMembers, absentMembers, parameters.keySet())
                .allMatch(Collection::isEmpty);
        if (protocolVersion != null
                && !needsResharing
                && protocolVersion == epoch.committee().protocolVersion()) {
            throw new CommandException("protocol_version=" + protocolVersion + " is already active");
        }
        Proposal proposal = protocolVersion == null || needsResharing
                ? buildResharing(epoch.committee(), counter, announcements)
                : Proposal.createActivation(epoch.committee(), counter, protocolVersion);
        return new ApprovalFile(epoch.clusterId(), new StartRecord(proposal, Signatures.NONE), announcements);
    }

    private Proposal buildResharing(Committee current, long counter, List<Announcement> announcements) {
        ProposalBuilder builder = new ProposalBuilder(current, counter);
        List<Member> knownMembers = new ArrayList<>(current.members());
        Set<Integer> changedIndexes = new TreeSet<>(findIndexes(knownMembers, removedMembers));
        changedIndexes.forEach(builder::removeMember);
        for (Announcement announcement : announcements) {
            Member member = announcement.member();
            if (!changedIndexes.add(member.memberIndex())) {
                throw new CommandException(
                        "member_index=" + member.memberIndex() + " is announced twice, or announced and removed");
            }
            builder.putMember(member);
            knownMembers.add(member);
        }
        return builder.setAbsentMembers(findIndexes(knownMembers, absentMembers))
                .setParameters(ParameterFields.replaceFields(builder.getParameters(), parameters))
                .setProtocolVersion(protocolVersion == null ? current.protocolVersion() : protocolVersion)
                .build();
    }

    private static List<Integer> findIndexes(List<Member> members, List<String> names) {
        return names.stream()
                .map(name -> MemberProfile.findMemberIndex(members, name))
                .toList();
    }
}
