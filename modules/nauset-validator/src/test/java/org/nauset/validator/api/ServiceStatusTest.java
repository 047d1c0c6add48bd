package org.nauset.validator.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.port.BackfillStatus;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.consensus.port.EpochStatus;
import org.nauset.consensus.port.ForwardingStatus;
import org.nauset.consensus.port.MaintenanceStatus;
import org.nauset.protocol.control.ChangeState;
import org.nauset.protocol.control.SampleChange;

/** Seven validators in round 10. The units of validator 3 are old, 4 is muted, and 5 is not connected. */
class ServiceStatusTest {
    @Test
    void reportsTheConnectedPeersWithRecentUnitsAsActive() {
        assertThat(createStatus(999).findActiveMembers().stream()).containsExactly(1, 2, 6);
    }

    @Test
    void reportsNoActiveMemberDuringAPause() {
        assertThat(createStatus(1000).findActiveMembers().stream()).isEmpty();
    }

    private static ServiceStatus createStatus(long millisSinceCheckpoint) {
        CoreStatus core = new CoreStatus(
                CoreStatus.Phase.ACTIVE,
                10,
                10,
                7,
                7,
                0,
                7,
                BackfillStatus.EMPTY,
                MaintenanceStatus.STARTING,
                ForwardingStatus.EMPTY,
                millisSinceCheckpoint,
                /* newestRounds= */ List.of(10L, 11L, 8L, 7L, 10L, 10L, 10L),
                /* mutedValidators= */ List.of(4),
                0,
                0,
                0,
                0,
                0,
                0,
                List.of(),
                Map.of(),
                /* isOwnUnitPending= */ false);
        EpochStatus epoch =
                new EpochStatus(SampleChange.EPOCH, EpochStatus.Role.VOTING, ChangeState.INITIAL, false, false);
        return new ServiceStatus(core, epoch, /* connectedPeers= */ List.of(1, 2, 3, 4, 6), 0, 0, false, false);
    }
}
