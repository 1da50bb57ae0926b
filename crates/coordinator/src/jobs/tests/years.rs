//! The jobs that a withdrawal needs, with the OMOP preset at full size. They are planned, and not run.

use trefoil_ingest::{
    BATCHES_IN_LAST_JOB, Merge, Source, batch_sizes, merge_graph, next_part, padded, part_graph,
};
use trefoil_protocol::job::{Class, JobSpec, Sink};
use trefoil_schema::{Schema, Sizes};
use trefoil_store::{Digest, Folder};

use crate::jobs::Prepared;

const HOSPITALS: usize = 18;
const NIGHTS: usize = 120;

/// The commitments are left out. They would add some 100 bytes for each chunk that the job reads.
fn assert_admitted(merge: Merge) {
    let job = Prepared::new(JobSpec {
        label: Digest::default(),
        account: Digest::default(),
        graph: merge.graph,
        datasets: Vec::new(),
        sink: Sink::Store(Folder::Timelines { snapshot: 1, nonce: 0 }),
        class: Class::Background,
    });
    job.check_size(48 << 30).unwrap();
}

fn sources<'a>(schema: &'a Schema, batches: &'a [Sizes]) -> Vec<Source<'a>> {
    batches.iter().map(|sizes| Source { schema, sizes }).collect()
}

#[test]
fn a_batch_can_still_be_withdrawn_after_four_months() {
    let schema =
        Schema::parse(include_str!("../../../../../presets/omop/clinical.sql"), HOSPITALS as u32).unwrap();
    let batch = |hospital: usize, usual_rows: usize| {
        let rows = usual_rows * (hospital + 3) * 2 / 23;
        batch_sizes(&schema, &[8, 8, 33, 33, 17, 1].map(|percent| padded(rows * percent / 100))).unwrap()
    };
    // 72 million rows of history, and about 1,100 from each hospital each night.
    let history = (1..HOSPITALS).map(|hospital| batch(hospital, 4_000_000));
    let night = |day: usize| (0..HOSPITALS).map(move |it| batch(it, 11 * (50 + (day * 37 + it * 11) % 101)));
    let mut batches: Vec<_> = history.chain((0..NIGHTS).flat_map(night)).collect();

    let mut parts = Vec::new();
    while let Some(part) = next_part(&mut batches, BATCHES_IN_LAST_JOB, |batch| batch.table_rows.iter().sum())
    {
        let rows_of = |table: usize| part.iter().map(|batch| batch.table_rows[table]).sum();
        batches.push(Sizes::new(&schema, (0..schema.tables.len()).map(rows_of).collect()));
        parts.push(part);
    }
    let rows = |part: &&Vec<Sizes>| part.iter().flat_map(|batch| &batch.table_rows).sum::<usize>();
    assert_admitted(part_graph(&schema, &sources(&schema, parts.iter().max_by_key(rows).unwrap())));
    let nothing = Source { schema: &schema, sizes: &Sizes::empty(&schema) };
    assert_admitted(merge_graph(&schema, nothing, &sources(&schema, &batches)));
}
