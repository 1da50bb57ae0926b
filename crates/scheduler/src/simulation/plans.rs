//! The real plans of the workload, for data of any size.

#[path = "../../../ingest/examples/tidewater/mod.rs"]
mod tidewater;

use trefoil_ingest::{Corrections, Source, corrected_graph, padded};
use trefoil_sandbox::planning::{STACK_BYTES, plan};
use trefoil_schema::{Schema, Sizes};

use super::*;

const WORKLOAD: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workload");
const ROWS_PER_NEW_ROW: usize = 1750;

pub struct Plans {
    schema: Schema,
    hospitals: usize,
    /// Each hospital's first batch, and each of its later ones.
    first: Sizes,
    nightly: Sizes,
    /// The snapshot of all first batches.
    loaded: Sizes,
}

impl Plans {
    pub fn new(encounters: usize, hospitals: usize) -> Self {
        let ddl = std::fs::read_to_string(format!("{WORKLOAD}/schema.sql")).unwrap();
        let schema = Schema::parse(&ddl, hospitals as u32).unwrap();
        // Patients, encounters and medications.
        let rows = [encounters / 10, encounters, encounters / 100 * 15];
        let batch = |part| tidewater::batch(&schema, rows.map(|all| padded(all / hospitals / part)).to_vec());
        let (first, nightly) = (batch(1), batch(ROWS_PER_NEW_ROW));
        let all_rows = first.table_rows.iter().map(|rows| rows * hospitals).collect();
        let loaded = Sizes::sum(&schema, all_rows, &vec![(&schema, &first); hospitals]);
        Self { schema, hospitals, first, nightly, loaded }
    }

    /// The queries of a folder of the workload, each as often as its weight says.
    pub fn deck(&self, set: &str) -> Vec<Arc<GraphSummary>> {
        let table_rows = self.loaded.table_rows.iter().sum::<usize>() as u64;
        let files = std::fs::read_dir(format!("{WORKLOAD}/{set}")).unwrap().map(|file| file.unwrap().path());
        let queries =
            BTreeSet::from_iter(files.filter(|file| file.extension().is_some_and(|it| it == "sql")));
        let weighted = |file| {
            let text = std::fs::read_to_string(file).unwrap();
            let weight = text.lines().find_map(|line| line.strip_prefix("-- weight:")?.trim().parse().ok());
            let planned = plan(&self.schema, &self.loaded, &text, &Default::default(), Default::default());
            let graph = planned.unwrap().graph;
            let summary = GraphSummary::of(&graph, &researcher("ada"));
            let summary = Arc::new(GraphSummary { plan_bytes: graph.memory_bytes(), table_rows, ..summary });
            std::iter::repeat_n(summary, weight.unwrap_or(1))
        };
        with_large_stack(|| queries.into_iter().flat_map(weighted).collect())
    }

    /// The jobs of the first load.
    pub fn load(&self) -> Vec<Arc<GraphSummary>> {
        let corrections = Corrections { has_part: true, ..Corrections::default() };
        self.merge(&Sizes::empty(&self.schema), &self.first, &corrections)
    }

    /// The jobs of a night.
    pub fn night(&self) -> Vec<Arc<GraphSummary>> {
        self.merge(&self.loaded, &self.nightly, &Corrections::default())
    }

    fn merge(&self, old: &Sizes, batch: &Sizes, corrections: &Corrections) -> Vec<Arc<GraphSummary>> {
        let schema = &self.schema;
        let (old, batches) =
            (Source { schema, sizes: old }, vec![Source { schema, sizes: batch }; self.hospitals]);
        let job =
            |graph| Arc::new(GraphSummary { is_merge: true, ..GraphSummary::of(graph, &Class::Background) });
        let graphs = with_large_stack(|| {
            corrected_graph(schema, Some(old), &batches, corrections).into_graphs(schema)
        });
        graphs.iter().map(job).collect()
    }
}

fn with_large_stack<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    let thread = std::thread::Builder::new().stack_size(STACK_BYTES);
    std::thread::scope(|scope| thread.spawn_scoped(scope, work).unwrap().join().unwrap())
}
