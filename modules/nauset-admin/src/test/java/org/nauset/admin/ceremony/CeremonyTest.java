package org.nauset.admin.ceremony;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.admin.ceremony.dkg.CeremonyResult;
import org.nauset.admin.ceremony.dkg.DealerStatus;
import org.nauset.admin.ceremony.dkg.Dealing;
import org.nauset.admin.ceremony.dkg.DocumentKind;
import org.nauset.admin.ceremony.dkg.Qualification;
import org.nauset.admin.ceremony.dkg.Roster;
import org.nauset.admin.validator.OfflineStore;
import org.nauset.consensus.recovery.SigningState;
import org.nauset.protocol.crypto.BlsKeys;
import org.nauset.protocol.crypto.HpkeKeys;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.file.GenesisFile;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.version.ProtocolRules;
import supranational.blst.P2_Affine;

/** Seven members, so f = 2 and q = 5. */
class CeremonyTest {
    private static final int MEMBER_COUNT = 7;
    private static final int QUORUM_SIZE = 5;

    @TempDir
    Path directory;

    private TestCeremony ceremony;

    @BeforeEach
    void createRoster() {
        ceremony = new TestCeremony(directory, MEMBER_COUNT);
    }

    @ParameterizedTest
    @EnumSource
    void completesWithTwoFaultyMembers(CeremonyFault fault) {
        ceremony.publishDealings(IntStream.range(0, QUORUM_SIZE));
        ceremony.publishFaultyDealing(fault, 5, 1);
        ceremony.publishFaultyDealing(fault, 6, 3);
        CeremonyResult result = agreeOnResult();

        assertThat(result.dealers().subList(0, QUORUM_SIZE))
                .allMatch(dealer -> dealer.status() == DealerStatus.QUALIFIED);
        assertThat(result.dealers().subList(QUORUM_SIZE, MEMBER_COUNT))
                .allMatch(dealer -> dealer.status() == fault.expectedStatus);
        assertThat(ceremony.messages)
                .anyMatch(message ->
                        message.matches("Excluded bank-005 .*|bank-005 (made a false|signed an invalid) .*"));
        ceremony.installAndCheck(listMembers(), result.genesisDigest());
    }

    @ParameterizedTest
    @ValueSource(strings = {"0.0.0.0:7000", "[::]:7000"})
    void refusesAWildcardAddressBeforeWritingKeys(String address) {
        MemberDirectory member = ceremony.getDirectory(MEMBER_COUNT);

        assertThatThrownBy(() -> RosterSetup.announceMember(
                        member, ceremony.exchange, "bank", NetworkAddress.parse(address), TestCeremony.METRICS_ADDRESS))
                .hasMessageContainingAll(address + " is a wildcard", "peer_listen_address");
        assertThat(member.directory()).doesNotExist();
    }

    @Test
    void excludesCommitmentOutsideSubgroupWithoutComplaint() {
        ceremony.publishDealings(IntStream.range(0, 6));
        Dealing dealing = Dealing.generateDealing(ceremony.roster, 6, new Random(1));
        // The point of the curve with x = 2 is outside G2.
        byte[] compressedPoint = new byte[BlsKeys.PUBLIC_KEY_SIZE_BYTES];
        compressedPoint[0] = (byte) 0x80;
        compressedPoint[compressedPoint.length - 1] = 2;
        byte[] point = new P2_Affine(compressedPoint).serialize();
        byte[] commitment = dealing.beaconCommitment().toByteArray();
        System.arraycopy(point, 0, commitment, 0, point.length);
        ceremony.exchange.publishDocument(ceremony.signDocument(
                DocumentKind.DEALING,
                6,
                TestCeremony.replaceParts(
                        dealing, Bytes.wrap(commitment), dealing.beaconProof(), dealing.encryptedShares())));

        Qualification qualification = new Qualification(
                ceremony.roster,
                ceremony.exchange.readDocuments(DocumentKind.DEALING, ceremony.roster),
                ceremony.messages::add);
        qualification.applyComplaints(List.of());
        assertThat(qualification.getDealings()).hasSize(6);
        assertThat(ceremony.messages)
                .containsExactly("bank-006 signed a malformed dealing: a commitment is outside G2");
    }

    @Test
    void repairsSharesOfAbsentMemberAndDisclosesNothingAboutHonestDealers() {
        ceremony.publishDealings(IntStream.range(0, QUORUM_SIZE));
        ceremony.publishFaultyDealing(CeremonyFault.WRONG_CHECKPOINT_SHARE, 5, 6);
        Bytes digest = agreeOnResult().genesisDigest();
        // Files that appear after the agreement do not change the genesis of a late member.
        ceremony.publishDealings(IntStream.of(6));
        ceremony.publishFalseDisclosure(DocumentKind.REPAIR, 5, 5);
        assertThat(ceremony.openMember(0).answerRepairRequests(digest)).isEmpty();

        for (int helperIndex = 0; helperIndex < QUORUM_SIZE - 1; helperIndex++) {
            assertThatThrownBy(() -> installMember(6, digest))
                    .hasMessageContainingAll("[bank-005] are invalid", "ceremony repair");
            assertThat(ceremony.openMember(helperIndex).answerRepairRequests(digest))
                    .containsExactly("bank-005");
        }
        ceremony.installAndCheck(listMembers(), digest);
    }

    /** An interrupt makes the first write to the new store fail. */
    @Test
    void repeatedInstallationCompletesAnInterruptedStore() {
        ceremony.publishDealings(listMembers());
        Bytes digest = agreeOnResult().genesisDigest();
        installMember(0, digest);
        Genesis genesis = GenesisFile.read(ceremony.getDirectory(0).getGenesisFile());
        Path dataDirectory = ceremony.getDirectory(1).directory().resolve("data");
        Thread.currentThread().interrupt();
        assertThatThrownBy(() -> OfflineStore.initializeStore(dataDirectory, genesis, 1));
        assertThat(Thread.interrupted()).isTrue();

        installMember(1, digest);

        assertSigningRecord(1);
    }

    @Test
    void installationInitializesAnEmptyMountPoint() throws IOException {
        ceremony.publishDealings(listMembers());
        Files.createDirectories(ceremony.getDirectory(0).directory().resolve("data/lost+found"));

        installMember(0, agreeOnResult().genesisDigest());

        assertSigningRecord(0);
    }

    @Test
    void refusesToDealForARosterThatWouldDateBlocksAhead() {
        Roster.Definition definition = ceremony.roster.getDefinition();
        ExchangeDirectory.writeJson(
                ceremony.exchange.getRosterFile(),
                new Roster.Definition(
                        ProtocolRules.NEWEST_VERSION,
                        Instant.now().plus(Duration.ofMinutes(4)).toEpochMilli(),
                        definition.parameters(),
                        definition.announcements()));

        assertThatThrownBy(() -> ceremony.openMember(0).publishDealing()).hasMessageContaining("is in the future");
    }

    @Test
    void installationKeepsNoShareFileWithOtherContent() throws IOException {
        ceremony.publishDealings(listMembers());
        Bytes digest = agreeOnResult().genesisDigest();
        installMember(0, digest);
        Files.writeString(ceremony.getDirectory(0).getKeyFile("checkpoint-share.key"), "");

        assertThatThrownBy(() -> installMember(0, digest)).hasMessageContaining("checkpoint-share.key");
    }

    @Test
    void namesTheDealingThatMembersSawDifferently() throws IOException {
        ceremony.publishDealings(IntStream.range(0, 6));
        Path file = ceremony.openMember(6).publishDealing();
        CeremonyResult firstResult = ceremony.openMember(0).verifyDealings();
        Files.delete(file);
        Participant member = ceremony.openMember(1);
        CeremonyResult secondResult = member.verifyDealings();

        assertThat(secondResult.genesisDigest()).isNotEqualTo(firstResult.genesisDigest());
        assertThat(member.compareResults(secondResult)).containsExactly("bank-001");
        String shortDigest = file.getFileName().toString().split("\\.", -1)[1];
        assertThat(ceremony.messages)
                .contains("  dealer bank-006: here no signed dealing; there dealing " + shortDigest);
        assertThatThrownBy(() -> installMember(1, secondResult.genesisDigest()))
                .hasMessageContaining("1 members signed");
        assertThat(ceremony.getDirectory(1).getGenesisFile()).doesNotExist();
    }

    @Test
    void ignoresForgedFilesAndAcceptsCopiesWithCrlf() throws IOException {
        ceremony.publishDealings(listMembers());
        Path file = ceremony.openMember(0).publishDealing();
        String text = Files.readString(file);
        Files.writeString(file, "\uFEFF" + text.replace("\n", "\r\n"));
        Files.writeString(file.resolveSibling("copy.json"), text);
        Files.writeString(file.resolveSibling("forged.json"), text.replace("bank-000", "bank-001"));

        assertThat(agreeOnResult().dealers()).allMatch(dealer -> dealer.status() == DealerStatus.QUALIFIED);
        assertThat(ceremony.messages).anyMatch(message -> message.contains("forged.json: invalid signature"));
    }

    @Test
    void refusesFewerThanQuorumOfDealers() {
        ceremony.publishDealings(IntStream.range(0, QUORUM_SIZE - 1));
        assertThatThrownBy(() -> ceremony.openMember(0).verifyDealings()).hasMessageContaining("4 dealers qualify");
    }

    @Test
    void refusesSecondRoster() throws IOException {
        ceremony.publishDealings(IntStream.of(0));
        Files.delete(ceremony.exchange.getRosterFile());
        assertThatThrownBy(() -> RosterSetup.createRoster(ceremony.exchange, 8, null))
                .hasMessageContaining("7 valid announcements");
        ceremony.exchange.writeRoster(new Roster(new Roster.Definition(
                ProtocolRules.NEWEST_VERSION,
                1,
                ceremony.roster.getDefinition().parameters(),
                ceremony.roster.getDefinition().announcements())));
        assertThatThrownBy(() -> ceremony.openMember(0))
                .hasMessageContaining("has signed for roster_digest=" + ceremony.roster.getDigest());
    }

    @Test
    void encryptsNothingToKeyOfSmallOrder() {
        assertThat(HpkeKeys.encryptMessage(new byte[HpkeKeys.PUBLIC_KEY_SIZE_BYTES], new byte[1], new byte[64]))
                .isEmpty();
    }

    @Test
    void neverInitializesStoreTwice() throws IOException {
        ceremony.publishDealings(listMembers());
        Bytes digest = agreeOnResult().genesisDigest();
        installMember(0, digest);
        MemberDirectory member = ceremony.getDirectory(0);
        Path dataDirectory = member.directory().resolve("data");
        Path markerFile = Files.writeString(dataDirectory.resolve("marker"), "");
        installMember(0, digest);
        assertThat(markerFile).exists();
        assertThatThrownBy(() -> ceremony.openMember(0).verifyDealings()).hasMessageContaining("result is final");

        // A backup from before the installation: only the record in the exchange directory remains.
        for (Path path : List.of(
                dataDirectory,
                member.directory().resolve("validator.toml"),
                member.getKeyFile("beacon-share.key"),
                member.getKeyFile("checkpoint-share.key"))) {
            MoreFiles.deleteRecursively(path);
        }
        installMember(0, digest);
        assertThat(dataDirectory).doesNotExist();

        MoreFiles.deleteRecursively(ceremony.exchange.getDirectory(DocumentKind.INSTALLATION));
        installMember(0, digest);
        assertThat(dataDirectory).doesNotExist();
        try (Stream<Path> files = Files.walk(member.directory())) {
            assertThat(files.filter(file -> file.toString().matches(".*\\.(key|pem)")))
                    .hasSize(6)
                    .allSatisfy(file -> assertThat(Files.getPosixFilePermissions(file))
                            .isEqualTo(PosixFilePermissions.fromString("rw-------")));
        }
    }

    /** The first pass publishes the complaints, and the second one takes them all into account. */
    private CeremonyResult agreeOnResult() {
        ceremony.verifyDealings(IntStream.range(0, QUORUM_SIZE));
        List<CeremonyResult> results = ceremony.verifyDealings(IntStream.range(0, QUORUM_SIZE));
        assertThat(results).hasSize(1);
        return results.getFirst();
    }

    private void assertSigningRecord(int memberIndex) {
        MemberDirectory member = ceremony.getDirectory(memberIndex);
        OfflineStore.updateStore(
                member.directory().resolve("data"),
                GenesisFile.read(member.getGenesisFile()),
                memberIndex,
                store -> assertThat(new SigningState(store).isConfirmed(0)).isTrue());
    }

    private void installMember(int memberIndex, Bytes genesisDigest) {
        ceremony.openMember(memberIndex).installValidator(genesisDigest, TestCeremony.METRICS_ADDRESS);
    }

    private static IntStream listMembers() {
        return IntStream.range(0, MEMBER_COUNT);
    }
}
