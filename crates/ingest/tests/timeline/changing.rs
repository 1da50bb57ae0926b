//! Merges under a schema that keeps changing, against the rows that went in.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use trefoil_ingest::{Batch, BatchBuilder, Origin, Source, merge_graph};
use trefoil_schema::{Definition, Schema, SchemaVersion, Sizes};

use crate::evolution::{Evolution, Row, random_row, values_under};
use crate::merging::Snapshot;
use crate::{TIDEWATER, Tables, random_batch};

/// A batch, the schema that it was encoded under, and its rows with their tables' names.
struct Upload {
    schema: Schema,
    batch: Batch,
    rows: Vec<(String, Row)>,
}

impl Upload {
    fn random(rng: &mut StdRng, version: &SchemaVersion) -> Upload {
        let (schema, hospital) = (&*version.schema, rng.random_range(1..=version.definition.hospitals));
        let (mut builder, mut rows) = (BatchBuilder::new(schema, hospital), Vec::new());
        for (number, table) in schema.tables.iter().enumerate() {
            for _ in 0..*[0, 3, 16, 40].choose(rng).unwrap() {
                let row = random_row(rng, table, hospital);
                builder.push(number, &values_under(schema, &table.name, &row)).unwrap();
                rows.push((table.name.clone(), row));
            }
        }
        Upload { batch: builder.finish().unwrap(), schema: schema.clone(), rows }
    }
}

fn rows_under(schema: &Schema, uploads: &[Upload]) -> Tables {
    let mut tables = vec![Vec::new(); schema.tables.len()];
    for (table, row) in uploads.iter().flat_map(|upload| &upload.rows) {
        tables[schema.table_number(table).unwrap()].push(values_under(schema, table, row));
    }
    tables
}

fn sources(uploads: &[Upload]) -> Vec<(&Schema, &Batch)> {
    uploads.iter().map(|upload| (&upload.schema, &upload.batch)).collect()
}

/// Each step changes the schema, and adds a batch of any version so far. At the end all raw batches are merged anew,
/// as for a withdrawal.
fn follow_random_changes(seed: u64) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut evolution = Evolution::new(rng);
    let mut versions = vec![SchemaVersion::first(evolution.definition()).unwrap()];
    let (mut snapshot, mut uploads) = (Snapshot::empty(&versions[0].schema), Vec::new());
    for _ in 0..12 {
        let version = versions.choose(rng).unwrap();
        uploads.push(Upload::random(rng, version));
        let schema = snapshot.schema.clone();
        snapshot.merge_under(&schema, &sources(&uploads[uploads.len() - 1..]));
        snapshot.assert_holds(&rows_under(&schema, &uploads));

        evolution.advance(rng);
        let next = versions.last().unwrap().next(&evolution.definition()).unwrap();
        assert_eq!(next.record().into_version().as_ref(), Ok(&next));
        snapshot.merge_under(&next.schema, &[]);
        snapshot.assert_holds(&rows_under(&next.schema, &uploads));
        versions.push(next);
    }
    let mut anew = Snapshot::empty(&snapshot.schema);
    anew.merge_under(&snapshot.schema, &sources(&uploads));
    anew.assert_holds(&rows_under(&snapshot.schema, &uploads));
}

#[test]
fn rows_follow_random_changes() {
    let seeds = std::env::var("TREFOIL_SEEDS").map_or(16, |count| count.parse().unwrap());
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    std::thread::scope(|scope| {
        for first in 0..threads {
            scope.spawn(move || {
                for seed in (first as u64..seeds).step_by(threads) {
                    let outcome = std::panic::catch_unwind(|| follow_random_changes(seed));
                    assert!(outcome.is_ok(), "with the seed {seed}");
                }
            });
        }
    });
}

/// An indexed column is encoded together with those of its group, so a table that leaves gets a narrower encoding.
#[test]
fn a_table_that_leaves_its_group_gets_its_own_encodings_back() {
    let tables = "
        CREATE TABLE a (k CHAR(2) CHECK (k IN ('b', 'é', 'x')), at DATE CHECK (at BETWEEN '1999-12-30' AND '2004-03-01'));
        CREATE TABLE b (k VARCHAR(5), at DATE);
        CREATE TABLE c (k CHAR(2) CHECK (k IN ('a', 'b', 'y')), at DATE CHECK (at BETWEEN '1980-01-01' AND '1983-01-01'));";
    let schemas = ["abc", "ac", "a", "", "cb"].map(|indexed| {
        let indexes = indexed.chars().map(|table| format!("CREATE INDEX ON {table} (k, at);"));
        Schema::parse(&format!("{tables}{}", indexes.collect::<String>()), 1).unwrap()
    });
    let (rows, batch) = random_batch(&mut StdRng::seed_from_u64(1), &schemas[0], 1, &[50]);
    let mut snapshot = Snapshot::empty(&schemas[0]);
    snapshot.merge(&[batch]);
    for schema in &schemas[1..] {
        snapshot.merge_under(schema, &[]);
        snapshot.assert_holds(&rows);
    }
}

#[test]
fn a_timeline_of_many_tasks_is_sorted_by_a_new_index() {
    let old = Schema::parse(TIDEWATER, 3).unwrap();
    let new =
        TIDEWATER.replace("(patient_id, admit_date)", "(provider_id, admit_date)").replace("1990-", "1985-");
    let (rows, batch) = random_batch(&mut StdRng::seed_from_u64(1), &old, 1, &[3000, 40_000, 5000]);
    let mut snapshot = Snapshot::empty(&old);
    snapshot.merge(&[batch]);
    snapshot.merge_under(&Schema::parse(&new, 100).unwrap(), &[]);
    snapshot.assert_holds(&rows);
}

#[test]
fn a_change_that_moves_no_bit_rewrites_nothing() {
    let first =
        SchemaVersion::first(Definition { ddl: TIDEWATER.into(), hospitals: 18, capacities: Vec::new() })
            .unwrap();
    let sizes = Sizes::new(&first.schema, vec![6_000_000, 60_000_000, 9_000_000]);
    let ddl =
        TIDEWATER.replace("AND 530", "AND 1000").replace("'TH')", "'TH', 'UN')") + "CREATE TABLE t (a INT);";
    let next = first.next(&Definition { ddl, hospitals: 30, capacities: Vec::new() }).unwrap();
    let merge = merge_graph(&next.schema, Source { schema: &first.schema, sizes: &sizes }, &[]);
    // The new table's dataset comes before those of the structures.
    let mut origins = Vec::from_iter((0..sizes.extents().count()).map(Origin::Unchanged));
    origins.insert(1, Origin::Empty);
    assert_eq!(merge.origins, origins);
    assert_eq!((merge.sizes.structures.len(), sizes.structures.len()), (11, 11));
    assert!(merge.sizes.structures.iter().zip(&sizes.structures).all(|(new, old)| new.is_like(old)));
}
