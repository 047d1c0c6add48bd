package org.nauset.consensus.port;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.nauset.protocol.encoding.Bytes;

/** Each epoch has its own safety records, whose stored keys have the prefix "epoch-N/" unless N is 0. The signing record and those with PERSISTENT_PREFIX belong to all epochs. */
public final class SafetyRecordKeys {
    public static final String SIGNING_KEY = "signing";

    /** Release 0.4.0 deletes such a record unless it is in epoch 0. */
    public static final String PERSISTENT_PREFIX = "persistent/";

    public static final String FORK_PROOF_PREFIX = "fork/";
    private static final Pattern STORED_KEY = Pattern.compile("(?:epoch-(\\d+)/)?(.*)", Pattern.DOTALL);

    private record ParsedKey(int epoch, String name) {
        static ParsedKey parseKey(String storedKey) {
            MatchResult match =
                    STORED_KEY.matcher(storedKey).results().findFirst().orElseThrow();
            return new ParsedKey(match.group(1) == null ? 0 : Integer.parseInt(match.group(1)), match.group(2));
        }
    }

    private SafetyRecordKeys() {}

    public static String createStoredKey(int epoch, String key) {
        return epoch == 0 || isPersistent(key) ? key : "epoch-" + epoch + "/" + key;
    }

    /** The records of all epochs and of epoch, by their keys without the prefix. */
    public static Map<String, Bytes> selectRecords(Map<String, Bytes> storedRecords, int epoch) {
        Map<String, Bytes> records = new TreeMap<>();
        storedRecords.forEach((storedKey, value) -> {
            ParsedKey key = ParsedKey.parseKey(storedKey);
            if (key.epoch() == epoch || isPersistent(storedKey)) {
                records.put(key.name(), value);
            }
        });
        return Collections.unmodifiableMap(records);
    }

    public static boolean isForkProof(String storedKey) {
        return ParsedKey.parseKey(storedKey).name().startsWith(FORK_PROOF_PREFIX);
    }

    /** Fork proofs outlast their epoch, as evidence. */
    public static boolean isObsolete(String storedKey, int currentEpoch) {
        ParsedKey key = ParsedKey.parseKey(storedKey);
        return key.epoch() < currentEpoch && !isPersistent(storedKey) && !isForkProof(storedKey);
    }

    private static boolean isPersistent(String key) {
        return key.equals(SIGNING_KEY) || key.startsWith(PERSISTENT_PREFIX);
    }
}
