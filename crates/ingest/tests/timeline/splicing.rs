//! Long histories of spliced nights. After each, the timeline and every structure must be just what a full sort gives.

use std::collections::HashSet;
use std::panic::{AssertUnwindSafe, catch_unwind};

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use test_case::test_case;
use trefoil_bits::Plane;
use trefoil_circuits::sort::Rows;
use trefoil_gates::plain::Bench;
use trefoil_gates::rows::{PairRule, RowOp};
use trefoil_gates::{Origin as Read, Shape, Wire};
use trefoil_ingest::{Corrections, Merge, Source, Stamp, batch_sizes, merge_into, padded, sizes_after};
use trefoil_schema::{Order, Schema, Sizes};
use trefoil_structures::{Night, Side};

use crate::correcting::{Sent, in_the_clear, run, send_lists};
use crate::merging::Snapshot;
use crate::{HOSPITALS, TIDEWATER};

/// Few values, among them zeros and NULLs, so that rows tie in every way with each other and with the padding.
const CROWDED: &str = "
    CREATE TABLE people (person INT CHECK (person BETWEEN 0 AND 40), hospital_id INT, age INT CHECK (age BETWEEN 0 AND 7));
    CREATE TABLE visits (person INT CHECK (person BETWEEN 0 AND 40), hospital_id INT,
                         day DATE CHECK (day BETWEEN '2020-12-30' AND '2021-01-02'),
                         ward INT NOT NULL CHECK (ward IN (0, 1, 200)), bed INT NOT NULL CHECK (bed IN (0, 1, 2, 90)),
                         kind VARCHAR(1) NOT NULL CHECK (kind IN ('a', 'b', 'c')));
    CREATE INDEX by_person ON people (person); CREATE INDEX ON visits (person, day);
    CREATE INDEX ON visits (ward); CREATE INDEX ON visits (kind, bed); CREATE INDEX ON visits (bed, kind, ward);
    COMMENT ON TABLE people IS 'trefoil: key (age)'; COMMENT ON TABLE visits IS 'trefoil: key (ward, bed, kind)';
    COMMENT ON TABLE visits IS 'trefoil: cap kind (a 90%)';
    COMMENT ON INDEX by_person IS 'trefoil: store people, visits (bed) WHERE kind = ''a''; store people';";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Change {
    Rows,
    Updates,
    Deletions,
    Patients,
    Refresh,
    Schema,
}

struct History {
    rng: StdRng,
    sent: Vec<Sent>,
    turns: usize,
    snapshot: Snapshot,
    chunk_len: usize,
}

impl History {
    /// Merges one batch of each of some `hospitals`, with so many rows, deletions and patients. Returns whether that has
    /// kept any structure up.
    fn merge(&mut self, schema: &Schema, hospitals: &[u32], sizes: [usize; 3], is_refresh: bool) -> bool {
        let leaving = Vec::from_iter(
            self.sent.extract_if(.., |it| is_refresh && hospitals.contains(&it.stamp.hospital)),
        );
        let earlier = self.sent.len();
        for &hospital in hospitals {
            let sent = send_lists(&mut self.rng, schema, &self.sent, hospital, sizes);
            self.sent.push(Sent { stamp: Stamp { hospital, turn: self.turns }, ..sent });
            self.turns += 1;
        }
        let night = Vec::from_iter(&self.sent[earlier..]);
        let has_two_of_one = matches!(hospitals, [one, other] if one == other);
        let corrections = Corrections {
            stamps: night.iter().map(|sent| Some(sent.stamp).filter(|_| has_two_of_one)).collect(),
            lists: night.iter().map(|sent| sent.stamped()).collect(),
            leaving: leaving.iter().map(Sent::stamped).collect(),
            staying: self.sent[..earlier].iter().map(|sent| sent.stamped().0).collect(),
            has_part: false,
        };
        let old = Some(Source { schema: &self.snapshot.schema, sizes: &self.snapshot.sizes });
        let batches = Vec::from_iter(night.iter().map(|sent| sent.stamped().0));
        let sizes = sizes_after(schema, old, &batches, &corrections);
        let table_groups =
            Sizes::with_chunk_len(schema, sizes.table_rows.clone(), |_| self.chunk_len).table_groups;
        let sizes = Sizes { table_groups, ..sizes }.with_every_structure(schema);
        let merge = merge_into(schema, sizes, old, &batches, &corrections);
        let keeps_up = merge.reads_structures;
        run(&mut self.snapshot, schema, merge, &night, &night);
        self.snapshot.assert_holds(&in_the_clear(schema, &Vec::from_iter(&self.sent)));
        keeps_up
    }
}

fn loaded(schema: &Schema, seed: u64) -> History {
    let (rng, snapshot) = (StdRng::seed_from_u64(seed), Snapshot::empty(schema));
    let mut history = History { rng, sent: Vec::new(), turns: 0, snapshot, chunk_len: 512 };
    history.merge(schema, &[1, 2, 3], [300, 0, 0], false);
    history
}

/// A change of schema takes the next of the `ddls`.
fn check_history(ddls: &[String], nights: usize, seed: u64) {
    let schemas = Vec::from_iter(ddls.iter().map(|ddl| Schema::parse(ddl, HOSPITALS).unwrap()));
    let (mut history, mut version) = (loaded(&schemas[0], seed), 0);
    for night in 0..nights {
        use Change::*;
        let all = [Rows, Rows, Rows, Updates, Updates, Updates, Deletions, Patients, Refresh, Schema];
        let change = *all.choose(&mut history.rng).unwrap();
        let (rows, hospitals) =
            (history.rng.random_range(1..=16), [history.rng.random_range(1..=HOSPITALS), 2]);
        let hospitals = &hospitals[..if change == Refresh { 1 } else { history.rng.random_range(1..=2) }];
        let sizes = match change {
            Rows | Schema => [rows, 0, 0],
            Updates => [rows, 2, 0],
            Deletions => [0, 2, 0],
            Patients => [rows % 2, 0, 1],
            Refresh => [[rows, 300][night % 2], 0, 0],
        };
        version = (version + usize::from(change == Schema)).min(schemas.len() - 1);
        let is_long = history.snapshot.sizes.table_groups[0].rows >= 800;
        println!("night {night}: {change:?} of {hospitals:?}");
        let keeps_up = history.merge(&schemas[version], hospitals, sizes, change == Refresh);
        match change {
            Rows | Updates | Deletions | Patients => assert!(keeps_up || !is_long),
            Refresh => assert!(!keeps_up, "a refresh sorts in full"),
            Schema => {}
        }
        history.chunk_len = if night == nights / 2 { 1024 } else { history.chunk_len };
    }
}

fn check_crowded_history(seed: u64) {
    let indexed = format!("{CROWDED} CREATE INDEX ON visits (bed, ward);");
    check_history(&[CROWDED.into(), indexed.clone(), indexed.replace("AND 40", "AND 90")], 30, seed);
}

#[test]
fn a_long_history_of_crowded_rows_equals_a_full_sort() {
    check_crowded_history(0);
}

#[test]
fn another_long_history_of_crowded_rows_equals_a_full_sort() {
    check_crowded_history(std::env::var("SEED").map_or(1, |seed| seed.parse().unwrap()));
}

#[test]
fn a_history_of_tidewater_equals_a_full_sort() {
    check_history(&[TIDEWATER.into(), TIDEWATER.replace("'TH')),", "'TH', 'ZZ')),")], 10, 2);
}

/// Each patient has many rows, in every order and set. The lists come alone, with rows, and with updates.
#[test_case(CROWDED.into(); "by the key of the timeline")]
#[test_case(by_bed(""); "by a sort")]
#[test_case(by_bed("CREATE INDEX ON visits (person); CREATE INDEX ON people (person);"); "by a stored order")]
fn withdrawn_patients_leave_no_trace_in_the_structures_that_are_kept_up(ddl: String) {
    let schema = Schema::parse(&ddl, HOSPITALS).unwrap();
    let mut history = loaded(&schema, 3);
    let rows = |history: &History| in_the_clear(&schema, &Vec::from_iter(&history.sent)).concat().len();
    let before = rows(&history);
    for (hospitals, sizes) in [
        (&[1][..], [0, 0, 1]),
        (&[2, 3], [0, 0, 12]),
        (&[1, 3], [5, 0, 3]),
        (&[2, 2], [5, 2, 3]),
        (&[1], [0, 0, 100]),
    ] {
        assert!(history.merge(&schema, hospitals, sizes, false), "{sizes:?} of {hospitals:?}");
    }
    assert!(rows(&history) < before * 2 / 3, "the lists have named few rows");
}

/// The tables are stored by another column than the patient.
fn by_bed(indexes: &str) -> String {
    format!(
        "CREATE TABLE people (person INT CHECK (person BETWEEN 0 AND 40), hospital_id INT, bed INT NOT NULL CHECK (bed BETWEEN 0 AND 7));
         CREATE TABLE visits (person INT CHECK (person BETWEEN 0 AND 40), hospital_id INT, bed INT NOT NULL CHECK (bed BETWEEN 0 AND 7),
                              ward INT NOT NULL CHECK (ward IN (0, 1, 200)));
         CREATE INDEX ON people (bed); CREATE INDEX ON visits (bed); CREATE INDEX ON visits (ward); {indexes}
         COMMENT ON COLUMN people.person IS 'trefoil: patient'; COMMENT ON COLUMN visits.person IS 'trefoil: patient';
         COMMENT ON TABLE people IS 'trefoil: key (person)'; COMMENT ON TABLE visits IS 'trefoil: key (ward, bed)';"
    )
}

/// A fault of the program has left padding among the rows, or has made rows of the padding up to one beyond the bound.
#[test]
fn a_timeline_that_is_out_of_order_stops_the_night() {
    let schema = Schema::parse(CROWDED, HOSPITALS).unwrap();
    let (layout, rows) =
        (&schema.table_groups[0].layout, loaded(&schema, 0).snapshot.sizes.table_groups[0].rows);
    let tag = layout.tables[1].tag;
    type Fault<'a> = &'a dyn Fn(usize, &Plane, usize) -> bool;
    let faults: [Fault<'_>; 2] = [&|_, plane, row| row != 700 && plane.get(row), &|number, plane, row| {
        if (1700..=rows).contains(&row) { number == tag } else { plane.get(row) }
    }];
    for fault in faults {
        let night = || {
            let mut history = loaded(&schema, 0);
            for (number, plane) in history.snapshot.table_groups[0].iter_mut().enumerate() {
                *plane = Plane::from_fn(plane.len(), |row| fault(number, plane, row));
            }
            history.merge(&schema, &[1], [1, 0, 0], false)
        };
        let panic = catch_unwind(AssertUnwindSafe(night)).expect_err("it stops");
        assert_eq!(panic.downcast_ref(), Some(&"the opened places are no permutation"));
    }
}

/// The old rows are sound, so only the last of the three checks can see it. The fault is in the key of the added row.
#[test]
fn a_row_that_would_follow_padding_stops_the_night() {
    let schema =
        Schema::parse("CREATE TABLE t (k INT NOT NULL CHECK (k BETWEEN 0 AND 3)); CREATE INDEX ON t (k);", 1)
            .unwrap();
    // A key's third bit is the flag of padding.
    let splice = |added_key: u128| {
        let mut bench = Bench::default();
        let mut side = |len, keys: &[u128]| {
            let (shape, padded) = (Shape::single(len), [keys, &vec![4; len - keys.len()]].concat());
            let (key, stays) = (bench.number(shape, 3, &padded), bench.bit(shape, |row| row < keys.len()));
            Side { rows: Rows { shape, payload: key[..2].into(), key }, len: 64, stays }
        };
        let (sides, to) = ([side(128, &[0, 1, 3]), side(64, &[added_key])], Shape::single(256));
        let first_of_key = bench.bit(Shape::single(128), |row| row < 4);
        let night = Night::new(&mut bench.circuit, &schema.table_groups[0].layout, sides, first_of_key, to);
        let keys = night.planes(&mut bench.circuit, &[0, 1], Wire::ZERO);
        bench.run(&[(to, keys)]).remove(0)
    };
    assert_eq!(splice(2)[..5], [0, 1, 2, 3, 0]);
    let panic = catch_unwind(AssertUnwindSafe(|| splice(5))).expect_err("it stops");
    assert_eq!(panic.downcast_ref(), Some(&"the opened places are no permutation"));
}

/// The merge of a batch with so many rows of each table into 75 million.
fn night_at_full_size(was: &Schema, now: &Schema, rows: usize) -> (Sizes, Merge) {
    let old = Sizes::new(was, vec![6_000_000, 60_000_000, 9_000_000]);
    let batch = batch_sizes(now, &[padded(rows); 3]).unwrap();
    let merge = trefoil_ingest::merge_graph(
        now,
        Source { schema: was, sizes: &old },
        &[Source { schema: now, sizes: &batch }],
    );
    (old, merge)
}

fn sorts_in_full(merge: &Merge) -> usize {
    merge
        .unfinished
        .iter()
        .filter(|&&it| matches!(merge.sizes.structures[it].order, Order::Sorted { .. }))
        .count()
}

#[test]
fn public_sizes_alone_choose_between_a_splice_and_a_sort() {
    let schema = Schema::parse(TIDEWATER, 18).unwrap();
    let [(_, few), (_, many)] = [15_000, 400_000].map(|rows| night_at_full_size(&schema, &schema, rows));
    // The order by the hospital is one pass of counting.
    assert_eq!((few.reads_structures, sorts_in_full(&few)), (true, 1));
    assert_eq!((many.reads_structures, sorts_in_full(&many)), (false, many.sizes.orders_of(0).count()));
}

#[test]
fn no_two_moves_of_a_night_share_a_seed() {
    let schema = Schema::parse(TIDEWATER, 18).unwrap();
    let (_, merge) = night_at_full_size(&schema, &schema, 15_000);
    let ops = || merge.graph.stages.iter().flat_map(|stage| stage.program.row_ops());
    let seeds = HashSet::<_>::from_iter(
        ops().filter(|op| matches!(op, RowOp::ByPair { rule: PairRule::Seed { .. }, .. })),
    );
    let opened = ops().filter(|op| matches!(op, RowOp::ByPair { rule: PairRule::Places(_), .. })).count();
    assert!(opened > 20 && seeds.len() == 2 * opened, "{} seeds for {opened} moves", seeds.len());
}

#[test]
fn a_move_of_another_version_is_not_kept_up() {
    let schema = Schema::parse(TIDEWATER, 18).unwrap();
    let (mut old, _) = night_at_full_size(&schema, &schema, 100);
    old.structures.iter_mut().filter_map(|it| it.moves.as_mut()).for_each(|moves| moves.version += 1);
    let batch = batch_sizes(&schema, &[16; 3]).unwrap();
    let [old_source, new] = [&old, &batch].map(|sizes| Source { schema: &schema, sizes });
    let merge = trefoil_ingest::merge_graph(&schema, old_source, &[new]);
    assert_eq!(sorts_in_full(&merge), merge.sizes.orders_of(0).count());
    // The batch's one dataset lies between the old timeline and its structures.
    let moves = Vec::from_iter(old.structures.iter().filter_map(|it| Some(it.moves?.dataset + 1)));
    let mut reads =
        merge.graph.stages.iter().flat_map(|stage| &stage.inputs).flat_map(|input| &input.origins);
    assert!(!reads.any(|read| matches!(read, Read::Stored { dataset, .. } if moves.contains(dataset))));
}
