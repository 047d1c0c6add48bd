package org.nauset.client.sealing;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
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
    private static final int UNKNOWN = -1;

    private RecipientNames() {}

    /**
     * A former member's name resolves too, so that the retry of an earlier payment finds its outcome; sealing refuses a new one.
     * The result is already complete unless a name is unknown. It fails with MALFORMED if the list is invalid, or once a quorum
     * has confirmed that no epoch has that name.
     */
    public static CompletableFuture<Set<Integer>> resolveRecipients(
            ClientContext context, Credentials credentials, String list) {
        try {
            List<String> names = parseList(list);
            List<Epoch> epochs = context.getEpochChain().getEpochs();
            return areKnown(epochs, names)
                    ? CompletableFuture.completedFuture(resolveNames(epochs, names))
                    : context.getKeyDirectoryClient()
                            .fetchConfirmedDirectory(credentials)
                            .thenApply(directory ->
                                    resolveNames(context.getEpochChain().getEpochs(), names));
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

    private static boolean areKnown(List<Epoch> epochs, List<String> names) {
        return names.stream().allMatch(name -> findIndex(epochs, name) != UNKNOWN);
    }

    private static Set<Integer> resolveNames(List<Epoch> epochs, List<String> names) {
        Set<Integer> indexes = new TreeSet<>();
        for (String name : names) {
            int index = findIndex(epochs, name);
            if (index == UNKNOWN) {
                throw new ClientException(
                        ErrorCode.MALFORMED,
                        "recipient=" + name + " is not a member; expected a member's name or index:N");
            }
            indexes.add(index);
        }
        return indexes;
    }

    private static int findIndex(List<Epoch> epochs, String name) {
        Matcher matcher = INDEX_FORMAT.matcher(name);
        if (matcher.matches()) {
            int index = Integer.parseInt(matcher.group(1));
            return index < Member.MAX_MEMBER_COUNT ? index : UNKNOWN;
        }
        for (Epoch epoch : Lists.reverse(epochs)) {
            List<Integer> indexes = epoch.committee().members().stream()
                    .filter(member -> member.name().equals(name))
                    .map(Member::memberIndex)
                    .toList();
            if (indexes.size() > 1) {
                throw new ClientException(
                        ErrorCode.MALFORMED,
                        "recipient=" + name + " is the name of memberIndexes=" + indexes + "; expected index:N");
            } else if (indexes.size() == 1) {
                return indexes.get(0);
            }
        }
        return UNKNOWN;
    }
}
