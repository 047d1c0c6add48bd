package org.nauset.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SqliteGatewayTest extends DurableGatewayContract {
    @TempDir
    Path directory;

    @Override
    JournalSettings getJournal(String name) {
        return JournalSettings.createForSqlite(directory.resolve(name));
    }

    @Override
    void copyJournal(String sourceName, String targetName) throws IOException {
        Files.copy(directory.resolve(sourceName), directory.resolve(targetName));
    }

    @Test
    void journalWithItsInodeButANewLockFileIsFenced() throws Exception {
        openActiveGateway("a").close();
        Files.delete(directory.resolve("a.lock"));
        openActiveGateway("a");
        assertThat(cluster.getLedger().getEntries()).hasSize(MAX_PENDING_SPAN);
    }

    @Test
    void secondInstanceIsRejected() throws Exception {
        DurableGateway first = openActiveGateway("a b?c=%20");
        assertThatThrownBy(() -> openActiveGateway("a b?c=%20")).hasMessageContaining("another gateway is using");
        payKeys(first, 0, 1);
    }
}
