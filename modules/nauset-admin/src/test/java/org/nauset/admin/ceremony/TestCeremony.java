package org.nauset.admin.ceremony;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.nauset.admin.ceremony.dkg.CeremonyResult;
import org.nauset.admin.ceremony.dkg.Dealing;
import org.nauset.admin.ceremony.dkg.Disclosure;
import org.nauset.admin.ceremony.dkg.DocumentKind;
import org.nauset.admin.ceremony.dkg.Qualification;
import org.nauset.admin.ceremony.dkg.Roster;
import org.nauset.admin.ceremony.dkg.SignedDocument;
import org.nauset.admin.ceremony.dkg.VerifiedDealing;
import org.nauset.protocol.crypto.BlsKeys;
import org.nauset.protocol.crypto.SecretPolynomial;
import org.nauset.protocol.crypto.SharePair;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.file.SecretKeyFile;
import org.nauset.protocol.file.TextFiles;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.validator.config.ValidatorConfig;

/** Members in separate directories with one exchange directory, past the roster step. */
final class TestCeremony {
    static final NetworkAddress METRICS_ADDRESS = new NetworkAddress("127.0.0.1", 9464);

    final Path directory;
    final ExchangeDirectory exchange;
    final Roster roster;
    final List<String> messages = Collections.synchronizedList(new ArrayList<>());

    TestCeremony(Path directory, int memberCount) {
        this.directory = directory;
        exchange = new ExchangeDirectory(directory.resolve("exchange"), messages::add);
        IntStream.range(0, memberCount)
                .parallel()
                .forEach(index -> RosterSetup.announceMember(
                        getDirectory(index),
                        exchange,
                        getName(index),
                        new NetworkAddress("127.0.0.1", 1 + 2 * index),
                        new NetworkAddress("127.0.0.1", 2 + 2 * index)));
        roster = RosterSetup.createRoster(exchange, memberCount, null);
    }

    static String getName(int memberIndex) {
        return String.format(Locale.ROOT, "bank-%03d", memberIndex);
    }

    MemberDirectory getDirectory(int memberIndex) {
        return new MemberDirectory(directory.resolve(getName(memberIndex)));
    }

    Participant openMember(int memberIndex) {
        return new Participant(getDirectory(memberIndex), exchange, messages::add);
    }

    void publishDealings(IntStream memberIndexes) {
        memberIndexes.parallel().forEach(index -> openMember(index).publishDealing());
    }

    /** Returns the distinct results. */
    List<CeremonyResult> verifyDealings(IntStream memberIndexes) {
        return memberIndexes
                .parallel()
                .mapToObj(index -> openMember(index).verifyDealings())
                .distinct()
                .toList();
    }

    /** Installs the members, and checks that each can load its configuration and that their shares fit together. */
    void installAndCheck(IntStream memberIndexes, Bytes genesisDigest) {
        Map<Integer, byte[]> beaconShares = new ConcurrentSkipListMap<>();
        Map<Integer, byte[]> checkpointShares = new ConcurrentSkipListMap<>();
        List<Genesis> geneses = memberIndexes
                .parallel()
                .mapToObj(index -> {
                    openMember(index).installValidator(genesisDigest, METRICS_ADDRESS);
                    MemberDirectory member = getDirectory(index);
                    beaconShares.put(index, SecretKeyFile.read(member.getKeyFile("beacon-share.key")));
                    checkpointShares.put(index, SecretKeyFile.read(member.getKeyFile("checkpoint-share.key")));
                    // Reading the configuration checks each key file against the genesis.
                    return ValidatorConfig.read(member.directory().resolve("validator.toml"))
                            .genesis();
                })
                .distinct()
                .toList();
        assertThat(geneses).hasSize(1);
        Genesis genesis = geneses.getFirst();
        assertThat(genesis.computeSigningContext().clusterId().toBytes()).isEqualTo(genesisDigest);
        assertThat(genesis.hasDealerKeys()).isFalse();
        assertThat(genesis.getValidatorCount()).isEqualTo(roster.getMemberCount());
        checkThreshold(beaconShares, genesis.getFaultBound() + 1, genesis.beaconPublicKey());
        checkThreshold(checkpointShares, genesis.getQuorumSize(), genesis.checkpointPublicKey());
    }

    /** Publishes what a faulty dealer would; only {@code targetIndex} gets invalid shares. Call it after the honest dealers. */
    void publishFaultyDealing(CeremonyFault fault, int dealerIndex, int targetIndex) {
        Random random = new Random(dealerIndex);
        Dealing valid = Dealing.generateDealing(roster, dealerIndex, random);
        Dealing copied = Dealing.generateDealing(roster, targetIndex, random);
        SharePair shares = new VerifiedDealing(roster, signDocument(DocumentKind.DEALING, dealerIndex, valid))
                .decryptShares(targetIndex, getDirectory(targetIndex).readKeys())
                .orElseThrow();
        UnaryOperator<Bytes> flipLastBit = bytes -> {
            byte[] copy = bytes.toByteArray();
            copy[copy.length - 1] ^= 1;
            return Bytes.wrap(copy);
        };
        Function<Bytes, Dealing> replaceShares = ciphertext -> {
            List<Bytes> ciphertexts = new ArrayList<>(valid.encryptedShares());
            ciphertexts.set(targetIndex, ciphertext);
            return replaceParts(valid, valid.beaconCommitment(), valid.beaconProof(), ciphertexts);
        };
        List<?> contents = switch (fault) {
            case NO_DEALING -> List.of();
            case CONFLICTING_DEALINGS -> List.of(valid, Dealing.generateDealing(roster, dealerIndex, random));
            case WRONG_BEACON_SHARE ->
                List.of(replaceShares.apply(Dealing.encryptShares(
                        roster,
                        dealerIndex,
                        targetIndex,
                        new SharePair(flipLastBit.apply(shares.beaconShare()), shares.checkpointShare()))));
            case WRONG_CHECKPOINT_SHARE ->
                List.of(replaceShares.apply(Dealing.encryptShares(
                        roster,
                        dealerIndex,
                        targetIndex,
                        new SharePair(shares.beaconShare(), flipLastBit.apply(shares.checkpointShare())))));
            case UNDECRYPTABLE_SHARES -> List.of(replaceShares.apply(Bytes.wrap(new byte[112])));
            case EMPTY_SHARES -> List.of(replaceShares.apply(Bytes.EMPTY));
            case MALFORMED_CONTENT -> List.of(Map.of("beacon_commitment", 7));
            case MISSING_RECIPIENT ->
                List.of(replaceParts(
                        valid,
                        valid.beaconCommitment(),
                        valid.beaconProof(),
                        valid.encryptedShares().subList(1, roster.getMemberCount())));
            case WRONG_DEGREE ->
                List.of(replaceParts(
                        valid, valid.checkpointCommitment(), valid.checkpointProof(), valid.encryptedShares()));
            case POINT_OFF_CURVE ->
                List.of(replaceParts(
                        valid,
                        flipLastBit.apply(valid.beaconCommitment()),
                        valid.beaconProof(),
                        valid.encryptedShares()));
            case COPIED_COMMITMENT ->
                List.of(replaceParts(valid, copied.beaconCommitment(), copied.beaconProof(), valid.encryptedShares()));
            case TRUNCATED_FILE, FALSE_COMPLAINTS, COMPLAINT_WITH_WRONG_KEY -> List.of(valid);
        };
        for (Object content : contents) {
            Path file = exchange.publishDocument(signDocument(DocumentKind.DEALING, dealerIndex, content));
            if (fault == CeremonyFault.TRUNCATED_FILE) {
                TextFiles.writeText(file, TextFiles.readText(file, 1 << 20).substring(0, 500));
            }
        }
        if (fault == CeremonyFault.FALSE_COMPLAINTS || fault == CeremonyFault.COMPLAINT_WITH_WRONG_KEY) {
            publishFalseDisclosure(
                    DocumentKind.COMPLAINT,
                    dealerIndex,
                    fault == CeremonyFault.FALSE_COMPLAINTS ? dealerIndex : targetIndex);
        }
    }

    /** Accuses every dealer, disclosing the decryption keys of {@code keyOwnerIndex}. */
    void publishFalseDisclosure(DocumentKind kind, int memberIndex, int keyOwnerIndex) {
        List<VerifiedDealing> dealings = new Qualification(
                        roster, exchange.readDocuments(DocumentKind.DEALING, roster), message -> {})
                .getDealings();
        exchange.publishDocument(signDocument(
                kind,
                memberIndex,
                Disclosure.discloseKeys(dealings, getDirectory(keyOwnerIndex).readKeys())));
    }

    SignedDocument signDocument(DocumentKind kind, int memberIndex, Object content) {
        return roster.signDocument(
                kind, memberIndex, content, getDirectory(memberIndex).readKeys());
    }

    static Dealing replaceParts(
            Dealing dealing, Bytes beaconCommitment, Bytes beaconProof, List<Bytes> encryptedShares) {
        return new Dealing(
                beaconCommitment,
                dealing.checkpointCommitment(),
                beaconProof,
                dealing.checkpointProof(),
                encryptedShares);
    }

    private static void checkThreshold(Map<Integer, byte[]> shares, int threshold, Bytes publicKey) {
        assertThat(interpolatePublicKey(shares, threshold)).isEqualTo(publicKey);
        assertThat(interpolatePublicKey(shares, threshold - 1)).isNotEqualTo(publicKey);
    }

    private static Bytes interpolatePublicKey(Map<Integer, byte[]> shares, int shareCount) {
        Map<Integer, byte[]> subset = shares.entrySet().stream()
                .limit(shareCount)
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
        // The secret is the polynomial's value at x = 0, which is share index -1.
        return Bytes.wrap(BlsKeys.createSigningKey(SecretPolynomial.interpolateShare(BlsKeys.GROUP_ORDER, subset, -1))
                .getPublicKey());
    }
}
