//! Rewrites of raw batches against rows in the clear, and the sizes of their plans.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use test_case::test_case;
use trefoil_gates::plain::evaluate;
use trefoil_gates::rows::Shuffles;
use trefoil_ingest::{
    Batch, BatchBuilder, Erasing, RawBatch, RewriteSize, Source, batch_sizes, check_graph, padded, rows_in,
};
use trefoil_schema::{Datum, Schema};

use crate::correcting::{Sent, in_the_clear, send, send_lists};
use crate::{HOSPITALS, TIDEWATER};

const OMOP: &str = include_str!("../../../../presets/omop/schema.sql");

/// The `batches` without the patients of the list. Each still passes a batch's check.
fn rewrite(
    newest: &Schema,
    batches: &[&Sent],
    earlier: &[&Sent],
    (schema, list): (&Schema, &Batch),
) -> Vec<Batch> {
    fn raw(sent: &Sent) -> RawBatch<'_> {
        RawBatch { source: sent.stamped().0, set: 0, turn: sent.stamp.turn }
    }
    let erasing = Erasing {
        newest,
        batches: batches.iter().map(|it| raw(it)).collect(),
        earlier: earlier.iter().map(|it| (raw(it), true)).collect(),
        lists: vec![(Source { schema, sizes: &list.sizes }, 0)],
    };
    let all = batches.iter().chain(earlier).map(|it| &it.batch).chain([list]);
    let datasets = Vec::from_iter(all.flat_map(|it| &it.planes));
    let read = |dataset: usize, plane: usize, chunk: usize| datasets[dataset][chunk][plane].clone();
    let mut outputs = evaluate(&erasing.graph(Shuffles::WhereCheaper), read).into_iter();
    let rewritten = |sent: &&Sent| {
        let mut batch = sent.batch.clone();
        for (chunks, extent) in
            batch.planes.iter_mut().zip(&batch.sizes.table_groups).filter(|it| it.1.rows > 0)
        {
            let planes = outputs.next().unwrap();
            let chunk =
                |chunk| planes.iter().map(|plane| plane.slice(chunk * extent.len, extent.len)).collect();
            *chunks = (0..extent.chunks).map(chunk).collect();
        }
        let read = |dataset: usize, plane: usize, chunk: usize| batch.planes[dataset][chunk][plane].clone();
        let check = check_graph(&sent.schema.with_lists(), 1, &batch.sizes);
        assert!(evaluate(&check, read)[0][0].get(0), "it is no longer a batch");
        batch
    };
    batches.iter().map(rewritten).collect()
}

#[test]
fn patients_leave_a_raw_batch_of_an_earlier_schema_and_its_deletions() {
    let wider = TIDEWATER
        .replace("patient_id     BIGINT", "patient_id BIGINT")
        .replace("patient_id   BIGINT", "patient_id BIGINT");
    let [old, new] = [wider.replace("patient_id BIGINT", "patient_id INT"), wider]
        .map(|ddl| Schema::parse(&ddl, HOSPITALS).unwrap());
    let (mut rng, with_lists) = (StdRng::seed_from_u64(5), old.with_lists());
    let sent = [[40, 9], [20_000, 0]].map(|sizes| send(&mut rng, &old, &[], 1, sizes));
    // The last is no INT, though its low bits are those of one.
    let patients = [i64::from(i32::MAX), 7, i64::from(i32::MIN) + (1 << 32)].map(Datum::Integer);
    let lists = new.with_lists();
    let mut list = BatchBuilder::new(&lists, 1);
    patients
        .iter()
        .for_each(|patient| list.push(lists.tables.len() - 1, std::slice::from_ref(patient)).unwrap());
    let list = list.finish().unwrap();

    let rewritten = rewrite(&new, &sent.each_ref(), &[], (&new, &list));
    for (Sent { tables, .. }, batch) in sent.into_iter().zip(rewritten) {
        for (number, (table, mut right)) in with_lists.tables.iter().zip(tables).enumerate() {
            let (column, before) = (table.column_number("patient_id"), right.len());
            right.retain(|row| column.is_none_or(|column| !patients.contains(&row[column])));
            assert!(column.is_none() || before == 0 || (1..before).contains(&right.len()));
            let chunks = batch.planes[table.table_group].iter();
            let mut left = Vec::from_iter(chunks.flat_map(|planes| rows_in(&with_lists, number, planes)));
            [&mut left, &mut right].into_iter().for_each(|rows| rows.sort());
            assert!(left == right, "{}", table.name);
        }
    }
}

/// Few patients and few keys, so that a key often passes from one patient to another.
const CROWDED: &str = "
    CREATE TABLE a (patient_id INT CHECK (patient_id BETWEEN 1 AND 4), hospital_id INT,
                    n INT NOT NULL CHECK (n BETWEEN 1 AND 9), m CHAR(2) NOT NULL CHECK (m IN ('x', 'x ', 'y')));
    CREATE TABLE b (patient_id INT NOT NULL CHECK (patient_id BETWEEN 1 AND 4), n INT NOT NULL CHECK (n BETWEEN 1 AND 30));
    CREATE TABLE unsorted (patient_id INT NOT NULL CHECK (patient_id BETWEEN 1 AND 4), n INT NOT NULL CHECK (n BETWEEN 1 AND 9));
    CREATE TABLE nobody (n INT NOT NULL CHECK (n BETWEEN 1 AND 9));
    CREATE INDEX ON a (patient_id); CREATE INDEX ON b (patient_id);
    COMMENT ON TABLE a IS 'trefoil: key (n, m)'; COMMENT ON TABLE b IS 'trefoil: key (n)';
    COMMENT ON TABLE unsorted IS 'trefoil: key (n)'; COMMENT ON TABLE nobody IS 'trefoil: key (n)';";

fn sorted(mut rows: Vec<Vec<Datum>>) -> Vec<Vec<Datum>> {
    rows.sort();
    rows
}

#[test]
fn an_entry_goes_just_if_all_rows_with_its_key_go_and_no_row_comes_back() {
    let other = CROWDED.replace("key (n, m)", "key (n)").replace("AND 30", "AND 70");
    let schemas = [CROWDED, &other].map(|ddl| Schema::parse(ddl, HOSPITALS).unwrap());
    let (mut rng, newest, mut counts) = (StdRng::seed_from_u64(7), &schemas[1], [0; 3]);
    for _ in 0..12 {
        let mut sent = Vec::new();
        for schema in [0, 0, 0, 1, 1].map(|it| &schemas[it]) {
            let sizes = [rng.random_range(0..6), rng.random_range(0..6), 0];
            sent.push(send_lists(&mut rng, schema, &sent, 1, sizes));
        }
        let list = send_lists(&mut rng, newest, &sent, 1, [0, 0, 2]);
        // A job takes some of the newest batches, and reads all older ones as they were.
        let (mut left, mut after) = (&sent[..], Vec::new());
        while !left.is_empty() {
            let (earlier, own) = left.split_at(rng.random_range(0..left.len()));
            let [batches, read] = [own, earlier].map(Vec::from_iter);
            after.splice(..0, rewrite(newest, &batches, &read, (newest, &list.batch)));
            left = earlier;
        }
        let decoded = |(old, batch): (&Sent, Batch)| {
            let schema = old.schema.with_lists();
            let rows = |table: usize| {
                let chunks = batch.planes[schema.tables[table].table_group].iter();
                sorted(chunks.flat_map(|planes| rows_in(&schema, table, planes)).collect())
            };
            let tables = (0..schema.tables.len()).map(rows).collect();
            Sent { schema: old.schema.clone(), stamp: old.stamp, tables, batch }
        };
        let after = Vec::from_iter(sent.iter().zip(after).map(decoded));

        for (turn, (old, new)) in sent.iter().zip(&after).enumerate() {
            let tables = old.schema.tables.len();
            for (number, deletions) in old.schema.lists().iter().enumerate().take(tables) {
                let (table, columns) = &deletions.targets[0];
                let compared = |value: &Datum| match value {
                    Datum::Text(text) => Datum::Text(text.trim_end().into()),
                    other => other.clone(),
                };
                let stays = |entry: &&Vec<Datum>| {
                    let has_key = |row: &&Vec<Datum>| {
                        columns.iter().map(|&it| compared(&row[it])).eq(entry.iter().map(compared))
                    };
                    let rows = sent[..=turn].iter().flat_map(|it| &it.tables[*table]).filter(has_key);
                    let go = Vec::from_iter(rows.map(|row| list.names(*table, row)));
                    let (any_goes, any_stays) = (go.contains(&true), go.contains(&false));
                    counts[usize::from(any_goes) + usize::from(any_goes && any_stays)] += 1;
                    !any_goes || any_stays
                };
                let right = old.tables[tables + number].iter().filter(stays).cloned().collect();
                assert_eq!(new.tables[tables + number], sorted(right));
            }
        }
        // Any batch may be withdrawn later, and the list too.
        for withdrawn in 0..=sent.len() {
            let staying =
                |batches| Vec::from_iter(<[Sent]>::iter(batches).filter(|it| it.stamp.turn != withdrawn));
            let right = in_the_clear(newest, &[staying(&sent), vec![&list]].concat());
            assert!(
                in_the_clear(newest, &staying(&after))
                    .into_iter()
                    .map(sorted)
                    .eq(right.into_iter().map(sorted))
            );
        }
    }
    assert!(counts.iter().all(|&it| it > 20), "{counts:?}");
}

/// The first job has the newest nights, and reads all others. Each night has updates of all its tables.
#[test_case(TIDEWATER, 800)]
#[test_case(TIDEWATER, 20_000)]
#[test_case(OMOP, 10)]
#[test_case(OMOP, 500)]
#[test_case(OMOP, 2000)]
fn a_rewrite_of_three_years_of_nights_has_a_small_plan(ddl: &str, rows: usize) {
    let schema = &Schema::parse(ddl, HOSPITALS).unwrap();
    let (with_lists, tables) = (schema.with_lists(), schema.tables.len());
    let has_patient = |table: usize| schema.tables[table].patient_column().is_some();
    let listed = schema.lists().into_iter().map(|list| list.targets[0].0);
    let mut night =
        Vec::from_iter((0..tables).chain(listed).map(|it| usize::from(has_patient(it)) * padded(rows)));
    let mut list = vec![0; night.len()];
    std::mem::swap(night.last_mut().unwrap(), list.last_mut().unwrap());
    let [night, list] = [night, list].map(|rows| batch_sizes(&with_lists, &rows).unwrap());
    let source = Source { schema, sizes: &night };

    let sizes = std::iter::successors(Some(RewriteSize::new(Shuffles::WhereCheaper).with(source)), |size| {
        Some(size.with(source))
    });
    let (taken, nights) = (sizes.take_while(|it| it.steps <= RewriteSize::MOST_STEPS).count(), 3 * 365);
    let mut earlier = Vec::from_iter((0..nights).map(|turn| (RawBatch { source, set: 0, turn }, true)));
    let batches = earlier.split_off(nights - taken).into_iter().map(|(batch, _)| batch).collect();
    let erasing =
        Erasing { newest: schema, batches, earlier, lists: vec![(Source { schema, sizes: &list }, 0)] };
    let graph = erasing.graph(Shuffles::WhereCheaper);
    let tasks: usize = graph.stages.iter().map(|it| it.chunks).sum();
    let bytes = graph.memory_bytes();
    assert!(taken >= 20 && bytes < 200 << 20 && tasks < 5000, "{taken} nights, {bytes} bytes, {tasks} tasks");
}
