//! A few patients on one side of a join or a union hide nothing that is large on the other.

use super::*;

const BY_SEX: &str = "(SELECT sex, COUNT(*) AS n FROM patients GROUP BY 1)";
const OWN_BY_SEX: &str = "(SELECT sex, COUNT(*) AS n FROM patients WHERE VICTIM GROUP BY 1)";
const OWN: &str = "(SELECT * FROM patients WHERE VICTIM)";

#[test]
fn a_filter_that_picks_few_hides_no_large_cell_in_self_service() {
    let rare = "(SELECT * FROM encounters WHERE dx_group = 99)";
    Network::new(Disclosure::self_service(11)).shows(&[
        (
            &format!("SELECT sex, COUNT(DISTINCT patient_id), SUM(charge) FROM patients FULL JOIN {rare} AS e USING (patient_id) GROUP BY 1 ORDER BY 1"),
            "F 29 ?; M 11 ?",
        ),
        // These rows, less the patients, would be the victim's visits.
        (&format!("SELECT sex, COUNT(*) FROM patients FULL JOIN {rare} AS e USING (patient_id) GROUP BY 1 ORDER BY 1"), "F ?; M ?"),
        (&format!("SELECT sex, a.n, b.n FROM {BY_SEX} AS a FULL JOIN {OWN_BY_SEX} AS b USING (sex) ORDER BY 1"), "F 29 ?; M 11 ?"),
        (&format!("SELECT sex, a.n, b.n FROM {BY_SEX} AS a LEFT JOIN {OWN_BY_SEX} AS b USING (sex) ORDER BY 1"), "F 29 ?; M 11 ?"),
        (&format!("{BY_SEX} UNION ALL {OWN_BY_SEX} ORDER BY 1"), "F 29; M 11"),
        (&format!("SELECT sex, COUNT(*) FROM (SELECT * FROM patients UNION ALL {OWN}) AS t GROUP BY 1 ORDER BY 1"), "F 29; M ?"),
        // These leave those few out.
        (&format!("SELECT COUNT(*) FROM patients FULL JOIN {OWN} AS v USING (patient_id) WHERE v.sex IS NULL"), "?"),
        (&format!("SELECT COUNT(*) FROM (SELECT patient_id FROM patients EXCEPT SELECT patient_id FROM {OWN} AS v) AS t"), "?"),
    ]);
}

#[test]
fn a_filter_that_leaves_out_few_masks_its_own_cells_or_says_so() {
    let network = Network::new(Disclosure::self_service(11));
    let by_year = "SELECT birth_year, COUNT(*) FROM patients WHERE NOT VICTIM GROUP BY 1";
    network.shows(&[
        (&format!("{by_year} ORDER BY 1"), "1950 ?; 1951 ?"),
        (&format!("{by_year} UNION ALL SELECT 0, COUNT(*) FROM patients ORDER BY 1"), "0 40; 1950 ?; 1951 ?"),
    ]);
    // Whether a row passes must not show.
    for end in ["ORDER BY 2", "ORDER BY 2 LIMIT 1", "HAVING COUNT(*) = 19", "HAVING COUNT(*) = 18"] {
        network.declines(DOUBT, &[&format!("{SUPPRESS} {by_year} {end}")]);
        network.declines("SET small_cells = 'mark'", &[&format!("{by_year} {end}")]);
    }
}

#[test]
fn an_outer_join_of_cells_keeps_a_large_row_once_however_many_small_ones_match_it() {
    let by_year = "(SELECT sex, birth_year, COUNT(*) AS n FROM patients GROUP BY 1, 2)";
    let by_zip = "(SELECT zip3, admit_date, COUNT(*) AS n FROM patients JOIN encounters USING (patient_id) WHERE VICTIM
                   AND admit_date IN ('2020-01-01', '2020-01-02') GROUP BY 1, 2)";
    for network in both_researchers() {
        network.shows(&[
            (
                &format!("SELECT sex, a.n, birth_year, b.n FROM {BY_SEX} AS a LEFT JOIN {by_year} AS b USING (sex) ORDER BY 1"),
                "F 29 1950 14; F 29 1951 15; M 11 ? ?",
            ),
            (
                &format!("SELECT sex, a.n, c.n FROM {OWN_BY_SEX} AS a FULL JOIN {OWN_BY_SEX} AS b USING (sex)
                          FULL JOIN {BY_SEX} AS c USING (sex) ORDER BY 1"),
                "F ? 29; M ? 11",
            ),
            // A row that was missing would be the victim's.
            (
                &format!("SELECT g, n FROM generate_series(230, 232) AS s (g) LEFT JOIN {by_zip} AS b ON zip3 = g ORDER BY 1"),
                "230 ?; 231 ?; 232 ?",
            ),
            (
                &format!("SELECT sex, n FROM (VALUES ('F'), ('M')) AS v (sex) FULL JOIN {OWN_BY_SEX} AS b USING (sex) ORDER BY 1"),
                "F ?; M ?",
            ),
        ]);
    }
    let own_years = |join| {
        format!("SELECT sex, MAX(b.n) FROM {BY_SEX} AS a {join} JOIN (SELECT sex, race, COUNT(*) AS n FROM {OWN} AS v GROUP BY 1, 2) AS b
                 USING (sex) GROUP BY 1 ORDER BY 1")
    };
    Network::new(Disclosure::approved(11)).shows(&[
        (&own_years("LEFT"), "F ?; M ?"),
        (&own_years("FULL"), "F ?; M ?"),
        (
            &format!(
                "SELECT COUNT(*) FROM (VALUES ('F')) AS v (sex) FULL JOIN {OWN_BY_SEX} AS b USING (sex)"
            ),
            "?",
        ),
    ]);
}

#[test]
fn a_full_join_of_rows_keeps_a_group_that_is_large_on_either_side() {
    let by_sex =
        |from: String| format!("SELECT p.sex, MAX(p.zip3), MAX(v.zip3) FROM {from} GROUP BY 1 ORDER BY 1");
    let network = Network::new(Disclosure::approved(11));
    network.shows(&[
        (&by_sex(format!("patients p FULL JOIN {OWN} AS v ON v.sex = p.sex")), "F 230 ?; M 231 ?"),
        (&by_sex(format!("{OWN} AS v FULL JOIN patients p ON v.sex = p.sex")), FAILS),
        (
            &by_sex(format!("{OWN} AS w FULL JOIN ({OWN} AS v FULL JOIN patients p ON v.sex = p.sex) ON w.sex = p.sex")),
            FAILS,
        ),
        (&format!("SELECT sex, MAX(zip3), MAX(n) FROM patients FULL JOIN {OWN_BY_SEX} AS b USING (sex) GROUP BY 1 ORDER BY 1"), FAILS),
        // The victim's own row, which nobody matches, and the victim's own key.
        (&by_sex(format!("patients p FULL JOIN {OWN} AS v ON v.zip3 = p.zip3 + 5")), "F 230 ?; M 231 ?"),
        (&format!("SELECT v.zip3, COUNT(DISTINCT p.patient_id) FROM patients p FULL JOIN {OWN} AS v ON v.sex = p.sex GROUP BY 1"), FAILS),
    ]);
}

#[test]
fn a_later_outer_join_on_a_few_patients_values_leaves_no_large_row_out() {
    let matched = format!("patients p LEFT JOIN {OWN} AS v ON v.zip3 = p.zip3");
    let fills = "LEFT JOIN medications m ON m.patient_id = v.patient_id";
    let most = "(SELECT MAX(drug_id) FROM medications m WHERE m.hospital_id = v.hospital_id)";
    Network::new(Disclosure::approved(11)).shows(&[
        (
            &format!("SELECT p.sex, MAX(p.zip3), MAX(drug_id) FROM {matched} {fills} GROUP BY 1 ORDER BY 1"),
            "F 230 ?; M 231 ?",
        ),
        (
            &format!("SELECT p.sex, MAX(p.zip3), MAX({most}) FROM {matched} GROUP BY 1 ORDER BY 1"),
            "F 230 ?; M 231 ?",
        ),
        (&format!("SELECT days_supply, COUNT(*) FROM {matched} {fills} GROUP BY 1"), "? 30"),
    ]);
}

#[test]
fn a_join_with_few_patients_hides_no_other_input_of_a_union() {
    let pairs = |with| {
        format!("SELECT p.sex, v.zip3 FROM patients p JOIN {with} AS v ON v.hospital_id = p.hospital_id")
    };
    let united = |a, b| {
        format!("SELECT sex, MIN(zip3) FROM ({} UNION ALL {}) AS t GROUP BY 1 ORDER BY 1", pairs(a), pairs(b))
    };
    Network::new(Disclosure::approved(11)).shows(&[
        (&united("patients", OWN), FAILS),
        (&united(OWN, "patients"), FAILS),
        (&united(OWN, OWN), FAILS),
    ]);
}

#[test]
fn a_row_that_stays_tells_nothing_of_its_small_matches() {
    let own = "(SELECT NULLIF(hospital_id, 0) AS k, zip3 FROM patients WHERE VICTIM";
    let (key, on) = ("COALESCE(a.zip3, a.k, b.k)", "ON COALESCE(a.k, a.zip3) = b.k");
    let by_kind =
        "(SELECT sex, dx_group FROM patients JOIN encounters USING (patient_id) WHERE VICTIM GROUP BY 1, 2)";
    let repeated = format!("FROM {BY_SEX} AS a LEFT JOIN {by_kind} AS b USING (sex)");
    for network in both_researchers() {
        network.shows(&[
            (
                &format!("SELECT {key} FROM {own} GROUP BY 1, 2) AS a FULL JOIN (VALUES (1)) AS b (k) {on}"),
                "?",
            ),
            (&format!("SELECT sex, n {repeated} ORDER BY 1"), "F 29; M 11"),
        ]);
        network.hides(&[&format!("SELECT sex, n {repeated} ORDER BY 1 LIMIT 9")]);
    }
    Network::new(Disclosure::approved(11)).shows(&[
        (&format!("SELECT {key} FROM {own}) AS a FULL JOIN (SELECT hospital_id AS k FROM patients) AS b {on} GROUP BY 1"), FAILS),
        (&format!("SELECT sex, COUNT(*) {repeated} GROUP BY 1 ORDER BY 1"), "F 1; M ?"),
    ]);
    // The victim has three kinds of encounter, and 33 encounters.
    let visits = "(SELECT p.patient_id, sex FROM patients p LEFT JOIN encounters e ON dx_group = 99 AND e.hospital_id = zip3 - 230
                  ORDER BY 1 LIMIT 999) AS l";
    let network = Network::new(Disclosure::approved(11));
    for numbered in [format!("sex) AS r {repeated}"), format!("patient_id) AS r FROM {visits}")] {
        let outcomes = [0, 1, 2, 3, 29, 30].map(|before| {
            network.ask(&format!(
                "{SUPPRESS} SELECT r FROM (SELECT ROW_NUMBER() OVER (PARTITION BY {numbered}) AS t WHERE r > {before} GROUP BY 1"
            ))
        });
        assert!(outcomes.iter().all(|it| *it == outcomes[0]), "{numbered}: {outcomes:?}");
        assert!(outcomes[0].as_ref().is_err_and(|error| error.contains(DOUBT)), "{numbered}");
    }
}

#[test]
fn where_zeros_are_hidden_no_match_fails_a_query_as_a_few_do() {
    let network = Network::new(Disclosure { shows_zeros: false, ..Disclosure::approved(11) });
    for query in [
        format!(
            "SELECT sex, RANK() OVER (ORDER BY sex) FROM {BY_SEX} AS a LEFT JOIN (SELECT sex, dx_group FROM patients JOIN encounters
             USING (patient_id) WHERE WHO GROUP BY 1, 2) AS b USING (sex)"
        ),
        "SELECT sex, MAX(zip3) FROM (SELECT p.sex, p.zip3 FROM patients p LEFT JOIN (SELECT * FROM patients WHERE WHO) AS v
         ON v.zip3 = p.zip3 ORDER BY p.patient_id LIMIT 999) AS t GROUP BY 1".to_owned(),
    ] {
        let [none, few] = ["birth_year = 1901", "VICTIM"]
            .map(|who| network.ask(&format!("{SUPPRESS} {}", query.replace("WHO", who))));
        assert_eq!(none, few, "{query}");
    }
}

#[test]
fn a_small_cell_takes_no_group_away_that_has_a_large_row() {
    let own = "SELECT sex, 1 FROM patients WHERE VICTIM GROUP BY 1";
    let summed = |rows: &str, own: &str| {
        format!("SELECT sex, SUM(n) FROM ({rows} UNION ALL {own}) AS t (sex, n) GROUP BY 1 ORDER BY 1")
    };
    let network = Network::new(Disclosure::approved(11));
    network.shows(&[
        (&summed(BY_SEX, own), "F 29; M 12"),
        (&summed("VALUES ('F', 0), ('M', 0)", own), "F ?; M ?"),
    ]);
    network.loses_no_row(&[&summed(BY_SEX, "SELECT MAX(sex) FILTER (WHERE VICTIM), 1 FROM patients")]);
}

#[test]
fn an_outer_join_masks_no_cell_for_having_nobody_outside_it() {
    let joined = |cells: &str| {
        format!("SELECT sex, b.n FROM {BY_SEX} AS a LEFT JOIN ({cells}) AS b (sex, n) USING (sex) ORDER BY 1")
    };
    Network::new(Disclosure::self_service(11)).shows(&[
        (&joined("SELECT sex, COUNT(*) FROM patients WHERE sex = 'F' GROUP BY 1"), "F 29; M ?"),
        (
            &joined("SELECT sex, COUNT(DISTINCT m.patient_id) FROM patients LEFT JOIN medications m USING (patient_id) GROUP BY 1"),
            "F 29; M 11",
        ),
    ]);
}

#[test]
fn a_short_page_does_not_tell_a_small_cell_that_an_outer_join_has_spread() {
    let series = "generate_series(1, 299) AS s (g)";
    Network::new(Disclosure::self_service(11)).hides(&[&format!(
        "SELECT g FROM (SELECT 0 AS g FROM (SELECT zip3 FROM patients WHERE VICTIM GROUP BY 1) AS c
         LEFT JOIN (SELECT g FROM {series}, {BY_SEX} AS a WHERE sex = 'F') AS r ON g <= zip3
         UNION ALL SELECT g FROM generate_series(1, 300) AS s (g)) AS u ORDER BY g LIMIT 300"
    )]);
}

#[test]
fn no_gap_in_a_list_shows_the_small_cell_that_a_join_compares_with_it() {
    let own = "SUM(zip3) FILTER (WHERE VICTIM) AS n FROM patients";
    for network in both_researchers() {
        for cells in [
            format!("SELECT {own}"),
            format!("SELECT sex, {own} GROUP BY 1"),
            "SELECT SUM(zip3) AS n FROM patients WHERE VICTIM".to_owned(),
        ] {
            let joined = |join, last| {
                format!(
                    "SELECT g, n FROM generate_series(230, {last}) AS s (g) {join} JOIN ({cells}) AS c ON n = g ORDER BY 1"
                )
            };
            let shown = if cells.contains("GROUP BY") { FAILS } else { "230 ?; 231 ?; 232 ?" };
            network.shows(&[(&joined("LEFT", 232), shown)]);
            // Whether or not it has a match.
            for last in [230, 232] {
                network.declines(DOUBT, &[&format!("{SUPPRESS} {}", joined("FULL", last))]);
            }
        }
    }
}

#[test]
fn an_outer_join_on_a_small_cell_leaves_no_large_row_out_silently() {
    let joined = |b: &str, how| {
        format!(
            "SELECT a.sex, a.n, c.n FROM {BY_SEX} AS a LEFT JOIN {b} AS b ON b.sex = a.sex
             LEFT JOIN {BY_SEX} AS c ON c.sex {how} b.sex ORDER BY 1, a.n"
        )
    };
    for network in both_researchers() {
        network.shows(&[
            (&joined(OWN_BY_SEX, "="), "F 29 ?; M 11 ?"),
            (&joined(BY_SEX, "<"), "F 29 ?; M 11 29"),
        ]);
        network.declines(DOUBT, &[&format!("{SUPPRESS} {}", joined(OWN_BY_SEX, "<="))]);
    }
}

#[test]
fn a_small_cell_does_not_decide_which_of_the_rows_that_tie_are_on_a_page() {
    let first = |columns, who| {
        format!(
            "SELECT {columns} FROM generate_series(229, 233) AS s (g)
             FULL JOIN (SELECT zip3 FROM patients WHERE {who} GROUP BY 1) AS c ON zip3 = g LIMIT 2"
        )
    };
    Network::new(Disclosure::self_service(11)).shows(&[
        (&first("g", "VICTIM"), "229; 230"),
        (&first("zip3, g", "VICTIM"), "? 229; ? 230"),
        (&first("zip3, g", "birth_year = 1901"), "? 229; ? 230"),
    ]);
}

#[test]
fn a_joins_condition_leaves_out_a_few_as_a_filter_does() {
    let count = |rows: String| {
        format!(
            "SELECT COUNT(*) FROM (SELECT p.patient_id, {rows}) AS t
             JOIN medications m ON m.patient_id = t.patient_id AND (NOT is_own OR m.drug_id = 0)"
        )
    };
    Network::new(Disclosure::self_service(11)).shows(&[
        (&count(format!("v.sex IS NOT NULL AS is_own FROM patients p FULL JOIN {OWN} AS v USING (patient_id)")), "?"),
        (&count(format!("EXISTS (SELECT 1 FROM {OWN} AS v WHERE v.patient_id = p.patient_id) AS is_own FROM patients p")), "?"),
    ]);
}

#[test]
fn a_small_join_in_a_union_of_five_leaves_no_large_row_out_silently() {
    let pairs = |(key, with)| {
        format!(
            "SELECT '{key}' AS k, v.zip3 FROM medications m JOIN {with} AS v ON v.patient_id = m.encounter_id / 100"
        )
    };
    let united = |first| {
        let inputs =
            [("a", first), ("b", "patients"), ("b", "patients"), ("b", "patients"), ("a", "patients")];
        format!("SELECT k FROM ({}) AS t GROUP BY 1 ORDER BY 1", inputs.map(pairs).join(" UNION ALL "))
    };
    let network = Network::new(Disclosure::approved(11));
    network.declines(DOUBT, &[&format!("{SUPPRESS} {}", united(OWN))]);
    network.shows(&[(&united("patients"), "a; b")]);
}

#[test]
fn nor_do_the_few_matches_of_an_outer_join_under_a_limit_or_a_window() {
    let network = Network::new(Disclosure::approved(11));
    let queries = |with: &str| {
        let cells = format!(
            "FROM {BY_SEX} AS a LEFT JOIN (SELECT sex, race FROM {with} AS v GROUP BY 1, 2) AS b USING (sex)"
        );
        [
            format!(
                "SELECT sex, MAX(zip3) FROM (SELECT p.sex, p.zip3 FROM patients p LEFT JOIN {with} AS v ON v.zip3 = p.zip3 - 1
                 ORDER BY p.patient_id LIMIT 999) AS t GROUP BY 1 ORDER BY 1"
            ),
            format!("SELECT * FROM (SELECT sex, n {cells} ORDER BY 1 LIMIT 9) AS t ORDER BY 2 DESC"),
            format!("SELECT sex, RANK() OVER (ORDER BY sex) {cells} ORDER BY 1"),
        ]
    };
    let few = "(SELECT sex, race, zip3 - 1 AS zip3 FROM patients WHERE VICTIM)";
    for sql in queries(few) {
        network.declines(DOUBT, &[&format!("{SUPPRESS} {sql}")]);
    }
    for (sql, wanted) in queries("patients").iter().zip(["F 230; M 231", "F 29; M 11", "F 1; M 2"]) {
        network.shows(&[(sql, wanted)]);
    }
}
