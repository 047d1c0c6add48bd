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
 * each entry counts once however often the program crashes. Use one CYCLE_SECONDS per database.
 */
public final class SettleCycles {
    private final Connection database;
    private final long cycleMillis;

    private SettleCycles(Connection database, long cycleMillis) throws SQLException {
        this.database = database;
        this.cycleMillis = cycleMillis;
        database.setAutoCommit(false);
        updateRows("CREATE TABLE IF NOT EXISTS progress AS SELECT 0 AS next_position");
        updateRows("CREATE TABLE IF NOT EXISTS balances (cycle_end, member, cents, PRIMARY KEY (cycle_end, member))");
        database.commit();
    }

    public static void main(String[] arguments) throws SQLException {
        ClientConfig config = ClientConfig.read(Path.of(arguments[0]));
        Credentials credentials = config.readCredentials(CallerRole.READER);
        try (ClientContext context = ClientContext.open(config);
                Connection database = DriverManager.getConnection("jdbc:sqlite:" + arguments[1])) {
            SettleCycles settlement = new SettleCycles(database, 1000 * Long.parseLong(arguments[2]));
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
        BlockHeader header = block.checkpoint().header();
        for (Map.Entry<Integer, Long> change : centsByMember.entrySet()) {
            updateRows(
                    "INSERT INTO balances VALUES (?, ?, ?) ON CONFLICT DO UPDATE SET cents = cents + excluded.cents",
                    computeCycleEnd(header.timestampMillis()),
                    change.getKey(),
                    change.getValue());
        }
        updateRows("UPDATE progress SET next_position = ?", header.getEndPosition());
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

    private void updateRows(String sql, long... parameters) throws SQLException {
        try (PreparedStatement statement = database.prepareStatement(sql)) {
            for (int index = 0; index < parameters.length; index++) {
                statement.setLong(index + 1, parameters[index]);
            }
            statement.executeUpdate();
        }
    }
}
