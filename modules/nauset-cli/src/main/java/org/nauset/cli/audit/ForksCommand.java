package org.nauset.cli.audit;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import org.nauset.admin.CommandException;
import org.nauset.admin.audit.ProvenFork;
import org.nauset.admin.audit.ValidatorSource;
import org.nauset.cli.EpochsOption;
import org.nauset.cli.StandardOutput;
import org.nauset.cli.client.LineFiles;
import org.nauset.client.ClientException;
import org.nauset.consensus.port.SecretStoreException;
import org.nauset.protocol.crypto.NativeKeyDecoder;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.epoch.EpochProof;
import org.nauset.protocol.file.GenesisFile;
import org.nauset.protocol.file.JsonDocuments;
import org.nauset.protocol.unit.ForkProof;
import org.nauset.storage.StorageException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nauset forks}. */
@Command(name = "forks", description = "Works with the proofs that a validator signed two units for one round.")
public final class ForksCommand {
    /** Holds the proofs of about 300 epochs of 150 validators. */
    private static final int MAX_LINE_BYTES = 32 << 20;

    record ForkerLine(int validator, String name, int epoch, long round, List<String> heldBy) {}

    /** @param epochProofs lead from the genesis to epoch, so that the line verifies with the genesis alone */
    record ProofLine(int validator, String name, int epoch, long round, Bytes proof, List<Bytes> epochProofs) {
        /** @throws MalformedException if proof is invalid */
        static ProofLine verifyProof(EpochChain epochs, ForkProof proof) {
            ProvenFork fork = ProvenFork.verifyProof(epochs, proof);
            int epoch = fork.epoch().getNumber();
            ByteWriter writer = new ByteWriter();
            proof.write(writer);
            return new ProofLine(
                    fork.getForker().memberIndex(),
                    fork.getForker().name(),
                    epoch,
                    proof.first().getHeader().round(),
                    writer.toBytes(),
                    epochs.getProofs().stream()
                            .limit(epoch)
                            .map(EpochProof::encode)
                            .toList());
        }
    }

    record ResultLine(long verifiedCount, List<Integer> validators) {}

    @Command(
            name = "list",
            description = "Prints each proven forker, and the sources that hold a proof against it.",
            footer = "%nEach line has `validator`, `name`, `epoch`, `round` and `held_by`. A running validator"
                    + " reports only its current epoch, and a directory holds all epochs.")
    void listForkers(@Mixin SourceOptions sourceOptions, @Mixin EpochsOption epochsOption) {
        printEvidence(
                sourceOptions,
                epochsOption,
                (line, sourceNames) ->
                        new ForkerLine(line.validator(), line.name(), line.epoch(), line.round(), sourceNames));
    }

    @Command(
            name = "export",
            description = "Prints one proof per forker and epoch, for forks verify.",
            footer = "%nIf a source fails, the command prints the other sources' proofs and then fails.")
    void exportProofs(@Mixin SourceOptions sourceOptions, @Mixin EpochsOption epochsOption) {
        printEvidence(sourceOptions, epochsOption, (line, _) -> line);
    }

    @Command(name = "verify", description = "Verifies exported proofs offline. Fails at the first invalid line.")
    void verifyProofs(
            @Option(names = "--genesis", required = true, paramLabel = "FILE", description = "The genesis file.")
                    Path genesisFile,
            @Parameters(paramLabel = "PROOFS", description = "The output of forks export, or - for standard input.")
                    Path proofsFile)
            throws IOException {
        EpochChain genesisChain = EpochChain.create(GenesisFile.read(genesisFile));
        Set<Integer> forkers = new TreeSet<>();
        long verifiedCount = LineFiles.verifyLines(
                proofsFile, MAX_LINE_BYTES, "fork proof", json -> forkers.add(verifyLine(genesisChain, json)));
        StandardOutput.printLine(new ResultLine(verifiedCount, List.copyOf(forkers)));
    }

    /** Returns the forker. */
    private static int verifyLine(EpochChain genesisChain, String json) {
        Map<String, Object> fields = JsonDocuments.parseFields(json);
        // Release 0.1.0 exported neither field.
        fields.putIfAbsent("epoch", 0);
        fields.putIfAbsent("epoch_proofs", List.of());
        ProofLine line = JsonDocuments.parseDocument(JsonDocuments.formatDocument(fields, false), ProofLine.class);
        EpochChain epochs = genesisChain;
        for (Bytes encoded : line.epochProofs()) {
            epochs = epochs.append(EpochProof.decode(encoded), new NativeKeyDecoder());
        }
        ProofLine provenLine = ProofLine.verifyProof(epochs, ByteReader.decode(line.proof(), ForkProof::read));
        if (!line.equals(provenLine)) {
            throw new MalformedException(
                    "the fields differ from the proof; expected validator=%s, name=%s, epoch=%s and round=%s"
                            .formatted(
                                    provenLine.validator(), provenLine.name(), provenLine.epoch(), provenLine.round()));
        }
        return line.validator();
    }

    /** A source that fails hides no other source's proof. */
    private static void printEvidence(
            SourceOptions sourceOptions,
            EpochsOption epochsOption,
            BiFunction<ProofLine, List<String>, Object> lineFactory) {
        sourceOptions.useSources(0, (genesis, sources) -> {
            EpochChain epochs = epochsOption.readEpochs(genesis);
            Map<ProofLine, List<String>> sourceNames =
                    new TreeMap<>(Comparator.comparingInt(ProofLine::validator).thenComparingInt(ProofLine::epoch));
            List<String> failures = new ArrayList<>();
            for (ValidatorSource source : sources) {
                try {
                    List<ForkProof> proofs = source.readForkProofs();
                    epochs = Collections.max(
                            List.of(epochs, source.readEpochs()),
                            Comparator.comparingInt(chain -> chain.getProofs().size()));
                    for (ForkProof proof : proofs) {
                        sourceNames
                                .computeIfAbsent(ProofLine.verifyProof(epochs, proof), _ -> new ArrayList<>())
                                .add(source.getName());
                    }
                } catch (ClientException | MalformedException | StorageException | SecretStoreException e) {
                    failures.add(source.getName() + ": " + e.getMessage());
                }
            }
            try (StandardOutput output = new StandardOutput()) {
                sourceNames.forEach((line, names) -> output.writeJsonLine(lineFactory.apply(line, names)));
            }
            if (!failures.isEmpty()) {
                throw new CommandException("%s of %s sources failed; %s"
                        .formatted(failures.size(), sources.size(), String.join("; ", failures)));
            }
        });
    }
}
