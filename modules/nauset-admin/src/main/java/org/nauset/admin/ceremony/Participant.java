package org.nauset.admin.ceremony;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.nauset.admin.CommandException;
import org.nauset.admin.ceremony.dkg.CeremonyResult;
import org.nauset.admin.ceremony.dkg.DealerStatus;
import org.nauset.admin.ceremony.dkg.Dealing;
import org.nauset.admin.ceremony.dkg.DisclosedKeys;
import org.nauset.admin.ceremony.dkg.Disclosure;
import org.nauset.admin.ceremony.dkg.DocumentKind;
import org.nauset.admin.ceremony.dkg.MemberKeys;
import org.nauset.admin.ceremony.dkg.Qualification;
import org.nauset.admin.ceremony.dkg.Roster;
import org.nauset.admin.ceremony.dkg.SignedDocument;
import org.nauset.admin.ceremony.dkg.VerifiedDealing;
import org.nauset.protocol.crypto.SharePair;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.genesis.Genesis;

/** One member's steps once the roster exists. Every step may be repeated. */
public final class Participant {
    /** Block timestamps never precede the genesis timestamp, and may lead the correct clocks by only this much. */
    private static final Duration MAX_TIMESTAMP_LEAD = Duration.ofSeconds(1);

    private final MemberDirectory directory;
    private final ExchangeDirectory exchange;
    private final Consumer<String> progress;
    private final MemberKeys keys;
    private final Roster roster;
    private final int memberIndex;

    public Participant(MemberDirectory directory, ExchangeDirectory exchange, Consumer<String> progress) {
        this.directory = directory;
        this.exchange = exchange;
        this.progress = progress;
        keys = directory.readKeys();
        roster = exchange.readRoster();
        directory.checkRoster(roster);
        SignedDocument announcement =
                ExchangeDirectory.readDocument(directory.getDocumentFile(DocumentKind.ANNOUNCEMENT));
        memberIndex = roster.getDefinition().announcements().indexOf(announcement);
        if (memberIndex < 0) {
            throw new ConfigException(
                    exchange.getRosterFile(),
                    "does not hold the announcement of " + announcement.member() + " from " + directory.directory());
        }
    }

    public Roster getRoster() {
        return roster;
    }

    public int getMemberIndex() {
        return memberIndex;
    }

    /** Publishes the member's dealing. A repeated call publishes the same one, since a second one would exclude it. */
    public Path publishDealing() {
        Instant timestamp = Instant.ofEpochMilli(roster.getDefinition().timestampMillis());
        if (timestamp.isAfter(Instant.now().plus(MAX_TIMESTAMP_LEAD))) {
            throw new ConfigException(
                    exchange.getRosterFile(),
                    "timestamp=" + timestamp
                            + " is in the future; check this clock, and repeat this step after that time");
        }
        Path file = directory.getDocumentFile(DocumentKind.DEALING);
        if (!Files.exists(file)) {
            ExchangeDirectory.writeJson(
                    file,
                    signDocument(
                            DocumentKind.DEALING, Dealing.generateDealing(roster, memberIndex, new SecureRandom())));
        }
        return exchange.publishDocument(ExchangeDirectory.readDocument(file));
    }

    /** Checks all dealings and the own shares, and publishes a complaint if needed, and the result. */
    public CeremonyResult verifyDealings() {
        if (Files.exists(directory.getGenesisFile())) {
            // Members that install later rely on this member's result.
            throw new ConfigException(directory.getGenesisFile(), "is installed, so this member's result is final");
        }
        List<SignedDocument> documents = exchange.readDocuments(DocumentKind.DEALING, roster);
        progress.accept("Verifying %s dealings of %s members.".formatted(documents.size(), roster.getMemberCount()));
        Qualification qualification = new Qualification(roster, documents, progress);
        List<VerifiedDealing> invalidDealings = qualification.getDealings().parallelStream()
                .filter(dealing -> dealing.decryptShares(memberIndex, keys).isEmpty())
                .toList();
        List<SignedDocument> complaints = new ArrayList<>(exchange.readDocuments(DocumentKind.COMPLAINT, roster));
        if (!invalidDealings.isEmpty()) {
            SignedDocument complaint =
                    signDocument(DocumentKind.COMPLAINT, Disclosure.discloseKeys(invalidDealings, keys));
            progress.accept("Received invalid shares from %s. Wrote the complaint %s."
                    .formatted(listDealerNames(invalidDealings), exchange.publishDocument(complaint)));
            complaints.add(complaint);
        }
        qualification.applyComplaints(complaints);
        qualification.excludeDegenerateSums();
        List<CeremonyResult.DealerDecision> decisions = qualification.listDecisions();
        for (int index = 0; index < decisions.size(); index++) {
            DealerStatus status = decisions.get(index).status();
            if (status != DealerStatus.QUALIFIED) {
                progress.accept(
                        "Excluded %s as a dealer: %s.".formatted(roster.getName(index), status.getDescription()));
            }
        }
        List<VerifiedDealing> dealings = qualification.getDealings();
        if (dealings.size() < roster.getQuorumSize()) {
            throw new CommandException(
                    "%s dealers qualify; expected at least quorumSize=%s. Collect the missing dealings and repeat"
                            .formatted(dealings.size(), roster.getQuorumSize()));
        }
        Genesis genesis = VerifiedDealing.computeGenesis(roster, dealings);
        CeremonyResult result = new CeremonyResult(computeDigest(genesis), decisions);
        progress.accept("Wrote " + exchange.publishDocument(signDocument(DocumentKind.RESULT, result)) + ".");
        return result;
    }

    /** Reports how the published results differ from {@code ownResult}, and returns the members that agree. */
    public Set<String> compareResults(CeremonyResult ownResult) {
        Set<String> agreeingMembers = new TreeSet<>();
        readResults().forEach((result, signers) -> {
            if (result.genesisDigest().equals(ownResult.genesisDigest())) {
                agreeingMembers.addAll(signers);
                return;
            }
            progress.accept("%s signed another genesis_digest=%s:"
                    .formatted(
                            String.join(", ", signers), result.genesisDigest().toHex()));
            ownResult.describeDifferences(roster, result).forEach(line -> progress.accept("  " + line));
        });
        return agreeingMembers;
    }

    /** Derives the member's shares of the agreed genesis, and writes the validator's files. */
    public void installValidator(Bytes genesisDigest, NetworkAddress metricsAddress) {
        List<VerifiedDealing> dealings = readAgreedDealings(genesisDigest);
        Genesis genesis = computeAgreedGenesis(dealings, genesisDigest);
        ValidatorInstaller installer = new ValidatorInstaller(directory, genesis, memberIndex, progress);
        installer.checkGenesis();
        SharePair shares = deriveShares(dealings, genesisDigest);
        boolean isInstalled = exchange.readDocuments(DocumentKind.INSTALLATION, roster).stream()
                .anyMatch(document -> document.member().equals(roster.getName(memberIndex)));
        installer.initializeStore(isInstalled);
        // The record precedes the share files, without which the validator cannot sign. It protects a member that
        // repeats this step on a backup from before it.
        exchange.publishDocument(signDocument(DocumentKind.INSTALLATION, genesisDigest));
        installer.writeFiles(shares, keys.validatorKey(), metricsAddress);
    }

    /** Discloses the own shares of each qualified dealer that a repair request proves faulty; returns their names. */
    public List<String> answerRepairRequests(Bytes genesisDigest) {
        List<VerifiedDealing> dealings = readAgreedDealings(genesisDigest);
        DisclosedKeys disclosedKeys = readRepairKeys(dealings);
        List<VerifiedDealing> faultyDealings = dealings.parallelStream()
                .filter(disclosedKeys::isDealerProvenFaulty)
                .toList();
        if (!faultyDealings.isEmpty()) {
            progress.accept("Wrote " + publishRepairKeys(faultyDealings) + ".");
        }
        return listDealerNames(faultyDealings);
    }

    SignedDocument signDocument(DocumentKind kind, Object value) {
        directory.bindRoster(roster);
        return roster.signDocument(kind, memberIndex, value, keys);
    }

    private Map<CeremonyResult, Set<String>> readResults() {
        return CeremonyResult.groupResults(roster, exchange.readDocuments(DocumentKind.RESULT, roster), progress);
    }

    /** Returns the dealings that q members signed for, so that files which appeared later change nothing. */
    private List<VerifiedDealing> readAgreedDealings(Bytes genesisDigest) {
        Map<Set<Bytes>, Set<String>> signersByDealings = new HashMap<>();
        readResults().forEach((result, signers) -> {
            if (result.genesisDigest().equals(genesisDigest)) {
                signersByDealings
                        .computeIfAbsent(result.listDealingDigests(), key -> new HashSet<>())
                        .addAll(signers);
            }
        });
        Map.Entry<Set<Bytes>, Set<String>> agreement = signersByDealings.entrySet().stream()
                .max(Comparator.comparingInt(entry -> entry.getValue().size()))
                .orElse(Map.entry(Set.of(), Set.of()));
        if (agreement.getValue().size() < roster.getQuorumSize()) {
            throw new ConfigException(
                    exchange.getDirectory(DocumentKind.RESULT),
                    "%s members signed genesis_digest=%s; expected at least quorumSize=%s. `nauset ceremony verify` shows how the results differ"
                            .formatted(agreement.getValue().size(), genesisDigest.toHex(), roster.getQuorumSize()));
        }
        Set<Bytes> missingDigests = new HashSet<>(agreement.getKey());
        List<SignedDocument> documents = exchange.readDocuments(DocumentKind.DEALING, roster).stream()
                .filter(document ->
                        missingDigests.remove(document.computeDigest().toBytes()))
                .toList();
        if (!missingDigests.isEmpty()) {
            throw new ConfigException(
                    exchange.getDirectory(DocumentKind.DEALING),
                    "lacks the agreed dealings with digests "
                            + missingDigests.stream().map(Bytes::toHex).sorted().toList());
        }
        progress.accept("Verifying the %s dealings that %s members agreed on."
                .formatted(documents.size(), agreement.getValue().size()));
        return documents.parallelStream()
                .map(document -> new VerifiedDealing(roster, document))
                .toList();
    }

    private Genesis computeAgreedGenesis(List<VerifiedDealing> dealings, Bytes genesisDigest) {
        Genesis genesis = VerifiedDealing.computeGenesis(roster, dealings);
        if (!computeDigest(genesis).equals(genesisDigest)) {
            throw new CommandException("the agreed dealings give genesis_digest=%s; expected %s"
                    .formatted(computeDigest(genesis).toHex(), genesisDigest.toHex()));
        }
        return genesis;
    }

    /** A member that did not run `verify` can find invalid shares now. It interpolates them from the others' shares. */
    private SharePair deriveShares(List<VerifiedDealing> dealings, Bytes genesisDigest) {
        Map<VerifiedDealing, SharePair> shares = new ConcurrentHashMap<>();
        dealings.parallelStream()
                .forEach(dealing ->
                        dealing.decryptShares(memberIndex, keys).ifPresent(pair -> shares.put(dealing, pair)));
        List<VerifiedDealing> invalidDealings = dealings.stream()
                .filter(dealing -> !shares.containsKey(dealing))
                .toList();
        if (!invalidDealings.isEmpty()) {
            DisclosedKeys disclosedKeys = readRepairKeys(invalidDealings);
            invalidDealings.parallelStream()
                    .forEach(dealing -> disclosedKeys
                            .repairShares(dealing, memberIndex)
                            .ifPresent(pair -> shares.put(dealing, pair)));
        }
        if (shares.size() < dealings.size()) {
            throw new CommandException(
                    "the shares from %s are invalid. Distribute the repair request %s, have quorumSize=%s members run `nauset ceremony repair --genesis-digest %s`, and repeat"
                            .formatted(
                                    listDealerNames(invalidDealings),
                                    publishRepairKeys(invalidDealings),
                                    roster.getQuorumSize(),
                                    genesisDigest.toHex()));
        }
        return SharePair.addPairs(shares.values());
    }

    private DisclosedKeys readRepairKeys(List<VerifiedDealing> dealings) {
        return new DisclosedKeys(roster, dealings, exchange.readDocuments(DocumentKind.REPAIR, roster), progress);
    }

    private Path publishRepairKeys(List<VerifiedDealing> dealings) {
        return exchange.publishDocument(signDocument(DocumentKind.REPAIR, Disclosure.discloseKeys(dealings, keys)));
    }

    private List<String> listDealerNames(List<VerifiedDealing> dealings) {
        return dealings.stream()
                .map(dealing -> roster.getName(dealing.getDealerIndex()))
                .toList();
    }

    private static Bytes computeDigest(Genesis genesis) {
        return genesis.computeSigningContext().clusterId().toBytes();
    }
}
