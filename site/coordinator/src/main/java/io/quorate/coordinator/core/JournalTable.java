package io.quorate.coordinator.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.quorate.protocol.core.JournalReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;

/** Reads the {@link Journal} through one connection, and checks each value that it returns. Thread-safe. */
final class JournalTable implements JournalReader {
    private static final String RANGE = " FROM entries WHERE key >= ? AND key < ? ORDER BY key";

    private final Path file;
    private final PreparedStatement one;
    private final PreparedStatement keys;
    private final PreparedStatement many;

    JournalTable(Path file, Connection connection) throws SQLException {
        this.file = file;
        one = connection.prepareStatement("SELECT key, value, checksum FROM entries WHERE key = ?");
        keys = connection.prepareStatement("SELECT key" + RANGE);
        many = connection.prepareStatement("SELECT key, value, checksum" + RANGE);
    }

    @Override
    public synchronized Optional<ByteString> get(String key) {
        try {
            one.setBytes(1, key.getBytes(UTF_8));
            try (ResultSet row = one.executeQuery()) {
                return row.next() ? Optional.of(valueOf(row)) : Optional.empty();
            }
        } catch (SQLException e) {
            throw unreadable(e.getMessage());
        }
    }

    @Override
    public synchronized List<String> keysUnder(String prefix) {
        List<String> found = new ArrayList<>();
        try (ResultSet rows = under(prefix, keys)) {
            while (rows.next()) {
                found.add(keyOf(rows).substring(prefix.length()));
            }
        } catch (SQLException e) {
            throw unreadable(e.getMessage());
        }
        return found;
    }

    @Override
    public synchronized void forEachUnder(String prefix, BiConsumer<String, ByteString> action) {
        try (ResultSet rows = under(prefix, many)) {
            while (rows.next()) {
                action.accept(keyOf(rows).substring(prefix.length()), valueOf(rows));
            }
        } catch (SQLException e) {
            throw unreadable(e.getMessage());
        }
    }

    private static ResultSet under(String prefix, PreparedStatement query) throws SQLException {
        query.setBytes(1, prefix.getBytes(UTF_8));
        query.setBytes(2, Journal.endOf(prefix.getBytes(UTF_8)));
        return query.executeQuery();
    }

    private static String keyOf(ResultSet row) throws SQLException {
        return new String(row.getBytes(1), UTF_8);
    }

    private ByteString valueOf(ResultSet row) throws SQLException {
        byte[] value = row.getBytes(2);
        if (Journal.checksum(row.getBytes(1), value) != row.getLong(3)) {
            throw unreadable("entry " + keyOf(row) + " is damaged");
        }
        return ByteString.copyFrom(value);
    }

    private UncheckedIOException unreadable(String reason) {
        IOException failure = Journal.unreadable(file, reason);
        return new UncheckedIOException(failure.getMessage(), failure);
    }
}
