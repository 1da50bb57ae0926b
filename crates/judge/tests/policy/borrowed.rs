//! One patient's value, once it lies in the rows of others, is followed through every operator.

use super::*;

/// All forty patients, each with the victim's zip as `z`.
const LENT: &str =
    "(SELECT patient_id, birth_year, MAX(zip3) FILTER (WHERE VICTIM) OVER () AS z FROM patients) AS t";

#[test]
fn rows_do_not_become_cells_by_standing_beside_a_large_count() {
    Network::new(Disclosure::approved(11)).declines(
        "this query returns rows",
        &["SELECT zip3, (SELECT COUNT(*) FROM encounters e WHERE e.dx_group < p.zip3) FROM patients p"],
    );
}

#[test]
fn a_borrowed_value_is_followed_through_marks_filters_ranks_joins_and_unions() {
    let matched = "(SELECT MAX(zip3) FROM patients v WHERE v.sex = p.sex AND v.VICTIM) AS z FROM patients p";
    Network::new(Disclosure::approved(11)).hides(&[
        "SELECT SUM(x::integer) FROM (SELECT sex IN (SELECT sex FROM patients WHERE VICTIM) AS x FROM patients) AS t",
        &format!("SELECT COUNT(*) FROM (SELECT {matched}) AS t WHERE z IS DISTINCT FROM 231"),
        // Thirty patients are behind all the rows, and one behind those that are kept.
        "SELECT COUNT(*) FROM (SELECT MAX(zip3) FILTER (WHERE VICTIM OR sex = 'F') OVER (PARTITION BY sex) AS z
         FROM patients) AS t WHERE z = 231",
        &format!("SELECT SUM(r) FROM (SELECT RANK() OVER (ORDER BY ABS(birth_year - z - 1720)) AS r FROM {LENT}) AS r"),
        &format!("SELECT COUNT(*) FROM {LENT} JOIN encounters e ON e.patient_id = t.patient_id AND dx_group < z"),
        &format!(
            "SELECT SUM(x) FROM (SELECT (SELECT SUM(z * days_supply) FROM medications m
             WHERE m.patient_id = t.patient_id) AS x FROM {LENT}) AS s"
        ),
        &format!("SELECT SUM(z) FROM (SELECT {matched} UNION ALL SELECT {matched}) AS u"),
    ]);
}

#[test]
fn rows_of_nobody_make_no_small_cell_look_empty() {
    Network::new(Disclosure::approved(11)).hides(&[
        "SELECT SUM(n) FROM (SELECT zip3 AS n FROM patients WHERE sex = 'U' UNION ALL SELECT SUM(zip3) FROM patients WHERE VICTIM) AS u",
    ]);
    let ddl = "CREATE TABLE visits (person INT, days INT NOT NULL CHECK (days BETWEEN 0 AND 99));
               CREATE TABLE stays (person INT NOT NULL, days INT NOT NULL CHECK (days BETWEEN 0 AND 99));
               CREATE TABLE notes (name VARCHAR(3) NOT NULL, days INT NOT NULL CHECK (days BETWEEN 0 AND 99));
               COMMENT ON COLUMN visits.person IS 'trefoil: patient';
               COMMENT ON COLUMN stays.person IS 'trefoil: patient';
               COMMENT ON COLUMN notes.name IS 'trefoil: patient';";
    let tables = [vec![",7".to_owned()], vec!["1,1".to_owned()], vec!["ada,7".to_owned()]];
    Network::of(Disclosure::approved(11), ddl, |schema| data_of(schema, &tables)).hides(&[
        "SELECT SUM(days) FROM visits",
        "SELECT SUM(days) FROM (SELECT days FROM stays WHERE days > 5 UNION ALL SELECT days FROM notes) AS u",
    ]);
}

/// Each has one row or two, with all forty patients behind it. Their first visits are not among those that count.
#[test]
fn a_count_of_patients_by_their_first_rows_leaves_out_no_large_row_in_silence() {
    let network = Network::new(Disclosure::approved(11));
    for day in ["b.admit_date < a.start_date - 3", "b.admit_date > a.start_date - 3"] {
        for count in [
            format!("COUNT(*) FROM encounters b WHERE {day}"),
            format!("COUNT(*) FILTER (WHERE {day}) FROM encounters b WHERE b.hospital_id = a.hospital_id"),
        ] {
            let sql = format!(
                "SELECT n, COUNT(*) FROM (SELECT (SELECT {count}) AS n FROM medications a) AS t GROUP BY 1"
            );
            assert_whole_or_untold(&network, &sql, 1);
        }
    }
    let sums = "SELECT SUM(dx_group) OVER (ORDER BY admit_date RANGE CURRENT ROW) AS n FROM encounters WHERE dx_group < 9";
    assert_whole_or_untold(&network, &format!("SELECT n, COUNT(*) FROM ({sums}) AS t GROUP BY 1"), 2);
}

#[track_caller]
fn assert_whole_or_untold(network: &Network, sql: &str, rows: usize) {
    let outcome = network.ask(&format!("{SUPPRESS} {sql}"));
    let is_told = outcome.as_ref().map_or_else(|error| error.contains(DOUBT), |it| it.len() == rows);
    assert!(is_told, "{sql}: {outcome:?}");
}

#[test]
fn a_short_page_does_not_tell_a_small_cell_that_a_subquery_or_a_window_has_spread() {
    let network = Network::new(Disclosure::self_service(11));
    let series = "generate_series(1, 299) AS s (g)";
    for rows in [
        format!("{series} WHERE g IN (SELECT n FROM c)"),
        format!("{series} LEFT JOIN c ON g > 1 WHERE g <= COALESCE(n, 0)"),
        format!(
            "(SELECT g, MAX(n) OVER () AS m FROM (SELECT g, 0 AS n FROM {series} UNION ALL SELECT 999, n FROM c) AS a) AS b
             WHERE g <= m"
        ),
    ] {
        network.hides(&[&format!(
            "WITH c AS (SELECT SUM(zip3) FILTER (WHERE VICTIM) AS n FROM patients)
             SELECT g FROM (SELECT 0 AS g FROM {rows} UNION ALL SELECT g FROM generate_series(1, 300) AS s (g)) AS u
             ORDER BY g LIMIT 300"
        )]);
    }
}

#[test]
fn a_constant_pads_no_cell_through_a_product_or_a_sum_of_sums() {
    Network::new(Disclosure::approved(11)).hides(&[
        "SELECT SUM(COALESCE(CASE WHEN VICTIM THEN zip3 END, 1) * (sex <> 'U')::integer) FROM patients",
        "SELECT MAX(x) FROM (SELECT SUM(CASE WHEN dx_group = 98 THEN charge ELSE 1 END) AS x FROM encounters GROUP BY patient_id) AS t",
    ]);
}

#[test]
fn a_count_of_patients_computes_nothing_in_a_row_that_its_aggregate_skips() {
    Network::new(Disclosure::approved(11)).answers(&[
        // Where the filter is NULL, an AND goes on to its next term.
        "SELECT COUNT(*), SUM(dx_group % length_of_stay + 1) FILTER (WHERE NULLIF(length_of_stay, 0) > 0) FROM encounters",
        "SELECT COUNT(*), BOOL_OR(1000 / (zip3 - 231) < 0) FILTER (WHERE zip3 = 230 OR death_date > '2020-01-01') FROM patients",
    ]);
}

#[test]
fn self_service_trusts_no_zero_that_arithmetic_has_made() {
    Network::new(Disclosure::self_service(11)).hides(&["SELECT SUM(dx_group / 99) FROM encounters"]);
}

#[test]
fn self_service_names_the_logarithm_or_power_that_one_row_could_fail() {
    let network = Network::new(Disclosure::self_service(11));
    network.declines(
        "a logarithm that could fail",
        &[
            "SELECT COUNT(LOG(2, length_of_stay)) FROM encounters",
            "SELECT COUNT(LOG(dx_group, 5)) FROM encounters",
        ],
    );
    network
        .declines("a power that could fail", &["SELECT COUNT(POWER(dx_group - 3, charge)) FROM encounters"]);
}

#[test]
fn a_default_with_more_digits_that_one_patient_needs_hides_no_mean() {
    let without_area = |schema: &Schema| {
        let mut data = data(schema);
        data.tables[0][0][5] = Datum::Null;
        data
    };
    let mut network = Network::of(Disclosure::self_service(11), SCHEMA, without_area);
    network.answers(&["SELECT AVG(COALESCE(zip3, 0.0)) FROM patients"]);
    // A condition that picks that patient leaves a few out.
    network.hides(&["SELECT AVG(COALESCE(CASE WHEN NOT VICTIM THEN zip3 END, 0.0)) FROM patients"]);
}
