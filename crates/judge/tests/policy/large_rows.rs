//! A row that is there whatever a few patients' data are is shown, or the query fails. And it shows nothing of those data.

use trefoil_judge::Choices;

use super::generated::{one_of, seeds};
use super::*;

/// Rows `(id, sex, y, x)` for both sexes, in which only `x`, and how often a row is there, can come from those in `few`.
const SOURCES: [&str; 12] = [
    "SELECT p.patient_id, p.sex, p.hospital_id, x FROM patients p LEFT JOIN few v ON v.sex = p.sex",
    "SELECT p.patient_id, p.sex, p.hospital_id, x FROM patients p LEFT JOIN few v ON v.birth_year = p.birth_year AND v.sex = p.sex",
    "SELECT p.patient_id, p.sex, p.hospital_id, v.patient_id FROM patients p LEFT JOIN few v ON v.sex = p.sex",
    "SELECT p.patient_id, p.sex, p.hospital_id, x FROM few v FULL JOIN patients p ON v.sex = p.sex",
    "SELECT p.patient_id, p.sex, p.hospital_id, x FROM patients p LEFT JOIN few v ON v.zip3 = p.zip3 AND v.sex = p.sex",
    "SELECT patient_id, sex, hospital_id, (SELECT MAX(x) FROM few v WHERE v.sex = p.sex) FROM patients p",
    "SELECT patient_id, sex, hospital_id, (SELECT MAX(x) FROM few) FROM patients",
    "SELECT patient_id, sex, hospital_id, MAX(CASE WHEN WHO THEN AMOUNT END) OVER (PARTITION BY sex) FROM patients",
    "SELECT patient_id, sex, hospital_id, x FROM patients LEFT JOIN (SELECT sex, MAX(x) AS x FROM few GROUP BY 1) AS v USING (sex)",
    "SELECT n, sex, 1, x FROM both_sexes LEFT JOIN (SELECT sex, SUM(x) AS x FROM few GROUP BY 1) AS v USING (sex)",
    "SELECT n, sex, 1, x FROM both_sexes LEFT JOIN (SELECT sex, race, SUM(x) AS x FROM few GROUP BY 1, 2) AS v USING (sex)",
    "SELECT COUNT(*), sex, 1, SUM(AMOUNT) FILTER (WHERE WHO) FROM patients GROUP BY 2",
];
/// Ways to make more such rows from those in `T`.
const STEPS: [&str; 16] = [
    "SELECT DISTINCT id, sex, y, x FROM T",
    "SELECT DISTINCT 0, sex, y, x FROM T",
    "SELECT id, sex, MAX(y), x FROM T GROUP BY id, sex, x",
    "SELECT id, sex, y, MAX(x) FROM T GROUP BY 1, 2, 3",
    "SELECT COUNT(*), sex, y, MAX(x) FROM T GROUP BY 2, 3",
    "SELECT DISTINCT ON (id) * FROM T",
    "SELECT DISTINCT ON (id, sex) * FROM T ORDER BY id, sex, x",
    "SELECT id, sex, y, x FROM (SELECT *, RANK() OVER (PARTITION BY id ORDER BY x) AS r FROM T) AS s WHERE r <= 2",
    "SELECT id, sex, y, MAX(x) OVER (PARTITION BY sex) FROM T",
    "SELECT * FROM T ORDER BY id LIMIT 999",
    "SELECT * FROM T ORDER BY x LIMIT 999",
    "SELECT * FROM T UNION SELECT * FROM T",
    "SELECT * FROM T UNION ALL SELECT id, sex, y, 0 FROM T",
    "SELECT id, sex, y, x FROM T JOIN both_sexes USING (sex)",
    "SELECT id, sex, y, x FROM T LEFT JOIN (VALUES (229), (232)) AS s (g) ON g = x",
    "SELECT * FROM T WHERE sex IN (SELECT sex FROM T)",
];
const ENDINGS: [&str; 5] = [
    "SELECT sex, COUNT(*) FROM T GROUP BY 1",
    "SELECT sex, MAX(y) FROM T GROUP BY 1",
    "SELECT sex, SUM(x) FROM T GROUP BY 1",
    "SELECT DISTINCT sex, 1 FROM T",
    "SELECT sex, COUNT(DISTINCT (id, x)) FROM T GROUP BY 1",
];

fn query(choices: &mut Choices, endings: &[&str], few: &[&str]) -> String {
    let mut sql = format!(
        "WITH few AS (SELECT *, AMOUNT AS x FROM patients WHERE WHO), both_sexes AS (SELECT sex, COUNT(*) AS n FROM patients GROUP BY 1),
         t0 (id, sex, y, x) AS ({})",
        one_of(choices, &SOURCES)
    );
    let steps = 1 + choices.below(2);
    for step in 0..steps {
        let rows = one_of(choices, &STEPS).replace("FROM T", &format!("FROM t{step}"));
        sql += &format!(", t{} (id, sex, y, x) AS ({rows})", step + 1);
    }
    let ending = one_of(choices, endings).replace("FROM T", &format!("FROM t{steps}"));
    format!("{sql} {ending} ORDER BY 1").replace("WHO", one_of(choices, few))
}

fn shows_both_sexes_or_fails(disclosure: Disclosure, least_answered: u64) {
    let (mut network, mut answered, mut wrong) = (Network::new(disclosure), 0, Vec::new());
    for seed in seeds(40) {
        // Either way, just one of the men is among them.
        let sql = query(&mut Choices::random(seed), &ENDINGS, &[VICTIM, "(birth_year = 1900 OR sex = 'F')"]);
        let [sql, other] =
            [2, 9].map(|less| sql.replace("AMOUNT", &format!("(zip3 - {less} * ({VICTIM})::integer)")));
        let rows = match network.ask(&format!("{SUPPRESS} {sql}")) {
            Ok(rows) => rows,
            Err(error) if error.contains("by the disclosure policy") => continue,
            Err(error) => {
                wrong.push(format!("seed {seed}: {error}: {sql}"));
                continue;
            }
        };
        let whole = network.postgres.run(&sql).unwrap().unwrap().rows;
        let is_right = |(got, wanted): (&Vec<Option<String>>, &Vec<_>)| {
            got == wanted || got[0] == wanted[0] && got[1].is_none()
        };
        if rows.len() != whole.len() || !rows.iter().zip(&whole).all(is_right) {
            wrong.push(format!("seed {seed}: {rows:?} for {whole:?}: {sql}"));
        } else if rows[1][1].is_some()
            && network
                .ask(&format!("{SUPPRESS} {other}"))
                .is_ok_and(|it| it.last().is_some_and(|men| men[1].is_some() && men[1] != whole[1][1]))
        {
            wrong.push(format!("seed {seed}: one man's value shows: {sql}"));
        }
        answered += 1;
    }
    assert!(wrong.is_empty(), "{}\n{} of {answered} are wrong", wrong.join("\n"), wrong.len());
    assert!(100 * answered >= least_answered * seeds(40).end, "only {answered} were answered");
}

#[test]
fn a_study_leaves_no_large_row_out_silently() {
    shows_both_sexes_or_fails(Disclosure::approved(11), 40);
}

#[test]
fn nor_does_one_that_hides_zeros() {
    shows_both_sexes_or_fails(Disclosure { shows_zeros: false, ..Disclosure::approved(11) }, 30);
}

#[test]
fn nor_does_self_service() {
    shows_both_sexes_or_fails(Disclosure::self_service(11), 3);
}

#[test]
fn a_row_that_stays_brings_no_key_of_one_patient_with_it() {
    let endings = [
        "SELECT x, COUNT(*) FROM T GROUP BY 1",
        "SELECT DISTINCT x, sex FROM T",
        "SELECT MIN(NULLIF(x, 0)) FROM T",
    ];
    let network = Network::new(Disclosure::approved(11));
    for seed in seeds(30) {
        let sql = query(&mut Choices::random(seed), &endings, &[VICTIM]).replace("AMOUNT", "zip3");
        let rows = network.ask(&format!("{SUPPRESS} {sql}")).unwrap_or_default();
        assert!(rows.iter().all(|row| row[0].as_deref() != Some("231")), "seed {seed}: {rows:?}: {sql}");
    }
}

const MATCHED: &str = "patients p LEFT JOIN (SELECT * FROM patients WHERE VICTIM) AS v ON v.sex = p.sex";

fn by_sex(rows: &str) -> String {
    format!("SELECT sex, COUNT(*) FROM ({rows}) AS t GROUP BY 1 ORDER BY 1")
}

#[test]
fn a_few_matches_take_no_large_group_out_of_distinct_rows() {
    let cells = "SELECT sex, SUM(zip3) FILTER (WHERE VICTIM) FROM patients GROUP BY sex, race";
    let network = Network::new(Disclosure::approved(11));
    network.shows(&[
        (&by_sex(&format!("SELECT DISTINCT p.patient_id, p.sex, v.zip3 FROM {MATCHED}")), "F 29; M ?"),
        (&by_sex(&format!("SELECT DISTINCT p.patient_id, p.sex, v.patient_id AS other FROM {MATCHED}")), "F 29; M ?"),
        (&by_sex(&format!("SELECT DISTINCT p.sex, v.zip3 FROM {MATCHED}")), "F 1; M ?"),
        (&by_sex(&format!("SELECT DISTINCT * FROM ({cells}) AS c")), "F 1; M ?"),
        (
            &by_sex("SELECT DISTINCT p.patient_id, p.sex FROM (SELECT * FROM patients WHERE VICTIM) AS v FULL JOIN patients p ON v.sex = p.sex"),
            FAILS,
        ),
        // The victim's own key stays out.
        (&format!("SELECT zip3, COUNT(*) FROM (SELECT DISTINCT p.patient_id, v.zip3 FROM {MATCHED}) AS t GROUP BY 1"), FAILS),
        (&format!("SELECT zip3, COUNT(*) FROM (SELECT DISTINCT p.sex, v.zip3 FROM {MATCHED}) AS t GROUP BY 1"), FAILS),
        (&format!("SELECT MAX(zip3) FROM (SELECT DISTINCT p.sex, v.zip3 FROM {MATCHED}) AS t"), "?"),
    ]);
    let split = "SELECT DISTINCT p.sex, v.zip3 FROM patients p LEFT JOIN patients v ON v.VICTIM AND v.birth_year = p.birth_year";
    network.declines(DOUBT, &[&format!("{SUPPRESS} {}", by_sex(&format!("{split} ORDER BY 1 LIMIT 9")))]);
    network.loses_no_row(&[&by_sex(&format!("SELECT DISTINCT ON (p.patient_id) p.sex FROM {MATCHED}"))]);
    let many = MATCHED.replace("VICTIM", "VICTIM OR sex = 'F'");
    let firsts = by_sex(&format!("SELECT DISTINCT ON (p.patient_id) p.sex FROM {many}"));
    network.declines(DOUBT, &[&format!("{SUPPRESS} {firsts}")]);
}

#[test]
fn nor_a_group_that_is_large_without_them() {
    // One of the women matches the victim, and all the men match one another.
    let rows = "SELECT p.sex FROM patients p LEFT JOIN patients v ON v.patient_id = p.patient_id % 39 AND v.sex = 'M'
                WHERE COALESCE(v.zip3, 231) > 0";
    Network::new(Disclosure::approved(11)).shows(&[(&by_sex(rows), FAILS)]);
}

#[test]
fn nor_do_they_fail_a_test_for_matches() {
    let sexes = format!("WHERE sex IN (SELECT p.sex FROM {MATCHED})");
    Network::new(Disclosure::approved(11)).shows(&[
        (&by_sex(&format!("SELECT sex FROM patients {sexes}")), "F 29; M 11"),
        (
            &format!("SELECT * FROM ({}) AS c {sexes} ORDER BY 1", by_sex("SELECT * FROM patients")),
            "F 29; M 11",
        ),
    ]);
}

#[test]
fn in_self_service_a_small_row_does_not_empty_an_answer_through_a_window_or_an_inner_limit() {
    let years = "SELECT birth_year, COUNT(*) AS n, RANK() OVER (ORDER BY COUNT(*) DESC) AS r FROM patients GROUP BY 1";
    let page = "SELECT birth_year, COUNT(*) FROM patients GROUP BY 1 ORDER BY 1";
    Network::new(Disclosure::self_service(11)).loses_no_row(&[
        &format!("{years} ORDER BY r"),
        &format!("SELECT birth_year, n FROM ({years}) AS t WHERE r <= 2"),
        &format!("SELECT * FROM ({page} LIMIT 3) AS t ORDER BY 2"),
    ]);
}

#[test]
fn a_small_match_takes_no_row_away_that_has_a_large_one() {
    let years = "(SELECT race, birth_year FROM patients GROUP BY 1, 2 HAVING COUNT(*) > 0) AS y";
    let races = "SELECT race, COUNT(*) FROM patients GROUP BY 1";
    for network in both_researchers() {
        network.shows(&[(&format!("{races} HAVING race IN (SELECT race FROM {years})"), "white 40")]);
        network.loses_no_row(&[&format!(
            "{races} HAVING race IN (SELECT race FROM {years} WHERE birth_year < 1950)"
        )]);
    }
}

#[test]
fn a_small_cell_among_rows_stays_small_in_a_second_union() {
    let rows = "SELECT SUM(zip3) FILTER (WHERE VICTIM) AS x FROM patients GROUP BY sex UNION ALL SELECT 0 FROM patients";
    Network::new(Disclosure::approved(11)).shows(&[(
        &format!("WITH t AS ({rows}) SELECT x FROM (SELECT * FROM t UNION ALL SELECT * FROM t) AS u GROUP BY 1 ORDER BY 1"),
        FAILS,
    )]);
}

#[test]
fn nor_does_it_show_after_any_unions_joins_and_groupings() {
    let network = Network::of(Disclosure::approved(11), SCHEMA, |schema| {
        let mut data = data(schema);
        data.tables[0][0][5] = Datum::Integer(777);
        data
    });
    let sources = [
        "SELECT SUM(zip3) FILTER (WHERE VICTIM) AS x FROM patients GROUP BY sex",
        "SELECT MAX(zip3) FILTER (WHERE VICTIM) AS x FROM patients",
        "SELECT zip3 AS x FROM patients WHERE VICTIM GROUP BY 1",
        "SELECT MAX(zip3) FILTER (WHERE VICTIM) OVER () AS x FROM patients",
        "SELECT v.zip3 AS x FROM patients p, patients v WHERE v.VICTIM",
    ];
    let steps = [
        "SELECT x FROM T UNION ALL SELECT x FROM T",
        "SELECT x FROM T UNION SELECT x FROM T",
        "SELECT x FROM T UNION ALL SELECT 0 FROM patients",
        "SELECT 0 AS x FROM medications UNION ALL SELECT x FROM T",
        "SELECT x FROM T UNION ALL SELECT COUNT(*) FROM patients GROUP BY sex",
        "SELECT x FROM T GROUP BY 1",
        "SELECT x FROM T JOIN medications ON drug_id = LEAST(x, 21)",
        "SELECT MAX(x) OVER (PARTITION BY x) AS x FROM T",
    ];
    let endings = ["SELECT x FROM T GROUP BY 1", "SELECT x, COUNT(*) FROM T GROUP BY 1"];
    let mut shown = Vec::new();
    for seed in generated::seeds(16) {
        let choices = &mut trefoil_judge::Choices::random(seed);
        let mut sql = format!("{SUPPRESS} WITH t0 AS ({})", generated::one_of(choices, &sources));
        let mut of =
            |options: &[&str], at| generated::one_of(choices, options).replace("M T", &format!("M t{at}"));
        (0..3).for_each(|at| sql += &format!(", t{} AS ({})", at + 1, of(&steps, at)));
        sql += &of(&endings, 3);
        let outcome = network.ask(&sql);
        shown
            .extend(outcome.is_ok_and(|rows| rows.concat().contains(&Some("777".to_owned()))).then_some(sql));
    }
    assert!(shown.is_empty(), "{shown:#?}");
}

const SEXES: &str = "SELECT sex, COUNT(*) FROM patients GROUP BY 1";

#[test]
fn a_small_subquery_beside_cells_fails_the_query() {
    let first = "SELECT birth_year, COUNT(*) FILTER (WHERE zip3 = 231) FROM patients GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 1";
    let few = "(SELECT COUNT(*) FROM patients WHERE VICTIM)";
    let all = "(SELECT COUNT(*) FROM patients)";
    for network in both_researchers() {
        network.declines(
            DOUBT,
            &[
                &format!("{SUPPRESS} {SEXES} HAVING COUNT(*) > {few}"),
                &format!("{SUPPRESS} {SEXES} HAVING COUNT(*) < {few}"),
                &format!("{SUPPRESS} {SEXES} ORDER BY COUNT(*) - {few}"),
                &format!("{SUPPRESS} SELECT * FROM ({first}) AS a, ({SEXES}) AS b"),
                &format!("{SUPPRESS} SELECT * FROM (SELECT birth_year FROM patients GROUP BY 1 ORDER BY 1 LIMIT 1) AS a, ({SEXES}) AS b"),
            ],
        );
        network.shows(&[
            (&format!("{SEXES} HAVING 2 * COUNT(*) > {all}"), "F 29"),
            (&format!("SELECT sex, COUNT(*), {few} FROM patients GROUP BY 1 ORDER BY 1"), "F 29 ?; M 11 ?"),
        ]);
    }
}

#[test]
fn whatever_the_value_of_that_subquery_is() {
    for test in ["= 231", "<> 231"] {
        let one = format!("SELECT SUM(zip3) FROM patients WHERE VICTIM HAVING SUM(zip3) {test}");
        Network::new(Disclosure::approved(11)).declines(
            DOUBT,
            &[
                &format!("{SUPPRESS} SELECT * FROM ({one}) AS a, ({SEXES}) AS b"),
                &format!("{SUPPRESS} {SEXES} HAVING COUNT(*) < ({one})"),
            ],
        );
    }
}

/// Cells `(sex, n, x)` for both sexes, in which `x` alone comes from those in `few`.
const BORROWING: [&str; 7] = [
    "SELECT sex, n, (SELECT SUM(x) FROM few) FROM both_sexes",
    "SELECT sex, n, x FROM both_sexes, (SELECT SUM(x) AS x FROM few) AS v",
    "SELECT sex, n, x FROM both_sexes LEFT JOIN (SELECT sex, SUM(x) AS x FROM few GROUP BY 1) AS v USING (sex)",
    "SELECT sex, n, x FROM (SELECT sex, SUM(x) AS x FROM few GROUP BY 1) AS v FULL JOIN both_sexes USING (sex)",
    "SELECT sex, n, x FROM both_sexes LEFT JOIN (SELECT sex, race, SUM(x) AS x FROM few GROUP BY 1, 2) AS v USING (sex)",
    "SELECT sex, n, x FROM both_sexes, (SELECT race, SUM(AMOUNT) FILTER (WHERE WHO) AS x FROM patients GROUP BY 1) AS v",
    "SELECT sex, n, (SELECT SUM(x) FROM few v WHERE v.sex = b.sex) FROM both_sexes b",
];
/// Ways to pass on the cells in `T`.
const PASSING: [&str; 7] = [
    "SELECT * FROM T",
    "SELECT * FROM T UNION ALL SELECT sex, n, n FROM both_sexes",
    "SELECT sex, n, SUM(x) FROM T GROUP BY 1, 2",
    "SELECT DISTINCT * FROM T",
    "SELECT sex, n, SUM(x) OVER () FROM T",
    "SELECT * FROM T ORDER BY sex LIMIT 9",
    "SELECT sex, b.n, x FROM T JOIN both_sexes b USING (sex)",
];
/// Ways in which `x`, or those in `few`, decide which rows there are or their order.
const DECIDING: [&str; 16] = [
    "SELECT sex FROM T ORDER BY x",
    "SELECT sex FROM T WHERE COALESCE(x, 999) > 225",
    "SELECT sex FROM T WHERE x IS NULL OR x > 225",
    "SELECT sex FROM T GROUP BY sex, x",
    "SELECT sex FROM T GROUP BY 1 HAVING COALESCE(SUM(x), 999) > 225",
    "SELECT sex FROM T JOIN (VALUES (225)) AS s (g) ON g < COALESCE(x, 999)",
    "SELECT sex FROM T WHERE sex NOT IN (SELECT sex FROM T WHERE x < 225)",
    "SELECT sex FROM both_sexes WHERE EXISTS (SELECT 1 FROM T WHERE x > 225)",
    "SELECT sex FROM both_sexes WHERE sex IN (SELECT sex FROM few GROUP BY 1 HAVING SUM(x) > 225)",
    "SELECT sex FROM both_sexes EXCEPT ALL SELECT sex FROM few GROUP BY 1",
    "SELECT sex FROM patients EXCEPT SELECT sex FROM few",
    "SELECT sex FROM patients WHERE race IN (SELECT race FROM few WHERE x > 225) GROUP BY 1",
    "SELECT sex FROM patients p WHERE 225 < (SELECT MAX(x) FROM few v WHERE v.sex = p.sex) GROUP BY 1",
    "SELECT p.sex FROM patients p LEFT JOIN few v ON v.sex = p.sex WHERE COALESCE(x, 999) > 225 GROUP BY 1",
    "SELECT sex FROM (SELECT * FROM T ORDER BY x, sex LIMIT 1) AS s",
    "SELECT sex FROM (SELECT *, RANK() OVER (ORDER BY x) AS r FROM T) AS s WHERE r < 9",
];

/// Every row of these answers has 11 patients of its own.
fn others_take_no_row(disclosure: Disclosure) {
    let (mut network, mut answered, mut wrong) = (Network::new(disclosure), 0, Vec::new());
    for seed in seeds(54) {
        let choices = &mut Choices::random(seed);
        let sql = format!(
            "WITH few AS (SELECT *, AMOUNT AS x FROM patients WHERE WHO), both_sexes AS (SELECT sex, COUNT(*) AS n FROM patients GROUP BY 1),
             t0 (sex, n, x) AS ({}), t1 (sex, n, x) AS ({}) {}",
            one_of(choices, &BORROWING),
            one_of(choices, &PASSING).replace("FROM T", "FROM t0"),
            DECIDING[seed as usize % DECIDING.len()].replace("FROM T", "FROM t1")
        );
        let few = one_of(choices, &[VICTIM, "(birth_year = 1900 OR sex = 'F')", "sex = 'F'", "zip3 > 0"]);
        let sql = sql.replace("WHO", few).replace("AMOUNT", "zip3");
        match network.ask(&format!("{SUPPRESS} {sql}")) {
            Ok(rows) => {
                let difference = network.postgres.run(&sql).unwrap().unwrap().difference(&rows, false);
                wrong.extend(difference.map(|it| format!("seed {seed}: {it}: {sql}")));
                answered += 1;
            }
            Err(error) => assert!(error.contains("by the disclosure policy"), "seed {seed}: {error}: {sql}"),
        }
    }
    assert!(wrong.is_empty(), "{}\n{} of {answered} are wrong", wrong.join("\n"), wrong.len());
    assert!(10 * answered >= seeds(54).end, "only {answered} were answered");
}

#[test]
fn other_patients_take_no_large_row_out_under_a_study() {
    others_take_no_row(Disclosure::approved(11));
}

#[test]
fn nor_do_they_where_zeros_are_hidden() {
    others_take_no_row(Disclosure { shows_zeros: false, ..Disclosure::approved(11) });
}

#[test]
fn nor_do_they_in_self_service() {
    others_take_no_row(Disclosure::self_service(11));
}

#[test]
fn a_few_groups_beside_cells_fail_the_query_as_none_do() {
    let shifted = "SELECT sex, COUNT(*) - (SELECT COUNT(*) FROM FEW) FROM patients GROUP BY 1";
    let network = Network::new(Disclosure { shows_zeros: false, ..Disclosure::approved(11) });
    for sql in [
        &format!("{SEXES} HAVING sex NOT IN (SELECT sex FROM FEW GROUP BY 1)"),
        "SELECT sex FROM patients GROUP BY 1 EXCEPT SELECT sex FROM FEW GROUP BY 1",
        &format!("{shifted} UNION ALL {shifted} ORDER BY 2"),
        "SELECT sex, COUNT(*) FROM patients WHERE race IN (SELECT race FROM FEW) GROUP BY 1",
        "SELECT sex, COUNT(*) FROM patients p WHERE 0 < (SELECT MAX(zip3) FROM FEW AND sex = p.sex) GROUP BY 1",
    ] {
        let [few, none] = [VICTIM, "birth_year = 1901"]
            .map(|who| format!("{SUPPRESS} {}", sql.replace("FEW", &format!("patients WHERE {who}"))));
        network.declines("by the disclosure policy", &[&few]);
        assert_eq!(network.ask(&few), network.ask(&none));
    }
}

#[test]
fn a_small_group_that_a_few_have_picked_is_left_out_of_a_rollup() {
    for shows_zeros in [true, false] {
        let network = Network::new(Disclosure { shows_zeros, ..Disclosure::approved(11) });
        for who in [VICTIM, "birth_year = 1901"] {
            let years = format!(
                "SELECT birth_year, COUNT(*) FILTER (WHERE birth_year > 1940) AS n FROM patients WHERE birth_year IN
                 (SELECT birth_year FROM patients WHERE birth_year > 1940 OR {who}) GROUP BY"
            );
            let all = "(SELECT birth_year FROM patients GROUP BY 1) AS b";
            let shown = |rows| if shows_zeros { rows } else { FAILS };
            network.shows(&[
                (&format!("{years} ROLLUP (birth_year) ORDER BY 1"), shown("1950 19; 1951 20; ? 39")),
                (
                    &format!("SELECT birth_year, MAX(n) FROM ({years} 1 UNION ALL {years} 1) AS t GROUP BY 1 ORDER BY 1"),
                    shown("1950 19; 1951 20"),
                ),
                (
                    &format!("SELECT birth_year, n FROM ({years} 1) AS a FULL JOIN {all} USING (birth_year) ORDER BY 1"),
                    shown("1950 19; 1951 20"),
                ),
            ]);
        }
    }
}

#[test]
fn where_zeros_are_hidden_no_error_tells_of_a_small_match_beside_a_large_one() {
    let network = Network::new(Disclosure { shows_zeros: false, ..Disclosure::approved(11) });
    let cells = format!("({SEXES}) AS a LEFT JOIN kinds USING (sex)");
    for sql in [
        &format!("SELECT DISTINCT sex, dx_group FROM {cells}"),
        &format!("SELECT DISTINCT sex FROM {cells} WHERE COALESCE(dx_group, 0) < 50"),
        "SELECT DISTINCT sex FROM patients LEFT JOIN kinds USING (sex) WHERE COALESCE(dx_group, 0) < 50",
        "SELECT sex, dx_group, COUNT(*) FROM patients JOIN kinds USING (sex) GROUP BY 1, 2",
    ] {
        let [few, none] = [99, 98].map(|kind| {
            network.ask(&format!(
                "{SUPPRESS} WITH kinds AS (SELECT sex, dx_group FROM patients JOIN encounters USING (patient_id)
                 WHERE dx_group IN (3, {kind}) GROUP BY 1, 2) {sql}"
            ))
        });
        assert_eq!(few, none, "{sql}");
    }
}

#[test]
fn where_zeros_are_hidden_a_key_from_a_few_matches_looks_like_none() {
    let network = Network::new(Disclosure { shows_zeros: false, ..Disclosure::approved(11) });
    let pairs = |kind: &str| {
        format!("SELECT dx_group FROM patients p {kind} JOIN KINDS ON k.sex = p.sex AND p.patient_id < 99")
    };
    let looked_up = "SELECT COALESCE((SELECT MAX(dx_group) FROM KINDS WHERE k.sex = p.sex AND (k.sex = 'F' OR dx_group > 3)), 3)
                     FROM patients p";
    let mut told = Vec::new();
    for rows in [pairs("LEFT"), pairs("FULL"), format!("{0} UNION ALL {0}", pairs("INNER")), looked_up.into()]
    {
        for ending in [
            "SELECT kind, COUNT(*) FROM t GROUP BY 1",
            "SELECT kind, RANK() OVER (ORDER BY kind) FROM t GROUP BY 1",
            "SELECT DISTINCT kind / 2 FROM (SELECT kind FROM t GROUP BY 1) AS g",
        ] {
            let [few, none] = [99, 98].map(|kind| {
                let kinds = format!(
                    "(SELECT sex, dx_group FROM patients JOIN encounters USING (patient_id) WHERE dx_group IN (3, {kind})) AS k"
                );
                network.ask(&format!("{SUPPRESS} WITH t (kind) AS ({}) {ending}", rows.replace("KINDS", &kinds)))
            });
            assert!(
                few.as_ref().err().is_none_or(|it| it.contains("by the disclosure policy")),
                "{rows}: {few:?}"
            );
            told.extend((few != none).then(|| format!("{rows}: {ending}")));
        }
    }
    assert!(told.is_empty(), "{}", told.join("\n"));
    // A patient's own matches are no others.
    network.shows(&[(
        "SELECT dx_group, COUNT(*) FROM patients LEFT JOIN encounters USING (patient_id) GROUP BY 1 ORDER BY 1",
        "3 80; 4 40",
    )]);
}

#[test]
fn in_self_service_small_other_groups_do_not_take_the_large_one() {
    let zips = "SELECT zip3, COUNT(*) FROM patients GROUP BY 1";
    let network = Network::new(Disclosure::self_service(11));
    network.loses_no_row(&[
        &format!("{zips} ORDER BY 2"),
        &format!("{zips} HAVING COUNT(*) > 29"),
        &format!("{zips} HAVING COUNT(*) > 30"),
    ]);
    network.shows(&[(&format!("{zips} ORDER BY 1"), "230 ?")]);
    network.loses_no_row(&["SELECT g, n FROM (VALUES (1900), (1950), (1)) AS v (g)
        LEFT JOIN (SELECT birth_year, COUNT(*) AS n FROM patients GROUP BY 1) AS y ON birth_year = g ORDER BY 2"]);
}

#[test]
fn in_self_service_a_few_who_are_outside_a_large_cell_do_not_take_its_row() {
    let network = Network::new(Disclosure::self_service(11));
    for cell in [
        "SUM(zip3 * LEAST(birth_year - 1900, 1))",
        "SUM(birth_year * LEAST(birth_year - 1900, 1))",
        "AVG(GREATEST(birth_year, 1901))",
    ] {
        let halves = format!("SELECT birth_year < 1951, {cell} FROM patients GROUP BY 1");
        network.loses_no_row(&[&format!("{halves} ORDER BY 2"), &format!("{halves} HAVING {cell} > 0")]);
        let rows = network.ask(&format!("{SUPPRESS} {halves} ORDER BY 1")).unwrap();
        assert_eq!(Vec::from_iter(rows.iter().map(|row| row[1].is_some())), [true, false], "{cell}");
    }
    network.loses_no_row(&[
        "SELECT birth_year < 1951, COUNT(*) FILTER (WHERE birth_year > 1900) FROM patients GROUP BY 1 ORDER BY 2",
    ]);
}

#[test]
fn in_self_service_the_largest_groups_can_be_picked_beside_small_ones() {
    let ranked = |order: &str| {
        format!("SELECT birth_year, RANK() OVER (ORDER BY {order}) AS r FROM patients GROUP BY 1")
    };
    let (largest, years) = (ranked("COUNT(DISTINCT patient_id) DESC"), "FROM patients GROUP BY 1");
    Network::new(Disclosure::self_service(11)).shows(&[
        (&format!("{largest} ORDER BY r"), "1951 1; 1950 2"),
        (&format!("SELECT * FROM ({largest}) AS t WHERE r = 1"), "1951 1"),
        (&format!("SELECT * FROM (SELECT birth_year {years} ORDER BY COUNT(*) DESC LIMIT 2) AS t ORDER BY 1"), "1950; 1951"),
        (
            &format!("SELECT birth_year {years} HAVING birth_year IN (SELECT birth_year {years} ORDER BY COUNT(*) DESC LIMIT 1)"),
            "1951",
        ),
        // These would tell where the small row comes.
        (&format!("{} ORDER BY 1", ranked("COUNT(DISTINCT patient_id)")), "1950 ?; 1951 ?"),
        (&format!("{} ORDER BY 1", ranked("AVG(zip3) DESC, COUNT(DISTINCT patient_id) DESC")), "1950 ?; 1951 ?"),
        (
            "SELECT dx_group, RANK() OVER (ORDER BY COUNT(*) DESC) FROM encounters GROUP BY 1 ORDER BY 1",
            "3 ?; 4 ?",
        ),
    ]);
}

/// Both rows are large. The cell has 15 women, and 5 men.
const WITH_A_SMALL_CELL: &str =
    "SELECT sex, COUNT(*) AS n, COUNT(*) FILTER (WHERE birth_year = 1951) AS late FROM patients GROUP BY 1";

#[test]
fn a_small_sort_key_is_masked_where_it_decides_no_place() {
    for network in both_researchers() {
        network.shows(&[
            (&format!("{WITH_A_SMALL_CELL} ORDER BY n DESC, late DESC"), "F 29 15; M 11 ?"),
            (&format!("{WITH_A_SMALL_CELL} ORDER BY 1, 3"), "F 29 15; M 11 ?"),
            (&format!("{WITH_A_SMALL_CELL} ORDER BY n, late LIMIT 2"), "M 11 ?; F 29 15"),
        ]);
    }
    Network::new(Disclosure::approved(11))
        .shows(&[(&format!("{WITH_A_SMALL_CELL} ORDER BY late DESC LIMIT 1"), "F 29 15")]);
}

#[test]
fn a_query_may_ask_for_just_the_large_counts_of_patients() {
    let late = "COUNT(DISTINCT patient_id) FILTER (WHERE birth_year = 1951)";
    Network::new(Disclosure::approved(11))
        .shows(&[(&format!("SELECT sex, {late} FROM patients GROUP BY 1 HAVING {late} >= 11"), "F 15")]);
}

#[test]
fn a_large_row_does_not_go_with_a_small_cell_of_its_own() {
    for network in both_researchers() {
        for sql in [
            "SELECT * FROM c ORDER BY late LIMIT 1",
            "SELECT * FROM c ORDER BY late",
            "SELECT * FROM c ORDER BY n > 0, late DESC LIMIT 2",
            "SELECT sex FROM c ORDER BY late",
            "SELECT * FROM c WHERE late > 4",
            "SELECT * FROM c WHERE late > 5",
            "SELECT * FROM c WHERE n > 0 OR late > 5",
            "SELECT * FROM c JOIN (VALUES (5), (15)) AS v (late) USING (late)",
            "SELECT * FROM c WHERE late IN (SELECT g FROM generate_series(1, 20) AS s (g))",
            "SELECT * FROM (SELECT * FROM c ORDER BY late LIMIT 1) AS t UNION ALL SELECT 'U', 0, 0",
            "SELECT * FROM c UNION SELECT 'U', 0, 0",
        ] {
            network.declines(
                "the disclosure policy",
                &[&format!("{SUPPRESS} WITH c AS ({WITH_A_SMALL_CELL}) {sql}")],
            );
        }
    }
}
