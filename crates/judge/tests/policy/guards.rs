//! Each query here gets past all the policy's rules but one.

use super::*;

const BY_SEX: &str = "(SELECT sex, COUNT(*) AS n FROM patients GROUP BY 1)";
const OWN: &str = "(SELECT * FROM patients WHERE VICTIM)";
/// The men's `z` is the victim's 231.
const OWN_SUMS: &str = "(SELECT sex, SUM(zip3) FILTER (WHERE VICTIM) AS z FROM patients GROUP BY 1)";

#[test]
fn a_small_cell_that_a_join_s_condition_reads_shows_in_no_row_and_no_key() {
    let on = "ON c.sex = a.sex AND z > a.n";
    let total = "(SELECT SUM(zip3) AS total FROM patients) AS s";
    for network in both_researchers() {
        network.loses_no_row(&[
            &format!("SELECT a.sex FROM {BY_SEX} AS a JOIN {OWN_SUMS} AS c {on}"),
            &format!("SELECT a.sex FROM {OWN_SUMS} AS c JOIN {BY_SEX} AS a {on}"),
        ]);
        network.shows(&[
            (
                &format!("SELECT sex, COALESCE(z, total) FROM {OWN_SUMS} AS c LEFT JOIN {total} ON z = total ORDER BY 1"),
                "F ?; M ?",
            ),
        ]);
    }
}

#[test]
fn nor_does_a_small_cell_show_through_a_later_filter_or_join() {
    let kinds =
        "(SELECT sex, dx_group FROM patients JOIN encounters USING (patient_id) WHERE VICTIM GROUP BY 1, 2)";
    let network = Network::new(Disclosure::approved(11));
    // The victim has the one kind, and not the other.
    for kind in [99, 98] {
        network.declines(DOUBT, &[&format!(
            "{SUPPRESS} SELECT sex FROM {BY_SEX} AS a LEFT JOIN {kinds} AS b USING (sex) WHERE COALESCE(dx_group, {kind}) = {kind} GROUP BY 1"
        )]);
    }
    network.shows(&[
        (
            &format!(
                "SELECT c.sex, COALESCE(a.sex, b.sex) FROM {BY_SEX} AS c
                 LEFT JOIN ((SELECT sex FROM {OWN} AS v GROUP BY 1) AS a FULL JOIN {BY_SEX} AS b ON a.sex = b.sex)
                 ON c.sex = a.sex OR c.n = 0 ORDER BY 1"
            ),
            FAILS,
        ),
    ]);
}

#[test]
fn nor_on_a_page_whose_rows_it_has_spread() {
    let spread = |from| {
        format!(
            "SELECT 0 AS g FROM generate_series({from}, 237) AS s (g) JOIN (SELECT zip3 FROM {OWN} AS v GROUP BY 1) AS c ON g <= zip3"
        )
    };
    let network = Network::new(Disclosure::self_service(11));
    let page =
        format!("{} UNION ALL SELECT g FROM generate_series(1, 9) AS s (g) ORDER BY g LIMIT 6", spread(229));
    network.declines(DOUBT, &[&format!("{SUPPRESS} {page}")]);
    let ones =
        format!("SELECT 1 FROM ({} UNION ALL SELECT 1 FROM generate_series(1, 3)) AS t LIMIT 2", spread(230));
    network.shows(&[(&ones, "1; 1")]);
}

#[test]
fn one_patient_s_value_that_an_outer_join_of_rows_compares_shows_in_neither_side() {
    // Every row has the victim's 231, and every fill has the drug 21.
    let spread = format!("(patients p LEFT JOIN {OWN} AS v ON v.zip3 >= p.zip3)");
    let on = "ON drug_id = COALESCE(v.zip3, 0) - 210";
    let beside = format!("FROM medications m LEFT JOIN {OWN} AS v ON v.hospital_id = m.hospital_id");
    Network::new(Disclosure::approved(11)).shows(&[
        (&format!("SELECT MAX(drug_id) FROM {spread} LEFT JOIN medications {on}"), "?"),
        (&format!("SELECT MAX(p.zip3) FROM medications LEFT JOIN {spread} {on}"), "?"),
        (&format!("SELECT drug_id, MAX(p.zip3) FROM medications FULL JOIN {spread} ON drug_id = v.zip3 - 210 GROUP BY 1"), FAILS),
        (
            &format!(
                "SELECT COALESCE(v.sex, p.sex), MAX(q.zip3) FROM patients q
                 LEFT JOIN ({OWN} AS v FULL JOIN patients p ON v.sex = p.sex) ON v.zip3 > q.zip3 OR p.zip3 = 0 GROUP BY 1"
            ),
            FAILS,
        ),
        (&format!("SELECT COUNT(*) FROM {OWN} AS v FULL JOIN patients p ON v.sex = p.sex"), "?"),
        (
            &format!(
                "SELECT k, MAX(zip3) FROM (SELECT COALESCE(v.zip3, drug_id) AS k, p.zip3
                 FROM {spread} FULL JOIN medications ON drug_id = v.zip3) AS t GROUP BY 1"
            ),
            FAILS,
        ),
        (
            &format!(
                "SELECT MAX(zip3) FROM (SELECT m.patient_id AS one {beside}) AS a
                 FULL JOIN (SELECT v.patient_id AS other, v.zip3 {beside}) AS b ON one = other"
            ),
            "?",
        ),
    ]);
}

#[test]
fn a_few_are_left_out_unchecked_through_no_subquery_union_or_second_join() {
    let few = format!("patients p LEFT JOIN {OWN} AS v ON v.patient_id = p.patient_id");
    let network = Network::new(Disclosure::self_service(11));
    for rows in [
        format!("{few} WHERE NOT EXISTS (SELECT 1 FROM medications m WHERE m.patient_id = v.patient_id)"),
        format!("{few} LEFT JOIN medications m ON m.patient_id = v.patient_id WHERE drug_id IS NULL OR p.race IS NULL"),
        format!(
            "(SELECT 1 FROM (SELECT p.patient_id, (v.sex IS NULL)::integer AS n FROM {few}
             UNION ALL SELECT patient_id, 1 FROM medications) AS u GROUP BY patient_id HAVING MIN(n) = 1) AS t"
        ),
    ] {
        network.shows(&[(&format!("SELECT COUNT(*) FROM {rows}"), "?")]);
    }
    network.declines("outside it", &["SELECT birth_year FROM patients WHERE NOT VICTIM GROUP BY 1"]);
}

#[test]
fn a_row_that_may_be_large_is_not_left_out_on_a_count_of_a_part_of_its_patients() {
    // There are eleven men, in groups of fewer.
    let men = "(SELECT * FROM patients WHERE sex = 'M') AS p";
    let either =
        format!("FROM {OWN} AS v FULL JOIN {men} ON v.hospital_id = p.hospital_id GROUP BY p.birth_year");
    let network = Network::new(Disclosure::approved(11));
    let totals = format!(
        "(SELECT sex, SUM(COUNT(*)) OVER (PARTITION BY birth_year ORDER BY zip3) AS n FROM {men} GROUP BY sex, birth_year, zip3) AS t"
    );
    let queries = [
        format!("SELECT sex, SUM(n) FROM {totals} GROUP BY 1"),
        format!(
            "SELECT sex FROM (SELECT sex FROM {OWN} AS v GROUP BY 1) AS a
             FULL JOIN (SELECT sex FROM {totals} WHERE n > 0 GROUP BY 1) AS b USING (sex)"
        ),
        format!(
            "SELECT MAX(zip3) FROM patients JOIN (SELECT p.birth_year AS year {either}) AS t ON year = birth_year"
        ),
        format!(
            "SELECT MAX(n) FROM (SELECT SUM(MAX(p.zip3)) OVER (ORDER BY p.birth_year) AS n {either}) AS t"
        ),
    ];
    for (sql, shown) in queries.iter().zip(["M ?", FAILS, "?", "?"]) {
        network.shows(&[(sql, shown)]);
    }
    network.shows(&[(
        &format!("SELECT b.sex, MAX(n) FROM {OWN} AS v FULL JOIN {BY_SEX} AS b ON v.sex = b.sex GROUP BY 1 ORDER BY 1"),
        "F 29; M 11",
    )]);
}

const ZIPS: &str = "(SELECT zip3 FROM patients GROUP BY 1)";
/// All the women match one another, and the men only the victim.
const MATCHED: &str =
    "patients p LEFT JOIN (SELECT * FROM patients WHERE VICTIM OR sex = 'F') AS v ON v.sex = p.sex";

#[test]
fn a_small_cell_raises_no_error_in_an_order_a_window_or_a_join_s_equality() {
    Network::new(Disclosure::self_service(11)).shows(&[
        (&format!("SELECT zip3 FROM {ZIPS} AS a ORDER BY 1 / (zip3 - 231) LIMIT 9"), "230"),
        (
            &format!(
                "SELECT sex, SUM(1 / (n - 11)) FILTER (WHERE z = 231) OVER () FROM {BY_SEX} AS a JOIN {OWN_SUMS} AS c USING (sex) ORDER BY 1"
            ),
            "F ?; M ?",
        ),
        (
            &format!("SELECT g, z FROM (VALUES (231), (232)) AS b (g) LEFT JOIN {OWN_SUMS} AS c ON z = g AND z = 1 / (g - 231) ORDER BY 1"),
            FAILS,
        ),
    ]);
}

#[test]
fn nor_as_the_second_row_of_a_subquery_whose_key_only_seems_to_be_fixed() {
    let chosen = "(SELECT *, CASE WHEN sex = 'M' THEN zip3 ELSE 0 END AS k FROM patients) AS p";
    let network = Network::new(Disclosure::self_service(11));
    for rows in [
        format!("{chosen} WHERE sex = 'M'"),
        format!("{chosen} WHERE k = zip3"),
        "(SELECT patient_id, zip3 AS k FROM patients WHERE zip3 = 230) AS p FULL JOIN medications USING (patient_id)".into(),
    ] {
        let sql = format!("{SUPPRESS} SELECT (SELECT n FROM (SELECT k, COUNT(*) AS n FROM {rows} GROUP BY 1) AS c)");
        network.declines("a scalar subquery", &[&sql]);
    }
}

#[test]
fn the_masks_of_a_window_do_not_show_which_partition_has_a_small_row() {
    let counts = |rows: &str| format!("SELECT g, COUNT(*) OVER (PARTITION BY g) FROM {rows} ORDER BY 1");
    let list = "(VALUES (230), (231)) AS b (g)";
    let network = Network::new(Disclosure::self_service(11));
    network.shows(&[
        (&counts(&format!("({ZIPS} UNION ALL VALUES (231)) AS t (g)")), "230 ?; 231 ?"),
        (&counts(&format!("{list} JOIN {ZIPS} AS a ON zip3 <= g")), "230 ?; 231 ?"),
        (&counts(&format!("{ZIPS} AS a JOIN {list} ON zip3 <= g")), "230 ?; 231 ?"),
        (&counts(&format!("(SELECT 231 AS g) AS b FULL JOIN {ZIPS} AS a ON zip3 = g + 1")), "231 ?; ? ?"),
    ]);
    network.shows(&[
        (
            "SELECT birth_year, COUNT(*) OVER (PARTITION BY n > 19) FROM (SELECT birth_year, COUNT(*) AS n FROM patients GROUP BY 1) AS c ORDER BY 1",
            "1950 ?; 1951 ?",
        ),
        (
            &format!("SELECT g, SUM((SELECT COUNT(*) FROM patients)) OVER (PARTITION BY g) FROM ({ZIPS} UNION ALL VALUES (231)) AS t (g) ORDER BY 1"),
            "230 ?; 231 ?",
        ),
    ]);
    let picked =
        counts("(SELECT zip3 AS g FROM patients WHERE VICTIM GROUP BY 1 UNION ALL VALUES (230), (231)) AS t");
    network.shows(&[
        (&picked, "230 ?; 231 ?"),
        (&picked.replace("VICTIM", "birth_year = 1901"), "230 ?; 231 ?"),
    ]);

    // Such a filter withholds nothing where it makes no groups that are read beside others.
    let beside = |rows: &str| {
        format!("SELECT n, COUNT(*) OVER () FROM (SELECT COUNT(*) AS n FROM {rows} UNION ALL SELECT 1) AS t")
    };
    network.shows(&[
        (&beside("patients WHERE VICTIM"), "1 2; ? 2"),
        (
            "SELECT COUNT(*) OVER () FROM (SELECT COUNT(*) FROM patients GROUP BY sex UNION ALL SELECT 1) AS t
             UNION ALL SELECT COUNT(*) FROM patients WHERE VICTIM GROUP BY sex",
            "3; 3; 3",
        ),
        (
            &(beside(&format!(
                "patients p LEFT JOIN {OWN} AS v ON v.patient_id = p.patient_id GROUP BY p.sex"
            )) + " ORDER BY 1"),
            "1 3; 11 3; 29 3",
        ),
    ]);
}

#[test]
fn a_few_are_left_out_of_a_sum_neither_by_a_computed_key_nor_before_an_inner_aggregate() {
    Network::new(Disclosure::self_service(11)).shows(&[
        (
            "SELECT SUM(days_supply) FROM patients p LEFT JOIN medications m
             ON m.patient_id = p.patient_id AND m.hospital_id = CASE WHEN birth_year > 1900 THEN p.hospital_id END",
            "?",
        ),
        (
            "SELECT SUM(x) FROM (SELECT MAX(c) AS x FROM (SELECT patient_id, CASE WHEN birth_year > 1900 THEN zip3 END AS c FROM patients) AS u
             GROUP BY patient_id) AS t",
            "?",
        ),
    ]);
}

#[test]
fn a_few_matches_neither_choose_nor_filter_rows_unchecked() {
    let by_sex = |rows: &str| format!("SELECT sex, COUNT(*) FROM ({rows}) AS t GROUP BY 1 ORDER BY 1");
    let windowed = |function: &str, condition: &str| {
        let rows = format!(
            "SELECT p.sex, p.zip3, {function} OVER (PARTITION BY p.patient_id ORDER BY v.zip3) AS r FROM {MATCHED}"
        );
        by_sex(&format!("SELECT * FROM ({rows}) AS u WHERE {condition}"))
    };
    let few = format!("patients p LEFT JOIN {OWN} AS v ON v.sex = p.sex");
    let network = Network::new(Disclosure::approved(11));
    for sql in [
        windowed("RANK()", "r = 1"),
        windowed("RANK()", "r < zip3"),
        windowed("MAX(v.zip3)", "r < 232"),
        by_sex(&format!("SELECT p.sex FROM {MATCHED} ORDER BY v.zip3 LIMIT 999")),
        by_sex(&format!(
            "(SELECT DISTINCT ON (p.patient_id) p.sex FROM {MATCHED}) UNION ALL SELECT 'F' FROM medications"
        )),
        by_sex(&format!("SELECT p.sex FROM {few} WHERE COALESCE(v.zip3, 0) < 231")),
    ] {
        network.declines(DOUBT, &[&format!("{SUPPRESS} {sql}")]);
    }
    network.shows(&[(
        &by_sex(&format!("SELECT DISTINCT p.sex, v.zip3 FROM {few} UNION ALL SELECT 'U', 1")),
        "F ?; M ?; U ?",
    )]);
    let page =
        format!("SELECT MAX(zip3) FROM (SELECT p.zip3 FROM {few} ORDER BY p.patient_id LIMIT 20) AS t");
    network.declines("fewer than 11 patients", &[&page]);
}

#[test]
fn a_small_cell_takes_no_row_through_an_offset_or_a_union_and_fails_no_first_row() {
    let network = Network::new(Disclosure::approved(11));
    let second =
        format!("(SELECT * FROM {OWN_SUMS} AS c ORDER BY z LIMIT 1 OFFSET 1) AS t, (VALUES (1)) AS o (one)");
    let above =
        "SELECT sex FROM patients GROUP BY 1 HAVING COUNT(*) > (SELECT COUNT(*) FROM patients WHERE VICTIM)";
    for sql in [format!("SELECT * FROM {second}"), format!("{above} UNION ALL SELECT 'U'")] {
        network.declines(DOUBT, &[&format!("{SUPPRESS} {sql}")]);
    }
    network.shows(&[
        (
            &format!("SELECT (SELECT sex FROM {OWN_SUMS} AS c ORDER BY z LIMIT 1), COUNT(*) FROM patients"),
            "? 40",
        ),
        (
            &format!("SELECT zip3, COUNT(*) FROM ({ZIPS} UNION ALL VALUES (231)) AS t GROUP BY 1 ORDER BY 1"),
            "230 1; 231 ?",
        ),
    ]);
}

#[test]
fn where_zeros_are_hidden_a_filter_on_no_match_looks_like_one_on_a_few() {
    let network = Network::new(Disclosure { shows_zeros: false, ..Disclosure::approved(11) });
    // One of the women matches the victim, or none does.
    let [few, none] = [39, 40].map(|modulus| {
        network.ask(&format!(
            "{SUPPRESS} SELECT p.sex, COUNT(*) FROM patients p LEFT JOIN patients v ON v.patient_id = p.patient_id % {modulus} AND v.sex = 'M'
             WHERE COALESCE(v.zip3, 231) > 0 GROUP BY 1 ORDER BY 1"
        ))
    });
    assert_eq!(few, none);
}

#[test]
fn the_check_of_a_condition_chooses_among_peers_as_the_query_does() {
    // No first encounter is of the victim's rare kind.
    Network::new(Disclosure::approved(11)).shows(&[(
        &format!(
            "SELECT day, n, COUNT(*) OVER () FROM (SELECT MAX(admit_date) AS day, SUM(dx_group) FILTER (WHERE dx_group > 50) AS z
             FROM (SELECT DISTINCT ON (patient_id) admit_date, dx_group FROM encounters) AS f) AS a LEFT JOIN {BY_SEX} AS b ON n < z"
        ),
        "2020-01-01 ? 1",
    )]);
}

#[test]
fn a_small_join_leaves_no_large_row_out_beside_one_whose_patients_have_another_type() {
    let ddl = "CREATE TABLE a (who VARCHAR(3) NOT NULL, k SMALLINT NOT NULL); CREATE INDEX ON a (who);
               CREATE TABLE b (n SMALLINT NOT NULL);";
    let rows = [(0..20).map(|at| format!("p{at},1")).collect(), (0..20).map(|at| at.to_string()).collect()];
    let sql = "SELECT k FROM (SELECT 1 AS k FROM b JOIN (SELECT n AS own FROM b WHERE n = 1) AS v ON own <= n
               UNION ALL SELECT k FROM a JOIN a AS other USING (k)) AS t GROUP BY 1";
    Network::of(Disclosure::approved(11), ddl, |schema| data_of(schema, &rows))
        .declines(DOUBT, &[&format!("{SUPPRESS} {sql}")]);
}

#[test]
fn a_constant_in_two_unions_lends_no_patients_to_a_small_cell() {
    Network::new(Disclosure::approved(11)).shows(&[(
        "WITH c AS (SELECT sex, COUNT(*) AS n, SUM(zip3) FILTER (WHERE VICTIM) FROM patients GROUP BY 1),
             t AS (SELECT * FROM c UNION ALL SELECT sex, n, 0 FROM c)
             SELECT sex, COUNT(*) FROM (SELECT * FROM t UNION SELECT * FROM t) AS u GROUP BY 1 ORDER BY 1",
        "F 2; M ?",
    )]);
}

/// See journal/bugs/S1235.
#[test]
fn a_test_for_a_match_fails_whether_or_not_a_small_cell_passes_its_filter() {
    let queries = [231, 232].map(|limit| {
        format!(
            "WITH t AS (SELECT sex, x FROM {BY_SEX} AS a
             LEFT JOIN (SELECT sex, SUM(zip3) AS x FROM patients WHERE VICTIM GROUP BY 1) AS v USING (sex)
             UNION ALL SELECT sex, n FROM {BY_SEX} AS b)
             SELECT sex FROM t WHERE sex IN (SELECT sex FROM t WHERE x < {limit})"
        )
    });
    Network::new(Disclosure::self_service(11)).loses_no_row(&[&queries[0], &queries[1]]);
}
