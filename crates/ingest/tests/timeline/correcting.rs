//! Lists and withdrawals against rows in the clear: night by night, and anew from the raw batches.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use trefoil_ingest::{Batch, BatchBuilder, Corrections, Source, Stamp, corrected_graph};
use trefoil_schema::{Datum, Schema};

use crate::evolution::random_value;
use crate::merging::Snapshot;
use crate::{HOSPITALS, TIDEWATER, Tables};

/// Keys of text and of dates, in and out of the timeline's order; a table with no key, and one with no index.
const KEYED: &str = "
    CREATE TABLE a (k VARCHAR(13) NOT NULL, at DATE NOT NULL CHECK (at BETWEEN '1999-12-30' AND '2004-03-01'),
                    hospital_id INT, flag BOOLEAN, PRIMARY KEY (at, hospital_id, k));
    CREATE TABLE b (k VARCHAR(13), hospital_id INT, n INT NOT NULL CHECK (n IN (-5, 1, 9)), m INT NOT NULL);
    CREATE TABLE c (k VARCHAR(13), at DATE, hospital_id SMALLINT NOT NULL);
    CREATE TABLE unsorted (id BIGINT PRIMARY KEY, hospital_id INT, at TIMESTAMP);
    CREATE INDEX ON a (k, at); CREATE INDEX ON b (k); CREATE INDEX ON c (k, at);
    COMMENT ON TABLE b IS 'trefoil: key (n)';";

struct Sent {
    schema: Schema,
    stamp: Stamp,
    /// Those of its lists too.
    tables: Tables,
    batch: Batch,
}

impl Sent {
    fn stamped(&self) -> (Source<'_>, Stamp) {
        (Source { schema: &self.schema, sizes: &self.batch.sizes }, self.stamp)
    }

    fn names(&self, table: usize, row: &[Datum]) -> bool {
        let lists = self.schema.lists().into_iter().zip(&self.tables[self.schema.tables.len()..]);
        lists.into_iter().any(|(list, entries)| {
            let key = |columns: &[usize]| Vec::from_iter(columns.iter().map(|&column| row[column].clone()));
            list.targets.iter().any(|(target, columns)| *target == table && entries.contains(&key(columns)))
        })
    }
}

/// Half of its entries are the keys of earlier rows, of any hospital.
fn send(
    rng: &mut StdRng,
    schema: &Schema,
    earlier: &[Sent],
    hospital: u32,
    [rows, entries]: [usize; 2],
) -> Sent {
    let (with_lists, lists) = (schema.with_lists(), schema.lists());
    let (mut builder, mut tables) = (BatchBuilder::new(&with_lists, hospital), Tables::new());
    for (number, table) in with_lists.tables.iter().enumerate() {
        let list = number.checked_sub(schema.tables.len()).map(|list| &lists[list].targets[0]);
        tables.push(Vec::new());
        for _ in 0..if list.is_some() { entries } else { rows } {
            let mut row =
                Vec::from_iter(table.columns.iter().map(|column| random_value(rng, column, hospital)));
            if let Some((table, columns)) = list.filter(|_| rng.random())
                && let Some(old) = earlier.choose(rng).and_then(|sent| sent.tables[*table].choose(rng))
            {
                row = columns.iter().map(|&column| old[column].clone()).collect();
            }
            tables[number].extend(builder.push(number, &row).is_ok().then_some(row));
        }
    }
    let stamp = Stamp { hospital, turn: earlier.len() };
    Sent { schema: schema.clone(), stamp, tables, batch: builder.finish().unwrap() }
}

fn in_the_clear(schema: &Schema, batches: &[&Sent]) -> Tables {
    let table = |table: usize| {
        let rows = batches.iter().flat_map(|sent| sent.tables[table].iter().map(|row| (sent.stamp, row)));
        let is_named = |&(stamp, row): &(Stamp, &Vec<Datum>)| {
            batches
                .iter()
                .any(|it| it.stamp.hospital == stamp.hospital && it.stamp > stamp && it.names(table, row))
        };
        rows.filter(|row| !is_named(row)).map(|(_, row)| row.clone()).collect()
    };
    (0..schema.tables.len()).map(table).collect()
}

fn merge(snapshot: &mut Snapshot, schema: &Schema, batches: &[&Sent], lists: &[&Sent], leaving: &[&Sent]) {
    let corrections = Corrections {
        stamps: batches.iter().map(|sent| Some(sent.stamp)).collect(),
        lists: lists.iter().map(|sent| sent.stamped()).collect(),
        leaving: leaving.iter().map(|sent| sent.stamped()).collect(),
        staying: Vec::new(),
    };
    let (old, sources) = (
        Source { schema: &snapshot.schema, sizes: &snapshot.sizes },
        Vec::from_iter(batches.iter().map(|sent| sent.stamped().0)),
    );
    let merge = corrected_graph(schema, Some(old), &sources, &corrections);
    let rows = batches.iter().flat_map(|sent| &sent.batch.planes[..sent.schema.table_groups.len()]);
    let raw = Vec::from_iter(rows.chain(lists.iter().flat_map(|sent| &sent.batch.planes)));
    snapshot.run(schema, merge, &raw);
}

/// Each night has the next of the `schemas`, which differ only in their keys and indexes.
fn check_history(schemas: &[String], nights: usize, sizes: [usize; 2]) {
    let schemas = Vec::from_iter(schemas.iter().map(|ddl| Schema::parse(ddl, HOSPITALS).unwrap()));
    let (mut rng, mut sent, mut snapshot) =
        (StdRng::seed_from_u64(3), Vec::new(), Snapshot::empty(&schemas[0]));
    for schema in schemas.iter().cycle().take(nights) {
        let earlier = sent.len();
        for hospital in [1, 2, 3, 1] {
            sent.push(send(&mut rng, schema, &sent, hospital, sizes));
        }
        let night = Vec::from_iter(&sent[earlier..]);
        merge(&mut snapshot, schema, &night, &night, &[]);
        snapshot.assert_holds(&in_the_clear(schema, &Vec::from_iter(&sent)));
    }
    let (schema, all) = (&snapshot.schema.clone(), Vec::from_iter(&sent));
    let (right, mut anew) = (in_the_clear(schema, &all), Snapshot::empty(schema));
    assert!(right.iter().zip(0..).all(|(rows, table)| {
        schema.tables[table].row_key.is_empty()
            || rows.len() < all.iter().map(|it| it.tables[table].len()).sum()
    }));
    merge(&mut anew, schema, &all, &all, &[]);
    anew.assert_holds(&right);
    assert_eq!(anew.sizes.table_rows, snapshot.sizes.table_rows);

    // Hospital 2 withdraws its second batch, whose deletions are undone.
    let leaving = Vec::from_iter(sent.iter().filter(|it| it.stamp.hospital == 2));
    let stays = |it: &&Sent| it.stamp != leaving[1].stamp;
    let (again, live) =
        (Vec::from_iter(leaving.iter().copied().filter(stays)), Vec::from_iter(sent.iter().filter(stays)));
    merge(&mut snapshot, schema, &again, &again, &leaving);
    snapshot.assert_holds(&in_the_clear(schema, &live));
    let padded = |table: usize| live.iter().map(|it| it.batch.sizes.table_rows[table]).sum::<usize>();
    assert_eq!(snapshot.sizes.table_rows, Vec::from_iter((0..schema.tables.len()).map(padded)));
}

#[test]
fn a_list_takes_out_its_own_hospital_s_earlier_rows_and_no_others() {
    check_history(&[TIDEWATER.into()], 3, [40, 9]);
}

#[test]
fn a_list_keeps_its_meaning_when_the_key_or_the_index_changes() {
    let other = KEYED.replace("key (n)", "key (m, n)").replace("ON a (k, at)", "ON a (at)");
    check_history(&[KEYED.into(), other], 3, [30, 2]);
}

#[test]
fn a_timeline_of_many_chunks_is_corrected_by_shuffles() {
    let ddl = "CREATE TABLE t (person BIGINT NOT NULL, hospital_id INT, id INT PRIMARY KEY); CREATE INDEX ON t (person);";
    check_history(&[ddl.into()], 2, [40_000, 3]);
}
