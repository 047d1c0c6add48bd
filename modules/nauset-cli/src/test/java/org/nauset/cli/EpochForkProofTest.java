package org.nauset.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.protocol.control.Proposal;
import org.nauset.protocol.control.ProposalBuilder;
import org.nauset.protocol.control.SampleChange;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.file.EpochProofFile;
import org.nauset.protocol.file.GenesisFile;
import org.nauset.protocol.genesis.Genesis;

class EpochForkProofTest {
    @TempDir
    Path directory;

    @Test
    void namesAnAddedMemberAndVerifiesWithTheGenesisAlone() throws Exception {
        Genesis genesis = SampleChange.CLUSTER.genesis();
        GenesisFile.write(directory.resolve("genesis.json"), genesis);
        Proposal proposal = new ProposalBuilder(genesis.createCommittee(), 0)
                .removeMember(0)
                .putMember(SampleChange.createMember(9))
                .build();
        EpochChain epochs = EpochChain.create(genesis)
                .appendTrusted(SampleChange.createProof(SampleChange.approveProposal(proposal, 5), 3));
        Path epochsFile = directory.resolve("epochs.json");
        EpochProofFile.write(epochsFile, epochs);
        Path data = TestLog.writeForkProof(directory.resolve("data"), genesis, 1, 6, SampleChange.createKey(18));

        runCommand("", "export", "--data-dir=" + data).assertFailure("needs --epochs");
        String line = runCommand("", "export", "--data-dir=" + data, "--epochs=" + epochsFile)
                .assertSuccess()
                .output();
        assertThat(runCommand(line, "verify", "-").assertSuccess().output()).contains("\"validators\":[9]");
        runCommand(line.replace("\"epoch\":1", "\"epoch\":0"), "verify", "-").assertFailure("name=bank-9, epoch=1");
    }

    private CommandResult runCommand(String input, String... arguments) throws Exception {
        List<String> allArguments = new ArrayList<>(List.of(arguments));
        allArguments.addFirst("forks");
        allArguments.add("--genesis=" + directory.resolve("genesis.json"));
        return CommandResult.runCommand(directory, input, allArguments.toArray());
    }
}
