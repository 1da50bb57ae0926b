//! What a query will cost. It follows from public facts alone, so a client can work it out.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trefoil_gates::rows::RowOp;
use trefoil_gates::{Graph, Stage};
use trefoil_plan::{Operator, Query as Plan, TableId, TableLayout, TableOptions};
use trefoil_protocol::job::Class;
use trefoil_protocol::query::Refusal;
use trefoil_protocol::summary::GraphSummary;
use trefoil_protocol::work::PLACING_FLIGHTS;
use trefoil_sandbox::permit::Permit;
use trefoil_sandbox::planning::{plan, plan_with};
use trefoil_sandbox::{Limits, Work};
use trefoil_schema::{Schema, Sizes};
use trefoil_wire::{Links, PARTIES};

use crate::query::storing;

/// A query's plan, and its cost if no attempt fails. Both include the tables and extracts that it has stored first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Explanation {
    /// The operators, each before those that it reads from.
    pub operators: Vec<Operator>,
    /// The padded rows of all tables.
    pub stored_rows: usize,
    /// How many stages there are.
    pub stages: usize,
    /// How many tasks they have together.
    pub tasks: usize,
    /// The most that any party sends.
    pub bytes_sent: u64,
    /// Exactly what each party sends, proofs included. They differ where two of them move rows.
    /// To store a table takes up to a bit more for each of its bits.
    pub bytes_by_party: [u64; PARTIES],
    /// Flights between parties on the longest dependent path.
    pub rounds: u32,
    /// Roughly, the processor time at each party.
    pub core_seconds: f64,
    /// What the result takes of a budget.
    pub output_bits: u64,
    /// The names of the tables and extracts that are stored first, in their order.
    pub stored_first: Vec<String>,
    /// Whether it reads all patients' rows beside a stored table, so that an extract might save most of its cost.
    pub could_use_extract: bool,
}

/// Compiles a query as the parties would.
#[derive(Serialize, Deserialize)]
pub struct Explain {
    pub(crate) schema: Arc<Schema>,
    pub(crate) sizes: Sizes,
    pub(crate) sql: String,
    pub(crate) permit: Permit,
    pub(crate) links: Links,
    /// The tables that the parties have in shares. With `None`, they are taken to have all.
    pub(crate) stored: Option<BTreeSet<TableId>>,
}

impl Work for Explain {
    const NAME: &str = "explain";
    type Output = Explanation;

    fn limits(&self) -> Limits {
        Limits::for_tables(&self.sizes)
    }

    fn run(self) -> Result<Explanation, Refusal> {
        let Explain { schema, sizes, sql, permit, links, stored } = &self;
        let Some(stored) = stored else {
            return Ok(Explanation::of(plan(schema, sizes, sql, permit, *links)?, sizes));
        };
        let (plan, first) = self.with_missing(sql, stored, &mut BTreeMap::new())?;
        let stored_first = first.iter().filter_map(|it| Some(it.tables.made.as_ref()?.0.clone())).collect();
        let all = first.into_iter().chain([plan]).map(|plan| Explanation::of(plan, sizes));
        Ok(Explanation { stored_first, ..all.reduce(Explanation::then).expect("there is the query's own") })
    }
}

impl Explain {
    /// The plan of `sql`, and those of the tables that a client would have stored for it, since they are neither `stored`
    /// nor `known` yet.
    fn with_missing(
        &self,
        sql: &str,
        stored: &BTreeSet<TableId>,
        known: &mut BTreeMap<TableId, TableLayout>,
    ) -> Result<(Plan, Vec<Plan>), Refusal> {
        let mut first = Vec::new();
        loop {
            let tables = TableOptions::new(known.clone());
            let place = match plan_with(tables, &self.schema, &self.sizes, sql, &self.permit, self.links) {
                Err(Refusal::TableMissing(place)) => place,
                planned => return Ok((planned?, first)),
            };
            // A stored table is planned too, for its layout. What it is made from need not be stored again.
            let mut with_sources = known.clone();
            let (making, sources) = self.with_missing(&storing(place, sql), stored, &mut with_sources)?;
            let (_, id, layout) = making.tables.made.clone().expect("it stores a table");
            if !stored.contains(&id) {
                *known = with_sources;
                first.extend(sources.into_iter().chain([making]));
            }
            known.insert(id, layout);
        }
    }
}

impl Explanation {
    /// Of a query that was compiled for these sizes.
    pub fn of(Plan { graph, operators, charged_bits, tables, .. }: Plan, sizes: &Sizes) -> Explanation {
        let summary = GraphSummary::of(&graph, &Class::Query(String::new()));
        let bytes = Vec::from_iter(
            graph.stages.iter().map(|stage| trefoil_mpc::cost(&stage.program).bytes_by_party()),
        );
        let needed = || (0..summary.tasks.len()).filter(|&task| summary.is_needed(task));
        let bytes_by_party =
            std::array::from_fn(|party| needed().map(|task| bytes[summary.tasks[task].stage][party]).sum());
        Explanation {
            operators,
            output_bits: charged_bits,
            stored_rows: sizes.table_rows.iter().sum(),
            stages: summary.stages.len(),
            tasks: needed().count(),
            bytes_sent: most(bytes_by_party),
            bytes_by_party,
            rounds: flights(&summary, &graph),
            core_seconds: summary.work() as f64 / 1e9,
            stored_first: Vec::new(),
            could_use_extract: tables.could_use_extract,
        }
    }

    /// This job and a `later` one, which begins when it has ended.
    fn then(self, later: Explanation) -> Explanation {
        let bytes_by_party =
            std::array::from_fn(|party| self.bytes_by_party[party] + later.bytes_by_party[party]);
        Explanation {
            operators: [later.operators, self.operators].concat(),
            stages: self.stages + later.stages,
            tasks: self.tasks + later.tasks,
            bytes_sent: most(bytes_by_party),
            bytes_by_party,
            rounds: self.rounds + later.rounds,
            core_seconds: self.core_seconds + later.core_seconds,
            output_bits: self.output_bits + later.output_bits,
            ..later
        }
    }

    /// The wait on an idle network: the flights, and the processors' or the links' time, whichever is more.
    pub fn expected_seconds(&self, cores: usize, delay_ms: f64, bandwidth_mbit: Option<f64>) -> f64 {
        let sending = bandwidth_mbit.map_or(0.0, |mbit| self.bytes_sent as f64 * 8e-6 / mbit);
        f64::from(self.rounds) * delay_ms / 1e3 + sending.max(self.core_seconds / cores.max(1) as f64)
    }
}

fn most(bytes: [u64; PARTIES]) -> u64 {
    bytes.into_iter().fold(0, u64::max)
}

/// The longest path, if each task is placed before its inputs are ready, as it is when there is room.
fn flights(summary: &GraphSummary, graph: &Graph) -> u32 {
    let opens = |stage: &Stage| stage.program.row_ops().any(RowOp::opens);
    let opens: Vec<bool> = graph.stages.iter().map(opens).collect();
    let (mut computed_at, mut settled_at) = (Vec::<u32>::new(), Vec::<u32>::new());
    for (index, task) in summary.tasks.iter().enumerate() {
        let latest =
            |times: &[u32]| task.inputs.iter().map(|&input| times[input]).max().unwrap_or(PLACING_FLIGHTS);
        // A task that opens bits waits for the verdicts on its inputs.
        let (cost, ready_at) = (
            summary.stage_of(index).cost,
            latest(if opens[task.stage] { &settled_at } else { &computed_at }),
        );
        settled_at.push(latest(&settled_at).max(ready_at + cost.rounds + cost.proof_flights));
        computed_at.push(ready_at + cost.rounds);
    }
    summary.finals.iter().map(|&task| settled_at[task]).max().unwrap_or(0)
}
