import java.math.BigDecimal;
import java.sql.*;

/** From a statement's sixth run on, the driver reads binary results by the types that it was told before. SUM(systolic) is 112. */
public class Prepared {
    public static void main(String[] arguments) throws SQLException {
        String url = "jdbc:postgresql://" + System.getenv("PGHOST") + ":" + System.getenv("PGPORT") + "/trefoil";
        try (Connection connection = DriverManager.getConnection(url, System.getenv("PGUSER"), System.getenv("PGPASSWORD"))) {
            PreparedStatement statement =
                connection.prepareStatement("SELECT SUM(systolic) / ?, SUM(systolic) * ?, SUM(systolic * ?) FROM t");
            statement.setMaxRows(Integer.MAX_VALUE);
            for (int run = 0; run < 10; run++) {
                BigDecimal number = new BigDecimal(run % 2 == 0 ? "2" : "2.5"), sum = new BigDecimal(112);
                long factor = run < 7 ? 1 : 9_000_000_000L;
                statement.setBigDecimal(1, number);
                statement.setBigDecimal(2, number);
                statement.setLong(3, factor);
                ResultSet rows = statement.executeQuery();
                rows.next();
                expect(rows.getBigDecimal(1), sum.divide(number));
                expect(rows.getBigDecimal(2), sum.multiply(number));
                expect(rows.getBigDecimal(3), BigDecimal.valueOf(112 * factor));
            }
        }
    }

    static void expect(BigDecimal got, BigDecimal wanted) {
        if (got.compareTo(wanted) != 0) throw new AssertionError(got + " is not " + wanted);
    }
}
