//! Many groups, counted side by side, clustered in each chunk or sorted, against PostgreSQL.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use test_case::test_matrix;
use trefoil_judge::{Data, Oracle, Verdict};
use trefoil_plan::Shuffles;

const SOURCES: [&str; 6] = [
    "encounters e",
    "encounters e JOIN patients p ON p.patient_id = e.patient_id",
    "patients p LEFT JOIN encounters e ON p.patient_id = e.patient_id",
    "encounters e LEFT JOIN medications m ON m.patient_id = e.patient_id AND m.start_date >= e.admit_date",
    "encounters e JOIN medications m ON m.patient_id = e.patient_id AND m.hospital_id = e.hospital_id",
    "(SELECT * FROM encounters WHERE enc_type = 'IP' UNION ALL SELECT * FROM encounters WHERE charge > 10) e",
];
const KEYS: [&str; 7] = [
    "e.dx_group",
    "e.dx_group, e.enc_type",
    "e.length_of_stay, e.hospital_id < 3",
    "e.encounter_id % 2048",
    "e.admit_date",
    "e.dx_code",
    "e.provider_id",
];
const AGGREGATES: [&str; 13] = [
    "COUNT(*)",
    "COUNT(DISTINCT e.patient_id)",
    "COUNT(DISTINCT e.patient_id)",
    "COUNT(DISTINCT CASE WHEN e.length_of_stay > 1 THEN e.patient_id END)",
    "COUNT(DISTINCT e.charge > 10)",
    "COUNT(e.charge)",
    "SUM(e.length_of_stay - 3)",
    "AVG(e.charge)",
    "MIN(e.admit_date)",
    "BOOL_AND(e.charge > 1)",
    "MAX(e.enc_type)",
    "PERCENTILE_CONT(0.3) WITHIN GROUP (ORDER BY e.length_of_stay)",
    "PERCENTILE_DISC(0.75) WITHIN GROUP (ORDER BY e.hospital_id DESC)",
];
const CONDITIONS: [&str; 6] =
    ["TRUE", "TRUE", "TRUE", "e.enc_type <> 'AV'", "e.charge > 5", "e.length_of_stay IS NULL"];

/// The `seed` chooses the data and the method. A forced shuffle clusters the rows of many groups, and sorts narrow keys by counting.
fn judge_all(seed: u64, queries: impl Iterator<Item = String>) {
    let mut oracle = Oracle::open().unwrap();
    oracle.load(&Data::hostile(&oracle.schema, seed, 1)).unwrap();
    let options = &mut oracle.plain.options;
    options.prefers_projections = seed % 2 == 1;
    options.sort.shuffles = if seed < 3 { Shuffles::Always } else { Shuffles::Never };
    for sql in queries {
        let verdict = oracle.judge(&sql).unwrap();
        assert!(matches!(verdict, Verdict::Right { .. }), "{verdict:?} on data {seed}:\n{sql}");
    }
}

#[test_matrix([0, 1, 2, 3])]
fn many_groups_and_windows_over_all_patients_are_right(seed: u64) {
    judge_all(seed, include_str!("scans/grouped.sql").split_terminator(";\n").map(str::to_owned));
}

#[test_matrix([0, 1, 2, 3])]
fn generated_totals_of_many_groups_are_right(seed: u64) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let query = |_| {
        let count = rng.random_range(1..4);
        let mut pick = |choices: &[&'static str]| *choices.choose(rng).unwrap();
        let call = |_| format!("{} FILTER (WHERE {})", pick(&AGGREGATES), pick(&CONDITIONS));
        let calls = Vec::from_iter((0..count).map(call)).join(", ");
        let (keys, source, condition) = (pick(&KEYS), pick(&SOURCES), pick(&CONDITIONS));
        format!("SELECT {keys}, {calls} FROM {source} WHERE {condition} GROUP BY {keys}")
    };
    judge_all(seed, (0..40).map(query));
}
