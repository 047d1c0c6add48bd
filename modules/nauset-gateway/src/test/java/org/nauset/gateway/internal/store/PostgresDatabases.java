package org.nauset.gateway.internal.store;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.google.common.reflect.Reflection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/** Each journal is a database of the {@link PostgresServer}. */
public final class PostgresDatabases implements TestDatabases {
    private static final AtomicInteger DATABASE_COUNT = new AtomicInteger();

    private final PostgresServer server = PostgresServer.INSTANCE;
    private final Map<String, String> databasesByName = new HashMap<>();

    public String getUrl(String name) throws SQLException {
        if (!databasesByName.containsKey(name)) {
            createDatabase(name, "template0");
        }
        return server.formatUrl(databasesByName.get(name));
    }

    @Override
    public Database.Connector getConnector(String name) throws SQLException {
        PostgresUrl url = new PostgresUrl(getUrl(name));
        return identity -> unlockBeforeClose(new PostgresDatabase(url, identity));
    }

    @Override
    public void copyJournal(String sourceName, String targetName) throws SQLException {
        createDatabase(targetName, databasesByName.get(sourceName));
    }

    @Override
    public void executeBackup(String sourceName, String targetName) throws Exception {
        createDatabase(targetName, "template0");
        String options = " -h 127.0.0.1 -p " + server.getPort() + " -U nauset ";
        PostgresServer.runShell("pg_dump" + options + databasesByName.get(sourceName) + " | psql -Xq -v ON_ERROR_STOP=1"
                + options + databasesByName.get(targetName));
    }

    /** It applies to new connections. */
    public void setDefault(String name, String assignment) throws SQLException {
        getUrl(name);
        server.executeSql("ALTER DATABASE " + databasesByName.get(name) + " SET " + assignment);
    }

    public static String queryValue(Database database, String sql) {
        return assertDoesNotThrow(() -> PostgresSession.queryValues(database.getConnection(), sql))
                .get(0);
    }

    private void createDatabase(String name, String template) throws SQLException {
        databasesByName.put(name, "journal" + DATABASE_COUNT.incrementAndGet());
        server.executeSql("CREATE DATABASE " + databasesByName.get(name) + " TEMPLATE " + template);
    }

    /** The server releases a closed connection's lock later, so the next instance could start as a standby. */
    private static Database unlockBeforeClose(Database database) {
        return Reflection.newProxy(Database.class, (proxy, method, arguments) -> {
            if (method.getName().equals("close")) {
                try (Statement statement = database.getConnection().createStatement()) {
                    statement.execute("ROLLBACK; SELECT pg_advisory_unlock_all()");
                } catch (SQLException exception) {
                    // A standby has ended the session, and so its lock.
                }
            }
            return DatabaseFaults.invokeMethod(database, method, arguments);
        });
    }
}
