package org.nauset.cli.audit;

import com.google.common.base.Splitter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.nauset.admin.UsageException;
import org.nauset.admin.audit.DirectorySource;
import org.nauset.admin.audit.RemoteSource;
import org.nauset.admin.audit.ValidatorSource;
import org.nauset.cli.ValidatorSelection;
import org.nauset.client.ClientConfig;
import org.nauset.client.ClientContext;
import org.nauset.client.Credentials;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.consensus.crypto.NativeSignatureSchemes;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.file.GenesisFile;
import org.nauset.protocol.genesis.Genesis;
import picocli.CommandLine.Option;

/** The options that select running validators, directories or both, as a picocli mixin. */
final class SourceOptions {
    @Option(
            names = "--config",
            paramLabel = "FILE",
            description = "A client's configuration, to query running validators.")
    @Nullable
    Path configFile;

    @Option(
            names = "--validator",
            paramLabel = "I",
            description = "With --config: query this validator. Repeatable; default: all.")
    List<Integer> validatorIndexes = new ArrayList<>();

    @Option(
            names = "--genesis",
            paramLabel = "FILE",
            description = "The genesis file, in place of --config, to work offline.")
    @Nullable
    Path genesisFile;

    @Option(
            names = "--data-dir",
            paramLabel = "DIR[:ARCHIVE]",
            description = "One validator's data directory, archive directory or both. Repeatable.")
    List<String> directoryLists = new ArrayList<>();

    static ClusterContext createCluster(Genesis genesis) {
        return new ClusterContext(genesis, new NativeSignatureSchemes());
    }

    /** The sources are valid until action returns. fromPosition applies to running validators. */
    void useSources(long fromPosition, BiConsumer<Genesis, List<ValidatorSource>> action) {
        if (configFile != null && genesisFile == null) {
            ClientConfig config = ClientConfig.read(configFile);
            try (ClientContext context = ClientContext.open(config)) {
                Genesis genesis = context.getGenesis();
                Credentials credentials = config.readCredentials(genesis, CallerRole.READER);
                List<ValidatorSource> sources = openDirectories(genesis);
                for (int index : ValidatorSelection.selectValidators(context, credentials, validatorIndexes)) {
                    sources.add(new RemoteSource(context, credentials, index, fromPosition));
                }
                action.accept(genesis, sources);
            }
        } else if (configFile == null
                && genesisFile != null
                && !directoryLists.isEmpty()
                && validatorIndexes.isEmpty()) {
            Genesis genesis = GenesisFile.read(genesisFile);
            action.accept(genesis, openDirectories(genesis));
        } else {
            throw new UsageException("expected either --config, or --genesis and --data-dir without --validator");
        }
    }

    private List<ValidatorSource> openDirectories(Genesis genesis) {
        ClusterContext cluster = createCluster(genesis);
        List<ValidatorSource> sources = new ArrayList<>();
        for (String directoryList : directoryLists) {
            List<Path> directories = Files.isDirectory(Path.of(directoryList))
                    ? List.of(Path.of(directoryList))
                    : Splitter.on(':')
                            .splitToStream(directoryList)
                            .map(Path::of)
                            .toList();
            sources.add(new DirectorySource(cluster, directories));
        }
        return sources;
    }
}
