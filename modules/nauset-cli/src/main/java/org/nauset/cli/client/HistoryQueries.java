package org.nauset.cli.client;

import java.nio.file.Path;
import java.util.function.Function;
import org.nauset.client.ClientConfig;
import org.nauset.client.ClientContext;
import org.nauset.client.reader.HistoryClient;
import org.nauset.protocol.api.CallerRole;

/** Runs one lookup with the key of a member's or a reader's configuration. */
public final class HistoryQueries {
    private HistoryQueries() {}

    public static <T> T runQuery(Path configFile, Function<HistoryClient, T> query) {
        ClientConfig config = ClientConfig.read(configFile);
        try (ClientContext context = ClientContext.open(config);
                HistoryClient history =
                        new HistoryClient(context, config.readCredentials(context.getGenesis(), CallerRole.READER))) {
            return query.apply(history);
        }
    }
}
