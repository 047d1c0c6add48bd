package org.nauset.validator.api;

import com.google.common.base.Ticker;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import org.nauset.protocol.version.ProtocolRules;
import org.nauset.validator.api.fairness.Account;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The enrolled keys whose programs lack the required protocol version, and have an open or a recent call. Thread-safe. */
public final class OutdatedClients {
    /** Covers a program that runs once a day, such as an export. */
    static final Duration RETENTION = Duration.ofHours(25);

    private static final Logger LOGGER = LoggerFactory.getLogger(OutdatedClients.class);

    private final Ticker ticker;
    private final Multiset<Account> openCalls = HashMultiset.create();
    /** When each client without an open call ended its last one, in ascending order. */
    private final SequencedMap<Account, Long> endNanosByClient = new LinkedHashMap<>();
    /** The member index of each client in either collection. */
    private final Multiset<Integer> memberIndexes = HashMultiset.create();

    /** Each is logged once, so that no client can flood the log. Enrolment bounds the size. */
    private final Set<Account> loggedClients = new HashSet<>();

    OutdatedClients(Ticker ticker) {
        this.ticker = ticker;
    }

    public synchronized int countClients(int memberIndex) {
        removeExpiredClients();
        return memberIndexes.count(memberIndex);
    }

    synchronized List<Integer> listMemberIndexes() {
        removeExpiredClients();
        return memberIndexes.elementSet().stream().sorted().toList();
    }

    synchronized void recordOutdatedCall(Account client) {
        if (openCalls.add(client, 1) == 0 && endNanosByClient.remove(client) == null) {
            memberIndexes.add(client.memberIndex());
        }
        if (loggedClients.add(client)) {
            LOGGER.info(
                    "clientId={} of memberIndex={} lacks protocol_version={}; upgrade it before that version is activated",
                    client.keyId(),
                    client.memberIndex(),
                    ProtocolRules.REQUIRED_CLIENT_VERSION);
        }
    }

    synchronized void recordEndOfOutdatedCall(Account client) {
        if (openCalls.remove(client, 1) == 1) {
            endNanosByClient.put(client, ticker.read());
        }
        removeExpiredClients();
    }

    /** The client has been upgraded, unless an outdated program still has an open call with its key. */
    synchronized void recordCurrentCall(Account client) {
        if (endNanosByClient.remove(client) != null) {
            memberIndexes.remove(client.memberIndex());
        }
    }

    private void removeExpiredClients() {
        while (!endNanosByClient.isEmpty()
                && ticker.read() - endNanosByClient.firstEntry().getValue() >= RETENTION.toNanos()) {
            memberIndexes.remove(endNanosByClient.pollFirstEntry().getKey().memberIndex());
        }
    }
}
