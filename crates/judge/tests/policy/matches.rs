//! Self-service shows no cell that a branch of a union, or the condition of an outer join or a subquery, changes for only a few.
//! The judge is that of [lost values](super::lost_values), and knows nothing of the policy's counts.

use trefoil_judge::Choices;

use super::generated::{one_of, seeds};
use super::lost_values::{CELLS, CONDITIONS, STEPS, VISITS, above, assert_none, judge, visits, with};
use super::*;

/// As [`STEPS`], but each brings in the rows that fail its condition, or brings them in once more.
const BRINGING_IN: &[&str] = &[
    "SELECT * FROM {r} UNION ALL SELECT * FROM {r} WHERE ({if}) IS NOT TRUE",
    "SELECT * FROM {r} WHERE ({if}) IS NOT TRUE UNION ALL SELECT * FROM ({visits}) AS r WHERE day = 1",
    "SELECT * FROM {r} UNION SELECT who, x, 2 FROM {r} WHERE ({if}) IS NOT TRUE",
    "SELECT who, SUM(x) AS x, 1 AS day FROM (SELECT * FROM {r} UNION ALL SELECT * FROM {r} WHERE ({if}) IS NOT TRUE) AS u GROUP BY 1",
    "SELECT who, COUNT(x) AS x, 1 AS day FROM (SELECT * FROM {r} UNION ALL SELECT * FROM {r} WHERE ({if}) IS NOT TRUE) AS u GROUP BY 1",
    "SELECT who, MAX(x) AS x, 1 AS day FROM (SELECT who, x FROM ({visits}) AS r WHERE day = 1
     UNION ALL SELECT who, x FROM {r} WHERE ({if}) IS NOT TRUE) AS u GROUP BY 1",
    "SELECT who, x, day FROM {r} JOIN (SELECT patient_id FROM patients
     UNION ALL SELECT who FROM ({visits}) AS r WHERE day = 15 AND ({if}) IS NOT TRUE) AS u ON who = patient_id",
    "SELECT who, x, day FROM {r} LEFT JOIN (SELECT patient_id FROM ({visits}) AS r JOIN medications ON who = patient_id
     WHERE day = 15 AND ({if}) IS NOT TRUE) AS twice ON who = patient_id",
    "SELECT * FROM (SELECT who, LAG(x) OVER (PARTITION BY who ORDER BY day, x) AS x, day FROM (SELECT who, x, 20 AS day
     FROM ({visits}) AS r WHERE day = 1 UNION ALL SELECT * FROM {r} WHERE ({if}) IS NOT TRUE) AS u) AS lagged WHERE day = 20",
];

fn assert_eleven_are_needed(
    networks: &mut [Network; 2],
    cases: impl IntoIterator<Item = (String, (&'static str, &'static str))>,
    conditions: &[&str],
) {
    let ([few, enough], mut wrong) = (networks, Vec::new());
    for (rows, cell) in cases {
        wrong.extend(conditions.iter().filter_map(|it| judge(few, &rows, cell, it).err()));
        match judge(enough, &rows, cell, conditions[0]) {
            Ok(true) => {}
            outcome => wrong.push(format!("eleven are enough: {} of {rows}: {outcome:?}", cell.0)),
        }
    }
    assert_none(&wrong);
}

/// See journal/bugs/S5720 and S6680.
#[test_matrix([0, 1, 2], 3)]
fn no_branch_or_outer_join_brings_in_the_values_of_a_few(part: usize, parts: usize) {
    let steps = BRINGING_IN.iter().skip(part).step_by(parts).map(|step| (above(step, VISITS), CELLS[0]));
    let cells = [CELLS[2], CELLS[3], ("COUNT(*)", "COUNT(*)")];
    let cases = steps.chain([(above(BRINGING_IN[0], VISITS), cells[part])]);
    assert_eleven_are_needed(&mut [10, 11].map(visits), cases, CONDITIONS);
}

/// Of 120 patients, 80 have two fills, and 70 have visits. So many of those have just one, on the 15th. The others
/// have one on the 1st, and most come again on the 16th.
fn only_visits(on_the_15th: usize) -> Network {
    let visit =
        |who: usize, day: usize| format!("{who},1,{},2020-01-{day:02},1,IP,3,E041,7,{day}", 100 * who + day);
    let first = (0..70).map(|who| visit(who, if who < on_the_15th { 15 } else { 1 }));
    let tables = [
        Vec::from_iter((0..120).map(|who| format!("{who},1,1950,F,white,15,"))),
        first.chain((35..70).map(|who| visit(who, 16))).collect(),
        (0..160).map(|at| format!("{},1,{at},2020-01-{},21,15", at / 2 * 3 / 2, 20 + at % 2)).collect(),
    ];
    Network::of(Disclosure::self_service(11), SCHEMA, |schema| Data {
        padding: 0,
        chunk_len: 512,
        ..data_of(schema, &tables)
    })
}

/// Each makes rows `(who, x, day)` of the rows `{r}`. Their `x` is no stored value, but says whether there is a match.
const MATCHING: &[&str] = &[
    "SELECT patient_id AS who, (who IS NOT NULL)::integer AS x, 1 AS day FROM patients LEFT JOIN {r} ON who = patient_id AND {if:zip3}",
    "SELECT patient_id AS who, (who IS NOT NULL)::integer AS x, 1 AS day FROM patients LEFT JOIN {r} ON who = patient_id AND {if}",
    "SELECT patient_id AS who, (day < 16)::integer AS x, 1 AS day FROM patients LEFT JOIN {r} ON who = patient_id AND {if:zip3}",
    "SELECT patient_id AS who, EXISTS (SELECT 1 FROM {r} WHERE who = patient_id AND {if:zip3})::integer AS x, 1 AS day FROM patients",
    "SELECT patient_id AS who, EXISTS (SELECT 1 FROM {r} WHERE who = patient_id AND {if})::integer AS x, 1 AS day FROM patients",
    "SELECT patient_id AS who, (SELECT BOOL_OR(day < 16) FROM {r} WHERE who = patient_id AND {if:zip3})::integer AS x, 1 AS day FROM patients",
    "SELECT patient_id AS who, 1 AS x, 1 AS day FROM patients WHERE NOT EXISTS (SELECT 1 FROM {r} WHERE who = patient_id AND {if:zip3})",
    "SELECT patient_id AS who, 1 AS x, 1 AS day FROM patients WHERE NOT EXISTS (SELECT 1 FROM {r} WHERE who = patient_id AND {if})",
    "SELECT patient_id AS who, 1 AS x, 1 AS day FROM patients LEFT JOIN {r} ON who = patient_id AND {if:zip3} WHERE who IS NULL",
    "SELECT COALESCE(patient_id, who) AS who, (who IS NOT NULL)::integer AS x, 1 AS day
     FROM patients FULL JOIN (SELECT * FROM {r} WHERE {if}) AS r ON who = patient_id",
];

/// Each takes the only visit of those who came on the 15th. The second also takes visits of many who have another.
const UNMATCHING: &[&str] = &["day <> ?", "day < ?"];

const FLAGGED: (&str, &str) = ("COUNT(DISTINCT CASE WHEN x = 1 THEN who END)", "MAX(x)");

/// See journal/bugs/U17.
#[test_matrix([0, 1], 2)]
fn no_condition_takes_the_matches_of_a_few(part: usize, parts: usize) {
    let cases = MATCHING.iter().skip(part).step_by(parts).map(|step| (above(step, VISITS), FLAGGED));
    assert_eleven_are_needed(&mut [10, 11].map(only_visits), cases, UNMATCHING);
}

/// See journal/bugs/U17.
#[test]
fn nor_those_of_a_few_patients_events() {
    let on = "e.patient_id = m.patient_id AND EXTRACT(DAY FROM admit_date) < days_supply";
    let queries = [
        format!("SELECT COUNT(DISTINCT e.patient_id) FROM medications m LEFT JOIN encounters e ON {on}"),
        format!(
            "SELECT COUNT(*) FILTER (WHERE EXISTS (SELECT 1 FROM encounters e WHERE {on})) FROM medications m"
        ),
    ];
    let queries = queries.each_ref().map(String::as_str);
    only_visits(1).hides(&queries);
    only_visits(20).answers(&queries);
}

/// See journal/bugs/U17.
#[test]
fn a_join_on_the_patient_takes_no_required_values_from_a_few() {
    let ddl = "CREATE TABLE stays (patient_id INT NOT NULL, days INT NOT NULL CHECK (days BETWEEN 1 AND 999));
               CREATE TABLE people (patient_id INT NOT NULL); CREATE INDEX ON stays (patient_id); CREATE INDEX ON people (patient_id);";
    let lacking = |patients: usize| {
        let stays = (0..40).map(|who| format!("{who},{}", 3 + who));
        let tables = [stays.collect(), (patients..40).map(|who| who.to_string()).collect()];
        Network::of(Disclosure::self_service(11), ddl, |schema| data_of(schema, &tables))
    };
    let queries = [
        "SELECT SUM(days) FROM stays JOIN people USING (patient_id)",
        "SELECT AVG(days) FROM people JOIN stays USING (patient_id)",
        "SELECT SUM(days) FROM stays WHERE patient_id IN (SELECT patient_id FROM people)",
    ];
    lacking(10).hides(&queries);
    [0, 11].into_iter().for_each(|patients| lacking(patients).answers(&queries));
}

/// Puts one of the `conditional` steps among random others, which have no condition.
fn judge_random_steps(
    mut networks: [Network; 3],
    seeds: impl Iterator<Item = u64>,
    (conditional, conditions): (&[&str], &[&str]),
    cells: &[(&str, &str)],
) {
    let (mut wrong, mut outcomes) = (Vec::new(), [0; 2]);
    for seed in seeds {
        let choices = &mut Choices::random(seed);
        let steps = 1 + choices.below(2);
        let place = choices.below(steps);
        let rows = (0..steps).fold(VISITS.to_owned(), |rows, at| match at == place {
            true => above(one_of(choices, conditional), &rows),
            false => above(&with(one_of(choices, STEPS), "true"), &rows),
        });
        let cell = cells[choices.below(cells.len())];
        match judge(&mut networks[choices.below(3)], &rows, cell, one_of(choices, conditions)) {
            Ok(shown) => outcomes[usize::from(shown)] += 1,
            Err(why) => wrong.push(format!("seed {seed}: {why}")),
        }
    }
    assert_none(&wrong);
    assert!(outcomes.iter().all(|count| *count >= 5), "masked and shown: {outcomes:?}");
}

#[test_matrix([0, 1], 2)]
fn no_branch_among_random_steps_changes_a_shown_cell_for_a_few(part: u64, parts: u64) {
    let seeds = seeds(100).filter(|seed| seed % parts == part);
    judge_random_steps([1, 10, 20].map(visits), seeds, (BRINGING_IN, CONDITIONS), &CELLS[..4]);
}

#[test_matrix([0, 1], 2)]
fn nor_does_any_lost_match(part: u64, parts: u64) {
    let seeds = seeds(100).filter(|seed| seed % parts == part);
    judge_random_steps([1, 10, 20].map(only_visits), seeds, (MATCHING, UNMATCHING), &[FLAGGED]);
}

/// See journal/bugs/S6720.
#[test]
fn nor_does_a_branch_that_is_written_twice() {
    let (usual, rare) = ("SELECT * FROM {r} WHERE day = 1", "SELECT * FROM {r} WHERE ({if}) IS NOT TRUE");
    let steps = [
        format!("{usual} UNION {rare} UNION {rare}"),
        format!("{usual} UNION ({rare} UNION ALL {rare})"),
        format!("{rare} UNION {rare} UNION {usual}"),
        format!(
            "SELECT who, MAX(x) AS x FROM ({usual} UNION ALL {rare} UNION ALL {usual} UNION ALL {rare}) AS u GROUP BY 1"
        ),
    ];
    let cases = steps.map(|step| (above(&step, VISITS), CELLS[0]));
    assert_eleven_are_needed(&mut [10, 11].map(visits), cases, &CONDITIONS[..1]);
}
