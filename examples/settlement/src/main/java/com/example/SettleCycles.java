package com.example;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import org.nauset.client.ClientConfig;
import org.nauset.client.ClientContext;
import org.nauset.client.Credentials;
import org.nauset.client.reader.EntryBlock;
import org.nauset.client.reader.EntryReader;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.envelope.EntryKind;

/**
 * Arguments: READER_CONFIG DATABASE_FILE CYCLE_SECONDS. Nets the members' balances per cycle of block time, waits until the
 * current cycle has closed, and prints the closed cycles. The balances and the next position change in one transaction, so
 * each entry counts once however often the program crashes, and a run fails once another has overtaken it. A database belongs
 * to one cluster and one CYCLE_SECONDS.
 */
public final class SettleCycles {
    private final Connection database;
    private final long cycleMillis;

    private SettleCycles(Connection database, long clusterWord, long cycleMillis) throws SQLException {
        this.database = database;
        this.cycleMillis = cycleMillis;
        database.setAutoCommit(false);
        updateRows("CREATE TABLE IF NOT EXISTS progress AS SELECT 0 AS next_position");
        updateRows("CREATE TABLE IF NOT EXISTS balances (cycle_end, member, cents, PRIMARY KEY (cycle_end, member))");
        updateRows("CREATE TABLE IF NOT EXISTS settings (cluster, cycle_millis)");
        updateRows("INSERT INTO settings SELECT ?, ? WHERE NOT EXISTS (SELECT * FROM settings)", clusterWord, cycleMillis);
        String match = "UPDATE settings SET cluster = cluster WHERE cluster = ? AND cycle_millis = ?";
        if (updateRows(match, clusterWord, cycleMillis) == 0) {
            throw new IllegalArgumentException("the database belongs to another cluster or another CYCLE_SECONDS");
        }
        database.commit();
    }

    public static void main(String[] arguments) throws SQLException {
        ClientConfig config = ClientConfig.read(Path.of(arguments[0]));
        Credentials credentials = config.readCredentials(CallerRole.READER);
        try (ClientContext context = ClientContext.open(config);
                Connection database = DriverManager.getConnection("jdbc:sqlite:" + arguments[1])) {
            long clusterWord = context.getSigningContext().clusterId().word0();
            SettleCycles settlement = new SettleCycles(database, clusterWord, 1000 * Long.parseLong(arguments[2]));
            long cutOffMillis = settlement.computeCycleEnd(System.currentTimeMillis());
            try (EntryReader reader = EntryReader.open(context, credentials, settlement.readNextPosition())) {
                // The watermark proves that no entry of the cycle is outstanding, also if nobody pays after it.
                while (reader.getWatermark().toEpochMilli() < cutOffMillis) {
                    EntryBlock block = reader.readBlock(Duration.ofMillis(100));
                    if (block != null) {
                        settlement.applyBlock(block);
                    }
                }
            }
            settlement.printBalances(cutOffMillis);
        }
    }

    private void applyBlock(EntryBlock block) throws SQLException {
        BlockHeader header = block.checkpoint().header();
        String advance = "UPDATE progress SET next_position = ? WHERE next_position = ?";
        if (updateRows(advance, header.getEndPosition(), header.firstPosition()) == 0) {
            throw new IllegalStateException("another run has applied position=" + header.firstPosition());
        }
        Map<Integer, Long> centsByMember = new HashMap<>();
        for (Entry entry : block.entries()) {
            // Any member can order any bytes, so every reader must skip the same invalid payloads.
            if (entry.kind() == EntryKind.INSTRUCTION) {
                String text = new String(entry.payload().toByteArray(), StandardCharsets.UTF_8);
                Payment.parseText(text).ifPresent(payment -> {
                    centsByMember.merge(entry.memberIndex(), -payment.cents(), Math::addExact);
                    centsByMember.merge(payment.creditorIndex(), payment.cents(), Math::addExact);
                });
            }
        }
        for (Map.Entry<Integer, Long> change : centsByMember.entrySet()) {
            updateRows(
                    "INSERT INTO balances VALUES (?, ?, ?) ON CONFLICT DO UPDATE SET cents = cents + excluded.cents",
                    computeCycleEnd(header.timestampMillis()),
                    change.getKey(),
                    change.getValue());
        }
        database.commit();
    }

    private long computeCycleEnd(long timestampMillis) {
        return (timestampMillis / cycleMillis + 1) * cycleMillis;
    }

    private long readNextPosition() throws SQLException {
        try (PreparedStatement query = database.prepareStatement("SELECT next_position FROM progress");
                ResultSet row = query.executeQuery()) {
            row.next();
            return row.getLong(1);
        }
    }

    private void printBalances(long cutOffMillis) throws SQLException {
        try (PreparedStatement query = database.prepareStatement("SELECT * FROM balances ORDER BY cycle_end, member");
                ResultSet row = query.executeQuery()) {
            while (row.next() && row.getLong("cycle_end") <= cutOffMillis) {
                System.out.println("cycle_end=" + Instant.ofEpochMilli(row.getLong("cycle_end")) + " member="
                        + row.getInt("member") + " net_cents=" + row.getLong("cents"));
            }
        }
    }

    private int updateRows(String sql, long... parameters) throws SQLException {
        try (PreparedStatement statement = database.prepareStatement(sql)) {
            for (int index = 0; index < parameters.length; index++) {
                statement.setLong(index + 1, parameters[index]);
            }
            return statement.executeUpdate();
        }
    }
}
