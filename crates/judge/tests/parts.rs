//! Queries whose parts run on different sets of rows, or run out of steps.

use std::collections::BTreeSet;
use std::iter::successors;

use trefoil_judge::{Data, Oracle, Plain, Verdict};
use trefoil_plan::{Options, Sets, Shuffles};

const PARTITIONED: &str = include_str!("../../../workload/partitioned.sql");

/// In each, some aggregate reads fewer rows than the whole query does.
const ON_SETS: [&str; 7] = [
    "SELECT 1, COUNT(DISTINCT patient_id) FROM encounters WHERE enc_type = 'IP'
     UNION ALL SELECT 2, COUNT(DISTINCT patient_id) FROM encounters WHERE enc_type = 'ED'
     UNION ALL SELECT 3, COUNT(DISTINCT patient_id) FROM medications",
    "SELECT COUNT(*) FROM encounters WHERE length_of_stay > (SELECT AVG(length_of_stay) FROM encounters WHERE enc_type = 'IP')",
    "SELECT * FROM (SELECT dx_code, COUNT(*) AS stays FROM encounters WHERE enc_type = 'IP' GROUP BY 1) a
     FULL JOIN (SELECT dx_code, SUM(charge) AS paid FROM encounters WHERE enc_type = 'ED' GROUP BY 1) b USING (dx_code)",
    "SELECT m.drug_id, a.stays FROM medications m
     JOIN (SELECT encounter_id, COUNT(*) AS stays FROM encounters WHERE enc_type = 'IP' GROUP BY 1) a USING (encounter_id)
     JOIN patients p ON p.birth_year - 1900 = a.stays",
    "SELECT patient_id, COUNT(*) FROM encounters WHERE enc_type = 'IP' GROUP BY 1
     UNION ALL SELECT patient_id, COUNT(*) FROM medications GROUP BY 1",
    "SELECT dx_group, COUNT(DISTINCT patient_id) FROM encounters WHERE enc_type = 'IP' AND admit_date >= DATE '2020-01-01'
     GROUP BY 1 HAVING COUNT(*) * 1000 > (SELECT COUNT(*) FROM encounters WHERE enc_type IN ('IP', 'ED')) ORDER BY 1 LIMIT 3",
    "SELECT (SELECT SUM(1000 / dx_group) FROM encounters WHERE enc_type = 'IP'), (SELECT MAX(days_supply) FROM medications)",
];

/// These compare the keys of two aggregates. A set numbers its keys otherwise than another does.
const WITH_KEYS: [&str; 2] = [
    "SELECT (SELECT MAX(patient_id) FROM encounters WHERE enc_type = 'IP') = (SELECT MAX(patient_id) FROM encounters),
            (SELECT MAX(patient_id) FROM encounters WHERE enc_type = 'IP') < (SELECT MAX(patient_id) FROM patients)",
    "SELECT COUNT(*) FROM (SELECT dx_code, MIN(patient_id) AS first FROM encounters WHERE enc_type = 'IP' GROUP BY 1) a
     JOIN (SELECT drug_id, MAX(patient_id) AS last FROM medications GROUP BY 1) b ON a.first <= b.last",
];

#[test]
fn parts_on_different_sets_give_the_right_answer() {
    let (mut oracle, mut on_own_sets) = (Oracle::open().unwrap(), [0; ON_SETS.len()]);
    oracle.define(PARTITIONED).unwrap();
    for seed in 0..6 {
        oracle.load(&Data::hostile(&oracle.schema, seed, 2)).unwrap();
        let options = &mut oracle.plain.options;
        options.sets = if seed % 3 == 0 { Sets::Stored } else { Sets::Working };
        options.sort.shuffles = if seed == 5 { Shuffles::Always } else { Shuffles::WhereCheaper };
        for sql in ON_SETS.into_iter().chain(WITH_KEYS) {
            let verdict = oracle.judge(sql).unwrap();
            assert!(matches!(verdict, Verdict::Right { .. }), "{verdict:?} on data {seed}:\n{sql}");
        }
        let options = Options { prints_plans: true, ..oracle.plain.options.clone() };
        for (sql, count) in ON_SETS.iter().zip(&mut on_own_sets) {
            let (query, _) = oracle.plain.open(sql, &options).unwrap();
            // The last part is the whole query.
            *count += usize::from(query.parts.iter().rev().skip(1).any(|part| part.contains(" set of ")));
        }
    }
    assert!(!on_own_sets.contains(&0), "{on_own_sets:?}");
}

/// An attempt that runs out of steps is unwound, and the search goes on in the same circuit.
#[test]
fn a_query_has_one_answer_wherever_its_steps_run_out() {
    let schema = trefoil_schema::Schema::parse(PARTITIONED, 18).unwrap();
    let plain = Plain::new(&schema, &Data::hostile(&schema, 1, 1)).unwrap();
    let options = Options { sets: Sets::Cheapest, ..plain.options.clone() };
    for sql in [
        "SELECT a.hospital_id, b.enc_type, SUM(POWER(a.dx_group, 0.5)) FROM encounters a JOIN encounters b USING (patient_id)
         WHERE b.admit_date - a.admit_date - a.length_of_stay IN (0, 1) GROUP BY 1, 2",
        "SELECT e.enc_type, COUNT(*) FROM encounters e JOIN medications m USING (encounter_id)
         WHERE m.days_supply > (SELECT AVG(length_of_stay) FROM encounters WHERE enc_type = 'IP') GROUP BY 1",
    ] {
        let (mut answers, mut plans) = (BTreeSet::new(), BTreeSet::new());
        for steps in successors(Some(1 << 17), |steps| Some(steps + steps / 4)).take(24).chain([u64::MAX]) {
            match trefoil_budget::within(steps, || plain.open(sql, &options)).unwrap() {
                Ok((query, planes)) => {
                    let rows = query.result.decode(&planes).unwrap().rows;
                    answers.insert(BTreeSet::from_iter(rows.iter().map(|row| format!("{row:?}"))));
                    plans.insert(query.graph.cost().gates);
                }
                Err(error) => assert!(error.to_string().contains("too large"), "{error}"),
            }
        }
        assert!(answers.len() == 1 && plans.len() > 1, "{answers:?} by {plans:?}:\n{sql}");
    }
}
