package org.nauset.validator.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.grpc.GatewayStatus;
import org.nauset.protocol.grpc.GetGatewayStatusRequest;
import org.nauset.protocol.grpc.NausetGrpc.NausetStub;
import org.nauset.storage.disk.LocalDisk;

class EntryOwnersTest {
    private final Path dataDirectory;
    private EntryOwners owners;
    private boolean restartsBeforeEachCall = true;

    EntryOwnersTest(@TempDir Path dataDirectory) {
        this.dataDirectory = dataDirectory;
        owners = new EntryOwners(new LocalDisk(dataDirectory));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void assignsEachEntryToOneClaim(boolean hasRestarts) throws IOException {
        restartsBeforeEachCall = hasRestarts;

        assertThat(assignEntries(1, 5, 6)).isZero();
        assertThat(assignEntries(2, 6, 6)).isEqualTo(5);
        assertThat(assignEntries(1, 6, 6)).isEqualTo(6);
        assertThat(assignEntries(2, 8, 8)).isEqualTo(5);
        assertThat(assignEntries(1, 9, 9)).isEqualTo(8);
    }

    @Test
    void assignsNoFutureEntry() throws IOException {
        assertThat(assignEntries(1, 1000, 3)).isZero();
        assertThat(assignEntries(2, 4, 4)).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 28})
    void contestsAllExistingEntriesAfterDamage(int fileBytes) throws IOException {
        assignEntries(1, 5, 5);
        Files.write(dataDirectory.resolve("claims").resolve(Digest.ZERO.toHex()), new byte[fileBytes]);

        assertThat(assignEntries(2, 5, 7)).isEqualTo(7);
        assertThat(assignEntries(3, 8, 8)).isEqualTo(7);
    }

    @Test
    void assignsEntriesToAClaimWithoutAGrant() throws Exception {
        try (ApiFixture fixture = new ApiFixture()) {
            fixture.appendBlock(3, ApiFixture.getGateway(1));
            NausetStub stub = fixture.connectAs(ApiFixture.getGateway(1));

            assertThat(requestStatus(stub, 1, 0).getHasAssignedEntries()).isFalse();
            GatewayStatus status = requestStatus(stub, 2, 2);

            assertThat(status.getHasAssignedEntries()).isTrue();
            assertThat(status.getContestedEndOrdinal()).isZero();
            assertThat(requestStatus(stub, 1, 3).getContestedEndOrdinal()).isEqualTo(2);
        }
    }

    private static GatewayStatus requestStatus(NausetStub stub, long claimId, long ownEndOrdinal) throws Exception {
        GetGatewayStatusRequest request = GetGatewayStatusRequest.newBuilder()
                .setClaimId(claimId)
                .setOwnEndOrdinal(ownEndOrdinal)
                .build();
        return ApiFixture.startCall(stub::getGatewayStatus, request).takeResponse();
    }

    private long assignEntries(long claimId, long ownEndOrdinal, long nextOrdinal) throws IOException {
        if (restartsBeforeEachCall) {
            owners = new EntryOwners(new LocalDisk(dataDirectory));
        }
        return owners.assignEntries(Digest.ZERO, claimId, ownEndOrdinal, nextOrdinal);
    }
}
