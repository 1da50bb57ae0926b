//! Merges against the reference timeline, and the reference against the rows that went in.

use std::any::Any;
use std::collections::BTreeSet;

use trefoil_bits::Plane;
use trefoil_gates::plain::evaluate;
use trefoil_gates::{Circuit, Shape};
use trefoil_ingest::{
    BATCHES_IN_LAST_JOB, BATCHES_PER_JOB, Batch, BatchBuilder, Corrections, Merge, Origin, Source, Timeline,
    corrected_graph, derived_plane, merge_graph, next_part, part_graph, structure_planes,
};
use trefoil_schema::{Extent, Moves, Schema, Sizes, Structure};
use trefoil_structures::Clustered;

use crate::decode::{self, Row};
use crate::{HOSPITALS, Tables, random_batch, schemas};

/// A snapshot, with the chunks of each plane joined.
pub struct Snapshot {
    pub schema: Schema,
    pub sizes: Sizes,
    pub table_groups: Vec<Vec<Plane>>,
}

impl Snapshot {
    pub fn empty(schema: &Schema) -> Snapshot {
        let table_groups = vec![Vec::new(); schema.table_groups.len()];
        Snapshot { schema: schema.clone(), sizes: Sizes::empty(schema), table_groups }
    }

    pub fn merge(&mut self, batches: &[Batch]) {
        let schema = self.schema.clone();
        self.merge_under(&schema, &batches.iter().map(|batch| (&schema, batch)).collect::<Vec<_>>());
    }

    /// Moves on to `schema`, and adds batches that each have a schema of their own.
    pub fn merge_under(&mut self, schema: &Schema, batches: &[(&Schema, &Batch)]) {
        let sources: Vec<Source> =
            batches.iter().map(|&(schema, batch)| Source { schema, sizes: &batch.sizes }).collect();
        let merge = merge_graph(schema, Source { schema: &self.schema, sizes: &self.sizes }, &sources);
        self.run(schema, merge, &batches.iter().flat_map(|(_, batch)| &batch.planes).collect::<Vec<_>>());
    }

    pub fn chunk(&self, dataset: usize, plane: usize, chunk: usize) -> Plane {
        let len = self.sizes.extents().nth(dataset).unwrap().len;
        self.table_groups[dataset][plane].slice(chunk * len, len)
    }

    pub fn run(&mut self, schema: &Schema, merge: Merge, raw: &[&Vec<Vec<Plane>>]) {
        let read = |dataset: usize, plane: usize, chunk: usize| match dataset
            .checked_sub(self.sizes.table_groups.len())
        {
            Some(number) if number < raw.len() => raw[number][chunk][plane].clone(),
            Some(_) if merge.reads_structures => self.chunk(dataset - raw.len(), plane, chunk),
            Some(_) => panic!("the job has no dataset {dataset}"),
            None => self.chunk(dataset, plane, chunk),
        };
        let outputs = evaluate(&merge.graph, read);
        let planes = |origin: &Origin| match *origin {
            Origin::Empty => Vec::new(),
            Origin::Unchanged(earlier) => self.table_groups[earlier].clone(),
            Origin::Output(number) => outputs[number].clone(),
        };
        let table_groups = merge.origins.iter().map(planes).collect();
        let finishing = merge.finishing(schema);
        *self = Snapshot { schema: schema.clone(), sizes: merge.sizes, table_groups };
        finishing.into_iter().for_each(|job| self.run(schema, job, &[]));
    }

    fn reference(schema: &Schema, tables: &Tables, block: usize) -> Snapshot {
        let timeline = Timeline::from_rows(schema, tables, 3, 1 << 10).unwrap().in_blocks(schema, block);
        let timeline = if block > 1 { timeline.without_structures() } else { timeline };
        let table_group = |table_group: usize| {
            let planes = 0..timeline.planes(table_group);
            let chunk =
                |chunk| planes.clone().map(|plane| timeline.plane(table_group, plane, chunk)).collect();
            decode::joined(
                &(0..timeline.sizes.extents().nth(table_group).unwrap().chunks)
                    .map(chunk)
                    .collect::<Vec<_>>(),
            )
        };
        Snapshot {
            schema: schema.clone(),
            table_groups: (0..timeline.sizes.extents().count()).map(table_group).collect(),
            sizes: timeline.sizes.clone(),
        }
    }

    pub fn assert_holds(&self, tables: &Tables) {
        let schema = &self.schema;
        let mut found = vec![Vec::new(); tables.len()];
        for ((table_group, planes), extent) in
            schema.table_groups.iter().zip(&self.table_groups).zip(&self.sizes.table_groups)
        {
            let layout = &table_group.layout;
            let rows = decode::rows(schema, layout, planes).expect("every bit stands for something");
            assert_eq!(rows.len(), extent.chunks * extent.len);
            assert!(rows[extent.rows..].iter().all(Option::is_none));
            assert!(layout.key.is_none() || decode::is_in_order(&rows));
            let keys = BTreeSet::from_iter(rows.iter().flatten().map(|row| &row.key));
            assert!(keys.len() <= self.sizes.most_keys(schema.tables[layout.tables[0].table].table_group));
            let mut previous: Option<&Row> = None;
            for (place, row) in rows.iter().enumerate() {
                let pair = row.as_ref().zip(std::mem::replace(&mut previous, row.as_ref()));
                let is_same_key = pair.is_some_and(|(a, b)| a.key == b.key);
                assert!(layout.first_of_key.is_none_or(|plane| planes[plane].get(place) != is_same_key));
                let is_same = |plane: usize| planes[plane].get(place) == planes[plane].get(place - 1);
                let is_same_order =
                    is_same_key && layout.order.iter().flat_map(|f| f.sort_planes()).all(is_same);
                assert!(layout.first_of_order.is_none_or(|plane| planes[plane].get(place) != is_same_order));
            }
            for (derived_columns, plane) in layout.derived_planes().filter(|_| !rows.is_empty()) {
                assert!(
                    derived_plane(layout, planes, derived_columns).as_ref() == Some(&planes[plane]),
                    "{derived_columns:?}"
                );
            }
            rows.into_iter().flatten().for_each(|Row { table, values, .. }| found[table].push(values));
        }
        let mut expected = tables.clone();
        expected.iter_mut().chain(&mut found).for_each(|rows| rows.sort());
        assert!(found == expected, "the rows differ");
        for (set, rows) in (0..schema.table_groups.len()).flat_map(|group| self.sizes.sets_of(group)) {
            let plane =
                set.planes.binary_search(&schema.table_groups[rows.table_group].layout.overflow_plane());
            assert!(!self.table_groups[set.dataset][plane.unwrap()].get(0), "the set has lost rows");
        }
        for structure in &self.sizes.structures {
            let timeline = &self.table_groups[structure.table_group()];
            let expected = structure_planes(schema, &self.sizes, structure, timeline);
            let is_move = |dataset| structure.moves.is_some_and(|moves| moves.dataset == dataset);
            assert!(
                expected
                    .iter()
                    .all(|(&dataset, planes)| is_move(dataset) || self.table_groups[dataset] == *planes),
                "{structure:?}"
            );
            // Each job has other seeds, so two moves are alike if they take the rows to the same places.
            if let Some(moves) = structure.moves {
                let [own, due] = [&self.table_groups[moves.dataset], &expected[&moves.dataset]];
                assert!(self.origins_by(structure, own) == self.origins_by(structure, due), "{structure:?}");
            }
            let counts =
                trefoil_structures::open(&mut Circuit::new(), schema, &self.sizes, structure).plane_counts();
            let stored =
                structure.datasets(&self.sizes).into_iter().map(|(it, _)| self.table_groups[it].len());
            assert!(stored.eq(counts), "{structure:?}");
            if let Some(table) = structure.projected_table() {
                self.assert_switches_lead_there(structure, table);
            }
        }
    }

    /// The numbers of the timeline's rows, after a structure's move whose dataset has these `planes`.
    fn origins_by(&self, structure: &Structure, planes: &[Plane]) -> Vec<Vec<Plane>> {
        let (extent, mut c) = (self.sizes.table_groups[structure.table_group()], Circuit::new());
        let shape = Shape::new(extent.chunks, extent.len);
        let numbers = Vec::from_iter((0..shape.rows().ilog2() + 1).map(|bit| c.row_index_bit(shape, bit)));
        let structure = &Structure { switches: None, ..structure.clone() };
        let stored = trefoil_structures::open(&mut c, &self.schema, &self.sizes, structure);
        let moved = match (&*stored as &dyn Any).downcast_ref::<Clustered>() {
            Some(index) => index.load(&mut c).moved(&mut c, &numbers).into_values().collect(),
            None => stored.way(&mut c).unwrap().forward(&mut c, &numbers),
        };
        let read = |dataset, plane: usize, chunk: usize| match structure.moves {
            Some(moves) if moves.dataset == dataset => {
                let len = Moves::extent(extent).len;
                planes[plane].slice(chunk * len, len)
            }
            _ => self.chunk(dataset, plane, chunk),
        };
        evaluate(&c.finish(&[(stored.shape(), moved)]), read)
    }

    /// A plane that takes the way to a projection arrives as its copy, and comes back in that table's rows alone.
    fn assert_switches_lead_there(&self, structure: &Structure, table: usize) {
        let (group, mut c) = (structure.table_group(), Circuit::new());
        let (layout, extent) = (&self.schema.table_groups[group].layout, self.sizes.table_groups[group]);
        let (stored, wide) = (
            trefoil_structures::open(&mut c, &self.schema, &self.sizes, structure),
            Shape::new(extent.chunks, extent.len),
        );
        let plane = *structure.planes.iter().rfind(|&&plane| plane < layout.batch_planes).unwrap();
        let [whole, tag] = [plane, layout.member(table).tag].map(|plane| c.stored(group, plane, wide));
        let (way, copy, own) =
            (stored.way(&mut c).unwrap(), stored.copy(&mut c, plane).unwrap(), c.and(tag, whole));
        let mut groups = Vec::new();
        // One wire takes the switches, and many take the stored move.
        for count in [1, 64] {
            let (there, back) =
                (way.forward(&mut c, &vec![whole; count])[0], way.back(&mut c, &vec![copy; count])[0]);
            groups.extend([(stored.shape(), vec![there, copy]), (wide, vec![back, own])]);
        }
        let graph = c.finish(&groups);
        for pair in evaluate(&graph, |dataset, plane, chunk| self.chunk(dataset, plane, chunk)) {
            assert!(pair[0] == pair[1], "the switches of table {table}");
        }
    }
}

#[test]
fn any_merge_takes_out_the_spare_rows_of_an_earlier_release() {
    for (schema, mut rng) in schemas() {
        let (old, _) = random_batch(&mut rng, &schema, 1, &[700, 2000]);
        let (new, batch) = random_batch(&mut rng, &schema, 2, &[0, 3]);
        let both: Tables = old.iter().zip(new).map(|(old, new)| [old.clone(), new].concat()).collect();
        for (batches, expected) in [(vec![], &old), (vec![batch], &both)] {
            let mut snapshot = Snapshot::reference(&schema, &old, 4);
            snapshot.merge(&batches);
            assert!(!snapshot.sizes.has_spare_rows());
            snapshot.assert_holds(expected);
        }
    }
}

/// Merges batches into a part, and gives that the form of a batch.
fn part_of(schema: &Schema, mut batches: Vec<Batch>) -> Batch {
    let sources: Vec<Source> = batches.iter().map(|batch| Source { schema, sizes: &batch.sizes }).collect();
    let Merge { graph, sizes, origins, .. } = part_graph(schema, &sources);
    let raw: Vec<_> = batches.iter().flat_map(|batch| &batch.planes).collect();
    let outputs = evaluate(&graph, |dataset, plane, chunk| raw[dataset][chunk][plane].clone());
    let chunks = |(origin, extent): (&Origin, &Extent)| {
        let Origin::Output(number) = *origin else { return Vec::new() };
        let chunk =
            |at| outputs[number].iter().map(|plane| plane.slice(at * extent.len, extent.len)).collect();
        (0..extent.chunks).map(chunk).collect()
    };
    let mut part = batches.remove(0);
    (part.planes, part.sizes) = (origins.iter().zip(&sizes.table_groups).map(chunks).collect(), sizes);
    part
}

#[test]
fn parts_and_parts_of_parts_merge_like_batches() {
    for (schema, mut rng) in schemas() {
        let mut all: Tables = vec![Vec::new(); schema.tables.len()];
        let [a, b, c, d, e] = [&[40, 0][..], &[0], &[300, 7], &[9000, 11_000], &[1]].map(|counts| {
            let (tables, batch) = random_batch(&mut rng, &schema, 1, counts);
            all.iter_mut().zip(tables).for_each(|(all, rows)| all.extend(rows));
            batch
        });
        let part = part_of(&schema, vec![part_of(&schema, vec![a, b, c]), d]);
        let mut snapshot = Snapshot::empty(&schema);
        snapshot.merge(&[part, e]);
        snapshot.assert_holds(&all);
    }
}

#[test]
fn no_job_has_too_many_batches_and_a_large_one_is_merged_once() {
    const LARGE: usize = 1 << 40;
    for count in [0, BATCHES_IN_LAST_JOB - 1, BATCHES_IN_LAST_JOB, 2 * BATCHES_PER_JOB, 110_000] {
        let (mut batches, mut moved) = ([vec![LARGE], vec![1; count]].concat(), 0);
        while let Some(part) = next_part(&mut batches, BATCHES_IN_LAST_JOB, |&rows| rows) {
            assert!((2..=BATCHES_PER_JOB).contains(&part.len()));
            moved += part.iter().sum::<usize>();
            batches.push(part.iter().sum());
        }
        assert!(batches.len() <= BATCHES_IN_LAST_JOB && moved <= 2 * count);
        assert_eq!(batches.iter().sum::<usize>(), LARGE + count);
    }
}

#[test]
fn loads_and_nights_add_up() {
    let nights: [&[&[usize]]; 5] = [
        &[&[0, 0, 5, 0, 0, 0]],
        &[&[40], &[0], &[1, 0], &[300, 7], &[16]],
        &[&[0]],
        &[&[9000, 3000], &[4000, 11_000, 0]],
        &[&[2], &[3]],
    ];
    for (schema, mut rng) in schemas() {
        let mut snapshot = Snapshot::empty(&schema);
        let mut all: Tables = vec![Vec::new(); schema.tables.len()];
        for night in nights {
            let mut batches = Vec::new();
            for (counts, hospital) in night.iter().zip((1..=HOSPITALS).cycle()) {
                let (tables, batch) = random_batch(&mut rng, &schema, hospital, counts);
                all.iter_mut().zip(tables).for_each(|(all, rows)| all.extend(rows));
                batches.push(batch);
            }
            snapshot.merge(&batches);
            snapshot.assert_holds(&all);
            Snapshot::reference(&schema, &all, 1).assert_holds(&all);
        }
    }
}

#[test]
fn many_large_batches_are_sorted_together_in_a_job_with_seeds() {
    let ddl =
        "CREATE TABLE t (person SMALLINT, day DATE, is_urgent BOOLEAN); CREATE INDEX ON t (person, day);";
    let ([(_, mut rng), _], schema) = (schemas(), Schema::parse(ddl, HOSPITALS).unwrap());
    let (tables, batches): (Vec<_>, Vec<_>) = [300_000, 1, 250_000, 260_000, 240_000]
        .map(|rows| random_batch(&mut rng, &schema, 1, &[rows]))
        .into_iter()
        .unzip();
    let sources = Vec::from_iter(batches.iter().map(|batch| Source { schema: &schema, sizes: &batch.sizes }));
    let mut snapshot = Snapshot::empty(&schema);
    let [merged, sorted] = [false, true].map(|has_part| {
        let (old, corrections) = (
            Source { schema: &schema, sizes: &snapshot.sizes },
            Corrections { has_part, ..Default::default() },
        );
        corrected_graph(&schema, Some(old), &sources, &corrections)
    });
    assert_eq!([&merged, &sorted].map(|it| it.graph.cost().moves.rows > 0), [false, true]);
    snapshot.run(&schema, sorted, &Vec::from_iter(batches.iter().flat_map(|batch| &batch.planes)));
    snapshot.assert_holds(&vec![tables.concat().concat()]);
}

#[test]
fn a_night_merges_into_a_timeline_of_many_tasks() {
    let [(schema, mut rng), _] = schemas();
    let mut snapshot = Snapshot::empty(&schema);
    let mut all: Tables = vec![Vec::new(); 3];
    for counts in [[1000, 2000, 262_000], [10, 100, 100]] {
        let (tables, batch) = random_batch(&mut rng, &schema, 1, &counts);
        all.iter_mut().zip(tables).for_each(|(all, rows)| all.extend(rows));
        snapshot.merge(&[batch]);
    }
    assert!(snapshot.sizes.structures.iter().filter_map(Structure::projected_table).eq([0, 1]));
    snapshot.assert_holds(&all);
}

#[test]
fn each_merge_stores_the_orders_that_the_indexes_ask_for() {
    const TABLES: &str = "
        CREATE TABLE visits (person INT NOT NULL, day SMALLINT, visit SMALLINT NOT NULL, is_urgent BOOLEAN);
        CREATE TABLE fills (person INT NOT NULL, is_new BOOLEAN, visit SMALLINT);
        CREATE INDEX ON visits (person, day); CREATE INDEX ON fills (person);
        CREATE INDEX ON visits (visit); CREATE INDEX ON fills (person, visit);";
    let ([(_, mut rng), _], schema) = (schemas(), Schema::parse(TABLES, HOSPITALS).unwrap());
    let (mut snapshot, mut all): (_, Tables) = (Snapshot::empty(&schema), vec![Vec::new(); 2]);
    for (counts, orders) in [([100, 10], 0), ([262_000, 2000], 1)] {
        let (tables, batch) = random_batch(&mut rng, &schema, 1, &counts);
        all.iter_mut().zip(tables).for_each(|(all, rows)| all.extend(rows));
        snapshot.merge(&[batch]);
        assert_eq!(snapshot.sizes.orders_of(0).count(), orders);
        snapshot.assert_holds(&all);
    }
    let with_another = format!("{TABLES} CREATE INDEX ON visits (is_urgent, day);");
    snapshot.merge_under(&Schema::parse(&with_another, HOSPITALS).unwrap(), &[]);
    assert_eq!(snapshot.sizes.orders_of(0).count(), 2);
    snapshot.assert_holds(&all);
}

#[test]
fn the_order_of_the_rows_leaves_no_trace() {
    for (schema, mut rng) in schemas() {
        let (tables, batch) = random_batch(&mut rng, &schema, 1, &[500]);
        let mut builder = BatchBuilder::new(&schema, 1);
        for (table, rows) in tables.iter().enumerate().rev() {
            rows.iter().rev().for_each(|row| builder.push(table, row).unwrap());
        }
        assert_eq!(builder.finish().unwrap().planes, batch.planes);
    }
}

#[test]
fn a_move_of_another_version_is_not_taken() {
    let schema = Schema::parse(include_str!("../../../../workload/schema.sql"), 18).unwrap();
    let sizes = Sizes::new(&schema, vec![6_000_000, 60_000_000, 9_000_000]);
    for structure in sizes.structures.iter().filter(|it| it.moves.is_some()) {
        let can_move = |version| {
            let moves = structure.moves.map(|moves| Moves { version, ..moves });
            let (structure, mut c) =
                (Structure { switches: None, moves, ..structure.clone() }, Circuit::new());
            let stored = trefoil_structures::open(&mut c, &schema, &sizes, &structure);
            let index = (&*stored as &dyn Any).downcast_ref::<Clustered>();
            index.map_or_else(|| stored.way(&mut c).is_some(), Clustered::can_move)
        };
        let own = structure.moves.unwrap().version;
        assert_eq!([own, own + 1].map(can_move), [true, false], "{structure:?}");
    }
}
