//! What models cost on a table of 2^19 rows.

use trefoil_plan::{Disclosure, Options, compile};
use trefoil_schema::{Schema, Sizes};

/// The gates and rounds of a model of twelve covariates, of which so many are `wide` and the others are flags.
fn cost(request: &str, wide: usize) -> (u64, u32) {
    let flag = |name: &str| format!("{name} SMALLINT NOT NULL CHECK ({name} IN (0, 1))");
    let names = Vec::from_iter((0..12).map(|at| format!("x{at}")));
    let column = |at: usize| if at < wide { format!("{} INTEGER", names[at]) } else { flag(&names[at]) };
    let columns = Vec::from_iter((0..12).map(column).chain([flag("y")])).join(", ");
    let ddl =
        format!("CREATE TABLE t (id BIGINT NOT NULL, days SMALLINT, {columns}); CREATE INDEX ON t (id);");
    let schema = Schema::parse(&ddl, 1).unwrap();
    let options = Options { disclosure: Some(Disclosure::approved(11)), ..Options::default() };
    let text = format!("FIT {request} {}'; SELECT * FROM t", names.join(" + "));
    let began = std::time::Instant::now();
    let graph = compile(&schema, &Sizes::new(&schema, vec![1 << 19]), &text, &options).unwrap().graph;
    let (cost, tasks, megabytes) = (graph.cost(), graph.tasks().count(), graph.memory_bytes() >> 20);
    println!(
        "{request} {wide} wide: {cost:?}, {tasks} tasks, {megabytes} MB, planned in {:?}",
        began.elapsed()
    );
    (cost.gates, cost.rounds)
}

const REQUESTS: [&str; 4] =
    ["linear 'days ~", "logistic 'y ~", "poisson 'y ~ offset(log(days)) +", "cox 'Surv(days, y) ~"];

#[test]
#[ignore = "takes a minute"]
fn twelve_covariates_take_under_a_million_million_gates() {
    let costs = [2, 12].map(|wide| REQUESTS.map(|request| cost(request, wide)));
    assert!(costs[0].iter().all(|&(gates, rounds)| gates < 1_000_000_000_000 && rounds < 20_000));
}
