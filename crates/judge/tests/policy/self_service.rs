//! The allow-list, and the complements.

use trefoil_judge::{Choices, Class, Run, query};
use trefoil_schema::Sizes;

use super::*;

/// A subquery that can fail is otherwise computed only if a row reaches it, and one patient's row would do.
#[test]
fn no_row_decides_whether_a_subquery_fails() {
    let mut network = Network::new(Disclosure::self_service(11));
    let mean = "(SELECT SUM(charge) / COUNT(*) FROM encounters)";
    network.answers(&[&format!("SELECT sex, COUNT(*), {mean} FROM patients GROUP BY 1")]);
    let failing = "(SELECT COUNT(*) FROM patients HAVING 1 / (COUNT(*) - 40) > 0)";
    let outcomes = ["VICTIM", "birth_year = 1901"].map(|who| {
        let each = format!("CASE WHEN COUNT(*) FILTER (WHERE {who}) = 1 THEN {failing} END");
        [
            network.ask(&format!("{SUPPRESS} SELECT sex, {failing} FROM patients WHERE {who} GROUP BY 1")),
            network.ask(&format!("{SUPPRESS} SELECT sex, {each} FROM patients GROUP BY 1")),
        ]
    });
    assert_eq!(outcomes[0], outcomes[1]);
}

#[test]
fn a_guard_ties_no_subquery_to_an_enclosing_query() {
    network().answers(&["SELECT COUNT(*) FROM patients p WHERE EXISTS (
        SELECT 1 FROM encounters e WHERE e.patient_id = p.patient_id
        AND (dx_group = 3 OR e.patient_id IN (SELECT patient_id FROM medications WHERE 90 / days_supply > 1)))"]);
}

fn network() -> Network {
    Network::new(Disclosure::self_service(11))
}

#[test]
fn no_disguise_gets_an_identifier_out_or_in() {
    network().declines("self-service does not allow", &[
        "SELECT COUNT(*) FROM patients WHERE patient_id = 7",
        "SELECT COUNT(*) FROM patients WHERE patient_id <> 7",
        "SELECT COUNT(*) FROM patients WHERE patient_id - 7 > 0",
        "SELECT COUNT(*) FROM patients WHERE patient_id::text LIKE '7%'",
        "SELECT COUNT(*) FROM patients WHERE patient_id = zip3 - 224",
        "SELECT COUNT(*) FROM patients WHERE patient_id IN (SELECT 7)",
        "SELECT COUNT(*) FROM patients JOIN (VALUES (7), (7)) AS v (patient_id) USING (patient_id)",
        "SELECT COUNT(*) FROM patients WHERE patient_id < (SELECT COUNT(*) FROM medications)",
        "SELECT COUNT(*) FROM encounters e JOIN patients p ON p.patient_id = e.encounter_id",
        "SELECT COUNT(*) FROM encounters WHERE encounter_id BETWEEN 0 AND 5000",
        "SELECT COUNT(*) FROM encounters WHERE provider_id = 7",
        "SELECT COUNT(*) FROM (SELECT COALESCE(encounter_id, 0) AS x FROM medications) AS t WHERE x > 5",
        "SELECT COUNT(*) FROM (SELECT patient_id AS x FROM patients UNION SELECT 7) AS t",
        "SELECT COUNT(*) FROM (SELECT MIN(encounter_id) AS x FROM encounters GROUP BY patient_id) AS t WHERE x > 5",
        "SELECT SUM(x) FROM (SELECT LAG(encounter_id) OVER (PARTITION BY patient_id) AS x FROM encounters) AS t",
        "SELECT COUNT(*) FROM (SELECT sex FROM patients ORDER BY patient_id LIMIT 20) AS t",
        "SELECT patient_id % 2, COUNT(*) FROM patients GROUP BY 1",
        "SELECT COUNT(*) FILTER (WHERE patient_id > 7) FROM patients",
        "SELECT COUNT(*) FROM patients p, patients v WHERE v.VICTIM AND p.patient_id >= v.patient_id",
        "SELECT SUM(n) FROM (SELECT COUNT(*) OVER (PARTITION BY patient_id ORDER BY encounter_id RANGE 5 PRECEDING) AS n
         FROM encounters) AS t",
    ]);
}

#[test]
fn nothing_that_could_spread_a_value_over_patients_is_allowed() {
    network().declines("self-service does not allow", &[
        "SELECT x, COUNT(*) FROM (SELECT MIN(birth_year) OVER () AS x FROM patients) AS t GROUP BY 1",
        "SELECT x, COUNT(*) FROM (SELECT MIN(birth_year) OVER (PARTITION BY CASE WHEN zip3 = 0 THEN patient_id END)
         AS x FROM patients) AS t GROUP BY 1",
        "SELECT x, COUNT(*) FROM patients JOIN (SELECT MAX(patient_id) AS patient_id, MIN(birth_year) AS x FROM patients
         GROUP BY CASE WHEN zip3 = 0 THEN patient_id END) AS t USING (patient_id) GROUP BY 1",
        "SELECT COUNT(*) FROM patients WHERE EXISTS (SELECT 1 FROM encounters WHERE dx_group = 99)",
        "SELECT COUNT(*) FROM patients WHERE zip3 IN (SELECT zip3 FROM patients WHERE VICTIM)",
        "SELECT v.zip3, COUNT(DISTINCT p.patient_id) FROM patients p, patients v WHERE v.VICTIM GROUP BY 1",
        "SELECT COUNT(*) FROM patients WHERE zip3 < (SELECT AVG(zip3) FROM patients WHERE VICTIM)",
        "SELECT EXISTS (SELECT 1 FROM patients WHERE VICTIM)",
    ]);
}

#[test]
fn only_counts_and_plain_measures_are_allowed() {
    network().declines("self-service does not allow", &[
        include_str!("dump.sql"),
        "SELECT MAX(COALESCE(CASE WHEN VICTIM THEN birth_year END, -1)) FROM patients",
        "SELECT SUM(CASE WHEN dx_group = 99 THEN 1000000 * charge ELSE charge END) FROM encounters",
        "SELECT SUM(CASE WHEN VICTIM THEN zip3 ELSE 1000 END) FROM patients",
        "SELECT SUM(1 + CASE WHEN VICTIM THEN 40000 ELSE 0 END) FROM patients",
        "SELECT SUM(0.000001 + CASE WHEN VICTIM THEN 1 ELSE 0 END) FROM patients",
        "SELECT SUM(1 + (VICTIM)::integer * zip3) FROM patients",
        "SELECT SUM(birth_year + (VICTIM)::integer * zip3) FROM patients",
        "SELECT SUM(birth_year / 10000.0 + zip3) FROM patients",
        "SELECT SUM(birth_year * 1000 + zip3) FROM patients",
        "SELECT SUM(COALESCE(CASE WHEN VICTIM THEN zip3 END, birth_year / 1000000.0)) FROM patients",
        "SELECT SUM(GREATEST(zip3 * (VICTIM)::integer, birth_year * (1 / 1000000.0))) FROM patients",
        "SELECT SUM(COALESCE(CASE WHEN VICTIM THEN zip3 END, birth_year / 1000000::float)) FROM patients",
        "SELECT SUM(COALESCE(own, other)) FROM (SELECT MAX(zip3) FILTER (WHERE VICTIM) AS own, SUM(birth_year / 1000000.0) AS other
         FROM patients GROUP BY patient_id) AS t",
        "SELECT SUM(y + y) FROM (SELECT x + x AS y FROM (SELECT zip3 + zip3 AS x FROM patients) AS a) AS b",
        "SELECT k, COUNT(*) FILTER (WHERE sex = 'F' OR VICTIM AND zip3 > k) FROM patients, generate_series(1, 999) AS s(k) GROUP BY 1",
        "SELECT PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY 1000 * charge + dx_group) FROM encounters",
        "SELECT birth_year, COUNT(*) FROM patients GROUP BY 1 ORDER BY 1 OFFSET 1",
    ]);
}

#[test]
fn a_constant_that_every_row_is_given_is_no_weight_beside_one_patients_value() {
    let own = "CASE WHEN VICTIM THEN zip3 END";
    let of_patients = |fold| {
        format!(
            "SELECT SUM(COALESCE(own, other)) FROM (SELECT MAX({own}) AS own, {fold}(10000) AS other FROM patients GROUP BY patient_id) AS t"
        )
    };
    network().declines(
        "not plainly bounded",
        &[
            &format!("SELECT SUM(COALESCE({own}, CASE WHEN sex <> 'U' THEN 10000 END)) FROM patients"),
            &format!("SELECT SUM(COALESCE({own}, 10000 * (sex <> 'U')::integer)) FROM patients"),
            &format!(
                "SELECT SUM(COALESCE({own}, other)) FROM patients
                  LEFT JOIN (SELECT patient_id, 10000 AS other FROM medications) AS m USING (patient_id)"
            ),
            &of_patients("MAX"),
            &of_patients("SUM"),
        ],
    );
    network().answers(&[
        "SELECT AVG(CASE WHEN sex = 'M' THEN 100 ELSE 0 END), AVG(100 * (sex = 'M')::integer), SUM(COALESCE(zip3, 100)) FROM patients",
    ]);
}

#[test]
fn an_error_does_not_tell_about_a_row() {
    network().declines("could fail", &[
        "SELECT COUNT(*) FROM patients WHERE 1 / (birth_year - 1900) > 0",
        "SELECT COUNT(*) FROM encounters WHERE charge / length_of_stay > 1",
        "SELECT COUNT(*) FROM encounters WHERE 1 / CAST(NULLIF(charge, 0) AS INTEGER) > 0",
        "SELECT COUNT(CAST(RIGHT(dx_code, 3) AS INTEGER)) FROM encounters",
        "SELECT COUNT(SQRT(birth_year - 1901)) FROM patients",
        "SELECT COUNT(LN(length_of_stay)) FROM encounters",
        "SELECT COUNT(LN(GREATEST(length_of_stay, dx_group - 3) + 1)) FROM encounters",
        "SELECT COUNT(EXP(length_of_stay)) FROM encounters",
        "SELECT COUNT(POWER(dx_group - 3, charge)) FROM encounters",
        "SELECT COUNT(MAKE_DATE(birth_year, 2, 29)) FROM patients",
        "SELECT COUNT((SELECT charge FROM encounters e WHERE e.patient_id = p.patient_id)) FROM patients p",
    ]);
}

#[test]
fn a_plan_is_judged_by_the_faults_that_its_circuit_has() {
    let queries = [
        "SELECT COUNT(*) FROM (SELECT CASE WHEN VICTIM THEN 1000000000000000000::numeric * zip3 ELSE 1 END AS x
         FROM patients) AS t WHERE x * x * x * x * x * x * x * x > 0",
        "SET join_rows = 1; SELECT COUNT(*) FROM patients p JOIN encounters a USING (patient_id) JOIN encounters b USING (patient_id)
         JOIN encounters c USING (patient_id) WHERE VICTIM AND a.charge * b.charge * zip3 > c.charge * a.dx_group * b.dx_group",
    ];
    network().declines("could fail on one patient's rows", &queries);
    network().answers(&[
        "SELECT COUNT(charge / NULLIF(length_of_stay, 0)), SUM(charge) / COUNT(*) FROM encounters",
    ]);
}

#[test]
fn a_division_that_is_seen_not_to_fail_fails_in_no_row() {
    let daily = "(SELECT patient_id, admit_date, charge / length_of_stay AS daily FROM encounters WHERE length_of_stay > 0) AS t";
    network().answers(&[
        &format!("SELECT COUNT(*) FROM {daily} WHERE daily > 1"),
        &format!("SELECT COUNT(*) FILTER (WHERE daily > 30) FROM {daily} JOIN patients USING (patient_id)"),
        &format!("SELECT COUNT(*) FROM patients p WHERE EXISTS (SELECT 1 FROM {daily} WHERE t.patient_id = p.patient_id AND daily < zip3)"),
        &format!("SELECT COUNT(*) FROM (SELECT LAG(daily) OVER (PARTITION BY patient_id ORDER BY admit_date, daily) AS x FROM {daily}) AS u WHERE x IS NULL OR x > 0"),
    ]);
    // Only the victim has a second such row. It is withheld for that, and not refused for its division.
    let first = format!(
        "SELECT COUNT(*) FROM (SELECT LAG(daily) OVER (PARTITION BY patient_id ORDER BY admit_date, daily) AS x FROM {daily}) AS u WHERE x IS NULL"
    );
    network().hides(&[&first]);
    network().shows(&[(&first, "?")]);
}

#[test]
fn a_logarithm_or_a_root_that_cannot_fail_is_answered() {
    network().answers(&[
        "SELECT COUNT(*) FROM encounters WHERE LN(charge + 1) + SQRT(dx_group) + LOG(dx_group) > 0",
    ]);
}

#[test]
fn all_but_a_few_is_as_small_as_a_few() {
    network().shows(&[
        ("SELECT COUNT(*) FROM patients WHERE NOT VICTIM", "?"),
        ("SELECT COUNT(*) FROM encounters WHERE dx_group <> 99", "?"),
        ("SELECT COUNT(*), COUNT(*) FILTER (WHERE NOT VICTIM) FROM patients", "40 ?"),
        ("SELECT COUNT(*), SUM(CASE WHEN VICTIM THEN 0 ELSE 1 END) FROM patients", "40 ?"),
        ("SELECT COUNT(*), SUM(CASE WHEN NOT VICTIM THEN zip3 END) FROM patients", "40 ?"),
        ("SELECT COUNT(*), COUNT(DISTINCT patient_id) FILTER (WHERE NOT VICTIM) FROM patients", "40 ?"),
        ("SELECT VICTIM, COUNT(*) FROM patients GROUP BY 1", "f ?"),
        ("SELECT COUNT(*) FROM medications WHERE patient_id NOT IN (SELECT patient_id FROM patients WHERE VICTIM)", "?"),
        ("SELECT COUNT(*), SUM(COUNT(*)) OVER () FROM patients GROUP BY birth_year ORDER BY 1", "19 ?; 20 ?"),
    ]);
}

#[test]
fn not_exists_leaves_out_a_few_wherever_it_stands_in_a_filter() {
    let rare = "SELECT patient_id FROM encounters WHERE dx_group = 99";
    let count = |test: &str, rows: &str, more: &str| {
        format!(
            "SELECT COUNT(*) FROM patients p WHERE {test} (SELECT 1 FROM ({rows}) AS e WHERE e.patient_id = p.patient_id) {more}"
        )
    };
    network().shows(&[
        (&count("NOT EXISTS", rare, "OR race IS NULL"), "?"),
        (
            &count(
                "NOT EXISTS",
                &format!("{rare} UNION ALL SELECT patient_id FROM medications WHERE drug_id = 7"),
                "",
            ),
            "?",
        ),
        (&count("EXISTS", rare, "OR birth_year = 1951"), "21"),
    ]);
}

#[test]
fn an_outer_join_leaves_out_no_few_unchecked() {
    let joined = |who| {
        format!(
            "patients p LEFT JOIN (SELECT patient_id, sex FROM patients WHERE {who}) v ON v.patient_id = p.patient_id"
        )
    };
    let (few, many) = (joined("VICTIM"), joined("birth_year = 1951"));
    let rare = |of| format!("FROM encounters e WHERE e.patient_id = {of}.patient_id AND dx_group = 99");
    let (own, other) = (rare("p"), rare("q"));
    let same = "SELECT 1 FROM patients q WHERE q.patient_id = p.patient_id";
    let network = network();
    for rows in [
        format!("{few} WHERE v.sex IS NULL OR p.race IS NULL"),
        format!("{few} WHERE COALESCE(v.sex, 'U') = 'U'"),
        format!("(SELECT 1 FROM {few} GROUP BY p.patient_id HAVING COUNT(v.sex) = 0) AS t"),
        format!("(SELECT 1 FROM {few} GROUP BY p.patient_id HAVING BOOL_AND(v.sex IS NULL)) AS t"),
        format!("(SELECT COUNT(v.sex) OVER (PARTITION BY p.patient_id) AS n FROM {few}) AS t WHERE n = 0"),
        format!("{few} JOIN medications m ON m.patient_id = p.patient_id AND (v.sex IS NULL OR drug_id = 0)"),
        format!("patients p WHERE (SELECT COUNT(*) {own}) < 5"),
        format!("patients p WHERE (SELECT MAX(charge) {own}) IS NULL"),
        format!("patients p WHERE race IS NULL OR EXISTS ({same} AND NOT EXISTS (SELECT 1 {other}))"),
        format!("patients p WHERE NOT EXISTS ({same} AND (race IS NULL OR EXISTS (SELECT 1 {other})))"),
    ] {
        network.shows(&[(&format!("SELECT COUNT(*) FROM {rows}"), "?")]);
    }
    network.shows(&[
        (&format!("SELECT COUNT(*) FROM {many} WHERE v.sex IS NULL OR p.race IS NULL"), "20"),
        (&format!("SELECT COUNT(*), COUNT(v.sex) FROM {few} WHERE p.sex = 'M'"), "11 ?"),
    ]);
}

#[test]
fn no_condition_leaves_out_a_few_unchecked() {
    let joined = "JOIN medications m ON m.patient_id = p.patient_id";
    let ways = [
        format!("patients p {joined} WHERE NOT (WHO AND drug_id = 21)"),
        "patients p JOIN encounters e ON e.patient_id = p.patient_id AND NOT (WHO AND dx_group < 500)".to_owned(),
        format!("patients p LEFT {joined} AND WHO WHERE drug_id IS NULL"),
        format!("patients p LEFT {joined} AND NOT WHO WHERE COALESCE(drug_id, 0) > 0"),
        "patients p WHERE NOT EXISTS (SELECT 1 FROM medications m WHERE m.patient_id = p.patient_id AND WHO)".to_owned(),
        "medications m WHERE EXISTS (SELECT 1 FROM patients p WHERE m.patient_id = p.patient_id AND NOT (WHO AND drug_id = 21))".to_owned(),
        "patients p JOIN medications m ON m.patient_id = CASE WHEN NOT WHO THEN p.patient_id END".to_owned(),
        "(SELECT 1 FROM patients GROUP BY patient_id HAVING NOT BOOL_OR(WHO)) AS t".to_owned(),
        "(SELECT BOOL_OR(WHO) OVER (PARTITION BY patient_id) AS is_own FROM patients) AS t WHERE NOT is_own".to_owned(),
        "medications WHERE patient_id NOT IN (SELECT patient_id FROM patients GROUP BY 1 HAVING BOOL_OR(WHO))".to_owned(),
        "(SELECT patient_id FROM medications EXCEPT SELECT patient_id FROM patients GROUP BY 1 HAVING BOOL_OR(WHO)) AS t".to_owned(),
        format!("patients p {joined} WHERE sex <> 'U' AND NOT (WHO AND drug_id = 21)"),
        "(SELECT 1 FROM patients WHERE sex = 'F' AND NOT WHO UNION ALL SELECT 1 FROM patients WHERE (sex = 'M' OR birth_year = 1950) AND NOT WHO) AS t".to_owned(),
    ];
    let (mut network, mut shown) = (network(), Vec::new());
    for rows in ways {
        let [few, many] = ["(VICTIM)", "(birth_year = 1951)"]
            .map(|who| format!("SELECT COUNT(*) FROM {}", rows.replace("WHO", who)));
        network.answers(&[&many]);
        shown.extend((network.ask(&format!("{SUPPRESS} {few}")) != Ok(vec![vec![None]])).then_some(few));
    }
    assert!(shown.is_empty(), "{shown:#?}");
    let by = |key| {
        format!(
            "SELECT {key}, COUNT(*) FROM patients JOIN encounters USING (patient_id) WHERE NOT (VICTIM AND charge > 0) GROUP BY 1"
        )
    };
    network.shows(&[
        (&format!("{} ORDER BY 1", by("birth_year")), "1950 ?; 1951 ?"),
        (&format!("{} ORDER BY 1", by("dx_group")), "3 ?; 4 ?"),
    ]);
    network.declines(DOUBT, &[&format!("{SUPPRESS} {} ORDER BY 2", by("birth_year"))]);
}

#[test]
fn the_schema_says_which_columns_are_for_self_service() {
    let comments = "COMMENT ON COLUMN encounters.provider_id IS 'trefoil: ordinary';
                    COMMENT ON COLUMN encounters.dx_code IS 'trefoil: identifier';
                    COMMENT ON COLUMN patients.race IS 'trefoil: sensitive';";
    let mut network = Network::declaring(Disclosure::self_service(11), comments);
    network.answers(&["SELECT COUNT(*) FROM encounters WHERE provider_id = 7"]);
    network.declines("the identifier dx_code", &["SELECT COUNT(*) FROM encounters WHERE dx_code = 'E041'"]);
    network.declines("the sensitive column race", &["SELECT COUNT(*) FROM patients WHERE race = 'white'"]);

    network.disclosure = Disclosure::approved(11);
    network.answers(&["SELECT race, COUNT(*) FROM patients GROUP BY 1"]);
    network.shows(&[("SELECT COUNT(*), MAX(dx_code) FROM encounters", "150 ?")]);
}

#[test]
fn most_of_what_analysts_ask_is_self_service() {
    let schema = Schema::parse(SCHEMA, 18).unwrap();
    let sizes = Sizes::new(&schema, vec![6_000_000, 60_000_000, 9_000_000]);
    let options = Options {
        disclosure: Some(Disclosure::self_service(11)),
        query_bits: Some(trefoil_wire::Budget::default().query_bits),
        ..Options::default()
    };
    let output_bits = |sql: &String| {
        let plan = trefoil_plan::compile(&schema, &sizes, &format!("{SUPPRESS} {sql}"), &options);
        plan.ok().map(|plan| plan.charged_bits)
    };
    assert_eq!(workload("queries/cohort").iter().filter_map(output_bits).count(), 9);
    let allowed = Vec::from_iter(workload("analysts/queries/cohort").iter().filter_map(output_bits));
    assert!(allowed.len() >= 29, "only {} of 30", allowed.len());
    assert!(
        allowed.iter().sum::<u64>() <= trefoil_wire::Budget::default().day_bits,
        "together they are over the budget for a day: {allowed:?}"
    );
}

#[test]
fn self_service_never_changes_an_answer() {
    let schema = Schema::parse(SCHEMA, 18).unwrap();
    let mut answered = 0;
    for seed in 0..80 {
        let plain = Plain::new(&schema, &Data::hostile(&schema, seed / 10, 2)).unwrap();
        let sql =
            query(&mut Choices::random(seed), if seed % 3 == 0 { Class::General } else { Class::Cohort });
        let disclosure = Disclosure { shows_zeros: seed % 2 == 0, ..Disclosure::self_service(2) };
        let whole = || plain.run_with(&sql, &plain.options).map(|run| run.rows);
        match plain.run_with(&sql, &Options { disclosure: Some(disclosure), ..plain.options.clone() }) {
            Ok(Run { mut rows, .. }) => {
                let mut whole = whole().unwrap();
                [&mut rows, &mut whole].into_iter().for_each(|rows| rows.sort());
                assert_eq!(rows, whole, "seed {seed}: {sql}");
                answered += 1;
            }
            Err(error) => assert!(
                error.to_string().contains("the disclosure policy") || whole().is_err(),
                "seed {seed}: {error}"
            ),
        }
    }
    assert!(answered > 0);
}

#[test]
fn a_study_may_ask_all_that_analysts_ask() {
    let schema = Schema::parse(SCHEMA, 18).unwrap();
    let sizes = Sizes::new(&schema, vec![6_000_000, 60_000_000, 9_000_000]);
    let options = Options { disclosure: Some(Disclosure::approved(11)), ..Options::default() };
    let queries = workload("analysts/queries/cohort");
    assert_eq!(queries.len(), 30);
    for sql in queries {
        let plan = trefoil_plan::compile(&schema, &sizes, &format!("{SUPPRESS} {sql}"), &options);
        let faults = plan.unwrap_or_else(|error| panic!("{sql}: {error}")).result.faults().concat();
        assert!(
            !faults.contains("a join has more") && (!faults.contains(DOUBT) || sql.contains("DESC")),
            "{sql}: {faults}"
        );
    }
}

#[test]
fn no_earlier_condition_leaves_a_few_out_of_a_sum() {
    let sums = [
        "SELECT SUM(z) FROM (SELECT CASE WHEN KEPT THEN zip3 END AS z FROM patients) AS t",
        "SELECT SUM(z) FROM (SELECT CASE WHEN KEPT THEN zip3 ELSE 0 END AS z FROM patients) AS t",
        "SELECT SUM(zip3 * (KEPT)::integer) FROM patients",
        "SELECT SUM(z) FROM (SELECT SUM(charge) FILTER (WHERE KEPT) AS z FROM patients JOIN encounters USING (patient_id)
         GROUP BY patient_id) AS t",
        "SELECT SUM((SELECT COUNT(*) FROM encounters e WHERE e.patient_id = p.patient_id AND KEPT)) FROM patients p",
        "SELECT SUM(charge) FROM patients p LEFT JOIN encounters e ON e.patient_id = p.patient_id AND KEPT",
    ];
    let mut network = Network::new(Disclosure::self_service(11));
    for sum in sums {
        network.hides(&[&sum.replace("KEPT", "NOT VICTIM")]);
        network.answers(&[&sum.replace("KEPT", "sex = 'F'"), &sum.replace("KEPT", "zip3 > 0")]);
    }
}

#[test]
fn nor_does_a_default_an_optional_side_a_union_or_a_factor() {
    let network = network();
    for sum in [
        "SELECT SUM(COALESCE(CASE WHEN NOT VICTIM THEN zip3 END, 1)) FROM patients",
        "SELECT SUM(total) FROM patients LEFT JOIN
         (SELECT patient_id, SUM(charge) AS total FROM encounters GROUP BY 1 HAVING COUNT(*) < 10) AS e USING (patient_id)",
        "SELECT SUM(zip3) FROM (SELECT patient_id, zip3 FROM patients WHERE sex = 'M' AND NOT VICTIM
         UNION ALL SELECT patient_id, 0 FROM patients WHERE sex = 'M'
         UNION ALL SELECT patient_id, zip3 FROM patients WHERE sex = 'F') AS t",
        "SELECT SUM(zip3 * LEAST(birth_year - 1900, 1)) FROM patients",
        "SELECT SUM(birth_year / 1901) FROM patients",
        "SELECT SUM((birth_year / 3801.0)::integer) FROM patients",
        "SELECT SUM(GREATEST(birth_year, 1901)) FROM patients",
    ] {
        network.shows(&[(sum, "?")]);
    }
}

/// Every patient has rows that fail the condition, and only the victim has no other.
#[test]
fn nor_does_a_condition_that_drops_some_rows_of_everybody() {
    let mut network = network();
    for cell in [
        "SUM(charge) FILTER (WHERE KEPT) FROM encounters",
        "COUNT(*) FILTER (WHERE KEPT) FROM encounters",
        "SUM(CASE WHEN KEPT THEN charge ELSE 0 END) FROM encounters",
        "SUM(charge) FROM encounters WHERE KEPT",
        "COUNT(DISTINCT patient_id) FROM encounters WHERE KEPT",
    ] {
        let [few, many] = [11, 30].map(|least| {
            format!("SELECT {cell}").replace("KEPT", &format!("dx_group = 3 AND charge > {least}"))
        });
        network.shows(&[(&few, "?")]);
        network.answers(&[&many]);
    }
}

/// No condition drops a row. The victim has rows in only one of two groups, and everybody else in both.
#[test]
fn nor_does_a_key_that_puts_some_rows_of_everybody_elsewhere() {
    let mut network = network();
    let groups = |cell: &str, rows: &str, least: u32| {
        format!("SELECT dx_group = 3 AND charge > {least}, {cell} FROM {rows} GROUP BY 1 ORDER BY 1")
    };
    for (cell, rows, shown) in [
        ("COUNT(DISTINCT patient_id)", "encounters", "f 40; t ?"),
        ("SUM(charge)", "encounters", "f 1536.00; t ?"),
        ("SUM(zip3)", "patients LEFT JOIN encounters USING (patient_id)", "f 16602; t ?"),
    ] {
        network.shows(&[(&groups(cell, rows, 11), shown)]);
        network.answers(&[&groups(cell, rows, 0), &groups(cell, rows, 30)]);
    }
}

#[test]
fn nor_does_the_year_of_a_computed_date() {
    let mut network = network();
    let sum = |year: u32| {
        format!(
            "SELECT SUM(EXTRACT(YEAR FROM DATE '2000-01-01' + (birth_year - {year})) - 1999) FROM patients"
        )
    };
    network.shows(&[(&sum(1901), "?")]);
    network.answers(&[&sum(1951)]);
}

/// See journal/bugs/S662.
#[test]
fn no_chosen_value_of_a_few_is_added_to_another_through_a_default() {
    let network = network();
    let sums = [
        "SELECT SUM(COALESCE(CASE WHEN VICTIM THEN zip3 END, 0) + hospital_id) FROM patients",
        "SELECT SUM(COALESCE(z, 0) + h) FROM
         (SELECT MAX(zip3) FILTER (WHERE VICTIM) AS z, MAX(hospital_id) AS h FROM patients GROUP BY patient_id) AS t",
        "SELECT SUM(COALESCE(v.zip3, 0) + p.hospital_id)
         FROM patients p LEFT JOIN (SELECT * FROM patients WHERE VICTIM) AS v USING (patient_id)",
    ];
    let is_shown = |sql: &&str| network.ask(&format!("{SUPPRESS} {sql}")).is_ok_and(|rows| rows != [[None]]);
    let shown = sums.into_iter().filter(is_shown).count();
    assert!(shown == 0, "{shown} sums add one patient's value to everybody's");
}

#[test]
fn a_stored_null_masks_no_plain_sum_but_takes_no_other_value_with_it() {
    let mut network = Network::of(Disclosure::self_service(11), SCHEMA, |schema| {
        let mut data = data(schema);
        data.tables[0][0][5] = Datum::Null;
        data.tables[0][1][5] = Datum::Integer(0);
        data
    });
    network.answers(&[
        "SELECT SUM(zip3), AVG(zip3), ROUND(STDDEV(zip3), 3), SUM(100 * zip3), ROUND(AVG(zip3 / 7.0), 3), AVG(zip3::float) FROM patients",
        "SELECT SUM(COALESCE(zip3, 230)), AVG(2020 - birth_year), SUM(birth_year - 1900), SUM(zip3 + 1) FROM patients",
        "SELECT race, AVG(zip3) FROM patients JOIN encounters USING (patient_id) WHERE dx_group = 3 GROUP BY 1",
        "SELECT AVG(EXTRACT(YEAR FROM admit_date) - birth_year - 120) FROM patients JOIN encounters USING (patient_id)",
        "SELECT AVG(z) FROM (SELECT MAX(zip3) AS z FROM patients GROUP BY patient_id) AS t",
    ]);
    // Only nine of the eleven men have an amount, and the sum of all less that of the women would be theirs.
    network.hides(&["SELECT SUM(zip3) FROM patients WHERE sex = 'F'"]);
    network.shows(&[("SELECT COUNT(*), COUNT(zip3), SUM(birth_year + zip3 - zip3) FROM patients", "40 ? ?")]);
}

/// The same 19 patients of 40 are in both groups.
fn groups_that_share_patients(joins: &str) -> String {
    format!("SELECT dx_group, COUNT(*) FROM patients {joins} WHERE birth_year = 1950 GROUP BY 1 ORDER BY 1")
}

#[test]
fn the_patients_of_all_groups_are_counted_once_each() {
    let joins = "JOIN encounters USING (patient_id)";
    Network::new(Disclosure::self_service(11)).shows(&[
        (&groups_that_share_patients(&format!("{joins} JOIN medications USING (patient_id)")), "3 38; 4 19"),
        (
            &groups_that_share_patients("p JOIN encounters e ON e.patient_id = p.patient_id AND charge < zip3"),
            "3 38; 4 19",
        ),
        (&groups_that_share_patients(joins), "3 38; 4 19"),
        (
            "SELECT sex, dx_group, COUNT(*) FROM (SELECT patient_id, sex, VICTIM AS is_own FROM patients GROUP BY 1, 2, 3
             HAVING COUNT(*) > (VICTIM)::integer) AS p JOIN encounters USING (patient_id) GROUP BY 1, 2 ORDER BY 1, 2",
            "F 3 ?; F 4 ?",
        ),
    ]);
}

/// See journal/bugs/W352. At the size of the other tests, a copy of these joins can be planned.
#[test]
fn groups_that_share_patients_do_not_pass_for_all_but_a_few() {
    let schema = Schema::parse(SCHEMA, 18).unwrap();
    let sizes = Sizes::new(&schema, vec![6_000_000, 60_000_000, 9_000_000]);
    let options = Options { disclosure: Some(Disclosure::self_service(11)), ..Options::default() };
    let sql = format!("{SUPPRESS} {}", include_str!("../../../../workload/more/three_tables.sql"));
    let plan = trefoil_plan::compile(&schema, &sizes, &sql, &options).unwrap();
    // One window is for the patients of the other groups. A second takes the sum for those in all the groups.
    let windows = plan.operators.iter().filter(|it| it.description == "window functions").count();
    assert!(windows == 1, "the groups' patients are added up");
}
