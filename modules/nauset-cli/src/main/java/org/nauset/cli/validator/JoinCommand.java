package org.nauset.cli.validator;

import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.nauset.admin.CommandException;
import org.nauset.admin.KeyFiles;
import org.nauset.admin.MemberProfile;
import org.nauset.admin.UsageException;
import org.nauset.admin.enrolment.ClientFiles;
import org.nauset.admin.validator.StoredEpochs;
import org.nauset.admin.validator.ValidatorJoin;
import org.nauset.cli.EpochsOption;
import org.nauset.cli.KeyOptions;
import org.nauset.cli.StandardOutput;
import org.nauset.consensus.crypto.NativeSignatureSchemes;
import org.nauset.consensus.resharing.EpochSecrets;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.control.Announcement;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.file.AnnouncementFile;
import org.nauset.protocol.file.GenesisFile;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.genesis.Member;
import org.nauset.protocol.key.KeySource;
import org.nauset.protocol.key.KeyUri;
import org.nauset.validator.config.ValidatorConfig;
import org.nauset.validator.config.ValidatorCredentials;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code nauset validator join}. */
@Command(
        name = "join",
        description = "Creates the keys and the announcement of a new member, or of new keys or addresses.")
final class JoinCommand implements Runnable {
    record AnnouncementLine(int memberIndex, String name, Bytes validatorPublicKey, Bytes memberPublicKey) {}

    @Option(names = "--dir", paramLabel = "D", description = "Creates a validator in this directory.")
    @Nullable
    Path directory;

    @Option(names = "--genesis", paramLabel = "FILE", description = "With --dir: the cluster's genesis file.")
    @Nullable
    Path genesisFile;

    @Option(
            names = "--index",
            paramLabel = "I",
            description = "With --dir: the member's index. A new one is at least next_member_index.")
    @Nullable
    Integer memberIndex;

    @Mixin
    EpochsOption epochsOption;

    @Option(
            names = "--metrics-address",
            paramLabel = "HOST:PORT",
            description = "With --dir: the address of the metrics and health checks.")
    @Nullable
    String metricsAddress;

    @Option(
            names = "--config",
            paramLabel = "FILE",
            description = "In place of --dir: an existing validator, which may be running.")
    @Nullable
    Path configFile;

    @Option(names = "--keep-validator-key", description = "With --config: announces the current validator key.")
    boolean keepsValidatorKey;

    @Option(names = "--name", paramLabel = "NAME", description = "The member's name. Default: the current one.")
    @Nullable
    String name;

    @Option(
            names = "--peer-address",
            paramLabel = "HOST:PORT",
            description = "For other validators. Default: the current one.")
    @Nullable
    String peerAddress;

    @Option(
            names = "--client-address",
            paramLabel = "HOST:PORT",
            description = "For gateways and readers. Default: the current one.")
    @Nullable
    String clientAddress;

    @Option(
            names = "--member-key",
            paramLabel = "KEY",
            description = "The current member key: a file or a PKCS#11 URI.")
    @Nullable
    String memberKeyOption;

    @Option(
            names = "--new-member-key",
            paramLabel = "KEY",
            description =
                    "Generates and announces a member key, in a file or an HSM. Default for a new member: D/member.key.")
    @Nullable
    String newMemberKeyOption;

    @Option(
            names = "--validator-key-uri",
            paramLabel = "URI",
            description = "With --dir: generates the validator key in an HSM.")
    @Nullable
    String validatorKeyUri;

    @Option(
            names = "--output",
            paramLabel = "FILE",
            description = "The announcement. Default: announcement.json beside validator.toml.")
    @Nullable
    Path outputFile;

    @Override
    public void run() {
        if (memberKeyOption != null && newMemberKeyOption != null) {
            throw new UsageException("expected only one of --member-key and --new-member-key");
        } else if (directory != null
                && genesisFile != null
                && memberIndex != null
                && configFile == null
                && !keepsValidatorKey) {
            UsageException.checkOptionRange("index", memberIndex, 0, Integer.MAX_VALUE);
            writeAnnouncement(
                    selectOutputFile(directory),
                    createValidator(directory, GenesisFile.read(genesisFile), memberIndex));
        } else if (configFile != null
                && directory == null
                && genesisFile == null
                && memberIndex == null
                && validatorKeyUri == null
                && metricsAddress == null) {
            writeAnnouncement(
                    selectOutputFile(configFile.resolveSibling("")), updateValidator(ValidatorConfig.read(configFile)));
        } else {
            throw new UsageException(
                    "expected either --dir with --genesis and --index, or --config, each with only its own options");
        }
    }

    private Announcement createValidator(Path newDirectory, Genesis genesis, int index) {
        EpochChain epochs = epochsOption.readEpochs(genesis);
        Member current = findCurrentMember(epochs, index);
        MemberProfile profile = createProfile(index, current);
        Map<String, ?> settings = metricsAddress == null
                ? Map.of()
                : Map.of("metrics_listen_address", UsageException.parseAddressOption(metricsAddress));
        KeyUri keyUri = KeyOptions.parseOptionalUri("--validator-key-uri", validatorKeyUri);
        ValidatorJoin.checkNewDirectory(newDirectory, genesis, keyUri);
        if (current == null && memberKeyOption == null && newMemberKeyOption == null) {
            newMemberKeyOption =
                    newDirectory.toAbsolutePath().resolve("member.key").toString();
        }
        KeySource memberKey = prepareMemberKey(epochs, current);
        Announcement announcement = ValidatorJoin.createValidator(
                newDirectory, genesis, epochs, profile, memberKey.openKey(), keyUri, settings);
        Path copiedGenesisFile = newDirectory.resolve("genesis.json");
        ClientFiles.writeConfig(
                newDirectory.resolve("member.toml"), copiedGenesisFile, index, memberKey, CallerRole.MEMBER);
        ClientFiles.writeEpochs(copiedGenesisFile, epochs);
        return announcement;
    }

    private Announcement updateValidator(ValidatorConfig config) {
        Path keyDirectory = config.credentials().epochKeyDirectory();
        EpochChain epochs = StoredEpochs.readKeyDirectory(keyDirectory, config.genesis())
                .appendLaterEpochs(config.importedProofs())
                .appendLaterEpochs(epochsOption.readEpochs(config.genesis()).getProofs());
        Member current = findCurrentMember(epochs, config.validatorIndex());
        MemberProfile profile = createProfile(config.validatorIndex(), current);
        SigningKey memberKey = prepareMemberKey(epochs, current).openKey();
        SigningKey validatorKey = keepsValidatorKey
                ? findCurrentKey(config, current)
                : ValidatorJoin.addReplacementKey(config.credentials(), System.err::println);
        return profile.signAnnouncement(epochs, validatorKey, memberKey);
    }

    private static SigningKey findCurrentKey(ValidatorConfig config, @Nullable Member current) {
        ValidatorCredentials credentials = config.credentials();
        if (current == null) {
            return credentials.validatorKey();
        }
        SigningKey key = new EpochSecrets(
                        credentials.secretStore(), new NativeSignatureSchemes(), credentials.validatorKey(), null)
                .findValidatorKey(current.validatorPublicKey());
        if (key == null) {
            throw new CommandException(
                    "this validator lacks the member's current validator key; omit --keep-validator-key");
        }
        return key;
    }

    /** Returns null for a new member. */
    private static @Nullable Member findCurrentMember(EpochChain epochs, int index) {
        Committee committee = epochs.getNewest().committee();
        if (committee.isRemoved(index)) {
            throw new CommandException("index=%s; expected a current member's, or at least next_member_index=%s"
                    .formatted(index, committee.nextMemberIndex()));
        }
        return committee.findMember(index);
    }

    private MemberProfile createProfile(int index, @Nullable Member current) {
        Optional<Member> defaults = Optional.ofNullable(current);
        return new MemberProfile(
                index,
                selectValue("--name", name, defaults.map(Member::name)),
                UsageException.parseAddressOption(
                        selectValue("--peer-address", peerAddress, defaults.map(Member::peerAddress))),
                UsageException.parseAddressOption(
                        selectValue("--client-address", clientAddress, defaults.map(Member::clientAddress))));
    }

    private static String selectValue(String optionName, @Nullable String value, Optional<String> currentValue) {
        return value != null
                ? value
                : currentValue.orElseThrow(() -> new CommandException("a new member needs " + optionName));
    }

    private KeySource prepareMemberKey(EpochChain epochs, @Nullable Member current) {
        Committee committee = epochs.getNewest().committee();
        if (memberKeyOption != null) {
            KeySource key = KeyOptions.parseFileOrUri("--member-key", memberKeyOption);
            if (current != null && !Bytes.wrap(key.openKey().getPublicKey()).equals(current.memberPublicKey())) {
                throw new CommandException(
                        "%s is not the member key of %s in epoch=%s; to replace that key, use --new-member-key"
                                .formatted(key, current.name(), committee.epoch()));
            }
            return key;
        } else if (newMemberKeyOption == null) {
            throw new CommandException("expected --member-key or --new-member-key"
                    + (current == null
                            ? ""
                            : ", because index=%s belongs to %s; a new member needs at least next_member_index=%s"
                                    .formatted(current.memberIndex(), current.name(), committee.nextMemberIndex())));
        }
        KeySource newKey = KeyOptions.parseFileOrUri("--new-member-key", newMemberKeyOption);
        KeyFiles.generateKey(newKey);
        return newKey;
    }

    /** Must precede the generation of keys, so that a refused path leaves none behind. */
    private Path selectOutputFile(Path validatorDirectory) {
        Path file = outputFile != null ? outputFile : validatorDirectory.resolve("announcement.json");
        AnnouncementFile.checkReplaceable(file);
        return file;
    }

    private static void writeAnnouncement(Path file, Announcement announcement) {
        AnnouncementFile.write(file, announcement);
        Member member = announcement.member();
        StandardOutput.printLine(new AnnouncementLine(
                member.memberIndex(), member.name(), member.validatorPublicKey(), member.memberPublicKey()));
        System.err.printf(
                "Wrote the public file %s. Next, back up the keys, keep the validator running, and have a member run: nauset reconfigure propose --config member.toml --announcement FILE --output proposal.json%n",
                file);
    }
}
