package org.nauset.cli.ceremony;

import static org.nauset.cli.StandardOutput.printLine;

import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nauset.admin.UsageException;
import org.nauset.admin.ceremony.ExchangeDirectory;
import org.nauset.admin.ceremony.Participant;
import org.nauset.admin.ceremony.RosterSetup;
import org.nauset.admin.ceremony.dkg.Announcement;
import org.nauset.admin.ceremony.dkg.CeremonyResult;
import org.nauset.admin.ceremony.dkg.DealerStatus;
import org.nauset.admin.ceremony.dkg.DocumentKind;
import org.nauset.admin.ceremony.dkg.Roster;
import org.nauset.cli.KeyOptions;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.JsonDocuments;
import org.nauset.protocol.file.TextFiles;
import org.nauset.protocol.genesis.ProtocolParameters;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code nauset ceremony}. */
@Command(
        name = "ceremony",
        description =
                "Creates a cluster's keys and genesis without a trusted dealer. The steps are init, roster, deal, verify and install.")
public final class CeremonyCommand {
    private static final int MAX_PARAMETERS_SIZE_BYTES = 16 << 10;

    record AnnouncementLine(String name, Bytes memberPublicKey) {}

    record MemberLine(int index, String name, String peerAddress, String clientAddress, Bytes memberPublicKey) {}

    record RosterLine(Bytes rosterDigest, int memberCount, long timestampMillis, ProtocolParameters parameters) {}

    record ResultLine(Bytes genesisDigest, int agreeingMemberCount, Map<String, DealerStatus> excludedDealers) {}

    record InstallationLine(Bytes genesisDigest, int validatorIndex) {}

    @Command(name = "init", description = "Step 1: generates this member's keys and announces them.")
    void announceMember(
            @Mixin CeremonyOptions options,
            @Option(
                            names = "--name",
                            required = true,
                            paramLabel = "NAME",
                            description = "The member's name: lower-case letters, digits and hyphens.")
                    String name,
            @Option(
                            names = "--peer-address",
                            required = true,
                            paramLabel = "HOST:PORT",
                            description = "Where other validators reach this one.")
                    String peerAddress,
            @Option(
                            names = "--client-address",
                            required = true,
                            paramLabel = "HOST:PORT",
                            description = "Where gateways and readers reach this validator.")
                    String clientAddress,
            @Option(names = "--member-key-uri", paramLabel = "URI", description = "Keeps the member key in an HSM.")
                    @Nullable
                    String memberKeyUri,
            @Option(
                            names = "--validator-key-uri",
                            paramLabel = "URI",
                            description = "Keeps the validator key in an HSM, which also wraps the shares.")
                    @Nullable
                    String validatorKeyUri) {
        options.getMemberDirectory()
                .selectKeys(
                        KeyOptions.parseOptionalUri("--member-key-uri", memberKeyUri),
                        KeyOptions.parseOptionalUri("--validator-key-uri", validatorKeyUri));
        Bytes publicKey = RosterSetup.announceMember(
                options.getMemberDirectory(),
                options.getExchange(),
                name,
                UsageException.parseAddressOption(peerAddress),
                UsageException.parseAddressOption(clientAddress));
        printLine(new AnnouncementLine(name, publicKey));
        CeremonyOptions.printProgress("Wrote the announcement to %s. Back up %s, which holds secret keys."
                .formatted(options.getExchange().getDirectory(DocumentKind.ANNOUNCEMENT), options.memberDirectory));
        CeremonyOptions.printProgress(
                "Next, one member collects all announcements and runs: nauset ceremony roster --exchange "
                        + options.exchangeDirectory + " --members N");
    }

    @Command(
            name = "roster",
            description = "Step 2, by one member: lists the announced members and the parameters.",
            footer = "%nThe last output line has the default parameters. To change one, save that object as a"
                    + " file, delete roster.json and repeat the command with `--parameters`. Do that before anyone"
                    + " deals, because a member's directory signs for one roster only.")
    void createRoster(
            @Option(
                            names = "--exchange",
                            required = true,
                            paramLabel = "X",
                            description = "The directory of the public files.")
                    Path exchangeDirectory,
            @Option(
                            names = "--members",
                            required = true,
                            paramLabel = "N",
                            description = "The expected number of members.")
                    int memberCount,
            @Option(
                            names = "--parameters",
                            paramLabel = "FILE",
                            description = "A JSON object with all protocol parameters. Default: those for N members.")
                    @Nullable
                    Path parametersFile) {
        ExchangeDirectory exchange = new ExchangeDirectory(exchangeDirectory, CeremonyOptions::printProgress);
        printRoster(RosterSetup.createRoster(
                exchange, memberCount, parametersFile == null ? null : readParameters(parametersFile)));
        CeremonyOptions.printProgress(
                "Next, distribute %s. Every member checks the list and runs: nauset ceremony deal --dir D --exchange %s"
                        .formatted(exchange.getRosterFile(), exchangeDirectory));
    }

    @Command(name = "deal", description = "Step 3: prints the roster, and publishes this member's encrypted shares.")
    void publishDealing(@Mixin CeremonyOptions options) {
        Participant participant = options.openParticipant();
        CeremonyOptions.printProgress("Wrote " + participant.publishDealing() + ".");
        printRoster(participant.getRoster());
        CeremonyOptions.printProgress(
                "Next, confirm the member list and roster_digest with the other members, exchange the dealings, and run: "
                        + options.formatCommand("verify"));
    }

    @Command(
            name = "verify",
            description =
                    "Step 4: checks the dealings, complains about invalid shares, and compares the genesis digest with the other members' results.",
            footer = "%nAn excluded dealer stays a member and gets its shares, but contributes no randomness. The"
                    + " reasons are `no_dealing`, `conflicting_dealings`, `malformed_dealing`, `invalid_shares`"
                    + " (proved by a complaint) and `degenerate_sum` (a member's summed share is zero or a"
                    + " duplicate, which can exclude an honest dealer). At least a quorum of dealers must qualify."
                    + " False complaints, and files that nobody in the roster has signed, are reported and ignored."
                    + " A file has at most 256 KiB, and a directory at most 2,048 files.")
    void verifyDealings(@Mixin CeremonyOptions options) {
        Participant participant = options.openParticipant();
        Roster roster = participant.getRoster();
        CeremonyResult result = participant.verifyDealings();
        int agreeingCount = participant.compareResults(result).size();
        Map<String, DealerStatus> excludedDealers = new LinkedHashMap<>();
        for (int index = 0; index < roster.getMemberCount(); index++) {
            excludedDealers.put(
                    roster.getName(index), result.dealers().get(index).status());
        }
        excludedDealers.values().removeIf(status -> status == DealerStatus.QUALIFIED);
        printLine(new ResultLine(result.genesisDigest(), agreeingCount, excludedDealers));
        CeremonyOptions.printProgress("%s of %s members have signed this genesis_digest; installing needs %s."
                .formatted(agreeingCount, roster.getMemberCount(), roster.getQuorumSize()));
        CeremonyOptions.printProgress(
                "Next, exchange the new files and compare genesis_digest with the other members. If it differs, repeat this step. Otherwise run: "
                        + options.formatCommand("install") + " --genesis-digest "
                        + result.genesisDigest().toHex());
    }

    @Command(
            name = "install",
            description =
                    "Step 5: derives this member's shares and writes its validator's files. Works also for a member that ran only init.",
            footer = "%nWrites only missing files, so it also restores lost shares. It initializes the store only"
                    + " if D has no share file or validator.toml, and X has no installation record of this member."
                    + " If you repeat it on a backup from before step 5, with a copy of X that lacks that record,"
                    + " delete the new data directory before you start the validator.")
    void installValidator(
            @Mixin CeremonyOptions options,
            @Mixin GenesisDigestOption digestOption,
            @Option(
                            names = "--metrics-address",
                            defaultValue = "127.0.0.1:9464",
                            paramLabel = "HOST:PORT",
                            description = "The address of the metrics and health checks. Default: ${DEFAULT-VALUE}.")
                    String metricsAddress) {
        Bytes genesisDigest = digestOption.parseDigest();
        Participant participant = options.openParticipant();
        participant.installValidator(genesisDigest, UsageException.parseAddressOption(metricsAddress));
        printLine(new InstallationLine(genesisDigest, participant.getMemberIndex()));
        CeremonyOptions.printProgress("Next, back up %s without data/, and run: nauset validator run --config %s"
                .formatted(options.memberDirectory, options.memberDirectory.resolve("validator.toml")));
    }

    @Command(
            name = "repair",
            description = "Helps a member that missed step 4 and has proven that a dealer sent it invalid shares.")
    void answerRepairRequests(@Mixin CeremonyOptions options, @Mixin GenesisDigestOption digestOption) {
        List<String> dealerNames = options.openParticipant().answerRepairRequests(digestOption.parseDigest());
        printLine(Map.of("faulty_dealers", dealerNames));
        CeremonyOptions.printProgress(
                dealerNames.isEmpty()
                        ? "No repair request proves a dealer faulty, so nothing was disclosed."
                        : "Next, distribute that file. The requesting member then repeats `nauset ceremony install`.");
    }

    static final class GenesisDigestOption {
        @Option(
                names = "--genesis-digest",
                required = true,
                paramLabel = "HEX",
                description = "The digest that the members compared.")
        String digest;

        Bytes parseDigest() {
            if (!digest.matches("\\p{XDigit}{64}")) {
                throw new UsageException("genesis_digest=" + digest + "; expected 64 hexadecimal digits");
            }
            return Bytes.parseHex(digest);
        }
    }

    private static ProtocolParameters readParameters(Path file) {
        try {
            return JsonDocuments.parseDocument(
                    TextFiles.readText(file, MAX_PARAMETERS_SIZE_BYTES), ProtocolParameters.class);
        } catch (IllegalArgumentException e) {
            throw new ConfigException(file, String.valueOf(e.getMessage()), e);
        }
    }

    private static void printRoster(Roster roster) {
        for (int index = 0; index < roster.getMemberCount(); index++) {
            Announcement member = roster.getAnnouncement(index);
            printLine(new MemberLine(
                    index,
                    roster.getName(index),
                    member.peerAddress(),
                    member.clientAddress(),
                    member.memberPublicKey()));
        }
        Roster.Definition definition = roster.getDefinition();
        printLine(new RosterLine(
                roster.getDigest().toBytes(),
                roster.getMemberCount(),
                definition.timestampMillis(),
                definition.parameters()));
    }
}
