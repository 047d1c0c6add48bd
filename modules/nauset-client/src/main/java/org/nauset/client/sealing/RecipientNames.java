package org.nauset.client.sealing;

import com.google.common.base.Splitter;
import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.protocol.control.Epoch;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.genesis.Member;
import org.nauset.protocol.grpc.ErrorCode;

/** Turns a list such as {@code bank-7,index:9} into member indexes. */
public final class RecipientNames {
    private static final Pattern INDEX_FORMAT = Pattern.compile("index:([0-9]{1,4})");
    private static final Pattern NAME_FORMAT = Pattern.compile("\\P{C}{1,1024}");

    private RecipientNames() {}

    /**
     * Resolves names only in a confirmed epoch, because up to release 0.4.0 a change could pass a name to another member. A former
     * name resolves to the last member that had it, so that the retry of an earlier payment finds its outcome; sealing refuses a new
     * one for a removed member. The result is already complete if list has only indexes, or known names while the epoch is confirmed.
     * It fails with MALFORMED if the list is invalid, or once a quorum has confirmed that no epoch has that name, and with
     * UNAVAILABLE if the epoch cannot be confirmed.
     */
    public static CompletableFuture<Set<Integer>> resolveRecipients(
            ClientContext context, Credentials credentials, String list) {
        try {
            List<String> names = parseList(list);
            return confirmEpoch(context, credentials, names).handle((result, failure) -> {
                // A revoked key pays nobody, and its refusals have reported an epoch from its revocation on.
                if (failure != null && !isRevocation(failure)) {
                    throw failure instanceof CompletionException wrapper ? wrapper : new CompletionException(failure);
                }
                return resolveNames(context.getEpochChain().getEpochs(), names);
            });
        } catch (ClientException exception) {
            return CompletableFuture.failedFuture(exception);
        }
    }

    /**
     * The distinct results that {@link #resolveRecipients} has had for list in any epoch, the newest first. There are several if a
     * name has passed to another member.
     */
    public static List<Set<Integer>> listResolutions(ClientContext context, String list) {
        List<String> names = parseList(list);
        List<Epoch> epochs = context.getEpochChain().getEpochs();
        Set<Set<Integer>> resolutions = new LinkedHashSet<>();
        for (int epochCount = epochs.size(); epochCount > 0; epochCount--) {
            try {
                resolutions.add(resolveNames(epochs.subList(0, epochCount), names));
            } catch (ClientException exception) {
                // The list was refused in that epoch, so no instruction has it.
            }
        }
        return List.copyOf(resolutions);
    }

    /** @throws ClientException MALFORMED unless list has 1 to 8 comma-separated elements that can each name a member */
    public static List<String> parseList(String list) {
        List<String> names = Splitter.on(',')
                .trimResults()
                .limit(Attributes.MAX_RECIPIENT_COUNT + 1)
                .splitToList(list);
        if (names.size() > Attributes.MAX_RECIPIENT_COUNT || !names.stream().allMatch(NAME_FORMAT.asMatchPredicate())) {
            throw new ClientException(
                    ErrorCode.MALFORMED,
                    "the recipients are invalid; expected 1 to " + Attributes.MAX_RECIPIENT_COUNT
                            + " member names or index:N, separated by commas");
        }
        return names;
    }

    private static CompletableFuture<?> confirmEpoch(
            ClientContext context, Credentials credentials, List<String> names) {
        List<Epoch> epochs = context.getEpochChain().getEpochs();
        if (names.stream().anyMatch(name -> findIndexes(epochs, name).size() != 1)) {
            return context.getKeyDirectoryClient().fetchConfirmedDirectory(credentials);
        }
        // An index is never assigned twice.
        return names.stream().allMatch(INDEX_FORMAT.asMatchPredicate())
                ? CompletableFuture.completedFuture(null)
                : context.getKeyDirectoryClient().fetchCurrentDirectory(credentials);
    }

    private static boolean isRevocation(Throwable failure) {
        return Throwables.getRootCause(failure) instanceof ClientException error
                && error.getCode() == ErrorCode.REVOKED;
    }

    private static Set<Integer> resolveNames(List<Epoch> epochs, List<String> names) {
        Set<Integer> recipients = new TreeSet<>();
        for (String name : names) {
            List<Integer> indexes = findIndexes(epochs, name);
            if (indexes.isEmpty()) {
                throw new ClientException(
                        ErrorCode.MALFORMED,
                        "recipient=" + name + " is not a member; expected a member's name or index:N");
            } else if (indexes.size() > 1) {
                throw new ClientException(
                        ErrorCode.MALFORMED,
                        "recipient=" + name + " is the name of memberIndexes=" + indexes + "; expected index:N");
            }
            recipients.addAll(indexes);
        }
        return recipients;
    }

    /** The members with that name in the newest epoch that has any. */
    private static List<Integer> findIndexes(List<Epoch> epochs, String name) {
        Matcher matcher = INDEX_FORMAT.matcher(name);
        if (matcher.matches()) {
            int index = Integer.parseInt(matcher.group(1));
            return index < Member.MAX_MEMBER_COUNT ? List.of(index) : List.of();
        }
        for (Epoch epoch : Lists.reverse(epochs)) {
            List<Integer> indexes = epoch.committee().members().stream()
                    .filter(member -> member.name().equals(name))
                    .map(Member::memberIndex)
                    .toList();
            if (!indexes.isEmpty()) {
                return indexes;
            }
        }
        return List.of();
    }
}
