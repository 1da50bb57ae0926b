//! The queries of `workload/more`, which were written without an eye on the planner or the generator.

use std::fs;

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
