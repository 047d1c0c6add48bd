package org.nauset.cli.audit;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import org.nauset.cli.CommandException;
import org.nauset.cli.StandardOutput;
import org.nauset.cli.client.LineFiles;
import org.nauset.client.ClientException;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.file.GenesisFile;
import org.nauset.protocol.file.JsonDocuments;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.unit.ForkProof;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code nauset forks}. */
@Command(name = "forks", description = "Works with the proofs that a validator signed two units for one round.")
public final class ForksCommand {
    /** Two headers with 256 weak parents each take 44,000 hexadecimal digits. */
    private static final int MAX_LINE_BYTES = 64 << 10;

    record ForkerLine(int validator, String name, long round, List<String> heldBy) {}

    record ProofLine(int validator, String name, long round, Bytes proof) {
        static ProofLine fromProof(Genesis genesis, ForkProof proof) {
            ByteWriter writer = new ByteWriter();
            proof.write(writer);
            return new ProofLine(
                    proof.getForker(),
                    genesis.members().get(proof.getForker()).name(),
                    proof.first().getHeader().round(),
                    writer.toBytes());
        }
    }

    record ResultLine(long verifiedCount, List<Integer> validators) {}

    private record Evidence(ProofLine line, List<String> sourceNames) {}

    @Command(name = "list", description = "Prints each proven forker, and the sources that hold a proof against it.")
    void listForkers(@Mixin SourceOptions sourceOptions) {
        printEvidence(
                sourceOptions,
                (line, sourceNames) -> new ForkerLine(line.validator(), line.name(), line.round(), sourceNames));
    }

    @Command(name = "export", description = "Prints one proof per forker, for forks verify.")
    void exportProofs(@Mixin SourceOptions sourceOptions) {
        printEvidence(sourceOptions, (line, _) -> line);
    }

    @Command(name = "verify", description = "Verifies exported proofs offline. Fails at the first invalid line.")
    void verifyProofs(
            @Option(names = "--genesis", required = true, paramLabel = "FILE", description = "The genesis file.")
                    Path genesisFile,
            @Parameters(paramLabel = "PROOFS", description = "The output of forks export, or - for standard input.")
                    Path proofsFile)
            throws IOException {
        ClusterContext cluster = SourceOptions.createCluster(GenesisFile.read(genesisFile));
        Set<Integer> forkers = new TreeSet<>();
        long verifiedCount = LineFiles.verifyLines(
                proofsFile, MAX_LINE_BYTES, "fork proof", json -> forkers.add(verifyLine(cluster, json)));
        try (StandardOutput output = new StandardOutput()) {
            output.writeJsonLine(new ResultLine(verifiedCount, List.copyOf(forkers)));
        }
    }

    /** Returns the forker. */
    private static int verifyLine(ClusterContext cluster, String json) {
        ProofLine line = JsonDocuments.parseDocument(json, ProofLine.class);
        ForkProof proof = ByteReader.decode(line.proof(), ForkProof::read);
        proof.verifyProof(cluster.getSigningContext(), cluster.getValidatorKeys());
        ProofLine provenLine = ProofLine.fromProof(cluster.getClusterGenesis(), proof);
        if (!line.equals(provenLine)) {
            throw new MalformedException("the fields differ from the proof; expected validator=%s, name=%s and round=%s"
                    .formatted(provenLine.validator(), provenLine.name(), provenLine.round()));
        }
        return proof.getForker();
    }

    /** A source that fails hides no other source's proof. */
    private static void printEvidence(
            SourceOptions sourceOptions, BiFunction<ProofLine, List<String>, Object> lineFactory) {
        sourceOptions.useSources(0, (genesis, sources) -> {
            Map<Integer, Evidence> evidenceByForker = new TreeMap<>();
            List<String> failures = new ArrayList<>();
            for (ValidatorSource source : sources) {
                try {
                    for (ForkProof proof : source.readForkProofs()) {
                        evidenceByForker
                                .computeIfAbsent(
                                        proof.getForker(),
                                        _ -> new Evidence(ProofLine.fromProof(genesis, proof), new ArrayList<>()))
                                .sourceNames()
                                .add(source.getName());
                    }
                } catch (ClientException | MalformedException e) {
                    failures.add(source.getName() + ": " + e.getMessage());
                }
            }
            try (StandardOutput output = new StandardOutput()) {
                evidenceByForker
                        .values()
                        .forEach(evidence ->
                                output.writeJsonLine(lineFactory.apply(evidence.line(), evidence.sourceNames())));
            }
            if (!failures.isEmpty()) {
                throw new CommandException("%s of %s sources failed; %s"
                        .formatted(failures.size(), sources.size(), String.join("; ", failures)));
            }
        });
    }
}
