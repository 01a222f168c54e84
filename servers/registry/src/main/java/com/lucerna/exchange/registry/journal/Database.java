package com.lucerna.exchange.registry.journal;

import com.lucerna.exchange.settlement.RegistryUnavailableException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteConfig;

/** One SQLite connection, whose transactions are serialized. */
public final class Database implements AutoCloseable {
    static {
        SqliteLibrary.loadLibrary();
    }

    private final Connection connection;
    private final Map<String, PreparedStatement> statements = new HashMap<>();

    /** Converts the current row. */
    public interface RowMapper<T> {
        T mapRow(ResultSet row) throws SQLException;
    }

    Database(String location, SQLiteConfig config) {
        config.setGetGeneratedKeys(false);
        try {
            connection = config.createConnection("jdbc:sqlite:" + location);
        } catch (SQLException e) {
            throw new RegistryUnavailableException("cannot open the database=" + location, e);
        }
    }

    /** Opens or creates {@code file}. A commit is synced, and is in that one file: there is no write-ahead log. */
    static Database openFile(Path file) {
        var config = new SQLiteConfig();
        config.setJournalMode(SQLiteConfig.JournalMode.PERSIST);
        config.setSynchronous(SQLiteConfig.SynchronousMode.FULL);
        return new Database(file.toAbsolutePath().toString(), config);
    }

    /** Runs {@code body} in one transaction, which any exception rolls back. */
    <T> T computeInTransaction(Supplier<T> body) {
        return computeAndEnd(body, "COMMIT");
    }

    /** Runs {@code body} in one transaction, and discards its writes. */
    <T> T computeAndRollBack(Supplier<T> body) {
        return computeAndEnd(body, "ROLLBACK");
    }

    private synchronized <T> T computeAndEnd(Supplier<T> body, String endStatement) {
        executeScript("BEGIN");
        try {
            T result = body.get();
            executeScript(endStatement);
            return result;
        } catch (RuntimeException | Error failure) {
            try {
                executeScript("ROLLBACK");
            } catch (RegistryUnavailableException rollbackFailure) {
                // SQLite rolls back by itself after some errors, and then has no transaction to end.
                failure.addSuppressed(rollbackFailure);
            }
            throw failure;
        }
    }

    void runInTransaction(Runnable body) {
        computeInTransaction(() -> {
            body.run();
            return true;
        });
    }

    void executeUpdate(String sql, @Nullable Object... parameters) {
        try {
            bindParameters(sql, parameters).executeUpdate();
        } catch (SQLException e) {
            throw createFailure(sql, e);
        }
    }

    <T> List<T> queryRows(RowMapper<T> mapper, String sql, Object... parameters) {
        try (ResultSet rows = bindParameters(sql, parameters).executeQuery()) {
            List<T> values = new ArrayList<>();
            while (rows.next()) {
                values.add(mapper.mapRow(rows));
            }
            return values;
        } catch (SQLException e) {
            throw createFailure(sql, e);
        }
    }

    <T> Optional<T> findRow(RowMapper<T> mapper, String sql, Object... parameters) {
        return queryRows(mapper, sql, parameters).stream().findFirst();
    }

    /** Returns the first column of the first row, or 0 if there is no row. */
    long queryLong(String sql, Object... parameters) {
        return findRow(row -> row.getLong(1), sql, parameters).orElse(0L);
    }

    @Override
    public synchronized void close() {
        try {
            connection.close();
        } catch (SQLException e) {
            throw new RegistryUnavailableException("cannot close the database", e);
        }
    }

    void executeScript(String sql) {
        try (Statement statement = connection.createStatement()) {
            statement.executeUpdate(sql);
        } catch (SQLException e) {
            throw createFailure(sql, e);
        }
    }

    private PreparedStatement bindParameters(String sql, @Nullable Object[] parameters) throws SQLException {
        PreparedStatement statement = statements.get(sql);
        if (statement == null) {
            statement = connection.prepareStatement(sql);
            statements.put(sql, statement);
        }
        for (int index = 0; index < parameters.length; index++) {
            statement.setObject(index + 1, parameters[index]);
        }
        return statement;
    }

    private RegistryUnavailableException createFailure(String sql, SQLException cause) {
        // The driver finalizes a statement that fails, so it must be prepared again.
        CloseHelper.quietClose(statements.remove(sql));
        return new RegistryUnavailableException("the database failed on sql=" + sql, cause);
    }
}
