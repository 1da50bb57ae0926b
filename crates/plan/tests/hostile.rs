//! Texts that were made to exhaust the planner. Each must end in a plan or an error.

use trefoil_plan::{Options, PlanError, compile};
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
