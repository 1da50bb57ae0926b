//! Queries are planned within the budget of steps, also with all that the policy adds to them.

use trefoil_plan::{Disclosure, Options, PlanError, Query, compile};
use trefoil_schema::{Schema, Sizes};

fn plan(text: &'static str, options: Options) -> Result<Query, PlanError> {
    let schema = Schema::parse(include_str!("../../../workload/schema.sql"), 18).unwrap();
    let plan = move || compile(&schema, &Sizes::new(&schema, vec![500, 5000, 1000]), text, &options);
    std::thread::Builder::new().stack_size(256 << 20).spawn(plan).unwrap().join().unwrap()
}

fn study() -> Options {
    Options { disclosure: Some(Disclosure::approved(11)), ..Options::default() }
}

/// The policy compares the power with many things, and each comparison is a table made from it.
#[test]
fn a_mean_of_powers_can_be_planned_under_a_study() {
    let text = "SELECT AVG(COALESCE(POWER(ABS(CAST(drug % 100 AS INTEGER)), 1.5), 0) / 4) / 3 FROM (
        SELECT a.patient_id, b.drug_id AS drug FROM medications a RIGHT JOIN medications b
        ON b.patient_id = a.patient_id AND b.start_date - a.start_date BETWEEN 1 AND 30 GROUP BY 1, 2) t";
    plan(text, study()).unwrap();
}

/// See journal/bugs/B601. Each window takes values from other patients, and the union pairs those of its inputs.
#[test]
fn windows_over_other_patients_that_are_read_twice_are_planned_under_a_study() {
    let text = "
        WITH a AS (SELECT m.patient_id, m.encounter_id, m.start_date,
                       SUM(e.length_of_stay) OVER (PARTITION BY e.provider_id ORDER BY m.start_date) AS total
                   FROM medications m LEFT JOIN encounters e ON e.encounter_id = m.encounter_id),
             b AS (SELECT patient_id, start_date, SUM(total) OVER (PARTITION BY encounter_id ORDER BY start_date) AS total FROM a),
             c AS (SELECT COUNT(*) OVER w AS n, SUM(total) OVER w AS total FROM b
                   WINDOW w AS (PARTITION BY start_date ORDER BY patient_id))
        SELECT COUNT(*) FROM (
            SELECT total FROM (SELECT total, 1 AS sign FROM c WHERE n > 1 UNION ALL SELECT total, -1 FROM c) u
            GROUP BY 1 HAVING SUM(sign) <> 0) t";
    plan(text, Options::default()).map_err(drop).expect("it is planned with no policy");
    plan(text, study()).unwrap();
}
