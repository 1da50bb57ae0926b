//! Routine work that self-service takes, and what each kind must still hide.

use trefoil_schema::Sizes;

use super::*;

fn network() -> Network {
    Network::new(Disclosure::self_service(11))
}

#[test]
fn a_percentile_needs_enough_patients_on_each_side() {
    let of = |fraction| format!("PERCENTILE_DISC({fraction}) WITHIN GROUP (ORDER BY charge)");
    let [least, low, third, half, high, most] = ["0", "0.25", "0.3", "0.5", "0.75", "1"].map(of);
    network().answers(&["SELECT PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY charge) FROM encounters"]);
    network().shows(&[
        (&format!("SELECT {least}, {low}, {third}, {high}, {most} FROM encounters"), "? ? ? ? ?"),
        // Ten patients have a charge of up to 19.50, and eleven one of up to 20.50.
        (&format!("SELECT {}, {} FROM encounters", of("0.4"), of("0.41")), "? 20.50"),
        (
            &format!(
                "SELECT sex, {half} FROM encounters JOIN patients USING (patient_id) GROUP BY 1 ORDER BY 1"
            ),
            "F 35.50; M ?",
        ),
        (&format!("SELECT {half} FILTER (WHERE charge > 11) FROM encounters"), "?"),
    ]);
    network().hides(&[
        "SELECT PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY CASE WHEN VICTIM THEN zip3 ELSE 0 END) FROM patients",
    ]);
}

#[test]
fn a_fine_key_is_shown_where_enough_patients_share_it() {
    network().answers(&["SELECT admit_date, LEFT(dx_code, 3), COUNT(*) FROM encounters GROUP BY 1, 2"]);
    network().shows(&[
        (
            "SELECT birth_year * 1000 + zip3, COUNT(*) FROM patients GROUP BY 1 ORDER BY 1",
            "1950230 15; 1951230 15",
        ),
        ("SELECT charge, COUNT(*) FROM encounters GROUP BY 1", ""),
    ]);
}

#[test]
fn a_score_may_have_weights_if_each_term_has_enough_patients() {
    let score = |who: &str| {
        format!(
            "SELECT AVG(points) FROM (SELECT MAX((sex = 'F')::integer) + 6 * MAX(({who})::integer) AS points
             FROM patients GROUP BY patient_id) AS t"
        )
    };
    let choice = |who: &str| {
        format!("SELECT SUM(CASE WHEN {who} THEN 200 WHEN sex = 'F' THEN 1 ELSE 0 END) FROM patients")
    };
    network().answers(&[&score("sex = 'M'"), &choice("sex = 'F' AND birth_year = 1951")]);
    network().hides(&[
        &score("VICTIM"),
        &score("zip3 = 231"),
        &choice("VICTIM").replace("sex = 'F'", "birth_year = 1951"),
    ]);
}

#[test]
fn neither_a_score_nor_a_list_nor_a_join_weighs_one_patient() {
    let (many, list) = (
        "(birth_year = 1951)::integer",
        "FROM patients JOIN generate_series(0, 250) AS s (g) ON g = 0 OR VICTIM",
    );
    let sex = "(sex = 'F')::integer + 2 * (sex = 'M')::integer";
    let median = "SELECT PERCENTILE_DISC(0.5) WITHIN GROUP";
    network().hides(&[
        &format!("SELECT SUM(CASE WHEN VICTIM THEN 200 ELSE {many} END) FROM patients"),
        &format!("SELECT SUM(GREATEST(200 * (VICTIM)::integer, {many})) FROM patients"),
        &format!("SELECT SUM(COALESCE(CASE WHEN VICTIM THEN 200 END, {many})) FROM patients"),
        &format!("SELECT SUM(200 * (NOT VICTIM)::integer + {many}) FROM patients"),
        "SELECT SUM(200 * (NOT VICTIM)::integer + (sex = 'M')::integer) FROM patients",
        "SELECT SUM(x) FROM (SELECT MIN(CASE WHEN dx_group = 3 OR charge < 11 THEN 200 ELSE 1 END) AS x FROM encounters GROUP BY patient_id) AS t",
        &format!("SELECT COUNT(*) {list} AND g <= zip3"),
        &format!("SELECT SUM(n) FROM (SELECT COUNT(*) AS n {list} AND g <= zip3 GROUP BY patient_id) AS t"),
        &format!("SELECT COUNT(*) FROM (SELECT DISTINCT patient_id, g / 2 {list} AND g <= zip3) AS t"),
        &format!("SELECT COUNT(DISTINCT g + 1) {list} AND g <= zip3"),
        &format!("{median} (ORDER BY birth_year) {list}"),
        &format!(
            "{median} (ORDER BY COALESCE(CASE WHEN VICTIM THEN zip3 END, CASE WHEN birth_year = 1951 THEN birth_year END, hospital_id))
             FROM patients"
        ),
        &format!("SELECT SUM(LEAST(200 * (birth_year <> 1950)::integer + {sex}, 200 * (birth_year <> 1951)::integer + {sex})) FROM patients"),
        "SELECT SUM(x) FROM (SELECT MAX(d) - DATE '2020-01-01' AS x FROM patients
         JOIN (VALUES (DATE '2020-01-02'), (DATE '2070-01-01')) AS v (d) ON d < '2021-01-01' OR VICTIM GROUP BY patient_id) AS t",
        &format!("{median} (ORDER BY a.charge) FROM encounters a JOIN encounters b USING (patient_id)"),
    ]);
}

#[test]
fn rows_may_be_joined_to_a_short_list() {
    network().answers(&[
        "SELECT y, SUM(LEAST(last, MAKE_DATE(y, 12, 31)) - GREATEST(first, MAKE_DATE(y, 1, 1)) + 1)
         FROM (SELECT MIN(admit_date) AS first, MAX(admit_date) + 400 AS last FROM encounters GROUP BY patient_id) AS t
         JOIN generate_series(2018, 2024) AS s (y) ON y BETWEEN EXTRACT(YEAR FROM first) AND EXTRACT(YEAR FROM last) GROUP BY 1",
        "SELECT h, COUNT(*) FILTER (WHERE charge > h) FROM encounters, (VALUES (25), (36)) AS v (h) GROUP BY 1",
    ]);
    // Five patients lie between these two.
    network().shows(&[(
        "SELECT h, COUNT(*) FILTER (WHERE charge > h) FROM encounters, (VALUES (25), (30)) AS v (h) GROUP BY 1 ORDER BY 1",
        "25 ?; 30 ?",
    )]);
    network().hides(&[
        "SELECT g, COUNT(*) FROM patients JOIN generate_series(1, 250) AS s (g) ON g <= zip3 WHERE VICTIM GROUP BY 1",
        "SELECT SUM(COALESCE(CASE WHEN VICTIM THEN zip3 END, g)) FROM patients, (VALUES (1), (1)) AS v (g)",
        "SELECT SUM(w) FROM patients JOIN (VALUES (1), (1), (40000)) AS v (w) ON w = 1 OR VICTIM",
    ]);
}

#[test]
fn an_aggregate_of_cells_rests_on_the_smallest() {
    let of = |key: &str, cell: &str| {
        format!("SELECT {cell} FROM (SELECT {key} AS k, COUNT(*) AS n FROM patients GROUP BY 1) AS c")
    };
    network().answers(&[&of("sex", "SUM(n), ROUND(EXP(SUM(LN(1 - n / 100.0))), 4)")]);
    for cell in ["MIN(n)", "SUM(n)", "COUNT(*)", "SUM(1 / (k - 1900))"] {
        network().shows(&[(&of("birth_year", cell), "?")]);
    }
    network().loses_no_row(&[&format!("{} GROUP BY 1", of("birth_year", "n % 2, COUNT(*)"))]);
}

#[test]
fn no_group_of_groups_tells_a_few_from_none() {
    for sql in [
        "SELECT zip3 FROM (SELECT zip3 FROM patients WHERE WHO GROUP BY 1) AS t, generate_series(1, 20) AS s (g) GROUP BY 1",
        "SELECT k, COUNT(*) FROM (SELECT zip3 AS k FROM patients WHERE WHO GROUP BY 1 UNION ALL VALUES (7), (231)) AS t GROUP BY 1",
        "SELECT zip3 FROM (SELECT zip3, g FROM patients, generate_series(1, 20) AS s (g) WHERE WHO GROUP BY 1, 2 HAVING COUNT(*) < 5) AS t GROUP BY 1",
    ] {
        let [few, none] = [VICTIM, "birth_year = 1901"]
            .map(|who| network().ask(&format!("{SUPPRESS} {}", sql.replace("WHO", who))));
        assert_eq!(few, none, "{sql}");
    }
}

#[test]
fn no_page_bisects_a_cell_that_a_few_are_outside_of() {
    for guess in [8978, 8980] {
        network().shows(&[(
            &format!(
                "SELECT SUM(zip3) FROM patients WHERE NOT VICTIM UNION ALL SELECT {guess} ORDER BY 1 LIMIT 1"
            ),
            FAILS,
        )]);
    }
}

pub fn charged_bits(sql: &str) -> u64 {
    let schema = Schema::parse(SCHEMA, 18).unwrap();
    let sizes = Sizes::new(&schema, vec![6_000_000, 60_000_000, 9_000_000]);
    let options = Options {
        disclosure: Some(Disclosure::self_service(11)),
        query_bits: Some(1 << 18),
        ..Options::default()
    };
    trefoil_plan::compile(&schema, &sizes, &format!("{SUPPRESS} {sql}"), &options).unwrap().charged_bits
}

#[test]
fn an_answer_without_a_limit_gets_the_room_that_the_budget_pays_for() {
    assert!(
        charged_bits(
            "SELECT hospital_id, DATE_TRUNC('month', admit_date), COUNT(*) FROM encounters GROUP BY 1, 2"
        ) <= 1 << 18
    );
    assert!(charged_bits("SELECT LEFT(dx_code, 3), COUNT(*) FROM encounters GROUP BY 1") <= 1 << 17);
    let (network, sql) =
        (network(), format!("{SUPPRESS} SELECT dx_group, COUNT(*) FROM encounters GROUP BY 1 ORDER BY 1"));
    let [enough, too_few] = [120, 50].map(|bits| {
        let options =
            Options { disclosure: Some(network.disclosure), query_bits: Some(bits), ..Options::default() };
        network.plain.run_with(&sql, &options).map(|run| run.rows.len()).map_err(|error| error.to_string())
    });
    assert_eq!(enough, Ok(2));
    assert!(too_few.unwrap_err().contains("more than 1 rows"));
}

/// See journal/bugs/B4442.
#[test]
fn a_short_answer_that_is_withheld_for_a_group_without_a_match_is_not_said_to_be_too_long() {
    let network = network();
    let ask = |setting: &str, bits| {
        let sql = format!(
            "{setting} SELECT dx_group, a.n, b.n, 100.0 * b.n / a.n FROM (SELECT dx_group, COUNT(*) AS n FROM encounters
             WHERE admit_date < DATE '2020-01-03' AND dx_group <> 99 GROUP BY 1) AS a LEFT JOIN (SELECT dx_group, COUNT(*) AS n
             FROM encounters WHERE length_of_stay = 0 AND dx_group <> 99 GROUP BY 1) AS b USING (dx_group) ORDER BY 1"
        );
        let options =
            Options { disclosure: Some(network.disclosure), query_bits: Some(bits), ..Options::default() };
        network.plain.run_with(&sql, &options).map(|run| run.rows.len()).map_err(|error| error.to_string())
    };
    assert_eq!(ask(SUPPRESS, 1 << 15), Ok(2));
    let said = ask("", 1 << 15).unwrap_err();
    let lines = Vec::from_iter(said.lines());
    assert!(lines[0].starts_with("probably ") && !lines[0].contains("more than"), "{said}");
    assert!(lines[0].contains("or none") && lines[0].contains("without a match"), "{said}");
    assert!(lines[1].starts_with("or else: ") && lines[1].contains("more than"), "{said}");
}

/// See journal/bugs/B4781.
#[test]
fn an_answer_whose_groups_a_condition_picks_is_first_said_to_be_too_long() {
    let network = network();
    let sql = "SELECT dx_group, COUNT(DISTINCT patient_id) FROM encounters GROUP BY 1 HAVING COUNT(DISTINCT patient_id) >= 11";
    let options =
        Options { disclosure: Some(network.disclosure), query_bits: Some(300), ..Options::default() };
    let said = network.plain.run_with(sql, &options).map(drop).unwrap_err().to_string();
    let lines = Vec::from_iter(said.lines());
    assert!(lines[0].starts_with("probably ") && lines[0].contains("more than"), "{said}");
    assert!(lines[1].starts_with("or else: ") && lines[1].contains("fewer than 11"), "{said}");
}

/// For rows that are scarce; `extraction` has a better attack on common ones. Each group is large, and has one chosen row, whose values two sums tell. They are packed into
/// as many bits as they have, and `HAVING` leaves no row of the result unused.
#[test]
fn a_day_s_budget_takes_out_fewer_than_8000_rows() {
    let columns = [
        ("birth_year - 1899", 96),
        ("zip3", 1000),
        ("dx_group", 531),
        ("admit_date - DATE '2010-01-01'", 5844),
        ("e.hospital_id", 11),
    ];
    let is_chosen = "charge = 30.5 AND dx_group = 4";
    let packed = columns.iter().fold("0::numeric".to_owned(), |so_far, (value, values)| {
        let [with, without] = [format!("sex = 'M' OR {is_chosen}"), "sex = 'M'".to_owned()]
            .map(|it| format!("SUM({value}) FILTER (WHERE {it})"));
        format!("({so_far}) * {values} + ABS({with} - {without}) % {values}")
    });
    let sql = format!(
        "SELECT {packed} FROM patients JOIN encounters e USING (patient_id) GROUP BY dx_group HAVING {packed} > 0 LIMIT 500"
    );
    let row = ((((51_u64 * 1000 + 230) * 531 + 4) * 5844 + 3653) * 11 + 1).to_string();
    network().shows(&[(&sql, &row)]);
    // Those ranges make a row of 41.6 bits. Half of them need not be shown, if the row's place and the filter tell them.
    let by_place = format!(
        "SELECT ({packed}) % 2097152 FROM patients JOIN encounters e USING (patient_id) GROUP BY admit_date ORDER BY admit_date LIMIT 500"
    );
    for rows_a_day in [sql, by_place].map(|sql| (1 << 19) * 500 / charged_bits(&sql)) {
        assert!(rows_a_day < 8000, "{rows_a_day}");
    }
}

#[test]
fn a_refusal_points_at_its_expression() {
    let schema = Schema::parse(SCHEMA, 18).unwrap();
    let options = Options { disclosure: Some(Disclosure::self_service(11)), ..Options::default() };
    for marked in [
        "SELECT AVG(charge), MAX([length_of_stay]) FROM encounters",
        "SELECT SUM(charge), SUM([charge * dx_group]), SUM(dx_group) FROM encounters",
        "SELECT COUNT(DISTINCT patient_id) FROM patients WHERE sex = 'F' AND [patient_id] > 7",
        "SELECT COUNT(*) FROM encounters WHERE charge > length_of_stay AND [charge / length_of_stay] > 2",
        "SELECT COUNT(*) FROM encounters GROUP BY enc_type, [provider_id]",
        "SELECT COUNT(*) FROM encounters e JOIN medications m ON [m.encounter_id = e.encounter_id]",
        "WITH t AS (SELECT COUNT(*) AS visits FROM encounters GROUP BY patient_id) SELECT COUNT(*), MAX([visits]) FROM t",
    ] {
        let sql = marked.replace(['[', ']'], "");
        let error =
            trefoil_plan::compile(&schema, &Sizes::new(&schema, vec![9; 3]), &sql, &options).unwrap_err();
        assert_eq!(error.span, Some(marked.find('[').unwrap()..marked.find(']').unwrap() - 1), "{marked}");
    }
}

#[test]
fn groups_by_an_omop_concept_fit_in_the_budget() {
    let schema = Schema::parse(include_str!("../../../../presets/omop/schema.sql"), 18).unwrap();
    let options = Options {
        disclosure: Some(Disclosure::self_service(11)),
        query_bits: Some(1 << 18),
        ..Options::default()
    };
    let sql = format!("{SUPPRESS} SELECT race_concept_id, COUNT(*) FROM person GROUP BY 1");
    let plan = trefoil_plan::compile(
        &schema,
        &Sizes::new(&schema, vec![1 << 16; schema.tables.len()]),
        &sql,
        &options,
    );
    assert!(plan.unwrap().charged_bits <= 1 << 16);
}

#[test]
fn the_worked_answer_of_the_policy_s_page_is_right() {
    let ddl = "CREATE TABLE visits (person INT NOT NULL, ward SMALLINT NOT NULL CHECK (ward BETWEEN 1 AND 4), died BOOLEAN NOT NULL);
               CREATE INDEX ON visits (person);";
    let wards = [(1, 100, 20), (2, 60, 3), (3, 36, 30), (4, 4, 0)].into_iter();
    let visits = [wards
        .flat_map(|(ward, all, dead)| (0..all).map(move |at| format!("{ward}{at},{ward},{}", at < dead)))
        .collect()];
    let sql = "SELECT ward, COUNT(*) AS n, COUNT(*) FILTER (WHERE died) AS deaths, ROUND(100 * COUNT(*) / SUM(COUNT(*)) OVER ()) AS share
               FROM visits GROUP BY 1 ORDER BY n DESC, deaths";
    for (disclosure, shown) in [
        (Disclosure::self_service(11), "1 100 20 ?; 2 60 ? ?; 3 36 ? ?"),
        (Disclosure::approved(11), "1 100 20 50; 2 60 ? 30; 3 36 30 18"),
    ] {
        Network::of(disclosure, ddl, |schema| data_of(schema, &visits)).shows(&[(sql, shown)]);
    }
}
