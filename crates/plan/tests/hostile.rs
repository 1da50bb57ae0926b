//! Texts that were made to exhaust the planner. Each must end in a plan or an error.

use trefoil_plan::{Options, PlanError, Query, compile};
use trefoil_schema::{Schema, Sizes};

/// Far less than a party allows, to keep the test short.
const STEPS: u64 = 1 << 20;

fn refusal(text: String) -> PlanError {
    let schema = Schema::parse(include_str!("../../../workload/schema.sql"), 2).unwrap();
    let plan = move || {
        let sizes = Sizes::new(&schema, vec![1 << 20; 3]);
        trefoil_budget::within(STEPS, || compile(&schema, &sizes, &text, &Options::default())).unwrap()
    };
    std::thread::Builder::new().stack_size(256 << 20).spawn(plan).unwrap().join().unwrap().unwrap_err()
}

#[test]
fn a_join_of_ninety_tables_runs_out_of_steps() {
    let tables: Vec<_> = (0..90).map(|number| format!("patients p{number}")).collect();
    assert!(refusal(format!("SELECT * FROM {}", tables.join(", "))).message.contains("too l"));
}

#[test]
fn a_circuit_without_end_runs_out_of_steps() {
    let sums: Vec<_> = (1..500).map(|k| format!("SUM((charge + {k}) * (provider_id + {k}))")).collect();
    assert_eq!(
        refusal(format!("SELECT {} FROM encounters", sums.join(", "))).message,
        "the query is too large to plan"
    );
}

#[test]
fn a_query_whose_scans_take_too_many_steps_is_sorted() {
    let schema = Schema::parse(include_str!("../../../workload/schema.sql"), 2).unwrap();
    let text = "SELECT COUNT(*) FROM encounters a WHERE EXISTS (SELECT 1 FROM encounters b
        WHERE b.patient_id = a.patient_id AND b.admit_date - a.admit_date - a.length_of_stay BETWEEN 0 AND 30)";
    let plan = |steps: u64, scans: bool| {
        let (sizes, options) =
            (Sizes::new(&schema, vec![64; 3]), Options { scans, prints_plans: true, ..Options::default() });
        trefoil_budget::within(steps, || compile(&schema, &sizes, text, &options)).unwrap()
    };
    let (steps, sorted) =
        (10..).find_map(|power| Some((1 << power, plan(1 << power, false).ok()?))).expect("it can be sorted");
    let [short, ample] = [steps, u64::MAX].map(|steps| plan(steps, true).unwrap());
    let sorts_the_join = |query: &Query| query.parts.iter().any(|part| part.contains("reordered joins"));
    assert!(sorts_the_join(&short) && !sorts_the_join(&ample), "{:?}", [&short.parts, &ample.parts]);
    assert!(short.graph.cost().gates <= sorted.graph.cost().gates);
}
