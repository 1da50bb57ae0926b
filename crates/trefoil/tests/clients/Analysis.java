import java.sql.*;

/** A researcher's session through JDBC. The connection comes from the PG* variables. */
public class Analysis {
    public static void main(String[] arguments) throws SQLException {
        String url = "jdbc:postgresql://" + System.getenv("PGHOST") + ":" + System.getenv("PGPORT") + "/trefoil";
        try (Connection connection = DriverManager.getConnection(url, System.getenv("PGUSER"), System.getenv("PGPASSWORD"))) {
            PreparedStatement statement =
                connection.prepareStatement("SELECT SUM(cost), MAX(day) FROM visits WHERE person = ? AND ward <> ?");
            // From the fifth run on, the driver names the statement and asks for binary results.
            for (int run = 0; run < 7; run++) {
                statement.setInt(1, 1);
                statement.setString(2, "b,c");
                ResultSet rows = statement.executeQuery();
                rows.next();
                expect(rows.getBigDecimal(1) + " " + rows.getDate(2), "109.50 2021-03-09");
            }
            statement = connection.prepareStatement("SELECT SUM(cost) FROM visits WHERE day = ? AND day < ?");
            statement.setObject(2, java.time.LocalDateTime.of(2021, 3, 9, 0, 1));
            statement.setDate(1, Date.valueOf("2021-03-09"));
            ResultSet sum = statement.executeQuery();
            sum.next();
            expect(sum.getString(1), "99.00");
            ResultSet tables = connection.getMetaData().getTables(null, "public", "%", new String[] {"TABLE"});
            tables.next();
            expect(tables.getString("TABLE_NAME"), "visits");
            ResultSet columns = connection.getMetaData().getColumns(null, "public", "visits", "cost");
            columns.next();
            expect(columns.getString("TYPE_NAME") + " " + columns.getInt("DECIMAL_DIGITS"), "numeric 2");
            DatabaseMetaData about = connection.getMetaData();
            for (ResultSet none : new ResultSet[] {
                about.getPrimaryKeys(null, "public", "visits"), about.getIndexInfo(null, "public", "visits", true, false),
                about.getBestRowIdentifier(null, "public", "visits", 0, true), about.getProcedures(null, "public", "%"),
                about.getFunctions(null, "public", "%"), about.getFunctionColumns(null, "public", "%", "%"),
            }) expect("" + none.next(), "false");
            expect(column(about.getSchemas(), "TABLE_SCHEM"), "pg_catalog public ");
            expect(column(about.getImportedKeys(null, "public", "visits"), "FK_NAME"), "");
            expect("" + column(about.getTypeInfo(), "TYPE_NAME").contains("numeric"), "true");

            connection.createStatement().execute("CREATE TEMP VIEW paid AS SELECT * FROM visits WHERE cost > 1");
            expect(column(about.getTables(null, null, "%", new String[] {"VIEW"}), "TABLE_NAME"), "paid ");
            PreparedStatement since = connection.prepareStatement("SELECT COUNT(*) FROM paid WHERE day > ? AND day < ?");
            since.setDate(1, Date.valueOf("2021-03-02"));
            since.setTimestamp(2, Timestamp.valueOf("2024-01-01 00:00:00"));
            expect(column(since.executeQuery(), "count"), "1 ");
        }
    }

    static String column(ResultSet rows, String name) throws SQLException {
        StringBuilder values = new StringBuilder();
        while (rows.next()) values.append(rows.getString(name)).append(' ');
        return values.toString();
    }

    static void expect(String got, String want) {
        if (!got.equals(want)) throw new AssertionError(got + " is not " + want);
    }
}
