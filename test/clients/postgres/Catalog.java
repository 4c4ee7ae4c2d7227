import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.StringJoiner;

/** Prints the result of each call with which a schema browser reads the catalog. */
public class Catalog {
    public static void main(String[] arguments) throws SQLException {
        try (Connection connection = DriverManager.getConnection(arguments[0], "any", arguments[1])) {
            DatabaseMetaData catalog = connection.getMetaData();
            printRows("schemas", catalog.getSchemas(), "TABLE_SCHEM");
            printRows("tables", catalog.getTables(null, null, "%", null), "TABLE_NAME");
            printRows("matches", catalog.getTables(null, "public", "au%", new String[] {"TABLE", "VIEW"}), "TABLE_NAME", "TABLE_TYPE");
            printRows("views", catalog.getTables(null, null, "%", new String[] {"VIEW"}), "TABLE_NAME");
            printRows("columns", catalog.getColumns(null, "public", "audit\\_log", "%"), "COLUMN_NAME", "TYPE_NAME");
            printRows("all columns", catalog.getColumns(null, null, null, "_time"), "TABLE_NAME", "IS_NULLABLE");
            printRows("primary keys", catalog.getPrimaryKeys(null, "public", "audit_log"), "COLUMN_NAME");
            printRows("foreign keys", catalog.getImportedKeys(null, "public", "audit_log"), "FK_NAME");
            printRows("indexes", catalog.getIndexInfo(null, "public", "audit_log", false, true), "INDEX_NAME");
            printRows("functions", catalog.getFunctions(null, "public", "%"), "FUNCTION_NAME");
            printRows("procedures", catalog.getProcedures(null, "public", "%"), "PROCEDURE_NAME");
            System.out.println(catalog.getTypeInfo().next() + " " + catalog.getMaxColumnNameLength() + " " + catalog.getSQLKeywords().contains("qualify"));
        }
    }

    private static void printRows(String title, ResultSet rows, String... columns) throws SQLException {
        StringJoiner line = new StringJoiner(" ").add(title + ":");
        while (rows.next()) {
            for (String column : columns) {
                line.add(rows.getString(column));
            }
        }
        System.out.println(line);
    }
}
