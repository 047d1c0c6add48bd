package org.nauset.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.admin.cluster.ClusterLayout;
import org.nauset.admin.cluster.TestClusterWriter;
import org.nauset.admin.validator.ValidatorJoin;
import org.nauset.protocol.control.Proposal;
import org.nauset.protocol.control.ProposalBuilder;
import org.nauset.protocol.control.SampleChange;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.file.EpochProofFile;
import org.nauset.protocol.file.GenesisFile;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.genesis.Member;

final class JoinCommandTest {
    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheKeyOfAnEpochThatTheValidatorHasNotStored(boolean usesEpochsOption) throws Exception {
        ClusterLayout layout = new ClusterLayout(directory);
        GenesisFile.write(layout.getGenesisFile(), SampleChange.CLUSTER.genesis());
        TestClusterWriter.writeValidatorFiles(
                layout, SampleChange.CLUSTER, 1, NetworkAddress.parse("127.0.0.1:1"), Map.of());
        Bytes replacementKey = Bytes.wrap(ValidatorJoin.addReplacementKey(
                        layout.getValidatorKeyDirectory(1).resolve("epochs"))
                .getPublicKey());
        Member member = SampleChange.EPOCH.committee().members().get(1);
        Proposal proposal = new ProposalBuilder(SampleChange.EPOCH.committee(), 0)
                .putMember(member.withKeys(replacementKey, member.memberPublicKey()))
                .build();
        Path epochFile = layout.getValidatorDirectory(1).resolve(usesEpochsOption ? "exported.json" : "epochs.json");
        EpochProofFile.write(
                epochFile,
                EpochChain.create(SampleChange.CLUSTER.genesis())
                        .appendTrusted(SampleChange.createProof(SampleChange.approveProposal(proposal, 5), 9)));
        List<String> arguments = new ArrayList<>(List.of(
                "validator",
                "join",
                "--config=" + layout.getValidatorConfigFile(1),
                "--keep-validator-key",
                "--peer-address=127.0.0.1:2",
                "--client-address=127.0.0.1:3",
                "--new-member-key=" + directory.resolve("new-member.key")));
        if (usesEpochsOption) {
            arguments.add("--epochs=" + epochFile);
        }

        CommandResult result =
                CommandResult.runCommand(directory, "", arguments.toArray()).assertSuccess();

        assertThat(result.parseLines().getFirst().get("validator_public_key").asText())
                .isEqualTo(replacementKey.toHex());
    }
}
