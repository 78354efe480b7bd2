package io.quorate.coordinator.core;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;

/**
 * Counts the journal's commits twice: in each transaction, and after its sync in a file beside it. SQLite takes a damaged
 * frame of its write-ahead log for the log's end, and drops all later commits without an error. The file is then ahead.
 * It needs no sync, since one that is behind accuses nothing.
 */
final class CommitCount implements Closeable {
    private final PreparedStatement update;
    private final FileChannel file;
    private final boolean isAhead;
    private long commits;

    CommitCount(Path journal, Connection connection) throws SQLException, IOException {
        try (Statement statement = connection.createStatement()) {
            statement.execute("CREATE TABLE IF NOT EXISTS commits (id INTEGER PRIMARY KEY, count INTEGER NOT NULL)");
            try (ResultSet row = statement.executeQuery("SELECT count FROM commits")) {
                commits = row.next() ? row.getLong(1) : 0;
            }
        }
        connection.commit();
        update = connection.prepareStatement("INSERT OR REPLACE INTO commits VALUES (0, ?)");
        file = FileChannel.open(Path.of(journal + "-commits"), CREATE, READ, WRITE);
        ByteBuffer noted = ByteBuffer.allocate(Long.BYTES);
        isAhead = file.read(noted, 0) == Long.BYTES && noted.getLong(0) > commits;
    }

    /** As of the opening. */
    boolean hasLostCommits() {
        return isAhead;
    }

    void beforeCommit() throws SQLException {
        update.setLong(1, ++commits);
        update.executeUpdate();
    }

    void afterCommit() throws IOException {
        file.write(ByteBuffer.allocate(Long.BYTES).putLong(0, commits), 0);
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
