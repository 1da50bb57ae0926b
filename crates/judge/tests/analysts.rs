//! The queries of `workload/more`, which were written without an eye on the planner or the generator.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use test_case::test_matrix;
use trefoil_judge::{Data, Oracle, SCHEMA, Verdict};
use trefoil_plan::{Options, compile};
use trefoil_schema::{Schema, Sizes};

const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workload/more");

fn judge_all(seed: u64) {
    let mut oracle = Oracle::open().unwrap();
    oracle.load(&Data::hostile(&oracle.schema, seed, 1)).unwrap();
    for file in fs::read_dir(FOLDER).unwrap() {
        let sql = fs::read_to_string(file.unwrap().path()).unwrap();
        let verdict = oracle.judge(&sql).unwrap();
        assert!(matches!(verdict, Verdict::Right { .. }), "{verdict:?} on data {seed}:\n{sql}");
    }
}

#[test]
fn every_answer_is_postgresqls() {
    std::thread::scope(|scope| {
        for seed in 0..3 {
            scope.spawn(move || judge_all(seed));
        }
    });
}

/// Cohort queries that were written from the schema alone. Their codes are put in terms of the hostile data's.
#[test_matrix([0, 1, 2], 3)]
fn every_cohort_query_of_the_analysts_is_answered_rightly(part: usize, parts: usize) {
    let workload = Path::new(FOLDER).join("..");
    let sets = fs::read_dir(workload.join("first-sight")).unwrap().map(|set| set.unwrap().path());
    let folders = sets.chain([workload.join("analysts/queries/cohort")]);
    let files: BTreeSet<_> =
        folders.flat_map(|folder| fs::read_dir(folder).unwrap()).map(|file| file.unwrap().path()).collect();
    let files = Vec::from_iter(files.into_iter().skip(part).step_by(parts));
    let judge = |seed: u64| {
        let mut oracle = Oracle::open().unwrap();
        oracle.load(&Data::hostile(&oracle.schema, seed, 2)).unwrap();
        oracle.plain.options.prefers_projections = seed % 2 == 1;
        let is_judged = |file| {
            let sql = with_hostile_codes(&fs::read_to_string(file).unwrap());
            match oracle.judge(&sql).unwrap() {
                Verdict::Right { .. } => true,
                // PostgreSQL itself fails on some data.
                Verdict::Rejected(error) | Verdict::Unjudged(error)
                    if error.contains("logarithm of zero") || error.contains("division by zero") =>
                {
                    false
                }
                verdict => panic!("{verdict:?} on data {seed}:\n{sql}"),
            }
        };
        files.iter().map(is_judged).collect()
    };
    let judged: [Vec<bool>; 8] = std::thread::scope(|scope| {
        std::array::from_fn(|seed| scope.spawn(move || judge(seed as u64)))
            .map(|thread| thread.join().unwrap())
    });
    for (place, file) in files.iter().enumerate() {
        // Odd seeds prefer the projections.
        for parity in 0..2 {
            assert!(
                judged.iter().skip(parity).step_by(2).any(|of_seed| of_seed[place]),
                "{file:?} was never judged"
            );
        }
    }
}

/// The query with the analysts' common diagnoses, drugs and years replaced by those that the hostile data has.
fn with_hostile_codes(sql: &str) -> String {
    let hostile = |word| match word {
        "98" | "412" | "201" => "3",
        "309" | "520" => "2",
        "861" | "1714" | "93" => "21",
        "3335" | "2098" | "1330" => "14",
        "477" | "2951" => "7",
        "E62" | "O66" | "J54" => "E04",
        "2022" | "2023" => "2019",
        "2024" | "2025" => "2020",
        other => other,
    };
    let is_boundary = |letter: char| !letter.is_ascii_alphanumeric();
    let words = sql.split_inclusive(is_boundary).flat_map(|piece| {
        let (word, boundary) = piece.split_at(piece.trim_end_matches(is_boundary).len());
        [hostile(word), boundary]
    });
    words.collect()
}

/// Each of these once needed a sort.
#[test]
fn the_rules_that_they_called_for_still_fire() {
    let schema = Schema::parse(SCHEMA, 18).unwrap();
    let sizes = Sizes::new(&schema, vec![6_000_000, 60_000_000, 9_000_000]);
    for name in [
        "days_histogram",
        "hospitals_a_patient",
        "months_since_index",
        "overlap_by_least",
        "overlap_operator",
        "readmission_by_lead",
        "series_in_select",
        "weighted_score",
    ] {
        let sql = fs::read_to_string(format!("{FOLDER}/{name}.sql")).unwrap();
        let cost = compile(&schema, &sizes, &sql, &Options::default()).unwrap().graph.cost();
        assert!(cost.gates <= 1500 * 75_000_000 && cost.rounds <= 1000, "{name}: {cost:?}");
    }
}

/// Each of these once had its pairs listed, all rows sorted by a wide key, or wide numbers divided in every row.
#[test]
fn joins_within_a_key_keep_to_their_gates() {
    let schema = Schema::parse(SCHEMA, 18).unwrap();
    let sizes = Sizes::new(&schema, vec![6_000_000, 60_000_000, 9_000_000]);
    for (name, gates_per_row) in [
        ("early_refill_same_drug", 500),
        ("first_left_join", 400),
        ("first_outcome_or_death", 500),
        ("first_pair_index", 400),
        ("mortality_exists", 1200),
        ("next_by_row_number", 250),
        ("same_hospital_join", 700),
        ("visit_before_birth", 1800),
        ("year_to_year", 400),
        ("../survey/copd_site_share_of_cohort", 150),
        ("../survey/hospital_loyalty_index", 4500),
        ("../survey/long_stay_then_death_or_return", 4200),
        ("../survey/men_with_breast_cancer", 3000),
        ("../survey/older_women_with_fracture", 80),
        ("../survey/second_antidepressant_within_year", 60),
        ("../survey/stays_two_deviations_above_mean", 7500),
    ] {
        let sql = fs::read_to_string(format!("{FOLDER}/{name}.sql")).unwrap();
        let cost = compile(&schema, &sizes, &sql, &Options::default()).unwrap().graph.cost();
        assert!(cost.gates <= gates_per_row * 75_000_000, "{name}: {cost:?}");
    }
}
