package org.nauset.validator.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import org.junit.jupiter.api.Test;
import org.nauset.protocol.encoding.Digest;
import org.nauset.validator.api.fairness.Account;

class OutdatedClientsTest {
    private static final Account CLIENT = new Account(2, Digest.ZERO);

    private long nowNanos;
    private final OutdatedClients clients = new OutdatedClients(new Ticker() {
        @Override
        public long read() {
            return nowNanos;
        }
    });

    @Test
    void countsAClientDuringItsCallsAndForTheRetentionAfterThem() {
        clients.recordOutdatedCall(CLIENT);
        clients.recordOutdatedCall(CLIENT);
        clients.recordEndOfOutdatedCall(CLIENT);
        nowNanos += 2 * OutdatedClients.RETENTION.toNanos();
        assertThat(clients.countClients(2)).isOne();

        clients.recordEndOfOutdatedCall(CLIENT);
        nowNanos += OutdatedClients.RETENTION.toNanos() - 1;
        assertThat(clients.listMemberIndexes()).containsExactly(2);
        nowNanos++;
        assertThat(clients.listMemberIndexes()).isEmpty();
    }

    @Test
    void upgradeRemovesAClientOnlyOnceItsOutdatedCallsHaveEnded() {
        clients.recordOutdatedCall(CLIENT);
        clients.recordCurrentCall(CLIENT);
        assertThat(clients.countClients(2)).isOne();

        clients.recordEndOfOutdatedCall(CLIENT);
        clients.recordCurrentCall(CLIENT);
        assertThat(clients.countClients(2)).isZero();
    }
}
