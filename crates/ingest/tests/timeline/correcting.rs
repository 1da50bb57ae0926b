//! Lists and withdrawals against rows in the clear: night by night, and anew from the raw batches.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use trefoil_gates::plain::evaluate;
use trefoil_ingest::{
    Batch, BatchBuilder, Corrections, KeyCheck, Merge, Source, Stamp, batch_sizes, corrected_graph, padded,
};
use trefoil_schema::{Datum, Domain, Schema, WITHDRAWN_PATIENTS};

use crate::evolution::random_value;
use crate::merging::Snapshot;
use crate::{HOSPITALS, TIDEWATER, Tables};

/// Keys of text and of dates, in and out of the timeline's order; a table with no key, and one with no index.
pub const KEYED: &str = "
    CREATE TABLE a (k VARCHAR(13) NOT NULL, at DATE NOT NULL CHECK (at BETWEEN '1999-12-30' AND '2004-03-01'),
                    hospital_id INT, flag BOOLEAN, PRIMARY KEY (at, hospital_id, k));
    CREATE TABLE b (k VARCHAR(13), hospital_id INT, n INT NOT NULL CHECK (n IN (-5, 1, 9)), m INT NOT NULL);
    CREATE TABLE c (k VARCHAR(13), at DATE, hospital_id SMALLINT NOT NULL);
    CREATE TABLE unsorted (id BIGINT PRIMARY KEY, hospital_id INT, at TIMESTAMP);
    CREATE INDEX ON a (k, at); CREATE INDEX ON b (k); CREATE INDEX ON c (k, at);
    COMMENT ON TABLE b IS 'trefoil: key (n)';";

pub struct Sent {
    pub schema: Schema,
    pub stamp: Stamp,
    /// Those of its lists too.
    pub tables: Tables,
    pub batch: Batch,
}

impl Sent {
    pub fn stamped(&self) -> (Source<'_>, Stamp) {
        (Source { schema: &self.schema, sizes: &self.batch.sizes }, self.stamp)
    }

    pub fn names(&self, table: usize, row: &[Datum]) -> bool {
        let lists = self.schema.lists().into_iter().zip(&self.tables[self.schema.tables.len()..]);
        lists.into_iter().any(|(list, entries)| {
            let is_named = |columns: &[usize], entry: &Vec<Datum>| {
                columns.iter().zip(entry).all(|(&at, value)| match (&row[at], value) {
                    (Datum::Text(own), Datum::Text(listed))
                        if self.schema.tables[table].columns[at].is_padded =>
                    {
                        own.trim_end_matches(' ') == listed.trim_end_matches(' ')
                    }
                    (own, listed) => own == listed,
                })
            };
            let mut targets = list.targets.iter().filter(|(target, _)| *target == table);
            targets.any(|(_, columns)| entries.iter().any(|entry| is_named(columns, entry)))
        })
    }
}

/// Patients withdraw with every other batch.
pub fn send(
    rng: &mut StdRng,
    schema: &Schema,
    earlier: &[Sent],
    hospital: u32,
    [rows, entries]: [usize; 2],
) -> Sent {
    send_lists(rng, schema, earlier, hospital, [rows, entries, earlier.len() % 2])
}

/// Half of its entries are the keys of earlier rows, of any hospital.
pub fn send_lists(
    rng: &mut StdRng,
    schema: &Schema,
    earlier: &[Sent],
    hospital: u32,
    [rows, entries, patients]: [usize; 3],
) -> Sent {
    let (with_lists, lists) = (schema.with_lists(), schema.lists());
    let (mut builder, mut tables) = (BatchBuilder::new(&with_lists, hospital), Tables::new());
    for (number, table) in with_lists.tables.iter().enumerate() {
        let list = number.checked_sub(schema.tables.len()).map(|list| &lists[list].targets[0]);
        tables.push(Vec::new());
        let entries = if table.name == WITHDRAWN_PATIENTS { patients } else { entries };
        for _ in 0..if list.is_some() { entries } else { rows } {
            let mut row =
                Vec::from_iter(table.columns.iter().map(|column| random_value(rng, column, hospital)));
            if let Some((table, columns)) = list.filter(|_| rng.random())
                && let Some(old) = earlier.choose(rng).and_then(|sent| sent.tables[*table].choose(rng))
            {
                row = columns.iter().map(|&column| old[column].clone()).collect();
            }
            for (value, column) in row.iter_mut().zip(&table.columns).filter(|(_, it)| it.is_padded) {
                if let (Datum::Text(text), &Domain::Text { bytes }) = (value, &column.domain) {
                    text.truncate(text.trim_end_matches(' ').len());
                    text.push_str(&" ".repeat(rng.random_range(0..=bytes - text.len())));
                }
            }
            tables[number].extend(builder.push(number, &row).is_ok().then_some(row));
        }
    }
    let stamp = Stamp { hospital, turn: earlier.len() };
    Sent { schema: schema.clone(), stamp, tables, batch: builder.finish().unwrap() }
}

pub fn in_the_clear(schema: &Schema, batches: &[&Sent]) -> Tables {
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

pub fn merge(
    snapshot: &mut Snapshot,
    schema: &Schema,
    batches: &[&Sent],
    lists: &[&Sent],
    leaving: &[&Sent],
) {
    let corrections = Corrections {
        stamps: batches.iter().map(|sent| Some(sent.stamp)).collect(),
        lists: lists.iter().map(|sent| sent.stamped()).collect(),
        leaving: leaving.iter().map(|sent| sent.stamped()).collect(),
        ..Corrections::default()
    };
    let (old, sources) = (
        Source { schema: &snapshot.schema, sizes: &snapshot.sizes },
        Vec::from_iter(batches.iter().map(|sent| sent.stamped().0)),
    );
    let merge = corrected_graph(schema, Some(old), &sources, &corrections);
    run(snapshot, schema, merge, batches, lists);
}

pub fn run(snapshot: &mut Snapshot, schema: &Schema, merge: Merge, batches: &[&Sent], lists: &[&Sent]) {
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
fn a_list_matches_a_char_however_either_is_padded() {
    let padded = KEYED.replace("VARCHAR(13)", "CHAR(13)").replace("id BIGINT", "id CHAR(3)");
    check_history(&[padded.clone(), padded.replace("ON a (k, at)", "ON a (at, k)")], 3, [30, 2]);
    let listed = "k CHAR(3) CHECK (k IN ('a', 'a ', 'a!', 'b  ', 'b', 'c', 'd', ' d', 'e', 'f'))";
    check_history(&[KEYED.replace("k VARCHAR(13)", listed)], 2, [30, 2]);
}

#[test]
fn rows_leave_the_narrowest_tables_and_wide_ones() {
    let narrow = "CREATE TABLE t (hospital_id INT, id INT PRIMARY KEY CHECK (id BETWEEN 1 AND 8)";
    check_history(&[format!("{narrow});")], 2, [300, 1]);
    let notes = String::from_iter((0..12).map(|n| format!(", note{n} VARCHAR(13)")));
    check_history(&[format!("{narrow}{notes});")], 2, [3000, 1]);
}

#[test]
fn a_list_of_patients_reaches_a_later_table_of_any_domain_and_names_nobody_else_there() {
    let numbers = ["BIGINT", "SMALLINT", "INT CHECK (k BETWEEN 3 AND 9)", "INT CHECK (k BETWEEN -4 AND 4)"];
    let texts = [
        "VARCHAR(13)",
        "CHAR(2)",
        "VARCHAR(2) CHECK (k IN ('a', 'b', 'é'))",
        "CHAR(9) CHECK (k IN ('', 'é', 'x y z'))",
    ];
    let table =
        |name, ty| format!("CREATE TABLE {name} (k {ty}); COMMENT ON COLUMN {name}.k IS 'trefoil: patient';");
    let mut rng = StdRng::seed_from_u64(9);
    for (before, now) in
        [numbers, texts].iter().flat_map(|all| all.iter().flat_map(|it| all.map(|now| (*it, now))))
    {
        let [old, new] = [table("a", before), table("a", before) + &table("b", now)]
            .map(|ddl| Schema::parse(&ddl, HOSPITALS).unwrap());
        for _ in 0..6 {
            let sent = send(&mut rng, &new, &[], 1, [30, 0]);
            let nothing = send(&mut rng, &old, &[], 1, [0, 0]);
            let mut list = send(&mut rng, &old, &[nothing], 1, [0, 0]);
            list.stamp = Stamp { hospital: 1, turn: 0 }.standing();
            let mut right = sent.tables[..2].to_vec();
            for (rows, table) in right.iter_mut().zip(&new.tables) {
                rows.retain(|row| match (&row[0], &list.tables[1][0][0]) {
                    (Datum::Text(own), Datum::Text(listed)) => {
                        let (column, listed) = (&table.columns[0], old.tables[0].columns[0].compared(listed));
                        column.compared(own) != column.compared(listed)
                    }
                    (own, listed) => own != listed,
                });
            }
            let mut snapshot = Snapshot::empty(&new);
            merge(&mut snapshot, &new, &[&sent], &[&list], &[]);
            snapshot.assert_holds(&right);
        }
    }
}

#[test]
fn a_timeline_of_many_chunks_is_corrected_by_shuffles() {
    let ddl = "CREATE TABLE t (person BIGINT NOT NULL, hospital_id INT, id INT PRIMARY KEY); CREATE INDEX ON t (person);";
    check_history(&[ddl.into()], 2, [40_000, 3]);
}

/// The second night is sorted anew, and the withdrawal merges only the keys.
#[test]
fn a_million_rows_move_once_when_some_go() {
    let ddl = "CREATE TABLE t (person SMALLINT NOT NULL, hospital_id INT, id SMALLINT NOT NULL);
               CREATE INDEX ON t (person); COMMENT ON TABLE t IS 'trefoil: key (id)';";
    check_history(&[ddl.into()], 2, [133_000, 1]);
}

/// Whether the last of the `sent` batches has a row with the key of another of its hospital's rows that stay.
fn last_repeats(schema: &Schema, sent: &[Sent]) -> bool {
    let own =
        Vec::from_iter(sent.iter().filter(|it| it.stamp.hospital == sent[sent.len() - 1].stamp.hospital));
    let (mut seen, mut repeats) = (std::collections::BTreeSet::new(), false);
    for (place, batch) in own.iter().enumerate() {
        repeats = false;
        for (number, table) in schema.tables.iter().enumerate() {
            let stays = |row: &&Vec<Datum>| !own[place + 1..].iter().any(|it| it.names(number, row));
            for row in batch.tables[number].iter().filter(stays) {
                for key in table.unique_keys.iter().filter(|key| key.applies_to(row)) {
                    let values = key.columns.iter().map(|&it| match &row[it] {
                        Datum::Text(text) => (it, Datum::Text(table.columns[it].compared(text).into())),
                        other => (it, other.clone()),
                    });
                    repeats |= !seen.insert((number, format!("{:?}", Vec::from_iter(values))));
                }
            }
        }
    }
    repeats
}

/// For each of the last batches, from `first_new` on, whether it is its hospital's first to repeat a key when it is sent.
fn repeats_in_the_clear(schema: &Schema, sent: &[Sent], first_new: usize) -> Vec<bool> {
    let mut failed = std::collections::BTreeSet::new();
    let is_first = |place| last_repeats(schema, &sent[..=place]) && failed.insert(sent[place].stamp.hospital);
    (first_new..sent.len()).map(is_first).collect()
}

#[test]
fn a_batch_fails_just_if_it_repeats_a_key_among_its_hospital_s_rows_that_stay() {
    let ddl = "
        CREATE TABLE a (k CHAR(3) NOT NULL CHECK (k IN ('a', 'a ', 'b', 'c  ', 'c')), hospital_id INT,
                        n INT NOT NULL CHECK (n BETWEEN 1 AND 9), m INT NOT NULL CHECK (m BETWEEN 1 AND 3), PRIMARY KEY (n, k));
        CREATE TABLE b (k CHAR(3), hospital_id INT, n INT UNIQUE CHECK (n BETWEEN -20 AND 20), at DATE,
                        UNIQUE NULLS NOT DISTINCT (k, at));
        CREATE TABLE unsorted (id CHAR(2) UNIQUE, hospital_id INT);
        CREATE INDEX ON a (k); CREATE INDEX ON b (k);";
    let wider = format!(
        "{} COMMENT ON TABLE a IS 'trefoil: key (m)';",
        ddl.replace("-20", "-40").replace("id CHAR(2)", "id CHAR(14)").replace("PRIMARY KEY", "UNIQUE")
    );
    let schemas = [ddl, &wider].map(|ddl| Schema::parse(ddl, HOSPITALS).unwrap());
    let (mut rng, mut counts) = (StdRng::seed_from_u64(5), [0, 0]);
    for _ in 0..40 {
        let (mut sent, mut snapshot) = (Vec::new(), Snapshot::empty(&schemas[0]));
        for schema in [0, 0, 1].map(|it| &schemas[it]) {
            let earlier = sent.len();
            for hospital in [1, 2, 1] {
                sent.push(send(&mut rng, schema, &sent, hospital, [1, 1]));
            }
            let (right, night) =
                (repeats_in_the_clear(schema, &sent, earlier), Vec::from_iter(&sent[earlier..]));
            right.iter().for_each(|&it| counts[usize::from(it)] += 1);
            for whole in [&[][..], &[1], &[1, 2]] {
                let raw = sent[..earlier].iter().filter(|it| whole.contains(&it.stamp.hospital));
                let batches = Vec::from_iter(night.iter().copied().chain(raw));
                let check = KeyCheck {
                    schema,
                    batches: batches.iter().map(|it| it.stamped()).collect(),
                    new: night.len(),
                    guarded: Default::default(),
                    whole: whole.iter().copied().collect(),
                    timelines: Some(Source { schema: &snapshot.schema, sizes: &snapshot.sizes }),
                };
                let raw = Vec::from_iter(batches.iter().flat_map(|it| &it.batch.planes));
                let read = |dataset: usize, plane: usize, chunk: usize| match raw.get(dataset) {
                    Some(chunks) => chunks[chunk][plane].clone(),
                    None => snapshot.chunk(dataset - raw.len(), plane, chunk),
                };
                let bits = evaluate(&check.graph(Default::default()), read);
                assert_eq!(Vec::from_iter(bits[0].iter().map(|bit| bit.get(0))), right, "{whole:?}");
            }
            // Those that failed go in too, as under an earlier release.
            merge(&mut snapshot, schema, &night, &night, &[]);
        }
    }
    assert!(counts.iter().all(|&it| it > 40), "{counts:?}");
}

/// The plan that checks a key of this `length` in so many `batches` of so many `rows`.
fn check_of(length: usize, batches: usize, rows: usize) -> trefoil_gates::Graph {
    let schema =
        &Schema::parse(&format!("CREATE TABLE t (id VARCHAR({length}) PRIMARY KEY)"), HOSPITALS).unwrap();
    let batch = Source { schema, sizes: &batch_sizes(schema, &[padded(rows)]).unwrap() };
    let batches = (0..batches).rev().map(|turn| (batch, Stamp { hospital: 1, turn })).collect();
    let check =
        KeyCheck { schema, batches, new: 1, whole: [1].into(), timelines: None, guarded: Default::default() };
    check.graph(trefoil_gates::rows::Shuffles::WhereCheaper)
}

#[test]
fn the_check_s_plan_grows_far_less_than_its_key() {
    let [short, long] = [13, 130].map(|length| check_of(length, 2, 4000));
    let [few, many] = [&short, &long].map(|it| it.cost().gates);
    assert!(many < few + few / 20, "the gates grow from {few} to {many}");
    // Only the hash grows with the key.
    assert!(long.memory_bytes() < 2_700_000, "the plan grows to {} bytes", long.memory_bytes());
}

#[test]
#[should_panic(expected = "the plan grows")]
fn known_issue_the_check_of_keys_grows_with_the_batches_of_a_table_without_hospitals() {
    let [few, many] = [50, 2000].map(|batches| check_of(36, batches, 32_000 / batches).memory_bytes());
    assert!(many < 2 * few, "the plan grows from {few} to {many} bytes");
}
