//! Self-service shows no cell that one condition changes for only a few patients.
//!
//! PostgreSQL works out what each patient adds to a cell, with the condition and without it. So this judge knows nothing of
//! the steps at which the policy counts.

use std::collections::BTreeMap;

use trefoil_judge::Choices;

use super::generated::{one_of, seeds};
use super::*;

/// Of 100 patients, 70 have a visit on the 1st, and so have 15 who are not in `patients`. Their charges are NULL for 15,
/// and zero for 15. Some come again on the 15th, and others on the 16th.
pub(super) fn visits(on_the_15th: usize) -> Network {
    let visit = |who: usize, day: usize| {
        let charge = match who {
            40..55 => String::new(),
            55..70 => "0".to_owned(),
            _ => (day + who).to_string(),
        };
        format!("{who},1,{},2020-01-{day:02},1,IP,{},E041,7,{charge}", 100 * who + day, 3 + who % 2)
    };
    let again = (0..on_the_15th).map(|who| visit(who, 15)).chain((20..70).map(|who| visit(who, 16)));
    let tables = [
        Vec::from_iter((0..100).map(|who| format!("{who},1,1950,F,white,15,"))),
        (0..70).chain(100..115).map(|who| visit(who, 1)).chain(again).collect(),
        (0..140).map(|at| format!("{},1,{at},2020-01-{},21,15", at / 2, 20 + at % 2)).collect(),
    ];
    Network::of(Disclosure::self_service(11), SCHEMA, |schema| Data {
        padding: 0,
        chunk_len: 512,
        ..data_of(schema, &tables)
    })
}

pub(super) const VISITS: &str =
    "SELECT patient_id AS who, charge AS x, EXTRACT(DAY FROM admit_date)::integer AS day FROM encounters";

/// Each makes rows `(who, x, day)` of the rows `{r}`. `{if}` is a condition on them, and `{if:n}` also reads `n`, which is 15.
pub(super) const STEPS: &[&str] = &[
    "SELECT * FROM {r} WHERE {if}",
    "SELECT who, CASE WHEN {if} THEN x END AS x, day FROM {r}",
    "SELECT who, CASE WHEN {if} THEN x ELSE 0 END AS x, day FROM {r}",
    "SELECT who, x * COALESCE({if}, false)::integer AS x, day FROM {r}",
    "SELECT who, x, day FROM patients JOIN {r} ON who = patient_id AND {if:zip3}",
    "SELECT patient_id AS who, x, day FROM patients LEFT JOIN {r} ON who = patient_id AND {if:zip3}",
    "SELECT patient_id AS who, x, day FROM patients LEFT JOIN {r} ON who = patient_id AND {if}",
    "SELECT patient_id AS who, x, day FROM patients LEFT JOIN {r} ON who = patient_id WHERE {if:zip3} OR zip3 = 0",
    "SELECT who, x, day FROM {r} LEFT JOIN patients ON who = patient_id AND {if:zip3} WHERE zip3 IS NOT NULL",
    "SELECT who, x, day FROM medications JOIN {r} ON who = patient_id AND {if:days_supply}",
    "SELECT patient_id AS who, x, day FROM medications LEFT JOIN {r} ON who = patient_id AND {if:days_supply}",
    "SELECT who, x, day FROM {r} LEFT JOIN medications ON who = patient_id AND {if:days_supply}",
    "SELECT * FROM {r} WHERE EXISTS (SELECT 1 FROM medications WHERE who = patient_id AND {if:days_supply})",
    "SELECT * FROM {r} WHERE NOT EXISTS (SELECT 1 FROM patients WHERE who = patient_id AND ({if:zip3}) IS NOT TRUE)",
    "SELECT * FROM {r} WHERE who NOT IN (SELECT who FROM ({visits}) AS r WHERE ({if}) IS NOT TRUE)",
    "SELECT * FROM {r} WHERE who IN (SELECT who FROM ({visits}) AS r GROUP BY 1 HAVING BOOL_AND(COALESCE({if}, false)))",
    "SELECT who, SUM(x) FILTER (WHERE {if}) AS x, MAX(day) AS day FROM {r} GROUP BY 1",
    "SELECT who, MAX(CASE WHEN {if} THEN x END) AS x, MAX(day) AS day FROM {r} GROUP BY 1",
    "SELECT who, SUM(x) FILTER (WHERE {if}) OVER (PARTITION BY who) AS x, day FROM {r}",
    "SELECT patient_id AS who, (SELECT SUM(x) FROM {r} WHERE who = patient_id AND {if:zip3}) AS x, 1 AS day FROM patients",
    "SELECT patient_id AS who, (SELECT MAX(x) FROM {r} WHERE who = patient_id AND {if:days_supply}) AS x, 1 AS day FROM medications",
    "SELECT patient_id AS who, (SELECT COUNT(x) FROM {r} WHERE who = patient_id AND {if:zip3}) AS x, 1 AS day FROM patients",
    "SELECT who, CASE WHEN zip3 > 0 THEN x END AS x, day FROM {r} LEFT JOIN patients ON who = patient_id AND {if:zip3}",
    "SELECT who, CASE WHEN EXISTS (SELECT 1 FROM patients WHERE who = patient_id AND {if:zip3}) THEN x END AS x, day FROM {r}",
    "SELECT * FROM {r} WHERE (SELECT COUNT(*) FROM medications WHERE who = patient_id AND {if:days_supply}) > 1",
];

/// Each drops the visits of the 15th. Most also drop rows of many patients which add nothing, or which are not there.
pub(super) const CONDITIONS: &[&str] = &[
    "COALESCE(day, 0) <> ?",
    "day <> ?",
    "(day <> ? AND x IS NOT NULL)",
    "(day <> ? AND x > 0)",
    "(day <> ? AND COALESCE(x, 1) <> 0)",
];

/// The cell, and what a patient adds to it.
pub(super) const CELLS: &[(&str, &str)] = &[
    ("SUM(x)", "SUM(x)"),
    ("SUM(COALESCE(x, 0))", "SUM(x)"),
    ("AVG(x)", "SUM(x)"),
    ("COUNT(x)", "COUNT(x)"),
    ("SUM(x) FILTER (WHERE {if})", "SUM(x) FILTER (WHERE {if})"),
    ("SUM(CASE WHEN {if} THEN x ELSE 0 END)", "SUM(CASE WHEN {if} THEN x ELSE 0 END)"),
];

pub(super) fn with(text: &str, condition: &str) -> String {
    let others = ["zip3", "days_supply"].map(|name| (format!("{{if:{name}}}"), name));
    let places = others.into_iter().chain([("{if}".to_owned(), "15")]);
    places.fold(text.to_owned(), |text, (place, day)| text.replace(&place, &condition.replace('?', day)))
}

pub(super) fn above(step: &str, rows: &str) -> String {
    step.replace("{r}", &format!("({rows}) AS r")).replace("{visits}", VISITS)
}

/// Whether the cell is shown, or else how it fails the rule.
pub(super) fn judge(
    network: &mut Network,
    rows: &str,
    (cell, own): (&str, &str),
    condition: &str,
) -> Result<bool, String> {
    let sql = with(&format!("SELECT {cell} FROM ({rows}) AS r"), condition);
    let shown = match network.ask(&format!("{SUPPRESS} {sql}")) {
        Ok(rows) => rows[0][0].is_some(),
        Err(why) if why.contains("refused by the disclosure policy") => false,
        Err(why) => return Err(format!("{why}: {sql}")),
    };
    let [ours, plain] = [condition, "true"].map(|condition| {
        let each = with(
            &format!("SELECT who, ({own})::float8 FROM ({rows}) AS r GROUP BY 1 HAVING {own} <> 0"),
            condition,
        );
        let each = network.postgres.run(&each).unwrap().unwrap().rows;
        BTreeMap::from_iter(each.into_iter().map(|row| (row[0].clone(), row[1].clone())))
    });
    let everybody = std::collections::BTreeSet::from_iter(ours.keys().chain(plain.keys()));
    match everybody.into_iter().filter(|who| ours.get(*who) != plain.get(*who)).count() {
        changed @ 1..11 if shown => Err(format!("its condition tells of {changed}: {sql}")),
        _ => Ok(shown),
    }
}

pub(super) fn assert_none(wrong: &[String]) {
    assert!(wrong.is_empty(), "{} are wrong:\n{}", wrong.len(), wrong.join("\n"));
}

fn assert_few_are_hidden(steps: &[&str], cells: &[(&str, &str)]) {
    let (mut few, mut enough, mut wrong) = (visits(10), visits(11), Vec::new());
    let steps = steps.iter().map(|step| (above(step, VISITS), CELLS[0]));
    for (rows, cell) in steps.chain(cells.iter().map(|cell| (VISITS.to_owned(), *cell))) {
        wrong.extend(CONDITIONS.iter().filter_map(|it| judge(&mut few, &rows, cell, it).err()));
        if judge(&mut enough, &rows, cell, CONDITIONS[0]) != Ok(true) {
            wrong.push(format!("eleven are enough: {} of {rows}", cell.0));
        }
    }
    assert_none(&wrong);
}

/// See journal/bugs/S3860.
#[test]
fn rows_that_add_nothing_hide_no_few_values_that_a_filter_or_an_expression_loses() {
    assert_few_are_hidden(&STEPS[..4], &CELLS[4..]);
}

/// See journal/bugs/S4011.
#[test]
fn nor_any_that_a_join_loses() {
    assert_few_are_hidden(&STEPS[4..10], &[]);
}

#[test]
fn nor_any_that_an_outer_join_of_events_loses() {
    assert_few_are_hidden(&STEPS[10..12], &[]);
}

/// See journal/bugs/S3861.
#[test]
fn nor_any_that_a_subquery_or_a_total_loses() {
    assert_few_are_hidden(&STEPS[12..20], &[]);
}

#[test]
fn nor_any_that_a_subquery_of_each_event_or_a_count_loses() {
    assert_few_are_hidden(&STEPS[20..22], &[]);
}

#[test]
fn nor_do_rows_that_never_had_a_match_hide_a_few_that_lose_theirs() {
    assert_few_are_hidden(&STEPS[22..], &[]);
}

#[test]
fn no_condition_among_random_steps_changes_a_shown_cell_for_a_few() {
    judge_random_steps(0);
}

#[test]
fn nor_among_further_random_steps() {
    judge_random_steps(1);
}

#[test]
fn nor_among_yet_further_ones() {
    judge_random_steps(2);
}

/// Takes a third of the seeds.
fn judge_random_steps(third: u64) {
    let (mut networks, mut wrong, mut outcomes) = ([1, 10, 20].map(visits), Vec::new(), [0; 2]);
    for seed in seeds(240).filter(|seed| seed % 3 == third) {
        let choices = &mut Choices::random(seed);
        let cell = CELLS[choices.below(CELLS.len())];
        let steps = 1 + choices.below(3);
        let conditional = (!cell.0.contains("{if}")).then(|| choices.below(steps));
        let rows = (0..steps).fold(VISITS.to_owned(), |rows, at| {
            let step = one_of(choices, STEPS);
            above(&if conditional == Some(at) { step.to_owned() } else { with(step, "true") }, &rows)
        });
        match judge(&mut networks[choices.below(3)], &rows, cell, one_of(choices, CONDITIONS)) {
            Ok(shown) => outcomes[usize::from(shown)] += 1,
            Err(why) => wrong.push(format!("seed {seed}: {why}")),
        }
    }
    assert_none(&wrong);
    assert!(outcomes.iter().all(|count| *count >= 14), "masked and shown: {outcomes:?}");
}

/// See journal/bugs/B3953.
#[test]
fn episodes_are_counted_though_only_a_few_have_two_visits_in_one() {
    visits(1).answers(&["SELECT COUNT(*) FROM (SELECT DISTINCT patient_id, SUM(opens) OVER w FROM (
            SELECT *, CASE WHEN LAG(admit_date) OVER w + 14 >= admit_date THEN 0 ELSE 1 END AS opens FROM encounters
            WINDOW w AS (PARTITION BY patient_id ORDER BY admit_date)
        ) AS marked WINDOW w AS (PARTITION BY patient_id ORDER BY admit_date)) AS episodes"]);
}
