//! Where cells meet other cells, and rows meet constants, a few patients neither show nor take a large row away.

use super::*;

const ALL: &str = "(SELECT sex, COUNT(*) AS n FROM patients GROUP BY 1) AS a";

/// With `birth_year = 1951` it has 15 women, and 5 men.
fn some(who: &str) -> String {
    format!("(SELECT sex, COUNT(*) AS m FROM patients WHERE {who} GROUP BY 1) AS b")
}

fn joins(who: &str) -> Vec<String> {
    let some = some(who);
    vec![
        format!("SELECT sex, n FROM {ALL} JOIN {some} USING (sex)"),
        format!("SELECT sex, n FROM {some} JOIN {ALL} USING (sex)"),
        format!("SELECT sex, n FROM {ALL} LEFT JOIN {some} USING (sex) WHERE m > 2"),
        format!("SELECT sex, n FROM {ALL} WHERE n >= (SELECT m FROM {some} WHERE b.sex = a.sex)"),
        format!("SELECT sex, RANK() OVER (ORDER BY sex) FROM {ALL} JOIN {some} USING (sex)"),
        format!("SELECT sex = 'F', SUM(n) FROM {ALL} JOIN {some} USING (sex) GROUP BY 1"),
        format!(
            "SELECT sex, race FROM (SELECT sex, race FROM patients GROUP BY 1, 2) AS a JOIN {some} USING (sex)"
        ),
    ]
}

fn hiding_zeros() -> [Network; 2] {
    [Disclosure::self_service(11), Disclosure { shows_zeros: false, ..Disclosure::approved(11) }]
        .map(Network::new)
}

#[test]
fn a_small_cell_on_the_other_side_of_a_join_drops_no_large_row() {
    for network in hiding_zeros().into_iter().chain([Network::new(Disclosure::approved(11))]) {
        joins("birth_year = 1951").iter().for_each(|sql| network.loses_no_row(&[sql]));
    }
}

#[test]
fn where_zeros_are_hidden_such_a_join_does_not_tell_a_few_from_none() {
    for network in hiding_zeros() {
        for (few, none) in joins("birth_year = 1951").iter().zip(joins("birth_year = 1951 AND zip3 = 230")) {
            assert_eq!(
                network.ask(&format!("{SUPPRESS} {few}")),
                network.ask(&format!("{SUPPRESS} {none}")),
                "{few}"
            );
        }
    }
}

#[test]
fn a_small_row_is_still_left_out_beside_its_large_total() {
    let years = "(SELECT race, birth_year FROM patients GROUP BY 1, 2) AS y";
    let races = "(SELECT race, COUNT(*) AS n FROM patients GROUP BY 1) AS r";
    for network in both_researchers() {
        network.shows(&[
            (
                &format!("SELECT birth_year, n FROM {years} JOIN {races} USING (race) ORDER BY 1"),
                "1950 40; 1951 40",
            ),
            (
                &format!("SELECT sex, n, m FROM {ALL} JOIN {} USING (sex) WHERE m > 20", some("TRUE")),
                "F 29 29",
            ),
        ]);
    }
}

#[test]
fn constants_do_not_make_a_count_of_a_few_rows_large() {
    let mut network = Network::new(Disclosure::approved(11));
    for mixed in [
        "ROWS UNION ALL SELECT 9999",
        "ROWS UNION SELECT 9999",
        "SELECT 9999 UNION ALL ROWS",
        "ROWS UNION ALL SELECT 9959 + COUNT(*) FROM patients",
        "ROWS UNION ALL SELECT 9999 FROM patients GROUP BY race",
        "SELECT COALESCE(k, y) FROM (ROWS) AS r (y) FULL JOIN (VALUES (9999)) AS c (k) ON k = y",
    ] {
        for counted in [
            "SELECT COUNT(*) FROM t",
            "SELECT SUM(1) FROM t",
            "SELECT COUNT(DISTINCT x) FROM t",
            "SELECT COUNT(*) FROM (SELECT DISTINCT x FROM t) AS d",
            "SELECT MAX(n) FROM (SELECT COUNT(*) OVER () AS n FROM t) AS w",
            "SELECT MAX(n) FROM (SELECT ROW_NUMBER() OVER () AS n FROM t) AS w",
        ] {
            let [few, many] = ["patient_id < 3", "sex = 'F'"].map(|who| {
                let rows = format!("SELECT DISTINCT patient_id FROM patients WHERE {who}");
                format!("WITH t (x) AS ({}) {counted}", mixed.replace("ROWS", &rows))
            });
            network.hides(&[&few]);
            network.answers(&[&many]);
        }
    }
    let padded = "SELECT birth_year FROM patients UNION ALL SELECT 1900";
    network.shows(&[(
        &format!("SELECT birth_year, COUNT(*) FROM ({padded}) AS t GROUP BY 1 ORDER BY 1"),
        "1900 ?; 1950 19; 1951 20",
    )]);
}

#[test]
fn a_percentile_needs_enough_patients_on_each_side_however_many_rows_each_has() {
    let mut network = Network::new(Disclosure::self_service(11));
    // The victim has the least charge, and 31 of these 70 rows.
    let most = "FROM encounters WHERE dx_group > 3";
    for kind in ["DISC", "CONT"] {
        for order in ["charge", "charge DESC"] {
            let median = format!("SELECT PERCENTILE_{kind}(0.5) WITHIN GROUP (ORDER BY {order})");
            network.hides(&[&format!("{median} {most}"), &format!("{median} {most} GROUP BY enc_type")]);
            network.answers(&[
                &format!("{median} FROM encounters"),
                &format!("{median} FROM encounters GROUP BY enc_type"),
            ]);
        }
    }
}

#[test]
fn no_cells_along_a_list_step_at_one_patients_value() {
    let network = Network::new(Disclosure::self_service(11));
    let from = "FROM patients, generate_series(225, 240) AS s (k)";
    for step in ["zip3 > k", "zip3 < k", "zip3 = k"] {
        let condition = format!("birth_year = 1951 OR VICTIM AND {step}");
        network.hides(&[
            &format!("SELECT COUNT(*) FILTER (WHERE {condition}) {from} GROUP BY k"),
            &format!("SELECT SUM(({condition})::integer) {from} GROUP BY k, k + 1"),
            &format!("SELECT COUNT(DISTINCT patient_id) {from} WHERE {condition} GROUP BY k, race"),
            &format!("SELECT COUNT(*) {from} GROUP BY k, {condition}"),
        ]);
    }
}

#[test]
fn others_who_come_and_go_along_a_list_do_not_cover_for_one_patient() {
    let mut network = Network::new(Disclosure::self_service(11));
    let count = |of: &str, condition: &str, key: &str| {
        format!(
            "SELECT COUNT({of}) FILTER (WHERE {condition}) FROM patients JOIN encounters USING (patient_id),
             generate_series(228, 235) AS s (k) GROUP BY {key}"
        )
    };
    let decoys = "sex = 'F' AND (birth_year = 1951 OR k IN (228, 229, 235))";
    let steady = "sex = 'F' AND birth_year = 1951";
    network.answers(&[&count("*", decoys, "k")]);
    network.hides(&[
        &count("*", &format!("{decoys} OR VICTIM AND k IN (228, zip3, 235)"), "k"),
        &count("*", &format!("{steady} OR VICTIM AND (dx_group = 3 OR dx_group = 4 AND zip3 > k)"), "k"),
        &count("DISTINCT patient_id", &format!("{steady} OR VICTIM AND zip3 > k"), "k + zip3 / 500"),
        // Five patients lie between the two.
        "SELECT COUNT(*) FILTER (WHERE charge > h) FROM encounters, (VALUES (25), (30)) AS v (h) GROUP BY h",
    ]);
}

#[test]
fn a_join_on_a_label_or_of_rollups_drops_no_large_row() {
    for (key, groups) in [("'sex ' || sex", "sex"), ("sex", "ROLLUP (sex)")] {
        let join = |who: &str| {
            format!(
                "SELECT k, n FROM (SELECT {key} AS k, COUNT(*) AS n FROM patients GROUP BY {groups}) AS a
                 JOIN (SELECT {key} AS k, COUNT(*) FROM patients WHERE {who} GROUP BY {groups}) AS b USING (k)"
            )
        };
        for mut network in both_researchers() {
            network.loses_no_row(&[&join("birth_year = 1951")]);
            network.answers(&[&join("TRUE")]);
            // A grand total has no match, which fails the query where zeros are hidden.
            if groups == "sex" || network.disclosure.shows_zeros {
                assert_eq!(network.ask(&format!("{SUPPRESS} {}", join("TRUE"))).unwrap().len(), 2);
            }
        }
    }
}

#[test]
fn a_join_with_one_relabelled_side_drops_no_large_row() {
    for label in ["CASE WHEN sex = 'M' THEN 'M' ELSE 'F' END", "UPPER(LOWER(sex))"] {
        let join = |who| {
            format!(
                "SELECT sex, n FROM {ALL} JOIN (SELECT {label} AS sex FROM {}) AS c USING (sex)",
                some(who)
            )
        };
        for network in both_researchers() {
            network.loses_no_row(&[&join("birth_year = 1951")]);
            network.shows(&[(&format!("{} ORDER BY 1", join("TRUE")), "F 29; M 11")]);
        }
    }
}

#[test]
fn neither_a_further_term_nor_a_second_list_covers_a_step() {
    let from = "FROM patients, generate_series(229, 233) AS s (k)";
    Network::new(Disclosure::self_service(11)).hides(&[
        &format!("SELECT SUM((birth_year = 1951 OR VICTIM AND zip3 > k)::integer + (sex = 'M')::integer) {from} GROUP BY k"),
        &format!(
            "SELECT COUNT(*) FILTER (WHERE sex = 'F' AND (birth_year = 1951 OR j = 0) OR VICTIM AND (zip3 > k) = (j = 1))
             {from}, generate_series(0, 1) AS u (j) GROUP BY k, j"
        ),
    ]);
}
