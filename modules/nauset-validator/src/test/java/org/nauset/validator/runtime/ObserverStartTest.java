package org.nauset.validator.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Defaults;
import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.protocol.control.Proposal;
import org.nauset.protocol.control.ProposalBuilder;
import org.nauset.protocol.control.SampleChange;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.validator.config.ObserverSettings;
import org.nauset.validator.config.TestConfigFiles;
import org.nauset.validator.config.ValidatorConfig;
import org.nauset.validator.peer.ObserverTransport;

class ObserverStartTest {
    @Test
    void startsAlthoughItCannotStoreAnImportedProof(@TempDir Path directory) throws IOException {
        ValidatorConfig config = ValidatorConfig.read(
                TestConfigFiles.writeValidator(directory, SampleChange.CLUSTER, 0, "min_free_disk_bytes = 0\n"));
        Proposal proposal = new ProposalBuilder(SampleChange.EPOCH.committee(), 0).build();
        // The temporary file of the proof cannot be created.
        Files.createDirectories(directory.resolve("proofs/proof-1.tmp/obstacle"));
        ObserverSettings settings = new ObserverSettings(
                config.genesis(),
                0,
                Ed25519Keys.createSigningKey(new byte[32]),
                directory.resolve("proofs"),
                List.of(SampleChange.createProof(SampleChange.approveProposal(proposal, 7), 10)),
                TestSupport.findFreeAddress(),
                TestSupport.findFreeAddress(),
                config.storage(),
                config.threadCounts(),
                /* isDemoted= */ true);
        ObserverTransport transport = Reflection.newProxy(
                ObserverTransport.class, (_, method, _) -> Defaults.defaultValue(method.getReturnType()));

        try (Observer observer = Observer.start(settings, (_, _) -> transport)) {
            assertThat(observer.getStatus().getCommittee().epoch()).isZero();
        }
    }
}
