package org.nauset.client.sealing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.fake.MemberKeyrings;
import org.nauset.protocol.encoding.Bytes;

/** Four members, of which 0 and 2 have a key. Gateway 0 belongs to member 0. */
abstract class SealingFixture {
    static final Bytes PAYMENT = Bytes.wrap("pay 100".getBytes(UTF_8));
    static final Instruction SEALED = Instruction.createSealed(PAYMENT, Set.of(2));

    @TempDir
    Path directory;

    FakeCluster cluster;
    MemberKeyrings keyrings;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new FakeCluster(4, 2, List.of());
        cluster.getLedger().certifiesEmptyBlocks = true;
        keyrings = new MemberKeyrings(cluster, directory);
        keyrings.publishKeys(0, 2);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }
}
