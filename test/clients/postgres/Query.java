import com.zaxxer.hikari.HikariDataSource;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.util.StringJoiner;

/** Prints the classes and values of one row for each of eight executions. JDBC prepares the statement on the server at the fifth. */
public class Query {
    private static final String SQL = "SELECT count(*), sum(n * ?), max(ratio), max(_time) - min(_time), 1 / 0 FROM logs WHERE _time < ?";

    public static void main(String[] arguments) throws SQLException {
        try (HikariDataSource pool = new HikariDataSource()) {
            pool.setJdbcUrl(arguments[0]);
            pool.setUsername("any");
            pool.setPassword(arguments[1]);
            pool.setMaximumPoolSize(1);
            try (Connection connection = pool.getConnection()) {
                for (String factor : new String[] {"1", "1", "1", "1", "1", "1", "1", "0.5"}) {
                    printRow(connection, factor);
                }
            }
        }
    }

    private static void printRow(Connection connection, String factor) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(SQL)) {
            statement.setString(1, factor);
            statement.setTimestamp(2, new Timestamp(1799380803000L));
            ResultSet rows = statement.executeQuery();
            rows.next();
            StringJoiner line = new StringJoiner(", ");
            for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
                Object cell = rows.getObject(column);
                line.add(cell == null ? "null" : cell.getClass().getSimpleName() + " " + cell);
            }
            System.out.println(line);
        }
    }
}
