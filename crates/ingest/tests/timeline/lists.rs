//! Deletions and withdrawn patients, against the same done to rows in the clear.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use trefoil_gates::plain::evaluate;
use trefoil_ingest::{Batch, BatchBuilder, Remainder, Sent, Source, check_graph, rewrite_graph};
use trefoil_schema::{Capacity, Datum, Schema, WITHDRAWN_PATIENTS};

use crate::merging::Snapshot;
use crate::{HOSPITALS, Tables, random_batch};

/// Narrow domains, so that keys and patients recur in every hospital and table. The patient is also NULL, of two
/// widths, and in a table group that it is not the key of.
const DDL: &str = "
    CREATE TABLE a (p INT CHECK (p BETWEEN 0 AND 40), hospital_id INT, id INT PRIMARY KEY CHECK (id BETWEEN 0 AND 90),
        at DATE CHECK (at BETWEEN '2020-01-01' AND '2021-01-05'));
    CREATE TABLE b (hospital_id INT, s CHAR(1) CHECK (s IN ('x', 'y')), p INT CHECK (p BETWEEN -9 AND 30),
        PRIMARY KEY (p, hospital_id, s));
    CREATE TABLE c (p INT NOT NULL CHECK (p BETWEEN 5 AND 20), hospital_id INT);
    CREATE TABLE d (id INT PRIMARY KEY CHECK (id BETWEEN 0 AND 90), p SMALLINT CHECK (p BETWEEN 3 AND 60), hospital_id INT);
    CREATE TABLE e (id INT PRIMARY KEY CHECK (id BETWEEN 0 AND 90), hospital_id INT);
    CREATE INDEX ON a (p, at); CREATE INDEX ON b (p); CREATE INDEX ON c (p); CREATE INDEX ON e (id);
    COMMENT ON COLUMN a.p IS 'trefoil: patient';";

struct Model {
    schema: Schema,
    with_lists: Schema,
    rng: StdRng,
    /// The rows of each table.
    rows: Tables,
}

impl Model {
    fn new(schema: Schema) -> Model {
        let rows = vec![Vec::new(); schema.tables.len()];
        Model { with_lists: schema.with_lists(), schema, rng: StdRng::seed_from_u64(3), rows }
    }

    fn remove(&mut self, table: usize, hospital: u32, columns: &[usize], key: &[Datum]) {
        let owner = self.schema.tables[table].column_number("hospital_id").unwrap();
        let is_named = |row: &[Datum]| columns.iter().map(|&column| &row[column]).eq(key);
        self.rows[table].retain(|row| row[owner] != Datum::Integer(hospital.into()) || !is_named(row));
    }

    /// A batch with so many new rows and deletions in each table.
    fn correction(&mut self, hospital: u32, rows: usize, deletions: usize) -> (u32, Batch) {
        let with_lists = self.with_lists.clone();
        let mut builder = BatchBuilder::new(&with_lists, hospital);
        let keys = random_batch(&mut self.rng, &self.schema, hospital, &[deletions]).0;
        let added = random_batch(&mut self.rng, &self.schema, hospital, &[rows]).0;
        for (number, (keys, added)) in keys.into_iter().zip(added).enumerate() {
            let table = &with_lists.tables[number];
            for row in keys.iter().filter(|_| !table.primary_key.is_empty()) {
                let key: Vec<Datum> = table.primary_key.iter().map(|&column| row[column].clone()).collect();
                builder.push(with_lists.table_number(&table.deletions_name()).unwrap(), &key).unwrap();
                self.remove(number, hospital, &table.primary_key, &key);
            }
            added.iter().for_each(|row| builder.push(number, row).unwrap());
            self.rows[number].extend(added);
        }
        (hospital, builder.finish().unwrap())
    }

    fn withdrawal(&mut self, hospital: u32) -> (u32, Batch) {
        let with_lists = self.with_lists.clone();
        let mut builder = BatchBuilder::new(&with_lists, hospital);
        // The least patient has a code of zeros, as NULL and padding have.
        for patient in [-9, 0, self.rng.random_range(1..20), self.rng.random_range(1..60)].map(Datum::Integer)
        {
            let patient = [patient];
            builder.push(with_lists.table_number(WITHDRAWN_PATIENTS).unwrap(), &patient).unwrap();
            for table in 0..self.schema.tables.len() {
                if let Some(column) = self.schema.tables[table].patient_column() {
                    self.remove(table, hospital, &[column], &patient);
                }
            }
        }
        (hospital, builder.finish().unwrap())
    }

    fn any_batch(&mut self) -> (u32, Batch) {
        let hospital = self.rng.random_range(1..=HOSPITALS);
        match *[0, 0, 3, 25].choose(&mut self.rng).unwrap() {
            0 if self.rng.random() => self.withdrawal(hospital),
            deletions => self.correction(hospital, 60, deletions),
        }
    }
}

fn sent<'a>(schema: &'a Schema, (hospital, batch): &'a (u32, Batch)) -> Sent<'a> {
    Sent { source: Source { schema, sizes: &batch.sizes }, hospital: *hospital }
}

#[test]
fn lists_take_out_their_own_hospitals_earlier_rows_night_by_night_or_all_at_once() {
    let mut model = Model::new(Schema::parse(DDL, HOSPITALS).unwrap());
    let (mut snapshot, mut all) = (Snapshot::empty(&model.schema), Vec::new());
    for batches in [4, 1, 3, 1, 1, 6, 2] {
        let night: Vec<_> = (0..batches).map(|_| model.any_batch()).collect();
        for (hospital, batch) in &night {
            let check = check_graph(&model.with_lists, *hospital, &batch.sizes);
            assert!(
                evaluate(&check, |group, plane, chunk| batch.planes[group][chunk][plane].clone())[0][0]
                    .get(0)
            );
        }
        snapshot.merge_lists(&model.with_lists, &night);
        snapshot.assert_holds(&model.rows);
        all.extend(night);
    }
    let mut anew = Snapshot::empty(&model.schema);
    anew.merge_lists(&model.with_lists, &all);
    anew.assert_holds(&model.rows);
}

#[test]
fn a_timeline_of_several_chunks_in_blocks_loses_rows_and_its_blocks() {
    let capacity = Capacity { key: "p".into(), block: 4, percent: 200, measured_at: 0 };
    let mut model = Model::new(Schema::parse(DDL, HOSPITALS).unwrap().with_capacities(&[capacity]).unwrap());
    let mut snapshot = Snapshot::empty(&model.schema);
    let first = [model.correction(1, 7000, 0), model.correction(2, 7000, 0)];
    snapshot.merge_lists(&model.with_lists, &first);
    snapshot.pack();
    let night = [model.correction(1, 10, 10), model.withdrawal(2)];
    snapshot.merge_lists(&model.with_lists, &night);
    snapshot.assert_holds(&model.rows);
    assert_eq!(snapshot.sizes.table_groups[0].block, 1);
}

#[test]
fn rewritten_batches_need_the_list_of_patients_no_more() {
    let mut model = Model::new(Schema::parse(DDL, HOSPITALS).unwrap());
    let mut batches =
        [(1, 0), (2, 0), (1, 20)].map(|(hospital, deletions)| model.correction(hospital, 150, deletions));
    let (list, schema) = (model.withdrawal(1), &model.with_lists);
    let graph =
        rewrite_graph(&batches.each_ref().map(|it| (sent(schema, it), vec![0])), &[sent(schema, &list)]);
    let datasets: Vec<_> = batches.iter().chain([&list]).flat_map(|(_, batch)| &batch.planes).collect();
    let outputs = evaluate(&graph, |dataset, plane, chunk| datasets[dataset][chunk][plane].clone());
    let filled =
        batches.iter_mut().flat_map(|(_, batch)| &mut batch.planes).filter(|chunks| !chunks.is_empty());
    filled.zip(outputs).for_each(|(chunks, planes)| *chunks = vec![planes]);

    for (hospital, batch) in &batches {
        let check = check_graph(schema, *hospital, &batch.sizes);
        assert!(
            evaluate(&check, |group, plane, chunk| batch.planes[group][chunk][plane].clone())[0][0].get(0)
        );
    }
    let mut anew = Snapshot::empty(&model.schema);
    anew.merge_lists(schema, &batches);
    anew.assert_holds(&model.rows);
}

fn remainder_without(
    model: &Model,
    snapshot: &Snapshot,
    hospital: u32,
    others: &[(u32, Batch)],
) -> Option<Remainder> {
    let timelines = Source { schema: &model.schema, sizes: &snapshot.sizes };
    let others = others.iter().map(|batch| sent(&model.with_lists, batch).source);
    Remainder::new(&model.schema, timelines, [hospital].into(), others)
}

#[test]
fn a_batch_is_withdrawn_without_reading_the_other_hospitals_batches() {
    let in_blocks = [Capacity { key: "p".into(), block: 4, percent: 200, measured_at: 0 }];
    for (leaving, rows, capacities) in [(1, 100, &[][..]), (3, 100, &[]), (2, 7000, &in_blocks)] {
        let mut model =
            Model::new(Schema::parse(DDL, HOSPITALS).unwrap().with_capacities(capacities).unwrap());
        let [one, other] = [leaving % HOSPITALS + 1, (leaving + 1) % HOSPITALS + 1];
        let others =
            [model.correction(one, rows, 0), model.correction(other, rows, 0), model.correction(one, 9, 30)];
        let mut own = vec![model.correction(leaving, rows / 2, 0), model.correction(leaving, 20, 20)];
        // Its rows come back, and so do those that it has deleted.
        let before = model.rows.clone();
        let withdrawn = [model.correction(leaving, 40, 30)];
        let mut snapshot = Snapshot::empty(&model.schema);
        [&others[..], &own, &withdrawn]
            .iter()
            .for_each(|night| snapshot.merge_lists(&model.with_lists, night));
        if !capacities.is_empty() {
            snapshot.pack();
        }
        model.rows = before;

        assert!(remainder_without(&model, &snapshot, one, &withdrawn).is_none(), "too little stays");
        let remainder = remainder_without(&model, &snapshot, leaving, &others).unwrap();
        own.extend([model.correction(other, 15, 15), model.withdrawal(one)]);
        snapshot.merge_with_remainder(&model.with_lists, Some(&remainder), &own);
        snapshot.assert_holds(&model.rows);

        let mut anew = Snapshot::empty(&model.schema);
        anew.merge_lists(&model.with_lists, &Vec::from_iter(others.into_iter().chain(own)));
        assert_eq!(snapshot.sizes.table_rows, anew.sizes.table_rows);
    }
}

#[test]
fn rows_that_do_not_name_their_sender_leave_no_remainder() {
    let mut model =
        Model::new(Schema::parse(&DDL.replace("20), hospital_id INT)", "20))"), HOSPITALS).unwrap());
    let batches = [1, 2, 3].map(|hospital| model.correction(hospital, 50, 0));
    let mut snapshot = Snapshot::empty(&model.schema);
    snapshot.merge_lists(&model.with_lists, &batches);
    assert!(remainder_without(&model, &snapshot, 1, &batches[1..]).is_none());
}
