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
        network.shows(&[
            (&format!("SELECT a.sex FROM {BY_SEX} AS a JOIN {OWN_SUMS} AS c {on}"), ""),
            (&format!("SELECT a.sex FROM {OWN_SUMS} AS c JOIN {BY_SEX} AS a {on}"), ""),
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
        network.declines("would take large rows", &[&format!(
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
            "F ?; M ?",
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
    network.declines(EMPTY_PAGE, &[&format!("{SUPPRESS} {page}")]);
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
        (&format!("SELECT drug_id, MAX(p.zip3) FROM medications FULL JOIN {spread} ON drug_id = v.zip3 - 210 GROUP BY 1"), ""),
        (
            &format!(
                "SELECT COALESCE(v.sex, p.sex), MAX(q.zip3) FROM patients q
                 LEFT JOIN ({OWN} AS v FULL JOIN patients p ON v.sex = p.sex) ON v.zip3 > q.zip3 OR p.zip3 = 0 GROUP BY 1"
            ),
            "",
        ),
        (&format!("SELECT COUNT(*) FROM {OWN} AS v FULL JOIN patients p ON v.sex = p.sex"), "?"),
        (
            &format!(
                "SELECT k, MAX(zip3) FROM (SELECT COALESCE(v.zip3, drug_id) AS k, p.zip3
                 FROM {spread} FULL JOIN medications ON drug_id = v.zip3) AS t GROUP BY 1"
            ),
            "21 ?",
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
fn a_cell_that_may_be_large_is_not_masked_on_a_count_of_a_part_of_its_patients() {
    // There are eleven men, in groups of fewer.
    let men = "(SELECT * FROM patients WHERE sex = 'M') AS p";
    let either =
        format!("FROM {OWN} AS v FULL JOIN {men} ON v.hospital_id = p.hospital_id GROUP BY p.birth_year");
    let network = Network::new(Disclosure::approved(11));
    let totals = format!(
        "(SELECT sex, SUM(COUNT(*)) OVER (PARTITION BY birth_year ORDER BY zip3) AS n FROM {men} GROUP BY sex, birth_year, zip3) AS t"
    );
    for sql in [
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
    ] {
        network.declines("cannot tell", &[&format!("{SUPPRESS} {sql}")]);
    }
    network.shows(&[(
        &format!("SELECT b.sex, MAX(n) FROM {OWN} AS v FULL JOIN {BY_SEX} AS b ON v.sex = b.sex GROUP BY 1 ORDER BY 1"),
        "F 29; M 11",
    )]);
}

#[test]
fn the_check_of_a_condition_chooses_among_peers_as_the_query_does() {
    // No first encounter is of the victim's rare kind.
    Network::new(Disclosure::approved(11)).shows(&[(
        &format!(
            "SELECT day, n FROM (SELECT MAX(admit_date) AS day, SUM(dx_group) FILTER (WHERE dx_group > 50) AS z
             FROM (SELECT DISTINCT ON (patient_id) admit_date, dx_group FROM encounters) AS f) AS a LEFT JOIN {BY_SEX} AS b ON n < z"
        ),
        "2020-01-01 ?",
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
        .declines("cannot tell", &[&format!("{SUPPRESS} {sql}")]);
}
