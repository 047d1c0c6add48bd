package org.nauset.client.internal.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.nauset.client.fake.StalledClusterPorts;
import org.nauset.protocol.control.ProposalBuilder;
import org.nauset.protocol.control.SampleChange;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.genesis.Member;

/** An idle gateway of member 0, whose committee of 16 changes. */
final class CommitteeChangeTest {
    private static final long SETTLING_MILLIS = 60_000;

    private final StalledClusterPorts ports = new StalledClusterPorts();
    private final ProposalBuilder proposal = new ProposalBuilder(ports.getCommittee(), 0);
    private final LinkPool pool =
            new LinkPool(ports, ports.getDirectory(), 1, link -> new GatewayConnection.Listener() {}, link -> {});

    @BeforeEach
    void maintainLinks() {
        for (long endMillis = ports.getMillis() + SETTLING_MILLIS; ports.getMillis() < endMillis; ) {
            ports.runUntil(
                    Math.min(endMillis, pool.maintainLinks(LinkPool.Demand.NONE, 0, 0, 0, 1000, ports.getMillis())));
        }
    }

    @Test
    void keepsEveryLinkAfterARefresh() {
        changeCommittee();
        maintainLinks();
        assertThat(ports.listDialedValidators()).hasSize(7);
    }

    @Test
    void closesTheLinksToRemovedAndAbsentValidatorsAtOnce() {
        int removedIndex = ports.listConnectedValidators().get(1);
        proposal.removeMember(removedIndex).setAbsentMembers(List.of(0));
        changeCommittee();
        assertThat(ports.listConnectedValidators()).hasSize(5).doesNotContain(0, removedIndex);
        maintainLinks();
        assertThat(ports.listConnectedValidators()).hasSize(7).doesNotContain(0, removedIndex);
    }

    @Test
    void movesStandbysToAddedValidators() {
        IntStream.range(16, 150).mapToObj(SampleChange::createMember).forEach(proposal::putMember);
        changeCommittee();
        maintainLinks();
        assertThat(ports.listConnectedValidators())
                .hasSize(7)
                .contains(0)
                .filteredOn(index -> index >= 16)
                .hasSizeGreaterThan(3);
    }

    @Test
    void reconnectsToAValidatorWhoseKeyWasReplaced() {
        Member home = ports.getCommittee().members().get(0);
        proposal.putMember(home.withKeys(Bytes.wrap(SampleChange.createKey(1).getPublicKey()), home.memberPublicKey()));
        changeCommittee();
        maintainLinks();
        assertThat(ports.listDialedValidators()).hasSize(8).startsWith(0).endsWith(0);
        assertThat(ports.listConnectedValidators()).hasSize(7).containsOnlyOnce(0);
    }

    private void changeCommittee() {
        ports.setCommittee(proposal.build().committee());
        pool.changeDirectory(ports.getDirectory(), ports.getMillis());
    }
}
