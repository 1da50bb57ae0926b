//! The merge that a withdrawal needs, with the OMOP preset at 72 million rows. It is planned, and not run.

use trefoil_ingest::{Source, batch_sizes, merge_graph, padded};
use trefoil_protocol::job::{Class, JobError, JobSpec, Sink};
use trefoil_schema::{Schema, Sizes};
use trefoil_store::{Digest, Folder};

use crate::jobs::Prepared;

const HOSPITALS: usize = 18;
const NIGHTS: usize = 120;

/// Whether a coordinator would open the merge. The commitments, which would make its plan larger, are left out.
fn admits(schema: &Schema, old: &Sizes, batches: &[Sizes]) -> Result<(), JobError> {
    let sources: Vec<_> = batches.iter().map(|sizes| Source { schema, sizes }).collect();
    let job = Prepared::new(JobSpec {
        label: Digest::default(),
        account: Digest::default(),
        graph: merge_graph(schema, Source { schema, sizes: old }, &sources).graph,
        datasets: Vec::new(),
        sink: Sink::Store(Folder::Timelines { snapshot: 1, nonce: 0 }),
        class: Class::Background,
    });
    eprintln!("a merge of {} batches has a plan of {} MiB", batches.len(), job.compressed.len() >> 20);
    job.check_size(48 << 30)
}

#[test]
#[ignore = "takes a minute and 7 GB"]
#[should_panic(expected = "a withdrawal: TooLarge")]
fn known_issue_no_batch_can_be_withdrawn_after_four_months() {
    let schema =
        Schema::parse(include_str!("../../../../../presets/omop/clinical.sql"), HOSPITALS as u32).unwrap();
    let batch = |hospital: usize, usual_rows: usize| {
        let rows = usual_rows * (hospital + 3) * 2 / 23;
        batch_sizes(&schema, &[8, 8, 33, 33, 17, 1].map(|percent| padded(rows * percent / 100))).unwrap()
    };
    // 72 million rows of history, and about 1,100 from each hospital each night.
    let history: Vec<_> = (0..HOSPITALS).map(|hospital| batch(hospital, 4_000_000)).collect();
    let night = |day: usize| (0..HOSPITALS).map(move |it| batch(it, 11 * (50 + (day * 37 + it * 11) % 101)));
    let all: Vec<_> = history.iter().cloned().chain((0..NIGHTS).flat_map(night)).collect();
    let rows_of = |table: usize| all.iter().map(|batch| batch.table_rows[table]).sum();
    let stored = Sizes::new(&schema, (0..schema.tables.len()).map(rows_of).collect());

    admits(&schema, &Sizes::empty(&schema), &history).expect("the first load");
    admits(&schema, &stored, &night(NIGHTS).collect::<Vec<_>>()).expect("a night");
    admits(&schema, &Sizes::empty(&schema), &all[1..]).expect("a withdrawal");
}
