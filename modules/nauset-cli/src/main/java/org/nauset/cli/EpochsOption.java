package org.nauset.cli;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.admin.MemberProfile;
import org.nauset.admin.validator.StoredEpochs;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.file.EpochProofFile;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.genesis.Member;
import picocli.CommandLine.Option;

/** The {@code --epochs} option, as a picocli mixin. */
public final class EpochsOption {
    @Option(
            names = "--epochs",
            paramLabel = "PATH",
            description =
                    "Epoch proofs: the file of `reconfigure status --export-epochs`, or a validator's keys/epochs.")
    @Nullable
    Path path;

    public boolean isGiven() {
        return path != null;
    }

    /** Only epoch 0, if the option is not given. */
    public EpochChain readEpochs(Genesis genesis) {
        if (path == null) {
            return EpochChain.create(genesis);
        }
        return Files.isDirectory(path)
                ? StoredEpochs.readKeyDirectory(path, genesis)
                : EpochProofFile.read(path, genesis);
    }

    /** Like {@link MemberProfile#findMemberIndex(List, String)}, for members that are known only from {@link #readEpochs}. */
    public static int findMemberIndex(List<Member> members, String nameOrIndex) {
        return MemberProfile.findMemberIndex(
                members, nameOrIndex, ". An added member needs --epochs with a file that was exported after it joined");
    }
}
