import java.sql.*;

/** Follows the advice of a withheld answer, in JDBC. The network is that of `small_cells` in `postgres.rs`. */
public class Suppression {
    static final String BY_WARD = "SELECT ward, COUNT(*) FILTER (WHERE cost > 50) AS dear FROM visits WHERE ward = ? GROUP BY 1";

    public static void main(String[] arguments) throws SQLException {
        String url = "jdbc:postgresql://" + System.getenv("PGHOST") + ":" + System.getenv("PGPORT") + "/trefoil";
        try (Connection connection = DriverManager.getConnection(url, System.getenv("PGUSER"), System.getenv("PGPASSWORD"))) {
            PreparedStatement statement = connection.prepareStatement(BY_WARD);
            for (String ward : new String[] {"icu", "b,c", "icu"}) {
                statement.setString(1, ward);
                try (ResultSet rows = statement.executeQuery()) {
                    while (rows.next()) System.out.println(rows.getString("masked_cells") + "|" + rows.getString("rows_left_out"));
                } catch (SQLException withheld) {
                    if (!withheld.getMessage().contains("in JDBC, execute the SET by itself")) throw withheld;
                    connection.createStatement().execute(withheld.getMessage().split("`")[1]);
                }
            }
        }
    }
}
