package com.lucerna.exchange.registry;

import com.lucerna.exchange.config.UserInputException;
import com.lucerna.exchange.settlement.RegistryUnavailableException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.agrona.CloseHelper;
import org.jspecify.annotations.Nullable;

/** One SQLite connection. Transactions are serialized, and a commit is synced before it returns. */
final class Database implements AutoCloseable {
    static final int SCHEMA_VERSION = 1;

    private final Connection connection;
    private final Map<String, PreparedStatement> statements = new HashMap<>();

    /** Converts the current row. */
    interface RowMapper<T> {
        T mapRow(ResultSet row) throws SQLException;
    }

    Database(String location) {
        var config = new org.sqlite.SQLiteConfig();
        config.setJournalMode(org.sqlite.SQLiteConfig.JournalMode.WAL);
        config.setSynchronous(org.sqlite.SQLiteConfig.SynchronousMode.FULL);
        config.setGetGeneratedKeys(false);
        try {
            connection = config.createConnection("jdbc:sqlite:" + location);
        } catch (SQLException e) {
            throw new RegistryUnavailableException("cannot open the database=" + location, e);
        }
    }

    Connection getConnection() {
        return connection;
    }

    /** Creates the tables of an empty database and returns true, or checks the version of an existing one. */
    boolean createSchema() {
        long version = queryLong("PRAGMA user_version");
        if (version == SCHEMA_VERSION) {
            return false;
        }
        if (version != 0) {
            throw new UserInputException(
                    "the registry database has schemaVersion=" + version + "; this release reads " + SCHEMA_VERSION);
        }
        try (InputStream schema = Objects.requireNonNull(Database.class.getResourceAsStream("schema-1.sql"))) {
            executeScript(new String(schema.readAllBytes(), StandardCharsets.UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        executeScript("PRAGMA user_version = " + SCHEMA_VERSION);
        return true;
    }

    /** Runs {@code body} in one transaction, which any exception rolls back. */
    synchronized <T> T computeInTransaction(Supplier<T> body) {
        executeScript("BEGIN");
        try {
            T result = body.get();
            executeScript("COMMIT");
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

    private void executeScript(String sql) {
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
