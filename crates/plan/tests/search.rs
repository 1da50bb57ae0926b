//! What the search chooses for each part of a query.

#[path = "../../ingest/examples/tidewater/mod.rs"]
mod tidewater;

use trefoil_plan::{Options, Query, Sets, compile};
use trefoil_schema::{Counts, Schema, Sizes};

const PLAIN: &str = include_str!("../../../workload/schema.sql");
const PARTITIONED: &str = include_str!("../../../workload/partitioned.sql");

const STAYS_AND_VISITS: &str = "
    SELECT 'stays', COUNT(*) FROM encounters a WHERE enc_type = 'IP' AND EXISTS (
        SELECT 1 FROM encounters b WHERE b.patient_id = a.patient_id AND b.enc_type = 'IP'
        AND b.admit_date - a.admit_date BETWEEN 1 AND 30)
    UNION ALL SELECT 'visits', COUNT(*) FROM encounters";

const FILLS_OF_VISITS: &str =
    "SELECT e.enc_type, COUNT(*) FROM encounters e JOIN medications m USING (encounter_id) GROUP BY 1";

fn plan_with(ddl: &'static str, sql: &'static str, sets: Sets) -> Query {
    let plan = move || {
        let (schema, rows) = (Schema::parse(ddl, 18).unwrap(), [6_000_000, 60_000_000, 9_000_000]);
        let batch = tidewater::batch(&schema, rows.to_vec());
        let counts = Counts::sum(&schema, &rows, &[(&schema, &batch)]);
        let sizes = Sizes::new(&schema, rows.to_vec()).with_counts(&schema, counts);
        compile(&schema, &sizes, sql, &Options { prints_plans: true, sets, ..Options::default() }).unwrap()
    };
    std::thread::Builder::new().stack_size(256 << 20).spawn(plan).unwrap().join().unwrap()
}

fn plan(ddl: &'static str, sql: &'static str) -> Query {
    plan_with(ddl, sql, Sets::Cheapest)
}

#[test]
fn one_part_runs_on_a_stored_set_and_another_on_the_timeline() {
    let query = plan(PARTITIONED, STAYS_AND_VISITS);
    insta::assert_snapshot!(query.parts.join("\n"), @r"
    #0 = scans -> 1 rows
    #1 = stored set of patients, encounters (IP): 9197952 rows #0 -> 1 rows
    #2 = compute columns #1 -> 1 rows
    #3 = scans -> 1 rows
    #4 = compute columns #3 -> 1 rows
    #5 = union #2 #4 -> 2 rows
    #6 = result #5
    ");
    assert!(
        3 * query.graph.cost().gates
            < plan_with(PARTITIONED, STAYS_AND_VISITS, Sets::Never).graph.cost().gates
    );
}

#[test]
fn only_the_join_that_has_to_sort_is_reordered() {
    let sql = "
        SELECT COUNT(*) FROM encounters a JOIN encounters b ON a.patient_id = b.patient_id AND a.charge * b.charge > 1000
        UNION ALL SELECT COUNT(*) FROM encounters e JOIN medications m USING (patient_id)";
    let parts = plan(PLAIN, sql).parts;
    let count = |method: &str| parts.iter().filter(|part| part.contains(method)).count();
    assert_eq!(["reordered joins", "read encounters", "= scans"].map(count), [1, 2, 1], "{parts:#?}");
}

#[test]
fn a_join_in_a_stored_order_beats_its_sort() {
    insta::assert_snapshot!(plan(PLAIN, FILLS_OF_VISITS).parts.join("\n"), @r"
    #0 = scans across keys -> 5 rows
    #1 = result #0
    ");
}

/// The first query is planned on the timeline and on a working set, and the second by scans and by sorting.
#[test]
fn explain_lists_no_loser_and_gives_each_gate_to_a_step_that_needs_it() {
    for (ddl, sql) in [
        (PARTITIONED, "SELECT COUNT(DISTINCT dx_code) FROM encounters WHERE enc_type = 'ED'"),
        (PLAIN, FILLS_OF_VISITS),
    ] {
        let query = plan(ddl, sql);
        let gates: u64 = query.operators.iter().map(|operator| operator.gates).sum();
        assert_eq!(gates, query.graph.cost().gates);
        assert!(query.operators[0].gates < gates / 1000, "{:#?}", query.operators);
        assert!(query.operators.iter().all(|operator| !operator.description.starts_with("join")));
    }
}

/// The memo is a hash table, whose seed differs from thread to thread.
#[test]
fn every_party_finds_the_same_plan() {
    for sql in [STAYS_AND_VISITS, FILLS_OF_VISITS] {
        let digests = [(); 3].map(|()| plan(PARTITIONED, sql).graph.digest());
        assert_eq!(digests, [digests[0]; 3]);
    }
}

/// See journal/bugs/X5052.
#[test]
fn a_low_bound_on_a_join_makes_no_more_tasks_than_a_high_one() {
    let schema = Schema::parse(PLAIN, 18).unwrap();
    let sizes = Sizes::new(&schema, vec![30_000, 310_000, 47_000]);
    for sql in [
        "SELECT e.encounter_id, m.drug_id FROM encounters e JOIN medications m USING (patient_id)",
        "SELECT MEDIAN(m.start_date - e.admit_date) FROM encounters e JOIN medications m USING (patient_id)",
        "SELECT e.charge, m.drug_id FROM encounters e JOIN medications m ON e.dx_group = m.days_supply",
        "SELECT e.charge, m.drug_id FROM encounters e LEFT JOIN medications m ON e.patient_id = m.patient_id
         AND m.start_date BETWEEN e.admit_date AND e.admit_date + 30",
    ] {
        let [high, low @ ..] = [100_000, 1000, 100, 4, 1].map(|rows| {
            let query =
                compile(&schema, &sizes, &format!("SET join_rows = {rows}; {sql}"), &Options::default());
            query.unwrap().graph.tasks().count()
        });
        assert!(low.iter().all(|&tasks| tasks <= 2 * high), "{low:?} against {high}: {sql}");
    }
}
