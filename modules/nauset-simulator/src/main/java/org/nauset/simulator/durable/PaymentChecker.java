package org.nauset.simulator.durable;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.gateway.Outcome;
import org.nauset.gateway.AmbiguousKeyException;
import org.nauset.gateway.KeyConflictException;
import org.nauset.gateway.internal.port.RequestDigest;
import org.nauset.gateway.internal.session.Request;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.CheckedSession;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.SessionStart;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.simulator.check.LedgerChecker;
import org.nauset.simulator.engine.InvariantViolation;
import org.nauset.simulator.engine.SimulationContext;

/**
 * Compares the calls and answers of one durable gateway with the agreed chain. It reads no journal and no instance's state. A key
 * has at most one entry within its retention, by block time, and every final answer describes that entry.
 */
final class PaymentChecker {
    /** What has happened to the gateway, and so justifies a refusal or an exit. */
    enum Cause {
        /** A journal was restored, lost, damaged or replaced by a copy. */
        STALE_JOURNAL,
        /** Instances have run with different copies of the journal. */
        SECOND_JOURNAL,
        SECOND_SECRET,

        /** It looks like the resumption of a memory snapshot, which lacks rows. */
        CLOCK_STEP,
        PRUNING
    }

    /** In a checked session, the read ordinal replaces the rest of a request digest. */
    private static final int PREFIX_BYTES = 28;

    private record KeyEntry(Receipt receipt, Bytes payload) {}

    private final SimulationContext context;
    private final LedgerChecker ledger;
    private final Duration keyRetention;
    private final Set<Cause> causes = EnumSet.noneOf(Cause.class);
    /** By the request digest that an instance has computed for it. */
    private final Map<Bytes, Call> submissions = new HashMap<>();
    /** By the bytes of that digest which a checked session keeps. */
    private final Map<Bytes, Call> submissionsByPrefix = new HashMap<>();

    private final Map<String, List<KeyEntry>> entriesByKey = new HashMap<>();
    private final Set<String> cancelledKeys = new HashSet<>();
    private final Set<String> acceptedKeys = new LinkedHashSet<>();
    private @Nullable Receipt revocation;
    /** The ordinal after the start of the current session if that is checked, or else 0. */
    private long firstCheckedOrdinal;

    /** The entries that an instance has read without a session of its own. */
    private final Set<Long> replayedOrdinals = new HashSet<>();

    PaymentChecker(SimulationContext context, LedgerChecker ledger, Duration keyRetention) {
        this.context = context;
        this.ledger = ledger;
        this.keyRetention = keyRetention;
    }

    Duration getKeyRetention() {
        return keyRetention;
    }

    void recordCause(Cause cause) {
        causes.add(cause);
    }

    void recordCall(Call call, RequestDigest requestDigest) {
        if (call.kind() == Request.Kind.SUBMIT) {
            submissions.put(requestDigest.encoded(), call);
            Call earlier =
                    submissionsByPrefix.putIfAbsent(requestDigest.encoded().slice(0, PREFIX_BYTES), call);
            check(
                    earlier == null || earlier.equals(call),
                    "durable_true_entry",
                    () -> call + " has the request digest of " + earlier);
        } else if (call.kind() == Request.Kind.CANCEL) {
            cancelledKeys.add(call.key());
        }
    }

    /** Status 202. */
    void recordAcceptance(Call call) {
        acceptedKeys.add(call.key());
    }

    void recordReplay(EntryLeaf leaf) {
        replayedOrdinals.add(leaf.ordinal());
    }

    boolean isAccepted(String key) {
        return acceptedKeys.contains(key);
    }

    int countEntries(String key) {
        return listEntries(key).size();
    }

    void checkEntry(Receipt receipt) {
        EntryLeaf leaf = receipt.leaf();
        context.coverage()
                .incrementCount("durable_entries_" + leaf.kind().name().toLowerCase(Locale.ROOT));
        if (leaf.kind() == EntryKind.REVOCATION) {
            revocation = receipt;
        }
        SessionStart start = leaf.attributes().getSessionStart();
        if (start != null) {
            boolean isChecked = ledger.getChanges().getCommittee().getRules().hasCheckedSessions()
                    && CheckedSession.isRequestedBy(start.sessionId());
            firstCheckedOrdinal = isChecked ? leaf.ordinal() + 1 : 0;
        }
        Call call = findSubmission(leaf);
        context.traceEvent(() -> "durable entry " + leaf + " of " + call);
        if (!leaf.kind().usesGatewaySequence()) {
            return;
        }
        if (call == null || !isRequested(receipt, call)) {
            throw new InvariantViolation("durable_true_entry", "no caller has requested " + leaf);
        }
        KeyEntry retained = findRetainedEntry(call.key(), getBlockMillis(receipt));
        if (retained != null) {
            throw new InvariantViolation(
                    "durable_one_entry",
                    "key=" + call.key() + " has " + retained.receipt().leaf() + " and " + leaf);
        }
        if (!listEntries(call.key()).isEmpty()) {
            context.coverage().incrementCount("durable_keys_reused_after_retention");
        }
        entriesByKey
                .computeIfAbsent(call.key(), unusedKey -> new ArrayList<>())
                .add(new KeyEntry(receipt, call.payload()));
    }

    /** Status 200. */
    void checkOutcome(Call call, Outcome outcome) {
        context.coverage()
                .incrementCount("durable_answers_" + outcome.status().name().toLowerCase(Locale.ROOT));
        EntryLeaf leaf = outcome.receipt().leaf();
        boolean isKeysEntry = listEntries(call.key()).stream()
                .anyMatch(entry -> isSameReceipt(entry.receipt(), outcome.receipt())
                        && (call.kind() != Request.Kind.SUBMIT
                                || entry.payload().equals(call.payload())));
        boolean isTrue = switch (outcome.status()) {
            case FINAL -> isKeysEntry && leaf.kind() == EntryKind.INSTRUCTION;
            case CANCELLED -> isKeysEntry && leaf.kind() == EntryKind.CANCELLATION && !leaf.isExpiry();
            case EXPIRED -> isKeysEntry && leaf.isExpiry();
            case UNDELIVERABLE -> isKeysEntry && leaf.kind() == EntryKind.UNDELIVERABLE;
            case REVOKED ->
                revocation != null
                        && isSameReceipt(revocation, outcome.receipt())
                        && findRetainedEntry(call.key(), getNewestBlockMillis()) == null;
            case CONFLICT -> false;
        };
        check(isTrue, "durable_true_answer", () -> call + " has status=" + outcome.status() + " with " + leaf);
    }

    /**
     * Returns false if the caller must repeat the call.
     *
     * @param wasAccepted whether the key had status 202 before the call was sent
     * @param entryCount the number of its entries at that time
     */
    boolean checkRefusal(Call call, Throwable refusal, boolean wasAccepted, int entryCount) {
        String answer;
        boolean isTrue;
        boolean mayHideEntries = causes.contains(Cause.PRUNING) || causes.contains(Cause.SECOND_SECRET);
        boolean mayLackRows = causes.contains(Cause.STALE_JOURNAL);
        switch (refusal) {
            case KeyConflictException _ -> {
                answer = "conflict";
                isTrue = revocation != null
                        || listEntries(call.key()).stream()
                                .anyMatch(entry -> !entry.payload().equals(call.payload()));
            }
            case AmbiguousKeyException _ -> {
                answer = "ambiguous";
                isTrue = (call.kind() == Request.Kind.SUBMIT && hasExpiredReplay(call.key(), entryCount))
                        || (mayHideEntries && (mayLackRows || causes.contains(Cause.CLOCK_STEP) || revocation != null));
            }
            case ClientException error
            when error.getCode() == ErrorCode.PRUNED -> {
                answer = "pruned";
                isTrue = mayHideEntries;
            }
            case ClientException error
            when error.getCode() == ErrorCode.NOT_FOUND -> {
                answer = "not_found";
                boolean isForgotten = !listEntries(call.key()).isEmpty()
                        ? findRetainedEntry(call.key(), getNewestBlockMillis()) == null
                        : mayHideEntries || revocation != null;
                boolean wasDecided = entryCount > 0
                        && getNewestBlockMillis()
                                <= getBlockMillis(listEntries(call.key())
                                                .get(entryCount - 1)
                                                .receipt())
                                        + keyRetention.toMillis();
                isTrue = call.kind() != Request.Kind.SUBMIT
                        && !wasDecided
                        && (!wasAccepted || mayLackRows || isForgotten);
            }
            case ClientException error
            when error.getCode() == ErrorCode.UNAVAILABLE || error.getCode() == ErrorCode.OVERLOADED -> {
                return false;
            }
            default -> throw new InvariantViolation("durable_true_answer", call + " has failed", refusal);
        }
        context.coverage().incrementCount("durable_answers_" + answer);
        check(isTrue, "durable_true_answer", () -> call + " has " + refusal + " with causes=" + causes);
        return true;
    }

    /** An instance may exit only for an instance with another journal. */
    void checkExit(IllegalStateException exit) {
        boolean isJustified = causes.contains(Cause.SECOND_JOURNAL)
                && String.valueOf(exit.getMessage()).contains("another process has used the gateway key");
        if (!isJustified) {
            throw new InvariantViolation("durable_no_false_exit", exit.toString(), exit);
        }
        context.coverage().incrementCount("durable_exits");
    }

    /** Returns a key with status 202 that an intact journal has yet to decide without a further call, or null if there is none. */
    @Nullable
    String findUndecidedKey() {
        return causes.isEmpty() && revocation == null
                ? acceptedKeys.stream()
                        .filter(key -> listEntries(key).isEmpty())
                        .findFirst()
                        .orElse(null)
                : null;
    }

    /**
     * A journal that has read an outcome in a replay cannot know when its retention began. An entry that a later one had replaced
     * before the call counts only if instances have run with different journals.
     */
    private boolean hasExpiredReplay(String key, int entryCount) {
        return listEntries(key).stream()
                .skip(causes.contains(Cause.SECOND_JOURNAL) ? 0 : Math.max(0, entryCount - 1))
                .map(KeyEntry::receipt)
                .anyMatch(receipt -> replayedOrdinals.contains(receipt.leaf().ordinal())
                        && getBlockMillis(receipt) + keyRetention.toMillis() < getNewestBlockMillis());
    }

    /** Every byte of the request digest counts: a read ordinal must be in the entry's session, and at most its ordinal. */
    private @Nullable Call findSubmission(EntryLeaf leaf) {
        Bytes digest = leaf.attributes().getRequestDigest();
        if (firstCheckedOrdinal == 0 || !leaf.attributes().hasSessionRequestDigest()) {
            return submissions.get(digest);
        }
        long readOrdinal = new ByteReader(digest.slice(PREFIX_BYTES, Integer.BYTES)).readInt();
        return readOrdinal >= firstCheckedOrdinal && readOrdinal <= leaf.ordinal()
                ? submissionsByPrefix.get(digest.slice(0, PREFIX_BYTES))
                : null;
    }

    private boolean isRequested(Receipt receipt, Call call) {
        boolean isLate = call.deadline() != null
                && getBlockMillis(receipt) > call.deadline().toEpochMilli();
        if (receipt.leaf().kind() == EntryKind.INSTRUCTION) {
            return !isLate && receipt.leaf().payloadDigest().equals(EntryLeaf.computePayloadDigest(call.payload()));
        }
        return receipt.leaf().kind() == EntryKind.CANCELLATION
                && (receipt.leaf().isExpiry() ? isLate : cancelledKeys.contains(call.key()));
    }

    private @Nullable KeyEntry findRetainedEntry(String key, long blockMillis) {
        return listEntries(key).stream()
                .filter(entry -> blockMillis <= getBlockMillis(entry.receipt()) + keyRetention.toMillis())
                .findFirst()
                .orElse(null);
    }

    private List<KeyEntry> listEntries(String key) {
        return entriesByKey.getOrDefault(key, List.of());
    }

    private long getNewestBlockMillis() {
        return Objects.requireNonNull(ledger.findLastHeader()).timestampMillis();
    }

    private static boolean isSameReceipt(Receipt expected, Receipt actual) {
        return expected.leaf().equals(actual.leaf())
                && expected.merklePath().equals(actual.merklePath())
                && expected.checkpoint().header().equals(actual.checkpoint().header());
    }

    private static long getBlockMillis(Receipt receipt) {
        return receipt.checkpoint().header().timestampMillis();
    }

    private static void check(boolean condition, String invariant, Supplier<String> detail) {
        if (!condition) {
            throw new InvariantViolation(invariant, detail.get());
        }
    }
}
