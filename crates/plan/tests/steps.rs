//! Ordinary queries take few of the steps that planning may, also with all that the policy adds to them.

use trefoil_plan::{Disclosure, Options, PlanError, Query, compile};
use trefoil_schema::{Schema, Sizes};
use trefoil_sql::{Rel, Statement};

fn schema() -> Schema {
    Schema::parse(include_str!("../../../workload/schema.sql"), 18).unwrap()
}

fn plan(text: &str, options: Options) -> Result<Query, PlanError> {
    let (schema, text) = (schema(), text.to_owned());
    let plan = move || compile(&schema, &Sizes::new(&schema, vec![500, 5000, 1000]), &text, &options);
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

/// At each level, scans are tried first, and need the subquery before they meet the join that they cannot do.
#[test]
fn a_total_is_planned_once_however_many_plans_read_it() {
    let level = |inner: String, _| {
        format!(
            "SELECT MAX(e.length_of_stay) AS n FROM ({inner}) t, encounters e, medications m \
             WHERE m.encounter_id = e.encounter_id AND e.length_of_stay < t.n"
        )
    };
    let text = (0..3).fold("SELECT MAX(days_supply) AS n FROM medications".to_owned(), level);
    let plans = plan(&text, Options { prints_plans: true, ..Options::default() }).unwrap().physical_plans;
    assert_eq!(plans.iter().filter(|plan| plan.contains("days_supply")).count(), 1);
}

/// A window on the visit takes values from other patients, and so does each window that reads it.
fn windows_read_twice(rows: &str) -> String {
    format!(
        "WITH w AS (
             SELECT patient_id, COUNT(*) OVER p AS n, SUM(total) OVER p AS total FROM (
                 SELECT patient_id, start_date, SUM(days_supply) OVER (PARTITION BY encounter_id ORDER BY start_date) AS total
                 FROM ({rows}) r) t
             WINDOW p AS (PARTITION BY start_date ORDER BY patient_id))
         SELECT COUNT(*) FROM (
             SELECT total FROM (SELECT total, 1 AS sign FROM w WHERE n > 1 UNION ALL SELECT total, -1 FROM w) u
             GROUP BY 1 HAVING SUM(sign) <> 0) t"
    )
}

#[test]
fn all_who_decide_a_filter_are_counted_in_one_copy() {
    let (schema, mut scans) = (schema(), 0);
    let Statement { rel, fields, implied_order, mut ids, .. } =
        trefoil_sql::parse(&schema, &windows_read_twice("SELECT * FROM medications")).unwrap();
    let guarded = Disclosure::approved(11).guard(rel, &fields, &implied_order, &schema, &mut ids).unwrap();
    guarded.rel.walk(&mut |node| scans += usize::from(matches!(node, Rel::Scan { .. })));
    assert!(scans <= 12, "the table is read {scans} times");
}

#[test]
fn the_sorts_of_distinct_columns_do_not_wait_for_each_other() {
    let rounds = |counts: &str| {
        let text = format!("SELECT enc_type, {counts} FROM encounters GROUP BY 1");
        plan(&text, Options::default()).unwrap().graph.cost().rounds
    };
    let each = ["dx_code", "encounter_id", "provider_id"].map(|column| format!("COUNT(DISTINCT {column})"));
    let (one, three) = (each.iter().map(|count| rounds(count)).max().unwrap(), rounds(&each.join(", ")));
    assert!(2 * three <= 3 * one, "{three} rounds against {one}");
}

/// See journal/bugs/B602.
#[test]
#[should_panic(expected = "too large to plan")]
fn known_issue_a_union_of_windows_over_other_patients_is_too_large_under_a_study() {
    let rows = "SELECT m.patient_id, m.encounter_id, m.start_date,
            SUM(e.length_of_stay) OVER (PARTITION BY e.provider_id ORDER BY m.start_date) AS days_supply
        FROM medications m LEFT JOIN encounters e ON e.encounter_id = m.encounter_id";
    let text = windows_read_twice(rows);
    plan(&text, Options::default()).map_err(drop).expect("it is planned with no policy");
    plan(&text, study()).unwrap();
}
