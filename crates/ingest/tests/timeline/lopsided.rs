//! A merge's tasks follow its rows, however unequal its tables are. See journal/bugs/X5050 and X5051.

use rand::SeedableRng;
use rand::rngs::StdRng;
use trefoil_ingest::{Corrections, Merge, Source, Stamp, corrected_graph, padded};
use trefoil_schema::{List, Schema, Sizes, WITHDRAWN_PATIENTS};

use crate::correcting::{Sent, in_the_clear, merge, send_lists};
use crate::merging::Snapshot;
use crate::{HOSPITALS, TIDEWATER};

const LARGE: usize = 1_100_000;
const SMALL: [usize; 3] = [10, 2000, 20_000];
/// A load of so many rows has about a thousand tasks.
const MAX_TASKS: usize = 4000;
const MAX_PLAN_BYTES: u64 = 100 << 20;

fn encounters(schema: &Schema, rows: usize) -> Sizes {
    Sizes::new(schema, vec![0, padded(rows), 0])
}

/// A batch that has only a list, of patients or else of encounters.
fn list(schema: &Schema, entries: usize, of_patients: bool) -> Sizes {
    let is_it = |list: &List| {
        if of_patients {
            list.name == WITHDRAWN_PATIENTS
        } else {
            list.targets == [(1, schema.tables[1].row_key.clone())]
        }
    };
    let lists = schema.lists().into_iter().map(|list| if is_it(&list) { padded(entries) } else { 0 });
    let sizes = Sizes::new(&schema.with_lists(), [0; 3].into_iter().chain(lists).collect());
    assert!(sizes.table_rows.iter().sum::<usize>() >= entries);
    sizes
}

#[track_caller]
fn assert_is_small(what: &str, merge: Merge) {
    let (tasks, bytes) = (merge.graph.tasks().count(), merge.graph.memory_bytes());
    assert!(tasks <= MAX_TASKS && bytes <= MAX_PLAN_BYTES, "{what}: {tasks} tasks in {bytes} bytes");
}

#[test]
fn a_large_batch_leaves_a_small_timeline_in_few_tasks() {
    let schema = &Schema::parse(TIDEWATER, HOSPITALS).unwrap();
    let (source, stamp) = (|sizes| Source { schema, sizes }, Stamp { hospital: 1, turn: 0 });
    let sizes = SMALL
        .map(|rows| (encounters(schema, rows), Sizes::new(schema, vec![0, padded(LARGE) + padded(rows), 0])));
    let large = encounters(schema, LARGE);
    for ((small, old), is_replaced) in sizes.iter().flat_map(|sizes| [(sizes, false), (sizes, true)]) {
        let batches = Vec::from_iter(is_replaced.then(|| source(small)));
        let corrections = Corrections {
            stamps: vec![None; batches.len()],
            leaving: vec![(source(&large), stamp)],
            staying: vec![source(small)],
            ..Corrections::default()
        };
        let what = format!("{:?} stay, and it is replaced: {is_replaced}", small.table_rows);
        assert_is_small(&what, corrected_graph(schema, Some(source(old)), &batches, &corrections));
    }
}

#[test]
fn a_long_list_meets_a_small_night_or_a_small_timeline_in_few_tasks() {
    let schema = &Schema::parse(TIDEWATER, HOSPITALS).unwrap();
    let (source, stamp) = (|sizes| Source { schema, sizes }, Stamp { hospital: 1, turn: 0 });
    let (lists, sizes) =
        ([true, false].map(|it| list(schema, LARGE, it)), SMALL.map(|it| encounters(schema, it)));
    for (list, small) in lists.iter().flat_map(|list| sizes.iter().map(move |small| (list, small))) {
        let what = format!("{:?} beside {:?}", list.table_rows, small.table_rows);
        let of_timeline =
            Corrections { lists: vec![(source(list), stamp.standing())], ..Corrections::default() };
        assert_is_small(&what, corrected_graph(schema, Some(source(small)), &[], &of_timeline));
        let of_night = Corrections { stamps: vec![Some(stamp)], ..of_timeline };
        assert_is_small(&what, corrected_graph(schema, None, &[source(small)], &of_night));
    }
}

/// The largest is spliced into, and the others go through the network.
#[test]
fn the_few_rows_that_stay_are_right_though_they_change_their_chunks() {
    let ddl = "CREATE TABLE t (person INT NOT NULL, hospital_id INT, id SMALLINT NOT NULL);
               CREATE INDEX ON t (person); COMMENT ON TABLE t IS 'trefoil: key (id)';";
    let (schema, mut rng) = (&Schema::parse(ddl, HOSPITALS).unwrap(), StdRng::seed_from_u64(1));
    for rows in [9000, 270_000] {
        let mut sent = Vec::<Sent>::new();
        for (hospital, sizes) in [(1, [rows, 0, 0]), (2, [20, 0, 0]), (1, [9, 0, 0]), (2, [0, 0, 9000])] {
            sent.push(send_lists(&mut rng, schema, &sent, hospital, sizes));
        }
        let ([large, small, replacement, list], mut snapshot) =
            (sent.as_array().unwrap(), Snapshot::empty(schema));
        merge(&mut snapshot, schema, &[large, small], &[], &[]);
        merge(&mut snapshot, schema, &[replacement], &[], &[large]);
        snapshot.assert_holds(&in_the_clear(schema, &[small, replacement]));
        merge(&mut snapshot, schema, &[], &[list], &[]);
        snapshot.assert_holds(&in_the_clear(schema, &[small, replacement, list]));
    }
}
