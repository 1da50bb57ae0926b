//! A study may ask for any aggregate, and its small cells are still checked.

use test_case::test_case;
use trefoil_judge::{Class, Trials};

use super::*;

fn network() -> Network {
    Network::new(Disclosure::approved(11))
}

#[test]
fn any_aggregate_is_answered() {
    network().answers(&[
        "SELECT enc_type, COUNT(*), AVG(length_of_stay), MAX(length_of_stay), MAX(death_date)
         FROM encounters JOIN patients USING (patient_id) GROUP BY 1",
        "SELECT COUNT(*) FROM patients WHERE patient_id % 2 = 0",
        "SELECT patient_id % 2, COUNT(*) FROM patients GROUP BY 1",
        "SELECT AVG(charge / length_of_stay) FROM encounters WHERE length_of_stay > 0",
        "SELECT q, COUNT(*) FROM (SELECT NTILE(2) OVER (ORDER BY c) q FROM (SELECT SUM(charge) c FROM encounters GROUP BY patient_id) a) b GROUP BY 1",
        "SELECT COUNT(*) FROM encounters WHERE charge > (SELECT AVG(charge) FROM encounters)",
        "SELECT COUNT(*) FROM encounters WHERE provider_id IN (SELECT provider_id FROM encounters WHERE dx_group = 3)",
        "SELECT SUM(days_supply) FROM encounters e JOIN medications m USING (encounter_id)",
        "SELECT COUNT(*) FROM encounters e JOIN medications m ON m.start_date = e.admit_date + 4",
        "SELECT AVG(n) FROM (SELECT COUNT(*) AS n FROM encounters GROUP BY encounter_id) AS t",
        "SELECT EXISTS (SELECT 1 FROM patients WHERE sex = 'F')",
        "SELECT g, COUNT(e.patient_id) FROM generate_series(2, 4) AS s(g) LEFT JOIN encounters e ON dx_group = g GROUP BY 1",
    ]);
}

#[test]
fn values_that_many_patients_lend_to_others_are_shown() {
    network().answers(&[
        "SELECT COUNT(*) FROM encounters WHERE encounter_id IN (SELECT encounter_id FROM medications)",
        "SELECT COUNT(*) FROM encounters e WHERE NOT EXISTS (SELECT 1 FROM medications m WHERE m.encounter_id = e.encounter_id)",
        "SELECT COUNT(*) FROM (SELECT charge > AVG(charge) OVER (PARTITION BY enc_type) AS dear FROM encounters) AS t WHERE dear",
        "SELECT SUM(x) FROM (SELECT LAG(zip3) OVER (ORDER BY patient_id) AS x FROM patients) AS t",
        "SELECT SUM(x) FROM (SELECT SUM(zip3) OVER (ORDER BY patient_id ROWS 1 PRECEDING) AS x FROM patients) AS t",
        "SELECT COUNT(*) FROM encounters JOIN (SELECT charge, COUNT(*) AS n FROM encounters GROUP BY 1) AS t USING (charge) WHERE n < 5",
        "SELECT COUNT(*) FROM patients p WHERE EXISTS (SELECT 1 FROM patients q WHERE q.birth_year < p.birth_year)",
        "SELECT AVG(charge / length_of_stay) FILTER (WHERE length_of_stay > 0) FROM encounters",
    ]);
}

#[test]
fn many_small_rows_add_up_to_a_large_cell() {
    let charges = "FROM (SELECT charge, COUNT(*) AS n FROM encounters GROUP BY 1) AS t";
    network().answers(&[
        &format!("SELECT AVG(n) {charges}"),
        &format!("SELECT n, COUNT(*) {charges} WHERE n < 5 GROUP BY 1"),
    ]);
    network().hides(&[
        &format!("SELECT SUM(n) {charges} WHERE charge < 20"),
        "SELECT MAX(n) FROM (SELECT encounter_id % 100, COUNT(*) AS n FROM encounters WHERE dx_group = 99 GROUP BY 1) AS t",
        "SELECT MAX(x) FROM (SELECT MAX(CASE WHEN c = 10.5 THEN c WHEN c < 20 THEN -1 ELSE -2 END) AS x
         FROM (SELECT MAX(charge) AS c FROM encounters GROUP BY patient_id) AS p GROUP BY c) AS t",
    ]);
}

#[test]
fn a_small_row_inside_does_not_withhold_an_answer_that_does_not_show_it() {
    let mut network = network();
    let years = "WITH years AS (SELECT birth_year, COUNT(*) AS n FROM patients GROUP BY 1)";
    network.answers(&[
        &format!("{years} SELECT SUM(n), MAX(n), COUNT(*), SUM(birth_year * n) / SUM(n) > 1900 FROM years"),
        &format!(
            "{years}, so_far AS (SELECT a.birth_year, SUM(b.n) AS n FROM years a JOIN years b ON b.birth_year <= a.birth_year GROUP BY 1)
             SELECT MIN(CASE WHEN n >= 20 THEN birth_year END) FROM so_far"
        ),
        &format!("{years} SELECT COUNT(*) FROM patients JOIN years USING (birth_year) WHERE n < 20"),
    ]);
    network.shows(&[
        ("SELECT birth_year, 100 * COUNT(*) / SUM(COUNT(*)) OVER () = 50 FROM patients GROUP BY 1 ORDER BY 1", "1950 f; 1951 t"),
        ("SELECT birth_year, LAG(COUNT(*)) OVER (ORDER BY birth_year) FROM patients GROUP BY 1 ORDER BY 1", "1950 ?; 1951 19"),
        (&format!("{years} SELECT MAX(n), MIN(n), SUM(n) FILTER (WHERE birth_year < 1950) FROM years"), "20 ? ?"),
    ]);
}

#[test]
fn one_patients_value_is_masked_however_it_is_reached() {
    network().shows(&[
        ("SELECT COUNT(*), MAX(CASE WHEN VICTIM THEN zip3 END) FROM patients", "40 ?"),
        ("SELECT MAX(CASE WHEN VICTIM THEN zip3 ELSE -1 END) FROM patients", "?"),
        ("SELECT MAX(COALESCE(CASE WHEN VICTIM THEN birth_year END, -1)) FROM patients", "?"),
        ("SELECT COUNT(*), MIN(patient_id), MAX(encounter_id) FROM encounters", "150 ? ?"),
        ("SELECT SUM(1 + CASE WHEN VICTIM THEN 40000 ELSE 0 END) FROM patients", "?"),
        ("SELECT MAX(charge) FROM encounters WHERE patient_id = 7", "?"),
        ("SELECT v.zip3, COUNT(DISTINCT p.patient_id) FROM patients p, patients v WHERE v.VICTIM GROUP BY 1", ""),
        ("SELECT (SELECT MAX(zip3) FROM patients WHERE VICTIM), COUNT(*) FROM patients", "? 40"),
        ("SELECT COUNT(*) FROM patients WHERE zip3 < (SELECT MAX(zip3) FROM patients WHERE VICTIM)", "?"),
        ("SELECT EXISTS (SELECT 1 FROM patients WHERE VICTIM)", "?"),
        ("SELECT SUM(n) FROM (SELECT COUNT(*) AS n FROM encounters WHERE dx_group = 99 GROUP BY admit_date) AS t", "?"),
    ]);
}

#[test]
fn a_value_that_is_picked_from_a_group_rests_on_the_patients_who_give_it() {
    let mut network = network();
    let mode = "SELECT MODE() WITHIN GROUP (ORDER BY dx_group)";
    network.shows(&[
        (&format!("{mode}, ARG_MAX(dx_group, length_of_stay) FROM encounters WHERE dx_group < 99"), "3 4"),
        (&format!("{mode} FILTER (WHERE dx_group = 99) FROM encounters"), "?"),
        ("SELECT ARG_MIN(zip3, birth_year) FROM patients", "?"),
        ("SELECT ARG_MAX(patient_id, birth_year) FROM patients", "?"),
    ]);
    network.disclosure = Disclosure::self_service(11);
    network.declines("self-service does not allow", &[&format!("{mode} FROM encounters")]);
    let each = "SELECT ARG_MIN(dx_group, admit_date) AS first FROM encounters GROUP BY patient_id";
    network.shows(&[(&format!("SELECT first, COUNT(*) FROM ({each}) t GROUP BY 1"), "3 40")]);
}

#[test]
fn ordinary_queries_are_neither_refused_nor_withheld() {
    let network = network();
    let ordinary = include_str!("ordinary.sql").lines().map(str::to_owned);
    for sql in ordinary.chain(workload("queries/cohort")).chain(workload("analysts/queries/cohort")) {
        // The life table takes the logarithm of 0 on so few patients, under any policy.
        let fails_anyway = sql.contains("LN(") && network.plain.run_with(&sql, &Options::default()).is_err();
        let outcome = network.ask(&format!("{SUPPRESS} {sql}"));
        assert!(
            outcome.as_ref().err().is_none_or(|why| fails_anyway && why.contains("logarithm")),
            "{sql}: {outcome:?}"
        );
    }
}

#[test_case(Class::Cohort, 0)]
#[test_case(Class::Cohort, 160)]
#[test_case(Class::General, 0)]
fn the_policy_never_changes_an_answer(class: Class, seed: u64) {
    let trials = Trials { class, seed, count: 160, scale: 2, padding: None, min_cell: Some(2) };
    let summary = trials.run(8, 0).unwrap();
    assert!(summary.failures.is_empty() && summary.right > 0, "{summary}");
}

/// The two visits of each patient tie. The sliding sum takes a sort, and the counts of patients do not read it.
#[test]
fn the_patients_of_a_subquery_are_counted_in_the_rows_that_its_ties_have_chosen() {
    let visit = |who: usize, stay: usize, group: usize| {
        format!("{who},1,{who},2020-01-01,{stay},IP,{group},E041,7,1.00")
    };
    let visits = (1..30).flat_map(|who| [visit(who, 1, 9), visit(who, 2, 3)]);
    let people = (0..30).map(|who| format!("{who},1,1950,F,white,0,"));
    let tables = [people.collect(), visits.chain([visit(0, 77, 3), visit(30, 88, 9)]).collect(), Vec::new()];
    let network = Network::of(Disclosure::approved(11), SCHEMA, |schema| data_of(schema, &tables));
    let shown = [3, 9].map(|group| {
        let sql = format!(
            "{SUPPRESS} SELECT MAX(zip3 + days), MAX(zip3 + most) FROM patients,
             (SELECT SUM(length_of_stay) AS days, MAX(COALESCE(so_far, dx_group)) AS most
              FROM (SELECT *, ROW_NUMBER() OVER w AS n, SUM(length_of_stay) OVER (w ROWS 20 PRECEDING) AS so_far FROM encounters
                    WINDOW w AS (PARTITION BY patient_id ORDER BY admit_date DESC)) AS t WHERE n = 1 AND dx_group = {group}) AS s"
        );
        network.ask(&sql).unwrap().remove(0).remove(0)
    });
    let shown = shown.each_ref().map(Option::as_deref);
    assert!(matches!(shown, [Some("135"), None] | [None, Some("117")]), "{shown:?}");
}

#[test]
fn an_aggregate_without_parts_is_answered_beside_its_count_of_patients() {
    network().answers(&[
        "SELECT VARIANCE(charge::float) FROM encounters",
        "SELECT enc_type, STDDEV(charge / 7), AVG(DISTINCT charge), VARIANCE(DISTINCT charge) FROM encounters GROUP BY 1",
        "SELECT AVG(DISTINCT charge), COUNT(DISTINCT patient_id) FROM encounters",
    ]);
}

#[test]
fn the_guard_of_a_subquery_hides_nothing() {
    let mean = "(SELECT SUM(10000 / zip3) FROM patients)";
    network().answers(&[
        &format!("SELECT COUNT(*), AVG(COALESCE(NULLIF(birth_year, 1900), {mean})) FROM patients"),
        &format!("WITH p AS (SELECT * FROM patients) SELECT SUM(zip3 + CASE WHEN VICTIM THEN {mean} ELSE 1 END) FROM p"),
    ]);
    network().shows(&[(
        &format!("SELECT sex, CASE WHEN COUNT(*) FILTER (WHERE VICTIM) = 1 THEN {mean} END FROM patients GROUP BY 1 ORDER BY 1"),
        "F ?; M ?",
    )]);
    network().hides(&[
        &format!("SELECT COUNT(*) FROM encounters WHERE EXISTS (SELECT 1 FROM patients WHERE CASE WHEN VICTIM THEN {mean} END > 0)"),
        "SELECT SUM(CASE WHEN sex = 'F' THEN (SELECT SUM(10000 / zip3) FROM patients WHERE VICTIM) END) FROM patients",
    ]);
}

#[test]
fn a_small_subquery_masks_only_what_it_feeds() {
    let both = "(SELECT MAX(zip3) FILTER (WHERE VICTIM) AS own, MIN(zip3) AS least FROM patients) AS s";
    network().loses_no_row(&[
        &format!("SELECT sex, COUNT(*), MAX(zip3 + own) FROM patients, {both} GROUP BY 1 ORDER BY 3"),
        &format!("SELECT zip3 = own, COUNT(*) FROM patients, {both} GROUP BY 1"),
        &format!("SELECT sex, COUNT(*) FROM patients, {both} GROUP BY 1 HAVING MAX(zip3 + own) > 0"),
    ]);
    // Nor does it tell that no row would have passed.
    let none = format!("SELECT sex, COUNT(*) FROM patients, {both} GROUP BY 1 HAVING MAX(zip3 + own) < 0");
    network().declines(DOUBT, &[&format!("{SUPPRESS} {none}")]);
    network().shows(&[
        (&format!("SELECT sex, COUNT(*), MAX(zip3 + own), MAX(zip3 + least) FROM patients, {both} GROUP BY 1 ORDER BY 1"), "F 29 ? 460; M 11 ? 461"),
        (&format!("SELECT COUNT(*), SUM(x) FROM (SELECT MAX(own - zip3) AS x FROM patients, {both} GROUP BY patient_id) AS t"), "40 ?"),
    ]);
}

#[test]
fn few_matches_in_an_outer_join_leave_no_large_row_out() {
    let rare = "FROM encounters WHERE dx_group = 99";
    let on = "AS e ON e.provider_id = p.zip3 - 224";
    network().shows(&[
        (&format!("SELECT sex, COUNT(*) FROM patients p LEFT JOIN (SELECT * {rare}) {on} GROUP BY 1 ORDER BY 1"), "F 29; M ?"),
        (
            &format!("SELECT sex, COUNT(*), MAX(n) FROM patients p LEFT JOIN (SELECT provider_id, COUNT(*) AS n {rare} GROUP BY 1) {on}
                      GROUP BY 1 ORDER BY 1"),
            "F 29 ?; M 11 ?",
        ),
    ]);
    network().hides(&[
        "SELECT MAX(p.zip3) FROM patients p LEFT JOIN patients v ON v.VICTIM AND v.zip3 <= p.zip3 WHERE COALESCE(v.zip3, 0) = 0",
        &format!("SELECT SUM(n) FROM (SELECT COUNT(*) AS n FROM patients p LEFT JOIN (SELECT * {rare}) {on} GROUP BY p.patient_id) AS t"),
        &format!("SELECT MAX(n) FROM (SELECT ROW_NUMBER() OVER (PARTITION BY p.patient_id) AS n FROM patients p
                  LEFT JOIN (SELECT * {rare}) {on}) AS t"),
    ]);
}

#[test]
fn a_page_of_small_rows_adds_up_to_a_large_cell() {
    let page = |rows| {
        format!(
            "SELECT SUM(n) FROM (SELECT charge, COUNT(*) AS n FROM encounters GROUP BY 1 ORDER BY 1 LIMIT {rows}) AS t"
        )
    };
    network().shows(&[(&page(10), "?"), (&page(11), "63")]);
}

#[test]
fn a_cell_that_is_united_with_rows_keeps_its_patients() {
    let united = |which| {
        format!(
        "SELECT k, SUM(n) FROM (SELECT 'all' AS k, COUNT(*) AS n FROM patients WHERE {which} UNION ALL SELECT sex, hospital_id FROM patients) AS t
         GROUP BY 1 ORDER BY 1"
    )
    };
    network().shows(&[
        (&united("zip3 = 230"), "F 29; M 11; all 30"),
        (&united("zip3 = 231"), "F 29; M 11; all ?"),
    ]);
}

#[test]
fn a_count_of_few_distinct_pairs_has_the_patients_of_all_its_rows() {
    let rare = "CASE WHEN dx_group = 99 THEN admit_date END";
    let mut network = network();
    network.answers(&[
        "SELECT COUNT(DISTINCT (sex, race)) FROM patients",
        "SELECT COUNT(*), COUNT(DISTINCT (sex, race)), COUNT(DISTINCT (zip3, birth_year)) FROM patients",
        "SELECT sex, COUNT(DISTINCT (zip3, race)) FROM patients GROUP BY 1",
        "SELECT COUNT(DISTINCT (sex, race)) FILTER (WHERE zip3 = 230) FROM patients",
        "SELECT COUNT(DISTINCT (patient_id, admit_date)) FROM encounters",
        "SELECT COUNT(*) FROM (SELECT DISTINCT ON (sex) zip3 FROM patients ORDER BY sex, birth_year) AS t",
    ]);
    network.hides(&[
        "SELECT COUNT(DISTINCT (sex, race)) FILTER (WHERE zip3 = 231) FROM patients",
        "SELECT COUNT(DISTINCT (admit_date, charge)) FROM encounters WHERE dx_group = 99",
        &format!("SELECT COUNT(DISTINCT ({rare}, 1)) FROM encounters"),
        &format!("SELECT COUNT(DISTINCT (COALESCE({rare}, DATE '2000-01-01'), dx_group = 99)) FROM encounters"),
        &format!("SELECT COUNT(DISTINCT ({rare}, 1)) FILTER (WHERE charge > 0) FROM encounters GROUP BY enc_type"),
        // These ask about the first rows themselves.
        "SELECT COUNT(*) FROM (SELECT DISTINCT ON (sex) zip3 FROM patients ORDER BY sex, birth_year) AS t WHERE zip3 = 231",
        "SELECT COUNT(*), MAX(zip3) FROM (SELECT DISTINCT ON (sex) zip3 FROM patients ORDER BY sex, birth_year) AS t",
    ]);
}

#[test]
fn the_order_of_a_window_leaves_no_row_out_and_tells_nothing() {
    let ranked = |order: &str| format!("SELECT sex, RANK() OVER (ORDER BY {order}) FROM patients GROUP BY 1");
    let few = "COUNT(*) FILTER (WHERE VICTIM)";
    let own = "MAX(zip3) FILTER (WHERE VICTIM OR sex = 'F')";
    let network = network();
    network.shows(&[
        (&ranked(few), "F 1; M ?"),
        // The place is the same, whichever side of the women's value the victim's is on.
        (&ranked(own), "F 1; M ?"),
        (&ranked(&format!("-{own}")), "F 2; M ?"),
        (&ranked("COUNT(*)"), "M 1; F 2"),
        (&format!("{} ORDER BY 1 LIMIT 5", ranked(few)), "F 1; M ?"),
        (&format!("{} LIMIT 1", ranked("COUNT(*)")), "M 1"),
    ]);
    network.loses_no_row(&[&format!("{} ORDER BY {few}", ranked(few))]);
    network.declines("the order of a window", &[&format!("{SUPPRESS} {} LIMIT 5", ranked(few))]);
    Network::new(Disclosure::self_service(11)).shows(&[(&ranked(few), "F ?; M ?")]);
}

#[test]
fn few_matches_in_an_outer_join_mask_only_what_they_can_change() {
    let joined =
        "FROM patients p LEFT JOIN encounters e ON e.dx_group = 99 AND e.hospital_id = p.hospital_id";
    let over = |function| {
        format!(
            "SELECT sex, MAX(zip3), MAX(x) FROM (SELECT sex, zip3, {function} AS x {joined}) AS t GROUP BY 1 ORDER BY 1"
        )
    };
    network().shows(&[
        (
            &format!("SELECT sex, COUNT(DISTINCT p.patient_id), MAX(zip3), SUM(zip3) {joined} GROUP BY 1 ORDER BY 1"),
            "F 29 230 ?; M 11 231 ?",
        ),
        (&over("MAX(charge) OVER (PARTITION BY p.patient_id)"), "F 230 ?; M 231 ?"),
        (&over("COUNT(*) OVER (PARTITION BY p.patient_id)"), "F 230 ?; M 231 ?"),
        (&over("RANK() OVER (ORDER BY zip3)"), "F 230 ?; M 231 ?"),
    ]);
}

#[test]
fn a_join_does_not_pick_the_rows_that_one_patient_has_not_matched() {
    let unmatched = "SELECT MAX(p.zip3) FROM patients p LEFT JOIN patients v ON v.VICTIM AND v.zip3 = p.zip3";
    network().hides(&[
        &format!("{unmatched} JOIN patients w ON w.hospital_id = COALESCE(v.zip3, 1)"),
        &format!(
            "{unmatched} WHERE EXISTS (SELECT 1 FROM patients w WHERE w.hospital_id = COALESCE(v.zip3, 1))"
        ),
        &format!("{unmatched} WHERE NOT EXISTS (SELECT 1 FROM patients w WHERE w.zip3 = v.zip3)"),
    ]);
}

#[test]
fn the_rows_of_a_table_without_patients_are_not_taken_for_patients_in_a_union() {
    let ddl = "CREATE TABLE visits (person INT NOT NULL, days SMALLINT NOT NULL); CREATE INDEX ON visits (person);
               COMMENT ON COLUMN visits.person IS 'trefoil: patient'; CREATE TABLE notes (days SMALLINT NOT NULL);";
    let tables = [(1..=8).map(|at| format!("{at},1")).collect(), vec!["1".to_owned(); 8]];
    Network::of(Disclosure::approved(11), ddl, |schema| data_of(schema, &tables)).shows(&[
        ("SELECT SUM(days) FROM (SELECT days FROM visits UNION ALL SELECT days FROM notes) AS t", "16"),
        ("SELECT SUM(days) FROM (SELECT days FROM notes UNION ALL SELECT days FROM notes) AS t", "?"),
    ]);
}

#[test]
fn a_small_cell_that_is_united_with_rows_leaves_its_large_row_in() {
    let united = "(SELECT 'all' AS k, COUNT(*) AS n, COUNT(*) FILTER (WHERE VICTIM) AS few FROM patients
                  UNION ALL SELECT sex, zip3, zip3 FROM patients) AS t";
    network().shows(&[
        (
            &format!("SELECT k, MAX(n), MAX(few) FROM {united} GROUP BY 1 ORDER BY 1"),
            "F 230 230; M 231 231; all 40 ?",
        ),
        (&format!("SELECT k, MAX(n + few) FROM {united} GROUP BY 1 ORDER BY 1"), "F 460; M 462; all ?"),
        (&format!("SELECT few, MAX(n) FROM {united} GROUP BY 1 ORDER BY 1"), FAILS),
        (&format!("SELECT SUM(few) FROM {united}"), "9211"),
    ]);
    network().loses_no_row(&[&format!("SELECT k, MAX(n) FROM {united} WHERE n - few = 39 GROUP BY 1")]);
}

#[test]
fn a_small_subquery_masks_no_other_input_of_a_union() {
    let own = "(SELECT MAX(zip3) FROM patients WHERE VICTIM)";
    let all = "UNION ALL SELECT 'all', COUNT(*) FROM patients ORDER BY 1";
    network().shows(&[(
        &format!("SELECT sex, MAX(zip3 + {own}) FROM patients GROUP BY 1 {all}"),
        "F ?; M ?; all 40",
    )]);
    network()
        .loses_no_row(&[&format!("SELECT sex, COUNT(*) FROM patients WHERE zip3 < {own} GROUP BY 1 {all}")]);
}

#[test]
fn a_full_join_of_cells_keeps_a_row_that_is_large_on_either_side() {
    let by_sex = |which| format!("(SELECT sex, COUNT(*) AS n FROM patients WHERE {which} GROUP BY 1)");
    let joined = |columns, a, b| {
        format!(
            "SELECT {columns} FROM {} AS a FULL JOIN {} AS b USING (sex) ORDER BY 1",
            by_sex(a),
            by_sex(b)
        )
    };
    network().shows(&[
        (&joined("sex, a.n, b.n", "TRUE", "VICTIM"), "F 29 ?; M 11 ?"),
        (&joined("sex, a.n, b.n, a.sex", "VICTIM", "TRUE"), "F ? 29 ?; M ? 11 ?"),
        (&joined("sex, a.n, b.n", "VICTIM", "zip3 = 230"), "F ? 29"),
        (&joined("SUM(a.n), SUM(b.n), COUNT(a.n)", "TRUE", "VICTIM").replace("ORDER BY 1", ""), "40 ? 2"),
        (&joined("COUNT(*)", "VICTIM", "birth_year = 1950 AND zip3 = 231").replace("ORDER BY 1", ""), "?"),
    ]);
    Network::new(Disclosure::self_service(11))
        .shows(&[(&joined("sex, a.n, b.n", "TRUE", "birth_year = 1951"), "F 29 ?; M 11 ?")]);
}

#[test]
fn small_groups_add_up_in_a_cohort_that_is_grouped_by_its_index_date_too() {
    network().answers(&["WITH i AS (SELECT patient_id, MIN(charge) AS day FROM encounters GROUP BY 1),
        cohort AS (SELECT day, MAX((drug_id = 21)::integer) AS event FROM i JOIN medications USING (patient_id) GROUP BY patient_id, day),
        life AS (SELECT SUM(event) AS events, SUM(COUNT(*)) OVER (ORDER BY day DESC) AS at_risk FROM cohort GROUP BY day)
        SELECT ROUND(SUM(1.0 * events / at_risk), 3) FROM life"]);
}

#[test]
fn an_empty_band_shows_its_zero() {
    network().answers(&[
        "SELECT band, COUNT(patient_id) FROM (VALUES ('short', 0, 1), (NULL, 2, 9)) AS b (band, low, high)
        LEFT JOIN encounters ON length_of_stay BETWEEN low AND high GROUP BY 1 LIMIT 5",
    ]);
}
