//! No cell tells of a few patients by what it lacks: rows that a filter drops, zeros, or the rows under a subtotal.

use super::*;

#[test]
fn a_filter_that_drops_the_rows_of_a_few_masks_wherever_it_lies() {
    let mut network = Network::new(Disclosure::self_service(11));
    let numbered = "(SELECT charge, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY encounter_id) AS n FROM encounters) AS t";
    let patient = "SELECT 1 FROM patients p WHERE p.patient_id = e.patient_id";
    for (sql, few, many) in [
        (format!("SUM(charge) FROM {numbered} WHERE n <= ?"), "3", "2"),
        ("SUM(charge) FROM encounters JOIN patients USING (patient_id) WHERE dx_group < zip3 / ?".into(), "10", "50"),
        ("SUM(charge) FROM patients JOIN encounters USING (patient_id) WHERE dx_group < zip3 / ?".into(), "10", "50"),
        (format!("SUM(charge) FROM encounters e WHERE EXISTS ({patient} AND dx_group < zip3 / ?)"), "10", "50"),
        ("SUM(charge) FROM medications JOIN encounters USING (patient_id) WHERE dx_group < days_supply - ?".into(), "1", "26"),
        ("SUM(charge * (dx_group < ?)::integer) FROM encounters".into(), "99", "4"),
        ("COUNT(CASE WHEN dx_group < ? THEN 1 END) FROM encounters".into(), "99", "4"),
    ] {
        network.hides(&[&format!("SELECT {}", sql.replace('?', few))]);
        network.answers(&[&format!("SELECT {}", sql.replace('?', many))]);
    }
}

#[test]
fn a_condition_between_events_of_three_tables_drops_the_rows_of_a_few() {
    Network::new(Disclosure::self_service(11)).hides(&[
        "SELECT SUM(charge) FROM patients JOIN medications USING (patient_id) JOIN encounters USING (patient_id)
         WHERE dx_group < days_supply",
    ]);
}

#[test]
fn so_do_three_conditions_between_events_and_a_filter_above_a_window_of_pairs() {
    let mut network = Network::new(Disclosure::self_service(11));
    let pairs = "FROM encounters e JOIN medications m USING (patient_id)";
    let three = "admit_date BETWEEN start_date - 9 AND start_date AND dx_group < days_supply - ?";
    let number = "ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY admit_date, start_date) AS n";
    for (sql, few, many) in [
        (format!("SUM(charge) {pairs} WHERE {three}"), "1", "26"),
        (format!("COUNT(DISTINCT e.encounter_id) {pairs} WHERE {three}"), "1", "26"),
        (
            format!("SUM(charge) FROM (SELECT charge, {number} {pairs} WHERE dx_group > ?) AS t WHERE n = 1"),
            "3",
            "2",
        ),
    ] {
        network.hides(&[&format!("SELECT {}", sql.replace('?', few))]);
        network.answers(&[&format!("SELECT {}", sql.replace('?', many))]);
    }
}

/// Each of `everybody` has `visits` of one day, and `fills`, on the days of January that are given for that patient.
fn with_events(
    everybody: usize,
    disclosure: Disclosure,
    visits: impl Fn(usize) -> Vec<usize>,
    fills: impl Fn(usize) -> Vec<usize>,
) -> Network {
    let mut tables = [const { Vec::new() }; 3];
    for who in 0..everybody {
        tables[0].push(format!("{who},1,1950,F,white,230,"));
        for day in visits(who) {
            tables[1].push(format!(
                "{who},1,{},2020-01-{day:02},1,IP,{},E041,7,{day}",
                100 * who + day,
                3 + who / 40
            ));
        }
        tables[2].extend(
            fills(who).iter().map(|day| format!("{who},1,{},2020-01-{day:02},21,30", 100 * who + day)),
        );
    }
    Network::of(disclosure, SCHEMA, |schema| data_of(schema, &tables))
}

#[test]
fn a_condition_that_drops_the_pairs_of_a_few_masks_though_each_row_keeps_a_match() {
    let with_second_visits = |patients| {
        let visits = |who| if who < patients { vec![1, 15] } else { vec![1] };
        with_events(60, Disclosure::self_service(11), visits, |_| vec![10, 20])
    };
    let queries = [
        "SELECT SUM(charge) FROM encounters JOIN medications USING (patient_id) WHERE start_date >= admit_date",
        "SELECT COUNT(*) FROM medications JOIN encounters USING (patient_id) WHERE start_date BETWEEN admit_date AND admit_date + 30",
        "SELECT SUM(charge) FILTER (WHERE start_date >= admit_date) FROM encounters JOIN medications USING (patient_id)",
    ];
    with_second_visits(10).hides(&queries);
    with_second_visits(11).answers(&queries);
}

#[test]
fn a_third_condition_unmasks_no_count_of_patients() {
    let with_late_fills = |patients| {
        let fills = |who| if who < patients { vec![30] } else { vec![5, 30] };
        with_events(60, Disclosure::self_service(11), |_| vec![1], fills)
    };
    let queries = ["medications m JOIN encounters e", "encounters e JOIN medications m"].map(|tables| {
        format!(
            "SELECT COUNT(DISTINCT patient_id) FROM {tables} USING (patient_id)
             WHERE dx_group = 3 AND start_date BETWEEN admit_date AND admit_date + 9 AND m.hospital_id = e.hospital_id"
        )
    });
    let queries = queries.each_ref().map(String::as_str);
    with_late_fills(1).hides(&queries);
    with_late_fills(11).answers(&queries);
}

/// Only a list of pairs would tell which stays of `b` follow no other.
pub(super) fn readmissions(filter: &str) -> [String; 4] {
    let (people, left) = ("COUNT(DISTINCT a.patient_id)", "a.admit_date + COALESCE(a.length_of_stay, 0)");
    [(people, "a", "b"), (people, "b", "a"), ("COUNT(*)", "a", "b"), ("AVG(b.length_of_stay)", "a", "b")].map(|(cell, first, second)| {
        format!(
            "SELECT {cell} FROM encounters {first} JOIN encounters {second} ON a.patient_id = b.patient_id AND a.encounter_id <> b.encounter_id
             WHERE {filter} AND b.admit_date BETWEEN {left} + 1 AND {left} + 30"
        )
    })
}

#[test]
fn readmissions_are_shown_unless_all_but_a_few_have_one() {
    let queries = readmissions("a.dx_group = 3");
    let queries = queries.each_ref().map(String::as_str);
    let with_one_stay = |patients, shows_zeros| {
        let visits = |who| if who < patients { vec![1] } else { vec![1, 15] };
        // On tiny tables the exact counts list no pairs.
        with_events(1_000, Disclosure { shows_zeros, ..Disclosure::self_service(11) }, visits, |_| vec![1])
    };
    with_one_stay(11, false).answers(&queries[..1]);
    with_one_stay(10, false).declines("withheld", &queries[..1]);
    // That nobody loses every pair does not say how many lose some.
    with_one_stay(0, true).declines("withheld", &queries[2..3]);
}

/// Of 80 patients, 60 have a visit, and 20 of those visits have no charge. Some `patients` come again on the 15th.
fn with_second_visits(patients: usize) -> Network {
    let visit = |who: usize, day: usize| {
        let charge = if who < 40 { day.to_string() } else { String::new() };
        format!("{who},1,{},2020-01-{day:02},1,IP,{},E041,7,{charge}", 100 * who + day, 3 + who % 2)
    };
    let tables = [
        Vec::from_iter((0..80).map(|who| format!("{who},1,1950,F,white,15,"))),
        (0..60).map(|who| visit(who, 1)).chain((0..patients).map(|who| visit(who, 15))).collect(),
        (0..60).map(|who| format!("{who},1,{},2020-01-15,21,30", 100 * who)).collect(),
    ];
    Network::of(Disclosure::self_service(11), SCHEMA, |schema| data_of(schema, &tables))
}

#[test]
fn a_condition_within_a_patient_s_total_drops_the_rows_of_a_few() {
    let (few, mut enough) = (with_second_visits(10), with_second_visits(11));
    for totals in [
        "SUM(charge) FILTER (WHERE ?) FROM encounters GROUP BY patient_id",
        "SUM(CASE WHEN ? THEN charge END) FROM encounters GROUP BY patient_id",
        "SUM(CASE WHEN NOT ? THEN 0 ELSE charge END) FROM encounters GROUP BY patient_id",
        "SUM(charge * (?)::integer) FROM encounters GROUP BY patient_id",
        "SUM(CASE WHEN ? THEN charge ELSE 0 END) FILTER (WHERE charge > 0) FROM encounters GROUP BY patient_id",
        "SUM(CASE WHEN ? THEN 1 ELSE 0 END) FROM encounters GROUP BY patient_id",
        "COUNT(CASE WHEN ? THEN 0 END) FROM encounters GROUP BY patient_id",
        "COUNT(charge) FILTER (WHERE ?) FROM encounters GROUP BY patient_id",
        "COUNT(x) FROM (SELECT patient_id, CASE WHEN ? THEN charge END AS x FROM encounters
         UNION ALL SELECT patient_id, charge FROM encounters) AS e GROUP BY patient_id",
        "SUM(NULLIF(charge, 15)) FROM encounters GROUP BY patient_id",
        "MAX(charge) FILTER (WHERE ?) FROM encounters GROUP BY patient_id",
        "SUM(charge) FILTER (WHERE ?) OVER (PARTITION BY patient_id) FROM encounters",
        "SUM(charge) FILTER (WHERE ?) FROM patients LEFT JOIN encounters USING (patient_id) GROUP BY patient_id",
        "SUM(charge) FILTER (WHERE admit_date < start_date) FROM encounters JOIN medications USING (patient_id) GROUP BY patient_id",
        "(SELECT SUM(charge) FILTER (WHERE ?) FROM encounters e WHERE e.patient_id = p.patient_id) FROM patients p",
        "SUM(x) FROM (SELECT patient_id, CASE WHEN ? THEN charge END AS x FROM encounters) AS e
         JOIN patients USING (patient_id) GROUP BY patient_id",
        "SUM(x) FROM (SELECT patient_id, CASE WHEN ? THEN charge END AS x FROM encounters
         UNION ALL SELECT patient_id, charge FROM encounters) AS e GROUP BY patient_id",
    ] {
        let totals = totals.replace('?', "EXTRACT(DAY FROM admit_date) <> 15");
        let sql = format!("SELECT SUM(n) FROM (SELECT {totals}) AS t (n)");
        few.hides(&[&sql]);
        enough.answers(&[&sql]);
    }
}

/// See journal/bugs/S3860.
#[test]
fn stored_nulls_do_not_pad_the_few_whose_rows_a_cell_s_case_drops() {
    with_second_visits(1).hides(&[
        "SELECT SUM(CASE WHEN EXTRACT(DAY FROM admit_date) <> 15 THEN charge ELSE 0 END) FROM encounters",
    ]);
}

/// See journal/bugs/S3861.
#[test]
fn a_correlated_condition_drops_the_rows_of_a_few_from_a_subquery_s_total() {
    with_second_visits(1).hides(&["SELECT SUM((SELECT SUM(charge) FROM encounters e
         WHERE e.patient_id = p.patient_id AND EXTRACT(DAY FROM admit_date) <> zip3)) FROM patients p"]);
}

#[test]
fn a_cohort_of_flags_is_shown_though_one_flag_is_rare() {
    let mut network = with_second_visits(1);
    for flag in [
        "BOOL_OR(?)",
        "MAX(CASE WHEN ? THEN 1 ELSE 0 END) = 1",
        "COUNT(*) FILTER (WHERE ?) > 0",
        "NOT BOOL_AND(NOT ?)",
    ] {
        let [common, rare] =
            ["dx_group = 3", "admit_date = DATE '2020-01-15'"].map(|it| flag.replace('?', it));
        network.answers(&[&format!(
            "SELECT COUNT(*) FROM (SELECT {common} AS a, {rare} AS b FROM encounters GROUP BY patient_id) AS t WHERE a OR b"
        )]);
    }
}

#[test_matrix([0, 1], 2)]
fn a_join_of_three_tables_along_their_keys_is_shown_unless_it_drops_the_rows_of_a_few(
    part: usize,
    parts: usize,
) {
    let mut network = with_events(1_000, Disclosure::self_service(11), |_| vec![1, 2, 3], |_| vec![1, 2]);
    let control = "SELECT COUNT(*) FROM encounters JOIN medications USING (patient_id, encounter_id)";
    assert!(network.ask(control).is_ok());
    let queries = [
        "SELECT COUNT(*) FROM patients JOIN encounters USING (patient_id, hospital_id)
         JOIN medications USING (patient_id, hospital_id, encounter_id)",
        "SELECT SUM(charge) FROM patients JOIN medications USING (patient_id, hospital_id)
         JOIN encounters USING (patient_id, hospital_id, encounter_id)",
    ];
    let queries = Vec::from_iter(queries.into_iter().skip(part).step_by(parts));
    network.answers(&queries);
    let with_a_visit_without_a_fill = |patients| {
        let visits = |who| if who < patients { vec![1, 2] } else { vec![1] };
        with_events(1_000, Disclosure::self_service(11), visits, |_| vec![1])
    };
    with_a_visit_without_a_fill(10).hides(&queries);
    with_a_visit_without_a_fill(11).answers(&queries);
}

#[test]
fn a_few_are_not_excluded_however_they_are_picked() {
    let mut network = Network::new(Disclosure::self_service(11));
    let sql = "SELECT COUNT(*) FROM patients WHERE birth_year < 1951 AND patient_id NOT IN (SELECT patient_id FROM encounters";
    for (pick, few, many) in [
        ("GROUP BY 1 HAVING AVG(charge) < ?", "11", "21"),
        ("JOIN patients USING (patient_id) WHERE charge < zip3 - ?", "220", "209"),
    ] {
        network.hides(&[&format!("{sql} {})", pick.replace('?', few))]);
        network.answers(&[&format!("{sql} {})", pick.replace('?', many))]);
    }
}

#[test]
fn computed_zeros_pad_no_sum_under_a_study() {
    let mut network = Network::new(Disclosure::approved(11));
    for value in [
        "? - LEAST(?, 30)",
        "GREATEST(?, 30) - 30",
        "? / 30",
        "FLOOR(? / 30.0)",
        "TRUNC(? / 30.0)",
        "ROUND(? / 60.0)",
        "ROUND(? / 600.0, 1)",
        "(? / 60.0)::integer",
        "ROUND(? / 60.0::float8)",
        "CASE WHEN ? > 30 THEN charge ELSE -(dx_group < 50)::integer END",
        "CASE WHEN ? <= 30 THEN -(dx_group < 50)::integer ELSE charge END",
        "ABS(? - 30) + ? - 30",
    ] {
        let [few, many] = ["dx_group", "charge::integer"]
            .map(|it| format!("SELECT SUM({}) FROM encounters", value.replace('?', it)));
        network.hides(&[&few]);
        network.answers(&[&many]);
    }
}

#[test]
fn a_subtotal_rests_on_the_smallest_row_that_it_sums_up() {
    let by = |sets| format!("SELECT sex, birth_year, COUNT(*) FROM patients GROUP BY {sets} ORDER BY 1, 2");
    Network::new(Disclosure::self_service(11)).shows(&[
        (&by("sex, ROLLUP (birth_year)"), "F 1950 14; F 1951 15; F ? 29; M ? ?"),
        (&by("ROLLUP (sex, birth_year)"), "F 1950 14; F 1951 15; F ? 29; M ? ?; ? ? ?"),
        (&by("GROUPING SETS (sex, birth_year)"), "F ? 29; M ? 11; ? 1950 19; ? 1951 20"),
        (
            "SELECT COALESCE(birth_year, 0), COUNT(*) FROM patients GROUP BY ROLLUP (birth_year) ORDER BY 1",
            "0 ?; 1950 19; 1951 20",
        ),
    ]);
    Network::new(Disclosure::approved(11))
        .shows(&[(&by("sex, ROLLUP (birth_year)"), "F 1950 14; F 1951 15; F ? 29; M ? 11")]);
}

#[test]
fn with_hidden_zeros_a_row_in_doubt_does_not_tell_a_few_from_none() {
    let network = Network::new(Disclosure { shows_zeros: false, ..Disclosure::approved(11) });
    let [few, none] = [8, 0].map(|patients| {
        network.ask(&format!(
            "{SUPPRESS} WITH picked AS (SELECT * FROM patients WHERE patient_id < {patients}) SELECT sex, SUM(n)
             FROM picked FULL JOIN (SELECT sex, COUNT(*) AS n FROM picked GROUP BY 1) AS g USING (sex) GROUP BY 1"
        ))
    });
    assert_eq!(few, none);
}

#[test]
fn with_hidden_zeros_groups_of_groups_do_not_tell_a_few_from_none() {
    let network = Network::new(Disclosure { shows_zeros: false, ..Disclosure::approved(11) });
    let visits = "FROM encounters WHERE patient_id < ? GROUP BY enc_type, dx_group";
    let mut wrong = Vec::new();
    for rows in [
        "SELECT k, n FROM g UNION ALL SELECT k, n FROM g",
        "SELECT k, n FROM g UNION SELECT k, n + 1 FROM g",
        "SELECT k, n FROM g UNION ALL SELECT 'x', 7",
        "SELECT k, n FROM g UNION ALL SELECT 'IP', COUNT(*) FROM patients WHERE patient_id < ? GROUP BY sex",
        "SELECT k, n FROM g UNION ALL SELECT 'IP', zip3 FROM patients WHERE patient_id < ?",
        "SELECT k, n FROM g WHERE n > 5",
        "SELECT dx_group < 50 AS k, n FROM g",
        "SELECT k, n FROM g ORDER BY dx_group LIMIT 2",
        "SELECT k, SUM(n) OVER (ORDER BY dx_group) AS n FROM g",
        "SELECT k, a.n + b.n AS n FROM g a JOIN g b USING (k, dx_group)",
        "SELECT k, a.n + b.n AS n FROM g a LEFT JOIN g b USING (k, dx_group)",
        "SELECT k, a.n + b.n AS n FROM g a FULL JOIN g b USING (k, dx_group)",
    ] {
        let sql = format!(
            "{SUPPRESS} WITH g AS (SELECT enc_type AS k, dx_group, COUNT(*) AS n {visits})
             SELECT k, SUM(n) FROM ({rows}) AS t GROUP BY 1 ORDER BY 1"
        );
        let [none, few, enough] = ["0", "10", "11"].map(|patients| network.ask(&sql.replace('?', patients)));
        let has_its_row =
            matches!((&none, &enough), (Ok(none), Ok(enough)) if enough.len() == none.len() + 1);
        if few != none || !has_its_row && !rows.contains("FULL JOIN") {
            wrong.push(format!("{rows}: {none:?}, {few:?}, {enough:?}"));
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}

#[test]
fn having_enough_patients_never_fails_for_a_small_count() {
    let enough = "GROUP BY 1 HAVING COUNT(DISTINCT patient_id) >= 11 ORDER BY 1";
    let years = "(VALUES (1900), (1950), (1960)) AS y (birth_year) LEFT JOIN patients USING (birth_year)";
    for network in both_researchers() {
        network.shows(&[
            (&format!("SELECT birth_year FROM patients WHERE birth_year < 1951 {enough}"), "1950"),
            (&format!("SELECT birth_year FROM {years} {enough}"), "1950"),
        ]);
    }
}

#[test]
fn the_merged_key_of_a_full_join_is_the_patient() {
    for mut network in both_researchers() {
        network.answers(&["SELECT SUM(n) FROM (SELECT COUNT(*) AS n FROM encounters
            FULL JOIN (SELECT DISTINCT patient_id FROM medications) AS m USING (patient_id) GROUP BY patient_id) AS t"]);
    }
}

#[test]
fn a_count_of_other_rows_is_no_subtotal() {
    let beside = |rows| {
        format!(
            "SELECT birth_year, COUNT(*) FROM patients GROUP BY 1 UNION ALL SELECT NULL, COUNT(*) FROM {rows} ORDER BY 1"
        )
    };
    Network::new(Disclosure::self_service(11)).shows(&[
        (&beside("medications"), "1950 19; 1951 20; ? 40"),
        (&beside("patients WHERE sex = 'F'"), "1950 19; 1951 20; ? 29"),
        (&beside("patients"), "1950 19; 1951 20; ? ?"),
    ]);
}

fn assert_subtotal_is_masked(having: &str) {
    Network::new(Disclosure::self_service(11)).shows(&[(
        &format!("SELECT sex, birth_year, COUNT(*) FROM patients GROUP BY sex, ROLLUP (birth_year) HAVING {having} ORDER BY 1, 2"),
        "F 1950 14; F 1951 15; F ? 29; M ? ?",
    )]);
}

#[test]
fn a_subtotal_rests_on_the_rows_that_having_drops_by_their_cells() {
    assert_subtotal_is_masked("COUNT(DISTINCT patient_id) >= 11");
}

#[test]
fn a_subtotal_rests_on_the_rows_that_having_drops_by_their_keys() {
    assert_subtotal_is_masked("sex = 'F' OR birth_year IS NULL");
    assert_subtotal_is_masked("sex = 'F' OR GROUPING(birth_year) = 1 AND COUNT(DISTINCT patient_id) >= 11");
}

#[test]
fn a_rate_in_having_unmasks_no_subtotal() {
    assert_subtotal_is_masked("SUM(zip3) / NULLIF(COUNT(*), 0) > 30");
    assert_subtotal_is_masked("(sex = 'F' OR birth_year IS NULL) AND SUM(zip3) / COUNT(*) > 30");
}

#[test]
fn a_condition_on_a_key_of_every_grouping_set_drops_its_groups_first() {
    let rates = "SUM(zip3 / (birth_year - 1900)) FROM patients GROUP BY birth_year";
    for label in ["'A'", "NULL"] {
        Network::new(Disclosure::approved(5)).answers(&[&format!(
            "SELECT * FROM (SELECT birth_year, sex, {rates}, sex UNION ALL SELECT birth_year, {label}, {rates}) AS t
             WHERE birth_year IN (1950, 1951)"
        )]);
    }
    Network::new(Disclosure::self_service(11)).answers(&[
        "SELECT birth_year, COUNT(*) FROM patients GROUP BY ROLLUP (sex, birth_year) HAVING sex = 'F'",
    ]);
}

#[test]
fn a_subtotal_is_masked_whatever_the_query_reads_of_its_groups() {
    let from = "FROM patients GROUP BY sex, ROLLUP (birth_year)";
    Network::new(Disclosure::self_service(11)).shows(&[
        (&format!("SELECT sex, COUNT(*) {from} HAVING sex = 'M'"), "M ?"),
        (&format!("SELECT sex, GROUPING(birth_year), AVG(zip3), STDDEV(zip3) {from} HAVING sex = 'M'"), "M 1 ? ?"),
        (&format!("SELECT * FROM (SELECT sex, birth_year, COUNT(*) {from}) AS t WHERE sex = 'M' AND COALESCE(birth_year, 0) < 9"), "M ? ?"),
    ]);
}

#[test]
fn a_few_are_not_excluded_by_the_condition_of_a_join() {
    let mut network = Network::new(Disclosure::self_service(11));
    let on = "e.patient_id = p.patient_id AND charge < zip3 - ?";
    for excluding in [
        format!("WHERE NOT EXISTS (SELECT 1 FROM encounters e WHERE {on})"),
        format!("LEFT JOIN encounters e ON {on} WHERE e.patient_id IS NULL"),
        format!("WHERE (SELECT COUNT(*) FROM encounters e WHERE {on}) = 0"),
    ] {
        let sql = format!("SELECT COUNT(*) FROM patients p {excluding} AND sex = 'F'");
        network.hides(&[&sql.replace('?', "208")]);
        network.answers(&[&sql.replace('?', "197")]);
    }
}

#[test]
fn a_difference_that_is_zero_for_all_but_a_few_pads_no_sum() {
    let mut network = Network::new(Disclosure::approved(11));
    for value in [
        "zip3 - ?",
        "? - zip3",
        "zip3 + -?",
        "zip3::float8 + -?",
        "ABS(zip3 - ?)",
        "-1 * zip3 + ?",
        "zip3::float8 / -1 + ?",
    ] {
        network.hides(&[&format!("SELECT SUM({}) FROM patients", value.replace('?', "230"))]);
        network.answers(&[&format!("SELECT SUM({}) FROM patients", value.replace('?', "231"))]);
    }
}

#[test]
fn days_that_are_zero_for_all_but_a_few_pad_no_sum() {
    let [few, many] = ["admit_date = DATE '2020-01-01' OR dx_group = 99", "TRUE"].map(|visits| {
        format!(
            "SELECT SUM(days) FROM
             (SELECT MAX(admit_date) - MIN(admit_date) AS days FROM encounters WHERE {visits} GROUP BY patient_id) AS t"
        )
    });
    let mut network = Network::new(Disclosure::approved(11));
    network.hides(&[&few]);
    network.answers(&[&many]);
}

/// Which of two groups' sums a `query` shows. Its condition takes one patient's charge from the first, and twenty from the second.
fn shown_beside_many_losses(query: &str) -> Vec<bool> {
    let visit = |who: usize, day: usize| {
        let charge = if who < 80 { (day + who % 4).to_string() } else { String::new() };
        format!("{who},1,{},2020-01-{day:02},1,IP,{},E041,7,{charge}", 100 * who + day, 3 + who % 2)
    };
    let tables = [
        Vec::from_iter((0..140).map(|who| format!("{who},1,1950,F,white,15,"))),
        (0..120).map(|who| visit(who, 1)).chain([visit(0, 15)]).collect(),
        (0..60).map(|who| format!("{who},1,{},2020-01-15,21,30", 100 * who)).collect(),
    ];
    let network = Network::of(Disclosure::self_service(11), SCHEMA, |schema| data_of(schema, &tables));
    let kept = "charge > 0 AND EXTRACT(DAY FROM admit_date) <> 15 AND (dx_group = 3 OR charge > 2)";
    let rows = network.ask(&format!("{SUPPRESS} {} GROUP BY 1 ORDER BY 1", query.replace("KEPT", kept)));
    rows.unwrap().iter().map(|row| row[1].is_some()).collect()
}

/// See journal/bugs/S4185.
#[test]
fn another_group_s_losses_hide_no_patient_who_loses_a_value_within_a_cell() {
    for cell in [
        "SUM(charge) FILTER (WHERE KEPT)",
        "SUM(CASE WHEN KEPT THEN charge END)",
        "AVG(CASE WHEN KEPT THEN charge ELSE 0 END)",
    ] {
        let shown = shown_beside_many_losses(&format!("SELECT dx_group, {cell} FROM encounters"));
        assert_eq!(shown, [false, true], "{cell}");
    }
}

/// See journal/bugs/S4185.
#[test]
#[should_panic(expected = "one patient's charge is told")]
fn known_issue_another_group_s_losses_hide_the_one_patient_who_loses_a_value() {
    let shown = shown_beside_many_losses("SELECT dx_group, SUM(charge) FROM encounters WHERE KEPT");
    assert!(!shown[0], "one patient's charge is told");
}

/// See journal/bugs/S4185. The same charge is the difference of two queries with one group, whose conditions each take
/// the values of forty patients or more. So no count in each group would mask either.
#[test]
#[should_panic(expected = "one patient's charge is told")]
fn known_issue_two_large_cells_of_one_group_differ_by_one_patient() {
    let shown = ["2020-01-15", "2020-01-16"].map(|end| {
        shown_beside_many_losses(&format!(
            "SELECT hospital_id, SUM(charge) FROM encounters WHERE dx_group = 3 AND admit_date < DATE '{end}'"
        ))
    });
    assert_ne!(shown, [[true]; 2], "one patient's charge is told");
}

/// See journal/bugs/S5720. Only one patient has a visit on the 15th.
#[test]
fn no_branch_of_a_union_brings_in_one_patient_s_value() {
    let all = "SELECT hospital_id, charge FROM encounters";
    let rare = format!("{all} WHERE EXTRACT(DAY FROM admit_date) = 15");
    let is_shown = |rows: &str| {
        shown_beside_many_losses(&format!("SELECT hospital_id, SUM(charge) FROM ({rows}) AS u")) == [true]
    };
    assert!(is_shown(all) && !is_shown(&rare));
    assert!(!is_shown(&format!("{rare} UNION ALL {all}")), "one patient's charge is told");
}

/// See journal/bugs/S4443.
#[test]
fn nulls_pad_no_count_whose_condition_implies_a_value() {
    for (day, is_shown) in [(15, false), (16, true)] {
        let kept = format!("WHERE charge > 0 AND EXTRACT(DAY FROM admit_date) <> {day}");
        for cell in [
            format!("COUNT(charge) FILTER ({kept}) FROM encounters"),
            format!("COUNT(*) FILTER ({kept}) FROM encounters"),
            format!("COUNT(charge) FROM encounters {kept}"),
            format!("COUNT(*) FROM encounters {kept}"),
        ] {
            assert_eq!(
                shown_beside_many_losses(&format!("SELECT hospital_id, {cell}")),
                [is_shown],
                "{cell}"
            );
        }
    }
}
